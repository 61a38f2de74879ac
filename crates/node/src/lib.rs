//! One node as a pure state machine: a coordinator, one replica of one shard, or a spare.
//!
//! A driver (the server, or the simulator) repeats one *turn*: it passes in whatever has arrived
//! through the `handle_*` methods, calls [`Node::turn`], and carries out the [`Output`]. The more
//! arrives in a turn, the larger every batch becomes.

mod admin;
mod bequests;
mod digests;
mod held;
mod holdings;
mod hypervisor;
mod layout;
mod layout_news;
mod message;
mod placement;
mod recollecting;
mod resumption;
mod role;
mod routing;
mod surf;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, sync::Arc, time::Duration};

use ledgerline_coordinator::Coordinator;
use ledgerline_model::layout::{ClusterVersion, Pool};
use ledgerline_model::{Group, GroupId, Invalid, NodeId, Term, Topology};
use ledgerline_protocol::{
    self as protocol, Clock, Moment, Outbox, Request, RequestId, Response, Tuning,
};
pub use ledgerline_replica::{Done, Replica};
use ledgerline_replica::{Envelope, Round};
use ledgerline_storage::{Disk, Fault, Job};

use self::bequests::Bequests;
pub use self::bequests::{Visit, Visited};
use self::digests::{Asker, Digests};
use self::held::Input;
use self::holdings::Holdings;
pub use self::holdings::{Chore, Gauge, Vacancy};
pub use self::hypervisor::{GenerationId, Hypervisor, HypervisorWatch};
use self::layout_news::LayoutNews;
pub use self::layout_news::NewTopology;
pub use self::message::Message;
use self::recollecting::CatalogsTerm;
use self::{placement::Placement, resumption::ClockWatch, role::Role, surf::Surf, turns::TurnLog};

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
    bequests: Bequests,
    placement: Placement,
    layout_news: LayoutNews,
    catalogs_term: CatalogsTerm,
    stranger_called: Option<Moment>,
    turns: TurnLog,
    surf: Surf,
    digests: Digests,
    unheard_vouches: BTreeMap<GroupId, (Asker, Round)>,
    clock_watch: ClockWatch,
    hypervisor: HypervisorWatch,
    newest_version: ClusterVersion,
    wants_new_connections: bool,
    /// So is every replica that it opens from now on.
    is_drained: bool,
    held: Vec<(GroupId, Input)>,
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
        Self::open_with(topology, me, tuning, seed, clock, hypervisor, |vacancies, tuning| {
            let open = |it: Vacancy| {
                let disk = disk_of(it.topology.group(it.group));
                it.open(disk, tuning.clone()).transpose()
            };
            vacancies.into_iter().filter_map(open).collect()
        })
    }

    /// The same for a driver that [opens](Vacancy::open) the replicas itself, and keeps their order.
    pub fn open_with(
        topology: Arc<Topology>,
        me: NodeId,
        tuning: Tuning,
        seed: u64,
        clock: Clock,
        hypervisor: HypervisorWatch,
        open_all: impl FnOnce(Vec<Vacancy>, &Tuning) -> Result<Vec<Replica>, Fault>,
    ) -> Result<Self, Fault> {
        let mut holdings = Holdings::new(me, seed);
        let vacancies = holdings.take_vacancies(&topology, clock.now);
        vacancies.iter().for_each(|vacancy| holdings.note_done(vacancy.group));
        let mut replicas = open_all(vacancies, &tuning)?;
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
            bequests: Bequests::default(),
            placement,
            layout_news: LayoutNews::new(me, now),
            catalogs_term: CatalogsTerm::default(),
            stranger_called: None,
            turns,
            surf: Surf::default(),
            digests,
            unheard_vouches: BTreeMap::new(),
            clock_watch: ClockWatch::new(clock),
            hypervisor,
            newest_version: ClusterVersion::NEWEST,
            wants_new_connections: false,
            is_drained: false,
            held: Vec::new(),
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

    /// Without one it claims no room, and gets no replica that is moved for lack of that.
    pub fn with_gauge(mut self, gauge: Gauge) -> Self {
        self.holdings.gauge = Some(gauge);
        self
    }

    /// Begins a turn.
    pub fn set_clock(&mut self, clock: Clock) {
        self.now = clock.now;
        self.placement.set_clock(clock);
        self.surf.set_clock(clock);
        match &mut self.role {
            Role::Coordinator(coordinator) => coordinator.set_clock(clock),
            Role::Store(shard) => shard.set_clock(clock),
            Role::Spare => {}
        }
        self.watch_clock(clock);
    }

    /// `from` is who the transport knows the sender to be. A message that this sender has no
    /// business sending is dropped.
    pub fn handle_message(&mut self, from: NodeId, message: Message) -> Result<(), Fault> {
        match message {
            Message::Replica(group, envelope) => {
                self.tell_replica(group, Input::Message(from, envelope))
            }
            _ if !message.fits(&self.topology, [self.me, from]) => Ok(()),
            Message::Protocol(message) | Message::OfShard(_, message) => {
                self.route(from, message).inspect_err(|f| self.mark(f))
            }
            Message::Bequest(group, tenure, signal) => {
                self.handle_bequest(from, group, tenure, *signal);
                Ok(())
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
        self.tell_replica(group, Input::Done(done))
    }

    fn deliver_message(&mut self, group: GroupId, from: NodeId, envelope: Envelope) {
        if let Some(replica) = self.role.replica(group) {
            replica.handle_message(from, envelope);
            if replica.has_successor() {
                protocol::probe!("a peer tells a former holder of its successor");
                self.leave(group);
            }
        }
    }

    fn deliver_done(&mut self, group: GroupId, done: Done) -> Result<(), Fault> {
        self.holdings.note_done(group);
        let Some(replica) = self.role.replica(group) else {
            self.holdings.look_again();
            return Ok(());
        };
        replica.handle_done(done).inspect_err(|fault| self.mark(fault))?;
        self.deliver_digest(group);
        Ok(())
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
        self.pursue_bequests(output);
        self.confirm_vouches();
        self.placement.turn(&mut self.role, |to, group, signal| {
            output.messages.push((to, Message::Placement(group, signal)));
        });
        self.placement.hand_the_shard_over(&mut self.role)?;
        self.release_to_returned_replicas()?;
        self.settle(output).inspect_err(|fault| self.mark(fault))?;
        output.responses.append(&mut self.responses);
        output.wants_new_connections = mem::take(&mut self.wants_new_connections);
        let due = match &self.role {
            // Buyers wait while a shard is sealed, so a layout that has just been applied is taken up at once.
            Role::Coordinator(it) if self.layout_news.is_unseen(it.logged_layout()) => {
                Some(self.now)
            }
            Role::Coordinator(it) => it.due().into_iter().chain([self.now + GATEWAY_TICK]).min(),
            Role::Store(shard) => shard.has_more().then_some(self.now),
            Role::Spare => None,
        };
        let mut next_turn = due.unwrap_or(self.now + Duration::from_secs(1));
        let flush = |replica: &mut Replica| {
            let group = replica.group();
            let (work, due) = replica.flush();
            let wrap = |(to, envelope)| (to, Message::Replica(group, Box::new(envelope)));
            output.messages.extend(work.messages.drain(..).map(wrap));
            self.holdings.note_jobs(group, work.jobs.len());
            output.jobs.extend(work.jobs.drain(..).map(|job| (group, job)));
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
            due
        };
        let mut loans = Vec::new();
        let replicas_due = match &mut self.role {
            Role::Coordinator(coordinator) => coordinator.flush(flush, &mut loans),
            other => other.shard().map(flush),
        };
        loans.iter().for_each(|&(group, _)| self.holdings.note_jobs(group, 1));
        output.jobs.append(&mut loans);
        if self.returned_replica().is_some() {
            next_turn = self.now;
        }
        next_turn = replicas_due.map_or(next_turn, |it| it.min(next_turn));
        self.placement.expect_turn(next_turn);
        // Last of all, so that it covers every input on which the output depends.
        self.hypervisor.check()?;
        Ok(next_turn)
    }

    /// Whether a client's request may as well wait for the next turn, which is due within a tick.
    pub fn is_gathering(&self) -> bool {
        matches!(&self.role, Role::Coordinator(coordinator) if coordinator.is_gathering())
    }

    /// Whether it is a coordinator whose long writes are better left to other threads.
    pub fn wants_couriers(&self) -> bool {
        matches!(&self.role, Role::Coordinator(coordinator) if coordinator.has_spare_cores())
    }

    /// Whether it is a coordinator whose sockets are better served by another thread altogether.
    pub fn wants_a_network_thread(&self) -> bool {
        matches!(&self.role, Role::Coordinator(coordinator) if coordinator.wants_a_network_thread())
    }

    /// For so long after the start of this turn, nothing that arrives is worth another.
    pub fn turn_gap(&self) -> Duration {
        if let Role::Coordinator(it) = &self.role { it.turn_gap() } else { self.surf.turn_gap() }
    }

    /// That of the last entry in this node's log of the group.
    pub fn last_term(&mut self, group: GroupId) -> Option<Term> {
        Some(self.role.replica(group)?.last_term())
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// How many of the transactions that it coordinates have had to wait for a key.
    pub fn parked(&self) -> usize {
        if let Role::Coordinator(coordinator) = &self.role { coordinator.parked() } else { 0 }
    }

    /// What the round trips between zones add to each commit that it takes, and what the logs do.
    pub fn fixed_waits(&self) -> [Duration; 2] {
        let Role::Coordinator(it) = &self.role else { return Default::default() };
        [it.reach().allowance(), it.log_wait()]
    }

    /// On a coordinator, the date to put in a new id, once it is known.
    pub fn date_ms(&self) -> Option<u64> {
        if let Role::Coordinator(it) = &self.role { it.date_ms() } else { None }
    }

    /// On a coordinator that has heard most of the others' clocks, the latest that it can be.
    pub fn latest_date_ms(&self) -> Option<u64> {
        if let Role::Coordinator(it) = &self.role { it.latest_date_ms() } else { None }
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
