//! Where a partition's keys lie in the table: together, and in order.

use std::borrow::Borrow;
use std::{cmp::Ordering, fmt, ops::Deref};

use ledgerline_model::{Date, layout::SLOTS, partition_hash, timer::Seal};
use ledgerline_storage::table::family_of;
use smallvec::SmallVec;

/// The partition's hash, the length of its name, its name, and then the name within it, which
/// must not begin with `0xff`. UTF-8 never does.
#[derive(Clone)]
pub struct Key(KeyBytes);

/// A branch copies each of its keys several times. A short one is copied whole, without a call or a loop.
#[derive(Clone)]
enum KeyBytes {
    /// Zeros follow it.
    Short(u8, [u8; SHORT_BYTES]),
    Long(Vec<u8>),
}

/// With the length and the tag, that makes a cache line.
const SHORT_BYTES: usize = 62;

impl Key {
    pub fn new(partition: &str, name: impl AsRef<[u8]>) -> Self {
        let mut key = Self::from_bytes(&partition_hash(partition).to_be_bytes());
        key.extend(&(partition.len() as u16).to_be_bytes());
        key.extend(partition.as_bytes());
        key.extend(name.as_ref());
        key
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

    /// Where it says how a timer stands.
    pub fn timer(partition: &str, key: &str) -> Self {
        Self::hidden(partition, TIMERS).then(key.as_bytes())
    }

    /// The leader offers the row at this key to a coordinator from that date on, until it is deleted.
    /// Without a date it does so at once, as a cancelled timer.
    pub fn scheduled(due: Option<Date>, seal: Seal, partition: &str) -> Self {
        let key = Self::from_bytes(&SCHEDULE).then(&due.map_or(0, |it| it.0).to_be_bytes());
        key.then(&seal.0).then(&partition_hash(partition).to_be_bytes())
    }

    #[inline]
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(KeyBytes::Short(0, [0; SHORT_BYTES])).then(bytes)
    }

    #[inline]
    pub fn then(mut self, suffix: &[u8]) -> Self {
        self.extend(suffix);
        self
    }

    #[inline]
    fn extend(&mut self, suffix: &[u8]) {
        if let KeyBytes::Short(length, bytes) = &mut self.0
            && let Some(room) = bytes[usize::from(*length)..].get_mut(..suffix.len())
        {
            room.copy_from_slice(suffix);
            *length += suffix.len() as u8;
        } else {
            self.extend_on_the_heap(suffix);
        }
    }

    #[inline(never)]
    fn extend_on_the_heap(&mut self, suffix: &[u8]) {
        self.0 = KeyBytes::Long([&self[..], suffix].concat());
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            KeyBytes::Short(length, bytes) => &bytes[..usize::from(*length).min(SHORT_BYTES)],
            KeyBytes::Long(bytes) => bytes,
        }
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Key {}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Key {
    /// A busy partition's locks are searched some twenty comparisons deep, so short keys go by words, without a call.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let (KeyBytes::Short(length, bytes), KeyBytes::Short(other_length, other_bytes)) =
            (&self.0, &other.0)
        else {
            return self[..].cmp(&other[..]);
        };
        for at in [0, 8, 16, 24, 32, 40, 48, SHORT_BYTES - 8] {
            let word =
                |bytes: &[u8]| u64::from_be_bytes(*bytes[at..].first_chunk().expect("it fits"));
            if word(bytes) != word(other_bytes) {
                return word(bytes).cmp(&word(other_bytes));
            }
        }
        length.cmp(other_length)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({})", self.escape_ascii())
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

/// What the hidden names of a partition's timers begin with.
pub const TIMERS: &[u8] = b"t";

/// The partition and the name of the timer, if this is [one's key](Key::timer).
pub fn timer_at(key: &[u8]) -> Option<(&str, &str)> {
    let (partition, name) = split(key);
    let partition = partition.strip_suffix(&[0xff]).filter(|_| !key.starts_with(&SCHEDULE))?;
    Some((str::from_utf8(partition).ok()?, str::from_utf8(name.strip_prefix(TIMERS)?).ok()?))
}

/// The partition and the key or timer, if a caller could name them.
pub fn names(key: &[u8]) -> Option<(&str, &str)> {
    let (partition, name) = split(key);
    timer_at(key).or_else(|| Some((str::from_utf8(partition).ok()?, str::from_utf8(name).ok()?)))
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
    /// This key and the later ones of its partition, up to an end that is left out, if it has one.
    From(Key, Option<Key>),
}

pub fn is_before(key: &[u8], end: Option<&[u8]>) -> bool {
    end.is_none_or(|end| key < end)
}

/// An ordered map that needs one allocation for a usual branch, and is still quick for the largest.
pub struct FewKeys<V> {
    /// Not inline, because an evaluation is moved several times.
    entries: Vec<(Key, V)>,
    /// Places in `entries`, in order of key.
    order: SmallVec<[u32; 8]>,
}

impl<V> Default for FewKeys<V> {
    fn default() -> Self {
        Self { entries: Vec::new(), order: SmallVec::new() }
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

    fn search(&self, key: &Key) -> Result<usize, usize> {
        self.order.binary_search_by(|&at| self.entries[at as usize].0.cmp(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_in_the_order_of_their_bytes_though_they_end_in_zeros() {
        let tails: [&[u8]; 6] = [&[], &[0], &[0, 0], &[0, 1], &[1], &[255]];
        let keys =
            (0..SHORT_BYTES + 2).flat_map(|same| tails.map(|it| [&vec![1; same], it].concat()));
        for (a, b) in itertools::iproduct!(keys.clone(), keys) {
            assert_eq!(Key::from_bytes(&a).cmp(&Key::from_bytes(&b)), a.cmp(&b));
        }
    }

    #[test]
    fn a_key_has_the_same_bytes_and_order_however_it_was_put_together() {
        let bytes = Vec::from_iter(0..2 * SHORT_BYTES as u8);
        for end in 1..=bytes.len() {
            for (start, rest) in (0..=end).map(|cut| bytes[..end].split_at(cut)) {
                let key = Key::from_bytes(start).then(rest);
                assert_eq!(key[..], bytes[..end]);
                assert!(Key::from_bytes(&bytes[..end - 1]) < key && key < Key::from_bytes(&[1]));
            }
        }
    }
}
