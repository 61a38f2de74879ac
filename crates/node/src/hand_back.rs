//! Lets a shard go back to its preferred leader only when that one could serve.
//!
//! A shard's new leader needs every group of coordinators, and the present one does not. So a
//! hand-back that met a group's outage, or an heir that is cut off from it, would stop a healthy shard.
//! The leader therefore only *offers* the shard. The heir has each group's leader *check* that it still
//! has a majority, and *accepts* on the last answer. Only a majority that is lost between its answer and
//! the heir's fence can stop the shard.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_replica::Round;

use crate::Node;
use crate::reach::Signal;

#[derive(Default)]
pub struct Checks {
    /// On an heir: the groups that have not answered since the last offer.
    awaited: BTreeSet<GroupId>,
    /// On a coordinator: who has asked, and the round that will answer it.
    owed: BTreeMap<(GroupId, NodeId), Round>,
}

impl Node {
    pub(crate) fn offer_shard(&mut self) {
        if let Some(shard) = self.role.shard().filter(|it| it.is_due_to_hand_back()) {
            let group = self.topology.group(shard.group());
            self.reach.signal(group.members[0], group.id, Signal::Offer);
        }
    }

    /// Earlier answers are too old by now, so every group is asked again.
    pub(crate) fn handle_offer(&mut self) {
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
            && let Some(leader) = shard.leader()
        {
            self.reach.signal(leader, shard.group(), Signal::Accept);
        }
    }
}
