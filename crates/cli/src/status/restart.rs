//! `ledgerline status --before-restart`: whether the cluster can do without some nodes just now.

use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_model::{NodeId, Topology, overview::Health};

use crate::survey::{Survey, survey};

/// The exit code if it cannot.
pub const NOT_SAFE: u8 = 5;
/// A replica that keeps up has applied by then what its leader had.
const CATCH_UP: Duration = Duration::from_secs(1);

/// Each name is that of a node, or of a host with all of its nodes.
pub fn nodes_named(topology: &Topology, names: &[String]) -> Result<Vec<NodeId>> {
    let mut nodes = Vec::new();
    for name in names {
        let is_meant = |&node: &NodeId| {
            let entry = topology.node(node);
            entry.name == *name || entry.host() == name
        };
        let before = nodes.len();
        nodes.extend(topology.nodes().filter(is_meant));
        ensure!(nodes.len() > before, "the cluster file has no node or host `{name}`");
    }
    Ok(nodes)
}

/// A leader of release 0.4 does not name its laggards, and an upgrade from that is a round of restarts. So the
/// members that are behind such a leader get a second look.
pub async fn watch_for_laggards(first: &mut Survey) {
    let topology = first.client.topology();
    let (health, mut behind) = (Health::new(topology, first.nodes.iter().flatten()), Vec::new());
    for group in topology.groups() {
        let Some((leader, led)) = health.leader(group).filter(|it| it.0.laggards.is_none()) else {
            continue;
        };
        let lacks = |&it: &NodeId| {
            health.replica(group, it).is_some_and(|it| it.applied_index < led.applied_index)
        };
        let members = group.members.into_iter().filter(lacks);
        behind.extend(members.map(|member| (leader.node, group, member, led.applied_index)));
    }
    if behind.is_empty() {
        return;
    }
    tokio::time::sleep(CATCH_UP).await;
    let second = survey(&first.client).await;
    let health = Health::new(topology, second.iter().flatten());
    for (leader, group, member, due) in behind {
        if health.replica(group, member).is_none_or(|it| it.applied_index < due) {
            let status = first.nodes.iter_mut().flatten().find(|it| it.node == leader);
            status.expect("it answered").laggards.get_or_insert_default().push((group.id, member));
        }
    }
}
