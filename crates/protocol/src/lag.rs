//! What one link lastingly costs those who use it.
//!
//! A link that is slow, or that keeps going down, gives signs of life all the time, and so is never
//! taken for a cut one. Yet it can be as useless. Its *lag* shows that: the mean wait for the answers
//! to questions that are asked several times a second.

use std::time::Duration;

use crate::Moment;
use crate::timing::TIMELY;

/// Each wait moves the mean by one part in this many.
const SMOOTHING: u32 = 8;
/// A longer wait counts as this, so that no single stall can make a link look poor.
const LONGEST: Duration = Duration::from_secs(1);
/// The same for an outage. Two that come close together do make it poor.
const LONGEST_LOSS: Duration = Duration::from_millis(1_600);

#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    mean: Duration,
    last: Duration,
    /// When the first question since the last answer was asked.
    awaited: Option<Moment>,
}

impl Lag {
    /// Whether a link with the first lag is worth giving up for a way with the second.
    pub fn is_much_worse(lag: Duration, other: Duration) -> bool {
        lag > TIMELY + 2 * other
    }

    /// Whether any way could be worth that.
    pub fn is_poor(lag: Duration) -> bool {
        Self::is_much_worse(lag, Duration::ZERO)
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }

    /// The mean, or the last wait if that was longer.
    pub fn at_worst(&self) -> Duration {
        self.mean.max(self.last)
    }

    pub fn note_question(&mut self, now: Moment) {
        self.awaited.get_or_insert(now);
    }

    /// The question that was `asked` then has had a round trip that `took` so long. Any earlier one that
    /// is unanswered was lost, and the time since counts `losses_count` times, because real requests are
    /// repeated less often than these questions. Of answers that come in a bunch, only the first counts.
    pub fn note_answer(&mut self, asked: Moment, took: Duration, losses_count: u32) {
        if let Some(awaited) = self.awaited.take() {
            self.last = (took.min(LONGEST) + losses_count * (asked - awaited)).min(LONGEST_LOSS);
            self.mean = (self.mean * (SMOOTHING - 1) + self.last) / SMOOTHING;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks every 200 ms. `answers` gives the numbers of the questions that are answered after each.
    fn is_ever_poor(answers: impl Fn(u64) -> std::ops::Range<u64>) -> bool {
        let (mut lag, at) = (Lag::default(), |number| Moment(number * 200_000));
        (10..40).any(|number| {
            lag.note_question(at(number));
            answers(number).for_each(|asked| lag.note_answer(at(asked), at(number) - at(asked), 2));
            Lag::is_poor(lag.mean())
        })
    }

    #[test]
    fn a_lasting_delay_makes_a_link_poor_and_so_does_losing_every_second_answer() {
        assert!(!is_ever_poor(|number| number - 1..number));
        assert!(is_ever_poor(|number| number - 2..number - 1));
        assert!(is_ever_poor(|number| number..number + number % 2));
    }

    #[test]
    fn one_stall_or_outage_does_not() {
        for first_answered in [15, 30] {
            assert!(!is_ever_poor(|number| match number {
                15..30 => 0..0,
                30 => first_answered..31,
                _ => number..number + 1,
            }));
        }
    }

    #[test]
    fn nor_does_one_outage_however_much_a_loss_counts() {
        for losses_count in 1..=16 {
            let (mut lag, at) = (Lag::default(), |number: u64| Moment(number * 200_000));
            for number in 10..40 {
                lag.note_question(at(number));
                if !(15..30).contains(&number) {
                    lag.note_answer(at(number), Duration::ZERO, losses_count);
                }
                assert!(!Lag::is_poor(lag.mean()), "if it counts {losses_count} times");
            }
        }
    }
}
