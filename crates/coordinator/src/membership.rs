//! Which replicas the node holds, as the layout changes.

use std::sync::Arc;

use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::EncodedLayout;
use ledgerline_replica::Replica;

use crate::{Coordinator, Shared, catalog::Catalog, decision::DecisionReplica};

impl Coordinator {
    pub fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        let catalog = self.catalog.iter_mut().map(|catalog| &mut catalog.replica);
        catalog.chain(
            self.decision_replicas.iter_mut().map(|decision_replica| &mut decision_replica.replica),
        )
    }

    pub fn add_replica(&mut self, replica: Replica) {
        let topology = &self.shared.topology;
        if replica.group() == Topology::CATALOG {
            self.catalog = Some(Catalog::new(replica, topology));
        } else {
            self.decision_replicas.push(DecisionReplica::new(replica, topology));
            self.decision_replicas.sort_by_key(|it| it.replica.group());
        }
    }

    /// To its callers that is as if it had crashed.
    pub fn drop_replica(&mut self, group: GroupId) {
        self.catalog.take_if(|_| group == Topology::CATALOG);
        self.decision_replicas.retain(|it| it.replica.group() != group);
    }

    /// The later topology [extends](Topology::extends) the earlier one.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        let Shared { topology: earlier, waves, directory, dates, .. } = &mut self.shared;
        let has_moved = |&node: &NodeId| earlier.shard_of(node) != topology.shard_of(node);
        earlier.nodes().filter(has_moved).for_each(|node| waves.forget(node));
        directory.forget_former_holders(earlier, &topology);
        dates.set_topology(&topology);
        self.decision_replicas.iter_mut().for_each(|it| it.handle_topology(&topology));
        let owners = self.shared.topology.stores().iter().flat_map(|store| &store.shards);
        let replaced = owners.filter(|&&shard| topology.lineage().is_replaced(shard));
        replaced.for_each(|&shard| self.gateway.handle_new_leader(shard));
        self.shared.topology = topology;
    }

    /// The latest that this node's replica of the catalog has applied.
    pub fn logged_layout(&self) -> Option<&EncodedLayout> {
        self.catalog.as_ref().map(Catalog::layout)
    }
}
