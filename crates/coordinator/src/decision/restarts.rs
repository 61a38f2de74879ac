//! Whether a decision group's word can show that a shard's suspect disks are current.
//!
//! It cannot if the group may be from the same backup. A replica that has run all along is no proof against that,
//! since it may have been cut off. It takes that no majority has restarted since the shard last had a leader.

use ledgerline_protocol::Moment;

/// A member's generation, and part of its process's random number.
pub type Life = (u32, u16);

/// By member: its life, and when this replica first saw that.
#[derive(Default)]
pub struct Restarts(Vec<(Life, Moment)>);

impl Restarts {
    /// Returns whether any is new.
    pub fn note(&mut self, lives: &[Life], now: Moment) -> bool {
        let since = |(member, &life): (usize, &Life)| {
            self.0.get(member).copied().filter(|it| it.0 == life).unwrap_or((life, now))
        };
        let latest = Vec::from_iter(lives.iter().enumerate().map(since));
        std::mem::replace(&mut self.0, latest) != self.0
    }

    pub fn has_a_majority_since(&self, then: Moment) -> bool {
        self.0.iter().filter(|(_, since)| *since >= then).count() > self.0.len() / 2
    }
}
