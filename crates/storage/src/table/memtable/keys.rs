//! One family's keys in a memtable, in order.
//!
//! The keys themselves lie in the buffer, each with a cache miss of its own. So a *leaf* of keys notes
//! how long a prefix they all share, and keeps the next four bytes of each: an *abbreviated key*, as
//! in PostgreSQL's sorts. A search reads the buffer only to check the prefix, and to break a tie.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::{iter::zip, num::NonZeroU32, slice};

use ledgerline_protocol::{prefetch, work};
use smallvec::SmallVec;

use super::super::cost;
use super::buffer::{self, Offset};

/// A leaf with more is split, so an insertion moves 3 KiB at most. Tests use a small number so that
/// they have many leaves.
const LEAF_KEYS: usize = if cfg!(test) { 4 } else { 256 };
/// A search looks at every so many slots, and then at those between two of them.
const STRIDE: usize = LEAF_KEYS.isqrt();

#[derive(Default)]
pub struct Keys {
    first: Leaf,
    /// Each has the keys from its name up to the next one's. Boxed, since few families have any.
    later: Option<Box<Leaves>>,
}

type Leaves = BTreeMap<Box<[u8]>, Leaf>;

#[derive(Default)]
struct Leaf {
    shared_bytes: u32,
    /// A row that has the prefix: the latest, which is the likeliest to be in the cache.
    member: Offset,
    slots: SmallVec<[Slot; 2]>,
}

#[derive(Clone, Copy)]
pub struct Slot {
    pub newest: Offset,
    /// Names the list of all the key's rows, if it has more than one.
    pub history: Option<NonZeroU32>,
    abbreviated: u32,
}

/// The slots of one leaf from some place on, and those of the later leaves.
#[derive(Clone)]
pub struct Slots<'a> {
    current: slice::Iter<'a, Slot>,
    later: btree_map::Range<'a, Box<[u8]>, Leaf>,
}

impl<'a> Iterator for Slots<'a> {
    type Item = &'a Slot;

    fn next(&mut self) -> Option<&'a Slot> {
        if self.current.as_slice().is_empty() {
            self.current = self.later.next()?.1.slots.iter();
        }
        self.current.next()
    }
}

impl Keys {
    /// Of a family whose only row is the one at `at`.
    pub fn of_one(key: &[u8], at: Offset) -> Self {
        let mut first = Leaf::default();
        first.find_or_insert(&[], key, at);
        Self { first, later: None }
    }

    /// The key's slot, if it had one already. Otherwise it gets one with the row at `at`.
    pub fn find_or_insert(&mut self, buffer: &[u8], key: &[u8], at: Offset) -> Option<&mut Slot> {
        if self.leaf(key).slots.len() == LEAF_KEYS {
            self.split(buffer, key);
        }
        self.leaf_mut(key).find_or_insert(buffer, key, at)
    }

    pub fn get(&self, buffer: &[u8], key: &[u8]) -> Option<&Slot> {
        let leaf = self.leaf(key);
        leaf.search(buffer, key).ok().map(|found| &leaf.slots[found])
    }

    pub fn first(&self) -> Option<&Slot> {
        self.first.slots.first()
    }

    /// Begins to load what a search will need, unless the family has many leaves.
    pub fn prefetch(&self, buffer: &[u8]) {
        if self.later.is_none() {
            prefetch(&self.first.slots[..]);
            buffer::prefetch(buffer, self.first.member);
        }
    }

    /// From the first key that is not below `from`.
    pub fn onwards<'a>(&'a self, buffer: &[u8], from: &[u8]) -> Slots<'a> {
        let after = |later: &'a Leaves| later.range::<[u8], _>((Excluded(from), Unbounded));
        let later = self.later.as_deref().map(after).unwrap_or_default();
        let leaf = self.leaf(from);
        Slots { current: leaf.slots[leaf.count_below(buffer, from)..].iter(), later }
    }

    /// The slots of the keys below `end`, descending.
    pub fn below<'a>(&'a self, buffer: &'a [u8], end: &'a [u8]) -> impl Iterator<Item = &'a Slot> {
        let before = |later: &'a Leaves| later.range::<[u8], _>((Unbounded, Excluded(end)));
        let later = self.later.as_deref().map(before).unwrap_or_default();
        let leaves = later.rev().map(|(_, leaf)| leaf).chain([&self.first]);
        leaves.flat_map(|leaf| leaf.slots[..leaf.count_below(buffer, end)].iter().rev())
    }

    /// The two ends are tried first: in a large family, the key is mostly a new one after all the
    /// others, or a summary before them.
    fn leaf(&self, key: &[u8]) -> &Leaf {
        match &self.later {
            Some(later) if has_begun(later.last_key_value(), key) => later.values().next_back(),
            Some(later) if has_begun(later.first_key_value(), key) => {
                cost::search(later.len());
                later.range::<[u8], _>((Unbounded, Included(key))).next_back().map(|it| it.1)
            }
            _ => None,
        }
        .unwrap_or(&self.first)
    }

    fn leaf_mut(&mut self, key: &[u8]) -> &mut Leaf {
        let Some(later) = &mut self.later else { return &mut self.first };
        if has_begun(later.last_key_value(), key) {
            later.values_mut().next_back()
        } else if has_begun(later.first_key_value(), key) {
            later.range_mut::<[u8], _>((Unbounded, Included(key))).next_back().map(|it| it.1)
        } else {
            None
        }
        .unwrap_or(&mut self.first)
    }

    /// Halves the key's leaf.
    fn split(&mut self, buffer: &[u8], key: &[u8]) {
        let leaf = self.leaf_mut(key);
        let (lower, upper) = leaf.slots.split_at(LEAF_KEYS / 2);
        let (name, upper) = (upper[0].key(buffer).into(), leaf.part(buffer, upper));
        *leaf = leaf.part(buffer, lower);
        self.later.get_or_insert_default().insert(name, upper);
    }
}

fn has_begun(leaf: Option<(&impl AsRef<[u8]>, &Leaf)>, key: &[u8]) -> bool {
    leaf.is_some_and(|(name, _)| name.as_ref() <= key)
}

impl Leaf {
    /// A leaf of some of its slots. Their keys are read again only if a longer prefix could break ties.
    fn part(&self, buffer: &[u8], slots: &[Slot]) -> Self {
        let mut part =
            Self { member: slots[0].newest, slots: SmallVec::from_slice(slots), ..*self };
        let shared = common_bytes(slots[0].key(buffer), slots[slots.len() - 1].key(buffer));
        let has_ties = !slots.is_sorted_by(|a, b| a.abbreviated < b.abbreviated);
        if has_ties && shared > self.shared_bytes as usize {
            part.shared_bytes = shared as u32;
            for slot in &mut part.slots {
                slot.abbreviated = abbreviate(slot.key(buffer), shared);
            }
        }
        part
    }

    fn find_or_insert(&mut self, buffer: &[u8], key: &[u8], at: Offset) -> Option<&mut Slot> {
        if self.slots.is_empty() {
            self.shared_bytes = key.len() as u32;
        } else {
            work::charge(cost::PROBE);
            self.share_with(buffer::row(buffer, self.member).0, key);
        }
        self.member = at;
        match self.search(buffer, key) {
            Ok(found) => Some(&mut self.slots[found]),
            Err(place) => {
                let abbreviated = abbreviate(key, self.shared_bytes as usize);
                self.slots.insert(place, Slot { newest: at, history: None, abbreviated });
                None
            }
        }
    }

    /// Shortens the prefix until `key` has it too. `member` is one of the leaf's keys.
    fn share_with(&mut self, member: &[u8], key: &[u8]) {
        let prefix = &member[..self.shared_bytes as usize];
        if key.starts_with(prefix) {
            return;
        }
        let shared = common_bytes(prefix, key);
        // What leaves the prefix goes to the front of each abbreviated key.
        let (front, bits) = (abbreviate(prefix, shared), 8 * (prefix.len() - shared) as u32);
        for slot in &mut self.slots {
            slot.abbreviated = front | slot.abbreviated.unbounded_shr(bits);
        }
        self.shared_bytes = shared as u32;
    }

    /// As a binary search. If the key lacks the prefix it is not found, and the place means nothing.
    fn search(&self, buffer: &[u8], key: &[u8]) -> Result<usize, usize> {
        let abbreviated = abbreviate(key, self.shared_bytes as usize);
        work::charge(cost::PROBE);
        let first = self.count_abbreviated_below(abbreviated);
        let rest = &self.slots[first..];
        let ties = &rest[..rest.iter().take_while(|it| it.abbreviated == abbreviated).count()];
        // Keys that end in a timestamp all tie beside a shorter one, and mostly come in order.
        if ties.len() > 1 && ties[ties.len() - 1].key(buffer) < key {
            return Err(first + ties.len());
        }
        let place = ties.binary_search_by(|it| it.key(buffer).cmp(key));
        place.map(|at| first + at).map_err(|at| first + at)
    }

    fn count_abbreviated_below(&self, abbreviated: u32) -> usize {
        let is_below = |slot: &Slot| slot.abbreviated < abbreviated;
        if !self.slots.first().is_some_and(is_below) {
            return 0;
        } else if self.slots.last().is_some_and(is_below) {
            return self.slots.len();
        }
        // Each step of a binary search would wait for a cache miss. These loads do not wait for each other.
        let strides = self.slots.as_chunks::<STRIDE>().0.iter();
        let near = STRIDE * strides.filter(|it| is_below(&it[STRIDE - 1])).count();
        near + self.slots[near..].iter().take(STRIDE).filter(|it| is_below(it)).count()
    }

    fn count_below(&self, buffer: &[u8], key: &[u8]) -> usize {
        let prefix = &self.slots[0].key(buffer)[..self.shared_bytes as usize];
        if key.starts_with(prefix) {
            self.search(buffer, key).unwrap_or_else(|place| place)
        } else if key < prefix {
            0
        } else {
            self.slots.len()
        }
    }
}

impl Slot {
    fn key<'a>(&self, buffer: &'a [u8]) -> &'a [u8] {
        work::charge(cost::PROBE);
        buffer::row(buffer, self.newest).0
    }
}

/// The four bytes after the prefix, padded with zeros. A lower key never has a higher one.
fn abbreviate(key: &[u8], shared_bytes: usize) -> u32 {
    let byte = |n: usize| key.get(shared_bytes + n).copied().unwrap_or(0);
    u32::from_be_bytes(std::array::from_fn(byte))
}

fn common_bytes(a: &[u8], b: &[u8]) -> usize {
    let words = zip(a.as_chunks::<8>().0, b.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(a, b)| a == b).count();
    start + zip(&a[start..], &b[start..]).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// So few letters give long shared prefixes, ties, and keys that differ only by trailing zeros.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        let letters = |most| prop::collection::vec(prop::sample::select(vec![0, 1, 255]), 0..most);
        (0..12usize, letters(8)).prop_map(|(same, rest)| [vec![1; same], rest].concat())
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_b_tree(steps in prop::collection::vec((key(), key()), 1..80)) {
            let (mut buffer, mut keys, mut model) = (Vec::new(), Keys::default(), BTreeMap::new());
            for (key, probe) in steps {
                let at = buffer.len() as Offset;
                buffer::push(&mut buffer, &key, |_| ());
                let earlier = keys.find_or_insert(&buffer, &key, at).map(|slot| slot.newest);
                prop_assert_eq!(earlier, model.get(&key).copied());
                model.entry(key).or_insert(at);

                let found = keys.get(&buffer, &probe).map(|slot| slot.newest);
                prop_assert_eq!(found, model.get(&probe).copied());
                let rest = keys.onwards(&buffer, &probe).map(|slot| slot.newest);
                prop_assert!(rest.eq(model.range(probe..).map(|(_, at)| *at)));
            }
        }
    }
}
