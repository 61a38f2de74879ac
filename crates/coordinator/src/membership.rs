//! Which replicas the node holds, as the layout changes.

use std::sync::Arc;

use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::{EncodedLayout, Moment};
use ledgerline_replica::{Done, Replica};
use ledgerline_storage::Job;

use crate::{Coordinator, Shared, catalog::Catalog, decision::DecisionReplica};

impl Coordinator {
    /// It wakes them, and takes back those that are lent, so it is not for every turn.
    pub fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        let catalog = self.catalog.iter_mut().map(|catalog| &mut catalog.replica);
        catalog.chain(self.decision_replicas.all().map(|it| &mut it.replica))
    }

    /// All but the sound followers that are lent, for a caller that gives no follower anything to do.
    pub fn replicas_here(&mut self) -> impl Iterator<Item = &mut Replica> {
        let catalog = self.catalog.iter_mut().map(|catalog| &mut catalog.replica);
        catalog.chain(self.decision_replicas.here_mut().map(|it| &mut it.replica))
    }

    pub fn replica(&mut self, group: GroupId) -> Option<&mut Replica> {
        match group {
            Topology::CATALOG => self.catalog.as_mut().map(|it| &mut it.replica),
            _ => self.decision_replicas.find(group).map(|it| &mut it.replica),
        }
    }

    /// That of the lowest group, unless it is lent.
    pub fn first_replica(&self) -> Option<&Replica> {
        let first = self.decision_replicas.groups().next();
        let first =
            self.decision_replicas.here().next().filter(|it| Some(it.replica.group()) == first);
        self.catalog.as_ref().map(|it| &it.replica).or(first.map(|it| &it.replica))
    }

    /// Whether another thread may still be working on the replica. One that it has finished with is taken back.
    pub fn is_lent(&mut self, group: GroupId) -> bool {
        self.decision_replicas.is_lent(group)
    }

    /// Whether the replica has yet to be taken back.
    pub fn is_away(&self, group: GroupId) -> bool {
        self.decision_replicas.is_away(group)
    }

    /// Ends a turn. `flush` takes the output of a replica that has had one, and says when it needs the next.
    /// Returns when any does.
    pub fn flush(
        &mut self,
        mut flush: impl FnMut(&mut Replica) -> Moment,
        loans: &mut Vec<(GroupId, Job<Done>)>,
    ) -> Option<Moment> {
        let catalog = self.catalog.as_mut().map(|it| flush(&mut it.replica));
        let others = self.decision_replicas.flush(self.shared.tuning.turn_work, flush, loans);
        catalog.into_iter().chain(others).min()
    }

    pub fn add_replica(&mut self, replica: Replica) {
        let topology = &self.shared.topology;
        if replica.group() == Topology::CATALOG {
            self.catalog = Some(Catalog::new(replica, topology));
        } else {
            self.decision_replicas.add(DecisionReplica::new(replica, topology));
        }
    }

    /// To its callers that is as if it had crashed.
    pub fn drop_replica(&mut self, group: GroupId) {
        self.catalog.take_if(|_| group == Topology::CATALOG);
        self.decision_replicas.remove(group);
    }

    /// The later topology [extends](Topology::extends) the earlier one.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        let Shared { topology: earlier, waves, directory, dates, .. } = &mut self.shared;
        let has_moved = |&node: &NodeId| earlier.shard_of(node) != topology.shard_of(node);
        earlier.nodes().filter(has_moved).for_each(|node| waves.forget(node));
        directory.forget_former_holders(earlier, &topology);
        dates.set_topology(&topology);
        self.decision_replicas.all().for_each(|it| it.handle_topology(&topology));
        let owners = self.shared.topology.stores().iter().flat_map(|store| &store.shards);
        let replaced = owners.filter(|&&shard| topology.lineage().is_replaced(shard));
        replaced.for_each(|&shard| self.gateway.handle_new_leader(shard));
        self.gateway.set_topology(topology, &mut self.shared);
    }

    /// The latest that this node's replica of the catalog has applied.
    pub fn logged_layout(&self) -> Option<&EncodedLayout> {
        self.catalog.as_ref().map(Catalog::layout)
    }
}
