//! Shares the leader's thread.
//!
//! The leader has one thread, which must also answer Raft's heartbeats, so no turn may be long.
//! While a turn is young, a request is acted on as it arrives. After that it waits in the run
//! queue, as does a request that needs more than one *slice* of work. [`Leader::turn`] then gives
//! each kind of pending work a slice in rotation, until the turn's allowance is spent.

use std::time::Duration;

use ledgerline_protocol::Moment;
use ledgerline_protocol::work::{self, Allowance};
use ledgerline_storage::Fault;

use super::{Context, Leader, Phase, fairness::Flow, offers};
use crate::locks::Ticket;

/// The estimated cost of putting a request back in the run queue.
const WAKE_WORK: work::Work = 200;

impl Leader {
    /// Does at least one round of pending work, and more while the turn's allowance lasts.
    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let room = cx.replica.spare_log_bytes().min(cx.setup.tuning.recent_counters_bytes);
        self.keys.counters.limit_to(room);
        self.fetches.advance(cx.replica);
        loop {
            self.has_more = self.take_over(cx)?
                || self.is_serving() && self.serve(cx)?
                || self.slice(cx, |it, cx| Ok(it.drop_hopeless_request(cx)))?;
            if !self.has_more || cx.turn.is_spent() {
                break;
            }
        }
        self.fetches.advance(cx.replica);
        if self.is_serving() {
            self.log_cleared_parkings(cx);
            self.ask_for_parked_groups(cx);
            self.report_long_waits(cx);
        }
        self.batches.propose(cx);
        self.has_more |= self.batches.can_propose_more(cx);
        Ok(())
    }

    /// Whether another turn is due at once.
    pub fn has_more(&self) -> bool {
        self.has_more
    }

    /// Gives each kind of pending work a slice. Returns false if there was nothing to do.
    fn serve(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let mut has_worked = self.slice(cx, |it, cx| Ok(it.apply_decision(cx)))?;
        has_worked |=
            self.slice(cx, |it, cx| Ok(it.expire_branch(cx) || it.expire_read(cx.now)))?;
        has_worked |= self.slice(cx, |it, cx| Ok(it.inquire(cx)))?;
        has_worked |= self.slice(cx, |it, cx| Ok(it.orphans.name_some(cx)))?;
        has_worked |= self.slice(cx, |it, cx| Ok(it.wake_fetched(cx.now)))?;
        has_worked |= self.batches.offers.turn(&mut self.fetches, cx)?;
        self.wake_waiters(cx);
        has_worked |= self.slice(cx, Self::retry_waiter)?;
        has_worked |= self.slice(cx, Self::tend_picks)?;
        has_worked |= self.slice(cx, |it, cx| Ok(it.begin_long_branch(cx) | it.run_next(cx)?))?;
        Ok(has_worked)
    }

    /// No takeover ends once the heirs own the slots, and the sender will turn to them. Returns false if there is none.
    fn drop_hopeless_request(&mut self, cx: &Context) -> bool {
        if self.is_serving() || !cx.setup.topology.lineage().is_replaced(cx.replica.group()) {
            return false;
        }
        let branch = self.branches.flows().next();
        branch.inspect(|&(_, ticket)| self.drop_branch(ticket, cx.now)).is_some()
            || self.expire_read(Moment(u64::MAX))
    }

    /// Repeats `step` for a slice, or until it has nothing to do. Returns whether it had anything.
    fn slice(
        &mut self,
        cx: &mut Context,
        step: impl Fn(&mut Self, &mut Context) -> Result<bool, Fault>,
    ) -> Result<bool, Fault> {
        let slice = Allowance::of(cx.setup.tuning.slice_work);
        let has_worked = step(self, cx)?;
        while has_worked && !slice.is_spent() && step(self, cx)? {}
        Ok(has_worked)
    }

    /// Gives a slice to the request whose turn it is. Returns false if there is none.
    fn run_next(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let Some(turn) = self.run_queue.pop() else { return Ok(false) };
        let (ticket, before) = (turn.ticket, work::spent());
        // It is neither if it has been aborted, or has expired, while it was in the queue.
        if let Some(branch) = self.branches.remove(ticket) {
            self.run_branch(branch, cx)?;
        } else if let Some(read) = self.reads.remove(ticket) {
            self.run_read(read, cx)?;
        }
        self.run_queue.charge(turn, work::spent() - before);
        Ok(true)
    }

    /// Puts one request whose data has come from the disk in the run queue. Returns false if there is none.
    fn wake_fetched(&mut self, now: Moment) -> bool {
        let Some(ticket) = self.fetches.pop_fetched() else { return false };
        work::charge(WAKE_WORK);
        match self.branches.flow_of(ticket) {
            Some(flow) => self.run_queue.push(flow, ticket),
            None if ticket == offers::TICKET => self.batches.offers.handle_fetched(),
            None => self.wake_fetched_read(ticket, now),
        }
        true
    }

    /// Whether a request that has just arrived may go without queueing for the thread.
    pub(super) fn can_run_at_once(&self, flow: Flow, cx: &Context) -> bool {
        let may_overtake = || self.run_queue.may_overtake(flow, cx.setup.tuning.turn_work / 2);
        self.is_serving() && !cx.arrivals.is_spent() && may_overtake()
    }

    /// Runs such a read, and notes what it has taken from those that wait.
    pub(super) fn run_at_once<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let (before, result) = (work::spent(), run(self));
        self.run_queue.note_overtaking(work::spent() - before);
        result
    }

    /// Puts a request in the run queue. During a takeover that is left for when it ends.
    pub(super) fn make_ready(&mut self, flow: Flow, ticket: Ticket) {
        if self.is_serving() {
            self.run_queue.push(flow, ticket);
        }
    }

    /// How long a request has waited, not counting the takeover.
    pub(super) fn time_served(&self, arrived: Moment, now: Moment) -> Duration {
        match self.phase {
            Phase::TakingOver(_) | Phase::Adopting(_) => Duration::ZERO,
            Phase::Serving { since, .. } => now - arrived.max(since),
        }
    }
}
