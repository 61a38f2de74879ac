//! Entries that a replica has logged and not applied, about which others ask.

use anyhow::{Result, ensure};
use ledgerline_model::{GroupId, Json, NodeId, doc};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, LOST_TRACK, Script};

/// After a coordinator's restart, each of the 132 replicas of decision groups asks the shard until it has a leader.
#[test]
fn a_shard_that_restarts_with_a_large_entry_is_not_kept_from_electing_by_roll_calls() -> Result<()>
{
    let shape = Shape { coordinators: 12, replicas: 12, decision_groups: 11, ..Shape::default() };
    let mut setup = Setup::steady(shape);
    setup.pace.slowdown = 16;
    let mut script = Script::with(setup);
    let topology = script.setup.topology.clone();
    let orders = topology.group(topology.stores()[2].shards[0]);
    let (group, nodes) = (orders.id, orders.members.to_vec());
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;

    script.hold(move |_, it| it.is_within(group) && it.contains("MsgAppendResponse"));
    let order = |number: usize| {
        let order = doc::Change::Put(Json(format!(r#""{}""#, "x".repeat(60 << 10))));
        ops::doc("ann", &number.to_string(), order, None)
    };
    let call = script.begin(C0, (0..8).map(order).collect());
    script.until(script.now() + ms(2_000), "it is decided", |it| it.response(call).is_some())?;
    script.run_for(ms(100));
    let restarted = [&nodes[..], &[NodeId(11)]].concat();
    restarted.iter().for_each(|&node| script.cluster.crash(node));
    script.lose_held();
    script.cluster.start(NodeId(11));
    script.run_for(ms(1_000));
    ensure!(script.cluster.leader(GroupId(1)).is_some(), "{LOST_TRACK}");

    nodes.iter().for_each(|&node| script.cluster.start(node));
    script.until(script.now() + ms(2_000), "it serves", |it| it.cluster.leader(group).is_some())?;
    script.commit(C0, vec![order(8)])?;
    script.finish()
}
