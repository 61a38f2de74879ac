//! The production [`Node`](ledgerline_node::Node)s, on a simulated network, disks and clocks.
//!
//! This module does for all nodes what the server does for one: it feeds them, turns them, and
//! carries out their output. Time jumps from each event to the next. [`control`] has the levers
//! that break things, and [`inspect`] looks inside.

mod control;
pub mod drive;
mod eras;
pub mod fingerprint;
mod followings;
pub(crate) mod harms;
mod host;
mod hypervisor;
mod idleness;
mod inbox;
mod inspect;
mod layouts;
pub mod network;
mod packets;
pub mod page_cache;
mod parcels;
pub mod platter;
pub mod resumption;
pub mod shared_disk;
pub mod spares;
mod unpledging;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_model::{GroupId, Invalid, NodeId, Topology};
use ledgerline_node::{Message, Output};
use ledgerline_protocol::Message::{Coordinator, Shard};
use ledgerline_protocol::{
    PageSize, Request, RequestId, Response, ToCoordinator, Tuning, Unavailable, codec, probe, work,
};
use ledgerline_protocol::{ToShard, tally::AboutTallies};
use ledgerline_replica::census;
use ledgerline_storage::Lane;

use self::host::Process;
pub use self::host::{Doubt, Host};
use self::inbox::Input;
pub(crate) use self::inspect::INSPECT_EVERY;
use self::network::{Link, Network};
use crate::{Agenda, Dice, Pace, Setup, Story, Time, growth, trace, us};

pub struct Cluster {
    /// The latest that any node has had.
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    pub network: Network,
    /// A node that stops by itself is started again within this time.
    pub restart_within: Duration,
    /// How likely a node is to be struck just as it takes a rare path that the run had not taken.
    pub ambush_percent: u32,
    /// When each group's leader last stopped because it found damage.
    pub beheaded: BTreeMap<GroupId, Time>,
    /// Groups in which a disk has been harmed since all three replicas were last sound.
    pub harmed_groups: BTreeSet<GroupId>,
    /// Otherwise no shard may ever find that a commit is lost.
    pub has_lost_data: bool,
    /// For a group whose disks were all full or harmed at once: the last entry with a file of the trail by then.
    pub without_room_after: BTreeMap<GroupId, u64>,
    pub(crate) harms: harms::Harms,
    /// Who was last seen to serve each group, and when.
    pub(crate) last_served: BTreeMap<GroupId, (NodeId, Time)>,
    pub clock_errors: ledgerline_history::Clocks,
    pub urgent_checkpoints: u64,
    pub deferrable_flushes: u64,
    /// Whether every turn must keep to [`growth::most_work`]. With tiny files it cannot, because
    /// one lookup may then have hundreds of them to search.
    pub checks_turns: bool,
    /// No shard gets a tally, and its sender hears at once that it is logged.
    pub swallows_tallies: bool,
    /// No coordinator gets a pledge, and a leader that asks hears at once that its own is cleared.
    pub swallows_pledges: bool,
    /// Otherwise each part of a frame is a message of its own, with its own fate.
    pub keeps_frames_whole: bool,
    pub packets: packets::Packets,
    pub shared_disk: shared_disk::SharedDisk,
    /// Groups whose replicas' messages to each other are lost.
    pub silenced: BTreeSet<GroupId>,
    /// Messages that it picks go to [`held`](Self::held) instead of the network.
    pub hold: Option<Sieve>,
    pub held: Vec<(Link, Vec<u8>)>,
    /// The story and seed, by which a [second run](resumption) can be made.
    pub run: Option<(Story, u64)>,
    pub(crate) followings: followings::Followings,
    now: Time,
    pace: Pace,
    dice: Dice,
    hosts: Vec<Host>,
    agenda: Agenda<Event>,
    replies: VecDeque<Reply>,
    inspector: inspect::Inspector,
    idleness: idleness::Idleness,
    eras: eras::Eras,
    parcels: parcels::Parcels,
    resumptions: resumption::Resumptions,
    layouts: layouts::Layouts,
    output: Output,
    fingerprint: fingerprint::Fingerprint,
}

pub type Sieve = Box<dyn FnMut(Link, &Message) -> bool>;

/// What a client gets: a response, or `None` for a broken connection.
pub type Reply = (RequestId, Option<Response>);

enum Event {
    /// It arrives whatever the state of the link.
    Forged(Link, Box<Message>),
    /// With the time at which it was sent.
    Message(Link, Vec<u8>, Time),
    Request(NodeId, RequestId, Box<Request>, Duration),
    PeerGone(Link),
    Inspect,
    /// Only for the host's [`life`](Host::life) of that number.
    Local(NodeId, u32, Local),
}

enum Local {
    Start,
    Wake,
    /// A witness has answered a new connection.
    Receipt,
    Job(GroupId, Lane),
    Chore,
}

impl Cluster {
    /// Starts every node on an empty disk.
    pub fn new(setup: &Setup, dice: Dice) -> Self {
        // Ambushes go by the probes reached, so those of an earlier run must not count.
        probe::take();
        let topology = setup.topology.clone();
        let mut cluster = Self {
            tuning: setup.tuning.clone(),
            network: Network::new(topology.nodes().len(), setup.pace.network),
            restart_within: control::PROMPT_RESTART,
            ambush_percent: 0,
            beheaded: BTreeMap::new(),
            harmed_groups: BTreeSet::new(),
            silenced: BTreeSet::new(),
            eras: eras::Eras::default(),
            parcels: parcels::Parcels::default(),
            has_lost_data: false,
            without_room_after: BTreeMap::new(),
            harms: harms::Harms::default(),
            last_served: BTreeMap::new(),
            clock_errors: Default::default(),
            urgent_checkpoints: 0,
            deferrable_flushes: 0,
            checks_turns: false,
            swallows_tallies: false,
            swallows_pledges: false,
            keeps_frames_whole: false,
            packets: <_>::default(),
            shared_disk: <_>::default(),
            hold: None,
            held: Vec::new(),
            run: None,
            followings: followings::Followings::default(),
            now: Time::ZERO,
            pace: setup.pace,
            dice,
            hosts: topology.nodes().map(|_| Host::default()).collect(),
            agenda: Agenda::default(),
            replies: VecDeque::new(),
            inspector: inspect::Inspector::default(),
            idleness: idleness::Idleness::default(),
            resumptions: resumption::Resumptions::default(),
            layouts: layouts::Layouts::new(&topology),
            output: Output::default(),
            fingerprint: fingerprint::Fingerprint::default(),
            topology,
        };
        for node in cluster.topology.nodes() {
            let skew_ms = setup.pace.skew.as_millis() as i64;
            cluster.host(node).clocks.skew_ms = cluster.dice.i64(-skew_ms..=skew_ms);
            cluster.start(node);
        }
        cluster.agenda.add(Time::ZERO, Event::Inspect);
        cluster
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn host(&mut self, node: NodeId) -> &mut Host {
        &mut self.hosts[usize::from(node.0)]
    }

    /// Sends a client's request, which spends `delay` longer than usual on the way.
    pub fn submit(
        &mut self,
        node: NodeId,
        id: RequestId,
        request: Request,
        timeout: Duration,
        delay: Duration,
    ) {
        let at = self.now + delay + self.network.latency(&mut self.dice);
        self.agenda.add(at, Event::Request(node, id, Box::new(request), timeout));
    }

    /// Answers a request that never reaches a node, because it cannot be planned.
    pub fn reject(&mut self, id: RequestId, invalid: Invalid) {
        self.replies.push_back((id, Some(Response::Rejected(invalid.into()))));
    }

    /// Puts a message that was held back on its way.
    pub fn release(&mut self, link: Link, bytes: Vec<u8>) {
        self.agenda.add(self.now, Event::Message(link, bytes, self.now));
    }

    /// Runs until a client gets a reply, or else until the time given.
    pub fn run_until(&mut self, until: Time) -> Option<Reply> {
        while self.replies.is_empty() {
            let Some((at, event)) = self.agenda.take_due(until) else {
                self.now = self.now.max(until);
                break;
            };
            self.now = at;
            let local = if let Event::Local(node, ..) = event { Some(node) } else { None };
            self.handle(event);
            local.into_iter().for_each(|node| self.note_disk_changes(node));
        }
        self.replies.pop_front().inspect(|reply| self.fingerprint.note_answer(self.now, reply))
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Message(link, _, sent) if !self.passes(link, sent) => {
                self.idleness.note_trouble(link, self.now);
            }
            Event::Message((from, to), bytes, sent) => {
                let message: Message =
                    codec::decode(&bytes).expect("a message decodes as it was encoded");
                trace!(self.now, "{from} -> {to} {message:?}");
                let topology = self.topology_of(to);
                if message.fits(&topology, [to, from]) {
                    self.idleness.note_arrived(&topology, from, &message);
                }
                if self.host(to).is_up() && !self.host(to).paused {
                    self.followings.note_arrived((from, to), &message, sent);
                }
                self.deliver(to, Input::Message(from, message));
            }
            Event::Request(node, id, request, timeout) => {
                let (due, input) = (self.now + timeout, Input::Request(id, *request, timeout));
                match self.process(node) {
                    Some(process) if !process.inbox.has_room_for(&input) => {
                        let shed = Response::Unavailable(Unavailable::Overloaded);
                        return self.replies.push_back((id, Some(shed)));
                    }
                    Some(process) => drop(process.owed.insert(id, due)),
                    None => self.replies.push_back((id, None)),
                }
                self.deliver(node, input);
            }
            Event::Forged((from, to), message) => self.deliver(to, Input::Message(from, *message)),
            Event::PeerGone((peer, node)) => self.deliver(node, Input::PeerGone(peer)),
            Event::Inspect => self.inspect(),
            Event::Local(node, life, _) if life != self.host(node).life => {}
            Event::Local(node, _, Local::Start) => self.start(node),
            Event::Local(node, _, Local::Chore) => self.do_chore(node),
            Event::Local(node, _, Local::Receipt) => self.expose(node),
            Event::Local(node, _, Local::Wake) => {
                let now = self.now;
                if let Some(process) = self.process(node).filter(|it| it.wake_at == now) {
                    process.wake_at = Time::MAX;
                    self.turn(node);
                }
            }
            Event::Local(node, _, Local::Job(group, lane)) => self.step_lane(node, group, lane),
        }
    }

    fn process(&mut self, node: NodeId) -> Option<&mut Process> {
        self.host(node).process.as_mut()
    }

    fn schedule(&mut self, node: NodeId, at: Time, local: Local) {
        let life = self.host(node).life;
        self.agenda.add(at, Event::Local(node, life, local));
    }

    fn deliver(&mut self, node: NodeId, input: Input) {
        let now = self.now;
        let Some(process) = self.process(node) else { return };
        process.inbox.push(input, now);
        match process.busy_until {
            free if free <= now => self.turn(node),
            free => self.wake(node, free),
        }
    }

    fn wake(&mut self, node: NodeId, at: Time) {
        if let Some(process) = self.process(node).filter(|process| at < process.wake_at) {
            process.wake_at = at;
            self.schedule(node, at, Local::Wake);
        }
    }

    fn turn(&mut self, node: NodeId) {
        let host = &mut self.hosts[usize::from(node.0)];
        let Some(process) = host.process.as_mut().filter(|_| !host.paused) else { return };
        let overhead = us(1) + self.dice.within(self.pace.turn);
        let mut output = std::mem::take(&mut self.output);
        if let Some(cache) = &mut host.drive.state().page_cache {
            cache.evict_if_due(self.now);
        }
        let (probes, spent) = (probe::count(), work::spent());
        let error_ms = host.clocks.skew_ms + host.clocks.jump_ms;
        self.clock_errors.note(node, self.now, error_ms - self.pace.skew.as_millis() as i64);
        let clock = host.clocks.read(self.now);
        let (result, censuses) =
            census::during(|| process.turn(self.now, clock, &host.id_page, &mut output));
        let work = work::spent() - spent;
        if self.checks_turns {
            let (intake, now) = (process.intake, self.now);
            let most = growth::most_work(&self.topology, &self.tuning, node, intake);
            assert!(
                work <= most,
                "at {now:?}, a turn of {node} did {work} of {most}, with {intake:?}"
            );
        }
        let mut took = us(work * self.pace.slowdown / work::MICROSECOND);
        if self.topology.is_coordinator(node) {
            took = self.packets.charge(took, &output);
        }
        if took > self.pace.turn {
            trace!(self.now, "{node} does {work} units of work, which take {took:?}");
        }
        // An operator's question is answered at once, even in the middle of a turn's work.
        let queued = took * host.rivals;
        let done_at = process.worked_until.max(self.now) + took + queued;
        (process.worked_until, process.busy_until) = (done_at, done_at + overhead);
        host.clocks.worked += took;
        host.clocks.queued += queued;
        let has_backlog = result.as_ref().is_ok_and(|&next| host.clocks.when(next) <= self.now);
        if has_backlog {
            host.held_back += overhead;
        }
        process.record_turn(took + queued, took, has_backlog);
        let next = result.map(|next| host.clocks.when(next).max(process.busy_until));
        match next {
            Ok(next) if !host.drive.state().blown => {
                self.wake(node, next);
                censuses.into_iter().for_each(|it| self.check_parcels(node, it));
                self.carry_out(node, &mut output, done_at);
                self.output = output;
                if probe::count() > probes && self.dice.percent(self.ambush_percent) {
                    self.ambush(node);
                }
            }
            _ => self.stop(node, next.err()),
        }
    }

    fn carry_out(&mut self, node: NodeId, output: &mut Output, done_at: Time) {
        output.topology.iter().for_each(|new| self.follow_layout(node, new.topology.clone()));
        if output.wants_new_connections {
            self.ask_for_receipts(node);
        }
        if !self.keeps_frames_whole {
            output.take_frames_apart();
        }
        for (to, message) in output.messages.drain(..) {
            assert_ne!(to, node, "a node sends itself {message:?}");
            let message = match self.swallows_pledges {
                true => self.without_pledges((node, to), message, done_at),
                false => Some(message),
            };
            message.iter().for_each(|it| self.send((node, to), it, done_at));
        }
        for (id, response) in output.responses.drain(..) {
            if self.process(node).is_some_and(|it| it.abandoned.remove(&id)) {
                continue;
            } else if let Some(response) = self.inspector.intercept(id, response.decoded()) {
                let owed = self.process(node).and_then(|process| process.owed.remove(&id));
                assert!(owed.is_some(), "node {node} owed no response to {id:?}: {response:?}");
                self.replies.push_back((id, Some(response)));
            }
        }
        for (group, job) in output.jobs.drain(..) {
            let lane = job.lane;
            self.urgent_checkpoints += u64::from(job.is_urgent && lane == Lane::Checkpoint);
            self.deferrable_flushes += u64::from(job.is_deferrable);
            let process = self.process(node).expect("it has just turned");
            process.lanes.entry((group, lane)).or_default().jobs.push_back(job);
            self.move_lane(node, group, lane);
        }
        let chores = self.process(node).map_or(0, Process::take_chores);
        self.schedule_chores(node, chores);
        if output.topology.take().is_some_and(|new| new.needs_new_node) {
            self.open_again(node);
        }
    }

    fn send(&mut self, link: Link, message: &Message, at: Time) {
        let (mut bytes, topology) = (codec::encode(message), self.topology_of(link.0));
        self.fingerprint.note_message(self.now, link, &bytes);
        if matches!(message, Message::Replica(group, _) if self.silenced.contains(group)) {
            return self.idleness.note_sent(&self.topology, link, message, (self.now, None));
        }
        if let Some(Shard(ToShard::Tally(group, counted))) = message.protocol()
            && self.swallows_tallies
        {
            let logged =
                ToCoordinator::Tallied(*group, (counted.tally, AboutTallies::Logged).into());
            let answer = Message::Protocol(Coordinator(logged));
            return self.agenda.add(at, Event::Forged((link.1, link.0), answer.into()));
        }
        if let Some(Coordinator(ToCoordinator::Fence(fence))) = message.protocol()
            && fence.size == PageSize::Extent
            && self.harmed_groups.contains(&fence.shard)
        {
            self.eras.note_risk(self.topology.group(fence.shard), fence.leader.term);
        }
        if self.hold.as_mut().is_some_and(|hold| hold(link, &message.clone().plain())) {
            self.idleness.note_sent(&topology, link, message, (self.now, None));
            return self.held.push((link, bytes));
        }
        let at = self.network.departure(link, bytes.len(), at);
        let [first, second] = self.network.arrivals(link, at, &mut self.dice);
        self.idleness.note_sent(&topology, link, message, (self.now, first));
        if let Some(at) = second {
            self.agenda.add(at, Event::Message(link, bytes.clone(), self.now));
        }
        if let Some(at) = first {
            self.agenda.add(at, Event::Message(link, std::mem::take(&mut bytes), self.now));
        }
    }

    /// Schedules the lane's next step, if it has work and none is scheduled.
    fn move_lane(&mut self, node: NodeId, group: GroupId, lane: Lane) {
        let Some(process) = self.process(node) else { return };
        let queue = process.lanes.entry((group, lane)).or_default();
        if queue.is_moving || (queue.jobs.is_empty() && queue.returning.is_none()) {
            return;
        }
        queue.is_moving = true;
        let longest = match lane {
            Lane::Log => self.pace.log,
            Lane::Fetch => self.pace.log / 2,
            // However slow the disk is.
            Lane::Pack => {
                let done_at = self.now + Duration::from_micros(400);
                return self.schedule(node, done_at, Local::Job(group, lane));
            }
            // As a rule it is quick, and now and then its thread waits for longer than a loan may last.
            Lane::Apply => {
                let longest_us = if self.dice.percent(3) { 40_000 } else { 1_500 };
                let done_at = self.now + self.dice.within(Duration::from_micros(longest_us));
                return self.schedule(node, done_at, Local::Job(group, lane));
            }
            _ => self.pace.background,
        };
        let takes = self.dice.span(longest / 8, longest) + self.host(node).disk_delay;
        let done_at = self.shared_disk.queue(lane, self.now) + takes;
        self.schedule(node, done_at, Local::Job(group, lane));
    }

    fn step_lane(&mut self, node: NodeId, group: GroupId, lane: Lane) {
        let host = &mut self.hosts[usize::from(node.0)];
        let process = host.process.as_mut().expect("the event is of this life");
        let queue = process.lanes.entry((group, lane)).or_default();
        queue.is_moving = false;
        if host.paused || host.stalled.contains(&lane) {
            return;
        }
        queue.awaits_room = queue.awaits_room && host.drive.state().is_overdrawn();
        let done = match queue.returning {
            Some(_) => queue.returning.take_if(|_| !queue.awaits_room),
            None => {
                trace!(self.now, "{node} runs a job of group {group} in lane {lane:?}");
                host.drive.state().has_job_waited = Some(false);
                queue.returning = queue.jobs.pop_front().map(|job| job.run());
                queue.awaits_room = host.drive.state().has_job_waited.take() == Some(true);
                // Sometimes the node hears of a job well after the disk has changed.
                queue.returning.take_if(|_| self.dice.percent(80) && !queue.awaits_room)
            }
        };
        if host.drive.state().blown {
            return self.stop(node, None);
        }
        self.move_lane(node, group, lane);
        if let Some(done) = done {
            self.deliver(node, Input::Done(group, done));
        }
    }
}
