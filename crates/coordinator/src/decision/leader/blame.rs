//! Which reason an interactive transaction is given, when its shards each see only a part of it.
//!
//! An operation is blamed only if it failed while all the reads were good. A shard that votes keeps
//! its reads good from then on. If nobody had written their keys since the snapshot, they were good
//! before too, and so whenever another shard refused. That is the usual case, and costs nothing.
//!
//! But a read may be good *again*. And of two shards that refuse, neither keeps its reads. Then the
//! transaction has another attempt, in which a branch that fails holds its keys like one that votes.
//! Once all have replied, everything that they said is true at once.
//!
//! Once an operation has failed, the branches that have yet to go are wanted only for their reads. Readers
//! share a key, so a crowd that is doomed to fail does not take its turns at a busy one.

use ledgerline_model::{Reason, Text};
use ledgerline_protocol::{CommitPlan, Vote};

#[derive(Default)]
pub struct Blame {
    /// Its branch counts as having voted until the others have replied.
    failure: Option<(Reason, Option<u16>)>,
    /// Some reads are not known to have been good at the time of that failure.
    is_doubtful: bool,
    holds_failures: bool,
    /// Those of the votes so far.
    currencies: Vec<(u16, Text)>,
}

/// By default a stale read goes before a failed operation. `conditions_first` reverses that.
pub fn may_be_outranked(reason: Reason, plan: &CommitPlan) -> bool {
    match plan.conditions_first {
        true => reason == Reason::Conflict,
        false => plan.snapshot.is_some() && !reason.is_transient(),
    }
}

/// Of a reason that has not been outranked.
pub fn implies_good_reads(reason: Reason, plan: &CommitPlan) -> bool {
    !plan.conditions_first && reason != Reason::TooLarge
}

impl Blame {
    pub fn next_attempt(&self) -> Self {
        Self { holds_failures: self.holds_failures, ..Self::default() }
    }

    pub fn note_vote(&mut self, vote: &Vote) {
        self.currencies.extend_from_slice(&vote.currencies);
        self.is_doubtful |= vote.has_rewritten_reads;
    }

    pub fn note_failure(&mut self, reason: Reason, op: Option<u16>) {
        self.is_doubtful |= self.failure.is_some();
        // A branch that is too large may have left reads unchecked, and then no operation can be
        // blamed for what it found.
        if self.failure.is_none() || reason == Reason::TooLarge {
            self.failure = Some((reason, op));
        }
    }

    /// Once every shard has replied. If all have voted, a transfer's two legs must have one currency.
    pub fn failure(&mut self) -> Option<(Reason, Option<u16>)> {
        self.currencies.sort_unstable();
        let mixed = self.currencies.chunk_by(PartialEq::eq).find(|legs| legs.len() != 2);
        self.failure.or(mixed.map(|legs| (Reason::WrongCurrency, Some(legs[0].0))))
    }

    /// Whether the failure and all the reads were true together, unless a shard has been fenced.
    pub fn is_at_one_instant(&self) -> bool {
        self.holds_failures || !self.is_doubtful
    }

    /// Whether the attempt cannot commit, and only a stale read could still change its reason.
    pub fn needs_only_reads(&self, plan: &CommitPlan) -> bool {
        self.failure.is_some() && !plan.conditions_first
    }

    pub fn holds_failures(&self) -> bool {
        self.holds_failures
    }

    pub fn hold_failures(&mut self) {
        self.holds_failures = true;
    }
}
