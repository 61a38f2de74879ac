//! How long a rebooted coordinator has listened for nodes that its layout may lack. See [`crate::decision::clearance::roll_call`].

use std::time::Duration;

use ledgerline_model::TxnId;
use ledgerline_protocol::{Clock, Moment};

/// Twice what a node that is up takes to call a coordinator that has just started.
const BEFORE_SERVING: Duration = Duration::from_millis(250);
/// For one that is starting too, or whose dial to a machine that was off has yet to time out.
const BEFORE_OLD_IDS: Duration = Duration::from_millis(1_500);
/// No more counts of the time between two turns. A node hears nobody while it reads its logs, or is paused.
const LONGEST_STEP: Duration = Duration::from_millis(50);

pub struct Listening {
    started: Moment,
    last_turn: Moment,
    listened: Duration,
}

impl Listening {
    /// There is no need if the node's disks are empty, or have been in use since the machine booted.
    pub fn new(may_be_old: bool, now: Moment) -> Self {
        let listened = if may_be_old { Duration::ZERO } else { BEFORE_OLD_IDS };
        Self { started: now, last_turn: now, listened }
    }

    /// Returns whether it has just ended.
    pub fn advance(&mut self, now: Moment) -> bool {
        if self.has_ended() {
            return false;
        }
        self.listened += LONGEST_STEP.min(now - self.last_turn);
        self.last_turn = now;
        self.has_ended()
    }

    pub fn has_just_begun(&self) -> bool {
        self.listened < BEFORE_SERVING
    }

    /// Whether a node that has yet to call could know that the id has committed.
    pub fn holds_up(&self, id: TxnId, clock: Clock) -> bool {
        !self.has_ended()
            && id.unix_ms() + ((clock.now - self.started).as_millis() as u64) < clock.unix_ms
    }

    fn has_ended(&self) -> bool {
        self.listened >= BEFORE_OLD_IDS
    }
}
