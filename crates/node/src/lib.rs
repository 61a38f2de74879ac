//! One node as a pure state machine: a coordinator, one replica of one shard, or a spare.
//!
//! A driver (the server, or the simulator) repeats one *turn*: it passes in whatever has arrived
//! through the `handle_*` methods, calls [`Node::turn`], and carries out the [`Output`]. The more
//! arrives in a turn, the larger every batch becomes.

mod admin;
mod digests;
mod holdings;
mod hypervisor;
mod layout_news;
mod message;
mod placement;
mod resumption;
mod role;
mod turns;

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use ledgerline_coordinator::Coordinator;
use ledgerline_model::layout::{ClusterVersion, Pool};
use ledgerline_model::{Group, GroupId, Invalid, NodeId, Topology};
use ledgerline_protocol::{
    self as protocol, AboutCensus, AboutLayout, AboutSuccession, Clock, LayoutMark, Leader, Moment,
    NodeReport, Outbox, Request, RequestId, Response, ToShard, Tuning,
};
pub use ledgerline_replica::{Done, Replica};
use ledgerline_storage::{Disk, Fault, Job};

use self::digests::{Asker, Digests};
use self::holdings::Holdings;
pub use self::holdings::{Chore, Vacancy};
pub use self::hypervisor::{GenerationId, Hypervisor, HypervisorWatch};
use self::layout_news::LayoutNews;
pub use self::layout_news::NewTopology;
pub use self::message::Message;
use self::{placement::Placement, resumption::ClockWatch, role::Role, turns::TurnLog};

/// A coordinator that holds no replica still has calls to time out.
const GATEWAY_TICK: Duration = Duration::from_millis(25);

/// The work that a turn leaves for the driver, which drains these vectors.
#[derive(Default)]
pub struct Output {
    /// Never to this node itself. They may be lost, repeated or reordered.
    pub messages: Vec<(NodeId, Message)>,
    pub responses: Vec<(RequestId, Response)>,
    /// Each result goes to [`Node::handle_done`].
    pub jobs: Vec<(GroupId, Job<Done>)>,
    /// The driver is to close its connections, before it sends these messages.
    pub wants_new_connections: bool,
    /// To be dealt with before these messages, which may be for new nodes.
    pub topology: Option<NewTopology>,
}

impl Output {
    /// Has every part of a frame be a message of its own, for a driver that looks at them or gives each its own fate.
    pub fn take_frames_apart(&mut self) {
        for (to, message) in mem::take(&mut self.messages) {
            self.messages.extend(message.parts().into_iter().map(|part| (to, part)));
        }
    }
}

pub struct Node {
    topology: Arc<Topology>,
    me: NodeId,
    now: Moment,
    role: Role,
    tuning: Tuning,
    holdings: Holdings,
    placement: Placement,
    layout_news: LayoutNews,
    turns: TurnLog,
    digests: Digests,
    clock_watch: ClockWatch,
    hypervisor: HypervisorWatch,
    newest_version: ClusterVersion,
    wants_new_connections: bool,
    outbox: Outbox,
    responses: Vec<(RequestId, Response)>,
}

impl Node {
    /// Recovers each replica from its own directory. `seed` must differ on every start.
    pub fn open(
        topology: Arc<Topology>,
        me: NodeId,
        tuning: Tuning,
        seed: u64,
        clock: Clock,
        hypervisor: HypervisorWatch,
        mut disk_of: impl FnMut(&Group) -> Arc<dyn Disk>,
    ) -> Result<Self, Fault> {
        let (mut holdings, mut replicas) = (Holdings::new(me, seed), Vec::new());
        for vacancy in holdings.take_vacancies(&topology, clock.now) {
            holdings.note_done(vacancy.group);
            let disk = disk_of(topology.group(vacancy.group));
            replicas.extend(vacancy.open(disk, tuning.clone())?);
        }
        let rng = &mut holdings.rng;
        let role = if topology.pool_of(me) == Pool::Coordinators {
            let (topology, tuning, first_number) =
                (topology.clone(), tuning.clone(), rng.u64(..1 << 62));
            let coordinator =
                Coordinator::new(replicas, topology, me, tuning, first_number, clock.now);
            Role::Coordinator(Box::new(coordinator))
        } else {
            let store = |replica| Role::store(replica, &topology, me, tuning.clone(), rng.u64(..));
            replicas.pop().map_or(Role::Spare, store)
        };
        let (turns, digests, outbox, responses) = Default::default();
        let (now, placement) = (clock.now, Placement::new(topology.clone(), me, clock));
        let mut node = Self {
            topology,
            me,
            now,
            role,
            tuning,
            holdings,
            placement,
            layout_news: LayoutNews::new(me, now),
            turns,
            digests,
            clock_watch: ClockWatch::new(clock),
            hypervisor,
            newest_version: ClusterVersion::NEWEST,
            wants_new_connections: false,
            outbox,
            responses,
        };
        node.set_clock(clock);
        Ok(node)
    }

    /// What its status says of its build.
    pub fn with_newest_version(self, newest_version: ClusterVersion) -> Self {
        Self { newest_version, ..self }
    }

    /// Begins a turn.
    pub fn set_clock(&mut self, clock: Clock) {
        self.now = clock.now;
        self.placement.set_clock(clock);
        match &mut self.role {
            Role::Coordinator(coordinator) => coordinator.set_clock(clock),
            Role::Store(shard) => shard.set_clock(clock),
            Role::Spare => {}
        }
        self.watch_clock(clock);
    }

    /// Takes up any later layout that a coordinator has sent, or that the catalog has applied here.
    fn follow_layout(&mut self, output: &mut Output) -> Result<(), Fault> {
        if let Role::Coordinator(coordinator) = &self.role
            && let Some(logged) = coordinator.logged_layout()
        {
            self.layout_news.offer(logged, &self.topology);
        }
        if let Some(topology) = self.layout_news.take_later() {
            let needs_new_node = !topology.extends(&self.topology) || !topology.has_node(self.me);
            if !needs_new_node {
                // What was said under the earlier layout is about the shards that nodes held in that one.
                while self.dispatch(output)? {}
                self.layout_news.bid_farewell(&self.topology, &topology, &mut self.outbox);
                self.set_topology(topology.clone());
            }
            output.topology = Some(NewTopology { topology, needs_new_node });
        }
        self.layout_news.tell(&self.topology, self.now, &mut self.outbox);
        Ok(())
    }

    fn set_topology(&mut self, topology: Arc<Topology>) {
        let lost = self.role.replicas().filter(|it| !is_held(&topology, self.me, it));
        Vec::from_iter(lost.map(|it| it.group())).into_iter().for_each(|group| self.close(group));
        self.placement.set_topology(topology.clone());
        match &mut self.role {
            Role::Coordinator(coordinator) => coordinator.set_topology(topology.clone()),
            Role::Store(shard) => shard.set_topology(topology.clone()),
            Role::Spare => {}
        }
        self.topology = topology;
        self.holdings.look_again();
        self.update_replicas();
    }

    fn update_replicas(&mut self) {
        for replica in self.role.replicas() {
            replica.set_group(self.topology.group(replica.group()));
            replica.set_leaving(self.topology.is_leaving(self.me));
        }
    }

    fn close(&mut self, group: GroupId) {
        tracing::warn!(
            group = self.topology.group(group).name,
            "this node holds the replica no longer"
        );
        self.abandon_borrowers(group);
        self.role.drop_replica(group);
        self.holdings.look_again();
        self.abandon_digest(group);
    }

    /// `from` is who the transport knows the sender to be. A message that this sender has no
    /// business sending is dropped.
    pub fn handle_message(&mut self, from: NodeId, message: Message) -> Result<(), Fault> {
        match message {
            Message::Replica(group, envelope) => {
                if let Some(replica) = self.role.replica(group) {
                    replica.handle_message(from, *envelope);
                    if replica.has_successor() {
                        protocol::probe!("a peer tells a former holder of its successor");
                        self.close(group);
                    }
                }
                Ok(())
            }
            _ if !message.fits(&self.topology, [self.me, from]) => Ok(()),
            Message::Protocol(message) | Message::OfShard(_, message) => {
                self.route(from, message).inspect_err(|f| self.mark(f))
            }
            Message::Placement(group, signal) => {
                self.placement.handle_signal(from, group, signal, &mut self.role);
                Ok(())
            }
        }
    }

    pub fn handle_request(
        &mut self,
        id: RequestId,
        request: Request,
        timeout: Duration,
    ) -> Result<(), Fault> {
        let rejected = |problem| Response::Rejected(Invalid::new("node", problem).into());
        let response = match (request, &mut self.role) {
            (Request::Admin(node, admin), _) if node == self.me => {
                let asker = Asker { id, via: None, deadline: self.now + timeout };
                return self.administer(admin, asker).inspect_err(|fault| self.mark(fault));
            }
            (Request::Admin(node, _), _) if !self.topology.has_node(node) => {
                rejected("is not in the cluster")
            }
            (request, Role::Coordinator(coordinator)) => {
                coordinator.accept(id, request, timeout);
                return Ok(());
            }
            (_, Role::Store(_) | Role::Spare) => {
                rejected("this is a store node; ask a coordinator")
            }
        };
        self.responses.push((id, response));
        Ok(())
    }

    /// These requests may not go on. Each still gets its response, and may have had its effect.
    pub fn withdraw(&mut self, ids: &BTreeSet<RequestId>) {
        if let (Role::Coordinator(coordinator), false) = (&mut self.role, ids.is_empty()) {
            coordinator.withdraw(ids);
        }
    }

    pub fn handle_done(&mut self, group: GroupId, done: Done) -> Result<(), Fault> {
        self.holdings.note_done(group);
        let Some(replica) = self.role.replica(group) else {
            self.holdings.look_again();
            return Ok(());
        };
        replica.handle_done(done).inspect_err(|fault| self.mark(fault))?;
        self.deliver_digest(group);
        Ok(())
    }

    /// To be called after each turn's output has been carried out.
    pub fn take_chores(&mut self) -> Vec<Chore> {
        self.holdings.take_chores(&self.topology, self.now)
    }

    /// The result of a [`Chore::Open`]. To be called before [`Self::set_clock`].
    pub fn handle_opened(&mut self, group: GroupId, replica: Option<Replica>) {
        self.holdings.note_done(group);
        self.holdings.look_again();
        let Some(replica) = replica.filter(|it| is_held(&self.topology, self.me, it)) else {
            return;
        };
        tracing::info!(group = self.topology.group(group).name, "opened a replica");
        if let Role::Coordinator(coordinator) = &mut self.role {
            coordinator.add_replica(replica);
        } else {
            let (tuning, life) = (self.tuning.clone(), self.holdings.rng.u64(..));
            self.role = Role::store(replica, &self.topology, self.me, tuning, life);
        }
        self.update_replicas();
    }

    /// A hint that the peer's process is gone: its connection was closed or refused. It only
    /// makes an election start sooner, so it may be wrong.
    pub fn handle_peer_gone(&mut self, peer: NodeId) {
        self.role.replicas().for_each(|replica| replica.handle_peer_gone(peer));
    }

    /// A node of this cluster has called, which this node's layout lacks.
    pub fn handle_forgotten_node(&mut self, its_layout: LayoutMark) {
        if let Role::Coordinator(coordinator) = &mut self.role {
            self.layout_news.note_forgotten(its_layout);
            coordinator.handle_forgotten_node(its_layout);
        }
    }

    /// To be called before any message that came on a new connection.
    pub fn handle_connection(&mut self) {
        if let Role::Store(shard) = &mut self.role {
            shard.handle_connection();
        }
    }

    /// Ends a turn, and returns when the next is due even if nothing arrives.
    ///
    /// After a [`Fault`] from any method, the node and its output must be dropped.
    pub fn turn(&mut self, output: &mut Output) -> Result<Moment, Fault> {
        self.follow_layout(output).inspect_err(|fault| self.mark(fault))?;
        self.placement.turn(&mut self.role, &mut output.messages);
        self.settle(output).inspect_err(|fault| self.mark(fault))?;
        output.responses.append(&mut self.responses);
        output.wants_new_connections = mem::take(&mut self.wants_new_connections);
        let due = match &self.role {
            // Buyers wait while a shard is sealed, so a layout that has just been applied is taken up at once.
            Role::Coordinator(it) if self.layout_news.is_unseen(it.logged_layout()) => {
                Some(self.now)
            }
            Role::Coordinator(it) => it.due().or(Some(self.now + GATEWAY_TICK)),
            Role::Store(shard) => shard.has_more().then_some(self.now),
            Role::Spare => None,
        };
        let mut next_turn = due.unwrap_or(self.now + Duration::from_secs(1));
        for replica in self.role.replicas() {
            let group = replica.group();
            let (work, due) = replica.flush();
            let wrap = |(to, envelope)| (to, Message::Replica(group, Box::new(envelope)));
            output.messages.extend(work.messages.drain(..).map(wrap));
            self.holdings.note_jobs(group, work.jobs.len());
            output.jobs.extend(work.jobs.drain(..).map(|job| (group, job)));
            next_turn = next_turn.min(due);
            for ((id, via), lent) in replica.lender.answers() {
                match via {
                    Some(via) => {
                        self.outbox
                            .push((via, protocol::Message::Response(id, Response::Lent(lent))));
                        next_turn = self.now;
                    }
                    None => output.responses.push((id, Response::Lent(lent))),
                }
            }
        }
        self.placement.expect_turn(next_turn);
        // Last of all, so that it covers every input on which the output depends.
        self.hypervisor.check()?;
        Ok(next_turn)
    }

    /// Whether a client's request may as well wait for the next turn, which is due within a tick.
    pub fn is_gathering(&self) -> bool {
        matches!(&self.role, Role::Coordinator(coordinator) if coordinator.is_gathering())
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// How many of the transactions that it coordinates have had to wait for a key.
    pub fn parked(&self) -> usize {
        if let Role::Coordinator(coordinator) = &self.role { coordinator.parked() } else { 0 }
    }

    /// On a coordinator, the date to put in a new id, once it is known.
    pub fn date_ms(&self) -> Option<u64> {
        if let Role::Coordinator(it) = &self.role { it.date_ms() } else { None }
    }

    /// Notes how long the driver took over the turn that has just ended, and whether it left input
    /// or work for the next.
    pub fn record_turn(&mut self, wall: Duration, cpu: Duration, has_backlog: bool) {
        self.placement.record_turn(wall, cpu, has_backlog);
        self.turns.record(self.now, wall, cpu);
        if let Role::Coordinator(coordinator) = &mut self.role {
            coordinator.record_turn(cpu);
        }
    }

    /// Works until the node has nothing more to say to itself.
    fn settle(&mut self, output: &mut Output) -> Result<(), Fault> {
        self.dispatch(output)?;
        loop {
            match &mut self.role {
                Role::Coordinator(coordinator) => coordinator.turn()?,
                Role::Store(shard) => shard.turn(&mut self.outbox)?,
                Role::Spare => {}
            }
            if !self.dispatch(output)? {
                return Ok(());
            }
        }
    }

    /// Returns whether any message was for this node itself.
    fn dispatch(&mut self, output: &mut Output) -> Result<bool, Fault> {
        if let Role::Coordinator(coordinator) = &mut self.role {
            if self.outbox.is_empty() {
                mem::swap(&mut self.outbox, coordinator.outbox());
            }
            self.outbox.append(coordinator.outbox());
        }
        let mut any_own = false;
        let mut outbox = mem::take(&mut self.outbox);
        for (to, message) in outbox.drain(..) {
            if to == self.me {
                any_own = true;
                self.route(to, message)?;
            } else {
                if let protocol::Message::WhoLeads(group, _) = message {
                    self.placement.note_doubt(group);
                }
                let (to, message) = match &self.role {
                    Role::Coordinator(coordinator) => coordinator.route(to, message),
                    Role::Store(_) | Role::Spare => (to, message),
                };
                output
                    .messages
                    .push((to, Message::between(&self.topology, [self.me, to], message)));
            }
        }
        // Its room is kept for the next turn.
        outbox.append(&mut self.outbox);
        self.outbox = outbox;
        if let Role::Coordinator(coordinator) = &mut self.role {
            self.responses.append(coordinator.responses());
        }
        Ok(any_own)
    }

    fn route(&mut self, from: NodeId, message: protocol::Message) -> Result<(), Fault> {
        use protocol::Message::*;
        let sender_shard = self.topology.shard_of(from);
        let sender_is_in = |group| is_member(&self.topology, from, group);
        match (message, &mut self.role) {
            _ if self.topology.pool_of(from) == Pool::Removed => {}
            (Frame(frame), Role::Store(_)) if self.topology.is_coordinator(from) => {
                self.tell_shard(from, frame.parts())?;
            }
            (Replies(replies), Role::Coordinator(coordinator)) => {
                if let Some(shard) = sender_shard {
                    self.placement.note_vote(shard, from);
                    coordinator.handle_replies(from, shard, replies);
                }
            }
            (Layout(AboutLayout::Present(group, nonce, layout)), Role::Coordinator(it)) => {
                it.handle_present(from, group, nonce, layout);
            }
            (Layout(AboutLayout::Forgotten(layout)), _)
                if self.topology.is_coordinator(from) || !self.topology.has_node(from) =>
            {
                self.handle_forgotten_node(layout);
            }
            (Layout(message), _) => {
                let answer = self.layout_news.handle(from, message, &self.topology, self.now);
                self.outbox.extend(answer.map(|it| (from, Layout(it))));
            }
            (Census(AboutCensus::Ask(round, pin)), role) if self.topology.is_coordinator(from) => {
                if let Role::Store(shard) = role {
                    shard.pin(pin);
                }
                let replicas = role.report();
                let report = NodeReport { layout: self.topology.version(), replicas };
                self.outbox.push((from, Census(AboutCensus::Answer(round, report))));
            }
            (Census(AboutCensus::Answer(round, report)), Role::Coordinator(it)) => {
                it.handle_report(from, round, report);
            }
            // A spare only answers operators. From here on, a sender without a shard is trusted.
            (message, _)
                if sender_shard.is_none()
                    && self.topology.pool_of(from) != Pool::Coordinators
                    && !matches!(message, Response(..)) => {}
            (Shard(message), _) => self.tell_shard(from, std::iter::once(message))?,
            (Coordinator(message), Role::Coordinator(coordinator)) => {
                if let (protocol::ToCoordinator::Reply(..), Some(shard)) = (&message, sender_shard)
                {
                    self.placement.note_vote(shard, from);
                }
                coordinator.handle(from, sender_shard, message);
            }
            (Succession([theirs, own], message), Role::Store(shard))
                if sender_shard == Some(theirs) && shard.replica.group() == own =>
            {
                shard.handle_succession(from, theirs, *message);
            }
            (Succession([heir, _], message), Role::Coordinator(it))
                if sender_shard == Some(heir) =>
            {
                if let AboutSuccession::Report(report) = *message {
                    it.handle_heir_report(heir, report);
                }
            }
            (WhoLeads(group, asked), role) => {
                if let Some(term) = role.leader(group).and_then(|it| it.term()) {
                    self.outbox.push((from, Leads(group, term)));
                    let answered = (from, protocol::ToCoordinator::Answered(asked).into());
                    self.outbox.extend(matches!(role, Role::Store(_)).then_some(answered));
                }
            }
            (Leads(group, term), Role::Coordinator(coordinator)) if sender_is_in(group) => {
                coordinator.handle_leads(group, Leader { node: from, term });
            }
            (Leads(group, term), Role::Store(shard))
                if sender_is_in(group) && sender_shard.is_none() =>
            {
                shard.handle_new_term(group, term);
            }
            (Request(id, protocol::Request::Admin(_, admin), timeout), _)
                if sender_shard.is_none() =>
            {
                self.administer(
                    admin,
                    Asker { id, via: Some(from), deadline: self.now + timeout },
                )?;
            }
            (Request(id, request, timeout), Role::Coordinator(it)) if sender_shard.is_none() => {
                it.handle_request(from, id, request, timeout)?;
            }
            (Detour(detour), Role::Coordinator(_)) if sender_shard.is_none() => {
                if detour.to != self.me {
                    self.outbox.push((detour.to, Detour(detour)));
                } else if let Ok(message) = protocol::codec::decode(&detour.body) {
                    self.route(detour.from, message)?;
                }
            }
            (Response(id, response), Role::Coordinator(it)) => {
                it.handle_response(from, id, response)
            }
            _ => {}
        }
        Ok(())
    }

    fn tell_shard(
        &mut self,
        from: NodeId,
        messages: impl Iterator<Item = ToShard>,
    ) -> Result<(), Fault> {
        let Role::Store(shard) = &mut self.role else { return Ok(()) };
        let group = shard.replica.group();
        let allowed = messages.filter(|it| may_tell_shard(&self.topology, from, group, it));
        shard.handle_batch(from, allowed, &mut self.outbox)
    }

    /// Makes sure that a damaged directory is rebuilt on the next start, and not used again.
    fn mark(&mut self, fault: &Fault) {
        if matches!(fault, Fault::Damaged(_)) {
            for replica in self.role.replicas() {
                if let Err(error) = replica.condemn_if_damaged() {
                    tracing::error!(%error, "could not mark the directory as damaged");
                }
            }
        }
    }
}

fn is_held(topology: &Topology, node: NodeId, replica: &Replica) -> bool {
    let tenure = topology.find_group(replica.group()).and_then(|group| group.tenure_of(node));
    tenure.is_some_and(|it| it.since == replica.tenure())
}

/// The group's id comes from a message, and may be anything.
fn is_member(topology: &Topology, node: NodeId, group: GroupId) -> bool {
    topology.find_group(group).is_some_and(|it| it.members.contains(&node))
}

fn may_tell_shard(topology: &Topology, from: NodeId, shard: GroupId, message: &ToShard) -> bool {
    let is_peer = || is_member(topology, from, shard);
    let is_decision_group = |group| {
        is_member(topology, from, group)
            && topology.decision_groups().iter().any(|it| it.id == group)
    };
    match message {
        ToShard::Prepare(prepare) => is_decision_group(prepare.attempt.group),
        ToShard::Finish(finish) => is_decision_group(finish.attempt.group) || is_peer(),
        ToShard::Inquire(_) | ToShard::Fence(_) => is_peer(),
        ToShard::Read(_) | ToShard::Superseded(_) | ToShard::DateReached(_) => {
            topology.is_coordinator(from)
        }
        ToShard::Survey(group) | ToShard::RollCall(group, _) => is_decision_group(*group),
        ToShard::Closed(closed) => closed.shard == shard && topology.is_coordinator(from),
        ToShard::Extent(extent) => is_decision_group(extent.group),
        ToShard::Probe(attempt) => is_decision_group(attempt.group),
        ToShard::Page(page) => {
            topology.is_coordinator(from) && is_member(topology, from, page.group) || is_peer()
        }
    }
}
