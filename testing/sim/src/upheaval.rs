//! The story in which every way of changing a cluster meets every other.
//!
//! It is `split`, but as each stage of a split or merge begins, something else is set off in the groups that it concerns:
//! a holder falls silent and is replaced, a host is removed, a leader hands over, a shard must be refounded, or a
//! decision group is closed. Old disks come back in every seed. So as in `heal`, a group may be left waiting.

use anyhow::{Context, Result};
use ledgerline_model::layout::Succession;
use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::probe;

use crate::clients::{Clients, Everyday};
use crate::healing::{self, settle};
use crate::nemesis::{Nemesis, Upset};
use crate::plots::spread_out;
use crate::splitting::{Operator, await_the_end};
use crate::{Agenda, Dice, Setup, Sim, Story, both, group_size, ms, recovery, us};

enum Step {
    Move(healing::Step),
    Upset(Upset),
}

pub(crate) fn tell(seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Upheaval as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    let setup = with_spares(Setup::random(&mut dice, group_size(seed)), &mut dice);
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((Story::Upheaval, seed));
    let readers =
        seed.is_multiple_of(4).then(|| Story::Archive.start_readers(&mut sim, seed)).flatten();
    spread_out(&mut sim, &mut dice);
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    let has_ended = go_through(&mut sim, &mut clients, &mut dice, |_| Ok(()))?;
    readers.filter(|_| has_ended).map_or(Ok(()), |it| it.check(&mut sim)).map(|()| sim)
}

pub(crate) fn with_spares(setup: Setup, dice: &mut Dice) -> Setup {
    let mut setup = setup.with_spares(dice.usize(8..=14), dice.usize(1..=2));
    setup.tuning.replace_after = ms(1_500);
    setup
}

/// The whole plot, with its checks. `demand` comes once the changes have ended. Returns whether they have.
pub(crate) fn go_through(
    sim: &mut Sim,
    clients: &mut Clients,
    dice: &mut Dice,
    demand: fn(&mut Sim) -> Result<()>,
) -> Result<bool> {
    change_everything(sim, clients, dice);
    let told = settle(sim, dice).context("ending the moves");
    if told.as_ref().is_ok_and(|has_ended| !has_ended) {
        probe!("a move leaves a group waiting with too few good disks");
        return recovery::tells_the_truth_while_waiting(sim).map(|()| false);
    }
    let told = told.and_then(|_| await_the_end(sim).context("ending the changes"));
    both(told.and_then(|()| demand(sim)), sim.finish()).map(|()| true)
}

fn change_everything(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice) {
    let end = sim.now() + dice.span(ms(12_000), ms(30_000));
    let mut nemesis = Nemesis::new(&mut sim.cluster, end, dice.fork()).with_old_disks();
    let (mut operator, mut agenda) = (Operator::new(dice.fork()), Agenda::default());
    clients.plan(sim.now(), end, nemesis.moments());
    operator.begin(sim.now());
    while sim.now() < end {
        let earlier = sim.cluster.topology.clone();
        let due = nemesis.next_due().min(operator.next_due()).min(agenda.next_due());
        clients.run_until(sim, due.min(end));
        let cluster = &mut sim.cluster;
        note_overlaps(&earlier, &cluster.topology);
        for begun in operator.act(cluster, &mut nemesis) {
            while dice.percent(45) {
                let at = cluster.now() + dice.span(us(100), ms(1_000));
                agenda.add(at, choose(&begun, &cluster.topology, dice));
            }
        }
        while let Some((_, (group, step))) = agenda.take_due(cluster.now()) {
            let group = cluster.topology.find_group(group).map_or(nemesis.favourite(), |it| it.id);
            match step {
                Step::Upset(upset) => nemesis.upset(cluster, group, upset, dice.fork()),
                Step::Move(step) => {
                    if let Some((at, next)) = step.take(cluster, group, dice) {
                        agenda.add(at, (group, Step::Move(next)));
                    }
                }
            }
        }
        nemesis.act(cluster);
    }
    nemesis.end_starved_pause(&mut sim.cluster);
}

fn choose(begun: &Succession, topology: &Topology, dice: &mut Dice) -> (GroupId, Step) {
    let shard = dice.pick(&[&begun.parents[..], &begun.heirs].concat());
    let any = if dice.percent(80) { shard } else { dice.pick(topology.coordinator_groups()).id };
    match dice.u32(..8) {
        0..2 => (any, Step::Move(healing::Step::Silence)),
        2..4 => (any, Step::Move(healing::Step::Empty)),
        4 => (shard, Step::Upset(Upset::Refounding)),
        5 => (shard, Step::Upset(Upset::Closing)),
        6 => (shard, Step::Upset(Upset::HandoverAndClosing)),
        _ => (any, Step::Upset(Upset::OldDisk)),
    }
}

fn note_overlaps(earlier: &Topology, topology: &Topology) {
    let has_moved = |&id: &GroupId| {
        let group = topology.find_group(id);
        group.is_some_and(|it| it.tenures.iter().any(|it| it.since > earlier.version()))
    };
    for succession in crate::splitting::under_way(earlier) {
        if succession.parents.iter().any(has_moved) {
            probe!("a parent's member changes hands during a succession");
        }
        if succession.heirs.iter().any(has_moved) {
            probe!("an heir's member changes hands during a succession");
        }
    }
}
