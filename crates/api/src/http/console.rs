//! The console: one page, built into the binary, and the overview that it polls.
//!
//! However many consoles ask, a coordinator surveys the cluster at most once in [`FRESH_FOR`], and
//! not at all while none is open. Rates and quantiles are the difference between two surveys.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, time::Duration};

use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::{extract::State, response::IntoResponse, routing::get};
use bytes::Bytes;
use ledgerline_model::overview::{ClusterStatus, GroupStatus, LayoutStatus, ShardLock};
use ledgerline_model::status::{
    DecisionStats, Histogram, LockState, NodeStatus, ReplicaStatus, ShardStats, Standing, Work,
};
use ledgerline_model::{Group, NodeId, Reason, Topology};
use serde::Serialize;
use tokio::{sync::Mutex, time::Instant};

use crate::{Api, route::Route};

/// A little under the page's period, so that a lone console gets news each time.
const FRESH_FOR: Duration = Duration::from_millis(900);
/// An average over longer than this would not be "now".
const COMPARABLE_FOR: Duration = Duration::from_secs(5);
const SHARDS_ASKED: usize = 3;
const LOCKS_ASKED: u32 = 300;
const LOCKS_SHOWN: usize = 20;
const PARTITIONS_SHOWN: usize = 8;

/// The page shows keys, which anyone may have written. None of them may become code.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn page() -> [Route; 4] {
    let file = |media_type, content: &'static str| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        get(async move || (headers, content))
    };
    [
        Route::open(
            "/",
            file("text/html; charset=utf-8", include_str!("../../console/index.html")),
        ),
        Route::open(
            "/console.js",
            file("text/javascript", include_str!("../../console/console.js")),
        ),
        Route::open("/console.css", file("text/css", include_str!("../../console/console.css"))),
        Route::open(
            "/console.svg",
            file("image/svg+xml", include_str!("../../console/console.svg")),
        ),
    ]
}

/// The last survey. Whoever holds the lock is taking the next, and the others wait for it.
#[derive(Default)]
pub struct Console(Mutex<Option<Survey>>);

struct Survey {
    number: u64,
    began: Instant,
    status: ClusterStatus,
    overview: Bytes,
}

/// Its shape belongs to the page, and is no part of the API.
pub async fn overview(State(api): State<Api>) -> impl IntoResponse {
    let mut last = api.console.0.lock().await;
    let survey = match &*last {
        Some(survey) if survey.began.elapsed() < FRESH_FOR => survey,
        earlier => {
            let survey = Survey::take(&api, earlier.as_ref()).await;
            last.insert(survey)
        }
    };
    ([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], survey.overview.clone())
}

impl Survey {
    async fn take(api: &Api, earlier: Option<&Survey>) -> Self {
        let (number, began) = (earlier.map_or(1, |it| it.number + 1), Instant::now());
        let status = api.cluster_status().await;
        let earlier = earlier.filter(|it| began - it.began < COMPARABLE_FOR);
        let mut overview = Overview {
            survey: number,
            seconds: earlier.map(|it| (began - it.began).as_secs_f64()),
            ..Overview::new(&api.topology(), &status, earlier.map(|it| &it.status))
        };
        overview.locks = contended_locks(api, &overview.groups).await;
        let overview = serde_json::to_vec(&overview).expect("it is JSON").into();
        Self { number, began, status, overview }
    }
}

/// Those in doubt, those that wait, and those that are waited for. Any other is gone before it is
/// drawn. Only the worst shards are asked, so the cost does not grow with the cluster.
async fn contended_locks(api: &Api, rows: &[GroupRow]) -> Vec<ShardLock> {
    let trouble = |row: &GroupRow| (row.status.in_doubt, row.waiters);
    let topology = api.topology();
    let mut shards: Vec<_> = topology.groups().iter().zip(rows).collect();
    shards.retain(|(_, row)| trouble(row) > (0, 0));
    shards.sort_by_key(|(_, row)| Reverse(trouble(row)));
    let worst = shards.into_iter().take(SHARDS_ASKED).map(|(shard, row)| (shard, row.leader));
    let all = api.locks_of(worst.collect(), LOCKS_ASKED).await.locks;

    let waiters = all.iter().filter(|lock| lock.holder.state == LockState::Waiting);
    let wanted: BTreeSet<_> = waiters.flat_map(|lock| &lock.holder.keys).collect();
    let matters = |ShardLock { holder, .. }: &&ShardLock| {
        holder.state == LockState::InDoubt || holder.keys.iter().any(|key| wanted.contains(key))
    };
    all.iter().filter(matters).take(LOCKS_SHOWN).cloned().collect()
}

/// Counts and timings are of the last `seconds`. Without an earlier survey, they are empty.
#[derive(Default, Serialize)]
struct Overview {
    survey: u64,
    seconds: Option<f64>,
    nodes: usize,
    layout: LayoutStatus,
    silent: Vec<String>,
    /// Hosts, each with those of its nodes that are safe to restart alone.
    restartable: Vec<(String, Vec<String>)>,
    committed: u64,
    aborted: BTreeMap<Reason, u64>,
    shed: u64,
    timings: BTreeMap<&'static str, Timing>,
    hottest: Vec<HotPartition>,
    groups: Vec<GroupRow>,
    locks: Vec<ShardLock>,
}

#[derive(Serialize)]
struct HotPartition {
    shard: String,
    partition: String,
    per_second: u64,
}

#[derive(Serialize)]
struct GroupRow {
    #[serde(flatten)]
    status: GroupStatus,
    #[serde(skip)]
    leader: Option<NodeId>,
    /// Of each member; `None` if it is silent.
    standings: Vec<Option<Standing>>,
    /// Timestamps issued, transactions decided, or branches staged.
    work: u64,
    waiters: u64,
    sync: Timing,
}

#[derive(Default)]
struct Timing(Histogram);

impl Timing {
    fn add(&mut self, now: &Histogram, before: &Histogram) {
        self.0.merge(&now.since(before));
    }
}

impl Serialize for Timing {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let ms = |quantile| self.0.quantile(quantile).map(|bound| bound.as_micros() as f64 / 1e3);
        serde_json::json!({"count": self.0.count(), "p50_ms": ms(0.5), "p99_ms": ms(0.99)})
            .serialize(serializer)
    }
}

impl Overview {
    fn new(topology: &Topology, now: &ClusterStatus, before: Option<&ClusterStatus>) -> Self {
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
        self.groups.push(GroupRow { status, leader, standings, work, waiters, sync });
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
