//! When each group last had a leader that a majority followed, going by what the network delivered.

use std::collections::BTreeMap;

use ledgerline_model::{Group, GroupId};
use ledgerline_node::Message;

use super::network::Link;
use crate::Time;

/// When a follower sent the last acknowledgment that reached a running leader.
#[derive(Default)]
pub struct Followings(BTreeMap<(GroupId, Link), Time>);

impl Followings {
    pub(super) fn note_arrived(&mut self, link: Link, message: &Message, sent: Time) {
        if let Message::Replica(group, envelope) = message
            && envelope.answers_a_leader()
        {
            let last = self.0.entry((*group, link)).or_default();
            *last = sent.max(*last);
        }
    }

    /// Former members count too, since they may have been the last to lead or follow.
    pub fn last_majority(&self, group: &Group) -> Time {
        let mut by_leader = BTreeMap::<_, Vec<Time>>::new();
        for (&(_, (_, leader)), &sent) in self.0.iter().filter(|it| it.0.0 == group.id) {
            by_leader.entry(leader).or_default().push(sent);
        }
        let Some(rank) = group.members.quorums().majority().checked_sub(2) else {
            return Time::MAX;
        };
        let majorities = by_leader.into_values().filter_map(|mut times| {
            times.sort_unstable();
            times.into_iter().nth_back(rank)
        });
        majorities.max().unwrap_or_default()
    }
}
