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

    /// Why those nodes must not be stopped now. A sound majority of the others keeps a group serving, and
    /// is also what a replica needs in order to rejoin after a reboot. Groups that are elsewhere count too,
    /// since a shard that changes leader needs every group of coordinators.
    pub fn obstacles_to_restarting(&self, nodes: &[NodeId]) -> impl Iterator<Item = String> {
        let is_fit = |it: &ReplicaStatus| it.standing == Standing::Sound && !it.storage.disk_short;
        let needed = self.topology.groups().iter().filter(|group| {
            group.store().is_none() || group.members.iter().any(|member| nodes.contains(member))
        });
        needed.filter_map(move |group| {
            let others = group.members.into_iter().filter(|member| !nodes.contains(member));
            let fit = others.filter(|&node| self.replica(group, node).is_some_and(is_fit)).count();
            let serves = |node| self.replica(group, node).is_some_and(|it| it.serving);
            let (name, majority) = (&group.name, group.members.quorums().majority());
            if fit < majority {
                Some(format!(
                    "{name} would be left with {fit} of the {majority} sound replicas that it needs"
                ))
            } else {
                (!group.members.into_iter().any(serves)).then(|| format!("{name} has no leader"))
            }
        })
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

    pub(super) fn replica(&self, group: &Group, node: NodeId) -> Option<&'a ReplicaStatus> {
        self.statuses[node]?.replicas.iter().find(|replica| replica.group == group.id)
    }

    fn members(&self) -> impl Iterator<Item = (&'a Group, usize)> + use<'a> {
        let groups = self.topology.groups().iter();
        groups.flat_map(|group| (0..group.members.len()).map(move |member| (group, member)))
    }
}
