//! What the catalog's leader knows of every node, from asking each for a report once a second.
//!
//! The nodes take turns, so that no round is a burst. One whose last report shows trouble is asked in every round.
//! Rounds are counted rather than timed, so that a leader that was stalled blames nobody for it. A new leader
//! begins afresh, and takes nobody for silent before it has asked.

use std::time::Duration;

use ledgerline_model::{ByNode, Group, NodeId, Topology};
use ledgerline_protocol::{
    AboutCensus, CensusRound, Condition, Every, Message, Moment, NodeReport, Nonce, Outbox,
    ReplicaReport,
};

const ROUND: Duration = Duration::from_millis(100);
const ROUNDS_APART: u64 = 10;
/// A report outlasts the loss of one answer.
const FRESH_ROUNDS: u64 = 25;

pub struct Census {
    rounds: Every,
    round: CensusRound,
    nodes: ByNode<Answered>,
}

#[derive(Default)]
struct Answered {
    report: Option<NodeReport>,
    /// The round in which that was asked for.
    round: u64,
}

impl Default for Census {
    fn default() -> Self {
        Self::new(Nonce { life: 0, term: Default::default(), unix_ms: 0 })
    }
}

impl Census {
    pub fn new(nonce: Nonce) -> Self {
        let round = CensusRound { nonce, number: 0 };
        Self { rounds: Every::new(ROUND), round, nodes: ByNode::default() }
    }

    /// Returns whether a round has begun.
    pub fn turn(&mut self, topology: &Topology, now: Moment, out: &mut Outbox) -> bool {
        if !self.rounds.is_due(now) {
            return false;
        }
        self.round.number += 1;
        let is_troubled =
            |it: &ReplicaReport| it.leader.is_none() || it.condition < Condition::Sound;
        let asked = topology.nodes().filter(|&node| {
            (self.round.number + u64::from(node.0)).is_multiple_of(ROUNDS_APART)
                || self.report(node).is_some_and(|it| it.replicas.iter().any(is_troubled))
        });
        out.extend(asked.map(|node| (node, Message::Census(AboutCensus::Ask(self.round)))));
        true
    }

    /// A node is believed only about the replicas that the layout gives it.
    pub fn note(
        &mut self,
        from: NodeId,
        round: CensusRound,
        mut report: NodeReport,
        topology: &Topology,
    ) {
        if round.nonce == self.round.nonce
            && (self.nodes[from].round..=self.round.number).contains(&round.number)
        {
            let is_its = |it: &Group| it.members.contains(&from);
            report.replicas.retain(|it| topology.find_group(it.group).is_some_and(is_its));
            report.replicas.dedup_by_key(|it| it.group);
            self.nodes[from] = Answered { report: Some(report), round: round.number };
        }
    }

    /// The node's latest, unless that is some seconds old.
    pub fn report(&self, node: NodeId) -> Option<&NodeReport> {
        let answered = &self.nodes[node];
        answered.report.as_ref().filter(|_| self.round.number - answered.round <= FRESH_ROUNDS)
    }

    pub fn replica(&self, group: &Group, node: NodeId) -> Option<&ReplicaReport> {
        self.report(node)?.replicas.iter().find(|it| it.group == group.id)
    }

    /// Of the member that says that it leads, in the latest term if several do.
    pub fn leader(&self, group: &Group) -> Option<&ReplicaReport> {
        let own_word = |&node| self.replica(group, node).filter(|it| it.leader == Some(node));
        group.members.iter().filter_map(own_word).max_by_key(|it| it.term)
    }

    /// Since the last question that the node has answered. Up to a second is usual.
    pub fn silence(&self, node: NodeId) -> Duration {
        ROUND.saturating_mul((self.round.number - self.nodes[node].round) as u32)
    }
}
