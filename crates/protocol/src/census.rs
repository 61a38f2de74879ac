//! What every node tells the catalog's leader, whose planner changes the layout by it.
//!
//! A report is out of date when it arrives, and a store node's may be false. So it may prompt a change, but
//! the change must be safe without it.

use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Nonce;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutCensus {
    /// With it goes the oldest snapshot that is pinned.
    Ask(CensusRound, Option<Timestamp>),
    Answer(CensusRound, NodeReport),
    /// Goes with the answer while anything is pinned: the sender's replica of this shard has no earlier snapshot.
    /// It needs cluster version 16.
    Horizon(GroupId, Timestamp),
    /// Goes with the answer: the sender's replica of this group lacks room for a copy, and would rather
    /// be moved to a node with room for so many bytes. It and the next two need cluster version 18.
    Cramped(CensusRound, GroupId, u64),
    AskRoom(CensusRound),
    /// How many bytes a new replica could have on the sender's disk.
    Room(CensusRound, u64),
    /// From a leader whose log may be old. It and its answer need cluster version 18.
    RollCall(CatalogsCall),
    Present(CatalogsCall, Box<Recollection>),
    /// From the catalog's leader to its followers, so that a successor need not wait for these again. It needs cluster version 18.
    Overdue(Vec<Absence>),
}

/// A member that has been silent for long enough to be replaced.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Absence {
    pub group: GroupId,
    pub member: u8,
    pub tenure: Timestamp,
    /// Of the census.
    pub rounds: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatalogsCall {
    pub nonce: Nonce,
    /// Only then is its term to be remembered. That of a leader which is found to be old would hide the true one.
    pub serves: bool,
    /// The version that the leader has.
    pub layout: Timestamp,
}

/// What a node knows that a catalog on an old log would have forgotten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recollection {
    /// The latest in which the catalog is known to have served.
    pub term: Term,
    /// Only if the node has a later layout than the leader.
    pub later_layout: Option<LaterLayout>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaterLayout {
    /// As in [`Layout::arrangement`](ledgerline_model::layout::Layout::arrangement).
    pub arrangement: u64,
    pub revoked: Vec<String>,
    pub stolen: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CensusRound {
    pub nonce: Nonce,
    pub number: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// The version that the node has.
    pub layout: Timestamp,
    pub replicas: Vec<ReplicaReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub group: GroupId,
    pub tenure: Timestamp,
    /// It leads, has checked its log against the other groups, and has found nothing amiss.
    pub serves: bool,
    /// Its group has accepted a loss that no operator has cleared.
    pub has_loss: bool,
    pub condition: Condition,
    pub term: Term,
    /// The elected one, which may not serve yet.
    pub leader: Option<NodeId>,
    /// The members that it has heard from in the last second. Followers seldom hear from each other.
    /// A leader leaves out those that have not acknowledged what was replicated a second ago.
    pub hears: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// It takes no part, because its disk may be old.
    #[default]
    Suspect,
    CatchingUp,
    /// Its log counts, and it is still copying a table.
    Copying,
    /// Its disk has all of the group's data, and a restart would find it so.
    Sound,
    /// It is sound, but another member may have old log for readers that it lacks.
    Backfilling,
    /// It is sound, and its peers have long been silent. As of this index, its table has all that the feeds have dropped.
    /// It needs cluster version 18.
    Alone(u64),
}
