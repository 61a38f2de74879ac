//! Groups that have all twelve coordinators: any seven are enough, and five disks may be bad.

use std::{cell::Cell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Dice, Setup, Shape, ms};

use crate::{LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);

fn coordinators() -> Vec<NodeId> {
    (0..12).map(NodeId).collect()
}

impl Script {
    pub fn of_twelve(decision_groups: usize) -> Self {
        let shape = Shape { coordinators: 12, replicas: 12, decision_groups, ..Shape::default() };
        Self::with(Setup::steady(shape))
    }

    fn sell_via(&mut self, via: NodeId, seat: &str) -> Result<()> {
        self.commit(via, vec![ops::take("block", seat, "ann")])
    }

    pub fn doubts_its_disk(&mut self, node: NodeId) -> bool {
        let standing = self.cluster.replica(node, DECISION).map(|it| it.standing);
        matches!(standing, Some(Standing::Suspect { .. }))
    }
}

/// The first five to go are the leaders and their next in line. The others are drawn.
#[test]
fn any_majority_of_the_coordinators_gives_outcomes() -> Result<()> {
    let (mut nodes, mut dice) = (coordinators(), Dice::new(0));
    for round in 0..6 {
        let mut script = Script::of_twelve(3);
        let (lost, left) = nodes.split_at(5);
        let ask = script.transaction(vec![ops::take("block", "1", "ann")]);
        script.send(lost[0], ask, ms(5_000));
        script.run_for(ms(round));
        match round % 3 {
            0 => lost.iter().for_each(|&node| script.cluster.cut_power(node)),
            1 => lost.iter().for_each(|&node| script.cluster.pause(node)),
            _ => script.cut(lost, left),
        }
        let (began, id) = (script.now(), script.new_id(0));
        script.must_resolve_in_time(id, left).with_context(|| format!("without {lost:?}"))?;
        script.sell_via(left[0], "2").with_context(|| format!("without {lost:?}"))?;
        ensure!(script.now() - began < ms(5_000), "without {lost:?} it was late");
        script.finish()?;
        dice.shuffle(&mut nodes);
    }
    Ok(())
}

#[test]
fn neither_half_commits() -> Result<()> {
    let (mut script, nodes) = (Script::of_twelve(1), coordinators());
    script.cut(&nodes[..6], &nodes[6..]);
    for via in [nodes[2], nodes[11]] {
        let ops = vec![ops::take("block", "1", "ann")];
        ensure!(script.commit_unlogged(via, ops).is_err(), "six have committed");
    }
    script.finish()
}

/// The one that has rebooted may be a copy, whose original runs on with the absent five: see `two_holders`.
#[test]
fn rebooted_members_wait_for_seven_that_have_not() -> Result<()> {
    let (mut script, nodes) = (Script::of_twelve(1), coordinators());
    nodes[..5].iter().for_each(|&node| script.cluster.crash(node));
    script.sell_via(nodes[11], "1")?;
    for (rebooted, seat) in [(&nodes[5..6], "2"), (&nodes[5..7], "3")] {
        rebooted.iter().for_each(|&node| script.cluster.cut_power(node));
        rebooted.iter().for_each(|&node| script.cluster.start(node));
        script.run_for(ms(3_000));
        ensure!(rebooted.iter().all(|&it| script.doubts_its_disk(it)), "they have rejoined");
        script.cluster.start(nodes[rebooted.len() - 1]);
        script.sell_via(nodes[11], seat)?;
    }
    script.finish()
}

/// It takes two old disks to make a second majority beside that original.
#[test]
fn seven_go_on_though_one_has_rebooted_if_only_one_disk_can_be_old() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, ..Shape::default() };
    let (mut script, nodes) =
        (Script::with(Setup::steady(shape).with_old_disks(1)), coordinators());
    nodes[..5].iter().for_each(|&node| script.cluster.crash(node));
    script.sell_via(nodes[11], "1")?;
    script.cluster.cut_power(nodes[5]);
    script.cluster.start(nodes[5]);
    script.sell_via(nodes[11], "2")?;
    script.finish()
}

/// Seven have the sale. Five of them forget it, and are left with the five that never had it.
#[test]
fn a_sale_outlasts_five_old_or_empty_disks() -> Result<()> {
    for is_empty in [false, true] {
        let (mut script, nodes) = (Script::of_twelve(1), coordinators());
        let (forgetters, keepers, absent) = (&nodes[..5], &nodes[5..7], &nodes[7..]);
        let copy = |&node| script.cluster.host(node).drive.state().directory(DECISION).copy();
        let backups = Vec::from_iter(forgetters.iter().map(copy));
        absent.iter().for_each(|&node| script.cluster.crash(node));
        script.sell_via(keepers[0], "1")?;
        keepers.iter().for_each(|&node| script.cluster.crash(node));
        for (&node, backup) in forgetters.iter().zip(backups) {
            script.cluster.cut_power(node);
            let files = if is_empty { Directory::default() } else { backup };
            script.cluster.swap_files(node, DECISION, files);
        }
        forgetters.iter().chain(absent).for_each(|&node| script.cluster.start(node));
        script.run_for(ms(3_000));
        ensure!(forgetters.iter().all(|&it| script.doubts_its_disk(it)), "they have rejoined");
        script.cluster.start(keepers[0]);
        script.sell_via(keepers[0], "2")?;
        script.finish()?;
    }
    Ok(())
}

/// With smaller groups, some decision group could be lost with these five, and the shard would wait for it.
#[test]
fn a_shard_changes_its_leader_with_any_majority_of_the_coordinators() -> Result<()> {
    let (mut nodes, mut dice) = (coordinators(), Dice::new(0));
    for _ in 0..4 {
        let mut script = Script::of_twelve(4);
        let (lost, left) = nodes.split_at(5);
        script.commit_unlogged(left[0], vec![ops::take("block", "1", "ann")])?;
        let leader = script.setup.topology.shards()[0].members[0];
        lost.iter().chain([&leader]).for_each(|&node| script.cluster.crash(node));
        script.sell_via(left[0], "2").with_context(|| format!("without {lost:?}"))?;
        script.finish()?;
        dice.shuffle(&mut nodes);
    }
    Ok(())
}

/// Each answer to a rejoining member renews links, so many a `Hello` is stale when it arrives.
#[test]
fn rejoining_all_at_once_brings_no_flood_of_greetings() -> Result<()> {
    let (mut script, nodes) = (Script::of_twelve(1), coordinators());
    let greetings = Rc::new(Cell::new(0));
    let counter = greetings.clone();
    script.hold(move |_, text| {
        counter.update(|it| it + u32::from(text.contains("message: Hello")));
        false
    });
    script.cluster.network.weather.repeated = 200;
    nodes.iter().for_each(|&node| script.cluster.cut_power(node));
    nodes.iter().for_each(|&node| script.cluster.start(node));
    let deadline = script.now() + ms(5_000);
    while nodes.iter().any(|&it| script.doubts_its_disk(it)) {
        ensure!(script.now() < deadline, "they have not rejoined");
        script.run_for(ms(1));
        ensure!(greetings.get() < 150_000, "there were {} greetings", greetings.get());
    }
    script.cluster.hold = None;
    script.sell_via(nodes[0], "1")?;
    script.finish()
}

/// As four of five do. It takes bad luck, so there are many runs, up to the first that fails.
#[test]
fn eleven_of_twelve_elect_a_leader_though_syncs_take_three_seconds() {
    for seed in 0..40 {
        let shape = Shape { coordinators: 12, replicas: 12, ..Shape::default() };
        let mut script = Script::seeded(Setup::steady(shape), seed);
        let leader = script.await_leader(DECISION).expect(LOST_TRACK);
        coordinators().iter().for_each(|&node| script.cluster.host(node).disk_delay = ms(3_000));
        script.run_for(ms(1_000));
        script.cluster.crash(leader);
        let elected = script.wait(ms(60_000), |sim| sim.cluster.leader(DECISION).context("none"));
        assert!(elected.is_ok(), "with seed {seed}, they have no leader after a minute");
    }
}
