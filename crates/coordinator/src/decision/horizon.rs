//! The date before which ids have expired. It follows the [`dates`](crate::shared::dates) that a majority of
//! the coordinators agree on, so no minority of clocks has any say.
//!
//! Even a majority is not simply trusted. The horizon advances no faster than time passes, so clocks
//! that jump ahead expire nothing. Only its start has to be taken from them. If they were so far
//! ahead that even new ids are expired, it is taken back once they know better. That is safe for as
//! long as no outcome has expired, because only one that is forgotten could be decided a second time.
//!
//! Time passes for it only while a leader counts, so an outage leaves it behind, as does a shorter retention.
//! The ids that are decided show by how much: each one's date, plus the time since, is an *estimate* of the
//! present. The horizon makes up a lag once the estimates of nearly two *periods* of the retention's length
//! agree on it, and the earliest counts. A shorter spell of wrong clocks and ids therefore locks nobody out.
//! Nor could a lag of under half a period, as elections leave, so that is made up on any estimates.

use std::{collections::VecDeque, ops::RangeInclusive};

use ledgerline_protocol::probe;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Horizon {
    /// Zero until it is set.
    pub before_ms: u64,
    /// The furthest that it has been.
    highest_ms: u64,
    /// The date of the oldest id that ever got an outcome.
    oldest_outcome_ms: u64,
    estimates: Estimates,
    /// How far it is behind the date, up to the retention. That is less for a while after the retention is raised.
    #[serde(skip)]
    pub behind_ms: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Estimates {
    /// The date of the oldest id that has got an outcome since the last tick.
    oldest_outcome_ms: Option<u64>,
    /// Oldest first. Each sums up the ids of a quarter of a period.
    quarters: VecDeque<Quarter>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Quarter {
    /// Since its first id.
    age_ms: u64,
    /// The earliest of their estimates.
    now_ms: u64,
}

/// A leader's word on the time.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tick {
    /// The bounds on the date, if it has heard enough clocks to know any.
    pub date_ms: Option<RangeInclusive<u64>>,
    /// Since its last, by its monotonic clock.
    pub elapsed_ms: u64,
    pub retention_ms: u64,
}

impl Horizon {
    pub fn new() -> Self {
        Self {
            before_ms: 0,
            highest_ms: 0,
            oldest_outcome_ms: u64::MAX,
            estimates: Estimates::default(),
            behind_ms: None,
        }
    }

    /// A date that has been reached, once the horizon is set.
    pub fn date_ms(&self, retention_ms: u64) -> Option<u64> {
        let behind_ms = self.behind_ms.unwrap_or(retention_ms);
        (self.before_ms > 0).then(|| self.before_ms.saturating_add(behind_ms))
    }

    pub fn note_outcome(&mut self, id_ms: u64) {
        self.oldest_outcome_ms = self.oldest_outcome_ms.min(id_ms);
        let oldest = self.estimates.oldest_outcome_ms.get_or_insert(id_ms);
        *oldest = id_ms.min(*oldest);
    }

    /// Whether a tick with this date would set the horizon afresh.
    pub fn needs_setting(&self, date_ms: &Option<RangeInclusive<u64>>) -> bool {
        let Some(latest_ms) = date_ms.as_ref().map(|it| *it.end()) else { return false };
        self.before_ms == 0
            || latest_ms < self.before_ms && self.before_ms <= self.oldest_outcome_ms
    }

    pub fn apply(&mut self, Tick { date_ms, elapsed_ms, retention_ms }: Tick) {
        let needs_setting = self.needs_setting(&date_ms);
        let (earliest_ms, latest_ms) = date_ms.unwrap_or(0..=u64::MAX).into_inner();
        // Where it should be by now: certainly at the first, and certainly not beyond the second.
        let [least, most] = [earliest_ms, latest_ms].map(|it| it.saturating_sub(retention_ms));
        if needs_setting {
            if self.before_ms > 0 {
                probe!("the horizon is taken back");
            }
            self.before_ms = least.max(1);
        } else if self.before_ms > 0 {
            // The clocks that took it back may have been the wrong ones. It may return at once, but
            // not so far that any outcome would be kept for less than its time.
            let regained = self.highest_ms.min(self.oldest_outcome_ms.saturating_sub(retention_ms));
            self.estimates.advance(elapsed_ms, retention_ms);
            let made_up = self.estimates.horizon_ms(self.before_ms, retention_ms).unwrap_or(0);
            let (leap, step) = (regained.max(made_up), self.before_ms + elapsed_ms);
            self.before_ms = self.before_ms.max(leap.min(least)).max(step.min(most));
        }
        self.highest_ms = self.highest_ms.max(self.before_ms);
        let [least, most] = [earliest_ms, latest_ms].map(|it| it.saturating_sub(self.before_ms));
        self.behind_ms = Some(self.behind_ms.unwrap_or(most).max(least).min(retention_ms));
    }
}

impl Estimates {
    fn advance(&mut self, elapsed_ms: u64, period_ms: u64) {
        for Quarter { age_ms, now_ms } in &mut self.quarters {
            (*age_ms, *now_ms) = (*age_ms + elapsed_ms, *now_ms + elapsed_ms);
        }
        match (self.oldest_outcome_ms.take(), self.quarters.back_mut()) {
            (Some(id_ms), Some(last)) if last.eighths(period_ms) < 2 => {
                last.now_ms = last.now_ms.min(id_ms)
            }
            (Some(now_ms), _) => self.quarters.push_back(Quarter { age_ms: 0, now_ms }),
            (None, _) => {}
        }
        // A leader ticks at least eight times in a period, so none counts for more than two.
        while self.quarters.pop_front_if(|it| it.eighths(period_ms) >= 15).is_some() {}
    }

    /// The date of a period ago, if that is near the horizon or they go back far enough to say.
    fn horizon_ms(&self, before_ms: u64, period_ms: u64) -> Option<u64> {
        let ago_ms = self.quarters.iter().map(|it| it.now_ms.saturating_sub(period_ms)).min()?;
        let is_near = ago_ms.saturating_sub(before_ms) <= period_ms / 2;
        (is_near || self.quarters.front()?.eighths(period_ms) >= 13).then_some(ago_ms)
    }
}

impl Quarter {
    fn eighths(&self, period_ms: u64) -> u64 {
        self.age_ms.saturating_mul(8) / period_ms.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A group that decides an id and ticks every 10 ms, with true time in `now_ms`.
    struct Group {
        horizon: Horizon,
        now_ms: u64,
        retention_ms: u64,
        clocks_ahead_ms: u64,
    }

    impl Group {
        fn new() -> Self {
            let horizon = Horizon::new();
            let mut it =
                Self { horizon, now_ms: 1_000_000, retention_ms: 1_000, clocks_ahead_ms: 0 };
            assert_eq!(it.kept_after(1_500), 1_000);
            it
        }

        /// For how long outcomes are kept, after so much more time. It is never too short.
        fn kept_after(&mut self, duration_ms: u64) -> u64 {
            for _ in 0..duration_ms / 10 {
                self.horizon.note_outcome(self.now_ms);
                self.now_ms += 10;
                let (clock_ms, retention_ms) =
                    (self.now_ms + self.clocks_ahead_ms, self.retention_ms);
                self.horizon.apply(Tick {
                    date_ms: Some(clock_ms..=clock_ms),
                    elapsed_ms: 10,
                    retention_ms,
                });
                assert!(self.horizon.before_ms + retention_ms <= self.now_ms);
            }
            self.now_ms - self.horizon.before_ms
        }
    }

    #[test]
    fn an_outage_is_made_up_within_two_periods() {
        let mut group = Group::new();
        group.now_ms += 50_000;
        assert_eq!([group.kept_after(100), group.kept_after(1_900)], [51_000, 1_010]);
    }

    #[test]
    fn a_shorter_retention_takes_effect_within_two_of_its_periods() {
        let mut group = Group::new();
        group.retention_ms = 100;
        assert_eq!(group.kept_after(200), 110);
    }

    #[test]
    fn a_longer_retention_leaves_its_date_true() {
        let mut group = Group::new();
        group.retention_ms = 5_000;
        for _ in 0..600 {
            assert_eq!(group.horizon.date_ms(group.retention_ms), Some(group.now_ms));
            group.now_ms += 10;
            let date_ms = Some(group.now_ms..=group.now_ms);
            group.horizon.apply(Tick { date_ms, elapsed_ms: 10, retention_ms: 5_000 });
        }
        assert_eq!(group.kept_after(10), 5_000);
    }

    /// That clock is one of a bare majority, which is the most say that it can have.
    #[test]
    fn a_clock_and_ids_that_are_wrong_together_expire_nothing_early_however_long_that_lasts() {
        let Group { mut horizon, mut now_ms, .. } = Group::new();
        for _ in 0..10_000 {
            now_ms += 10;
            let clock_ms = now_ms + (1 << 30);
            horizon.note_outcome(clock_ms);
            let date_ms = Some(now_ms..=clock_ms);
            horizon.apply(Tick { date_ms, elapsed_ms: 10, retention_ms: 1_000 });
            assert!(horizon.before_ms + 1_000 <= now_ms);
        }
    }

    /// As after a restart, nobody has seen the clocks jump. That may be at any point of a period.
    #[test]
    fn a_period_in_which_the_clock_and_every_id_are_wrong_locks_nobody_out() {
        for (busy_ms, quiet_ms) in (0..100).flat_map(|it| [(10 * it, 0), (0, 30 * it)]) {
            let mut group = Group::new();
            group.kept_after(busy_ms);
            let Group { mut horizon, mut now_ms, .. } = group;
            let mut tick = |horizon: &mut Horizon, ahead_ms| {
                now_ms += 10;
                let clock_ms = now_ms + ahead_ms;
                if ahead_ms > 0 {
                    horizon.note_outcome(clock_ms);
                }
                let date_ms = Some(clock_ms..=clock_ms);
                horizon.apply(Tick { date_ms, elapsed_ms: 10, retention_ms: 1_000 });
                assert!(horizon.before_ms + 1_000 <= now_ms);
            };
            (0..quiet_ms / 10).for_each(|_| tick(&mut horizon, 0));
            (0..150).for_each(|_| tick(&mut horizon, 1 << 30));
        }
    }

    #[test]
    fn it_keeps_pace_though_a_bare_majority_has_a_slow_clock_or_there_is_no_majority() {
        let Group { mut horizon, mut now_ms, .. } = Group::new();
        for tick in 0..1_000 {
            now_ms += 10;
            let date_ms = (tick < 500).then_some(1..=now_ms);
            horizon.apply(Tick { date_ms, elapsed_ms: 10, retention_ms: 1_000 });
            assert_eq!(horizon.before_ms + 1_000, now_ms);
        }
    }

    #[test]
    fn a_clock_that_is_ahead_expires_nothing_early_after_a_quiet_spell() {
        let mut group = Group::new();
        group.clocks_ahead_ms = 1 << 30;
        for _ in 0..130 {
            group.now_ms += 10;
            group.horizon.apply(Tick {
                date_ms: Some(group.now_ms..=group.now_ms),
                elapsed_ms: 10,
                retention_ms: 1_000,
            });
        }
        assert_eq!(group.kept_after(1_000), 1_000);
    }

    #[test]
    fn a_clock_that_is_ahead_expires_nothing_early_though_some_ids_agree_with_it() {
        let mut group = Group::new();
        group.clocks_ahead_ms = 1 << 30;
        for _ in 0..50 {
            group.horizon.note_outcome(group.now_ms + group.clocks_ahead_ms);
            assert_eq!(group.kept_after(100), 1_000);
        }
    }
}
