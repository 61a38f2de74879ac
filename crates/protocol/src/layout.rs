//! The layout as it is logged and sent, and what a node says whose layout may be out of date.

use bytes::Bytes;
use ledgerline_model::{GroupId, Invalid, Read, Timestamp, Topology, Transaction, layout::Layout};
use serde::{Deserialize, Serialize};

use crate::{Nonce, Request};

/// The catalog's directories hold it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EncodedLayout {
    pub version: Timestamp,
    pub json: Bytes,
}

impl From<&Layout> for EncodedLayout {
    fn from(layout: &Layout) -> Self {
        Self { version: layout.version, json: layout.to_json().into() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutLayout {
    /// From a coordinator: the version that it has.
    Have(Timestamp),
    /// To that coordinator, from a node that has only this one.
    WantAfter(Timestamp),
    Here(EncodedLayout),
    /// From a decision leader that may be on old disks, to a node that it takes for a spare.
    RollCall(GroupId, Nonce),
    /// The answer: the layout that the node has.
    Present(GroupId, Nonce, LayoutMark),
    /// From a node that the coordinators may have forgotten, or from a coordinator that has heard from one.
    Forgotten(LayoutMark),
}

/// What a roll call needs to know of a shard's layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutMark {
    pub version: Timestamp,
    /// No shard of a higher number has had a commit.
    pub last_open: GroupId,
}

impl LayoutMark {
    pub fn of(topology: &Topology) -> Self {
        let open = topology.shards().iter().rfind(|shard| !topology.is_forming(shard));
        Self { version: topology.version(), last_open: open.map_or(Topology::CATALOG, |it| it.id) }
    }
}

/// A request names a store that this version of the layout has not opened. A later one may have, and the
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
        if !invalid.field.ends_with(".store") || !stores.any(is_missing) {
            return Err(invalid);
        }
        Ok(Request::MissingStore(Box::new(Self { layout: topology.version(), invalid })))
    }
}
