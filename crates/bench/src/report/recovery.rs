//! How long the system took to serve newcomers promptly again, after a fault or an overload.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use serde::Serialize;

use super::Phase;
use crate::Workload;

/// The target for a whole run's p99, the target for its worst second, and no longer being jammed.
const LIMITS_MS: [u32; 3] = [50, 250, 1_000];

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Recovery {
    /// The last event: a fault, a node's return, or a drop in the load.
    pub from_s: f64,
    /// For each limit in milliseconds, the seconds from that event until the end of the last second
    /// whose `service_p99_ms` was above the limit. `None` if that was the last second of the run.
    pub seconds_until_p99_ms: BTreeMap<u32, Option<f64>>,
}

impl Recovery {
    pub(crate) fn new(
        workload: &Workload,
        faults: &[(Duration, String)],
        phases: &[Phase],
    ) -> Option<Self> {
        let events = faults.iter().map(|(at, _)| *at).chain(drops(workload));
        // Whatever is still down is brought back after the last phase, when nobody arrives.
        let from = events.filter(|&at| at < workload.length()).max()?;
        let seconds = workload.schedule().zip(phases).flat_map(|((_, start, end), phase)| {
            (1..).zip(&phase.waits.seconds).filter_map(move |(nth, second)| {
                Some((end.min(start + Duration::from_secs(nth)), second.service_p99_ms?))
            })
        });
        Some(Self::after(from, &seconds.collect_vec()))
    }

    /// `seconds` has the end of each second in which somebody arrived, and its p99.
    fn after(from: Duration, seconds: &[(Duration, f64)]) -> Self {
        let until =
            |limit_ms: u32| match seconds.iter().rposition(|&(_, p99_ms)| p99_ms > limit_ms.into())
            {
                None => Some(0.0),
                Some(slow) if slow + 1 == seconds.len() => None,
                Some(slow) => Some(seconds[slow].0.saturating_sub(from).as_secs_f64()),
            };
        Self {
            from_s: from.as_secs_f64(),
            seconds_until_p99_ms: LIMITS_MS.map(|limit| (limit, until(limit))).into(),
        }
    }
}

/// The start of each phase that begins with fewer arrivals a second than the one before ended with.
fn drops(workload: &Workload) -> impl Iterator<Item = Duration> {
    workload.schedule().tuple_windows().filter_map(|((before, ..), (after, start, _))| {
        let then = before.rate.ends()[1] + before.reads.ends()[1];
        (after.rate.ends()[0] + after.reads.ends()[0] < then).then_some(start)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Overrides;

    #[test]
    fn a_relapse_counts_and_a_run_that_ends_slow_has_not_recovered() {
        let p99s_ms = [10.0, 9_000.0, 9_000.0, 400.0, 20.0, 300.0, 20.0, 60.0];
        let seconds = (1..).map(Duration::from_secs).zip(p99s_ms).collect_vec();
        let until = |from_s| {
            Recovery::after(Duration::from_secs_f64(from_s), &seconds).seconds_until_p99_ms
        };
        assert_eq!(until(2.5), [(50, None), (250, Some(3.5)), (1_000, Some(0.5))].into());
        assert_eq!(until(4.0)[&1_000], Some(0.0));
    }

    #[test]
    fn the_load_drops_only_at_the_end_of_a_surge() {
        let surge = include_str!("../../../../workloads/surge.toml");
        let surge = Workload::parse(surge, &Overrides::default()).unwrap();
        assert_eq!(drops(&surge).collect_vec(), [Duration::from_secs(48)]);
    }
}
