//! One round of a rejoining replica's questions: what each answer is worth, and when there are enough. The rules are in [`super`].

use std::mem;

use ledgerline_model::{Membership, Quorums};
use serde::{Deserialize, Serialize};

use crate::basics::{Member, Position};
use crate::guard::limit::Limit;

/// Half a second, for which an even group waits for its last member too. That one could expose even half of the disks.
pub(super) const PATIENCE_TICKS: u64 = 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub(super) term: u64,
    /// Of its synced log. An entry that is not synced may vanish, and leave a floor that nobody can reach.
    pub(super) end: Position,
    pub(super) floor: Position,
    pub(super) worth: Worth,
    /// Its table and its log together have all of that.
    pub(super) is_whole: bool,
    /// Beyond this index it may have only a piece of something. That travels beside the answer.
    #[serde(skip)]
    pub(super) parcels_after: Option<u64>,
    /// So does this.
    #[serde(skip)]
    pub(super) limit: Option<Limit>,
}

impl Answer {
    pub fn under(self, limit: Limit) -> Self {
        Self { limit: Some(limit), ..self }
    }

    pub fn amid_parcels_after(self, index: u64) -> Self {
        Self { parcels_after: Some(index), ..self }
    }

    fn has_a_whole_copy_of(&self, floor: Position) -> bool {
        self.is_whole && self.end >= floor && self.parcels_after.is_none_or(|it| it >= floor.index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Worth {
    /// Its own machine knows that the disk is empty, damaged or old.
    Lost,
    /// The disk looks whole, but the others have proved it old.
    Exposed,
    /// It is suspect itself.
    Unverified,
    /// Its floor is verified, but not its disk.
    Floor,
    /// The same, from a newcomer. Its log says nothing of what its predecessor had acknowledged.
    NewcomersFloor,
    Sound,
}

/// The questions put to the others, and what they have said.
#[derive(Default)]
pub(super) struct RejoinRound {
    pub(super) nonce: u64,
    /// By member: this round's answer, and the incarnation that gave it.
    pub(super) answers: [Option<(Answer, u64)>; Membership::MOST],
    /// By member: the same, from before this round.
    pub(super) earlier: [Option<(Answer, u64)>; Membership::MOST],
    /// By member: the same, from before the asker's generation, if that does not count as an earlier round.
    pub(super) first: [Option<(Answer, u64)>; Membership::MOST],
    pub(super) has_claimed: bool,
    pub(super) is_vouched_for: bool,
    pub(super) takes_only_verified: bool,
    /// The asker's disk has been in use, and is not known to have lost anything.
    pub(super) counts_its_own_disk: bool,
    /// The asker has rejoined, and asks only whether its floor may be lower.
    pub(super) has_rejoined: bool,
    /// The asker's own.
    pub(super) limit: Option<Limit>,
    /// Since the last member to have answered did so for the first time.
    pub(super) age_ticks: u64,
    /// The highest heard, in any of a suspect's rounds, or else in this round.
    pub(super) term: u64,
    pub(super) floor: Position,
    /// The lowest floor that a legatee could have taken so far.
    pub(super) least_floor: Option<Position>,
}

impl RejoinRound {
    pub(super) fn new(rng: &mut fastrand::Rng) -> Box<Self> {
        Box::new(Self { nonce: rng.u64(..), ..Self::default() })
    }

    pub(super) fn hear_of_term(&mut self, term: u64) {
        self.term = self.term.max(term);
    }

    pub(super) fn next_round(&mut self, rng: &mut fastrand::Rng) {
        self.nonce = rng.u64(..);
        for (earlier, answer) in self.earlier.iter_mut().zip(mem::take(&mut self.answers)) {
            *earlier = answer.or(*earlier);
        }
    }

    pub(super) fn latest(&self, peer: Member) -> Option<Answer> {
        Some(self.answers[peer.0].or(self.earlier[peer.0]).or(self.first[peer.0])?.0)
    }

    /// With `twice`, only of those members that have answered before in the same life.
    fn counted(&self, twice: bool) -> impl Iterator<Item = Answer> + Clone {
        self.answers.iter().zip(&self.earlier).filter_map(move |(answer, earlier)| {
            let (answer, life) = (*answer)?;
            (!twice || earlier.is_some_and(|it| it.1 == life)).then_some(answer)
        })
    }

    pub(super) fn worths(&self, twice: bool) -> impl Iterator<Item = Worth> + Clone {
        self.counted(twice).map(|it| it.worth)
    }

    /// The first rule of `limit`.
    fn outnumbers_old_disks(&self, twice: bool, verified: Worth, quorums: Quorums) -> bool {
        let Some(own) = self.limit else { return false };
        let counts = |it: &Answer| it.worth >= verified || it.limit.is_some_and(|it| it.is_intact);
        let count = self.counted(twice).filter(counts).count() + usize::from(own.is_intact);
        count >= quorums.needed_despite(own.old_disks.into()) && self.age_ticks >= PATIENCE_TICKS
    }

    pub(super) fn suffices(
        &self,
        twice: bool,
        verified: Worth,
        is_lost: bool,
        members: usize,
    ) -> bool {
        let worths = self.worths(twice);
        let bad = worths.clone().filter(|&it| it <= Worth::Exposed).count() + usize::from(is_lost);
        let at_least = |worth| worths.clone().filter(|&it| it >= worth).count();
        let quorums = Quorums::of(members);
        let spared =
            usize::from(quorums.survives_a_resumption() && self.age_ticks >= PATIENCE_TICKS);
        let know_every_commit = quorums.meets_every_quorum(at_least(verified));
        let whole = at_least(Worth::Exposed) + usize::from(self.counts_its_own_disk);
        let are_few_bad = !quorums.meets_every_quorum(bad) && quorums.meets_every_quorum(whole);
        quorums.admits_a_holder(at_least(verified))
            || self.has_rejoined && know_every_commit
            || !self.takes_only_verified && self.outnumbers_old_disks(twice, verified, quorums)
            || !self.takes_only_verified
                && at_least(Worth::Lost) + spared >= members - 1
                && (are_few_bad || know_every_commit)
    }

    /// For a round that has enough answers: a floor that a majority has on whole disks, if there is one yet.
    /// The round stays open meanwhile. Each member's latest answer counts, as if its others had been lost.
    pub(super) fn floor_that_a_majority_has(&mut self, members: usize) -> Option<Position> {
        let answers = self.answers.iter().flatten().map(|(answer, _)| answer);
        let reach = answers.clone().map(|it| it.end.max(it.floor)).max()?;
        let floor = *self.least_floor.insert(self.least_floor.map_or(reach, |it| it.min(reach)));
        let holders =
            answers.filter(|it| it.worth >= Worth::Floor && it.has_a_whole_copy_of(floor));
        Quorums::of(members).replicates(holders.count()).then_some(floor)
    }
}
