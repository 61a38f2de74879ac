//! What the guard can see of the replica.

use std::time::Duration;

use ledgerline_model::{Group, Quorums, layout::Tenure};
use ledgerline_protocol::{Moment, Tuning};

use crate::basics::{EntryId, Member};
use crate::consensus::raft::Raft;
use crate::link::Link;
use crate::rollback::forks::OwnLog;
use crate::rollback::marks::Marks;
use crate::rollback::tenures::Tenures;

pub struct View<'a> {
    pub group: &'a Group,
    pub tuning: &'a Tuning,
    pub log: OwnLog<'a>,
    /// By member.
    pub links: &'a [Link],
    pub ticks: u64,
    pub now: Moment,
    pub unix_ms: u64,
    /// Its log does not follow on from its table.
    pub is_hollow: bool,
    /// It is not hollow, and would not be after a crash either.
    pub is_whole: bool,
    /// The owner has the state that goes with the table.
    pub is_restored: bool,
    pub is_stalled: bool,
    pub recent_write: Duration,
    /// A new generation or tenure has yet to be sealed.
    pub is_logging_generations: bool,
    /// What a restart would find, once that is certain.
    pub sealed: Option<(&'a Tenures, &'a Marks)>,
}

impl View<'_> {
    pub(super) fn raft(&self) -> &Raft {
        self.log.raft
    }

    pub(super) fn me(&self) -> Member {
        self.log.me
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = Member> + Clone + use<> {
        self.me().others(self.links.len())
    }

    pub(super) fn tenure(&self) -> &Tenure {
        self.group.tenure(self.me().0)
    }

    pub(super) fn quorums(&self) -> Quorums {
        self.group.members.quorums()
    }

    pub(super) fn is_shard(&self) -> bool {
        self.group.store().is_some()
    }

    pub(super) fn is_leader(&self) -> bool {
        self.raft().role() == raft::StateRole::Leader
    }

    pub(super) fn last_index(&self) -> u64 {
        self.raft().log().last_index()
    }

    /// The peer's, as far as this replica has heard.
    pub(super) fn life_of(&self, peer: Member) -> u64 {
        self.links[peer.0].their_incarnation()
    }

    /// Whether a replica of this group can rejoin without an answer from every other.
    pub fn may_go_unasked(&self) -> bool {
        self.quorums().goes_on_without(2)
    }

    pub(super) fn may_have_a_second_life(&self) -> bool {
        let earlier = self.links.iter().filter_map(|link| link.contradiction);
        self.log.may_have_a_second_life(self.peers_ends().map(|(last, _)| last).chain(earlier))
    }

    /// The last entry of each peer's log, and the last index that it knows to be replicated.
    pub(super) fn peers_ends(&self) -> impl Iterator<Item = (EntryId, u64)> + Clone {
        let links = self.peers().map(|peer| &self.links[peer.0]);
        links.filter_map(|link| Some((link.last?, link.reach.end())))
    }
}
