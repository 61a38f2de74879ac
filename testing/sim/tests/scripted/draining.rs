//! A node that has been drained leads nothing until it restarts.

use anyhow::{Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_protocol::Admin;
use ledgerline_sim::{Setup, Shape, ms};

use crate::Script;

fn leaders_after_a_split(drained: &[NodeId]) -> Result<Vec<NodeId>> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(9));
    let shards = |script: &Script| script.cluster.topology.stores()[0].shards.clone();
    drained.iter().for_each(|&node| drop(script.cluster.admin(node, Admin::Drain)));
    script.replace(&shards(&script))?;
    script.run_for(ms(3_000));
    shards(&script).into_iter().map(|heir| script.await_leader(heir)).collect()
}

#[test]
fn a_drained_spare_does_not_lead_the_shard_that_it_is_given() -> Result<()> {
    let usual = leaders_after_a_split(&[])?;
    let leaders = leaders_after_a_split(&usual)?;
    ensure!(leaders.iter().all(|it| !usual.contains(it)), "{leaders:?} lead");
    Ok(())
}
