//! How a request ends.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Invalid, Timestamp};

/// The final word on a transaction id. It is replicated before anyone hears it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Timestamp),
    /// `op` is the index of the operation to blame, if one is.
    Aborted {
        reason: Reason,
        op: Option<u16>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    ConditionFailed,
    InsufficientFunds,
    /// A counter would leave its bounds, a sum would overflow, or a patch would outgrow a document.
    OutOfBounds,
    UnknownAccount,
    WrongType,
    /// Something that an interactive transaction read has changed.
    Conflict,
    /// A queue was full, or a key stayed held until the deadline.
    Busy,
    /// A store did not vote before the deadline.
    Unavailable,
    /// The id was resolved before it had an outcome.
    Cancelled,
    /// The transaction would make one shard examine or write more than one transaction may. It says
    /// nothing about whether its conditions hold or its reads are still good.
    TooLarge,
    /// Most replicas of a shard have only their reserve of disk left.
    DiskFull,
    /// A transfer's two accounts differ in their currency, or only one has any.
    WrongCurrency,
    /// The partition has no run of seats for the claim.
    NoneLeft,
}

impl Reason {
    pub const ALL: [Self; 13] = [
        Self::ConditionFailed,
        Self::InsufficientFunds,
        Self::OutOfBounds,
        Self::UnknownAccount,
        Self::WrongType,
        Self::Conflict,
        Self::Busy,
        Self::Unavailable,
        Self::Cancelled,
        Self::TooLarge,
        Self::DiskFull,
        Self::WrongCurrency,
        Self::NoneLeft,
    ];

    /// Whether a new try, under a new id, is worth it. The other reasons are true of committed
    /// data, or of the transaction's size.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Self::Conflict | Self::Busy | Self::Unavailable | Self::Cancelled | Self::DiskFull
        )
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::ConditionFailed => "condition_failed",
            Self::InsufficientFunds => "insufficient_funds",
            Self::OutOfBounds => "out_of_bounds",
            Self::UnknownAccount => "unknown_account",
            Self::WrongType => "wrong_type",
            Self::Conflict => "conflict",
            Self::Busy => "busy",
            Self::Unavailable => "unavailable",
            Self::Cancelled => "cancelled",
            Self::TooLarge => "too_large",
            Self::DiskFull => "disk_full",
            Self::WrongCurrency => "wrong_currency",
            Self::NoneLeft => "none_left",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// A request that changed nothing, and that would fare no better if it were sent again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("id: was already used for a transaction with other content")]
    IdReused,
    #[error(
        "id: is older than the outcomes that are kept, or may be from before a restore, so its \
        outcome is no longer known"
    )]
    IdExpired,
    #[error(
        "snapshot: is older than the versions that are kept; read again without it, or pin it first. \
         A long scan can go on with `after` from its last key, at a new snapshot"
    )]
    SnapshotExpired,
    #[error("token: is missing, was revoked, or is not one that this node takes")]
    Unauthenticated,
    /// The caller may not do that.
    #[error(transparent)]
    Forbidden(Invalid),
    #[error("after: is older than the changes that are kept; begin again from a fresh snapshot")]
    CursorExpired,
}

impl Rejection {
    /// The field at fault, with which the message begins.
    pub fn field(&self) -> &str {
        match self {
            Self::Invalid(invalid) | Self::Forbidden(invalid) => &invalid.field,
            Self::IdReused | Self::IdExpired => "id",
            Self::SnapshotExpired => "snapshot",
            Self::CursorExpired => "after",
            Self::Unauthenticated => "token",
        }
    }
}
