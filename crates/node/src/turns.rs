//! How long the node's turns take. While a turn lasts, the node answers nobody, its followers
//! included, so this is the first number to look at when leaders change without a fault.

use std::time::Duration;

use ledgerline_model::status::TurnStats;
use ledgerline_protocol::Moment;

/// The recent maximum covers the present window and the one before. A long turn therefore stays
/// visible for at least this long, which is twice Prometheus's customary 15 s between scrapes.
const WINDOW: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct TurnLog {
    stats: TurnStats,
    window_ends: Moment,
    /// The longest wall time and the longest CPU time of the present window, in microseconds.
    longest_us: (u64, u64),
}

impl TurnLog {
    pub fn record(&mut self, now: Moment, wall: Duration, cpu: Duration) {
        let stats = &mut self.stats;
        if self.window_ends <= now {
            self.window_ends = now + WINDOW;
            (stats.recent_max_us, stats.recent_max_cpu_us) = std::mem::take(&mut self.longest_us);
        }
        stats.wall.record(wall);
        stats.cpu.record(cpu);
        let (wall_us, cpu_us) = &mut self.longest_us;
        *wall_us = (*wall_us).max(wall.as_micros() as u64);
        *cpu_us = (*cpu_us).max(cpu.as_micros() as u64);
        stats.recent_max_us = stats.recent_max_us.max(*wall_us);
        stats.recent_max_cpu_us = stats.recent_max_cpu_us.max(*cpu_us);
    }

    pub fn stats(&self) -> TurnStats {
        self.stats.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_turn_is_the_recent_maximum_for_one_to_two_windows() {
        let (mut log, ms) = (TurnLog::default(), Duration::from_millis);
        let mut after = |seconds, wall, cpu| {
            log.record(Moment(0) + Duration::from_secs(seconds), ms(wall), ms(cpu));
            (log.stats().recent_max_us, log.stats().recent_max_cpu_us)
        };
        assert_eq!(after(0, 1, 1), (1_000, 1_000));
        assert_eq!(after(29, 80, 7), (80_000, 7_000));
        assert_eq!(after(30, 2, 2), (80_000, 7_000));
        assert_eq!(after(59, 1, 1), (80_000, 7_000));
        assert_eq!(after(60, 1, 1), (2_000, 2_000));
        assert_eq!(log.stats().wall.count(), 5);
    }
}
