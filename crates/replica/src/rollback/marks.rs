//! What the members of a group remember of each other, so that an old disk can be proved old.
//!
//! A witness cannot speak against a snapshot that includes it, or against a machine that was replaced
//! while it was cut off. The other members can. Every message carries the marks, and every frame of
//! the log. A replica reads them before it acts on the message, so it finds out before it can vote.
//!
//! - A replica that lacks the entry of its own mark has lost data. So has one that takes part while its
//!   seat has a later generation.
//! - Every mark is of a replicated entry, so a replica that lacks any of them may not lead.
//!
//! Marks are evidence and nothing else: a good disk is never below its own.

use ledgerline_model::{Membership, Term};
use ledgerline_protocol::{Seen, probe};
use raft::StateRole;
use serde::{Deserialize, Serialize};

use crate::consensus::link::Link;
use crate::rollback::forks::EntryId;
use crate::{Member, Replica};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// It rises by one when an operator accepts a loss, and to the first term of its era when a shard is
    /// refounded. Either voids what was `held` before.
    era: u64,
    /// By member: the last replicated entry that the member has acknowledged to a leader.
    #[serde(with = "crate::consensus::by_member")]
    held: [EntryId; Membership::MOST],
    #[serde(with = "crate::consensus::by_member")]
    generations: [Generation; Membership::MOST],
}

/// A replica that rejoins takes the next one for its seat. Whoever has an earlier one is out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Generation {
    number: u32,
    /// Two lives pick the same number if the first told too few. The later should prevail.
    unix_ms: u64,
}

impl Marks {
    pub fn claim(&mut self, member: Member, unix_ms: u64) {
        let number = self.generations[member.0].number.saturating_add(1);
        self.generations[member.0] = Generation { number, unix_ms };
    }

    /// Each holder of a member counts its generations afresh.
    pub fn forget_generation(&mut self, member: Member) {
        self.generations[member.0] = Generation::default();
    }

    pub fn generation_of(&self, member: Member) -> u32 {
        self.generations[member.0].number
    }

    pub fn with_generation_of(mut self, member: Member, other: &Self) -> Self {
        self.generations[member.0] = other.generations[member.0];
        self
    }

    pub fn has_generations_of(&self, other: &Self) -> bool {
        self.generations.iter().zip(&other.generations).all(|(own, other)| own >= other)
    }

    pub fn era(&self) -> u64 {
        self.era
    }

    pub fn has_accepted_a_loss(&self) -> bool {
        self.era > Term(self.era).era().0
    }

    pub fn of(&self, member: Member) -> EntryId {
        self.held[member.0]
    }

    /// The index of the member's mark.
    pub fn index_of(&self, member: Member) -> u64 {
        self.held[member.0].position.index
    }

    fn merge(&mut self, theirs: &Self) {
        for member in 0..Membership::MOST {
            self.generations[member] = self.generations[member].max(theirs.generations[member]);
            // By index, so that old disks which have begun a later term do not erase the evidence.
            if theirs.era == self.era
                && theirs.index_of(Member(member)) > self.index_of(Member(member))
            {
                self.held[member] = theirs.held[member];
            }
        }
    }
}

impl Replica {
    /// Only a leader knows who has what. A replicated entry never leaves a log, so it stays true.
    /// Until the group serves, its disks may all be from a backup, whose marks would accuse the newer ones.
    pub(crate) fn raise_marks(&mut self) {
        if !self.is_raft_leader() || !self.is_in_use {
            return;
        }
        for member in self.peers().chain([self.me]) {
            let log = self.raft.log();
            let held = if member == self.me { log.persisted() } else { self.raft.matched(member) };
            let index = held.min(log.committed());
            if index > self.marks.index_of(member)
                && let Some(entry_id) = self.raft.store().entry_id(index)
            {
                self.marks.held[member.0] = entry_id;
            }
        }
    }

    /// An operator has let this replica go on without what it has lost.
    pub(crate) fn void_marks(&mut self) {
        self.overrule_earlier_histories(self.present_era() + 1);
        self.marks.claim(self.me, self.unix_ms);
        self.log_generations();
    }

    /// This replica's history is the group's from now on, in an era of the marks that is at least this.
    pub(crate) fn overrule_earlier_histories(&mut self, least: u64) {
        self.begin_era(self.marks.era.saturating_add(1).max(least));
        self.history.era = self.marks.era;
    }

    /// The first term of the era in which it would stand.
    fn present_era(&self) -> u64 {
        self.group.store().map_or(0, |_| Term(self.raft.term().saturating_add(1)).era().0)
    }

    /// Whether it lacks the entry of a founder, and has no operator's leave to do without. See `refounding`.
    pub(crate) fn is_of_a_past_era(&self) -> bool {
        let era = self.present_era();
        self.raft.log().last_term() < era && self.history.era <= era
    }

    /// They count even if the link has been renewed since, and their message is dropped.
    pub(crate) fn note_marks(&mut self, theirs: &Marks) {
        if *theirs == self.marks {
            return;
        }
        if theirs.era > self.marks.era {
            self.begin_era(theirs.era);
        }
        let before = self.marks;
        self.marks.merge(theirs);
        if self.marks.generations != before.generations {
            self.log_generations();
        }
        let is_superseded = self.marks.generations[self.me.0] > before.generations[self.me.0];
        if is_superseded {
            self.begin_inquiry_again();
        }
        let held = &theirs.held[..if theirs.era == self.marks.era { self.links.len() } else { 0 }];
        if held.iter().any(|&mark| self.has_a_false_entry_at(mark)) {
            self.discard_log();
        } else if let Some(term) = held.iter().find_map(|it| self.history.replacing(it.position)) {
            self.handle_fork(term);
        } else if is_superseded && !self.standing.is_suspect() {
            probe!("a replica finds that another has taken its seat");
            self.doubt_disk("another machine or disk has taken this replica's place");
        } else if self.has_gone_on_without_its_mark() {
            self.discard_log();
        } else if self.standing.is_lost() {
            // It knows already.
        } else if self.is_below_mark() {
            probe!("a disk is behind its mark");
            self.doubt_disk("the others have seen this replica go further than its disk does");
        } else if self.raft.role() != StateRole::Follower && self.lacks_a_marked_entry() {
            self.raft.step_down();
        }
    }

    /// Whether the sender, as the leader of that term, has been seen to go further than it now knows.
    /// Its message has been overtaken, or else it has gone back and is about to find out.
    pub(crate) fn has_gone_back(&self, leader: Member, term: u64, theirs: &Marks) -> bool {
        let mark = self.marks.held[leader.0].position;
        theirs.era == self.marks.era && mark.term == term && theirs.index_of(leader) < mark.index
    }

    /// Whether the sender's log ends in a later term than its mark, and no further on. It has then gone on
    /// from an old disk, and nothing that it has done or heard since belongs to this history.
    pub(crate) fn has_forked(&self, from: Member, last: EntryId, theirs: &Marks) -> bool {
        let (last, mark) = (last.position, self.marks.held[from.0].position);
        theirs.era <= self.marks.era && last.term > mark.term && last.index <= mark.index
    }

    /// The same of this replica, in a term of which it has applied nothing.
    fn has_gone_on_without_its_mark(&self) -> bool {
        let last = self.raft.store().entry_id(self.raft.store().end().index);
        last.is_some_and(|it| {
            self.has_forked(self.me, it, &self.marks)
                && !self.history.has_served_in(it.position.term)
        })
    }

    pub(crate) fn is_below_mark(&self) -> bool {
        let mark = self.marks.held[self.me.0];
        self.synced_position().index < mark.position.index || self.lacks(mark)
    }

    /// Only old disks could elect such a replica. A founder's entry counts as marked.
    pub(crate) fn lacks_a_marked_entry(&self) -> bool {
        self.marks.held[..self.links.len()].iter().any(|&mark| self.lacks(mark))
            || self.is_of_a_past_era()
    }

    /// By member. For an answer that counts towards a majority, and does not travel in an envelope.
    pub fn seen(&self) -> Vec<Seen> {
        let of = |(member, link): (usize, &Link)| {
            let (index, life, tick) = match Member(member) == self.me {
                true => (self.last_index(), link.my_incarnation(), self.ticks),
                false => {
                    (self.marks.index_of(Member(member)), link.their_incarnation(), link.their_tick)
                }
            };
            Seen {
                tenure: self.tenures.of(Member(member)),
                generation: self.marks.generation_of(Member(member)),
                index,
                life: life as u16,
                tick,
            }
        };
        self.links.iter().enumerate().map(of).collect()
    }

    /// The owner's word, on a leader, that it has held the log against the other groups, and serves.
    pub fn note_in_use(&mut self) {
        if !std::mem::replace(&mut self.is_in_use, true) {
            self.history.note_in_use();
            self.log_durable_state();
        }
    }

    /// Whether the group has served since this machine booted, or has a member that never rebooted.
    /// Until then all of its disks may be from one backup, which only other groups can tell.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    /// An operator's word that the group may come into use without hearing from every other group. Each
    /// message passes it on, so it outlasts this leader. It is not logged, so it does not outlast the boot.
    pub fn excuse(&mut self) {
        self.is_excused = true;
        self.keep_set_aside();
        self.introduce();
    }

    pub fn is_excused(&self) -> bool {
        self.is_excused
    }

    /// An entry that has been cut from the log is taken to be the right one.
    fn lacks(&self, mark: EntryId) -> bool {
        let found = self.raft.log().term(mark.position.index);
        self.last_index() < mark.position.index
            || found.is_ok_and(|term| term != 0 && term != mark.position.term)
            || self.differs_from(mark)
    }

    fn begin_era(&mut self, era: u64) {
        (self.marks.era, self.marks.held) = (era, Default::default());
        self.history.is_forked = false;
    }
}
