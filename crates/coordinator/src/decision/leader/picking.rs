//! An attempt with a [claim](ledgerline_model::claim) begins with a *pick*: the claim's branch goes first and alone, and
//! its shard suggests seats. The attempt is bound to those, and goes on as any other.
//!
//! A suggestion is believed no further than that. The bound puts have conditions, and if one fails, the next attempt picks
//! again. `none_left` is a refusal like any other, and so is fenced and pledged.
//!
//! The seats are marked until their branch is voted on. If another must go before it, and that one's shard is silent or its
//! queue stands still, the attempt *yields* the seats. It can then only be refused, or begin again once that branch has its vote.

use std::sync::Arc;

use ledgerline_model::claim::Run;
use ledgerline_model::{GroupId, Reason, Term, Topology};
use ledgerline_protocol::{AttemptId, Branch, CommitPlan, Decision, Finish, Reply, probe, work};

use super::{Context, DecisionLeader, attempt::Awaited, finish};
use crate::shared::budget::cost;

pub struct Claiming {
    /// The branches that each attempt begins with.
    unbound: Arc<[Branch]>,
    /// Which of them has the claim.
    at: usize,
    /// What this attempt is bound to.
    run: Option<Run>,
    /// The shard and the term of the leader that suggested it. One that was deposed may have missed better seats.
    pub picker: Option<(GroupId, Term)>,
    pub has_yielded: bool,
}

/// What the decision leader makes of a shard's word on a claim's branch.
pub enum Hearing {
    AsUsual,
    /// Nobody has asked for it.
    Ignore,
    PickAgain,
}

impl Claiming {
    /// `None` unless the plan has a claim that is not bound.
    pub fn of(plan: &CommitPlan) -> Option<Box<Self>> {
        let at = plan.unbound_branch()?;
        let unbound = plan.branches.clone();
        Some(Box::new(Self { unbound, at, run: None, picker: None, has_yielded: false }))
    }

    pub fn unbind(self, plan: &mut CommitPlan) {
        plan.branches = self.unbound;
    }

    /// The branch that must be answered before any other is sent.
    pub fn awaited_pick(&self) -> Option<usize> {
        self.run.is_none().then_some(self.at)
    }

    /// Whether that branch's shard keeps other picks away from this attempt's seats, until it is told to finish.
    pub fn has_a_mark(&self, at: usize) -> bool {
        self.run.is_some() && self.at == at && !self.has_yielded
    }

    pub fn run(&self) -> Option<&Run> {
        self.run.as_ref()
    }

    pub fn hear(&self, at: usize, reply: &Reply) -> Hearing {
        use Reason::{Busy, ConditionFailed, NoneLeft, TooLarge};
        match (reply, &self.run) {
            _ if at != self.at => Hearing::AsUsual,
            (Reply::Refused { reason: NoneLeft | Busy | TooLarge, .. } | Reply::Blocked, _) => {
                Hearing::AsUsual
            }
            (_, None) => Hearing::Ignore,
            (Reply::Refused { reason: ConditionFailed, op: Some(0) }, _) => Hearing::PickAgain,
            _ => Hearing::AsUsual,
        }
    }

    /// Returns whether the plan is now bound to the seats from `first` on.
    fn bind(&mut self, at: usize, first: &str, plan: &mut CommitPlan, topology: &Topology) -> bool {
        // An outdated plan is about to be begun again, with other shards.
        if self.awaited_pick() != Some(at) || plan.is_outdated(topology) {
            return false;
        }
        self.run = plan.bind(topology, first);
        self.run.is_some()
    }
}

impl DecisionLeader {
    /// A suggestion that is of no use counts as lost, so the pick is sent again or given up.
    pub(super) fn handle_pick(
        &mut self,
        id: AttemptId,
        shard: GroupId,
        first: &str,
        cx: &mut Context,
    ) {
        work::charge(cost::VISIT);
        let floor = self.attempts.floor();
        let Some(attempt) = self.attempts.get_mut(id.sequence) else { return };
        let (Some(Awaited { at, term }), Some(claiming)) =
            (attempt.awaited_from(shard), &mut attempt.claiming)
        else {
            return;
        };
        if claiming.bind(at, first, &mut attempt.plan, &cx.shared.topology) {
            probe!("a claim is bound");
            work::charge(cost::BINDING);
            claiming.picker = Some((shard, term));
            attempt.note_bound(at);
            attempt.send_prepares((id, floor), false, &mut self.load, cx);
            let awaited =
                attempt.branch_ahead_of_a_mark().map(|it| attempt.plan.branches[it].shard);
            if awaited.is_some_and(|it| self.load.is_silent(it, cx.now)) {
                self.yield_seats(id.sequence, cx);
            }
            self.parcel(id.sequence, cx);
        }
    }

    /// Their shard has voted for nothing, so this need not wait as an [abort](super::aborts) does.
    pub(super) fn yield_seats(&mut self, sequence: u64, cx: &mut Context) {
        let (attempt, floor) = (self.attempt_id(sequence), self.attempts.floor());
        let claiming = self.attempts.get_mut(sequence).and_then(|it| it.claiming.as_mut());
        let Some(Claiming { picker: Some((shard, _)), has_yielded, .. }) =
            claiming.map(Box::as_mut)
        else {
            return;
        };
        probe!("a claim yields its seats while another branch waits");
        *has_yielded = true;
        let (decision, timed, is_urgent) = (Decision::Abort, false, true);
        finish::send([(*shard, Finish { attempt, floor, decision, timed, is_urgent })], cx.shared);
    }
}
