//! Noticing that a log has had two different continuations, which Raft assumes away.
//!
//! Raft takes two entries with one term and index for the same. But a leader that is resumed from a
//! snapshot of its memory proposes anew at positions that it has used, before anybody can tell it.
//! So whoever names an entry to another replica gives its checksum too. A follower refuses entries
//! from a leader that contradicts itself. If it has taken one, and a later leader has the other, it
//! gives up its log and is rebuilt.
//!
//! A majority of old disks forks the log in another way: it begins a later term too early, or elects
//! another leader for a term that the first history has. Its `history` lets it see that when a replica or a mark from that history turns up.
//! If it has served nobody, it gives up its log. Otherwise both stop, and an operator must choose.
//! Whoever then has the other history gives up its log, and the files are kept.

use ledgerline_model::Membership;

use crate::basics::{EntryId, Member, Position};
use crate::consensus::raft::Raft;
use crate::rollback::content::Tag;

/// A replica's own log, to be held against the entries that others name.
#[derive(Clone, Copy)]
pub struct OwnLog<'a> {
    pub raft: &'a Raft,
    pub me: Member,
    /// Where it ends on the disk.
    pub synced: Position,
}

impl OwnLog<'_> {
    /// Whether the log has another entry at that very position.
    pub fn differs_from(&self, entry: EntryId) -> bool {
        let own = self.raft.store().entry_id(entry.position.index);
        own.is_some_and(|own| own.position == entry.position && own != entry)
    }

    /// Given an entry that is in the group's history.
    pub fn has_a_false_entry_at(&self, entry: EntryId) -> bool {
        entry.position.index > self.raft.log().committed() && self.differs_from(entry)
    }

    /// Whether an entry of an earlier term is replicated here, at that index.
    pub fn has_replicated_another(&self, entry: Position) -> bool {
        let log = self.raft.log();
        entry.index <= log.committed()
            && log.term(log.committed()).is_ok_and(|term| term < entry.term)
    }

    /// Whether the log has any other replicated entry at that index. A founder, or a replica that has been vouched
    /// for, may have missed whole terms, so its entry there can be the older of the two.
    pub fn contradicts(&self, entry: EntryId) -> bool {
        let (log, Position { term, index }) = (self.raft.log(), entry.position);
        let is_of_another_term = log.term(index).is_ok_and(|own| own != 0 && own != term);
        index <= log.committed() && (is_of_another_term || self.differs_from(entry))
    }

    /// An entry that has been cut from the log is taken to be the right one.
    pub fn lacks(&self, mark: EntryId) -> bool {
        let found = self.raft.log().term(mark.position.index);
        self.raft.log().last_index() < mark.position.index
            || found.is_ok_and(|term| term != 0 && term != mark.position.term)
            || self.differs_from(mark)
    }

    /// Whether a peer contradicts an entry that it wrote, and too few can have anything of this life for a majority.
    /// Otherwise this life's entries may have been acknowledged, and the peer's never.
    ///
    /// `peers` gives the last entry of each one's log, and the last index that it knows to be replicated.
    pub fn has_an_entry_of_a_second_life(
        &self,
        peers: impl Iterator<Item = (EntryId, u64)> + Clone,
        members: &Membership,
    ) -> bool {
        peers.clone().filter(|&(other, _)| self.has_a_false_entry_at(other)).any(
            |(other, replicated)| {
                // The two lives agree on what that peer knows to be replicated, and may part right after it.
                let has_none = |end: EntryId| end.position.index <= replicated || end == other;
                let without = peers.clone().filter(|&(end, _)| has_none(end)).count();
                self.has_written(other.position.index)
                    && members.quorums().meets_every_quorum(without)
            },
        )
    }

    /// Whether a peer contradicts an entry that it wrote, and no other has this life's entry there. Then the
    /// peer's may have been acknowledged, which the peers can tell from each other's logs. So it must not stand.
    pub fn may_have_a_second_life(&self, ends: impl Iterator<Item = EntryId> + Clone) -> bool {
        let is_own = |end: &EntryId| self.raft.store().entry_id(end.position.index) == Some(*end);
        ends.clone().any(|other| {
            let index = other.position.index;
            self.has_a_false_entry_at(other)
                && self.has_written(index)
                && !ends.clone().filter(is_own).any(|end| end.position.index >= index)
        })
    }

    /// Whether it made that entry of its log itself, as the leader, in this life or an earlier one.
    fn has_written(&self, index: u64) -> bool {
        let tag = self.raft.store().entry(index).and_then(|it| Tag::of(&it.data));
        tag.is_some_and(|it| it.leader() == self.me)
    }
}
