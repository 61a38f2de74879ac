//! Buyers who come at a steady rate to the default twelve coordinators, on one machine with one slow disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fmt, iter, mem, time::Duration};

use ledgerline_model::{GroupId, NodeId, Op, Transaction, TxnId};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Dice, Setup, Shape, Sim, Time, ms, us};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout};

use super::api::{self, Api};
use crate::{Client, Verdict};

/// A buyer stands for so many real ones: the nodes' work takes that much longer, and the windows are that much smaller.
const SCALE: usize = 20;
const COORDINATORS: usize = 12;
const GROUPS: usize = 11;
/// As in `ledgerline bench`, a buyer leaves before the client's timeout.
const PATIENCE: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(11);

/// The rates are for a second.
#[derive(Clone, Copy)]
pub struct Scene {
    pub buyers: u64,
    /// A second application's small commits, through all the coordinators in turn, as from a load balancer.
    pub others: u64,
    pub shards: usize,
    /// What the disk can do, if it does nothing else.
    pub syncs: u64,
    /// For how long each buyer's commit keeps the disk busy besides, in all the logs together.
    pub write: Duration,
}

pub struct Sale {
    scene: Scene,
    sim: Sim,
    api: Api,
    client: Client,
    /// By the client's clock and by the cluster's.
    began: (Instant, Time),
    now_ms: u64,
    buyers: Vec<Buyer>,
    /// The buyers who have heard of their commits in time.
    sold: Arc<AtomicUsize>,
}

struct Buyer {
    group: GroupId,
    /// How long it took to hear of the commit, if that was in time.
    wait: JoinHandle<Option<Duration>>,
}

/// In some span of time.
pub struct Seen {
    /// To anybody who was still there, whenever they had come.
    pub sold: usize,
    pub came: usize,
    /// Of those who came. They heard of no commit before they left, whatever the cluster did for them.
    pub gave_up: usize,
    /// The most in any of three seconds in four, so that one which takes another's place is not a further one.
    pub groups: usize,
    pub median_wait: Duration,
}

impl Sale {
    /// The load rises by steps, since a sudden start would be a surge of its own.
    pub async fn begin(scene: Scene) -> Self {
        let mut setup = Setup::steady(Shape {
            coordinators: COORDINATORS,
            replicas: COORDINATORS,
            decision_groups: GROUPS,
            shards: [scene.shards, 0, 0],
            ..Shape::default()
        });
        (setup.pace.slowdown, setup.pace.log) = (SCALE as u64, us(200));
        let mut sim = Sim::formed(setup, Dice::new(0)).expect("nothing is wrong yet");
        sim.cluster.keeps_frames_whole = true;
        fastrand::seed(0);
        let client = Client::new(api::with_addresses(&sim.cluster.topology)).with_timeout(TIMEOUT);
        let (api, began) = (Api::new(SCALE), (Instant::now(), sim.now()));
        let (now_ms, buyers, sold) = Default::default();
        let mut sale = Self { scene, sim, api, client, began, now_ms, buyers, sold };
        for tenths in 1..=10 {
            sale.scene = Scene { buyers: scene.buyers * tenths / 10, others: 0, ..scene };
            sale.run_for(ms(300)).await;
            // By now the client has heard which groups are open.
            sale.sim.cluster.shared_disk.turn = us(1_000_000 / scene.syncs);
        }
        sale.scene = scene;
        sale
    }

    pub async fn run_for(&mut self, time: Duration) {
        for now_ms in self.now_ms..self.now_ms + time.as_millis() as u64 {
            let due = |rate: u64| now_ms * rate / 1_000..(now_ms + 1) * rate / 1_000;
            due(self.scene.buyers).for_each(|_| self.buy());
            due(self.scene.others).for_each(|number| self.commit_another(number));
            self.now_ms += 1;
            // The clock moves only once the buyers and the client have nothing left to do.
            sleep_until(self.began.0 + ms(self.now_ms)).await;
            let (cluster, now) = (&mut self.sim.cluster, self.began.1 + ms(self.now_ms));
            let decided = self.api.run_until(cluster, now);
            cluster.shared_disk.keep_busy(self.scene.write * decided as u32, now);
        }
    }

    /// Every node stands still. Buyers keep coming, and the second application waits.
    pub async fn stop_for(&mut self, time: Duration) {
        let nodes = Vec::from_iter(self.sim.cluster.topology.nodes());
        nodes.iter().for_each(|&node| self.sim.cluster.pause(node));
        let others = mem::take(&mut self.scene.others);
        self.run_for(time).await;
        self.scene.others = others;
        nodes.iter().for_each(|&node| self.sim.cluster.resume(node, Duration::ZERO));
    }

    /// Three times as many buyers come.
    pub async fn surge_for(&mut self, time: Duration) {
        self.scene.buyers *= 3;
        self.run_for(time).await;
        self.scene.buyers /= 3;
    }

    /// The load then goes on until all who came have been served or have left, so none gains by its end.
    pub async fn watch(&mut self, time: Duration) -> Seen {
        let (first, sold_before) = (self.buyers.len(), self.sold.load(Relaxed));
        self.run_for(time).await;
        let sold = self.sold.load(Relaxed) - sold_before;
        let buyers = self.buyers.split_off(first);
        let seconds = buyers.chunks(self.scene.buyers as usize);
        let groups = percentile(75, seconds.map(groups_of).collect());
        let waits = self.waits_of(buyers).await;
        let gave_up = waits.iter().filter(|&&it| it >= PATIENCE).count();
        Seen { sold, came: waits.len(), gave_up, groups, median_wait: percentile(50, waits) }
    }

    async fn waits_of(&mut self, buyers: Vec<Buyer>) -> Vec<Duration> {
        let mut waits = Vec::new();
        for Buyer { wait, .. } in buyers {
            while !wait.is_finished() {
                self.run_for(ms(1)).await;
            }
            waits.push(wait.await.expect("no buyer panics").unwrap_or(PATIENCE));
        }
        waits
    }

    /// Two seats, which nobody else wants.
    fn buy(&mut self) {
        let (client, sold, came) = (self.client.clone(), self.sold.clone(), Instant::now());
        let id = self.new_id(|id| client.batches_well(id));
        let block = self.buyers.len();
        let seat = |it| ops::take(&format!("block-{}", (block + it) % 500), &id.to_string(), "x");
        let transaction = with_id(id, vec![seat(0), seat(1)]);
        let wait = tokio::spawn(async move {
            let verdict = timeout(PATIENCE, client.commit(transaction)).await;
            let has_bought = matches!(verdict, Ok(Ok(Verdict::Committed(_))));
            sold.fetch_add(usize::from(has_bought), Relaxed);
            has_bought.then(|| came.elapsed())
        });
        self.buyers.push(Buyer { group: self.client.decision_group_of(id), wait });
    }

    /// Its ids are for two groups that are always open, so that it wakes no others by itself.
    fn commit_another(&mut self, number: u64) {
        let topology = self.sim.cluster.topology.clone();
        let open = &topology.decision_groups()[..2];
        let id = self.new_id(|id| open.iter().any(|it| it.id == topology.decision_group_of(id)));
        let ops = vec![ops::put(&format!("other-{}", number % 100), &number.to_string(), "x")];
        let node = NodeId((number % COORDINATORS as u64) as u16);
        let request = api::commit(&topology, &with_id(id, ops));
        self.api.submit(&mut self.sim.cluster, node, request, TIMEOUT);
    }

    /// The client's own ids would have the real date, and no seed.
    fn new_id(&mut self, suits: impl Fn(TxnId) -> bool) -> TxnId {
        iter::repeat_with(|| self.sim.new_id(0)).find(|&id| suits(id)).expect("ids never end")
    }
}

/// Those that got at least half of an even share.
fn groups_of(buyers: &[Buyer]) -> usize {
    let mut shares = BTreeMap::<GroupId, usize>::new();
    buyers.iter().for_each(|it| *shares.entry(it.group).or_default() += 1);
    shares.values().filter(|&&it| 2 * GROUPS * it >= buyers.len()).count()
}

fn percentile<T: Copy + Ord>(percent: usize, mut values: Vec<T>) -> T {
    values.sort_unstable();
    values[values.len() * percent / 100]
}

fn with_id(id: TxnId, ops: Vec<Op>) -> Transaction {
    Transaction { id, ops, basis: None }
}

impl fmt::Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { sold, came, gave_up, groups, median_wait } = self;
        write!(f, "{sold} sold, {came} came, {gave_up} gave up, {groups} groups, ")?;
        write!(f, "median wait {median_wait:?}")
    }
}
