//! The three kinds of node.

use ledgerline_coordinator::Coordinator;
use ledgerline_model::GroupId;
use ledgerline_participant::Shard;
use ledgerline_replica::Replica;

pub enum Role {
    Coordinator(Box<Coordinator>),
    Store(Box<Shard>),
    /// A store node that waits to be given a shard.
    Spare,
}

impl Role {
    pub fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        let (coordinator, shard) = match self {
            Self::Coordinator(coordinator) => (Some(coordinator.replicas()), None),
            Self::Store(shard) => (None, Some(&mut shard.replica)),
            Self::Spare => (None, None),
        };
        coordinator.into_iter().flatten().chain(shard)
    }

    pub fn shard(&mut self) -> Option<&mut Replica> {
        if let Self::Store(shard) = self { Some(&mut shard.replica) } else { None }
    }

    /// Its replica of the group, if that leads and may answer for it.
    pub fn leader(&mut self, group: GroupId) -> Option<&mut Replica> {
        let is_held_up = matches!(self, Self::Coordinator(it) if it.is_held_up(group));
        self.replica(group).filter(|replica| replica.is_serving() && !is_held_up)
    }

    pub fn replica(&mut self, group: GroupId) -> Option<&mut Replica> {
        self.replicas().find(|replica| replica.group() == group)
    }
}
