//! The layout as it is logged and sent, and what a node says whose layout may be out of date.

use bytes::Bytes;
use ledgerline_model::layout::GrowthStage;
use ledgerline_model::{GroupId, Timestamp, Topology, layout::Layout};
use serde::{Deserialize, Serialize};

use crate::Nonce;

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
    /// No group of a higher number has had a commit. It is [`GroupId::NONE`] while a date is
    /// [proposed](crate::growth), which no earlier layout shows.
    pub last_open: GroupId,
}

impl LayoutMark {
    pub fn of(topology: &Topology) -> Self {
        let open = topology.shards().iter().rfind(|shard| !topology.is_forming(shard));
        let deciding = topology.decision_groups_at(u64::MAX).last();
        let stage = topology.layout().growths.last().map(|it| it.stage);
        let any = matches!(stage, Some(GrowthStage::Proposed { .. })).then_some(GroupId::NONE);
        let last_open = open.into_iter().chain(deciding).map(|it| it.id).chain(any).max();
        Self { version: topology.version(), last_open: last_open.unwrap_or(Topology::CATALOG) }
    }
}
