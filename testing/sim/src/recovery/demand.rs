//! The five-second bound: clients that want every outcome, free keys, and a new commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{LockHolder, LockState, Work};
use ledgerline_model::{
    GroupId, NodeId, Op, Outcome, StoreKind, Topology, Transaction, TxnId, doc,
};
use ledgerline_protocol::{Admin, RequestId, Response};

use super::awaiting_a_vouch;
use crate::clients::{self, ops};
use crate::{Sim, Time, ms};

const BOUND: Duration = ms(5_000);
const POLL: Duration = ms(100);
/// How long a client waits for an answer before it tries another coordinator.
const TIMEOUT: Duration = ms(400);

pub enum Verdict {
    Met,
    /// Met, but for what depends on a group that has found damage or needs an operator.
    MetElsewhere,
}

pub struct Demand {
    /// The first is the one in use.
    coordinators: Vec<NodeId>,
    /// How many requests the cluster's queues hold, less one for the new transaction.
    window: usize,
    /// There are more ids to ask about than that.
    is_throttled: bool,
    resolving: BTreeMap<RequestId, TxnId>,
    canary: Option<RequestId>,
    /// Every id under which the new transaction has been tried.
    canaries: Vec<TxnId>,
    must_serve: bool,
    /// The groups whose failure is excused.
    troubled: BTreeSet<GroupId>,
    holdings: BTreeMap<GroupId, Holdings>,
}

/// Who holds a shard's keys. The ages that a leader reports begin again at its election, so an id
/// counts as having held them since it was last seen not to, or else since the healing.
struct Holdings {
    seen_at: Time,
    since: BTreeMap<TxnId, Time>,
}

impl Demand {
    pub fn new(sim: &Sim, minority: &[NodeId], must_serve: bool) -> Self {
        let mut coordinators = sim.setup.topology.coordinators().to_vec();
        coordinators.retain(|node| !minority.contains(node));
        let window = sim.setup.tuning.transactions.min(sim.setup.tuning.requests) - 1;
        let unseen = || Holdings { seen_at: sim.now(), since: BTreeMap::new() };
        Self {
            coordinators,
            window,
            is_throttled: sim.unsettled.len() > window,
            resolving: BTreeMap::new(),
            canary: None,
            canaries: Vec::new(),
            must_serve,
            troubled: BTreeSet::new(),
            holdings: sim.setup.topology.shards().iter().map(|it| (it.id, unseen())).collect(),
        }
    }

    pub fn meet(mut self, sim: &mut Sim) -> Result<Verdict> {
        let (deadline, is_throttled) = (sim.now() + BOUND, self.is_throttled);
        let may_begin_late = is_throttled && !self.must_serve;
        sim.cluster.stopped_by_damage.clear();
        while sim.now() < deadline {
            let poll_at = sim.now() + POLL;
            if may_begin_late {
                self.watch_keys(sim);
            }
            self.ask(sim);
            while let Some(call) = sim.run_until(poll_at) {
                if self.note_end(sim, call) {
                    self.ask(sim);
                }
            }
            if sim.unsettled.is_empty() && self.is_well(sim, |_, _| false).is_ok() {
                return Ok(Verdict::Met);
            }
        }
        self.note_troubles(sim);
        self.watch_keys(sim);

        // An id that is still waiting its turn to be resolved may have begun an attempt since the
        // healing, and be stuck on a link that is still cut. Its own five seconds are not over.
        let (unsettled, mut time_left) = (sim.unsettled.clone(), BOUND);
        let began_since = |shard, lock: &LockHolder| {
            let holdings = &self.holdings[&shard];
            let since = *holdings.since.get(&lock.transaction).unwrap_or(&holdings.seen_at);
            let age = ms(lock.age_ms).max(deadline.saturating_sub(since));
            time_left = time_left.min(BOUND.saturating_sub(age));
            may_begin_late && unsettled.contains(&lock.transaction) && !time_left.is_zero()
        };
        self.is_well(sim, began_since).with_context(|| format!("at {deadline:?}"))?;

        // A queue of two cannot pass hundreds of questions in the time. Those left over must
        // show that their answers were there to be had: each gets one try at each coordinator.
        // Our own last questions must be out of that queue first.
        while !self.resolving.is_empty()
            && let Some(call) = sim.run_until(deadline + TIMEOUT)
        {
            self.resolving.remove(&call);
        }
        for id in unsettled {
            if self.depends_on_trouble(sim, id) {
                continue;
            }
            let mut settles = |&node| {
                sim.call(node, Ask::Resolve(id), TIMEOUT);
                !sim.unsettled.contains(&id)
            };
            let is_excused = is_throttled && self.coordinators.iter().any(&mut settles);
            self.troubled.extend(&sim.cluster.stopped_by_damage);
            let is_excused = is_excused || self.depends_on_trouble(sim, id);
            ensure!(is_excused, "at {deadline:?}, {id} has no outcome");
        }
        sim.wait((deadline + time_left).saturating_sub(sim.now()), |sim| {
            self.troubled.extend(&sim.cluster.stopped_by_damage);
            self.is_well(sim, |_, _| false)
        })?;
        Ok(if self.troubled.is_empty() { Verdict::Met } else { Verdict::MetElsewhere })
    }

    fn note_troubles(&mut self, sim: &mut Sim) {
        self.troubled.extend(&sim.cluster.stopped_by_damage);
        for group in sim.setup.topology.clone().groups() {
            let is_in_doubt = !awaiting_a_vouch(&mut sim.cluster, group).is_empty();
            if is_in_doubt && sim.cluster.leader(group.id).is_none() {
                self.troubled.insert(group.id);
            }
        }
        // A shard's new leader needs every decision group. Until then it holds no keys.
        for shard in sim.setup.topology.clone().shards() {
            let awaits_only_trouble =
                |node| match sim.cluster.replica(node, shard.id).map(|it| it.work) {
                    Some(Work::Shard(stats)) if stats.holders + stats.waiters == 0 => {
                        !stats.awaited.is_empty()
                            && stats.awaited.iter().all(|it| self.troubled.contains(it))
                    }
                    _ => false,
                };
            if shard.members.into_iter().any(awaits_only_trouble)
                && sim.cluster.leader(shard.id).is_none()
            {
                self.troubled.insert(shard.id);
            }
        }
    }

    /// An outcome needs only the id's own decision group. The new transaction must commit, so it
    /// also needs the catalog and every shard.
    fn depends_on_trouble(&self, sim: &Sim, id: TxnId) -> bool {
        let topology = &sim.setup.topology;
        let decides = |group| topology.decision_groups().iter().any(|it| it.id == group);
        self.troubled.iter().any(|&group| {
            group == topology.decision_group_of(id)
                || !decides(group) && self.canaries.contains(&id)
        })
    }

    /// An id that is still waiting its turn to be resolved is trying to commit meanwhile, for which
    /// it needs the catalog and its stores.
    fn is_held_up(&self, sim: &Sim, id: TxnId) -> bool {
        let contents = sim.history.contents.get(&id).into_iter().flatten();
        let stores = contents.flat_map(|content| {
            let reads = content.basis.iter().flat_map(|basis| &basis.reads);
            content.ops.iter().map(|op| &op.store).chain(reads.map(|read| &read.store))
        });
        let stores = stores.filter_map(|name| sim.setup.topology.store_named(name));
        let mut needed =
            stores.flat_map(|store| store.shards.iter().copied()).chain([Topology::CATALOG]);
        let is_trying = self.is_throttled && sim.unsettled.contains(&id);
        self.depends_on_trouble(sim, id)
            || is_trying && needed.any(|it| self.troubled.contains(&it))
    }

    fn watch_keys(&mut self, sim: &mut Sim) {
        for (&shard, holdings) in &mut self.holdings {
            let Ok(locks) = locks_of(sim, shard) else { continue };
            let since = |id| (id, *holdings.since.get(&id).unwrap_or(&holdings.seen_at));
            let since = locks.iter().map(|lock| since(lock.transaction)).collect();
            *holdings = Holdings { seen_at: sim.now(), since };
        }
    }

    fn ask(&mut self, sim: &mut Sim) {
        let node = self.coordinators[0];
        let canary = self.canary.and_then(|call| sim.history.call(call).ask.id());
        let is_asked =
            |id: &&TxnId| Some(**id) == canary || self.resolving.values().any(|it| it == *id);
        let unasked = sim.unsettled.iter().filter(|id| !is_asked(id)).copied();
        for id in Vec::from_iter(unasked.take(self.window - self.resolving.len())) {
            self.resolving.insert(sim.send(node, Ask::Resolve(id), TIMEOUT), id);
        }
        if self.must_serve && self.canary.is_none() {
            let id = sim.new_id(0);
            self.canaries.push(id);
            let canary =
                sim.history.add(Transaction { id, ops: write_everywhere(sim, id), basis: None });
            self.canary = Some(sim.send(node, canary, TIMEOUT));
        }
    }

    /// Returns whether the call made room for another at once.
    fn note_end(&mut self, sim: &Sim, call: RequestId) -> bool {
        let response = sim.response(call);
        if self.canary.take_if(|canary| *canary == call).is_some() {
            self.must_serve = !matches!(response, Some(Response::Decided(Outcome::Committed(_))));
        } else if self.resolving.remove(&call).is_none() {
            return false;
        }
        let is_answered = matches!(response, Some(Response::Decided(_) | Response::Rejected(_)));
        if !is_answered && sim.history.call(call).node == Some(self.coordinators[0]) {
            self.coordinators.rotate_left(1);
        }
        is_answered
    }

    fn is_well(
        &self,
        sim: &mut Sim,
        mut is_excused: impl FnMut(GroupId, &LockHolder) -> bool,
    ) -> Result<()> {
        let could_not_serve =
            self.canaries.last().is_some_and(|&id| self.depends_on_trouble(sim, id));
        ensure!(!self.must_serve || could_not_serve, "no new transaction has committed");
        let (topology, mut locks) = (sim.setup.topology.clone(), Vec::new());
        for shard in topology.shards().iter().filter(|shard| !self.troubled.contains(&shard.id)) {
            locks.extend(locks_of(sim, shard.id)?.into_iter().map(|lock| (shard, lock)));
        }
        let ids = locks.iter().map(|(_, lock)| lock.transaction);
        let mut stuck = Vec::from_iter(ids.filter(|&id| self.is_held_up(sim, id)));
        // Whoever queues for a key of a stuck id is stuck too.
        while let Some(id) = stuck.pop() {
            let its = Vec::from_iter(locks.extract_if(.., |(_, lock)| lock.transaction == id));
            let behind = locks.iter().filter(|(shard, lock)| {
                let wants = |key| lock.state == LockState::Waiting && lock.keys.contains(key);
                its.iter().any(|(at, held)| at.id == shard.id && held.keys.iter().any(wants))
            });
            stuck.extend(behind.map(|(_, lock)| lock.transaction));
        }
        for (shard, lock) in locks {
            ensure!(is_excused(shard.id, &lock), "{} has {lock:?}", shard.name);
        }
        Ok(())
    }
}

fn locks_of(sim: &mut Sim, shard: GroupId) -> Result<Vec<LockHolder>> {
    let leader = sim.cluster.leader(shard);
    match leader.and_then(|leader| sim.cluster.admin(leader, Admin::Locks { limit: u32::MAX })) {
        Some(Response::Locks(locks)) => Ok(locks),
        _ => bail!("{} has no leader that lists its keys", sim.setup.topology.group(shard).name),
    }
}

/// Writes to every shard, under keys that nothing else uses.
fn write_everywhere(sim: &Sim, id: TxnId) -> Vec<Op> {
    let mut writes = vec![clients::receipt(sim, id)];
    for store in sim.setup.topology.stores() {
        for shard in 0..store.shards.len() {
            let partition = |prefix: &str| ops::partition_in(store, shard, prefix);
            let key = id.to_string();
            writes.push(match store.kind {
                StoreKind::Kv => ops::put(&partition("canary"), &key, ""),
                StoreKind::Ledger => ops::open(&partition(&key), false),
                StoreKind::Documents => {
                    let put = doc::Change::Put(serde_json::json!({}).into());
                    ops::doc(&partition("canary"), &key, put, None)
                }
            });
        }
    }
    writes
}
