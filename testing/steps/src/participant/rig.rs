//! The three real nodes of one shard, on disks in memory.
//!
//! There are no coordinators. The rig sends what one would, so that it can leave an exact number of
//! branches undecided, and it measures every turn of the shard's leader.

use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use ledgerline_model::cluster::{ClusterFile, StoreEntry};
use ledgerline_model::{
    Action, AppId, GroupId, NodeId, Query, StoreKind, Term, Timestamp, Topology, TxnId, kv,
};
use ledgerline_node::{Done, Message, Node, Output};
use ledgerline_protocol::{
    self as protocol, Admin, AttemptId, BranchBody, Clock, Commit, Decision, FeedOffset, Fence,
    Finish, FrameWriter, Moment, Page, Prepare, Readings, Reply, Request, RequestId, ShardRead,
    Step, ToCoordinator, ToShard, Tuning, TxnKey, Vote, codec, work,
};
use ledgerline_storage::MemoryDisk;

const COORDINATOR: NodeId = NodeId(0);
const DECISIONS: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);
/// A server too hands a node only so much in one turn.
const INPUTS_PER_TURN: usize = 256;
const COMMITS_PER_PAGE: usize = 2_000;
const PATIENCE: Duration = Duration::from_secs(10);

/// An attempt's sequence number, and its index among the rig's branches.
pub type Branch = usize;

pub struct Rig {
    pub readings: Vec<Readings>,
    /// Of the leader's turns.
    pub cost: Cost,
    /// If there is one, branches and decisions go in frames.
    pub frames: Option<FrameWriter>,
    hosts: Vec<Host>,
    leader: (NodeId, Term),
    now: Moment,
    issued: u64,
    reads: u64,
    /// Each body, and the last reply to it.
    branches: Vec<(Bytes, Option<Reply>)>,
    /// The branches below this are over.
    floor: Branch,
    feed: Vec<Commit>,
}

struct Host {
    me: NodeId,
    node: Node,
    inputs: VecDeque<Input>,
    due: Moment,
}

enum Input {
    Message(NodeId, Message),
    Admin(Admin),
    Done(GroupId, Done),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub cpu: Duration,
    pub longest_turn: Duration,
    pub work: work::Work,
    pub most_work_in_a_turn: work::Work,
}

impl Rig {
    pub(super) fn new() -> Self {
        Self::of(StoreKind::Kv)
    }

    pub fn of(kind: StoreKind) -> Self {
        let topology = topology(kind);
        let host = |me: NodeId| {
            let (disk, due) = (|_: &_| Arc::new(MemoryDisk::default()) as _, Moment(0));
            let (tuning, seed) = (Tuning::default(), me.0.into());
            let node = Node::open(
                topology.clone(),
                me,
                tuning,
                seed,
                clock_at(due),
                Default::default(),
                disk,
            );
            let inputs = [Input::Admin(Admin::Bootstrap(SHARD))].into();
            Host { me, node: node.expect("its disk is new"), inputs, due }
        };
        let mut rig = Self {
            readings: Vec::new(),
            cost: Cost::default(),
            frames: None,
            hosts: [3, 4, 5].map(NodeId).map(host).into(),
            leader: (COORDINATOR, Term(0)),
            now: Moment(0),
            issued: 0,
            reads: 0,
            branches: Vec::new(),
            floor: 0,
            feed: Vec::new(),
        };
        rig.run(2_000);
        rig
    }

    /// A new timestamp, as the catalog would issue.
    pub fn stamp(&mut self) -> Timestamp {
        self.issued += 1;
        Timestamp::new(Term(1), self.issued)
    }

    /// Sends a branch of one operation, which may be based on a read at a snapshot.
    pub fn prepare(&mut self, op: kv::Op, basis: Option<(Timestamp, Query)>) -> Branch {
        self.prepare_steps(vec![Step { op: 0, leg: 0, action: Action::Kv(op) }], basis)
    }

    pub fn prepare_steps(&mut self, steps: Vec<Step>, basis: Option<(Timestamp, Query)>) -> Branch {
        self.branches.push((Bytes::new(), None));
        self.prepare_as(self.branches.len() - 1, steps, basis)
    }

    /// Sends a branch that has picked its seats again, as the steps that it is bound to.
    pub fn bind(&mut self, branch: Branch, steps: Vec<Step>) {
        self.prepare_as(branch, steps, None);
    }

    fn prepare_as(
        &mut self,
        branch: Branch,
        steps: Vec<Step>,
        basis: Option<(Timestamp, Query)>,
    ) -> Branch {
        let (snapshot, read) = basis.unzip();
        let body =
            BranchBody { snapshot, conditions_first: false, reads: Vec::from_iter(read), steps };
        let body = Bytes::from(codec::encode(&body));
        self.branches[branch] = (body.clone(), None);
        self.send(ToShard::Prepare(Prepare {
            attempt: attempt(branch),
            floor: self.floor as u64,
            txn: TxnKey { id: txn(branch), app: AppId::default() },
            shard_term: self.leader.1,
            feed_end: FeedOffset(self.feed.len() as u128),
            holds_failure: false,
            may_wait: true,
            body,
        }));
        branch
    }

    pub fn reply_to(&self, branch: Branch) -> Option<Reply> {
        self.branches[branch].1.clone()
    }

    /// Commits a branch that has been voted for, and returns the finish without sending it.
    pub fn decide(&mut self, branch: Branch, at: Timestamp) -> ToShard {
        let (body, Some(Reply::Voted(Vote { writes, .. }))) = self.branches[branch].clone() else {
            panic!("branch {branch} got {:?}", self.reply_to(branch))
        };
        let place = FeedOffset(self.feed.len() as u128 + 1);
        self.feed.push(Commit { place, txn: txn(branch), at, body, writes });
        self.floor += usize::from(self.floor == branch);
        let (floor, decision) = (self.floor as u64, Decision::Commit { at, place });
        ToShard::Finish(Finish {
            attempt: attempt(branch),
            floor,
            decision,
            timed: false,
            is_urgent: false,
        })
    }

    pub fn commit(&mut self, branch: Branch) {
        let at = self.stamp();
        let finish = self.decide(branch, at);
        self.send(finish);
    }

    pub fn read(&mut self, query: Query, snapshot: Option<Timestamp>) {
        let (now, queries) = (self.stamp(), codec::encode(&vec![query]).into());
        self.reads += 1;
        let (number, snapshot, fence) = (self.reads, snapshot.unwrap_or(now), self.leader.1);
        let patience = PATIENCE;
        self.send(ToShard::Read(ShardRead {
            number,
            origin: None,
            snapshot,
            now,
            fence,
            queries,
            patience,
        }));
    }

    pub fn send(&mut self, message: ToShard) {
        match (&mut self.frames, message) {
            (Some(frame), ToShard::Prepare(it)) => {
                frame.prepare(it.clone().with(()), &it.body, true)
            }
            (Some(frame), ToShard::Finish(it)) => frame.finish(it, true),
            (_, message) => self.deliver(message.into()),
        }
        if self.frames.as_ref().is_some_and(FrameWriter::is_full) {
            self.send_frame();
        }
    }

    fn send_frame(&mut self) {
        self.frames
            .as_mut()
            .and_then(FrameWriter::take)
            .into_iter()
            .for_each(|it| self.deliver(it));
    }

    fn deliver(&mut self, message: protocol::Message) {
        let input = Input::Message(COORDINATOR, Message::Protocol(message));
        self.host(self.leader.0).inputs.push_back(input);
    }

    /// Every branch below this one has been decided, in whatever order.
    pub fn raise_floor(&mut self, floor: Branch) {
        self.floor = self.floor.max(floor);
    }

    /// Has the leader hand over to a follower.
    pub fn drain_leader(&mut self) {
        self.host(self.leader.0).inputs.push_back(Input::Admin(Admin::Drain));
    }

    /// In each millisecond, the nodes take turns until they have nothing left to do.
    pub fn run(&mut self, millis: u64) {
        self.send_frame();
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            while (0..self.hosts.len()).filter(|&index| self.turn(index)).count() > 0 {}
        }
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.iter_mut().find(|host| host.me == node).expect("it is one of the shard's")
    }

    /// Returns whether the node had a turn.
    fn turn(&mut self, index: usize) -> bool {
        let host = &mut self.hosts[index];
        if host.inputs.is_empty() && host.due > self.now {
            return false;
        }
        let (me, cpu, work) = (host.me, crate::cpu_time(), work::spent());
        let Output { messages, jobs, .. } = host.turn(self.now);
        if me == self.leader.0 {
            self.cost.add_turn(crate::cpu_time() - cpu, work::spent() - work);
        }
        host.inputs.extend(jobs.into_iter().map(|(group, job)| Input::Done(group, job.run())));
        for (to, message) in messages {
            match message {
                Message::Protocol(message) if to == COORDINATOR => self.hear(me, message.plain()),
                _ if to < self.hosts[0].me => {}
                _ => self.host(to).inputs.push_back(Input::Message(me, message)),
            }
        }
        true
    }

    fn hear(&mut self, from: NodeId, message: protocol::Message) {
        match message {
            protocol::Message::Leads(_, term) => self.leader = (from, term),
            protocol::Message::Coordinator(ToCoordinator::Reply(attempt, reply)) => {
                self.branches[attempt.sequence as usize].1 = Some(reply);
            }
            protocol::Message::Coordinator(ToCoordinator::Readings { result, .. }) => {
                self.readings.push(result.expect("no read is shed"));
            }
            protocol::Message::Coordinator(ToCoordinator::Fence(fence)) => self.send_page(fence),
            protocol::Message::Coordinator(ToCoordinator::Pledges(message)) => {
                if let protocol::pledge::AboutPledges::Clear(chain) = *message {
                    self.send(ToShard::Cleared(chain.tip().expect("it has made a pledge")));
                }
            }
            _ => {}
        }
    }

    fn send_page(&mut self, Fence { group, nonce, after, size, .. }: Fence) {
        let feed = if group == DECISIONS { &self.feed[..] } else { &[] };
        let commits = feed[after.0 as usize..].iter().take(COMMITS_PER_PAGE).cloned().collect();
        let end = FeedOffset(feed.len() as u128);
        self.send(ToShard::Page(Page {
            group,
            nonce,
            as_of: Term(1),
            after,
            size,
            commits,
            next_bytes: 0,
            end,
        }));
    }
}

impl Host {
    fn turn(&mut self, now: Moment) -> Output {
        let mut output = Output::default();
        self.node.set_clock(clock_at(now));
        for input in self.inputs.drain(..self.inputs.len().min(INPUTS_PER_TURN)) {
            let handled = match input {
                Input::Message(from, message) => self.node.handle_message(from, message),
                Input::Admin(admin) => {
                    self.node.handle_request(RequestId(0), Request::Admin(self.me, admin), PATIENCE)
                }
                Input::Done(group, done) => self.node.handle_done(group, done),
            };
            handled.expect("a disk in memory has no faults");
        }
        self.due = self.node.turn(&mut output).expect("a disk in memory has no faults");
        output.take_frames_apart();
        output
    }
}

impl Cost {
    fn add_turn(&mut self, cpu: Duration, work: work::Work) {
        (self.cpu, self.work) = (self.cpu + cpu, self.work + work);
        self.longest_turn = self.longest_turn.max(cpu);
        self.most_work_in_a_turn = self.most_work_in_a_turn.max(work);
    }
}

fn attempt(branch: Branch) -> AttemptId {
    AttemptId { group: DECISIONS, term: Term(1), sequence: branch as u64 }
}

fn txn(branch: Branch) -> TxnId {
    TxnId::from_parts(0, branch as u128)
}

fn topology(kind: StoreKind) -> Arc<Topology> {
    let three = |prefix: &str| ["0", "1", "2"].map(|member| format!("{prefix}{member}"));
    let shards = vec![three("s").into()];
    let stores = vec![StoreEntry { name: "seats".into(), kind, shards }];
    let file = ClusterFile::of_groups(three("c").into(), vec![three("c").into()], stores);
    let file = ClusterFile {
        id: "steps".into(),
        first_version: ledgerline_model::layout::ClusterVersion::NEWEST,
        ..file
    };
    Arc::new(Topology::new(file).expect("it is a valid cluster"))
}

fn clock_at(now: Moment) -> Clock {
    Clock { now, unix_ms: now.0 / 1_000, ..Clock::default() }
}
