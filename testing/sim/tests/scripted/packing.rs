//! A leader whose entry is with another thread, to be packed.

use anyhow::{Result, ensure};
use ledgerline_model::{GroupId, Outcome};
use ledgerline_protocol::{Admin, RequestId, Response};
use ledgerline_sim::{clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const DECISION: GroupId = GroupId(1);

/// A large commit that is being packed, and a small one behind it.
fn two_commits_held_up() -> Result<(Script, [RequestId; 2])> {
    let mut script = Script::new();
    script.cluster.stall(C2, &[Lane::Pack]);
    let values = [("1", "x".repeat(40_000)), ("2", "y".into())];
    let calls = values.map(|(key, value)| script.begin(C0, vec![ops::put("block", key, &value)]));
    script.run_for(ms(30));
    ensure!(calls.iter().all(|&it| script.response(it).is_none()), "one has gone ahead");
    Ok((script, calls))
}

fn await_commits(script: &mut Script, calls: &[RequestId]) -> Result<()> {
    script.until(script.now() + ms(3_000), "all have committed", |script| {
        let has_committed =
            |&it| matches!(script.response(it), Some(Response::Decided(Outcome::Committed(_))));
        calls.iter().all(has_committed)
    })
}

#[test]
fn an_entry_that_is_packed_during_a_handover_waits_for_its_end() -> Result<()> {
    let (mut script, calls) = two_commits_held_up()?;
    script.hold(|(from, _), _| from == C2);
    script.cluster.admin(C2, Admin::Drain);
    script.run_for(ms(60));
    let before = script.cluster.replica(C2, DECISION).map(|it| it.storage.log_entries);
    script.cluster.stall(C2, &[]);
    script.run_for(ms(10));
    let after = script.cluster.replica(C2, DECISION).map(|it| it.storage.log_entries);
    ensure!(after == before, "it was logged during the handover");
    script.release();
    await_commits(&mut script, &calls)?;
    script.finish()
}

#[test]
fn an_entry_that_is_packed_only_in_its_leaders_next_term_is_dropped() -> Result<()> {
    let (mut script, calls) = two_commits_held_up()?;
    script.hold(|(from, to), _| from == C2 || to == C2);
    await_commits(&mut script, &calls)?;
    script.lose_held();
    script.run_for(ms(500));
    for node in [C0, C1] {
        script.cluster.admin(node, Admin::Drain);
    }
    script.run_for(ms(2_000));
    ensure!(script.cluster.leader(DECISION) == Some(C2), "{LOST_TRACK}");
    let next = script.begin(C2, vec![ops::put("block", "3", &"z".repeat(40_000))]);
    script.cluster.stall(C2, &[]);
    await_commits(&mut script, &[next])?;
    script.finish()
}

/// The leader of the seats has a batch with seat 1 that is being packed, and has sold seat 2 since.
fn a_batch_held_up() -> Result<Script> {
    let mut script = Script::new();
    script.cluster.stall(SEATS[0], &[Lane::Pack]);
    let large = ops::put("block", "plan", &"x".repeat(40_000));
    script.commit_unlogged(C0, vec![large, ops::take("block", "1", "ann")])?;
    script.run_for(ms(400));
    script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")])?;
    script.run_for(ms(400));
    ensure!(script.kept() == Some(2), "a batch was packed on the core thread, or went ahead");
    Ok(script)
}

fn check_that_both_seats_stay_sold(mut script: Script) -> Result<()> {
    script.run_for(ms(2_000));
    for (seat, is_free) in [("1", false), ("2", false), ("3", true)] {
        let is_sold = script.is_committed_in(C2, ops::take("block", seat, "eve"));
        ensure!(is_sold == is_free, "seat {seat} is sold twice, or not at all");
    }
    script.finish()
}

#[test]
fn a_shard_votes_while_its_batch_is_packed_and_then_logs_in_order() -> Result<()> {
    let mut script = a_batch_held_up()?;
    script.cluster.stall(SEATS[0], &[]);
    script.until(script.now() + ms(1_000), "both are logged", |it| it.kept() == Some(0))?;
    script.cluster.crash(SEATS[0]);
    check_that_both_seats_stay_sold(script)
}

#[test]
fn a_shard_that_is_handed_over_without_its_batch_runs_those_commits_again() -> Result<()> {
    let mut script = a_batch_held_up()?;
    script.cluster.drain(SEATS[0]);
    script.until(script.now() + ms(1_000), "a successor has run both again", |script| {
        SEATS[1..].iter().any(|&it| script.shard_stats(it).is_some_and(|it| it.replayed == 2))
    })?;
    script.cluster.stall(SEATS[0], &[]);
    check_that_both_seats_stay_sold(script)
}

#[test]
fn a_large_farewell_waits_for_no_other_thread() -> Result<()> {
    let mut script = Script::new();
    script.cluster.stall(SEATS[0], &[Lane::Pack]);
    script.commit_unlogged(C0, vec![ops::put("block", "plan", &"x".repeat(40_000))])?;
    script.cluster.drain(SEATS[0]);
    script.run_for(ms(1_000));
    let successor = script.await_leader(script.group_of(SEATS[0]))?;
    ensure!(successor != SEATS[0], "{LOST_TRACK}");
    let replayed = script.shard_stats(successor).map(|it| it.replayed);
    ensure!(replayed == Some(0), "the last batch has not reached the log");
    script.cluster.stall(SEATS[0], &[]);
    script.finish()
}
