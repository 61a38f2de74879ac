//! A store's transaction manager: one replica of one shard, of any [`Store`] type.
//!
//! It has two layers. `state` is what the log builds, alike on every replica: committed versions
//! in the table, and the *intents* of attempts that have voted. `leader` is private to one term
//! and is dropped with it: who holds and who waits for which keys, and commits that it knows of
//! but has not yet logged. Nothing private is ever checkpointed, and no vote rests on it.
//!
//! A branch goes through like this:
//!
//! 1. The store type evaluates its operations in a [`Draft`], which changes nothing. The branch is
//!    refused, or must wait, or yields a list of *effects*.
//! 2. The leader *claims* the effects' keys, and puts the effects in its next batch.
//! 3. When the batch is applied the effects are an intent, and the leader votes.
//! 4. A commit turns the effects into versions. An abort just forgets them: they never touched
//!    committed data, so there is nothing to write back and nobody else's write to clobber.

mod ahead;
mod draft;
mod effect;
mod key;
mod leader;
mod locks;
mod state;
mod version;
mod view;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ledgerline_model::status::{LockHolder, ReplicaStatus, ShardStats, Work};
use ledgerline_model::{Answer, GroupId, NodeId, Query, Reason, Term, Timestamp, Topology, TxnId};
use ledgerline_protocol::{
    Every, Finish, Message, Moment, Outbox, Step, ToShard, Tuning, codec, probe,
};
use ledgerline_replica::{Event, Replica};
use ledgerline_storage::Fault;

pub use self::draft::{Bounds, Current, Draft};
pub use self::key::{Key, Span};
use self::leader::{Context, Leader};
use self::state::{Applied, State};
pub use self::version::{Found, Value};
pub use self::view::{RawPage, View};

/// A type of store: what its operations and reads mean, in terms of keys and values.
/// It knows nothing of locks, logs or replicas.
pub trait Store: Sync {
    /// Evaluates one leg of one operation.
    fn stage(&self, step: &Step, txn: TxnId, draft: &mut Draft) -> Result<(), Stop>;

    /// Keys, of which one is changed by any commit that changes the query's answer.
    fn span(&self, query: &Query) -> Span;

    fn read(&self, query: &Query, view: &View) -> Result<Answer, Stop>;
}

/// Why an operation or a read cannot go on.
#[derive(Debug)]
pub enum Stop {
    /// It fails, however the undecided attempts end.
    Refused(Reason),
    /// It depends on an undecided attempt.
    Blocked,
    /// The request has made the shard examine as much data as one request may.
    TooLarge,
    Fault(Fault),
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl From<Reason> for Stop {
    fn from(reason: Reason) -> Self {
        Self::Refused(reason)
    }
}

pub struct Shard {
    pub replica: Replica,
    setup: Setup,
    state: State,
    leader: Option<Leader>,
    stats: ShardStats,
    now: Moment,
    /// The newest commit at recent moments. One becomes the horizon when it is old enough.
    marks: VecDeque<(Moment, Timestamp)>,
    marking: Every,
}

/// What never changes.
struct Setup {
    topology: Arc<Topology>,
    me: NodeId,
    store: &'static dyn Store,
    tuning: Tuning,
}

impl Shard {
    pub fn new(
        replica: Replica,
        topology: Arc<Topology>,
        me: NodeId,
        store: &'static dyn Store,
        tuning: Tuning,
    ) -> Self {
        let retention = Duration::from_secs(topology.file().retention.versions_s);
        Self {
            replica,
            setup: Setup { topology, me, store, tuning },
            state: State::default(),
            leader: None,
            stats: ShardStats::default(),
            now: Moment::default(),
            marks: VecDeque::new(),
            marking: Every::new(retention / 16),
        }
    }

    pub fn set_time(&mut self, now: Moment) {
        self.now = now;
        self.replica.set_time(now);
    }

    /// A follower only passes things on: the coordinator will hear from whoever leads.
    pub fn handle(
        &mut self,
        from: NodeId,
        message: ToShard,
        out: &mut Outbox,
    ) -> Result<(), Fault> {
        let leader = self.replica.leader().filter(|&leader| leader != self.setup.me);
        match (message, leader) {
            (ToShard::Inquire(inquiry), _) => leader::ask(inquiry, &self.setup, out),
            (ToShard::Finish(finish), Some(leader)) if self.setup.topology.is_coordinator(from) => {
                probe!("a shard's follower passes on a finish");
                out.push((leader, ToShard::Finish(Finish { timed: false, ..finish }).into()));
            }
            (message, _) => self.as_leader(out, |leader, cx| leader.handle(from, message, cx))?,
        }
        Ok(())
    }

    /// A decision group has a new leader, so its older attempts will hear nothing more unasked.
    pub fn handle_new_term(&mut self, group: GroupId, term: Term) {
        if let Some(leader) = &mut self.leader {
            leader.note_term(group, term);
        }
    }

    pub fn turn(&mut self, out: &mut Outbox) -> Result<(), Fault> {
        self.follow_log(out)?;
        self.as_leader(out, Leader::turn)?;
        self.follow_log(out)?;
        if self.marking.is_due(self.now) {
            self.advance_horizon();
        }
        Ok(())
    }

    pub fn status(&self) -> ReplicaStatus {
        let mut stats = self.stats.clone();
        if let Some(leader) = &self.leader {
            leader.measure(&mut stats, self.now);
        }
        self.replica.status(Work::Shard(Box::new(stats)))
    }

    pub fn locks(&self, limit: usize) -> Vec<LockHolder> {
        self.leader.as_ref().map_or_else(Vec::new, |leader| leader.describe(limit, self.now))
    }

    pub fn digest(&self) -> Result<u64, Fault> {
        self.replica.table().digest(|_, row| version::essence(row))
    }

    fn follow_log(&mut self, out: &mut Outbox) -> Result<(), Fault> {
        while let Some(event) = self.replica.poll() {
            match event {
                Event::Restore(state) => self.state = codec::decode(&state).expect("checksummed"),
                Event::Apply(_, entry) => {
                    for record in codec::decode_each(&entry) {
                        let record = record.expect("checksummed");
                        let applied = self.state.apply(record, &entry, self.replica.table_mut());
                        match (&mut self.leader, applied) {
                            (Some(leader), Applied::Staged(attempt)) => leader.vote(attempt, out),
                            (Some(leader), Applied::Committed(attempt, intent, at)) => {
                                leader.note_logged(attempt, &intent, at);
                            }
                            _ => {}
                        }
                    }
                }
                Event::Lead(term) => {
                    self.leader = Some(Leader::new(term, &self.state, self.now));
                    let news = Message::Leads(self.replica.group(), term);
                    let coordinators = self.setup.topology.coordinators();
                    out.extend(coordinators.iter().map(|&node| (node, news.clone())));
                }
                Event::Yield => self.leader = None,
                Event::CheckpointDue => {
                    let retention = version::retention(self.state.horizon);
                    self.replica.checkpoint(codec::encode(&self.state), retention);
                }
            }
        }
        Ok(())
    }

    fn as_leader(
        &mut self,
        out: &mut Outbox,
        act: impl FnOnce(&mut Leader, &mut Context) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let Self { replica, setup, state, leader: Some(leader), stats, now, .. } = self else {
            return Ok(());
        };
        act(leader, &mut Context { replica, setup, state, stats, now: *now, out })
    }

    fn advance_horizon(&mut self) {
        let retention = Duration::from_secs(self.setup.topology.file().retention.versions_s);
        while let Some((_, old)) = self.marks.pop_front_if(|(at, _)| self.now - *at >= retention) {
            self.state.horizon = self.state.horizon.max(old);
        }
        self.marks.push_back((self.now, self.state.newest));
    }
}
