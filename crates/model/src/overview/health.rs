//! What follows from the nodes' statuses together: which moves are under way, and who can be spared.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::layout::{Homes, Zones};
use crate::status::{NodeStatus, ReplicaStatus, Standing};
use crate::{ByNode, Group, NodeId, Topology};

/// A member whose new holder has yet to catch up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub group: String,
    /// The former holders that keep their files meanwhile.
    pub from: Vec<String>,
    pub to: String,
    pub copied_bytes: u64,
}

impl fmt::Display for Move {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { group, from, to, copied_bytes } = self;
        let (from, copied) = (from.join(" and "), copied_bytes >> 20);
        write!(f, "{group} is moving from {from} to {to}, which has copied {copied} MiB.")
    }
}

pub struct Health<'a> {
    topology: &'a Topology,
    statuses: ByNode<Option<&'a NodeStatus>>,
}

impl<'a> Health<'a> {
    pub fn new(topology: &'a Topology, answers: impl Iterator<Item = &'a NodeStatus>) -> Self {
        Self { topology, statuses: answers.map(|it| (it.node, Some(it))).collect() }
    }

    /// Why those nodes must not be stopped now. A sound majority of the others that is in step keeps a group serving, and
    /// is also what a replica needs in order to rejoin after a reboot. Groups that are elsewhere count too,
    /// since a shard that changes leader needs every group of coordinators.
    pub fn obstacles_to_restarting(&self, nodes: &[NodeId]) -> impl Iterator<Item = String> {
        let is_fit = |it: &ReplicaStatus| it.standing == Standing::Sound && !it.storage.disk_short;
        let needed = self.topology.groups().iter().filter(|group| {
            group.store().is_none() || group.members.iter().any(|member| nodes.contains(member))
        });
        needed.filter_map(move |group| {
            let others = group.members.into_iter().filter(|member| !nodes.contains(member));
            let others = others.filter(|&node| !self.is_out_of_step(group, node));
            let fit = others.filter(|&node| self.replica(group, node).is_some_and(is_fit)).count();
            let (name, majority) = (&group.name, group.members.quorums().majority());
            if fit < majority {
                Some(format!(
                    "{name} would be left with {fit} of the {majority} sound replicas that it needs"
                ))
            } else {
                self.leader(group).is_none().then(|| format!("{name} has no leader"))
            }
        })
    }

    /// A leader that has lost its majority may not know it yet, and one whose majority has a hung disk goes on leading.
    pub fn serves(&self, group: &Group) -> bool {
        let is_away =
            |&node: &NodeId| self.replica(group, node).is_none() || self.lags(group, node);
        let away = group.members.into_iter().filter(is_away).count();
        self.leader(group).is_some() && group.members.quorums().goes_on_without(away)
    }

    /// Whether the group has a leader, which this replica does not follow or keep up with. It may well call itself sound.
    pub fn is_out_of_step(&self, group: &Group, node: NodeId) -> bool {
        self.leader(group).zip(self.replica(group, node)).is_some_and(|((_, leaders), own)| {
            (own.term, own.leader) != (leaders.term, leaders.leader) || self.lags(group, node)
        })
    }

    fn lags(&self, group: &Group, node: NodeId) -> bool {
        let laggards = self.leader(group).and_then(|(status, _)| status.laggards.as_ref());
        laggards.is_some_and(|it| it.contains(&(group.id, node)))
    }

    /// The member that serves, with its node's status. A deposed leader may not know it yet, so the latest term has the say.
    pub fn leader(&self, group: &Group) -> Option<(&'a NodeStatus, &'a ReplicaStatus)> {
        let members = group.members.into_iter();
        let replicas = members.filter_map(|it| self.statuses[it].zip(self.replica(group, it)));
        replicas.filter(|(_, it)| it.serving).max_by_key(|(_, it)| it.term)
    }

    pub fn can_restart(&self, nodes: &[NodeId]) -> bool {
        self.obstacles_to_restarting(nodes).next().is_none()
    }

    pub fn answers(&self, node: NodeId) -> bool {
        self.statuses[node].is_some()
    }

    pub fn moves(&self) -> Vec<Move> {
        let name = |&node: &NodeId| self.topology.node(node).name.clone();
        let new = self.members().filter(|(group, member)| group.tenure(*member).is_new);
        let moves = new.map(|(group, member)| {
            let replica = self.replica(group, group.members[member]);
            Move {
                group: group.name.clone(),
                from: group.tenure(member).predecessors.iter().map(name).collect(),
                to: name(&group.members[member]),
                copied_bytes: replica.map_or(0, |it| it.storage.snapshot_bytes_received),
            }
        });
        moves.collect()
    }

    /// The groups with a silent or leaving member that no node could take over.
    pub fn lacking_spares(&self) -> Vec<String> {
        let homes = Homes::new(self.topology, |node| self.answers(node));
        let stuck = self.members().filter(|&(group, member)| {
            let holder = group.members[member];
            (!self.answers(holder) || self.topology.is_leaving(holder))
                && homes.best_first(group, member, Zones::Any).is_empty()
        });
        let mut names = Vec::from_iter(stuck.map(|(group, _)| group.name.clone()));
        names.dedup();
        names
    }

    pub fn replica(&self, group: &Group, node: NodeId) -> Option<&'a ReplicaStatus> {
        self.statuses[node]?.replicas.iter().find(|replica| replica.group == group.id)
    }

    fn members(&self) -> impl Iterator<Item = (&'a Group, usize)> + use<'a> {
        let groups = self.topology.groups().iter();
        groups.flat_map(|group| (0..group.members.len()).map(move |member| (group, member)))
    }
}
