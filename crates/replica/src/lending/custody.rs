//! Keeps each entry that readers want on a majority of the disks, so that it outlasts the loss of any minority.
//!
//! A copied table passes over entries, and gives the trail none of them. Yet the copier may have acknowledged those,
//! or its word may now let another member skip, whose log was their only other copy. So:
//!
//! - An entry is *filed* once a majority has announced a checkpoint beyond it. Their trails then have it in files.
//! - A member that lacks a later entry is *indebted*. It announces no new checkpoint, and secures nothing more (see
//!   `replica::hollow`). Unless a majority can do without it, the logs then stay uncut, and nobody skips.
//!
//! It votes and acknowledges as usual, and fetches what it owes at full speed. The debt is forgiven if its disk has no
//! room, if every other member has refused, or if nothing arrives while the uncut log is about to stop the sales.
//! `testing/models/custody.py` has the rule and its near misses.

use crate::basics::reached_by;
use crate::catch_up::pacing::ABANDON_TICKS;

/// Ten minutes. An archiver that waits copies no later commits either, so it then does better to take a new base.
const ARCHIVERS_WAIT_TICKS: u32 = 24_000;

#[derive(Default)]
pub struct Custody {
    /// The latest of its own checkpoints that the others may know of.
    announced_index: u64,
    filed_index: u64,
    /// The end of the trail's latest gap, and for how long nothing of it has arrived while the group had a leader.
    gap: Option<u64>,
    fruitless_ticks: u32,
    forgiven_gap: Option<u64>,
}

impl Custody {
    pub fn announced_index(&self) -> u64 {
        self.announced_index
    }

    pub fn filed_index(&self) -> u64 {
        self.filed_index
    }

    /// It has no debt at that checkpoint, or a peer remembers it from before a restart.
    pub fn note_announced(&mut self, index: u64) {
        self.announced_index = self.announced_index.max(index);
    }

    /// With the checkpoints that the other members have announced.
    pub fn count_checkpoints(&mut self, majority: usize, others: impl Iterator<Item = u64>) {
        self.filed_index = reached_by(majority, others.chain([self.announced_index]));
    }

    pub fn tick(&mut self, gap: Option<u64>) {
        let is_the_same = std::mem::replace(&mut self.gap, gap) == gap;
        self.fruitless_ticks = if is_the_same { self.fruitless_ticks.saturating_add(1) } else { 0 };
    }

    pub fn note_piece(&mut self) {
        self.fruitless_ticks = 0;
    }

    /// Returns whether that is news.
    pub fn note_forgiven(&mut self, gap: u64) -> bool {
        self.forgiven_gap.replace(gap) != Some(gap)
    }

    /// Whether the members that may have the gap's entries are to be taken for gone, if the log cannot wait.
    pub fn has_stalled(&self, gap: u64) -> bool {
        self.gap == Some(gap) && self.fruitless_ticks > ABANDON_TICKS
    }

    pub fn is_worth_an_archivers_wait(&self, gap: u64) -> bool {
        self.gap != Some(gap) || self.fruitless_ticks <= ARCHIVERS_WAIT_TICKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_own_checkpoint_files_entries_only_once_it_is_announced() {
        let mut custody = Custody::default();
        let filed = [0, 50, 30, 95].map(|announced| {
            custody.note_announced(announced);
            custody.count_checkpoints(2, [10, 90].into_iter());
            custody.filed_index()
        });
        assert_eq!(filed, [10, 50, 50, 90]);
    }

    #[test]
    fn patience_begins_again_with_each_piece_and_each_gap() {
        let mut custody = Custody::default();
        let after = |it: &mut Custody, ticks, gap| {
            (0..ticks).for_each(|_| it.tick(Some(gap)));
            (it.has_stalled(gap), it.is_worth_an_archivers_wait(gap))
        };
        assert_eq!(after(&mut custody, ABANDON_TICKS, 7), (false, true));
        assert_eq!(after(&mut custody, 2, 7), (true, true));
        custody.note_piece();
        assert_eq!(after(&mut custody, 2, 7), (false, true));
        assert_eq!(after(&mut custody, ARCHIVERS_WAIT_TICKS, 7), (true, false));
        assert_eq!(after(&mut custody, 0, 9), (false, true));
    }
}
