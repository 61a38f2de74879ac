//! Three real coordinator nodes on disks in memory, with a clock that moves only when told to.
//!
//! There are no store nodes. The rig sends what their leaders would, so that it can build up a
//! backlog of an exact size, and it measures every turn of the coordinators.

use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};

use ledgerline_model::cluster::{ClusterFile, StoreEntry};
use ledgerline_model::{ByGroup, GroupId, NodeId, StoreKind, Term, Timestamp, Topology};
use ledgerline_node::{Done, Message, Node, Output};
use ledgerline_protocol::pledge::{AboutPledges, Chain};
use ledgerline_protocol::{
    self as protocol, AboutCensus, Admin, AttemptId, Clock, FeedOffset, Moment, Prepare,
    Recollection, Reply, Request, RequestId, Response, ToCoordinator, ToShard, Tuning, WritesHash,
    codec, work,
};
use ledgerline_storage::MemoryDisk;

pub const DECISIONS: GroupId = GroupId(1);
/// The one shard of the store `calm`, which votes for everything at once, and that of `hot`.
pub const CALM: GroupId = GroupId(2);
pub const HOT: GroupId = GroupId(3);
/// A further store of a [wired](Rig::wired) rig, whose shards are like the calm one.
pub const WIDE: &str = "wide";
/// It leads the decision group at first, and takes every request.
pub const LEADER: NodeId = NodeId(0);

/// A server too hands a node only so much in one turn.
const INPUTS_PER_TURN: usize = 256;
const START_MS: u64 = 1_800_000_000_000;
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Rig {
    pub topology: Arc<Topology>,
    /// What the hot shard says to each branch.
    pub hot_reply: Option<Reply>,
    /// Whether the shards say that they have logged everything.
    pub is_logging: bool,
    /// A coordinator that gets no turns. What is sent to it waits.
    pub paused: Option<NodeId>,
    pub responses: Vec<Response>,
    pub last_prepare: Option<Prepare>,
    /// The last place that each shard has been told to commit.
    feed_ends: ByGroup<FeedOffset>,
    /// Each shard's pledges, and its replies to the turn that has just ended.
    pledges: ByGroup<(Chain, Vec<(AttemptId, Reply)>)>,
    hosts: Vec<Host>,
    now: Moment,
    requests: u64,
}

struct Host {
    node: Node,
    inputs: VecDeque<Input>,
    due: Moment,
    cost: Cost,
    /// Where its messages are encoded, if they are.
    wire: Option<Vec<u8>>,
}

enum Input {
    Message(NodeId, Message),
    Encoded(NodeId, Vec<u8>),
    Request(RequestId, Request),
    Done(GroupId, Done),
}

/// Of some turns of one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub cpu: Duration,
    pub longest_turn: Duration,
    pub work: work::Work,
    pub most_work_in_a_turn: work::Work,
    /// Messages and responses.
    pub most_output_in_a_turn: usize,
}

impl Rig {
    pub fn new() -> Self {
        Self::wired(0)
    }

    /// With so many shards of [`WIDE`]. If there are any, the cost of a turn includes that of encoding its
    /// output and decoding what it is sent, but for Raft's messages. The shards' replies come together under a pledge.
    pub fn wired(shards: usize) -> Self {
        let (topology, clock) = (topology(shards), clock_at(Moment(0)));
        let host = |&me: &NodeId| {
            let disk = |_: &_| Arc::new(MemoryDisk::default()) as _;
            let node = Node::open(
                topology.clone(),
                me,
                Tuning::default(),
                me.0.into(),
                clock,
                Default::default(),
                disk,
            );
            let bootstrap = [Topology::CATALOG, DECISIONS].map(|group| {
                Input::Request(RequestId(0), Request::Admin(me, Admin::Bootstrap(group)))
            });
            let (due, cost) = Default::default();
            let (node, wire) = (node.expect("its disks are new"), (shards > 0).then(Vec::new));
            Host { node, inputs: bootstrap.into(), due, cost, wire }
        };
        let mut rig = Self {
            hosts: topology.coordinators().iter().map(host).collect(),
            topology,
            hot_reply: None,
            is_logging: true,
            paused: None,
            responses: Vec::new(),
            last_prepare: None,
            feed_ends: Default::default(),
            pledges: Default::default(),
            now: Moment(0),
            requests: 0,
        };
        for shard in rig.topology.clone().shards() {
            rig.announce(shard.id, Term(1));
            rig.pledges[shard.id].0 = Chain::new(Term(1));
        }
        rig.run(2_000);
        rig.responses.clear();
        rig
    }

    pub fn unix_ms(&self) -> u64 {
        clock_at(self.now).unix_ms
    }

    pub fn request(&mut self, request: Request) {
        self.request_through(LEADER, request);
    }

    pub fn request_through(&mut self, gateway: NodeId, request: Request) {
        self.requests += 1;
        let input = Input::Request(RequestId(self.requests), request);
        self.host(gateway).inputs.push_back(input);
    }

    pub fn announce(&mut self, shard: GroupId, term: Term) {
        for to in self.topology.clone().coordinators() {
            self.tell(shard, *to, protocol::Message::Leads(shard, term));
        }
    }

    pub fn leader_of(&self, shard: GroupId) -> NodeId {
        self.topology.group(shard).members[0]
    }

    /// Sends a message from the shard's leader.
    pub fn tell(&mut self, shard: GroupId, to: NodeId, message: impl Into<protocol::Message>) {
        let input = Input::Message(self.leader_of(shard), Message::Protocol(message.into()));
        self.host(to).inputs.push_back(input);
    }

    /// In each millisecond, the nodes take turns until they have nothing left to do.
    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            while (0..3).map(NodeId).filter(|&node| self.turn(node)).count() > 0 {}
        }
    }

    /// What the node's turns have cost since this was last asked.
    pub fn take_cost(&mut self, node: NodeId) -> Cost {
        std::mem::take(&mut self.host(node).cost)
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        &mut self.hosts[usize::from(node.0)]
    }

    /// Returns whether the node had a turn.
    fn turn(&mut self, me: NodeId) -> bool {
        let (now, is_paused) = (self.now, self.paused == Some(me));
        let host = self.host(me);
        if is_paused || host.inputs.is_empty() && host.due > now {
            return false;
        }
        let is_wired = host.wire.is_some();
        let Output { messages, responses, jobs, .. } = host.turn(now);
        host.inputs.extend(jobs.into_iter().map(|(group, job)| Input::Done(group, job.run())));
        self.responses.extend(responses.into_iter().map(|(_, response)| response));
        for (to, message) in messages {
            match message {
                Message::Protocol(_) if is_wired && self.topology.is_coordinator(to) => {
                    self.host(to).inputs.push_back(Input::Encoded(me, codec::encode(&message)));
                }
                _ if self.topology.is_coordinator(to) => {
                    self.host(to).inputs.push_back(Input::Message(me, message));
                }
                Message::Protocol(protocol::Message::Shard(it)) => self.play_shard(me, to, it),
                Message::Protocol(protocol::Message::Census(AboutCensus::RollCall(call))) => {
                    let recollection = Recollection { term: Term(0), later_layout: None };
                    let answer = AboutCensus::Present(call, recollection.into());
                    let answer = Message::Protocol(protocol::Message::Census(answer));
                    self.host(me).inputs.push_back(Input::Message(to, answer));
                }
                _ => {}
            }
        }
        for (shard, (chain, replies)) in self.pledges.iter_mut().filter(|it| !it.1.1.is_empty()) {
            chain.push([0; 4], 4);
            let replies = AboutPledges::Replies(chain.clone(), std::mem::take(replies));
            let (from, bytes) = (
                self.topology.group(shard).members[0],
                codec::encode(&Message::Protocol(replies.into())),
            );
            self.hosts[usize::from(me.0)].inputs.push_back(Input::Encoded(from, bytes));
        }
        true
    }

    fn play_shard(&mut self, from: NodeId, to: NodeId, message: ToShard) {
        let Some(shard) = self.topology.shard_of(to).filter(|&it| self.leader_of(it) == to) else {
            return;
        };
        let end = &mut self.feed_ends[shard];
        match message {
            ToShard::Prepare(prepare) => {
                let (writes, above) = (WritesHash([0; 8]), Timestamp::default());
                let vote = Reply::Voted(protocol::Vote {
                    currencies: Vec::new(),
                    writes,
                    above,
                    arrival: 1,
                    observer: 1,
                    has_rewritten_reads: false,
                });
                if shard > HOT {
                    self.pledges[shard].1.push((prepare.attempt, vote));
                } else if let Some(reply) =
                    if shard == HOT { self.hot_reply.clone() } else { Some(vote) }
                {
                    self.tell(shard, from, ToCoordinator::Reply(prepare.attempt, reply));
                }
                self.last_prepare = Some(prepare);
            }
            ToShard::Finish(finish) => {
                if let protocol::Decision::Commit { place, .. } = finish.decision {
                    *end = place.max(*end);
                }
            }
            ToShard::Survey(group) => {
                let logged = if self.is_logging { *end } else { FeedOffset(0) };
                // No fence is later.
                let term = Term(u64::MAX);
                self.tell(shard, from, ToCoordinator::Surveyed { group, logged, term });
            }
            ToShard::Tally(group, counted) => {
                let logged = (counted.tally, protocol::tally::AboutTallies::Logged);
                self.tell(shard, from, ToCoordinator::Tallied(group, logged.into()));
            }
            ToShard::RollCall(group, nonce) => {
                let (reached, memory) = (*end, Default::default());
                self.tell(
                    shard,
                    from,
                    ToCoordinator::SurveyedByLeader { group, nonce, reached, memory },
                );
            }
            _ => {}
        }
    }
}

impl Host {
    fn turn(&mut self, now: Moment) -> Output {
        let mut output = Output::default();
        let (cpu, work) = (crate::cpu_time(), work::spent());
        self.node.set_clock(clock_at(now));
        for input in self.inputs.drain(..self.inputs.len().min(INPUTS_PER_TURN)) {
            let handled = match input {
                Input::Message(from, message) => self.node.handle_message(from, message),
                Input::Encoded(from, bytes) => {
                    let message = codec::decode_within(&bytes, &mut bytes.len());
                    self.node.handle_message(from, message.expect("the rig encoded it"))
                }
                Input::Request(id, request) => self.node.handle_request(id, request, TIMEOUT),
                Input::Done(group, done) => self.node.handle_done(group, done),
            };
            handled.expect("a disk in memory has no faults");
        }
        self.due = self.node.turn(&mut output).expect("a disk in memory has no faults");
        if let Some(wire) = &mut self.wire {
            wire.clear();
            output.messages.iter().for_each(|(_, message)| codec::encode_into(message, wire));
        }
        let (cpu, work, cost) = (crate::cpu_time() - cpu, work::spent() - work, &mut self.cost);
        (cost.cpu, cost.longest_turn) = (cost.cpu + cpu, cost.longest_turn.max(cpu));
        (cost.work, cost.most_work_in_a_turn) =
            (cost.work + work, cost.most_work_in_a_turn.max(work));
        output.take_frames_apart();
        let sent = output.messages.len() + output.responses.len();
        cost.most_output_in_a_turn = cost.most_output_in_a_turn.max(sent);
        output
    }
}

fn topology(wide_shards: usize) -> Arc<Topology> {
    let three = |prefix: &str| Vec::from(["0", "1", "2"].map(|seat| format!("{prefix}{seat}")));
    let store = |name: &str| StoreEntry {
        name: name.into(),
        kind: StoreKind::Kv,
        shards: vec![three(name)],
    };
    let shards = Vec::from_iter((0..wide_shards).map(|it| three(&format!("{WIDE}{it}-"))));
    let wide = (wide_shards > 0).then(|| StoreEntry { shards, ..store(WIDE) });
    let stores = ["calm", "hot"].map(store).into_iter().chain(wide).collect();
    let file = ClusterFile::of_groups(three("c"), vec![three("c")], stores);
    let file = ClusterFile {
        id: "steps".into(),
        first_version: ledgerline_model::layout::ClusterVersion::NEWEST,
        ..file
    };
    Arc::new(Topology::new(file).expect("it is a valid cluster"))
}

fn clock_at(now: Moment) -> Clock {
    Clock { now, unix_ms: START_MS + now.0 / 1_000, ..Clock::default() }
}
