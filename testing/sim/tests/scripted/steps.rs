//! However many wall clocks step, no delay ends before it has elapsed.

use anyhow::{Result, ensure};
use ledgerline_model::{Answer, NodeId, Transaction};
use ledgerline_sim::cluster::resumption::WallClock;
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::dates::{check, commit, dates_of};
use crate::orders::pin;
use crate::{C0, C1, C2, Script};

const HOUR_MS: i64 = 3_600_000;
const ALL: [NodeId; 3] = [C0, C1, C2];

fn step(script: &mut Script, nodes: &[NodeId], jump_ms: i64) {
    nodes.iter().for_each(|&node| script.cluster.host(node).clocks.jump_ms = jump_ms);
}

fn restart(script: &mut Script, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| script.cluster.crash(node));
    nodes.iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(3_000));
}

/// Sets a timer of 20 s, under an id that is so far ahead.
fn lapses_on_time(
    script: &mut Script,
    ahead_ms: i64,
    meanwhile: impl FnOnce(&mut Script),
) -> Result<()> {
    let (id, due) = (script.new_id(ahead_ms), script.now() + ms(20_000));
    let ops = vec![ops::set_timer("ann", "cart", 20_000, vec![], &id.to_string())];
    let ask = script.history.add(Transaction { id, ops, basis: None });
    script.decide(C2, ask)?;
    meanwhile(script);
    let left = due - script.now();
    script.run_for(left - ms(100));
    ensure!(is_set(script, "cart")?, "it has fired early");
    script.run_for(ms(3_000));
    ensure!(!is_set(script, "cart")?, "it is late");
    Ok(())
}

fn is_set(script: &mut Script, key: &str) -> Result<bool> {
    Ok(script.read_one(ops::get_timer("ann", key))? != Answer::Timer(None))
}

#[test]
fn timers_from_before_and_after_a_step_ahead_are_on_time() -> Result<()> {
    for nodes in [&ALL[1..], &ALL] {
        let mut script = Script::new();
        lapses_on_time(&mut script, 0, |it| step(it, nodes, HOUR_MS))?;
        lapses_on_time(&mut script, HOUR_MS, |_| ())?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn so_is_one_that_was_set_before_slow_clocks_were_put_right() -> Result<()> {
    let mut script = Script::new();
    step(&mut script, &ALL, -HOUR_MS);
    script.run_for(ms(5_000));
    lapses_on_time(&mut script, -HOUR_MS, |it| step(it, &ALL, 0))?;
    script.finish()
}

#[test]
fn a_step_is_remembered_through_a_rolling_restart() -> Result<()> {
    let mut script = Script::new();
    lapses_on_time(&mut script, 0, |script| {
        step(script, &ALL, HOUR_MS);
        ALL.into_iter().for_each(|node| restart(script, &[node]));
    })?;
    script.finish()
}

#[test]
fn a_majority_that_restarts_under_fast_clocks_hears_of_the_step_from_the_third() -> Result<()> {
    let mut script = Script::new();
    lapses_on_time(&mut script, 0, |script| {
        step(script, &[C1, C2], HOUR_MS);
        [C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
        [C1, C2].into_iter().for_each(|node| script.cluster.start(node));
        script.hold(|(from, _), sent| from == C0 && sent.contains("Stopwatch"));
        script.run_for(ms(1_800));
        script.release();
    })?;
    script.finish()
}

#[test]
fn a_suspension_of_all_after_which_one_clock_is_put_right_shortens_no_timer() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(C0);
    script.run_for(ms(5_000));
    [C1, C2].into_iter().for_each(|node| script.cluster.pause(node));
    script.run_for(ms(15_000));
    script.cluster.resume_unaware(C1, ms(15_000));
    script.cluster.resume(C2, ms(15_000));
    script.run_for(ms(5_000));
    lapses_on_time(&mut script, -60_000, |it| it.cluster.start(C0))
}

#[test]
fn a_pin_outlasts_a_step_ahead() -> Result<()> {
    let mut script = Script::new();
    let pinned = pin(&mut script, 600)?;
    step(&mut script, &ALL, HOUR_MS);
    script.run_for(ms(5_000));
    ensure!(pin(&mut script, 600)? == pinned, "the pin has lapsed");
    script.finish()
}

#[test]
fn commits_have_no_date_while_one_clock_disputes_the_step_of_the_others() -> Result<()> {
    for jump_ms in [HOUR_MS, -8_000] {
        let mut script = Script::new();
        commit(&mut script)?;
        step(&mut script, &[C1, C2], jump_ms);
        script.run_for(ms(15_000));
        let (_, at) = commit(&mut script)?;
        let dates = dates_of(&mut script, vec![at])?;
        ensure!(dates == [None], "it is dated {dates:?}");
        step(&mut script, &[C1, C2], 0);
        script.run_for(ms(5_000));
        let later = commit(&mut script)?;
        check(&mut script, &[later])?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_clock_that_was_known_to_be_wrong_moves_no_timer_after_a_restart_with_one_away() -> Result<()> {
    for hours in [2, 9, -9] {
        let mut script = Script::new();
        step(&mut script, &[C1], hours * HOUR_MS);
        script.run_for(ms(5_000));
        script.cluster.crash(C0);
        script.run_for(ms(3_000));
        restart(&mut script, &[C1, C2]);
        lapses_on_time(&mut script, -60_000, |it| it.cluster.start(C0))?;
        script.finish()?;
    }
    Ok(())
}

/// To each half, which hears no other clocks, this is also how a long outage looks.
#[test]
fn half_of_the_clocks_fire_timers_by_elapsed_time_if_they_start_far_ahead() -> Result<()> {
    let shape = Shape { coordinators: 4, decision_groups: 2, ..Shape::default() };
    let (mut script, all) = (Script::with(Setup::steady(shape)), [0, 1, 2, 3].map(NodeId));
    let timers = [("short", 10_000), ("long", 600_000)];
    script
        .commit(C2, timers.map(|(key, ms)| ops::set_timer("ann", key, ms, vec![], key)).into())?;
    let is_heard = |(from, to): (NodeId, NodeId)| from.0 / 2 == to.0 / 2;
    script.hold(move |link, it| !is_heard(link) && it.is_reminder() || it.contains("Detour"));
    step(&mut script, &all, 4 * HOUR_MS);
    restart(&mut script, &all);
    script.run_for(ms(6_000));
    ensure!(is_set(&mut script, "short")?, "it has fired early");
    lapses_on_time(&mut script, 4 * HOUR_MS, |_| ())?;
    ensure!(!is_set(&mut script, "short")? && is_set(&mut script, "long")?);
    Ok(())
}

#[test]
fn the_checker_counts_the_clock_of_a_resumed_machine_as_wrong() {
    let mut script = Script::new();
    step(&mut script, &[C2], -36 * HOUR_MS);
    script.run_for(ms(4_400));
    let resumed = script.now();
    script.cluster.thaw(Script::new().cluster.freeze(C1), WallClock::Behind);
    script.run_for(ms(100));
    let mut clocks = script.cluster.clock_errors.clone();
    clocks.voters.insert(ALL.into());
    let behind_ms = [resumed - ms(1), script.now()].map(|until| clocks.behind_ms(ms(0)..=until));
    assert_eq!(behind_ms, [0, 4_400]);
}

#[test]
fn a_fast_clock_dates_no_id_and_no_timer_before_the_first_election() -> Result<()> {
    let mut script = Script::new();
    ALL.into_iter().for_each(|node| script.cluster.crash(node));
    step(&mut script, &[C1], 2 * HOUR_MS);
    [C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(600));
    let true_ms = script.new_id(0).unix_ms();
    ensure!(script.cluster.date_ms(C2) <= Some(true_ms), "its ids are ahead");
    script.begin(C2, vec![ops::set_timer("ann", "cart", 5_000, vec![], "cart")]);
    script.run_for(ms(10));
    script.cluster.start(C0);
    script.run_for(ms(4_000));
    ensure!(is_set(&mut script, "cart")?, "it has not been set");
    script.run_for(ms(4_000));
    ensure!(!is_set(&mut script, "cart")?, "it is late");
    script.finish()
}

#[test]
fn a_timer_under_a_rightly_dated_id_is_on_time_after_a_step_ahead() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(1_000));
    step(&mut script, &[C1, C2], HOUR_MS);
    script.run_for(ms(8_000));
    lapses_on_time(&mut script, 0, |_| ())?;
    script.finish()
}

#[test]
fn a_coordinator_that_wakes_with_an_older_stopwatch_hastens_no_timer() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(60_000));
    script.cluster.pause(C0);
    script.run_for(ms(30_000));
    restart(&mut script, &[C1, C2]);
    lapses_on_time(&mut script, 0, |script| {
        step(script, &ALL, HOUR_MS);
        script.run_for(ms(5_000));
        script.cluster.resume(C0, ms(0));
    })?;
    script.finish()
}

#[test]
fn one_machine_whose_clocks_both_stood_still_delays_no_timer_and_undates_no_sale() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(3_000));
    lapses_on_time(&mut script, 0, |script| {
        script.cluster.pause(C1);
        script.run_for(ms(10_000));
        script.cluster.resume_unaware(C1, ms(10_000));
    })?;
    let sale = commit(&mut script)?;
    check(&mut script, &[sale])?;
    script.finish()
}
