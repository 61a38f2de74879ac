//! Keeps the log's files small on a disk that is nearly full.
//!
//! They grow whenever they cannot be reused: while checkpoints are late, while the replica is hollow, or
//! while nothing is being secured (see `hollow`). Three things undo that. A hollow replica drops the entries
//! that a majority has applied. A log that is mostly padding and old records is written again. And the files
//! that are then spare are removed.

use crate::{Finished, Replica, persist::Record};

/// The log is written again in one frame. To save room, that is worth only this share of the memory for the
/// log, and of the free space.
const REWRITTEN_DIVISOR: u64 = 4;

impl Replica {
    pub(crate) fn keep_log_small(&mut self) {
        if self.is_log_crowding_disk() {
            let entry_bytes = self.raft.store().bytes_after(self.dispensable_index());
            if self.log.needed_bytes() > self.log_bytes_for(entry_bytes) {
                let room_bytes = self.room.space().free_bytes.min(self.tuning.log_bytes as u64);
                self.rewrite_log(room_bytes / REWRITTEN_DIVISOR);
            }
        }
        if self.log.retire_segments(self.most_log_bytes()) {
            self.log_vows();
        }
        if let Some(removal) = self.log.remove_retired() {
            self.spawn(removal, |()| Finished::Chore);
        }
    }

    /// Whether it needs more than its usual files, and something else needs the room.
    pub(crate) fn is_log_crowding_disk(&self) -> bool {
        let is_room_wanted = || match self.missing_bytes().filter(|_| self.is_copying()) {
            Some(_) if self.replacing.awaits_room() => self.room.is_short(),
            Some((missing, _)) => !self.room.fits(missing),
            None => self.room.is_low() || self.is_tight(),
        };
        self.log.needed_bytes() > self.log_bytes_for(0)
            && !self.checkpoints.is_recording()
            && is_room_wanted()
    }

    /// What a hollow replica can free of its log.
    pub(crate) fn surplus_log_bytes(&self) -> u64 {
        let entries = self.raft.store();
        let needed = self.log_bytes_for(entries.bytes_after(entries.secured_index));
        self.log.disk_bytes().saturating_sub(needed)
    }

    /// Logs again all that a start would need, which releases every earlier frame. Returns false if it
    /// cannot yet, or the entries take more than `most_bytes`.
    pub(crate) fn rewrite_log(&mut self, most_bytes: u64) -> bool {
        let (after, frame) = (self.dispensable_index(), self.log.open_frame());
        if self.checkpoints.is_recording() || self.raft.store().bytes_after(after) > most_bytes {
            return false;
        }
        for index in after + 1..=self.raft.store().end().index {
            let position = self.raft.store().position_of(index);
            let data = self.raft.mut_store().move_to_frame(index, frame);
            self.log.append(&Record::Entry(position, data));
        }
        self.record_latest_again();
        true
    }

    /// On a roomy disk the log keeps its files, since a sync is quickest in one that has been used before. It
    /// also does while a copy would not fit without them either, because until then only the log needs room.
    /// But a group that takes no writes has no use for spare files, and a merge may be waiting for their room.
    fn most_log_bytes(&self) -> u64 {
        if self.room.is_ample() && !self.is_tight() || self.replacing.awaits_room() {
            u64::MAX
        } else if self.is_group_refusing() && self.has_merge_left() && !self.is_freeing_room() {
            0
        } else {
            self.log_bytes_for(0)
        }
    }

    /// What the files may take: the usual amount, and more for entries that cannot be cut.
    fn log_bytes_for(&self, entry_bytes: u64) -> u64 {
        self.tuning.checkpoint_log_bytes + 3 * self.tuning.segment_bytes + 2 * entry_bytes
    }
}
