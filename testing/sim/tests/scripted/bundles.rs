//! A busy group of five, whose leader writes to one follower only once a tick.

use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_model::{GroupId, NodeId};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};
use ledgerline_storage::Lane;

use crate::Script;

const DECISION: GroupId = GroupId(1);

/// The script, and the group's members. The first leads.
fn group_of_five() -> (Script, Vec<NodeId>) {
    let shape = Shape { coordinators: 5, replicas: 5, ..Shape::default() };
    let script = Script::with(Setup::steady(shape));
    let members = script.setup.topology.group(DECISION).members.to_vec();
    (script, members)
}

/// One sale after another for a second. Returns the longest wait.
fn sell(script: &mut Script, via: NodeId) -> Result<Duration> {
    let (end, mut longest) = (script.now() + ms(1_000), Duration::ZERO);
    while script.now() < end {
        let began = script.now();
        script.commit_unlogged(via, vec![ops::put("block", &format!("{began:?}"), "ann")])?;
        longest = longest.max(script.now() - began);
    }
    Ok(longest)
}

#[test]
fn the_slowest_follower_syncs_once_a_tick() -> Result<()> {
    for slow in 2..5 {
        let (mut script, members) = group_of_five();
        script.cluster.host(members[slow]).disk_delay = ms(1);
        sell(&mut script, members[0])?;
        let statuses = members.iter().filter_map(|&it| script.cluster.replica(it, DECISION));
        let syncs = Vec::from_iter(statuses.map(|it| it.storage.log_syncs.count()));
        let spared = Vec::from_iter((0..5).filter(|&it| 2 * syncs[it] < syncs[0]));
        ensure!(spared == [slow], "member {slow} is slow, and the syncs are {syncs:?}");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn no_sale_waits_for_a_bundle_when_any_one_followers_disk_stalls() -> Result<()> {
    for stalled in 1..5 {
        let (mut script, members) = group_of_five();
        let before = sell(&mut script, members[0])?;
        script.cluster.stall(members[stalled], &[Lane::Log]);
        let after = sell(&mut script, members[0])?;
        ensure!(after < ms(8), "without member {stalled}, {before:?} became {after:?}");
        script.cluster.stall(members[stalled], &[]);
        script.finish()?;
    }
    Ok(())
}
