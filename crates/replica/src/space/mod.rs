//! How a replica shares out the free space of its disk, and what frees it.
//!
//! The last part of the disk is a *reserve*. Each kind of writing stops at its own line:
//!
//! | writer | leaves free | what frees its room |
//! |---|---|---|
//! | the archive | four reserves | the peer's return, or this line |
//! | new entries, and their checkpoints | the reserve. While merges run, also the room that those need | merges |
//! | entries that cannot be cut until a copy is complete | two reserves, and the room for that copy | its end |
//! | a copy, and entries that a replica has missed | half of the reserve | `replacing` |
//! | merges | half of the reserve. Once the replica has been short for a while, a quarter, or half of what is left | each of their steps |
//! | entries that finish what has begun, and applying them | the *floor*: a quarter of the reserve, or two files of the log | the next checkpoint |
//! | votes, empty entries, and the records of checkpoints | nothing | `log_files` |
//!
//! Other programs keep to no line. So only the log ever waits for room. Any other job that finds the disk full
//! gives up, and is tried again later. See also `ballast`.
//!
//! Below the reserve a replica is *short*. A follower that is short takes no more entries, and a leader hands
//! over. If that leaves no majority, the group *refuses* new work instead, and they all log what finishes the rest.
//!
//! Before that, space is *low*. Deleted and overwritten rows may be what fills the disk, and ordinary
//! merges may never reach them, so the replica then *compacts* its whole table. Rows go on expiring, so
//! it does that again each time that space has been low for twice as long. The log gives back its spare files.
//!
//! Merges are what gives space back. They can work in very little by trimming the runs that they read, but not
//! every file system can do that. So a replica is *tight* when its next entries would leave them too little otherwise.
//! It then compacts, and takes no entries until that ends. The compaction writes small runs, so the next needs less. A follower that
//! is *stuck* all the same, short and with no room to merge, has its table replaced by a copy.

pub mod ballast;
pub mod log_files;

use ledgerline_model::{GroupKind, Membership, Reason};
use ledgerline_protocol::probe;
use ledgerline_storage::{PAGE_BYTES, Space};
use raft::eraftpb::{self, Entry, MessageType};

use crate::durable::checkpoint::Compaction;
use crate::message::Message;
use crate::{Member, Replica};

/// The reserve is this share of the disk. That leaves a tenth of a disk that is 85% full for merges.
const RESERVE_DIVISOR: u64 = 20;
/// By the default limits, a replica has under 200 MiB left to write once it refuses new work. So
/// this is enough for ten replicas, and a large disk need not keep more.
const MOST_RESERVE_BYTES: u64 = 2 << 30;
/// The most that a replica which is short must free beyond its reserve. On a large disk a quarter of the
/// reserve could be more than the replica has ever stored. Guessed.
const MOST_MARGIN_BYTES: u64 = 64 << 20;
/// Space is low below this many reserves: from 85% on a small disk. Guessed.
const LOW_RESERVES: u64 = 3;
/// The free space is read this often. A disk can be written by about 100 MB meanwhile.
const MEASURE_TICKS: u32 = 4;
/// A peer that has been silent for this long is not counted on to store anything.
const SILENT_TICKS: u32 = 40;
/// After so many readings, what a short replica had left to log is logged, and merges may have most of the rest.
const SETTLED_READINGS: u64 = 32;
/// After so many without room, a leader hands over.
const HELD_READINGS: u64 = 5;
/// After so many, a replica that cannot merge gives up on its own table.
const STUCK_READINGS: u64 = 100;
/// A job that has found the disk full is tried again after so many.
const RETRY_READINGS: u64 = 5;
/// See [`Replica::can_store`].
const FEW_BYTES: u64 = PAGE_BYTES as u64 / 4;
/// No entry is much larger than the largest transaction.
const LARGE_ENTRY_BYTES: usize = 4 << 20;
/// A checkpoint's frame and one step of a merge need so much (guessed).
pub const LEAST_BYTES: u64 = 4 * PAGE_BYTES as u64;

#[derive(Default)]
pub struct DiskSpace {
    space: Space,
    is_short: bool,
    ticks: u32,
    /// How many readings have found space low, since there was clearly room or the replica became short.
    low_readings: u64,
    /// By member: what each peer last said of its own disk.
    is_peer_short: [bool; Membership::MOST],
    /// By member: whether the peer last said that it leads, and refuses new work for lack of room.
    is_peer_refusing: [bool; Membership::MOST],
    /// See [`Table::room_to_merge`](ledgerline_storage::Table::room_to_merge).
    merge_bytes: u64,
    /// It is tight, and may not merge the runs that it has lent to a peer. That lasts too long to wait for.
    is_pinned: bool,
    /// It needs a copy, and entries that it cannot drop until then are taking the room for it.
    is_crowded_out: bool,
    /// What has yet to arrive of that copy.
    pub copy_bytes: u64,
    /// The most that was free since its last compaction for being tight, if it has been tight ever since.
    compacted_at: Option<u64>,
    /// How many readings in a row have found it short, with no room for the merge that might help.
    stuck_readings: u64,
    /// Likewise, how many have found it unable to take entries.
    held_readings: u64,
    /// A job has found the disk full. For so many more readings it counts as full, whatever they say.
    full_readings: u64,
}

impl DiskSpace {
    /// Returns whether the free space should be read now.
    pub fn tick(&mut self) -> bool {
        self.ticks = (self.ticks + 1) % MEASURE_TICKS;
        self.full_readings = self.full_readings.saturating_sub(u64::from(self.ticks == 1));
        self.ticks == 1
    }

    /// The readings may not show it: the job has removed its file since, and they know nothing of quotas.
    pub fn note_full(&mut self) {
        self.full_readings = RETRY_READINGS;
    }

    /// A replica that is short needs up to a quarter more than its reserve, so that it does not waver.
    pub fn note_space(&mut self, space: Space) {
        let space = if self.full_readings > 0 { Space { free_bytes: 0, ..space } } else { space };
        self.space = space;
        let margin =
            if self.is_short { MOST_MARGIN_BYTES.min(self.reserve_bytes() / 4) } else { 0 };
        let was_short = self.is_short;
        self.is_short = space.free_bytes < self.reserve_bytes() + margin;
        if self.is_ample() || self.is_short && !was_short {
            self.low_readings = 0;
        }
    }

    /// To be called once for each regular reading. Returns whether it is time to compact.
    fn count_reading(&mut self) -> bool {
        self.low_readings += u64::from(self.is_low());
        self.is_low() && self.low_readings.is_power_of_two()
    }

    /// Space is not low, and not about to be.
    pub fn is_ample(&self) -> bool {
        self.space.free_bytes >= (LOW_RESERVES + 1) * self.reserve_bytes()
    }

    /// Or it will be, once it has written what it owes.
    fn is_well_into_reserve(&self, owed_bytes: u64) -> bool {
        self.space.free_bytes < self.reserve_bytes() / 4 * 3 || self.for_catching_up(0) < owed_bytes
    }

    pub fn is_low(&self) -> bool {
        self.space.free_bytes < LOW_RESERVES * self.reserve_bytes()
    }

    pub fn note_peer(&mut self, peer: Member, is_short: bool, is_refusing: bool) {
        (self.is_peer_short[peer.0], self.is_peer_refusing[peer.0]) = (is_short, is_refusing);
    }

    pub fn space(&self) -> Space {
        self.space
    }

    pub fn is_short(&self) -> bool {
        self.is_short || self.is_pinned || self.is_crowded_out
    }

    pub fn has_settled(&self) -> bool {
        self.is_short && self.low_readings >= SETTLED_READINGS
    }

    pub fn for_merges(&self) -> u64 {
        if self.has_settled() {
            return self.space.free_bytes.saturating_sub(self.reserve_bytes() / 4);
        }
        self.for_catching_up(0)
    }

    /// Once so much more has been freed.
    pub fn for_catching_up(&self, freed_bytes: u64) -> u64 {
        (self.space.free_bytes + freed_bytes).saturating_sub(self.reserve_bytes() / 2)
    }

    fn is_tight(&self, unwritten_bytes: u64) -> bool {
        self.merge_bytes + unwritten_bytes > self.for_merges()
    }

    /// To be called while no merge or checkpoint is under way. Returns whether it is time to compact. If
    /// that does not help, the rows are all in use, and it is tried again only once more have been added.
    fn note_rest(&mut self, unwritten_bytes: u64) -> bool {
        let left = self.space.free_bytes.saturating_sub(unwritten_bytes);
        let is_tight = self.is_tight(unwritten_bytes);
        let recent = self.compacted_at.filter(|&then| then <= left + self.reserve_bytes() / 4);
        self.compacted_at = is_tight.then(|| left.max(recent.unwrap_or(0)));
        is_tight && recent.is_none()
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck_readings >= STUCK_READINGS
    }

    /// Whether so much more can be stored without touching the reserve.
    pub fn fits(&self, bytes: u64) -> bool {
        self.fits_after(bytes, 0)
    }

    pub fn fits_after(&self, bytes: u64, freed_bytes: u64) -> bool {
        bytes + self.reserve_bytes() <= self.space.free_bytes + freed_bytes
    }

    /// Whether full disks are what leaves this replica and the `live` peers without a majority.
    fn lacks_majority(&self, live: impl Iterator<Item = Member>, majority: usize) -> bool {
        let all = live.map(|peer| self.is_peer_short[peer.0]).chain([self.is_short()]);
        let (short, count) =
            all.fold((0, 0), |(short, count), is| (short + usize::from(is), count + 1));
        short > 0 && count - short < majority
    }

    fn reserve_bytes(&self) -> u64 {
        (self.space.total_bytes / RESERVE_DIVISOR).min(MOST_RESERVE_BYTES)
    }
}

impl Replica {
    /// Why a leader must refuse new work, if it must. Each cause lasts too long to wait for. It
    /// must still log whatever finishes the work that has begun.
    pub fn refusal(&self) -> Option<Reason> {
        // A leader that is short hands over, but there may be nobody to take over.
        let owed_bytes = self.table.unwritten_bytes() + self.table.ahead().len() as u64;
        if self.lacks_majority_with_room() || self.room.is_well_into_reserve(owed_bytes) {
            return Some(Reason::DiskFull);
        }
        let is_far_behind = self.is_behind_with_outcomes() && self.table.is_near_utmost_layers();
        (self.is_short_of_log() || is_far_behind).then_some(Reason::Busy)
    }

    pub(crate) fn lacks_majority_with_room(&self) -> bool {
        let live = self.peers().filter(|peer| self.links[peer.0].silent_ticks < SILENT_TICKS);
        self.room.lacks_majority(live, self.group.members.majority())
    }

    pub(crate) fn are_all_short(&self) -> bool {
        self.room.is_short() && self.peers().all(|peer| self.room.is_peer_short[peer.0])
    }

    /// Whether the group logs only what finishes the work that has begun, for which any room may be used.
    pub(crate) fn is_group_refusing(&self) -> bool {
        match self.raft.leader() {
            Some(leader) if leader == self.me => self.lacks_majority_with_room(),
            Some(leader) => self.room.is_peer_refusing[leader.0],
            None => false,
        }
    }

    /// It is short, and the group goes on without it.
    pub(crate) fn is_out_of_room(&self) -> bool {
        self.room.is_short() && !self.is_group_refusing()
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.room.is_tight(self.table.unwritten_bytes()) && !self.is_copying()
    }

    /// It waits only for jobs that are under way, so the wait ends by itself.
    pub(crate) fn waits_for_merges(&self) -> bool {
        self.is_tight() && self.is_freeing_room() && !self.is_group_refusing()
    }

    /// Whether a follower must ignore this message, as if it were lost, because its log, its checkpoints or
    /// its merges have stalled. Its leader goes on sending, and all of that would stay in memory.
    pub(crate) fn has_no_room_for(&self, message: &eraftpb::Message) -> bool {
        let is_table_full = self.is_memtable_full() && !self.is_copying();
        let lags =
            self.is_log_full() && !self.is_hollow() && self.applied.index < self.replicated_index();
        let lacks_memory =
            self.log.open_bytes() > self.tuning.backlog_bytes || is_table_full || lags;
        // One that is copying adds nothing to its table, and needs the log in order to be rid of it.
        let is_replacing = self.is_copying() && !self.replacing.awaits_room();
        let lacks_disk = match message.msg_type {
            // Its answer takes no room, and tells the leader how far behind it is.
            MessageType::MsgAppend
                if !self.raft.log().match_term(message.index, message.log_term) =>
            {
                false
            }
            MessageType::MsgAppend if !self.can_store(bytes_of(&message.entries)) => true,
            MessageType::MsgAppend if self.would_overgrow_log(bytes_of(&message.entries)) => true,
            MessageType::MsgAppend if self.is_group_refusing() => {
                message.commit > self.last_index() && !self.has_room_to_log(message)
            }
            MessageType::MsgAppend if self.room.is_crowded_out => true,
            MessageType::MsgAppend if is_replacing || !self.standing.is_sound() => {
                !self.has_room_to_log(message)
            }
            MessageType::MsgAppend => {
                self.room.is_short() || self.waits_for_merges() || !self.has_room_to_log(message)
            }
            // A skip frees the log, and is the way to a copy, which may be smaller than this table.
            MessageType::MsgSnapshot => false,
            _ => return false,
        };
        lacks_memory || lacks_disk
    }

    /// Entries are compressed, so a short log can hold more rows than memory or the disk does. A leader's are
    /// in its memtable already.
    pub(crate) fn has_room_to_apply(&self) -> bool {
        let lacks_disk = self.waits_for_merges()
            || self.is_hollow() && self.room.is_short()
            || self.lacks_room_for_rows();
        let must_lead = self.is_raft_leader() && !self.is_hollow();
        self.is_serving() || !self.is_memtable_full() && (!lacks_disk || must_lead)
    }

    pub(crate) fn lacks_room_for_rows(&self) -> bool {
        self.room.space.free_bytes <= self.floor_bytes() + self.owed_bytes()
    }

    /// No entry may take the last of the room. It is for merges, and for the records that they add to the log.
    fn floor_bytes(&self) -> u64 {
        (self.room.reserve_bytes() / 4).min(2 * self.tuning.segment_bytes)
    }

    /// Whether so much more can be logged, and then flushed, without going below the floor. A few bytes always
    /// can: they fit in the padding of a frame, and a group cannot elect a leader without them.
    pub(crate) fn can_store(&self, bytes: u64) -> bool {
        if bytes <= FEW_BYTES || self.has_plenty_of_room() {
            return true;
        }
        let stepped = bytes_of(self.raft.log().unstable_entries());
        // A shard's commits can wait in their feeds. An undecided transaction holds locks, and adds few rows.
        let is_shard = matches!(self.group.kind, GroupKind::Shard { .. });
        if !is_shard && self.log.unsynced_bytes() + stepped + bytes <= self.log.reusable_bytes() {
            return true;
        }
        let owed = self.owed_bytes() + self.unapplied_bytes();
        let owed = owed.saturating_sub(self.table.ahead().len() as u64);
        let reused = self.log.reusable_bytes().min(self.tuning.segment_bytes).min(stepped + bytes);
        self.floor_bytes() + owed + 2 * (stepped + bytes) - reused <= self.room.space.free_bytes
    }

    /// A burst goes into one file of the log, which can be freed only whole, and so only with as much room again.
    /// The wait ends with the next frame, or when the next file is ready.
    fn would_overgrow_log(&self, bytes: u64) -> bool {
        let stepped = bytes_of(self.raft.log().unstable_entries());
        let before = stepped + self.log.open_bytes() as u64 + self.log.outgrown_bytes();
        let most = (self.room.reserve_bytes() / 4).max(self.tuning.segment_bytes);
        bytes > FEW_BYTES && before > 0 && before + bytes > most
    }

    /// A leader's next entry has some of the rows that are ahead of its log.
    pub(crate) fn has_room_to_propose(&self) -> bool {
        self.can_store(self.table.ahead().len().min(LARGE_ENTRY_BYTES) as u64)
    }

    pub(crate) fn room_for_log(&self) -> u64 {
        self.room.space.free_bytes.saturating_add(self.log.reusable_bytes())
    }

    pub fn has_plenty_of_room(&self) -> bool {
        self.room.is_ample() && self.room.fits(self.tuning.log_bytes as u64)
    }

    fn unapplied_bytes(&self) -> u64 {
        if self.is_hollow() { 0 } else { self.raft.store().bytes_after(self.applied.index) }
    }

    /// What this replica has set out to write, and the free space may not show yet.
    pub(crate) fn owed_bytes(&self) -> u64 {
        let rows = if self.is_copying() { 0 } else { self.table.unwritten_bytes() };
        rows + self.table.step_bytes() + self.log.unsynced_bytes() + self.rewriting.owed_bytes
    }

    /// Entries come in bursts that can be larger than the reserve, and each takes room twice: in the log, and
    /// then in a run. A message is refused for its own size only while waiting will change something.
    fn has_room_to_log(&self, message: &eraftpb::Message) -> bool {
        if self.has_plenty_of_room() {
            return true;
        }
        let stepped = bytes_of(self.raft.log().unstable_entries());
        let (sent, unapplied) = (bytes_of(&message.entries), self.unapplied_bytes());
        let is_under_way = stepped > 0 || self.log.is_writing() || self.is_freeing_room();
        let more = if is_under_way { unapplied + 2 * (stepped + sent) } else { 0 };
        self.room.for_catching_up(0) > self.owed_bytes() + more
    }

    fn is_memtable_full(&self) -> bool {
        self.table.unflushed_bytes() > self.tuning.memtable_bytes()
    }

    /// Whether a leader should hand over. To do so for a wait of a moment would cost more than it saves.
    pub(crate) fn is_held_up_by_room(&self) -> bool {
        let is_held_up = self.is_out_of_room() || self.waits_for_merges();
        is_held_up && (!self.is_raft_leader() || self.room.held_readings >= HELD_READINGS)
    }

    /// Its way out is a copy, for which the source has room to compact. That helps only if the table is
    /// what fills the disk.
    fn note_if_stuck(&mut self) {
        let is_stuck = self.room.is_short
            && !self.is_freeing_room()
            && self.has_merge_left()
            && self.table.disk_bytes() > self.room.space.total_bytes / 4;
        self.room.stuck_readings = if is_stuck { self.room.stuck_readings + 1 } else { 0 };
        let leader = self.raft.leader().filter(|&it| it != self.me);
        if let Some(leader) = leader.filter(|_| self.room.is_stuck() && !self.is_hollow()) {
            self.send(leader, Message::WantSkip);
        }
    }

    pub(crate) fn tick_room(&mut self) {
        if self.room.tick() {
            self.measure_room();
            // Its checkpoint would take some of the last room, and no merge could follow.
            let may_compact = self.room_for_log() > LEAST_BYTES;
            if may_compact && self.room.count_reading() {
                self.checkpoints.compaction = Compaction::AwaitsCheckpoint;
            }
            let rests = may_compact && !self.is_freeing_room() && !self.is_copying();
            if rests && self.room.note_rest(self.table.unwritten_bytes()) {
                probe!("a replica compacts while its merges still have room");
                self.checkpoints.insist_on_compaction();
            }
            let is_held_up = self.is_out_of_room() || self.waits_for_merges();
            self.room.held_readings = if is_held_up { self.room.held_readings + 1 } else { 0 };
            self.note_if_stuck();
            self.tend_ballast();
            self.keep_log_small();
            self.make_room_for_copy();
            self.continue_merging();
        }
    }

    /// The system keeps the figures in memory, so this does not wait for the disk.
    pub(crate) fn measure_room(&mut self) {
        // A disk that cannot even say this will fail its next write too.
        let Ok(space) = self.disk.space() else { return };
        let (group, was_short) = (&self.group.name, self.room.is_short());
        self.room.note_space(space);
        self.room.merge_bytes = self.table.room_to_merge();
        self.room.is_pinned = self.is_tight() && self.transfers.offered_below() > 0;
        // While it turns to another source it has no offer, and the last is the best guess.
        self.room.copy_bytes = match self.missing_bytes() {
            _ if !self.is_copying() => 0,
            missing => missing.map_or(self.room.copy_bytes, |(bytes, _)| bytes),
        };
        // What the group has begun must still be logged after it has begun to refuse.
        self.room.is_crowded_out = self.lacks_room_for_copy(self.room.reserve_bytes()) && {
            let entries = self.raft.store();
            entries.bytes_after(entries.secured_index) > self.room.reserve_bytes() / 4
        };
        match (was_short, self.room.is_short()) {
            (false, true) => tracing::error!(group, space.free_bytes, "the disk is nearly full"),
            (true, false) => tracing::info!(group, space.free_bytes, "the disk has room again"),
            _ => {}
        }
    }
}

fn bytes_of(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.data.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_free(room: &mut DiskSpace, free_bytes: u64) -> bool {
        room.note_space(Space { total_bytes: 2_000, free_bytes });
        room.is_short()
    }

    #[test]
    fn a_replica_is_short_from_95_percent_until_there_is_clearly_room_again() {
        let mut room = DiskSpace::default();
        let short = [300, 100, 99, 124, 125, 100].map(|free| with_free(&mut room, free));
        assert_eq!(short, [false, false, true, true, false, false]);
        assert_eq!(room.for_merges(), 50);

        room.note_space(Space { total_bytes: 4 << 40, free_bytes: 3 << 30 });
        assert!(!room.is_short(), "a large disk has a small share in reserve");
    }

    #[test]
    fn a_large_disk_has_room_again_soon_after_its_reserve_is_free() {
        let mut room = DiskSpace::default();
        let short = [2_047, 2_111, 2_112].map(|free_mib: u64| {
            room.note_space(Space { total_bytes: 4 << 40, free_bytes: free_mib << 20 });
            room.is_short()
        });
        assert_eq!(short, [true, true, false]);
    }

    #[test]
    fn compactions_grow_rarer_while_space_stays_low() {
        let mut room = DiskSpace::default();
        let mut compactions = |free, readings| {
            with_free(&mut room, free);
            Vec::from_iter((1..=readings).filter(|_| room.count_reading()))
        };
        assert_eq!(compactions(299, 20), [1, 2, 4, 8, 16]);
        assert_eq!(compactions(300, 20), [0; 0]);
        assert_eq!(compactions(299, 20), [12], "a disk that wavers does not begin again");
        assert_eq!(compactions(99, 3), [1, 2], "one that becomes short does");
        assert_eq!(compactions(400, 3), [0; 0]);
        assert_eq!(compactions(299, 3), [1, 2]);
    }

    #[test]
    fn one_full_disk_stops_a_group_only_if_another_replica_is_away() {
        let mut room = DiskSpace::default();
        let lacks = |room: &DiskSpace, live: &[usize]| {
            room.lacks_majority(live.iter().map(|&n| Member(n)), 2)
        };
        assert!(!lacks(&room, &[]), "a leader that is cut off does not blame the disks");
        room.note_peer(Member(1), true, false);
        assert_eq!([lacks(&room, &[1, 2]), lacks(&room, &[1])], [false, true]);
        with_free(&mut room, 0);
        assert!(lacks(&room, &[1, 2]));
    }
}
