//! A map that is ordered within each partition, for keys that stay only milliseconds.
//!
//! It is shaped by cache misses, which are most of a shard's time. A partition's keys lie side by side
//! in a *record*. The hash table, whose buckets are used at random, has only the records' numbers. A
//! new partition gets the record that was vacated last, which is still in the cache.

use std::collections::hash_map::Entry;

use ledgerline_protocol::{HashMap, prefetch};
use ledgerline_storage::table::family_of;
use smallvec::SmallVec;

use crate::mvcc::key::{Key, partition_prefix};
use crate::small_map::SmallMap;

/// A map that a burst has left with more records than this gives them up when it is next empty.
const RECORDS_KEPT: usize = if cfg!(test) { 2 } else { 512 };

pub struct KeyMap<V> {
    numbers: HashMap<u64, usize>,
    records: Vec<SmallMap<Key, V>>,
    vacant: Vec<usize>,
}

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        Self { numbers: HashMap::default(), records: Vec::new(), vacant: Vec::new() }
    }
}

impl<V> KeyMap<V> {
    pub fn get(&self, key: &[u8]) -> Option<&V> {
        self.record_of(key)?.get(&Key::from_bytes(key))
    }

    pub fn get_or_insert_with(&mut self, key: &[u8], value: impl FnOnce() -> V) -> &mut V {
        let number = *self.numbers.entry(family_of(key)).or_insert_with(|| {
            self.vacant.pop().unwrap_or_else(|| {
                self.records.push(SmallMap::default());
                self.records.len() - 1
            })
        });
        self.records[number].get_or_insert_with(Key::from_bytes(key), value)
    }

    /// Changes the value of a key that must be there, and removes it unless `change` returns true.
    pub fn update(&mut self, key: &[u8], change: impl FnOnce(&mut V) -> bool) {
        let Entry::Occupied(number) = self.numbers.entry(family_of(key)) else {
            panic!("the key was inserted")
        };
        let record = &mut self.records[*number.get()];
        record.update(&Key::from_bytes(key), change);
        if record.is_empty() {
            *record = SmallMap::default();
            self.vacant.push(number.remove());
            if self.numbers.is_empty() && self.records.len() > RECORDS_KEPT {
                *self = Self::default();
            }
        }
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &V)> {
        self.records.iter().flat_map(|keys| keys.iter_from(&Key::from_bytes(&[])))
    }

    /// The entries from `start` to the end of its partition.
    pub fn iter_from<'a>(&'a self, start: &'a [u8]) -> impl Iterator<Item = (&'a Key, &'a V)> {
        let keys = self
            .record_of(start)
            .into_iter()
            .flat_map(|keys| keys.iter_from(&Key::from_bytes(start)));
        keys.take_while(|(key, _)| key.starts_with(partition_prefix(start)))
    }

    /// Begins to load the families' records. `follow` gets the value of each that has only one.
    pub fn prefetch(&self, families: &[u64], follow: impl Fn(&V)) {
        let next_used = self.vacant.iter().rev().take(families.len() / 2);
        next_used.for_each(|&number| prefetch(&self.records[number]));
        let found = families.iter().filter_map(|it| Some(&self.records[*self.numbers.get(it)?]));
        for record in SmallVec::<[_; 64]>::from_iter(found.inspect(|it| prefetch(*it))) {
            match record {
                SmallMap::Few(entries) if entries.spilled() => prefetch(&entries[..]),
                SmallMap::Few(entries) => entries.iter().for_each(|(_, value)| follow(value)),
                SmallMap::Many(_) => {}
            }
        }
    }

    fn record_of(&self, key: &[u8]) -> Option<&SmallMap<Key, V>> {
        self.numbers.get(&family_of(key)).map(|&number| &self.records[number])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_b_tree_while_partitions_take_each_others_records(
            keys in prop::collection::vec(("[a-c]", "[x-y]"), 0..300),
        ) {
            let (mut map, mut model) = (KeyMap::default(), BTreeMap::new());
            for (value, (partition, name)) in keys.into_iter().enumerate() {
                let (start, key) = (Key::new(&partition, ""), Key::new(&partition, name));
                prop_assert_eq!(map.get(&key), model.get(&key));
                if let Some(old) = model.remove(&key) {
                    map.update(&key, |_| true);
                    map.update(&key, |value| *value != old);
                } else {
                    map.get_or_insert_with(&key, || value);
                    model.insert(key, value);
                }
                let expected = model.iter().filter(|(key, _)| key.starts_with(&start));
                prop_assert!(map.iter_from(&start).eq(expected));
                prop_assert!(map.records.len() <= RECORDS_KEPT + usize::from(!model.is_empty()));
            }
        }
    }
}
