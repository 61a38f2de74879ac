//! Time is an argument. It drives timeouts and clean-up, never correctness.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on one node's monotonic clock. Any other node can only echo it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    pub now: Moment,
    /// The wall clock, which may be wrong and may jump.
    pub unix_ms: u64,
    /// The CPU time that the node's turns have had, as of a moment ago.
    pub worked: Duration,
    /// For how long they were ready to run and queued for a core, where the system says.
    pub queued: Duration,
    /// The CPU time of the process's other threads.
    pub helpers_worked: Duration,
    /// For how long a hypervisor has kept this machine's cores waiting of late, for each 100 ms of their work.
    pub stolen_percent: u16,
    /// How idle this machine has been of late, where the system says. Each core counts for 100.
    pub idle_percent: Option<u16>,
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

impl Sub for Moment {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Chores that are due every so often, and that no turn is scheduled for: they happen in the first
/// turn after they fall due.
#[derive(Clone, Copy, Debug)]
pub struct Every {
    period: Duration,
    next: Moment,
}

impl Every {
    pub const fn new(period: Duration) -> Self {
        Self { period, next: Moment(0) }
    }

    pub fn is_due(&mut self, now: Moment) -> bool {
        let due = now >= self.next;
        if due {
            self.next = now + self.period;
        }
        due
    }
}

/// What one coordinator knows of the time that has elapsed while any of them was running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopwatchReading {
    /// Names the start of the process that it counts from.
    pub origin: u64,
    pub elapsed: Duration,
    pub leads: Vec<Lead>,
    /// What the date would be had it not lately stepped back, and up to which reading that counts.
    pub peak: Option<(u64, Duration)>,
}

/// Deadlines have been counted from a date so far ahead of the stopwatch, last at that reading.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lead {
    pub by_ms: i64,
    pub last_ms: u64,
}
