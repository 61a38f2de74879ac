//! How an heir copies its parents, and tells the catalog.
//!
//! Every answer names the cursor that it goes on from, and stays true for good. So it does no harm if one is
//! lost, repeated or late, and any replica of the parent may give it.

use bytes::Bytes;
use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use serde::{Deserialize, Serialize};

use crate::tally::Tally;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutSuccession {
    /// From an heir's leader to a replica of its parent: send what follows, as soon as there is any.
    Want(CopyCursor),
    /// With the parent's leader.
    Answer(CopyCursor, NodeId, Supply),
    /// From an heir's leader to the catalog's replicas.
    Report(HeirReport),
}

/// What an heir has of one parent. Its log holds this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyCursor {
    pub scanned: Scanned,
    /// Those rows are as the parent had them at this point of its log. It is empty before the first.
    pub progress: Bytes,
    pub seal: Option<Seal>,
}

/// How far through the parent's keys the copy has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scanned {
    #[default]
    Nothing,
    /// All lower keys, and this one's versions up to that rank.
    Into(Bytes, (Timestamp, u64)),
    All,
}

/// The parent's leader of this term has no more commits, and votes for none until the catalog abandons the try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// As in [`Stage::Sealing`](ledgerline_model::layout::Stage::Sealing).
    pub layout: Timestamp,
    pub term: Term,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Supply {
    Parcel(Parcel),
    NothingYet,
    /// The replica no longer has the entries that follow.
    Gone,
    /// A parcel with a seal, and the parent's tally of each decision group. It needs cluster version 18.
    Last(Parcel, Vec<(GroupId, Tally)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    /// As in an entry of a shard's log.
    pub rows: Bytes,
    pub to: CopyCursor,
    /// Snapshots before this may lack versions.
    pub horizon: Timestamp,
    /// The sender has applied nothing later.
    pub is_latest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeirReport {
    Copying,
    /// It has only the last moments' commits left to copy, and has room to serve.
    CaughtUp,
    /// Its replicated log has a seal of each parent.
    Sealed(Vec<Seal>),
    /// It can copy no further.
    Stranded,
}
