//! An ordered map for entries that come and go in nearly the order of their keys.
//!
//! Attempts and tickets do. A B-tree would split a node at one end and merge one at the other for
//! every few of them, which was a fifth of a busy leader's time. Here they lie in a ring, and an entry
//! that is out of order moves those between it and the nearer end. So entries must be small.
//!
//! A backlog has tens of thousands, in any order. They are divided among several rings, or each
//! would cost the more, the further behind the leader was.

use std::collections::VecDeque;

use ledgerline_model::{ByGroup, GroupId};
use ledgerline_protocol::AttemptId;
use ledgerline_protocol::work::{self, Work};

/// The estimated number of bytes that are moved in a nanosecond.
const BYTES_PER_WORK: usize = 32;
/// A ring that grows beyond this is halved. It holds all that a shard has under way at the peak.
const RING_ENTRIES: usize = if cfg!(test) { 4 } else { 512 };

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

impl<K: Copy + Ord, V> SortedQueue<K, V> {
    pub fn get(&self, key: K) -> Option<&V> {
        let ring = self.earlier.get(self.ring_of(key)).unwrap_or(&self.last);
        search(ring, key).ok().map(|at| &ring[at].1)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let ring = self.ring_mut(self.ring_of(key));
        search(ring, key).ok().map(|at| &mut ring[at].1)
    }

    /// Returns false, and changes nothing, if the key is there already.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        let number = self.ring_of(key);
        let ring = self.ring_mut(number);
        let Err(at) = search(ring, key) else { return false };
        charge_for_moving(ring, at);
        ring.insert(at, (key, value));
        if ring.len() > RING_ENTRIES {
            let first_half = ring.drain(..RING_ENTRIES / 2).collect();
            self.earlier.insert(number, first_half);
        }
        true
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let number = self.ring_of(key);
        let ring = self.ring_mut(number);
        let at = search(ring, key).ok()?;
        charge_for_moving(ring, at);
        let (_, value) = ring.remove(at)?;
        if ring.is_empty() {
            self.earlier.remove(number);
        }
        Some(value)
    }

    pub fn remove_below(&mut self, limit: K) {
        while self.ring_mut(0).pop_front_if(|(key, _)| *key < limit).is_some() {
            self.earlier.pop_front_if(|ring| ring.is_empty());
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.earlier.iter().flatten().chain(&self.last)
    }

    fn iter_mut_from(&mut self, first: K) -> impl Iterator<Item = &mut (K, V)> {
        let rings = self.earlier.range_mut(self.ring_of(first)..).chain([&mut self.last]);
        rings.flat_map(move |ring| {
            let (Ok(start) | Err(start)) = search(ring, first);
            ring.range_mut(start..)
        })
    }

    /// The number of the ring in which the key belongs.
    fn ring_of(&self, key: K) -> usize {
        self.earlier.partition_point(|ring| ring.back().is_some_and(|(last, _)| *last < key))
    }

    fn ring_mut(&mut self, number: usize) -> &mut Ring<K, V> {
        self.earlier.get_mut(number).unwrap_or(&mut self.last)
    }
}

fn search<K: Copy + Ord, V>(ring: &Ring<K, V>, key: K) -> Result<usize, usize> {
    match (ring.front(), ring.back()) {
        (Some((first, _)), _) if *first == key => Ok(0),
        (_, Some((last, _))) if *last < key => Err(ring.len()),
        _ => ring.binary_search_by(|(other, _)| other.cmp(&key)),
    }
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
