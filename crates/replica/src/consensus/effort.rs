//! Whether this node is busy, which excuses it for being late (see `election`).
//!
//! A swamped leader reads its followers' messages late, but so would whoever took its place. Time spent
//! queueing for a core counts as busy too: only a comparison can tell whether a follower would queue less,
//! and the owner makes that. A leader that waits for its link, or is stopped, is late while it is idle.

use std::time::Duration;

use ledgerline_protocol::Clock;

/// Long enough to span the pauses of a CPU quota, and short beside a follower's lease (guessed).
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Effort {
    began: Clock,
    is_busy: bool,
}

impl Effort {
    pub fn observe(&mut self, clock: Clock) {
        let elapsed = clock.now - self.began.now;
        if elapsed >= PERIOD {
            let runnable = |clock: &Clock| clock.worked + clock.queued;
            self.is_busy = runnable(&clock).saturating_sub(runnable(&self.began)) >= elapsed / 2;
            self.began = clock;
        }
    }

    /// It was running, or ready to, for at least half of the last whole period.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn working_or_queueing_for_half_of_a_period_is_busy_and_a_short_burst_is_not() {
        let (mut effort, mut clock) = (Effort::default(), Clock::default());
        let turns = [(100, 50, 0), (8, 8, 0), (92, 0, 0), (8, 8, 0), (592, 40, 0), (100, 10, 60)];
        let verdicts = turns.map(|(wall_ms, worked_ms, queued_ms)| {
            clock.now = clock.now + Duration::from_millis(wall_ms);
            clock.worked += Duration::from_millis(worked_ms);
            clock.queued += Duration::from_millis(queued_ms);
            effort.observe(clock);
            effort.is_busy()
        });
        assert_eq!(verdicts, [true, true, false, false, false, true]);
    }
}
