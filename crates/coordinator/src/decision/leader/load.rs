//! What the leader does for [`Admission`](super::admission::Admission): it queues commits, starts or sheds those
//! whose wait is over, reports what the shards say about their load, and sends the probes.

use std::time::Duration;

use ledgerline_model::{GroupId, GroupKind, Reason, Topology};
use ledgerline_protocol::{
    AttemptId, CommitPlan, Moment, Reply, Response, ToShard, TxnKey, Unavailable, probe,
};

use super::admission::{Applicant, Verdict};
use super::{Context, DecisionLeader, Pending};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;
use crate::shared::stamper::Purpose;

impl DecisionLeader {
    /// Returns the bytes that it holds from now on.
    pub(super) fn queue_for_admission(
        &mut self,
        mut plan: CommitPlan,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<usize, Response> {
        if cx.replica.refusal() == Some(Reason::DiskFull) {
            return Err(Response::Unavailable(Unavailable::DiskFull));
        }
        let tuning = &cx.shared.tuning;
        if !self.has_room_for_a_commit(tuning.transactions)
            || self.pending_bytes >= tuning.transaction_bytes
            || cx.replica.refusal().is_some()
        {
            return Err(shed(Unavailable::Overloaded, cx));
        }
        plan.replan(&cx.shared.topology);
        let (bytes, is_crowded) = (plan.bytes(), self.is_crowded(cx));
        // Leave time to log an abort, which is a better answer than "unknown".
        let applicant = Applicant { plan, arrived: cx.now, deadline: cx.now + timeout * 4 / 5 };
        self.admission.offer(applicant, is_crowded).map_err(|cause| shed(cause, cx))?;
        Ok(bytes)
    }

    pub(super) fn admit(&mut self, cx: &mut Context) {
        // While many ids are being cancelled, commits must leave them the leader's time, since those
        // outcomes are owed in five seconds. With none at all, a flood of `resolve` would stop all sales.
        let room = cx.shared.tuning.transactions;
        let is_flooded = self.cancelling >= room.div_ceil(16);
        self.admission.narrow(is_flooded.then(|| room.div_ceil(128)));
        self.proposals.note_sync(cx.replica.recent_write());
        self.admission.hold(self.proposals.is_behind() && !is_flooded);
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(verdict) = self.admission.poll(self.is_crowded(cx), cx.now)
        {
            let (Applicant { plan, deadline, .. }, refusal) = match verdict {
                Verdict::Admitted(applicant) => (applicant, None),
                Verdict::TurnedAway(applicant, cause) => (applicant, Some(cause)),
                Verdict::Moved => continue,
            };
            let is_waiting = |it: &&mut Pending| it.sequence == 0 && it.proposed.is_none();
            let Some(pending) = self.pending.get_mut(&plan.key).filter(is_waiting) else {
                probe!("a transaction is cancelled before it is admitted");
                continue;
            };
            if let Some(cause) = refusal {
                // No shard has heard of it, so it can be forgotten without an outcome.
                self.turn_away(plan.key, cause, cx);
            } else {
                pending.first_sequence = self.attempts.next_number();
                self.start(plan, deadline, cx);
            }
        }
        // A shard must not sit idle while branches that it has yet to be sent keep its window shut.
        for leader in self.admission.shut().filter_map(|group| cx.shared.directory.leader_of(group))
        {
            cx.shared.waves.hurry(leader.node);
        }
    }

    /// Forgets a transaction that has no attempt under way, and gives it no outcome.
    pub(super) fn turn_away(&mut self, txn: TxnKey, cause: Unavailable, cx: &mut Context) {
        let pending = self.pending.remove(&txn).expect("it was taken on");
        self.pending_bytes -= pending.bytes;
        self.parked -= usize::from(pending.is_parked);
        if pending.first_sequence > 0 {
            self.admission.queued(pending.first_sequence);
        }
        let response = shed(cause, cx);
        pending.askers.into_iter().for_each(|it| cx.shared.respond(it.caller, response.clone()));
    }

    /// Transactions that are stuck must leave room for `resolve`, which needs no store.
    fn has_room_for_a_commit(&self, room: usize) -> bool {
        let commits = self.pending.len() - self.cancelling;
        self.pending.len() < room && commits + room.div_ceil(8) < room
    }

    /// And a flood of `resolve` must leave a little for commits.
    pub(super) fn has_room_to_cancel(&self, room: usize) -> bool {
        self.pending.len() < room && self.cancelling + room / 32 < room
    }

    /// Whether half of the leader's room is taken, so that the rest should be kept for
    /// transactions that need not wait.
    pub(super) fn is_crowded(&self, cx: &Context) -> bool {
        let tuning = &cx.shared.tuning;
        self.pending.len() > tuning.transactions / 2
            || self.pending_bytes > tuning.transaction_bytes / 2
    }

    /// Takes any reply of this term, even to an attempt that has ended.
    pub(super) fn note_load(&mut self, sequence: u64, shard: GroupId, reply: &Reply, now: Moment) {
        match reply {
            Reply::Probed => self.admission.probe_answered(shard, sequence, now),
            // A finish overtakes the branches that wait for the shard's thread.
            Reply::Freed => {}
            _ => self.admission.answered(shard, sequence, now),
        }
        if *reply == Reply::Queued
            && let Some(attempt) = self.attempts.get(sequence)
        {
            let pending = self.pending.get_mut(&attempt.plan.key).expect("it was taken on");
            self.parked += usize::from(!std::mem::replace(&mut pending.is_parked, true));
            self.admission.queued(pending.first_sequence);
        }
    }

    /// Each probe goes the way that the group's real work does.
    pub(super) fn send_probes(&mut self, cx: &mut Context) {
        for (group, sequence) in self.admission.poll_probes(cx.now) {
            probe!("a shut window probes its group");
            let id = AttemptId { group: self.group, term: self.term, sequence };
            if group == self.group {
                self.proposals.push(&Record::Probe(id), cost::VISIT);
            } else if group == Topology::CATALOG {
                cx.shared.timestamp_client.request(Purpose::Probe(id), cx.now);
            } else if let Some(leader) = cx.shared.directory.leader_of(group) {
                cx.shared.directory.doubt(group);
                cx.shared.send(leader.node, ToShard::Probe(id));
            }
        }
    }

    /// A probe has come back from the catalog, or from this group's own log.
    pub fn handle_probed(&mut self, group: GroupId, id: AttemptId, now: Moment) {
        if id.term == self.term {
            self.admission.probe_answered(group, id.sequence, now);
        }
    }

    /// A shard's new leader has none of what was sent to the old one, or was meant for it.
    pub fn reopen_window(&mut self, group: GroupId, topology: &Topology) {
        if matches!(topology.group(group).kind, GroupKind::Shard { .. }) {
            self.admission.reopen(group);
        }
    }

    pub fn throttled(&self) -> Vec<GroupId> {
        self.admission.shut().collect()
    }

    pub(super) fn note_admitted(&mut self, plan: &CommitPlan, cx: &Context) {
        self.admission.admitted(self.attempts.next_number(), plan.bytes(), cx.now);
        for branch in plan.branches.iter() {
            if cx.shared.directory.leader_of(branch.shard).is_none() {
                // Nothing can be sent there yet, but its window must fill all the same.
                self.admission.sent(branch.shard, self.attempts.next_number(), 0, cx.now);
            }
        }
    }
}

pub fn shed(cause: Unavailable, cx: &mut Context) -> Response {
    probe!("a decision group sheds a request");
    cx.stats.shed += 1;
    Response::Unavailable(cause)
}
