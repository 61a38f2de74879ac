//! A branch's life at the leader: evaluated and voted for. `waiting` and `finish` have the rest.

use ledgerline_model::{NodeId, Reason};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Message, Moment, Prepare, Reply, probe};
use ledgerline_storage::{Fault, Pins};

use super::branches::{self, Branch, Weight};
use super::fairness::{Flow, Share};
use super::replay_limit;
use super::session::{AttemptState, Trust};
use super::{Context, Leader, reply};
use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::{Owner, Ticket};
use crate::mvcc::view::BYTE_WORK;

/// The estimated cost of taking a branch in, and of moving it from one state to the next.
const BRANCH_WORK: Work = 500;

impl Leader {
    pub(super) fn handle_prepare(
        &mut self,
        from: NodeId,
        prepare: Prepare,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(BRANCH_WORK);
        cx.stats.messages += 1;
        if self.parked.contains(prepare.attempt.group) || !self.is_new(from, &prepare, cx) {
            return Ok(());
        }
        let Prepare { attempt, txn, feed_end, may_wait, holds_failure, body: encoded, .. } =
            prepare;
        work::charge(BYTE_WORK * encoded.len() as Work);
        let Ok(body) = self.forecast.decode(&encoded) else { return Ok(()) };
        let partition = branches::first_partition(&body);
        self.heat.sample(partition, cx.now);
        let flow = Flow::of_branches(partition);
        let branch = Box::new(Branch {
            ticket: self.take_ticket(),
            attempt,
            coordinator: from,
            txn: txn.id,
            feed_end,
            may_wait,
            holds_failure,
            body,
            body_bytes: encoded.len(),
            since: cx.now,
            share: Share::empty(flow),
            pins: Pins::default(),
            pins_share: Share::empty(Flow::Pins),
            weight: Weight::Light,
            is_scheduled: false,
            evaluation: None,
            obstacle: None,
            missed_keys: Vec::new(),
            kept_places: Vec::new(),
            is_reported: false,
        });
        if self.can_run_at_once(flow, cx) {
            return self.run_at_once(|it| it.run_branch(branch, cx));
        }
        self.set_aside(branch, cx);
        Ok(())
    }

    /// Deals with a request that is late or repeated, and returns false for it.
    fn is_new(&mut self, from: NodeId, prepare: &Prepare, cx: &mut Context) -> bool {
        let attempt = prepare.attempt;
        if prepare.shard_term != self.term {
            probe!("a prepare request is for another term of the shard");
            cx.out.push((from, Message::Leads(cx.replica.group(), self.term)));
            return false;
        }
        match self.track(attempt, prepare.floor) {
            AttemptState::Over => probe!("a prepare request comes after its attempt is over"),
            AttemptState::Closed => {
                probe!("a prepare request comes after its finish or refusal");
                reply(cx.out, from, attempt, Reply::Blocked);
            }
            AttemptState::Open => match self.holders.get(attempt) {
                Some(it) => reply(cx.out, from, attempt, it.intent.reply(self.issued)),
                None => return self.branches.ticket_of(attempt).is_none(),
            },
        }
        false
    }

    /// Gives the branch a slice of the thread, and acts on what comes of it.
    pub(super) fn run_branch(
        &mut self,
        mut branch: Box<Branch>,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(BRANCH_WORK);
        branch.is_scheduled = false;
        if !self.trusts(&branch, cx) {
            self.forget(&mut branch, cx.now);
            return Ok(());
        }
        let before = work::spent();
        match self.evaluate(&mut branch, cx)? {
            Verdict::Valid(intent) => {
                let vote = intent.reply(self.issued);
                self.holders.insert(branch.attempt, intent, cx.now);
                self.answer(branch, vote, cx);
            }
            Verdict::Paused if self.long_branches.charge(branch.ticket, work::spent() - before) => {
                self.set_aside(branch, cx);
            }
            Verdict::Paused => self.give_way(branch, cx),
            Verdict::Blocked(obstacle) if branch.may_wait => self.make_wait(branch, obstacle, cx),
            Verdict::Blocked(_) => self.answer(branch, Reply::Blocked, cx),
            Verdict::Missed(miss) => self.await_fetch(branch, miss, cx),
            Verdict::Refused(reason, op) => self.answer(branch, Reply::Refused { reason, op }, cx),
            Verdict::Expired => self.answer(branch, Reply::Expired, cx),
        }
        Ok(())
    }

    /// Leaves the evaluation in the branch if it is paused.
    fn evaluate(&mut self, branch: &mut Branch, cx: &Context) -> Result<Verdict, Fault> {
        if let Some(reason) = cx.replica.refusal() {
            return Ok(Verdict::Refused(reason, None));
        }
        let mut evaluation = match branch.evaluation.take() {
            Some(paused) => *paused,
            None => {
                if let Some(room) = self.lack_of_room(branch, cx) {
                    probe!("a shard's backlog is full");
                    return Ok(Verdict::Blocked(room));
                }
                let owner = Owner { above: self.issued, ticket: branch.ticket };
                Evaluation::new(branch.txn, owner, cx.setup.topology.limits())
                    .holding_failure(branch.holds_failure)
            }
        };
        let verdict = branch.pins.lend(|| self.keys.resume(&mut evaluation, &branch.body, cx))?;
        let is_heavy = match &verdict {
            Verdict::Valid(intent) => 2 * intent.work > cx.setup.tuning.slice_work,
            Verdict::Paused => true,
            _ => {
                // Reads may have waited for the keys that it claimed in earlier slices.
                self.unblock_reads(branch.ticket, cx.now);
                return Ok(verdict);
            }
        };
        // Only its first slice can show that a branch is heavy, and then it needs more room.
        if is_heavy && branch.weight == Weight::Light {
            branch.weight = Weight::Heavy;
            if let Some(light) = branch.obstacle.take_if(|it| replay_limit::is_room(it)) {
                self.keys.locks.queues.leave(&light, branch.ticket);
            }
            if let Some(room) = self.lack_of_room(branch, cx) {
                probe!("a heavy branch leaves the rest of the room to light ones");
                evaluation.abandon(&mut self.keys.locks);
                return Ok(Verdict::Blocked(room));
            }
        }
        if matches!(verdict, Verdict::Paused) {
            branch.evaluation = Some(Box::new(evaluation));
        }
        Ok(verdict)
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

    /// The long branch keeps nothing of its work, and waits until nobody else wants the slot.
    fn give_way(&mut self, mut branch: Box<Branch>, cx: &mut Context) {
        self.forget(&mut branch, cx.now);
        branch.pins = Pins::default();
        let bytes = branch.bytes();
        if !self.memory.resize(&mut branch.share, bytes) {
            return self.refuse_as_busy(branch, cx);
        }
        self.long_branches.defer(branch.ticket);
        branch.is_scheduled = true;
        self.branches.insert(branch);
    }

    pub(super) fn refuse_as_busy(&mut self, branch: Box<Branch>, cx: &mut Context) {
        self.answer(branch, Reply::Refused { reason: Reason::Busy, op: None }, cx);
    }

    fn answer(&mut self, mut branch: Box<Branch>, answer: Reply, cx: &mut Context) {
        if branch.obstacle.is_some() {
            cx.stats.waited.record(cx.now - branch.since);
        }
        self.forget(&mut branch, cx.now);
        if matches!(answer, Reply::Voted(_) | Reply::Failed { .. }) {
            cx.stats.staged += 1;
        } else {
            cx.stats.refused += u64::from(matches!(answer, Reply::Refused { .. }));
            self.sessions.close(branch.attempt);
        }
        reply(cx.out, branch.coordinator, branch.attempt, answer);
    }

    pub(super) fn drop_branch(&mut self, ticket: Ticket, now: Moment) {
        work::charge(BRANCH_WORK);
        let mut branch = self.branches.remove(ticket).expect("it was just seen");
        self.forget(&mut branch, now);
    }

    /// Frees all that the branch has had while it was not yet voted on.
    fn forget(&mut self, branch: &mut Branch, now: Moment) {
        if let Some(mut evaluation) = branch.evaluation.take() {
            probe!("a paused branch is abandoned");
            evaluation.abandon(&mut self.keys.locks);
            self.unblock_reads(branch.ticket, now);
        }
        self.leave_queues(branch);
        self.long_branches.release(branch.ticket);
        self.fetches.forget(branch.ticket);
        self.memory.release(&mut branch.share);
        self.memory.release(&mut branch.pins_share);
    }
}
