//! The second phase: once the outcome has come back from the log, tell the shards to finish, and have the client told.

use ledgerline_model::{GroupId, Outcome, Rejection, Timestamp, claim::Run};
use ledgerline_protocol::{
    ContentDigest, Decision, Finish, Response, Risk, TxnKey, Unavailable, work,
};

use super::{Asker, Context, DecisionLeader, attempt::Attempt};
use crate::decision::outcomes::{ANY_APP, Decided};
use crate::shared::{Shared, budget::cost};

impl DecisionLeader {
    /// The outcome has come back from the log, or else the id expired on its way there.
    pub fn handle_decided(&mut self, txn: TxnKey, decided: Option<Decided>, cx: &mut Context) {
        let pending = self.pending.remove(&txn).expect("this leader proposed it");
        self.foresee_finishing(pending.sequence);
        self.load.note_decided(pending.charge, cx.now);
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
        if let (Some(expired), None) = (&attempt, committed_at) {
            // It was to commit, but its id expired first.
            self.load.give_back_room_in_feeds(&expired.plan.branches);
        }
        let claimed = attempt.as_ref().and_then(Attempt::claimed);
        // The chronicle never hears of an id that is cancelled in bulk.
        let is_in_bulk = self.answer_in_bulk(txn, decided, cx);
        let blamed = if is_in_bulk { None } else { self.chronicle.note_decided(txn, outcome, cx) };
        for Asker { caller, digest } in pending.askers {
            let response = cx.shared.with_blame(response(decided, claimed, digest), blamed);
            self.telling.tell(caller, response, cx);
        }
        match outcome {
            Some(Outcome::Committed(_)) => cx.stats.committed += 1,
            Some(Outcome::Aborted { .. }) if txn.app == ANY_APP => {}
            Some(Outcome::Aborted { reason, .. }) => {
                *cx.stats.aborted.entry(reason).or_default() += 1
            }
            None => {}
        }
        let proposed = pending.proposed.expect("it was proposed");
        self.wait_timer.note_decided(proposed, cx);
        cx.stats.decide.record(cx.now - proposed);
        cx.stats.total.record(cx.now - pending.arrived);
    }

    pub(super) fn end_attempt(
        &mut self,
        sequence: u64,
        committed_at: Option<Timestamp>,
        cx: &mut Context,
    ) -> Option<Attempt> {
        self.attempts.get(sequence)?;
        self.tell_shards(sequence, committed_at, cx);
        self.attempts.remove(sequence)
    }

    /// Tells every shard that may hold something. An abort need not wait for the log: this leader
    /// will not commit the attempt, and no other can.
    pub(super) fn tell_shards(
        &mut self,
        sequence: u64,
        committed_at: Option<Timestamp>,
        cx: &mut Context,
    ) {
        let attempt = &self.attempts[sequence];
        let timed = committed_at.is_none()
            && attempt.branches_that_may_hold_keys().next().is_some()
            && self.undo_timer.picks(sequence, cx.now);
        let (id, floor) = (self.attempt_id(sequence), self.attempts.floor());
        let finishes = attempt.branches_that_may_hold_keys().map(|branch| {
            // A commit has just been applied, so it is the last in its feeds.
            let place = cx.state.feeds.of(branch.shard).end;
            let decision =
                committed_at.map_or(Decision::Abort, |at| Decision::Commit { at, place });
            let is_urgent = decision == Decision::Abort && branch.risk >= Risk::Stale;
            (branch.shard, Finish { attempt: id, floor, decision, timed, is_urgent })
        });
        match committed_at {
            Some(_) => send(finishes, cx.shared),
            None => self.aborts.push(sequence, finishes.collect()),
        }
    }

    /// Forgets a transaction that has no attempt under way. It gets no outcome, so the client may send it again.
    pub(super) fn turn_away(&mut self, txn: TxnKey, cause: Unavailable, cx: &mut Context) {
        let pending = self.pending.remove(&txn).expect("it was taken on");
        self.load.note_turned_away(pending.charge, cx);
        self.note_turned_away(txn, cause, cx);
        for Asker { caller, .. } in pending.askers {
            cx.shared.respond(caller, Response::Unavailable(cause));
        }
    }
}

pub(super) fn send(finishes: impl IntoIterator<Item = (GroupId, Finish)>, shared: &mut Shared) {
    for (shard, finish) in finishes {
        if let Some(leader) = shared.directory.leader_of(shard) {
            work::charge(cost::MESSAGE);
            shared.waves.hold_finish(leader.node, finish);
        }
    }
}

/// What to tell somebody who `sent` that content under the id.
pub fn response(
    decided: Option<Decided>,
    claimed: Option<&Run>,
    sent: Option<ContentDigest>,
) -> Response {
    match (decided, sent) {
        (None, _) => Response::Rejected(Rejection::IdExpired),
        (Some(decided), _) if decided.is_undone() => Response::Unrestored,
        (Some(Decided { digest: Some(logged), .. }), Some(sent)) if logged != sent => {
            Response::Rejected(Rejection::IdReused)
        }
        (Some(Decided { is_outdated: true, .. }), Some(_)) => {
            Response::Rejected(Rejection::SnapshotExpired)
        }
        (Some(decided), _) => match (decided.outcome, claimed) {
            (Outcome::Committed(at), Some(run)) => Response::Claimed(at, run.clone()),
            (outcome, _) => Response::Decided(outcome),
        },
    }
}
