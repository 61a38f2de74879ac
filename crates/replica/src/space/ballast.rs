//! Keeps from other programs the little room that a replica needs in order to free any.
//!
//! A reserve is only a promise that replicas make to themselves. Ballast is files that really take the room.
//! One is removed by a start that must rebuild the replica, and the other when merges cannot go on without it.
//! If even the log then has no room, the first goes too: until the log can be written, nothing can be deleted.
//!
//! On a file system that cannot punch holes, the one for merges is large enough for two layers' runs.

use std::{iter, mem, sync::Arc, time::Duration};

use ledgerline_protocol::Tuning;
use ledgerline_storage::directory::{BALLAST, MERGE_BALLAST};
use ledgerline_storage::{Disk, Job, Lane, directory};

use crate::basics::Chore;
use crate::space::disk_space::{DiskSpace, LEAST_BYTES};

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

/// What the rest of the replica needs of the disk.
#[derive(Default)]
pub struct Needs {
    /// See [`least_bytes`].
    pub least_bytes: u64,
    pub table_bytes: u64,
    /// What merges need, if the file system cannot punch holes.
    pub whole_runs_bytes: Option<u64>,
    pub is_merge_waiting: bool,
    pub is_copying: bool,
    pub is_starting: bool,
    /// Of the frame that the log is writing.
    pub write_age: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Change {
    Lay(&'static str, u64),
    /// The first of these that is there.
    Remove(&'static [&'static str]),
}

impl Ballast {
    /// To be called for each reading of the free space.
    pub fn tend(&mut self, room: &DiskSpace, needs: &Needs) -> Vec<Change> {
        let mut changes = Vec::new();
        let may_lay = !room.is_short() && room.fits(room.copy_bytes() + needs.least_bytes);
        if may_lay && !mem::replace(&mut self.is_laid, true) {
            self.is_spent = false;
            changes.push(Change::Lay(BALLAST, needs.least_bytes));
        }
        let bytes = needs.merge_bytes(room);
        if self.merge_bytes < bytes && has_room_for(room, bytes) {
            (self.merge_bytes, self.is_removed) = (bytes, false);
            changes.push(Change::Lay(MERGE_BALLAST, bytes));
        }

        let is_full = room.space().free_bytes < LEAST_BYTES;
        let is_for_merge = room.has_settled() && needs.is_merge_waiting;
        // Ballast for whole runs is large enough to keep a copy from fitting.
        let is_for_copy =
            needs.whole_runs_bytes.is_some() && needs.is_copying && !room.fits(room.copy_bytes());
        if (is_full || is_for_merge || is_for_copy) && !mem::replace(&mut self.is_removed, true) {
            self.merge_bytes = 0;
            // A start that finds no room may be unable to write even its first frame.
            changes.push(match is_full && needs.is_starting {
                true => Change::Remove(&[MERGE_BALLAST, BALLAST]),
                false => Change::Remove(&[MERGE_BALLAST]),
            });
        } else if is_full && needs.write_age > LOG_WAIT && !self.is_spent {
            (self.is_laid, self.is_spent) = (false, true);
            changes.push(Change::Remove(&[BALLAST]));
        }
        changes
    }
}

impl Needs {
    fn merge_bytes(&self, room: &DiskSpace) -> u64 {
        let share = (self.table_bytes / TABLE_DIVISOR).next_power_of_two();
        let usual = share.clamp(self.least_bytes, MOST_MERGE_BYTES);
        let Some(needed) = self.whole_runs_bytes else { return usual };
        // Merges may get only half of it. It is rounded, so that the file is seldom written again.
        let wanted = (2 * needed).next_multiple_of(usual.max(needed.next_power_of_two() / 4));
        let halves = iter::successors(Some(wanted), |bytes| Some(bytes / 2));
        let mut halves = halves.take_while(|&bytes| bytes > usual);
        halves.find(|&bytes| has_room_for(room, bytes)).unwrap_or(usual)
    }
}

fn has_room_for(room: &DiskSpace, bytes: u64) -> bool {
    room.fits(room.copy_bytes() + 4 * bytes)
}

impl Change {
    pub fn job(self, disk: Arc<dyn Disk>) -> Chore {
        match self {
            Self::Lay(name, bytes) => {
                Job::new(Lane::Merge, move || directory::lay_ballast(&*disk, name, bytes))
            }
            Self::Remove(names) => Job::new(Lane::Cleanup, move || {
                let found = disk.list()?;
                let name = names.iter().find(|name| found.iter().any(|it| it == *name));
                name.map_or(Ok(()), |name| disk.remove_if_there(name))
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::room;

    #[test]
    fn ballast_goes_first_for_merges_and_then_for_a_log_that_waits_and_comes_back_with_room() {
        let mut ballast = Ballast::default();
        let mut tend = |free_mib, write_age| {
            ballast.tend(
                &room(free_mib),
                &Needs { least_bytes: START_BYTES, write_age, ..Needs::default() },
            )
        };
        let both = [BALLAST, MERGE_BALLAST].map(|name| Change::Lay(name, START_BYTES));
        assert_eq!(tend(500, Duration::ZERO), both);
        assert_eq!(tend(1, 2 * LOG_WAIT), []);
        assert_eq!(tend(0, Duration::ZERO), [Change::Remove(&[MERGE_BALLAST])]);
        assert_eq!(tend(0, LOG_WAIT), []);
        assert_eq!(tend(0, 2 * LOG_WAIT), [Change::Remove(&[BALLAST])]);
        assert_eq!(tend(99, Duration::ZERO), [], "it is not laid in the reserve");
        assert_eq!(tend(500, Duration::ZERO), both);
    }

    #[test]
    fn without_holes_the_ballast_for_merges_is_as_large_as_there_is_room_for() {
        let needs = Needs {
            least_bytes: START_BYTES,
            whole_runs_bytes: Some(64 << 20),
            ..Needs::default()
        };
        assert_eq!(
            [1_000, 400, 110].map(|free| needs.merge_bytes(&room(free)) >> 20),
            [128, 64, 2]
        );
    }

    // Known issue: ballast-does-not-shrink
    #[test]
    #[should_panic(expected = "the value logs are gone, and their ballast stays")]
    fn the_ballast_for_value_logs_goes_with_them() {
        let mut ballast = Ballast::default();
        let mut tend = |whole_runs_bytes| {
            let needs = Needs { least_bytes: START_BYTES, whole_runs_bytes, ..Needs::default() };
            ballast.tend(&room(1_000), &needs)
        };
        tend(None);
        assert_eq!(tend(Some(32 << 20)), [Change::Lay(MERGE_BALLAST, 64 << 20)]);
        assert!(!tend(None).is_empty(), "the value logs are gone, and their ballast stays");
    }
}
