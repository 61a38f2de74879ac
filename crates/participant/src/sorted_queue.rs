//! An ordered map for entries that come and go in nearly the order of their keys.
//!
//! Attempts and tickets do. A B-tree would split a node at one end and merge one at the other for
//! every few of them, which was a fifth of a busy leader's time. Here they lie in a ring, and an entry
//! that is out of order moves those between it and the nearer end. So entries must be small.

use std::collections::VecDeque;

use ledgerline_model::{ByGroup, GroupId};
use ledgerline_protocol::AttemptId;
use ledgerline_protocol::work::{self, Work};

/// The estimated number of bytes that are moved in a nanosecond.
const BYTES_PER_WORK: usize = 32;

pub struct SortedQueue<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for SortedQueue<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Copy + Ord, V> SortedQueue<K, V> {
    pub fn get(&self, key: K) -> Option<&V> {
        self.search(key).ok().map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.search(key).ok().map(|at| &mut self.0[at].1)
    }

    /// Returns false, and changes nothing, if the key is there already.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        let Err(at) = self.search(key) else { return false };
        self.charge_for_moving(at);
        self.0.insert(at, (key, value));
        true
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let at = self.search(key).ok()?;
        self.charge_for_moving(at);
        self.0.remove(at).map(|(_, value)| value)
    }

    pub fn remove_below(&mut self, limit: K) {
        while self.0.pop_front_if(|(key, _)| *key < limit).is_some() {}
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.0.iter()
    }

    fn search(&self, key: K) -> Result<usize, usize> {
        match (self.0.front(), self.0.back()) {
            (Some((first, _)), _) if *first == key => Ok(0),
            (_, Some((last, _))) if *last < key => Err(self.0.len()),
            _ => self.0.binary_search_by(|(other, _)| other.cmp(&key)),
        }
    }

    fn charge_for_moving(&self, at: usize) {
        let moved = at.min(self.0.len() - at);
        work::charge((moved * size_of::<(K, V)>() / BYTES_PER_WORK) as Work);
    }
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

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.values().flat_map(SortedQueue::iter).map(|(_, value)| value)
    }

    /// In order of group, term and sequence number.
    pub fn iter_mut_from(&mut self, first: AttemptId) -> impl Iterator<Item = (AttemptId, &mut V)> {
        let rests = self.0.values_mut().flat_map(move |queue| {
            let (Ok(start) | Err(start)) = queue.search(first);
            queue.0.range_mut(start..)
        });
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
