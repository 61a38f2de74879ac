//! Keeps from other programs the little room that a replica needs in order to free any.
//!
//! A reserve is only a promise that replicas make to themselves. Ballast is files that really take the room.
//! One is removed by a start that must rebuild the replica, and the other when merges cannot go on without it.
//! If even the log then has no room, the first goes too: until the log can be written, nothing can be deleted.
//!
//! On a file system that cannot punch holes, the one for merges is large enough for two layers' runs.

use std::{iter, mem, time::Duration};

use ledgerline_protocol::Tuning;
use ledgerline_storage::directory::{self, BALLAST, MERGE_BALLAST};
use ledgerline_storage::{Job, Lane};

use crate::space::LEAST_BYTES;
use crate::{Finished, Replica};

/// Enough for a new identity, and the frames that a replica writes before it may delete anything (guessed).
const START_BYTES: u64 = 256 << 10;
/// The shortest steps of a merge grow with the table, up to a limit. This is enough for several.
const TABLE_DIVISOR: u64 = 256;
const MOST_MERGE_BYTES: u64 = 16 << 20;
/// A log that has waited so long for room will not get any otherwise.
const LOG_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Ballast {
    is_laid: bool,
    is_spent: bool,
    /// The size of the one for merges. It is 0 after a start, which does not look.
    merge_bytes: u64,
    is_removed: bool,
}

/// The size of the one for a start, and the least of the other.
pub fn least_bytes(tuning: &Tuning) -> u64 {
    START_BYTES.min(2 * tuning.segment_bytes)
}

impl Replica {
    /// To be called for each reading of the free space.
    pub(crate) fn tend_ballast(&mut self) {
        let least_bytes = least_bytes(&self.tuning);
        let may_lay = !self.room.is_short() && self.room.fits(self.room.copy_bytes + least_bytes);
        if may_lay && !mem::replace(&mut self.ballast.is_laid, true) {
            self.ballast.is_spent = false;
            self.lay_ballast(BALLAST, least_bytes);
        }
        let bytes = self.merge_ballast_bytes(least_bytes);
        if self.ballast.merge_bytes < bytes && self.has_room_for_ballast(bytes) {
            (self.ballast.merge_bytes, self.ballast.is_removed) = (bytes, false);
            self.lay_ballast(MERGE_BALLAST, bytes);
        }

        // A merge that waits for lent runs has no use for the room, and entries would take it.
        let is_full = self.room.space().free_bytes < LEAST_BYTES;
        let is_for_merge = self.room.has_settled()
            && self.has_merge_left()
            && !self.is_freeing_room()
            && self.transfers.offered_below() == 0;
        // Ballast for whole runs is large enough to keep a copy from fitting.
        let is_for_copy = self.table.room_for_whole_runs().is_some()
            && self.is_copying()
            && !self.room.fits(self.room.copy_bytes);
        if (is_full || is_for_merge || is_for_copy)
            && !mem::replace(&mut self.ballast.is_removed, true)
        {
            self.ballast.merge_bytes = 0;
            // A start that finds no room may be unable to write even its first frame.
            let is_starting = is_full && self.ticks <= 1;
            self.remove_ballast(if is_starting {
                &[MERGE_BALLAST, BALLAST]
            } else {
                &[MERGE_BALLAST]
            });
        } else if is_full && self.write_age() > LOG_WAIT && !self.ballast.is_spent {
            (self.ballast.is_laid, self.ballast.is_spent) = (false, true);
            self.remove_ballast(&[BALLAST]);
        }
    }

    fn merge_ballast_bytes(&self, least_bytes: u64) -> u64 {
        let share = (self.table.disk_bytes() / TABLE_DIVISOR).next_power_of_two();
        let usual = share.clamp(least_bytes, MOST_MERGE_BYTES);
        let Some(needed) = self.table.room_for_whole_runs() else { return usual };
        // Merges may get only half of it. It is rounded, so that the file is seldom written again.
        let wanted = (2 * needed).next_multiple_of(usual.max(needed.next_power_of_two() / 4));
        let halves = iter::successors(Some(wanted), |bytes| Some(bytes / 2));
        let mut halves = halves.take_while(|&bytes| bytes > usual);
        halves.find(|&bytes| self.has_room_for_ballast(bytes)).unwrap_or(usual)
    }

    fn has_room_for_ballast(&self, bytes: u64) -> bool {
        self.room.fits(self.room.copy_bytes + 4 * bytes)
    }

    /// Removes the first of these that is there.
    fn remove_ballast(&mut self, names: &'static [&'static str]) {
        let disk = self.disk.clone();
        let remove = Job::new(Lane::Cleanup, move || {
            let found = disk.list()?;
            let name = names.iter().find(|name| found.iter().any(|it| it == *name));
            name.map_or(Ok(()), |name| disk.remove_if_there(name))
        });
        self.spawn(remove, |()| Finished::Chore);
    }

    fn lay_ballast(&mut self, name: &'static str, bytes: u64) {
        let disk = self.disk.clone();
        let lay = Job::new(Lane::Merge, move || directory::lay_ballast(&*disk, name, bytes));
        self.spawn(lay, |()| Finished::Chore);
    }
}
