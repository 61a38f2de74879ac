//! Logs which coordinators' clocks are wrong, for a restart among too few to outvote them.

use std::time::Duration;

use ledgerline_protocol::Every;

use crate::Shared;
use crate::shared::dates::{ClockErrors, JUMP_MS};

const PERIOD: Duration = Duration::from_millis(500);

/// The leader's part.
pub struct WrongClocks {
    looking: Every,
    /// A reading that was held up looks like a slow clock, but not twice alike.
    last_seen: Option<ClockErrors>,
    pub unlogged: Option<ClockErrors>,
}

impl Default for WrongClocks {
    fn default() -> Self {
        Self { looking: Every::new(PERIOD), last_seen: None, unlogged: None }
    }
}

impl WrongClocks {
    pub fn look(&mut self, shared: &Shared) {
        if self.looking.is_due(shared.clock.now) {
            let before = std::mem::replace(&mut self.last_seen, shared.dates.errors());
            self.unlogged = self.last_seen.clone().filter(|seen| {
                before.is_some_and(|it| are_alike(&it, seen))
                    && !are_alike(&shared.dates.logged_errors, seen)
            });
        }
    }
}

fn are_alike(these: &ClockErrors, those: &ClockErrors) -> bool {
    these.keys().eq(those.keys())
        && these.values().zip(those.values()).all(|(a, b)| (a - b).abs() <= JUMP_MS / 2)
}
