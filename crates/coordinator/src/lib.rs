//! A coordinator node. It knows nothing of what the stores hold.
//!
//! - The `gateway` takes any request: it carries out reads, and passes the rest to their leader.
//! - `firing` turns the timers that shards offer into requests for the gateway.
//! - Each `decision` group has a replica here. Its log of `outcomes` is the commit point, and
//!   its `feeds` keep each commit until the shards have logged it. While it leads, its `leader` runs
//!   two-phase commit for the ids that hash to the group. A `roll_call` shows if its log is old.
//! - The `catalog`, on three of the nodes, issues the timestamps that the `stamper` asks for.
//! - The `directory` remembers who leads each group, `dates` what the other clocks say, and
//!   `detours` which links are cut or poor. `open_groups` says how many groups should take new ids.
//!
//! These parts talk by messages even within a node, so there is one path whoever leads what. They
//! share the thread by a `budget`, so that a turn is short however much is waiting. The
//! clock of the `waves` says when they write to the shards, ask for timestamps and log decisions.

mod catalog;
mod decision;
mod firing;
mod gateway;
pub mod history;
mod shared;

use std::collections::{BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

use ledgerline_model::status::{Histogram, ReplicaStatus};
use ledgerline_model::{Date, GroupId, NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::closing::AboutClosing;
use ledgerline_protocol::{
    AttemptId, CensusRound, Clock, EncodedLayout, Every, HeirReport, Inquiry, LayoutMark, Leader,
    Message, Moment, NodeReport, Nonce, Outbox, Reply, Request, RequestId, Response, ShardRead,
    ToCoordinator, ToShard, Tuning, work,
};
use ledgerline_replica::Replica;
use ledgerline_storage::{Fault, Job, Lane};

use self::catalog::Catalog;
use self::decision::DecisionReplica;
use self::decision::leader::{Context, DecisionLeader};
use self::decision::questions::Question;
use self::firing::Firing;
use self::gateway::Gateway;
use self::shared::budget::{self, Budget};
use self::shared::dates::Dates;
use self::shared::detours::Detours;
use self::shared::directory::Directory;
use self::shared::open_groups::OpenGroups;
use self::shared::stamper::{Answer, Purpose, TimestampClient};
use self::shared::thread_load::ThreadLoad;
use self::shared::tokens::Tokens;
use self::shared::waves::Waves;

const REMINDER_PERIOD: Duration = Duration::from_millis(250);

pub struct Coordinator {
    shared: Shared,
    gateway: Gateway,
    firing: Firing,
    decision_replicas: Vec<DecisionReplica>,
    catalog: Option<Catalog>,
    /// Timestamps that have come, and have yet to be handed to whoever asked for them.
    stamped: VecDeque<(Purpose, Timestamp)>,
    reminding: Every,
    thread_load: ThreadLoad,
    /// The work meter when this turn began.
    spent_before: work::Work,
}

/// What every part of the node uses.
struct Shared {
    topology: Arc<Topology>,
    tuning: Tuning,
    /// Drawn at random when the node started.
    life: u64,
    /// When the node started, unless its disks were empty or had been in use since the machine booted.
    rebooted: Option<Moment>,
    clock: Clock,
    budget: Budget,
    dates: Dates,
    detours: Detours,
    directory: Directory,
    /// The latest layout of any node that has called, and that some coordinator's layout lacked.
    forgotten: LayoutMark,
    open_groups: OpenGroups,
    timestamp_client: TimestampClient,
    tokens: Tokens,
    waves: Waves,
    out: Outbox,
}

/// The gateway, here or on another node, that waits for a response.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Caller(NodeId, RequestId);

impl Shared {
    fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        work::charge(budget::cost::MESSAGE);
        match message.into() {
            Message::Shard(message) => self.waves.hold(to, message),
            message => self.out.push((to, message)),
        }
    }

    fn respond(&mut self, Caller(node, id): Caller, response: Response) {
        self.send(node, Message::Response(id, response));
    }

    fn nonce(&self, term: Term) -> Nonce {
        Nonce { life: self.life, term, unix_ms: self.clock.unix_ms }
    }

    fn announce(&mut self, group: GroupId, term: Term) {
        let coordinators = self.topology.coordinators().iter();
        self.out.extend(coordinators.map(|&node| (node, Message::Leads(group, term))));
    }
}

impl Coordinator {
    /// Requests are numbered from `first_number`, which must be random, so that an answer to an
    /// earlier life of this node cannot be taken for an answer to this one.
    pub fn new(
        replicas: Vec<Replica>,
        topology: Arc<Topology>,
        me: NodeId,
        tuning: Tuning,
        first_number: u64,
        now: Moment,
    ) -> Self {
        let may_be_old = replicas.iter().any(|it| !it.is_in_use() && it.last_index() > 0);
        let (catalog, decision_replicas): (Vec<_>, Vec<_>) =
            replicas.into_iter().partition(|replica| replica.group() == Topology::CATALOG);
        Self {
            decision_replicas: decision_replicas
                .into_iter()
                .map(|it| DecisionReplica::new(it, &topology))
                .collect(),
            catalog: catalog.into_iter().next().map(|it| Catalog::new(it, &topology)),
            gateway: Gateway::new(first_number, &topology, &tuning),
            firing: Firing::new(),
            thread_load: ThreadLoad::new(tuning.cores),
            shared: Shared {
                budget: Budget::new(&tuning),
                dates: Dates::new(&topology),
                detours: Detours::new(me),
                directory: Directory::new(),
                forgotten: LayoutMark::default(),
                open_groups: OpenGroups::default(),
                timestamp_client: TimestampClient::new(first_number),
                tokens: Tokens::default(),
                waves: Waves::new(&tuning),
                life: first_number,
                rebooted: may_be_old.then_some(now),
                clock: Clock::default(),
                out: Outbox::new(),
                topology,
                tuning,
            },
            stamped: VecDeque::new(),
            spent_before: work::spent(),
            reminding: Every::new(REMINDER_PERIOD),
        }
    }

    /// Begins a turn.
    pub fn set_clock(&mut self, clock: Clock) {
        self.shared.budget = Budget::new(&self.shared.tuning);
        self.spent_before = work::spent();
        self.shared.clock = clock;
        self.shared.dates.set_clock(clock);
        self.replicas().for_each(|replica| replica.set_clock(clock));
    }

    pub fn add_replica(&mut self, replica: Replica) {
        let topology = &self.shared.topology;
        if replica.group() == Topology::CATALOG {
            self.catalog = Some(Catalog::new(replica, topology));
        } else {
            self.decision_replicas.push(DecisionReplica::new(replica, topology));
            self.decision_replicas.sort_by_key(|it| it.replica.group());
        }
    }

    /// To its callers that is as if it had crashed.
    pub fn drop_replica(&mut self, group: GroupId) {
        self.catalog.take_if(|_| group == Topology::CATALOG);
        self.decision_replicas.retain(|it| it.replica.group() != group);
    }

    /// The later topology [extends](Topology::extends) the earlier one.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        let Shared { topology: earlier, waves, directory, dates, .. } = &mut self.shared;
        let has_moved = |&node: &NodeId| earlier.shard_of(node) != topology.shard_of(node);
        earlier.nodes().filter(has_moved).for_each(|node| waves.forget(node));
        directory.forget_former_holders(earlier, &topology);
        dates.set_topology(&topology);
        self.decision_replicas.iter_mut().for_each(|it| it.handle_topology(&topology));
        let owners = self.shared.topology.stores().iter().flat_map(|store| &store.shards);
        let replaced = owners.filter(|&&shard| topology.lineage().is_replaced(shard));
        replaced.for_each(|&shard| self.gateway.handle_new_leader(shard));
        self.shared.topology = topology;
    }

    /// The latest that this node's replica of the catalog has applied.
    pub fn logged_layout(&self) -> Option<&EncodedLayout> {
        self.catalog.as_ref().map(Catalog::layout)
    }

    pub fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        let catalog = self.catalog.iter_mut().map(|catalog| &mut catalog.replica);
        catalog.chain(
            self.decision_replicas.iter_mut().map(|decision_replica| &mut decision_replica.replica),
        )
    }

    /// A client's request, from the API layer.
    pub fn accept(&mut self, id: RequestId, request: Request, timeout: Duration) {
        self.gateway.accept(id, request, timeout, &mut self.shared);
    }

    pub fn withdraw(&mut self, ids: &BTreeSet<RequestId>) {
        self.gateway.withdraw(ids, &self.shared);
    }

    /// A request that a gateway has passed on. If this node does not serve the group that it is for,
    /// it is dropped, and the gateway sends it again when it hears who does.
    pub fn handle_request(
        &mut self,
        from: NodeId,
        id: RequestId,
        request: Request,
        timeout: Duration,
    ) -> Result<(), Fault> {
        let (caller, shared) = (Caller(from, id), &mut self.shared);
        // The gateway has a later layout. It sends the request again, and this node will have caught up.
        if let Request::Commit(plan) = &request
            && plan.branches.iter().any(|it| shared.topology.recall_group(it.shard).is_none())
        {
            return Ok(());
        }
        match (gateway::group_for(&request, &shared.topology), &mut self.catalog) {
            (Some(Topology::CATALOG), Some(catalog)) => catalog.handle(caller, request, shared),
            (Some(group), _) => {
                if !decision::roll_call::is_too_soon_for(&request, shared)
                    && !self.is_held_up(group)
                    && let Some((decision_leader, mut cx)) = self.decision_leader_of(group)
                {
                    decision_leader.handle_request(caller, request, timeout, &mut cx)?;
                }
            }
            (None, _) => {}
        }
        Ok(())
    }

    pub fn handle_response(&mut self, from: NodeId, id: RequestId, response: Response) {
        self.gateway.handle_response(from, id, response, &mut self.shared);
    }

    /// A spare's answer to a roll call.
    pub fn handle_present(
        &mut self,
        from: NodeId,
        group: GroupId,
        nonce: Nonce,
        layout: LayoutMark,
    ) {
        if let Some(decision_replica) = find(&mut self.decision_replicas, group) {
            decision_replica.handle_present(from, nonce, layout, &self.shared.topology);
        }
    }

    pub fn handle_report(&mut self, from: NodeId, round: CensusRound, report: NodeReport) {
        if let Some(census) = self.catalog.as_mut().and_then(Catalog::census) {
            census.note(from, round, report, &self.shared.topology);
        }
    }

    pub fn handle_forgotten_node(&mut self, its_layout: LayoutMark) {
        self.shared.forgotten = self.shared.forgotten.max(its_layout);
    }

    pub fn handle_heir_report(&mut self, heir: GroupId, report: HeirReport) {
        if let Some(successions) = self.catalog.as_mut().and_then(Catalog::successions) {
            successions.note(heir, report, self.shared.clock.now);
        }
    }

    pub fn handle_leads(&mut self, group: GroupId, leader: Leader) {
        if let Some(decision_replica) = find(&mut self.decision_replicas, group) {
            decision_replica.handle_leads(leader, &mut self.shared);
        }
        if self.shared.directory.learn(group, leader, self.shared.clock.now) {
            self.gateway.handle_new_leader(group);
            if group == Topology::CATALOG {
                self.shared.timestamp_client.handle_new_leader(self.shared.clock.now);
            }
            for decision_replica in &mut self.decision_replicas {
                decision_replica.handle_new_leader(group, &self.shared.topology);
            }
        }
    }

    pub fn handle_replies(
        &mut self,
        from: NodeId,
        shard: GroupId,
        replies: impl IntoIterator<Item = (AttemptId, Reply)>,
    ) {
        self.shared.waves.note_reply(from);
        for (attempt, reply) in replies {
            if let Some((decision_leader, mut cx)) = self.decision_leader_of(attempt.group) {
                decision_leader.handle_reply(attempt, shard, reply, &mut cx);
            }
        }
    }

    /// `shard` is the one that the sender is a replica of, if it is a store node.
    pub fn handle(&mut self, from: NodeId, shard: Option<GroupId>, message: ToCoordinator) {
        match (message, shard) {
            (ToCoordinator::Reply(attempt, reply), Some(shard)) => {
                self.handle_replies(from, shard, [(attempt, reply)]);
            }
            (ToCoordinator::Inquire(it), _) if it.attempts.len() > Inquiry::ATTEMPTS => {}
            (ToCoordinator::Inquire(inquiry), _)
                if self.speaks_for(from, inquiry.asker, inquiry.shard) =>
            {
                if let Some(decision_replica) = find(&mut self.decision_replicas, inquiry.group) {
                    decision_replica.ask(from, Question::Inquiry(inquiry));
                }
            }
            // Its feed has yet to begin.
            (ToCoordinator::Fence(it), _)
                if self.shared.topology.lineage().is_waiting(it.shard) => {}
            (ToCoordinator::Fence(fence), _) if self.speaks_for(from, fence.asker, fence.shard) => {
                if let Some(decision_replica) = find(&mut self.decision_replicas, fence.group) {
                    decision_replica.ask(from, Question::Fence(fence));
                } else if let (Some(catalog), Topology::CATALOG) = (&mut self.catalog, fence.group)
                {
                    catalog.handle_fence(from, fence, &mut self.shared);
                }
            }
            (ToCoordinator::Relay { to, shard, finishes }, None) => {
                decision::deliver(to, shard, finishes, &mut self.shared);
            }
            (ToCoordinator::Surveyed { group, logged, term }, Some(shard)) => {
                if let Some(decision_replica) = find(&mut self.decision_replicas, group) {
                    decision_replica.handle_surveyed((shard, term), logged, &mut self.shared);
                }
            }
            (ToCoordinator::SurveyedByLeader { group, nonce, reached, memory }, Some(shard)) => {
                if let Some(decision_replica) = find(&mut self.decision_replicas, group) {
                    decision_replica.handle_surveyed_by_leader(
                        shard,
                        nonce,
                        reached,
                        memory,
                        &self.shared.topology,
                    );
                }
            }
            (ToCoordinator::SurveyedAlone { group, nonce, logged, term, layout }, Some(shard)) => {
                if let Some(decision_replica) = find(&mut self.decision_replicas, group) {
                    decision_replica.handle_surveyed_alone(
                        (shard, from),
                        nonce,
                        logged,
                        term,
                        layout,
                    );
                }
            }
            (ToCoordinator::WhoServes { group, nonce }, None) => {
                if let Some(decision_replica) = find(&mut self.decision_replicas, group) {
                    decision_replica.handle_who_serves(from, nonce);
                }
            }
            // A catalog that may be from a backup asks again, until it has had the sender's layout too.
            (ToCoordinator::Serves { group, nonce, newest, fences, layout }, None)
                if layout <= self.shared.topology.version() =>
            {
                if let Some(catalog) = &mut self.catalog {
                    catalog.handle_serves(group, nonce, newest, &fences);
                }
            }
            (ToCoordinator::Readings { read, origin: None, result }, Some(shard))
            | (ToCoordinator::RelayedReadings { shard, read, result }, None) => {
                self.gateway.handle_readings(read, shard, result, &mut self.shared);
            }
            (ToCoordinator::Readings { read, origin: Some(to), result }, Some(shard))
                if self.shared.detours.end_relay((to, read, shard)) =>
            {
                self.shared.send(to, ToCoordinator::RelayedReadings { shard, read, result });
            }
            (ToCoordinator::RelayRead(shard, read), None) => {
                self.shared.directory.doubt(shard);
                if let Some(leader) = self.shared.directory.leader_of(shard)
                    && self.shared.detours.begin_relay((from, read.number, shard))
                {
                    let read = ShardRead { origin: Some(from), ..read };
                    self.shared.send(leader.node, ToShard::Read(read));
                }
            }
            (ToCoordinator::Stamp { batch, count }, None) => {
                if let Some(catalog) = &mut self.catalog {
                    catalog.stamp(from, batch, count, &mut self.shared);
                }
            }
            (ToCoordinator::Stamped { batch, term, stamps, seen }, None) => {
                self.handle_stamped(from, batch, Answer { term, stamps, seen });
            }
            (ToCoordinator::Reminder { issued, unix_ms, believed_ms, logged_ms, links }, None) => {
                self.shared.detours.hear(from, links, self.shared.clock.now);
                self.catalog.iter_mut().for_each(|catalog| catalog.hear_of(issued));
                if self.shared.topology.is_coordinator(from) {
                    self.shared.dates.hear(from, unix_ms, believed_ms);
                    self.shared.dates.hear_of_log(logged_ms);
                } else {
                    // A gateway that is in no group hears the date only by asking.
                    self.shared.send(from, self.reminder_for(from));
                }
            }
            (ToCoordinator::Answered(asked), Some(shard)) => {
                self.shared.directory.note_answer(shard, from, asked, self.shared.clock.now);
            }
            (ToCoordinator::Halted(group, halt), None) => {
                find(&mut self.decision_replicas, group)
                    .into_iter()
                    .for_each(|it| it.handle_halted(from, halt));
                self.catalog.iter_mut().for_each(|catalog| catalog.handle_halted(group));
            }
            (ToCoordinator::Ping { group, count }, None) => {
                self.shared.send(from, ToCoordinator::Echo { group, count });
            }
            (ToCoordinator::Closing(message), _) => self.handle_closing(from, shard, message),
            (ToCoordinator::Echo { group, count }, None) => self.gateway.handle_echo(group, count),
            (ToCoordinator::WantsOpen(count), None)
                if usize::from(count) <= self.shared.topology.decision_groups().len() =>
            {
                self.shared.open_groups.handle_wanted(count, self.shared.clock.now);
            }
            (ToCoordinator::WhatDate, Some(_)) if self.firing.has_room() => {
                let date = self.shared.dates.reached_ms().map(Date);
                self.shared.out.extend(date.map(|it| (from, ToShard::DateReached(it).into())));
            }
            (ToCoordinator::Timers(offers), Some(shard)) => {
                self.firing.handle_offers(shard, offers)
            }
            // The sender has no business sending that.
            _ => {}
        }
    }

    pub fn turn(&mut self) -> Result<(), Fault> {
        self.shared.budget.begin_round();
        self.hand_out_stamps();
        let (now, shared) = (self.shared.clock.now, &mut self.shared);
        let timestamps = &shared.timestamp_client;
        shared.waves.advance(timestamps.demand(now), timestamps.is_fetching(), now);
        if let Some(catalog) = &mut self.catalog {
            // The whole machine may be from a snapshot, and whoever could expose this replica may be away.
            // A leader that it helped to elect would fork the log with its first date.
            if catalog.replica.leader().is_none()
                && self.decision_replicas.iter().any(|it| it.replica.is_exposed())
            {
                catalog.replica.stand_back();
            }
            catalog.turn(shared)?;
        }
        for decision_replica in &mut self.decision_replicas {
            decision_replica.turn(shared)?;
        }
        self.firing.turn(&mut self.gateway, shared);
        self.gateway.turn(shared);
        if shared.timestamp_client.has_readers(now) && shared.waves.grant_batch_to_readers(now)
            || shared.waves.grant_batch(shared.timestamp_client.demand(now), now)
        {
            let attempts = self.decision_replicas.iter().map(DecisionReplica::attempts).sum();
            shared.timestamp_client.close_batch(attempts, now);
        }
        shared.waves.release(now, &mut shared.out);
        shared.timestamp_client.turn(&shared.topology, now, &mut shared.out);
        shared.directory.turn(&shared.topology, shared.clock.now, &mut shared.out);
        self.remind();
        self.ask_for_groups();
        Ok(())
    }

    /// When it needs a turn for work that it has left, if it has left any.
    pub fn due(&self) -> Option<Moment> {
        let Shared { budget, clock, waves, .. } = &self.shared;
        if budget.has_run_out() { Some(clock.now) } else { waves.due() }
    }

    /// Whether a wave is due within a tick, for which a new request would have to wait in any case.
    pub fn is_gathering(&self) -> bool {
        self.shared.waves.next_wave().is_some()
    }

    /// The turn that has just ended took so much CPU time.
    pub fn record_turn(&mut self, cpu: Duration) {
        self.thread_load.note_turn(work::spent() - self.spent_before, cpu);
    }

    /// Messages to send, some of them to this node, to be drained.
    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.shared.out
    }

    /// Whom to send what, so that a message gets to another node.
    pub fn route(&self, to: NodeId, message: Message) -> (NodeId, Message) {
        self.shared.detours.route(to, message)
    }

    /// Responses to accepted requests, to be drained.
    pub fn responses(&mut self) -> &mut Vec<(RequestId, Response)> {
        self.firing.take_responses(&mut self.gateway.responses);
        &mut self.gateway.responses
    }

    /// Whether this node leads that decision group, and may not serve it.
    pub fn is_held_up(&self, group: GroupId) -> bool {
        let now = self.shared.clock.now;
        self.decision_replicas.iter().any(|it| it.replica.group() == group && it.is_held_up(now))
    }

    /// The date to put in a new id, once it is known. This node's own clock may be wrong.
    pub fn date_ms(&self) -> Option<u64> {
        self.shared.dates.for_a_new_id_ms()
    }

    pub fn parked(&self) -> usize {
        self.decision_replicas.iter().map(DecisionReplica::parked).sum()
    }

    pub fn vouch(&mut self, group: GroupId) {
        find(&mut self.decision_replicas, group).into_iter().for_each(DecisionReplica::vouch);
    }

    /// An operator's word that the group's disks are not old, so that its leader need not wait for
    /// silent groups to say so. Returns whether it was waiting for just that.
    pub fn excuse_silent_groups(&mut self, group: GroupId) -> bool {
        match (group, &mut self.catalog) {
            (Topology::CATALOG, Some(it)) => it.excuse_silent_groups(),
            _ => find(&mut self.decision_replicas, group)
                .is_some_and(DecisionReplica::excuse_silent_shards),
        }
    }

    /// Whether it knows where to get timestamps and new ids' outcomes. It need not know every leader:
    /// a group that is down is as much so for every other coordinator.
    pub fn can_route(&self) -> bool {
        let is_known = |group| self.shared.directory.leader_of(group).is_some();
        is_known(Topology::CATALOG)
            && self.shared.topology.decision_groups().iter().any(|group| is_known(group.id))
    }

    pub fn status(&self) -> (Vec<ReplicaStatus>, Histogram) {
        let catalog = self.catalog.iter().map(Catalog::status);
        let replicas =
            catalog.chain(self.decision_replicas.iter().map(|it| it.status(self.shared.clock.now)));
        (replicas.collect(), self.gateway.read_times.clone())
    }

    pub fn digest(&self, group: GroupId) -> Job<Result<u64, Fault>> {
        match self
            .decision_replicas
            .iter()
            .find(|decision_replica| decision_replica.replica.group() == group)
        {
            Some(decision_replica) => decision_replica.digest(),
            None => {
                let digest = self.catalog.as_ref().map_or(0, Catalog::digest);
                Job::new(Lane::Digest, move || Ok(digest))
            }
        }
    }

    fn remind(&mut self) {
        if self.reminding.is_due(self.shared.clock.now) {
            self.shared.detours.begin_round(self.shared.clock.now);
            for &node in self.shared.topology.clone().coordinators() {
                self.shared.out.push((node, self.reminder_for(node).into()));
            }
        }
    }

    fn ask_for_groups(&mut self) {
        let Shared { open_groups, topology, tuning, clock, out, .. } = &mut self.shared;
        let Some(thread_load) = self.thread_load.poll(*clock) else { return };
        let contention = self.thread_load.contention();
        let leaders =
            self.decision_replicas.iter().filter_map(|it| it.fullness(tuning, contention));
        let groups = topology.decision_groups().len() as u16;
        if let Some(load) =
            leaders.reduce(f64::max).map(|it| open_groups.lasting(it.max(thread_load)))
            && let Some(count) = open_groups.handle_load(load, groups, clock.now)
        {
            let coordinators = topology.coordinators().iter();
            out.extend(coordinators.map(|&node| (node, ToCoordinator::WantsOpen(count).into())));
        }
    }

    fn reminder_for(&self, node: NodeId) -> ToCoordinator {
        let commits = self.decision_replicas.iter().map(DecisionReplica::newest_commit);
        let issued = commits.fold(self.shared.timestamp_client.issued(), Timestamp::max);
        let issued = issued.max(self.shared.topology.version());
        let horizon_ms =
            self.decision_replicas.iter().filter_map(DecisionReplica::horizon_ms).max();
        let retention_ms = self.shared.topology.file().retention.outcomes_s.saturating_mul(1_000);
        ToCoordinator::Reminder {
            issued,
            unix_ms: self.shared.clock.unix_ms,
            believed_ms: self.shared.dates.believed_ms(),
            logged_ms: horizon_ms.map(|it| it.saturating_add(retention_ms)),
            links: self.shared.detours.links_for(node, self.shared.clock.now),
        }
    }

    /// A store node speaks only for itself and its own shard. A coordinator may pass that on.
    fn speaks_for(&self, sender: NodeId, node: NodeId, shard: GroupId) -> bool {
        let topology = &self.shared.topology;
        (sender == node || topology.is_coordinator(sender))
            && topology.shards().iter().any(|it| it.id == shard && it.members.contains(&node))
    }

    fn handle_closing(&mut self, from: NodeId, sender: Option<GroupId>, message: AboutClosing) {
        match (message, &mut self.catalog) {
            (AboutClosing::WhichAreClosed(shard, nonce), Some(catalog))
                if sender.is_none_or(|it| it == shard) =>
            {
                catalog.handle_which_are_closed(from, shard, nonce, &mut self.shared);
            }
            _ if sender.is_some() => {}
            (AboutClosing::Relay(closed), _) => {
                let members = self.shared.topology.find_group(closed.shard).map(|it| it.members);
                for member in members.into_iter().flatten() {
                    self.shared.send(member, ToShard::Closed(closed.clone()));
                }
            }
            (AboutClosing::RelayExtent(to, extent), _) => {
                self.shared.send(to, ToShard::Extent(extent))
            }
            (AboutClosing::Reopen(group), Some(catalog)) => {
                catalog.handle_reopen(from, group, &mut self.shared);
            }
            (AboutClosing::Reopened { group, at, fences }, _) => {
                if let Some((decision_leader, _)) = self.decision_leader_of(group) {
                    decision_leader.handle_reopened(at, &fences);
                }
            }
            _ => {}
        }
    }

    fn handle_stamped(&mut self, from: NodeId, batch: u64, answer: Answer) {
        let Shared { timestamp_client, topology, .. } = &mut self.shared;
        self.stamped.extend(timestamp_client.handle_answer(topology, from, batch, answer));
    }

    fn hand_out_stamps(&mut self) {
        let slice = self.shared.budget.slice();
        while self.shared.budget.allows(slice)
            && let Some((purpose, timestamp)) = self.stamped.pop_front()
        {
            match purpose {
                Purpose::Read(read) => self.gateway.handle_stamp(read, timestamp, &mut self.shared),
                Purpose::Probe(id) => {
                    if let Some((decision_leader, cx)) = self.decision_leader_of(id.group) {
                        decision_leader.handle_probed(Topology::CATALOG, id, cx.now);
                    }
                }
            }
        }
    }

    /// `None` unless this node leads that decision group.
    fn decision_leader_of(&mut self, group: GroupId) -> Option<(&mut DecisionLeader, Context<'_>)> {
        find(&mut self.decision_replicas, group)?.decision_leader(&mut self.shared)
    }
}

fn find(decision_replicas: &mut [DecisionReplica], group: GroupId) -> Option<&mut DecisionReplica> {
    decision_replicas.iter_mut().find(|decision_replica| decision_replica.replica.group() == group)
}
