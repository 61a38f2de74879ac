//! One replica of a decision group: it applies the log, answers what any replica can, and keeps a
//! `leader` while it leads. A commit passes only through `leader` and `applying`.

mod answering;
mod applying;
mod authors;
pub mod bodies;
pub mod breaks;
mod checkpoints;
pub mod clearance;
pub mod feeds;
pub mod heads;
pub mod holds;
pub mod horizon;
pub mod leader;
mod old_disks;
pub mod outcomes;
pub mod parcels;
pub mod questions;
pub mod replicas;
mod report;
mod unread;

use std::time::Duration;

use ledgerline_model::status::DecisionStats;
use ledgerline_model::{GroupId, Term, Timestamp, Topology};
use ledgerline_protocol::{Every, FeedOffset, Message, Moment};
use ledgerline_replica::{Callers, Replica};
use ledgerline_storage::Fault;

pub use self::answering::deliver;
use crate::Shared;
use crate::decision::clearance::{Clearance, Evidence};
use crate::decision::leader::{Context, DecisionLeader};
use crate::decision::outcomes::State;
use crate::decision::questions::Questions;

/// Clients go by what most coordinators believe. One that has missed the news of a leader, and has no
/// requests of its own to forward, would never find out.
const ANNOUNCE_PERIOD: Duration = Duration::from_millis(500);
/// Shards hear so many announcements in a row, and then only one in so many. Each wakes every shard's leader.
const SHARDS_HEAR: u64 = 10;

pub struct DecisionReplica {
    pub replica: Replica,
    state: State,
    /// The state at the checkpoint that has begun, but for the commits in its feeds.
    outline: Option<State>,
    /// The term and index up to which the log has been searched for its newest commit, and that commit.
    unapplied: ((Term, u64), Timestamp),
    /// Only on the leader, and only for one term.
    decision_leader: Option<DecisionLeader>,
    clearance: Clearance,
    /// When the horizon last moved here.
    last_tick: Option<Moment>,
    questions: Questions,
    /// The catalog's leader, if it has asked who serves.
    callers: Callers,
    announcing: Every,
    /// Since this or any other group last had a new leader.
    announcements: u64,
    stats: DecisionStats,
    /// How many it has applied since this was last taken.
    pub new_outcomes: usize,
}

impl DecisionReplica {
    pub fn new(replica: Replica, topology: &Topology) -> Self {
        Self {
            replica,
            state: State::new(topology),
            outline: None,
            unapplied: Default::default(),
            decision_leader: None,
            clearance: Clearance::new(),
            last_tick: None,
            questions: Questions::default(),
            callers: Callers::default(),
            announcing: Every::new(ANNOUNCE_PERIOD),
            announcements: 0,
            new_outcomes: 0,
            stats: Default::default(),
        }
    }

    pub fn decision_leader<'a>(
        &'a mut self,
        shared: &'a mut Shared,
    ) -> Option<(&'a mut DecisionLeader, Context<'a>)> {
        let Self { replica, state, decision_leader, stats, .. } = self;
        let decision_leader = decision_leader.as_mut().filter(|_| replica.is_serving())?;
        Some((decision_leader, Context { now: shared.clock.now, replica, state, stats, shared }))
    }

    pub fn handle_surveyed(
        &mut self,
        by: (GroupId, Term),
        logged: FeedOffset,
        shared: &mut Shared,
    ) {
        if let Some((decision_leader, cx)) = self.decision_leader(shared) {
            decision_leader.handle_surveyed(by, logged, &cx);
        }
    }

    pub fn handle_topology(&mut self, topology: &Topology) {
        self.decision_leader.iter_mut().for_each(|it| it.handle_topology(topology));
        self.clearance.note_layout(topology);
    }

    /// Some other group has a new leader.
    pub fn handle_new_leader(&mut self, group: GroupId, topology: &Topology) {
        self.announcements = 0;
        if let Some(decision_leader) = &mut self.decision_leader {
            decision_leader.handle_new_leader(group, topology);
        }
    }

    /// A follower leaves entries of at least `left_bytes` to [another thread](replicas).
    fn turn(&mut self, left_bytes: Option<usize>, shared: &mut Shared) -> Result<(), Fault> {
        self.observe(Evidence::TurnBegins, shared);
        self.follow_log(left_bytes, shared);
        // First, so that no heir's fence gets ahead of its feed.
        if let Some((decision_leader, cx)) = self.decision_leader(shared) {
            decision_leader.follow_successions(&cx);
            decision_leader.follow_growths(&cx);
        }
        self.answer_questions(shared);
        let is_held_up = self.is_held_up(shared.clock.now);
        if let Some((decision_leader, mut cx)) = self.decision_leader(shared) {
            if !is_held_up {
                decision_leader.resume_cold_requests(&mut cx)?;
                decision_leader.follow_the_catalog(&mut cx);
            }
            decision_leader.turn(&mut cx)?;
        }
        self.follow_log(left_bytes, shared);
        if let Some((decision_leader, mut cx)) =
            self.decision_leader(shared).filter(|_| !is_held_up)
        {
            decision_leader.telling.turn(&mut cx);
            decision_leader.note_told(&mut cx);
        }
        self.release_parcels(shared);
        self.enclose_parcels(shared.tuning.chunk_bytes);
        self.pass_on_holds(&shared.topology);
        self.pass_on_breaks();
        self.complete_checkpoint(shared.tuning.turn_work, shared.topology.layout().versions.active);
        self.observe(Evidence::TurnEnds, shared);
        self.answer_the_catalog(shared);
        self.observe(Evidence::Time, shared);
        if let Some(term) = self.replica.term().filter(|_| self.is_serving(shared.clock.now))
            && self.announcing.is_due(shared.clock.now)
        {
            self.replica.note_in_use();
            self.announce(term, shared);
        }
        Ok(())
    }

    /// A wave is leaving for the shards.
    pub fn handle_wave(&mut self, shared: &mut Shared) {
        if let Some((decision_leader, mut cx)) = self.decision_leader(shared) {
            decision_leader.handle_wave(&mut cx);
        }
    }

    fn lead(&mut self, term: Term, shared: &mut Shared) {
        let last_tick = self.last_tick.unwrap_or(shared.clock.now);
        self.decision_leader =
            Some(DecisionLeader::new(self.replica.group(), term, &self.state, last_tick, shared));
        self.observe(Evidence::Elected(term), shared);
        self.announce_afresh();
    }

    fn stop_leading(&mut self, shared: &mut Shared) {
        (self.decision_leader, self.callers) = Default::default();
        self.observe(Evidence::Deposed, shared);
    }

    fn is_serving(&self, now: Moment) -> bool {
        self.replica.is_serving() && !self.is_held_up(now)
    }

    fn announce_afresh(&mut self) {
        (self.announcing, self.announcements) = (Every::new(ANNOUNCE_PERIOD), 0);
    }

    /// Shards are told too, so that they ask about the attempts that the last leader left in doubt.
    fn announce(&mut self, term: Term, shared: &mut Shared) {
        let group = self.replica.group();
        shared.announce(group, term);
        self.announcements += 1;
        if self.announcements > SHARDS_HEAR && !self.announcements.is_multiple_of(SHARDS_HEAR) {
            return;
        }
        for shard in shared.topology.shards() {
            let leader = shared.directory.leader_of(shard.id);
            shared.out.extend(leader.map(|it| (it.node, Message::Leads(group, term))));
        }
    }
}
