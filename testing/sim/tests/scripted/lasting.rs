//! Faults that last, and must not spread to what could do without the broken part.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, Outcome, ReadRequest};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::network::both_ways;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, Sim, Time, clients::ops, ms};

use crate::{C0, C1, C2, ORDERS, SEATS, Script};

/// The followers answer each repeat at once, and by then have seen the leader go beyond its late answer.
#[test]
fn timestamps_come_over_a_slow_link_to_the_catalogs_leader() -> Result<()> {
    for delay in [ms(600), ms(1_000), ms(2_000)] {
        let mut script = Script::with(Setup::steady(Shape { coordinators: 4, ..Shape::default() }));
        let gateway = NodeId(3);
        // Without reminders it knows of no way round the link.
        script.hold(move |(_, to), message| to == gateway && message.contains("Reminder"));
        script.run_for(ms(2_000));
        script.cluster.network.delay(&both_ways(&[gateway], &[C0]), delay);
        let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
        let answer = script.call(gateway, read, 3 * delay);
        ensure!(matches!(answer, Some(Response::Read(_))), "with {delay:?}, it got {answer:?}");
        script.lose_held();
        script.finish()?;
    }
    Ok(())
}

impl Script {
    /// Slows the link down by steps so small that it never falls silent, and lets that sink in.
    fn slow_down(&mut self, one: NodeId, other: NodeId, delay: Duration) {
        for step in 1..=40 {
            self.cluster.network.delay(&both_ways(&[one], &[other]), delay * step / 40);
            self.run_for(ms(200));
        }
        self.run_for(ms(4_000));
    }

    /// Every coordinator must sell and read at once. It may take a few tries to find the way.
    fn all_serve_promptly(&mut self) -> Result<()> {
        for node in [C0, C1, C2] {
            let read =
                Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
            for timeout in [ms(1_500); 3].into_iter().chain([ms(50); 60]) {
                let sale = self.transaction(vec![ops::put("block", "2", "")]);
                let answers = [sale, read.clone()].map(|ask| self.call(node, ask, timeout));
                let is_sold = matches!(answers[0], Some(Response::Decided(Outcome::Committed(_))));
                let is_read = matches!(answers[1], Some(Response::Read(_)));
                ensure!(is_sold && is_read, "at {:?}, {node} gave {answers:?}", self.now());
                self.run_for(ms(200));
            }
        }
        Ok(())
    }
}

/// A leader that gave way asks for its group again after 30 s, and must not get it.
#[test]
fn a_link_that_has_grown_slow_is_done_without() -> Result<()> {
    for (one, other) in [(C2, SEATS[0]), (C1, SEATS[0]), (C1, C2), (C1, C0), (C0, C2)] {
        for delay in [ms(300), ms(2_000)] {
            let mut script = Script::new();
            script.slow_down(one, other, delay);
            script.all_serve_promptly().with_context(|| format!("{one} to {other}: {delay:?}"))?;
            script.finish()?;
        }
    }
    Ok(())
}

/// It is never down for long enough to count as cut.
#[test]
fn a_decision_leader_whose_link_to_a_shard_flaps_hands_over() -> Result<()> {
    let (mut script, links) = (Script::new(), both_ways(&[C2], &[SEATS[0]]));
    let decision = script.setup.topology.decision_groups()[0].id;
    for _ in 0..10 {
        script.cluster.network.cut(&links);
        script.run_for(ms(380));
        script.cluster.network.mend(&links);
        script.run_for(ms(240));
    }
    ensure!(script.await_leader(decision)? != C2, "it still leads");
    script.finish()
}

/// Four of eight clocks are no majority, and in two of the cases all four are wrong.
#[test]
fn coordinators_that_restart_while_half_are_away_can_date_an_id() -> Result<()> {
    const YEAR_MS: i64 = 365 * 24 * 3_600_000;
    for ahead_ms in [0, YEAR_MS, -YEAR_MS] {
        let shape = Shape { coordinators: 8, decision_groups: 4, ..Shape::default() };
        let mut script = Script::with(Setup::steady(shape));
        script.run_for(ms(1_000));
        (0..8).for_each(|node| script.cluster.crash(NodeId(node)));
        let staying = [C0, C1, C2, NodeId(3)];
        for node in staying {
            script.cluster.host(node).clocks.jump_ms = ahead_ms;
            script.cluster.start(node);
        }
        script.run_for(ms(3_000));
        for node in staying {
            let date_ms = script.cluster.date_ms(node).context("it has no date")?;
            let off_ms = date_ms as i64 - script.new_id(0).unix_ms() as i64;
            ensure!((-6_000..1_000).contains(&off_ms), "its date is out by {off_ms} ms");
        }
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_coordinator_that_restarts_while_a_shard_is_down_is_ready() -> Result<()> {
    let mut script = Script::new();
    ORDERS[..2].iter().for_each(|&node| script.cluster.crash(node));
    for node in [C0, C1, C2] {
        script.cluster.crash(node);
        script.cluster.start(node);
        let is_ready = |it: &mut Script| it.cluster.status(node).is_some_and(|it| it.ready);
        ensure!(!is_ready(&mut script), "it is ready before it knows any leader");
        script.until(script.now() + ms(5_000), "it is ready", is_ready)?;
        script.commit(node, vec![ops::put("block", "1", "")])?;
    }
    script.finish()
}

/// Asks for a commit every 20 ms, and notes when each is acknowledged.
fn sell(sim: &mut Sim, span: Duration, sales: &mut Vec<Time>) {
    let end = sim.now() + span;
    while sim.now() < end {
        let ask = sim.transaction(vec![ops::put("event", &format!("{:?}", sim.now()), "sold")]);
        sim.send(C0, ask, ms(2_000));
        let until = sim.now() + ms(20);
        while let Some(call) = sim.run_until(until) {
            if let Some(Response::Decided(Outcome::Committed(_))) = sim.response(call) {
                sales.push(sim.now());
            }
        }
    }
}

/// The longest time without a sale, in 12 s during which a follower is killed every 200 ms.
fn longest_gap(seed: u64, replicas: usize, comes_back_empty: bool) -> Duration {
    let shape = Shape { coordinators: replicas, replicas, shards: [1, 0, 0], ..Shape::default() };
    let mut setup = Setup::steady(shape);
    setup.pace.network = ms(2);
    let topology = setup.topology.clone();
    let mut sim = Script::seeded(setup, seed);
    sell(&mut sim, ms(2_000), &mut Vec::new());
    let mut sales = vec![sim.now()];
    for _ in 0..60 {
        sim.cluster.crash(C1);
        for group in topology.groups_of(C1).filter(|_| comes_back_empty) {
            sim.cluster.swap_files(C1, group.id, Directory::default());
        }
        sim.cluster.start(C1);
        sell(&mut sim, ms(200), &mut sales);
    }
    sales.push(sim.now());
    sales.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

#[test]
fn eleven_of_twelve_go_on_while_one_follower_keeps_rejoining() -> Result<()> {
    let mut worst = Duration::ZERO;
    for seed in 0..3 {
        let controls = [longest_gap(seed, 12, false), longest_gap(seed, 5, true)];
        let gap = longest_gap(seed, 12, true);
        println!("seed {seed}: {gap:?}. With its own disk, and in a group of five: {controls:?}");
        ensure!(controls.iter().all(|&gap| gap < ms(1_000)), "control: {controls:?}");
        worst = worst.max(gap);
    }
    ensure!(worst < ms(5_000), "nothing was sold for {worst:?}");
    Ok(())
}

/// Each life asks the others, and so makes the leader forget the acknowledgments that are on their way.
#[test]
fn a_follower_that_reboots_every_few_round_trips_holds_up_no_commit() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.pace.network = ms(20);
    let (mut script, mut sales) = (Script::with(setup), Vec::new());
    for _ in 0..60 {
        script.cluster.cut_power(C1);
        script.cluster.start(C1);
        sell(&mut script, ms(80), &mut sales);
    }
    ensure!(sales.len() > 200, "only {} of 240 were sold", sales.len());
    script.finish()
}

/// These lives are too long to be ignored as brief. The longest gap is about 80 ms, and about 490 ms
/// if stale envelopes bring no news.
#[test]
fn a_rejoining_follower_does_not_cost_twelve_a_round_trip_for_each_member() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, shards: [1, 0, 0], ..Shape::default() };
    let mut setup = Setup::steady(shape);
    setup.pace.network = ms(2);
    let topology = setup.topology.clone();
    let mut sim = Script::seeded(setup, 0);
    sell(&mut sim, ms(2_000), &mut Vec::new());
    let mut sales = vec![sim.now()];
    for _ in 0..8 {
        sim.cluster.crash(C1);
        for group in topology.groups_of(C1) {
            sim.cluster.swap_files(C1, group.id, Directory::default());
        }
        sim.cluster.start(C1);
        sell(&mut sim, ms(600), &mut sales);
    }
    sales.push(sim.now());
    let gap = sales.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default();
    ensure!(gap < ms(300), "nothing was sold for {gap:?}");
    Ok(())
}
