//! What the catalog's leader knows of every node, from asking each for a report once a second.
//!
//! The nodes take turns, so that no round is a burst. One whose last report shows trouble is asked in every round.
//! Rounds are counted rather than timed, so that a leader that was stalled blames nobody for it. A new leader
//! takes nobody for silent before it has asked, and begins afresh but for the `absences` that are overdue.

use std::{collections::BTreeSet, mem, time::Duration};

use ledgerline_model::{ByGroup, ByNode, Group, NodeId, Timestamp, Topology, layout::Zones};
use ledgerline_protocol::{
    AboutCensus, Absence, CensusRound, Condition, Every, Message, Moment, NodeReport, Nonce,
    Outbox, ReplicaReport,
};

use super::rooms::Rooms;

pub const ROUND: Duration = Duration::from_millis(100);
const ROUNDS_APART: u64 = 10;
/// A report outlasts the loss of one answer.
const FRESH_ROUNDS: u64 = 25;
/// A move that follows a second fault can leave its group waiting. So the members of a group that may have one
/// are asked in each of this many rounds before the planner looks, and must answer one of those.
const LAST_ROUNDS: u64 = 3;

pub struct Census {
    rounds: Every,
    round: CensusRound,
    nodes: ByNode<Answered>,
    /// By member: its holder's tenure, and the last round with any sign of that replica, or else the first to ask.
    sightings: ByGroup<Vec<(Timestamp, u64)>>,
    /// What the previous leader had counted, of the members that have given no sign since.
    earlier: Vec<Absence>,
    /// For how many rounds each node has been leaving.
    leaving_rounds: ByNode<u32>,
    /// What the last round said was pinned. All nodes hear of a change at once.
    pin: Option<Timestamp>,
    pub rooms: Rooms,
}

#[derive(Default)]
struct Answered {
    report: Option<NodeReport>,
    /// The round in which that was asked for.
    round: u64,
    /// The first since which it has had no silence.
    first_round: u64,
}

impl Default for Census {
    fn default() -> Self {
        Self::new(Nonce { life: 0, term: Default::default(), unix_ms: 0 }, Vec::new())
    }
}

impl Census {
    pub fn new(nonce: Nonce, earlier: Vec<Absence>) -> Self {
        let round = CensusRound { nonce, number: 0 };
        Self {
            rounds: Every::new(ROUND),
            round,
            nodes: ByNode::default(),
            sightings: ByGroup::default(),
            earlier,
            leaving_rounds: ByNode::default(),
            pin: None,
            rooms: Rooms::new(round),
        }
    }

    /// Returns whether a round has begun.
    pub fn turn(
        &mut self,
        topology: &Topology,
        pin: Option<Timestamp>,
        now: Moment,
        out: &mut Outbox,
    ) -> bool {
        if !self.rounds.is_due(now) {
            return false;
        }
        self.round.number += 1;
        self.rooms.begin_round(self.round);
        for node in topology.nodes() {
            let rounds = &mut self.leaving_rounds[node];
            *rounds = if topology.is_leaving(node) { rounds.saturating_add(1) } else { 0 };
        }
        for group in topology.groups() {
            let sightings = &mut self.sightings[group.id];
            sightings.resize(group.members.len(), (Timestamp::MAX, 0));
            for (member, sighting) in sightings.iter_mut().enumerate() {
                if sighting.0 != group.tenure(member).since {
                    *sighting = (group.tenure(member).since, self.round.number);
                }
            }
        }
        let is_troubled =
            |it: &ReplicaReport| it.leader.is_none() || it.condition < Condition::Sound;
        let is_last = self.round.number % ROUNDS_APART >= ROUNDS_APART - LAST_ROUNDS;
        let watched = topology.groups().iter().filter(|it| is_last && self.may_move(topology, it));
        let watched = BTreeSet::from_iter(watched.flat_map(|group| group.members));
        let is_news = mem::replace(&mut self.pin, pin) != pin;
        let asked = topology.nodes().filter(|&node| {
            is_news
                || watched.contains(&node)
                || (self.round.number + u64::from(node.0)).is_multiple_of(ROUNDS_APART)
                || self.report(node).is_some_and(|it| it.replicas.iter().any(is_troubled))
        });
        out.extend(asked.map(|node| (node, Message::Census(AboutCensus::Ask(self.round, pin)))));
        if self.rooms.has_needs() && self.round.number % ROUNDS_APART == ROUNDS_APART / 2 {
            let homes = topology.spares().chain(topology.coordinators().iter().copied());
            out.extend(homes.map(|node| (node, Message::Census(AboutCensus::AskRoom(self.round)))));
        }
        true
    }

    /// A node is believed only about the groups that the layout puts it in.
    pub fn note(
        &mut self,
        from: NodeId,
        round: CensusRound,
        mut report: NodeReport,
        topology: &Topology,
    ) {
        if round.nonce != self.round.nonce
            || !(self.nodes[from].round..=self.round.number).contains(&round.number)
        {
            return;
        }
        report.replicas.sort_by_key(|it| it.group);
        report.replicas.dedup_by_key(|it| it.group);
        report.replicas.retain_mut(|replica| {
            let group = topology.find_group(replica.group);
            let Some(group) = group.filter(|it| is_of_its_tenure(replica, it, from)) else {
                return false;
            };
            replica.hears =
                group.members.into_iter().filter(|it| replica.hears.contains(it)).collect();
            // A newcomer that cannot reach the others would otherwise keep its place for ever.
            let has_joined = replica.condition > Condition::Suspect
                || group.tenure_of(from).is_some_and(|it| !it.is_new);
            let sightings = group.members.iter().zip(&mut self.sightings[group.id]);
            for (member, (holder, sighting)) in (0..).zip(sightings) {
                if *holder == from && has_joined || replica.hears.contains(holder) {
                    sighting.1 = sighting.1.max(round.number);
                    self.earlier.retain(|it| (it.group, it.member) != (group.id, member));
                }
            }
            true
        });
        let first_round = self.report(from).map_or(round.number, |_| self.nodes[from].first_round);
        self.nodes[from] = Answered { report: Some(report), round: round.number, first_round };
    }

    /// Whether a node that has no report has had its chance.
    pub fn has_asked_all(&self) -> bool {
        self.round.number > FRESH_ROUNDS
    }

    /// True for one round in each second, once every node has been asked.
    pub fn is_complete(&self) -> bool {
        self.has_asked_all() && self.round.number.is_multiple_of(ROUNDS_APART)
    }

    /// The node's latest, unless that is some seconds old.
    pub fn report(&self, node: NodeId) -> Option<&NodeReport> {
        let answered = &self.nodes[node];
        answered.report.as_ref().filter(|_| self.round.number - answered.round <= FRESH_ROUNDS)
    }

    /// Since the last question that the node has answered. Up to a second is usual.
    pub fn silence(&self, node: NodeId) -> Duration {
        ROUND.saturating_mul((self.round.number - self.nodes[node].round) as u32)
    }

    pub fn replica(&self, group: &Group, node: NodeId) -> Option<&ReplicaReport> {
        let mut replicas = self.report(node)?.replicas.iter();
        replicas.find(|it| it.group == group.id && is_of_its_tenure(it, group, node))
    }

    /// Of the member that says that it leads, in the latest term if several do.
    pub fn leader(&self, group: &Group) -> Option<&ReplicaReport> {
        let own_word = |&node| self.replica(group, node).filter(|it| it.leader == Some(node));
        group.members.iter().filter_map(own_word).max_by_key(|it| it.term)
    }

    /// For how long neither this node nor any other member has heard from its replica. Up to a second is usual.
    pub fn absence(&self, group: &Group, member: usize) -> Duration {
        ROUND.saturating_mul(self.rounds_absent(group, member))
    }

    /// All that have lasted so long.
    pub fn absences_of(&self, least: Duration, topology: &Topology) -> Vec<Absence> {
        let members = topology
            .groups()
            .iter()
            .flat_map(|group| (0..group.members.len()).map(move |it| (group, it)));
        let absent = members.filter(|&(group, member)| self.absence(group, member) >= least);
        let absence = |(group, member): (&Group, usize)| Absence {
            group: group.id,
            member: member as u8,
            tenure: group.tenure(member).since,
            rounds: self.rounds_absent(group, member),
        };
        absent.map(absence).collect()
    }

    fn rounds_absent(&self, group: &Group, member: usize) -> u32 {
        let tenure = group.tenure(member).since;
        let sighting = self.sightings[group.id].get(member).filter(|it| it.0 == tenure);
        let own = sighting.map_or(0, |it| self.round.number - it.1);
        let is_of_it = |it: &&Absence| {
            (it.group, usize::from(it.member), it.tenure) == (group.id, member, tenure)
        };
        let earlier = self.earlier.iter().find(is_of_it).map_or(0, |it| it.rounds);
        u32::try_from(own).unwrap_or(u32::MAX).saturating_add(earlier)
    }

    pub fn leaving_for(&self, node: NodeId) -> Duration {
        ROUND.saturating_mul(self.leaving_rounds[node])
    }

    /// For how long the node has kept answering.
    pub fn uptime(&self, node: NodeId) -> Duration {
        self.report(node).map_or(Duration::ZERO, |_| self.since(self.nodes[node].first_round))
    }

    /// Whether the node leads the group, or else follows and keeps up, by its own word and its leader's, both of just now.
    pub fn is_in_step(&self, group: &Group, node: NodeId) -> bool {
        self.leader(group).zip(self.replica(group, node)).is_some_and(|(leaders, own)| {
            (own.term, own.leader) == (leaders.term, leaders.leader)
                && (own.leader == Some(node) || leaders.hears.contains(&node))
                && own.leader.into_iter().chain([node]).all(|it| self.has_just_answered(it))
        })
    }

    fn has_just_answered(&self, node: NodeId) -> bool {
        self.round.number - self.nodes[node].round <= LAST_ROUNDS
    }

    fn may_move(&self, topology: &Topology, group: &Group) -> bool {
        group.members.into_iter().enumerate().any(|(member, holder)| {
            self.report(holder).is_none()
                || self.absence(group, member) > ROUND * ROUNDS_APART as u32
                || topology.is_leaving(holder)
                || self.rooms.is_cramped(group.id, holder)
                || group.tenure(member).since > Timestamp::default()
                    && (group.store().is_none()
                        || Zones::has_strayed(topology, group, member)
                        || !Zones::Sparable.allow(topology, group, member, holder))
        })
    }

    fn since(&self, round: u64) -> Duration {
        ROUND.saturating_mul((self.round.number - round).try_into().unwrap_or(u32::MAX))
    }
}

fn is_of_its_tenure(report: &ReplicaReport, group: &Group, node: NodeId) -> bool {
    group.tenure_of(node).is_some_and(|it| it.since == report.tenure)
}
