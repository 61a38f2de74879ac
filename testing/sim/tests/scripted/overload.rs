//! Who is served, and who is turned away.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, Op, Outcome, Transaction, doc};
use ledgerline_protocol::{Response, probe};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::Limp;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

fn narrow() -> Script {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.attempts = 8;
    Script::with(setup)
}

/// Sends so many old ids and then so many fresh ones, all at once. Returns how many of each commit.
fn offer(script: &mut Script, old: usize, fresh: usize) -> [usize; 2] {
    let calls = [(old, -1_000), (fresh, 0)].map(|(count, ahead_ms)| {
        let send = |_| {
            let id = script.new_id(ahead_ms);
            let ops = vec![ops::put("block", &id.to_string(), "")];
            let ask = script.history.add(Transaction { id, ops, basis: None });
            script.send(C2, ask, ms(5_000))
        };
        (0..count).map(send).collect::<Vec<_>>()
    });
    script.run_for(ms(1_000));
    let committed =
        |&call: &_| matches!(script.response(call), Some(Response::Decided(Outcome::Committed(_))));
    calls.map(|calls| calls.into_iter().filter(committed).count())
}

#[test]
fn a_burst_waits_its_turn_and_an_overload_is_not_held_against_old_ids() -> Result<()> {
    let mut script = narrow();
    let burst = offer(&mut script, 10, 10);
    ensure!(burst == [10, 10], "of a burst, {burst:?} committed");
    let flood = offer(&mut script, 0, 200);
    ensure!((1..100).contains(&flood[1]), "of a flood, {flood:?} committed");
    let aftermath = offer(&mut script, 20, 1);
    ensure!(aftermath == [20, 1], "just after it, {aftermath:?} committed");
    script.run_for(ms(10_000));
    let later = offer(&mut script, 10, 10);
    ensure!(later == [10, 10], "of a later burst, {later:?} committed");
    script.finish()
}

/// More come back than the queue holds, which must not count against the next lot.
fn old_ids_get_the_spare_room(mut script: Script) -> Result<()> {
    let crowd = offer(&mut script, 200, 0);
    ensure!((1..100).contains(&crowd[0]), "of the crowd, {crowd:?} committed");
    let [old, fresh] = offer(&mut script, 20, 1);
    ensure!(old > 1 && fresh == 1, "{old} old ids committed, and {fresh} fresh");
    script.finish()
}

#[test]
fn those_who_waited_through_a_power_cut_are_not_held_back() -> Result<()> {
    let mut script = narrow();
    let topology = script.setup.topology.clone();
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    topology.nodes().for_each(|node| script.cluster.start(node));
    script.run_for(ms(2_000));
    old_ids_get_the_spare_room(script)
}

#[test]
fn nor_are_those_who_waited_for_a_shard() -> Result<()> {
    let mut script = narrow();
    SEATS.iter().for_each(|&node| script.cluster.pause(node));
    ensure!(offer(&mut script, 0, 10) == [0, 0], "the shard is away");
    SEATS.iter().for_each(|&node| script.cluster.resume(node, ms(0)));
    script.run_for(ms(2_000));
    old_ids_get_the_spare_room(script)
}

/// Sends so many transactions, one in each millisecond, and does not wait for them.
fn trickle(script: &mut Script, count: usize, ops: impl Fn(usize) -> Vec<Op>) {
    for number in 0..count {
        let ask = script.transaction(ops(number));
        script.send(C2, ask, ms(5_000));
        script.run_for(ms(1));
    }
}

/// In less time than it would take to get through a closed window as its probe.
fn commits_promptly(script: &mut Script, ops: Vec<Op>) -> Result<()> {
    let ask = script.transaction(ops);
    let response = script.call(C2, ask, ms(40));
    let is_commit = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
    ensure!(is_commit, "it was told {response:?}");
    Ok(())
}

#[test]
fn a_shard_that_is_away_delays_nobody_who_does_not_use_it() -> Result<()> {
    let mut script = narrow();
    SEATS.iter().for_each(|&node| script.cluster.pause(node));
    trickle(&mut script, 200, |seat| vec![ops::put("block", &seat.to_string(), "")]);
    commits_promptly(&mut script, vec![ops::open("ann", false)])?;
    SEATS.iter().for_each(|&node| script.cluster.resume(node, ms(0)));
    script.finish()
}

#[test]
fn nor_does_a_crowd_that_waits_for_one_key() -> Result<()> {
    let mut script = narrow();
    script.hold(|(from, _), message| from == PAYMENTS[0] && message.is_reply());
    script.begin(C2, vec![ops::take("block", "1", "ann"), ops::open("ann", false)]);
    trickle(&mut script, 50, |buyer| vec![ops::take("block", "1", &buyer.to_string())]);
    commits_promptly(&mut script, vec![ops::take("block", "2", "bob")])?;
    script.release();
    script.finish()
}

#[test]
fn a_window_opens_again_though_every_answer_was_lost() -> Result<()> {
    let mut script = narrow();
    script.hold(|(from, _), message| from == SEATS[0] && message.is_reply());
    trickle(&mut script, 10, |seat| vec![ops::put("block", &seat.to_string(), "")]);
    script.run_for(ms(5_000));
    script.lose_held();
    commits_promptly(&mut script, vec![ops::put("block", "last", "")])?;
    script.finish()
}

/// Payments refuses each checkout before orders has voted, so every vote comes for an attempt that has ended.
#[test]
fn a_payer_who_keeps_being_refused_does_not_shut_a_distant_shards_window() -> Result<()> {
    let mut script = Script::new();
    script.commit(C2, vec![ops::open("poor", false), ops::open("shop", false)])?;
    script.cluster.network.limp(ORDERS[0], Limp { delay: ms(5), ..Limp::default() });
    let order = |name: &str| ops::doc(name, "order", doc::Change::Delete, None);
    for round in 0..8 {
        trickle(&mut script, 50, |number| {
            let name = format!("{round}-{number}");
            let payment = ops::transfer("poor", "shop", 5, None);
            vec![ops::take(&name, "1", "poor"), payment, order(&name)]
        });
    }
    commits_promptly(&mut script, vec![order("other")])?;
    script.finish()
}

/// No payer is refused twice, so the coordinator never learns to ask payments first and alone.
#[test]
pub fn nor_do_many_payers_who_are_refused_once_each() -> Result<()> {
    let mut script = Script::new();
    script.cluster.network.limp(ORDERS[0], Limp { delay: ms(5), ..Limp::default() });
    for number in 0..400 {
        let (payer, payee) = (format!("payer-{number}"), format!("payee-{number}"));
        let order = ops::doc(&payer, "order", doc::Change::Delete, None);
        let ask = script.transaction(vec![ops::transfer(&payer, &payee, 5, None), order]);
        let response = script.call(C2, ask, ms(20));
        let Some(Response::Decided(Outcome::Aborted { op: Some(0), .. })) = response else {
            bail!("{payer}, who has no account, was told {response:?}");
        };
    }
    let undone = script.shard_stats(ORDERS[0]).map(|it| it.undone);
    ensure!(undone > Some(300), "{LOST_TRACK}: orders has undone {undone:?}");
    script.finish()
}

/// The crowd needs payments too, but is refused its seats before anything is sent there.
#[test]
fn a_window_opens_after_an_outage_though_nobody_gets_as_far_as_its_shard() -> Result<()> {
    let mut script = narrow();
    script.commit(C2, vec![ops::take("block", "sold", "ann")])?;
    let checkout = |seat: &str| vec![ops::take("block", seat, "bob"), ops::open(seat, false)];
    script.hold(|(from, _), message| from == PAYMENTS[0] && message.is_reply());
    trickle(&mut script, 10, |seat| checkout(&seat.to_string()));
    script.run_for(ms(5_000));
    trickle(&mut script, 100, |_| checkout("sold"));
    script.lose_held();
    trickle(&mut script, 500, |_| checkout("sold"));
    commits_promptly(&mut script, vec![ops::open("cat", false)])?;
    script.finish()
}

#[test]
fn a_transaction_that_runs_out_of_time_in_a_lane_is_dropped_without_an_outcome() -> Result<()> {
    let mut script = narrow();
    script.hold(|(from, _), message| from == SEATS[0] && message.is_reply());
    trickle(&mut script, 2, |seat| vec![ops::put("block", &seat.to_string(), "")]);
    let ask = script.transaction(vec![ops::put("block", "late", "")]);
    let id = ask.id().expect("it is a commit");
    let response = script.call(C2, ask, ms(20));
    ensure!(matches!(response, Some(Response::Unavailable(_))), "{LOST_TRACK}: {response:?}");
    script.release();
    script.run_for(ms(500));
    let response = script.call(C2, Ask::Lookup(id), ms(100));
    ensure!(matches!(response, Some(Response::Undecided)), "it came to {response:?}");
    script.finish()
}

/// Twelve buyers each wait for 200 ms, and the seats shard's first `answers` come 50 ms apart.
/// Returns what the buyers hear when they send their ids again.
fn ask_again_after(answers: usize) -> Result<Vec<Option<Response>>> {
    let mut script = Script::new();
    script.hold(|(from, _), message| from == SEATS[0] && message.is_reply());
    let put = |seat: usize| script.transaction(vec![ops::put("block", &seat.to_string(), "")]);
    let asks = Vec::from_iter((0..12).map(put));
    asks.iter().for_each(|ask| _ = script.send(C2, ask.clone(), ms(200)));
    for turn in 0..asks.len() {
        script.run_for(ms(50));
        if turn < answers {
            let (link, answer) = script.cluster.held.remove(0);
            script.cluster.release(link, answer);
        }
    }
    script.release();
    let heard = asks.into_iter().map(|ask| script.call(C2, ask, ms(200))).collect();
    script.finish().map(|()| heard)
}

#[test]
fn work_that_is_in_line_at_a_busy_shard_is_finished_but_not_if_the_shard_is_silent() -> Result<()> {
    for answers in [12, 0] {
        let heard = ask_again_after(answers)?;
        let is_commit = |it: &&_| matches!(it, Some(Response::Decided(Outcome::Committed(_))));
        ensure!(heard.iter().filter(is_commit).count() == answers, "they heard {heard:?}");
    }
    Ok(())
}

/// The decision log is slow, and a client keeps the leader full of ids to cancel. Meanwhile some
/// buyers wait for a shard that is away.
#[test]
fn commits_keep_some_room_beside_a_flood_of_resolves_and_commits_that_are_stuck() -> Result<()> {
    for (resolves, stuck) in [(10, 8), (100, 0)] {
        let mut setup = Setup::steady(Shape::default());
        (setup.tuning.transactions, setup.pace.log) = (128, ms(15));
        let mut script = Script::with(setup);
        PAYMENTS.iter().for_each(|&node| script.cluster.pause(node));
        (0..stuck).for_each(|it| _ = script.begin(C2, vec![ops::open(&it.to_string(), false)]));
        let mut buyer = None;
        for turn in 0..120 {
            for _ in 0..resolves {
                let id = script.new_id(0);
                script.send(C2, Ask::Resolve(id), ms(5_000));
            }
            if turn == 20 {
                let ask = script.transaction(vec![ops::put("block", "1", "")]);
                buyer = Some(script.send(C2, ask, ms(5_000)));
            }
            script.run_for(ms(5));
        }
        let response = buyer.and_then(|call| script.response(call));
        ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
        PAYMENTS.iter().for_each(|&node| script.cluster.resume(node, ms(0)));
        script.finish()?;
    }
    Ok(())
}

/// A client asks through every coordinator but the leader, and asks again as soon as it hears no outcome.
#[test]
fn a_slow_leader_decides_every_id_though_clients_keep_asking() -> Result<()> {
    let mut setup = Setup::steady(Shape { coordinators: 5, ..Shape::default() });
    setup.pace.slowdown = 128;
    setup.tuning.turn_work /= 128;
    setup.tuning.slice_work /= 128;
    let mut script = Script::with(setup.in_proportion());
    let mut calls = Vec::from_iter((0..3_000).map(|_| (script.new_id(0), None)));
    let mut gateways = [0, 1, 3, 4].map(NodeId).into_iter().cycle();
    let deadline = script.now() + ms(5_000);
    while !calls.is_empty() {
        ensure!(script.now() < deadline, "{} ids have no outcome", calls.len());
        for (id, call) in &mut calls {
            if call.is_none_or(|call| script.response(call).is_some()) {
                let gateway = gateways.next().expect("it is a cycle");
                *call = Some(script.send(gateway, Ask::Resolve(*id), ms(200)));
            }
        }
        script.run_for(ms(50));
        let is_decided = |call| matches!(script.response(call), Some(Response::Decided(_)));
        calls.retain(|(_, call)| !call.is_some_and(is_decided));
    }
    script.finish()
}

#[test]
fn a_gateway_forwards_again_though_every_echo_was_lost() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.turn_work = 1_000;
    let mut script = Script::with(setup);
    script.hold(|_, message| message.is_echo());
    for _ in 0..100 {
        let id = script.new_id(0);
        script.send(C0, Ask::Resolve(id), ms(500));
    }
    script.run_for(ms(1_000));
    script.lose_held();
    let ask = script.transaction(vec![ops::put("block", "1", "")]);
    let response = script.call(C0, ask, ms(300));
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    script.finish()
}

/// Entries are as small as they can be, and nothing arrives after the burst to make them grow.
#[test]
fn a_new_leaders_fence_does_not_wait_long_behind_a_burst_of_cancellations() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    (setup.tuning.turn_work, setup.pace.log) = (1_000, ms(15));
    let mut script = Script::with(setup);
    for _ in 0..3_000 {
        let id = script.new_id(0);
        script.send(C2, Ask::Resolve(id), ms(5_000));
    }
    script.cluster.crash(SEATS[0]);
    let seats = script.group_of(SEATS[0]);
    script.await_leader(seats)?;
    script.commit(C2, vec![ops::put("block", "1", "")])?;
    script.finish()
}

/// The preferred leader loses the first election, and its stand-in has seconds of work waiting.
#[test]
fn after_a_power_cut_a_stand_in_ends_its_backlog_before_it_hands_back() {
    let mut setup = Setup::steady(Shape::default());
    setup.pace.slowdown = 128;
    setup.tuning.turn_work /= 128;
    setup.tuning.slice_work /= 128;
    let mut script = Script::with(setup.in_proportion());
    let topology = script.setup.topology.clone();
    let decision = topology.decision_groups()[0].id;
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    script.hold(|(from, _), message| from == C2 && message.contains("MsgRequestPreVote,"));
    topology.nodes().for_each(|node| script.cluster.start(node));
    script.wait(ms(5_000), |sim| sim.cluster.leader(decision).context("none")).expect(LOST_TRACK);
    assert!(script.cluster.leader(decision) != Some(C2), "{LOST_TRACK}");
    script.lose_held();

    let mut calls = Vec::from_iter((0..8_000).map(|_| (script.new_id(0), None)));
    let mut gateways = [C0, C1, C2].into_iter().cycle();
    let deadline = script.now() + ms(30_000);
    probe::take();
    while !calls.is_empty() {
        assert!(script.now() < deadline, "{} ids have no outcome", calls.len());
        if script.cluster.leader(decision) == Some(C2) {
            assert!(
                probe::take().contains("the preferred leader gets its group back"),
                "{LOST_TRACK}"
            );
            panic!("it was handed back while {} ids waited", calls.len());
        }
        for (id, call) in &mut calls {
            if call.is_none_or(|call| script.response(call).is_some()) {
                let gateway = gateways.next().expect("it is a cycle");
                *call = Some(script.send(gateway, Ask::Resolve(*id), ms(5_000)));
            }
        }
        script.run_for(ms(50));
        let is_decided = |call| matches!(script.response(call), Some(Response::Decided(_)));
        calls.retain(|(_, call)| !call.is_some_and(is_decided));
    }
    script.finish().unwrap();
}
