//! Foresees that those who join a lane will run out of time in it.
//!
//! That takes a lane that has moved steadily for two periods, has grown in both, and is longer than the
//! better of them would clear in [`ADMISSION_WAIT`]. The queue that a burst or a stall leaves is shrinking,
//! and that of clients who keep to their windows clears in about one period. So neither is taken for overload.

use ledgerline_protocol::Moment;
use ledgerline_protocol::timing::{ADMISSION_WAIT, PROBE_AFTER, TIMELY};

#[derive(Default)]
pub struct Trend {
    period: Option<Period>,
    /// The weight that left in the period before, if the lane grew in it.
    left_before: Option<usize>,
}

struct Period {
    began: Moment,
    /// The lane's weight then, and what has left since.
    length: usize,
    left: usize,
    last_move: Moment,
}

impl Trend {
    /// A transaction of this weight has had its turn, which leaves the lane so long.
    pub fn is_hopeless_after(&mut self, weight: usize, length: usize, now: Moment) -> bool {
        let next = Period { began: now, length, left: 0, last_move: now };
        // A lane that has stood still says nothing of what its group can do.
        let Some(period) = self.period.as_mut().filter(|it| now - it.last_move < PROBE_AFTER)
        else {
            *self = Self { period: Some(next), left_before: None };
            return false;
        };
        (period.left, period.last_move) = (period.left + weight, now);
        if now - period.began < TIMELY {
            return false;
        }
        let left = (length > period.length).then_some(period.left);
        let best = left.zip(self.left_before).map(|(left, before)| left.max(before));
        *self = Self { period: Some(next), left_before: left };
        let periods = (ADMISSION_WAIT.as_millis() / TIMELY.as_millis()) as usize;
        best.is_some_and(|best| length > best * periods)
    }
}
