//! The hosts that belong to one store, whose team the other stores may not trust.
//!
//! Such a host has no coordinator, and the cluster file has put only that store on it. What its spares have been
//! given since does not count, or the first of them to be used would claim a host that was added for all.

use std::collections::{BTreeMap, BTreeSet};

use super::Pool;
use crate::{NodeId, Topology};

pub struct Owners<'a> {
    topology: &'a Topology,
    /// By host. `None` if it is shared.
    stores: BTreeMap<&'a str, Option<usize>>,
}

impl<'a> Owners<'a> {
    pub fn of(topology: &'a Topology) -> Self {
        let coordinators = topology.coordinators().iter();
        let mut stores =
            BTreeMap::from_iter(coordinators.map(|&it| (topology.node(it).host(), None)));
        for (store, entry) in topology.file().stores.iter().enumerate() {
            let names = BTreeSet::from_iter(entry.shards.iter().flatten());
            for node in topology.nodes().filter(|&it| names.contains(&topology.node(it).name)) {
                let owner = stores.entry(topology.node(node).host()).or_insert(Some(store));
                owner.take_if(|it| *it != store);
            }
        }
        Self { topology, stores }
    }

    /// Whether the node is in no store's pool, and on a host that this store may use. `None` is a new store.
    pub fn is_spare_for(&self, node: NodeId, store: Option<usize>) -> bool {
        let owner = self.stores.get(self.topology.node(node).host()).copied().flatten();
        self.topology.pool_of(node) == Pool::Spare && (owner.is_none() || owner == store)
    }
}
