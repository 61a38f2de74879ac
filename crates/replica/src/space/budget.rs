//! Whether there is room for more entries and rows, given all that a replica has already set out to write.

use ledgerline_protocol::Tuning;
use ledgerline_storage::{Log, PAGE_BYTES, Table};
use raft::eraftpb::Entry;

use crate::consensus::raft::Raft;
use crate::space::disk_space::DiskSpace;
use crate::space::log_files::Rewriting;

/// See [`Budget::can_store`].
const FEW_BYTES: u64 = PAGE_BYTES as u64 / 4;
/// No entry is much larger than the largest transaction.
const LARGE_ENTRY_BYTES: usize = 4 << 20;

/// The free space and the claims on it, for the length of one call.
pub struct Budget<'a> {
    pub room: &'a DiskSpace,
    pub rewriting: &'a Rewriting,
    pub log: &'a Log,
    pub table: &'a Table,
    pub raft: &'a Raft,
    pub tuning: &'a Tuning,
    /// The last entry that the table has, unless the replica is hollow.
    pub applied_index: Option<u64>,
    pub is_shard: bool,
    pub is_copying: bool,
}

impl Budget<'_> {
    pub fn is_tight(&self) -> bool {
        self.room.is_tight(self.table.unwritten_bytes()) && !self.is_copying
    }

    pub fn lacks_room_for_rows(&self) -> bool {
        self.room.space().free_bytes <= self.floor_bytes() + self.owed_bytes()
    }

    /// Whether so much more can be logged, and then flushed, without going below the floor. A few bytes always
    /// can: they fit in the padding of a frame, and a group cannot elect a leader without them.
    pub fn can_store(&self, bytes: u64) -> bool {
        if bytes <= FEW_BYTES || self.has_plenty_of_room() {
            return true;
        }
        let stepped = bytes_of(self.raft.log().unstable_entries());
        // A shard's commits can wait in their feeds. An undecided transaction holds locks, and adds few rows.
        if !self.is_shard
            && self.log.unsynced_bytes() + stepped + bytes <= self.log.reusable_bytes()
        {
            return true;
        }
        let owed = self.owed_bytes() + self.unapplied_bytes();
        let owed = owed.saturating_sub(self.table.ahead().len() as u64);
        let reused = self.log.reusable_bytes().min(self.tuning.segment_bytes).min(stepped + bytes);
        self.floor_bytes() + owed + 2 * (stepped + bytes) - reused <= self.room.space().free_bytes
    }

    /// A burst goes into one file of the log, which can be freed only whole, and so only with as much room again.
    /// The wait ends with the next frame, or when the next file is ready.
    pub fn would_overgrow_log(&self, bytes: u64) -> bool {
        let stepped = bytes_of(self.raft.log().unstable_entries());
        let before = stepped + self.log.open_bytes() as u64 + self.log.outgrown_bytes();
        let most = (self.room.reserve_bytes() / 4).max(self.tuning.segment_bytes);
        bytes > FEW_BYTES && before > 0 && before + bytes > most
    }

    /// A leader's next entry has some of the rows that are ahead of its log.
    pub fn has_room_to_propose(&self) -> bool {
        self.can_store(self.table.ahead().len().min(LARGE_ENTRY_BYTES) as u64)
    }

    pub fn room_for_log(&self) -> u64 {
        self.room.space().free_bytes.saturating_add(self.log.reusable_bytes())
    }

    pub fn has_plenty_of_room(&self) -> bool {
        self.room.is_ample() && self.room.fits(self.tuning.log_bytes as u64)
    }

    /// What this replica has set out to write, and the free space may not show yet.
    pub fn owed_bytes(&self) -> u64 {
        let rows = if self.is_copying { 0 } else { self.table.unwritten_bytes() };
        rows + self.table.step_bytes() + self.log.unsynced_bytes() + self.rewriting.owed_bytes()
    }

    /// Entries come in bursts that can be larger than the reserve, and each takes room twice: in the log, and
    /// then in a run. A message is refused for its own size only while waiting will change something.
    pub fn has_room_to_log(&self, entries: &[Entry], is_freeing_room: bool) -> bool {
        if self.has_plenty_of_room() {
            return true;
        }
        let stepped = bytes_of(self.raft.log().unstable_entries());
        let (sent, unapplied) = (bytes_of(entries), self.unapplied_bytes());
        let is_under_way = stepped > 0 || self.log.is_writing() || is_freeing_room;
        let more = if is_under_way { unapplied + 2 * (stepped + sent) } else { 0 };
        self.room.for_catching_up(0) > self.owed_bytes() + more
    }

    /// No entry may take the last of the room. It is for merges, and for the records that they add to the log.
    fn floor_bytes(&self) -> u64 {
        (self.room.reserve_bytes() / 4).min(2 * self.tuning.segment_bytes)
    }

    fn unapplied_bytes(&self) -> u64 {
        self.applied_index.map_or(0, |index| self.raft.store().bytes_after(index))
    }
}

pub fn bytes_of(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.data.len() as u64).sum()
}
