//! An order to the catalog acts at most once, in time, and never after one that takes it back.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, bail, ensure};
use ledgerline_follow::Replicas;
use ledgerline_model::{AppId, NodeId, Timestamp, Topology, status::Work};
use ledgerline_protocol::lending::{Follow, Hold};
use ledgerline_protocol::{PinOrder, ReadPlan, Request, RequestId, Response, Tuning};
use ledgerline_sim::cluster::{network::Weather, page_cache::PageCache};
use ledgerline_sim::readers::World;
use ledgerline_sim::{Dice, Setup, Shape, healing::removal, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const KEPT: NodeId = SEATS[2];

fn with_a_spare() -> Script {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(1, 0));
    script.run_for(ms(5_000));
    script
}

/// The history knows only commits and reads, so this goes past it.
fn ask(script: &mut Script, via: NodeId, request: Request, timeout_ms: u64) -> Option<Response> {
    let until = script.now() + ms(1_000);
    script.cluster.submit(via, RequestId(1 << 40), request, ms(timeout_ms), ms(0));
    script.cluster.run_until(until)?.1
}

fn remove(script: &mut Script, via: NodeId, cancel: bool, timeout_ms: u64) -> bool {
    let request = removal(&script.cluster.topology, KEPT, cancel);
    matches!(ask(script, via, request, timeout_ms), Some(Response::Done))
}

fn pinning(ttl_s: u32) -> Request {
    let name = "nightly".into();
    Request::Pin(PinOrder { app: AppId::default(), name, ttl_s, snapshot: None }.into())
}

pub fn pin(script: &mut Script, ttl_s: u32) -> Result<Timestamp> {
    match ask(script, C1, pinning(ttl_s), 5_000) {
        Some(Response::Read(response)) => Ok(response.snapshot),
        other => bail!("{other:?}"),
    }
}

fn hold_the_first_copy(script: &mut Script) {
    let mut is_first = true;
    script.hold(move |_, sent| sent.is_forwarded_order() && std::mem::take(&mut is_first));
}

fn stays_after_the_release(mut script: Script) -> Result<()> {
    script.release();
    let until = script.now() + ms(1_000);
    while script.cluster.run_until(until).is_some() {}
    let topology = &script.cluster.topology;
    ensure!(!topology.is_leaving(KEPT) && !topology.is_idle(KEPT), "the node is removed");
    script.finish()
}

#[test]
fn a_late_copy_of_a_removal_does_not_undo_its_cancellation() -> Result<()> {
    for has_elections in [false, true] {
        let mut script = with_a_spare();
        hold_the_first_copy(&mut script);
        ensure!(remove(&mut script, C1, false, 60_000) && remove(&mut script, C1, true, 60_000));
        if has_elections {
            script.cluster.crash(C0);
            script.run_for(ms(1_000));
            script.cluster.start(C0);
            let leads = |it: &mut Script| it.cluster.leader(Topology::CATALOG) == Some(C0);
            script.until(script.now() + ms(50_000), "it leads again", leads)?;
            script.run_for(ms(5_000));
        }
        stays_after_the_release(script)?;
    }
    Ok(())
}

#[test]
fn a_removal_that_its_cancellation_has_overtaken_is_not_made() -> Result<()> {
    let mut script = with_a_spare();
    script.hold(|(from, _), sent| from == C1 && sent.is_forwarded_order());
    ensure!(!remove(&mut script, C1, false, 60_000), LOST_TRACK);
    ensure!(remove(&mut script, C2, true, 60_000));
    stays_after_the_release(script)
}

fn cancel_while_it_waits(election_after_ms: Option<u64>) -> Result<()> {
    let mut script = with_a_spare();
    let wait = |script: &mut Script, wait_ms| {
        let until = script.now() + ms(wait_ms);
        while script.cluster.run_until(until).is_some() {}
    };
    script.hold(|(from, _), sent| from == C1 && sent.contains("Stamp {"));
    ensure!(!remove(&mut script, C1, false, 60_000), LOST_TRACK);
    ensure!(remove(&mut script, C2, true, 60_000));
    if let Some(wait_ms) = election_after_ms {
        wait(&mut script, wait_ms);
        script.cluster.crash(C0);
        wait(&mut script, 6_000);
        script.cluster.start(C0);
    }
    stays_after_the_release(script)
}

#[test]
fn nor_is_one_that_was_cancelled_while_it_waited_for_its_timestamp() -> Result<()> {
    [None, Some(1_000)].into_iter().try_for_each(cancel_while_it_waits)
}

#[test]
fn not_even_if_the_catalog_changes_its_leader_right_after_the_cancellation() {
    cancel_while_it_waits(Some(0)).unwrap();
}

#[test]
fn a_removal_that_arrives_after_its_timeout_is_not_made() -> Result<()> {
    let mut script = with_a_spare();
    script.hold(|_, sent| sent.is_forwarded_order());
    ensure!(!remove(&mut script, C1, false, 500), LOST_TRACK);
    script.run_for(ms(500));
    stays_after_the_release(script)
}

#[test]
fn a_late_copy_of_a_release_does_not_drop_a_new_pin() -> Result<()> {
    let mut script = Script::new();
    pin(&mut script, 3_600)?;
    hold_the_first_copy(&mut script);
    pin(&mut script, 0)?;
    let snapshot = pin(&mut script, 3_600)?;
    script.release();
    script.run_for(ms(100));
    ensure!(pin(&mut script, 3_600)? == snapshot);
    script.finish()
}

#[test]
fn a_backlog_of_orders_holds_up_no_tokens_and_expires() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, sent| sent.is_within(Topology::CATALOG) && sent.contains("MsgAppend,"));
    script.run_for(ms(1_100));
    for number in 0..300 {
        let (name, value) = (number.to_string(), Some("".into()));
        let creation = Request::Register { name, value, removals: 0, by: None };
        for (id, order) in [(1 << 41, creation), (1 << 42, pinning(60))] {
            script.cluster.submit(C1, RequestId(id + number), order, ms(2_000), ms(0));
        }
    }
    let pass = |script: &mut Script, millis| {
        let until = script.now() + ms(millis);
        while script.cluster.run_until(until).is_some() {}
    };
    let is_registry_empty = |script: &mut Script| match ask(script, C2, Request::Registry, 500) {
        Some(Response::Registry(registry)) => Ok(registry.is_empty()),
        other => bail!("{other:?}"),
    };
    pass(&mut script, 100);
    ensure!(is_registry_empty(&mut script)?);
    pass(&mut script, 2_500);
    script.release();
    pass(&mut script, 1_000);
    ensure!(is_registry_empty(&mut script)?, "orders acted after their timeouts");
    script.finish()
}

#[test]
fn a_new_snapshot_can_be_pinned_while_commits_go_undated() -> Result<()> {
    let mut script = Script::new();
    script.cluster.host(C1).clocks.jump_ms = -2_000;
    script.cluster.crash(C0);
    for _ in 0..40 {
        let (_, at) = crate::dates::commit(&mut script)?;
        let order =
            PinOrder { app: AppId::default(), name: "a".into(), ttl_s: 1, snapshot: Some(at) };
        let response = ask(&mut script, C1, Request::Pin(order.into()), 5_000);
        ensure!(matches!(response, Some(Response::Read(_))), "{response:?}");
        pin(&mut script, 0)?;
    }
    script.finish()
}

/// The snapshot is over a minute old, so only the calendar knows its age.
#[test]
fn a_pin_waits_for_a_calendar_that_has_left_the_page_cache() -> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 1, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..crate::forgetful(600) });
    let (_, at) = crate::dates::commit(&mut script)?;
    (0..70).try_for_each(|_| crate::dates::commit(&mut script).map(drop))?;
    let cache = PageCache::new(ms(60_000), Dice::new(0));
    script.cluster.host(C0).drive.state().page_cache = Some(cache);
    let order = PinOrder { app: AppId::default(), name: "a".into(), ttl_s: 1, snapshot: Some(at) };
    let response = ask(&mut script, C1, Request::Pin(order.into()), 5_000);
    ensure!(matches!(response, Some(Response::Read(_))), "{response:?}");
    script.finish()
}

fn restart_the_coordinators(script: &mut Script) {
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
}

#[test]
fn a_callers_late_copy_revives_no_pin_after_a_restart() -> Result<()> {
    let setup = || Setup::steady(Shape::default());
    for checkpoint_table_bytes in [setup().tuning.checkpoint_table_bytes, 1] {
        let tuning = Tuning { checkpoint_table_bytes, ..setup().tuning };
        let mut script = Script::with(Setup { tuning, ..setup() });
        let (_, began) = crate::dates::commit(&mut script)?;
        let Request::Pin(order) = pinning(3_600) else { bail!(LOST_TRACK) };
        let copy = Request::PinBegun(order, began);
        ask(&mut script, C1, copy.clone(), 5_000);
        pin(&mut script, 0)?;
        (0..40).try_for_each(|_| crate::dates::commit(&mut script).map(drop))?;
        restart_the_coordinators(&mut script);
        ensure!(matches!(ask(&mut script, C2, copy, 5_000), Some(Response::Read(_))), LOST_TRACK);
        let (_, since) = crate::dates::commit(&mut script)?;
        ensure!(pin(&mut script, 3_600)? > since, "the pin is back");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn an_archivers_late_hold_does_not_undo_its_release() -> Result<()> {
    for (was_held, restarts) in [(true, false), (true, true), (false, true)] {
        let mut script = Script::forgetful(4);
        let group = script.setup.topology.decision_groups()[0].id;
        let (held, released) = (pin(&mut script, 0)?, pin(&mut script, 0)?);
        let follow = |script: &mut Script, through, hold| {
            ask(script, C1, Request::Follow(Follow { group, through, hold }), 500);
            script.run_for(ms(3_000));
            let replicas = script.cluster.status(C1).expect(LOST_TRACK).replicas;
            replicas.iter().any(|it| matches!(&it.work, Work::Decision(it) if it.archive_age_s > 0))
        };
        let hold = Hold::Log { reader: 1, after: 0, is_continuous: true };
        ensure!(!was_held || follow(&mut script, held, hold), LOST_TRACK);
        ensure!(!follow(&mut script, released, Hold::Release { reader: 1 }), LOST_TRACK);
        if restarts {
            restart_the_coordinators(&mut script);
        }
        ensure!(!follow(&mut script, held, hold), "the hold is back");
        let afresh = pin(&mut script, 0)?;
        ensure!(follow(&mut script, afresh, hold), "a new archiver has no hold");
        script.finish()?;
    }
    Ok(())
}

const BAD_WEATHER: Weather = Weather { lost: 20, repeated: 300, delayed: 100 };

/// Any earlier call may arrive once more, at any coordinator.
async fn pin_and_release_at_random(world: World) -> Result<()> {
    let insist = async |request: Request| loop {
        match world.call(world.any_coordinator(), request.clone()).await {
            Some(Response::Read(response)) => return Ok(response.snapshot),
            Some(Response::Rejected(rejection)) => bail!(rejection),
            _ => world.sleep(ms(50)).await,
        }
    };
    let (mut held, mut calls) = (None, Vec::new());
    for _ in 0..40 {
        let ttl_s = world.roll(|dice| dice.pick(&[0, 3_600, 3_600]));
        let Request::Pin(order) = pinning(ttl_s) else { bail!(LOST_TRACK) };
        let began = insist(Request::Read(ReadPlan::default())).await?;
        calls.push(Request::PinBegun(order, began));
        let answer = insist(calls[calls.len() - 1].clone()).await?;
        let is_right = ttl_s == 0 || held.map_or(answer > began, |it| it == answer);
        ensure!(is_right, "a pin of {held:?} is at {answer}, after a call that began at {began}");
        held = (ttl_s > 0).then_some(answer);
        let copy = calls[world.roll(|dice| dice.usize(..calls.len()))].clone();
        world.call(world.any_coordinator(), copy).await;
    }
    Ok(())
}

#[test]
fn pins_follow_their_calls_while_orders_are_delayed_and_repeated_and_leaders_crash() -> Result<()> {
    for seed in 0..20 {
        let (mut script, mut dice) = (Script::new(), Dice::new(seed));
        script.run_for(dice.span(ms(100), ms(1_000)));
        script.cluster.network.weather = BAD_WEATHER;
        let (world, verdict) = (script.tasks().world.clone(), Rc::new(Cell::new(None)));
        let slot = verdict.clone();
        script.tasks().spawn(async move { slot.set(Some(pin_and_release_at_random(world).await)) });
        loop {
            let node = dice.pick(&[C0, C1, C2]);
            script.cluster.crash(node);
            script.cluster.start(node);
            script.run_for(dice.span(ms(500), ms(5_000)));
            match verdict.take() {
                Some(verdict) => break verdict?,
                None => ensure!(script.now() < ms(600_000), "the calls have not ended"),
            }
        }
    }
    Ok(())
}

#[test]
fn a_cancellation_stands_while_orders_are_delayed_and_repeated_and_leaders_crash() -> Result<()> {
    let mut cancelled = 0;
    for seed in 0..20 {
        let (mut script, mut dice) = (with_a_spare(), Dice::new(seed));
        script.run_for(dice.span(ms(100), ms(1_000)));
        script.cluster.network.weather = BAD_WEATHER;
        let step = dice.pick(&["Stamp {", "Aged("]);
        script.hold(move |(from, _), sent| {
            from == C1 && (sent.contains(step) || sent.contains("Detour"))
        });
        ensure!(!remove(&mut script, C1, false, 60_000), LOST_TRACK);
        if remove(&mut script, C2, true, 60_000) {
            cancelled += 1;
            let node = dice.pick(&[C0, C0, C2]);
            script.cluster.crash(node);
            script.cluster.start(node);
            let until = script.now() + ms(6_000);
            while script.cluster.run_until(until).is_some() {}
            script.cluster.network.weather = Weather::default();
            stays_after_the_release(script)?;
        }
    }
    ensure!(cancelled >= 10, LOST_TRACK);
    Ok(())
}

#[test]
fn a_copy_from_before_a_thousand_other_names_renews_its_pin_and_revives_none() -> Result<()> {
    for is_released in [false, true] {
        let mut script = Script::new();
        let began = pin(&mut script, 3_600)?;
        if is_released {
            pin(&mut script, 0)?;
        }
        let Request::Pin(order) = pinning(3_600) else { bail!(LOST_TRACK) };
        for number in 0..1_100 {
            let other = PinOrder { name: number.to_string(), ttl_s: 0, ..*order.clone() };
            ask(&mut script, C1, Request::Pin(other.into()), 5_000);
        }
        match ask(&mut script, C1, Request::PinBegun(order, began), 5_000) {
            Some(Response::Read(it)) if !is_released && it.snapshot == began => {}
            Some(Response::Unavailable(_)) if is_released => {}
            other => bail!("{other:?}"),
        }
    }
    Ok(())
}

// Known issue: undated-pin-after-an-election
#[test]
#[should_panic(expected = "after an election, a pin of a new snapshot gets Some(Rejected(")]
fn an_undated_snapshot_can_be_pinned_after_an_election() {
    let pin_a_new_snapshot = |has_an_election: bool| {
        let mut script = Script::new();
        script.cluster.host(C1).clocks.jump_ms = -2_000;
        script.cluster.crash(C0);
        script.run_for(ms(45_000));
        let (_, at) = crate::dates::commit(&mut script).unwrap();
        if has_an_election {
            let leader = script.await_leader(Topology::CATALOG).unwrap();
            script.restart(&[leader]);
        }
        script.run_for(ms(3_000));
        let order =
            PinOrder { app: AppId::default(), name: "a".into(), ttl_s: 1, snapshot: Some(at) };
        ask(&mut script, C1, Request::Pin(order.into()), 5_000)
    };
    assert!(matches!(pin_a_new_snapshot(false), Some(Response::Read(_))), "{LOST_TRACK}");
    let told = pin_a_new_snapshot(true);
    let is_pinned = matches!(told, Some(Response::Read(_)));
    assert!(is_pinned, "after an election, a pin of a new snapshot gets {told:?}");
}
