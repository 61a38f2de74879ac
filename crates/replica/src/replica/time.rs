//! A replica's time, which stands still for the length of a turn.

use ledgerline_protocol::Moment;

pub struct Time {
    now: Moment,
    unix_ms: u64,
    ticks: u64,
}

impl Time {
    pub fn starting_at(now: Moment) -> Self {
        Self { now, unix_ms: 0, ticks: 0 }
    }

    pub fn now(&self) -> Moment {
        self.now
    }

    /// The wall clock, which may jump.
    pub fn unix_ms(&self) -> u64 {
        self.unix_ms
    }

    /// Since the replica started.
    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    /// Ticks that the replica has dozed through are made up at their own moments, under the present wall clock.
    pub fn set(&mut self, now: Moment, unix_ms: u64) {
        (self.now, self.unix_ms) = (now, unix_ms);
    }

    pub fn count_tick(&mut self) {
        self.ticks += 1;
    }
}
