//! What an operator can ask of the node, and tell it.

use ledgerline_model::status::{Histogram, ReplicaStatus};
use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::{TxnKey, notes::Notes};
use ledgerline_storage::{Fault, Job, Lane};

use crate::{Coordinator, catalog::Catalog, decision::clearance::Evidence};

impl Coordinator {
    /// Whether it knows where to get timestamps and new ids' outcomes. It need not know every leader:
    /// a group that is down is as much so for every other coordinator.
    pub fn can_route(&self) -> bool {
        let is_known = |group| self.shared.directory.leader_of(group).is_some();
        is_known(Topology::CATALOG)
            && self.shared.topology.decision_groups().iter().any(|group| is_known(group.id))
    }

    pub fn status(&mut self) -> (Vec<ReplicaStatus>, Histogram) {
        let catalog = self.catalog.iter().map(Catalog::status);
        let replicas =
            catalog.chain(self.decision_replicas.all().map(|it| it.status(self.shared.clock.now)));
        (replicas.collect(), self.gateway.read_times.clone())
    }

    pub fn notes_on(&self, txn: TxnKey) -> Notes {
        self.shared.notebook.find(txn).cloned().unwrap_or_default()
    }

    pub fn timers_failed(&self) -> u64 {
        self.firing.failures
    }

    pub fn digest(&mut self, group: GroupId) -> Job<Result<u64, Fault>> {
        match self.decision_replicas.find(group) {
            Some(decision_replica) => decision_replica.digest(),
            None => {
                let digest = self.catalog.as_ref().map_or(0, Catalog::digest);
                Job::new(Lane::Digest, move || Ok(digest))
            }
        }
    }

    pub fn vouch(&mut self, group: GroupId) {
        let replica = self.decision_replicas.find(group);
        if let Some((leader, mut cx)) = replica.and_then(|it| it.decision_leader(&mut self.shared))
        {
            leader.give_up_missing_bodies(&mut cx);
        }
        self.show(group, Evidence::Vouch);
    }

    /// An operator's word that the group's disks are not old, so that its leader need not wait for
    /// silent groups to say so. Returns whether it was waiting for just that.
    pub fn excuse_silent_groups(&mut self, group: GroupId) -> bool {
        match (group, &mut self.catalog) {
            (Topology::CATALOG, Some(it)) => it.excuse_silent_groups(),
            _ => self.show(group, Evidence::Excuse),
        }
    }
}
