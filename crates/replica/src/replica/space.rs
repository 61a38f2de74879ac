//! What a replica refuses, holds back and sets going as its disk fills. The rules are in [`crate::space`].

use ledgerline_model::{GroupKind, Reason};
use ledgerline_protocol::probe;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use super::checkpoint::Compaction;
use crate::message::Message;
use crate::space::ballast;
use crate::space::budget::{Budget, bytes_of};
use crate::space::disk_space::LEAST_BYTES;

/// A peer that has been silent for this long is not counted on to store anything.
const SILENT_TICKS: u32 = 40;

impl Replica {
    /// Why a leader must refuse new work, if it must. Each cause lasts too long to wait for. It
    /// must still log whatever finishes the work that has begun.
    pub fn refusal(&self) -> Option<Reason> {
        if self.lacks_majority_with_room() { Some(Reason::DiskFull) } else { self.own_refusal() }
    }

    /// Whether a leader that refuses new work may take so many bytes of deletes, which are what gives room back.
    pub fn admit_deletes(&mut self, bytes: usize) -> bool {
        self.room.has_room_for_deletes(self.unwritten_row_bytes())
            && !self.is_too_busy()
            && self.room.admit_deletes(bytes as u64, self.table.disk_bytes())
    }

    fn own_refusal(&self) -> Option<Reason> {
        // A leader that is short hands over, but there may be nobody to take over.
        if self.room.is_well_into_reserve(self.unwritten_row_bytes()) {
            return Some(Reason::DiskFull);
        }
        self.is_too_busy().then_some(Reason::Busy)
    }

    fn unwritten_row_bytes(&self) -> u64 {
        self.table.unwritten_bytes() + self.table.ahead().len() as u64
    }

    fn is_too_busy(&self) -> bool {
        let is_far_behind = self.is_behind_with_outcomes() && self.table.is_near_utmost_layers();
        self.is_short_of_log() || is_far_behind
    }

    pub(super) fn lacks_majority_with_room(&self) -> bool {
        let live = self.peers().filter(|peer| self.links[peer.0].silent_ticks < SILENT_TICKS);
        self.room.lacks_majority(live, self.group.members.quorums())
    }

    pub(super) fn are_all_short(&self) -> bool {
        self.room.is_short() && self.peers().all(|peer| self.room.is_peer_short(peer))
    }

    /// Whether the group logs only what finishes the work that has begun, for which any room may be used.
    pub(super) fn is_group_refusing(&self) -> bool {
        match self.raft.leader() {
            Some(leader) if leader == self.me => self.lacks_majority_with_room(),
            Some(leader) => self.room.is_peer_refusing(leader),
            None => false,
        }
    }

    /// It is short, and the group goes on without it.
    pub(super) fn is_out_of_room(&self) -> bool {
        self.room.is_short() && !self.is_group_refusing()
    }

    /// It waits only for jobs that are under way, so the wait ends by itself.
    pub(super) fn waits_for_merges(&self) -> bool {
        self.budget().is_tight() && self.is_freeing_room() && !self.is_group_refusing()
    }

    /// Whether a follower must ignore this message, as if it were lost, because its log, its checkpoints or
    /// its merges have stalled. Its leader goes on sending, and all of that would stay in memory.
    pub(super) fn has_no_room_for(&self, message: &eraftpb::Message) -> bool {
        let is_table_full = self.is_memtable_full() && !self.is_copying();
        let lags =
            self.is_log_full() && !self.is_hollow() && self.applied.index < self.replicated_index();
        let lacks_memory =
            self.log.open_bytes() > self.tuning.backlog_bytes || is_table_full || lags;
        // One that is copying adds nothing to its table, and needs the log in order to be rid of it.
        let is_replacing = self.is_copying() && !self.replacing.awaits_room();
        let budget = self.budget();
        let has_room_to_log = || budget.has_room_to_log(&message.entries, self.is_freeing_room());
        let lacks_disk = match message.msg_type {
            // Its answer takes no room, and tells the leader how far behind it is.
            MessageType::MsgAppend
                if !self.raft.log().match_term(message.index, message.log_term) =>
            {
                false
            }
            MessageType::MsgAppend if !budget.can_store(bytes_of(&message.entries)) => true,
            MessageType::MsgAppend if budget.would_overgrow_log(bytes_of(&message.entries)) => true,
            MessageType::MsgAppend if self.is_group_refusing() => {
                message.commit > self.last_index() && !has_room_to_log()
            }
            MessageType::MsgAppend if self.room.is_crowded_out() => true,
            MessageType::MsgAppend if is_replacing || !self.guard.standing().is_sound() => {
                !has_room_to_log()
            }
            MessageType::MsgAppend => {
                self.room.is_short() || self.waits_for_merges() || !has_room_to_log()
            }
            // A skip frees the log, and is the way to a copy, which may be smaller than this table.
            MessageType::MsgSnapshot => false,
            _ => return false,
        };
        lacks_memory || lacks_disk
    }

    /// Entries are compressed, so a short log can hold more rows than memory or the disk does. A leader's are
    /// in its memtable already.
    pub(super) fn has_room_to_apply(&self) -> bool {
        let lacks_disk = self.waits_for_merges()
            || self.is_hollow() && self.room.is_short()
            || self.budget().lacks_room_for_rows();
        let must_lead = self.is_leader() && !self.is_hollow();
        self.is_serving() || !self.is_memtable_full() && (!lacks_disk || must_lead)
    }

    fn is_memtable_full(&self) -> bool {
        self.table.unflushed_bytes() > self.tuning.memtable_bytes()
            || self.lender.trail.is_overfull()
    }

    /// Whether a leader should hand over. To do so for a wait of a moment would cost more than it saves.
    pub(super) fn is_held_up_by_room(&self) -> bool {
        let is_held_up = self.is_out_of_room() || self.waits_for_merges();
        is_held_up && (!self.is_leader() || self.room.has_long_held_up())
    }

    /// Its way out is a copy, for which the source has room to compact.
    fn note_if_stuck(&mut self) {
        self.room.count_stuck(self.cannot_merge(), self.table.disk_bytes());
        let leader = self.raft.leader().filter(|&it| it != self.me);
        if let Some(leader) = leader.filter(|_| self.room.is_stuck() && !self.is_hollow()) {
            self.send(leader, Message::WantSkip);
        }
    }

    pub(super) fn tick_room(&mut self) {
        if self.room.tick() {
            self.measure_room();
            // Its checkpoint would take some of the last room, and no merge could follow.
            let may_compact = self.budget().room_for_log() > LEAST_BYTES;
            if may_compact && self.room.count_reading() {
                self.checkpoints.compaction = Compaction::AwaitsCheckpoint;
            }
            let rests = may_compact && !self.is_freeing_room() && !self.is_copying();
            if rests && self.room.note_rest(self.table.unwritten_bytes()) {
                probe!("a replica compacts while its merges still have room");
                self.checkpoints.insist_on_compaction();
            }
            let is_held_up = self.is_out_of_room() || self.waits_for_merges();
            self.room.count_held_up(is_held_up);
            self.note_if_stuck();
            self.tend_ballast();
            self.keep_log_small();
            let has_room = self.room.is_roomy() && self.room.fits(4 * self.tuning.segment_bytes);
            self.log.set_room_for_zeros(has_room);
            self.consider_value_logs();
            self.part_from_value_logs();
            self.make_room_for_copy();
            self.continue_merging();
        }
    }

    /// Files may have been removed. The last reading may be from a moment when the log had its entries twice.
    pub(super) fn measure_room_if_short(&mut self) {
        if self.room.is_short() {
            self.measure_room();
        }
    }

    /// The system keeps the figures in memory, so this does not wait for the disk.
    pub(super) fn measure_room(&mut self) {
        // A disk that cannot even say this will fail its next write too.
        let Ok(space) = self.disk.space() else { return };
        let (group, was_short) = (&self.group.name, self.room.is_short());
        self.room.note_space(space);
        if self.raft.leader().is_some() && !self.is_group_refusing() && !self.room.is_short() {
            self.room.forget_deletes();
        }
        let is_copying = self.is_copying();
        // While the log has its entries twice, to be tight is no lasting reason to stop.
        let is_passing = !was_short && (self.rewriting.owed_bytes() > 0 || self.log.has_retired());
        let has_lent_runs = !is_copying && self.uploads.offered_below() > 0 && !is_passing;
        self.room.note_table(
            self.table.room_to_merge(),
            self.table.unwritten_bytes(),
            has_lent_runs,
        );
        let missing = self.download.missing_bytes(&self.table).map(|(bytes, _)| bytes);
        self.room.note_copy(if is_copying { missing } else { Some(0) });
        let entries = self.raft.store();
        let lacks_room = self.room.lacks_room_for_copy(|| self.deletable_bytes());
        self.room.note_crowding(if lacks_room {
            entries.bytes_after(entries.secured_index)
        } else {
            0
        });
        match (was_short, self.room.is_short()) {
            (false, true) => tracing::error!(group, space.free_bytes, "the disk is nearly full"),
            (true, false) => {
                tracing::info!(group, space.free_bytes, "the disk has room again");
                // Or the leader would go on refusing writes until its next heartbeat.
                self.introduce();
            }
            _ => {}
        }
    }

    fn tend_ballast(&mut self) {
        let needs = ballast::Needs {
            least_bytes: ballast::least_bytes(&self.tuning),
            table_bytes: self.table.disk_bytes(),
            whole_runs_bytes: self.table.room_for_whole_runs(),
            // A merge that waits for lent runs has no use for the room, and entries would take it.
            is_merge_waiting: self.has_merge_left()
                && !self.is_freeing_room()
                && self.uploads.offered_below() == 0,
            is_copying: self.is_copying(),
            is_starting: self.time.ticks() <= 1,
            write_age: self.write_age(),
        };
        for change in self.ballast.tend(&self.room, &needs) {
            self.spawn_chores([change.job(self.disk.clone())]);
        }
    }

    pub fn is_disk_filling(&self) -> bool {
        !self.room.is_ample()
    }

    pub(super) fn budget(&self) -> Budget<'_> {
        Budget {
            room: &self.room,
            rewriting: &self.rewriting,
            log: &self.log,
            table: &self.table,
            raft: &self.raft,
            tuning: &self.tuning,
            applied_index: (!self.is_hollow()).then_some(self.applied.index),
            is_shard: matches!(self.group.kind, GroupKind::Shard { .. }),
            is_copying: self.is_copying(),
        }
    }
}
