//! How a replica that the log no longer reaches counts for a majority again at once.
//!
//! Copying a table takes as long as the table is large, so it must not come first. The leader has
//! such a follower *skip* to a recent position, from which it logs and acknowledges entries like any
//! other. It is then *hollow*: there is a gap between its table and its log. It is *whole* again once it has
//! closed the gap, with the missing entries (see `gap`) or with a peer's checkpoint (see `transfer`).
//!
//! What keeps that safe is the *secured* position: the furthest that a majority has applied.
//!
//! - A follower skips to the secured position, so a majority has all that it skips.
//! - No log is cut beyond that position. The log therefore always reaches that majority, none of
//!   which needs to skip. Only a minority can be hollow at a time.
//! - No live parcel is secured, since applying its entry keeps no piece of it: see [`crate::parcels`].
//! - A member that owes readers some entries secures nothing more: see `lending::custody`.
//!
//! So a majority of the disks can each always rebuild whatever has been replicated. A hollow replica
//! may have entries that only a dead leader shared with it. That is why it votes and stands as
//! usual: if it wins, it serves nobody, but brings another replica up to date and hands over.

use ledgerline_protocol::probe;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::basics::{Member, Position, reached_by};
use crate::catch_up::gap::Gap;
use crate::durable::record::Record;
use crate::message::Holding;

impl Replica {
    /// The log is close to its bound, because nothing is being secured. The owner must refuse new
    /// work, so that the rest of the room can go to finishing what has been begun.
    pub(super) fn is_short_of_log(&self) -> bool {
        self.raft.store().bytes() > self.tuning.log_bytes / 4 * 3
    }

    pub(super) fn is_log_full(&self) -> bool {
        self.raft.store().bytes() > self.tuning.log_bytes
    }

    pub(super) fn is_hollow(&self) -> bool {
        self.applied.index < self.raft.store().base().index
    }

    /// It is not hollow, and would not be after a crash either.
    pub(super) fn is_whole(&self) -> bool {
        self.checkpoints.latest.manifest.position.index >= self.raft.store().base().index
            && self.checkpoints.whole_from_frame <= self.log.sealed_frame()
    }

    /// Whether its table is known to hold all of the group's history up to the applied entry. Only then may it be
    /// given to anybody as the group's data.
    pub fn has_whole_table(&self) -> bool {
        self.is_trusted_to_lend() && self.is_whole()
    }

    pub fn ticks(&self) -> u64 {
        self.time.ticks()
    }

    /// Whether it leads, or has a message that its leader sent after that [tick](Self::ticks).
    pub fn has_leaders_word_since(&self, tick: u64) -> bool {
        self.raft.leader().is_some_and(|it| it == self.me || self.links[it.0].answers.echo > tick)
    }

    /// How far the leader's log is known to go. A follower whose disk is full hears of more than it logs.
    pub fn leaders_last_index(&self) -> u64 {
        let heard = self.raft.leader().and_then(|leader| self.links[leader.0].last);
        self.last_index().max(heard.map_or(0, |it| it.position.index))
    }

    pub(super) fn holding(&self) -> Holding {
        let mut applied_index = if self.is_whole() { self.applied.index } else { 0 };
        let secured_index = self.raft.store().secured_index;
        let mut checkpointed = self.archiving.checkpointed();
        if self.is_indebted() {
            applied_index = applied_index.min(secured_index);
            checkpointed[self.me.0] = self.lender.custody.announced_index();
        }
        Holding {
            applied_index,
            secured_index,
            checkpointed,
            last_loss: self.set_aside.last_loss(),
            has_table: self.table.runs().next().is_some(),
            is_short_of_disk: self.room.is_short(),
            is_refusing: self.is_leader() && self.lacks_majority_with_room(),
        }
    }

    pub(super) fn note_holding(&mut self, from: Member, theirs: Holding) {
        self.set_aside.hear_of_loss(theirs.last_loss);
        self.replacing.note_peer(from, theirs.has_table);
        if let Some(upload) = self.uploads.end_if_held(from, theirs.applied_index) {
            self.table.drop_later(upload);
        }
        for peer in self.peers() {
            self.archiving.note_checkpoint(peer, theirs.checkpointed[peer.0]);
        }
        self.lender.custody.note_announced(theirs.checkpointed[self.me.0]);
        self.room.note_peer(from, theirs.is_short_of_disk, theirs.is_refusing);
        self.links[from.0].applied_index = Some(theirs.applied_index);
        let peers = self.peers().map(|peer| self.links[peer.0].applied_index.unwrap_or(0));
        let by_peers = reached_by(self.group.members.quorums().followers_needed(), peers);
        let by_majority = by_peers.min(theirs.applied_index).min(self.holding().applied_index);
        let by_majority = by_majority.min(self.parcels.last_free_index());
        let known = by_majority.max(theirs.secured_index).min(self.replicated_index());
        let entries = self.raft.mut_store();
        entries.secured_index = entries.secured_index.max(known);
        self.parcels.note_secured(known);
    }

    /// Has a follower skip although the log still reaches it. It must be behind the secured position, and
    /// some member must have the room to make a smaller table for it.
    pub(super) fn have_skip(&mut self, peer: Member) {
        if !self.is_serving() || self.are_all_short() {
            return;
        }
        let (matched, secured) = (self.raft.matched(peer), self.raft.store().secured_index);
        if matched == self.last_index() {
            self.try_disks();
        } else if matched < secured {
            probe!("a follower that is stuck on a full disk skips");
            let position = self.raft.store().position_of(secured);
            self.raft.send_skip(peer, position);
        }
    }

    /// Raft would wait for an answer, and then probe with one message at a time. A slow follower
    /// would miss the entries that came meanwhile, and have to skip again.
    pub(super) fn follow_up_skip(&mut self, message: &eraftpb::Message) {
        if message.msg_type != MessageType::MsgSnapshot || !self.is_leader() {
            return;
        }
        let peer = Member::from_raft(message.to).expect("it is addressed");
        self.raft.replicate_after(peer, message.get_snapshot().get_metadata().index);
    }

    /// Gives up the log. The table stays until there is a better one, or its room is needed.
    pub(super) fn skip_to(&mut self, position: Position) {
        tracing::info!(group = self.group.name, position.index, "skipping ahead of the table");
        if self.is_hollow() {
            probe!("a hollow replica skips again");
        } else {
            self.download.begin_with(self.raft.leader());
            self.gap = Gap::after(&self.table);
        }
        self.raft.mut_store().reset(position);
        self.parcels.forget_replaced(|_| false);
        self.raft.note_applied(position.index);
        self.log.append(&Record::Reset);
        self.record_latest_again();
        self.continue_download();
    }

    /// Whether it has a table, and every other member has said that it is hollow too, or has no more.
    /// One that has just started has yet to apply its log, so that counts as well as its table.
    pub(super) fn has_the_last_table(&self) -> bool {
        let is_of_no_use = |peer: Member| {
            let link = &self.links[peer.0];
            let logged = link.last.map_or(0, |it| it.position.index);
            link.applied_index
                .is_some_and(|it| link.is_hollow || it.max(logged) <= self.applied.index)
        };
        let is_checkpointed = self.checkpoints.latest.manifest.position.index > 0;
        self.is_copying()
            && (is_checkpointed || self.table.unflushed_bytes() > 0)
            && self.peers().all(is_of_no_use)
    }

    /// An operator has accepted the loss of all that follows the table. The log is set aside, since it
    /// builds on the gap. Raft cannot go back, so a new term of empty entries takes the place of both.
    /// To whoever has one of the real entries, that is another history.
    pub(super) fn go_on_from_the_table(&mut self) {
        tracing::warn!(group = self.group.name, self.applied.index, "going on from the old table");
        if let Some((bytes, rename)) = self.download.set_aside() {
            self.set_aside.note_more(bytes);
            self.spawn_chores([rename]);
        }
        let end = Position { term: self.raft.term() + 1, index: self.last_index() + 1 };
        self.raft.follow_in(end.term);
        self.raft.spend_vote();
        self.raft.drop_messages();
        self.raft.replace_log(end);
        self.guard.detector_mut().replace_after(self.applied.index, end);
        self.take_ready();
        self.applied = end;
    }

    /// The furthest entry that the log can do without.
    pub(super) fn dispensable_index(&self) -> u64 {
        let entries = self.raft.store();
        let checkpointed = self.checkpoints.latest.manifest.position.index;
        checkpointed.min(entries.secured_index).max(entries.base().index)
    }

    /// Frees memory, keeping what would spare a peer a copy.
    pub(super) fn trim_entries(&mut self) {
        let (limit, dispensable) = (self.tuning.catch_up_bytes, self.dispensable_index());
        let unneeded = dispensable.min(self.archiving.checkpointed_by_all());
        self.archive_through(self.raft.store().trimmed_base(dispensable, limit));
        let removal = self.archiving.remove_released();
        self.spawn_chores(removal);
        let entries = self.raft.mut_store();
        entries.trim(unneeded, limit / 8);
        entries.trim(dispensable, limit);

        // Catching up may outlast the room for the log. What a majority has applied can go.
        let (base, secured) = (entries.base(), entries.secured_index);
        if !self.is_hollow() || secured <= base.index {
            return;
        }
        let is_crowding = self.is_log_crowding_disk();
        if is_crowding || self.is_log_full() {
            let keep_bytes = if is_crowding { 0 } else { self.tuning.log_bytes / 2 };
            self.raft.mut_store().trim(secured, keep_bytes);
            self.record_latest_again();
        }
    }
}
