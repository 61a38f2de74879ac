//! What the servers said of their locks and elections while the load ran, and the audit's rule
//! that no lock outlives its limit while every group has a majority.

use std::time::Duration;

use ledgerline_model::status::LOCKS_CLEAR_WITHIN;

use crate::findings::{Findings, Rule};

/// One look at the servers.
#[derive(Clone, Debug, Default)]
pub struct Look {
    /// When the questions were asked, from the start of the run.
    pub at: Duration,
    /// The age of the oldest lock, and its shard. `None` if no shard's leader answered.
    pub oldest_lock: Option<(Duration, String)>,
    /// Since the first look. A handover of leadership is an election too.
    pub elections: u64,
    /// Some group was without a majority, so locks were allowed to linger.
    pub lacks_majority: bool,
}

/// Every look of a run, in order. It is empty for a system that cannot be watched.
#[derive(Default)]
pub struct Watch(Vec<Look>);

impl Watch {
    pub fn new(looks: Vec<Look>) -> Self {
        Self(looks)
    }

    pub fn oldest_lock_ms(&self, start: Duration, end: Duration) -> Option<u64> {
        let looks = self.0.iter().filter(|look| (start..end).contains(&look.at));
        looks.filter_map(|look| Some(look.oldest_lock.as_ref()?.0.as_millis() as u64)).max()
    }

    pub fn elections(&self, start: Duration, end: Duration) -> Option<u64> {
        let before = |time| self.0.iter().rfind(|look| look.at < time).map(|look| look.elections);
        Some(before(end)? - before(start).unwrap_or(0))
    }

    /// Only the part of a lock's age since a majority was last missing counts against the limit.
    pub fn audit(&self, findings: &Findings) {
        let mut last_fault = None;
        for look in &self.0 {
            if look.lacks_majority {
                last_fault = Some(look.at);
            }
            let Some((age, shard)) = &look.oldest_lock else { continue };
            let healthy_for = last_fault.map_or(Duration::MAX, |fault| look.at - fault);
            if healthy_for.min(*age) > LOCKS_CLEAR_WITHIN {
                let (at, age) = (look.at.as_secs_f64(), age.as_secs_f64());
                let what = format!("at {at:.1} s, {shard} had a lock that was {age:.1} s old");
                findings.add(Rule::LocksClear, what);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// One look a second, at a lock held during `held`, with an election in each faulty second.
    fn watch(held: Range<u64>, fault: Range<u64>) -> Watch {
        let look = |at: u64| {
            let age = if held.contains(&at) { at - held.start } else { 0 };
            Look {
                at: seconds(at),
                oldest_lock: Some((seconds(age), "seats-0".into())),
                elections: fault.clone().filter(|&second| second <= at).count() as u64,
                lacks_majority: fault.contains(&at),
            }
        };
        Watch::new((0..30).map(look).collect())
    }

    fn violations(watch: Watch) -> u64 {
        let findings = Findings::default();
        watch.audit(&findings);
        findings.take().get(&Rule::LocksClear).map_or(0, |violations| violations.count)
    }

    #[test]
    fn a_lock_may_outlast_a_fault_by_five_seconds_and_no_more() {
        assert_eq!(violations(watch(2..8, 0..0)), 0);
        assert_eq!(violations(watch(2..9, 0..0)), 1);
        assert_eq!(violations(watch(2..18, 2..13)), 0);
        assert_eq!(violations(watch(2..19, 2..13)), 1);
        assert_eq!(violations(watch(2..9, 20..25)), 1, "a later fault is no excuse");
    }

    #[test]
    fn each_phase_gets_its_own_locks_and_elections() {
        let watch = watch(2..13, 8..11);
        let phases = [0, 10, 20].map(|start| (seconds(start), seconds(start + 10)));
        let oldest = phases.map(|(start, end)| watch.oldest_lock_ms(start, end));
        assert_eq!(oldest, [7_000, 10_000, 0].map(Some));
        assert_eq!(phases.map(|(start, end)| watch.elections(start, end)), [2, 1, 0].map(Some));
        assert_eq!(Watch::default().elections(seconds(0), seconds(10)), None);
    }
}
