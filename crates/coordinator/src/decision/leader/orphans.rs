//! Commits that an earlier leader had begun when it died, and that nobody has sent again. Their shards name them,
//! and each gets a logged abort, so that a caller who only looks its id up finds an outcome.
//!
//! That is as safe as a cancellation: the id has no outcome in the log, and no attempt under way. But it is done on
//! a store's word, so it is limited to ids that an earlier leader could have had, and to as many as it could have had.

use ledgerline_model::{Outcome, Reason};
use ledgerline_protocol::{TxnKey, probe, work};

use super::{Context, DecisionLeader};
use crate::Shared;
use crate::decision::outcomes::ANY_APP;
use crate::shared::budget::cost;

/// An id may be dated so far ahead of this node's date. Guessed.
const SLACK_MS: u64 = 1_000;

pub struct Orphans {
    /// Of any id that an earlier leader can have begun.
    latest_ms: u64,
    left: usize,
}

impl Orphans {
    pub fn new(shared: &Shared) -> Self {
        let date_ms = shared.dates.believed_ms().unwrap_or(shared.clock.unix_ms);
        Self { latest_ms: date_ms.saturating_add(SLACK_MS), left: shared.tuning.transactions }
    }
}

impl DecisionLeader {
    pub fn abort_orphan(&mut self, txn: TxnKey, cx: &mut Context) {
        work::charge(cost::STEP);
        let is_plausible = txn.id.unix_ms() <= self.orphans.latest_ms
            && txn.app != ANY_APP
            && self.orphans.left > 0;
        if is_plausible
            && self.is_untouched(txn, cx)
            && let Ok(charge) = self.load.admit_cancellation(cx)
        {
            probe!("an id that an earlier leader left is aborted");
            self.orphans.left -= 1;
            self.take_on(txn, None, charge, cx.now);
            self.propose(txn, None, Outcome::Aborted { reason: Reason::Unavailable, op: None }, cx);
        }
    }
}
