//! What replicas *lend* to readers outside their groups: archivers, and the change feed.
//!
//! A decision group's commits are logged in the order of their timestamps. So each entry has a *mark*, and no later
//! entry commits at or below it. A group that is idle moves its mark only when a reader [asks](Follow).

use bytes::Bytes;
use ledgerline_model::loss::{Cause, Loss};
use ledgerline_model::{GroupId, Term, Timestamp};
use serde::{Deserialize, Serialize};

/// Has a decision group's leader move its mark and note a hold. It answers once the hold is in the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Follow {
    pub group: GroupId,
    /// It must have been issued, since the group commits nothing at or below it from then on.
    pub through: Timestamp,
    pub hold: Hold,
}

/// A reader's wish that a decision group keep its log. It lapses unless it is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// Consumers of the change feed have no names, so all of the recent log is kept for them.
    Feed,
    /// The entries after this index.
    Log {
        reader: u64,
        after: u64,
        is_continuous: bool,
    },
    Release {
        reader: u64,
    },
    /// A continuous [`Self::Log`] whose reader asks for [`Borrow::LogWithParcels`], and needs no checkpoint at present.
    /// It needs cluster version 19.
    LogWithParcels {
        reader: u64,
        after: u64,
    },
}

impl Hold {
    pub fn reader(self) -> Option<u64> {
        match self {
            Self::Feed => None,
            Self::Log { reader, .. }
            | Self::LogWithParcels { reader, .. }
            | Self::Release { reader } => Some(reader),
        }
    }

    pub fn takes_parcels(self) -> bool {
        matches!(self, Self::LogWithParcels { .. })
    }

    /// The hold that keeps as much, and takes no parcels.
    pub fn plain(self) -> Self {
        match self {
            Self::LogWithParcels { reader, after } => {
                Self::Log { reader, after, is_continuous: true }
            }
            _ => self,
        }
    }
}

/// Each may be answered with [`Lent::NotYet`] or [`Lent::NotKept`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Borrow {
    /// Answered with [`Lent::End`].
    End,
    /// Answered with [`Lent::Log`].
    Log { after: LogCursor },
    /// Answered with [`Lent::Changes`], once the log's mark has reached `until`.
    Changes { after: Timestamp, until: Timestamp },
    /// Answered with [`Lent::Checkpoint`], once there is one at this index or later.
    Checkpoint { reader: u64, index: u64 },
    /// Of a run of that checkpoint. Answered with [`Lent::Piece`].
    Piece { reader: u64, run: u64, offset: u64 },
    /// The reader is done with its checkpoint.
    Return { reader: u64 },
    /// Answered with [`Lent::Losses`], from cluster version 15 on.
    Losses,
    /// Of a decision group, from cluster version 19 on. Answered with [`Lent::LogWithParcels`] or [`Lent::AskTheLeader`].
    LogWithParcels { after: LogCursor },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Lent {
    /// The last entry that the replica has applied.
    End(LogCursor),
    Log(Box<Stretch>),
    Changes(ChangePage),
    /// Encoded, since only replicas know its parts.
    Checkpoint(Bytes),
    Piece(Bytes),
    /// Ask again in a moment, or ask another replica.
    NotYet,
    /// This replica will never have it.
    NotKept,
    Losses(Vec<AcceptedLoss>),
    /// For a reader that also reads the decision groups up to this one. It needs cluster version 18.
    ChangesAmong(GroupId, ChangePage),
    /// Any other parcel that these entries name has been logged whole, in one of them or a later one.
    LogWithParcels(Box<Stretch>, Vec<LentParcel>),
    /// Another replica can lend it at less cost.
    AskTheLeader,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LentParcel {
    pub term: Term,
    pub number: u64,
    pub bodies: Bytes,
}

/// A loss that a group has gone on from. Archives hold these, so the encoding is frozen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcceptedLoss {
    pub loss: Loss,
    pub is_cleared: bool,
}

impl AcceptedLoss {
    /// Otherwise it is only reported, and feeds and archives go on.
    pub fn begins_a_history(&self) -> bool {
        self.loss.cause != Cause::UnaskedShard
    }
}

/// The place after an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    pub index: u64,
    pub term: u64,
    /// Of the entry. A checkpoint has none.
    pub checksum: Option<u32>,
    pub mark: Timestamp,
}

impl LogCursor {
    /// A group that has accepted a loss uses indexes and terms again, for other entries.
    pub fn agrees_with(&self, other: &Self) -> bool {
        (self.index, self.term, self.mark) == (other.index, other.term, other.mark)
            && self.checksum.zip(other.checksum).is_none_or(|(own, theirs)| own == theirs)
    }
}

/// Replicated entries, with none left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretch {
    pub after: LogCursor,
    pub entries: Vec<AppliedEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedEntry {
    pub term: u64,
    pub mark: Timestamp,
    /// The numbers of its records that took no effect, because their ids had expired.
    pub void: Vec<u32>,
    /// As it is in the log.
    pub data: Bytes,
}

/// All of one decision group's commits from some timestamp up to this one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangePage {
    pub through: Timestamp,
    /// Each is an encoded [`LoggedCommit`](crate::changes::LoggedCommit).
    pub commits: Bytes,
}

/// The body of an archiver's request over HTTP. Another cluster may have come to listen at the same address.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addressed<T> {
    pub cluster: String,
    pub request: T,
}

/// The answer to an archiver's holds.
#[derive(Serialize, Deserialize)]
pub struct Followed {
    /// Fresh.
    pub through: Timestamp,
    /// The version that the coordinator has.
    pub layout: Timestamp,
    /// The date of `through`, if no hold was passed and the catalog has told it in time.
    #[serde(default)]
    pub second: Option<u64>,
}
