//! A set of seats, kept as its longest runs.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::claim::Seat;
use ledgerline_model::{Text, limits};

/// No claim tells longer runs apart.
const LENGTHS: usize = limits::CLAIM_SEATS as usize;
/// About what a run takes in a tree that is half full, apart from a stem that is too long to lie inline.
const RUN_BYTES: usize = 96;

/// What is known of all the runs of one length.
pub trait Index: Default {
    const BYTES: usize;

    fn add(&mut self, first: &Seat);
    fn remove(&mut self, first: &Seat);
    fn is_empty(&self) -> bool;
}

/// Only how many there are.
impl Index for usize {
    const BYTES: usize = 0;

    fn add(&mut self, _: &Seat) {
        *self += 1;
    }

    fn remove(&mut self, _: &Seat) {
        *self -= 1;
    }

    fn is_empty(&self) -> bool {
        *self == 0
    }
}

pub type FirstKeys = BTreeSet<Text>;

impl Index for FirstKeys {
    const BYTES: usize = 2 * size_of::<Text>();

    fn add(&mut self, first: &Seat) {
        self.insert(first.key());
    }

    fn remove(&mut self, first: &Seat) {
        BTreeSet::remove(self, &first.key());
    }

    fn is_empty(&self) -> bool {
        BTreeSet::is_empty(self)
    }
}

#[derive(Default)]
pub struct Runs<I> {
    /// Each one's first seat, and its length. No two are adjacent.
    runs: BTreeMap<Seat, u64>,
    by_length: [I; LENGTHS],
    bytes: usize,
}

impl<I: Index> Runs<I> {
    pub fn contains(&self, seat: &Seat) -> bool {
        self.last_up_to(seat).is_some_and(|(_, length, place)| place < length)
    }

    /// Whether it has so many adjacent seats.
    pub fn has(&self, count: u32) -> bool {
        self.at_least(count).iter().any(|it| !it.is_empty())
    }

    pub fn set(&mut self, seat: &Seat, is_in: bool) {
        if is_in { self.insert(seat) } else { self.remove(seat, 1) }
    }

    fn insert(&mut self, seat: &Seat) {
        let (first, before) = match self.last_up_to(seat) {
            Some((_, length, place)) if place < length => return,
            Some((first, length, place)) if place == length => (first.clone(), length),
            _ => (seat.clone(), 0),
        };
        let after = seat.plus(1).map_or(0, |next| self.resize(&next, 0));
        self.resize(&first, before + 1 + after);
    }

    /// The seats must be all in it, or else the first must not be, and then nothing changes.
    pub fn remove(&mut self, seat: &Seat, count: u64) {
        let Some((first, length, place)) = self.last_up_to(seat).filter(|it| it.2 < it.1) else {
            return;
        };
        self.resize(&first.clone(), place);
        if let (rest @ 1.., Some(next)) = (length - place - count, seat.plus(count)) {
            self.resize(&next, rest);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The last run that begins at or before the seat and could reach it, its length, and how far before.
    fn last_up_to(&self, seat: &Seat) -> Option<(&Seat, u64, u64)> {
        let (first, &length) = self.runs.range(..=seat).next_back()?;
        Some((first, length, seat.beyond(first)?))
    }

    fn at_least(&self, count: u32) -> &[I] {
        &self.by_length[count as usize - 1..]
    }

    /// Returns the length that the run had. One of zero does not exist.
    fn resize(&mut self, first: &Seat, length: u64) -> u64 {
        let old = match length {
            0 => self.runs.remove(first),
            _ => self.runs.insert(first.clone(), length),
        };
        let old = old.unwrap_or(0);
        let [was, is] = [old, length].map(|it| LENGTHS.min(it as usize).checked_sub(1));
        if was != is {
            let bytes = RUN_BYTES + I::BYTES + 2 * first.stem_bytes();
            if let Some(index) = was {
                self.by_length[index].remove(first);
                self.bytes -= bytes;
            }
            if let Some(index) = is {
                self.by_length[index].add(first);
                self.bytes += bytes;
            }
        }
        old
    }
}

impl Runs<FirstKeys> {
    /// The lowest key with which so many adjacent seats begin.
    pub fn best(&self, count: u32) -> Option<&Text> {
        self.at_least(count).iter().filter_map(BTreeSet::first).min()
    }
}
