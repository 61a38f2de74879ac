//! The date for new ids: this machine's, less what it is known to be ahead of the cluster.
//!
//! Only its date tells a restored cluster that an id is from before the restore. One that is dated
//! ahead passes for new, and could commit in both clusters.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use ledgerline_model::{Date, limits};

/// A greater lead is left in the id. The cluster then refuses it, which shows that the clock is wrong.
const MOST_LEAD_MS: u64 = 2 * limits::ID_AHEAD.as_millis() as u64;
/// If the wall clock has gained or lost this much on the steady one, it has been set.
const STEP_MS: u64 = 1_000;
/// Answers without a date count only once they have gone on so long. Another coordinator may know it.
const UNDATED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Clock {
    reading: Mutex<Option<Reading>>,
    undated_since: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Now,
    lead_ms: u64,
}

#[derive(Clone, Copy)]
pub struct Now {
    wall_ms: u64,
    steady: Instant,
}

impl Now {
    pub fn read() -> Self {
        Self { wall_ms: Date::from(SystemTime::now()).0, steady: Instant::now() }
    }
}

impl Clock {
    /// Takes the answer to a question that was asked `took` ago. Zero stands for no date.
    pub fn hear(&self, latest_ms: u64, took: Duration, now: Now) {
        let mut undated_since = self.undated_since.lock().unwrap_or_else(PoisonError::into_inner);
        if latest_ms == 0
            && !self.is_checked(now)
            && now.steady - *undated_since.get_or_insert(now.steady) < UNDATED_FOR
        {
            return;
        }
        *undated_since = None;
        let lead_ms = match latest_ms {
            0 => self.lead_ms(now).unwrap_or(0),
            _ => now.wall_ms.saturating_sub(latest_ms.saturating_add(took.as_millis() as u64)),
        };
        let lead_ms = if lead_ms > MOST_LEAD_MS { 0 } else { lead_ms };
        *self.reading.lock().unwrap_or_else(PoisonError::into_inner) =
            Some(Reading { at: now, lead_ms });
    }

    /// Whether a coordinator has answered since this machine's clock was last set.
    pub fn is_checked(&self, now: Now) -> bool {
        self.lead_ms(now).is_some()
    }

    pub fn date_ms(&self, now: Now) -> u64 {
        now.wall_ms.saturating_sub(self.lead_ms(now).unwrap_or(0))
    }

    fn lead_ms(&self, now: Now) -> Option<u64> {
        let Reading { at, lead_ms } =
            (*self.reading.lock().unwrap_or_else(PoisonError::into_inner))?;
        let expected_ms = at.wall_ms + (now.steady - at.steady).as_millis() as u64;
        (now.wall_ms.abs_diff(expected_ms) < STEP_MS).then_some(lead_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATE_MS: u64 = 1_800_000_000_000;

    fn at(wall_ms: u64) -> Now {
        Now { wall_ms, steady: Instant::now() }
    }

    #[test]
    fn only_a_clock_that_is_surely_ahead_is_corrected() {
        let (ms, far_ms) = (Duration::from_millis, DATE_MS + MOST_LEAD_MS + 1);
        for (wall_ms, took, dated_ms) in [
            (DATE_MS + 60_000, ms(0), DATE_MS),
            (DATE_MS - 60_000, ms(0), DATE_MS - 60_000),
            (DATE_MS + 9_000, ms(9_000), DATE_MS + 9_000),
            (far_ms, ms(0), far_ms),
        ] {
            let (clock, now) = (Clock::default(), at(wall_ms));
            clock.hear(DATE_MS, took, now);
            assert_eq!(clock.date_ms(now), dated_ms);
            clock.hear(0, took, now);
            assert_eq!(clock.date_ms(now), dated_ms, "an answer without a date changes nothing");
        }
    }

    #[test]
    fn answers_without_a_date_count_only_once_the_others_have_had_their_time() {
        let (clock, now) = (Clock::default(), at(DATE_MS));
        clock.hear(0, Duration::ZERO, now);
        assert!(!clock.is_checked(now));
        let later = Now { wall_ms: DATE_MS + 1_000, steady: now.steady + UNDATED_FOR };
        clock.hear(0, Duration::ZERO, later);
        assert!(clock.is_checked(later));
    }

    #[test]
    fn a_clock_that_has_been_set_must_be_checked_again() {
        let (clock, now) = (Clock::default(), at(DATE_MS + 60_000));
        assert!(!clock.is_checked(now));
        clock.hear(DATE_MS, Duration::ZERO, now);
        let put_right = Now { wall_ms: DATE_MS, ..now };
        assert!(clock.is_checked(now) && !clock.is_checked(put_right));
        assert_eq!(clock.date_ms(put_right), DATE_MS);
    }
}
