//! The story in which a shard is split, merged or moved while it is in trouble already.
//!
//! A storm's faults last for seconds at most, and its tables are tiny. Here a table is most of what its disk holds, and
//! each *round* has one [trouble](troubles) that lasts until the change is over. As the layout changes, one
//! disk may be lost too. That is all within the promises, so no change may be cancelled, and no operator is called.

mod troubles;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{Group, GroupId, NodeId, Topology};
use ledgerline_protocol::{Request, Tuning};
use ledgerline_storage::PAGE_BYTES;

use self::troubles::Troubles;
use crate::clients::{Clients, Everyday, ops};
use crate::healing::{is_whole_without, removal};
use crate::plots::spread_out;
use crate::splitting::{replacement, under_way};
use crate::{Dice, Setup, Sim, Story, both, group_size, ms, recovery, trace};

pub(crate) fn tell(seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Attrition as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    let setup = with_small_logs(Setup::random(&mut dice, group_size(seed))).with_spares(9, 0);
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((Story::Attrition, seed));
    spread_out(&mut sim, &mut dice);
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    fill_the_seats(&mut sim, &mut dice);
    let told = (1..=3).try_for_each(|number| {
        round(&mut sim, &mut clients, &mut dice).with_context(|| format!("round {number}"))
    });
    both(told, sim.finish()).map(|()| sim)
}

fn with_small_logs(setup: Setup) -> Setup {
    let tuning = Tuning {
        segment_bytes: 4 * PAGE_BYTES as u64,
        checkpoint_log_bytes: 16 << 10,
        checkpoint_table_bytes: 8 << 10,
        catch_up_bytes: 32 << 10,
        run_bytes: 32 << 10,
        chunk_bytes: 64 << 10,
        turn_work: setup.tuning.turn_work,
        slice_work: setup.tuning.slice_work,
        ..Tuning::default()
    };
    Setup { tuning, ..setup }
}

fn fill_the_seats(sim: &mut Sim, dice: &mut Dice) {
    for plan in 0..dice.u32(64..192) {
        let noise = String::from_iter((0..8 << 10).map(|_| dice.alphanumeric()));
        let ask = sim.transaction(vec![ops::put(&format!("plan-{plan}"), "1", &noise)]);
        sim.call(sim.setup.topology.coordinators()[0], ask, ms(5_000));
    }
    sim.run_for(ms(3_000));
}

fn round(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice) -> Result<()> {
    let (topology, start) = (sim.cluster.topology.clone(), sim.now());
    let store = if dice.percent(80) { 0 } else { dice.usize(..topology.stores().len()) };
    let shards = &topology.stores()[store].shards;
    let from = &shards[dice.usize(..shards.len())..];
    let shard = topology.group(from[0]);
    let mut troubles = Troubles::begin(&mut sim.cluster, shard.clone(), dice.fork());
    let ordered_at = troubles.ripe_at() + dice.within(ms(3_000));
    let end = ordered_at + dice.span(ms(4_000), ms(8_000));
    // A replica of an idle shard can lack its table, and yet no entry.
    let busy_until =
        dice.pick(&[start, start + ms(1_000), end, end]).max(troubles.needs_load_until());
    if busy_until > start {
        clients.plan(start, busy_until, &[]);
    }
    let mut order = Some(choose_a_change(&topology, shard, from, dice));
    let mut has_begun = false;
    while sim.now() < end {
        clients.run_until(sim, sim.now() + ms(10));
        if let Some(order) = order.take_if(|_| sim.now() >= ordered_at) {
            trace!(sim.now(), "FAULT: the operator orders {order:?}");
            sim.cluster.ask(dice.pick(topology.coordinators()), order);
        }
        has_begun |= !under_way(&sim.cluster.topology).is_empty();
        troubles.act(&mut sim.cluster);
    }
    troubles.end(&mut sim.cluster);
    sim.wait(recovery::PATIENCE, |sim| has_settled(&sim.cluster.topology))?;
    if has_begun {
        ensure!(sim.cluster.topology.group(shard.id).is_retired, "the change was cancelled");
    }
    recovery::converges(sim)
}

/// `from` has the shard, and those after it in its store. The order may be refused for lack of spares.
fn choose_a_change(
    topology: &Topology,
    shard: &Group,
    from: &[GroupId],
    dice: &mut Dice,
) -> Request {
    if dice.percent(40) {
        removal(topology, dice.pick(&shard.members), false)
    } else {
        replacement(topology, &from[..dice.usize(1..=from.len().min(2))], false)
    }
}

fn has_settled(topology: &Topology) -> Result<()> {
    let left = under_way(topology);
    ensure!(left.is_empty(), "there is still {left:?}");
    let leaving: Vec<NodeId> = topology.nodes().filter(|&it| topology.is_leaving(it)).collect();
    is_whole_without(topology, &leaving)
}
