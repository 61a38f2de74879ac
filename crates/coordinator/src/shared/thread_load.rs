//! How much of what this node's thread could carry it is carrying.
//!
//! Its CPU time does not say: a thread with time to spare takes smaller turns, and is nearly as busy. The
//! work meter does, because it charges for transactions and not for turns. But the meter knows nothing of
//! the machine. So the thread's *capacity*, in metered work, is lowered whenever it falls behind, and
//! creeps back afterwards.
//!
//! Time that it spends waiting for a core does not count. More groups would leave a crowded machine
//! with still less to spare, and so would keep themselves open.

use std::{mem, time::Duration};

use ledgerline_protocol::{Moment, work::Work};

/// Load is measured over this long.
pub const PERIOD: Duration = Duration::from_millis(100);
/// A turn takes more CPU time than the longest tick only if work has piled up for it.
const LONG_TURN: Duration = Duration::from_millis(6);
/// As shares of the time. The most is about 45,000 checkouts a second: `journal/open-groups.md`.
const MOST_CAPACITY: f64 = 0.75;
const LEAST_CAPACITY: f64 = MOST_CAPACITY / 16.0;
/// Factors for a period in which it was behind, and for any other. Recovery from one takes 15 s.
const SETBACK: f64 = 0.75;
const RECOVERY: f64 = 1.002;

pub struct ThreadLoad {
    capacity: f64,
    began: Moment,
    /// Of this period.
    work: Work,
    in_long_turns: Duration,
}

impl ThreadLoad {
    pub fn new() -> Self {
        Self { capacity: MOST_CAPACITY, began: Moment(0), work: 0, in_long_turns: Duration::ZERO }
    }

    pub fn note_turn(&mut self, work: Work, cpu: Duration) {
        self.work += work;
        if cpu >= LONG_TURN {
            self.in_long_turns += cpu;
        }
    }

    /// Returns the load at the end of each period. One is all that the thread can bear.
    pub fn poll(&mut self, now: Moment) -> Option<f64> {
        let elapsed = Some(now - self.began).filter(|&it| it >= PERIOD)?;
        self.began = now;
        // On a machine of one core, the API's threads and the log's take the rest.
        let is_behind = mem::take(&mut self.in_long_turns) > elapsed / 3;
        let factor = if is_behind { SETBACK } else { RECOVERY };
        self.capacity = (self.capacity * factor).clamp(LEAST_CAPACITY, MOST_CAPACITY);
        let share = Duration::from_nanos(mem::take(&mut self.work)).div_duration_f64(elapsed);
        Some((share / self.capacity).max(f64::from(is_behind)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A period without a pause, of which the meter sees a quarter of the most.
    fn period_of(turns: u32, load: &mut ThreadLoad) -> f64 {
        let turn = PERIOD / turns;
        (0..turns).for_each(|_| load.note_turn(turn.as_nanos() as Work * 3 / 16, turn));
        assert_eq!(load.poll(load.began + PERIOD / 2), None);
        load.poll(load.began + PERIOD).unwrap()
    }

    #[test]
    fn a_thread_that_fills_its_time_with_small_turns_has_room() {
        assert_eq!(period_of(1_000, &mut ThreadLoad::new()), 0.25);
    }

    #[test]
    fn a_slow_machine_is_full_at_once_and_is_trusted_with_less_for_a_while() {
        let mut load = ThreadLoad::new();
        assert_eq!([(); 4].map(|()| period_of(10, &mut load)), [1.0; 4]);
        let later = Vec::from_iter((0..1_000).map(|_| period_of(1_000, &mut load)));
        assert!(later[50] > 0.5 && later[999] == 0.25);
    }
}
