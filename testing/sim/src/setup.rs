//! The cluster that a run uses: its shape, its limits, and how fast its parts are.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_model::cluster::{ClusterFile, Members, NodeEntry, Retention, StoreEntry};
use ledgerline_model::{StoreKind, Topology};
use ledgerline_protocol::Tuning;
use ledgerline_storage::PAGE_BYTES;

use crate::{Dice, ms, us};

pub const SEATS: &str = "seats";
pub const PAYMENTS: &str = "payments";
pub const ORDERS: &str = "orders";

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
}

impl Setup {
    /// `replicas` is the size of the groups of coordinators.
    pub fn random(dice: &mut Dice, replicas: usize) -> Self {
        let mut retention = Retention::default();
        if dice.percent(40) {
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
            network: dice.span(us(50), ms(5)),
            turn: dice.span(us(10), ms(2)),
            log: dice.span(us(200), ms(15)),
            background: dice.span(ms(1), ms(80)),
            skew: dice.pick(&[ms(0), ms(200)]),
        };
        Self { topology: shape.topology(), tuning: random_tuning(dice), pace }
    }

    /// For scripted runs: quick parts, small files, and queues that do not fill.
    pub fn steady(shape: Shape) -> Self {
        let pace =
            Pace { network: us(200), turn: us(50), log: ms(1), background: ms(2), skew: ms(0) };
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
        let entry = |name| NodeEntry { name, peer: String::new(), api: String::new() };
        let file = ClusterFile {
            id: "simulated".into(),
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

/// Files are always small. Each queue is either as long as in production, or tiny.
fn random_tuning(dice: &mut Dice) -> Tuning {
    let usual = Tuning::default();
    let page = PAGE_BYTES as u64;
    let mut queue = |usual, least, most| match dice.percent(20) {
        true => dice.scale(least, most) as usize,
        false => usual,
    };
    Tuning {
        backlog_bytes: queue(usual.backlog_bytes, 256, 8 << 10),
        waiters: queue(usual.waiters, 1, 8),
        shard_reads: queue(usual.shard_reads, 1, 8),
        attempts: queue(usual.attempts, 1, 8),
        transactions: queue(usual.transactions, 2, 16),
        transaction_bytes: queue(usual.transaction_bytes, 4 << 10, 16 << 10),
        requests: queue(usual.requests, 4, 32),
        feed_bytes: queue(usual.feed_bytes, 16 << 10, 32 << 10),
        segment_bytes: dice.scale(2, 32) * page,
        checkpoint_log_bytes: dice.scale(page / 2, 256 * page),
        checkpoint_table_bytes: dice.scale(256, 64 << 10) as usize,
        catch_up_bytes: dice.scale(1, 64 << 10) as usize,
        log_bytes: usual.log_bytes,
        block_bytes: dice.scale(64, 4 << 10) as usize,
        merge_runs: dice.usize(2..=5),
        chunk_bytes: dice.scale(1 << 10, 64 << 10) as usize,
        ..usual
    }
}
