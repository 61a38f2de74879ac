//! The owner's part in refounding a shard: it holds the log against the feeds. The rules are in `guard::refounding`.

use ledgerline_model::Term;

use super::Replica;
use crate::guard::Evidence;

/// A replica's part in refounding, for the length of one call.
pub struct Refounder<'a>(pub(crate) &'a mut Replica);

impl Refounder<'_> {
    /// Names this replica's try at being the founder. Its log does not change while the name lasts.
    pub fn bid(&self) -> Option<u64> {
        self.0.guard.bid()
    }

    /// Whether this replica or a guest could not vote for its log in an ordinary election.
    pub fn has_suspects(&self) -> bool {
        self.0.guard.has_suspects(&self.0.view())
    }

    /// Whether what it has applied must meet the feeds, without the rest of its log.
    pub fn relies_on_a_first_copy(&self) -> bool {
        self.0.guard.relies_on_a_first_copy(&self.0.view())
    }

    /// Whether the furthest log among those that report has all that was replicated, unless a disk is old unawares.
    pub fn has_met_every_quorum(&self) -> bool {
        self.0.guard.has_met_every_quorum(&self.0.view())
    }

    /// Whether this replica is sound, every other reports that it has lost data, and none is known to have had more.
    pub fn has_the_only_log(&self) -> bool {
        self.0.guard.has_the_only_log(&self.0.view())
    }

    /// The log seems to meet the feeds. Returns the era that they are to log, which is later than `fence`.
    pub fn pick_era(&mut self, fence: Term, follows_a_power_cut: bool) -> Option<Term> {
        let has_picked = self.0.accepts(Evidence::FeedsSeemMet { fence, follows_a_power_cut });
        self.0.guard.era_to_fence().filter(|_| has_picked)
    }

    /// Every decision group has logged the era at this replica's request, and the log meets every feed.
    pub fn note_proof(&mut self) {
        self.0.observe(Evidence::Fenced);
    }

    pub fn give_up(&mut self) {
        self.0.observe(Evidence::BidFailed);
    }
}
