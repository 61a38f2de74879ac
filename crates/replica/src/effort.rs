//! Whether this node is hard at work, which excuses it for being late (see `election`).
//!
//! A swamped leader reads its followers' messages late, but so would whoever took its place. One that
//! is starved of CPU, or waits for its link, is late while it gets little done.

use std::time::Duration;

use ledgerline_protocol::Clock;

/// Long enough to span the pauses of a CPU quota, and short beside a follower's lease.
const PERIOD: Duration = Duration::from_millis(100);
/// A node is busy if it runs for one part in so many. On a crowded machine it may get only half a core (guessed).
const BUSY_ONE_IN: u32 = 3;

#[derive(Default)]
pub struct Effort {
    began: Clock,
    is_busy: bool,
}

impl Effort {
    pub fn observe(&mut self, clock: Clock) {
        let elapsed = clock.now - self.began.now;
        if elapsed >= PERIOD {
            self.is_busy = clock.worked.saturating_sub(self.began.worked) * BUSY_ONE_IN >= elapsed;
            self.began = clock;
        }
    }

    /// As of the last whole period.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_a_core_is_busy_and_a_twelfth_is_not_even_if_it_comes_in_bursts() {
        let (mut effort, mut clock) = (Effort::default(), Clock::default());
        let verdicts = [(100, 50), (8, 8), (92, 0), (8, 8), (592, 40)].map(|(wall_ms, cpu_ms)| {
            clock.now = clock.now + Duration::from_millis(wall_ms);
            clock.worked += Duration::from_millis(cpu_ms);
            effort.observe(clock);
            effort.is_busy()
        });
        assert_eq!(verdicts, [true, true, false, false, false]);
    }
}
