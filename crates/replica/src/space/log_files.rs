//! Keeps the log's files small on a disk that is nearly full.
//!
//! They grow whenever they cannot be reused: while checkpoints are late, while the replica is hollow, or
//! while nothing is being secured (see `hollow`). Three things undo that. A hollow replica drops the entries
//! that a majority has applied. A log that has too much padding and old records is written again. And the files
//! that are then spare are removed.

use ledgerline_storage::PAGE_BYTES;

use crate::consensus::entries::weight;
use crate::durable::persist::Record;
use crate::space::{LEAST_BYTES, ballast};
use crate::{Finished, Replica};

/// A start reads every file, needed or not. So however much room there is, no more spares are kept than make
/// the log this many times its usual size. With less, every late checkpoint would have files made and removed.
const AMPLE_TIMES: u64 = 2;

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
    pub owed_bytes: u64,
}

impl Replica {
    /// To be called for each frame that is synced, because the log can grow by much between two readings.
    pub(crate) fn watch_log(&mut self) {
        if !self.room.is_ample() || self.rewriting.until_frame.is_some() {
            self.keep_log_small();
        }
    }

    pub(crate) fn keep_log_small(&mut self) {
        // Usually a frame asks for the next file, but there may have been none since the start.
        if self.log.is_outgrowing_its_file() {
            self.prepare_segment();
        }
        if self.rewriting.until_frame.is_some() || self.is_log_wasteful() {
            self.rewrite_log();
        }
        if self.log.retire_segments(self.most_log_bytes()) {
            self.log_durable_state();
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

    /// Each step of a merge adds a record, so merges wait while the log cannot make up for that.
    pub(crate) fn is_log_holding_up_merges(&self) -> bool {
        self.rewriting.until_frame.is_some() && self.has_room_to_rewrite()
            || self.room.is_low() && self.log.is_outgrowing_its_file()
            || self.is_last_room_for_log()
    }

    /// The log can be neither cut nor written again, so no record gives any room back. What is left must last
    /// for the votes and entries that secure the checkpoint, and for the record that then cuts the log.
    fn is_last_room_for_log(&self) -> bool {
        self.room_for_log() < ballast::least_bytes(&self.tuning)
            && self.dispensable_index() < self.checkpoints.latest.manifest.position.index
            && !self.has_room_to_rewrite()
    }

    fn is_log_wasteful(&mut self) -> bool {
        let spare_bytes = self.room.space().free_bytes.saturating_sub(self.room.copy_bytes);
        let file_bytes = self.tuning.segment_bytes;
        // It must begin while there is still room to.
        let is_last_chance = self.room_for_log() < 3 * file_bytes + LEAST_BYTES;
        let allowed =
            if is_last_chance { file_bytes / 2 } else { (spare_bytes / 2).max(2 * file_bytes) };
        let is_crowding = self.is_log_crowding_disk();
        if self.log.needed_bytes() <= allowed.max(2 * file_bytes) && !is_crowding {
            self.rewriting.least_waste_bytes = 0;
            return false;
        }
        let (waste, least) = (self.log_waste_bytes(), &mut self.rewriting.least_waste_bytes);
        *least = waste.min(*least);
        let entry_bytes = self.raft.store().bytes_after(self.dispensable_index());
        waste > self.rewriting.least_waste_bytes + allowed
            || is_crowding && self.log.needed_bytes() > self.log_bytes_for(entry_bytes)
    }

    /// Nothing is freed until a whole file has been emptied. So it begins only with room for the largest, and
    /// with another file to go on in.
    fn has_room_to_rewrite(&self) -> bool {
        let entries = self.raft.store().frames_after(self.dispensable_index());
        let old = entries.filter(|it| self.rewriting.until_frame.is_none_or(|until| it.1 < until));
        let old_bytes: u64 = old.map(|(entry, _)| weight(entry) as u64).sum();
        let bytes = match self.rewriting.until_frame {
            Some(_) => old_bytes.min(self.tuning.segment_bytes) + PAGE_BYTES as u64,
            None if self.log.is_outgrowing_its_file() => return false,
            None => {
                let rows = if self.lacks_room_to_flush() { 0 } else { self.table.frozen_bytes() };
                old_bytes.min(self.log.largest_needed_segment_bytes()) + rows + LEAST_BYTES
            }
        };
        self.room_for_log() >= self.log.unsynced_bytes() + bytes
    }

    fn log_waste_bytes(&self) -> u64 {
        self.log
            .needed_bytes()
            .saturating_sub(self.raft.store().bytes_after(self.dispensable_index()))
    }

    /// Takes the next step of logging again all that a start would need, which releases every earlier frame.
    pub(crate) fn rewrite_log(&mut self) {
        if self.rewriting.until_frame.is_some_and(|until| !self.log.needs_frames_before(until)) {
            self.rewriting.least_waste_bytes = self.log_waste_bytes();
            (self.rewriting.until_frame, self.rewriting.owed_bytes) = (None, 0);
            return;
        }
        if self.rewriting.moved_frame > self.log.synced_frame() {
            return;
        }
        if !self.has_room_to_rewrite() {
            // Merges may then have what there is.
            return self.rewriting.owed_bytes = 0;
        }
        let (frame, is_first) = (self.log.open_frame(), self.rewriting.until_frame.is_none());
        let until = *self.rewriting.until_frame.get_or_insert(frame);
        let entries = self.raft.store().frames_after(self.dispensable_index());
        let old = entries.filter(|(_, frame)| *frame < until);
        let mut old = Vec::from_iter(old.map(|(it, frame)| (*frame, it.index, weight(it) as u64)));
        old.sort_unstable();
        let old_bytes: u64 = old.iter().map(|(.., bytes)| bytes).sum();
        self.rewriting.owed_bytes = old_bytes.min(self.log.largest_needed_segment_bytes());
        // A frame that is larger than a file would make that grow, however many others are free.
        let mut bytes = PAGE_BYTES as u64;
        for (count, (_, index, weight)) in old.into_iter().enumerate() {
            bytes += weight;
            if bytes > self.tuning.segment_bytes && count > 0 {
                break;
            }
            let position = self.raft.store().position_of(index);
            let data = self.raft.mut_store().move_to_frame(index, frame);
            self.log.append(&Record::Moved(position, data));
        }
        self.rewriting.moved_frame = frame;
        if is_first { self.record_latest_again() } else { self.record_cut() }
    }

    /// On a roomy disk the log keeps its files, since a sync is quickest in one that has been used before. It
    /// also does while a copy would not fit without them either, because until then only the log needs room.
    /// But a group that takes no writes has no use for spare files, and a merge may be waiting for their room.
    fn most_log_bytes(&self) -> u64 {
        // Frames that are being moved can have a file sooner than the room from its removal.
        let is_rewriting = self.rewriting.owed_bytes > 0;
        let is_waiting = self.replacing.awaits_room() && !self.room.is_short();
        if is_waiting || is_rewriting {
            u64::MAX
        } else if self.room.is_ample() && !self.is_tight() {
            AMPLE_TIMES * self.log_bytes_for(0)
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
