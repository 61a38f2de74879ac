//! How the groups agree on a [growth](ledgerline_model::layout::Growth)'s date, and how nobody overlooks the new ones.
//!
//! 1. The new groups *join* once they serve. From then on a shard can use no answer to a fence, and a reader no page of
//!    a log, unless it knows of them.
//! 2. The catalog proposes a date, and has each old group *ratify* it. The group logs that no leader may go by an earlier
//!    layout, and then names the latest id that it has taken on.
//! 3. The new groups ratify it last. They first log the old groups' fences and the catalog's, which cover every takeover
//!    and refounding that has not heard of them, and the readers' holds.
//! 4. If all have ratified it, and no id is that late, the catalog switches over.
//!
//! A group that comes back on old disks waits in its roll call for the shards' layout, and logs the proposal again.

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology, layout::GrowthStage};
use serde::{Deserialize, Serialize};

use crate::{Extent, Message, Page, ToShard, lending::Hold};

/// What a decision group logs of a proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ratified {
    /// The version of the layout that made it. A replica with an earlier one answers no request and no fence.
    pub layout: Timestamp,
    /// The last of the new groups.
    pub last: GroupId,
}

impl Ratified {
    /// The latest that the group must have logged by this layout, unless it is new and has yet to get its [`Dowry`].
    pub fn due_from(group: GroupId, topology: &Topology) -> Option<Self> {
        topology.layout().growths.iter().rev().find_map(|growth| {
            let layout = match growth.stage {
                GrowthStage::Switched { since, .. } => since,
                GrowthStage::Proposed { since, .. } if group < growth.groups[0] => since,
                _ => return None,
            };
            (group <= growth.last()).then_some(Self { layout, last: growth.last() })
        })
    }
}

/// What the new groups must log before they decide anything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dowry {
    pub fences: ByGroup<Term>,
    pub holds: Vec<Hold>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutGrowth {
    /// From the catalog's leader to the group's replicas. The dowry is empty for an old group.
    Ratify { group: GroupId, proposal: Ratified, dowry: Dowry },
    /// From the group's leader. No id that is dated after `latest_ms` has an outcome there, or will get one.
    Ratified { group: GroupId, proposal: Ratified, latest_ms: u64, dowry: Dowry },
}

/// The answers to a fence. They are apart from [`ToShard`], so that no sender can make decoding recurse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FenceAnswer {
    Page(Page),
    Extent(Extent),
}

impl From<FenceAnswer> for Message {
    fn from(answer: FenceAnswer) -> Self {
        Self::Shard(match answer {
            FenceAnswer::Page(page) => ToShard::Page(page),
            FenceAnswer::Extent(extent) => ToShard::Extent(extent),
        })
    }
}

impl Message {
    /// As a node sends it whose layout has that [last group](ledgerline_model::layout::Layout::last_joined).
    pub fn among(self, last: Option<GroupId>) -> Self {
        match (self, last) {
            (Self::Shard(ToShard::Page(it)), Some(last)) => {
                Self::Among(last, FenceAnswer::Page(it).into())
            }
            (Self::Shard(ToShard::Extent(it)), Some(last)) => {
                Self::Among(last, FenceAnswer::Extent(it).into())
            }
            (message, _) => message,
        }
    }
}
