//! Lets a shard go back to its preferred leader only when that one could serve.
//!
//! A shard's new leader needs every group of coordinators, and the present one does not. So a
//! hand-back that met a group's outage, or an heir that is cut off from it, would stop a healthy shard.
//! The leader therefore only *offers* the shard. The heir has each group's leader *check* that it still
//! has a majority, and *accepts* on the last answer. Each of these names the offer, which soon lapses.
//! So only a majority that is lost in the moment before the heir's fence can stop the shard.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Moment;
use ledgerline_replica::Round;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::reach::{ROUND, Signal};

/// When it was made, by the clock of the leader that made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer(u64);

#[derive(Default)]
pub struct Checks {
    /// The last that this node made as a leader, or got as an heir.
    offer: Offer,
    /// On an heir: the groups that have not answered for it.
    awaited: BTreeSet<GroupId>,
    /// On a coordinator: who has asked, and the round that will answer it.
    owed: BTreeMap<(GroupId, NodeId), (Offer, Round)>,
}

impl Node {
    pub(crate) fn offer_shard(&mut self) {
        if let Some(shard) = self.role.shard().filter(|it| it.is_due_to_hand_back()) {
            let group = self.topology.group(shard.group());
            self.checks.offer = Offer(self.now.0);
            self.reach.signal(group.members[0], group.id, Signal::Offer(self.checks.offer));
        }
    }

    pub(crate) fn handle_offer(&mut self, offer: Offer) {
        self.checks.offer = offer;
        for group in self.topology.coordinator_groups() {
            self.checks.awaited.insert(group.id);
            self.reach.signal_all(group, Signal::Check(offer));
        }
    }

    pub(crate) fn begin_check(&mut self, from: NodeId, group: GroupId, offer: Offer) {
        if let Some(replica) = self.role.leader(group) {
            self.checks.owed.insert((group, from), (offer, replica.confirm()));
        }
    }

    pub(crate) fn answer_checks(&mut self) {
        self.checks.owed.retain(|&(group, asker), &mut (offer, round)| {
            let Some(replica) = self.role.replica(group) else { return false };
            let is_confirmed = replica.confirmed() >= round;
            if is_confirmed {
                self.reach.signal(asker, group, Signal::Intact(offer));
            }
            replica.is_serving() && !is_confirmed
        });
    }

    pub(crate) fn handle_intact(&mut self, group: GroupId, offer: Offer) {
        if offer == self.checks.offer
            && self.checks.awaited.remove(&group)
            && self.checks.awaited.is_empty()
            && let Some(shard) = self.role.shard()
            && let Some(leader) = shard.leader()
        {
            self.reach.signal(leader, shard.group(), Signal::Accept(offer));
        }
    }

    pub(crate) fn handle_accept(&mut self, offer: Offer) {
        let stands = offer == self.checks.offer && self.now - Moment(offer.0) <= ROUND;
        if let Some(shard) = self.role.shard().filter(|_| stands) {
            shard.hand_back();
        }
    }
}
