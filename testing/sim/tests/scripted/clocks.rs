//! No minority of clocks may drop outcomes early, keep them for ever, or have good ids refused.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::cluster::Retention;
use ledgerline_model::{NodeId, Outcome, Rejection, Transaction, TxnId};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Dice, Setup, Shape, Sim, ms, us};

use crate::{C0, C1, C2, Script, forgetful};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;
const PROMISE: Duration = ms(5_000);
const PATIENCE: Duration = ms(60_000);

/// Asks each of these coordinators in turn, and fails unless the outcome comes in five seconds.
fn resolves_in_time(script: &mut Script, id: TxnId, via: &[NodeId]) -> Result<Outcome> {
    let began = script.now();
    for &node in via.iter().cycle() {
        let response = script.call(node, Ask::Resolve(id), PROMISE);
        let took = script.now() - began;
        if let Some(Response::Decided(outcome)) = response {
            ensure!(took <= PROMISE, "the outcome took {took:.1?}");
            return Ok(outcome);
        }
        ensure!(took < PATIENCE, "after {took:.0?} the answer is still {response:?}");
        script.run_for(ms(100));
    }
    bail!("nobody was asked")
}

fn commits_in_time(script: &mut Script) -> Result<()> {
    let began = script.now();
    for number in 0.. {
        let ask = script.transaction(vec![ops::put("block", &number.to_string(), "")]);
        let response = script.call([C0, C1][number % 2], ask, PROMISE);
        let took = script.now() - began;
        if let Some(Response::Decided(Outcome::Committed(_))) = response {
            ensure!(took <= PROMISE, "the first commit took {took:.1?}");
            break;
        }
        ensure!(took < PATIENCE, "after {took:.0?} the answer is still {response:?}");
        script.run_for(ms(100));
    }
    Ok(())
}

/// Runs the control, which must pass, and then each case.
fn each<T: std::fmt::Debug + Copy>(
    control: T,
    cases: &[T],
    run: impl Fn(T) -> Result<()>,
) -> Result<()> {
    run(control).with_context(|| format!("the control failed, with {control:?}"))?;
    let failed = cases.iter().filter_map(|&it| Some(format!("{it:?}: {:#}", run(it).err()?)));
    let failed = Vec::from_iter(failed);
    ensure!(failed.is_empty(), "{}", failed.join("\n"));
    Ok(())
}

/// The request was lost on its way. One clock of three is wrong, and every node is up.
#[test]
fn an_outcome_can_be_had_though_the_decision_leaders_clock_is_behind() -> Result<()> {
    each(1, &[4], |hours| {
        let mut script = Script::new();
        script.cluster.host(C2).clocks.jump_ms = -hours * HOUR_MS;
        let id = script.new_id(0);
        resolves_in_time(&mut script, id, &[C0, C1, C2]).map(drop)
    })
}

fn formed_under_a_clock_ahead(ahead_ms: i64) -> Result<Script> {
    formed_with(Setup::steady(Shape::default()), &[C2], ahead_ms)
}

/// Outcomes are kept for 24 hours, and a wrong clock may cost only time.
#[test]
fn a_paid_orders_outcome_is_kept_though_the_first_leaders_clock_is_nearly_a_day_ahead() -> Result<()>
{
    each(0, &[24 * HOUR_MS - 30_000], |ahead_ms| {
        let mut script = formed_under_a_clock_ahead(ahead_ms)?;
        let ask = script.transaction(vec![ops::put("block", "1", "")]);
        script.decide(C0, ask.clone())?;
        script.run_for(ms(65_000));
        let response = script.call(C0, Ask::Resolve(ask.id().expect("a commit")), PROMISE);
        let is_kept = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
        ensure!(is_kept, "65 s after its commit: {response:?}");
        Ok(())
    })
}

/// The other two have the right time.
#[test]
fn a_cluster_serves_though_its_first_leaders_clock_is_days_ahead() -> Result<()> {
    each(0, &[48], |hours| commits_in_time(&mut formed_under_a_clock_ahead(hours * HOUR_MS)?))
}

fn formed_with(setup: Setup, wrong: &[NodeId], ahead_ms: i64) -> Result<Script> {
    let mut script = Script(Sim::new(setup, Dice::new(0)));
    wrong.iter().for_each(|&node| script.cluster.host(node).clocks.jump_ms = ahead_ms);
    script.bootstrap()?;
    script.run_for(ms(1_000));
    Ok(script)
}

fn dated(script: &mut Script, ahead_ms: i64) -> Ask {
    let (id, ops) = (script.new_id(ahead_ms), vec![ops::add("block", "n", 1, None, None)]);
    script.history.add(Transaction { id, ops, basis: None })
}

/// Commits through `via` until its first outcome has expired, which must be on time.
fn expires_on_time(script: &mut Script, via: NodeId, retention: Duration) -> Result<()> {
    let (began, first) = (script.now(), dated(script, 0));
    script.decide(via, first.clone())?;
    while script.now() - began < retention * 5 / 4 {
        if let Some(Response::Rejected(Rejection::IdExpired)) =
            script.call(via, first.clone(), PROMISE)
        {
            let kept = script.now() - began;
            ensure!(kept >= retention, "it was kept for only {kept:?}");
            return Ok(());
        }
        let ask = dated(script, 0);
        script.decide(via, ask)?;
        script.run_for(ms(100));
    }
    bail!("it is still kept")
}

/// `C2` leads the decision group, and `C1` only takes the requests.
#[test]
fn outcomes_expire_on_time_whichever_clock_is_wrong_from_the_start() -> Result<()> {
    let cases = [(C2, YEAR_MS), (C2, -YEAR_MS), (C1, YEAR_MS), (C1, -YEAR_MS)];
    each((C2, 0), &cases, |(node, ahead_ms)| {
        let mut script = formed_with(forgetful(4), &[node], ahead_ms)?;
        // An outage is made up within two periods, and so is a start by a bare majority.
        for _ in 0..80 {
            let ask = dated(&mut script, 0);
            script.decide(C1, ask)?;
            script.run_for(ms(100));
        }
        expires_on_time(&mut script, C1, ms(4_000))?;
        script.finish()
    })
}

#[test]
fn and_though_another_coordinator_is_down_as_well() -> Result<()> {
    each(0, &[YEAR_MS, -YEAR_MS], |ahead_ms| {
        let mut script = Script::forgetful(4);
        script.cluster.crash(C1);
        script.cluster.host(C2).clocks.jump_ms = ahead_ms;
        script.run_for(ms(3_000));
        expires_on_time(&mut script, C2, ms(4_000))?;
        let id = script.new_id(0);
        resolves_in_time(&mut script, id, &[C2])?;
        script.finish()
    })
}

#[test]
fn and_though_the_wrong_clocks_are_most_of_the_decision_group() -> Result<()> {
    each(0, &[YEAR_MS, -YEAR_MS], |ahead_ms| {
        let retention = Retention { outcomes_s: 4, ..Retention::default() };
        let setup = Setup::steady(Shape { coordinators: 5, retention, ..Shape::default() });
        let members = setup.topology.decision_groups()[0].members;
        let mut script = formed_with(setup, &members[..2], ahead_ms)?;
        for _ in 0..80 {
            let ask = dated(&mut script, 0);
            script.decide(members[0], ask)?;
            script.run_for(ms(100));
        }
        expires_on_time(&mut script, members[0], ms(4_000))?;
        script.finish()
    })
}

#[test]
fn a_leaders_clock_and_ids_that_are_ahead_together_lock_nobody_out() -> Result<()> {
    let mut script = Script::forgetful(2);
    script.cluster.host(C2).clocks.jump_ms = 2 * HOUR_MS;
    for _ in 0..200 {
        let ask = dated(&mut script, 2 * HOUR_MS);
        script.decide(C2, ask)?;
        script.run_for(ms(100));
    }
    expires_on_time(&mut script, C0, ms(2_000))?;
    script.finish()
}

#[test]
fn a_coordinator_with_a_wrong_clock_refuses_just_the_ids_that_the_others_do() -> Result<()> {
    each(0, &[YEAR_MS, -YEAR_MS], |ahead_ms| {
        let mut script = formed_with(Setup::steady(Shape::default()), &[C2], ahead_ms)?;
        for hours in [-23, 0, 2] {
            let ask = dated(&mut script, hours * HOUR_MS);
            script.decide(C2, ask)?;
        }
        let future = dated(&mut script, 4 * HOUR_MS);
        for ask in [future.clone(), Ask::Resolve(future.id().expect("a commit"))] {
            let response = script.call(C2, ask, PROMISE);
            let is_invalid = matches!(response, Some(Response::Rejected(Rejection::Invalid(_))));
            ensure!(is_invalid, "{response:?}");
        }
        script.finish()
    })
}

/// With the others' clocks unheard, it cannot know whose date is wrong.
#[test]
fn a_slow_clock_that_hears_no_other_calls_no_id_invalid() -> Result<()> {
    let mut script = Script(Sim::new(Setup::steady(Shape::default()), Dice::new(0)));
    script.cluster.host(C2).clocks.jump_ms = -YEAR_MS;
    script.hold(|(from, to), message| from != to && message.is_reminder());
    script.bootstrap()?;
    script.run_for(ms(1_000));
    let (ask, id) = (dated(&mut script, 0), script.new_id(0));
    script.decide(C2, ask)?;
    resolves_in_time(&mut script, id, &[C2])?;
    script.lose_held();
    script.finish()
}

#[test]
fn a_cluster_formed_under_clocks_that_are_all_far_ahead_works_once_they_are_put_right() -> Result<()>
{
    let mut script = formed_with(Setup::steady(Shape::default()), &[C0, C1, C2], YEAR_MS)?;
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.host(node).clocks.jump_ms = 0);
    script.run_for(ms(300));
    commits_in_time(&mut script)?;
    script.finish()
}

#[test]
fn clocks_that_all_jump_back_revive_no_id_whose_outcome_is_gone() -> Result<()> {
    let mut script = Script::forgetful(1);
    let ask = dated(&mut script, 0);
    script.decide(C0, ask.clone())?;
    script.run_for(ms(10_000));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.host(node).clocks.jump_ms = -60_000);
    script.run_for(ms(1_000));
    let lookup = script.call(C0, Ask::Lookup(ask.id().expect("a commit")), ms(1_000));
    ensure!(matches!(lookup, Some(Response::Rejected(Rejection::IdExpired))), "{lookup:?}");
    script.finish()
}

#[test]
fn a_leaders_clock_that_keeps_jumping_does_not_keep_outcomes() -> Result<()> {
    let mut script = Script(Sim::new(forgetful(4), Dice::new(0)));
    let run_fast = |script: &mut Script, millis| {
        for _ in 0..millis * 100 {
            script.cluster.host(C2).clocks.jump_ms += 10_000;
            script.run_for(us(10));
        }
    };
    script.hold(|(_, to), message| to == C2 && message.is_reminder());
    script.run_for(ms(2_500));
    script.bootstrap()?;
    run_fast(&mut script, 300);
    script.lose_held();
    let first = script.new_id(0);
    run_fast(&mut script, 6_000);
    let lookup = script.call(C0, Ask::Lookup(first), ms(10));
    ensure!(matches!(lookup, Some(Response::Rejected(Rejection::IdExpired))), "{lookup:?}");
    script.finish()
}

/// The leader has seen the clocks jump, so it knows that there was no outage to make up.
#[test]
fn nobody_is_locked_out_though_all_the_clocks_and_ids_jump_ahead_for_many_periods() -> Result<()> {
    let mut script = Script::forgetful(2);
    script.run_for(ms(1_000));
    let set_clocks = |script: &mut Script, ahead_ms| {
        [C0, C1, C2]
            .into_iter()
            .for_each(|node| script.cluster.host(node).clocks.jump_ms = ahead_ms);
    };
    set_clocks(&mut script, 2 * HOUR_MS);
    for _ in 0..200 {
        let ask = dated(&mut script, 2 * HOUR_MS);
        script.decide(C2, ask)?;
        script.run_for(ms(100));
    }
    set_clocks(&mut script, 0);
    expires_on_time(&mut script, C0, ms(2_000))?;
    script.finish()
}

/// Of the two clocks that can be heard one is wrong, and nobody remembers which.
#[test]
fn a_coordinator_can_date_an_id_after_a_restart_with_one_away_and_one_clock_wrong() -> Result<()> {
    each(0, &[YEAR_MS, -YEAR_MS], |ahead_ms| {
        let mut script = Script::forgetful(60);
        script.run_for(ms(1_000));
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
        script.run_for(ms(2_000));
        script.cluster.host(C1).clocks.jump_ms = ahead_ms;
        [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(2_000));
        for node in [C0, C1] {
            let date_ms = script.cluster.date_ms(node).context("it has no date")?;
            let off_ms = date_ms as i64 - script.new_id(0).unix_ms() as i64;
            ensure!((-6_000..1_000).contains(&off_ms), "its date is out by {off_ms} ms");
            let ask = dated(&mut script, off_ms);
            script.decide(node, ask)?;
        }
        script.finish()
    })
}

/// Without the restart, this is `nobody_is_locked_out_though_all_the_clocks_and_ids_jump_ahead_for_many_periods`.
// Known issue: fast-clocks-pass-for-an-outage
#[test]
#[should_panic(expected = "a new id gets Some(Rejected(IdExpired))")]
fn nobody_is_locked_out_though_all_restart_under_clocks_and_ids_that_are_ahead() {
    let mut script = Script::forgetful(2);
    script.run_for(ms(1_000));
    let set_clocks = |script: &mut Script, ahead_ms| {
        for node in [C0, C1, C2] {
            script.cluster.host(node).clocks.jump_ms = ahead_ms;
        }
    };
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    set_clocks(&mut script, 2 * HOUR_MS);
    script.start_all_for(2_000);
    for _ in 0..100 {
        let ask = dated(&mut script, 2 * HOUR_MS);
        script.decide(C2, ask).unwrap();
        script.run_for(ms(100));
    }
    set_clocks(&mut script, 0);
    script.run_for(PROMISE);
    let id = script.new_id(0);
    let told = script.call(C0, Ask::Resolve(id), PROMISE);
    let has_an_outcome = matches!(told, Some(Response::Decided(_)));
    assert!(has_an_outcome, "the clocks are right again, and a new id gets {told:?}");
}
