//! Asks the processor for what the next few steps will need.
//!
//! Milliseconds pass between two steps of an attempt, and megabytes through the cache. But each step is taken for
//! many attempts in a row, whose numbers are known. These are only hints, and change no result.

use std::collections::VecDeque;

use super::DecisionLeader;

/// So many steps take about as long as a fetch from memory.
const STEPS: usize = 3;

/// The sequence numbers of the commits that are on their way through the log, in its order.
#[derive(Default)]
pub struct Committing(VecDeque<u64>);

impl Committing {
    pub fn push(&mut self, sequence: u64) {
        self.0.push_back(sequence);
    }
}

impl DecisionLeader {
    pub fn foresee_reply(&self, sequence: u64) {
        self.attempts.prefetch(sequence);
    }

    /// An attempt has just left the queue for timestamps.
    pub(super) fn foresee_concluding(&self) {
        self.foresee(|steps| self.stamping.upcoming(steps));
        let next = self.stamping.upcoming(0).and_then(|it| self.attempts.get(it));
        next.into_iter().for_each(|it| it.plan.prefetch_bodies());
    }

    /// That attempt's outcome has just come back from the log.
    pub(super) fn foresee_finishing(&mut self, sequence: u64) {
        if self.committing.0.pop_front_if(|first| *first == sequence).is_some() {
            self.foresee(|steps| self.committing.0.get(steps).copied());
        }
    }

    /// `upcoming` names the attempt whose step is so many after the next.
    fn foresee(&self, upcoming: impl Fn(usize) -> Option<u64>) {
        upcoming(2 * STEPS).into_iter().for_each(|it| self.attempts.prefetch(it));
        if let Some(attempt) = upcoming(STEPS).and_then(|it| self.attempts.get(it)) {
            attempt.plan.prefetch_branches();
            self.pending.prefetch(&attempt.plan.key);
        }
    }
}
