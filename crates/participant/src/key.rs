//! Where a partition's keys lie in the table: together, and in order.

use std::collections::hash_map::Entry;
use std::ops::{Bound, Deref};

use ledgerline_model::partition_hash;
use ledgerline_protocol::HashMap;
use ledgerline_storage::table::family_of;
use smallvec::SmallVec;

/// The partition's hash, the length of its name, its name, and then the name within it, which
/// must not begin with `0xff`. UTF-8 never does.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(SmallVec<[u8; 64]>);

/// The derived one would copy byte by byte.
impl Clone for Key {
    fn clone(&self) -> Self {
        Self::from_bytes(self)
    }
}

impl Key {
    pub fn new(partition: &str, name: impl AsRef<[u8]>) -> Self {
        let mut key = SmallVec::from_slice(&partition_hash(partition).to_be_bytes());
        key.extend_from_slice(&(partition.len() as u16).to_be_bytes());
        key.extend_from_slice(partition.as_bytes());
        Self(key).then(name.as_ref())
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    pub fn then(mut self, suffix: &[u8]) -> Self {
        self.0.extend_from_slice(suffix);
        self
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// A key's partition, and its name within it.
pub fn split(key: &[u8]) -> (&[u8], &[u8]) {
    key[10..].split_at(usize::from(u16::from_be_bytes([key[8], key[9]])))
}

/// Keys of one partition, from `start` up to but excluding `end`, whether they exist or not.
#[derive(Clone, Debug)]
pub struct Span {
    pub start: Key,
    pub end: Key,
}

impl Span {
    pub fn only(key: Key) -> Self {
        Self { end: key.clone().then(&[0]), start: key }
    }

    /// The partition's keys after `name`, or all of them.
    pub fn after(partition: &str, name: Option<impl AsRef<[u8]>>) -> Self {
        let start = match name {
            Some(name) => Key::new(partition, name).then(&[0]),
            None => Key::new(partition, ""),
        };
        Self { start, end: Key::new(partition, [0xff]) }
    }

    pub(crate) fn single_key(&self) -> Option<&Key> {
        (self.end.split_last() == Some((&0, &self.start))).then_some(&self.start)
    }
}

pub fn between<'a>(start: &'a [u8], end: &'a [u8]) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(start), Bound::Excluded(end.max(start)))
}

/// An ordered map that needs no allocation for a usual branch, and is still quick for the largest.
pub struct FewKeys<V> {
    entries: SmallVec<[(Key, V); 8]>,
    /// Places in `entries`, in order of key.
    order: SmallVec<[u32; 8]>,
}

impl<V> Default for FewKeys<V> {
    fn default() -> Self {
        Self { entries: SmallVec::new(), order: SmallVec::new() }
    }
}

impl<V: Default> FewKeys<V> {
    pub fn get(&self, key: &Key) -> Option<&V> {
        self.search(key).ok().map(|rank| &self.entries[self.order[rank] as usize].1)
    }

    pub fn entry(&mut self, key: &Key) -> &mut V {
        let rank = self.search(key).unwrap_or_else(|rank| {
            self.order.insert(rank, self.entries.len() as u32);
            self.entries.push((key.clone(), V::default()));
            rank
        });
        &mut self.entries[self.order[rank] as usize].1
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Key, V)> {
        self.order.iter().map(|&at| &self.entries[at as usize])
    }

    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.order.binary_search_by(|&at| self.entries[at as usize].0[..].cmp(key))
    }
}

/// A map that is ordered within each partition.
///
/// It is shaped by cache misses, which are most of a shard's time: a partition's keys are found by
/// its hash and lie side by side, and the usual single key needs no allocation.
pub struct KeyMap<V>(HashMap<u64, SmallVec<[(Key, V); 1]>>);

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<V: Default> KeyMap<V> {
    pub fn get(&self, key: &[u8]) -> Option<&V> {
        let keys = self.0.get(&family_of(key))?;
        search(keys, key).ok().map(|at| &keys[at].1)
    }

    pub fn entry(&mut self, key: &[u8]) -> &mut V {
        let keys = self.0.entry(family_of(key)).or_default();
        let at = search(keys, key).unwrap_or_else(|at| {
            keys.insert(at, (Key::from_bytes(key), V::default()));
            at
        });
        &mut keys[at].1
    }

    /// The key must be there. It stays if `change` returns true.
    pub fn update(&mut self, key: &[u8], change: impl FnOnce(&mut V) -> bool) {
        let Entry::Occupied(mut family) = self.0.entry(family_of(key)) else {
            panic!("no such key")
        };
        let keys = family.get_mut();
        let at = search(keys, key).expect("no such key");
        if !change(&mut keys[at].1) {
            keys.remove(at);
            if keys.is_empty() {
                family.remove();
            }
        }
    }

    pub fn between(&self, start: &[u8], end: &[u8]) -> impl Iterator<Item = (&Key, &V)> {
        let keys = self.0.get(&family_of(start)).map_or(&[][..], |keys| keys);
        let (Ok(first) | Err(first)) = search(keys, start);
        keys[first..].iter().take_while(move |(key, _)| &key[..] < end).map(|(key, it)| (key, it))
    }
}

fn search<V>(keys: &[(Key, V)], key: &[u8]) -> Result<usize, usize> {
    keys.binary_search_by(|(other, _)| other[..].cmp(key))
}
