//! Keeps the log's files small on a disk that is nearly full.
//!
//! They grow whenever they cannot be reused: while checkpoints are late, while the replica is hollow, or
//! while nothing is being secured (see `hollow`). Three things undo that. A hollow replica drops the entries
//! that a majority has applied. A log that has too much padding and old records is written again. And the files
//! that are then spare are removed.

use ledgerline_storage::{Log, PAGE_BYTES};
use raft::eraftpb::Entry;

use crate::consensus::entries::weight;

/// The log is written again by moving its entries to new frames, the oldest first. Each file can be reused
/// once it has none left, so that needs little room however long the log is.
#[derive(Default)]
pub struct Rewriting {
    /// While it is under way, the frames before this one are to be released.
    until_frame: Option<u64>,
    /// The last that entries were moved to.
    moved_frame: u64,
    /// What writing it again did not save of the log's files, beyond their entries.
    least_waste_bytes: u64,
    /// What it may yet have to write before a file is freed.
    owed_bytes: u64,
}

impl Rewriting {
    pub fn is_under_way(&self) -> bool {
        self.until_frame.is_some()
    }

    pub fn owed_bytes(&self) -> u64 {
        self.owed_bytes
    }

    /// Whether an entry in that frame has yet to be moved, or would have to be.
    pub fn is_old(&self, frame: u64) -> bool {
        self.until_frame.is_none_or(|until| frame < until)
    }

    pub fn is_complete(&self, log: &Log) -> bool {
        self.until_frame.is_some_and(|until| !log.needs_frames_before(until))
    }

    pub fn awaits_sync(&self, log: &Log) -> bool {
        self.moved_frame > log.sealed_frame()
    }

    /// Returns how much of the waste could be saved, to judge by the last time.
    pub fn note_waste(&mut self, waste_bytes: u64) -> u64 {
        self.least_waste_bytes = waste_bytes.min(self.least_waste_bytes);
        waste_bytes - self.least_waste_bytes
    }

    /// There is no room for the next step. Merges may then have what there is.
    pub fn pause(&mut self) {
        self.owed_bytes = 0;
    }

    pub fn end(&mut self, waste_bytes: u64) {
        (self.until_frame, self.owed_bytes, self.least_waste_bytes) = (None, 0, waste_bytes);
    }

    /// Of the entries that a start needs, each with its frame, returns the indexes of those to move to `frame`.
    pub fn step<'a>(
        &mut self,
        needed: impl Iterator<Item = &'a (Entry, u64)>,
        frame: u64,
        file_bytes: u64,
        largest_file_bytes: u64,
    ) -> Vec<u64> {
        let until = *self.until_frame.get_or_insert(frame);
        let old = needed.filter(|(_, frame)| *frame < until);
        let mut old = Vec::from_iter(old.map(|(it, frame)| (*frame, it.index, weight(it) as u64)));
        old.sort_unstable();
        let old_bytes: u64 = old.iter().map(|(.., bytes)| bytes).sum();
        (self.owed_bytes, self.moved_frame) = (old_bytes.min(largest_file_bytes), frame);
        // A frame that is larger than a file would make that grow, however many others are free.
        let (mut bytes, mut moved) = (PAGE_BYTES as u64, Vec::new());
        for (_, index, weight) in old {
            bytes += weight;
            if bytes > file_bytes && !moved.is_empty() {
                break;
            }
            moved.push(index);
        }
        moved
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::entries;

    #[test]
    fn each_step_moves_the_oldest_entries_that_fit_in_a_file_and_at_least_one() {
        let (mut rewriting, mut log) = (Rewriting::default(), entries(4));
        let for_two = PAGE_BYTES as u64 + log.bytes_after(2);
        let steps =
            [(5, for_two), (6, 0), (7, for_two), (8, for_two)].map(|(frame, file_bytes)| {
                let moved = rewriting.step(log.frames_after(0), frame, file_bytes, u64::MAX);
                moved.iter().for_each(|&index| drop(log.move_to_frame(index, frame)));
                (moved, rewriting.owed_bytes() / log.bytes_after(3))
            });
        assert_eq!(steps, [(vec![1, 2], 4), (vec![3], 2), (vec![4], 1), (vec![], 0)]);
    }
}
