//! How old another clock's reading may be when it is heard.
//!
//! Its arrival says nothing of that: it may have lain in a socket while this node was paused, or on a link that was
//! cut. But each reminder echoes one of this node's own, and was made after that *question*. So the round trip bounds its
//! age, unless this node's monotonic clock has stood still since the question.

use std::time::Duration;

use ledgerline_protocol::Moment;

use super::dates::FORGET_AFTER;
use crate::gossip::REMINDER_PERIOD;

/// The others have each sent a reminder by then, and have then had a question to echo.
pub const FIRST_ANSWERS: Duration = REMINDER_PERIOD.saturating_mul(2);

/// When this node asked, and for how long the other had held the question as it read its clock.
pub type Echo = (Moment, Duration);

#[derive(Default)]
pub struct Freshness {
    /// Earlier questions may be of any age.
    woke: Moment,
    /// The first waking is the start.
    wakings: u64,
    last_jump: Option<Moment>,
    /// The sum of the jumps that have followed the last waking too closely to count as another.
    jumped_ms: i64,
}

impl Freshness {
    /// The wall clock has jumped ahead, so the machine may have been suspended. Returns whether that counts as a waking.
    /// A clock that keeps jumping is more likely wrong, and must not keep this node from hearing.
    pub fn note_jump(&mut self, jump_ms: i64, now: Moment) -> bool {
        let is_first = self.last_jump.replace(now).is_none_or(|last| now - last > FORGET_AFTER);
        self.jumped_ms = if is_first { 0 } else { self.jumped_ms.saturating_add(jump_ms) };
        is_first
    }

    pub fn note_waking(&mut self, now: Moment) {
        (self.woke, self.wakings) = (now, self.wakings + 1);
    }

    /// Its first questions may not have been answered yet, and no socket is older than this node.
    pub fn has_just_started(&self, now: Moment) -> bool {
        self.wakings == 1 && now - self.woke <= FIRST_ANSWERS
    }

    pub fn has_woken_since(&self, then: Moment) -> bool {
        self.wakings > 1 && self.woke >= then
    }

    pub fn last_jump(&self) -> Option<Moment> {
        self.last_jump
    }

    /// Whether a reading that answers a question of that time may be from before a recent jump that was no waking.
    /// With `None`, just whether there has been such a jump.
    pub fn has_jumped_again_since(&self, asked: Option<Moment>, now: Moment) -> bool {
        self.jumped_ms > 0
            && self.last_jump.is_some_and(|at| asked < Some(at) && now - at <= FORGET_AFTER)
    }

    /// The most that a reading with this echo is behind its clock. `None` if it is too old to count.
    pub fn lateness_ms(&self, (asked, held): Echo, now: Moment) -> Option<i64> {
        let took = (now - asked).saturating_sub(held);
        let missed_ms = if Some(asked) < self.last_jump { self.jumped_ms } else { 0 };
        // A question from the future is one of an earlier life's.
        ((self.woke..=now).contains(&asked) && took <= FORGET_AFTER)
            .then(|| missed_ms.saturating_add(took.as_millis() as i64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(ms * 1_000)
    }

    #[test]
    fn a_reading_counts_only_if_it_answers_a_recent_question_of_this_waking() {
        let (mut freshness, held) = (Freshness::default(), Duration::from_millis(200));
        freshness.note_waking(at(10_000));
        let lateness = |asked_ms, now_ms| freshness.lateness_ms((at(asked_ms), held), at(now_ms));
        assert_eq!([10_230, 12_200].map(|it| lateness(10_000, it)), [Some(30), Some(2_000)]);
        assert_eq!(lateness(10_000, 12_201), None);
        assert_eq!([9_999, 10_231].map(|it| lateness(it, 10_230)), [None, None]);
    }

    #[test]
    fn further_jumps_add_to_the_age_of_answers_to_earlier_questions() {
        let mut freshness = Freshness::default();
        let wakings = [1_000, 2_000, 3_000].map(|ms| freshness.note_jump(5_000, at(ms)));
        assert_eq!(wakings, [true, false, false]);
        let lateness = |asked_ms| freshness.lateness_ms((at(asked_ms), Duration::ZERO), at(3_100));
        assert_eq!([1_900, 3_000].map(lateness), [Some(11_200), Some(100)]);
    }
}
