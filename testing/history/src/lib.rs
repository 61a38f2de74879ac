//! A record of what clients sent and got back, and a checker for each promise.
//!
//! The simulator and the runs on real processes both write a [`History`] and hand it to
//! [`check::history`]. The checkers know the contract, and nothing of how it is kept.

pub mod check;
mod clocks;
mod history;
mod script;

use ledgerline_model::Limits;
use ledgerline_model::cluster::Retention;

pub use clocks::Clocks;
pub use history::{Ask, Call, FIRINGS, History, RECEIPTS, Stamp};
pub use script::Script;

/// How long the history has lasted.
pub type Time = std::time::Duration;

/// What decides when a request may be too large, and when an id or a snapshot may expire.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub limits: Limits,
    pub retention: Retention,
    /// What the wall clock that is furthest ahead, of those that are honest, read at time zero.
    pub fastest_start_unix_ms: u64,
}

impl Terms {
    /// By that clock.
    fn date_ms(&self, at: Time) -> i64 {
        (self.fastest_start_unix_ms + at.as_millis() as u64) as i64
    }
}
