//! What operators see of a leader. Nothing here affects a transaction.

use std::{cmp::Reverse, collections::BTreeMap, mem, time::Duration};

use ledgerline_model::status::{LockHolder, LockState, ShardStats};
use ledgerline_protocol::{BranchBody, Moment};

use super::Leader;
use super::inquiry::IN_DOUBT_AFTER;
use crate::{effect::Kind, key};

const KEYS_SHOWN: usize = 16;

impl Leader {
    pub fn measure(&self, stats: &mut ShardStats, now: Moment) {
        let in_doubt = self.holders.values().filter(|holder| now - holder.since >= IN_DOUBT_AFTER);
        stats.in_doubt = in_doubt.count() as u64;
        let oldest = self.holders.values().map(|holder| holder.since).min();
        stats.oldest_lock_ms = oldest.map_or(0, |since| (now - since).as_millis() as u64);
        stats.holders = self.holders.len() as u64;
        stats.awaited = self.awaited().collect();
        stats.halt = self.halt();
        stats.waiters = self.waiters.len() as u64;
        stats.hottest = self.heat.hottest(now);
    }

    /// Holders and waiters, oldest first.
    pub fn describe(&self, limit: usize, now: Moment) -> Vec<LockHolder> {
        let name = |key: &[u8]| {
            let (partition, name) = key::split(key);
            (String::from_utf8_lossy(partition).into(), String::from_utf8_lossy(name).into())
        };
        let age_ms = |since| (now - since).as_millis() as u64;
        let mut holders: Vec<_> = self.holders.values().collect();
        holders.sort_by_key(|holder| holder.since);
        let holders = holders.into_iter().take(limit).map(|holder| {
            let held = holder.intent.effects().filter(|e| !matches!(e.kind, Kind::Append(..)));
            let mut keys: Vec<_> = held.take(KEYS_SHOWN).map(|effect| name(effect.key)).collect();
            keys.dedup();
            let in_doubt = now - holder.since >= IN_DOUBT_AFTER;
            let state = if in_doubt { LockState::InDoubt } else { LockState::Voted };
            LockHolder { transaction: holder.intent.txn, state, age_ms: age_ms(holder.since), keys }
        });
        let waiters = self.waiters.values().take(limit).map(|waiter| LockHolder {
            transaction: waiter.arrival.stage.txn.id,
            state: LockState::Waiting,
            age_ms: age_ms(waiter.arrival.since),
            keys: vec![name(&waiter.key)],
        });
        let mut all: Vec<_> = holders.chain(waiters).collect();
        all.sort_by_key(|lock| Reverse(lock.age_ms));
        all.truncate(limit);
        all
    }
}

const WINDOW: Duration = Duration::from_secs(1);
/// Each sample is followed by a gap that grows with the number taken in its window, so a quiet
/// shard is counted exactly and a busy one cheaply.
const SAMPLES_PER_GAP: u64 = 16;

/// Which partitions the branches of the last second went to.
#[derive(Default)]
pub struct Heat {
    window_began: Moment,
    counts: BTreeMap<String, u64>,
    last_window: BTreeMap<String, u64>,
    samples: u64,
    passed_over: u64,
}

impl Heat {
    pub fn sample(&mut self, body: &BranchBody, now: Moment) {
        if now - self.window_began >= WINDOW {
            let recent = now - self.window_began < 2 * WINDOW;
            let last_window = if recent { mem::take(&mut self.counts) } else { BTreeMap::new() };
            *self = Self { window_began: now, last_window, ..Self::default() };
        }
        self.passed_over += 1;
        if self.passed_over > self.samples / SAMPLES_PER_GAP
            && let Some(step) = body.steps.first()
            && let Some(partition) = step.action.partitions().nth(step.leg.into())
        {
            *self.counts.entry(partition.into()).or_default() += mem::take(&mut self.passed_over);
            self.samples += 1;
        }
    }

    fn hottest(&self, now: Moment) -> Vec<(String, u64)> {
        let counts = match (now - self.window_began).div_duration_f64(WINDOW) {
            ..1.0 => &self.last_window,
            ..2.0 => &self.counts,
            _ => return Vec::new(),
        };
        let mut hottest: Vec<_> = counts.iter().collect();
        hottest.sort_by_key(|(_, count)| Reverse(**count));
        hottest.into_iter().take(5).map(|(name, count)| (name.clone(), *count)).collect()
    }
}
