//! The first phase: start an attempt, send its branches to their shards, and count the votes. `decide` goes on from
//! the last vote, or from a refusal.

use std::time::Duration;

use ledgerline_model::{GroupId, Reason};
use ledgerline_protocol::timing::RESEND_AFTER;
use ledgerline_protocol::{AttemptId, Branch, CommitPlan, Moment, Reply, probe, work};

use super::attempt::{Attempt, Awaited};
use super::{Context, DecisionLeader, Pending, picking::Hearing};
use crate::shared::budget::cost;

impl DecisionLeader {
    /// Starts the commits that `requests` has queued. Unless something is overloaded, that is all of them.
    pub(super) fn start_commits(&mut self, cx: &mut Context) {
        let slice = self.load.begin_dequeuing(&mut self.proposals, cx);
        while let Some((plan, deadline)) = self.load.dequeue(slice, cx) {
            let is_waiting = |it: &Pending| it.sequence == 0 && it.proposed.is_none();
            if !self.pending.get(&plan.key).is_some_and(is_waiting) {
                probe!("a transaction is cancelled before it is admitted");
                continue;
            }
            match deadline {
                Ok(deadline) => self.start(plan, deadline, cx),
                // No shard has heard of it, so it can be forgotten without an outcome.
                Err(overload) => self.turn_away(plan.key, overload, cx),
            }
        }
        self.load.end_dequeuing(cx);
    }

    /// Begins a commit's first attempt. A branch whose shard is away, or else a contended one, goes first and alone.
    fn start(&mut self, mut plan: CommitPlan, deadline: Moment, cx: &mut Context) {
        // A shard may have been split since the commit was divided into branches.
        plan.replan(&cx.shared.topology);
        let pending = self.pending.get_mut(&plan.key).expect("it was taken on");
        self.load.note_started(&mut pending.charge, self.attempts.next_number(), &plan, cx);
        let contended = self.contention.predict(&plan.branches, cx.now);
        // While it waits for a shard that is away, it should hold no keys in the others.
        let is_away = |branch: &Branch| self.load.is_overdue(branch.shard, cx.now);
        let first = plan.branches.iter().position(is_away).or(contended);
        self.begin(Attempt::first(plan, first, deadline), cx);
    }

    /// Numbers the attempt, and sends its first prepare requests.
    pub(super) fn begin(&mut self, mut attempt: Attempt, cx: &mut Context) {
        let sequence = self.attempts.next_number();
        attempt.reset(cx);
        work::charge(cost::STEP);
        // If it is still under way by then, its requests are sent again, or it is given up.
        self.timers.set(attempt.deadline.min(cx.now + RESEND_AFTER), sequence);
        let header = (self.attempt_id(sequence), self.attempts.floor());
        attempt.send_prepares(header, false, &mut self.load, cx);
        let pending = self.pending.get_mut(&attempt.plan.key).expect("it was taken on");
        if std::mem::replace(&mut pending.sequence, sequence) == 0 {
            self.wait_timer.note_started(pending.arrived);
        }
        self.attempts.push(attempt);
        self.parcel(sequence, cx);
    }

    pub fn handle_reply(&mut self, id: AttemptId, shard: GroupId, reply: Reply, cx: &mut Context) {
        if id.term != self.term {
            return;
        }
        if let Reply::Hindered(hindrance) = reply {
            return self.handle_hindrance(id.sequence, shard, *hindrance);
        }
        self.load.note_reply(id.sequence, shard, &reply, cx.now);
        match reply {
            // These two are not about a branch: a sign of life, and the receipt for an abort that is being timed.
            Reply::Probed => {}
            Reply::Freed => self.undo_timer.note_freed(id.sequence, cx.now, &mut cx.stats.undo),
            Reply::Queued => self.handle_queued(id.sequence, shard, cx.now),
            Reply::Standstill(lasted) => self.handle_standstill(id.sequence, shard, lasted, cx),
            Reply::Picked(first) => self.handle_pick(id, shard, &first, cx),
            _ => self.handle_vote(id, shard, reply, cx),
        }
    }

    /// The shard has said yes or no to its branch.
    fn handle_vote(&mut self, id: AttemptId, shard: GroupId, reply: Reply, cx: &mut Context) {
        work::charge(cost::VISIT);
        let (floor, sequence) = (self.attempts.floor(), id.sequence);
        let Some(attempt) = self.attempts.get_mut(sequence) else { return };
        let Some(Awaited { at, term }) = attempt.awaited_from(shard) else { return };
        attempt.report_contention(at, &reply, &mut self.contention);
        attempt.trail.note_reply(shard, cx.now);
        let waited = attempt.time_in_phase(cx.now);
        if self.load.wants_to_note_a_vote(waited) {
            let was_parked = self.pending[&attempt.plan.key].charge.has_waited_for_a_key();
            self.load.note_vote(
                &attempt.plan.branches[at],
                (!was_parked).then_some(waited),
                cx.now,
            );
        }
        if term < self.fences[shard] {
            probe!("a fenced leader replies");
            return self.restart_with_new_leader(sequence, shard, cx);
        }
        match attempt.claiming.as_ref().map(|it| it.hear(at, &reply)) {
            None | Some(Hearing::AsUsual) => {}
            Some(Hearing::Ignore) => return,
            Some(Hearing::PickAgain) => {
                probe!("a claim's seats are gone, and it picks again");
                return self.restart(sequence, cx);
            }
        }
        if let Reply::Voted(vote) = &reply {
            attempt.above = attempt.above.max(vote.above);
        }
        let is_pledged = reply.is_pledged();
        attempt.pledges.extend(cx.shared.timestamp_client.deposits.latest(shard, term));
        match attempt.note_reply(at, term, reply, cx) {
            Some(Reply::Refused { reason, op }) if is_pledged => {
                self.refuse(sequence, reason, op, cx)
            }
            Some(Reply::Refused { reason, op }) => self.abort(sequence, reason, op, cx),
            Some(Reply::Expired) => {
                let pending = self.pending.get_mut(&attempt.plan.key).expect("it was taken on");
                pending.is_outdated = true;
                self.abort(sequence, Reason::Conflict, None, cx);
            }
            Some(Reply::Blocked) => {
                attempt.note_blocked(at);
                self.restart(sequence, cx);
            }
            _ if attempt.has_yielded_its_seats() => {
                attempt.note_end_of_wait();
                self.restart(sequence, cx);
            }
            _ if attempt.has_unsent_branches() => {
                attempt.send_prepares((id, floor), false, &mut self.load, cx);
                self.parcel(sequence, cx);
            }
            _ if attempt.awaited_shards().next().is_some() => {}
            _ => self.decide(sequence, cx),
        }
    }

    /// The branch waits at its shard for another transaction's key. Its vote will follow.
    fn handle_queued(&mut self, sequence: u64, shard: GroupId, now: Moment) {
        work::charge(cost::VISIT);
        let Some(attempt) = self.attempts.get_mut(sequence) else { return };
        let pending = self.pending.get_mut(&attempt.plan.key).expect("it was taken on");
        self.load.note_waiting_for_a_key(&mut pending.charge);
        if let Some(Awaited { at, .. }) = attempt.awaited_from(shard) {
            attempt.trail.note_in_line(shard);
            attempt.report_contention(at, &Reply::Queued, &mut self.contention);
            // Its request then goes again, which asks whether the queue has moved.
            if let Some(patience) = attempt.patience() {
                self.timers.set(now + patience, sequence);
            }
        }
    }

    /// The key that the branch waits for has not changed hands for so long.
    fn handle_standstill(
        &mut self,
        sequence: u64,
        shard: GroupId,
        lasted: Duration,
        cx: &mut Context,
    ) {
        work::charge(cost::VISIT);
        if let Some(attempt) = self.attempts.get_mut(sequence)
            && let Some(Awaited { at, .. }) = attempt.awaited_from(shard)
            && attempt.patience().is_some_and(|it| lasted >= it)
        {
            if !attempt.note_standstill(at) {
                return self.yield_seats(sequence, cx);
            }
            probe!("an attempt gives up its keys, since the queue that it is in stands still");
            self.restart(sequence, cx);
        }
    }

    /// Undoes the attempt, and begins another. The client hears nothing of it.
    pub(super) fn restart(&mut self, sequence: u64, cx: &mut Context) {
        self.note_restart(sequence, cx.now);
        let attempt = self.end_attempt(sequence, None, cx).expect("it is live");
        cx.stats.restarts += 1;
        if let Some(attempt) = self.aborts.follow_with(sequence, attempt) {
            self.begin(attempt, cx);
        }
    }
}
