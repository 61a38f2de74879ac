//! Losses that a group has gone on from. Each is reported until an operator clears it, because
//! sound replicas say nothing of whether the stores still agree with each other.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Topology, TxnId};

/// Directories hold these, so their encoding must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Random, since the replica that notes a loss may have forgotten the earlier ones.
    pub id: u32,
    /// When the group went on, by that replica's clock.
    pub unix_ms: u64,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    EmptyOrOldDisk,
    UnconfirmedDisk,
    BrokenWrite,
    MissingEntries,
    OtherHistory,
    OldTable,
    /// A shard's replica has commits that this decision group knows nothing of.
    Contradicted,
    ForgottenOutcomes {
        shard: GroupId,
        commits: u64,
    },
    /// The shard had this group's feed up to `logged`, and the feed went on from `fed`.
    Gap {
        group: GroupId,
        logged: u64,
        fed: u64,
    },
    Skipped {
        transaction: TxnId,
    },
    Diverged {
        transaction: TxnId,
    },
    /// An operator has said that a decision group only rebooted, and some shard could not confirm it.
    /// Nothing is lost if that was true, so feeds and archives go on.
    UnaskedShard,
    /// They may have been commits that no shard had logged, or aborts.
    FewerOutcomes,
}

impl Cause {
    /// What the group did, as a clause that follows its name.
    pub fn describe(self, topology: &Topology) -> String {
        // The node that reports it may have a later layout.
        let name = |group| topology.find_group(group).map_or("a new shard", |it| &*it.name);
        match self {
            Self::EmptyOrOldDisk => {
                "went on from an empty or old disk, and may lack commits".into()
            }
            Self::UnconfirmedDisk => {
                "went on from a disk that may be old, and may lack commits".into()
            }
            Self::UnaskedShard => {
                "went on without hearing every shard, and lacks commits if its disks were old"
                    .into()
            }
            Self::BrokenWrite => {
                "went on without a broken write, which may have held commits".into()
            }
            Self::MissingEntries => "went on without log entries that it had heard of".into(),
            Self::OtherHistory => "gave up the commits of one of its two histories".into(),
            Self::OldTable => "went on from an old table, without every commit since".into(),
            Self::Contradicted => "went on without the outcomes of commits that a shard has".into(),
            Self::FewerOutcomes => {
                "went on without outcomes that clients may have been told".into()
            }
            Self::ForgottenOutcomes { shard, commits } => {
                format!(
                    "went on without the outcomes of at least {commits} commits, which {} has",
                    name(shard)
                )
            }
            Self::Gap { group, logged, fed } if logged < fed => {
                format!("went on without its part of {} commits of {}", fed - logged, name(group))
            }
            Self::Gap { group, logged, fed } => {
                format!(
                    "kept its part of {} commits that {} has forgotten",
                    logged - fed,
                    name(group)
                )
            }
            Self::Skipped { transaction } => format!("went on without its part of {transaction}"),
            Self::Diverged { transaction } => {
                format!("applied {transaction} with other writes than it had voted for")
            }
        }
    }

    pub fn other_group(self) -> Option<GroupId> {
        match self {
            Self::ForgottenOutcomes { shard: group, .. } | Self::Gap { group, .. } => Some(group),
            _ => None,
        }
    }

    /// Whether it says which commits are meant, so that two equal causes are one loss.
    pub fn names_its_commits(self) -> bool {
        matches!(self, Self::Gap { .. } | Self::Skipped { .. } | Self::Diverged { .. })
    }
}
