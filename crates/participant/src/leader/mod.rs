//! Everything that a shard's leader knows and its followers do not. It lasts one term.

mod batch;
mod finish;
mod inbox;
mod inquiry;
mod observe;
mod reads;
mod session;
mod stage;
mod takeover;

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::status::ShardStats;
use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use ledgerline_protocol::{
    AttemptId, Decision, Every, HashMap, Moment, Outbox, Place, Reply, ToCoordinator, ToShard,
};
use ledgerline_replica::Replica;
use ledgerline_storage::Fault;

pub use self::{inquiry::ask, takeover::ask_for_page};
use crate::locks::{Locks, Ticket};
use crate::{Setup, effect::Intent, state::State};

/// By now the leader may be the one replica that is cut off from the coordinators.
const ASK_FOR_HELP_AFTER: Duration = Duration::from_secs(1);

pub struct Leader {
    term: Term,
    /// Until this is done, the leader serves nobody.
    takeover: Option<takeover::Takeover>,
    inbox: inbox::Inbox,
    locks: Locks,
    holders: HashMap<AttemptId, Holder>,
    waiters: BTreeMap<Ticket, stage::Waiter>,
    tickets: HashMap<AttemptId, Ticket>,
    next_ticket: Ticket,
    sessions: BTreeMap<GroupId, session::Session>,
    /// Commits that have overtaken others of their feed.
    early: BTreeMap<(GroupId, Place), (AttemptId, Decision)>,
    batches: batch::Batches,
    /// Those that wait for a decision.
    reads: BTreeMap<Ticket, reads::Read>,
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

impl Context<'_> {
    fn tell_followers(&mut self, message: ToShard) {
        let members = self.setup.topology.group(self.replica.group()).members;
        let followers = members.into_iter().filter(|&member| member != self.setup.me);
        self.out.extend(followers.map(|follower| (follower, message.clone().into())));
    }
}

/// An attempt that has been voted for, and holds keys.
struct Holder {
    intent: Intent,
    /// A commit gets its timestamp after its last vote, so it will be above this one.
    above: Timestamp,
    since: Moment,
    /// When to ask what became of it.
    ask_at: Moment,
    /// Reads that are waiting for its decision.
    readers: Vec<Ticket>,
}

impl Leader {
    pub fn new(term: Term, state: &State, setup: &Setup, now: Moment) -> Self {
        Self {
            term,
            takeover: Some(takeover::Takeover::new(state, setup, now)),
            inbox: inbox::Inbox::default(),
            locks: Locks::default(),
            holders: HashMap::default(),
            waiters: BTreeMap::new(),
            tickets: HashMap::default(),
            next_ticket: 0,
            sessions: BTreeMap::new(),
            early: BTreeMap::new(),
            batches: batch::Batches::new(state.progress.clone()),
            reads: BTreeMap::new(),
            issued: Timestamp::default(),
            chores: Every::new(Duration::from_millis(50)),
            heat: observe::Heat::default(),
        }
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        message: ToShard,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        if matches!(message, ToShard::Page(_)) || self.takeover.is_none() && self.inbox.admits() {
            return self.act(from, message, cx);
        }
        self.inbox.defer(from, message, cx.setup.tuning.backlog_bytes);
        Ok(())
    }

    /// Whether it has messages that it could act on in another turn.
    pub fn has_more(&self) -> bool {
        self.takeover.is_none() && !self.inbox.is_empty()
    }

    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        self.fence_predecessors(cx);
        while self.takeover.is_none()
            && let Some((from, message)) = self.inbox.next()
        {
            self.act(from, message, cx)?;
        }
        if self.chores.is_due(cx.now) {
            self.expire_waiters(cx);
            self.expire_reads(cx.now);
            self.inquire(cx);
        }
        self.retry_waiters(cx)?;
        self.batches.propose(cx);
        Ok(())
    }

    fn act(&mut self, from: NodeId, message: ToShard, cx: &mut Context) -> Result<(), Fault> {
        match message {
            ToShard::Page(page) => self.handle_page(from, page, cx)?,
            ToShard::Stage(stage) => self.handle_stage(from, stage, cx)?,
            ToShard::Finish(finish) => self.handle_finish(from, finish, cx)?,
            ToShard::Read(read) => self.handle_read(from, read, cx)?,
            // The shard itself deals with these.
            ToShard::Inquire(_)
            | ToShard::Fence(_)
            | ToShard::Survey(_)
            | ToShard::Superseded(_) => {}
        }
        Ok(())
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }
}

fn reply(out: &mut Outbox, to: NodeId, attempt: AttemptId, reply: Reply) {
    out.push((to, ToCoordinator::Reply(attempt, reply).into()));
}
