//! Every machine loses power, and one of them, or its disk, does not come back.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{Group, GroupId, NodeId, Outcome, Topology, TxnId, status::Standing};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);

impl Script {
    pub fn with_groups_of(size: usize, seed: u64) -> Self {
        let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
        Self::seeded(Setup::steady(shape), seed)
    }

    pub fn cut_all_power(&mut self) {
        let nodes = Vec::from_iter(self.setup.topology.nodes());
        nodes.into_iter().for_each(|node| self.cluster.cut_power(node));
    }

    pub fn start_all_but(&mut self, dead: &[NodeId]) {
        let nodes = Vec::from_iter(self.setup.topology.nodes().filter(|it| !dead.contains(it)));
        nodes.into_iter().for_each(|node| self.cluster.start(node));
    }

    pub fn empty_the_disk_of(&mut self, node: NodeId) {
        for group in self.setup.topology.clone().groups_of(node) {
            self.cluster.swap_files(node, group.id, Directory::default());
        }
    }

    pub fn back_up_each(&mut self, nodes: &[NodeId], group: GroupId) -> Vec<(NodeId, Directory)> {
        let copy = |&it| (it, self.cluster.host(it).drive.state().directory(group).copy());
        nodes.iter().map(copy).collect()
    }
}

/// The machine has a replica of every group, and leads some. A sale is under way.
#[test]
fn twelve_sell_after_a_power_cut_that_kills_a_machine_or_its_disk() -> Result<()> {
    for seed in 0..12 {
        let (mut script, at) = (Script::with_groups_of(12, seed), seed as usize % 3);
        let machine = [[C2, C0, NodeId(11)][at]].into_iter();
        let shards = script.setup.topology.shards().iter().map(|it| it.members[at]);
        let machine = Vec::from_iter(machine.chain(shards));
        script.commit(C1, vec![ops::take("block", "0", "ann")])?;
        script.commit_unlogged(C1, vec![ops::take("block", "1", "ann")])?;
        let ask = script.transaction(vec![ops::take("block", "2", "bob")]);
        script.send(C1, ask, ms(5_000));
        script.run_for(ms(seed / 2));
        script.cut_all_power();
        if seed % 2 == 0 {
            script.start_all_but(&machine);
        } else {
            machine.iter().for_each(|&node| script.empty_the_disk_of(node));
            script.start_all_but(&[]);
        }
        let sale = script.commit(C1, vec![ops::take("block", "3", "cy")]);
        sale.and_then(|()| script.finish()).with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

/// A bare majority has the sale. All but two of them forget it, and those two are away. Either will do.
#[test]
fn an_even_group_does_without_one_member_and_not_without_two() -> Result<()> {
    for size in [6, 8, 10, 12] {
        let mut script = Script::with_groups_of(size, 0);
        let nodes = script.setup.topology.coordinators().to_vec();
        let (majority, others) = nodes.split_at(size / 2 + 1);
        let (forgetters, keepers) = majority.split_at(size / 2 - 1);
        let backups = script.back_up_each(forgetters, DECISION);
        others.iter().for_each(|&node| script.cluster.crash(node));
        script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
        script.cut_all_power();
        for (node, files) in backups {
            script.cluster.swap_files(node, DECISION, files);
        }
        script.start_all_but(keepers);
        script.run_for(ms(5_000));
        let is_sound = |node| {
            script.cluster.replica(node, DECISION).is_some_and(|it| it.standing == Standing::Sound)
        };
        ensure!(!nodes.iter().copied().any(is_sound), "{size} went on without two");
        script.cluster.start(keepers[0]);
        script.commit(C0, vec![ops::take("block", "2", "ann")]).context(size)?;
        script.finds_sold(&["1", "2"])?;
        script.finish()?;
    }
    Ok(())
}

/// Only the dead machine still has the sale, which the feed has dropped.
#[test]
fn a_shard_that_lacks_a_sale_still_waits_for_the_dead_machine() -> Result<()> {
    let mut script = Script::with_groups_of(12, 0);
    let shard = script.setup.topology.shards()[0].clone();
    let [dead, old, behind] = [0, 1, 2].map(|it| shard.members[it]);
    let (_, backup) = script.back_up_each(&[old], shard.id).remove(0);
    script.cluster.crash(behind);
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.cut_all_power();
    script.cluster.swap_files(old, shard.id, backup);
    script.start_all_but(&[dead]);
    script.run_for(ms(10_000));
    let again = script.commit_unlogged(C0, vec![ops::take("block", "1", "bob")]);
    ensure!(again.is_err() && script.cluster.leader(shard.id).is_none(), "it has gone on");
    script.cluster.start(dead);
    script.run_for(ms(5_000));
    script.finds_sold(&["1"])?;
    script.finish()
}

/// Every disk goes back to before a sale, but for those of the `spared` nodes. All are left switched off.
fn restore_all_but(
    size: usize,
    spared: impl Fn(&Topology) -> Vec<NodeId>,
) -> Result<(Script, Vec<NodeId>, TxnId)> {
    let mut script = Script::with_groups_of(size, 0);
    let topology = script.setup.topology.clone();
    let spared = spared(&topology);
    script.sell_seat("0")?;
    script.run_for(ms(500));
    let backups = Vec::from_iter(
        topology.groups().iter().map(|it| (it.id, script.back_up_each(&it.members, it.id))),
    );
    let sale = script.sell_seat("1")?;
    script.run_for(ms(500));
    script.cut_all_power();
    script.cluster.has_lost_data = true;
    for (group, copies) in backups {
        for (node, files) in copies.into_iter().filter(|it| !spared.contains(&it.0)) {
            script.cluster.swap_files(node, group, files);
        }
    }
    Ok((script, spared, sale))
}

fn seats_of(topology: &Topology) -> &Group {
    &topology.shards()[0]
}

impl Script {
    fn sells_no_seat(&mut self, seat: &str) -> Result<()> {
        let sale = self.commit_unlogged(C0, vec![ops::take("block", seat, "eve")]);
        ensure!(sale.is_err(), "seat {seat} has been sold");
        Ok(())
    }
}

/// A bare majority has the sale, and all of it but `C0` goes back, which is half of the disks. All are left switched off.
fn restore_half(size: usize, and_the_stores: bool) -> Result<(Script, TxnId)> {
    let mut script = Script::with_groups_of(size, 0);
    let topology = script.setup.topology.clone();
    let (majority, absent) = topology.coordinators().split_at(size / 2 + 1);
    script.sell_seat("0")?;
    script.run_for(ms(500));
    absent.iter().for_each(|&node| script.cluster.crash(node));
    let goes_back =
        |it: &NodeId| majority[1..].contains(it) || and_the_stores && !topology.is_coordinator(*it);
    let backups = Vec::from_iter(topology.groups().iter().map(|group| {
        let nodes = Vec::from_iter(group.members.into_iter().filter(goes_back));
        (group.id, script.back_up_each(&nodes, group.id))
    }));
    let sale = script.sell_seat("1")?;
    script.cut_all_power();
    script.cluster.has_lost_data = true;
    for (group, copies) in backups {
        script.expect_exposure(&topology.group(group).members, group);
        copies.into_iter().for_each(|(node, it)| drop(script.cluster.swap_files(node, group, it)));
    }
    Ok((script, sale))
}

#[test]
fn half_of_the_disks_may_be_old_however_late_the_last_member_is() -> Result<()> {
    for (size, late) in
        [6, 12].into_iter().flat_map(|it| [0, 550, 700, 1_500, 4_000].map(|late| (it, late)))
    {
        let (mut script, sale) = restore_half(size, false)?;
        script.start_all_but(&[C0]);
        let early = script.call(C1, Ask::Resolve(sale), ms(late));
        ensure!(!matches!(early, Some(Response::Decided(_))), "it was told {early:?}");
        script.cluster.start(C0);
        script.run_for(ms(5_000));
        let case = format!("of {size}, {late} ms late");
        script
            .denies_no_sale(sale)
            .and_then(|()| script.sells_no_seat("1"))
            .context(case.clone())?;
        let storage = script.cluster.replica(C0, DECISION).context(LOST_TRACK)?.storage;
        ensure!(storage.set_aside_bytes == 0, "{case}: the last copy of the sale is set aside");
    }
    Ok(())
}

/// Machines boot one after another, so most have been asking for long when the last two come.
#[test]
fn the_wait_for_the_last_member_begins_when_the_last_but_one_answers() -> Result<()> {
    for size in [6, 12] {
        let (mut script, sale) = restore_half(size, true)?;
        script.start_all_but(&[C0, C1]);
        script.run_for(ms(3_000));
        script.cluster.start(C1);
        script.run_for(ms(300));
        script.send(C2, Ask::Resolve(sale), ms(100));
        script.run_for(ms(100));
        script.cluster.start(C0);
        let told = script.call(C2, Ask::Resolve(sale), ms(5_000));
        ensure!(
            !matches!(told, Some(Response::Decided(Outcome::Aborted { .. }))),
            "{size}: {told:?}"
        );
        script.sells_no_seat("1").context(size)?;
    }
    Ok(())
}

// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "seat 1 has been sold")]
fn half_of_the_disks_and_the_stores_may_be_old_while_the_last_member_is_off() {
    let (mut script, _) = restore_half(6, true).unwrap();
    script.start_all_but(&[C0]);
    script.run_for(ms(4_000));
    let again = script.commit_unlogged(C1, vec![ops::take("block", "1", "eve")]);
    assert!(again.is_err(), "seat 1 has been sold twice");
}

/// One of the two is away, and the other is a coordinator or a replica of the shard.
#[test]
fn a_node_that_is_there_and_knows_better_stops_old_disks() -> Result<()> {
    for (size, away) in [(6, 0), (6, 1), (12, 0), (12, 1)] {
        let (mut script, spared, sale) =
            restore_all_but(size, |it| vec![C1, seats_of(it).members[1]])?;
        script.start_all_but(&[spared[away]]);
        script.run_for(ms(5_000));
        script.denies_no_sale(sale).and_then(|()| script.sells_no_seat("1")).context(size)?;
    }
    Ok(())
}

/// It was cut off during the sale, so it has seen just what it would of a power cut that spared it.
#[test]
fn a_coordinator_that_has_run_on_knows_no_better_but_the_last_replica_does() -> Result<()> {
    for size in [6, 12] {
        let mut script = Script::with_groups_of(size, 0);
        let topology = script.setup.topology.clone();
        let (seats, others) =
            (seats_of(&topology), Vec::from_iter(topology.nodes().filter(|&it| it != C1)));
        script.sell_seat("0")?;
        script.run_for(ms(500));
        script.cut(&[C1], &others);
        let backups = Vec::from_iter(topology.groups()[1..].iter().map(|group| {
            let restored =
                group.members.into_iter().filter(|it| ![C1, seats.members[0]].contains(it));
            (group.id, script.back_up_each(&Vec::from_iter(restored), group.id))
        }));
        script.sell_seat("1")?;
        // For the last replica to log that the sale is replicated. The next test has one that has not.
        script.run_for(ms(500));
        script.cluster.has_lost_data = true;
        others.iter().for_each(|&node| script.cluster.cut_power(node));
        for (group, copies) in backups {
            copies
                .into_iter()
                .for_each(|(node, it)| drop(script.cluster.swap_files(node, group, it)));
        }
        script.cluster.network.heal();
        script.start_all_but(&seats.members[..1]);
        script.run_for(ms(5_000));
        script.await_leader(seats.id).context(LOST_TRACK)?;
        topology.groups().iter().for_each(|it| script.expect_exposure(&it.members, it.id));
        script.cluster.start(seats.members[0]);
        script.run_for(ms(5_000));
        script.sells_no_seat("1").context(size)?;
        let storage =
            script.cluster.replica(seats.members[0], seats.id).context(LOST_TRACK)?.storage;
        ensure!(storage.is_forked && storage.set_aside_bytes == 0, "{size}: the sale is given up");
    }
    Ok(())
}

/// The shard's leader has logged the sale, but has heard from no follower since. Every other disk goes back to before it.
// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "seat 1 has been sold")]
fn so_does_one_that_has_the_sale_only_at_the_end_of_its_log() {
    let mut script = Script::with_groups_of(6, 0);
    let topology = script.setup.topology.clone();
    let [leader, followers @ ..] = seats_of(&topology).members.three();
    script.sell_seat("0").unwrap();
    script.run_for(ms(500));
    let others = Vec::from_iter(topology.nodes().filter(|&it| it != leader));
    let backups = Vec::from_iter(others.iter().map(|&it| (it, script.cluster.back_up_disk(it))));
    script.cut(&[leader], &followers);
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")]).unwrap();
    script.run_for(ms(300));
    script.cluster.has_lost_data = true;
    script.cut_all_power();
    backups.into_iter().for_each(|(node, it)| script.cluster.put_disk_back(node, it));
    script.cluster.network.heal();
    script.start_all_but(&[leader]);
    script.run_for(ms(5_000));
    topology.groups().iter().for_each(|it| script.expect_exposure(&it.members, it.id));
    script.cluster.start(leader);
    script.run_for(ms(5_000));
    script.sells_no_seat("1").unwrap();
}

/// It is cut off before the sale too, but only after it has seen the group go beyond the copies.
#[test]
fn a_coordinator_that_has_run_on_and_knows_better_stops_old_disks() -> Result<()> {
    for (size, has_heard_of_the_sale) in [(6, false), (6, true), (12, false), (12, true)] {
        let mut script = Script::with_groups_of(size, 0);
        let topology = script.setup.topology.clone();
        let (seats, others) =
            (seats_of(&topology), Vec::from_iter(topology.nodes().filter(|&it| it != C1)));
        script.sell_seat("0")?;
        script.run_for(ms(500));
        let backups = Vec::from_iter(topology.groups().iter().map(|group| {
            let restored =
                group.members.into_iter().filter(|it| ![C1, seats.members[0]].contains(it));
            (group.id, script.back_up_each(&Vec::from_iter(restored), group.id))
        }));
        if !has_heard_of_the_sale {
            script.sell_seat("2")?;
            script.cut(&[C1], &others);
        }
        let sale = script.sell_seat("1")?;
        script.cluster.has_lost_data = true;
        others.iter().for_each(|&node| script.cluster.cut_power(node));
        for (group, copies) in backups {
            copies
                .into_iter()
                .for_each(|(node, it)| drop(script.cluster.swap_files(node, group, it)));
        }
        script.cluster.network.heal();
        script.start_all_but(&seats.members[..1]);
        script.run_for(ms(5_000));
        let case = format!("of {size}, having heard of the sale: {has_heard_of_the_sale}");
        script.denies_no_sale(sale).and_then(|()| script.sells_no_seat("1")).context(case)?;
    }
    Ok(())
}

/// Until then nothing tells this from a power cut that has killed it.
#[test]
fn the_only_node_that_knows_better_stops_its_group_when_it_returns() -> Result<()> {
    for (size, is_a_shards, sells) in [6, 12]
        .into_iter()
        .flat_map(|it| [(it, true, true), (it, true, false), (it, false, true), (it, false, false)])
    {
        let case = format!("of {size}, a shard's: {is_a_shards}, after a sale: {sells}");
        let (mut script, spared, _) = restore_all_but(size, |it| {
            vec![if is_a_shards { seats_of(it).members[1] } else { C1 }]
        })?;
        let (node, topology) = (spared[0], script.setup.topology.clone());
        let group = if is_a_shards { seats_of(&topology) } else { topology.group(DECISION) };
        script.start_all_but(&spared);
        script.run_for(ms(4_000));
        script.await_leader(group.id).context(LOST_TRACK)?;
        if sells {
            script.sell_seat("2")?;
        }
        topology.groups().iter().for_each(|it| script.expect_exposure(&it.members, it.id));
        script.cluster.start(node);
        script.run_for(ms(5_000));
        ensure!(script.cluster.leader(group.id).is_none(), "{case}: it serves");
        script.sells_no_seat("3").context(case.clone())?;
        let storage = script.cluster.replica(node, group.id).context(LOST_TRACK)?.storage;
        ensure!(storage.is_forked, "{case}: `status` would not say that it has two histories");
        ensure!(storage.set_aside_bytes == 0, "{case}: it has given up its files");
    }
    Ok(())
}

/// The files of the history that is not chosen are kept.
#[test]
fn an_operator_can_then_choose_either_history_of_the_shard() -> Result<()> {
    for chosen in [0, 1] {
        let (mut script, spared, _) = restore_all_but(6, |it| vec![seats_of(it).members[1]])?;
        let seats = seats_of(&script.setup.topology).clone();
        script.start_all_but(&spared);
        script.sell_seat("2")?;
        script.expect_exposure(&seats.members, seats.id);
        script.cluster.start(spared[0]);
        script.run_for(ms(2_000));
        for _ in 0..3 {
            if script.cluster.leader(seats.id).is_none() {
                script.cluster.admin(seats.members[chosen], Admin::Vouch(seats.id));
            }
            script.run_for(ms(5_000));
        }
        if chosen == 1 {
            // That history has a tally which the decision group lacks.
            script.sells_no_seat("4")?;
            script.vouch_once_halted(DECISION)?;
            script.run_for(ms(2_000));
        }
        script.commit_unlogged(C0, vec![ops::take("block", "3", "ann")]).context(chosen)?;
        script.finds_sold(&["0", ["2", "1"][chosen], "3"])?;
        let other =
            script.cluster.replica(seats.members[1 - chosen], seats.id).context(LOST_TRACK)?;
        ensure!(other.storage.set_aside_bytes > 0 && !other.storage.losses.is_empty(), "{other:?}");
    }
    Ok(())
}

/// Its last entry was overruled by an ordinary founder, whose feeds had that sale.
#[test]
fn a_replica_that_was_overruled_before_the_power_cut_stops_nothing() -> Result<()> {
    let mut script = Script::with_groups_of(6, 0);
    let seats = seats_of(&script.setup.topology).clone();
    let [away, emptied, behind] = seats.members.three();
    script.sell_seat("0")?;
    script.run_for(ms(500));
    script.cut(&[behind], &[away, emptied]);
    script.hold(move |(from, _), message| from == away && message.contains("Surveyed {"));
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(600));
    [away, emptied].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.lose_held();
    script.empty_the_disk_of(emptied);
    script.cluster.network.heal();
    script.cluster.start(emptied);
    script.run_for(ms(4_000));
    script.sell_seat("2")?;
    script.cut_all_power();
    script.start_all_but(&[away]);
    script.sell_seat("3")?;
    script.expect_exposure(&[away], seats.id);
    script.cluster.start(away);
    script.run_for(ms(3_000));
    script.sell_seat("4").context("after the replica has returned")?;
    script.finds_sold(&["0", "1", "2", "3", "4"])
}
