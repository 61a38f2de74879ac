//! A shard's leader answers a repeated scan from memory, but never with a page that is out of date.

use ledgerline_model::{Answer, Query, StoreKind, Timestamp, kv};
use ledgerline_protocol::codec;
use ledgerline_steps::participant::rig::{Branch, Rig};

fn prepare(rig: &mut Rig, seat: u32, buyer: &str) -> Branch {
    let (key, change) = (format!("{seat:04}").into(), kv::Change::Put(buyer.into()));
    let branch =
        rig.prepare(kv::Op { partition: "gala".into(), key, change, condition: None }, None);
    rig.run(1);
    branch
}

fn sell(rig: &mut Rig, seat: u32, buyer: &str) {
    let branch = prepare(rig, seat, buyer);
    rig.commit(branch);
    rig.run(1);
}

fn scan(limit: u32) -> Query {
    Query::Kv(kv::Query::Scan { partition: "gala".into(), after: None, limit })
}

/// Who has the first seat, and the work of finding that out.
fn first_buyer(rig: &mut Rig, seats: u32, snapshot: Option<Timestamp>) -> (String, u64) {
    let before = rig.cost.work;
    rig.read(scan(seats), snapshot);
    rig.run(1);
    let answer = codec::decode(&rig.readings.pop().unwrap().answers);
    let Ok(Answer::Values(page)) = answer else { panic!("{answer:?}") };
    let kv::Value::Text(buyer) = &page.items[0].value else { panic!("{page:?}") };
    (buyer.to_string(), rig.cost.work - before)
}

#[test]
fn a_repeated_scan_is_cheap_and_still_sees_exactly_its_snapshot() {
    let mut rig = Rig::of(StoreKind::Kv);
    (0..300).for_each(|seat| sell(&mut rig, seat, "ann"));
    let [first, second] = [(); 2].map(|()| first_buyer(&mut rig, 300, None));
    assert!(first.0 == second.0 && second.1 < first.1 / 10, "{first:?}, and then {second:?}");
    let old = Some(rig.stamp());
    sell(&mut rig, 0, "bob");
    let buyers = [old, None, old, None].map(|at| first_buyer(&mut rig, 300, at).0);
    assert_eq!(buyers, ["ann", "bob", "ann", "bob"]);
}

#[test]
fn a_repeated_scan_waits_for_an_undecided_sale() {
    let mut rig = Rig::of(StoreKind::Kv);
    sell(&mut rig, 0, "ann");
    assert_eq!(first_buyer(&mut rig, 9, None).0, "ann");
    let (branch, at) = (prepare(&mut rig, 0, "bob"), rig.stamp());
    rig.read(scan(9), None);
    rig.run(5);
    assert!(rig.readings.is_empty());
    let finish = rig.decide(branch, at);
    rig.send(finish);
    rig.run(1);
    assert!(rig.readings[0].answers.windows(3).any(|it| it == b"bob"));
}
