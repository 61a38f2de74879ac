//! Which shards replace which, and how far each [succession](super::succession) has come.

use std::ops::Not;

use serde::{Deserialize, Serialize};

use super::Layout;
use crate::{ByGroup, GroupId, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// In the order of their slots, like the heirs.
    pub parents: Vec<GroupId>,
    pub heirs: Vec<GroupId>,
    pub stage: Stage,
    /// How often the parents have been sealed.
    pub tries: u32,
    /// Whether the offset at which the heirs' feeds begin wraps around, as from cluster version 15 on.
    #[serde(default, skip_serializing_if = "<&bool>::not")]
    pub wraps: bool,
    /// No parent had a loss on record when it handed over, so none needs a sound majority to show that afterwards.
    #[serde(default, skip_serializing_if = "<&bool>::not")]
    pub has_no_loss: bool,
}

/// Each timestamp is the version of the layout that began the stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The heirs' replicas are being told that their empty disks are new.
    Forming,
    Copying,
    /// The parents vote for nothing, so that the heirs can catch up. A try that takes too long goes back to copying.
    Sealing(Timestamp),
    /// The heirs own the slots. The parents keep their files until the heirs have shown that they lack nothing.
    Committed(Timestamp),
    /// The parents are [retired](Layout::retired).
    Done,
}

impl Stage {
    pub fn is_committed(self) -> bool {
        matches!(self, Self::Committed(_) | Self::Done)
    }
}

/// Finds a shard's successions. Every commit consults it.
#[derive(Clone, Debug, Default)]
pub struct Lineage {
    origins: ByGroup<Option<Box<Succession>>>,
    ends: ByGroup<Option<Box<Succession>>>,
}

impl Lineage {
    pub fn of(layout: &Layout) -> Self {
        let mut lineage = Self::default();
        for it in &layout.successions {
            it.heirs.iter().for_each(|&heir| lineage.origins[heir] = Some(it.clone().into()));
            it.parents.iter().for_each(|&parent| lineage.ends[parent] = Some(it.clone().into()));
        }
        lineage
    }

    /// The one in which the shard is an heir.
    pub fn origin_of(&self, shard: GroupId) -> Option<&Succession> {
        self.origins[shard].as_deref()
    }

    /// The one in which it is a parent.
    pub fn end_of(&self, shard: GroupId) -> Option<&Succession> {
        self.ends[shard].as_deref()
    }

    /// Whether it is an heir that does not own its slots yet.
    pub fn is_waiting(&self, shard: GroupId) -> bool {
        self.origin_of(shard).is_some_and(|it| !it.stage.is_committed())
    }

    /// Whether it must vote for nothing more.
    pub fn is_sealed(&self, shard: GroupId) -> bool {
        self.end_of(shard).is_some_and(|it| !matches!(it.stage, Stage::Forming | Stage::Copying))
    }

    /// Whether its heirs own its slots.
    pub fn is_replaced(&self, shard: GroupId) -> bool {
        self.end_of(shard).is_some_and(|it| it.stage.is_committed())
    }

    pub fn owns_its_slots(&self, shard: GroupId) -> bool {
        !self.is_waiting(shard) && !self.is_replaced(shard)
    }
}
