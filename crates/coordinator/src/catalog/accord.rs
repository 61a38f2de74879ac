//! Whether enough nodes say a thing for the catalog to act on it, where a lie would harm the other stores.

use std::collections::BTreeSet;

use ledgerline_model::{NodeId, Topology, layout::Pool};

/// Those who have said it.
#[derive(Default)]
pub struct Accord(BTreeSet<NodeId>);

impl Accord {
    pub fn note(&mut self, from: NodeId) {
        self.0.insert(from);
    }

    /// It takes a coordinator, or nodes of two stores. Where there is only one store, two of its nodes will do.
    pub fn is_reached(&self, topology: &Topology) -> bool {
        let nodes = self.0.iter().copied().filter(|&it| topology.has_node(it));
        let store = |it| if let Pool::Store(it) = topology.pool_of(it) { Some(it) } else { None };
        let stores = Vec::from_iter(nodes.clone().filter_map(store));
        let are_apart = topology.stores().len() == 1 || stores.iter().any(|it| *it != stores[0]);
        stores.len() >= 2 && are_apart || nodes.clone().any(|it| topology.is_coordinator(it))
    }
}
