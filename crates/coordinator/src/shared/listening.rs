//! How long a rebooted coordinator has listened for nodes that its layout may lack. See [`crate::decision::clearance::roll_call`].
//!
//! Nodes call each other while they still read their logs, and that hello is all that a forgotten node has to say.
//! But a spare that has joined a forgotten store says so only in a roll call, once it has read its log. So the
//! *early* listening counts only for a leader that every spare has answered.

use std::time::Duration;

use ledgerline_model::TxnId;
use ledgerline_protocol::{Clock, Moment, timing::LONGEST_LISTENING_STEP};

/// Twice what a node that is up takes to call a coordinator that has just started.
const BEFORE_SERVING: Duration = Duration::from_millis(250);
/// For one that is starting too, or whose dial to a machine that was off has yet to time out.
const BEFORE_OLD_IDS: Duration = Duration::from_millis(1_500);

pub struct Listening {
    started: Moment,
    last_turn: Moment,
    listened: Duration,
    /// Besides that, while it read its logs.
    early: Duration,
}

impl Listening {
    /// There is no need if the node's disks are empty, or have been in use since the machine booted.
    pub fn new(may_be_old: bool, now: Moment) -> Self {
        let listened = if may_be_old { Duration::ZERO } else { BEFORE_OLD_IDS };
        Self { started: now, last_turn: now, listened, early: Duration::ZERO }
    }

    pub fn note_early(&mut self, early: Duration) {
        self.early = early;
    }

    /// Returns whether it has just ended, with or without the early listening.
    pub fn advance(&mut self, now: Moment) -> bool {
        if self.has_ended() {
            return false;
        }
        let had_heard = self.has_heard_all_callers();
        self.listened += LONGEST_LISTENING_STEP.min(now - self.last_turn);
        self.last_turn = now;
        self.has_ended() || self.has_heard_all_callers() && !had_heard
    }

    pub fn has_heard_all_callers(&self) -> bool {
        self.listened + self.early >= BEFORE_OLD_IDS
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
