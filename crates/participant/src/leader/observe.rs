//! What operators see of a leader. Nothing here affects a transaction.

use std::{cmp::Reverse, collections::BTreeMap, mem, time::Duration};

use itertools::Itertools;
use ledgerline_model::status::{LockHolder, LockState, ShardStats};
use ledgerline_model::{Action, Text, timer::Change};
use ledgerline_protocol::timing::IN_DOUBT_AFTER;
use ledgerline_protocol::{BranchBody, Moment, Step};

use super::branches::{self, Branch, Weight};
use super::{Leader, Phase, replay_limit, right_of_way};
use crate::branch::effect::Kind;
use crate::mvcc::key;

const KEYS_SHOWN: usize = 16;

impl Leader {
    pub fn measure(&self, stats: &mut ShardStats, now: Moment) {
        let ages = || self.holders.iter().map(|holder| now - holder.since);
        stats.in_doubt = ages().filter(|age| *age >= IN_DOUBT_AFTER).count() as u64;
        stats.oldest_lock_ms = ages().max().unwrap_or_default().as_millis() as u64;
        stats.holders = (self.holders.iter().count() + self.keys.picking.marks.len()) as u64;
        if let Phase::TakingOver(takeover) = &self.phase {
            stats.awaited = takeover.awaited().collect();
            stats.halt = takeover.halt();
        }
        stats.parked = self.parked.closings.keys().copied().collect();
        stats.waiters = self.keys.locks.queues.waiters() as u64;
        stats.unanswered = (self.branches.flows().count() + self.reads.flows().count()) as u64;
        stats.hottest = self.heat.hottest(now);
    }

    /// Holders and waiters, oldest first.
    pub fn describe(&self, limit: usize, now: Moment) -> Vec<LockHolder> {
        let age_ms = |since| (now - since).as_millis() as u64;
        let holders = self.holders.iter().k_smallest_by_key(limit, |it| it.since).map(|holder| {
            let held = holder.intent.effects().filter(|e| !matches!(e.kind, Kind::Append(..)));
            let mut keys = Vec::from_iter(held.filter_map(|it| name(it.key)).take(KEYS_SHOWN));
            keys.dedup();
            let in_doubt = now - holder.since >= IN_DOUBT_AFTER;
            let state = if in_doubt { LockState::InDoubt } else { LockState::Voted };
            LockHolder { transaction: holder.intent.txn, state, age_ms: age_ms(holder.since), keys }
        });
        let marks = self.keys.picking.marks.iter().take(limit).map(|(since, mark)| {
            let seats = mark.run.keys().map(|seat| (mark.partition.to_string(), seat.into()));
            let (state, keys) = (LockState::Voted, seats.take(KEYS_SHOWN).collect());
            LockHolder { transaction: mark.txn, state, age_ms: age_ms(since), keys }
        });
        let waiters = self.branches.iter().filter_map(|branch| {
            let keys = awaited_by(branch)?;
            let (state, age_ms) = (LockState::Waiting, age_ms(branch.since));
            Some(LockHolder { transaction: branch.txn, state, age_ms, keys })
        });
        let mut all: Vec<_> = holders.chain(marks).chain(waiters.take(limit)).collect();
        all.sort_by_key(|lock| Reverse(lock.age_ms));
        all.truncate(limit);
        all
    }
}

/// `None` unless it waits for others. A claim waits for any seats of its partition. As for holders, the rows that go
/// with a timer are left out, since they do not have its name.
fn awaited_by(branch: &Branch) -> Option<Vec<(String, String)>> {
    let Some(obstacle) = &branch.obstacle else {
        let partition = branches::first_partition(&branch.body).into();
        return branch.waits_for_seats().then(|| vec![(partition, String::new())]);
    };
    let description = if replay_limit::is_room(obstacle) {
        let heavy = if branch.weight == Weight::Heavy { "heavy " } else { "" };
        format!("(room for {heavy}commits of group {})", branch.attempt.group)
    } else if right_of_way::is_gate(obstacle) {
        "(an older transaction on many keys)".into()
    } else {
        return Some(Vec::from_iter(name(&obstacle.key)));
    };
    Some(vec![(String::new(), description)])
}

fn name(key: &[u8]) -> Option<(String, String)> {
    key::names(key).map(|(partition, name)| (partition.into(), name.into()))
}

const WINDOW: Duration = Duration::from_secs(1);
/// Each sample is followed by a gap that grows with the number taken in its window, so a quiet
/// shard is counted exactly and a busy one cheaply.
const SAMPLES_PER_GAP: u64 = 16;

/// A registrar's partition is none that an application has named.
fn name_of(body: &BranchBody) -> &str {
    let registers = |step: &Step| matches!(&step.action, Action::Timer(op) if matches!(op.change, Change::Register(..)));
    match body.steps.iter().find(|it| !registers(it)) {
        Some(step) => step.action.partitions().nth(step.leg.into()).unwrap_or_default(),
        None => body.reads.first().map_or("(timers' registrar)", |query| query.partition()),
    }
}

/// Which partitions the branches of the last second went to.
#[derive(Default)]
pub struct Heat {
    window_began: Moment,
    /// Each sample, with the number of branches that it stands for. They are added up only when asked for.
    counts: Vec<(Text, u64)>,
    last_window: Vec<(Text, u64)>,
    passed_over: u64,
}

impl Heat {
    pub fn sample(&mut self, body: &BranchBody, now: Moment) {
        if now - self.window_began >= WINDOW {
            let recent = now - self.window_began < 2 * WINDOW;
            let last_window = if recent { mem::take(&mut self.counts) } else { Vec::new() };
            *self = Self { window_began: now, last_window, ..Self::default() };
        }
        self.passed_over += 1;
        if self.passed_over > self.counts.len() as u64 / SAMPLES_PER_GAP {
            self.counts.push((name_of(body).into(), mem::take(&mut self.passed_over)));
        }
    }

    fn hottest(&self, now: Moment) -> Vec<(String, u64)> {
        let counts = match (now - self.window_began).div_duration_f64(WINDOW) {
            ..1.0 => &self.last_window,
            ..2.0 => &self.counts,
            _ => return Vec::new(),
        };
        let mut totals = BTreeMap::<&str, u64>::new();
        counts.iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
        let hottest =
            totals.into_iter().k_smallest_by_key(5, |&(name, count)| (Reverse(count), name));
        hottest.map(|(name, count)| (name.into(), count)).collect()
    }
}
