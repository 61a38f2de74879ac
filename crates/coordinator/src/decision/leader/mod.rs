//! Two-phase commit, as run by a decision group's leader for one term.
//!
//! A commit goes through three files. `requests` answers it if its id has an outcome already. `deciding`
//! takes the id on, logs its outcome and gives the answer. In between, `attempt` prepares its branches,
//! counts the votes, and finishes it at the shards.
//!
//! The rest serve those. `admission` and `load` say when an attempt may begin, `contention` in what order
//! its branches go, and `stamping` gives it its timestamp, or `blame` its reason. `proposals` has what waits
//! for the log, and `cold` what waits for the disk. `collect` lets old records go, `following` serves the log's
//! readers, and `recovery` and `reopening` are for after a failure.
//!
//! Nobody hears an outcome, commit or abort, before it has come back from the log. A leader that is
//! deposed just vanishes: its clients ask again, and its shards ask what happened.

mod admission;
mod attempt;
mod blame;
mod cold;
mod collect;
mod contention;
mod deciding;
mod following;
mod load;
mod proposals;
mod recovery;
mod reopening;
mod requests;
mod stamping;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_model::status::DecisionStats;
use ledgerline_model::{AppId, ByGroup, GroupId, Term, Timestamp, Topology};
use ledgerline_protocol::{ContentDigest, Every, HashMap, Moment, Request, TxnKey};
use ledgerline_replica::{Replica, Round};
use ledgerline_storage::Fault;
use smallvec::SmallVec;

use self::{admission::Admission, cold::ColdRequests};
use self::{attempt::Attempt, contention::Contention, proposals::Proposals, stamping::Stamping};
use crate::decision::{feeds::FeedBudget, outcomes::State};
use crate::shared::numbered::Numbered;
use crate::shared::timers::{Timers, Walk};
use crate::shared::waves::LastEntry;
use crate::{Caller, Shared};

pub struct DecisionLeader {
    group: GroupId,
    term: Term,
    /// Every id that has been taken on and has no outcome yet.
    pending: HashMap<TxnKey, Pending>,
    pending_bytes: usize,
    /// How many of those ids came only to be cancelled.
    cancelling: usize,
    /// Every application that has had one of those.
    apps: BTreeSet<AppId>,
    /// How many of those have had to wait for a key.
    parked: usize,
    /// Every attempt that may still commit, by sequence number.
    attempts: Numbered<Attempt>,
    /// One for each attempt: when to resend its branches, or give up.
    timers: Timers,
    /// Over the attempts, after a shard has changed its leader.
    rerouting: Walk,
    /// The latest fence that is in the log, or on its way there.
    fences: ByGroup<Term>,
    /// The shards for which that is not a takeover's.
    recalled: BTreeSet<GroupId>,
    /// The version whose successions are in the log, or on their way there.
    layout: Timestamp,
    pub room: FeedBudget,
    proposals: Proposals,
    last_entry: LastEntry,
    /// "No outcome yet" is a read, which a deposed leader must not answer.
    lookups: VecDeque<(Round, Caller, Request)>,
    cold: ColdRequests,
    /// The abort that is being timed, and since when.
    timed_undo: Option<(u64, Moment)>,
    admission: Admission,
    contention: Contention,
    stamping: Stamping,
    reopening: reopening::Reopening,
    collector: collect::Collector,
    following: following::Following,
    chores: Every,
}

/// The rest of the node, for the length of one call.
pub struct Context<'a> {
    pub now: Moment,
    pub replica: &'a mut Replica,
    pub state: &'a State,
    pub stats: &'a mut DecisionStats,
    pub shared: &'a mut Shared,
}

/// A request that waits for an id's outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Asker {
    caller: Caller,
    /// Of the content that it sent. A `resolve` sends none.
    digest: Option<ContentDigest>,
}

struct Pending {
    askers: SmallVec<[Asker; 1]>,
    bytes: usize,
    arrived: Moment,
    /// Its first attempt and its latest, or zero before it is admitted.
    first_sequence: u64,
    sequence: u64,
    /// A shard has said that its snapshot is gone.
    is_outdated: bool,
    is_parked: bool,
    came_to_be_cancelled: bool,
    is_cancelled: bool,
    /// When its outcome was put among the proposals. From then on nothing can change it.
    proposed: Option<Moment>,
}

/// Each group, and whether it is a shard.
fn kinds(topology: &Topology) -> impl Iterator<Item = (GroupId, bool)> {
    topology.groups().iter().map(|group| (group.id, group.store().is_some()))
}

impl DecisionLeader {
    pub fn new(
        group: GroupId,
        term: Term,
        state: &State,
        last_tick: Moment,
        shared: &Shared,
    ) -> Self {
        // The log may know of shards that this node's layout lacks.
        let feeds = state.feeds.iter();
        Self {
            group,
            term,
            pending: HashMap::default(),
            pending_bytes: 0,
            cancelling: 0,
            apps: BTreeSet::new(),
            parked: 0,
            attempts: Numbered::starting_at(first_sequence(shared.clock.unix_ms)),
            timers: Timers::default(),
            rerouting: Walk::default(),
            fences: feeds.clone().map(|(shard, feed)| (shard, feed.fence)).collect(),
            recalled: feeds.filter(|(_, feed)| feed.fenced_by.is_none()).map(|it| it.0).collect(),
            layout: Timestamp::default(),
            room: FeedBudget::new(
                &state.feeds,
                shared.tuning.feed_bytes,
                shared.topology.shards().len(),
            ),
            proposals: Proposals::new(shared.tuning.turn_work, shared.tuning.entry_bytes),
            last_entry: LastEntry::default(),
            lookups: VecDeque::new(),
            cold: ColdRequests::default(),
            timed_undo: None,
            admission: Admission::new(group, kinds(&shared.topology), shared.tuning.attempts),
            contention: Contention::default(),
            reopening: reopening::Reopening::default(),
            stamping: Stamping::new(state.newest),
            collector: collect::Collector::new(last_tick, shared),
            following: <_>::default(),
            chores: Every::new(Duration::from_millis(20)),
        }
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    pub fn parked(&self) -> usize {
        self.parked
    }

    pub fn attempts(&self) -> usize {
        self.attempts.len()
    }

    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        if self.chores.is_due(cx.now) {
            self.move_horizon(cx);
            self.survey(cx);
            self.send_probes(cx);
        }
        self.ask_to_reopen(cx);
        self.stamp_waiting(cx);
        self.oblige_readers(cx);
        self.reroute(cx);
        self.check_timers(cx);
        self.answer_lookups(cx)?;
        self.admit(cx);
        self.propose_entry(cx);
        Ok(())
    }
}

/// A group on old disks has its terms again, and a shard may still hold a vote for an attempt of the first
/// leader that had this one. So the numbers begin with the date, and leave room for 65,536 in each millisecond.
/// Any date will do but that leader's own.
fn first_sequence(unix_ms: u64) -> u64 {
    ((unix_ms % (1 << 44)) << 16) + 1
}
