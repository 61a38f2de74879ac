//! Each scene builds up a backlog of the size given, and then has a coordinator do one thing.

use ledgerline_model::{
    Action, AppId, NodeId, Op, Outcome, Query, Read, ReadRequest, Term, Transaction, TxnId, kv,
};
use ledgerline_protocol::{
    Admin, CommitPlan, Inquiry, ReadPlan, Reply, Request, Response, ToCoordinator,
};

use super::rig::{CALM, Cost, DECISIONS, HOT, LEADER, Rig};

pub struct Scene {
    pub name: &'static str,
    /// Returns the cost, and the number of steps that it is the cost of.
    pub play: fn(usize) -> (Cost, usize),
}

/// These do the same steps whatever the backlog, so their cost must hardly grow with it.
pub const BESIDE_A_BACKLOG: [Scene; 4] = [
    Scene { name: "a commit, beside N attempts in flight", play: commit_beside_attempts },
    Scene { name: "a commit, beside N in its feed", play: commit_beside_a_feed },
    Scene { name: "an idle millisecond, beside N attempts", play: idle_beside_attempts },
    Scene { name: "an inquiry, into a feed of N", play: inquire },
];

/// These work through the backlog, so they must spread that over many turns.
pub const THROUGH_A_BACKLOG: [Scene; 6] = [
    Scene { name: "N attempts lose their shard's leader", play: lose_a_shard_leader },
    Scene { name: "N attempts are resent and time out", play: time_out },
    Scene { name: "N reads are resent and time out", play: time_reads_out },
    Scene { name: "a shard logs a feed of N", play: log_a_feed },
    Scene { name: "a follower applies N commits", play: catch_up },
    Scene { name: "a new leader inherits a feed of N", play: take_over },
];

const STEPS: usize = 2_000;
/// Requests sent in each millisecond.
const RATE: usize = 1_000;
const FOLLOWER: NodeId = NodeId(2);

fn commit_beside_attempts(backlog: usize) -> (Cost, usize) {
    let mut rig = with_attempts(backlog);
    commit(&mut rig, STEPS);
    (rig.take_cost(LEADER), STEPS)
}

fn commit_beside_a_feed(backlog: usize) -> (Cost, usize) {
    let mut rig = with_a_feed(backlog);
    commit(&mut rig, STEPS);
    (rig.take_cost(LEADER), STEPS)
}

fn idle_beside_attempts(backlog: usize) -> (Cost, usize) {
    let mut rig = with_attempts(backlog);
    rig.run(200);
    (rig.take_cost(LEADER), 200)
}

fn inquire(backlog: usize) -> (Cost, usize) {
    let mut rig = with_a_feed(backlog);
    let attempts = vec![rig.last_prepare.as_ref().expect("there were commits").attempt];
    let (group, asker) = (DECISIONS, rig.leader_of(CALM));
    let inquiry = Inquiry { group, asker, shard: CALM, shard_term: Term(1), attempts };
    for _ in 0..10 {
        (0..20).for_each(|_| rig.tell(CALM, LEADER, ToCoordinator::Inquire(inquiry.clone())));
        rig.run(1);
    }
    (rig.take_cost(LEADER), 200)
}

fn lose_a_shard_leader(backlog: usize) -> (Cost, usize) {
    let mut rig = with_attempts(backlog);
    rig.announce(HOT, Term(2));
    rig.run(1);
    assert!(rig.last_prepare.as_ref().is_some_and(|prepare| prepare.shard_term == Term(2)));
    (rig.take_cost(LEADER), backlog)
}

fn time_out(backlog: usize) -> (Cost, usize) {
    let mut rig = with_attempts(backlog);
    rig.run(4_000);
    assert_eq!(rig.responses.len(), backlog);
    (rig.take_cost(LEADER), backlog)
}

fn time_reads_out(backlog: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    let query = Query::Kv(kv::Query::Get { partition: "block".into(), key: "1".into() });
    let read = ReadRequest { snapshot: None, reads: vec![Read { store: "hot".into(), query }] };
    let plan = ReadPlan::new(&rig.topology, &read).expect("it is a valid read");
    (0..backlog).for_each(|_| rig.request(Request::Read(plan.clone())));
    rig.run(1);
    rig.take_cost(LEADER);
    rig.announce(HOT, Term(2));
    rig.run(10_100);
    assert_eq!(rig.responses.len(), backlog);
    (rig.take_cost(LEADER), backlog)
}

fn log_a_feed(backlog: usize) -> (Cost, usize) {
    let mut rig = with_a_feed(backlog);
    rig.is_logging = true;
    rig.run(100);
    (rig.take_cost(LEADER), backlog)
}

fn catch_up(backlog: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    rig.paused = Some(FOLLOWER);
    commit(&mut rig, backlog);
    rig.take_cost(FOLLOWER);
    rig.paused = None;
    rig.run(100);
    (rig.take_cost(FOLLOWER), backlog)
}

fn take_over(backlog: usize) -> (Cost, usize) {
    let mut rig = with_a_feed(backlog);
    let followers = [NodeId(1), FOLLOWER];
    followers.into_iter().for_each(|node| _ = rig.take_cost(node));
    rig.request(Request::Admin(LEADER, Admin::Drain));
    rig.run(100);
    commit(&mut rig, 1);
    let costs = followers.map(|node| rig.take_cost(node));
    (costs.into_iter().max_by_key(|cost| cost.longest_turn).expect("there are two"), 1)
}

/// They all wait for one key of the hot shard.
fn with_attempts(count: usize) -> Rig {
    let mut rig = Rig::new();
    rig.hot_reply = Some(Reply::Queued);
    send(&mut rig, "hot", count);
    assert!(rig.responses.is_empty(), "{:?}", rig.responses[0]);
    rig.take_cost(LEADER);
    rig
}

fn with_a_feed(count: usize) -> Rig {
    let mut rig = Rig::new();
    rig.is_logging = false;
    commit(&mut rig, count);
    rig.take_cost(LEADER);
    rig
}

fn commit(rig: &mut Rig, count: usize) {
    send(rig, "calm", count);
    rig.run(10);
    let is_commit = |it: &Response| matches!(it, Response::Decided(Outcome::Committed(_)));
    assert_eq!(rig.responses.drain(..).filter(is_commit).count(), count);
}

fn send(rig: &mut Rig, store: &str, count: usize) {
    for number in 1..=count {
        let (partition, key) = ("block".into(), number.to_string().into());
        let put =
            kv::Op { partition, key, change: kv::Change::Put("sold".into()), condition: None };
        let ops = vec![Op { store: store.into(), action: Action::Kv(put) }];
        let id = TxnId::from_parts(rig.unix_ms(), number as u128);
        let plan = CommitPlan::new(&rig.topology, AppId(0), &Transaction { id, ops, basis: None });
        rig.request(Request::Commit(plan.expect("it is a valid transaction")));
        if number % RATE == 0 || number == count {
            rig.run(1);
        }
    }
}
