//! An ordered map that is as cheap as a short vector, and stays logarithmic when it grows.
//!
//! Nearly every partition has one locked key, and nearly every counter one pending addition. A
//! B-tree would allocate a node for each of those. But an import can lock 60,000 keys of one
//! partition, and a sorted vector would then move megabytes for each key that comes or goes.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Bound;

use itertools::Either;
use smallvec::SmallVec;

/// A vector of this many entries is a few kilobytes, so moving half of it costs about as much as a
/// B-tree's search does. Not tuned.
const MOST_IN_A_VECTOR: usize = 32;

pub enum SmallMap<K, V> {
    /// In order of key.
    Few(SmallVec<[(K, V); 1]>),
    Many(BTreeMap<K, V>),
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

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Few(entries) => search(entries, key).ok().map(|at| &entries[at].1),
            Self::Many(entries) => entries.get(key),
        }
    }

    pub fn get_or_insert_with(&mut self, key: K, value: impl FnOnce() -> V) -> &mut V {
        if let Self::Few(entries) = self
            && entries.len() == MOST_IN_A_VECTOR
        {
            *self = Self::Many(entries.drain(..).collect());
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
            Self::Many(entries) => entries.entry(key).or_insert_with(value),
        }
    }

    /// Changes the value of a key that must be there, and removes it unless `change` returns true.
    pub fn update<Q: Ord + ?Sized>(&mut self, key: &Q, change: impl FnOnce(&mut V) -> bool)
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Few(entries) => {
                let at = search(entries, key).expect("the key was inserted");
                if !change(&mut entries[at].1) {
                    entries.remove(at);
                }
            }
            Self::Many(entries) => {
                if !change(entries.get_mut(key).expect("the key was inserted")) {
                    entries.remove(key);
                }
            }
        }
    }

    pub fn first_key(&self) -> Option<&K> {
        match self {
            Self::Few(entries) => entries.first().map(|(key, _)| key),
            Self::Many(entries) => entries.keys().next(),
        }
    }

    pub fn last_key(&self) -> Option<&K> {
        match self {
            Self::Few(entries) => entries.last().map(|(key, _)| key),
            Self::Many(entries) => entries.keys().next_back(),
        }
    }

    pub fn last_key_below(&self, limit: &K) -> Option<&K> {
        match self {
            Self::Few(entries) => {
                let (Ok(end) | Err(end)) = search(entries, limit);
                entries[..end].last().map(|(key, _)| key)
            }
            Self::Many(entries) => entries.range(..limit).next_back().map(|(key, _)| key),
        }
    }

    /// The entries from `start` on, in order.
    pub fn iter_from<Q: Ord + ?Sized>(
        &self,
        start: &Q,
    ) -> impl Iterator<Item = (&K, &V)> + use<'_, K, V, Q>
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Few(entries) => {
                let (Ok(first) | Err(first)) = search(entries, start);
                Either::Left(entries[first..].iter().map(|(key, value)| (key, value)))
            }
            Self::Many(entries) => {
                Either::Right(entries.range::<Q, _>((Bound::Included(start), Bound::Unbounded)))
            }
        }
    }
}

fn search<K: Borrow<Q>, V, Q: Ord + ?Sized>(entries: &[(K, V)], key: &Q) -> Result<usize, usize> {
    entries.binary_search_by(|(other, _)| other.borrow().cmp(key))
}

#[cfg(test)]
mod tests {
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
