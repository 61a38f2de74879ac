//! A meter of the work that a node does, by which it keeps each turn short.
//!
//! The state machines read no clock during a turn, because the simulator could not repeat such a
//! run. Instead, code that does something costly [charges](charge) an estimate of its CPU time to
//! the meter. A loop that could be long asks an [`Allowance`] whether to go on, and leaves the rest
//! for the next turn. The simulator reads the same meter to decide how long a turn has taken.
//!
//! The estimates decide only when work is done, never what its answer is. They need only be right
//! within a factor of two or three. Each thread has a meter of its own, so work that is handed to
//! another thread is not charged to the turn.

use std::cell::Cell;

/// Estimated nanoseconds of CPU time.
pub type Work = u64;

pub const MICROSECOND: Work = 1_000;
pub const MILLISECOND: Work = 1_000_000;

thread_local! {
    static SPENT: Cell<Work> = const { Cell::new(0) };
}

#[inline]
pub fn charge(work: Work) {
    SPENT.set(SPENT.get() + work);
}

/// All that this thread has been charged. Only the difference between two readings means anything.
#[inline]
pub fn spent() -> Work {
    SPENT.get()
}

/// Runs a check that only debug builds make, so that they are charged the same as release builds.
pub fn unmetered<T>(check: impl FnOnce() -> T) -> T {
    let (before, result) = (spent(), check());
    SPENT.set(before);
    result
}

/// Leave to do so much work, counted from when the allowance was made.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    until: Work,
}

impl Allowance {
    pub fn of(work: Work) -> Self {
        Self { until: spent().saturating_add(work) }
    }

    /// This allowance, or a new one of `work` if that would last longer.
    pub fn at_least(self, work: Work) -> Self {
        Self { until: self.until.max(Self::of(work).until) }
    }

    #[inline]
    pub fn is_spent(self) -> bool {
        spent() >= self.until
    }
}
