//! Each scene builds up N of something, and then has the shard's leader take the same steps.

use std::mem;

use ledgerline_model::{Answer, Condition, Query, Reason, Timestamp, Versioned, kv};
use ledgerline_protocol::{Reply, codec};

use super::rig::{Branch, Cost, Rig};

pub struct Scene {
    pub name: &'static str,
    /// The smallest N. A thousand times this is near what a shard can hold, where it has a limit.
    pub least: usize,
    /// Returns the cost, and the number of steps that it is the cost of.
    pub play: fn(usize) -> (Cost, usize),
}

const fn scene(name: &'static str, least: usize, play: fn(usize) -> (Cost, usize)) -> Scene {
    Scene { name, least, play }
}

pub const ALL: [Scene; 13] = [
    scene("a sale from a counter with N versions", 1_000, sell_after_versions),
    scene("a read of a counter, N/2 of its N versions ago", 1_000, read_old_version),
    scene("a sale from a counter with N holders", 30, sell_beside_holders),
    scene("a read of a counter whose N holders ended in reverse", 30, read_among_late_additions),
    scene("a conflict on a counter with N holders", 30, conflict_beside_holders),
    scene("a seat in a partition of N keys", 1_000, take_seat_among_keys),
    scene("a page of 100 in a partition of N keys", 1_000, scan_among_keys),
    scene("a seat in a partition with N held keys", 30, take_seat_among_holders),
    scene("a seat in a partition with N waiters", 15, take_seat_beside_waiters),
    scene("each of N waiters is refused after the sale", 15, refuse_waiters),
    scene("each of N branches that arrive at once", 30, take_a_burst),
    scene("each of N finishes that arrive in reverse", 30, finish_in_reverse),
    scene("each of N commits that a new leader replays", 30, replay),
];

const STEPS: usize = 2_000;
/// Requests sent in each millisecond.
const RATE: usize = 100;

fn sell_after_versions(versions: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    commit_each(&mut rig, 0..versions, |_| sale());
    measure(&mut rig, STEPS, |rig| commit_each(rig, 0..STEPS, |_| sale()))
}

fn read_old_version(versions: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    commit_each(&mut rig, 0..versions / 2, |_| sale());
    let snapshot = rig.stamp();
    commit_each(&mut rig, 0..versions / 2, |_| sale());
    measure(&mut rig, STEPS, |rig| read_sales(rig, snapshot, versions / 2))
}

fn sell_beside_holders(holders: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    prepare_each(&mut rig, 0..holders, |_| sale());
    measure(&mut rig, STEPS, |rig| commit_each(rig, 0..STEPS, |_| sale()))
}

/// The worst order of arrival: every addition in the snapshot comes after all that are not.
fn read_among_late_additions(holders: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    // One such read has the leader keep the counter's recent totals, as a sale's watchers do.
    let [_, snapshot] = [100, holders].map(|holders| {
        let branches = prepare_each(&mut rig, 0..holders, |_| sale());
        let stamps = Vec::from_iter(branches.iter().map(|_| rig.stamp()));
        for (&branch, &at) in branches.iter().zip(&stamps).rev() {
            let finish = rig.decide(branch, at);
            rig.send(finish);
        }
        rig.read(get_counter(), Some(stamps[holders / 2 - 1]));
        rig.run(1);
        stamps[holders / 2 - 1]
    });
    measure(&mut rig, STEPS, |rig| read_sales(rig, snapshot, 100 + holders / 2))
}

fn conflict_beside_holders(holders: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    let snapshot = rig.stamp();
    commit_each(&mut rig, 0..1, |_| sale());
    prepare_each(&mut rig, 0..holders, |_| sale());
    measure(&mut rig, STEPS, |rig| {
        let branches =
            paced(rig, 0..STEPS, |rig, _| rig.prepare(sale(), Some((snapshot, get_counter()))));
        assert_refused(rig, &branches, Reason::Conflict);
    })
}

fn take_seat_among_keys(keys: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    commit_each(&mut rig, 0..keys, take_seat);
    measure(&mut rig, STEPS, |rig| commit_each(rig, keys..keys + STEPS, take_seat))
}

fn scan_among_keys(keys: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    commit_each(&mut rig, 0..keys, take_seat);
    let scan = |n| {
        let (partition, after) = ("gala".into(), Some(take_seat(n).key));
        Query::Kv(kv::Query::Scan { partition, after, limit: 100 })
    };
    measure(&mut rig, STEPS, |rig| {
        paced(rig, 0..STEPS, |rig, n| rig.read(scan(n), None));
        assert_eq!(rig.readings.len(), STEPS);
    })
}

fn take_seat_among_holders(holders: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    prepare_each(&mut rig, 0..holders, take_seat);
    measure(&mut rig, STEPS, |rig| commit_each(rig, holders..holders + STEPS, take_seat))
}

fn take_seat_beside_waiters(waiters: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    prepare_each(&mut rig, 0..=waiters, |_| take_seat(0));
    measure(&mut rig, STEPS, |rig| commit_each(rig, 1..=STEPS, take_seat))
}

fn refuse_waiters(waiters: usize) -> (Cost, usize) {
    let mut rig = Rig::new();
    let branches = prepare_each(&mut rig, 0..=waiters, |_| take_seat(0));
    measure(&mut rig, waiters, |rig| {
        rig.commit(branches[0]);
        rig.run(1);
        assert_refused(rig, &branches[1..], Reason::ConditionFailed);
    })
}

fn take_a_burst(branches: usize) -> (Cost, usize) {
    measure(&mut Rig::new(), branches, |rig| {
        let last = (0..branches).map(|n| rig.prepare(take_seat(n), None)).last();
        rig.run(1);
        assert!(matches!(last.and_then(|it| rig.reply_to(it)), Some(Reply::Voted(_))));
    })
}

fn finish_in_reverse(holders: usize) -> (Cost, usize) {
    let (mut rig, finishes) = with_decided_sales(holders);
    measure(&mut rig, holders, |rig| {
        finishes.into_iter().rev().for_each(|finish| rig.send(finish));
        expect_sales(rig, holders);
    })
}

fn replay(commits: usize) -> (Cost, usize) {
    let (mut rig, _) = with_decided_sales(commits);
    measure(&mut rig, commits, |rig| {
        rig.drain_leader();
        rig.run(50);
        expect_sales(rig, commits);
    })
}

fn measure(rig: &mut Rig, steps: usize, play: impl FnOnce(&mut Rig)) -> (Cost, usize) {
    rig.cost = Cost::default();
    rig.readings.clear();
    play(rig);
    (mem::take(&mut rig.cost), steps)
}

fn sale() -> kv::Op {
    let change = kv::Change::Add { delta: 1, min: None, max: Some(10_000_000) };
    kv::Op { partition: "gala".into(), key: "sold".into(), change, condition: None }
}

/// The seats' names are scattered, so that each goes between others.
fn take_seat(n: usize) -> kv::Op {
    let key = format!("{:08x}", (n as u32).reverse_bits()).into();
    let (change, condition) = (kv::Change::Put("an order".into()), Some(Condition::Absent));
    kv::Op { partition: "gala".into(), key, change, condition }
}

fn get_counter() -> Query {
    let kv::Op { partition, key, .. } = sale();
    Query::Kv(kv::Query::Get { partition, key })
}

fn paced<T>(
    rig: &mut Rig,
    numbers: impl IntoIterator<Item = usize>,
    send: impl Fn(&mut Rig, usize) -> T,
) -> Vec<T> {
    let mut sent = Vec::new();
    for batch in Vec::from_iter(numbers).chunks(RATE) {
        sent.extend(batch.iter().map(|&n| send(rig, n)));
        rig.run(1);
    }
    sent
}

fn prepare_each(
    rig: &mut Rig,
    numbers: impl IntoIterator<Item = usize>,
    op: impl Fn(usize) -> kv::Op,
) -> Vec<Branch> {
    paced(rig, numbers, |rig, n| rig.prepare(op(n), None))
}

fn commit_each(rig: &mut Rig, numbers: impl IntoIterator<Item = usize>, op: fn(usize) -> kv::Op) {
    for batch in Vec::from_iter(numbers).chunks(RATE) {
        let branches = prepare_each(rig, batch.iter().copied(), op);
        branches.into_iter().for_each(|branch| rig.commit(branch));
    }
    rig.run(1);
}

/// Sales that have committed, of which the shard has not been told.
fn with_decided_sales(sales: usize) -> (Rig, Vec<ledgerline_protocol::ToShard>) {
    let mut rig = Rig::new();
    let branches = prepare_each(&mut rig, 0..sales, |_| sale());
    let decide = |branch| {
        let at = rig.stamp();
        rig.decide(branch, at)
    };
    let finishes = branches.into_iter().map(decide).collect();
    (rig, finishes)
}

fn read_sales(rig: &mut Rig, snapshot: Timestamp, expected: usize) {
    paced(rig, 0..STEPS, |rig, _| rig.read(get_counter(), Some(snapshot)));
    assert_eq!(totals(rig), [expected as i64; STEPS]);
}

fn expect_sales(rig: &mut Rig, expected: usize) {
    rig.read(get_counter(), None);
    rig.run(1);
    assert_eq!(totals(rig), [expected as i64]);
}

fn totals(rig: &Rig) -> Vec<i64> {
    let total = |answer| match codec::decode(answer) {
        Ok(Answer::Value(Some(Versioned { value: kv::Value::Counter(total), .. }))) => total,
        other => panic!("expected a counter, and got {other:?}"),
    };
    rig.readings.iter().map(|readings| total(&readings.answers)).collect()
}

fn assert_refused(rig: &Rig, branches: &[Branch], expected: Reason) {
    for reply in branches.iter().map(|&branch| rig.reply_to(branch)) {
        assert!(matches!(reply, Some(Reply::Refused { reason, .. }) if reason == expected));
    }
}
