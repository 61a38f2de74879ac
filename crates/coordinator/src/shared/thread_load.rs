//! How busy this node's thread is, and how scarce cores are.

use std::{mem, time::Duration};

use ledgerline_protocol::Clock;

/// A machine is short of cores if a thread spends this share of its time queueing for one.
pub const CROWDED: f64 = 0.2;
/// Load is measured over this long.
pub const PERIOD: Duration = Duration::from_millis(100);
/// How far one period moves an estimate.
const WEIGHT: f64 = 0.25;

#[derive(Default)]
pub struct ThreadLoad {
    contention: f64,
    busy: f64,
    began: Clock,
    /// Of this period.
    cpu: Duration,
}

impl ThreadLoad {
    pub fn note_turn(&mut self, cpu: Duration) {
        self.cpu += cpu;
    }

    /// The share of the last half second or so that the thread has spent queueing for a core.
    pub fn contention(&self) -> f64 {
        self.contention
    }

    /// The share of that time for which it has run.
    pub fn busy(&self) -> f64 {
        self.busy
    }

    /// Returns whether a period has ended.
    pub fn poll(&mut self, clock: Clock) -> bool {
        let elapsed = clock.now - self.began.now;
        if elapsed < PERIOD {
            return false;
        }
        let began = mem::replace(&mut self.began, clock);
        let queued = clock.queued.saturating_sub(began.queued).min(elapsed);
        self.contention += WEIGHT * (queued.div_duration_f64(elapsed) - self.contention);
        self.busy += WEIGHT * (mem::take(&mut self.cpu).div_duration_f64(elapsed) - self.busy);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_and_queueing_are_told_apart_and_one_period_moves_them_little() {
        let (mut load, mut clock) = (ThreadLoad::default(), Clock::default());
        let percents = Vec::from_iter((0..30).map(|_| {
            (0..6).for_each(|_| load.note_turn(PERIOD / 10));
            assert!(!load.poll(Clock { now: clock.now + PERIOD / 2, ..clock }));
            (clock.now, clock.queued) = (clock.now + PERIOD, clock.queued + PERIOD * 2 / 5);
            assert!(load.poll(clock));
            [load.busy(), load.contention()].map(|it| (it * 100.0).round())
        }));
        assert_eq!([percents[0], percents[29]], [[15.0, 10.0], [60.0, 40.0]]);
    }
}
