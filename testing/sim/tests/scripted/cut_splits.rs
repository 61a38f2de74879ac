//! During a split or a merge, a power cut kills a machine or its disk.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Op, layout::Stage};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const PARENT: GroupId = GroupId(2);
const HEIRS: [GroupId; 2] = [GroupId(3), GroupId(4)];

/// Enough blocks that each heir has some.
fn sale(seat: &str, buyer: &str) -> Vec<Op> {
    (0..8).map(|it| ops::take(&format!("block-{it}"), seat, buyer)).collect()
}

impl Script {
    fn wide_and_ready_to_split(size: usize, spares: usize) -> Result<Self> {
        let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
        let mut setup = Setup::steady(shape).with_room_to_grow(spares);
        setup.tuning.replace_after = ms(4_000);
        let mut script = Self::with(setup);
        script.commit(C0, sale("first", "ann"))?;
        script.run_for(ms(2_000));
        Ok(script)
    }

    /// Returns the group's node on that machine.
    fn cut_power_and_lose_a_machine_of(&mut self, group: GroupId, is_emptied: bool) -> NodeId {
        let node = self.cluster.topology.group(group).members[0];
        self.cut_all_power();
        if is_emptied {
            self.cluster.swap_files(node, group, Default::default());
        }
        self.start_all_but(&[C2, node][..if is_emptied { 0 } else { 2 }]);
        node
    }

    fn ends_the_change_of(&mut self, parent: GroupId) -> Result<()> {
        self.commit(C0, sale("meanwhile", "bob"))?;
        self.until(self.now() + ms(25_000), "the parents are retired", |script| {
            script.cluster.topology.group(parent).is_retired
        })?;
        self.commit(C0, sale("last", "cy"))?;
        self.finish()
    }
}

#[test]
fn a_split_ends_whichever_shard_loses_a_machine_at_whichever_stage() -> Result<()> {
    let stages: [fn(Stage) -> bool; 3] =
        [|it| it == Stage::Copying, |it| matches!(it, Stage::Sealing(_)), Stage::is_committed];
    let cut = |size, is_the_stage, group, is_emptied| {
        let mut script = Script::wide_and_ready_to_split(size, 8)?;
        script.ask_to_replace(&[PARENT], false);
        script.await_stage("the stage has begun", is_the_stage)?;
        let needs_new_heirs = group != PARENT && script.stage() == Some(Stage::Copying);
        script.cut_power_and_lose_a_machine_of(group, is_emptied);
        script.ends_the_change_of(PARENT)?;
        if needs_new_heirs {
            probes::demand("a succession begins again with new heirs")
        } else {
            Ok(())
        }
    };
    for (number, is_the_stage) in stages.into_iter().enumerate() {
        for group in [PARENT, HEIRS[0]] {
            for (size, is_emptied) in [(6, false), (6, true), (12, false)] {
                cut(size, is_the_stage, group, is_emptied).with_context(|| {
                    format!("of {size}, stage {number}, group {group}, emptied: {is_emptied}")
                })?;
            }
        }
    }
    Ok(())
}

/// The heirs have the seal when the power fails, and the catalog's new leader hears that before the parent is refounded.
#[test]
fn a_parent_that_needs_a_founder_is_not_handed_over() -> Result<()> {
    let mut script = Script::wide_and_ready_to_split(6, 8)?;
    script.hold(|_, it| it.contains("Report(Sealed("));
    script.ask_to_replace(&[PARENT], false);
    script.until(script.now() + ms(15_000), "it is sealed", |it| !it.cluster.held.is_empty())?;
    script.run_for(ms(100));
    let [dead, rebooted, _] = script.cluster.topology.group(PARENT).members.three();
    script.cluster.cut_power(dead);
    script.power_cycle(rebooted);
    script.lose_held();
    script.hold(|_, it| it.is_recollection());
    script.cluster.crash(C0);
    script.cluster.start(C0);
    script.run_for(ms(900));
    script.release();
    script.ends_the_change_of(PARENT)
}

#[test]
fn so_does_a_merge() -> Result<()> {
    let mut script = Script::wide_and_ready_to_split(12, 8)?;
    script.replace(&[PARENT])?;
    script.run_for(ms(2_000));
    script.ask_to_replace(&HEIRS, false);
    script.await_stage("it is copying", |it| it == Stage::Copying)?;
    script.cut_power_and_lose_a_machine_of(GroupId(5), false);
    script.ends_the_change_of(HEIRS[0])?;
    probes::demand("a succession begins again with new heirs")
}

/// In the first case the machine is back in time. In the second no spare could take its place.
#[test]
fn the_heirs_keep_their_copies_if_new_ones_are_needless_or_impossible() -> Result<()> {
    for (spares, away_ms) in [(8, 3_000), (6, 15_000)] {
        let mut script = Script::wide_and_ready_to_split(6, spares)?;
        script.ask_to_replace(&[PARENT], false);
        script.await_stage("it is copying", |it| it == Stage::Copying)?;
        let node = script.cut_power_and_lose_a_machine_of(HEIRS[0], false);
        script.run_for(ms(away_ms));
        script.cluster.start(node);
        script.ends_the_change_of(PARENT)?;
        ensure!(!script.cluster.topology.group(HEIRS[0]).is_retired, "it has begun again");
    }
    Ok(())
}

/// Each shard still has two replicas of three. The test above ends this split, by starting the machine.
// Known issue: change-waits-for-a-dead-machine
#[test]
#[should_panic(expected = "it is still not so that the parents are retired")]
fn a_split_ends_though_no_spare_is_left_for_new_heirs() {
    let mut script = Script::wide_and_ready_to_split(6, 6).unwrap();
    script.ask_to_replace(&[PARENT], false);
    script.await_stage("it is copying", |it| it == Stage::Copying).unwrap();
    script.cut_power_and_lose_a_machine_of(HEIRS[0], false);
    script.ends_the_change_of(PARENT).unwrap();
}

// Known issue: change-waits-for-a-dead-machine
#[test]
#[should_panic(expected = "the growth keeps the shard from being split")]
fn a_shard_is_split_though_a_coordinator_dies_as_a_growth_begins() {
    let splits = |grows: bool| {
        let mut script = Script::wide_and_ready_to_split(3, 6).unwrap();
        script.cluster.crash(C1);
        if grows {
            script.begin_to_grow(2).unwrap();
        }
        script.run_for(ms(30_000));
        script.replace(&[PARENT]).is_ok()
    };
    assert!(splits(false), "{LOST_TRACK}");
    assert!(splits(true), "the growth keeps the shard from being split");
}
