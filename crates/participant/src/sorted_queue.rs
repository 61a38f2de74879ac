//! An ordered map for entries that come and go in nearly the order of their keys.
//!
//! Attempts and tickets do, and so do a busy counter's additions and a block's seats.
//! A B-tree would split a node at one end and merge one at the other for
//! every few of them, which was a fifth of a busy leader's time. Here they lie in a ring, and an entry
//! that is out of order moves those between it and the nearer end.
//!
//! A backlog has tens of thousands, in any order. They are divided among several rings, or each
//! would cost the more, the further behind the leader was.

use std::{borrow::Borrow, collections::VecDeque, mem};

use ledgerline_model::{ByGroup, GroupId};
use ledgerline_protocol::AttemptId;
use ledgerline_protocol::work::{self, Work};

/// The estimated number of bytes that are moved in a nanosecond.
const BYTES_PER_WORK: usize = 32;
/// A ring that grows beyond this is halved. It holds all that a shard has under way at the peak.
const RING_ENTRIES: usize = if cfg!(test) { 4 } else { 512 };
const SMALL_BYTES: usize = 40;

pub struct SortedQueue<K, V> {
    /// In order, and none is empty. There are any only during a backlog.
    earlier: VecDeque<Ring<K, V>>,
    last: Ring<K, V>,
}

type Ring<K, V> = VecDeque<(K, V)>;

impl<K, V> Default for SortedQueue<K, V> {
    fn default() -> Self {
        Self { earlier: VecDeque::new(), last: Ring::new() }
    }
}

impl<K: Ord, V> SortedQueue<K, V> {
    /// Large entries get shorter rings, so that no more bytes are moved.
    const RING_ENTRIES: usize = RING_ENTRIES.div_ceil(size_of::<(K, V)>().div_ceil(SMALL_BYTES));

    pub fn get(&self, key: impl Borrow<K>) -> Option<&V> {
        let ring = self.ring(self.ring_of(key.borrow()));
        search(ring, key.borrow()).ok().map(|at| &ring[at].1)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let ring = self.ring_mut(self.ring_of(&key));
        search(ring, &key).ok().map(|at| &mut ring[at].1)
    }

    /// Returns false, and changes nothing, if the key is there already.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        let mut value = Some(value);
        self.get_or_insert_with(key, || value.take().expect("it is called once"));
        value.is_none()
    }

    pub fn get_or_insert_with(&mut self, key: K, value: impl FnOnce() -> V) -> &mut V {
        let mut number = self.ring_of(&key);
        if self.ring(number).len() >= Self::RING_ENTRIES {
            let first_half = self.ring_mut(number).drain(..Self::RING_ENTRIES / 2).collect();
            self.earlier.insert(number, first_half);
            number = self.ring_of(&key);
        }
        let ring = self.ring_mut(number);
        let at = search(ring, &key).unwrap_or_else(|at| {
            charge_for_moving(ring, at);
            ring.insert(at, (key, value()));
            at
        });
        &mut ring[at].1
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        self.remove_if(&key, |_| true)?
    }

    /// `None` if the key is not there. Otherwise `is_done` may change its value, which is removed if that returns true.
    pub fn remove_if(
        &mut self,
        key: &K,
        is_done: impl FnOnce(&mut V) -> bool,
    ) -> Option<Option<V>> {
        let number = self.ring_of(key);
        let ring = self.ring_mut(number);
        let at = search(ring, key).ok()?;
        if !is_done(&mut ring[at].1) {
            return Some(None);
        }
        charge_for_moving(ring, at);
        let (_, value) = ring.remove(at)?;
        if ring.is_empty() {
            self.earlier.remove(number);
        }
        Some(Some(value))
    }

    pub fn remove_below(&mut self, limit: K) {
        while self.ring_mut(0).pop_front_if(|(key, _)| *key < limit).is_some() {
            self.earlier.pop_front_if(|ring| ring.is_empty());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.earlier.is_empty() && self.last.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.earlier.iter().flatten().chain(&self.last)
    }

    pub fn iter_from(&self, first: &K) -> impl Iterator<Item = &(K, V)> + use<'_, K, V> {
        let (number, start) = self.place_of(first);
        let later = (number + 1..=self.earlier.len()).flat_map(|it| self.ring(it));
        self.ring(number).range(start..).chain(later)
    }

    pub fn last_below(&self, limit: &K) -> Option<&(K, V)> {
        let (number, end) = self.place_of(limit);
        self.ring(number)
            .range(..end)
            .next_back()
            .or_else(|| self.ring(number.checked_sub(1)?).back())
    }

    fn iter_mut_from(&mut self, first: K) -> impl Iterator<Item = &mut (K, V)> {
        let (number, mut start) = self.place_of(&first);
        let rings = self.earlier.range_mut(number..).chain([&mut self.last]);
        rings.flat_map(move |ring| ring.range_mut(mem::take(&mut start)..))
    }

    /// The ring in which the key belongs, and its place there.
    fn place_of(&self, key: &K) -> (usize, usize) {
        let number = self.ring_of(key);
        let (Ok(at) | Err(at)) = search(self.ring(number), key);
        (number, at)
    }

    /// The number of the ring in which the key belongs.
    fn ring_of(&self, key: &K) -> usize {
        let is_before = |ring: &Ring<K, V>| ring.back().is_some_and(|(last, _)| last < key);
        if self.earlier.back().is_none_or(is_before) {
            return self.earlier.len();
        }
        count_from_the_front(self.earlier.len(), |at| is_before(&self.earlier[at]))
    }

    fn ring(&self, number: usize) -> &Ring<K, V> {
        self.earlier.get(number).unwrap_or(&self.last)
    }

    fn ring_mut(&mut self, number: usize) -> &mut Ring<K, V> {
        self.earlier.get_mut(number).unwrap_or(&mut self.last)
    }
}

fn search<K: Ord, V>(ring: &Ring<K, V>, key: &K) -> Result<usize, usize> {
    if ring.back().is_none_or(|(last, _)| last < key) {
        return Err(ring.len());
    }
    let at = count_from_the_front(ring.len(), |at| ring[at].0 < *key);
    if ring[at].0 == *key { Ok(at) } else { Err(at) }
}

/// As [`slice::partition_point`], by steps that grow. Whatever is not new is mostly among the oldest, and each step of a
/// binary search over the rest would be a cache miss.
fn count_from_the_front(len: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, 0);
    while high < len && is_before(high) {
        (low, high) = (high + 1, len.min(4 * high + 4));
    }
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if is_before(middle) { (middle + 1, high) } else { (low, middle) };
    }
    low
}

fn charge_for_moving<K, V>(ring: &Ring<K, V>, at: usize) {
    let moved = at.min(ring.len() - at);
    work::charge((moved * size_of::<(K, V)>() / BYTES_PER_WORK) as Work);
}

/// A queue for each decision group, since only one group's attempts come in order.
pub struct ByAttempt<V>(ByGroup<SortedQueue<AttemptId, V>>);

impl<V> Default for ByAttempt<V> {
    fn default() -> Self {
        Self(ByGroup::default())
    }
}

impl<V> ByAttempt<V> {
    pub fn get(&self, attempt: AttemptId) -> Option<&V> {
        self.0[attempt.group].get(attempt)
    }

    pub fn get_mut(&mut self, attempt: AttemptId) -> Option<&mut V> {
        self.0.get_mut(attempt.group)?.get_mut(attempt)
    }

    /// Returns false, and changes nothing, if the attempt is there already.
    pub fn insert(&mut self, attempt: AttemptId, value: V) -> bool {
        self.0[attempt.group].insert(attempt, value)
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<V> {
        self.0.get_mut(attempt.group)?.remove(attempt)
    }

    /// The group's attempt of the lowest term and sequence number.
    pub fn first_of(&self, group: GroupId) -> Option<&(AttemptId, V)> {
        self.0[group].iter().next()
    }

    /// In order of term and sequence number.
    pub fn values_of(&self, group: GroupId) -> impl Iterator<Item = &V> {
        self.0[group].iter().map(|(_, value)| value)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.values().flat_map(SortedQueue::iter).map(|(_, value)| value)
    }

    /// In order of group, term and sequence number.
    pub fn iter_mut_from(&mut self, first: AttemptId) -> impl Iterator<Item = (AttemptId, &mut V)> {
        let rests = self.0.values_mut().flat_map(move |queue| queue.iter_mut_from(first));
        rests.map(|(attempt, value)| (*attempt, value))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ledgerline_model::Term;
    use proptest::prelude::*;

    use super::*;

    fn attempts() -> impl Strategy<Value = AttemptId> {
        let attempt = |(group, term, sequence)| AttemptId {
            group: GroupId(group),
            term: Term(term),
            sequence,
        };
        (0..3u16, 0..2u64, 0..12u64).prop_map(attempt)
    }

    #[test]
    fn an_entry_costs_no_more_in_a_long_backlog_than_in_a_short_one() {
        let [short, long] = [100, 10_000].map(|count: u64| {
            let (mut queue, before) = (SortedQueue::default(), work::spent());
            let scattered = (0..count).map(|it| it * 7_919 % count);
            assert!(scattered.clone().all(|key| queue.insert(key, [key; 8])));
            queue.remove_below(count / 3);
            assert!(queue.iter().map(|it| it.0).eq(count / 3..count));
            assert!({ scattered }.all(|key| queue.remove(key).is_some() == (key >= count / 3)));
            (work::spent() - before) / count
        });
        assert!(long <= 2 * short, "{long} against {short}");
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_b_tree_in_any_order(
            steps in prop::collection::vec((attempts(), prop::bool::weighted(0.6)), 0..200),
        ) {
            let (mut map, mut model) = (ByAttempt::default(), BTreeMap::new());
            for (number, (key, is_insert)) in steps.into_iter().enumerate() {
                if is_insert {
                    prop_assert_eq!(map.insert(key, number), !model.contains_key(&key));
                    model.entry(key).or_insert(number);
                } else {
                    prop_assert_eq!(map.remove(key), model.remove(&key));
                }
                prop_assert_eq!(map.get(key), model.get(&key));
                prop_assert!(map.iter_mut_from(key).eq(model.range_mut(key..).map(|(k, v)| (*k, v))));
            }
        }
    }
}
