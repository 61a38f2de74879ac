//! Where the group's log has *breaks*: it went on from a loss there, so readers must not take it for whole.
//!
//! A loss is accepted while there is no leader, as a note beside the log. The next leader logs a break for it at once,
//! and then a timestamp that is above every lost commit. No replica lends changes from before that, nor any at all
//! until it has both records.
//!
//! Nothing shows where a loss from before cluster version 15 was. So one that has no record yet gets its
//! break now, like a new one, unless it has been cleared and is older than any cursor.

use std::collections::BTreeSet;

use ledgerline_model::Timestamp;
use ledgerline_replica::Replica;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Breaks {
    losses: BTreeSet<u32>,
    is_open: bool,
    last_end: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
