//! A power cut kills a machine, and is less than a cut of everything, or is followed by more. It must be no worse.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{NodeId, Term};
use ledgerline_protocol::Admin;
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

impl Script {
    /// So many coordinators, and the replica at that place of each shard.
    fn machines(&self, coordinators: &[NodeId], place: usize) -> Vec<NodeId> {
        let shards = self.setup.topology.shards().iter().map(|it| it.members[place]);
        coordinators.iter().copied().chain(shards).collect()
    }

    fn cut_all_power_but(&mut self, spared: &[NodeId], dead: &[NodeId]) {
        let cut = Vec::from_iter(self.setup.topology.nodes().filter(|it| !spared.contains(it)));
        cut.iter().for_each(|&node| self.cluster.cut_power(node));
        self.run_for(ms(700));
        cut.into_iter().filter(|it| !dead.contains(it)).for_each(|node| self.cluster.start(node));
    }
}

/// From one coordinator to all but a majority run on, with or without a replica of each shard. A sale is under way.
#[test]
fn a_cut_that_spares_some_machines_and_kills_one_heals() -> Result<()> {
    let cases = [(6, 1), (6, 2), (12, 1), (12, 4), (12, 5)];
    for (seed, (size, count)) in (0..).zip(cases.into_iter().flat_map(|it| [it; 3])) {
        let (mut script, place) = (Script::with_groups_of(size, seed), seed as usize % 3);
        let mut coordinators = script.setup.topology.coordinators().to_vec();
        coordinators.rotate_left(place);
        let dead = script.machines(&coordinators[..1], place);
        let mut spared = script.machines(&coordinators[1..=count], (place + 1) % 3);
        spared.truncate(if seed % 2 == 0 { count } else { usize::MAX });
        script.commit_unlogged(C1, vec![ops::take("block", "1", "ann")])?;
        let ask = script.transaction(vec![ops::take("block", "2", "bob")]);
        script.send(C1, ask, ms(5_000));
        script.run_for(ms(seed / 2));
        script.cut_all_power_but(&spared, &dead);
        let sale = script.commit(coordinators[1], vec![ops::take("block", "3", "cy")]);
        sale.and_then(|()| script.finish()).with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

/// As many of a bare majority as the group survives forget the sale, and so does a replica of the shard.
#[test]
fn and_loses_no_sale_to_a_minority_of_old_disks() -> Result<()> {
    for (size, is_dropped) in [(6, false), (6, true), (12, false), (12, true)] {
        let mut script = Script::with_groups_of(size, 0);
        let topology = script.setup.topology.clone();
        let (seats, decisions) = (&topology.shards()[0], topology.decision_groups()[0].id);
        let [dead, old, behind] = seats.members.three();
        let (majority, laggards) = topology.coordinators().split_at(size / 2 + 1);
        let backups = [(decisions, &majority[2..]), (seats.id, &[old])]
            .map(|(group, nodes)| (group, script.back_up_each(nodes, group)));
        let laggards = [laggards, &[behind]].concat();
        script
            .cut(&laggards, &Vec::from_iter(topology.nodes().filter(|it| !laggards.contains(it))));
        script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
        script.run_for(ms(if is_dropped { 1_000 } else { 0 }));
        let spared = [laggards[0], behind];
        topology
            .nodes()
            .filter(|it| !spared.contains(it))
            .for_each(|it| script.cluster.cut_power(it));
        for (group, copies) in backups {
            copies
                .into_iter()
                .for_each(|(node, it)| drop(script.cluster.swap_files(node, group, it)));
        }
        script.cluster.network.heal();
        script.start_all_but(&[&spared[..], &[C1, dead]].concat());
        script.run_for(ms(5_000));
        let again = script.commit_unlogged(C0, vec![ops::take("block", "1", "eve")]);
        ensure!(again.is_err(), "it is sold twice, by {size}");
        ensure!(script.cluster.leader(seats.id).is_none() == is_dropped, "{LOST_TRACK}");
    }
    Ok(())
}

/// Of the shard, only the dead machine still has seat 1, but so has the feed. Seat 2 is sold before that machine returns.
fn with_a_dead_machine_back_beside_an_old_disk() -> Result<(Script, NodeId)> {
    let mut script = Script::with_groups_of(6, 0);
    let seats = script.setup.topology.shards()[0].clone();
    let [dead, old, behind] = seats.members.three();
    script.sell_seat("0")?;
    script.run_for(ms(500));
    let backup = script.cluster.back_up_disk(old);
    script.cut(&[behind], &[dead, old]);
    script.hold(move |(from, _), message| from == dead && message.contains("Surveyed {"));
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(600));
    script.cut_all_power_but(&[C1, behind], &[dead, old]);
    script.lose_held();
    script.cluster.put_disk_back(old, backup);
    script.cluster.network.heal();
    script.cluster.start(old);
    script.sell_seat("2")?;
    script.finds_sold(&["0", "1", "2"])?;
    script.expect_exposure(&seats.members, seats.id);
    script.cluster.start(dead);
    script.run_for(ms(3_000));
    Ok((script, behind))
}

// Known issue: needless-two-histories
#[test]
#[should_panic(expected = "the shard has stopped")]
fn a_shard_with_one_old_disk_goes_on_when_the_dead_machine_returns() {
    let (mut script, _) = with_a_dead_machine_back_beside_an_old_disk().unwrap();
    assert!(script.sell_seat("3").is_ok(), "the shard has stopped");
}

#[test]
fn and_a_vouch_for_a_replica_that_has_served_since_the_cut_loses_nothing() -> Result<()> {
    let (mut script, founder) = with_a_dead_machine_back_beside_an_old_disk()?;
    let seats = script.setup.topology.shards()[0].id;
    script.cluster.has_lost_data = true;
    script.cluster.admin(founder, Admin::Vouch(seats));
    script.run_for(ms(5_000));
    script.sell_seat("3")?;
    script.finds_sold(&["0", "1", "2", "3"])
}

#[test]
fn coordinators_that_restart_before_the_stores_are_up_still_speak_for_them() -> Result<()> {
    for size in [6, 12] {
        let mut script = Script::with_groups_of(size, 0);
        let topology = script.setup.topology.clone();
        let dead = script.machines(&[C2], 0);
        let (coordinators, stores): (Vec<_>, Vec<_>) = topology
            .nodes()
            .filter(|it| !dead.contains(it))
            .partition(|&it| topology.is_coordinator(it));
        script.sell_seat("1")?;
        script.cut_all_power();
        coordinators.iter().for_each(|&node| script.cluster.start(node));
        script.run_for(ms(3_000));
        script.restart(&coordinators);
        stores.iter().for_each(|&node| script.cluster.start(node));
        script.sell_seat("2").context(size)?;
        script.finds_sold(&["1", "2"])?;
        script.finish()?;
    }
    Ok(())
}

/// Its answer comes first. After a new age, a replica that returned with a longer log would stop the shard.
#[test]
fn one_restarted_coordinator_does_not_begin_an_age() -> Result<()> {
    for size in [6, 12] {
        let mut script = Script::with_groups_of(size, 0);
        let seats = script.setup.topology.shards()[0].clone();
        let restarted = NodeId(4);
        script.sell_seat("1")?;
        script.cluster.crash(seats.members[0]);
        script.power_cycle(seats.members[1]);
        script.restart(&[restarted]);
        script.hold(move |(from, _), message| from != restarted && message.is_extent());
        script.until(script.now() + ms(4_000), "it glances", |it| !it.cluster.held.is_empty())?;
        script.run_for(ms(50));
        script.release();
        script.sell_seat("2")?;
        let era = script.cluster.era(seats.id);
        ensure!(era > Term(0) && era.age() == Term(0), "{size} began the era {era:?}");
        script.finish()?;
    }
    Ok(())
}

/// But two silent hosts could have a majority of a shard that the layout lacks.
#[test]
fn a_dead_machines_spare_does_not_slow_the_recovery() -> Result<()> {
    for size in [6, 12] {
        let time_without = |spares: usize| {
            let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
            let mut script = Script::with(Setup::steady(shape).with_room_to_grow(6));
            let topology = script.setup.topology.clone();
            topology.nodes().for_each(|node| script.cluster.host(node).disk_delay = ms(80));
            script.time_to_sell(C0);
            script.run_for(ms(5_000));
            let mut dead = script.machines(&[C2], 0);
            dead.extend(topology.spares().take(spares));
            script.cut_all_power();
            script.start_all_but(&dead);
            script.time_to_sell(C0)
        };
        let took @ [none, one, two] = [0, 1, 2].map(time_without);
        ensure!(one < ms(5_000) && one < none + ms(400), "{size} took {took:.1?}");
        ensure!(two > one + ms(400), "{size} did not wait for two hosts: {took:.1?}");
    }
    Ok(())
}
