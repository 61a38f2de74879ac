//! Finds the open groups whose commits take clearly longer than the others', as on a machine that has lost some of
//! its cores.
//!
//! Such a group still answers its probes in time, and has only a few more calls outstanding. So it would keep most
//! of its share, and set the tail of all the waits. It *rests* instead: it goes behind the other groups for a
//! while, and takes new work only if all of those are needed.

use std::time::Duration;

use ledgerline_model::{ByGroup, GroupId};
use tokio::time::Instant;

/// Groups are compared over this long, if so many of their calls have ended in it.
const PERIOD: Duration = Duration::from_millis(250);
const FEWEST_CALLS: u32 = 32;
/// A period counts against a group as far as its mean wait is above so many times the usual group's, and this much.
const TOLERATED: f64 = 1.1;
const MARGIN: Duration = Duration::from_millis(1);
/// No period counts for more than the first, either way. So it takes three bad ones.
const MOST_EVIDENCE: f64 = 0.25;
const ENOUGH_EVIDENCE: f64 = 0.6;
/// Only new work can show that it has recovered. If it has not, that trial takes a twentieth of the time.
const REST: Duration = Duration::from_secs(20);

pub struct Laggards {
    groups: ByGroup<Record>,
    /// Each with the end of its rest, the earliest first.
    resting: Vec<(GroupId, Instant)>,
    period_ends: Instant,
}

#[derive(Default)]
struct Record {
    /// Of this period.
    calls: u32,
    waits: Duration,
    evidence: f64,
}

impl Laggards {
    pub fn new(now: Instant) -> Self {
        Self { groups: ByGroup::default(), resting: Vec::new(), period_ends: now + PERIOD }
    }

    pub fn note_wait(&mut self, group: GroupId, wait: Duration) {
        let record = &mut self.groups[group];
        record.calls += 1;
        record.waits += wait;
    }

    /// Returns the groups that rest, at the end of each period. No more than half of the `open` ones are
    /// replaced, or a cluster that is slow wherever the load is would have that go round all its groups.
    pub fn poll(&mut self, open: usize, now: Instant) -> Option<Vec<GroupId>> {
        if now < self.period_ends {
            return None;
        }
        self.period_ends = now + PERIOD;
        self.resting.retain(|&(_, until)| now < until);
        let mut means = Vec::new();
        for (group, record) in self.groups.iter_mut() {
            if record.calls >= FEWEST_CALLS && self.resting.iter().all(|it| it.0 != group) {
                means.push((record.waits / record.calls, group));
            }
            (record.calls, record.waits) = Default::default();
        }
        means.sort_unstable();
        for &(mean, group) in means.iter().rev() {
            let tolerated = means[(means.len() - 1) / 2].0.mul_f64(TOLERATED) + MARGIN;
            let excess = mean.div_duration_f64(tolerated) - 1.0;
            let evidence = &mut self.groups[group].evidence;
            *evidence += excess.clamp(-MOST_EVIDENCE, MOST_EVIDENCE);
            *evidence = evidence.clamp(0.0, ENOUGH_EVIDENCE);
            if *evidence == ENOUGH_EVIDENCE && self.resting.len() < open / 2 {
                *evidence = 0.0;
                self.resting.push((group, now + REST));
            }
        }
        Some(self.resting.iter().map(|it| it.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A period in which each of the first groups has so many calls of its wait. Returns those that rest then.
    fn period(laggards: &mut Laggards, calls: u32, waits_ms: &[u64]) -> Vec<u16> {
        for (group, &ms) in (1..).map(GroupId).zip(waits_ms) {
            (0..calls).for_each(|_| laggards.note_wait(group, Duration::from_millis(ms)));
        }
        let resting = laggards.poll(waits_ms.len(), laggards.period_ends).unwrap();
        resting.into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn a_group_that_stays_slow_rests_for_a_while() {
        let mut laggards = Laggards::new(Instant::now());
        let resting = [(); 3].map(|()| period(&mut laggards, 100, &[20, 35, 21]));
        assert_eq!(resting, [vec![], vec![], vec![2]]);
        let periods = (1..).find(|_| period(&mut laggards, 100, &[20; 3]).is_empty());
        assert_eq!(PERIOD * periods.unwrap(), REST);
    }

    #[test]
    fn stalls_small_differences_and_a_few_calls_rest_nobody() {
        let mut laggards = Laggards::new(Instant::now());
        let stalls = [[20, 900, 20], [20; 3], [20; 3], [900; 3], [20; 3]].repeat(9);
        for waits_ms in stalls.iter().chain(&[[20, 22, 19]; 50]).chain(&[[1, 2, 1]; 50]) {
            assert!(period(&mut laggards, 100, waits_ms).is_empty());
        }
        assert!((0..50).all(|_| period(&mut laggards, 5, &[20, 90, 20]).is_empty()));
    }

    #[test]
    fn the_slowest_rests_first_and_half_of_the_open_groups_always_stay() {
        let mut laggards = Laggards::new(Instant::now());
        let mut after =
            |waits_ms| [(); 9].map(|()| period(&mut laggards, 100, waits_ms))[8].clone();
        assert_eq!(after(&[10, 40, 80, 20]), [3, 2]);
        assert_eq!(after(&[10, 10, 10, 90]), [3, 2]);
    }
}
