//! What the cluster owes once it is healed. The load goes on meanwhile.

use std::time::{Duration, Instant};
use std::{fmt, fs, iter};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use ledgerline_client::Client;
use ledgerline_model::status::{LockHolder, NodeStatus, Standing};
use ledgerline_model::{Group, NodeId, Outcome, Transaction, TxnId};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::machines::Machines;
use crate::recorder::{self, PATIENCE, Way};
use crate::{say, workload::Workload};

pub const BOUND: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);
/// The most that a node will list.
const LOCKS: u32 = 1_000;
const WAY: Way = Way { via: None, timeout: Duration::from_secs(1) };

pub struct Demand<'a> {
    pub operator: &'a Client,
    pub machines: &'a Machines,
    pub workload: &'a Workload,
}

/// The clock starts once the healed nodes are listening, as the promise does: "once a coordinator
/// majority and the affected stores can reach each other".
#[derive(Default)]
pub struct Recovery {
    /// How long the nodes took to open their disks, before the clock started.
    pub starting: Duration,
    pub unsettled: usize,
    /// Until every id that was sent before the clock started had its outcome.
    pub outcomes: Duration,
    /// Until a new transaction had committed in every shard. Not demanded with a partial cut.
    pub serving: Duration,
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
                async { self.serve(TxnId::generate).await.map(|()| start.elapsed()) },
            )?;
            self.free_keys(start_unix_ms).await?;
            let (starting, total) = (start - healed, start.elapsed());
            Ok(Recovery { starting, unsettled: unsettled.len(), outcomes, serving, total })
        };
        let watch = async {
            sleep(BOUND).await;
            self.keep_evidence().await?;
            insist(self.machines, async || -> Result<Recovery> { Err(anyhow!("still waiting")) })
                .await
        };
        tokio::select! {
            biased;
            recovery = recover => recovery,
            failure = watch => failure,
        }
    }

    /// As [`Self::meet`], where one decision group that serves is enough.
    pub async fn meet_in_every_group(&self) -> Result<Recovery> {
        let (start, topology) = (Instant::now(), self.machines.topology());
        let serve = async |group: &Group| {
            let is_its = |id: &TxnId| topology.decision_group_of(*id) == group.id;
            self.serve(|| iter::repeat_with(TxnId::generate).find(is_its).expect("endless")).await
        };
        let all = try_join_all(topology.decision_groups().iter().map(serve));
        let (recovery, serving) =
            tokio::try_join!(self.meet(), async { all.await.map(|_| start.elapsed()) })?;
        let total = serving.max(recovery.starting + recovery.total);
        Ok(Recovery { serving, total, ..recovery })
    }

    pub async fn resolve(&self, ids: &[TxnId]) -> Result<()> {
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

    async fn serve(&self, new_id: impl Fn() -> TxnId) -> Result<()> {
        if self.machines.has_partial_cut() {
            return Ok(());
        }
        let recorder = &self.workload.recorder;
        let commit = async || {
            let canary = recorder.enter(Transaction {
                id: new_id(),
                ops: self.workload.canary(),
                basis: None,
            });
            match recorder.commit(Way { timeout: BOUND, ..WAY }, &canary).await {
                Some(Outcome::Committed(_)) => Ok(()),
                other => Err(anyhow!("a new transaction ended as {other:?}")),
            }
        };
        insist(self.machines, commit).await
    }

    /// Asks the replicas themselves, because a leader may be one that no coordinator can reach.
    async fn free_keys(&self, before_unix_ms: u64) -> Result<()> {
        let settled = Instant::now();
        let is_free = async |node| {
            let leads = async || {
                let replica = status(self.operator, self.machines, node).await?.replicas.remove(0);
                anyhow::Ok(replica.serving.then_some(replica.term))
            };
            // Only a leader has locks, though it may be a deposed one.
            let Some(term) = leads().await? else { return Ok(false) };
            let since_settled = settled.elapsed();
            let locks = self.operator.node(node).locks(LOCKS).await?;
            let name = self.machines.name(node);
            check_locks(&locks, before_unix_ms, since_settled).with_context(|| name.to_owned())?;
            anyhow::Ok(leads().await? == Some(term))
        };
        let free_shard = async |shard: &Group| {
            let ask = async || {
                let running = shard.members.into_iter().filter(|&it| self.machines.is_running(it));
                let leading = try_join_all(running.map(is_free)).await?;
                ensure!(leading.contains(&true), "{} has no leader", shard.name);
                Ok(())
            };
            insist(self.machines, ask).await
        };
        try_join_all(self.machines.topology().shards().iter().map(free_shard)).await.map(drop)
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

/// No id from before the heal may be among the locks. If the list was cut short, what is left out
/// must be too young to be one: taken since all of those were settled, and not inherited from an
/// earlier leader, which would make it as old as the first.
fn check_locks(locks: &[LockHolder], before_unix_ms: u64, since_settled: Duration) -> Result<()> {
    let old = locks.iter().find(|lock| lock.transaction.unix_ms() < before_unix_ms);
    ensure!(old.is_none(), "still there: {old:?}");
    if let Some(last) = locks.get(LOCKS as usize - 1) {
        let is_young = last.age_ms < locks[0].age_ms.min(since_settled.as_millis() as u64);
        ensure!(is_young, "there are too many old locks to list");
    }
    Ok(())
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
    let running = nodes.filter(|&node| machines.is_running(node));
    let listening = |node| insist(machines, async move || status(operator, machines, node).await);
    try_join_all(running.map(listening)).await.map(drop)
}

/// With no operator's help.
pub async fn all_sound(operator: &Client, machines: &Machines) -> Result<Vec<NodeStatus>> {
    let sound = |node| {
        insist(machines, async move || {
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

/// The catalog's, and then each decision group's. Every coordinator must be up.
pub async fn coordinators_leaders(operator: &Client, machines: &Machines) -> Result<Vec<NodeId>> {
    let topology = machines.topology();
    let ask = async || {
        let statuses = topology.coordinators().iter().map(|&it| status(operator, machines, it));
        let statuses = try_join_all(statuses).await?;
        let leader = |group: &Group| {
            let leads =
                |it: &&NodeStatus| it.replicas.iter().any(|it| it.group == group.id && it.serving);
            let leader = statuses.iter().find(leads).map(|it| it.node);
            leader.with_context(|| format!("{} has no leader", group.name))
        };
        topology.coordinator_groups().iter().map(leader).collect()
    };
    insist(machines, ask).await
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
async fn insist<T>(machines: &Machines, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let (deadline, mut tries) = (Instant::now() + PATIENCE, FuturesUnordered::new());
    let mut ticks = interval(RETRY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => tries.push(attempt()),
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

#[cfg(test)]
mod tests {
    use ledgerline_model::status::LockState;

    use super::*;

    fn lock(made_unix_ms: u64, age_ms: u64) -> LockHolder {
        let transaction = TxnId::from_parts(made_unix_ms, 0);
        LockHolder { transaction, state: LockState::Voted, age_ms, keys: Vec::new() }
    }

    #[test]
    fn keys_are_free_only_if_no_old_id_can_be_holding_one() {
        let are_free = |locks: &[_]| check_locks(locks, 100, Duration::from_millis(50)).is_ok();
        assert!(are_free(&[lock(100, 70)]));
        assert!(!are_free(&[lock(100, 70), lock(99, 1)]));

        let cut_short = |first_age_ms, last_age_ms| {
            [vec![lock(100, first_age_ms); LOCKS as usize - 1], vec![lock(100, last_age_ms)]]
                .concat()
        };
        assert!(are_free(&cut_short(70, 40)));
        assert!(!are_free(&cut_short(70, 60)));
        assert!(!are_free(&cut_short(40, 40)));
    }
}
