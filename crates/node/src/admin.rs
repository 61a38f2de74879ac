//! What an operator can ask of one node.

use ledgerline_model::Invalid;
use ledgerline_model::status::{Histogram, NodeStatus, ReplicaStatus, Standing};
use ledgerline_protocol::{Admin, Response};
use ledgerline_replica::Replica;
use ledgerline_storage::Fault;

use crate::{Node, Role};

impl Node {
    pub(crate) fn administer(&mut self, admin: Admin) -> Result<Response, Fault> {
        let group = match (&admin, &self.role) {
            (Admin::Status, _) => return Ok(Response::Status(Box::new(self.status()))),
            (Admin::Locks { limit }, Role::Store(shard)) => {
                return Ok(Response::Locks(shard.locks(*limit as usize)));
            }
            (Admin::Locks { .. }, Role::Coordinator(_)) => return Ok(Response::Locks(Vec::new())),
            (Admin::Drain, _) => {
                self.role.replicas().for_each(Replica::drain);
                return Ok(Response::Done);
            }
            (Admin::Bootstrap(group) | Admin::Vouch(group) | Admin::Digest(group), _) => *group,
        };
        let Some(replica) = self.role.replica(group) else {
            let invalid = Invalid::new("group", "has no replica on this node");
            return Ok(Response::Rejected(invalid.into()));
        };
        match admin {
            Admin::Bootstrap(_) => replica.bootstrap(),
            Admin::Vouch(_) => {
                replica.vouch();
                match &mut self.role {
                    Role::Coordinator(coordinator) => coordinator.vouch(group),
                    Role::Store(shard) => shard.vouch()?,
                }
            }
            _ => {
                let applied_index = replica.applied_index();
                let digest = match &self.role {
                    Role::Coordinator(coordinator) => coordinator.digest(group)?,
                    Role::Store(shard) => shard.digest()?,
                };
                return Ok(Response::Digest { applied_index, digest });
            }
        }
        Ok(Response::Done)
    }

    fn status(&self) -> NodeStatus {
        let ((replicas, reads), routes) = match &self.role {
            Role::Coordinator(it) => (it.status(), it.knows_every_leader()),
            Role::Store(shard) => ((vec![shard.status()], Histogram::default()), true),
        };
        let is_led = |it: &ReplicaStatus| it.serving || it.leader.is_some_and(|it| it != self.me);
        let well = replicas.iter().all(|it| it.standing == Standing::Sound && is_led(it));
        NodeStatus {
            node: self.me,
            ready: routes && well,
            replicas,
            reads,
            turns: self.turns.stats(),
        }
    }
}
