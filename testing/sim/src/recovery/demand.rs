//! The five-second bound: clients that want every outcome, free keys, and a new commit.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{LockHolder, Standing};
use ledgerline_model::{GroupId, NodeId, Op, Outcome, StoreKind, Transaction, TxnId, doc};
use ledgerline_protocol::{Admin, RequestId, Response};

use super::PATIENCE;
use crate::clients::{self, ops};
use crate::{Sim, Time, ms};

const BOUND: Duration = ms(5_000);
const POLL: Duration = ms(100);
/// How long a client waits for an answer before it tries another coordinator.
const TIMEOUT: Duration = ms(400);

pub struct Demand {
    /// The first is the one in use.
    coordinators: Vec<NodeId>,
    /// How many requests the cluster's queues hold, less one for the new transaction.
    window: usize,
    resolving: BTreeMap<RequestId, TxnId>,
    canary: Option<RequestId>,
    must_serve: bool,
    minority: Vec<NodeId>,
    /// How much of snapshots each replica had received, and when that last rose.
    copies: BTreeMap<(NodeId, GroupId), (u64, Option<Time>)>,
}

impl Demand {
    pub fn new(sim: &Sim, minority: &[NodeId], must_serve: bool) -> Self {
        let mut coordinators = sim.setup.topology.coordinators().to_vec();
        coordinators.retain(|node| !minority.contains(node));
        let window = sim.setup.tuning.transactions.min(sim.setup.tuning.requests) - 1;
        let (resolving, copies, minority) = (BTreeMap::new(), BTreeMap::new(), minority.into());
        Self { coordinators, window, resolving, canary: None, must_serve, minority, copies }
    }

    pub fn meet(mut self, sim: &mut Sim) -> Result<()> {
        let (mut deadline, is_throttled) = (sim.now() + BOUND, sim.unsettled.len() > self.window);
        let (latest, is_partly_cut) = (sim.now() + PATIENCE, !self.must_serve);
        while sim.now() < deadline {
            let poll_at = sim.now() + POLL;
            self.ask(sim);
            while let Some(call) = sim.run_until(poll_at) {
                if self.note_end(sim, call) {
                    self.ask(sim);
                }
            }
            if sim.unsettled.is_empty() && self.is_well(sim, |_| false).is_ok() {
                return Ok(());
            }
            if self.awaits_a_copy(sim) {
                deadline = latest.min(deadline + POLL);
            }
        }
        // An id that is still waiting its turn to be resolved may have begun an attempt since the
        // healing, and be stuck on a link that is still cut. Its own five seconds are not over.
        let (unsettled, mut time_left) = (sim.unsettled.clone(), BOUND);
        let began_since = |lock: &LockHolder| {
            time_left = time_left.min(BOUND.saturating_sub(ms(lock.age_ms)));
            is_throttled
                && is_partly_cut
                && unsettled.contains(&lock.transaction)
                && !time_left.is_zero()
        };
        self.is_well(sim, began_since).with_context(|| format!("at {deadline:?}"))?;

        // A queue of two cannot pass hundreds of questions in the time. Those left over must
        // show that their answers were there to be had: each gets one try at each coordinator.
        for id in unsettled {
            let mut settles = |&node| {
                sim.call(node, Ask::Resolve(id), TIMEOUT);
                !sim.unsettled.contains(&id)
            };
            let is_excused = is_throttled && self.coordinators.iter().any(&mut settles);
            ensure!(is_excused, "at {deadline:?}, {id} has no outcome");
        }
        sim.wait((deadline + time_left).saturating_sub(sim.now()), |sim| {
            self.is_well(sim, |_| false)
        })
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

    /// Whether some group's majority depends on a replica that is busy copying a snapshot. That
    /// takes as long as the disks need for the data, so the clock stops meanwhile.
    fn awaits_a_copy(&mut self, sim: &mut Sim) -> bool {
        let mut awaits = false;
        for group in sim.setup.topology.clone().groups() {
            let (mut copying, mut usable) = (0, 0);
            for node in group.members.into_iter().filter(|node| !self.minority.contains(node)) {
                let Some(replica) = sim.cluster.replica(node, group.id) else { continue };
                let bytes = replica.storage.snapshot_bytes_received;
                let copy = self.copies.entry((node, group.id)).or_insert((bytes, None));
                if bytes != copy.0 {
                    *copy = (bytes, Some(sim.now()));
                }
                if copy.1.is_some_and(|rose_at| sim.now() < rose_at + 2 * POLL) {
                    copying += 1;
                } else if replica.standing == Standing::Sound {
                    usable += 1;
                }
            }
            awaits |= copying > 0 && usable < 2;
        }
        awaits
    }

    fn is_well(
        &self,
        sim: &mut Sim,
        mut is_excused: impl FnMut(&LockHolder) -> bool,
    ) -> Result<()> {
        ensure!(!self.must_serve, "no new transaction has committed");
        for shard in sim.setup.topology.clone().shards() {
            let Some(leader) = sim.cluster.leader(shard.id) else {
                bail!("{} has no leader", shard.name)
            };
            match sim.cluster.admin(leader, Admin::Locks { limit: u32::MAX }) {
                Some(Response::Locks(locks)) if locks.iter().all(&mut is_excused) => {}
                held => bail!("node {leader} of {} has {held:?}", shard.name),
            }
        }
        Ok(())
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
