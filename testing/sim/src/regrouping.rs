//! The story in which decision groups are added all through a storm.
//!
//! The operator keeps asking for more. As each stage begins, the faults turn to a group that it concerns: a leader is
//! struck, a shard must be refounded, a group is closed, or an old disk comes back. The five seconds are demanded with the
//! change still under way. In a third of the seeds shards are split and merged in between, and half have readers.

use anyhow::{Context, Result, ensure};
use ledgerline_model::layout::{Change, Growth, MoreGroups};
use ledgerline_model::{GroupId, GroupKind, Topology};
use ledgerline_protocol::{Request, probe};

use crate::clients::{Clients, Everyday};
use crate::cluster::Cluster;
use crate::nemesis::{Nemesis, Upset};
use crate::plots::spread_out;
use crate::splitting::{Operator, await_the_end};
use crate::{Agenda, Dice, Setup, Sim, Story, both, group_size, ms, recovery, unix_ms, us};

enum Step {
    Look,
    Ask,
    Upset(GroupId, Upset),
}

/// As `groups grow` asks.
pub fn growth_to(count: usize) -> Request {
    Request::Reshape(Change::AddGroups(MoreGroups { count, overcommit: true }).into())
}

pub(crate) fn tell(seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Regroup as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    let splits = seed.is_multiple_of(3);
    let spares = if splits { 6 } else { 0 };
    let setup = Setup::random(&mut dice, group_size(seed)).with_spares(spares, dice.usize(1..=2));
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((Story::Regroup, seed));
    let readers =
        seed.is_multiple_of(2).then(|| Story::Archive.start_readers(&mut sim, seed)).flatten();
    spread_out(&mut sim, &mut dice);
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    grow_in_a_storm(&mut sim, &mut clients, splits, &mut dice);
    let told = recovery::within_five_seconds(&mut sim, &mut dice)
        .context("the five-second bound")
        .and_then(|()| finish(&mut sim, &mut clients, &mut dice));
    both(told, sim.finish())?;
    readers.map_or(Ok(()), |it| it.check(&mut sim)).map(|()| sim)
}

fn grow_in_a_storm(sim: &mut Sim, clients: &mut Clients, splits: bool, dice: &mut Dice) {
    let end = sim.now() + dice.span(ms(8_000), ms(30_000));
    let mut nemesis = Nemesis::new(&mut sim.cluster, end, dice.fork());
    let (mut splitter, mut agenda) = (Operator::new(dice.fork()), Agenda::default());
    clients.plan(sim.now(), end, nemesis.moments());
    if splits {
        splitter.begin(sim.now());
    }
    agenda.add(sim.now(), Step::Look);
    agenda.add(sim.now() + dice.within(ms(3_000)), Step::Ask);
    let mut seen = None::<Growth>;
    while sim.now() < end {
        let due = nemesis.next_due().min(splitter.next_due()).min(agenda.next_due());
        clients.run_until(sim, due.min(end));
        let cluster = &mut sim.cluster;
        splitter.act(cluster, &mut nemesis);
        while let Some((now, step)) = agenda.take_due(cluster.now()) {
            match step {
                Step::Look => agenda.add(now + ms(10), Step::Look),
                Step::Ask => {
                    ask(cluster, dice);
                    agenda.add(now + dice.span(ms(200), ms(6_000)), Step::Ask);
                }
                Step::Upset(group, upset) if cluster.topology.find_group(group).is_some() => {
                    nemesis.upset(cluster, group, upset, dice.fork());
                }
                Step::Upset(..) => {}
            }
        }
        let growth = cluster.topology.layout().growths.last().cloned();
        if std::mem::replace(&mut seen, growth) != seen {
            let (topology, now) = (cluster.topology.clone(), cluster.now());
            nemesis.favour(dice.pick(topology.groups()).id, cluster);
            while dice.percent(35) {
                splitter
                    .strike_at(now + dice.span(us(100), ms(300)), dice.pick(topology.groups()).id);
            }
            if dice.percent(25) {
                let upset =
                    dice.pick(&[Upset::Refounding, Upset::Closing, Upset::HandoverAndClosing]);
                let step = Step::Upset(dice.pick(topology.shards()).id, upset);
                agenda.add(now + dice.span(us(100), ms(1_000)), step);
            }
        }
        nemesis.act(cluster);
    }
    nemesis.end_starved_pause(&mut sim.cluster);
}

fn count(topology: &Topology) -> usize {
    topology.groups().iter().filter(|it| it.kind == GroupKind::Decision).count()
}

/// Some of these are refused, because there would be too many or another change is in the way.
fn ask(cluster: &mut Cluster, dice: &mut Dice) {
    let more = growth_to(count(&cluster.topology) + dice.pick(&[0, 1, 1, 2, 3]));
    cluster.ask(dice.pick(cluster.topology.coordinators()), more);
}

/// Once the faults have ended, the change must end too, and one must have gone through. Then the new groups get load.
fn finish(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice) -> Result<()> {
    sim.cluster.heal();
    sim.cluster.topology.nodes().for_each(|node| sim.cluster.start(node));
    await_the_end(sim).context("ending the splits and merges")?;
    let from_ms = sim.wait(recovery::PATIENCE, |sim| {
        let topology = sim.cluster.topology.clone();
        topology.groups().iter().for_each(|it| recovery::vouch_if_in_doubt(&mut sim.cluster, it));
        let growth = topology.layout().growths.last();
        if growth.is_none() {
            sim.cluster.ask(dice.pick(topology.coordinators()), growth_to(count(&topology) + 1));
        }
        growth.and_then(Growth::switch_ms).with_context(|| format!("there is still {growth:?}"))
    })?;
    // An id from a clock that is hours ahead puts the date off by as much.
    let left = ms(from_ms.saturating_sub(unix_ms(sim.now())));
    if left < ms(40_000) {
        probe!("clients go on past the date of a growth");
        let end = sim.now() + left + ms(1_500);
        clients.plan(end - ms(3_000).min(end - sim.now()), end, &[]);
        clients.run_until(sim, end);
    }
    let topology = &sim.cluster.topology;
    ensure!(topology.decision_groups().len() == count(topology), "some group has not joined");
    Ok(())
}
