//! The date before which ids have expired. It follows the leaders' clocks, and trusts none of them.
//!
//! It advances no faster than time passes, so a clock that jumps ahead expires nothing. Only its
//! start has to be taken from a clock. If that one was so far ahead that even new ids are expired,
//! a leader with a better clock takes the horizon back. That is safe for as long as no outcome has
//! expired, because only one that is forgotten could be decided a second time.

use ledgerline_protocol::probe;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Horizon {
    /// Zero until it is set.
    pub before_ms: u64,
    /// The furthest that it has been.
    highest_ms: u64,
    /// The date of the oldest id that ever got an outcome.
    oldest_outcome_ms: u64,
}

/// A leader's word on the time.
#[derive(Serialize, Deserialize)]
pub struct Tick {
    pub clock_ms: u64,
    /// Since its last, by its monotonic clock.
    pub elapsed_ms: u64,
    pub retention_ms: u64,
}

impl Horizon {
    pub fn new() -> Self {
        Self { before_ms: 0, highest_ms: 0, oldest_outcome_ms: u64::MAX }
    }

    pub fn note_outcome(&mut self, id_ms: u64) {
        self.oldest_outcome_ms = self.oldest_outcome_ms.min(id_ms);
    }

    /// Whether a tick with this clock would set the horizon afresh.
    pub fn needs_setting(&self, clock_ms: u64) -> bool {
        self.before_ms == 0 || clock_ms < self.before_ms && self.before_ms <= self.oldest_outcome_ms
    }

    pub fn apply(&mut self, Tick { clock_ms, elapsed_ms, retention_ms }: Tick) {
        let by_clock = clock_ms.saturating_sub(retention_ms).max(1);
        if self.needs_setting(clock_ms) {
            if self.before_ms > 0 {
                probe!("the horizon is taken back");
            }
            self.before_ms = by_clock;
        } else {
            // The clock that took it back may have been the wrong one. It may return at once, but
            // not so far that any outcome would be kept for less than its time.
            let regained = self.highest_ms.min(self.oldest_outcome_ms.saturating_sub(retention_ms));
            let limit = regained.max(self.before_ms + elapsed_ms);
            self.before_ms = by_clock.clamp(self.before_ms, limit);
        }
        self.highest_ms = self.highest_ms.max(self.before_ms);
    }
}
