//! The first phase at a shard: evaluate a branch, claim its keys, and vote. It is all in memory. `finish` goes on from there.

use ledgerline_model::NodeId;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Message, Prepare, Reply, ToCoordinator, probe};
use ledgerline_storage::Fault;

use super::branches::{self, BRANCH_WORK, Branch};
use super::{Context, Leader, fairness::Flow, reply, session::AttemptState};
use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::Owner;
use crate::mvcc::view::BYTE_WORK;

impl Leader {
    pub(super) fn handle_prepare(
        &mut self,
        from: NodeId,
        prepare: Prepare,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(BRANCH_WORK);
        cx.stats.messages += 1;
        if !self.is_new(from, &prepare, cx) {
            return Ok(());
        }
        self.orphans.forget(prepare.txn);
        work::charge(BYTE_WORK * prepare.body.len() as Work);
        let Ok(body) = self.forecast.decode(&prepare.body) else { return Ok(()) };
        let partition = branches::first_partition(&body);
        self.heat.sample(&body, cx.now);
        let flow = Flow::of_branches(partition);
        let branch = Branch::new(self.take_ticket(), from, &prepare, body, flow, cx.now);
        if self.can_run_at_once(flow, cx) {
            return self.run_branch(branch, cx);
        }
        // The thread is busy, so partitions take turns at `run_branch`.
        self.wait_for_thread(branch, cx);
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
            AttemptState::Over => {
                probe!("a prepare request comes after its attempt is over");
                let latest = self.sessions.term_of(attempt.group);
                if attempt.term < latest {
                    cx.out.push((from, ToCoordinator::Ignored(attempt.group, latest).into()));
                }
            }
            AttemptState::Closed => {
                probe!("a prepare request comes after its finish or refusal");
                reply(cx.out, from, attempt, Reply::Blocked);
            }
            AttemptState::Open => match self.holders.get(attempt) {
                Some(it) => reply(cx.out, from, attempt, it.intent.reply(self.issued)),
                None => match self.branches.ticket_of(attempt) {
                    Some(ticket) => self.report_standstill(ticket, cx),
                    None => return true,
                },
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
        // A decision group that has lost the end of its log gets no votes.
        if !self.trusts_coordinator_of(&branch, cx) {
            self.stop_waiting(&mut branch, cx.now);
            return Ok(());
        } else if branch.body.claim().is_some() {
            return self.run_pick(branch, cx);
        }
        let before = work::spent();
        match self.evaluate(&mut branch, cx)? {
            Verdict::Valid(intent) => {
                let vote = intent.reply(self.issued);
                self.keys.picking.note_vote(branch.attempt, &intent, cx.setup);
                self.holders.insert(branch.attempt, intent, Some(branch.app), cx.now);
                self.answer(branch, vote, cx);
            }
            Verdict::Refused(reason, op) => self.answer(branch, Reply::Refused { reason, op }, cx),
            Verdict::Expired => self.answer(branch, Reply::Expired, cx),
            Verdict::Blocked(_) if !branch.may_wait => self.answer(branch, Reply::Blocked, cx),
            // After any of these waits the branch comes here again, unless it is aborted or refused as busy.
            Verdict::Blocked(obstacle) => self.wait_for_key(branch, obstacle, cx),
            Verdict::Missed(miss) => self.wait_for_disk(branch, miss, cx),
            Verdict::Paused => self.wait_for_next_slice(branch, work::spent() - before, cx),
        }
        Ok(())
    }

    /// Has the store type evaluate the branch's operations, and claims their keys if they are valid. A long branch
    /// is paused after a slice, and keeps its evaluation.
    fn evaluate(&mut self, branch: &mut Branch, cx: &mut Context) -> Result<Verdict, Fault> {
        // The log takes no new writes, as when the disks are nearly full.
        if let Some(reason) = cx.replica.refusal()
            && !(branch.only_deletes()
                && cx.replica.admit_deletes(if branch.evaluation.is_some() {
                    0
                } else {
                    branch.body_bytes
                }))
        {
            return Ok(Verdict::Refused(reason, None));
        }
        let mut evaluation = match branch.evaluation.take() {
            Some(paused) => *paused,
            None => {
                // While the log is too far behind, a branch waits for room as it would for a key.
                if let Some(room) = self.lack_of_room(branch, cx) {
                    probe!("a shard's backlog is full");
                    return Ok(Verdict::Blocked(room));
                } else if let Some(gate) = self.gate_for(branch, cx) {
                    return Ok(Verdict::Blocked(gate));
                }
                let owner = Owner { above: self.issued, ticket: branch.ticket };
                Evaluation::new(branch.txn, owner, cx.setup.topology.limits())
                    .holding_failure(branch.holds_failure)
            }
        };
        // Its pins are whatever has been fetched from the disk for it.
        let verdict = branch.pins.lend(|| self.keys.resume(&mut evaluation, &branch.body, cx))?;
        if !matches!(verdict, Verdict::Valid(_) | Verdict::Paused) {
            // Reads may have waited for the keys that it claimed in earlier slices.
            self.unblock_reads(branch.ticket, cx.now);
            super::hindrances::report_failure(branch, &verdict, &evaluation, cx);
        } else if let Some(room) = self.lack_of_room_if_heavy(branch, &verdict, cx) {
            evaluation.abandon(&mut self.keys.locks);
            return Ok(Verdict::Blocked(room));
        } else if matches!(verdict, Verdict::Paused) {
            branch.evaluation = Some(Box::new(evaluation));
        }
        Ok(verdict)
    }

    /// Sends the vote, or the refusal.
    pub(super) fn answer(&mut self, mut branch: Box<Branch>, answer: Reply, cx: &mut Context) {
        if branch.obstacle.is_some() {
            cx.stats.waited.record(cx.now - branch.since);
        }
        self.stop_waiting(&mut branch, cx.now);
        if matches!(answer, Reply::Voted(_) | Reply::Failed { .. }) {
            cx.stats.staged += 1;
        } else {
            cx.stats.refused += u64::from(matches!(answer, Reply::Refused { .. }));
            self.sessions.close(branch.attempt);
        }
        reply(cx.out, branch.coordinator, branch.attempt, answer);
    }
}
