//! One replica of a decision group: it applies the log, answers what any replica can, and keeps a
//! `leader` while it leads.

pub mod feeds;
pub mod holds;
pub mod horizon;
pub mod leader;
pub mod outcomes;
pub mod questions;
mod restarts;
pub mod roll_call;

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use ledgerline_model::loss::Cause;
use ledgerline_model::status::{DecisionStats, Halt, ReplicaStatus, Work};
use ledgerline_model::{GroupId, NodeId, Outcome, Term, Timestamp, Topology};
use ledgerline_protocol::closing::AboutClosing;
use ledgerline_protocol::{
    Every, Extent, FeedOffset, Fence, Finish, Inquiry, LayoutMark, Leader, Message, Moment, Nonce,
    PageSize, ShardMemory, ToCoordinator, ToShard, Tuning, codec, probe,
};
use ledgerline_replica::{Callers, Event, Replica};
use ledgerline_storage::{Fault, Job};

use crate::Shared;
use crate::decision::leader::{Context, DecisionLeader};
use crate::decision::outcomes::{Applied, Decided, State};
use crate::decision::questions::{Question, Questions};
use crate::decision::restarts::{Life, Restarts};
use crate::decision::roll_call::{RollCall, Trust};
use crate::shared::thread_load::CROWDED;

/// Clients go by what most coordinators believe. One that has missed the news of a leader, and has no
/// requests of its own to forward, would never find out.
const ANNOUNCE_PERIOD: Duration = Duration::from_millis(500);
/// Shards hear so many announcements in a row, and then only one in so many. Each wakes every shard's leader.
const SHARDS_HEAR: u64 = 10;

/// How far ahead of its own log a decision group believes a shard about a term. A shard may lie, and terms can run out.
const BELIEVED_TERMS: u64 = 4_096;

pub struct DecisionReplica {
    pub replica: Replica,
    state: State,
    /// The state at the checkpoint that has begun, but for the commits in its feeds.
    outline: Option<State>,
    /// Only on the leader, and only for one term.
    decision_leader: Option<DecisionLeader>,
    /// Likewise, unless an operator has vouched.
    roll_call: Option<RollCall>,
    trust: Trust,
    /// As of when a leader was last heard to serve.
    lives: Vec<Life>,
    restarts: Restarts,
    /// The highest timestamp that shards have named. Only a read may have had it.
    issued: Timestamp,
    /// The shards that have named a later term of this group while it was in use. Each is believed
    /// only once, or one that lies could depose every leader.
    believed: BTreeSet<GroupId>,
    /// The latest such term, until this replica has moved on to it.
    later_term: Option<Term>,
    /// When the horizon last moved here.
    last_tick: Option<Moment>,
    questions: Questions,
    /// The catalog's leader, if it has asked who serves.
    callers: Callers,
    announcing: Every,
    /// Since this or any other group last had a new leader.
    announcements: u64,
    stats: DecisionStats,
}

impl DecisionReplica {
    pub fn new(replica: Replica, topology: &Topology) -> Self {
        Self {
            trust: Trust::Unknown,
            lives: Vec::new(),
            restarts: Restarts::default(),
            issued: Timestamp::default(),
            believed: BTreeSet::new(),
            later_term: None,
            roll_call: None,
            replica,
            state: State::new(topology),
            outline: None,
            decision_leader: None,
            last_tick: None,
            questions: Questions::default(),
            callers: Callers::default(),
            announcing: Every::new(ANNOUNCE_PERIOD),
            announcements: 0,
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

    /// Whether it leads, but must answer nobody.
    pub fn is_held_up(&self, now: Moment) -> bool {
        self.roll_call.as_ref().is_some_and(|it| it.holds_up_service(now))
            || self.state.restored_ms == State::UNDATED
    }

    pub fn vouch(&mut self) {
        // The operator cannot have accepted a loss that the leader has yet to find.
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| !it.has_found_nothing()) {
            self.replica.note_loss(match roll_call.halt() {
                Some(Halt::Forgotten { shard, commits }) => {
                    Cause::ForgottenOutcomes { shard, commits }
                }
                _ => Cause::Contradicted,
            });
            roll_call.accept_loss();
            self.trust = Trust::Vouched;
        }
    }

    pub fn excuse_silent_shards(&mut self) -> bool {
        let was_waiting = self.roll_call.as_mut().is_some_and(RollCall::excuse_the_silent);
        if was_waiting {
            if self.roll_call.as_ref().is_some_and(RollCall::lacks_a_shard) {
                self.replica.excuse();
            }
            self.replica.keep_set_aside();
            self.replica.note_in_use();
        }
        was_waiting
    }

    /// A leader, perhaps this one, says that it serves.
    pub fn handle_leads(&mut self, leader: Leader, shared: &mut Shared) {
        self.note_restarts(shared);
        if self.replica.term() == Some(leader.term) {
            self.learn(Trust::InUse);
            self.lives = self.lives();
        }
    }

    /// A leader that it does not follow may be on old disks, and this replica on the newer ones.
    pub fn handle_halted(&mut self, leader: NodeId, halt: Halt) {
        if self.replica.leader() == Some(leader) {
            self.learn(Trust::Broken(halt));
        }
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

    pub fn handle_surveyed_by_leader(
        &mut self,
        shard: GroupId,
        nonce: Nonce,
        reached: FeedOffset,
        memory: ShardMemory,
        topology: &Topology,
    ) {
        let Some(roll_call) = self.roll_call.as_mut().filter(|it| it.nonce == nonce) else {
            return;
        };
        if !roll_call.note(
            shard,
            reached,
            self.state.feeds.end_of(shard, topology),
            &mut self.replica,
        ) {
            return;
        }
        roll_call.await_layout(shard, memory.layout);
        self.recall_fence(shard, memory.term);
        let furthest = self.state.newest.0.saturating_add(BELIEVED_TERMS * Timestamp::PER_TERM);
        self.issued =
            self.issued.max(memory.issued.max(memory.layout.version).min(Timestamp(furthest)));
        let term = memory.group_term.min(Term(nonce.term.0 + BELIEVED_TERMS));
        // Until then a shard could hold the group up anyway, by its silence.
        if !self.replica.is_in_use() && term > nonce.term {
            self.replica.hear_of_term(term);
        } else if self.replica.term().is_some_and(|it| it < term) && self.believed.insert(shard) {
            self.later_term = self.later_term.max(Some(term));
        } else {
            return;
        }
        tracing::warn!(?shard, "a shard has heard of a later term of this decision group");
    }

    pub fn handle_surveyed_alone(
        &mut self,
        (shard, from): (GroupId, NodeId),
        nonce: Nonce,
        logged: FeedOffset,
        term: Term,
        layout: LayoutMark,
    ) {
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| it.nonce == nonce)
            && roll_call.note_replica((shard, from), logged)
        {
            roll_call.await_layout(shard, layout);
            self.recall_fence(shard, term);
        }
    }

    pub fn handle_present(
        &mut self,
        spare: NodeId,
        nonce: Nonce,
        layout: LayoutMark,
        topology: &Topology,
    ) {
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| it.nonce == nonce) {
            roll_call.note_spare(spare, layout, topology);
        }
    }

    fn recall_fence(&mut self, shard: GroupId, term: Term) {
        if let (Some(decision_leader), Some(roll_call)) =
            (&mut self.decision_leader, &mut self.roll_call)
        {
            decision_leader.recall_fence(shard, term);
            roll_call.await_fence(shard, term, &self.state.feeds);
        }
    }

    pub fn handle_who_serves(&mut self, from: NodeId, nonce: Nonce) {
        if self.replica.is_serving() {
            self.callers.push(from, Topology::CATALOG, nonce, &mut self.replica);
        }
    }

    fn answer_the_catalog(&mut self, shared: &mut Shared) {
        while self.is_serving(shared.clock.now)
            && let Some((to, _, nonce)) = self.callers.pop_confirmed(&self.replica)
        {
            shared.timestamp_client.ask_afresh();
            let newest = self.state.newest.max(shared.timestamp_client.issued()).max(self.issued);
            let fences = self.state.feeds.iter().map(|(shard, it)| (shard, it.fence)).collect();
            let (group, layout) = (self.replica.group(), shared.topology.version());
            shared.send(to, ToCoordinator::Serves { group, nonce, newest, fences, layout });
        }
    }

    pub fn handle_topology(&mut self, topology: &Topology) {
        self.decision_leader.iter_mut().for_each(|it| it.handle_topology(topology));
        self.roll_call.iter_mut().for_each(|it| it.handle_topology(topology));
    }

    /// Some other group has a new leader.
    pub fn handle_new_leader(&mut self, group: GroupId, topology: &Topology) {
        self.announcements = 0;
        if let Some(decision_leader) = &mut self.decision_leader {
            decision_leader.reopen_window(group, topology);
            decision_leader.handle_new_leader(group, topology);
        }
    }

    pub fn ask(&mut self, from: NodeId, question: Question) {
        self.questions.push(from, question);
    }

    fn answer_questions(&mut self, shared: &mut Shared) {
        let slice = shared.budget.slice();
        while shared.budget.allows(slice)
            && let Some((from, question)) = self.questions.pop()
        {
            match question {
                _ if self.is_held_up(shared.clock.now) => {}
                Question::Inquiry(inquiry) => self.handle_inquiry(from, inquiry, shared),
                Question::Fence(fence) => self.handle_fence(from, fence, shared),
            }
        }
    }

    fn handle_inquiry(&mut self, from: NodeId, inquiry: Inquiry, shared: &mut Shared) {
        let Inquiry { asker, shard, .. } = inquiry;
        if let Some((decision_leader, cx)) = self.decision_leader(shared) {
            let finishes = decision_leader.answer_inquiry(&inquiry, &cx);
            if from == asker {
                deliver(asker, shard, finishes, shared);
            } else if !finishes.is_empty() {
                probe!("an answer to an inquiry is relayed");
                shared.send(from, ToCoordinator::Relay { to: asker, shard, finishes });
            }
        } else if let Some(leader) = self.replica.leader().filter(|_| from == asker) {
            shared.send(leader, ToCoordinator::Inquire(inquiry));
        }
    }

    /// Any replica that has applied the fence can answer it.
    fn handle_fence(&mut self, from: NodeId, fence: Fence, shared: &mut Shared) {
        let is_glance = fence.size == PageSize::Glance;
        let is_for_it =
            !matches!(fence.size, PageSize::Reopened(_)) || self.decision_leader.is_some();
        if is_glance && self.replica.leader().is_none() {
            // The asker would go on to fence the other groups, though this one can log nothing.
        } else if is_glance
            || is_for_it && self.state.feeds.of(fence.shard).can_answer(fence.leader.term)
        {
            self.send_page(from, fence, shared);
        } else if let Some((decision_leader, _)) = self.decision_leader(shared) {
            decision_leader.fence(fence);
        } else if let Some(leader) = self.replica.leader().filter(|_| from == fence.asker) {
            shared.send(leader, ToCoordinator::Fence(fence));
        }
    }

    pub fn turn(&mut self, shared: &mut Shared) -> Result<(), Fault> {
        if self.roll_call.as_ref().is_none_or(RollCall::may_step_down)
            && let Some(term) = self.later_term.take()
        {
            self.replica.hear_of_term(term);
        }
        self.follow_log(shared);
        // First, so that no heir's fence gets ahead of its feed.
        if let Some((decision_leader, cx)) = self.decision_leader(shared) {
            decision_leader.follow_successions(&cx);
        }
        self.answer_questions(shared);
        let is_held_up = self.is_held_up(shared.clock.now);
        if let Some((decision_leader, mut cx)) = self.decision_leader(shared) {
            if !is_held_up {
                decision_leader.resume_cold_requests(&mut cx)?;
            }
            decision_leader.turn(&mut cx)?;
        }
        self.follow_log(shared);
        let trail = &mut self.replica.lender.trail;
        trail.keep(self.state.holds.wanted(trail.is_young()));
        self.complete_checkpoint();
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.turn(&self.state.feeds, &self.replica, shared);
            if roll_call.has_outlived_its_vouch() {
                (self.trust, self.roll_call) = (Trust::InUse, None);
            }
        }
        self.answer_the_catalog(shared);
        if let Some(term) = self.replica.term().filter(|_| self.is_serving(shared.clock.now))
            && self.announcing.is_due(shared.clock.now)
        {
            self.replica.note_in_use();
            self.announce(term, shared);
        }
        Ok(())
    }

    /// How many attempts are in progress here.
    pub fn attempts(&self) -> usize {
        self.decision_leader.as_ref().map_or(0, DecisionLeader::attempts)
    }

    /// How near a leader is to the first of its bounds that more groups would relieve: on its log's
    /// speed, its feeds and its attempts. At one, transactions wait. `None` unless it leads.
    ///
    /// Attempts also pile up behind slow shards, and on a machine that is short of cores. Each further group
    /// would make those worse, so then only the feeds count: a commit for which they have no room is refused.
    pub fn fullness(&self, tuning: &Tuning, contention: f64) -> Option<f64> {
        let leader = self.decision_leader.as_ref()?;
        let (throttled, feeds) = (leader.throttled(), leader.room.fullness());
        if contention >= CROWDED || throttled.iter().any(|&it| it != self.replica.group()) {
            return Some(feeds);
        }
        let attempts = leader.attempts() as f64 / tuning.attempts as f64;
        Some(f64::from(!throttled.is_empty()).max(attempts).max(feeds))
    }

    pub fn parked(&self) -> usize {
        self.decision_leader.as_ref().map_or(0, DecisionLeader::parked)
    }

    /// `None` unless it leads, since a replica that has just started may have applied little.
    pub fn horizon_ms(&self) -> Option<u64> {
        Some(self.state.horizon.before_ms).filter(|&it| it > 0 && self.replica.is_serving())
    }

    pub fn newest_commit(&self) -> Timestamp {
        self.state.newest
    }

    pub fn status(&self, now: Moment) -> ReplicaStatus {
        let in_flight = self.decision_leader.as_ref().map_or(0, DecisionLeader::in_flight) as u64;
        let throttled =
            self.decision_leader.as_ref().map_or_else(Vec::new, DecisionLeader::throttled);
        let kept = self.state.feeds.commits() as u64;
        let halt = self.roll_call.as_ref().and_then(RollCall::halt);
        let awaited = self.roll_call.as_ref().map_or_else(Vec::new, |it| it.awaited(now));
        let is_contradicted = self.roll_call.as_ref().is_some_and(RollCall::is_contradicted);
        let stats = DecisionStats {
            halt,
            awaited,
            is_contradicted,
            in_flight,
            throttled,
            kept,
            archive_age_s: self.state.holds.archive_age_s(),
            ..self.stats.clone()
        };
        let work = Work::Decision(stats.into());
        ReplicaStatus { serving: self.is_serving(now), ..self.replica.status(work) }
    }

    pub fn digest(&self) -> Job<Result<u64, Fault>> {
        self.state.digest(self.replica.table())
    }

    /// An operator's word outranks any leader's.
    fn learn(&mut self, trust: Trust) {
        if !matches!(self.trust, Trust::Vouched) {
            self.trust = trust;
        }
    }

    /// Of each member. It changes when that replica restarts, or finds that it has lost data.
    fn lives(&self) -> Vec<Life> {
        self.replica.seen().iter().map(|it| (it.generation, it.life)).collect()
    }

    /// The shards' leaders are asked to speak again, so that restarts do not add up over time.
    fn note_restarts(&mut self, shared: &mut Shared) {
        if self.restarts.note(&self.lives(), shared.clock.now) {
            shared.topology.shards().iter().for_each(|shard| shared.directory.doubt(shard.id));
        }
    }

    fn has_outlasted_a_leader_of(&mut self, shard: GroupId, shared: &mut Shared) -> bool {
        self.note_restarts(shared);
        shared.directory.last_led(shard).is_some_and(|it| !self.restarts.has_a_majority_since(it))
    }

    fn is_serving(&self, now: Moment) -> bool {
        self.replica.is_serving() && !self.is_held_up(now)
    }

    /// The feeds hold megabytes at any instant, and writing those again would hold up the log. But
    /// a moment later the shards have logged them, and the checkpoint can leave them out.
    fn complete_checkpoint(&mut self) {
        if self.replica.lender.trail.awaits_reader() && self.replica.can_checkpoint_wait() {
            return;
        }
        let is_time = |outline: &mut State| {
            self.state.feeds.have_passed(&outline.feeds) || !self.replica.can_checkpoint_wait()
        };
        if let Some(mut state) = self.outline.take_if(is_time) {
            self.state.feeds.fill(&mut state.feeds);
            self.replica.complete_checkpoint(state.encode());
        }
    }

    fn send_page(&mut self, from: NodeId, fence: Fence, shared: &mut Shared) {
        let has_known_a_leader =
            fence.size == PageSize::Glance && self.has_outlasted_a_leader_of(fence.shard, shared);
        let (feed, as_of) = (self.state.feeds.of(fence.shard), self.replica.applied_term());
        let answer = match fence.size {
            PageSize::Small | PageSize::Full => {
                feed.answer(fence, as_of, shared.tuning.chunk_bytes)
            }
            PageSize::Extent | PageSize::Glance => {
                ToShard::Extent(feed.extent(fence, has_known_a_leader))
            }
            PageSize::Reopened(closing) => {
                let leader = self.decision_leader.as_mut();
                let Some(reopened) = leader.and_then(|it| it.reopening_for(&fence, closing)) else {
                    return;
                };
                let extent = Extent { reopened, ..feed.extent(fence, true) };
                if from != fence.asker {
                    let relay = AboutClosing::RelayExtent(fence.asker, extent);
                    return shared.send(from, ToCoordinator::Closing(relay));
                }
                ToShard::Extent(extent)
            }
        };
        shared.send(fence.asker, answer);
    }

    fn follow_log(&mut self, shared: &mut Shared) {
        while let Some(event) = self.replica.poll() {
            match event {
                Event::Restore(state) => {
                    self.state = State::decode(&state).expect("checksummed");
                    self.replica.lender.trail.annotate(self.state.newest, Vec::new());
                    self.state.feeds.rebuild_indexes();
                    (self.outline, self.last_tick) = (None, None);
                }
                Event::Apply(term, entry) => self.apply(term, &entry, shared),
                Event::Lead(term) => self.lead(term, shared),
                Event::Yield => {
                    (self.decision_leader, self.callers) = Default::default();
                    self.roll_call.take_if(|_| !matches!(self.trust, Trust::Vouched));
                }
                Event::CheckpointDue => {
                    self.replica.begin_checkpoint(self.state.retention());
                    self.outline = Some(self.state.outline());
                }
            }
        }
    }

    fn apply(&mut self, term: Term, entry: &Bytes, shared: &mut Shared) {
        let (mut void, mut is_sorted) = (Vec::new(), true);
        for (number, record) in (0..).zip(codec::decode_each(entry)) {
            let (record, mark) = (record.expect("checksummed"), self.state.newest);
            let applied = self.state.apply(record, term, entry, self.replica.table_mut());
            match applied {
                Applied::Ticked => self.last_tick = Some(shared.clock.now),
                Applied::Decided(_, None) => void.push(number),
                Applied::Decided(_, Some(Decided { outcome: Outcome::Committed(at), .. })) => {
                    is_sorted &= at > mark;
                }
                _ => {}
            }
            let Some((decision_leader, mut cx)) = self.decision_leader(shared) else { continue };
            match applied {
                Applied::Decided(txn, decided) => {
                    decision_leader.handle_decided(txn, decided, &mut cx)
                }
                Applied::Fenced(fence) => self.ask(fence.asker, Question::Fence(fence)),
                Applied::Dropped(shard, bytes) => decision_leader.room.give_back(shard, bytes),
                Applied::Probed(id) => decision_leader.handle_probed(id.group, id, cx.now),
                Applied::Recalled | Applied::Followed | Applied::Ticked => {}
            }
        }
        self.replica.lender.trail.annotate(self.state.newest, void);
        // The first release logged commits in any order.
        if !is_sorted {
            self.replica.lender.trail.leave_gap();
        }
    }

    fn lead(&mut self, term: Term, shared: &mut Shared) {
        let last_tick = self.last_tick.unwrap_or(shared.clock.now);
        self.decision_leader =
            Some(DecisionLeader::new(self.replica.group(), term, &self.state, last_tick, shared));
        // A peer could have made commits without this replica, and then have gone back to an old disk.
        if matches!(self.trust, Trust::InUse) && self.lives != self.lives() {
            self.trust = Trust::Unknown;
        }
        self.roll_call = Some(RollCall::begin(self.trust, term, &self.replica, shared));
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

/// The node may hold another shard by now.
pub fn deliver(to: NodeId, shard: GroupId, finishes: Vec<Finish>, shared: &mut Shared) {
    if shared.topology.shard_of(to) != Some(shard) {
        return;
    }
    for finish in finishes {
        shared.send(to, ToShard::Finish(finish));
    }
}
