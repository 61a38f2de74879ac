//! What the cluster owes once it is healed. The load goes on meanwhile.

use std::time::{Duration, Instant};
use std::{collections::BTreeSet, fmt, fs};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use ledgerline_client::Client;
use ledgerline_model::status::{NodeStatus, Standing};
use ledgerline_model::{Group, NodeId, Outcome, Transaction, TxnId};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::machines::{Machines, Power};
use crate::recorder::{self, Way};
use crate::{say, workload::Workload};

pub const BOUND: Duration = Duration::from_secs(5);
/// For things that are promised, but not by any time.
pub const PATIENCE: Duration = Duration::from_secs(120);
const RETRY: Duration = Duration::from_millis(200);
const WAY: Way = Way { via: None, timeout: Duration::from_secs(1) };

pub struct Demand<'a> {
    pub operator: &'a Client,
    pub machines: &'a Machines,
    pub workload: &'a Workload,
}

/// The clock starts once the healed nodes are listening, as the promise does: "once a coordinator
/// majority and the affected stores can reach each other".
pub struct Recovery {
    /// How long the nodes took to open their disks, before the clock started.
    pub starting: Duration,
    unsettled: usize,
    /// Until every id that was sent before the clock started had its outcome.
    outcomes: Duration,
    /// Until a new transaction had committed in every shard. Not demanded with a partial cut.
    serving: Duration,
    /// Until, after both of those, no such id held a key or waited for one.
    pub total: Duration,
}

impl Demand<'_> {
    pub async fn meet(&self) -> Result<Recovery> {
        let healed = Instant::now();
        all_listening(self.operator, self.machines).await?;
        let (start, start_unix_ms) = (Instant::now(), recorder::unix_ms());
        let unsettled = self.workload.recorder.unsettled();
        let recover = async {
            let (outcomes, serving) = tokio::try_join!(
                async { self.resolve(&unsettled).await.map(|()| start.elapsed()) },
                async { self.serve().await.map(|()| start.elapsed()) },
            )?;
            self.free_keys(start_unix_ms).await?;
            let (starting, total) = (start - healed, start.elapsed());
            Ok(Recovery { starting, unsettled: unsettled.len(), outcomes, serving, total })
        };
        let watch = async {
            sleep(BOUND).await;
            self.keep_evidence().await?;
            insist(self.machines, async |_| -> Result<Recovery> { Err(anyhow!("still waiting")) })
                .await
        };
        tokio::select! {
            biased;
            recovery = recover => recovery,
            failure = watch => failure,
        }
    }

    async fn resolve(&self, ids: &[TxnId]) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        let resolve = async |&id| {
            while self.workload.recorder.resolve(WAY, id).await.is_none() {
                ensure!(Instant::now() < deadline, "{id} has no outcome");
                sleep(RETRY / 10).await;
            }
            Ok(())
        };
        try_join_all(ids.iter().map(resolve)).await.map(drop)
    }

    async fn serve(&self) -> Result<()> {
        if self.machines.has_partial_cut() {
            return Ok(());
        }
        let recorder = &self.workload.recorder;
        let commit = async |_| {
            let canary = recorder.enter(Transaction::new(self.workload.canary()));
            match recorder.commit(Way { timeout: BOUND, ..WAY }, &canary).await {
                Some(Outcome::Committed(_)) => Ok(()),
                other => Err(anyhow!("a new transaction ended as {other:?}")),
            }
        };
        insist(self.machines, commit).await
    }

    /// Asks one coordinator after another, because each may be unable to reach some leader.
    async fn free_keys(&self, before_unix_ms: u64) -> Result<()> {
        const LIMIT: u32 = 1_000;
        let topology = self.machines.topology();
        let mut coordinators = topology.coordinators().to_vec();
        coordinators.retain(|&node| !self.machines.is_broken(node));
        let names = topology.shards().iter().map(|shard| shard.name.as_str());
        let uncleared = std::cell::RefCell::new(BTreeSet::from_iter(names));
        let ask = async |turn: usize| {
            let all =
                self.operator.via(coordinators[turn % coordinators.len()]).locks(LIMIT).await?;
            let is_old = |id: TxnId| id.unix_ms() < before_unix_ms;
            let old = Vec::from_iter(all.locks.iter().filter(|it| is_old(it.holder.transaction)));
            let mut uncleared = uncleared.borrow_mut();
            uncleared.retain(|shard| {
                all.locks.len() == LIMIT as usize
                    || all.silent.iter().any(|silent| silent == shard)
                    || old.iter().any(|lock| lock.shard == *shard)
            });
            ensure!(uncleared.is_empty(), "{uncleared:?} are silent or hold {:?}", old.first());
            Ok(())
        };
        insist(self.machines, ask).await
    }

    /// The state of every node at the moment when the bound was missed.
    async fn keep_evidence(&self) -> Result<()> {
        let ask =
            async |node| self.operator.with_timeout(WAY.timeout).node(node).status().await.ok();
        let statuses = join_all(self.machines.topology().nodes().map(ask)).await;
        let path = self.machines.dir().join(format!("late-{}.json", recorder::unix_ms()));
        fs::write(&path, serde_json::to_vec(&statuses)?)?;
        say!("  LATE: see {}", path.display());
        Ok(())
    }
}

impl fmt::Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { starting, unsettled, outcomes, serving, total } = self;
        let [starting, outcomes, serving, total] =
            [starting, outcomes, serving, total].map(Duration::as_secs_f64);
        write!(
            f,
            "listening after {starting:.2} s; then {unsettled} outcomes by {outcomes:.2} s, "
        )?;
        write!(f, "serving by {serving:.2} s, keys free by {total:.2} s")
    }
}

pub async fn all_listening(operator: &Client, machines: &Machines) -> Result<()> {
    let nodes = machines.topology().nodes();
    let running = nodes.filter(|&node| machines.machine(node).power == Power::On);
    let listening = |node| insist(machines, async move |_| status(operator, machines, node).await);
    try_join_all(running.map(listening)).await.map(drop)
}

/// With no operator's help.
pub async fn all_sound(operator: &Client, machines: &Machines) -> Result<Vec<NodeStatus>> {
    let sound = |node| {
        insist(machines, async move |_| {
            let status = status(operator, machines, node).await?;
            let standings = Vec::from_iter(status.replicas.iter().map(|it| &it.standing));
            let is_sound = standings.iter().all(|standing| **standing == Standing::Sound);
            ensure!(
                is_sound && status.ready,
                "{} is not ready: {standings:?}",
                machines.name(node)
            );
            Ok(status)
        })
    };
    try_join_all(machines.topology().nodes().map(sound)).await
}

/// Has each node with a flipped byte read all of its data. One that meets the damage restarts.
pub async fn scrub(operator: &Client, machines: &mut Machines) -> Result<()> {
    let topology = machines.topology().clone();
    for node in topology.nodes() {
        if machines.machine(node).has_rot {
            say!("scrub {}", machines.name(node));
            for group in topology.groups_of(node) {
                in_turn(machines, async || digest(operator, group, node).await).await?;
            }
            machines.note_scrubbed(node);
        }
    }
    Ok(())
}

/// For a cluster without load.
pub async fn equal_replicas(operator: &Client, machines: &Machines) -> Result<()> {
    let compare = async |group: &Group| {
        let at_one_index = async || {
            let all = try_join_all(group.members.map(|node| digest(operator, group, node))).await?;
            ensure!(all.iter().all(|it| it.0 == all[0].0), "{} is at {all:?}", group.name);
            Ok(all)
        };
        let all = in_turn(machines, at_one_index).await?;
        ensure!(
            all.iter().all(|it| *it == all[0]),
            "the replicas of {} differ: {all:?}",
            group.name
        );
        Ok(())
    };
    try_join_all(machines.topology().groups().iter().map(compare))
        .await
        .context("equal replicas")?;
    all_sound(operator, machines).await.map(drop)
}

async fn status(operator: &Client, machines: &Machines, node: NodeId) -> Result<NodeStatus> {
    operator.node(node).status().await.with_context(|| format!("asking {}", machines.name(node)))
}

/// The applied index, and the digest there.
async fn digest(operator: &Client, group: &Group, node: NodeId) -> Result<(u64, String)> {
    let digest = operator.with_timeout(PATIENCE).node(node).digest(group.id).await?;
    Ok((digest.applied_index, digest.digest))
}

/// Begins a new try at short intervals, without giving up on the earlier ones, until one succeeds.
async fn insist<T>(machines: &Machines, attempt: impl AsyncFn(usize) -> Result<T>) -> Result<T> {
    let (deadline, mut tries) = (Instant::now() + PATIENCE, FuturesUnordered::new());
    let (mut ticks, mut turns) = (interval(RETRY), 0..);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => tries.extend(turns.next().map(|turn| attempt(turn))),
            Some(result) = tries.next() => {
                if result.is_ok() || Instant::now() > deadline {
                    return result;
                }
                machines.check_running()?;
            }
        }
    }
}

/// Like [`insist`], for a question so costly that it must be asked one try at a time.
async fn in_turn<T>(machines: &Machines, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => machines.check_running()?,
            result => return result,
        }
        sleep(RETRY).await;
    }
}
