//! How far the latest decision groups to be added have come.

use serde::{Deserialize, Serialize};

use crate::layout::GrowthStage;
use crate::{Date, GroupKind, Topology};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrowthStatus {
    /// The date from which ids are spread over them, once that is settled.
    pub from_ms: Option<u64>,
    /// What it waits for, in words.
    pub detail: String,
}

impl GrowthStatus {
    /// `None` if the cluster has only its first decision groups.
    pub fn new(topology: &Topology) -> Option<Self> {
        let growth = topology.layout().growths.last()?;
        let count = topology.groups().iter().filter(|it| it.kind == GroupKind::Decision).count();
        let stage = match growth.stage {
            GrowthStage::Forming => "waiting for every new replica, and for each shard to answer",
            GrowthStage::Joined => "waiting for every group to serve",
            GrowthStage::Proposed { .. } => "agreeing on the date from which they take ids",
            GrowthStage::Switched { from_ms, .. } => {
                let detail =
                    format!("{count} decision groups share the ids from {}", Date(from_ms));
                return Some(Self { from_ms: Some(from_ms), detail });
            }
        };
        Some(Self { from_ms: None, detail: format!("Growing to {count} decision groups: {stage}") })
    }
}
