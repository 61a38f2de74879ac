//! The hosts that belong to one store, whose team the other stores may not trust.
//!
//! Such a host has no coordinator, and the cluster file has put that store on it, and beside no other anywhere. What its spares have been
//! given since does not count, or the first of them to be used would claim a host that was added for all.
//!
//! `init` may put a store apart by chance, so it notes in the file that the hosts are shared.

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
        let file = topology.file();
        if file.shared_hosts.as_ref().is_some_and(|it| it == "all" || *it == file.placement()) {
            return Self { topology, stores: BTreeMap::new() };
        }
        let coordinators = topology.coordinators().iter();
        let mut stores =
            BTreeMap::from_iter(coordinators.map(|&it| (topology.node(it).host(), None)));
        let (mut first_stores, mut mixed) = (BTreeMap::new(), BTreeSet::new());
        for (store, entry) in file.stores.iter().enumerate() {
            let names = BTreeSet::from_iter(entry.shards.iter().flatten());
            for node in file.nodes.iter().filter(|it| names.contains(&it.name)) {
                let first = *first_stores.entry(node.host()).or_insert(store);
                if first != store {
                    mixed.extend([first, store]);
                }
            }
        }
        for (host, store) in first_stores.into_iter().filter(|it| !mixed.contains(&it.1)) {
            stores.entry(host).or_insert(Some(store));
        }
        Self { topology, stores }
    }

    /// Whether the node is in no store's pool, and on a host that this store may use. `None` is a new store.
    pub fn is_spare_for(&self, node: NodeId, store: Option<usize>) -> bool {
        let owner = self.stores.get(self.topology.node(node).host()).copied().flatten();
        self.topology.pool_of(node) == Pool::Spare && (owner.is_none() || owner == store)
    }
}
