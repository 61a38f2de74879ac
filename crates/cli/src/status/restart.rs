//! `ledgerline status --before-restart`: whether the cluster can do without some nodes just now.

use anyhow::{Result, ensure};
use ledgerline_model::{NodeId, Topology, overview::Health};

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

pub fn obstacles(view: &View, nodes: &[NodeId]) -> Vec<String> {
    let answers = view.status.nodes.iter().flat_map(|node| &node.status);
    Health::new(view.topology, answers).obstacles_to_restarting(nodes).collect()
}
