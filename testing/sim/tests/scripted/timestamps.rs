//! In each story something happens after a commit has begun and before its vote, which the commit must be
//! ordered after. The history checker fails the story if the commit has a timestamp from before that.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Basis, Condition, Op, Outcome, Query, Read, ReadRequest, Reason, Timestamp, Transaction, kv,
};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, RequestId, Response, ToCoordinator, ToShard};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{cluster::network::Link, ms};

use crate::{C0, C1, C2, LOST_TRACK, PAYMENTS, SEATS, Script};

fn hold(script: &mut Script, picks: impl Fn(Link, &protocol::Message) -> bool + 'static) {
    let sieve = move |link, it: &Message| matches!(it, Message::Protocol(it) if picks(link, it));
    script.cluster.hold = Some(Box::new(sieve));
}

/// `C2` has heard a vote from the seats' leader, so nothing keeps it from using early timestamps.
fn warmed_up() -> Result<Script> {
    let mut script = Script::with_two_decision_groups();
    let ask = script.led_by(C2, vec![ops::take("block", "0", "zoe")]);
    script.decide(C2, ask)?;
    script.run_for(ms(15));
    Ok(script)
}

/// Begins a sale of seat 1 at `C2`, whose timestamp arrives while its branch is held back.
fn begin_slow_sale(script: &mut Script) -> RequestId {
    hold(script, |(from, _), it| {
        from == C2 && matches!(it, protocol::Message::Shard(ToShard::Prepare(_)))
    });
    let ask = script.led_by(C2, vec![ops::put("block", "1", "ann")]);
    let call = script.send(C2, ask, ms(5_000));
    script.run_for(ms(15));
    call
}

fn end_sale(mut script: Script, sale: RequestId) -> Result<()> {
    script.release();
    script.run_for(ms(100));
    let response = script.response(sale);
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    script.finish()
}

/// In another store and decision group, so that the seats' leader and `C2` hear nothing of it.
fn commit_elsewhere(script: &mut Script) -> Result<()> {
    let ask = script.led_by(C0, vec![ops::open("bob", false)]);
    script.decide(C0, ask)
}

fn read(script: &mut Script, read: Read) -> Result<Timestamp> {
    let ask = Ask::Read(ReadRequest { snapshot: None, reads: vec![read] });
    let Some(Response::Read(it)) = script.call(C1, ask, ms(100)) else { bail!("{LOST_TRACK}") };
    Ok(it.snapshot)
}

fn refuse(script: &mut Script, ops: Vec<Op>, basis: Option<Basis>, expected: Reason) -> Result<()> {
    let id = script.id_led_by(C0);
    let ask = script.history.add(Transaction { id, ops, basis });
    match script.call(C0, ask, ms(100)) {
        Some(Response::Decided(Outcome::Aborted { reason, .. })) if reason == expected => Ok(()),
        other => bail!("{LOST_TRACK}: {other:?}"),
    }
}

#[test]
fn a_commit_asks_the_catalog_exactly_once_after_its_last_vote() -> Result<()> {
    let mut script = warmed_up()?;
    let sale = begin_slow_sale(&mut script);
    for has_asked in [false, true] {
        script.release();
        hold(&mut script, |_, it| {
            matches!(it, protocol::Message::Coordinator(ToCoordinator::Stamp { .. }))
        });
        script.run_for(ms(15));
        ensure!(script.response(sale).is_some() == has_asked);
        ensure!(script.cluster.held.is_empty() == has_asked);
    }
    script.cluster.hold = None;
    script.finish()
}

#[test]
fn a_commit_follows_one_that_was_acknowledged_before_it_began() -> Result<()> {
    let mut script = warmed_up()?;
    // A refusal leaves its timestamp unused.
    let ask = script.led_by(C2, vec![ops::take("block", "0", "yan")]);
    script.call(C2, ask, ms(100));
    script.run_for(ms(15));
    commit_elsewhere(&mut script)?;
    hold(&mut script, |_, it| {
        matches!(it, protocol::Message::Coordinator(ToCoordinator::Stamp { .. }))
    });
    let ask = script.led_by(C2, vec![ops::put("block", "1", "ann")]);
    let sale = script.send(C2, ask, ms(5_000));
    script.run_for(ms(15));
    script.cluster.hold = None;
    script.run_for(ms(100));
    ensure!(script.response(sale).is_some(), "{LOST_TRACK}");
    script.finish()
}

#[test]
fn a_commit_follows_a_read_that_missed_it() -> Result<()> {
    let mut script = warmed_up()?;
    let sale = begin_slow_sale(&mut script);
    read(&mut script, ops::get("block", "1"))?;
    end_sale(script, sale)
}

#[test]
fn a_commit_follows_one_that_it_overwrites() -> Result<()> {
    let mut script = warmed_up()?;
    let sale = begin_slow_sale(&mut script);
    let ask = script.led_by(C0, vec![ops::take("block", "1", "bob")]);
    script.decide(C0, ask)?;
    script.run_for(ms(15));
    end_sale(script, sale)
}

#[test]
fn a_commit_follows_a_refusal_that_missed_it() -> Result<()> {
    let is_sold = ops::kv("block", "1", kv::Change::Check, Some(Condition::Present));
    let count_down = ops::add("block", "1", -1, Some(0), None);
    for (op, reason) in [(is_sold, Reason::ConditionFailed), (count_down, Reason::OutOfBounds)] {
        let mut script = warmed_up()?;
        let sale = begin_slow_sale(&mut script);
        commit_elsewhere(&mut script)?;
        refuse(&mut script, vec![op], None, reason)?;
        end_sale(script, sale)?;
    }
    Ok(())
}

/// A reason other than `conflict` says that the transaction's reads were still true.
#[test]
fn a_commit_follows_a_refusal_in_another_store_whose_read_missed_it() -> Result<()> {
    let scan = kv::Query::Scan { partition: "block".into(), after: None, limit: 10 };
    for seat_map in [ops::get("block", "1"), ops::read(Query::Kv(scan))] {
        let mut script = warmed_up()?;
        let snapshot = read(&mut script, seat_map.clone())?;
        let sale = begin_slow_sale(&mut script);
        commit_elsewhere(&mut script)?;
        let basis = Basis { snapshot, reads: vec![seat_map], conditions_first: false };
        refuse(&mut script, vec![ops::open("bob", false)], Some(basis), Reason::ConditionFailed)?;
        end_sale(script, sale)?;
    }
    Ok(())
}

/// The reads are confirmed first, and the other store refuses later, because of a commit in between.
#[test]
fn a_commit_follows_a_refusal_that_came_after_its_read_was_confirmed() -> Result<()> {
    let mut script = warmed_up()?;
    let seat = ops::get("block", "1");
    let snapshot = read(&mut script, seat.clone())?;
    hold(&mut script, |link, it| {
        link == (C2, PAYMENTS[0]) && matches!(it, protocol::Message::Shard(ToShard::Prepare(_)))
    });
    let ops = vec![ops::open("bob", false)];
    let id = script.id_led_by(C2);
    let basis = Some(Basis { snapshot, reads: vec![seat], conditions_first: false });
    let ask = script.history.add(Transaction { id, ops, basis });
    let refused = script.send(C2, ask, ms(5_000));
    script.run_for(ms(15));
    // It queues behind the confirmed read, and its timestamp arrives meanwhile.
    let ask = script.led_by(C2, vec![ops::put("block", "1", "ann")]);
    let sale = script.send(C2, ask, ms(5_000));
    script.run_for(ms(15));
    let ask = script.led_by(C0, vec![ops::open("bob", false)]);
    let open = script.send(C0, ask, ms(5_000));
    script.run_for(ms(15));
    script.release();
    script.run_for(ms(100));
    let committed_at = |call| match script.response(call) {
        Some(Response::Decided(Outcome::Committed(at))) => Some(*at),
        _ => None,
    };
    ensure!(script.response(refused).is_some() && committed_at(refused).is_none(), "{LOST_TRACK}");
    // Otherwise the read and the failure were never true together.
    ensure!(committed_at(open).is_some() && committed_at(open) < committed_at(sale));
    script.finish()
}

#[test]
fn a_commit_follows_a_read_that_a_deposed_leader_answered() -> Result<()> {
    let mut script = warmed_up()?;
    // `C1` never hears of the new leader, which cannot fence the old one yet.
    script.cut(&[C1], &SEATS[1..]);
    script.cut(&SEATS[..1], &SEATS);
    script.cluster.pause(SEATS[0]);
    hold(&mut script, |_, it| {
        matches!(it, protocol::Message::Coordinator(ToCoordinator::Fence(_)))
    });
    script.run_for(ms(1_000));
    let ask = script.led_by(C2, vec![ops::put("block", "1", "ann")]);
    let sale = script.send(C2, ask, ms(5_000));
    script.run_for(ms(15));
    script.cluster.resume_unaware(SEATS[0], ms(60_000));
    read(&mut script, ops::get("block", "1"))?;
    end_sale(script, sale)
}

/// The catalog gets two batches in the wrong order, so the later one has the lower timestamps.
#[test]
fn a_log_is_sorted_though_batches_overtake_each_other() -> Result<()> {
    let mut script = warmed_up()?;
    hold(&mut script, |(from, to), it| match it {
        protocol::Message::Coordinator(ToCoordinator::Stamp { .. }) => to == C0,
        protocol::Message::Coordinator(ToCoordinator::Stamped { .. }) => from == C0,
        _ => false,
    });
    let sales = ["1", "2"].map(|seat| {
        let ask = script.led_by(C2, vec![ops::put("block", seat, "ann")]);
        let sale = script.send(C2, ask, ms(5_000));
        script.run_for(ms(2));
        sale
    });
    // The questions go last to first. So do the answers, which puts those back in order.
    for sender in [C2, C0] {
        let held = script.cluster.held.extract_if(.., |((from, _), _)| *from == sender);
        let held = Vec::from_iter(held);
        ensure!(held.len() == 2, "{LOST_TRACK}");
        for (link, bytes) in held.into_iter().rev() {
            script.cluster.release(link, bytes);
            script.run_for(ms(1));
        }
    }
    script.cluster.hold = None;
    script.run_for(ms(100));
    let [first, second] = sales.map(|sale| match script.response(sale) {
        Some(Response::Decided(Outcome::Committed(at))) => Some(at.0),
        _ => None,
    });
    ensure!(first.is_some() && first < second, "{first:?} was logged before {second:?}");
    script.finish()
}
