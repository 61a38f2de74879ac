//! What the nodes say that they did during a phase: the difference of two statuses.

use std::collections::BTreeMap;

use ledgerline_model::Reason;
use ledgerline_model::overview::{ClusterStatus, GroupStatus};
use ledgerline_model::status::{
    DecisionStats, Histogram, NodeStatus, ReplicaStatus, ShardStats, StorageStats, Work,
};
use serde::Serialize;

use super::tail::Tail;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Inside {
    /// The coordinators' steps, then each store's.
    pub steps: Vec<Step>,
    /// Goodput: what the decision leaders committed in the phase, whenever its buyers had arrived.
    pub commits_per_s: f64,
    pub syncs_per_s: f64,
    pub log_bytes_per_s: f64,
    pub elections_won: u64,
    pub checkpoints: u64,
    pub snapshots_installed: u64,
    pub aborted: BTreeMap<Reason, u64>,
    pub shed: u64,
    pub restarts: u64,
    pub staged: u64,
    pub queued: u64,
    /// Wasted work: branches that a store voted for and then undid.
    pub undone: u64,
    /// The longest turn of any node's core thread, by the wall clock and by the thread's own CPU time.
    pub longest_turn: Option<Turn>,
    pub longest_turn_cpu: Option<Turn>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Turn {
    /// Up to an eighth too high.
    pub ms: f64,
    pub node: String,
}

/// The nodes' histograms are coarse: these quantiles may be an eighth too high.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    /// `coordinators`, `catalog` or a store.
    pub place: String,
    pub name: &'static str,
    pub count: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub tail: Option<Tail>,
}

pub const COORDINATORS: &str = "coordinators";

#[derive(Default)]
struct Sums {
    totals: Inside,
    /// For each place and step, by node.
    histograms: Vec<(String, &'static str, BTreeMap<String, Histogram>)>,
    /// The one that is being added.
    node: String,
}

impl Inside {
    pub(super) fn between(before: &ClusterStatus, after: &ClusterStatus, seconds: f64) -> Self {
        let mut sums = Sums::default();
        for (before, node) in before.nodes.iter().zip(&after.nodes) {
            let Some(now) = &node.status else { continue };
            sums.add_node(&after.groups, &node.name, now, before.status.as_ref());
        }

        let Sums { mut totals, histograms, .. } = sums;
        totals.commits_per_s /= seconds;
        totals.syncs_per_s /= seconds;
        totals.log_bytes_per_s /= seconds;
        let step = |(place, name, by_node): (String, _, BTreeMap<_, _>)| {
            let (mut histogram, tail) = (Histogram::default(), Tail::of(&by_node));
            by_node.values().for_each(|it| histogram.merge(it));
            let ms = |quantile| Some(histogram.quantile(quantile)?.as_secs_f64() * 1e3);
            let count = histogram.count();
            let mean_ms = histogram.sum().as_secs_f64() * 1e3 / count as f64;
            Some(Step { place, name, count, mean_ms, p50_ms: ms(0.5)?, p99_ms: ms(0.99)?, tail })
        };
        totals.steps = histograms.into_iter().filter_map(step).collect();
        totals
    }

    /// Branches that the stores voted for in vain for each refusal.
    pub fn waste_per_refusal(&self) -> Option<f64> {
        let refusals = self.aborted.values().sum::<u64>() as f64;
        (refusals > 0.0).then(|| self.undone as f64 / refusals)
    }
}

impl Turn {
    fn keep_longest(longest: &mut Option<Self>, node: &str, turns: &Histogram) {
        let Some(ms) = turns.quantile(1.0).map(|turn| turn.as_secs_f64() * 1e3) else { return };
        if longest.as_ref().is_none_or(|longest| longest.ms < ms) {
            *longest = Some(Self { ms, node: node.into() });
        }
    }
}

impl Sums {
    fn add_node(
        &mut self,
        groups: &[GroupStatus],
        name: &str,
        now: &NodeStatus,
        then: Option<&NodeStatus>,
    ) {
        self.node = name.into();
        // Counters that went back belong to a node that was restarted, and count from zero.
        let syncs = |replica: &ReplicaStatus| replica.storage.log_syncs.count();
        let then = then.filter(|then| {
            then.replicas
                .iter()
                .zip(&now.replicas)
                .all(|(then, now)| then.group == now.group && syncs(then) <= syncs(now))
        });
        let own = groups.iter().filter(|group| group.members.iter().any(|member| member == name));
        for (index, (now, group)) in now.replicas.iter().zip(own).enumerate() {
            self.add_replica(&group.name, now, then.and_then(|then| then.replicas.get(index)));
        }
        let turns = then.map(|then| then.turns.clone()).unwrap_or_default();
        Turn::keep_longest(&mut self.totals.longest_turn, name, &now.turns.wall.since(&turns.wall));
        Turn::keep_longest(
            &mut self.totals.longest_turn_cpu,
            name,
            &now.turns.cpu.since(&turns.cpu),
        );
        let then = then.map(|then| then.reads.clone()).unwrap_or_default();
        self.add(COORDINATORS, "read", &now.reads, &then);
    }

    fn add_replica(&mut self, group: &str, now: &ReplicaStatus, then: Option<&ReplicaStatus>) {
        let place = match now.work {
            Work::Catalog { .. } => group,
            Work::Decision(_) => COORDINATORS,
            Work::Shard(_) => group.rsplit_once('-').map_or(group, |(store, _)| store),
        };
        match (&now.work, then.map(|then| &then.work)) {
            (Work::Catalog { .. }, _) => {}
            (Work::Decision(now), Some(Work::Decision(then))) => self.add_decisions(now, then),
            (Work::Decision(now), _) => self.add_decisions(now, &DecisionStats::default()),
            (Work::Shard(now), Some(Work::Shard(then))) => self.add_shard(place, now, then),
            (Work::Shard(now), _) => self.add_shard(place, now, &ShardStats::default()),
        }
        let nothing = StorageStats::default();
        self.add_storage(place, &now.storage, then.map_or(&nothing, |then| &then.storage));
    }

    fn add_decisions(&mut self, now: &DecisionStats, then: &DecisionStats) {
        self.totals.commits_per_s += now.committed.saturating_sub(then.committed) as f64;
        self.totals.shed += now.shed.saturating_sub(then.shed);
        self.totals.restarts += now.restarts.saturating_sub(then.restarts);
        for (reason, count) in &now.aborted {
            let more = count.saturating_sub(then.aborted.get(reason).copied().unwrap_or(0));
            *self.totals.aborted.entry(*reason).or_default() += more;
        }
        self.add(COORDINATORS, "validate", &now.validate, &then.validate);
        self.add(COORDINATORS, "vote", &now.vote, &then.vote);
        self.add(COORDINATORS, "timestamp", &now.timestamp, &then.timestamp);
        self.add(COORDINATORS, "decide", &now.decide, &then.decide);
        self.add(COORDINATORS, "total", &now.total, &then.total);
        self.add(COORDINATORS, "undo", &now.undo, &then.undo);
        for ((name, now), (_, then)) in now.waits.by_name().into_iter().zip(then.waits.by_name()) {
            self.add(COORDINATORS, name, now, then);
        }
    }

    fn add_shard(&mut self, store: &str, now: &ShardStats, then: &ShardStats) {
        self.totals.staged += now.staged.saturating_sub(then.staged);
        self.totals.queued += now.queued.saturating_sub(then.queued);
        self.totals.undone += now.undone.saturating_sub(then.undone);
        self.add(store, "held", &now.held, &then.held);
        self.add(store, "waited", &now.waited, &then.waited);
    }

    fn add_storage(&mut self, place: &str, now: &StorageStats, then: &StorageStats) {
        let totals = &mut self.totals;
        totals.syncs_per_s += now.log_syncs.since(&then.log_syncs).count() as f64;
        totals.log_bytes_per_s += now.log_bytes.saturating_sub(then.log_bytes) as f64;
        totals.elections_won += now.elections_won.saturating_sub(then.elections_won);
        totals.checkpoints += now.checkpoints.saturating_sub(then.checkpoints);
        totals.snapshots_installed +=
            now.snapshots_installed.saturating_sub(then.snapshots_installed);
        self.add(place, "sync", &now.log_syncs, &then.log_syncs);
    }

    fn add(&mut self, place: &str, name: &'static str, now: &Histogram, then: &Histogram) {
        let known = self.histograms.iter().position(|(p, n, _)| p == place && *n == name);
        let at = known.unwrap_or_else(|| {
            self.histograms.push((place.into(), name, BTreeMap::new()));
            self.histograms.len() - 1
        });
        self.histograms[at].2.entry(self.node.clone()).or_default().merge(&now.since(then));
    }
}
