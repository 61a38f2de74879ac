//! The load: requests begin at a steady rate, however the cluster fares.
//!
//! It checks nothing. It is there to make a wrong answer likely if one is possible: few keys, tight
//! bounds, short timeouts, and clients that resend, race and cancel their own requests.

pub mod lists;
mod sale;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use ledgerline_client::{Documents, Kv, Ledger};
use ledgerline_model::{
    Basis, GroupId, Op, Outcome, Read, ReadRequest, ReadResponse, StoreKind, Transaction,
};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{interval, sleep};

use crate::recorder::{PATIENCE, Recorder, Way};

const SEATS: &str = "seats";
const PAYMENTS: &str = "payments";
const ORDERS: &str = "orders";

/// While this many visits are under way, no more begin.
const VISITS: usize = 4_096;
const BALLAST_KEYS: u32 = 48;
const BALLAST_BYTES: usize = 32 << 10;

pub struct Workload {
    pub recorder: Arc<Recorder>,
    era: u32,
}

pub struct Load {
    stop: oneshot::Sender<()>,
    task: JoinHandle<Result<()>>,
}

/// One client's business.
struct Visit {
    workload: Arc<Workload>,
    /// From 0, in the order in which visits begin. The contended keys move on as it grows.
    number: u64,
    rng: Rng,
}

impl Workload {
    pub fn new(era: u32, recorder: Arc<Recorder>) -> Self {
        Self { recorder, era }
    }

    /// Opens the accounts.
    pub async fn prepare(&self) -> Result<()> {
        let payments = Ledger::new(PAYMENTS);
        let plain = sale::accounts(self).chain(lists::accounts(self));
        let mut ops = Vec::<Op>::from_iter(plain.map(|name| payments.open(name).into()));
        ops.extend((0..lists::WIDEST).map(|it| payments.open(self.mint(it)).overdraft().into()));
        self.commit_surely(ops).await?;
        let funds = stream::iter(sale::funds(self)).map(|op| self.commit_surely(vec![op]));
        funds.buffer_unordered(64).try_collect().await
    }

    pub fn start(self: &Arc<Self>, runtime: &Runtime, per_second: u32, mut rng: Rng) -> Load {
        let (workload, (stop, mut stopped)) = (self.clone(), oneshot::channel());
        let task = runtime.spawn(async move {
            let (mut visits, mut number) = (JoinSet::new(), 0);
            let mut ticks = interval(Duration::from_secs(1) / per_second);
            while stopped.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
                ticks.tick().await;
                while visits.try_join_next().transpose()?.is_some() {}
                if visits.len() < VISITS {
                    visits
                        .spawn(Visit { workload: workload.clone(), number, rng: rng.fork() }.run());
                    number += 1;
                }
            }
            while visits.join_next().await.transpose()?.is_some() {}
            Ok(())
        });
        Load { stop, task }
    }

    /// Operations that every shard must log and vote on, and that contend with nothing.
    pub fn canary(&self) -> Vec<Op> {
        let mut ops = Vec::new();
        for store in self.recorder.topology().stores() {
            for &shard in &store.shards {
                let names = std::iter::repeat_with(|| self.name("canary", fastrand::u64(..)));
                let name = { names }.find(|name| store.shard_of(name) == shard).expect("endless");
                ops.push(match store.kind {
                    StoreKind::Kv => Kv::new(SEATS).put(name, "-", "-").into(),
                    StoreKind::Documents => {
                        Documents::new(ORDERS).check(name, "-").if_absent().into()
                    }
                    StoreKind::Ledger => Ledger::new(PAYMENTS).open(name).into(),
                });
            }
        }
        ops
    }

    /// One shard is written to so heavily that it checkpoints every few seconds, merges, and has to
    /// send snapshots. It is the same in every era, so that its runs pile up.
    pub fn ballast_shard(&self) -> GroupId {
        self.recorder.topology().store_named(SEATS).expect("every shape has it").shards[0]
    }

    fn ballast(&self) -> String {
        let seats = self.recorder.topology().store_named(SEATS).expect("every shape has it");
        let mut names = (0..).map(|number| self.name("ballast", number));
        names.find(|name| seats.shard_of(name) == self.ballast_shard()).expect("endless")
    }

    fn mint(&self, number: usize) -> String {
        self.name("mint", number as u64)
    }

    fn name(&self, kind: &str, number: u64) -> String {
        format!("{kind}-{}.{number}", self.era)
    }

    async fn commit_surely(&self, ops: Vec<Op>) -> Result<()> {
        let (way, deadline) = (Way { via: None, timeout: PATIENCE / 2 }, Instant::now() + PATIENCE);
        loop {
            let transaction = self.recorder.enter(Transaction::new(ops.clone()));
            match self.recorder.commit(way, &transaction).await {
                Some(Outcome::Committed(_)) => return Ok(()),
                other => {
                    let may_pass = matches!(other, Some(Outcome::Aborted { reason, .. }) if reason.is_transient());
                    ensure!(may_pass && Instant::now() < deadline, "it ended as {other:?}");
                }
            }
        }
    }
}

impl Load {
    /// Lets the visits that have begun come to their end.
    pub async fn finish(self) -> Result<()> {
        drop(self.stop);
        self.task.await?
    }
}

impl Visit {
    async fn run(mut self) {
        match self.rng.u32(..100) {
            0..35 => self.check_out().await,
            35..39 => self.refund().await,
            39..47 => self.pass_money_around().await,
            47..57 => self.count().await,
            57..67 => self.audit().await,
            67..87 => self.append_to_lists().await,
            87..97 => self.read_lists().await,
            _ => self.shift_ballast().await,
        }
    }

    async fn shift_ballast(&mut self) {
        let (seats, partition) = (Kv::new(SEATS), self.workload.ballast());
        let key = self.rng.u32(..BALLAST_KEYS).to_string();
        if self.rng.u32(..10) == 0 {
            self.read(vec![seats.get(partition, key)]).await;
        } else {
            // Noise, since logs and tables are compressed.
            let mut noise = self.rng.fork();
            let value = String::from_iter((0..BALLAST_BYTES).map(|_| noise.alphanumeric()));
            self.commit(vec![seats.put(partition, key, value).into()], None).await;
        }
    }

    async fn read(&mut self, reads: Vec<Read>) -> Option<ReadResponse> {
        let way = self.way();
        self.workload.recorder.read(way, ReadRequest { snapshot: None, reads }).await
    }

    /// An id that is still unknown after this is left for the next heal to resolve.
    async fn commit(&mut self, ops: Vec<Op>, basis: Option<Basis>) {
        let (first, second, third) = (self.way(), self.way(), self.way());
        let recorder = &self.workload.recorder;
        let transaction = recorder.enter(Transaction { basis, ..Transaction::new(ops) });
        let (id, rivalry) = (transaction.id(), self.rng.u32(..100));
        let delay = Duration::from_millis(self.rng.u64(..8));
        let rival = async {
            if rivalry < 6 {
                sleep(delay).await;
            }
            match rivalry {
                0..2 => recorder.commit(second, &transaction).await,
                2..4 => recorder.resolve(second, id).await,
                4..6 => recorder.lookup(second, id).await,
                _ => None,
            }
        };
        let (outcome, _) = tokio::join!(biased; recorder.commit(first, &transaction), rival);
        match self.rng.u32(..if outcome.is_some() { 100 } else { 4 }) {
            0 => recorder.commit(third, &transaction).await,
            1 => recorder.resolve(third, id).await,
            2 => recorder.lookup(third, id).await,
            _ => None,
        };
    }

    /// Some calls go to any coordinator, which is how deposed leaders come to be asked.
    fn way(&mut self) -> Way {
        let coordinators = self.workload.recorder.topology().coordinators();
        let any = coordinators[self.rng.usize(..coordinators.len())];
        let longest_ms = if self.rng.u32(..10) == 0 { 30 } else { 3_000 };
        let timeout = Duration::from_millis(self.rng.u64(1..longest_ms));
        Way { via: (self.rng.u32(..4) == 0).then_some(any), timeout }
    }
}
