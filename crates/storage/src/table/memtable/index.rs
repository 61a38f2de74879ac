//! Finds a key's rows in a memtable's buffer.
//!
//! A hash of the family leads to the family's keys, in order, and a key to the offsets of its rows.
//! No step costs more than a logarithm of the keys in the family or of the rows of the key. The
//! usual family has a key or two with one row each, and takes one cache miss and no allocation.

use std::{collections::hash_map::Entry, num::NonZeroU32, ops::Range, slice};

use ledgerline_protocol::{HashMap, prefetch, work};
use smallvec::{SmallVec, smallvec};

use super::super::{cost, family_of};
use super::buffer::{self, LOOK_AHEAD, Offset, Row};
use super::keys::{Keys, Slot, Slots};

/// A hash table moves all of its entries when it grows, which for a whole memtable would take tens
/// of milliseconds. The index is this many tables, which grow at different moments.
pub const STRIPES: usize = 64;

#[derive(Default)]
pub struct Index {
    /// Empty until the first row is added.
    stripes: Vec<Stripe>,
    /// The part of the buffer whose rows the index has.
    covered: Range<usize>,
}

#[derive(Default)]
struct Stripe {
    families: HashMap<u64, Keys>,
    /// All the rows, oldest first, of each key that has more than one. A slot counts them from 1.
    histories: Vec<SmallVec<[Offset; 4]>>,
}

impl Index {
    /// One that leaves out the beginning of the buffer.
    pub fn starting_at(start: usize) -> Self {
        Self { stripes: Vec::new(), covered: start..start }
    }

    pub fn start(&self) -> usize {
        self.covered.start
    }

    /// Adds the first row of `buffer` that it lacks. Returns false if it has them all.
    pub fn add_next(&mut self, buffer: &[u8]) -> bool {
        let Some((at, next)) = buffer::step(buffer, self.covered.end) else { return false };
        self.covered.end = next;
        if self.stripes.is_empty() {
            self.stripes.resize_with(STRIPES, Stripe::default);
        }
        let (key, _) = buffer::row(buffer, at);
        self.stripes[stripe_of(family_of(key))].add(buffer, key, at);
        true
    }

    /// Each pass takes one step towards the rows of all the families, so that its cache misses overlap.
    pub fn prefetch(&self, buffer: &[u8], families: &[u64]) {
        let stripes =
            || families.iter().filter_map(|it| Some((self.stripes.get(stripe_of(*it))?, it)));
        stripes().for_each(|(stripe, _)| prefetch(stripe));
        let found = stripes().filter_map(|(stripe, it)| Some((stripe, stripe.families.get(it)?)));
        let found = SmallVec::<[_; 64]>::from_iter(found.inspect(|(_, keys)| prefetch(*keys)));
        found.iter().for_each(|(_, keys)| keys.prefetch(buffer));
        // The first key is often a summary, such as a balance, which every request needs.
        for (stripe, first) in found.iter().filter_map(|it| Some((it.0, it.1.first()?))) {
            buffer::prefetch(buffer, first.newest);
            first.history.inspect(|number| prefetch(&stripe.histories[number.get() as usize - 1]));
        }
    }

    fn family(&self, key: &[u8]) -> Option<(&Stripe, &Keys)> {
        work::charge(cost::FAMILY);
        let stripe = self.stripes.get(stripe_of(family_of(key)))?;
        Some((stripe, stripe.families.get(&family_of(key))?))
    }
}

/// Families are hashes in one table and milliseconds in another, so their bits are mixed first.
fn stripe_of(family: u64) -> usize {
    (family.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - STRIPES.ilog2())) as usize
}

impl Stripe {
    fn add(&mut self, buffer: &[u8], key: &[u8], at: Offset) {
        let is_full = self.families.len() == self.families.capacity();
        let moved = if is_full { self.families.len() as u64 } else { 0 };
        work::charge(cost::FAMILY);
        let keys = match self.families.entry(family_of(key)) {
            Entry::Occupied(keys) => keys.into_mut(),
            // The bucket is cold, so it is only written.
            Entry::Vacant(bucket) => {
                bucket.insert(Keys::of_one(key, at));
                return work::charge(moved * cost::ROW);
            }
        };
        let Some(slot) = keys.find_or_insert(buffer, key, at) else { return };
        match slot.history {
            Some(number) => self.histories[number.get() as usize - 1].push(at),
            None => {
                self.histories.push(smallvec![slot.newest, at]);
                slot.history = NonZeroU32::new(self.histories.len() as u32);
            }
        }
        slot.newest = at;
    }

    /// The key's rows that begin before `end`, oldest first.
    fn rows<'a>(&'a self, slot: &'a Slot, end: usize) -> &'a [Offset] {
        let all = match slot.history {
            Some(number) => &self.histories[number.get() as usize - 1],
            None => slice::from_ref(&slot.newest),
        };
        let is_before = |at: &Offset| (*at as usize) < end;
        if is_before(&slot.newest) { all } else { &all[..all.partition_point(is_before)] }
    }
}

/// A buffer with its complete index.
#[derive(Clone, Copy)]
pub struct Indexed<'a> {
    pub buffer: &'a [u8],
    pub index: &'a Index,
    /// Rows from here on are ignored.
    pub end: usize,
}

impl<'a> Indexed<'a> {
    pub fn values(self, key: &[u8]) -> Values<'a> {
        let rows = self.index.family(key).and_then(|(stripe, keys)| {
            keys.get(self.buffer, key).map(|slot| stripe.rows(slot, self.end))
        });
        Values { buffer: self.buffer, rows: rows.unwrap_or_default() }
    }

    /// The key of `end`'s family from which the newest rows below `end` come to so many bytes, if they do.
    pub fn step_back(self, end: &[u8], mut bytes: usize) -> Option<&'a [u8]> {
        self.index.family(end)?.1.below(self.buffer, end).find_map(|slot| {
            work::charge(cost::PROBE);
            let (key, value) = buffer::row(self.buffer, slot.newest);
            bytes = bytes.saturating_sub(key.len() + value.len());
            (bytes == 0).then_some(key)
        })
    }

    pub fn families(self, stripe: usize) -> impl Iterator<Item = u64> + 'a {
        self.index.stripes.get(stripe).into_iter().flat_map(|it| it.families.keys().copied())
    }

    /// The rest of `from`'s family, unless there is no such family here.
    pub fn seek(self, from: &[u8]) -> Option<Rows<'a>> {
        let (stripe, keys) = self.index.family(from)?;
        let values = Values { buffer: self.buffer, rows: &[] };
        let slots = keys.onwards(self.buffer, from);
        let mut rows = Rows { stripe, end: self.end, slots, keys_seen: 0, values };
        rows.settle();
        Some(rows)
    }
}

/// What is left of one key's values, newest first.
pub struct Values<'a> {
    buffer: &'a [u8],
    /// Oldest first.
    rows: &'a [Offset],
}

impl<'a> Values<'a> {
    pub fn row(&self) -> Option<Row<'a>> {
        self.rows.last().map(|&at| buffer::row(self.buffer, at))
    }

    pub fn advance(&mut self) {
        work::charge(cost::ROW);
        self.rows.split_off_last();
    }

    /// Passes over the values for which `skip` is true, which must be the newest.
    pub fn skip_values(&mut self, skip: impl Fn(&[u8]) -> bool) {
        if self.row().is_some_and(|(_, newest)| skip(newest)) {
            cost::search(self.rows.len());
            let kept = self.rows.partition_point(|&at| !skip(buffer::row(self.buffer, at).1));
            self.rows = &self.rows[..kept];
        }
    }
}

/// One family's rows in order of key, and each key's newest first.
pub struct Rows<'a> {
    stripe: &'a Stripe,
    end: usize,
    /// The keys after the present one.
    slots: Slots<'a>,
    keys_seen: usize,
    values: Values<'a>,
}

impl<'a> Rows<'a> {
    pub fn row(&self) -> Option<Row<'a>> {
        self.values.row()
    }

    pub fn advance(&mut self) {
        self.values.advance();
        self.settle();
    }

    /// Moves to the next key.
    pub fn skip_key(&mut self) {
        self.values.rows = &[];
        self.settle();
    }

    /// Moves to the present key's first value for which `skip` is false, or else to the next key.
    pub fn skip_values(&mut self, skip: impl Fn(&[u8]) -> bool) {
        self.values.skip_values(skip);
        self.settle();
    }

    /// Goes on to the next key if the present one has no values left.
    fn settle(&mut self) {
        while self.values.rows.is_empty() {
            if self.keys_seen.is_multiple_of(LOOK_AHEAD) {
                let next = self.slots.clone().take(LOOK_AHEAD);
                buffer::touch(self.values.buffer, next.map(|slot| slot.newest));
            }
            let Some(slot) = self.slots.next() else { return };
            work::charge(cost::PROBE);
            self.keys_seen += 1;
            self.values.rows = self.stripe.rows(slot, self.end);
        }
    }
}
