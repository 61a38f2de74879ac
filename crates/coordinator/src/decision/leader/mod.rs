//! Two-phase commit, as run by a decision group's leader for one term.
//!
//! A commit goes through five files, each from its top:
//!
//! 1. `requests` answers an id that has an outcome, and takes on a new one.
//! 2. `prepare` starts an `attempt`, which sends the branches, and counts the votes.
//! 3. `decide` proposes the commit or the abort to the log.
//! 4. `finish` gets it back from there, and tells the shards.
//! 5. `telling` answers the client, once a shard, which `talliers` chooses, has logged that the group has come so far.
//!
//! On the way, `contention` says which branch goes first, `stamping` gives a commit its timestamp, `blame` gives an
//! abort its reason, `aborts` says when that frees its keys, and `proposals` gathers records into entries. `picking` gets a
//! claim its seats. `parcelling` logs the bodies ahead, and `relogging` logs them again for a shard that is slow.
//!
//! Nothing else is needed to follow one. `load`, with its `admission` and `feed_budget`, is told of each step. It can delay a commit,
//! turn it away, have a branch for an overdue shard go first, or have it aborted as busy if it has lost its room in the feeds.
//! In a flood of cancellations, `warnings` has the gateways turn commits away instead.
//! `retries`, `resolving`, `cancelling`, `orphans`, `recovery` and `reopening` are for after a failure. `cold` fetches old
//! outcomes, `collect` lets old records go, `following` and `breaking` serve the log's readers, `undo_timer` and `wait_timer` keep statistics, and `chronicle` explanations.
//! `ratifying` is for when groups are added, and `foresight` only warms the cache.
//!
//! Nobody hears an outcome, commit or abort, before it has come back from the log. A leader that is
//! deposed just vanishes: its clients ask again, and its shards ask what happened.

mod aborts;
mod admission;
mod attempt;
mod blame;
mod breaking;
mod cancelling;
mod chronicle;
mod cold;
mod collect;
mod contention;
mod decide;
mod feed_budget;
mod finish;
mod following;
mod foresight;
mod load;
mod orphans;
pub(super) mod parcelling;
mod picking;
mod prepare;
mod proposals;
mod ratifying;
mod recovery;
mod relogging;
mod reopening;
mod requests;
mod resolving;
mod retries;
mod stamping;
mod talliers;
mod telling;
mod undo_timer;
mod wait_timer;
mod warnings;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_model::status::DecisionStats;
use ledgerline_model::{AppId, ByGroup, GroupId, Term, Timestamp};
use ledgerline_protocol::{AttemptId, ContentDigest, Every, Moment, Request, TxnKey};
use ledgerline_replica::{Replica, Round};
use ledgerline_storage::Fault;
use smallvec::SmallVec;

pub use self::requests::known;
pub use self::telling::Telling;
use self::{attempt::Attempt, contention::Contention, proposals::Proposals, stamping::Stamping};
use self::{cold::ColdRequests, load::Load, undo_timer::UndoTimer};
use crate::decision::outcomes::State;
use crate::shared::keyed::Keyed;
use crate::shared::numbered::Numbered;
use crate::shared::timers::{Timers, Walk};
use crate::shared::waves::LastEntry;
use crate::{Caller, Shared};

pub struct DecisionLeader {
    group: GroupId,
    term: Term,
    /// Every id that has been taken on and has no outcome yet.
    pending: Keyed<TxnKey, Pending>,
    /// Every application that has had one of those.
    apps: BTreeSet<AppId>,
    /// Every attempt that may still commit, by sequence number.
    attempts: Numbered<Attempt>,
    /// One for each attempt: when to resend its branches, or give up.
    timers: Timers,
    /// Over the attempts, after a shard has changed its leader.
    rerouting: Walk,
    /// Each shard's latest *fence* that is in the log, or on its way there. That is the term of a new leader of the
    /// shard, which has none of its predecessors' claims. So their votes count no more.
    fences: ByGroup<Term>,
    /// The shards for which that is not a takeover's.
    recalled: BTreeSet<GroupId>,
    /// The version whose successions are in the log, or on their way there.
    layout: Timestamp,
    /// Likewise, that whose proposal of a date this leader has logged.
    ratifying: Timestamp,
    proposals: Proposals,
    last_entry: LastEntry,
    parcelling: parcelling::Parcelling,
    relogging: relogging::Relogging,
    /// "No outcome yet" is a read, which a deposed leader must not answer.
    lookups: VecDeque<(Round, Caller, Request)>,
    aborts: aborts::Aborts,
    cancelling: cancelling::Cancelling,
    cold: ColdRequests,
    orphans: orphans::Orphans,
    warnings: warnings::Warnings,
    undo_timer: UndoTimer,
    wait_timer: wait_timer::WaitTimer,
    chronicle: chronicle::Chronicle,
    pub load: Load,
    pub telling: Telling,
    contention: Contention,
    stamping: Stamping,
    committing: foresight::Committing,
    reopening: reopening::Reopening,
    collector: collect::Collector,
    following: following::Following,
    breaking: breaking::Breaking,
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
    charge: load::Charge,
    arrived: Moment,
    /// Its latest attempt, or zero before it has started.
    sequence: u64,
    /// A shard has said that its snapshot is gone.
    is_outdated: bool,
    is_cancelled: bool,
    /// When its outcome was put among the proposals. From then on nothing can change it.
    proposed: Option<Moment>,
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
        // So the groups begin with different shards.
        let first = shared.topology.shards().iter().cycle().nth(group.0.into());
        let first = first.map_or(GroupId::NONE, |it| it.id);
        Self {
            group,
            term,
            pending: Keyed::new(),
            apps: BTreeSet::new(),
            attempts: Numbered::starting_at(first_sequence(shared.clock.unix_ms)),
            timers: Timers::default(),
            rerouting: Walk::default(),
            fences: feeds.clone().map(|(shard, feed)| (shard, feed.fence)).collect(),
            recalled: feeds.filter(|(_, feed)| feed.fenced_by.is_none()).map(|it| it.0).collect(),
            layout: Timestamp::default(),
            ratifying: Timestamp::default(),
            proposals: Proposals::new(shared.tuning.turn_work, shared.tuning.entry_bytes),
            last_entry: LastEntry::default(),
            parcelling: <_>::default(),
            relogging: relogging::Relogging::new(term, shared.clock.now),
            lookups: VecDeque::new(),
            aborts: <_>::default(),
            cancelling: <_>::default(),
            cold: ColdRequests::default(),
            orphans: orphans::Orphans::new(shared),
            warnings: <_>::default(),
            undo_timer: UndoTimer::default(),
            wait_timer: <_>::default(),
            chronicle: <_>::default(),
            load: Load::new(group, term, &state.feeds, shared),
            contention: Contention::default(),
            telling: telling::Telling::new(shared.nonce(term), state, first),
            reopening: reopening::Reopening::default(),
            stamping: Stamping::new(state.newest),
            committing: <_>::default(),
            collector: collect::Collector::new(last_tick, &state.feeds, shared),
            following: following::Following::new(state.newest),
            breaking: breaking::Breaking::new(state, &shared.topology),
            chores: Every::new(Duration::from_millis(20)),
        }
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    pub fn attempts(&self) -> usize {
        self.attempts.len()
    }

    /// Runs after each batch of messages. A commit needs only `start_commits`, `stamp_waiting` and `propose_entry`.
    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let are_chores_due = self.chores.is_due(cx.now);
        self.watch_parcels(cx);
        if are_chores_due || self.relogging.is_behind {
            self.relog_overdue_bodies(cx);
        }
        if are_chores_due {
            self.log_closed_parcels(cx.now);
            self.move_horizon(cx);
            self.survey(cx);
            self.chronicle.watch_the_log(cx);
            self.load.send_probes(&mut self.proposals, cx);
        }
        self.wait_timer.look_for_a_wave(cx);
        self.log_breaks(cx);
        self.ask_to_reopen(cx);
        self.send_aborts(cx);
        self.stamp_waiting(cx);
        self.oblige_readers(cx);
        self.reroute(cx);
        self.check_timers(cx);
        self.answer_lookups(cx)?;
        self.start_commits(cx);
        self.confirm_aborts(cx);
        self.propose_entry(cx);
        Ok(())
    }

    fn attempt_id(&self, sequence: u64) -> AttemptId {
        AttemptId { group: self.group, term: self.term, sequence }
    }
}

/// A group on old disks has its terms again, and a shard may still hold a vote for an attempt of the first
/// leader that had this one. So the numbers begin with the date, and leave room for 65,536 in each millisecond.
/// Any date will do but that leader's own.
fn first_sequence(unix_ms: u64) -> u64 {
    ((unix_ms % (1 << 44)) << 16) + 1
}
