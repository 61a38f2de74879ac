//! How a shard changes its leader while a decision group is down.
//!
//! 1. The catalog logs a *closing* of a group that has no leader. It is named by a timestamp, so none is ever repeated.
//! 2. A shard's leader that hears of it *parks* the group: it logs the group's intents, and neither votes for it nor
//!    acts on its decisions any more.
//! 3. A successor does without the group exactly when its log has parked it for the closing that is in force. It
//!    parks the group before it *adopts* the first of those intents.
//! 4. Timestamps come with each group's latest closing. A decision leader uses none of them until the catalog has
//!    *reopened* the group for it, and given it every shard's fence.
//! 5. A shard's leader takes the group back only on that leader's word that its own fence is in force.
//!
//! So while a log's parking and the catalog agree, each of the group's commits is in that log or among those intents.
//!
//! A closing takes a second or two, and a leader may hand over meanwhile. So it first bids *farewell*: it parks every
//! group, for no closing in particular, and does nothing more in its term. The leader of the very next term then has all
//! the votes that were ever given, and may do without any group that is closed during its takeover. So may the leader
//! that an heir has had since before its split or merge was committed: the parents were sealed with no intents.
//!
//! `testing/models/closing.py` models these rules. Change it first.

use ledgerline_model::{ByGroup, GroupId, NodeId, Term, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Extent, Nonce};

/// The catalog's word to a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Closed {
    pub shard: GroupId,
    /// The shard's, in the catalog.
    pub fence: Term,
    /// Those that are in force.
    pub closings: Vec<(GroupId, Timestamp)>,
    /// Of the takeover that asked. Without one, this may be out of date.
    pub nonce: Option<Nonce>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutClosing {
    /// From a shard's new leader to the catalog's replicas. Followers pass it on...
    WhichAreClosed(GroupId, Nonce),
    /// ...and pass the answer back.
    Relay(Closed),
    /// From that group's leader to the catalog's replicas.
    Reopen(GroupId),
    /// No closing before `at` is in force. These fences cover every takeover that has relied on one.
    Reopened { group: GroupId, at: Timestamp, fences: ByGroup<Term> },
    /// A decision leader's answer to a parked shard, by way of the follower that passed the question on.
    RelayExtent(NodeId, Extent),
}
