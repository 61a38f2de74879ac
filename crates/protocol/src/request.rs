//! What the API layer asks of a node. Every request gets exactly one response, by its timeout.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use ledgerline_model::claim::Run;
use ledgerline_model::status::{LockHolder, NodeStatus};
use ledgerline_model::{
    GroupId, Invalid, NodeId, Outcome, Read, ReadResponse, Rejection, Timestamp, Topology,
    Transaction, layout,
};
use serde::{Deserialize, Serialize};

use crate::lending::{Borrow, Follow, Lent};
use crate::notes::{Blamed, Notes};
use crate::{CommitPlan, DateQuestion, EntryTag, Gathered, ReadPlan, TxnKey, binding, codec};

/// Pairs a response with its request. The caller chooses it, unique among those unanswered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Any coordinator takes any request. A store node takes only [`Request::Admin`] for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Response::Decided`].
    Commit(CommitPlan),
    /// Changes nothing. Answered with [`Response::Decided`] or [`Response::Undecided`].
    Lookup(TxnKey),
    /// Cancels the id if it has no outcome. Answered with [`Response::Decided`].
    /// It cancels nothing if its leader knows that the token has been revoked.
    Resolve(TxnKey, Option<Credential>),
    /// The same for an administrator, who may have named the wrong application, or none. It is
    /// rejected if it would be told "cancelled" of an id that another application has committed.
    /// Once it has been told so, no application can commit that id.
    ResolveAsAdmin(TxnKey, Option<Credential>),
    /// Answered with [`Response::Gathered`].
    Read(ReadPlan),
    /// Answered with [`Response::Registry`], as of some instant after the request.
    Registry,
    /// Sets or removes one entry. Answered with [`Response::Done`] once that is replicated.
    /// It sets nothing unless the registry has had exactly so many [`removals`]. So a copy that
    /// comes late undoes none, and neither does a request from someone who was removed meanwhile.
    /// It removes nothing unless the entry that it is `by`, if it names one, is still there.
    Register {
        name: String,
        value: Option<Bytes>,
        removals: u64,
        by: Option<String>,
    },
    /// Answered with [`Response::Leaders`], from what this coordinator has heard. A decision group
    /// whose leader has been silent for most of a second is said to have none.
    Leaders,
    /// Carried out by the node named.
    Admin(NodeId, Admin),
    /// Answered with [`Response::Done`] once a layout that has the change is replicated.
    Reshape(Box<layout::Change>),
    /// Answered with its rejection, or with [`Response::Unavailable`].
    MissingStore(Box<MissingStore>),
    Date(DateQuestion),
    /// Answered with [`Response::Done`] once the leader has heard it.
    Follow(Follow),
    /// Answered with a [`Response::Read`] that has only the snapshot, once that is replicated.
    Pin(Box<crate::PinOrder>),
    /// With the gateway's timestamp, or the caller's own. Answered as its order is.
    Stamped(Box<crate::StampedOrder>),
    /// The same, with how long the order had waited for its timestamp.
    Aged(Box<crate::StampedOrder>, std::time::Duration),
    /// As [`Pin`](Self::Pin), with a timestamp that its caller fetched before it sent any copy.
    PinBegun(Box<crate::PinOrder>, Timestamp),
    /// Only from a gateway to a decision leader. It needs cluster version 18.
    Resolves(Box<Resolves>),
}

/// Stands for a [`Request::Resolve`] of each call. They are answered singly, or by [`Response::Cancelled`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolves {
    pub token: Option<Credential>,
    /// Their ids are all one decision group's.
    pub calls: Vec<(RequestId, TxnKey)>,
}

impl Resolves {
    /// The most calls in one. A node takes so many messages in a turn whatever they hold, so more would make long turns.
    pub const MOST: usize = 32;
}

impl Request {
    /// The id that it commits, or asks about.
    pub fn txn(&self) -> Option<TxnKey> {
        match self {
            Self::Commit(plan) => Some(plan.key),
            Self::Lookup(txn) | Self::Resolve(txn, _) | Self::ResolveAsAdmin(txn, _) => Some(*txn),
            _ => None,
        }
    }
}

/// The catalog's few cluster-wide settings, such as access tokens.
pub type Registry = BTreeMap<String, Bytes>;

/// A token that was in the registry after so many [`removals`]. A copy with more removals is a later one,
/// so if that lacks the token, it has been revoked and is not merely new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub tag: EntryTag,
    pub removals: u64,
}

/// The catalog's own entry in the registry.
pub const REMOVALS: &str = "removals";

/// How many entries have ever been removed.
pub fn removals(registry: &Registry) -> u64 {
    registry.get(REMOVALS).map_or(0, |count| codec::decode(count).expect("the catalog wrote it"))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admin {
    /// Answered with [`Response::Status`].
    Status,
    /// Answered with [`Response::Locks`], oldest first. Only a shard's leader has any.
    Locks { limit: u32 },
    /// Declares that this replica's empty disk is new rather than lost. The group forms once all
    /// three have been told. Does nothing to a disk that was ever in use.
    Bootstrap(GroupId),
    /// An operator's word that the replica may stop waiting: for silent replicas if it is
    /// suspect, or for its floor if it is catching up. It accepts whatever loss that takes.
    Vouch(GroupId),
    /// Hands over every leadership, and takes none until the node restarts.
    Drain,
    /// Answered with [`Response::Digest`]. Reads the whole table: for tests, on a quiet cluster.
    Digest(GroupId),
    /// An operator's word that the machine has only rebooted. It is rejected unless the replica is
    /// waiting and has found nothing wrong with its disk, so it never accepts a known loss.
    VouchRebooted(GroupId),
    /// The same, and that a broken write at the end of its log was torn rather than damaged.
    VouchTorn(GroupId),
    /// A word that accepts no risk. It is rejected unless no commit can be lost by it.
    VouchIfSafe(GroupId),
    /// An operator has dealt with the group's loss of this id, so it is no longer to be reported.
    ClearLoss(GroupId, u32),
    /// Answered with [`Response::Lent`].
    Borrow(GroupId, Borrow),
    /// Answered with [`Response::Notes`]. Between nodes it needs cluster version 18.
    Notes(TxnKey),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Decided(Outcome),
    /// The id is in flight or was never seen.
    Undecided,
    Read(ReadResponse),
    Registry(Registry),
    /// Indexed by group.
    /// With it goes the number of decision groups that should take new ids.
    Leaders(Vec<Option<NodeId>>, u16),
    Status(Box<NodeStatus>),
    Locks(Vec<LockHolder>),
    /// Replicas at the same index have the same digest.
    Digest {
        applied_index: u64,
        digest: u64,
    },
    Done,
    /// Any request may be rejected...
    Rejected(Rejection),
    /// ...or go without an answer. That says nothing about a transaction's outcome.
    Unavailable(Unavailable),
    /// How a node answers a read. [`Response::decoded`] turns it into [`Response::Read`].
    Gathered(Gathered),
    /// In Unix seconds. A timestamp from before the catalog kept dates has none.
    Dates(Vec<Option<u64>>),
    Lent(Lent),
    /// The id is from before the cluster was restored, and has no outcome here. No copy of the request can have
    /// changed anything, so a gateway turns this into a rejection.
    Unrestored,
    /// In place of [`Self::Decided`], for a commit that had a claim. It needs cluster version 18.
    Claimed(Timestamp, Run),
    /// In place of [`Self::Decided`], for an abort whose place the request alone would not show. It needs cluster version 18.
    Blamed(Box<Blamed>),
    Notes(Box<Notes>),
    /// Only to a gateway: the ids of these calls of its [`Resolves`] have been cancelled.
    Cancelled(Vec<RequestId>),
}

impl Response {
    /// For those who take every outcome alike. The seats are left with the second.
    pub fn split_claimed(self) -> (Self, Option<Run>) {
        match self {
            Self::Claimed(at, run) => (Self::Decided(Outcome::Committed(at)), Some(run)),
            Self::Blamed(it) => (Self::Decided(it.outcome()), None),
            other => (other, None),
        }
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match *self {
            Self::Decided(outcome) => Some(outcome),
            Self::Claimed(at, _) => Some(Outcome::Committed(at)),
            Self::Blamed(ref it) => Some(it.outcome()),
            _ => None,
        }
    }

    /// The response as a client gets it. Decoding a read's answers may take milliseconds, so this
    /// is not for a node's core thread.
    pub fn decoded(self) -> Self {
        match self {
            Self::Gathered(gathered) => {
                gathered.decode().map_or(Self::Unavailable(Unavailable::TimedOut), Self::Read)
            }
            other => other,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unavailable {
    TimedOut,
    /// Something that every request here needs has no room. Send fewer.
    Overloaded,
    /// The catalog is out of reach, so nobody here knows whether the caller's token is in force.
    Unverified,
    /// A shard or group that this request needs is behind or away, and too many wait for it already.
    /// Requests that do not need it are served as usual.
    Stalled,
    /// Most replicas of the decision group have only their reserve of disk left.
    DiskFull,
    /// As [`Self::Stalled`], but that shard or group is known to be up. Between nodes it needs cluster version 18.
    Congested,
}

impl fmt::Display for Unavailable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::TimedOut => "no answer came before the timeout",
            Self::Overloaded => "too many requests are in flight",
            Self::Stalled => "a part of the cluster that this request needs is behind or away",
            Self::Congested => "a store or group that this request needs has too many requests",
            Self::DiskFull => "the coordinators' disks are full, so they take no new transactions",
            Self::Unverified => ledgerline_model::access::UNVERIFIED,
        })
    }
}

/// A request needs a store or a cluster version that this layout lacks. A later one may have it, and the
/// request may be a repeat of one that has committed. So it is rejected only if there is no later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingStore {
    pub layout: Timestamp,
    pub invalid: Invalid,
}

impl MissingStore {
    /// For a transaction that could not be planned: what to ask the node instead, or else the rejection,
    /// if that holds in every layout.
    pub fn in_commit(
        topology: &Topology,
        txn: &Transaction,
        invalid: Invalid,
    ) -> Result<Request, Invalid> {
        let read = txn.basis.iter().flat_map(|basis| &basis.reads).map(|read| &*read.store);
        let later = txn.ops.iter().flat_map(|op| op.action.later());
        Self::check(topology, txn.ops.iter().chain(later).map(|op| &*op.store).chain(read), invalid)
    }

    /// Likewise.
    pub fn in_reads(
        topology: &Topology,
        reads: &[Read],
        invalid: Invalid,
    ) -> Result<Request, Invalid> {
        Self::check(topology, reads.iter().map(|read| &*read.store), invalid)
    }

    fn check<'a>(
        topology: &Topology,
        mut stores: impl Iterator<Item = &'a str>,
        invalid: Invalid,
    ) -> Result<Request, Invalid> {
        let is_missing = |name| topology.store_named(name).is_none_or(|store| store.is_forming);
        let lacks_a_store = invalid.field.ends_with(".store") && stores.any(is_missing);
        if !lacks_a_store && !binding::is_too_early(&invalid) {
            return Err(invalid);
        }
        Ok(Request::MissingStore(Box::new(Self { layout: topology.version(), invalid })))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledgerline_model::status::DecisionStats;

    use crate::codec;

    #[test]
    fn a_status_between_nodes_is_as_it_was_before_it_had_waits() {
        let mut stats = DecisionStats::default();
        stats.undo.record(Duration::from_millis(3));
        let without = stats.clone();
        stats.waits.tally.record(Duration::from_millis(5));
        let bytes = codec::encode(&stats);
        assert!(bytes.ends_with(&codec::encode(&stats.undo)));
        assert_eq!(codec::decode::<DecisionStats>(&bytes), Ok(without));
    }
}
