//! The date before which ids have expired. It follows the leaders' clocks, and trusts none of them.
//!
//! It advances no faster than time passes, so a clock that jumps ahead expires nothing. Only its
//! start has to be taken from a clock. If that one was so far ahead that even new ids are expired,
//! a leader with a better clock takes the horizon back. That is safe for as long as no outcome has
//! expired, because only one that is forgotten could be decided a second time.
//!
//! Time passes for it only while a leader counts, so an outage leaves it behind, as does a shorter retention.
//! It makes that up once in each *period* of the retention's length, by moving to the date at which
//! the period began. Each id that was decided in it gives an estimate of that, and the earliest counts.
//! The ids and the clock can be wrong together, so it gains at most half of the retention each time.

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
    period: Period,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Period {
    elapsed_ms: u64,
    /// The date of the oldest id that has got an outcome since the last tick.
    oldest_outcome_ms: Option<u64>,
    /// The earliest estimate of when it began: an id's date, less the time that had passed by then.
    began_ms: Option<u64>,
}

/// A leader's word on the time.
#[derive(Serialize, Deserialize)]
pub struct Tick {
    pub clock_ms: u64,
    /// Since its last, by its monotonic clock.
    pub elapsed_ms: u64,
    pub retention_ms: u64,
}

impl Horizon {
    pub fn new() -> Self {
        Self { before_ms: 0, highest_ms: 0, oldest_outcome_ms: u64::MAX, period: Period::default() }
    }

    pub fn note_outcome(&mut self, id_ms: u64) {
        self.oldest_outcome_ms = self.oldest_outcome_ms.min(id_ms);
        let oldest = self.period.oldest_outcome_ms.get_or_insert(id_ms);
        *oldest = id_ms.min(*oldest);
    }

    /// Whether a tick with this clock would set the horizon afresh.
    pub fn needs_setting(&self, clock_ms: u64) -> bool {
        self.before_ms == 0 || clock_ms < self.before_ms && self.before_ms <= self.oldest_outcome_ms
    }

    pub fn apply(&mut self, Tick { clock_ms, elapsed_ms, retention_ms }: Tick) {
        let by_clock = clock_ms.saturating_sub(retention_ms).max(1);
        if self.needs_setting(clock_ms) {
            if self.before_ms > 0 {
                probe!("the horizon is taken back");
            }
            self.before_ms = by_clock;
        } else {
            // The clock that took it back may have been the wrong one. It may return at once, but
            // not so far that any outcome would be kept for less than its time.
            let regained = self.highest_ms.min(self.oldest_outcome_ms.saturating_sub(retention_ms));
            let made_up = self.period.advance(elapsed_ms, retention_ms).unwrap_or(0);
            let made_up = made_up.min(self.before_ms + retention_ms / 2);
            let limit = regained.max(made_up).max(self.before_ms + elapsed_ms);
            self.before_ms = by_clock.clamp(self.before_ms, limit);
        }
        self.highest_ms = self.highest_ms.max(self.before_ms);
    }
}

impl Period {
    /// If that ends the period, returns when it began.
    fn advance(&mut self, elapsed_ms: u64, length_ms: u64) -> Option<u64> {
        self.elapsed_ms += elapsed_ms;
        let estimate = self.oldest_outcome_ms.take().map(|ms| ms.saturating_sub(self.elapsed_ms));
        self.began_ms = self.began_ms.into_iter().chain(estimate).min();
        (self.elapsed_ms >= length_ms).then(|| std::mem::take(self))?.began_ms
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
        leader_ahead_ms: u64,
    }

    impl Group {
        fn new() -> Self {
            let horizon = Horizon::new();
            let mut it =
                Self { horizon, now_ms: 1_000_000, retention_ms: 1_000, leader_ahead_ms: 0 };
            assert_eq!(it.kept_after(1_500), 1_000);
            it
        }

        /// For how long outcomes are kept, after so much more time. It is never too short.
        fn kept_after(&mut self, duration_ms: u64) -> u64 {
            for _ in 0..duration_ms / 10 {
                self.horizon.note_outcome(self.now_ms);
                self.now_ms += 10;
                let (clock_ms, retention_ms) =
                    (self.now_ms + self.leader_ahead_ms, self.retention_ms);
                self.horizon.apply(Tick { clock_ms, elapsed_ms: 10, retention_ms });
                assert!(self.horizon.before_ms + retention_ms <= self.now_ms);
            }
            self.now_ms - self.horizon.before_ms
        }
    }

    #[test]
    fn an_outage_is_made_up_by_half_a_period_in_each() {
        let mut group = Group::new();
        group.now_ms += 50_000;
        let kept = [100, 1_900, 102_000].map(|more_ms| group.kept_after(more_ms));
        assert_eq!(kept, [51_000, 50_510, 1_010]);
    }

    #[test]
    fn a_shorter_retention_takes_effect_likewise() {
        let mut group = Group::new();
        group.retention_ms = 100;
        assert_eq!(group.kept_after(2_400), 110);
    }

    #[test]
    fn a_period_in_which_the_clock_and_every_id_are_wrong_locks_nobody_out() {
        let Group { mut horizon, mut now_ms, .. } = Group::new();
        for _ in 0..150 {
            now_ms += 10;
            let clock_ms = now_ms + (1 << 30);
            horizon.note_outcome(clock_ms);
            horizon.apply(Tick { clock_ms, elapsed_ms: 10, retention_ms: 1_000 });
        }
        assert!(horizon.before_ms + 500 <= now_ms);
    }

    #[test]
    fn a_clock_that_is_ahead_expires_nothing_early_after_a_quiet_spell() {
        let mut group = Group::new();
        group.leader_ahead_ms = 1 << 30;
        for _ in 0..130 {
            group.now_ms += 10;
            group.horizon.apply(Tick {
                clock_ms: group.now_ms,
                elapsed_ms: 10,
                retention_ms: 1_000,
            });
        }
        assert_eq!(group.kept_after(1_000), 1_000);
    }

    #[test]
    fn a_clock_that_is_ahead_expires_nothing_early_though_some_ids_agree_with_it() {
        let mut group = Group::new();
        group.leader_ahead_ms = 1 << 30;
        for _ in 0..50 {
            group.horizon.note_outcome(group.now_ms + group.leader_ahead_ms);
            assert_eq!(group.kept_after(100), 1_000);
        }
    }
}
