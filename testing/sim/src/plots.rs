//! The loads and faults that several stories share.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, Term};

use crate::clients::{Clients, Crowd, Extremes};
use crate::cluster::network::both_ways;
use crate::nemesis::Nemesis;
use crate::readers::Readers;
use crate::recovery::{self, BOUND};
use crate::setup::LONGEST_LINK;
use crate::{Dice, Sim, Story, Time, ms, trace};

impl Story {
    pub(crate) fn start_readers(self, sim: &mut Sim, seed: u64) -> Option<Readers> {
        (self == Self::Archive).then(|| Readers::start(sim, Dice::new(seed.rotate_left(32))))
    }
}

/// In half of the seeds, some groups and some nodes are further away than the rest, for the whole run.
/// Replies then come in an order that equal links seldom give, and do so every time.
pub(crate) fn spread_out(sim: &mut Sim, dice: &mut Dice) {
    if dice.bool() {
        return;
    }
    let topology = sim.setup.topology.clone();
    let shards = topology.shards().iter().map(|shard| shard.members.to_vec());
    for nodes in topology.nodes().map(|node| vec![node]).chain(shards) {
        if dice.percent(if nodes.len() > 1 { 40 } else { 15 }) {
            let distance = dice.span(ms(1), LONGEST_LINK);
            trace!(sim.now(), "{nodes:?} are {distance:?} away");
            nodes.into_iter().for_each(|node| sim.cluster.network.move_away(node, distance));
        }
    }
}

pub(crate) fn storm(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice) -> Result<()> {
    let calm_at = sim.now() + dice.span(ms(2_000), ms(24_000));
    let nemesis = Nemesis::new(&mut sim.cluster, calm_at, dice.fork());
    clients.plan(sim.now(), calm_at, nemesis.moments());
    endure(sim, clients, nemesis, calm_at);
    if dice.percent(5) {
        recovery::waits_with_two_disks_lost(sim, clients, dice)
            .context("waiting while two disks are lost")?;
    }
    recovery::within_five_seconds(sim, dice).context("the five-second bound")?;
    if dice.percent(20) {
        recovery::converges(sim).context("converging")?;
        sim.setup.topology.nodes().for_each(|node| sim.cluster.cut_power(node));
    } else if dice.percent(10) {
        recovery::converges(sim).context("converging")?;
        recovery::serves_with_one_dead_and_one_rebooted(sim, dice).context("refounding")?;
    }
    Ok(())
}

/// A calm comes first, so that there is data for the limits to bite on.
pub(crate) fn limits(sim: &mut Sim, dice: &mut Dice) -> Result<()> {
    let mut clients = Clients::new(sim, Extremes::new, dice.fork()).curious();
    let end = sim.now() + dice.span(ms(500), ms(6_000));
    clients.plan_arrivals(dice.scale(128, 1_024), sim.now(), end);
    clients.run_until(sim, end);
    if dice.bool() { storm(sim, &mut clients, dice) } else { Ok(()) }
}

pub(crate) fn rush(sim: &mut Sim, dice: &mut Dice) -> Result<()> {
    // A group that was formed under another leader than the preferred one is handed over meanwhile.
    sim.run_for(ms(5_000));
    sim.cluster.checks_turns = true;
    let mut clients = Clients::new(sim, Crowd::new, dice.fork()).curious();
    let (start, lasts) = (sim.now(), dice.span(ms(2_000), ms(12_000)));
    let has_faults = dice.bool();
    let end = start + lasts + if has_faults { BOUND + ms(1_000) } else { ms(0) };
    clients.plan_arrivals(dice.scale(512, 8_192), start, end);
    for _ in 0..dice.u32(..4) {
        let at = start + dice.within(end - start);
        clients.plan_arrivals(dice.scale(64, 2_048), at, at + dice.span(ms(1), ms(500)));
    }
    if !has_faults {
        let before = terms(sim);
        recovery::keys_keep_clearing(sim, &mut clients, &[], <_>::default(), end + ms(1_000))?;
        let elected = &terms(sim) - &before;
        ensure!(elected.is_empty(), "without a fault, these groups had elections: {elected:?}");
        return Ok(());
    }
    if dice.bool() {
        let nemesis = Nemesis::new(&mut sim.cluster, start + lasts, dice.fork()).sparing_disks();
        endure(sim, &mut clients, nemesis, start + lasts);
    } else {
        clients.run_until(sim, start + dice.within(ms(1_500)));
        take_away_a_majority(sim, dice);
        clients.run_until(sim, start + lasts);
    }
    recovery::within_five_seconds_under_load(sim, &mut clients, dice)
        .context("the five-second bound, under load")
}

fn endure(sim: &mut Sim, clients: &mut Clients, mut nemesis: Nemesis, until: Time) {
    while sim.now() < until {
        clients.run_until(sim, nemesis.next_due().min(until));
        nemesis.act(&mut sim.cluster);
    }
    nemesis.end_starved_pause(&mut sim.cluster);
}

/// One long outage, during which a backlog builds up everywhere else.
fn take_away_a_majority(sim: &mut Sim, dice: &mut Dice) {
    let all = Vec::from_iter(sim.setup.topology.nodes());
    let mut members = dice.pick(sim.setup.topology.groups()).members.to_vec();
    dice.shuffle(&mut members);
    members.truncate(dice.usize(members.len() / 2 + 1..=members.len()));
    trace!(sim.now(), "FAULT: {members:?} are taken away");
    match dice.u32(..3) {
        0 => members.into_iter().for_each(|node| sim.cluster.crash(node)),
        1 => members.into_iter().for_each(|node| sim.cluster.pause(node)),
        _ => sim.cluster.network.cut(&both_ways(&members, &all)),
    }
}

/// Each term that some replica is in.
fn terms(sim: &mut Sim) -> BTreeSet<(GroupId, Term)> {
    let statuses = sim.setup.topology.nodes().filter_map(|node| sim.cluster.status(node));
    statuses.flat_map(|it| it.replicas).map(|replica| (replica.group, replica.term)).collect()
}
