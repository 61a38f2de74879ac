//! A branch's life at the leader: evaluated, perhaps queued, voted for. `finish` has the rest.

use std::time::Duration;

use ledgerline_model::{GroupId, NodeId, Reason};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{BranchBody, Message, Reply, Stage, codec, probe};
use ledgerline_storage::Fault;

use super::branches::{self, Branch};
use super::fairness::{Flow, Share};
use super::session::{AttemptState, Trust};
use super::{Context, Leader, reply};
use crate::evaluation::{Evaluation, Verdict};
use crate::locks::{Lane, Obstacle, Owner, Ticket, Urgency};
use crate::{Key, view::BYTE_WORK};

/// A branch that has not been voted on after this long is refused as busy.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// One key's queue may grow to this many times the places that are still free in all queues.
const QUEUE_SHARE: usize = 4;
/// The estimated cost of taking a branch in, and of moving it from one state to the next.
const BRANCH_WORK: Work = 500;

impl Leader {
    pub(super) fn handle_stage(
        &mut self,
        from: NodeId,
        stage: Stage,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(BRANCH_WORK);
        cx.stats.messages += 1;
        if !self.is_new(from, &stage, cx) {
            return Ok(());
        }
        let Stage { attempt, txn, feed_end, may_wait, body: encoded, .. } = stage;
        work::charge(BYTE_WORK * encoded.len() as Work);
        let Ok(body) = codec::decode::<BranchBody>(&encoded) else { return Ok(()) };
        let partition = branches::first_partition(&body);
        self.heat.sample(partition, cx.now);
        let flow = Flow::of_branches(partition);
        let branch = Branch {
            ticket: self.take_ticket(),
            attempt,
            coordinator: from,
            txn: txn.id,
            feed_end,
            may_wait,
            body,
            body_bytes: encoded.len(),
            since: cx.now,
            share: Share::empty(flow),
            evaluation: None,
            obstacle: None,
            is_reported: false,
        };
        if self.can_run_at_once(flow, cx) {
            return self.run_branch(branch, cx);
        }
        self.set_aside(branch, cx);
        Ok(())
    }

    /// Deals with a request that is late or repeated, and returns false for it.
    fn is_new(&mut self, from: NodeId, stage: &Stage, cx: &mut Context) -> bool {
        let attempt = stage.attempt;
        if stage.shard_term != self.term {
            probe!("a stage request is for another term of the shard");
            cx.out.push((from, Message::Leads(cx.replica.group(), self.term)));
            return false;
        }
        match self.track(attempt, stage.floor) {
            AttemptState::Over => probe!("a stage request comes after its attempt is over"),
            AttemptState::Closed => {
                probe!("a stage request comes after its finish or refusal");
                reply(cx.out, from, attempt, Reply::Blocked);
            }
            AttemptState::Open => match self.holders.get(attempt) {
                Some(it) => reply(cx.out, from, attempt, Reply::Voted(it.intent.writes_hash())),
                None => return self.branches.ticket_of(attempt).is_none(),
            },
        }
        false
    }

    /// Gives the branch a slice of the thread, and acts on what comes of it.
    pub(super) fn run_branch(&mut self, mut branch: Branch, cx: &mut Context) -> Result<(), Fault> {
        work::charge(BRANCH_WORK);
        if !self.trusts(&branch, cx) {
            self.forget(&mut branch);
            return Ok(());
        }
        match self.evaluate(&mut branch, cx)? {
            Verdict::Valid(intent) => {
                let vote = Reply::Voted(intent.writes_hash());
                self.holders.insert(branch.attempt, intent, cx.now);
                self.answer(branch, vote, cx);
            }
            Verdict::Paused => self.set_aside(branch, cx),
            Verdict::Blocked(obstacle) if branch.may_wait => self.make_wait(branch, obstacle, cx),
            Verdict::Blocked(_) => self.answer(branch, Reply::Blocked, cx),
            Verdict::Refused(reason, op) => self.answer(branch, Reply::Refused { reason, op }, cx),
            Verdict::Expired => self.answer(branch, Reply::Expired, cx),
        }
        Ok(())
    }

    /// Leaves the evaluation in the branch if, and only if, it is paused.
    fn evaluate(&mut self, branch: &mut Branch, cx: &Context) -> Result<Verdict, Fault> {
        if let Some(reason) = cx.replica.refusal() {
            return Ok(Verdict::Refused(reason, None));
        }
        if let Some(key) = self.lack_of_room(branch, cx) {
            probe!("a shard's backlog is full");
            self.abandon_evaluation(branch);
            return Ok(Verdict::Blocked(Obstacle { key, lane: Lane::Exclusive }));
        }
        let owner = Owner { above: self.issued, ticket: branch.ticket };
        let mut evaluation = match branch.evaluation.take() {
            Some(paused) => *paused,
            None => Evaluation::new(branch.txn, owner, cx.setup.topology.limits()),
        };
        let verdict = self.keys.resume(&mut evaluation, &branch.body, cx)?;
        match verdict {
            Verdict::Paused => branch.evaluation = Some(Box::new(evaluation)),
            Verdict::Valid(_) => {}
            // Reads may have waited for the keys that it claimed in earlier slices.
            _ => self.unblock_reads(branch.ticket),
        }
        Ok(verdict)
    }

    /// Has the branch wait for the thread.
    fn set_aside(&mut self, mut branch: Branch, cx: &mut Context) {
        let bytes = branch.bytes();
        if !self.memory.resize(&mut branch.share, bytes) {
            probe!("a shard has no memory for a branch");
            return self.refuse_as_busy(branch, cx);
        }
        self.let_others_pass(&branch);
        self.make_ready(branch.share.flow(), branch.ticket);
        self.branches.insert(branch);
    }

    /// Has the branch wait for a key. It holds nothing meanwhile.
    fn make_wait(&mut self, mut branch: Branch, obstacle: Obstacle, cx: &mut Context) {
        let queues = &mut self.keys.locks.queues;
        if branch.obstacle.as_ref() == Some(&obstacle) {
            queues.stay(&obstacle, branch.ticket);
            return self.branches.insert(branch);
        }
        match branch.obstacle.take() {
            Some(earlier) => queues.leave(&earlier, branch.ticket),
            None => cx.stats.queued += 1,
        }
        let free = cx.setup.tuning.waiters.saturating_sub(queues.waiters());
        let bytes = branch.bytes();
        if queues.waiters_for(&obstacle.key) >= QUEUE_SHARE * free
            || !self.memory.resize(&mut branch.share, bytes)
        {
            probe!("a shard's wait queue is full");
            return self.refuse_as_busy(branch, cx);
        }
        if obstacle.key != room_key(branch.attempt.group) && !branch.is_reported {
            branch.is_reported = true;
            reply(cx.out, branch.coordinator, branch.attempt, Reply::Queued);
        }
        queues.join(&obstacle, branch.ticket);
        branch.obstacle = Some(obstacle);
        self.branches.insert(branch);
    }

    /// Evaluates one waiter again whose key has changed hands. Returns false if there is none.
    ///
    /// After a sale, a whole queue is refused in this way. After an abort, the first waiter that
    /// fits takes over, and the rest stay where they are.
    pub(super) fn retry_waiter(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let Some(ticket) = self.keys.locks.queues.next_to_try() else { return Ok(false) };
        let branch = self.branches.remove(ticket).expect("it is waiting");
        if branch.evaluation.is_none() {
            self.run_branch(branch, cx)?;
        } else {
            // It is still trying, and is in the run queue.
            self.let_others_pass(&branch);
            self.branches.insert(branch);
        }
        Ok(true)
    }

    /// A key's queue waits while its first waiter is evaluated, unless that only confirms a read.
    fn let_others_pass(&mut self, branch: &Branch) {
        if let Some(obstacle) = branch.obstacle.as_ref().filter(|it| it.lane == Lane::Confirm) {
            self.keys.locks.queues.stay(obstacle, branch.ticket);
        }
    }

    /// Gets rid of one branch that has waited too long, or that nobody waits for any more. Returns
    /// false if there is none.
    pub(super) fn expire_branch(&mut self, cx: &mut Context) -> bool {
        let Some(oldest) = self.branches.iter().next() else { return false };
        if self.time_served(oldest.since, cx.now) > LONGEST_WAIT {
            probe!("a waiter gives up");
            let branch = self.branches.remove(oldest.ticket).expect("it was just seen");
            self.refuse_as_busy(branch, cx);
            return true;
        }
        let groups = cx.setup.topology.decision_groups().iter();
        let mut firsts = groups.filter_map(|group| self.branches.first_of(group.id));
        let over = firsts.find(|(it, _)| self.sessions.state_of(*it) == AttemptState::Over);
        let Some((_, ticket)) = over else { return false };
        probe!("a waiter's coordinator has moved on, or is deposed");
        self.drop_branch(ticket);
        true
    }

    /// If a new leader would have too much to replay, the key that the branch must wait for.
    ///
    /// Each decision group has its own share for undecided branches, so that one whose attempts are
    /// in doubt leaves room for the others.
    fn lack_of_room(&self, branch: &Branch, cx: &Context) -> Option<Key> {
        let (group, queues) = (branch.attempt.group, &self.keys.locks.queues);
        let is_reserved = queues.waiters() > 0
            && branch.evaluation.is_none()
            && queues.is_reserved(&room_key(group), branch.ticket);
        (is_reserved || !self.has_room(group, cx)).then(|| room_key(group))
    }

    fn has_room(&self, group: GroupId, cx: &Context) -> bool {
        let share = cx.setup.tuning.replay_work / cx.setup.topology.decision_groups().len() as Work;
        self.holders.work_of(group) <= share && !self.batches.is_backlog_full(cx)
    }

    /// Wakes the waiters whom no finish will wake.
    pub(super) fn wake_waiters(&mut self, cx: &Context) {
        if self.keys.locks.queues.waiters() == 0 {
            return;
        }
        if self.deferred_wakes.is_due(cx.now) {
            self.keys.locks.queues.wake_deferred();
        }
        for group in cx.setup.topology.decision_groups() {
            if self.has_room(group.id, cx) {
                self.keys.locks.queues.wake(&room_key(group.id), Urgency::Now);
            }
        }
    }

    /// Whether to vote for this branch's decision leader, which may be on old disks.
    fn trusts(&mut self, branch: &Branch, cx: &mut Context) -> bool {
        let (attempt, feed_end) = (branch.attempt, branch.feed_end);
        let logged = cx.state.progress.place(attempt.group);
        match self.sessions.trust(attempt, feed_end, logged) {
            Trust::Trusted => return true,
            // Otherwise an operator has vouched, and the log is about to say so.
            Trust::Suspect if feed_end < self.batches.progress.place(attempt.group) => {
                tracing::warn!(
                    ?feed_end,
                    ?logged,
                    "a feed seems to have gone back, so handing over"
                );
                cx.replica.hand_over();
            }
            Trust::Suspect | Trust::Stale => {}
        }
        false
    }

    fn refuse_as_busy(&mut self, branch: Branch, cx: &mut Context) {
        self.answer(branch, Reply::Refused { reason: Reason::Busy, op: None }, cx);
    }

    fn answer(&mut self, mut branch: Branch, answer: Reply, cx: &mut Context) {
        if branch.obstacle.is_some() {
            cx.stats.waited.record(cx.now - branch.since);
        }
        self.forget(&mut branch);
        if matches!(answer, Reply::Voted(_)) {
            cx.stats.staged += 1;
        } else {
            cx.stats.refused += u64::from(matches!(answer, Reply::Refused { .. }));
            self.sessions.close(branch.attempt);
        }
        reply(cx.out, branch.coordinator, branch.attempt, answer);
    }

    pub(super) fn drop_branch(&mut self, ticket: Ticket) {
        work::charge(BRANCH_WORK);
        let mut branch = self.branches.remove(ticket).expect("it was just seen");
        self.forget(&mut branch);
    }

    /// Frees all that the branch has had while it was not yet voted on.
    fn forget(&mut self, branch: &mut Branch) {
        self.abandon_evaluation(branch);
        if let Some(obstacle) = branch.obstacle.take() {
            self.keys.locks.queues.leave(&obstacle, branch.ticket);
        }
        self.memory.release(&mut branch.share);
    }

    fn abandon_evaluation(&mut self, branch: &mut Branch) {
        if let Some(mut evaluation) = branch.evaluation.take() {
            probe!("a paused branch is abandoned");
            evaluation.abandon(&mut self.keys.locks);
            self.unblock_reads(branch.ticket);
        }
    }
}

/// A branch queues for room as if for this key, which nobody holds and no store can name.
fn room_key(group: GroupId) -> Key {
    Key::new("", [0xff]).then(&group.0.to_be_bytes())
}
