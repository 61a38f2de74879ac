//! Where the group's log has *breaks*: it went on from a loss there, so readers must not take it for whole.
//!
//! A loss is accepted while there is no leader, as a note beside the log. The next leader logs a break for it at once,
//! and then a timestamp that is above every lost commit. No replica lends changes from before that, nor any at all
//! until it has both records.
//!
//! Nothing shows where a loss from before cluster version 15 was. Until the upgrade is finished, each replica makes do
//! with a [`Stopgap`]. A loss that still stands then gets its break. One that has been cleared gets only the leader's stopgap.

use std::collections::BTreeSet;

use ledgerline_model::Timestamp;
use ledgerline_replica::Replica;
use serde::{Deserialize, Serialize};

use crate::Shared;

/// The feed is kept for a day, so no cursor is from before an older loss. The second day allows for outages and clocks.
const RECENT_MS: u64 = 2 * 24 * 3_600 * 1_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Breaks {
    losses: BTreeSet<u32>,
    is_open: bool,
    last_end: Timestamp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Break {
    /// With the id of the loss.
    Begins(u32),
    /// No lost commit is above this.
    Ends(Timestamp),
    /// This loss needs none: it was cleared before the log could have any.
    Waived(u32),
}

impl Breaks {
    pub fn apply(&mut self, record: Break) {
        match record {
            Break::Begins(loss) => {
                self.losses.insert(loss);
                self.is_open = true;
            }
            Break::Ends(at) => (self.last_end, self.is_open) = (self.last_end.max(at), false),
            Break::Waived(loss) => drop(self.losses.insert(loss)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.losses.is_empty()
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// A loss that the replica has heard of, and that has no break yet.
    pub fn unlogged(&self, replica: &Replica) -> Option<u32> {
        replica.accepted_losses().map(|it| it.loss.id).find(|it| !self.losses.contains(it))
    }

    /// The log has every commit above this.
    pub fn whole_after(&self) -> Option<Timestamp> {
        (!self.is_open).then_some(self.last_end)
    }
}

/// Stands in for the breaks while the log can have none: a timestamp that was asked for after this process had heard
/// of each loss that stands or is recent.
#[derive(Default)]
pub struct Stopgap {
    losses: BTreeSet<u32>,
    /// The batch of timestamps that it waits for.
    batch: Option<u64>,
    end: Timestamp,
}

impl Stopgap {
    /// As [`Breaks::whole_after`].
    pub fn whole_after(&mut self, replica: &Replica, shared: &mut Shared) -> Option<Timestamp> {
        let (unix_ms, timestamp_client) = (shared.clock.unix_ms, &mut shared.timestamp_client);
        for it in replica.accepted_losses() {
            let matters = !it.is_cleared || unix_ms.saturating_sub(it.loss.unix_ms) < RECENT_MS;
            if matters && self.losses.insert(it.loss.id) {
                self.batch = Some(timestamp_client.order());
            }
        }
        if self.batch.take_if(|it| timestamp_client.newest_batch() >= *it).is_some() {
            self.end = timestamp_client.issued();
        }
        self.batch.is_none().then_some(self.end)
    }
}
