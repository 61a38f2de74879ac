//! The decision: an attempt with every vote takes a timestamp and commits, and one that is refused aborts. Either
//! outcome is proposed to the group's log. `finish` goes on once a majority has it on disk.

use ledgerline_model::{Outcome, Reason, layout::ClusterVersion};
use ledgerline_protocol::{CommitPlan, ContentDigest, TxnKey, Unavailable, probe, work};
use ledgerline_storage::Packing;
use smallvec::SmallVec;

use super::{Context, DecisionLeader, Pending, attempt::Phase, blame};
use crate::decision::outcomes::{Decided, Record};
use crate::shared::{budget::cost, cores::Cores};

impl DecisionLeader {
    /// Every branch that had to be sent has replied.
    pub(super) fn decide(&mut self, sequence: u64, cx: &mut Context) {
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        if let Some((reason, op)) = attempt.blame.failure() {
            return self.try_to_blame(sequence, reason, op, cx);
        }
        self.load.note_awaiting_timestamp(sequence, cx.now);
        attempt.enter(Phase::Stamping, cx);
        self.stamping.await_batch(sequence, &mut cx.shared.timestamp_client);
    }

    /// Frees the keys at once. The reason may be from a leader that has gone back, so it waits for its pledges.
    pub(super) fn refuse(
        &mut self,
        sequence: u64,
        reason: Reason,
        op: Option<u16>,
        cx: &mut Context,
    ) {
        self.tell_shards(sequence, None, cx);
        self.load.note_awaiting_timestamp(sequence, cx.now);
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        attempt.refusal = Some((reason, op));
        attempt.enter(Phase::Stamping, cx);
        self.stamping.await_batch(sequence, &mut cx.shared.timestamp_client);
    }

    /// Proposes the outcome of an attempt whose batch has come, unless it must wait for another.
    fn conclude(&mut self, sequence: u64, cx: &mut Context) {
        let Some(attempt) = self.attempts.get_mut(sequence) else { return };
        let timestamp_client = &mut cx.shared.timestamp_client;
        let at = if !attempt.pledges.iter().all(|it| timestamp_client.deposits.has_cleared(it)) {
            if let Some(shard) = attempt.fenced_shard(&self.fences) {
                return self.restart_with_new_leader(sequence, shard, cx);
            }
            probe!("an outcome waits for a pledge that is in doubt");
            return self.stamping.await_clearing(sequence, timestamp_client);
        } else if let Some((reason, op)) = attempt.refusal {
            self.load.note_stamped(sequence, cx.now);
            return self.abort(sequence, reason, op, cx);
        } else if self.reopening.precedes(timestamp_client.closing_of(self.group)) {
            // A group that was long without a leader commits nothing until it has the fences that it missed.
            probe!("a commit waits for its group to be reopened");
            None
        } else if attempt
            .plan
            .may_lack_registrations(&cx.shared.topology, timestamp_client.layout())
        {
            // Any earlier timer of the same name has a lower timestamp, so the batch tells of that one's layout.
            // Once this node has it too, `reroute` plans the attempt again if need be.
            probe!("a timer's commit waits for a later layout");
            None
        } else if attempt.claimed().is_some()
            && cx.shared.topology.layout().versions.active < ClusterVersion::CLAIMS
        {
            // Its gateway has heard that the upgrade is finished. The records of the version before have no seats.
            probe!("a claim's commit waits for a later layout");
            None
        } else if self.parcelling.holds_back(sequence, attempt.slot) {
            probe!("a commit waits for its parcel");
            attempt.trail.note_wait_for_parcel(cx.now);
            return self.load.note_stamped(sequence, cx.now);
        } else {
            self.stamping.take(attempt.above, timestamp_client)
        };
        let Some(at) = at else { return self.stamping.await_batch(sequence, timestamp_client) };
        self.load.note_stamped(sequence, cx.now);
        // A vote is only in its leader's memory, so it must get into the log ahead of the next leader's fence.
        if let Some(shard) = attempt.fenced_shard(&self.fences) {
            probe!("a vote is fenced before its commit");
            return self.restart_with_new_leader(sequence, shard, cx);
        } else if attempt.plan.snapshot >= Some(at) {
            // The client made the snapshot up, so nobody can say what it would have read.
            return self.abort(sequence, Reason::Conflict, None, cx);
        } else if !cx.shared.tokens.allow(&attempt.plan, cx.now) {
            // Its token has been revoked, or can no longer be checked.
            return self.give_up(sequence, cx);
        }
        let charge = &mut self.pending.get_mut(&attempt.plan.key).expect("it was taken on").charge;
        if !self.load.take_room_in_feeds(charge, &attempt.plan.branches, cx.now) {
            probe!("the feeds have no room for a commit");
            return self.abort(sequence, Reason::Busy, None, cx);
        }
        attempt.enter(Phase::Committing, cx);
        self.committing.push(sequence);
        let CommitPlan { key, digest, .. } = attempt.plan;
        self.propose(key, Some(digest), Outcome::Committed(at), cx);
    }

    /// Gives timestamps to the attempts that were waiting for a batch that has now come.
    pub(super) fn stamp_waiting(&mut self, cx: &mut Context) {
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(sequence) = self
                .parcelling
                .pop_ready()
                .or_else(|| self.stamping.pop_ready(&cx.shared.timestamp_client))
        {
            self.foresee_concluding();
            self.conclude(sequence, cx);
        }
    }

    /// Every branch that had to be sent has replied, and one has failed.
    fn try_to_blame(&mut self, sequence: u64, reason: Reason, op: Option<u16>, cx: &mut Context) {
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        if !blame::implies_good_reads(reason, &attempt.plan) {
            self.refuse(sequence, reason, op, cx);
        } else if let Some(shard) = attempt.fenced_shard(&self.fences) {
            probe!("a confirmed read is fenced before an operation is blamed");
            self.restart_with_new_leader(sequence, shard, cx);
        } else if attempt.blame.is_at_one_instant() {
            self.refuse(sequence, reason, op, cx);
        } else {
            probe!("a failure and the reads may not have been true together");
            attempt.blame.hold_failures();
            self.restart(sequence, cx);
        }
    }

    pub(super) fn abort(
        &mut self,
        sequence: u64,
        reason: Reason,
        op: Option<u16>,
        cx: &mut Context,
    ) {
        self.note_abort(sequence, (reason, op), cx);
        let plan = self.end_attempt(sequence, None, cx).expect("it is live").plan;
        self.propose(plan.key, Some(plan.digest), Outcome::Aborted { reason, op }, cx);
    }

    /// `unavailable` says that a store did not vote. If they all have, and the attempt lacks only the
    /// catalog's word, no reason would be true. So the id is left without an outcome, as if it had been shed.
    pub(super) fn give_up(&mut self, sequence: u64, cx: &mut Context) {
        let attempt = &self.attempts[sequence];
        if attempt.phase() != Phase::Stamping || cx.state.has_expired(attempt.plan.key) {
            return self.abort(sequence, Reason::Unavailable, None, cx);
        }
        let plan = self.end_attempt(sequence, None, cx).expect("it is live").plan;
        self.turn_away(plan.key, Unavailable::TimedOut, cx);
    }

    /// Adds the outcome to the next entry. From here on only the log can change it.
    pub(super) fn propose(
        &mut self,
        txn: TxnKey,
        digest: Option<ContentDigest>,
        outcome: Outcome,
        cx: &mut Context,
    ) {
        self.begin_to_count(cx);
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        assert!(pending.proposed.replace(cx.now).is_none(), "one outcome for each id");
        // Only an attempt that commits is still here.
        let Pending { sequence, is_outdated, .. } = *pending;
        let trail = self.attempts.get_mut(sequence).map(|it| &mut it.trail);
        self.chronicle.note_proposed(txn, pending.arrived, trail, cx.now);
        let branches = self.attempts.get(sequence).into_iter().flat_map(|it| it.voted_branches());
        let voted: SmallVec<[_; 4]> = branches.collect();
        // To apply it, the leader also tells each shard and the client.
        let to_apply = cost::STEP + (1 + voted.len() as u64) * cost::MESSAGE;
        let decided = Decided { outcome, digest, is_outdated };
        if cx.shared.topology.layout().versions.active >= ClusterVersion::HEADS {
            let branches = voted.iter().map(|&(it, hash)| (it.shard, it.body.len() as u32, hash));
            let (attempt, bodies) =
                (self.attempts.get(sequence), voted.iter().map(|it| &it.0.body[..]));
            let (slot, bytes) =
                (attempt.and_then(|it| it.slot), bodies.clone().map(<[u8]>::len).sum());
            let name = self.parcelling.name(slot, bytes, &mut cx.stats.waits);
            let head = Record::Head { txn, decided, sequence, branches: branches.collect(), name };
            let (claimed, carried) =
                (attempt.and_then(|it| it.claimed()), bodies.filter(|_| name.is_none()));
            self.proposals.push_with(claimed, &head, carried, to_apply);
        } else {
            let branches = voted.iter().map(|&(it, hash)| (it.shard, it.body[..].into(), hash));
            let whole = Record::Decide { txn, decided, sequence, branches: branches.collect() };
            self.proposals.push(&whole, to_apply);
        }
        work::charge(cost::STEP);
    }

    /// A tick's entry waits for the commits that wait for their parcel.
    fn is_time_for_an_entry(&mut self, cx: &mut Context) -> bool {
        let wish = self.parcelling.wants_an_entry();
        wish != Some(false) && cx.shared.waves.grant_entry(&mut self.last_entry, cx.now)
            || wish == Some(true)
    }

    /// Hands the records that have gathered to Raft as one entry, as a rule once in each tick.
    pub(super) fn propose_entry(&mut self, cx: &mut Context) {
        self.proposals.note_intake(cx.shared.budget.intake());
        if !self.proposals.is_empty()
            && cx.replica.can_propose()
            && (self.proposals.has_backlog() || self.is_time_for_an_entry(cx))
            && let Some(entry) = self.proposals.pop()
        {
            self.parcelling.note_entry();
            work::charge(entry.bytes() as u64);
            self.wait_timer.note_entry(cx);
            match cx.shared.cores {
                Cores::Spare => cx.replica.propose_soon(entry),
                Cores::Scarce => cx.replica.propose(entry),
                Cores::Contested => cx.replica.propose_with(entry, Packing::Quick),
            }
        }
    }
}
