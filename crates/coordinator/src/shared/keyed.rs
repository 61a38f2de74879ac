//! A hash map for large values that come and go in thousands a second.
//!
//! An ordinary one would scatter them over memory that is out of the cache. Here the table has only their places,
//! and a new value takes the place that was last given up.

use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use hashbrown::HashTable;
use ledgerline_protocol::{Seed, prefetch};

pub struct Keyed<K, V> {
    seed: Seed,
    places: HashTable<u32>,
    entries: Vec<Option<(K, V)>>,
    vacant: Vec<u32>,
}

impl<K: Hash + Eq, V> Keyed<K, V> {
    pub fn new() -> Self {
        Self {
            seed: Seed::default(),
            places: HashTable::new(),
            entries: Vec::new(),
            vacant: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().flatten().map(|it| &it.0)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.place_of(key).is_some()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries[self.place_of(key)?].as_ref().map(|it| &it.1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let place = self.place_of(key)?;
        self.entries[place].as_mut().map(|it| &mut it.1)
    }

    /// The key must be new.
    pub fn insert(&mut self, key: K, value: V) {
        debug_assert!(!self.contains_key(&key));
        let Self { seed, places, entries, vacant } = self;
        let place = vacant.pop().unwrap_or_else(|| {
            entries.push(None);
            (entries.len() - 1).try_into().expect("their number is bounded")
        });
        places.insert_unique(seed.hash_one(&key), place, |it| seed.hash_one(key_at(entries, it)));
        entries[place as usize] = Some((key, value));
        vacant.last().into_iter().for_each(|&next| prefetch(&entries[next as usize]));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let Self { seed, places, entries, vacant } = self;
        let found = places.find_entry(seed.hash_one(key), |it| key_at(entries, it) == key);
        let (place, _) = found.ok()?.remove();
        vacant.push(place);
        entries[place as usize].take().map(|it| it.1)
    }

    /// Says that the key will be looked up shortly.
    pub fn prefetch(&self, key: &K) {
        let likely = self.places.iter_hash(self.seed.hash_one(key)).next();
        likely.into_iter().for_each(|&it| prefetch(&self.entries[it as usize]));
    }

    fn place_of(&self, key: &K) -> Option<usize> {
        let is_its = |it: &u32| key_at(&self.entries, it) == key;
        self.places.find(self.seed.hash_one(key), is_its).map(|&it| it as usize)
    }
}

fn key_at<'a, K, V>(entries: &'a [Option<(K, V)>], &place: &u32) -> &'a K {
    &entries[place as usize].as_ref().expect("the table names only places that are taken").0
}

impl<K: Hash + Eq, V> Index<&K> for Keyed<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("it is under way")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_and_uses_its_places_again() {
        let (mut map, mut tree) = (Keyed::new(), BTreeMap::new());
        for step in 0..20_000_u32 {
            let key = step.wrapping_mul(step) % 1_009;
            map.prefetch(&key);
            assert_eq!((map.get(&key), map.len()), (tree.get(&key), tree.len()));
            assert_eq!(map.get_mut(&key), tree.get_mut(&key));
            if step % 3 > 0 && !map.contains_key(&key) {
                map.insert(key, step);
                tree.insert(key, step);
            } else {
                assert_eq!(map.remove(&key), tree.remove(&key));
            }
        }
        assert!(map.entries.len() <= 1_009);
    }
}
