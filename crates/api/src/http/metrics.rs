//! `/metrics`: the node's status, for Prometheus. Nothing is counted here, or on a request's path.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use ledgerline_model::layout::{ClusterVersion, Pool};
use ledgerline_model::status::{
    DecisionStats, Histogram, NodeStatus, ReplicaStatus, ShardStats, Standing, StorageStats,
    TurnStats, Work,
};
use ledgerline_model::{Reason, Topology};
use ledgerline_protocol::{Admin, Response};
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::{collector::Collector, metrics::MetricType, registry::Registry};
use tokio::time::Instant;

use crate::problem::Problem;
use crate::{Api, NodeHandle, Process, channel::Shed};

const MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Buckets end at these powers of two of microseconds (64 µs to 17 s), as the status's own do.
const BUCKET_POWERS: std::ops::RangeInclusive<u32> = 6..=24;
/// The end of the year 9999, which is how X.509 says that something does not expire.
const NEVER_UNIX_S: u64 = 253_402_300_799;

/// Metrics, for Prometheus
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, description = "OpenMetrics text.", body = str, content_type = "application/openmetrics-text"),
))]
pub async fn metrics(api: State<Api>) -> Result<impl IntoResponse, Problem> {
    let fetch = async {
        match api.ask_me(Admin::Status).await {
            Response::Status(status) => Ok(render(&api, &status).into()),
            other => Err(other),
        }
    };
    // The token for this is widely shown, and must not be a way to keep the node's thread busy.
    let text = api.metrics.since(Instant::now(), fetch).await?;
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], text))
}

fn render(api: &Api, status: &NodeStatus) -> String {
    let (channel, process, topology) = (&api.node, &api.process, &api.topology());
    let mut families = Families::default();
    let mut node = Labelled { families: &mut families, labels: Vec::new() };
    node.gauge("ready", "Whether this node can do its work", status.ready.into());
    node.gauge("resident_bytes", "The process's memory", resident_bytes().unwrap_or(0));
    node.process(process);
    node.turns(&status.turns);
    node.versions(topology);
    // Another node's layout may be stale.
    if status.replicas.iter().any(|it| it.group == Topology::CATALOG && it.serving) {
        node.layout(topology);
    }
    if topology.is_coordinator(status.node) {
        node.histogram("read_seconds", "How long snapshot reads took", &status.reads);
        node.counter("timers_failed", "Timers whose operations were refused", status.timers_failed);
        node.api(channel);
    }
    for replica in &status.replicas {
        let group = topology.group(replica.group);
        let mut labelled = node.with("group", &group.name);
        labelled.replica(replica);
        let is_away = replica.serving && topology.ranks().is_away(group, status.node);
        labelled.gauge("leads_away", "Whether it leads in place of a better home", is_away.into());
    }
    let (mut registry, mut page) = (Registry::with_prefix("ledgerline"), String::new());
    registry.register_collector(Box::new(families));
    text::encode(&mut page, &registry).expect("a string has room");
    page
}

/// Only Linux says.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}

impl Labelled<'_> {
    fn process(&mut self, process: &Process) {
        let help = "Lines that were dropped because standard error was not being read";
        self.counter("stderr_dropped_lines", help, (process.dropped_lines)());
        for (depth, lifetime) in process.certificates.iter().enumerate() {
            let mut position = self.with("certificate", lifetime.position.as_str());
            let (start, end) = (lifetime.start_unix_s(), lifetime.end_unix_s());
            position.with("depth", &depth.to_string()).certificate(start, end);
        }
        if process.certificates.is_empty() {
            self.with("certificate", "none").certificate(0, NEVER_UNIX_S);
        }
    }

    fn certificate(&mut self, start_unix_s: u64, end_unix_s: u64) {
        self.gauge("certificate_start_timestamp_seconds", "When it became valid", start_unix_s);
        self.gauge("certificate_expiry_timestamp_seconds", "When it expires", end_unix_s);
    }

    fn versions(&mut self, topology: &Topology) {
        let active = topology.layout().versions.active;
        self.gauge("cluster_version", "The cluster version that is in use", active.0.into());
        self.gauge(
            "build_version",
            "The newest that this build has",
            ClusterVersion::NEWEST.0.into(),
        );
    }

    fn layout(&mut self, topology: &Topology) {
        let zone_of = |node| topology.node(node).zone.as_deref();
        let nodes = topology.nodes().filter(|&it| topology.pool_of(it) != Pool::Removed);
        let zones = BTreeSet::from_iter(nodes.filter_map(zone_of));
        self.gauge("zones", "Zones that the cluster has nodes in", zones.len() as u64);
        for group in topology.coordinator_groups().iter().chain(topology.layout().serving_shards())
        {
            let within =
                |&zone| group.members.iter().filter(|&&it| zone_of(it) == Some(zone)).count();
            let most = zones.iter().map(within).max().unwrap_or(0) as u64;
            let mut it = self.with("group", &group.name);
            it.gauge("replicas", "Of each group that should serve now", group.members.len() as u64);
            it.gauge("replicas_in_one_zone", "The most of them that share a zone", most);
        }
    }

    fn api(&mut self, channel: &NodeHandle) {
        for (name, why) in [
            ("beyond_window", Shed::BeyondWindow),
            ("queue_full", Shed::QueueFull),
            ("timed_out_in_queue", Shed::TimedOutInQueue),
            ("answers_uncollected", Shed::AnswersUncollected),
            ("held_off", Shed::HeldOff),
        ] {
            let help = "Requests that the API turned away itself";
            self.with("reason", name).counter("api_shed", help, channel.count_of(why));
        }
        let bytes = channel.answers().bytes() as u64;
        self.gauge("api_uncollected_bytes", "Answers that clients have yet to collect", bytes);
    }

    fn turns(&mut self, turns: &TurnStats) {
        self.histogram("turn_seconds", "Turns of the core thread", &turns.wall);
        self.histogram("turn_cpu_seconds", "The same turns, in CPU time", &turns.cpu);
        let longest = Sample::Microseconds(turns.recent_max_us);
        self.add("turn_recent_max_seconds", "The longest turn of the last 30 to 60 s", longest);
        let longest = Sample::Microseconds(turns.recent_max_cpu_us);
        self.add("turn_cpu_recent_max_seconds", "The same, in CPU time", longest);
    }

    fn replica(&mut self, replica: &ReplicaStatus) {
        let ReplicaStatus { storage, standing, .. } = replica;
        let (is_sound, is_halted) = (*standing == Standing::Sound, replica.halt().is_some());
        self.gauge("leader", "Whether this replica leads and serves", replica.serving.into());
        self.gauge("has_leader", "Whether it knows a leader", replica.leader.is_some().into());
        self.gauge("sound", "Whether its disk is known to be current", is_sound.into());
        self.gauge("halted", "Whether it has found commits lost, and waits", is_halted.into());
        let losses = storage.losses.len() as u64;
        self.gauge("losses", "Losses that its group went on from, and nobody has cleared", losses);
        self.gauge("term", "The latest term that it knows", replica.term.0);
        self.gauge("last_index", "The end of its log", replica.last_index);
        self.gauge("applied_index", "How much of the log it has applied", replica.applied_index);
        self.counter("elections_won", "Elections that it won", storage.elections_won);
        self.counter("log_entries", "Entries written to the log", storage.log_entries);
        self.counter("log_bytes", "Bytes written to the log", storage.log_bytes);
        self.histogram("log_sync_seconds", "Forced writes of the log", &storage.log_syncs);
        self.counter("checkpoints", "Checkpoints taken", storage.checkpoints);
        self.counter("merges", "Merges of the table's runs", storage.merges);
        self.counter("snapshots_installed", "Snapshots received", storage.snapshots_installed);
        self.disk(storage);
        match &replica.work {
            Work::Catalog { timestamps, .. } => {
                self.counter("timestamps", "Timestamps issued", *timestamps);
            }
            Work::Decision(stats) => self.decision(stats),
            Work::Shard(stats) => self.shard(stats),
        }
    }

    fn disk(&mut self, it: &StorageStats) {
        self.gauge("disk_bytes", "The size of the replica's file system", it.disk_bytes);
        self.gauge("disk_free_bytes", "How much of it is free", it.disk_free_bytes);
        self.gauge("disk_short", "Whether only the reserve is free", it.disk_short.into());
        self.gauge("log_disk_bytes", "The size of the log's files", it.log_disk_bytes);
        self.gauge("archive_bytes", "Old log that is kept for an absent peer", it.archive_bytes);
        self.gauge("trail_bytes", "Old log that is kept for archives and the feed", it.trail_bytes);
        self.gauge("table_disk_bytes", "The size of the table's files", it.table_disk_bytes);
        self.gauge("set_aside_bytes", "The size of its damaged-* files", it.set_aside_bytes);
        self.gauge("table_runs", "The number of the table's files", it.table_runs);
        self.gauge("table_layers", "Layers of files that a lookup may ask", it.table_layers);
        self.gauge("merges_behind", "Whether writes wait for merges", it.merges_behind.into());
        self.gauge("table_memory_bytes", "Rows that are in no file yet", it.table_memory_bytes);
        self.gauge("index_cache_bytes", "Indexes and filters in memory", it.index_cache_bytes);
        self.gauge("log_memory_bytes", "Entries of the log in memory", it.log_memory_bytes);
        self.gauge("memory_budget_bytes", "Its share of the node's budget", it.memory_budget_bytes);
        self.gauge("scrub_age_seconds", "Since all of the table was known intact", it.scrub_age_s);
    }

    fn decision(&mut self, stats: &DecisionStats) {
        self.gauge("in_flight", "Transactions being driven now", stats.in_flight);
        self.gauge("kept", "Committed branches that shards have yet to log", stats.kept);
        self.gauge("archive_age_seconds", "Since the stalest archive moved", stats.archive_age_s);
        self.counter("committed", "Transactions committed", stats.committed);
        for reason in Reason::ALL {
            let count = stats.aborted.get(&reason).copied().unwrap_or(0);
            self.with("reason", reason.as_str()).counter("aborted", "Transactions aborted", count);
        }
        self.counter("shed", "Requests turned away by overload", stats.shed);
        self.counter("restarts", "Attempts undone in order to try again", stats.restarts);
        self.histogram("transaction_seconds", "From arrival to outcome", &stats.total);
        self.histogram("undo_seconds", "From abort until keys are free, sampled", &stats.undo);
        for (phase, histogram) in [
            ("validate", &stats.validate),
            ("vote", &stats.vote),
            ("timestamp", &stats.timestamp),
            ("decide", &stats.decide),
        ] {
            self.with("phase", phase).histogram("phase_seconds", "Phases of commit", histogram);
        }
        for (wait, histogram) in stats.waits.by_name() {
            self.with("for", wait).histogram("wait_seconds", "What a commit waits for", histogram);
        }
    }

    fn shard(&mut self, stats: &ShardStats) {
        self.gauge("holders", "Attempts that hold keys now", stats.holders);
        self.gauge("in_doubt", "Holders that the shard is asking about", stats.in_doubt);
        self.gauge("oldest_lock_ms", "The age of the oldest holder", stats.oldest_lock_ms);
        self.gauge("waiters", "Branches that wait for keys now", stats.waiters);
        self.counter("shard_messages", "Stage requests and finishes received", stats.messages);
        self.counter("staged", "Branches voted for", stats.staged);
        self.counter("undone", "Staged branches that were undone", stats.undone);
        self.counter("replayed", "Committed branches run again on taking over", stats.replayed);
        self.counter("lost", "Commits lost here or by a decision group", stats.lost);
        self.counter("refused", "Branches refused", stats.refused);
        self.counter("queued", "Branches that had to wait for keys", stats.queued);
        self.counter("shard_reads", "Reads taken on", stats.reads);
        self.histogram("held_seconds", "From claim to finish", &stats.held);
        self.histogram("waited_seconds", "Time in a wait queue", &stats.waited);
    }
}

type Labels = Vec<(&'static str, String)>;

/// By name, because the format wants all samples of a name together.
#[derive(Debug, Default)]
struct Families(BTreeMap<&'static str, Family>);

#[derive(Debug)]
struct Family {
    help: &'static str,
    samples: Vec<(Labels, Sample)>,
}

#[derive(Debug)]
enum Sample {
    Gauge(u64),
    /// A gauge that is shown in seconds.
    Microseconds(u64),
    Counter(u64),
    Histogram(Histogram),
}

/// Adds samples, all with the same labels.
struct Labelled<'a> {
    families: &'a mut Families,
    labels: Labels,
}

impl Labelled<'_> {
    fn with(&mut self, label: &'static str, value: &str) -> Labelled<'_> {
        let labels = self.labels.iter().cloned().chain([(label, value.into())]).collect();
        Labelled { families: self.families, labels }
    }

    fn gauge(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add(name, help, Sample::Gauge(value));
    }

    fn counter(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add(name, help, Sample::Counter(value));
    }

    fn histogram(&mut self, name: &'static str, help: &'static str, value: &Histogram) {
        self.add(name, help, Sample::Histogram(value.clone()));
    }

    fn add(&mut self, name: &'static str, help: &'static str, sample: Sample) {
        let family = self.families.0.entry(name).or_insert(Family { help, samples: Vec::new() });
        family.samples.push((self.labels.clone(), sample));
    }
}

impl Collector for Families {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, Family { help, samples }) in &self.0 {
            let mut family = encoder.encode_descriptor(name, help, None, samples[0].1.kind())?;
            match &samples[..] {
                [(labels, sample)] if labels.is_empty() => sample.encode(family)?,
                _ => (samples.iter()).try_for_each(|(labels, sample)| {
                    sample.encode(family.encode_family(labels)?)
                })?,
            }
        }
        Ok(())
    }
}

impl Sample {
    fn kind(&self) -> MetricType {
        match self {
            Self::Gauge(_) | Self::Microseconds(_) => MetricType::Gauge,
            Self::Counter(_) => MetricType::Counter,
            Self::Histogram(_) => MetricType::Histogram,
        }
    }

    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        match self {
            Self::Gauge(value) => encoder.encode_gauge(value),
            Self::Microseconds(us) => encoder.encode_gauge(&(*us as f64 / 1e6)),
            Self::Counter(value) => encoder.encode_counter::<NoLabelSet, _, u64>(value, None),
            Self::Histogram(histogram) => {
                let (sum, count) = (histogram.sum().as_secs_f64(), histogram.count());
                encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets(histogram), None)
            }
        }
    }
}

/// Each bucket's bound in seconds and its own count. The last has no bound.
fn buckets(histogram: &Histogram) -> Vec<(f64, u64)> {
    let bounds = BUCKET_POWERS.map(|power| f64::from(1 << power) / 1e6).chain([f64::INFINITY]);
    let mut buckets: Vec<_> = bounds.map(|bound| (bound, 0)).collect();
    for (bound, count) in histogram.buckets() {
        let at = buckets.partition_point(|(end, _)| *end < bound.as_micros() as f64 / 1e6);
        buckets[at].1 += count;
    }
    buckets
}
