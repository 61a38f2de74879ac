//! Shards that log slowly make commits wait in admission. No work is begun only to be aborted as busy.

use anyhow::{Result, ensure};
use ledgerline_model::{Op, Outcome, Reason};
use ledgerline_protocol::{RequestId, Response, Tuning};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Setup, Shape, ms};
use ledgerline_storage::Lane;

use crate::{C2, LOST_TRACK, PAYMENTS, SEATS, Script};

fn tuned(tuning: impl FnOnce(&mut Tuning)) -> Script {
    let mut setup = Setup::steady(Shape::default());
    tuning(&mut setup.tuning);
    Script::with(setup)
}

/// A seat of 1 KB, and an account.
fn checkout(number: usize) -> Vec<Op> {
    let name = number.to_string();
    vec![ops::put("block", &name, &" ".repeat(1 << 10)), ops::open(&name, false)]
}

/// One in each millisecond.
fn offer(script: &mut Script, asks: impl Iterator<Item = Vec<Op>>) -> Vec<RequestId> {
    let send = |ops| {
        let ask = script.transaction(ops);
        let call = script.send(C2, ask, ms(5_000));
        script.run_for(ms(1));
        call
    };
    asks.map(send).collect()
}

/// How many have committed, and how many were aborted as busy.
fn count(script: &mut Script, calls: &[RequestId]) -> (usize, usize) {
    calls.iter().fold((0, 0), |(committed, busy), &call| match script.response(call) {
        Some(Response::Decided(Outcome::Committed(_))) => (committed + 1, busy),
        Some(Response::Decided(Outcome::Aborted { reason: Reason::Busy, .. })) => {
            (committed, busy + 1)
        }
        _ => (committed, busy),
    })
}

fn stall_seats(script: &mut Script, lanes: &[Lane]) {
    SEATS.into_iter().for_each(|node| script.cluster.stall(node, lanes));
}

#[test]
fn a_burst_of_twice_what_the_feeds_hold_commits_whole() -> Result<()> {
    let mut script = tuned(|it| it.feed_bytes = 128 << 10);
    let asks = Vec::from_iter((0..120).map(|it| script.transaction(checkout(it))));
    let calls = Vec::from_iter(asks.into_iter().map(|ask| script.send(C2, ask, ms(5_000))));
    script.run_for(ms(1_000));
    let outcomes = count(&mut script, &calls);
    ensure!(outcomes == (120, 0), "{outcomes:?} were committed and busy");
    script.finish()
}

#[test]
fn those_who_wait_for_one_feed_hold_no_keys_and_keep_nobody_else_waiting() -> Result<()> {
    let mut script = tuned(|it| it.feed_bytes = 128 << 10);
    stall_seats(&mut script, &[Lane::Log]);
    let calls = offer(&mut script, (0..300).map(checkout));
    let ask = script.transaction(vec![ops::open("299", false)]);
    let response = script.call(C2, ask, ms(150));
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    let (committed, busy) = count(&mut script, &calls);
    ensure!((20..100).contains(&committed), "{LOST_TRACK}: {committed} have committed");
    let undone = script.shard_stats(PAYMENTS[0]).map(|it| it.undone);
    ensure!((busy, undone) == (0, Some(0)), "{busy} were busy, and {undone:?} undone");
    stall_seats(&mut script, &[]);
    script.finish()
}

/// They reserve room in the seats' feed, and then wait for payments, which answers nobody.
#[test]
fn commits_that_are_stuck_give_their_room_up() -> Result<()> {
    let mut script = tuned(|it| it.feed_bytes = 128 << 10);
    script.hold(|(from, _), message| from == PAYMENTS[0] && message.is_reply());
    offer(&mut script, (0..60).map(checkout));
    script.run_for(ms(500));
    let seats = (100..140).map(|it| checkout(it)[..1].to_vec());
    let calls = offer(&mut script, seats);
    script.run_for(ms(50));
    let outcomes = count(&mut script, &calls);
    ensure!(outcomes == (40, 0), "{outcomes:?} were committed and busy");
    script.release();
    script.finish()
}

/// The shard sends each branch back at once, and has the next attempt wait for room in its backlog.
#[test]
fn a_shard_whose_log_is_behind_is_not_sent_everything_that_comes() -> Result<()> {
    let mut script = tuned(|it| it.backlog_bytes = 1 << 20);
    stall_seats(&mut script, &[Lane::Log]);
    let filler = |it: usize| vec![ops::put("block", &it.to_string(), &" ".repeat(8 << 10))];
    offer(&mut script, (0..130).map(filler));
    for number in 0..1_500 {
        let name = number.to_string();
        let ask = script.transaction(vec![ops::put(&name, "1", ""), ops::open(&name, false)]);
        script.send(C2, ask, ms(5_000));
        if number % 5 == 0 {
            script.run_for(ms(1));
        }
    }
    let waiters = script.shard_stats(SEATS[0]).map(|it| it.waiters);
    ensure!(waiters.is_some_and(|it| (1..400).contains(&it)), "{waiters:?} wait at the shard");
    stall_seats(&mut script, &[]);
    script.finish()
}
