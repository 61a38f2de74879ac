//! Has a leader hand over when it cannot reach another group, and one of its followers can.
//!
//! Raft deposes only a leader that has lost its own followers. One that keeps them, but is cut off
//! from a group that it works with, would lead for ever and commit nothing. So each leader pings the
//! leaders that it needs. When one stays silent, it and its followers all ping every replica of
//! those groups, and it gives way to a follower that reaches *more*, round after round.
//!
//! A group that is down, electing or overloaded is as silent to the followers, and so causes no
//! election here. And since each handover leaves less out of reach, they come to an end.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{Group, GroupId, GroupKind, Membership, NodeId, Topology};
use ledgerline_protocol::{Every, probe};
use serde::{Deserialize, Serialize};

use crate::{Message, Node, hand_back::Offer};

pub const ROUND: Duration = Duration::from_millis(250);
/// An answer counts for this many rounds. While all is well, it is renewed in the last of them.
const FRESH_ROUNDS: u64 = 3;
/// In how many rounds on end a follower must have reached more. A cut has two ends, and if the
/// decision leader moves first, the many shards need not.
const DECISION_PATIENCE: u64 = 2;
const OTHER_PATIENCE: u64 = 4;

/// Each goes with a group: the one that is pinged, or else the sender's own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Signal {
    Ping,
    Pong {
        leads: bool,
    },
    /// From a leader to its followers: how far do you reach?
    Compare,
    Reaches(Score),
    /// For `hand_back`. From a shard's leader to the preferred one, and back.
    Offer(Offer),
    Accept(Offer),
    /// Have you still a majority? Only a leader that has one answers.
    Check(Offer),
    Intact(Offer),
}

/// Of the groups that are needed, how many have a majority within reach, and how many their leader.
/// Majorities come first: whoever lacks one is itself at fault, whoever leads over there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Score {
    majorities: usize,
    leaders: usize,
}

pub struct Reach {
    rounds: Every,
    /// Counted rather than timed, so that a node that was stalled blames nobody for it.
    round: u64,
    /// Indexed by group.
    answers: Vec<Answers>,
    /// For how many rounds on end this node has led each of its groups.
    tenures: BTreeMap<GroupId, u64>,
    outdone: BTreeMap<(GroupId, NodeId), Streak>,
    /// Each may be for this node itself.
    signals: Vec<(NodeId, GroupId, Signal)>,
}

/// Rounds on end in which a follower has reached more.
#[derive(Default)]
struct Streak {
    first: u64,
    last: u64,
    /// What it reached in the first.
    score: Score,
}

impl Streak {
    /// Returns its length. While a cluster starts, whoever asks last reaches most. So it ends once the
    /// leader has caught up with what the follower reached at first.
    fn extend(&mut self, round: u64, mine: Score, theirs: Score) -> u64 {
        if self.last + 1 < round || self.score <= mine {
            (self.first, self.score) = (round, theirs);
        }
        self.last = round;
        self.last - self.first + 1
    }
}

/// The rounds in which a group's replicas last answered.
#[derive(Clone, Copy, Default)]
struct Answers {
    members: [u64; Membership::MOST],
    leader: Option<(NodeId, u64)>,
}

fn is_decision(group: &Group) -> bool {
    matches!(group.kind, GroupKind::Decision)
}

/// Decision groups work with all the others, and those with them.
fn needed_by<'a>(own: &Group, topology: &'a Topology) -> impl Iterator<Item = &'a Group> + use<'a> {
    let is_deciding = is_decision(own);
    topology.groups().iter().filter(move |other| is_decision(other) != is_deciding)
}

impl Reach {
    pub fn new(topology: &Topology) -> Self {
        let answers = vec![Answers::default(); topology.groups().len()];
        let (tenures, outdone, signals) = Default::default();
        Self { rounds: Every::new(ROUND), round: FRESH_ROUNDS, answers, tenures, outdone, signals }
    }

    /// A vote is as good as a pong, which may be queueing behind thousands of them.
    pub fn note_vote(&mut self, shard: GroupId, leader: NodeId) {
        self.answers[usize::from(shard.0)].leader = Some((leader, self.round));
    }

    pub fn signal(&mut self, to: NodeId, group: GroupId, signal: Signal) {
        self.signals.push((to, group, signal));
    }

    pub fn signal_all(&mut self, group: &Group, signal: Signal) {
        self.signals.extend(group.members.into_iter().map(|node| (node, group.id, signal)));
    }

    fn is_fresh(&self, round: u64) -> bool {
        self.round - round < FRESH_ROUNDS
    }

    fn has_majority(&self, group: &Group) -> bool {
        let answers = self.answers[usize::from(group.id.0)].members;
        answers.into_iter().filter(|&round| self.is_fresh(round)).count()
            >= group.members.majority()
    }

    /// With the round of its answer. A timestamp takes a majority of the catalog too.
    fn leader_of(&self, group: &Group) -> Option<(NodeId, u64)> {
        let is_usable = group.id != Topology::CATALOG || self.has_majority(group);
        self.answers[usize::from(group.id.0)].leader.filter(|it| self.is_fresh(it.1) && is_usable)
    }

    fn score(&self, own: &Group, topology: &Topology) -> Score {
        let needed = || needed_by(own, topology);
        Score {
            majorities: needed().filter(|group| self.has_majority(group)).count(),
            leaders: needed().filter_map(|group| self.leader_of(group)).count(),
        }
    }

    fn lacks_a_leader(&self, own: &Group, topology: &Topology) -> bool {
        needed_by(own, topology).any(|group| self.leader_of(group).is_none())
    }

    fn ping(&mut self, group: &Group) {
        self.signal_all(group, Signal::Ping);
    }

    fn watch(&mut self, me: NodeId, own: &Group, topology: &Topology) {
        *self.tenures.entry(own.id).or_default() += 1;
        if self.lacks_a_leader(own, topology) {
            needed_by(own, topology).for_each(|group| self.ping(group));
            let followers = own.members.into_iter().filter(|&node| node != me);
            return self.signals.extend(followers.map(|node| (node, own.id, Signal::Compare)));
        }
        for group in needed_by(own, topology) {
            match self.leader_of(group).filter(|(_, round)| !self.is_fresh(round - 1)) {
                Some(_) if group.id == Topology::CATALOG => self.ping(group),
                Some((leader, _)) => self.signals.push((leader, group.id, Signal::Ping)),
                None => {}
            }
        }
    }

    /// Returns whether it is time to give way to this follower.
    fn compare(
        &mut self,
        own: &Group,
        follower: NodeId,
        theirs: Score,
        topology: &Topology,
    ) -> bool {
        // A shard's new leader can do nothing at all until it has heard from every decision group,
        // so one that is still of some use stays.
        let mine = self.score(own, topology);
        let would_lose = matches!(own.kind, GroupKind::Shard { .. })
            && mine.leaders > 0
            && theirs.leaders < topology.decision_groups().len();
        if would_lose || theirs <= mine || !self.lacks_a_leader(own, topology) {
            return false;
        }
        let rounds =
            self.outdone.entry((own.id, follower)).or_default().extend(self.round, mine, theirs);
        // Until then its predecessor still counts answers from before this one had begun to ask.
        let is_settled = self.tenures.get(&own.id).is_some_and(|&rounds| rounds > FRESH_ROUNDS);
        is_settled && rounds >= if is_decision(own) { DECISION_PATIENCE } else { OTHER_PATIENCE }
    }
}

impl Node {
    pub(crate) fn watch_reach(&mut self, messages: &mut Vec<(NodeId, Message)>) {
        if self.reach.rounds.is_due(self.now) {
            self.reach.round += 1;
            for replica in self.role.replicas() {
                let own = self.topology.group(replica.group());
                if replica.is_serving() {
                    self.reach.watch(self.me, own, &self.topology);
                } else {
                    self.reach.tenures.remove(&own.id);
                }
            }
            self.offer_shard();
        }
        self.answer_checks();
        while let Some((to, group, signal)) = self.reach.signals.pop() {
            if to == self.me {
                self.handle_signal(to, group, signal);
            } else {
                messages.push((to, Message::Reach(group, signal)));
            }
        }
    }

    pub(crate) fn handle_signal(&mut self, from: NodeId, id: GroupId, signal: Signal) {
        let Self { topology, reach, role, .. } = self;
        let Some(group) = topology.groups().get(usize::from(id.0)) else { return };
        let seat = group.members.iter().position(|&member| member == from);
        match (signal, seat, role.replica(id)) {
            // One that doubts its disk is of no use to anyone.
            (Signal::Ping, _, Some(replica)) if replica.term().is_some() => {
                reach.signals.push((from, id, Signal::Pong { leads: replica.is_serving() }));
            }
            (Signal::Pong { leads }, Some(seat), _) => {
                let answers = &mut reach.answers[usize::from(id.0)];
                answers.members[seat] = reach.round;
                answers.leader = if leads { Some((from, reach.round)) } else { answers.leader };
            }
            (Signal::Compare, Some(_), Some(_)) => {
                reach.signals.push((from, id, Signal::Reaches(reach.score(group, topology))));
                needed_by(group, topology).for_each(|other| reach.ping(other));
            }
            (Signal::Reaches(theirs), Some(_), Some(replica))
                if reach.compare(group, from, theirs, topology) =>
            {
                probe!("a leader gives way to a follower that reaches more");
                replica.give_way_to(from);
            }
            (Signal::Offer(offer), Some(_), Some(_)) => self.handle_offer(offer),
            (Signal::Accept(offer), Some(0), Some(_)) => self.handle_accept(offer),
            (Signal::Check(offer), ..) => self.begin_check(from, id, offer),
            (Signal::Intact(offer), Some(_), _) => self.handle_intact(id, offer),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_that_is_only_a_moment_ahead_never_outdoes_its_leader() {
        let score = |leaders| Score { majorities: 50, leaders };
        let (mut starting, mut cut_off) = (Streak::default(), Streak::default());
        for round in 10..20 {
            let leaders = round as usize;
            assert_eq!(starting.extend(round, score(leaders), score(leaders + 1)), 1);
            assert_eq!(cut_off.extend(round, score(9), score(leaders)), round - 9);
        }
    }
}
