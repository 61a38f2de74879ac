//! The three kinds of node.

use std::sync::Arc;

use ledgerline_coordinator::Coordinator;
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_participant::Shard;
use ledgerline_protocol::{ReplicaReport, Tuning};
use ledgerline_replica::Replica;

pub enum Role {
    Coordinator(Box<Coordinator>),
    Store(Box<Shard>),
    /// A store node that waits to be given a shard.
    Spare,
}

impl Role {
    /// `life` must be random.
    pub fn store(
        replica: Replica,
        topology: &Arc<Topology>,
        me: NodeId,
        tuning: Tuning,
        life: u64,
    ) -> Self {
        let store = topology.group(replica.group()).store().expect("it is a shard");
        let store = ledgerline_stores::store_of(topology.stores()[store].kind);
        Self::Store(Box::new(Shard::new(replica, topology.clone(), me, store, tuning, life)))
    }

    pub fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        let (coordinator, shard) = match self {
            Self::Coordinator(coordinator) => (Some(coordinator.replicas()), None),
            Self::Store(shard) => (None, Some(&mut shard.replica)),
            Self::Spare => (None, None),
        };
        coordinator.into_iter().flatten().chain(shard)
    }

    /// All but the sound followers that are lent to other threads, for a caller that gives no follower anything to do.
    pub fn replicas_here(&mut self) -> impl Iterator<Item = &mut Replica> {
        let (coordinator, shard) = match self {
            Self::Coordinator(coordinator) => (Some(coordinator.replicas_here()), None),
            other => (None, other.shard()),
        };
        coordinator.into_iter().flatten().chain(shard)
    }

    pub fn shard(&mut self) -> Option<&mut Replica> {
        if let Self::Store(shard) = self { Some(&mut shard.replica) } else { None }
    }

    /// Its replica of the group, if that leads and may answer for it.
    pub fn leader(&mut self, group: GroupId) -> Option<&mut Replica> {
        let is_held_up = matches!(self, Self::Coordinator(it) if it.is_held_up(group));
        let serves = self.replicas_here().any(|it| it.group() == group && it.is_serving());
        if serves && !is_held_up { self.replica(group) } else { None }
    }

    pub fn report(&mut self) -> Vec<ReplicaReport> {
        let mut reports = Vec::from_iter(self.replicas().map(|it| ReplicaReport::from(&*it)));
        for report in &mut reports {
            report.serves &= match self {
                Self::Store(shard) => shard.is_serving(),
                _ => self.leader(report.group).is_some(),
            };
        }
        reports
    }

    pub fn drop_replica(&mut self, group: GroupId) {
        match self {
            Self::Coordinator(coordinator) => coordinator.drop_replica(group),
            Self::Store(_) | Self::Spare => *self = Self::Spare,
        }
    }

    pub fn replica(&mut self, group: GroupId) -> Option<&mut Replica> {
        match self {
            Self::Coordinator(coordinator) => coordinator.replica(group),
            other => other.shard().filter(|it| it.group() == group),
        }
    }
}
