//! What a run went through, so that a pass can be judged by more than its exit code.

use std::{collections::BTreeMap, fmt, time::Duration};

use anyhow::{Result, ensure};
use ledgerline_history::{Ask, History};
use ledgerline_model::status::{Histogram, NodeStatus};
use ledgerline_model::{GroupId, NodeId, Outcome, Reason};
use ledgerline_protocol::Response;

use crate::nemesis::Fault;
use crate::recovery::{BOUND, Recovery};

#[derive(Default)]
pub struct Tally {
    faults: BTreeMap<Fault, u32>,
    recoveries: Vec<Duration>,
    slowest_start: Duration,
    calls: usize,
    reads: u64,
    committed: u64,
    aborted: BTreeMap<Reason, u64>,
    unknown: u64,
    list_transactions: usize,
    /// Checkpoints, merges and snapshots installed. A killed node takes its latest counts with it.
    storage: [u64; 3],
    last_seen: BTreeMap<(NodeId, GroupId), ([u64; 3], u64)>,
    syncs: Histogram,
}

impl Tally {
    pub fn add_fault(&mut self, fault: Fault) {
        *self.faults.entry(fault).or_default() += 1;
    }

    pub fn add_recovery(&mut self, recovery: &Recovery) {
        self.recoveries
            .insert(self.recoveries.partition_point(|it| *it < recovery.total), recovery.total);
        self.slowest_start = self.slowest_start.max(recovery.starting);
    }

    pub fn add_statuses(&mut self, statuses: &[NodeStatus]) {
        for status in statuses {
            for replica in &status.replicas {
                let stats = &replica.storage;
                let counts = [stats.checkpoints, stats.merges, stats.snapshots_installed];
                let seen = (counts, stats.log_syncs.count());
                let before = self.last_seen.insert((status.node, replica.group), seen);
                // Counters start from nothing again when their node does.
                let (before, _) = before.filter(|before| before.1 <= seen.1).unwrap_or_default();
                for (total, (now, then)) in self.storage.iter_mut().zip(counts.iter().zip(before)) {
                    *total += now.saturating_sub(then);
                }
                self.syncs.merge(&stats.log_syncs);
            }
        }
    }

    /// Fails if so little happened that the checkers had nothing to hold the cluster to.
    pub fn add_history(&mut self, history: &History, list_transactions: usize) -> Result<()> {
        let mut outcomes = BTreeMap::new();
        for call in &history.calls {
            match (&call.ask, call.answer.as_ref().map(|(_, response)| response)) {
                (ask, Some(Response::Decided(outcome))) => {
                    outcomes.insert(ask.id(), *outcome);
                }
                (Ask::Commit { .. }, _) => self.unknown += 1,
                (_, Some(Response::Read(_))) => self.reads += 1,
                _ => {}
            }
        }
        ensure!(outcomes.len() == history.contents.len(), "some ids were left without an outcome");
        for outcome in outcomes.values() {
            match outcome {
                Outcome::Committed(_) => self.committed += 1,
                Outcome::Aborted { reason, .. } => *self.aborted.entry(*reason).or_default() += 1,
            }
        }
        self.calls += history.calls.len();
        self.list_transactions += list_transactions;
        ensure!(self.aborted.contains_key(&Reason::ConditionFailed), "nothing was ever refused");
        Ok(())
    }

    pub fn check_bound(&self) -> Result<()> {
        let late = &self.recoveries[self.recoveries.partition_point(|took| *took <= BOUND)..];
        let sync = self.slowest_sync();
        ensure!(
            late.is_empty(),
            "the five-second bound: recovery took {late:.2?} (the slowest sync seen took {sync:.2?})"
        );
        Ok(())
    }

    fn slowest_sync(&self) -> Duration {
        self.syncs.quantile(1.0).unwrap_or_default()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, recoveries, calls, reads, committed, aborted, unknown, .. } = self;
        writeln!(f, "in all:")?;
        writeln!(f, "  {} faults: {faults:?}", faults.values().sum::<u32>())?;
        writeln!(f, "  {calls} calls: {reads} reads answered, {unknown} times told \"unknown\"")?;
        writeln!(f, "  {committed} committed; aborted: {aborted:?}")?;
        writeln!(f, "  {} list transactions passed adya", self.list_transactions)?;
        let [checkpoints, merges, snapshots] = self.storage;
        writeln!(
            f,
            "  at least {checkpoints} checkpoints, {merges} merges, {snapshots} snapshots"
        )?;
        let count = recoveries.len();
        let (median, worst) = (recoveries[count / 2], recoveries[count - 1]);
        writeln!(f, "  {count} recoveries: median {median:.2?}, worst {worst:.2?}")?;
        let (start, sync) = (self.slowest_start, self.slowest_sync());
        write!(f, "  slowest start of a node {start:.2?}, slowest sync {sync:.2?}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_late_recovery_fails_the_run() {
        let mut tally = Tally::default();
        for (total_ms, passes) in [(5_000, true), (5_001, false), (20, false)] {
            tally.add_recovery(&Recovery {
                total: Duration::from_millis(total_ms),
                ..Recovery::default()
            });
            assert_eq!(tally.check_bound().is_ok(), passes);
        }
    }
}
