//! Everything that a shard's leader knows and its followers do not. It lasts one term.
//!
//! A branch goes through two files. `prepare` evaluates it and votes, and leaves its intent among the `holders`.
//! `finish` drops the intent, or commits it into a `batch` for the log.
//!
//! Nothing else is needed to follow one:
//!
//! - `phase` says which messages are heard at all.
//! - A branch that cannot be voted on at once is `waiting` among the `branches`, and comes back to `prepare`. One on many busy
//!   keys gets the `right_of_way`.
//! - `turn`, `schedule`, `fairness`, `long_branches` and `replay_limit` share out the thread and memory under load.
//! - `recovery`, `takeover`, `adoption`, `inquiry`, `orphans`, `parking` and `session` are for failures, and for late messages.
//! - `picks` suggests seats for claims.
//! - `reads` serves reads, `offers` timers, `tallies` the decision groups, and `observe` and `hindrances` operators. `forecast` only prefetches.

mod adoption;
mod batch;
mod branches;
mod fairness;
mod finish;
mod forecast;
mod hindrances;
mod holders;
mod inquiry;
mod lines;
mod long_branches;
mod observe;
mod offers;
mod orphans;
mod parking;
mod phase;
mod picks;
mod prepare;
mod reads;
mod recovery;
mod replay_limit;
mod right_of_way;
mod schedule;
mod session;
mod takeover;
mod tallies;
mod turn;
mod waiting;

use std::time::Duration;

use ledgerline_model::status::ShardStats;
use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use ledgerline_protocol::work::Allowance;
use ledgerline_protocol::{AttemptId, BranchBody, Every, Moment, Nonce, Outbox, Reply, ToShard};
use ledgerline_replica::{Fetches, Replica};
use ledgerline_storage::Fault;

use self::fairness::Memory;
use self::phase::Phase;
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
use crate::picking::Picking;
use crate::pledging::Pledging;
use crate::read::{Progress, SnapshotRead, pages::RecentPages};
use crate::state::State;

/// The longest that a branch waits after a long one has given up its key. Not tuned.
const DEFERRED_WAKES_EVERY: Duration = Duration::from_millis(10);
/// Unfinished requests may hold this many times `Tuning::backlog_bytes`: by default 128 MiB, of which
/// one partition's branches can have half. That is about two seconds of a hot counter's buyers.
const PENDING_BACKLOGS: usize = 4;

pub struct Leader {
    term: Term,
    nonce: Nonce,
    phase: Phase,
    /// The decision groups that have long had no leader. The shard does without them, and takes nothing from them.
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
    right_of_way: Option<Box<right_of_way::RightOfWay>>,
    fetches: Fetches,
    memory: Memory,
    batches: batch::Batches,
    inquirer: inquiry::Inquirer,
    orphans: orphans::Orphans,
    tallies: tallies::Tallies,
    sweep: hindrances::Sweep,
    /// The highest timestamp of any read or commit that it has seen. Its votes are for commits above it.
    issued: Timestamp,
    /// The last turn ended with work still to do.
    has_more: bool,
    /// It has bid farewell, and must not act again.
    pub has_left: bool,
    heat: observe::Heat,
}

/// What the leader knows about keys, beyond what the table says.
#[derive(Default)]
struct Keys {
    locks: Locks,
    totals: RecentTotals,
    counters: RecentCounters,
    pages: RecentPages,
    picking: Picking,
}

/// The rest of the shard, for the length of one call.
pub struct Context<'a> {
    pub replica: &'a mut Replica,
    pub setup: &'a Setup,
    pub state: &'a State,
    pub stats: &'a mut ShardStats,
    pub pledging: &'a mut Pledging,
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
            right_of_way: None,
            sweep: <_>::default(),
            fetches: <_>::default(),
            memory: Memory::new(PENDING_BACKLOGS * setup.tuning.backlog_bytes),
            batches: batch::Batches::new(
                state.progress.clone(),
                offers::Offers::new(setup.tuning.requests),
            ),
            orphans: <_>::default(),
            inquirer: inquiry::Inquirer::new(),
            tallies: <_>::default(),
            issued: Timestamp::default(),
            has_more: false,
            has_left: false,
            heat: observe::Heat::default(),
        }
    }

    /// What would take too long to free within a turn.
    pub fn take_caches(&mut self) -> impl Send + use<> {
        (std::mem::take(&mut self.keys.counters), std::mem::take(&mut self.keys.picking))
    }

    /// Whether the log has every commit that the shard's votes so far can lead to.
    pub fn is_drained(&self, state: &State) -> bool {
        self.is_serving()
            && self.holders.iter().next().is_none()
            && state.parkings.values().all(|it| it.intents.is_empty())
            && self.long_branches.slot().is_none()
            && self.batches.progress.commits() == state.progress.commits()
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
        if !self.admits(&message) {
            return Ok(());
        }
        match message {
            ToShard::Prepare(prepare) => self.handle_prepare(from, prepare, cx)?,
            ToShard::Finish(finish) => self.handle_finish(from, finish, cx),
            ToShard::Read(read) => self.handle_read(from, read, cx)?,
            ToShard::Page(page) => self.handle_page(from, page, cx),
            ToShard::Extent(extent) => self.handle_extent(extent, cx),
            ToShard::Closed(closed) => self.handle_closed(closed, cx),
            ToShard::DateReached(date) => self.batches.offers.handle_date(from, date),
            ToShard::Tally(group, counted) => self.handle_tally(from, group, counted, cx),
            ToShard::Retally(group, tallies) => self.handle_retally(from, group, *tallies, cx),
            ToShard::Probe(attempt) => reply(cx.out, from, attempt, Reply::Probed),
            ToShard::ShorterFeed(group, end) => self.handle_shorter_feed(group, end, cx),
            _ => unreachable!("no phase admits it"),
        }
        Ok(())
    }

    /// A decision group has a leader in this term. Its older attempts will hear nothing unasked.
    pub fn note_term(&mut self, group: GroupId, term: Term) {
        if self.sessions.note_term(group, term) {
            self.inquirer.note_new_leader(group, term);
        }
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
    /// Gives a branch's evaluation one *slice*: a small part of a turn, and far more than a checkout needs.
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
        self.setup.tell_peers(self.replica.group(), message, self.out);
    }
}

fn reply(out: &mut Outbox, to: NodeId, attempt: AttemptId, reply: Reply) {
    ledgerline_protocol::send_reply(out, to, attempt, reply);
}
