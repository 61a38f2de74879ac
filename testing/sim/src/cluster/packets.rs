//! What a coordinator's thread pays to the system, which the work meter leaves out. It is free unless somebody sets a cost.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_node::{Message, Output};

#[derive(Clone, Copy, Default)]
pub struct Packets {
    /// Of one write to a peer, and the read that it stands for at the other end.
    pub cost: Duration,
    /// By all coordinators, since the cost was set.
    pub count: u64,
    /// The time of their threads, with the metered work.
    pub busy: Duration,
}

impl Packets {
    /// Returns how long the turn takes in all. To wake a disk's thread is half a write, and an envelope a fifth.
    pub(super) fn charge(&mut self, metered: Duration, output: &Output) -> Duration {
        if self.cost.is_zero() {
            return metered;
        }
        let writes = BTreeSet::from_iter(output.messages.iter().map(|it| it.0)).len();
        let envelopes = output.messages.iter().filter(|it| matches!(it.1, Message::Replica(..)));
        let tenths = 10 * writes + 5 * output.jobs.len() + 2 * envelopes.count();
        let took = metered + self.cost * tenths as u32 / 10;
        self.count += writes as u64;
        self.busy += took;
        took
    }
}
