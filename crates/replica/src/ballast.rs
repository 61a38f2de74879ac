//! Keeps from other programs the little room that a replica needs in order to free any.
//!
//! A reserve is only a promise that replicas make to themselves. Ballast is files that really take the room.
//! One is removed by a start that must rebuild the replica, and the other when merges cannot go on without it.

use std::mem;

use ledgerline_storage::directory::{self, BALLAST, MERGE_BALLAST};
use ledgerline_storage::{Job, Lane};

use crate::{Finished, Replica, room::LEAST_BYTES};

/// Enough for a new identity, and the frames that a replica writes before it may delete anything (guessed).
const START_BYTES: u64 = 256 << 10;
/// The shortest steps of a merge grow with the table, up to a limit. This is enough for several.
const TABLE_DIVISOR: u64 = 256;
const MOST_MERGE_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub struct Ballast {
    is_laid: bool,
    /// The size of the one for merges. It is 0 after a start, which does not look.
    merge_bytes: u64,
    is_removed: bool,
}

impl Replica {
    /// To be called for each reading of the free space.
    pub(crate) fn tend_ballast(&mut self) {
        let least_bytes = START_BYTES.min(2 * self.tuning.segment_bytes);
        if !self.room.is_short() && !mem::replace(&mut self.ballast.is_laid, true) {
            self.lay_ballast(BALLAST, least_bytes);
        }
        let share = (self.table.disk_bytes() / TABLE_DIVISOR).next_power_of_two();
        let bytes = share.clamp(least_bytes, MOST_MERGE_BYTES);
        if self.ballast.merge_bytes < bytes && self.room.fits(4 * bytes) {
            (self.ballast.merge_bytes, self.ballast.is_removed) = (bytes, false);
            self.lay_ballast(MERGE_BALLAST, bytes);
        }

        let is_wanted = self.room.space().free_bytes < LEAST_BYTES
            || self.room.has_settled() && self.has_merge_left() && !self.is_freeing_room();
        if is_wanted && !mem::replace(&mut self.ballast.is_removed, true) {
            self.ballast.merge_bytes = 0;
            let disk = self.disk.clone();
            let remove = Job::new(Lane::Cleanup, move || disk.remove_if_there(MERGE_BALLAST));
            self.spawn(remove, |()| Finished::Chore);
        }
    }

    fn lay_ballast(&mut self, name: &'static str, bytes: u64) {
        let disk = self.disk.clone();
        let lay = Job::new(Lane::Merge, move || directory::lay_ballast(&*disk, name, bytes));
        self.spawn(lay, |()| Finished::Chore);
    }
}
