//! `ledgerline status --before-restart`: whether the cluster can do without some nodes just now.

use anyhow::{Result, ensure};
use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{NodeId, Topology};

use super::View;

/// The exit code if it cannot.
pub const NOT_SAFE: u8 = 5;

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

/// Why those nodes must not be stopped now. A sound majority of the others keeps a group serving, and
/// is also what a replica needs in order to rejoin after a reboot. Groups that are elsewhere count too,
/// since a shard that changes leader needs every group of coordinators.
pub fn obstacles(view: &View, nodes: &[NodeId]) -> Vec<String> {
    let is_fit = |it: &ReplicaStatus| it.standing == Standing::Sound && !it.storage.disk_short;
    let obstacles = view.groups().filter_map(|(group, status)| {
        let is_needed = view.topology.coordinator_groups().iter().any(|it| it.id == group.id)
            || group.members.iter().any(|member| nodes.contains(member));
        let others = group.members.into_iter().filter(|member| !nodes.contains(member));
        let fit = others.filter(|&node| view.replica(group, node).is_some_and(is_fit)).count();
        let (name, majority) = (&group.name, group.members.majority());
        if !is_needed {
            None
        } else if fit < majority {
            Some(format!(
                "{name} would be left with {fit} of the {majority} sound replicas that it needs"
            ))
        } else {
            status.leader.is_none().then(|| format!("{name} has no leader"))
        }
    });
    obstacles.collect()
}
