//! How far a split or a merge has come.

use serde::{Deserialize, Serialize};

use super::Health;
use crate::layout::{Stage, Succession};
use crate::{Topology, status::Work};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuccessionStatus {
    pub parents: Vec<String>,
    pub heirs: Vec<String>,
    pub copied_percent: u8,
    /// What it is, and what it waits for, in words.
    pub detail: String,
}

impl SuccessionStatus {
    /// `None` for one that has ended.
    pub(super) fn new(it: &Succession, topology: &Topology, health: &Health) -> Option<Self> {
        let percent_of = |&heir| {
            let heir = topology.group(heir);
            let replicas = heir.members.into_iter().filter_map(|node| health.replica(heir, node));
            let percents = replicas.filter_map(|it| match &it.work {
                Work::Shard(stats) => stats.copied_percent,
                _ => None,
            });
            percents.max().unwrap_or(0).min(100)
        };
        let copied_percent =
            if it.stage.is_committed() { 100 } else { it.heirs.iter().map(percent_of).min()? };
        let stage = match it.stage {
            Stage::Forming => "waiting for every new replica to start".into(),
            Stage::Copying if copied_percent < 100 => format!("{copied_percent}% is copied"),
            Stage::Copying if it.tries > 0 => {
                format!("try {} at switching over took too long", it.tries)
            }
            Stage::Copying => {
                "copied, and switching over once the new replicas and the decision groups are well"
                    .into()
            }
            Stage::Sealing(_) => "switching over".into(),
            Stage::Committed(_) => {
                "the old nodes become spares once the new ones serve, and no loss stands".into()
            }
            Stage::Done => return None,
        };
        let [parents, heirs] = [&it.parents, &it.heirs]
            .map(|shards| shards.iter().map(|&it| topology.group(it).name.clone()).collect());
        Some(Self {
            parents,
            heirs,
            copied_percent,
            detail: format!("{}: {stage}", it.describe(topology)),
        })
    }
}
