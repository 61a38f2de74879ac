//! Lets a shard go back to its preferred leader only when that one could serve.
//!
//! A shard's new leader needs every group of coordinators, and the present one does not. So a
//! hand-back that met a group's outage, or an heir that is cut off from it, would stop a healthy shard.
//! The leader therefore only *offers* the shard. The heir has each group's leader *check* that it still
//! has a majority, and *accepts* on the last answer. Each of these names the offer, which soon lapses.
//! So only a majority that is lost in the moment before the heir's fence can stop the shard, until it is closed.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_model::GroupId;
use ledgerline_protocol::Moment;
use serde::{Deserialize, Serialize};

/// And three round trips to the farthest zone: to the heir, to each group's leader, and to a majority of that group.
const OFFER_LASTS: Duration = Duration::from_millis(250);

/// When it was made, by the clock of the leader that made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer(u64);

/// A store node's part, as the leader or as the heir.
#[derive(Default)]
pub struct HandBack {
    /// The last that this node made or got.
    offer: Offer,
    /// On an heir: the groups that have not answered for it.
    awaited: BTreeSet<GroupId>,
    /// The round trip to the farthest zone.
    pub distance: Duration,
}

impl HandBack {
    /// Whether the last one could still be accepted in the usual time. Another would take its place.
    pub fn is_under_way(&self, now: Moment) -> bool {
        now - Moment(self.offer.0) < 4 * self.distance && self.offer.0 <= now.0
    }

    pub fn make_offer(&mut self, now: Moment) -> Offer {
        self.offer = Offer(now.0);
        self.offer
    }

    pub fn take_offer(&mut self, offer: Offer, groups: impl Iterator<Item = GroupId>) {
        (self.offer, self.awaited) = (offer, groups.collect());
    }

    /// Returns the offer to accept, if this was the last answer.
    pub fn note_intact(&mut self, group: GroupId, offer: Offer) -> Option<Offer> {
        let is_awaited = offer == self.offer && self.awaited.remove(&group);
        (is_awaited && self.awaited.is_empty()).then_some(self.offer)
    }

    pub fn stands(&self, offer: Offer, now: Moment) -> bool {
        offer == self.offer && now - Moment(offer.0) <= OFFER_LASTS + 3 * self.distance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_is_accepted_once_on_every_groups_answer_to_it_and_then_lapses() {
        let (mut leader, mut heir) = (HandBack::default(), HandBack::default());
        let [old, offer] = [1, 2].map(|at| leader.make_offer(Moment(at)));
        heir.take_offer(offer, [0, 1].map(GroupId).into_iter());
        let answers = [(0, offer), (1, old), (1, offer), (1, offer)];
        let accepted = answers.map(|(group, offer)| heir.note_intact(GroupId(group), offer));
        assert_eq!(accepted, [None, None, Some(offer), None]);

        let end = Moment(2) + OFFER_LASTS;
        assert!(leader.stands(offer, end));
        assert!(!leader.stands(offer, Moment(end.0 + 1)) && !leader.stands(old, Moment(2)));
    }
}
