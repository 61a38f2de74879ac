//! What a node tells operators about itself. Counters count from the node's start.
//!
//! A figure that a node's JSON lacks reads as zero, so that one build can survey another's nodes.

mod histogram;
mod waits;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

pub use self::{histogram::Histogram, waits::Waits};
use crate::layout::ClusterVersion;
use crate::loss::Loss;
use crate::{GroupId, NodeId, Reason, Term, Timestamp, Topology, TxnId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    /// Every replica here is sound and knows a leader, and a coordinator knows every leader.
    pub ready: bool,
    pub replicas: Vec<ReplicaStatus>,
    /// How long snapshot reads took, on a coordinator.
    pub reads: Histogram,
    /// How many timers a coordinator has marked as failed since it started. Only its own metrics show it.
    #[serde(skip)]
    pub timers_failed: u64,
    #[serde(default)]
    pub turns: TurnStats,
    /// Without one, the hypervisor cannot tell the node that it was resumed from a snapshot.
    pub generation_id_source: Option<GenerationIdSource>,
    /// The version that it has.
    #[serde(default)]
    pub layout: Timestamp,
    /// That of its build.
    #[serde(default)]
    pub newest_version: ClusterVersion,
    /// A replica here lacks some of the change feed, and another member may have it.
    /// Between nodes this and the next end the message. Earlier builds leave them out, and skip what they do not know.
    #[serde(default, deserialize_with = "default_if_absent")]
    pub is_backfilling: bool,
    /// In the groups that it leads: the members that have been silent for two seconds, or whose disks lack an entry
    /// of that age. `None` from a build that does not say.
    #[serde(default, deserialize_with = "default_if_absent")]
    pub laggards: Option<Vec<(GroupId, NodeId)>>,
}

fn default_if_absent<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    Ok(T::deserialize(from).unwrap_or_default())
}

/// Where a node reads the id that its hypervisor changes when it resumes a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GenerationIdSource {
    /// The counter in `/dev/vmclock0`.
    Vmclock,
    /// QEMU's VM Generation ID, through `/dev/mem`.
    Vmgenid,
    /// A file that stands in for a hypervisor.
    File,
}

/// How long the node's core thread worked each time that it woke. It answers nobody meanwhile.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TurnStats {
    pub wall: Histogram,
    /// Without the time for which the thread was kept from running. Up to 0.5 ms too high.
    pub cpu: Histogram,
    /// The longest turn of the last 30 to 60 seconds.
    pub recent_max_us: u64,
    pub recent_max_cpu_us: u64,
}

/// The promise: once every group can reach a majority, no key stays locked for longer than this.
pub const LOCKS_CLEAR_WITHIN: Duration = Duration::from_secs(5);

/// Far above any real count, and so far below the largest number that no sum can overflow.
const PLAUSIBLE: u64 = 1 << 47;

impl NodeStatus {
    /// Whether `node` could have sent this. Only then is it safe to look up the nodes and groups
    /// that it names, and to add its figures to others: a store node may have been taken over.
    fn could_be_from(&self, node: NodeId, topology: &Topology) -> bool {
        let groups = self.replicas.iter().map(|replica| replica.group);
        self.node == node
            && groups.eq(topology.groups_of(node).map(|group| group.id))
            && self.replicas.iter().all(|replica| replica.names_only_what_exists(topology))
            && (topology.is_coordinator(node) || self.is_fit_for_a_store())
    }

    /// What can be used of it under this layout, if `node` could have sent it. While a replica changes hands, the
    /// node may have another layout, or may not have opened what it has been given.
    pub fn checked(mut self, node: NodeId, topology: &Topology) -> Option<Self> {
        if self.layout.max(topology.version()) == Timestamp::default() {
            return self.could_be_from(node, topology).then_some(self);
        }
        self.replicas.retain_mut(|replica| {
            let group = topology.find_group(replica.group).filter(|it| it.members.contains(&node));
            let Some(members) = group.map(|it| it.members) else { return false };
            replica.leader.take_if(|it| !members.contains(it));
            if let Standing::Suspect { silent, .. } = &mut replica.standing {
                silent.retain(|it| members.contains(it));
            }
            replica.names_only_what_exists(topology)
        });
        self.ready &= self.layout > topology.version()
            || self.replicas.len() == topology.groups_of(node).count();
        let is_fit = topology.is_coordinator(node) || self.is_fit_for_a_store();
        (self.node == node && is_fit).then_some(self)
    }

    fn is_fit_for_a_store(&self) -> bool {
        let [ReplicaStatus { storage, work: Work::Shard(stats), .. }] = &self.replicas[..] else {
            let TurnStats { wall, cpu, .. } = &self.turns;
            let is_plausible = [&self.reads, wall, cpu].iter().all(|it| it.is_within(PLAUSIBLE));
            return self.replicas.is_empty() && is_plausible;
        };
        let counts = [stats.holders, stats.in_doubt, stats.waiters, stats.staged];
        let TurnStats { wall, cpu, .. } = &self.turns;
        let times = [&self.reads, wall, cpu, &storage.log_syncs, &stats.held, &stats.waited];
        counts.iter().all(|&count| count < PLAUSIBLE)
            && times.iter().all(|it| it.is_within(PLAUSIBLE))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub standing: Standing,
    pub term: Term,
    pub leader: Option<NodeId>,
    /// This replica leads, and has applied everything from earlier terms.
    pub serving: bool,
    pub last_index: u64,
    pub applied_index: u64,
    pub storage: StorageStats,
    pub work: Work,
}

impl ReplicaStatus {
    pub fn halt(&self) -> Option<Halt> {
        match &self.work {
            Work::Catalog { .. } => None,
            Work::Decision(stats) => stats.halt,
            Work::Shard(stats) => stats.halt,
        }
    }

    fn names_only_what_exists(&self, topology: &Topology) -> bool {
        let mut nodes = Vec::from_iter(self.leader);
        if let Standing::Suspect { silent, .. } = &self.standing {
            nodes.extend(silent);
        }
        let mut groups = match &self.work {
            Work::Shard(stats) => stats.awaited.clone(),
            _ => self.awaited_groups().to_vec(),
        };
        match self.halt() {
            Some(Halt::LogBehind { group, .. } | Halt::FeedBehind { group, .. }) => {
                groups.push(group)
            }
            Some(
                Halt::Forgotten { shard, .. }
                | Halt::FewerOutcomes { shard }
                | Halt::MissingBodies { shard },
            ) => groups.push(shard),
            Some(Halt::Invalid { .. } | Halt::Diverged { .. }) | None => {}
        }
        groups.extend(self.storage.losses.iter().filter_map(|loss| loss.cause.other_group()));
        nodes.iter().all(|node| topology.group(self.group).members.contains(node))
            && groups.iter().all(|&group| topology.recall_group(group).is_some())
    }

    /// Those that the leader of a group of coordinators waits to hear from, in case its disks are old.
    pub fn awaited_groups(&self) -> &[GroupId] {
        match &self.work {
            Work::Catalog { awaited, .. } => awaited,
            Work::Decision(stats) => &stats.awaited,
            Work::Shard(_) => &[],
        }
    }

    pub fn is_contradicted(&self) -> bool {
        matches!(&self.work, Work::Decision(stats) if stats.is_contradicted)
    }

    /// Its log ends in a broken write, and nothing worse is known of its disk.
    pub fn is_torn(&self) -> bool {
        self.storage.has_broken_end && !self.storage.has_lost_data
    }
}

/// How far a replica's disk can be believed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// The disk may be old, or is known to have `lost` data. The replica takes no part until the
    /// `silent` replicas have said how far the log went. A new cluster waits here for bootstrap.
    Suspect {
        lost: bool,
        silent: Vec<NodeId>,
    },
    /// It neither stands for election nor serves until its log reaches this index.
    CatchingUp {
        floor_index: u64,
    },
    /// Its log is up to date and counts for a majority, but it is still copying a table.
    Copying,
    Sound,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StorageStats {
    pub elections_won: u64,
    pub log_entries: u64,
    pub log_bytes: u64,
    /// Its count is the number of writes to the log.
    pub log_syncs: Histogram,
    pub checkpoints: u64,
    pub merges: u64,
    pub snapshots_installed: u64,
    /// It rises while the replica is copying a table, the log that it missed, or old log for the change feed.
    pub snapshot_bytes_received: u64,
    /// Sizes now.
    pub log_disk_bytes: u64,
    /// Of the log that is kept for a peer that is away.
    pub archive_bytes: u64,
    /// Of the log that is kept for archives and the change feed.
    pub trail_bytes: u64,
    pub table_disk_bytes: u64,
    pub table_runs: u64,
    /// Of the files that a start could not use, and that may be the last copy of something.
    pub set_aside_bytes: u64,
    /// How many sorted sequences of runs a lookup may have to ask.
    pub table_layers: u64,
    /// There are so many layers that the replica adds none until merges have caught up.
    pub merges_behind: bool,
    /// Rows that are in no run yet, and the pages of the runs' indexes and filters that are cached.
    pub table_memory_bytes: u64,
    pub index_cache_bytes: u64,
    /// The log's entries that are in memory.
    pub log_memory_bytes: u64,
    /// The replica's share of its node's budget.
    pub memory_budget_bytes: u64,
    /// Of the file system that the replica is on.
    pub disk_bytes: u64,
    pub disk_free_bytes: u64,
    /// Only the reserve is free. A group takes no writes unless a majority has more.
    pub disk_short: bool,
    /// Every byte of the table has been written, or read and found intact, within this time.
    pub scrub_age_s: u64,
    /// By seat: the index up to which this replica's disk records that the member has had the log.
    pub marks: Vec<u64>,
    /// It rises each time that the replica rejoins its group after a reboot or a loss.
    pub generation: u32,
    /// The disk is known to be old, empty or damaged, and has not caught up yet.
    pub has_lost_data: bool,
    /// It has served from a log that lacks entries which had been replicated before.
    pub is_forked: bool,
    /// It has heard of a replicated entry that it does not have, so it cannot lead. A follower often has.
    pub lacks_a_marked_entry: bool,
    /// Its log does not follow on from its table, so it cannot refound a shard.
    pub is_hollow: bool,
    /// After a reboot, the log ended in a write that is not intact. It was torn by the power cut, or
    /// else it was damaged later and may have been acknowledged. This ends when the replica is sound.
    pub has_broken_end: bool,
    /// Those of its group that no operator has cleared.
    pub losses: Vec<Loss>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    Catalog {
        timestamps: u64,
        /// The decision groups that its leader has yet to hear from before it may issue any.
        #[serde(default)]
        awaited: Vec<GroupId>,
    },
    Decision(Box<DecisionStats>),
    Shard(Box<ShardStats>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DecisionStats {
    /// Why the leader waits for an operator to vouch.
    pub halt: Option<Halt>,
    /// The shards that a new leader has yet to hear from before it may serve.
    pub awaited: Vec<GroupId>,
    /// A replica of one of those knows of commits that this group does not.
    pub is_contradicted: bool,
    /// Transactions being driven now.
    pub in_flight: u64,
    /// The groups whose windows are shut now, so that new transactions which need them must wait.
    pub throttled: Vec<GroupId>,
    /// Committed branches that it keeps now, because their shards may not have logged them.
    pub kept: u64,
    /// For how long the stalest continuous archive has stood still, to within a minute.
    pub archive_age_s: u64,
    pub committed: u64,
    pub aborted: BTreeMap<Reason, u64>,
    /// Requests turned away, with no outcome, because too many were in flight.
    pub shed: u64,
    /// Attempts undone in order to try again.
    pub restarts: u64,
    /// From a request's arrival until its first branch is voted for or refused.
    pub validate: Histogram,
    /// From then until the last vote.
    pub vote: Histogram,
    pub timestamp: Histogram,
    /// From queueing an outcome until it is replicated.
    pub decide: Histogram,
    pub total: Histogram,
    /// From learning that an attempt must abort until a shard reports its keys free (sampled).
    pub undo: Histogram,
    #[serde(with = "waits")]
    pub waits: Waits,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShardStats {
    /// The decision groups that a new leader has yet to hear from before it may serve.
    pub awaited: Vec<GroupId>,
    /// The closed decision groups that it does without. Their intents keep their keys meanwhile.
    pub parked: Vec<GroupId>,
    /// Why a new leader that has heard from them all serves nobody until an operator vouches.
    pub halt: Option<Halt>,
    /// Attempts that hold keys now, or have been picked seats.
    pub holders: u64,
    /// Those of them that have gone so long without a decision that the shard is asking.
    pub in_doubt: u64,
    /// How long the oldest of the holders has held its keys. Zero if there is none.
    pub oldest_lock_ms: u64,
    pub waiters: u64,
    /// Branches and reads that it has yet to answer, whatever they wait for.
    pub unanswered: u64,
    /// Stage requests and finishes received from coordinators.
    pub messages: u64,
    /// Branches voted for.
    pub staged: u64,
    /// Those of them that were then undone: wasted work.
    pub undone: u64,
    /// Committed branches that it had to run again, on taking over.
    pub replayed: u64,
    /// Those that an operator let it go on without, and those that a decision group has forgotten.
    pub lost: u64,
    pub refused: u64,
    /// Branches that had to queue.
    pub queued: u64,
    /// Reads taken on, whether or not they have been answered.
    pub reads: u64,
    /// From claim to finish.
    pub held: Histogram,
    /// Time in a wait queue.
    pub waited: Histogram,
    /// Recently busiest partitions and their approximate branches a second, busiest first.
    pub hottest: Vec<(String, u64)>,
    /// On the leader of a shard that is to replace others: about how much of them it has copied.
    pub copied_percent: Option<u8>,
}

/// A sign that commits are lost. A shard's new leader finds in the feeds all those that name no shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Halt {
    /// The shard once told this decision group that it had logged them, and has them no longer.
    LogBehind { group: GroupId, commits: u64 },
    /// The shard has logged commits that this decision group knows nothing of.
    FeedBehind { group: GroupId, commits: u64 },
    /// It has committed, and fails when it is run again.
    Invalid { transaction: TxnId },
    /// A decision group's leader has heard from this shard of commits that it knows nothing of.
    Forgotten { shard: GroupId, commits: u64 },
    /// It has committed, and when it is run again it writes something other than was voted for.
    Diverged { transaction: TxnId },
    /// A decision group had this shard log a count of its outcomes, and has fewer now.
    FewerOutcomes { shard: GroupId },
    /// A decision group has too few pieces of a commit that this shard may not have logged. Its leader keeps the
    /// commit, and serves until its log is full.
    MissingBodies { shard: GroupId },
}

/// An attempt that holds keys of a shard, or waits for one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockHolder {
    pub transaction: TxnId,
    pub state: LockState,
    pub age_ms: u64,
    /// Partition and key. A ledger account has an empty key.
    pub keys: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LockState {
    Waiting,
    Voted,
    InDoubt,
}
