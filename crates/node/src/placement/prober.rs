//! Which groups a node can reach, and how long a round trip to them takes.
//!
//! Pings use the same connections as transactions, so they meet the same delays and losses. They
//! leave in *rounds*. Rounds are counted rather than timed, so that a node that was stalled blames
//! nobody for it.
//!
//! Every decision leader works with every shard, and to ping all those links in every round would be most
//! of an idle cluster's messages. So links that are well take turns, and are *presumed* to stay well meanwhile.
//! One that has missed an answer, lags, or is *suspected* by somebody else is pinged in every round.

use std::time::Duration;

use ledgerline_model::{ByGroup, Group, GroupId, GroupKind, Membership, NodeId, Topology};
use ledgerline_protocol::{Lag, Moment};
use serde::{Deserialize, Serialize};

use super::is_shard;

/// A node is within a leader's reach for this many rounds after it has answered.
pub const FRESH_ROUNDS: u64 = 4;
/// A follower needs a later answer. So when a node falls silent to both, the follower misses it first.
pub const FOLLOWERS_FRESH_ROUNDS: u64 = 2;
/// Between two groups of coordinators, a detour carries the work while a link is silent. So their
/// leaders can give it this many rounds in which to turn out merely slow.
const DETOURED_FRESH_ROUNDS: u64 = 12;
/// About how many shards a decision leader pings in a round, and how many decision groups a shard's leader
/// does. The decision leader should be the first to find a cut, and there are fewer of those.
const SHARDS_A_ROUND: usize = 8;
const DECISION_GROUPS_A_ROUND: usize = 2;
/// A branch is repeated only once in four rounds. Its loss counts twice that, since five abort its sale.
const LOSSES_COUNT: u32 = 8;

/// Of the groups that a leader works with, how many have no majority within its reach, and how many
/// no leader. Majorities come first: whoever lacks one is itself at fault, whoever leads over there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gaps {
    pub majorities: u16,
    pub leaders: u16,
}

pub struct Prober {
    round: u64,
    /// The last round in which the node pinged, and the last in which it began again after a pause.
    measured: u64,
    resumed: u64,
    answers: ByGroup<Answers>,
}

#[derive(Clone, Copy, Default)]
struct Answers {
    /// In the order of the group's members.
    members: [Echo; Membership::MOST],
    /// Who last spoke as the group's leader, and in which round.
    leader: Option<(NodeId, u64)>,
    of_leader: Echo,
    /// Of the link to that leader.
    lag: Lag,
    /// By member: the last round in which it was pinged.
    pinged: [u64; Membership::MOST],
    /// By member: when the latest ping that it has answered was sent.
    answered: [Moment; Membership::MOST],
    /// The last round for which its answers were presumed, unless its leader has spoken since.
    presumed: Option<u64>,
    /// The last round in which it was suspected.
    suspected: u64,
}

impl Answers {
    fn note_leader(&mut self, node: NodeId, round: u64) {
        if self.leader.replace((node, round)).is_none_or(|(last, _)| last != node) {
            self.lag = Lag::default();
        }
        self.presumed = None;
    }

    /// Changes the round in which each answer counts as having come.
    fn redate(&mut self, change: impl Fn(u64) -> u64) {
        let of_members = self.members.iter_mut().map(|echo| &mut echo.round);
        for round in of_members.chain(self.leader.as_mut().map(|(_, round)| round)) {
            *round = change(*round);
        }
    }
}

/// The last round in which a node answered, and the longest round trip that ended in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Echo {
    round: u64,
    took: Duration,
    disk_ms: u16,
}

/// A node's answer to a ping.
pub struct Pong {
    pub leads: bool,
    pub sent: Moment,
    pub took: Duration,
    /// The delay of its own log.
    pub disk_ms: u16,
}

/// The groups that a leader works with. Decision groups need all the others, and those need them.
pub fn needed_by<'a>(
    own: &Group,
    topology: &'a Topology,
) -> impl Iterator<Item = &'a Group> + use<'a> {
    let is_decision = |group: &Group| matches!(group.kind, GroupKind::Decision);
    let is_deciding = is_decision(own);
    topology
        .groups()
        .iter()
        .filter(move |other| is_decision(other) != is_deciding && !topology.is_forming(other))
}

fn has_detours(own: &Group, other: &Group) -> bool {
    !is_shard(own) && !is_shard(other)
}

impl Prober {
    pub fn new() -> Self {
        Self { round: DETOURED_FRESH_ROUNDS, measured: 0, resumed: 0, answers: ByGroup::default() }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn begin_round(&mut self) {
        self.round += 1;
    }

    /// The pings for `own` that this round still lacks. A node's replicas share the answers.
    pub fn pings(
        &mut self,
        own: &Group,
        topology: &Topology,
        thorough: bool,
        now: Moment,
    ) -> Vec<(NodeId, GroupId)> {
        let round = self.round;
        if std::mem::replace(&mut self.measured, round) + 1 < round {
            self.resumed = round;
        }
        for group in needed_by(own, topology) {
            if self.is_spared(group, own, topology, thorough)
                && self.answers[group.id].presumed.replace(round) != Some(round)
            {
                self.answers[group.id].redate(|answered| round.min(answered + 1));
            }
        }
        let mut pings = Vec::from_iter(self.targets(own, topology, thorough));
        pings.retain(|&(node, group)| {
            let member = topology.group(group).members.iter().position(|&it| it == node);
            let answers = &mut self.answers[group];
            let pinged = &mut answers.pinged[member.expect("targets are members")];
            let is_new = std::mem::replace(pinged, round) < round;
            if is_new && answers.leader.is_some_and(|(leader, _)| leader == node) {
                answers.lag.note_question(now);
            }
            is_new
        });
        pings
    }

    /// Has the group pinged in this round and the next, whether or not it is its turn.
    pub fn suspect(&mut self, group: GroupId) {
        self.answers[group].suspected = self.round;
    }

    /// The groups that a leader's followers must not presume to be within their reach.
    pub fn suspects(&self, own: &Group, topology: &Topology, thorough: bool) -> Vec<GroupId> {
        let suspects = needed_by(own, topology).filter(|group| !self.is_well(group, thorough));
        suspects.map(|group| group.id).collect()
    }

    /// The group is one of this follower's leader's suspects.
    pub fn stop_presuming(&mut self, group: GroupId) {
        self.suspect(group);
        let too_old = self.round - FOLLOWERS_FRESH_ROUNDS;
        if self.answers[group].presumed.take().is_some() {
            self.answers[group].redate(|answered| answered.min(too_old));
        }
    }

    fn is_spared(&self, group: &Group, own: &Group, topology: &Topology, thorough: bool) -> bool {
        let turns = match is_shard(own) {
            true => topology.decision_groups().len().div_ceil(DECISION_GROUPS_A_ROUND),
            false => topology.shards().len().div_ceil(SHARDS_A_ROUND),
        };
        is_shard(own) != is_shard(group)
            && !(self.round + u64::from(group.id.0)).is_multiple_of(turns as u64)
            && !self.is_latest(self.of(group).suspected)
            && self.is_well(group, thorough)
    }

    fn is_well(&self, group: &Group, thorough: bool) -> bool {
        self.of(group).leader.is_some_and(|(_, round)| self.is_latest(round))
            && !Lag::is_poor(self.of(group).lag.at_worst())
            && (!thorough || self.has_majority(group, FOLLOWERS_FRESH_ROUNDS))
    }

    /// Whom to ping for `own`, each with its group. Only the leaders of other groups, where those are
    /// known, unless `thorough`. A timestamp takes a majority of the catalog, so that is all asked.
    fn targets<'a>(
        &'a self,
        own: &'a Group,
        topology: &'a Topology,
        thorough: bool,
    ) -> impl Iterator<Item = (NodeId, GroupId)> + 'a {
        let due =
            needed_by(own, topology).filter(move |it| !self.is_spared(it, own, topology, thorough));
        due.chain([own]).flat_map(move |group| {
            let is_one_enough = !thorough && ![own.id, Topology::CATALOG].contains(&group.id);
            let is_known = |round| self.is_latest(round) || self.resumed == self.round;
            let leader = self.of(group).leader.filter(|it| is_one_enough && is_known(it.1));
            let asked = move |node: &NodeId| leader.is_none_or(|(leader, _)| leader == *node);
            group.members.into_iter().filter(asked).map(|node| (node, group.id))
        })
    }

    pub fn note_pong(&mut self, group: &Group, from: NodeId, pong: Pong) {
        let Pong { leads, sent, took, disk_ms } = pong;
        let Some(seat) = group.members.iter().position(|&member| member == from) else { return };
        let answers = &mut self.answers[group.id];
        // One that has been overtaken says nothing of the link as it is now.
        if sent < answers.answered[seat] {
            return;
        }
        answers.answered[seat] = sent;
        let echo = Echo { round: self.round, took, disk_ms };
        answers.members[seat] = answers.members[seat].max(echo);
        if leads {
            answers.note_leader(from, self.round);
            answers.lag.note_answer(sent, took, LOSSES_COUNT);
            answers.of_leader = answers.of_leader.max(echo);
        }
    }

    /// A vote shows that a shard is within reach. Its pong may be queueing behind thousands of them.
    pub fn note_vote(&mut self, shard: GroupId, leader: NodeId) {
        self.answers[shard].note_leader(leader, self.round);
    }

    /// Majorities can be judged only after a thorough round.
    pub fn gaps(&self, own: &Group, topology: &Topology, fresh_rounds: u64) -> Gaps {
        let fresh_rounds = |group: &Group| match has_detours(own, group) {
            true if fresh_rounds == FRESH_ROUNDS => DETOURED_FRESH_ROUNDS,
            _ => fresh_rounds,
        };
        let has_majority = |group: &Group| self.has_majority(group, fresh_rounds(group));
        let has_leader = |group: &Group| {
            self.of(group).leader.is_some_and(|(_, round)| self.round - round < fresh_rounds(group))
                && (group.id != Topology::CATALOG || has_majority(group))
        };
        Gaps {
            majorities: needed_by(own, topology).filter(|it| !has_majority(it)).count() as u16,
            leaders: needed_by(own, topology).filter(|it| !has_leader(it)).count() as u16,
        }
    }

    pub fn has_majority(&self, group: &Group, fresh_rounds: u64) -> bool {
        let members = self.of(group).members.iter();
        let fresh = members.filter(|echo| self.round - echo.round < fresh_rounds);
        group.members.quorums().replicates(fresh.count())
    }

    pub fn has_majority_without(&self, group: &Group, node: NodeId, fresh_rounds: u64) -> bool {
        let members = group.members.into_iter().zip(self.of(group).members);
        let fresh =
            members.filter(|(it, echo)| *it != node && self.round - echo.round < fresh_rounds);
        group.members.quorums().replicates(fresh.count())
    }

    /// The two round trips of a commit: one to a majority of the node's own group, and the mean one
    /// to the leaders that it works with. Neither counts the slowest node, which may itself be the one
    /// at fault. Silence adds nothing here: it shows in the gaps.
    pub fn round_trips(&self, own: &Group, topology: &Topology) -> Duration {
        let latest = |echo: &Echo| self.is_recent(echo).then_some(echo.took);
        let to_leader =
            |group| Some((latest(&self.of(group).of_leader)?, self.of(group).leader?.0));
        let leaders = || needed_by(own, topology).filter_map(to_leader);
        let slowest = leaders().max().map(|(_, node)| node);
        let others = leaders().filter(|&(_, node)| Some(node) != slowest);
        let (count, sum) = others.fold((0, Duration::ZERO), |(n, sum), it| (n + 1, sum + it.0));
        self.of_majority(own, |echo| echo.took) + sum / count.max(1)
    }

    /// Of the poorest link to a leader that the node works with, and that no detour goes round.
    /// [`round_trips`](Self::round_trips) leaves that link out, and it takes seconds to show here.
    pub fn worst_lag(&self, own: &Group, topology: &Topology) -> Duration {
        let direct = needed_by(own, topology).filter(|group| !has_detours(own, group));
        direct.map(|group| self.of(group).lag.mean()).max().unwrap_or_default()
    }

    /// The delay of the quickest disks within reach that make a majority of the node's own group.
    /// Followers on stalled disks still answer heartbeats, so Raft would keep a leader that had no others.
    pub fn disks_of_majority_ms(&self, own: &Group) -> u16 {
        self.of_majority(own, |echo| echo.disk_ms)
    }

    /// The highest figure among the majority that has the lowest, or among all that have answered.
    fn of_majority<T: Default + Ord>(&self, own: &Group, figure: fn(&Echo) -> T) -> T {
        let recent = self.of(own).members.iter().filter(|echo| self.is_recent(echo));
        let mut figures = Vec::from_iter(recent.map(figure));
        figures.sort_unstable();
        figures.into_iter().take(own.members.quorums().majority()).next_back().unwrap_or_default()
    }

    /// On a lossy link a round may pass without an answer, and is no better than the one before.
    fn is_recent(&self, echo: &Echo) -> bool {
        self.is_latest(echo.round + 1)
    }

    fn of(&self, group: &Group) -> &Answers {
        &self.answers[group.id]
    }

    fn is_latest(&self, round: u64) -> bool {
        self.round <= round + 1
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::cluster::{ClusterFile, StoreEntry};

    use super::*;

    /// Nodes 0 to 2 have the catalog and two decision groups, and 3 to 5 a shard.
    fn topology() -> Topology {
        let names = |names: &str| Vec::from_iter(names.chars().map(String::from));
        let (name, kind) = ("seats".into(), ledgerline_model::StoreKind::Kv);
        let stores = vec![StoreEntry { name, kind, shards: vec![names("def")] }];
        let file = ClusterFile::of_groups(names("abc"), vec![names("bca"), names("cab")], stores);
        Topology::new(file).unwrap()
    }

    fn pong(leads: bool, took_ms: u64) -> Pong {
        Pong { leads, sent: Moment(0), took: Duration::from_millis(took_ms), disk_ms: 0 }
    }

    #[test]
    fn neither_one_slow_follower_nor_one_slow_leader_is_held_against_a_node() {
        let (topology, ms) = (topology(), Duration::from_millis);
        let (shard, mut prober) = (&topology.shards()[0], Prober::new());
        for (node, took) in [(3, 0), (4, 900), (5, 2)] {
            prober.note_pong(shard, NodeId(node), pong(node == 3, took));
        }
        for (group, took) in topology.decision_groups().iter().zip([3, 80]) {
            prober.note_pong(group, group.members[0], pong(true, took));
            prober.note_pong(group, group.members[1], pong(false, 500));
        }
        prober.begin_round();
        assert_eq!(prober.round_trips(shard, &topology), ms(2 + 3));
        (0..2).for_each(|_| prober.begin_round());
        assert_eq!(prober.round_trips(shard, &topology), ms(0), "old answers say nothing");
    }

    #[test]
    fn a_pong_that_has_been_overtaken_shows_nothing() {
        let (topology, mut prober) = (topology(), Prober::new());
        let (shard, group) = (&topology.shards()[0], &topology.decision_groups()[0]);
        prober.note_pong(group, group.members[0], Pong { sent: Moment(1), ..pong(true, 0) });
        (0..FRESH_ROUNDS).for_each(|_| prober.begin_round());
        prober.note_pong(group, group.members[0], pong(true, 900));
        assert_eq!(prober.gaps(shard, &topology, FRESH_ROUNDS).leaders, 2);
    }

    #[test]
    fn a_silent_leader_is_looked_for_at_once_and_missed_after_some_rounds() {
        let topology = topology();
        let (shard, mut prober) = (&topology.shards()[0], Prober::new());
        for group in topology.decision_groups() {
            prober.note_pong(group, group.members[0], pong(true, 0));
        }
        let rounds = [(); 4].map(|()| {
            prober.begin_round();
            (
                prober.targets(shard, &topology, false).count(),
                prober.gaps(shard, &topology, FRESH_ROUNDS).leaders,
            )
        });
        assert_eq!(rounds, [(5, 0), (9, 0), (9, 0), (9, 2)]);
    }
}
