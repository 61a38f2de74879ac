//! What operators are told about the whole cluster, put together from each node's own status.

mod growth;
mod health;
mod succession;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::growth::GrowthStatus;
pub use self::health::{Health, Move};
pub use self::succession::SuccessionStatus;
use crate::layout::Pool;
use crate::loss::Loss;
use crate::status::{LockHolder, NodeStatus, Work};
use crate::{ByNode, Group, GroupId, GroupKind, NodeId, Term, Timestamp, Topology};

/// The exit code of `ledgerline status` when it has a report to give, but some group cannot serve.
pub const SOME_GROUP_WAITS: u8 = 3;
/// Its exit code when every group serves, but some group has a loss that no operator has cleared.
pub const SOME_LOSS_STANDS: u8 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Attempts that shard leaders are asking about, counted once for each shard.
    pub in_doubt: u64,
    /// In the order of [`Topology::groups`].
    pub groups: Vec<GroupStatus>,
    /// In the order of [`Topology::nodes`].
    pub nodes: Vec<NodeReport>,
    pub layout: LayoutStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutStatus {
    /// Zero until the first change.
    pub version: Timestamp,
    /// By zone, and then by name.
    pub hosts: Vec<HostStatus>,
    /// The stores that are being added.
    pub forming: Vec<String>,
    pub moves: Vec<Move>,
    /// The nodes that are being removed.
    pub leaving: Vec<String>,
    /// As in [`Health::lacking_spares`].
    pub lacking_spares: Vec<String>,
    /// The splits and merges that are under way.
    pub successions: Vec<SuccessionStatus>,
    /// The latest decision groups to be added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub growth: Option<GrowthStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: String,
    pub zone: Option<String>,
    pub nodes: usize,
    /// How many of them answered, and how many of those are idle.
    pub up: usize,
    pub spares: usize,
    pub safe_to_restart: bool,
    /// The first reason why it is not.
    pub restart_obstacle: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub id: GroupId,
    pub name: String,
    /// `catalog`, `decision` or `shard`.
    pub kind: String,
    /// The member that is serving, by its own word.
    pub leader: Option<String>,
    pub members: Vec<String>,
    pub term: Term,
    /// How many entries the slowest member that answered has applied fewer than the fastest.
    pub lag: u64,
    pub in_doubt: u64,
    /// The age of the oldest lock that a shard's leader holds. Zero if there is none.
    pub oldest_lock_ms: u64,
    /// Those that any member reports, oldest first.
    pub losses: Vec<LossReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossReport {
    #[serde(flatten)]
    pub loss: Loss,
    /// The cause in words, which follow the group's name.
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub id: NodeId,
    pub name: String,
    pub api: String,
    pub host: String,
    pub zone: Option<String>,
    pub safe_to_restart: bool,
    /// `None` if the node did not answer in time.
    pub status: Option<NodeStatus>,
}

/// Who holds, and who waits for, the keys of each shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locks {
    /// Oldest first.
    pub locks: Vec<ShardLock>,
    /// Shards whose leader did not answer, and whose locks are therefore missing.
    pub silent: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLock {
    pub shard: String,
    #[serde(flatten)]
    pub holder: LockHolder,
}

/// Replicas of a group that have applied the same index have the same digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub applied_index: u64,
    /// In hexadecimal, because many JSON parsers would round the number.
    pub digest: String,
}

impl ClusterStatus {
    /// `statuses` has one entry for each of [`Topology::nodes`].
    pub fn new(topology: &Topology, statuses: Vec<Option<NodeStatus>>) -> Self {
        let mut statuses = ByNode::from_iter(topology.nodes().zip(statuses));
        let health = Health::new(topology, statuses.values().flatten());
        let layout = LayoutStatus::new(topology, &health);
        let can_restart =
            ByNode::from_iter(topology.nodes().map(|it| (it, health.can_restart(&[it]))));
        let groups: Vec<_> =
            topology.groups().iter().map(|g| GroupStatus::new(topology, g, &health)).collect();
        let nodes = topology.layout().nodes.iter().filter(|node| node.pool != Pool::Removed);
        let nodes = nodes.map(|node| NodeReport {
            id: node.id,
            name: node.name.clone(),
            api: node.api.clone(),
            host: topology.machine_of(node.id).into(),
            zone: node.zone.clone(),
            safe_to_restart: can_restart[node.id],
            status: statuses[node.id].take(),
        });
        let in_doubt = groups.iter().map(|group| group.in_doubt).sum();
        Self { in_doubt, groups, nodes: nodes.collect(), layout }
    }

    /// By name, since whoever made the report may have had another layout.
    pub fn of_group(&self, name: &str) -> Option<&GroupStatus> {
        self.groups.iter().find(|group| group.name == name)
    }

    /// `None` unless the node of that name answered.
    pub fn of_node(&self, name: &str) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.name == name)?.status.as_ref()
    }
}

impl LayoutStatus {
    fn new(topology: &Topology, health: &Health) -> Self {
        let mut homes = BTreeMap::<_, Vec<_>>::new();
        for node in topology.nodes() {
            homes
                .entry((&topology.node(node).zone, topology.machine_of(node)))
                .or_default()
                .push(node);
        }
        let hosts = homes.into_iter().map(|((zone, name), nodes)| {
            let up = nodes.iter().filter(|&&node| health.answers(node));
            let spares = up.clone().filter(|&&node| topology.is_idle(node)).count();
            let restart_obstacle = health.obstacles_to_restarting(&nodes).next();
            HostStatus {
                name: name.into(),
                zone: zone.clone(),
                nodes: nodes.len(),
                up: up.count(),
                spares,
                safe_to_restart: restart_obstacle.is_none(),
                restart_obstacle,
            }
        });
        let forming = topology.stores().iter().filter(|store| store.is_forming);
        let forming = forming.map(|store| store.name.clone()).collect();
        let successions = topology.layout().successions.iter();
        let leaving = topology.nodes().filter(|&node| topology.is_leaving(node));
        Self {
            version: topology.version(),
            hosts: hosts.collect(),
            forming,
            growth: GrowthStatus::new(topology),
            moves: health.moves(),
            leaving: leaving.map(|node| topology.node(node).name.clone()).collect(),
            lacking_spares: health.lacking_spares(),
            successions: successions
                .filter_map(|it| SuccessionStatus::new(it, topology, health))
                .collect(),
        }
    }
}

impl GroupStatus {
    fn new(topology: &Topology, group: &Group, health: &Health) -> Self {
        let replicas = || group.members.into_iter().filter_map(|it| health.replica(group, it));
        let applied = || replicas().map(|replica| replica.applied_index);
        let leader = health.leader(group);
        let shard = leader.and_then(|(_, replica)| match &replica.work {
            Work::Shard(stats) => Some(stats),
            _ => None,
        });
        let mut losses = Vec::from_iter(replicas().flat_map(|it| it.storage.losses.clone()));
        losses.sort_by_key(|loss| (loss.unix_ms, loss.id));
        losses.dedup();
        let report = |loss: Loss| LossReport { loss, detail: loss.cause.describe(topology) };
        let name_of = |node| topology.node(node).name.clone();
        let kind = match group.kind {
            GroupKind::Catalog => "catalog",
            GroupKind::Decision => "decision",
            GroupKind::Shard { .. } => "shard",
        };
        Self {
            id: group.id,
            name: group.name.clone(),
            kind: kind.into(),
            leader: leader.map(|(status, _)| name_of(status.node)),
            members: group.members.map(name_of),
            term: replicas().map(|replica| replica.term).max().unwrap_or_default(),
            lag: applied().max().unwrap_or(0) - applied().min().unwrap_or(0),
            in_doubt: shard.map_or(0, |stats| stats.in_doubt),
            oldest_lock_ms: shard.map_or(0, |stats| stats.oldest_lock_ms),
            losses: losses.into_iter().map(report).collect(),
        }
    }
}
