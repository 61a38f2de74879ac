//! Whether a run of the search failed, from its report.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Deserialize;

/// A cluster has recovered once no later second has a p99 above this, which is the project's target
/// for the worst second at peak.
const RECOVERED_MS: u32 = 250;
/// The time that the project allows for locks to clear, and for any backlog to stop hurting.
const RECOVERY_S: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// No run of the search has a fault, so no run has an excuse for one.
    Election,
    Audit,
    NoRecovery,
    /// The benchmark gave up, or ran out of time.
    NoReport,
}

impl Failure {
    pub const ALL: [Self; 4] = [Self::Election, Self::Audit, Self::NoRecovery, Self::NoReport];
}

pub struct Verdict {
    pub failures: Vec<Failure>,
    report: Option<Report>,
}

/// What the search needs of `ledgerline bench --json`.
#[derive(Deserialize)]
struct Report {
    audit: String,
    elections: u64,
    stolen_share: f64,
    recovery: Recovery,
    /// Steady, burst and calm.
    phases: [Phase; 3],
}

#[derive(Deserialize)]
struct Recovery {
    seconds_until_p99_ms: BTreeMap<u32, Option<f64>>,
}

#[derive(Deserialize)]
struct Phase {
    seconds: Vec<Second>,
    inside: Inside,
}

#[derive(Deserialize)]
struct Second {
    service_p99_ms: Option<f64>,
}

#[derive(Deserialize)]
struct Inside {
    longest_turn_cpu: Option<Turn>,
}

#[derive(Deserialize)]
struct Turn {
    ms: f64,
}

impl Verdict {
    pub fn of(json: &[u8]) -> serde_json::Result<Self> {
        let report: Report = serde_json::from_slice(json)?;
        let checks = [
            (Failure::Election, report.elections == 0),
            (Failure::Audit, report.audit == "passed"),
            (Failure::NoRecovery, report.recovery_s().is_some_and(|took| took <= RECOVERY_S)),
        ];
        let failures = checks.into_iter().filter(|(_, holds)| !holds).map(|(failure, _)| failure);
        Ok(Self { failures: failures.collect(), report: Some(report) })
    }

    pub fn without_report() -> Self {
        Self { failures: vec![Failure::NoReport], report: None }
    }

    /// A run in which the cluster kept up with the burst says nothing about recovery.
    pub fn was_overloaded(&self) -> bool {
        self.report.as_ref().is_none_or(|it| it.phases[1].worst_p99_ms() > RECOVERED_MS.into())
    }
}

impl Report {
    fn recovery_s(&self) -> Option<f64> {
        self.recovery.seconds_until_p99_ms[&RECOVERED_MS]
    }
}

impl Phase {
    fn worst_p99_ms(&self) -> f64 {
        self.seconds.iter().filter_map(|second| second.service_p99_ms).fold(0.0, f64::max)
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match &self.failures[..] {
            [] => write!(f, "ok")?,
            failures => write!(f, "FAILED {failures:?}")?,
        }
        let Some(report) = &self.report else { return Ok(()) };
        let [steady, burst, _] = report.phases.each_ref().map(|phase| match phase.worst_p99_ms() {
            f64::MAX => "infinite".into(),
            p99_ms => format!("{p99_ms:.0} ms"),
        });
        let recovery = report.recovery_s().map_or("never".into(), |took| format!("in {took:.0} s"));
        write!(f, ". Worst p99 {steady} before the burst, {burst} in it; recovered {recovery}")?;
        let turns = report.phases.iter().flat_map(|phase| &phase.inside.longest_turn_cpu);
        let turn_ms = turns.map(|turn| turn.ms).fold(0.0, f64::max);
        write!(f, "; {} elections; longest turn {turn_ms:.0} ms of CPU", report.elections)?;
        // No excuse, but the first thing to know about a failure.
        write!(f, "; {:.0}% stolen", 100.0 * report.stolen_share)
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Election => write!(f, "An election without a fault"),
            Self::Audit => write!(f, "A failed audit"),
            Self::NoRecovery => write!(f, "No recovery within {RECOVERY_S} s"),
            Self::NoReport => write!(f, "No report"),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn failures(audit: &str, elections: u64, recovery_s: Option<f64>) -> Vec<Failure> {
        let phase = json!({"seconds": [], "inside": {}});
        let recovery = json!({"seconds_until_p99_ms": {"50": null, "250": recovery_s, "1000": 0}});
        let phases = [&phase; 3];
        let report = json!({"audit": audit, "elections": elections, "stolen_share": 0.5,
            "recovery": recovery, "phases": phases});
        Verdict::of(report.to_string().as_bytes()).unwrap().failures
    }

    #[test]
    fn each_broken_promise_fails_a_run_by_itself() {
        assert_eq!(failures("passed", 0, Some(5.0)), []);
        assert_eq!(failures("passed", 1, Some(5.0)), [Failure::Election]);
        assert_eq!(failures("failed", 0, Some(0.0)), [Failure::Audit]);
        assert_eq!(failures("passed", 0, Some(6.0)), [Failure::NoRecovery]);
        assert_eq!(failures("passed", 0, None), [Failure::NoRecovery]);
    }
}
