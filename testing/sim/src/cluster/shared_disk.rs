//! One disk under all the nodes, as when they run on one machine. Their logs' syncs take turns.

use std::time::Duration;

use ledgerline_storage::Lane;

use crate::Time;

#[derive(Default)]
pub struct SharedDisk {
    /// For how long each job of a log keeps all others waiting. With zero, each node has its own disk.
    pub turn: Duration,
    free_at: Time,
}

impl SharedDisk {
    /// For writes that are not simulated.
    pub fn keep_busy(&mut self, time: Duration, now: Time) {
        self.free_at = self.free_at.max(now) + time;
    }

    /// When a job that is ready now has had its turn.
    pub(super) fn queue(&mut self, lane: Lane, now: Time) -> Time {
        if lane != Lane::Log {
            return now;
        }
        self.keep_busy(self.turn, now);
        self.free_at
    }
}
