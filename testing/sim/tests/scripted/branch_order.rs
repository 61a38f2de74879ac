//! Whether a transaction's branches go together, or the contended one goes first.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{Condition, Op, doc};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, ToCoordinator, ToShard};
use ledgerline_sim::{clients::ops, ms};

use crate::{C2, PAYMENTS, SEATS, Script};

fn checkout(seat: usize, buyer: usize) -> Vec<Op> {
    let buyer = format!("buyer-{buyer}");
    vec![ops::take("block", &seat.to_string(), &buyer), ops::open(&buyer, false)]
}

fn undone_payments(script: &mut Script) -> Result<u64> {
    Ok(script.shard_stats(PAYMENTS[0]).context("it is up")?.undone)
}

#[test]
fn every_branch_is_sent_before_any_vote_is_heard() -> Result<()> {
    let mut script = Script::new();
    script.cluster.hold = Some(Box::new(|_, message: &Message| {
        matches!(
            message,
            Message::Protocol(protocol::Message::Coordinator(ToCoordinator::Reply(..)))
        )
    }));
    script.begin(C2, checkout(1, 1));
    for leader in [SEATS[0], PAYMENTS[0]] {
        ensure!(script.shard_stats(leader).is_some_and(|it| it.staged == 1));
    }
    script.release();
    script.finish()
}

/// The whole crowd has arrived before the first refusal can have come back.
#[test]
fn most_losers_of_a_sudden_race_never_reach_another_store() -> Result<()> {
    let mut script = Script::new();
    for buyer in 0..200 {
        let ask = script.transaction(checkout(buyer % 5, buyer));
        script.send(C2, ask, ms(5_000));
    }
    script.run_for(ms(1_000));
    let undone = undone_payments(&mut script)?;
    ensure!(undone <= 32, "{undone} payments were undone");
    script.finish()
}

#[test]
fn nor_do_those_who_come_one_by_one_for_a_seat_that_is_sold() -> Result<()> {
    let mut script = Script::new();
    for buyer in 0..30 {
        script.begin(C2, checkout(1, buyer));
    }
    let undone = undone_payments(&mut script)?;
    ensure!(undone <= 3, "{undone} payments were undone");
    script.finish()
}

#[test]
fn a_crowd_on_one_partition_of_orders_does_not_hide_the_race_for_seats() -> Result<()> {
    let mut script = Script::new();
    for buyer in 0..200 {
        let body = doc::Change::Put(serde_json::json!({}).into());
        let order = ops::doc("gala", &buyer.to_string(), body, Some(Condition::Absent));
        let ask = script.transaction([checkout(buyer % 5, buyer), vec![order]].concat());
        script.send(C2, ask, ms(5_000));
    }
    script.run_for(ms(1_000));
    let undone = undone_payments(&mut script)?;
    ensure!(undone <= 32, "{undone} payments were undone");
    script.finish()
}

/// Their intents would keep every reader of those accounts waiting.
#[test]
fn checkouts_for_a_shard_that_has_fallen_silent_hold_nothing_in_the_others() -> Result<()> {
    let mut script = Script::new();
    SEATS.into_iter().for_each(|node| script.cluster.crash(node));
    for buyer in 0..20 {
        script.begin(C2, checkout(buyer, buyer));
        script.run_for(ms(300));
    }
    let staged = script.shard_stats(PAYMENTS[0]).context("it is up")?.staged;
    ensure!(staged == 1, "{staged} payments were prepared");
    script.finish()
}

#[test]
fn only_the_abort_that_frees_a_seat_is_urgent() -> Result<()> {
    let mut script = Script::new();
    script.cluster.hold = Some(Box::new(
        |_, message: &Message| matches!(message, Message::Protocol(protocol::Message::Shard(ToShard::Finish(it))) if it.is_urgent),
    ));
    script.commit(C2, checkout(1, 1))?;
    // The account exists by now, so the seat and the order are undone.
    let order = ops::doc("shop", "1", doc::Change::Put(serde_json::json!({}).into()), None);
    script.begin(C2, [checkout(2, 1), vec![order]].concat());
    ensure!(script.cluster.held.iter().map(|((_, to), _)| *to).eq([SEATS[0]]));
    script.release();
    script.finish()
}
