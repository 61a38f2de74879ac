//! The cluster that a run uses: its shape, its limits, and how fast its parts are.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_model::cluster::{ClusterFile, Members, NodeEntry, Retention, StoreEntry};
use ledgerline_model::{Limits, StoreKind, Topology, limits};
use ledgerline_protocol::Tuning;
use ledgerline_storage::PAGE_BYTES;

use crate::{Dice, ms, us};

pub const SEATS: &str = "seats";
pub const PAYMENTS: &str = "payments";
pub const ORDERS: &str = "orders";

/// The longest that a message takes on average, one way, when nothing is wrong.
pub const LONGEST_LINK: Duration = ms(5);

#[derive(Clone, Debug)]
pub struct Setup {
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    pub pace: Pace,
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub coordinators: usize,
    /// Of the catalog and of each decision group.
    pub replicas: usize,
    pub decision_groups: usize,
    /// Of seats (at least one), payments and orders.
    pub shards: [usize; 3],
    pub retention: Retention,
}

/// How long things take when nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// A message, one way, on average.
    pub network: Duration,
    /// At most, for a turn, a job in the log's lane and any other job.
    pub turn: Duration,
    pub log: Duration,
    pub background: Duration,
    /// How wrong a wall clock can be.
    pub skew: Duration,
    /// A turn also takes this many times what [`ledgerline_protocol::work`] estimates for it.
    pub slowdown: u64,
}

impl Setup {
    /// `replicas` is the size of the groups of coordinators.
    pub fn random(dice: &mut Dice, replicas: usize) -> Self {
        let mut retention = Retention::default();
        // No receipt could show which seats were claimed under an id that has expired.
        if dice.percent(40) && !crate::claiming::is_told() {
            retention.outcomes_s = dice.u64(1..=6);
        }
        if dice.percent(60) {
            retention.versions_s = dice.u64(1..=4);
        }
        let shape = Shape {
            coordinators: replicas + dice.pick(&[0, 0, 0, 1, 2]),
            replicas,
            decision_groups: dice.pick(&[1, 1, 2, 3]),
            shards: [dice.usize(1..=2), dice.pick(&[0, 1, 1, 2]), dice.pick(&[0, 0, 1])],
            retention,
        };
        let pace = Pace {
            network: dice.span(us(50), LONGEST_LINK),
            turn: dice.span(us(10), ms(2)),
            log: dice.span(us(200), ms(15)),
            background: dice.span(ms(1), ms(80)),
            skew: dice.pick(&[ms(0), ms(200)]),
            slowdown: 0,
        };
        let setup = Self { topology: shape.topology(), tuning: random_tuning(dice), pace };
        // Only with orders do the two placements differ. A draw would give every old seed other faults.
        let is_new = shape.shards[2] > 0 && setup.tuning.merge_runs > 2;
        if is_new { setup.with_usual_registrars() } else { setup }
    }

    pub fn with_limits(self, limits: Limits) -> Self {
        Self { topology: Arc::new(Topology::clone(&self.topology).with_limits(limits)), ..self }
    }

    /// Shrinks the limits on a request until a few small rows reach them.
    pub fn with_small_limits(mut self, dice: &mut Dice) -> Self {
        let limits = random_limits(dice);
        // A coordinator's queues must have room for the largest transaction.
        let tuning = &mut self.tuning;
        tuning.transaction_bytes = tuning.transaction_bytes.max(2 * limits.request_bytes);
        tuning.feed_bytes = tuning.feed_bytes.max(4 * limits.request_bytes);
        self.with_limits(limits)
    }

    /// Makes work take time, on machines so slow that a small load keeps them busy. Their
    /// allowances shrink at least in step, and often until work is set aside after every row.
    pub fn with_slow_machines(mut self, dice: &mut Dice) -> Self {
        let slowdown = dice.scale(1, 128);
        let mut shrink = |work: u64, most| match dice.bool() {
            true => work / slowdown,
            false => work / slowdown / dice.scale(1, most),
        };
        let usual = Tuning::default();
        self.tuning.turn_work = shrink(usual.turn_work, 8);
        self.tuning.slice_work = shrink(usual.slice_work, 1_024).max(1);
        self.tuning.replay_work = shrink(usual.replay_work, 64);
        self.pace.slowdown = slowdown;
        self
    }

    /// Sizes queues and checkpoints as in production, in proportion to the machine's speed, so that
    /// each takes as long to fill or to drain as it would there.
    pub fn in_proportion(self) -> Self {
        let (usual, slowdown) = (Tuning::default(), self.pace.slowdown as usize);
        let tuning = Tuning {
            checkpoint_log_bytes: usual.checkpoint_log_bytes / slowdown as u64,
            checkpoint_table_bytes: usual.checkpoint_table_bytes / slowdown,
            catch_up_bytes: usual.catch_up_bytes / slowdown,
            merge_runs: usual.merge_runs,
            run_bytes: usual.run_bytes / slowdown as u64,
            index_cache_bytes: usual.index_cache_bytes / slowdown,
            backlog_bytes: usual.backlog_bytes / slowdown,
            waiters: usual.waiters / slowdown,
            attempts: usual.attempts / slowdown,
            transactions: usual.transactions / slowdown,
            transaction_bytes: usual.transaction_bytes / slowdown,
            feed_bytes: usual.feed_bytes / slowdown,
            requests: usual.requests / slowdown,
            ..self.tuning
        };
        Self { tuning, ..self }
    }

    /// Keeps the small files, but no request is turned away or held up for the sake of a tiny limit.
    pub fn with_usual_queues(self) -> Self {
        let Tuning { segment_bytes, checkpoint_log_bytes, catch_up_bytes, chunk_bytes, .. } =
            self.tuning;
        let Tuning { lends_when_busy, lent_entry_bytes, parcel_bytes, .. } = self.tuning;
        let usual = Tuning { lends_when_busy, lent_entry_bytes, parcel_bytes, ..Tuning::default() };
        let tuning =
            Tuning { segment_bytes, checkpoint_log_bytes, catch_up_bytes, chunk_bytes, ..usual };
        Self { tuning, ..self }
    }

    /// For scripted runs: quick parts, small files, and queues that do not fill.
    pub fn steady(shape: Shape) -> Self {
        let pace = Pace {
            network: us(200),
            turn: us(50),
            log: ms(1),
            background: ms(2),
            skew: ms(0),
            slowdown: 0,
        };
        let tuning = Tuning { segment_bytes: 64 * PAGE_BYTES as u64, ..Tuning::default() };
        Self { topology: shape.topology(), tuning, pace }
    }
}

impl Default for Shape {
    fn default() -> Self {
        let retention = Retention::default();
        Self { coordinators: 3, replicas: 3, decision_groups: 1, shards: [1, 1, 1], retention }
    }
}

impl Shape {
    fn topology(&self) -> Arc<Topology> {
        let mut names: Vec<_> = (0..self.coordinators).map(|n| format!("c{n}")).collect();
        let coordinators_from = |first: usize| -> Members {
            (0..self.replicas)
                .map(|seat| names[(first + seat) % self.coordinators].clone())
                .collect()
        };
        let catalog = coordinators_from(0);
        let decision_groups = (0..self.decision_groups).map(|n| coordinators_from(2 + n)).collect();

        let kinds = [StoreKind::Kv, StoreKind::Ledger, StoreKind::Documents];
        let mut stores = Vec::new();
        for ((name, kind), count) in [SEATS, PAYMENTS, ORDERS].iter().zip(kinds).zip(self.shards) {
            let members =
                |shard| Vec::from(["a", "b", "c"].map(|seat| format!("{name}{shard}{seat}")));
            let shards: Vec<_> = (0..count).map(members).collect();
            names.extend(shards.iter().flatten().cloned());
            stores.extend((count > 0).then(|| StoreEntry { name: (*name).into(), kind, shards }));
        }
        let entry = |name| NodeEntry { name, peer: String::new(), api: String::new(), zone: None };
        let file = ClusterFile {
            id: "simulated".into(),
            spares: Vec::new(),
            spare_coordinators: Vec::new(),
            first_version: ledgerline_model::layout::ClusterVersion::NEWEST,
            restore: None,
            homes: Vec::new(),
            old_disks: None,
            registrars: Vec::new(),
            shared_hosts: None,
            security: None,
            retention: self.retention,
            catalog,
            decision_groups,
            stores,
            nodes: names.into_iter().map(entry).collect(),
        };
        Arc::new(Topology::new(file).expect("every shape is a valid cluster"))
    }
}

/// As in production, one page always fits in what a request may examine and return, and the
/// simulator's own transactions fit in everything.
fn random_limits(dice: &mut Dice) -> Limits {
    let mut bytes = |least, most| dice.scale(least, most) as usize;
    let (name_bytes, value_bytes, memo_bytes) = (bytes(44, 128), bytes(72, 1_024), bytes(8, 64));
    let page_bytes = bytes(1, 2_048).max(bytes(1, 512));
    // A balance, and a last row that is the largest of documents or of entries.
    let one_page = page_bytes + 2 * limits::row_bytes(name_bytes, 0) + value_bytes.max(128);
    Limits {
        ops: bytes(8, 32),
        reads: bytes(2, 32),
        request_bytes: bytes(1_024, 8_192),
        name_bytes,
        value_bytes,
        memo_bytes,
        json_depth: bytes(3, 32),
        page_items: bytes(1, 1_000) as u32,
        page_bytes,
        examined_bytes: one_page + bytes(1, 8 * one_page as u64),
        effects_bytes: bytes(768, 8_192),
        answer_bytes: one_page + bytes(1, 8 * one_page as u64),
    }
}

/// Files are always small. Each queue is either as long as in production, or tiny.
fn random_tuning(dice: &mut Dice) -> Tuning {
    let usual = Tuning::default();
    let page = PAGE_BYTES as u64;
    let mut queue = |usual, least, most| match dice.percent(20) {
        true => dice.scale(least, most) as usize,
        false => usual,
    };
    let tuning = Tuning {
        backlog_bytes: queue(usual.backlog_bytes, 256, 8 << 10),
        waiters: queue(usual.waiters, 1, 8),
        replay_work: queue(usual.replay_work as usize, 1_000, 100_000) as u64,
        attempts: queue(usual.attempts, 1, 8),
        transactions: queue(usual.transactions, 2, 16),
        transaction_bytes: queue(usual.transaction_bytes, 4 << 10, 16 << 10),
        requests: queue(usual.requests, 4, 32),
        feed_bytes: queue(usual.feed_bytes, 16 << 10, 32 << 10),
        segment_bytes: dice.scale(2, 32) * page,
        checkpoint_log_bytes: dice.scale(page / 2, 256 * page),
        checkpoint_table_bytes: dice.scale(256, 64 << 10) as usize,
        catch_up_bytes: dice.scale(1, 64 << 10) as usize,
        block_bytes: dice.scale(64, 4 << 10) as usize,
        merge_runs: dice.usize(2..=5),
        chunk_bytes: dice.scale(1 << 10, 64 << 10) as usize,
        long_walk: dice.pick(&[0, 0, 2, usual.long_walk]),
        recent_pages_bytes: 4 << 10,
        turn_work: dice.scale(1_000, 2 * usual.turn_work),
        slice_work: dice.scale(1, usual.slice_work),
        ..usual
    };
    // These have no draws of their own, which would give every old seed other faults.
    let (run_bytes, index_cache_bytes) =
        (tuning.checkpoint_table_bytes as u64, tuning.catch_up_bytes);
    let recent_counters_bytes = [0, 2 << 10, usual.recent_counters_bytes][tuning.block_bytes % 3];
    let parcel_bytes = [1, 1, 1, 256][tuning.block_bytes % 4];
    let (lends_when_busy, lent_entry_bytes) = match tuning.chunk_bytes % 4 {
        0 => (0.0, 0),
        1 => (0.0, 128),
        _ => (usual.lends_when_busy, 0),
    };
    Tuning {
        // Most frames here are padding, so the usual share would never be reached.
        value_log_percent: [0, 0, 0, 1][tuning.block_bytes % 4],
        run_bytes,
        index_cache_bytes,
        recent_counters_bytes,
        lends_when_busy,
        lent_entry_bytes,
        parcel_bytes,
        ..tuning
    }
}
