//! Where a partition's keys lie in the table: together, and in order.

use std::borrow::Borrow;
use std::ops::Deref;

use ledgerline_model::{Date, layout::SLOTS, partition_hash, timer::Seal};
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
        let mut head = [0; 10];
        head[..8].copy_from_slice(&partition_hash(partition).to_be_bytes());
        head[8..].copy_from_slice(&(partition.len() as u16).to_be_bytes());
        let mut key = SmallVec::from_slice(&head);
        key.extend_from_slice(partition.as_bytes());
        key.extend_from_slice(name.as_ref());
        Self(key)
    }

    /// The lowest key that the partition could have after `name`, or without a name at all.
    pub fn after(partition: &str, name: Option<impl AsRef<[u8]>>) -> Self {
        name.map_or_else(|| Self::new(partition, ""), |name| Self::new(partition, name).then(&[0]))
    }

    /// A key that goes with the partition, and that no scan of it sees. Its partition's name is not UTF-8.
    pub fn hidden(partition: &str, name: &[u8]) -> Self {
        let key = Self::from_bytes(&partition_hash(partition).to_be_bytes());
        key.then(&(partition.len() as u16 + 1).to_be_bytes())
            .then(partition.as_bytes())
            .then(&[0xff])
            .then(name)
    }

    /// The leader offers the row at this key to a coordinator from that date on, until it is deleted.
    /// Without a date it does so at once, as a cancelled timer.
    pub fn scheduled(due: Option<Date>, seal: Seal, partition: &str) -> Self {
        let key = Self::from_bytes(&SCHEDULE).then(&due.map_or(0, |it| it.0).to_be_bytes());
        key.then(&seal.0).then(&partition_hash(partition).to_be_bytes())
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

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self
    }
}

/// A key's partition, and its name within it.
pub fn split(key: &[u8]) -> (&[u8], &[u8]) {
    key[10..].split_at(usize::from(u16::from_be_bytes([key[8], key[9]])))
}

pub fn is_hidden(key: &[u8]) -> bool {
    split(key).0.ends_with(&[0xff])
}

/// What the rows of a shard's schedule of timers begin with. They must lie together in order of deadline,
/// so they share a family, and each ends with the hash of its timer's partition.
pub const SCHEDULE: [u8; 11] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff];

/// The date of a key that is [scheduled](Key::scheduled).
pub fn due(key: &[u8]) -> Option<Date> {
    Some(Date(family_of(&key[SCHEDULE.len()..]))).filter(|it| it.0 > 0)
}

/// The slot with which a row goes from one shard to another.
pub fn slot_of(key: &[u8]) -> u16 {
    let hash = family_of(if key.starts_with(&SCHEDULE) { &key[key.len() - 8..] } else { key });
    (hash % u64::from(SLOTS)) as u16
}

/// What all the keys of this key's partition begin with, and no others.
pub fn partition_prefix(key: &[u8]) -> &[u8] {
    &key[..key.len() - split(key).1.len()]
}

/// The keys that a query depends on, whether they exist or not.
#[derive(Clone, Debug)]
pub enum Span {
    Only(Key),
    /// This key and all the later ones of its partition.
    From(Key),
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
    pub fn entry(&mut self, key: &Key) -> &mut V {
        // An operation comes back to its key several times.
        if self.entries.last().is_some_and(|(last, _)| last == key) {
            return &mut self.entries.last_mut().expect("it was just seen").1;
        }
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

    /// In any order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Key, &mut V)> {
        self.entries.iter_mut().map(|(key, value)| (&*key, value))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.order.binary_search_by(|&at| self.entries[at as usize].0[..].cmp(key))
    }
}
