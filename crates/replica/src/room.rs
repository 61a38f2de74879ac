//! How a replica shares out the free space of its disk.
//!
//! The last part of the disk is a *reserve*. A group takes no new writes unless a majority of its
//! replicas have more than that free. The reserve is then spent on what cannot be refused: logging
//! aborts and commits that are decided already, and the checkpoints that let the log be reused.
//! Merges may use half of it, because they are what gives space back.
//!
//! Before that, space is *low*. Deleted and overwritten rows may be what fills the disk, and ordinary
//! merges may never reach them, so the replica then *compacts* its whole table. Rows go on expiring, so
//! it does that again each time that space has been low for twice as long.

use ledgerline_model::{Membership, Reason};
use ledgerline_storage::Space;
use raft::eraftpb::{self, MessageType};

use crate::checkpoint::Compaction;
use crate::{Replica, Seat};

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

#[derive(Default)]
pub struct Room {
    space: Space,
    is_short: bool,
    ticks: u32,
    /// How many readings have found space low, since there was clearly room or the replica became short.
    low_readings: u64,
    /// By seat: what each peer last said of its own disk.
    is_peer_short: [bool; Membership::MOST],
}

impl Room {
    /// Returns whether the free space should be read now.
    pub fn tick(&mut self) -> bool {
        self.ticks = (self.ticks + 1) % MEASURE_TICKS;
        self.ticks == 1
    }

    /// A replica that is short needs up to a quarter more than its reserve, so that it does not waver.
    pub fn note_space(&mut self, space: Space) {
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

    pub fn is_low(&self) -> bool {
        self.space.free_bytes < LOW_RESERVES * self.reserve_bytes()
    }

    pub fn note_peer(&mut self, peer: Seat, is_short: bool) {
        self.is_peer_short[peer.0] = is_short;
    }

    pub fn space(&self) -> Space {
        self.space
    }

    pub fn is_short(&self) -> bool {
        self.is_short
    }

    pub fn for_merges(&self) -> u64 {
        self.space.free_bytes.saturating_sub(self.reserve_bytes() / 2)
    }

    /// Whether so much more can be stored without touching the reserve.
    pub fn fits(&self, bytes: u64) -> bool {
        bytes + self.reserve_bytes() <= self.space.free_bytes
    }

    /// Whether full disks are what leaves this replica and the `live` peers without a majority.
    fn lacks_majority(&self, live: impl Iterator<Item = Seat>, majority: usize) -> bool {
        let all = live.map(|peer| self.is_peer_short[peer.0]).chain([self.is_short]);
        let (short, count) =
            all.fold((0, 0), |(short, count), is| (short + usize::from(is), count + 1));
        short > 0 && count - short < majority
    }

    fn reserve_bytes(&self) -> u64 {
        (self.space.total_bytes / RESERVE_DIVISOR).min(MOST_RESERVE_BYTES)
    }
}

impl Replica {
    /// Why a leader must refuse new work, if it must. Either cause lasts too long to wait for. It
    /// must still log whatever finishes the work that has begun.
    pub fn refusal(&self) -> Option<Reason> {
        let live = self.peers().filter(|peer| self.links[peer.0].silent_ticks < SILENT_TICKS);
        if self.room.lacks_majority(live, self.group.members.majority()) {
            return Some(Reason::DiskFull);
        }
        self.is_short_of_log().then_some(Reason::Busy)
    }

    /// Whether a follower must ignore this message, as if it were lost, because its log, its checkpoints or
    /// its merges have stalled. Its leader goes on sending, and all of that would stay in memory.
    pub(crate) fn has_no_room_for(&self, message: &eraftpb::Message) -> bool {
        // One that is copying adds nothing to its memtable, and needs the log in order to be rid of it.
        let is_table_full =
            self.table.unflushed_bytes() > self.tuning.memtable_bytes() && !self.is_copying();
        matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot)
            && (self.log.open_bytes() > self.tuning.backlog_bytes || is_table_full)
    }

    pub(crate) fn tick_room(&mut self) {
        if self.room.tick() {
            self.measure_room();
            if self.room.count_reading() {
                self.checkpoints.compaction = Compaction::AwaitsCheckpoint;
            }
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
        match (was_short, self.room.is_short()) {
            (false, true) => tracing::error!(group, space.free_bytes, "the disk is nearly full"),
            (true, false) => tracing::info!(group, space.free_bytes, "the disk has room again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_free(room: &mut Room, free_bytes: u64) -> bool {
        room.note_space(Space { total_bytes: 2_000, free_bytes });
        room.is_short()
    }

    #[test]
    fn a_replica_is_short_from_95_percent_until_there_is_clearly_room_again() {
        let mut room = Room::default();
        let short = [300, 100, 99, 124, 125, 100].map(|free| with_free(&mut room, free));
        assert_eq!(short, [false, false, true, true, false, false]);
        assert_eq!(room.for_merges(), 50);

        room.note_space(Space { total_bytes: 4 << 40, free_bytes: 3 << 30 });
        assert!(!room.is_short(), "a large disk has a small share in reserve");
    }

    #[test]
    fn a_large_disk_has_room_again_soon_after_its_reserve_is_free() {
        let mut room = Room::default();
        let short = [2_047, 2_111, 2_112].map(|free_mib: u64| {
            room.note_space(Space { total_bytes: 4 << 40, free_bytes: free_mib << 20 });
            room.is_short()
        });
        assert_eq!(short, [true, true, false]);
    }

    #[test]
    fn compactions_grow_rarer_while_space_stays_low() {
        let mut room = Room::default();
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
        let mut room = Room::default();
        let lacks =
            |room: &Room, live: &[usize]| room.lacks_majority(live.iter().map(|&n| Seat(n)), 2);
        assert!(!lacks(&room, &[]), "a leader that is cut off does not blame the disks");
        room.note_peer(Seat(1), true);
        assert_eq!([lacks(&room, &[1, 2]), lacks(&room, &[1])], [false, true]);
        with_free(&mut room, 0);
        assert!(lacks(&room, &[1, 2]));
    }
}
