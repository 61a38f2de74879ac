//! Keeps the group's history up with the log, and tells the owner of it, so that other groups can expose a rollback.

use ledgerline_model::Term;
use ledgerline_protocol::Seen;

use super::Replica;
use crate::basics::{EntryId, Member};
use crate::guard::Evidence;
use crate::link::Link;
use crate::rollback::history::LEAPS;

impl Replica {
    /// It does not wait until entries are applied, since a commit may be acknowledged before then.
    pub(super) fn extend_outline(&mut self) {
        for index in self.guard.detector_mut().take_unoutlined(&self.raft) {
            let entry = self.raft.store().entry(index).expect("it is within the log");
            let entry_id = self.raft.store().entry_id(index).expect("it is within the log");
            self.add_to_outline(entry_id, &entry.data.clone());
        }
        self.guard.detector_mut().note_end_of_log(&self.raft);
    }

    pub(super) fn add_to_outline(&mut self, entry: EntryId, data: &[u8]) {
        self.observe(Evidence::Replicated { index: entry.position.index, data });
        self.note_leaders_use();
        self.guard.detector_mut().add_to_outline(entry, data, &self.raft);
    }

    pub(super) fn note_leaders_use(&mut self) {
        if let Some(leader) = self.raft.leader().filter(|&it| it != self.me) {
            self.guard.note_leaders_use(leader, self.raft.term());
        }
    }

    /// Whether a term in which the group is known to have served shows that this log parted from another at a vouch.
    pub fn has_missed_a_vouch(&self, Term(served): Term) -> bool {
        self.guard.detector().history().has_missed_a_vouch(served)
    }

    /// Whether the log has no entry of that term, and is known to have had none.
    pub fn lacks_term(&self, Term(term): Term) -> bool {
        self.guard.detector().history().lacks_term(term)
    }

    pub fn term_after_a_leap(&mut self) -> Term {
        Term(self.raft.term() + self.rng.u64(LEAPS))
    }

    /// By member. For an answer that counts towards a majority, and does not travel in an envelope.
    pub fn seen(&self) -> Vec<Seen> {
        let (marks, tenures) = (self.guard.detector().marks(), self.guard.tenures());
        let of = |(member, link): (usize, &Link)| {
            let member = Member(member);
            let (index, life, tick) = match member == self.me {
                true => (self.last_index(), link.my_incarnation(), self.time.ticks()),
                false => (marks.index_of(member), link.their_incarnation(), link.their_tick),
            };
            let (tenure, generation) = (tenures.of(member), marks.generation_of(member));
            Seen { tenure, generation, index, life: life as u16, tick }
        };
        self.links.iter().enumerate().map(of).collect()
    }

    /// The owner's word, on a leader, that it has held the log against the other groups, and serves.
    pub fn note_in_use(&mut self) {
        self.observe(Evidence::Serving);
    }

    /// Whether the group has served since this machine booted, or every majority has a member that says so.
    /// Until then most of its disks may be from one backup, which only other groups can tell.
    pub fn is_in_use(&self) -> bool {
        self.guard.detector().is_in_use()
    }

    /// Whether the group has served with every entry that is applied here. Old disks could replicate others that it had given up.
    pub fn has_served_with_all_it_applied(&self) -> bool {
        self.applied.index <= self.guard.detector().history().served_index()
    }

    /// An operator's word that the group may come into use without hearing from every other group. It outlasts
    /// this leader, but not the boot.
    pub fn excuse(&mut self) {
        self.observe(Evidence::Excuse);
    }

    pub fn is_excused(&self) -> bool {
        self.guard.is_excused()
    }
}
