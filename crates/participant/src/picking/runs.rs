//! A set of seats, kept as its longest runs, and an index of those by length.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::{Text, limits};

use super::rows::{Place, Rows};

/// No claim tells longer runs apart.
const LENGTHS: usize = limits::CLAIM_SEATS as usize;
/// About what a run takes in a tree that is half full.
const RUN_BYTES: usize = 48;

/// The run that begins at a place has left one class of lengths, or joined one, or both.
pub type Move = (Place, [Option<usize>; 2]);

#[derive(Default)]
pub struct Runs {
    /// Each one's first place, and its length. No two are adjacent.
    runs: BTreeMap<Place, u64>,
    /// How many there are of each length.
    counts: [usize; LENGTHS],
}

impl Runs {
    /// Whether it has so many adjacent seats.
    pub fn has(&self, count: u32) -> bool {
        self.counts[count as usize - 1..].iter().any(|&it| it > 0)
    }

    /// None of them may be there.
    pub fn insert(&mut self, place: Place, count: u64, mut note: impl FnMut(Move)) {
        let first = self.last_up_to(place).filter(|it| it.1 == place).map_or(place, |it| it.0);
        let after = self.resize(place + Place::from(count), 0, &mut note);
        self.resize(first, (place - first) as u64 + count + after, &mut note);
    }

    /// They must all be there.
    pub fn remove(&mut self, place: Place, count: u64, mut note: impl FnMut(Move)) {
        let ((first, end), next) =
            (self.last_up_to(place).expect("it is there"), place + Place::from(count));
        self.resize(first, (place - first) as u64, &mut note);
        if next < end {
            self.resize(next, (end - next) as u64, &mut note);
        }
    }

    pub fn bytes(&self) -> usize {
        RUN_BYTES * self.runs.len()
    }

    /// The start and the end of the last run that begins there or before.
    fn last_up_to(&self, place: Place) -> Option<(Place, Place)> {
        let (&first, &length) = self.runs.range(..=place).next_back()?;
        Some((first, first + Place::from(length)))
    }

    /// Returns the length that the run had. One of zero does not exist.
    fn resize(&mut self, first: Place, length: u64, note: &mut impl FnMut(Move)) -> u64 {
        let old = match length {
            0 => self.runs.remove(&first),
            _ => self.runs.insert(first, length),
        };
        let old = old.unwrap_or(0);
        let [was, is] = [old, length].map(|it| LENGTHS.min(it as usize).checked_sub(1));
        if was != is {
            was.into_iter().for_each(|class| self.counts[class] -= 1);
            is.into_iter().for_each(|class| self.counts[class] += 1);
            note((first, [was, is]));
        }
        old
    }
}

/// The first key of each run of a set.
#[derive(Default)]
pub struct FirstKeys {
    by_length: [BTreeSet<Text>; LENGTHS],
    /// The run that has moved last is kept apart. As a rule it moves next too, while a row is read or sold.
    latest: Option<(Place, usize)>,
    bytes: usize,
}

impl FirstKeys {
    pub fn note(&mut self, (first, [was, is]): Move, rows: &Rows) {
        let bytes_of = |key: &Text| 2 * size_of::<Text>() + key.len();
        if let Some(class) = was
            && self.latest.take_if(|it| it.0 == first).is_none()
        {
            let key = self.by_length[class].take(&rows.key_at(first)).expect("it was noted");
            self.bytes -= bytes_of(&key);
        }
        if let Some((earlier, class)) = is.and_then(|class| self.latest.replace((first, class))) {
            let key = rows.key_at(earlier);
            self.bytes += bytes_of(&key);
            self.by_length[class].insert(key);
        }
    }

    /// The lowest key with which so many adjacent seats begin.
    pub fn best(&self, count: u32, rows: &Rows) -> Option<Text> {
        let least = count as usize - 1;
        let latest = self.latest.filter(|it| it.1 >= least).map(|it| rows.key_at(it.0));
        self.by_length[least..].iter().filter_map(BTreeSet::first).chain(&latest).min().cloned()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
