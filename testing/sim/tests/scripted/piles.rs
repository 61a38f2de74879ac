//! Leaders that must leave their machines do not pile up on a few others.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId};
use ledgerline_sim::{Setup, Shape, ms, probes};

use crate::{SEATS, Script};

impl Script {
    /// Each coordinator leads one group, but for the second, which leads none.
    fn with_ten_groups() -> Self {
        let shape =
            Shape { coordinators: 12, replicas: 12, decision_groups: 10, ..Shape::default() };
        let mut script = Self::with(Setup::steady(Shape { shards: [1, 0, 0], ..shape }));
        script.run_for(ms(3_000));
        script
    }

    fn rob(&mut self, nodes: impl IntoIterator<Item = u16>, percent: u16) {
        nodes
            .into_iter()
            .for_each(|it| self.cluster.host(NodeId(it)).clocks.stolen_percent = percent);
    }

    /// The most decision groups that one node leads.
    fn highest_pile(&mut self) -> Result<usize> {
        let mut leaders = Vec::new();
        for group in 1..=10 {
            leaders.push(self.cluster.leader(GroupId(group)).context("a group has no leader")?);
        }
        leaders.sort_unstable();
        Ok(leaders.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or_default())
    }
}

#[test]
fn groups_that_leave_robbed_machines_one_by_one_go_to_different_ones() -> Result<()> {
    let mut script = Script::with_ten_groups();
    // The first hears from everybody soonest.
    (1..12).for_each(|it| script.cluster.network.move_away(NodeId(it), ms(1 + u64::from(it) / 4)));
    for node in 7..12 {
        script.rob([node], 100);
        script.run_for(ms(1_500));
        let pile = script.highest_pile()?;
        ensure!(pile <= 2, "with the machines up to {node} robbed, one leads {pile} groups");
    }
    script.finish()
}

#[test]
fn a_pile_is_shared_out_as_soon_as_other_machines_are_well_though_they_still_rest() -> Result<()> {
    let mut script = Script::with_ten_groups();
    script.rob(2..12, 300);
    script.run_for(ms(4_000));
    let pile = script.highest_pile()?;
    ensure!(pile == 5, "of ten groups that have two machines to go to, {pile} are on one");
    script.rob(2..12, 0);
    script.run_for(ms(16_000));
    let pile = script.highest_pile()?;
    ensure!(pile <= 2, "one machine still leads {pile} groups");
    probes::demand("a stand-in passes its group to a follower that has less to do")?;
    script.finish()
}

#[test]
fn a_busy_shard_goes_to_the_machine_that_has_a_core_to_spare() -> Result<()> {
    for roomy in [1, 2] {
        let mut script = Script::new();
        let seats = script.group_of(SEATS[0]);
        for (at, node) in SEATS.into_iter().enumerate() {
            script.cluster.host(node).clocks.idle_percent = Some(if at == roomy { 150 } else { 5 });
        }
        script.rob([SEATS[0].0], 100);
        for _ in 0..300 {
            script.cluster.host(SEATS[0]).clocks.worked += ms(6);
            script.run_for(ms(10));
        }
        ensure!(script.cluster.leader(seats) == Some(SEATS[roomy]), "it went to a full machine");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_busy_stand_in_leaves_a_machine_that_fills_up_only_for_one_that_has_room() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.rob([SEATS[0].0], 100);
    script.run_for(ms(3_000));
    let stand_in = script.await_leader(seats)?;
    let other = if stand_in == SEATS[1] { SEATS[2] } else { SEATS[1] };
    for (idle_percent, leader) in [(30, stand_in), (150, other)] {
        script.cluster.host(stand_in).clocks.idle_percent = Some(5);
        script.cluster.host(other).clocks.idle_percent = Some(idle_percent);
        for _ in 0..1_800 {
            script.cluster.host(stand_in).clocks.worked += ms(6);
            script.run_for(ms(10));
        }
        ensure!(
            script.cluster.leader(seats) == Some(leader),
            "with {idle_percent}% of a core idle"
        );
    }
    script.finish()
}
