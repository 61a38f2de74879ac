//! What the readings of the free space add up to: whether a replica is low, short, tight or stuck.

use ledgerline_model::{Membership, Quorums};
use ledgerline_storage::{PAGE_BYTES, Space};

use crate::basics::Member;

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
/// After so many readings, what a short replica had left to log is logged, and merges may have most of the rest.
const SETTLED_READINGS: u64 = 32;
/// After so many without room, a leader hands over.
const HELD_READINGS: u64 = 5;
/// After so many, a replica that cannot merge gives up on its own table.
const STUCK_READINGS: u64 = 100;
/// A job that has found the disk full is tried again after so many.
const RETRY_READINGS: u64 = 5;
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
    copy_bytes: u64,
    /// The most that was free since its last compaction for being tight, if it has been tight ever since.
    compacted_at: Option<u64>,
    /// How many readings in a row have found it short, with no room for the merge that might help.
    stuck_readings: u64,
    /// Likewise, how many have found it unable to take entries.
    held_readings: u64,
    /// A job has found the disk full. For so many more readings it counts as full, whatever they say.
    full_readings: u64,
    /// What has been admitted of deletes less what the table has shrunk by, and its size at the latest of them.
    deletes_bytes: u64,
    table_bytes: u64,
}

/// What a new replica could copy to such a disk, and not [lack room](DiskSpace::lacks_room_for_copy).
pub fn room_for_a_newcomer(space: Space) -> u64 {
    space.free_bytes.saturating_sub(2 * DiskSpace { space, ..DiskSpace::default() }.reserve_bytes())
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
    pub fn count_reading(&mut self) -> bool {
        self.low_readings += u64::from(self.is_low());
        self.is_low() && self.low_readings.is_power_of_two()
    }

    /// Space is not low, and not about to be.
    pub fn is_ample(&self) -> bool {
        self.space.free_bytes >= (LOW_RESERVES + 1) * self.reserve_bytes()
    }

    /// Space is ample, with a reserve to spare.
    pub fn is_roomy(&self) -> bool {
        self.space.free_bytes >= (LOW_RESERVES + 2) * self.reserve_bytes()
    }

    /// Or it will be, once it has written what it owes.
    pub fn is_well_into_reserve(&self, owed_bytes: u64) -> bool {
        self.space.free_bytes < self.reserve_bytes() / 4 * 3 || self.for_catching_up(0) < owed_bytes
    }

    /// Other writes can end a quarter into the reserve, or a little further, so deletes must have a later line.
    pub fn has_room_for_deletes(&self, owed_bytes: u64) -> bool {
        self.for_catching_up(0) > owed_bytes
    }

    /// The followers may have less room than this leader. Each byte goes into their logs and their tables, so
    /// deletes take at most a quarter of a reserve before they must have freed something.
    pub fn admit_deletes(&mut self, bytes: u64, table_bytes: u64) -> bool {
        let freed =
            std::mem::replace(&mut self.table_bytes, table_bytes).saturating_sub(table_bytes);
        self.deletes_bytes = self.deletes_bytes.saturating_sub(freed);
        let fits = self.deletes_bytes + bytes <= self.reserve_bytes() / 8;
        self.deletes_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// The group takes writes again, so its reserves are whole.
    pub fn forget_deletes(&mut self) {
        self.deletes_bytes = 0;
    }

    pub fn is_low(&self) -> bool {
        self.space.free_bytes < LOW_RESERVES * self.reserve_bytes()
    }

    pub fn note_peer(&mut self, peer: Member, is_short: bool, is_refusing: bool) {
        (self.is_peer_short[peer.0], self.is_peer_refusing[peer.0]) = (is_short, is_refusing);
    }

    pub fn is_peer_short(&self, peer: Member) -> bool {
        self.is_peer_short[peer.0]
    }

    pub fn is_peer_refusing(&self, peer: Member) -> bool {
        self.is_peer_refusing[peer.0]
    }

    /// To be called after each reading, with what the table needs for its merges and has yet to write.
    pub fn note_table(&mut self, merge_bytes: u64, unwritten_bytes: u64, has_lent_runs: bool) {
        self.merge_bytes = merge_bytes;
        self.is_pinned = self.is_tight(unwritten_bytes) && has_lent_runs;
    }

    /// While a replica turns to another source it has no offer, and the last is the best guess.
    pub fn note_copy(&mut self, missing_bytes: Option<u64>) {
        self.copy_bytes = missing_bytes.unwrap_or(self.copy_bytes);
    }

    pub fn copy_bytes(&self) -> u64 {
        self.copy_bytes
    }

    /// Whether the copy would leave less than two reserves, even if the replica deleted all that it may.
    /// What the group has begun must still be logged after it has begun to refuse.
    pub fn lacks_room_for_copy(&self, deletable_bytes: impl FnOnce() -> u64) -> bool {
        let bytes = self.copy_bytes + self.reserve_bytes();
        self.copy_bytes > 0 && !self.fits(bytes) && !self.fits_after(bytes, deletable_bytes())
    }

    /// The size of the entries that cannot be dropped, if the copy lacks room.
    pub fn note_crowding(&mut self, entry_bytes: u64) {
        self.is_crowded_out = entry_bytes > self.reserve_bytes() / 4;
    }

    pub fn is_crowded_out(&self) -> bool {
        self.is_crowded_out
    }

    /// To be called once for each regular reading.
    pub fn count_held_up(&mut self, is_held_up: bool) {
        self.held_readings = if is_held_up { self.held_readings + 1 } else { 0 };
    }

    pub fn has_long_held_up(&self) -> bool {
        self.held_readings >= HELD_READINGS
    }

    /// To be called once for each regular reading. A copy helps only if the table is what fills the disk.
    pub fn count_stuck(&mut self, cannot_merge: bool, table_bytes: u64) {
        let is_stuck = self.is_short && cannot_merge && table_bytes > self.space.total_bytes / 4;
        self.stuck_readings = if is_stuck { self.stuck_readings + 1 } else { 0 };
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

    pub fn is_tight(&self, unwritten_bytes: u64) -> bool {
        self.merge_bytes + unwritten_bytes > self.for_merges()
    }

    /// To be called while no merge or checkpoint is under way. Returns whether it is time to compact. If
    /// that does not help, the rows are all in use, and it is tried again only once more have been added.
    pub fn note_rest(&mut self, unwritten_bytes: u64) -> bool {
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
    pub fn lacks_majority(&self, live: impl Iterator<Item = Member>, quorums: Quorums) -> bool {
        let all = live.map(|peer| self.is_peer_short[peer.0]).chain([self.is_short()]);
        let (short, count) =
            all.fold((0, 0), |(short, count), is| (short + usize::from(is), count + 1));
        short > 0 && !quorums.replicates(count - short)
    }

    pub fn reserve_bytes(&self) -> u64 {
        (self.space.total_bytes / RESERVE_DIVISOR).min(MOST_RESERVE_BYTES)
    }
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
    fn deletes_are_admitted_only_as_they_pay_for_themselves() {
        let mut room = DiskSpace::default();
        with_free(&mut room, 99);
        let tries = [(12, 900), (1, 910), (6, 905), (5, 905)];
        assert_eq!(tries.map(|it| room.admit_deletes(it.0, it.1)), [true, false, false, true]);
    }

    #[test]
    fn deletes_go_on_past_the_line_at_which_a_leader_refuses_all_else() {
        let mut room = DiskSpace::default();
        let verdicts = [(75, 0), (74, 0), (74, 24), (50, 0)].map(|(free, owed)| {
            with_free(&mut room, free);
            (room.is_well_into_reserve(owed), room.has_room_for_deletes(owed))
        });
        assert_eq!(verdicts, [(false, true), (true, true), (true, false), (true, false)]);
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
            room.lacks_majority(live.iter().map(|&n| Member(n)), Quorums::of(3))
        };
        assert!(!lacks(&room, &[]), "a leader that is cut off does not blame the disks");
        room.note_peer(Member(1), true, false);
        assert_eq!([lacks(&room, &[1, 2]), lacks(&room, &[1])], [false, true]);
        with_free(&mut room, 0);
        assert!(lacks(&room, &[1, 2]));
    }

    #[test]
    fn lent_runs_and_a_copy_without_room_each_make_a_replica_short_before_its_reserve() {
        let mut room = DiskSpace::default();
        with_free(&mut room, 500);
        let short = [(450, true), (451, false), (451, true), (0, true)].map(|(bytes, has_lent)| {
            room.note_table(bytes, 0, has_lent);
            room.is_short()
        });
        assert_eq!(short, [false, false, true, false]);

        room.note_copy(Some(400));
        room.note_copy(None);
        assert_eq!([99, 100].map(|freed| room.lacks_room_for_copy(|| freed)), [true, false]);
        room.note_crowding(26);
        assert!(room.is_short());
    }

    #[test]
    fn a_replica_is_stuck_only_if_its_own_table_is_what_fills_the_disk() {
        let stuck = [(99, 501), (99, 500), (100, 501)].map(|(free, table_bytes)| {
            let mut room = DiskSpace::default();
            with_free(&mut room, free);
            (0..STUCK_READINGS).for_each(|_| room.count_stuck(true, table_bytes));
            room.is_stuck()
        });
        assert_eq!(stuck, [true, false, false]);
    }
}
