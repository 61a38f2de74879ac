//! An id's way to its one outcome: it is taken on, its outcome is proposed, and that comes back from the log.
//!
//! Between the first two, it is started once there is room, and `attempt` prepares its branches and counts the votes.

use std::time::Duration;

use ledgerline_model::{Outcome, Reason, Rejection};
use ledgerline_protocol::{
    Branch, CommitPlan, ContentDigest, Moment, Response, TxnKey, Unavailable, work,
};
use ledgerline_storage::Packing;
use smallvec::SmallVec;

use super::{Asker, Context, DecisionLeader, Pending, attempt::Attempt, load::shed};
use crate::Caller;
use crate::decision::feeds;
use crate::decision::outcomes::{ANY_APP, Decided, Record};
use crate::shared::{budget::cost, cores::Cores, dates};

/// Requests that may wait for one transaction. Beyond that, the oldest is left to ask again.
const ASKERS: usize = 16;
pub const CANCELLED: Outcome = Outcome::Aborted { reason: Reason::Cancelled, op: None };

impl DecisionLeader {
    pub(super) fn commit(
        &mut self,
        caller: Caller,
        plan: CommitPlan,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Response> {
        let asker = Some(Asker { caller, digest: Some(plan.digest) });
        if self.join(plan.key, asker) {
            return Ok(());
        }
        let txn = plan.key;
        let bytes = self.queue_for_admission(plan, timeout, cx)?;
        self.take_on(txn, asker, bytes, cx.now);
        Ok(())
    }

    /// Begins the first attempt of a commit that has been admitted. A contended branch goes first, and alone.
    pub(super) fn start(&mut self, mut plan: CommitPlan, deadline: Moment, cx: &mut Context) {
        plan.replan(&cx.shared.topology);
        self.note_admitted(&plan, cx);
        let contended = self.contention.predict(&plan.branches, cx.now);
        // While it waits for a shard that is away, it should hold no keys in the others.
        let is_away = |branch: &Branch| self.admission.is_overdue(branch.shard, cx.now);
        let first = plan.branches.iter().position(is_away).or(contended);
        self.begin(Attempt::first(plan, first, deadline), cx);
    }

    pub(super) fn cancel(
        &mut self,
        caller: Option<Caller>,
        txn: TxnKey,
        cx: &mut Context,
    ) -> Result<(), Response> {
        let asker = caller.map(|caller| Asker { caller, digest: None });
        if !self.join(txn, asker) {
            if cx.shared.dates.is_from_the_future(txn.id) {
                return Err(dates::from_the_future());
            } else if !self.has_room_to_cancel(cx.shared.tuning.transactions) {
                return Err(shed(Unavailable::Overloaded, cx));
            }
            self.take_on(txn, asker, 0, cx.now);
        }
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        if pending.proposed.is_none() {
            pending.is_cancelled = true;
            pending.is_outdated = cx.state.may_have_lost(txn.id);
            let sequence = pending.sequence;
            self.end_attempt(sequence, None, cx);
            self.propose(txn, None, CANCELLED, cx);
        }
        Ok(())
    }

    /// Has the asker wait for the id's outcome, and returns true, if the id has been taken on.
    fn join(&mut self, txn: TxnKey, asker: Option<Asker>) -> bool {
        let Some(Pending { askers, .. }) = self.pending.get_mut(&txn) else { return false };
        if let Some(asker) = asker.filter(|it| !askers.contains(it)) {
            askers.drain(..askers.len().saturating_sub(ASKERS - 1));
            askers.push(asker);
        }
        true
    }

    fn take_on(&mut self, txn: TxnKey, asker: Option<Asker>, bytes: usize, now: Moment) {
        let came_to_be_cancelled = asker.is_none_or(|it| it.digest.is_none());
        self.cancelling += usize::from(came_to_be_cancelled);
        self.pending_bytes += bytes;
        self.apps.insert(txn.app);
        let pending = Pending {
            askers: asker.into_iter().collect(),
            bytes,
            arrived: now,
            first_sequence: 0,
            sequence: 0,
            is_outdated: false,
            is_parked: false,
            came_to_be_cancelled,
            is_cancelled: false,
            proposed: None,
        };
        self.pending.insert(txn, pending);
    }

    pub(super) fn propose(
        &mut self,
        txn: TxnKey,
        digest: Option<ContentDigest>,
        outcome: Outcome,
        cx: &Context,
    ) {
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        assert!(pending.proposed.replace(cx.now).is_none(), "one outcome for each id");
        // Only an attempt that commits is still here.
        let Pending { sequence, is_outdated, .. } = *pending;
        let branches = self.attempts.get(sequence).into_iter().flat_map(|it| it.voted_branches());
        let branches = branches.map(|(it, writes)| (it.shard, it.body[..].into(), writes));
        let branches: SmallVec<_> = branches.collect();
        // To apply it, the leader also tells each shard and the client.
        let to_apply = cost::STEP + (1 + branches.len() as u64) * cost::MESSAGE;
        let decided = Decided { outcome, digest, is_outdated };
        self.proposals.push(&Record::Decide { txn, decided, sequence, branches }, to_apply);
        work::charge(cost::STEP);
    }

    pub(super) fn propose_entry(&mut self, cx: &mut Context) {
        self.proposals.note_intake(cx.shared.budget.intake());
        if !self.proposals.is_empty()
            && cx.replica.can_propose()
            && (self.proposals.has_backlog()
                || cx.shared.waves.grant_entry(&mut self.last_entry, cx.now))
            && let Some(entry) = self.proposals.pop()
        {
            work::charge(entry.len() as u64);
            match cx.shared.cores {
                Cores::Spare => cx.replica.propose_soon(entry),
                Cores::Scarce => cx.replica.propose(entry),
                Cores::Contested => cx.replica.propose_with(entry, Packing::Quick),
            }
        }
    }

    /// The outcome has come back from the log, or else the id expired on its way there.
    pub fn handle_decided(&mut self, txn: TxnKey, decided: Option<Decided>, cx: &mut Context) {
        let pending = self.pending.remove(&txn).expect("this leader proposed it");
        self.pending_bytes -= pending.bytes;
        self.cancelling -= usize::from(pending.came_to_be_cancelled);
        self.parked -= usize::from(pending.is_parked);
        self.admission.decided(pending.first_sequence, cx.now);
        let outcome = decided.map(|decided| decided.outcome);
        let committed_at = match outcome {
            Some(Outcome::Committed(at)) => Some(at),
            _ => None,
        };
        assert!(
            committed_at.is_none_or(|at| at == cx.state.newest),
            "the log is sorted by timestamp"
        );
        let attempt = self.end_attempt(pending.sequence, committed_at, cx);
        if let (Some(expired), None) = (attempt, committed_at) {
            // It was to commit, and had taken room in the feeds.
            for Branch { shard, body, .. } in &*expired.plan.branches {
                self.room.give_back(*shard, feeds::size(body));
            }
        }
        for Asker { caller, digest } in pending.askers {
            cx.shared.respond(caller, response(decided, digest));
        }
        match outcome {
            Some(Outcome::Committed(_)) => cx.stats.committed += 1,
            Some(Outcome::Aborted { .. }) if txn.app == ANY_APP => {}
            Some(Outcome::Aborted { reason, .. }) => {
                *cx.stats.aborted.entry(reason).or_default() += 1
            }
            None => {}
        }
        cx.stats.decide.record(cx.now - pending.proposed.expect("it was proposed"));
        cx.stats.total.record(cx.now - pending.arrived);
    }
}

pub fn response(decided: Option<Decided>, sent: Option<ContentDigest>) -> Response {
    match (decided, sent) {
        (None, _) => Response::Rejected(Rejection::IdExpired),
        (Some(decided), _) if decided.is_undone() => Response::Unrestored,
        (Some(Decided { digest: Some(logged), .. }), Some(sent)) if logged != sent => {
            Response::Rejected(Rejection::IdReused)
        }
        (Some(Decided { is_outdated: true, .. }), Some(_)) => {
            Response::Rejected(Rejection::SnapshotExpired)
        }
        (Some(decided), _) => Response::Decided(decided.outcome),
    }
}
