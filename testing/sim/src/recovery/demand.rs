//! The five-second bound: clients that want every outcome, free keys, and a new commit.
//!
//! Two things can make the demand impossible to meet, and each excuses only what it must. A group
//! may be *stuck*: it waits for an operator, or its leader has only just stopped on damage. And the
//! run may be *throttled*, with queues too small to pass all the questions in the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{LockHolder, LockState, Work};
use ledgerline_model::{
    AppId, GroupId, NodeId, Op, Outcome, StoreKind, Topology, Transaction, TxnId, doc,
};
use ledgerline_protocol::{Admin, CommitPlan, RequestId, Response};
use ledgerline_storage::Lane;

use super::refusals::may_be_refused;
use super::timeout;
use super::tries::Tries;
use super::{await_hand_backs, awaiting_a_vouch};
use crate::clients::{self, ops};
use crate::cluster::Doubt;
use crate::{Sim, Time, ms};

pub const BOUND: Duration = ms(5_000);
pub const POLL: Duration = ms(100);
/// How long a client waits for an answer before it tries another coordinator.
pub const TIMEOUT: Duration = ms(400);
/// For an attempt that nothing holds up: 150 ms, and the poll by which its keys may be dated early.
const ONE_ATTEMPT: Duration = ms(250);
/// For an election without a wait, and a takeover, on the slowest of networks and disks.
pub const HANDOVER: Duration = ms(300);
/// Nobody bids to refound a shard for 1.5 s after a replica's start. A bid that can succeed ends in the rest.
const BIDS_RESUME: Duration = ms(2_000);

pub enum Verdict {
    Met,
    /// Met, but for what depends on a group that is stuck. The rest is due by then.
    MetElsewhere {
        rest_by: Time,
    },
}

pub struct Demand {
    /// The first is the one in use.
    coordinators: Vec<NodeId>,
    /// How many requests the cluster's queues hold, less one for the new transaction.
    window: usize,
    is_throttled: bool,
    resolving: BTreeMap<RequestId, TxnId>,
    /// The ids among those.
    asked: BTreeSet<TxnId>,
    canary: Option<RequestId>,
    /// Every id under which the new transaction has been tried.
    canaries: Vec<TxnId>,
    has_served: bool,
    /// Whether a poll since then has found every key free.
    has_cleared: bool,
    stuck: BTreeSet<GroupId>,
    /// Those of them that lost their leader to damage, and when.
    beheaded: BTreeMap<GroupId, Time>,
    /// Those of them that were between two bids at the deadline, and when each must prove to be stuck.
    unproven: BTreeSet<(Time, GroupId)>,
    holdings: BTreeMap<GroupId, Holdings>,
    /// Shards that had recovered, and at the deadline were on their way back to their preferred leaders.
    returning: BTreeSet<GroupId>,
    /// Keys that were excused at the deadline, and when their own five seconds end.
    reprieved: BTreeSet<(Time, GroupId, TxnId)>,
    tries: Tries,
}

/// Who holds a shard's keys. The ages that a leader reports begin again at its election, so an id
/// counts as having held them since it was last seen not to, or else since the healing.
struct Holdings {
    seen_at: Time,
    /// Who led then. `None` if it has not been seen since the healing.
    leader: Option<NodeId>,
    since: BTreeMap<TxnId, Time>,
}

impl Holdings {
    fn since(&self, id: TxnId) -> Time {
        *self.since.get(&id).unwrap_or(&self.seen_at)
    }
}

impl Demand {
    pub fn new(sim: &Sim, minority: &[NodeId]) -> Self {
        let mut coordinators = sim.setup.topology.coordinators().to_vec();
        coordinators.retain(|node| !minority.contains(node));
        let window = sim.setup.tuning.transactions.min(sim.setup.tuning.requests) - 1;
        let unseen = || Holdings { seen_at: sim.now(), leader: None, since: BTreeMap::new() };
        Self {
            coordinators,
            window,
            is_throttled: sim.unsettled.len() > window,
            resolving: BTreeMap::new(),
            asked: BTreeSet::new(),
            canary: None,
            canaries: Vec::new(),
            has_served: false,
            has_cleared: false,
            stuck: BTreeSet::new(),
            beheaded: BTreeMap::new(),
            unproven: BTreeSet::new(),
            holdings: sim.setup.topology.shards().iter().map(|it| (it.id, unseen())).collect(),
            returning: BTreeSet::new(),
            reprieved: BTreeSet::new(),
            tries: Tries::default(),
        }
    }

    pub fn meet(mut self, sim: &mut Sim, deadline: Time) -> Result<Verdict> {
        sim.cluster.beheaded.retain(|_, since| *since + BOUND > deadline);
        if self.is_met_by(sim, deadline) {
            return Ok(Verdict::Met);
        }
        self.judge(sim).with_context(|| format!("at {deadline:?}"))?;
        self.try_leftovers(sim).with_context(|| format!("after {deadline:?}"))?;
        self.note_late_takeovers(sim, deadline);
        let mut has_one_look = sim.now() + HANDOVER > deadline + BOUND;
        while let Err(error) = self.all_keys_are_free(sim) {
            if sim.now() >= deadline + BOUND && std::mem::take(&mut has_one_look) {
                let context = format!("at {:?}: {error}", sim.now());
                self.await_hand_backs(sim).context(context.clone())?;
                self.await_firing_timers(sim).context(context)?;
                break;
            }
            ensure!(sim.now() < deadline + BOUND, "at {:?}: {error}", sim.now());
            self.run_until(sim, (deadline + BOUND).min(sim.now() + POLL))?;
            self.note_late_takeovers(sim, deadline);
        }
        if self.stuck.is_empty() {
            return Ok(Verdict::Met);
        }
        self.await_proof_of_waits(sim)?;
        Ok(Verdict::MetElsewhere { rest_by: self.next_deadline(sim) })
    }

    /// The leftovers have used up the time, so the keys get one look. A planned handover must not spoil that.
    fn await_hand_backs(&mut self, sim: &mut Sim) -> Result<()> {
        let mut shards = Vec::from_iter(self.holdings.keys().copied());
        shards.retain(|&it| {
            !self.stuck.contains(&it)
                && sim.cluster.leader(it).is_none()
                && !has_heirs(&sim.cluster.topology, it)
        });
        await_hand_backs(sim, &shards)
    }

    /// Nor must a timer that is firing just then. As at the deadline, it has one attempt, and only if every key has been seen free.
    fn await_firing_timers(&mut self, sim: &mut Sim) -> Result<()> {
        let mut last = sim.now();
        for (shard, lock) in self.held_keys(sim)? {
            let until = sim.now().saturating_sub(ms(lock.age_ms)) + ONE_ATTEMPT;
            let is_firing = !sim.history.contents.contains_key(&lock.transaction);
            ensure!(
                is_firing && self.has_cleared && until > sim.now(),
                "shard {shard} has {lock:?}"
            );
            self.reprieved.insert((until, shard, lock.transaction));
            last = last.max(until);
        }
        while self.run_until(sim, last)?.is_some() {}
        Ok(())
    }

    /// Keeps asking until the demand is met in full, or else until the deadline.
    pub fn is_met_by(&mut self, sim: &mut Sim, deadline: Time) -> bool {
        while sim.now() < deadline {
            let poll_at = deadline.min(sim.now() + POLL);
            let is_clear = self.all_keys_are_free(sim).is_ok() && self.has_served;
            self.has_cleared |= is_clear;
            if is_clear && sim.unsettled.is_empty() {
                return true;
            }
            self.ask(sim);
            while let Some(call) = sim.run_until(poll_at) {
                if self.note_end(sim, call) {
                    self.ask(sim);
                }
            }
        }
        false
    }

    /// A shard that loses its leader after the deadline, to damage or to a log that has stalled, is as
    /// stuck as one that did before, once its new leader holds no keys and awaits nothing but groups
    /// that have needed an operator since then. An idle leader finds a stall only at its next write.
    fn note_late_takeovers(&mut self, sim: &mut Sim, deadline: Time) {
        let waiting = &self.stuck & &stuck_groups(sim);
        let beheaded = sim.cluster.beheaded.iter().filter(|(_, since)| **since > deadline);
        let mut late = BTreeSet::from_iter(beheaded.map(|(&group, _)| group));
        for (&shard, seen) in self.holdings.iter().filter(|(_, seen)| seen.seen_at >= deadline) {
            if seen.leader.is_some_and(|node| sim.cluster.host(node).stalled.contains(&Lane::Log)) {
                late.insert(shard);
            }
        }
        late.retain(|&it| sim.cluster.leader(it).is_none() && awaits_only(sim, it, &waiting));
        self.stuck.extend(late);
    }

    /// Five seconds from the operator's word, or else from the last stop. If this demand's own
    /// leftovers have used those up, the next gets one try at each coordinator.
    fn next_deadline(&self, sim: &mut Sim) -> Time {
        let last_stop =
            self.beheaded.values().max().filter(|_| {
                self.stuck.len() == self.beheaded.len() && stuck_groups(sim).is_empty()
            });
        let soonest = sim.now() + TIMEOUT * self.coordinators.len() as u32;
        last_stop.map_or(sim.now() + BOUND, |&since| soonest.max(since + BOUND))
    }

    /// At the deadline: the new transaction, and the keys.
    fn judge(&mut self, sim: &mut Sim) -> Result<()> {
        self.stuck = stuck_groups(sim);
        let waiting = self.stuck.clone();
        let mut beheaded = sim.cluster.beheaded.clone();
        beheaded
            .retain(|&group, _| sim.cluster.leader(group).is_none() && self.stuck.insert(group));
        self.beheaded = beheaded;
        for &shard in waiting.iter().filter(|it| self.holdings.contains_key(it)) {
            ensure!(
                self.may_await_a_group(sim, shard) || has_a_hollow_replica(sim, shard),
                "shard {shard} waits for an operator, though no decision group has cause to refuse it"
            );
        }
        self.note_shards_between_bids(sim);
        let canary = *self.canaries.last().expect("it is tried at once");
        let is_excused = self.is_undecidable(sim, canary) || self.cannot_commit(sim, canary);
        ensure!(self.has_served || is_excused, "no new transaction has committed");

        let shards = self.holdings.keys().copied();
        self.returning = shards.filter(|&shard| self.may_be_returning(sim, shard)).collect();
        let all = self.watch_keys(sim)?;
        for &shard in &self.returning {
            for (&id, &since) in &self.holdings[&shard].since {
                if !self.is_undecidable(sim, id) {
                    ensure!(
                        since + BOUND > sim.now(),
                        "{id} has held keys of {shard} since {since:?}"
                    );
                    self.reprieved.insert((since + BOUND, shard, id));
                }
            }
        }
        for (shard, lock) in &all {
            let id = lock.transaction;
            if self.is_undecidable(sim, id) {
                continue;
            }
            // An id that is still waiting its turn to be resolved goes on trying to commit. If it
            // cannot, the keys that it has taken since the healing have five seconds of their own.
            let is_trying = self.is_throttled && sim.unsettled.contains(&id);
            let is_behind_stuck = lock.state == LockState::Waiting
                && all.iter().any(|(at, other)| {
                    let holder = other.transaction;
                    at == shard
                        && other.keys.iter().any(|key| lock.keys.contains(key))
                        && (self.is_undecidable(sim, holder) || self.cannot_commit(sim, holder))
                });
            let is_retried = self.may_be_a_stuck_timer(sim, id);
            let is_held_up = self.cannot_commit(sim, id) || is_behind_stuck || is_retried;
            let since =
                self.holdings[shard].since(id).min(sim.now().saturating_sub(ms(lock.age_ms)));
            // But for its queue of questions, or a stuck group, this demand would have been met before that timer fired.
            let is_firing = !sim.history.contents.contains_key(&id) && !is_retried;
            if is_firing && (self.is_throttled && self.has_cleared || !self.stuck.is_empty()) {
                ensure!(
                    since + ONE_ATTEMPT > sim.now(),
                    "shard {shard} has {lock:?} of a timer that nothing holds up"
                );
                self.reprieved.insert((since + ONE_ATTEMPT, *shard, id));
                continue;
            }
            // A copy of its request, delayed since before the healing, may also start it afresh at
            // the last moment. That gets the time of one attempt, which began by the last straggler.
            let is_excusable = is_trying || is_retried || is_held_up && self.canaries.contains(&id);
            let restarted = since.min(sim.cluster.network.last_straggler);
            let until = if is_held_up { since + BOUND } else { restarted + ONE_ATTEMPT };
            ensure!(is_excusable && until > sim.now(), "shard {shard} has {lock:?}");
            self.reprieved.insert((until, *shard, id));
        }
        Ok(())
    }

    /// By the faults, whatever its replicas say.
    fn may_await_a_group(&self, sim: &mut Sim, shard: GroupId) -> bool {
        sim.setup.topology.coordinator_groups().iter().any(|it| self.stuck.contains(&it.id))
            || may_be_refused(sim, shard, &self.coordinators)
    }

    /// A shard says that it awaits a decision group only while a replica bids to refound it, and a peer's
    /// restart interrupts that. The faults must already have given it cause to wait.
    /// This asks no node anything, since a question would change the run.
    fn note_shards_between_bids(&mut self, sim: &mut Sim) {
        for (&shard, _) in self.holdings.iter().filter(|(_, seen)| seen.leader.is_none()) {
            let (mut due, mut is_led, mut is_rebooted) = (Time::ZERO, false, false);
            for node in sim.setup.topology.group(shard).members {
                let host = sim.cluster.host(node);
                due = due.max(host.started_at + BIDS_RESUME);
                is_led |= host.is_up() && host.led.contains(&shard);
                is_rebooted |= host.doubts.get(&shard) == Some(&Doubt::Rebooted);
            }
            let needs_a_founder =
                !is_led && is_rebooted && sim.cluster.harmed_groups.contains(&shard);
            if due > sim.now()
                && needs_a_founder
                && self.may_await_a_group(sim, shard)
                && self.stuck.insert(shard)
            {
                self.unproven.insert((due, shard));
            }
        }
    }

    fn await_proof_of_waits(&mut self, sim: &mut Sim) -> Result<()> {
        for (due, shard) in std::mem::take(&mut self.unproven) {
            while sim.now() < due && self.run_until(sim, due)?.is_some() {}
            ensure!(
                stuck_groups(sim).contains(&shard),
                "shard {shard} had no leader at the deadline, and waits for no operator"
            );
        }
        Ok(())
    }

    /// Whether a stand-in served the shard at the last poll, with no keys held but those that wait for
    /// a stuck group. If the shard has no leader now, that must prove to be a planned handover.
    fn may_be_returning(&self, sim: &Sim, shard: GroupId) -> bool {
        let (seen, preferred) =
            (&self.holdings[&shard], sim.setup.topology.group(shard).members[0]);
        !self.stuck.contains(&shard)
            && sim.now() <= seen.seen_at + POLL
            && seen.leader.is_some_and(|leader| leader != preferred)
            && seen.since.keys().all(|id| {
                self.is_undecidable(sim, *id)
                    || self.canaries.contains(id) && self.cannot_commit(sim, *id)
            })
    }

    fn await_preferred_leaders(&mut self, sim: &mut Sim) -> Result<()> {
        for shard in std::mem::take(&mut self.returning) {
            let (until, group) =
                (self.holdings[&shard].seen_at + HANDOVER, sim.setup.topology.group(shard).clone());
            while sim.cluster.leader(shard) != Some(group.members[0]) {
                ensure!(
                    sim.now() < until,
                    "{} lost its leader, and not to the preferred one",
                    group.name
                );
                if let Some(call) = self.run_until(sim, until.min(sim.now() + ms(10)))? {
                    self.note_end(sim, call);
                }
            }
        }
        Ok(())
    }

    /// A queue of two cannot pass hundreds of questions in the time. Those left over must show that
    /// their answers were there to be had: each gets one try at each coordinator.
    fn try_leftovers(&mut self, sim: &mut Sim) -> Result<()> {
        let mut leftovers = sim.unsettled.clone();
        leftovers.retain(|&id| !self.is_undecidable(sim, id));
        let may_be_late = |id| self.canaries.contains(id) && self.cannot_commit(sim, *id);
        if let Some(id) = leftovers.iter().find(|id| !self.is_throttled && !may_be_late(id)) {
            bail!("{id} has no outcome");
        }
        self.await_preferred_leaders(sim)?;
        self.await_new_leaders(sim)?;
        // Our own last questions must be out of that queue first.
        let until = sim.now() + timeout(sim);
        while (!self.resolving.is_empty() || self.canary.is_some())
            && let Some(call) = self.run_until(sim, until)?
        {
            self.note_end(sim, call);
        }
        for id in leftovers {
            for node in self.coordinators.clone() {
                let (call, until) = (
                    sim.send(node, Ask::Resolve(id), timeout(sim)),
                    sim.now() + timeout(sim) + POLL,
                );
                while self.run_until(sim, until)?.is_some_and(|ended| ended != call) {}
                if !sim.unsettled.contains(&id) {
                    break;
                }
            }
            ensure!(!sim.unsettled.contains(&id), "{id} has no outcome");
        }
        Ok(())
    }

    /// Damage that is found is a new fault, with five seconds of its own.
    fn await_new_leaders(&mut self, sim: &mut Sim) -> Result<()> {
        for (group, since) in self.beheaded.clone() {
            while sim.cluster.leader(group).is_none()
                && !stuck_groups(sim).contains(&group)
                && !has_heirs(&sim.cluster.topology, group)
            {
                ensure!(
                    sim.now() < since + BOUND,
                    "group {group} has had no leader since {since:?}"
                );
                if let Some(call) = self.run_until(sim, (since + BOUND).min(sim.now() + POLL))? {
                    self.note_end(sim, call);
                }
            }
        }
        Ok(())
    }

    fn all_keys_are_free(&mut self, sim: &mut Sim) -> Result<()> {
        let held = self.held_keys(sim)?;
        held.first().map_or(Ok(()), |(shard, lock)| bail!("shard {shard} has {lock:?}"))
    }

    /// Without those that a stuck group excuses.
    fn held_keys(&mut self, sim: &mut Sim) -> Result<Vec<(GroupId, LockHolder)>> {
        let mut held = self.watch_keys(sim)?;
        held.retain(|(_, lock)| {
            let id = lock.transaction;
            // Those that held keys at the deadline must let go. The next demand sees to their successors.
            let is_later_try = self.may_be_a_stuck_timer(sim, id)
                && self.reprieved.iter().all(|&(.., it)| it != id);
            !self.is_undecidable(sim, id) && !is_later_try
        });
        Ok(held)
    }

    /// As [`Sim::run_until`], but it stops to look as each reprieve ends.
    fn run_until(&mut self, sim: &mut Sim, until: Time) -> Result<Option<RequestId>> {
        while let Some(&(due, shard, id)) = self.reprieved.first().filter(|it| it.0 <= until) {
            if let Some(call) = sim.run_until(due) {
                return Ok(Some(call));
            }
            let lock = locks_of(sim, shard)?.into_iter().find(|lock| lock.transaction == id);
            ensure!(lock.is_none(), "at {due:?}, shard {shard} still has {lock:?}");
            self.reprieved.pop_first();
        }
        Ok(sim.run_until(until))
    }

    /// An outcome needs the id's own decision group, and nothing else.
    fn is_undecidable(&self, sim: &Sim, id: TxnId) -> bool {
        self.stuck.contains(&sim.setup.topology.decision_group_of(id))
    }

    /// No client has sent it, so it fires a timer. That is tried again and again while it needs a stuck
    /// group, or queues behind something that does.
    fn may_be_a_stuck_timer(&self, sim: &Sim, id: TxnId) -> bool {
        let is_timer = |id| !sim.history.contents.contains_key(&id);
        let needs_one = |id| {
            self.is_undecidable(sim, id)
                || self.cannot_commit(sim, id)
                || is_timer(id) && self.tries.may_touch(sim, id, &self.stuck)
        };
        !self.stuck.is_empty()
            && is_timer(id)
            && self.tries.chain_from(id).into_iter().any(needs_one)
    }

    /// A commit also needs the catalog, and the shards that it touches.
    fn cannot_commit(&self, sim: &Sim, id: TxnId) -> bool {
        let plan = |content| CommitPlan::new(&sim.setup.topology, AppId::default(), content);
        let plans = sim.history.contents.get(&id).into_iter().flatten().flat_map(plan);
        let shards = plans.flat_map(|plan| plan.branches.to_vec()).map(|branch| branch.shard);
        shards.chain([Topology::CATALOG]).any(|group| self.stuck.contains(&group))
    }

    /// Every lock in a shard that is not stuck. It fails if one of those has no leader.
    fn watch_keys(&mut self, sim: &mut Sim) -> Result<Vec<(GroupId, LockHolder)>> {
        // Only a shard that owns slots owes anything.
        let owners = BTreeSet::from_iter(
            sim.setup.topology.stores().iter().flat_map(|it| it.shards.clone()),
        );
        self.holdings.retain(|shard, _| owners.contains(shard));
        for heir in owners {
            let unseen = Holdings { seen_at: sim.now(), leader: None, since: BTreeMap::new() };
            self.holdings.entry(heir).or_insert(unseen);
        }
        let (mut all, mut silence) = (Vec::new(), Ok(()));
        for (&shard, holdings) in self.holdings.iter_mut().filter(|it| !self.stuck.contains(it.0)) {
            match leader_and_locks_of(sim, shard) {
                Ok((leader, mut locks)) => {
                    self.tries.note(shard, &locks, &sim.setup);
                    // Only the catalog can reopen a group that the shard has parked.
                    if self.stuck.contains(&Topology::CATALOG)
                        && let Some(Work::Shard(stats)) =
                            sim.cluster.replica(leader, shard).map(|it| it.work)
                    {
                        let group_of = |id| sim.setup.topology.decision_group_of(id);
                        locks.retain(|lock| !stats.parked.contains(&group_of(lock.transaction)));
                    }
                    self.returning.remove(&shard);
                    let ids = locks.iter().map(|lock| lock.transaction);
                    let since = ids.map(|id| (id, holdings.since(id))).collect();
                    *holdings = Holdings { seen_at: sim.now(), leader: Some(leader), since };
                    all.extend(locks.into_iter().map(|lock| (shard, lock)));
                }
                Err(_) if self.returning.contains(&shard) => {}
                Err(error) => silence = Err(error),
            }
        }
        silence.map(|()| all)
    }

    fn ask(&mut self, sim: &mut Sim) {
        let node = self.coordinators[0];
        let canary = self.canary.and_then(|call| sim.history.call(call).ask.id());
        let unasked = sim.unsettled.difference(&self.asked).copied();
        let unasked = unasked.filter(|&id| Some(id) != canary);
        for id in Vec::from_iter(unasked.take(self.window - self.resolving.len())) {
            self.resolving.insert(sim.send(node, Ask::Resolve(id), timeout(sim)), id);
            self.asked.insert(id);
        }
        if !self.has_served && self.canary.is_none() {
            let id = sim.new_id(0);
            self.canaries.push(id);
            let canary =
                sim.history.add(Transaction { id, ops: write_everywhere(sim, id), basis: None });
            self.canary = Some(sim.send(node, canary, timeout(sim)));
        }
    }

    /// Returns whether the call made room for another at once.
    fn note_end(&mut self, sim: &Sim, call: RequestId) -> bool {
        let response = sim.response(call);
        if self.canary.take_if(|canary| *canary == call).is_some() {
            self.has_served = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
        } else if let Some(id) = self.resolving.remove(&call) {
            self.asked.remove(&id);
        } else {
            return false;
        }
        let is_answered = matches!(response, Some(Response::Decided(_) | Response::Rejected(_)));
        if !is_answered && sim.history.call(call).node == Some(self.coordinators[0]) {
            self.coordinators.rotate_left(1);
        }
        is_answered
    }
}

/// Those that wait for an operator, and the shards whose new leader waits for nothing but those.
/// It needs every group of coordinators before it can serve, and holds no keys until then. Likewise a
/// catalog whose machines have all rebooted, which needs every decision group.
fn stuck_groups(sim: &mut Sim) -> BTreeSet<GroupId> {
    let mut leaderless = sim.setup.topology.groups().to_vec();
    leaderless.retain(|group| sim.cluster.leader(group.id).is_none());
    let in_doubt =
        leaderless.iter().filter(|it| !awaiting_a_vouch(&mut sim.cluster, it).is_empty());
    let in_doubt = BTreeSet::from_iter(in_doubt.map(|group| group.id));
    leaderless.retain(|it| awaits_only(sim, it.id, &in_doubt));
    leaderless.iter().map(|group| group.id).chain(in_doubt).collect()
}

fn has_a_hollow_replica(sim: &mut Sim, shard: GroupId) -> bool {
    let mut members = sim.setup.topology.group(shard).members.into_iter();
    members.any(|node| {
        let replica = sim.cluster.replica(node, shard);
        replica.is_some_and(|it| it.storage.is_hollow && !it.storage.has_lost_data)
    })
}

/// Its slots have gone to other shards, and with them all that it owed.
fn has_heirs(topology: &Topology, group: GroupId) -> bool {
    topology.coordinator_groups().iter().all(|it| it.id != group)
        && topology.stores().iter().all(|store| !store.shards.contains(&group))
}

fn awaits_only(sim: &mut Sim, group: GroupId, groups: &BTreeSet<GroupId>) -> bool {
    let members = sim.setup.topology.group(group).members;
    members.into_iter().any(|node| {
        let awaited = match sim.cluster.replica(node, group).map(|it| it.work) {
            Some(Work::Shard(stats)) if stats.holders + stats.waiters == 0 => stats.awaited,
            Some(Work::Catalog { awaited, .. }) => awaited,
            _ => Vec::new(),
        };
        !awaited.is_empty() && awaited.iter().all(|it| groups.contains(it))
    })
}

pub fn locks_of(sim: &mut Sim, shard: GroupId) -> Result<Vec<LockHolder>> {
    Ok(leader_and_locks_of(sim, shard)?.1)
}

fn leader_and_locks_of(sim: &mut Sim, shard: GroupId) -> Result<(NodeId, Vec<LockHolder>)> {
    let leader = sim.cluster.leader(shard);
    let locks = leader.and_then(|it| sim.cluster.admin(it, Admin::Locks { limit: u32::MAX }));
    match leader.zip(locks) {
        Some((leader, Response::Locks(locks))) => Ok((leader, locks)),
        _ => bail!("{} has no leader that lists its keys", sim.setup.topology.group(shard).name),
    }
}

/// Writes to every shard, under keys that nothing else uses.
pub fn write_everywhere(sim: &Sim, id: TxnId) -> Vec<Op> {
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
