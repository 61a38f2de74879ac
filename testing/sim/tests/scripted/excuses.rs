//! Scenes in which the nodes do right, and the simulator's own checks must not blame them.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, Topology};
use ledgerline_sim::healing::{is_whole_without, removal};
use ledgerline_sim::{Setup, Shape, ms, recovery};
use ledgerline_storage::Lane;

use crate::{C0, C1, LOST_TRACK, SEATS, Script};

const SHARD: GroupId = GroupId(2);

#[test]
fn a_machine_that_comes_back_has_lost_what_its_successor_was_given() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(0, 1));
    let spare = script.cluster.topology.coordinators()[3];
    script.sell_seat("1")?;
    let original = script.cluster.replace(spare, false).context(LOST_TRACK)?;
    script.wait(ms(30_000), |sim| {
        let request = removal(&sim.cluster.topology, C1, false);
        sim.cluster.ask(C0, request);
        is_whole_without(&sim.cluster.topology, &[C1])
    })?;
    script.sell_seat("2")?;
    script.run_for(ms(1_000));
    ensure!(script.cluster.topology.group(Topology::CATALOG).members.contains(&spare), LOST_TRACK);
    ensure!(script.cluster.bring_back(original, ms(0)).is_none(), LOST_TRACK);
    script.until(script.now() + ms(3_000), "it says that it has lost data", |it| {
        matches!(it.standing(spare), Some(Standing::Suspect { lost: true, .. }))
    })?;
    script.run_for(ms(3_000));
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

#[test]
fn an_overruled_replica_that_dies_before_it_gives_up_its_files_does_so_later() -> Result<()> {
    let (mut script, node) = (Script::with_a_sale_that_only_a_and_the_feed_have()?, SEATS[0]);
    script.cluster.pause(node);
    script.run_for(ms(1_200));
    script.lose_held();
    script.sell_seat("2")?;
    script.cluster.stall(node, &[Lane::Log]);
    script.cluster.resume(node, ms(0));
    script.cluster.network.heal();
    script.until(script.now() + ms(3_000), "it doubts its disk", |it| {
        matches!(it.standing(node), Some(Standing::Suspect { lost: true, .. }))
    })?;
    script.cut(&[node], &SEATS);
    // What is already on its way must not reach the next life.
    script.run_for(ms(5));
    script.restart(&[node]);
    script.cluster.stall(node, &[]);
    script.run_for(ms(500));
    ensure!(script.standing(node) == Some(Standing::Sound), LOST_TRACK);
    script.finish()
}

#[test]
fn a_parent_that_lost_its_leader_to_damage_needs_no_other_once_it_has_heirs() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(6));
    script.sell_seat("1")?;
    script.replace(&[SHARD])?;
    // With so many questions and room for one, the demand is judged at its deadline.
    script.setup.tuning.requests = 2;
    script.cluster.network.move_away(C0, ms(10));
    for _ in 0..500 {
        let id = script.new_id(0);
        script.unsettled.insert(id);
    }
    let stopped = script.now() + ms(1);
    script.cluster.beheaded.insert(SHARD, stopped);
    recovery::all_within_five_seconds(&mut script)?;
    ensure!(script.now() > stopped + recovery::BOUND, LOST_TRACK);
    script.finish()
}
