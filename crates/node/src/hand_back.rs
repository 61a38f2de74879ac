//! Lets a shard go back to its preferred leader only when that one could serve.
//!
//! A shard's new leader needs every group of coordinators, and the present one does not. So a
//! hand-back that met a group's outage would stop a healthy shard for as long as that lasted. The shard's leader
//! therefore has each group's leader *check* that it still has a majority, and hands back on the last
//! answer. Only a majority that is lost between its answer and the heir's fence can stop the shard.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_replica::Round;

use crate::Node;
use crate::reach::Signal;

#[derive(Default)]
pub struct Checks {
    /// On a shard's leader: the groups that have not answered since it last asked.
    awaited: BTreeSet<GroupId>,
    /// On a coordinator: who has asked, and the round that will answer it.
    owed: BTreeMap<(GroupId, NodeId), Round>,
}

impl Node {
    /// Earlier answers are too old by now, so every group is asked again.
    pub(crate) fn ask_for_checks(&mut self) {
        self.checks.awaited.clear();
        if !self.role.shard().is_some_and(|it| it.is_due_to_hand_back()) {
            return;
        }
        for group in self.topology.coordinator_groups() {
            self.checks.awaited.insert(group.id);
            self.reach.signal_all(group, Signal::Check);
        }
    }

    pub(crate) fn begin_check(&mut self, from: NodeId, group: GroupId) {
        if let Some(replica) = self.role.replica(group).filter(|it| it.is_serving()) {
            self.checks.owed.insert((group, from), replica.confirm());
        }
    }

    pub(crate) fn answer_checks(&mut self) {
        self.checks.owed.retain(|&(group, asker), round| {
            let Some(replica) = self.role.replica(group) else { return false };
            let is_confirmed = replica.confirmed() >= *round;
            if is_confirmed {
                self.reach.signal(asker, group, Signal::Intact);
            }
            replica.is_serving() && !is_confirmed
        });
    }

    pub(crate) fn handle_intact(&mut self, group: GroupId) {
        if self.checks.awaited.remove(&group)
            && self.checks.awaited.is_empty()
            && let Some(shard) = self.role.shard()
        {
            shard.hand_back();
        }
    }
}
