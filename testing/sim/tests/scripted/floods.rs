//! Outcomes and keys, while a leader has more to do than it can.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, Outcome, doc, status::Work};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C2, LOST_TRACK, SEATS, Script};

const COORDINATORS: usize = 12;
const TICK: Duration = ms(10);

impl Script {
    /// Twelve coordinators, on machines so slow that a small load keeps them busy.
    pub fn slow(shape: Shape) -> Self {
        let mut setup = Setup::steady(Shape { coordinators: COORDINATORS, ..shape });
        setup.pace.slowdown = 128;
        setup.tuning.turn_work /= 128;
        setup.tuning.slice_work /= 128;
        setup.tuning.replay_work /= 128;
        Self::with(setup.in_proportion())
    }

    fn put(&mut self, key: impl ToString) -> Ask {
        self.transaction(vec![ops::put(&key.to_string(), "1", "")])
    }

    fn is_decided(&self, call: RequestId) -> bool {
        matches!(self.response(call), Some(Response::Decided(_)))
    }
}

/// Keeps so many resolves unanswered at each coordinator, as streams that are held to their windows do.
struct Flood(usize, [Vec<RequestId>; COORDINATORS]);

impl Flood {
    fn tick(&mut self, script: &mut Script) {
        for (node, calls) in (0..).map(NodeId).zip(&mut self.1) {
            calls.retain(|&call| script.response(call).is_none());
            while calls.len() < self.0 {
                let id = script.new_id(0);
                calls.push(script.send(node, Ask::Resolve(id), ms(5_000)));
            }
        }
        script.run_for(TICK);
    }
}

/// The flood is in the same connections as the catalog's answers, so a timestamp takes longer than the buyers wait.
#[test]
fn a_buyer_who_only_resends_with_a_short_timeout_gets_an_outcome_during_a_flood() -> Result<()> {
    let (mut script, mut flood) = (Script::slow(Shape::default()), Flood(100, Default::default()));
    (0..150).for_each(|_| flood.tick(&mut script));
    let mut buyers = Vec::from_iter((0..12).map(|seat| (script.put(seat), None)));
    let mut gateways = (0..COORDINATORS as u16).map(NodeId).cycle();
    let deadline = script.now() + ms(5_000);
    while !buyers.is_empty() {
        ensure!(script.now() < deadline, "{} buyers have no outcome", buyers.len());
        for (ask, call) in &mut buyers {
            if call.is_none_or(|call| script.response(call).is_some()) {
                let gateway = gateways.next().expect("it is a cycle");
                *call = Some(script.send(gateway, ask.clone(), ms(250)));
            }
        }
        flood.tick(&mut script);
        buyers.retain(|(_, call)| !call.is_some_and(|call| script.is_decided(call)));
    }
    script.finish()
}

/// Newer commits keep arriving at its gateway, faster than the flood leaves room for them.
#[test]
fn a_known_outcome_comes_as_promptly_to_a_resend_or_a_lookup_as_to_a_resolve() -> Result<()> {
    let (mut script, mut flood) = (Script::slow(Shape::default()), Flood(60, Default::default()));
    let sale = script.put("sold");
    let id = sale.id().expect("it is a commit");
    script.decide(C0, sale.clone())?;
    let mut calls = Vec::new();
    for tick in 0..400 {
        let newer = script.put(tick);
        script.send(C0, newer, ms(1_000));
        if (150..250).contains(&tick) && tick % 25 == 0 {
            for ask in [sale.clone(), Ask::Lookup(id), Ask::Resolve(id)] {
                calls.push(script.send(C0, ask, ms(1_500)));
            }
        }
        flood.tick(&mut script);
    }
    let untold = Vec::from_iter(calls.iter().filter(|&&call| !script.is_decided(call)));
    ensure!(untold.is_empty(), "of {calls:?}, {untold:?} were not told");
    script.finish()
}

/// New buyers come far faster than a leader with such a backlog takes them on. To turn each away itself would use up its time.
#[test]
fn a_backlog_has_its_outcomes_in_time_though_new_buyers_keep_coming() -> Result<()> {
    let mut setup = Setup::steady(Shape { coordinators: 5, ..Shape::default() });
    setup.pace.slowdown = 128;
    setup.tuning.turn_work /= 128;
    setup.tuning.slice_work /= 128;
    let mut script = Script::with(setup.in_proportion());
    let mut calls = Vec::from_iter((0..6_000).map(|_| (script.new_id(0), None)));
    let mut gateways = (0..5).map(NodeId).cycle();
    let mut gateway = || gateways.next().expect("it is a cycle");
    let (deadline, mut seats) = (script.now() + ms(5_000), 0..);
    while !calls.is_empty() {
        ensure!(script.now() < deadline, "{} ids have no outcome", calls.len());
        for (id, call) in &mut calls {
            if call.is_none_or(|call| script.response(call).is_some()) {
                *call = Some(script.send(gateway(), Ask::Resolve(*id), ms(400)));
            }
        }
        for seat in seats.by_ref().take(300) {
            let sale = script.put(seat);
            script.send(gateway(), sale, ms(400));
            script.run_for(ms(100) / 300);
        }
        calls.retain(|(_, call)| !call.is_some_and(|call| script.is_decided(call)));
    }
    let group = script.setup.topology.decision_groups()[0].id;
    let leader = script.await_leader(group)?;
    let Some(Work::Decision(stats)) = script.cluster.replica(leader, group).map(|it| it.work)
    else {
        bail!("{LOST_TRACK}: the leader has no status")
    };
    let (refused, sold) = (stats.shed, stats.committed);
    ensure!(refused < 2_000 && sold > 0, "the leader itself refused {refused}, and sold {sold}");
    script.finish()
}

/// Every node shares its core and its disk, and buyers come several times as fast as they can be served.
/// Nearly every attempt is then late enough for its shards to ask about it.
#[test]
fn overloaded_groups_of_twelve_hold_no_key_for_long() -> Result<()> {
    let mut script = Script::slow(Shape { replicas: 12, decision_groups: 4, ..Shape::default() });
    let topology = script.setup.topology.clone();
    script.run_for(ms(3_000));
    for node in topology.nodes() {
        let host = script.cluster.host(node);
        (host.rivals, host.disk_delay) = (4, ms(200));
    }
    let mut gateways = (0..COORDINATORS as u16).map(NodeId).cycle();
    for second in 0..8 {
        for buyer in 0..1_000 {
            let name = format!("{second}-{buyer}");
            let order = ops::doc(&name, "order", doc::Change::Delete, None);
            let ask =
                script.transaction(vec![ops::put(&name, "1", ""), ops::open(&name, false), order]);
            script.send(gateways.next().expect("it is a cycle"), ask, ms(5_000));
            script.run_for(ms(1));
        }
        let stores = topology.shards().iter().flat_map(|shard| shard.members);
        let oldest = stores.filter_map(|it| Some(script.shard_stats(it)?.oldest_lock_ms)).max();
        ensure!(
            oldest.is_some_and(|it| it < 2_500),
            "after {second} s, a key has been held for {oldest:?} ms"
        );
    }
    script.finish()
}

#[test]
fn a_backlog_of_debits_does_not_starve_their_credits() -> Result<()> {
    let shape = Shape { coordinators: COORDINATORS, shards: [1, 2, 1], ..Shape::default() };
    let mut setup = Setup::steady(shape);
    setup.pace.slowdown = 64;
    setup.tuning.turn_work /= 64;
    // A debit must fit in one slice, or all would wait in the one line for long branches.
    setup.tuning.slice_work /= 2;
    // The limits are not in proportion. Starved attempts would fill a smaller leader, and so stop the debits.
    sells_from_a_backlog(Script::with(setup), 2_000)
}

/// For four seconds, more buyers come than `payments` can debit. Each has partitions to itself, and waits for a second.
#[test]
fn a_shard_that_many_partitions_overload_is_sent_only_what_it_can_answer_in_time() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.pace.slowdown = 32;
    setup.tuning.turn_work /= 32;
    let mut script = Script::with(setup);
    let mut most_holders = 0;
    for buyer in 0..4_000 {
        let own = Vec::from_iter((0..24).map(|it| format!("{buyer}-{it}")));
        let sale = [ops::transfer(&own[0], &own[1], 1, None), ops::put(&own[0], "1", "")];
        let ask =
            script.transaction(own.iter().map(|it| ops::open(it, true)).chain(sale).collect());
        script.send(C2, ask, ms(1_000));
        script.run_for(ms(1));
        if buyer % 100 == 0 {
            most_holders =
                script.shard_stats(SEATS[0]).map_or(0, |it| it.holders).max(most_holders);
        }
    }
    script.run_for(ms(2_000));
    let seats = script.shard_stats(SEATS[0]).expect("it leads");
    let (sold, undone) = (seats.staged - seats.undone, seats.undone);
    ensure!(
        sold > 2_700 && undone < 100 && most_holders < 700,
        "{sold} were sold and {undone} begun in vain, and {most_holders} held seats at once"
    );
    ensure!(sold < 4_000, "{LOST_TRACK}: the shard kept up");
    script.finish()
}

/// This sets no jam, but has so little to spare that it notices a shard that has become costlier.
#[test]
fn the_slowest_shards_serve_a_quarter_of_a_backlog() -> Result<()> {
    sells_from_a_backlog(Script::slow(Shape { shards: [1, 2, 1], ..Shape::default() }), 1_000)
}

/// As after an outage, buyers come faster than the two shards of `payments` can debit them. Each has
/// a partition to itself in one shard, and pays the one payee of the other.
fn sells_from_a_backlog(mut script: Script, more_than: usize) -> Result<()> {
    const BUYERS: usize = 4_000;
    let topology = script.setup.topology.clone();
    let payments = topology.store_named("payments").expect("the shape has it");
    let account = |shard: usize, name: String| ops::partition_in(payments, shard % 2, &name);
    let payees = [1, 0].map(|shard| account(shard, "event".into()));
    script.commit(C0, payees.iter().map(|payee| ops::open(payee, false)).collect())?;

    let mut calls = Vec::new();
    for (buyer, gateway) in (0..BUYERS).zip((0..COORDINATORS as u16).map(NodeId).cycle()) {
        // So many accounts make the shards, and not the decision leader, the first to be full.
        let own = Vec::from_iter((0..24).map(|it| account(buyer, format!("{buyer}-{it}-"))));
        let payment = ops::transfer(&own[0], &payees[buyer % 2], 1, None);
        let ask =
            script.transaction(own.iter().map(|it| ops::open(it, true)).chain([payment]).collect());
        calls.push(script.send(gateway, ask, ms(5_000)));
        script.run_for(ms(1));
    }
    script.run_for(ms(3_000));

    let outcomes = Vec::from_iter(calls.iter().filter_map(|&call| match script.response(call) {
        Some(Response::Decided(outcome)) => Some(*outcome),
        _ => None,
    }));
    let sold = outcomes.iter().filter(|it| matches!(it, Outcome::Committed(_))).count();
    let aborted = outcomes.len() - sold;
    ensure!(aborted == 0 && sold > more_than, "{sold} were sold, and {aborted} begun in vain");
    ensure!(sold < BUYERS, "{LOST_TRACK}: the shards kept up");
    script.finish()
}

/// A correction can be stale in its turn, so one for each would multiply on a network that repeats messages.
#[test]
fn a_burst_of_messages_for_a_replicas_past_life_brings_few_corrections() -> Result<()> {
    let (mut script, [leader, follower, _]) = (Script::new(), crate::SEATS);
    script.hold(move |link, message| link == (leader, follower) && message.is_between_replicas());
    script.run_for(ms(120));
    let (link, stale) = script.lose_held().remove(0);
    script.restart(&[follower]);
    script.run_for(ms(500));
    script.hold(move |link, message| link == (follower, leader) && message.contains("Hello"));
    (0..2_000).for_each(|_| script.cluster.release(link, stale.clone()));
    script.run_for(ms(10));
    let corrections = script.lose_held().len();
    ensure!(corrections <= 64, "it has sent {corrections}");
    script.finish()
}

/// Each would renew the link twice, so that nothing of the present life's ever counted.
#[test]
fn late_messages_from_a_replicas_past_life_do_not_keep_it_from_its_leader() -> Result<()> {
    let (mut script, [leader, follower, other]) = (Script::new(), crate::SEATS);
    let shard = script.group_of(leader);
    script.run_for(ms(1_000));
    script.hold(move |link, message| link == (follower, leader) && message.is_between_replicas());
    script.run_for(ms(250));
    let (link, late) = script.lose_held().remove(0);
    script.restart(&[follower]);
    script.run_for(ms(1_000));
    script.cluster.crash(other);
    script.commit_unlogged(crate::C0, vec![ops::take("block", "1", "ann")])?;
    for _ in 0..10_000 {
        script.cluster.release(link, late.clone());
        script.run_for(ms(1) / 20);
    }
    ensure!(script.cluster.leader(shard) == Some(leader), "it has lost its majority");
    ensure!(script.kept() == Some(0), "the sale has not been replicated");
    script.finish()
}
