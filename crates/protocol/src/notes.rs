//! What nodes note of a transaction that is slow or refused, so that it can be explained. No outcome depends on any of
//! it, and none of it is stored. Between nodes it needs cluster version 18.

use std::time::Duration;

use ledgerline_model::explain::Origin;
use ledgerline_model::{GroupId, NodeId, Outcome, Reason, Text, limits};
use serde::{Deserialize, Serialize};

use crate::{TxnKey, Unavailable};

/// A partition, and perhaps one of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    pub partition: Text,
    pub key: Option<Text>,
}

/// A shard's word on what is in a branch's way. It goes ahead of the vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hindrance {
    Waits(Wait),
    /// The request alone would not show which read has changed, or which leg of a transfer has failed.
    Fails(Reason, Option<u16>, Names),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// With its holder, and how many were in line for it. A timer's rows have no names.
    Key(Option<Names>, Option<TxnKey>, u16),
    /// The key's queue was full.
    Crowd(Option<Names>),
    Seats(Names),
    Thread,
    Disk,
    /// For room in the shard's log.
    Log,
}

impl Wait {
    pub fn names(&self) -> Option<&Names> {
        match self {
            Self::Key(names, ..) | Self::Crowd(names) => names.as_ref(),
            Self::Seats(names) => Some(names),
            Self::Thread | Self::Disk | Self::Log => None,
        }
    }
}

impl Hindrance {
    /// A store node may have been taken over, and must not fill a coordinator's memory.
    pub fn is_plausible(&self) -> bool {
        let names = match self {
            Self::Waits(wait) => wait.names(),
            Self::Fails(.., names) => Some(names),
        };
        let mut texts = names.into_iter().flat_map(|it| it.key.iter().chain([&it.partition]));
        texts.all(|it| it.len() <= limits::NAME_BYTES)
    }
}

/// An abort, with the place that its decision leader blames.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blamed {
    pub reason: Reason,
    pub op: Option<u16>,
    pub shard: GroupId,
    pub names: Option<Names>,
}

impl Blamed {
    pub fn outcome(&self) -> Outcome {
        Outcome::Aborted { reason: self.reason, op: self.op }
    }
}

/// All that one coordinator has kept of an id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    pub receipt: Option<Receipt>,
    pub course: Option<Course>,
    pub turned_away: Option<TurnedAway>,
    pub blamed: Option<Box<Blamed>>,
}

/// A commit as its gateway saw it. Of several copies, this is the one that took longest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub began_ms: u64,
    pub total: Duration,
    /// From then until it last went to a decision leader, or would have if there had been one.
    pub last_sent: Duration,
    pub has_timed_out: bool,
    pub origin: Origin,
}

/// A commit as its decision leader saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Course {
    pub began_ms: u64,
    /// In microseconds: in the queue, for the votes, the timestamp, the log and the tally.
    pub steps_us: [u32; 5],
    pub attempts: u8,
    /// The shard for which it waited longest, or that never voted.
    pub slowest: Option<GroupId>,
    pub is_silent: bool,
    pub wait: Option<Box<(GroupId, Wait)>>,
    /// The members that lacked the log's next entry meanwhile, and how long a write to the leader's own log took.
    pub late: Vec<NodeId>,
    pub sync_ms: Option<u16>,
    /// The first shard to log the tally.
    pub tallier: Option<GroupId>,
}

/// The last copy that got no outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TurnedAway {
    pub at_ms: u64,
    pub cause: Unavailable,
    /// Some of the groups that were given no new work then.
    pub behind: Vec<GroupId>,
}
