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
use serde::{Deserialize, Serialize};

use crate::basics::{EntryId, Member};

/// A member that rejoined more often than this in one era would risk only a false alarm in the next.
const GENERATIONS_PER_ERA: u64 = 10_000;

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
    /// A founder's guest has asked too few to know of all its seat's generations. But those are from before
    /// the `era` to which it is invited, so each era has numbers of its own, as it has terms.
    pub fn claim(&mut self, member: Member, era: Term, unix_ms: u64) {
        let least = u32::try_from(era.0 / Term::PER_ERA * GENERATIONS_PER_ERA).unwrap_or(0);
        let number = self.generations[member.0].number.saturating_add(1).max(least);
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

    pub fn only_generations(&self) -> Self {
        Self { generations: self.generations, ..Self::default() }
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

    /// The marks of a group of this size.
    pub fn held(&self, size: usize) -> &[EntryId] {
        &self.held[..size]
    }

    pub fn raise(&mut self, member: Member, mark: EntryId) {
        self.held[member.0] = mark;
    }

    pub fn begin_era(&mut self, era: u64) {
        (self.era, self.held) = (era, Default::default());
    }

    /// Whether the member has a later generation here than there.
    pub fn supersedes(&self, other: &Self, member: Member) -> bool {
        self.generations[member.0] > other.generations[member.0]
    }

    pub fn merge(&mut self, theirs: &Self) {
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
