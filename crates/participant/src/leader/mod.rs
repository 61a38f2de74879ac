//! Everything that a shard's leader knows and its followers do not. It lasts one term.
//!
//! The leader has one thread, which must also answer Raft's heartbeats, so no turn may be long.
//! While a turn is young, a request is acted on as it arrives. After that it waits in the run
//! queue, as does a request that needs more than one *slice* of work. [`Leader::turn`] then gives
//! each kind of pending work a slice in rotation, until the turn's allowance is spent.

mod adoption;
mod batch;
mod branches;
mod fairness;
mod finish;
mod forecast;
mod holders;
mod inquiry;
mod long_branches;
mod observe;
mod offers;
mod parking;
mod prepare;
mod reads;
mod replay_limit;
mod schedule;
mod session;
mod takeover;
mod waiting;

use std::time::Duration;

use ledgerline_model::status::ShardStats;
use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use ledgerline_protocol::work::{self, Allowance};
use ledgerline_protocol::{
    AttemptId, BranchBody, Every, FeedOffset, Inquiry, LayoutMark, Moment, Nonce, Outbox, Page,
    Reply, ShardMemory, ToShard,
};
use ledgerline_replica::{Fetches, Replica};
use ledgerline_storage::Fault;

use self::fairness::{Flow, Memory};
use self::schedule::Schedule;
use self::session::AttemptState;
use self::takeover::Takeover;
pub use self::{inquiry::help_ask, takeover::ask_for_page};
use crate::Setup;
use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::{Locks, Ticket};
use crate::mvcc::counters::RecentCounters;
use crate::mvcc::totals::RecentTotals;
use crate::mvcc::view::View;
use crate::read::{Progress, SnapshotRead, pages::RecentPages};
use crate::state::State;

/// The longest that a branch waits after a long one has given up its key. Not tuned.
const DEFERRED_WAKES_EVERY: Duration = Duration::from_millis(10);
/// Unfinished requests may hold this many times `Tuning::backlog_bytes`: by default 128 MiB, of which
/// one partition's branches can have half. That is about two seconds of a hot counter's buyers.
const PENDING_BACKLOGS: usize = 4;
/// The estimated cost of putting a request back in the run queue.
const WAKE_WORK: work::Work = 200;

pub struct Leader {
    term: Term,
    nonce: Nonce,
    phase: Phase,
    /// Once the takeover has replayed the feeds.
    adoption: Option<adoption::Adoption>,
    parked: parking::ParkedGroups,
    keys: Keys,
    sessions: session::Sessions,
    branches: branches::Branches,
    holders: holders::Holders,
    forecast: forecast::Forecast,
    reads: reads::Reads,
    next_ticket: Ticket,
    deferred_wakes: Every,
    run_queue: Schedule,
    long_branches: long_branches::LongBranches,
    fetches: Fetches,
    memory: Memory,
    batches: batch::Batches,
    inquirer: inquiry::Inquirer,
    /// The highest timestamp of any read or commit that it has seen. Its votes are for commits above it.
    issued: Timestamp,
    /// The last turn ended with work still to do.
    has_more: bool,
    /// It has bid farewell, and must not act again.
    pub has_left: bool,
    heat: observe::Heat,
}

enum Phase {
    /// Requests are kept, but none is evaluated.
    TakingOver(Box<Takeover>),
    Serving {
        since: Moment,
    },
}

/// What the leader knows about keys, beyond what the table says.
#[derive(Default)]
struct Keys {
    locks: Locks,
    totals: RecentTotals,
    counters: RecentCounters,
    pages: RecentPages,
}

/// The rest of the shard, for the length of one call.
pub struct Context<'a> {
    pub replica: &'a mut Replica,
    pub setup: &'a Setup,
    pub state: &'a State,
    pub stats: &'a mut ShardStats,
    pub now: Moment,
    /// The work that the whole turn may do, and the part of it in which requests run as they arrive.
    pub turn: Allowance,
    pub arrivals: Allowance,
    pub out: &'a mut Outbox,
}

impl Leader {
    pub fn new(nonce: Nonce, state: &State, setup: &Setup, now: Moment) -> Self {
        Self {
            term: nonce.term,
            nonce,
            adoption: None,
            parked: <_>::default(),
            phase: Phase::TakingOver(Box::new(Takeover::new(nonce, state, setup, now))),
            keys: Keys::default(),
            sessions: <_>::default(),
            branches: <_>::default(),
            holders: <_>::default(),
            forecast: <_>::default(),
            reads: <_>::default(),
            next_ticket: 0,
            deferred_wakes: Every::new(DEFERRED_WAKES_EVERY),
            run_queue: Schedule::default(),
            long_branches: <_>::default(),
            fetches: <_>::default(),
            memory: Memory::new(PENDING_BACKLOGS * setup.tuning.backlog_bytes),
            batches: batch::Batches::new(
                state.progress.clone(),
                offers::Offers::new(setup.tuning.requests),
            ),
            inquirer: inquiry::Inquirer::new(),
            issued: Timestamp::default(),
            has_more: false,
            has_left: false,
            heat: observe::Heat::default(),
        }
    }

    /// Nobody has voted since the log's last entry, which has every intent.
    pub fn note_that_the_log_is_complete(&mut self) {
        if let Phase::TakingOver(takeover) = &mut self.phase {
            takeover.has_every_vote = true;
        }
    }

    /// What would take too long to free within a turn.
    pub fn take_caches(&mut self) -> impl Send + use<> {
        std::mem::take(&mut self.keys.counters)
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving { .. })
    }

    /// Whether the log has every commit that the shard's votes so far can lead to.
    pub fn is_drained(&self, state: &State) -> bool {
        self.is_serving()
            && self.holders.iter().next().is_none()
            && state.parkings.values().all(|it| it.intents.is_empty())
            && self.long_branches.slot().is_none()
            && self.batches.progress.commits() == state.progress.commits()
    }

    pub fn is_fetching(&self, now: Moment) -> bool {
        matches!(&self.phase, Phase::TakingOver(takeover) if takeover.is_fetching(now))
    }

    /// Whether another turn is due at once.
    pub fn has_more(&self) -> bool {
        self.has_more
    }

    /// These requests are about to be handled. Late in a turn, most of them would only be set aside.
    pub fn foresee(&mut self, batch: &[ToShard], cx: &Context) {
        if !cx.arrivals.is_spent() {
            self.forecast.load(
                batch,
                cx.setup.store,
                &self.holders,
                &self.keys,
                cx.replica.table(),
            );
        }
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        message: ToShard,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        match message {
            ToShard::Prepare(prepare) => self.handle_prepare(from, prepare, cx)?,
            ToShard::Finish(finish) => self.handle_finish(from, finish, cx),
            ToShard::Read(read) => self.handle_read(from, read, cx)?,
            ToShard::Page(page) => self.handle_page(from, page, cx),
            ToShard::Extent(extent) => self.handle_extent(extent, cx),
            ToShard::Closed(closed) => match &mut self.phase {
                Phase::TakingOver(it) => it.handle_closed(&closed, &self.batches.progress),
                Phase::Serving { .. } => self.park_closed_groups(closed, cx),
            },
            ToShard::DateReached(date) => self.batches.offers.handle_date(from, date),
            ToShard::Probe(_) if !self.is_serving() => {}
            ToShard::Probe(attempt) => reply(cx.out, from, attempt, Reply::Probed),
            // The shard itself deals with these.
            ToShard::Inquire(_)
            | ToShard::Fence(_)
            | ToShard::Survey(_)
            | ToShard::RollCall(..)
            | ToShard::Superseded(_) => {}
        }
        Ok(())
    }

    /// The furthest commit of the group's feed that it has heard of, logged or not.
    pub fn reached(&self, group: GroupId) -> FeedOffset {
        let read = match &self.phase {
            Phase::TakingOver(takeover) => takeover.last_read(group),
            Phase::Serving { .. } => None,
        };
        let waiting = [read, self.holders.last_early(group)].into_iter().flatten();
        waiting.fold(self.batches.progress.place(group), FeedOffset::max)
    }

    pub fn memory_of(&self, group: GroupId, layout: LayoutMark) -> ShardMemory {
        let issued = self.issued.max(self.batches.progress.newest);
        ShardMemory { term: self.term, group_term: self.sessions.term_of(group), issued, layout }
    }

    /// A decision group has a leader in this term. Its older attempts will hear nothing unasked.
    pub fn note_term(&mut self, group: GroupId, term: Term) {
        if self.sessions.note_term(group, term) {
            self.inquirer.note_new_leader(group, term);
        }
    }

    /// An operator's word that a halted leader may go on without what is lost.
    pub fn vouch(&mut self, cx: &mut Context) {
        if let Phase::TakingOver(takeover) = &mut self.phase {
            takeover.vouch(&mut self.batches, cx);
        }
    }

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
        self.ask_for_parked_groups(cx);
        self.batches.propose(cx);
        self.has_more |= self.batches.can_propose_more(cx);
        Ok(())
    }

    /// Gives each kind of pending work a slice. Returns false if there was nothing to do.
    fn serve(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let mut has_worked = self.slice(cx, |it, cx| Ok(it.apply_decision(cx)))?;
        has_worked |=
            self.slice(cx, |it, cx| Ok(it.expire_branch(cx) || it.expire_read(cx.now)))?;
        has_worked |= self.slice(cx, |it, cx| Ok(it.inquire(cx)))?;
        has_worked |= self.slice(cx, |it, cx| Ok(it.wake_fetched(cx.now)))?;
        has_worked |= self.batches.offers.turn(&mut self.fetches, cx)?;
        self.wake_waiters(cx);
        has_worked |= self.slice(cx, Self::retry_waiter)?;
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
    fn can_run_at_once(&self, flow: Flow, cx: &Context) -> bool {
        let may_overtake = || self.run_queue.may_overtake(flow, cx.setup.tuning.turn_work / 2);
        self.is_serving() && !cx.arrivals.is_spent() && may_overtake()
    }

    /// Runs such a request, and notes what it has taken from those that wait.
    fn run_at_once<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let (before, result) = (work::spent(), run(self));
        self.run_queue.note_overtaking(work::spent() - before);
        result
    }

    /// Puts a request in the run queue. During a takeover that is left for when it ends.
    fn make_ready(&mut self, flow: Flow, ticket: Ticket) {
        if self.is_serving() {
            self.run_queue.push(flow, ticket);
        }
    }

    /// How long a request has waited, not counting the takeover.
    fn time_served(&self, arrived: Moment, now: Moment) -> Duration {
        match self.phase {
            Phase::TakingOver(_) => Duration::ZERO,
            Phase::Serving { since } => now - arrived.max(since),
        }
    }

    /// Asks about some of the attempts that are in doubt. Returns false if no more are due.
    fn inquire(&mut self, cx: &mut Context) -> bool {
        let Some(doubted) = self.inquirer.step(&mut self.holders, cx.now) else { return false };
        if let Some(&AttemptId { group, .. }) = doubted.attempts.first() {
            let (asker, shard, attempts) = (cx.setup.me, cx.replica.group(), doubted.attempts);
            let inquiry = Inquiry { group, asker, shard, shard_term: self.term, attempts };
            if doubted.needs_help {
                cx.tell_followers(ToShard::Inquire(inquiry.clone()));
            }
            inquiry::ask(inquiry, doubted.round, cx.setup, cx.out);
        }
        true
    }

    fn handle_page(&mut self, from: NodeId, page: Page, cx: &mut Context) {
        let (group, as_of) = (page.group, page.as_of);
        if let Phase::TakingOver(takeover) = &mut self.phase
            && takeover.handle_page(from, page, &self.batches.progress, cx)
        {
            self.note_term(group, as_of);
            self.sessions.note_page(group, as_of);
        }
    }

    /// Gives the takeover a slice, if it is not over. Returns whether it could use another.
    fn take_over(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let Phase::TakingOver(takeover) = &mut self.phase else { return Ok(false) };
        let has_more = takeover.resume(&mut self.keys, &mut self.batches, &mut self.fetches, cx)?;
        if takeover.is_done() {
            let adoption = self.adoption.get_or_insert_with(|| {
                let mut adoption = adoption::Adoption::default();
                let parkings = takeover.skipped().keys().filter_map(|it| cx.state.parkings.get(it));
                for parked in parkings.flat_map(|it| &it.intents) {
                    self.next_ticket += 1;
                    adoption.push(parked.attempt, parked.revive(self.next_ticket));
                }
                adoption
            });
            let has_more =
                adoption.resume(&mut self.keys, &mut self.holders, &mut self.fetches, cx)?;
            if !adoption.is_done() {
                return Ok(has_more);
            }
            for (group, closing) in takeover.skipped().clone() {
                self.shut_out(group, closing, cx.now);
            }
            self.log_parkings(cx);
            self.phase = Phase::Serving { since: cx.now };
            // A branch that depends on one of the predecessors' commits must commit above it.
            self.issued = self.issued.max(self.batches.progress.newest);
            for (flow, ticket) in self.branches.flows().chain(self.reads.flows()) {
                self.run_queue.push(flow, ticket);
            }
        }
        Ok(has_more)
    }

    /// Takes in what a message says of its sender's term and floor.
    fn track(&mut self, attempt: AttemptId, floor: u64) -> AttemptState {
        self.note_term(attempt.group, attempt.term);
        self.sessions.note_floor(attempt, floor);
        self.sessions.state_of(attempt)
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }
}

impl Keys {
    /// Gives a branch's evaluation one slice.
    fn resume(
        &mut self,
        evaluation: &mut Evaluation,
        body: &BranchBody,
        cx: &Context,
    ) -> Result<Verdict, Fault> {
        let view =
            View::new(cx.setup, cx.replica.table(), &mut self.totals).with_counters(&self.counters);
        evaluation.resume(body, cx.state.horizon, view, &mut self.locks)
    }

    /// Gives a read one slice.
    fn read(&mut self, read: &mut SnapshotRead, cx: &Context) -> Result<Progress, Fault> {
        let view =
            View::new(cx.setup, cx.replica.table(), &mut self.totals).with_counters(&self.counters);
        read.resume(cx.state.horizon, view, &self.locks, &mut self.pages)
    }
}

impl Context<'_> {
    fn is_sealed(&self) -> bool {
        self.setup.topology.lineage().is_sealed(self.replica.group())
    }

    fn tell_followers(&mut self, message: ToShard) {
        let members = self.setup.topology.group(self.replica.group()).members;
        let followers = members.into_iter().filter(|&member| member != self.setup.me);
        self.out.extend(followers.map(|follower| (follower, message.clone().into())));
    }
}

fn reply(out: &mut Outbox, to: NodeId, attempt: AttemptId, reply: Reply) {
    ledgerline_protocol::send_reply(out, to, attempt, reply);
}
