//! An ordered map that is as cheap as a short vector, and stays logarithmic when it grows.
//!
//! Nearly every partition has one locked key, and nearly every counter one pending addition. A
//! tree or a queue would allocate for each of those. But an import can lock 60,000 keys of one
//! partition, and a sorted vector would then move megabytes for each key that comes or goes.

use itertools::Either;
use smallvec::SmallVec;

use crate::sorted_queue::SortedQueue;

/// A vector of this many entries is a few kilobytes, so moving half of it costs about as much as a
/// queue's search does. Not tuned.
const MOST_IN_A_VECTOR: usize = 32;

pub enum SmallMap<K, V> {
    /// In order of key.
    Few(SmallVec<[(K, V); 1]>),
    Many(Box<SortedQueue<K, V>>),
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self::Few(SmallVec::new())
    }
}

impl<K: Ord, V> SmallMap<K, V> {
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Few(entries) => entries.is_empty(),
            Self::Many(entries) => entries.is_empty(),
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        match self {
            Self::Few(entries) => search(entries, key).ok().map(|at| &entries[at].1),
            Self::Many(entries) => entries.get(key),
        }
    }

    pub fn get_or_insert_with(&mut self, key: K, value: impl FnOnce() -> V) -> &mut V {
        if let Self::Few(entries) = self
            && entries.len() == MOST_IN_A_VECTOR
        {
            let mut many = SortedQueue::default();
            entries.drain(..).for_each(|(key, value)| _ = many.insert(key, value));
            *self = Self::Many(many.into());
        }
        match self {
            Self::Few(entries) => {
                let at = search(entries, &key).unwrap_or_else(|at| {
                    // A second entry is seldom the last, as with a party's seats.
                    entries.reserve(if entries.len() == 1 { 3 } else { 0 });
                    entries.insert(at, (key, value()));
                    at
                });
                &mut entries[at].1
            }
            Self::Many(entries) => entries.get_or_insert_with(key, value),
        }
    }

    /// Changes the value of a key that must be there, and removes it unless `change` returns true.
    pub fn update(&mut self, key: &K, change: impl FnOnce(&mut V) -> bool) {
        match self {
            Self::Few(entries) => {
                let at = search(entries, key).expect("the key was inserted");
                if !change(&mut entries[at].1) {
                    entries.remove(at);
                }
            }
            Self::Many(entries) => {
                entries.remove_if(key, |it| !change(it)).expect("the key was inserted");
            }
        }
    }

    pub fn first_key(&self) -> Option<&K> {
        match self {
            Self::Few(entries) => entries.first().map(|(key, _)| key),
            Self::Many(entries) => entries.iter().next().map(|(key, _)| key),
        }
    }

    pub fn last_key(&self) -> Option<&K> {
        match self {
            Self::Few(entries) => entries.last().map(|(key, _)| key),
            Self::Many(entries) => entries.iter().next_back().map(|(key, _)| key),
        }
    }

    pub fn last_key_below(&self, limit: &K) -> Option<&K> {
        match self {
            Self::Few(entries) => {
                let (Ok(end) | Err(end)) = search(entries, limit);
                entries[..end].last().map(|(key, _)| key)
            }
            Self::Many(entries) => entries.last_below(limit).map(|(key, _)| key),
        }
    }

    /// The entries from `start` on, in order.
    pub fn iter_from(&self, start: &K) -> impl Iterator<Item = (&K, &V)> + use<'_, K, V> {
        match self {
            Self::Few(entries) => {
                let (Ok(first) | Err(first)) = search(entries, start);
                Either::Left(entries[first..].iter().map(|(key, value)| (key, value)))
            }
            Self::Many(entries) => {
                Either::Right(entries.iter_from(start).map(|(key, value)| (key, value)))
            }
        }
    }
}

fn search<K: Ord, V>(entries: &[(K, V)], key: &K) -> Result<usize, usize> {
    entries.binary_search_by(|(other, _)| other.cmp(key))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_b_tree_on_both_sides_of_the_switch(
            changes in prop::collection::vec((0..100u8, prop::bool::weighted(0.7)), 0..300),
        ) {
            let (mut map, mut model) = (SmallMap::default(), BTreeMap::new());
            for (key, is_insert) in changes {
                if is_insert {
                    *map.get_or_insert_with(key, || 0) += 1;
                    *model.entry(key).or_insert(0) += 1;
                } else if model.remove(&key).is_some() {
                    map.update(&key, |_| false);
                }
                prop_assert_eq!(map.get(&key), model.get(&key));
                prop_assert_eq!(map.first_key(), model.keys().next());
                prop_assert_eq!(map.last_key(), model.keys().next_back());
                let below = model.range(..key).next_back().map(|(key, _)| key);
                prop_assert_eq!(map.last_key_below(&key), below);
                prop_assert!(map.iter_from(&key).eq(model.range(key..)));
            }
        }
    }
}
