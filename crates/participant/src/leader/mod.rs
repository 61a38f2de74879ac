//! Everything that a shard's leader knows and its followers do not. It lasts one term.

mod batch;
mod finish;
mod inquiry;
mod observe;
mod reads;
mod session;
mod stage;

use std::{collections::BTreeMap, collections::VecDeque, time::Duration};

use ledgerline_model::status::ShardStats;
use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use ledgerline_protocol::{
    AttemptId, Every, HashMap, Moment, Outbox, Reply, ToCoordinator, ToShard, probe,
};
use ledgerline_replica::{Replica, Round};
use ledgerline_storage::Fault;

pub use self::inquiry::ask;
use crate::ahead::Ahead;
use crate::locks::{Locks, Ticket};
use crate::{
    Setup,
    effect::{Intent, Kind, Starts},
    state::State,
    version::Start,
};

pub struct Leader {
    term: Term,
    locks: Locks,
    holders: HashMap<AttemptId, Holder>,
    waiters: BTreeMap<Ticket, stage::Waiter>,
    tickets: HashMap<AttemptId, Ticket>,
    next_ticket: Ticket,
    sessions: BTreeMap<GroupId, session::Session>,
    /// Commits on their way into the log, in its order. Some may have been settled out of turn.
    unsettled: VecDeque<AttemptId>,
    ahead: Ahead,
    batches: batch::Batches,
    reads: BTreeMap<Ticket, reads::Read>,
    /// Whatever is true only if this is still the leader, until a round confirms that it was.
    unconfirmed: VecDeque<(Round, Unconfirmed)>,
    /// The highest timestamp known to have been issued.
    issued: Timestamp,
    chores: Every,
    heat: observe::Heat,
}

/// The rest of the shard, for the length of one call.
pub struct Context<'a> {
    pub replica: &'a mut Replica,
    pub setup: &'a Setup,
    pub state: &'a State,
    pub stats: &'a mut ShardStats,
    pub now: Moment,
    pub out: &'a mut Outbox,
}

/// An attempt that holds keys.
struct Holder {
    intent: Intent,
    /// It adds to a counter.
    adds: bool,
    phase: Phase,
    since: Moment,
    /// When to ask what became of it.
    ask_at: Moment,
    /// Reads that are waiting for its decision.
    readers: Vec<Ticket>,
}

impl Holder {
    fn new(intent: Intent, phase: Phase, now: Moment) -> Self {
        let adds = intent.effects().any(|effect| matches!(effect.kind, Kind::Add(_)));
        Self {
            intent,
            adds,
            phase,
            since: now,
            ask_at: now + inquiry::IN_DOUBT_AFTER,
            readers: Vec::new(),
        }
    }

    fn is_undecided(&self) -> bool {
        !matches!(self.phase, Phase::Committed { .. })
    }
}

enum Phase {
    Claimed {
        coordinator: NodeId,
    },
    /// A commit gets its timestamp after its last vote, so it will be above this one.
    Voted {
        above: Timestamp,
    },
    /// Neither logged nor settled yet.
    Committed {
        at: Timestamp,
        starts: Starts,
    },
}

enum Unconfirmed {
    Message(NodeId, ToCoordinator),
    Read(Ticket),
}

impl Leader {
    /// Takes over the intents in the log, and asks about them at once: their finishes may have
    /// gone to the last leader.
    pub fn new(term: Term, state: &State, now: Moment) -> Self {
        let mut leader = Self {
            term,
            locks: Locks::default(),
            holders: HashMap::default(),
            waiters: BTreeMap::new(),
            tickets: HashMap::default(),
            next_ticket: 0,
            sessions: BTreeMap::new(),
            unsettled: VecDeque::new(),
            ahead: Ahead::default(),
            batches: batch::Batches::default(),
            reads: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            issued: state.newest,
            chores: Every::new(Duration::from_millis(50)),
            heat: observe::Heat::default(),
        };
        for (&attempt, intent) in &state.intents {
            probe!("a new shard leader inherits an intent");
            let phase = Phase::Voted { above: Timestamp::default() };
            leader.hold(
                attempt,
                Holder { ask_at: now, ..Holder::new(intent.clone(), phase, now) },
                &[],
            );
        }
        leader
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        message: ToShard,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        match message {
            ToShard::Stage(stage) => self.handle_stage(from, stage, cx)?,
            ToShard::Finish(finish) => self.handle_finish(from, finish, cx)?,
            ToShard::Read { read, snapshot, check_stale, queries } => {
                self.handle_read(from, read, snapshot, check_stale, &queries, cx);
            }
            ToShard::Survey { group, survey } => self.handle_survey(from, group, survey, cx),
            ToShard::Inquire(_) => {}
        }
        Ok(())
    }

    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        if self.chores.is_due(cx.now) {
            self.expire_waiters(cx);
            self.expire_reads(cx.now);
            self.inquire(cx);
        }
        self.retry_waiters(cx)?;
        let confirmed = cx.replica.confirmed();
        while let Some((_, ready)) = self.unconfirmed.pop_front_if(|next| next.0 <= confirmed) {
            match ready {
                Unconfirmed::Message(to, message) => cx.out.push((to, message.into())),
                Unconfirmed::Read(read) => self.unblock_read(read, cx)?,
            }
        }
        self.batches.propose(cx.replica, cx.now);
        Ok(())
    }

    /// The attempt's intent has come back from the log.
    pub fn vote(&mut self, attempt: AttemptId, out: &mut Outbox) {
        if let Some(holder) = self.holders.get_mut(&attempt)
            && let Phase::Claimed { coordinator } = holder.phase
        {
            holder.phase = Phase::Voted { above: self.issued };
            reply(out, coordinator, attempt, Reply::Voted);
        }
    }

    fn hold(&mut self, attempt: AttemptId, holder: Holder, seen: &[Start]) {
        self.locks.claim(attempt, &holder.intent, seen);
        self.holders.insert(attempt, holder);
    }

    fn once_confirmed(&mut self, what: Unconfirmed, cx: &mut Context) {
        self.unconfirmed.push_back((cx.replica.confirm(), what));
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }
}

fn reply(out: &mut Outbox, to: NodeId, attempt: AttemptId, reply: Reply) {
    out.push((to, ToCoordinator::Reply(attempt, reply).into()));
}
