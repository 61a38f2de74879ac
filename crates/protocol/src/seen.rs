//! How answers that bypass a group's own messages can still expose a replica that has gone back.

use ledgerline_model::Timestamp;
use serde::{Deserialize, Serialize};

/// Answers to one question are given at different moments, but not this many ticks apart.
const SLACK_TICKS: u64 = 20;

/// How far one member of a group has gone, as far as a replica knows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// Of its holder. It outranks all the rest.
    pub tenure: Timestamp,
    /// It rises when the seat is given another disk.
    pub generation: u32,
    /// Of the log.
    pub index: u64,
    /// Part of the process's random number, and its count of ticks.
    pub life: u16,
    pub tick: u64,
}

impl Seen {
    /// Whether whoever says `own` of itself is behind what has been seen of its seat.
    pub fn exposes(&self, own: &Self) -> bool {
        (self.tenure, self.generation) > (own.tenure, own.generation)
            || self.index > own.index
            || self.life == own.life && self.tick > own.tick.saturating_add(SLACK_TICKS)
    }
}
