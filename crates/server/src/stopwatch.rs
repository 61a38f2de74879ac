//! Times the core thread's turns, by the clock and in CPU time.
//!
//! Wall time is what clients and followers feel. CPU time leaves out what a busy machine or a slow
//! disk added, so it tells whether the node itself did too much in one turn.

use std::time::Duration;

use ledgerline_protocol::Moment;

/// Reading a thread's CPU clock is a system call, and a busy node takes tens of thousands of turns
/// a second. So it is read once for this much time in turns, which is also about the most by which a turn's
/// CPU time can be overstated. It was chosen to be small beside the few milliseconds that a turn may take.
const RESOLUTION: Duration = Duration::from_micros(500);

pub struct Stopwatch {
    /// The wall time of the turns since the reading.
    unread: Duration,
    reading: Duration,
}

impl Stopwatch {
    pub fn new(cpu_clock: Duration) -> Self {
        Self { unread: Duration::ZERO, reading: cpu_clock }
    }

    /// The wall time and the CPU time of a turn that has just ended.
    pub fn lap(
        &mut self,
        began: Moment,
        ended: Moment,
        cpu_clock: impl FnOnce() -> Duration,
    ) -> (Duration, Duration) {
        let wall = ended - began;
        self.unread += wall;
        if self.unread < RESOLUTION {
            return (wall, wall);
        }
        let earlier = std::mem::replace(self, Self::new(cpu_clock()));
        (wall, wall.min(self.reading - earlier.reading))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_that_waited_is_long_only_by_the_wall_and_short_ones_cost_no_system_call() {
        let us = Duration::from_micros;
        let mut watch = Stopwatch::new(us(0));
        assert_eq!(watch.lap(Moment(10), Moment(110), || unreachable!()), (us(100), us(100)));
        assert_eq!(watch.lap(Moment(200), Moment(50_200), || us(400)), (us(50_000), us(400)));
        assert_eq!(watch.lap(Moment(60_000), Moment(69_000), || us(9_400)), (us(9_000), us(9_000)));
    }
}
