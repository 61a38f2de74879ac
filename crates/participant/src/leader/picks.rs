//! A branch with a claim is not voted on. It asks [`picking`](crate::picking) for seats, and may wait as any branch does.

use ledgerline_model::Reason;
use ledgerline_protocol::{Reply, probe};
use ledgerline_storage::{Fault, Pins};

use super::branches::Branch;
use super::session::AttemptState;
use super::{Context, Leader, reply};
use crate::locks::{LockMode, Obstacle};
use crate::mvcc::view::View;
use crate::picking::{Asker, Pick};
use crate::{Key, Stop};

impl Leader {
    pub(super) fn run_pick(
        &mut self,
        mut branch: Box<Branch>,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        // A sealed shard's maps may lack its heirs' commits. And without room, a mark would only stand idle.
        let own_intent = || self.keys.picking.obstacle_for(branch.attempt.group, branch.txn);
        if let Some(obstacle) = self.lack_of_room(&branch, cx).or_else(own_intent) {
            self.leave_picking(&branch);
            self.wait_for_key(branch, obstacle, cx);
            return Ok(());
        }
        self.leave_queues(&mut branch);
        let Branch { attempt, txn, ticket, body, pins, .. } = &mut *branch;
        let asker = Asker { attempt: *attempt, txn: *txn, ticket: *ticket, now: cx.now };
        let view = View::new(cx.setup, cx.replica.table(), &mut self.keys.totals);
        let holders = Some(&mut self.holders);
        let intents_from = |first| {
            let holders = holders.into_iter().flat_map(move |it| it.iter_mut_from(first));
            holders.map(|(attempt, holder)| (attempt, &holder.intent))
        };
        let claim = body.claim().expect("it is a pick");
        let refusal = |reason| Reply::Refused { reason, op: Some(0) };
        let (picking, locks) = (&mut self.keys.picking, &self.keys.locks);
        match pins.lend(|| picking.pick(claim, asker, intents_from, locks, &view)) {
            Ok(Pick::Run(run)) => {
                // The attempt stays open, for the branch that is bound to these.
                self.stop_waiting(&mut branch, cx.now);
                reply(cx.out, branch.coordinator, branch.attempt, Reply::Picked(run.first().key()));
            }
            Ok(Pick::NoneLeft) => self.answer(branch, refusal(Reason::NoneLeft), cx),
            Ok(Pick::InLine) => self.wait_for_seats(branch, cx),
            Ok(Pick::Behind(seat)) => {
                let key = Key::new(&claim.partition, &seat);
                self.wait_for_key(branch, Obstacle { key, mode: LockMode::Exclusive }, cx);
            }
            Err(Stop::TooLarge) => self.answer(branch, refusal(Reason::TooLarge), cx),
            Err(Stop::Missed(miss)) => self.wait_for_disk(branch, miss, cx),
            Err(Stop::Paused) => {
                probe!("the build of a map of seats is paused");
                branch.pins = Pins::default();
                self.memory.release(&mut branch.pins_share);
                self.wait_for_thread(branch, cx);
            }
            Err(Stop::Fault(fault)) => return Err(fault),
            Err(Stop::Refused(_) | Stop::Blocked) => unreachable!("a build only reads rows"),
        }
        Ok(())
    }

    /// If it is a pick, it gives up its place in a line, any run that it waits for, and any build that it has begun.
    pub(super) fn leave_picking(&mut self, branch: &Branch) {
        if let Some(claim) = branch.body.claim() {
            self.keys.picking.forget(claim, branch.ticket);
        }
    }

    /// Ends one mark whose finish is not coming, or else gets one pick further. Returns false if there is neither.
    pub(super) fn tend_picks(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let picking = &mut self.keys.picking;
        if let Some(garbage) = picking.take_garbage() {
            cx.replica.table_mut().drop_later(garbage);
        }
        if !picking.marks.is_empty() {
            let groups = cx.setup.topology.decision_groups().iter();
            let mut firsts = groups.filter_map(|group| picking.marks.first_of(group.id));
            let over = firsts.find(|&it| self.sessions.state_of(it) == AttemptState::Over);
            if let Some(attempt) = over.or_else(|| picking.marks.overdue(cx.now)) {
                probe!("a mark ends without a finish");
                picking.unmark(attempt);
                return Ok(true);
            }
        }
        if let Some(ticket) = picking.next_to_refuse() {
            self.branches.remove(ticket).into_iter().for_each(|it| self.refuse_as_busy(it, cx));
            return Ok(true);
        }
        let Some(ticket) = picking.next_to_retry() else { return Ok(false) };
        let branch = self.branches.remove(ticket);
        debug_assert!(branch.is_some(), "a pick that has ended is still in line");
        branch.map_or(Ok(()), |it| self.run_branch(it, cx)).map(|()| true)
    }
}
