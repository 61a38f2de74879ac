//! A page cache that has only what was lately read, so that lookups miss it all the time.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{Dice, Time};

/// A file, and the offset of a read in it.
type Piece = (u64, u64);

pub struct PageCache {
    pieces: BTreeSet<Piece>,
    /// These were missed, and are being read. They arrive in any order, perhaps before their fetch ends.
    coming: BTreeSet<Piece>,
    evicts_every: Duration,
    evicts_at: Time,
    dice: Dice,
}

impl PageCache {
    pub fn new(evicts_every: Duration, dice: Dice) -> Self {
        let (pieces, coming, evicts_at) = Default::default();
        Self { pieces, coming, evicts_every, evicts_at, dice }
    }

    pub fn has(&mut self, file: u64, offset: u64) -> bool {
        let piece = (file, offset);
        self.pieces.contains(&piece) || !self.coming.insert(piece) && self.dice.percent(25)
    }

    pub fn fill(&mut self, file: u64, offset: u64) {
        self.pieces.insert((file, offset));
    }

    /// Evicts everything, also what has just been fetched and not yet used.
    pub fn evict_if_due(&mut self, now: Time) {
        if now >= self.evicts_at {
            self.evicts_at = now + self.evicts_every;
            self.pieces.clear();
            self.coming.clear();
        }
    }
}
