//! What a replica's disk adds to a transaction's wait.

use std::time::Duration;

use ledgerline_model::GroupKind;
use ledgerline_replica::Replica;

use super::whole_ms;

/// Only a decision group's syncs are on a commit's path. The other groups' logs can lag a little.
const OTHER_DISKS_MATTER_LESS_BY: u32 = 3;
/// A disk that is merely busy gives some piece of a fetch sooner than this (guessed). Waits are counted in
/// whole ticks of a replica, so they come out up to 25 ms short.
const SLOW_READ: Duration = Duration::from_millis(50);

/// The sum and the count of this round's samples of a wait, and what the last round's came to.
#[derive(Default)]
pub struct DiskDelay {
    sum: Duration,
    count: u32,
    pub ms: u16,
}

impl DiskDelay {
    pub fn sample(&mut self, wait: Duration) {
        (self.sum, self.count) = (self.sum + wait, self.count + 1);
    }

    pub fn end_round(&mut self, kind: GroupKind) {
        // On average, a sample finds a write half done.
        let delay = 2 * self.sum / self.count.max(1);
        let is_decision = matches!(kind, GroupKind::Decision);
        let ms = whole_ms(delay / if is_decision { 1 } else { OTHER_DISKS_MATTER_LESS_BY });
        *self = Self { ms, ..Self::default() };
    }
}

/// What the replica's reads count for. A follower that is compared `with_reads` counts any wait, so that
/// it does not outdo a leader whose disk is only just slower.
pub fn read_delay(replica: &Replica, with_reads: bool) -> Option<Duration> {
    Some(replica.read_wait()).filter(|&wait| with_reads || wait >= SLOW_READ)
}
