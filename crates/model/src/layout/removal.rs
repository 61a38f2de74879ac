//! Which nodes a removal is about. They delete their data, so a name that could mean others is refused.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Layout, NodeRecord, Pool};
use crate::{Invalid, Topology};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldHost {
    /// Or else the name of a single node, or the names of several with commas.
    pub host: String,
    /// Those of its nodes that have not been removed yet are to stay after all.
    #[serde(default)]
    pub cancel: bool,
}

impl OldHost {
    /// It means the same to every process, whichever addresses its cluster file has. No host's name has a comma.
    pub fn of_nodes(nodes: &[&NodeRecord], cancel: bool) -> Self {
        Self { host: nodes.iter().flat_map(|it| [&*it.name, ","]).collect(), cancel }
    }

    /// With those that have been removed. There is at least one.
    pub fn nodes<'a>(&self, layout: &'a Layout) -> Result<Vec<&'a NodeRecord>, Invalid> {
        let on_it = Vec::from_iter(layout.nodes.iter().filter(|it| it.entry().host() == self.host));
        if !on_it.is_empty() {
            return Ok(on_it);
        }
        let names = BTreeSet::from_iter(self.host.split_terminator(','));
        let named = Vec::from_iter(layout.nodes.iter().filter(|it| names.contains(&*it.name)));
        if named.len() < names.len().max(1) {
            return Err(Invalid::new("host", "the cluster has no host and no node of that name"));
        }
        Ok(named)
    }

    /// Fails if a node is on this host by a cluster file and not by its own word, or the other way round.
    pub fn check_place(&self, node: &str, listed: &str, told: &str) -> Result<(), Invalid> {
        if (listed == self.host) == (told == self.host) || self.cancel {
            return Ok(());
        }
        let problem = format!(
            "{node} is at {listed} by one cluster file, and at {told} by another. Use the latest file, or name \
             the nodes that are to go, with commas"
        );
        Err(Invalid::new("host", problem))
    }

    pub(super) fn remove_from(
        &self,
        layout: &mut Layout,
        topology: &Topology,
    ) -> Result<(), Invalid> {
        for id in topology.nodes() {
            let node = topology.node(id);
            self.check_place(&node.name, node.host(), topology.machine_of(id))?;
        }
        for node in self.nodes(topology.layout())?.into_iter().filter(|it| it.pool != Pool::Removed)
        {
            layout.node_mut(node.id).is_leaving = !self.cancel;
        }
        Ok(())
    }
}
