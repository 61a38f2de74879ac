//! A coordinator node. It knows nothing of what the stores hold.
//!
//! - The `gateway` takes any request: it carries out reads, and passes the rest to their leader.
//! - `firing` turns the timers that shards offer into requests for the gateway.
//! - Each `decision` group has a replica here. Its log of `outcomes` is the commit point, and
//!   its `feeds` keep each commit until the shards have logged it. While it leads, its `leader` runs
//!   two-phase commit for the ids that hash to the group. Its `clearance` says whether its log is fit to serve from.
//! - The `catalog` issues the timestamps that the `stamper` asks for. The shards' `pledges` go with those
//!   requests, to the `notary` on each of its nodes.
//! - The `directory` remembers who leads each group, `dates` what the other clocks say, and
//!   `detours` which links are cut or poor.
//!
//! This file has a commit's way through them, and the turn. The other `messages`, the `gossip` between
//! coordinators, changes of `membership` and `operating` the node each have their own.
//!
//! These parts talk by messages even within a node, so there is one path whoever leads what. They
//! share the thread by a `budget`, so that a turn is short however much is waiting. The
//! clock of the `waves` says when they write to the shards, ask for timestamps and log decisions.

mod catalog;
mod decision;
mod firing;
mod gateway;
mod gossip;
mod greeting;
pub mod history;
mod membership;
mod messages;
mod notary;
mod operating;
mod pledges;
mod shared;

use std::collections::{BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

use ledgerline_model::{GroupId, NodeId, Timestamp, Topology, layout::ClusterVersion};
use ledgerline_protocol::distances::Reach;
use ledgerline_protocol::{
    AttemptId, Clock, Every, LayoutMark, Message, Moment, Outbox, Reply, Request, RequestId,
    Response, Tuning,
};
use ledgerline_replica::Replica;
use ledgerline_storage::Fault;

use self::catalog::Catalog;
use self::decision::DecisionReplica;
use self::decision::leader::{Context, DecisionLeader};
use self::decision::replicas::DecisionReplicas;
use self::firing::Firing;
use self::gateway::Gateway;
use self::notary::Notary;
use self::shared::answers::Answer;
use self::shared::budget::Budget;
use self::shared::company::CompanyWatch;
use self::shared::cores::{Cores, Sockets};
use self::shared::dates::Dates;
use self::shared::detours::Detours;
use self::shared::directory::Directory;
use self::shared::listening::Listening;
use self::shared::stamper::{Purpose, TimestampClient};
use self::shared::stopwatch::Stopwatch;
use self::shared::thread_load::ThreadLoad;
use self::shared::tokens::Tokens;
use self::shared::waves::Waves;
use self::shared::{Caller, Shared};

pub struct Coordinator {
    me: NodeId,
    shared: Shared,
    gateway: Gateway,
    firing: Firing,
    decision_replicas: DecisionReplicas,
    catalog: Option<Catalog>,
    notary: Notary,
    /// Timestamps that have come, and have yet to be handed to whoever asked for them.
    stamped: VecDeque<(Purpose, Timestamp)>,
    reminding: Every,
    greeting: greeting::Greeting,
    thread_load: ThreadLoad,
    sockets: Sockets,
    company: CompanyWatch,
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
        let (catalog, others): (Vec<_>, Vec<_>) =
            replicas.into_iter().partition(|replica| replica.group() == Topology::CATALOG);
        let mut decision_replicas = DecisionReplicas::new();
        others
            .into_iter()
            .for_each(|it| decision_replicas.add(DecisionReplica::new(it, &topology)));
        Self {
            me,
            decision_replicas,
            catalog: catalog.into_iter().next().map(|it| Catalog::new(it, &topology)),
            gateway: Gateway::new(first_number, &topology, &tuning),
            firing: Firing::new(),
            notary: Notary::default(),
            thread_load: ThreadLoad::default(),
            sockets: Sockets::default(),
            company: CompanyWatch::default(),
            shared: Shared {
                budget: Budget::new(&tuning),
                cores: Cores::default(),
                dates: Dates::new(me, &topology),
                stopwatch: Stopwatch::new(me, first_number, now),
                detours: Detours::new(me),
                directory: Directory::new(),
                forgotten: LayoutMark::default(),
                has_outgrown_its_beginning: false,
                notebook: <_>::default(),
                resolves: <_>::default(),
                timestamp_client: TimestampClient::new(first_number),
                tokens: Tokens::default(),
                waves: Waves::new(&tuning),
                life: first_number,
                listening: Listening::new(may_be_old, now),
                clock: Clock::default(),
                out: Outbox::new(),
                topology,
                tuning,
            },
            stamped: VecDeque::new(),
            greeting: greeting::Greeting::new(),
            reminding: Every::new(gossip::REMINDER_PERIOD),
        }
    }

    /// Begins a turn.
    pub fn set_clock(&mut self, clock: Clock) {
        self.shared.budget = Budget::new(&self.shared.tuning);
        self.shared.clock = clock;
        self.shared.waves.has_sequels =
            self.shared.topology.layout().versions.active >= ClusterVersion::SEQUELS;
        self.shared.dates.set_clock(clock);
        self.shared.stopwatch.advance(clock.now);
        self.catalog.iter_mut().for_each(|it| it.replica.set_clock(clock));
        self.decision_replicas.set_clock(clock);
        if self.shared.listening.advance(clock.now) {
            // The requests that were dropped meanwhile fill their clients' windows, so they go again at once.
            for it in self.decision_replicas.here().filter(|it| it.replica.is_serving()) {
                self.gateway.handle_new_leader(it.replica.group());
            }
        }
    }

    /// A client's request, from the API layer.
    pub fn accept(&mut self, id: RequestId, request: Request, timeout: Duration) {
        let is_its = |it: &&DecisionReplica| {
            !it.replica.is_in_use()
                && gateway::group_for(&request, &self.shared.topology) == Some(it.replica.group())
        };
        match self.decision_replicas.here().find(is_its).and_then(|it| it.settled_commit(&request))
        {
            Some(response) => self.gateway.responses.push((id, response)),
            None => self.gateway.accept(id, request, timeout, &mut self.shared),
        }
    }

    pub fn withdraw(&mut self, ids: &BTreeSet<RequestId>) {
        self.gateway.withdraw(ids, &mut self.shared);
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
        if let Request::Resolves(resolves) = request {
            return self.handle_resolves(from, *resolves, timeout);
        }
        let (caller, shared) = (Caller(from, id), &mut self.shared);
        match (gateway::group_for(&request, &shared.topology), &mut self.catalog) {
            (Some(Topology::CATALOG), Some(catalog)) => {
                catalog.handle(caller, request, timeout, shared)
            }
            (Some(group), _) => {
                if (!decision::clearance::roll_call::is_too_soon_for(&request, shared)
                    || self.has_heard_everybody(group))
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
        match response {
            Response::Cancelled(calls) => self.handle_cancelled(from, &calls),
            response => self.gateway.handle_response(from, id, response, &mut self.shared),
        }
    }

    pub fn handle_replies(
        &mut self,
        from: NodeId,
        shard: GroupId,
        replies: Vec<(AttemptId, Reply)>,
    ) {
        for run in replies.chunk_by(|one, next| one.0.group == next.0.group) {
            if let Some((decision_leader, _)) = self.decision_leader_of(run[0].0.group) {
                run.iter().for_each(|(attempt, _)| decision_leader.foresee_reply(attempt.sequence));
            }
        }
        self.shared.waves.note_reply(from);
        for (attempt, reply) in replies {
            self.shared.waves.distance.note_reply(from, attempt, self.shared.clock.now);
            if let Some((decision_leader, mut cx)) = self.decision_leader_of(attempt.group) {
                decision_leader.handle_reply(attempt, shard, reply, &mut cx);
            }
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
                && self.decision_replicas.here().any(|it| it.replica.is_exposed())
            {
                catalog.replica.stand_back();
            }
            catalog.turn(shared)?;
        }
        self.decision_replicas.turn(shared)?;
        self.firing.turn(&mut self.gateway, shared);
        self.gateway.turn(shared);
        self.gateway.prefetch_for(&shared.out);
        if shared.timestamp_client.has_readers(now) && shared.waves.grant_batch_to_readers(now)
            || shared.waves.grant_batch(shared.timestamp_client.demand(now), now)
        {
            let attempts = self.decision_replicas.here().map(DecisionReplica::attempts).sum();
            shared.timestamp_client.close_batch(attempts, now);
        }
        if shared.waves.next_wave().is_some_and(|due| due <= now) {
            self.decision_replicas.here_mut().for_each(|it| it.handle_wave(shared));
        }
        shared.waves.release(now, &mut shared.out);
        let leader = shared.directory.leader_of(Topology::CATALOG).map(|it| it.node);
        shared.timestamp_client.turn(&shared.topology, leader, now, &mut shared.out);
        shared.directory.turn(&shared.topology, shared.clock.now, &mut shared.out);
        self.remind();
        self.greet_stores();
        self.adapt_to_the_machine();
        Ok(())
    }

    /// When it needs a turn for work that it has left, if it has left any.
    pub fn due(&self) -> Option<Moment> {
        let Shared { budget, clock, waves, timestamp_client, .. } = &self.shared;
        let next = || waves.due().into_iter().chain(timestamp_client.due()).min();
        if budget.has_run_out() { Some(clock.now) } else { next() }
    }

    /// Whether a wave is due within a tick, for which a new request would have to wait in any case.
    pub fn is_gathering(&self) -> bool {
        self.shared.waves.next_wave().is_some()
    }

    pub fn has_spare_cores(&self) -> bool {
        self.shared.cores == Cores::Spare
    }

    pub fn wants_a_network_thread(&self) -> bool {
        self.sockets.are_apart()
    }

    /// How long after the start of this turn the next had best begin, unless it is due sooner.
    pub fn turn_gap(&self) -> Duration {
        let is_sparing = self.shared.cores == Cores::Contested && self.is_gathering();
        if is_sparing { shared::cores::TURN_GAP } else { Duration::ZERO }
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
        self.firing.take_responses(&mut self.gateway.responses, self.shared.clock.now);
        &mut self.gateway.responses
    }

    /// Whether this node leads that decision group, and may not serve it.
    pub fn is_held_up(&self, group: GroupId) -> bool {
        let now = self.shared.clock.now;
        self.decision_replicas.here().any(|it| it.replica.group() == group && it.is_held_up(now))
    }

    /// The decision groups that this node leads, and will serve once their roll calls run out of patience.
    pub fn groups_about_to_serve(&self) -> impl Iterator<Item = GroupId> {
        let now = self.shared.clock.now;
        let waiting = self.decision_replicas.here().filter(move |it| it.is_about_to_serve(now));
        waiting.map(|it| it.replica.group())
    }

    /// Whether this node leads the catalog, and a successor would put off the replacing of silent members.
    pub fn is_healing(&self) -> bool {
        self.catalog.as_ref().is_some_and(|it| it.is_healing(&self.shared))
    }

    /// That of the catalog, which stands for all the groups of coordinators.
    pub fn set_reach(&mut self, reach: Reach) {
        self.shared.timestamp_client.reach = reach;
    }

    pub fn reach(&self) -> Reach {
        self.shared.timestamp_client.reach
    }

    /// The date to put in a new id, once it is known. This node's own clock may be wrong.
    pub fn date_ms(&self) -> Option<u64> {
        self.shared.dates.for_a_new_id_ms()
    }

    /// The latest that it can be. A client whose own clock is beyond this dates its ids by it.
    pub fn latest_date_ms(&self) -> Option<u64> {
        self.shared.dates.bounds_ms().map(|it| *it.end())
    }

    pub fn log_wait(&self) -> Duration {
        let waits = self.decision_replicas.here().map(|it| it.log_wait(self.shared.clock.now));
        waits.max().unwrap_or_default()
    }

    pub fn parked(&self) -> usize {
        self.decision_replicas.here().map(DecisionReplica::parked).sum()
    }

    fn handle_stamped(&mut self, from: NodeId, batch: u64, answer: Answer) {
        let Shared { timestamp_client, topology, clock, out, .. } = &mut self.shared;
        self.stamped
            .extend(timestamp_client.handle_answer(topology, from, batch, answer, clock.now, out));
        self.tell_shards_of_deposits();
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
                        decision_leader.load.handle_probed(Topology::CATALOG, id, cx.now);
                    }
                }
            }
        }
    }

    /// `None` unless this node leads that decision group.
    fn decision_leader_of(&mut self, group: GroupId) -> Option<(&mut DecisionLeader, Context<'_>)> {
        self.decision_replicas.find(group)?.decision_leader(&mut self.shared)
    }
}
