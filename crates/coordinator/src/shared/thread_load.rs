//! How much of what this node's thread could carry it is carrying, and how scarce cores are.
//!
//! Its CPU time does not say: a thread with time to spare takes smaller turns, and is nearly as busy. The
//! work meter does, because it charges for transactions and not for turns. But the meter knows nothing of
//! the machine. So the thread's *capacity*, in metered work, is measured whenever work has piled up for it,
//! and creeps back afterwards.
//!
//! Time that it spends waiting for a core does not count. More groups would leave a crowded machine
//! with still less to spare, and so would keep themselves open.

use std::{mem, time::Duration};

use ledgerline_protocol::{Clock, work::Work};

/// A machine is short of cores if a thread spends this share of its time queueing for one.
pub const CROWDED: f64 = 0.2;
/// Load is measured over this long.
pub const PERIOD: Duration = Duration::from_millis(100);
/// A turn takes more CPU time than the usual tick only if work has piled up for it.
const LONG_TURN: Duration = Duration::from_millis(6);
/// As shares of the time. The most is about 48,000 checkouts a second: `journal/open-groups.md`.
const MOST_CAPACITY: f64 = 0.57;
const LEAST_CAPACITY: f64 = MOST_CAPACITY / 16.0;
/// The factor for a period in which it was not behind. It doubles the capacity in 14 s.
const RECOVERY: f64 = 1.005;
/// How far one period moves an estimate.
const WEIGHT: f64 = 0.25;

pub struct ThreadLoad {
    cores: u32,
    capacity: f64,
    contention: f64,
    busy: f64,
    began: Clock,
    /// Of this period.
    work: Work,
    cpu: Duration,
    in_long_turns: Duration,
}

impl ThreadLoad {
    pub fn new(cores: u32) -> Self {
        let (contention, busy, began, work, cpu, in_long_turns) = Default::default();
        Self { cores, capacity: MOST_CAPACITY, contention, busy, began, work, cpu, in_long_turns }
    }

    pub fn note_turn(&mut self, work: Work, cpu: Duration) {
        self.work += work;
        self.cpu += cpu;
        if cpu >= LONG_TURN {
            self.in_long_turns += cpu;
        }
    }

    /// The share of the last half second or so that the thread has spent queueing for a core.
    pub fn contention(&self) -> f64 {
        self.contention
    }

    /// The share of that time for which it has run.
    pub fn busy(&self) -> f64 {
        self.busy
    }

    /// Returns the load at the end of each period. One is all that the thread can bear.
    pub fn poll(&mut self, clock: Clock) -> Option<f64> {
        let elapsed = Some(clock.now - self.began.now).filter(|&it| it >= PERIOD)?;
        let began = mem::replace(&mut self.began, clock);
        let queued = clock.queued.saturating_sub(began.queued).min(elapsed);
        self.contention += WEIGHT * (queued.div_duration_f64(elapsed) - self.contention);

        let (work, cpu) =
            (Duration::from_nanos(mem::take(&mut self.work)), mem::take(&mut self.cpu));
        self.busy += WEIGHT * (cpu.div_duration_f64(elapsed) - self.busy);
        // On a machine of one core, the API's threads and the log's take the rest.
        let helpers = clock.helpers_worked.saturating_sub(began.helpers_worked);
        let busy = cpu.max((cpu + helpers) / self.cores);
        let capacity = match mem::take(&mut self.in_long_turns) > elapsed / 3 {
            true => self.capacity + 2.0 * WEIGHT * (work.div_duration_f64(busy) - self.capacity),
            false => self.capacity * RECOVERY,
        };
        self.capacity = capacity.clamp(LEAST_CAPACITY, MOST_CAPACITY);
        Some(work.div_duration_f64(elapsed) / self.capacity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each but `turns` is a share of a period.
    #[derive(Clone, Copy)]
    struct Period {
        turns: u32,
        cpu: f64,
        work: f64,
        queued: f64,
        helpers: f64,
    }

    const EASY: Period = Period { turns: 1_000, cpu: 1.0, work: 0.114, queued: 0.0, helpers: 0.0 };

    /// The load after so many such periods, in percent.
    fn load_after(count: usize, period: Period, load: &mut ThreadLoad) -> f64 {
        let Period { turns, cpu, work, queued, helpers } = period;
        let [cpu, work] = [cpu, work].map(|share| PERIOD.mul_f64(share) / turns);
        let one = |_| {
            (0..turns).for_each(|_| load.note_turn(work.as_nanos() as Work, cpu));
            let mut clock = load.began;
            assert_eq!(load.poll(Clock { now: clock.now + PERIOD / 2, ..clock }), None);
            clock.queued += PERIOD.mul_f64(queued);
            clock.helpers_worked += PERIOD.mul_f64(helpers);
            load.poll(Clock { now: clock.now + PERIOD, ..clock }).unwrap()
        };
        (Vec::from_iter((0..count).map(one))[count - 1] * 100.0).round()
    }

    #[test]
    fn a_thread_that_fills_its_time_with_small_turns_has_room() {
        assert_eq!(load_after(10, EASY, &mut ThreadLoad::new(4)), 20.0);
    }

    #[test]
    fn a_slow_machine_is_soon_full_and_is_trusted_with_what_it_did_however_long_that_lasted() {
        for periods in [10, 1_000] {
            let mut load = ThreadLoad::new(4);
            assert_eq!(load_after(periods, Period { turns: 10, ..EASY }, &mut load), 100.0);
            assert!(load_after(10, EASY, &mut load) > 90.0);
            assert_eq!(load_after(400, EASY, &mut load), 20.0);
        }
    }

    #[test]
    fn a_thread_that_waits_for_a_core_is_full_only_if_its_own_helpers_have_the_only_one() {
        let crowded = Period { turns: 5, cpu: 0.6, work: 0.3, queued: 0.4, helpers: 0.4 };
        for (cores, expected) in [(1, 100.0), (2, 60.0), (32, 60.0)] {
            let mut load = ThreadLoad::new(cores);
            assert_eq!(load_after(30, crowded, &mut load), expected);
            assert!((load.contention() - 0.4).abs() < 0.01);
        }
    }
}
