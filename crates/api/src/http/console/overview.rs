//! What the console shows of two surveys of the cluster.

use std::{cmp::Reverse, collections::BTreeMap};

use ledgerline_model::overview::{ClusterStatus, GroupStatus, LayoutStatus, ShardLock};
use ledgerline_model::status::{
    DecisionStats, Histogram, NodeStatus, ReplicaStatus, ShardStats, Standing, Work,
};
use ledgerline_model::{Group, NodeId, Reason, Topology};
use serde::Serialize;

use super::history::Sample;

const PARTITIONS_SHOWN: usize = 8;

/// Counts and timings are of the last `seconds`. Without an earlier survey, they are empty.
#[derive(Default, Serialize)]
pub struct Overview {
    pub survey: u64,
    pub seconds: Option<f64>,
    pub nodes: usize,
    pub layout: LayoutStatus,
    pub silent: Vec<String>,
    /// Hosts, each with those of its nodes that are safe to restart alone.
    pub restartable: Vec<(String, Vec<String>)>,
    pub committed: u64,
    pub aborted: BTreeMap<Reason, u64>,
    pub shed: u64,
    pub timings: BTreeMap<&'static str, Timing>,
    pub hottest: Vec<HotPartition>,
    pub groups: Vec<GroupRow>,
    pub locks: Vec<ShardLock>,
    pub sample: Sample,
}

#[derive(Serialize)]
pub struct HotPartition {
    shard: String,
    partition: String,
    per_second: u64,
}

#[derive(Serialize)]
pub struct GroupRow {
    #[serde(flatten)]
    pub status: GroupStatus,
    #[serde(skip)]
    pub leader: Option<NodeId>,
    /// Of each member; `None` if it is silent.
    pub standings: Vec<Option<Standing>>,
    /// Timestamps issued, transactions decided, or branches staged.
    pub work: u64,
    /// Its term has risen.
    #[serde(skip)]
    pub has_elected: bool,
    pub waiters: u64,
    pub sync: Timing,
}

#[derive(Default)]
pub struct Timing(Histogram);

impl Timing {
    pub fn ms(&self, quantile: f64) -> Option<f64> {
        self.0.quantile(quantile).map(|bound| bound.as_micros() as f64 / 1e3)
    }

    pub fn add(&mut self, now: &Histogram, before: &Histogram) {
        self.0.merge(&now.since(before));
    }
}

impl Serialize for Timing {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::json!({"count": self.0.count(), "p50_ms": self.ms(0.5), "p99_ms": self.ms(0.99)})
            .serialize(serializer)
    }
}

impl Overview {
    pub fn new(topology: &Topology, now: &ClusterStatus, before: Option<&ClusterStatus>) -> Self {
        let mut overview =
            Self { nodes: now.nodes.len(), layout: now.layout.clone(), ..Self::default() };
        let mut restartable = BTreeMap::<_, Vec<_>>::new();
        for node in now.nodes.iter().filter(|node| node.safe_to_restart) {
            restartable.entry(node.host.clone()).or_default().push(node.name.clone());
        }
        overview.restartable = restartable.into_iter().collect();
        // A node that was not heard last time is compared with itself: it has done nothing yet.
        let pair = |node: NodeId| -> Option<[&NodeStatus; 2]> {
            let name = &topology.node(node).name;
            let current = now.of_node(name)?;
            Some([current, before.and_then(|it| it.of_node(name)).unwrap_or(current)])
        };
        for node in topology.nodes() {
            match pair(node) {
                Some([now, before]) => overview.time("read", &now.reads, &before.reads),
                None => overview.silent.push(topology.node(node).name.clone()),
            }
        }
        for (group, status) in topology.groups().iter().zip(&now.groups) {
            let replicas = group.members.map(|node| {
                let [now, before] =
                    pair(node)?.map(|it| it.replicas.iter().find(|it| it.group == group.id));
                now.zip(before)
            });
            let leader = status.leader.as_deref().and_then(|name| topology.node_named(name));
            overview.add_group(group, status, leader, replicas);
        }
        overview.hottest.sort_by_key(|hot| Reverse(hot.per_second));
        overview.hottest.truncate(PARTITIONS_SHOWN);
        overview
    }

    fn add_group(
        &mut self,
        group: &Group,
        status: &GroupStatus,
        leader: Option<NodeId>,
        replicas: Vec<Option<(&ReplicaStatus, &ReplicaStatus)>>,
    ) {
        let standings = replicas.iter().map(|&replica| Some(replica?.0.standing.clone())).collect();
        let (mut work, mut waiters, mut sync) = (0, 0, Timing::default());
        let terms = replicas.iter().flatten().map(|(_, before)| before.term);
        let has_elected = terms.max().is_some_and(|before| before < status.term);
        for (now, before) in replicas.into_iter().flatten() {
            sync.add(&now.storage.log_syncs, &before.storage.log_syncs);
            work += match (&now.work, &before.work) {
                (Work::Catalog { timestamps, .. }, Work::Catalog { timestamps: before, .. }) => {
                    timestamps.saturating_sub(*before)
                }
                (Work::Decision(now), Work::Decision(before)) => self.add_decisions(now, before),
                (Work::Shard(now), Work::Shard(before)) => {
                    waiters += now.waiters;
                    self.add_branches(&group.name, now, before)
                }
                _ => 0,
            };
        }
        self.time("sync", &sync.0, &Histogram::default());
        let status = status.clone();
        self.groups.push(GroupRow { status, leader, standings, work, has_elected, waiters, sync });
    }

    fn add_decisions(&mut self, now: &DecisionStats, before: &DecisionStats) -> u64 {
        self.time("validate", &now.validate, &before.validate);
        self.time("vote", &now.vote, &before.vote);
        self.time("timestamp", &now.timestamp, &before.timestamp);
        self.time("decide", &now.decide, &before.decide);
        self.time("total", &now.total, &before.total);
        self.shed += now.shed.saturating_sub(before.shed);
        let mut decided = now.committed.saturating_sub(before.committed);
        self.committed += decided;
        for (reason, count) in &now.aborted {
            let aborted = count.saturating_sub(before.aborted.get(reason).copied().unwrap_or(0));
            *self.aborted.entry(*reason).or_default() += aborted;
            decided += aborted;
        }
        decided
    }

    fn add_branches(&mut self, shard: &str, now: &ShardStats, before: &ShardStats) -> u64 {
        self.time("waited", &now.waited, &before.waited);
        self.time("held", &now.held, &before.held);
        self.hottest.extend(now.hottest.iter().cloned().map(|(partition, per_second)| {
            HotPartition { shard: shard.into(), partition, per_second }
        }));
        now.staged.saturating_sub(before.staged)
    }

    fn time(&mut self, name: &'static str, now: &Histogram, before: &Histogram) {
        self.timings.entry(name).or_default().add(now, before);
    }
}
