//! A machine that is resumed from a snapshot of its memory has forgotten what it promised since.
//! These are the defences that remain where the [hypervisor](crate::hypervisor) does not say so.
//!
//! Whoever has heard from it since can prove that, and does before it tells it anything else: see
//! `receipts` in the server's network. But the first nodes that it talks to may have heard nothing.
//! So it also takes a hint from its clocks, if the wall clock shows time that the other has lost.

use std::time::Duration;

use ledgerline_protocol::{Clock, Moment, probe};
use ledgerline_storage::Fault;

use crate::Node;

/// Reading and rounding the two clocks can put them a millisecond or two apart.
const LEAST_JUMP_US: i64 = 5_000;
/// A wall clock that keeps jumping is simply wrong, and must not keep the node from serving.
const STEADY_FOR: Duration = Duration::from_secs(30);

pub struct ClockWatch {
    /// How far the wall clock was ahead of the monotonic one in the last turn.
    lead_us: i64,
    last_jump: Option<Moment>,
}

impl ClockWatch {
    pub fn new(clock: Clock) -> Self {
        Self { lead_us: lead_us(clock), last_jump: None }
    }

    /// Whether the wall clock has jumped ahead since the last call.
    pub fn has_jumped(&mut self, clock: Clock) -> bool {
        let before = std::mem::replace(&mut self.lead_us, lead_us(clock));
        self.lead_us.saturating_sub(before) >= LEAST_JUMP_US
            && self.last_jump.replace(clock.now).is_none_or(|last| clock.now - last >= STEADY_FOR)
    }
}

fn lead_us(clock: Clock) -> i64 {
    (clock.unix_ms as i64).saturating_mul(1_000).saturating_sub(clock.now.0 as i64)
}

impl Node {
    /// A peer has proved that this process has gone back. Nothing in its memory can be relied on, so
    /// it must stop. Its next start will catch up before it takes part.
    pub fn handle_gone_back(&mut self) -> Fault {
        // An operator must be able to see whether the hypervisor tells. The witness is void if it does.
        if let Err(resumed) = self.hypervisor.check() {
            return resumed;
        }
        probe!("a peer proves that a process has gone back");
        let disowned = self.role.replicas().try_for_each(|replica| replica.disown_disk());
        disowned.map_or_else(Fault::Io, |()| Fault::GoneBack)
    }

    pub(crate) fn watch_clock(&mut self, clock: Clock) {
        if self.clock_watch.has_jumped(clock) {
            probe!("a node may have been resumed from a snapshot");
            tracing::warn!("the clock has jumped ahead, as if this machine had been resumed");
            self.role.replicas().for_each(|replica| replica.stand_back());
            self.wants_new_connections = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jump_ahead_of_a_steady_clock_counts() {
        let at = |ms: u64, unix_ms| Clock { now: Moment(1_000 * ms), unix_ms, ..Clock::default() };
        let mut watch = ClockWatch::new(at(0, 9_000));
        let turns = [(500, 9_501), (510, 1_000), (520, 1_020), (530, 1_040), (30_600, 31_200)];
        let jumps = turns.map(|(ms, unix_ms)| watch.has_jumped(at(ms, unix_ms)));
        assert_eq!(jumps, [false, false, true, false, true]);
    }
}
