//! When the log is written again, and how many files it keeps. See [`crate::space::log_files`].

use ledgerline_storage::PAGE_BYTES;

use super::Replica;
use crate::consensus::entries::weight;
use crate::durable::record::Record;
use crate::space::ballast;
use crate::space::disk_space::LEAST_BYTES;

/// A start reads every file, needed or not. So however much room there is, no more spares are kept than make
/// the log this many times its usual size. With less, every late checkpoint would have files made and removed.
const AMPLE_TIMES: u64 = 2;

impl Replica {
    /// To be called for each frame that is synced, because the log can grow by much between two readings.
    pub(super) fn watch_log(&mut self) {
        if !self.room.is_ample() || self.rewriting.is_under_way() {
            self.keep_log_small();
        }
    }

    pub(super) fn keep_log_small(&mut self) {
        // Usually a frame asks for the next file, but there may have been none since the start.
        if self.log.is_outgrowing_its_file() {
            self.prepare_segment();
        }
        if self.rewriting.is_under_way() || self.is_log_wasteful() {
            self.rewrite_log();
        }
        if self.log.retire_segments(self.most_log_bytes()) {
            self.log_durable_state();
        }
        let removal = self.log.remove_retired();
        self.spawn_chores(removal);
    }

    /// Whether it needs more than its usual files, and something else needs the room.
    pub(super) fn is_log_crowding_disk(&self) -> bool {
        let is_room_wanted =
            || match self.download.missing_bytes(&self.table).filter(|_| self.is_copying()) {
                Some(_) if self.replacing.awaits_room() => self.room.is_short(),
                Some((missing, _)) => !self.room.fits(missing),
                None => self.room.is_low() || self.budget().is_tight(),
            };
        self.log.needed_bytes() > self.log_bytes_for(0)
            && !self.checkpoints.is_recording()
            && is_room_wanted()
    }

    /// What a hollow replica can free of its log.
    pub(super) fn surplus_log_bytes(&self) -> u64 {
        let entries = self.raft.store();
        let needed = self.log_bytes_for(entries.bytes_after(entries.secured_index));
        self.log.disk_bytes().saturating_sub(needed)
    }

    /// Each step of a merge adds a record, so merges wait while the log cannot make up for that.
    pub(super) fn is_log_holding_up_merges(&self) -> bool {
        self.rewriting.is_under_way() && self.has_room_to_rewrite()
            || self.room.is_low() && self.log.is_outgrowing_its_file()
            || self.is_last_room_for_log()
    }

    /// The log can be neither cut nor written again, so no record gives any room back. What is left must last
    /// for the votes and entries that secure the checkpoint, and for the record that then cuts the log.
    pub(super) fn is_last_room_for_log(&self) -> bool {
        self.budget().room_for_log() < ballast::least_bytes(&self.tuning)
            && self.dispensable_index() < self.checkpoints.latest.manifest.position.index
            && !self.has_room_to_rewrite()
    }

    fn is_log_wasteful(&mut self) -> bool {
        let spare_bytes = self.room.space().free_bytes.saturating_sub(self.room.copy_bytes());
        let file_bytes = self.tuning.segment_bytes;
        // It must begin while there is still room to.
        let is_last_chance = self.budget().room_for_log() < 3 * file_bytes + LEAST_BYTES;
        let allowed =
            if is_last_chance { file_bytes / 2 } else { (spare_bytes / 2).max(2 * file_bytes) };
        let is_crowding = self.is_log_crowding_disk();
        if self.log.needed_bytes() <= allowed.max(2 * file_bytes) && !is_crowding {
            self.rewriting.note_waste(0);
            return false;
        }
        let avoidable = self.rewriting.note_waste(self.log_waste_bytes());
        let entry_bytes = self.raft.store().bytes_after(self.dispensable_index());
        avoidable > allowed
            || is_crowding && self.log.needed_bytes() > self.log_bytes_for(entry_bytes)
    }

    /// Nothing is freed until a whole file has been emptied. So it begins only with room for the largest, and
    /// with another file to go on in.
    fn has_room_to_rewrite(&self) -> bool {
        let entries = self.raft.store().frames_after(self.dispensable_index());
        let old = entries.filter(|it| self.rewriting.is_old(it.1));
        let old_bytes: u64 = old.map(|(entry, _)| weight(entry) as u64).sum();
        let bytes = match self.rewriting.is_under_way() {
            true => old_bytes.min(self.tuning.segment_bytes) + PAGE_BYTES as u64,
            false if self.log.is_outgrowing_its_file() => return false,
            false => {
                let rows = if self.lacks_room_to_flush() { 0 } else { self.table.frozen_bytes() };
                old_bytes.min(self.log.largest_needed_segment_bytes()) + rows + LEAST_BYTES
            }
        };
        self.budget().room_for_log() >= self.log.unsynced_bytes() + bytes
    }

    fn log_waste_bytes(&self) -> u64 {
        self.log
            .needed_bytes()
            .saturating_sub(self.raft.store().bytes_after(self.dispensable_index()))
    }

    /// Takes the next step of logging again all that a start would need, which releases every earlier frame.
    pub(super) fn rewrite_log(&mut self) {
        if self.rewriting.is_complete(&self.log) {
            return self.rewriting.end(self.log_waste_bytes());
        } else if self.rewriting.awaits_sync(&self.log) {
            return;
        } else if !self.has_room_to_rewrite() {
            return self.rewriting.pause();
        }
        let (frame, is_first) = (self.log.open_frame(), !self.rewriting.is_under_way());
        let needed = self.raft.store().frames_after(self.dispensable_index());
        let largest = self.log.largest_needed_segment_bytes();
        let indexes = self.rewriting.step(needed, frame, self.tuning.segment_bytes, largest);
        self.move_entries(indexes);
        if is_first { self.record_latest_again() } else { self.record_cut() }
    }

    /// To the open frame.
    pub(super) fn move_entries(&mut self, indexes: Vec<u64>) {
        let frame = self.log.open_frame();
        for index in indexes {
            let position = self.raft.store().position_of(index);
            let data = self.raft.mut_store().move_to_frame(index, frame);
            self.log.append(&Record::Moved(position, data));
        }
    }

    /// On a roomy disk the log keeps its files, since a sync is quickest in one that has been used before. It
    /// also does while a copy would not fit without them either, because until then only the log needs room.
    /// But a group that takes no writes has no use for spare files, and a merge may be waiting for their room.
    fn most_log_bytes(&self) -> u64 {
        // Frames that are being moved can have a file sooner than the room from its removal.
        let is_rewriting = self.rewriting.owed_bytes() > 0;
        let is_waiting = self.replacing.awaits_room() && !self.room.is_short();
        if is_waiting || is_rewriting {
            u64::MAX
        } else if self.room.is_ample() && !self.budget().is_tight() {
            AMPLE_TIMES * self.log_bytes_for(0)
        } else if self.is_group_refusing() && self.has_merge_left() && !self.is_freeing_room() {
            0
        } else {
            self.log_bytes_for(0)
        }
    }

    /// What the files may take: the usual amount, and more for entries that cannot be cut.
    pub(super) fn log_bytes_for(&self, entry_bytes: u64) -> u64 {
        self.tuning.checkpoint_log_bytes + 3 * self.tuning.segment_bytes + 2 * entry_bytes
    }
}
