//! Cluster versions, which let two builds serve side by side.
//!
//! A build can also behave as the release before it. It sends and stores nothing newer than the *active* version,
//! so its nodes can be rolled back. `upgrade finish` first *requires* the new version: each node notes that on
//! its disk before it goes on, and no older build starts there again. Only once all have, the version becomes active.
//! A node that comes with an empty or an old disk notes it before it takes a message from a node that has.
//!
//! No version before [`ClusterVersion::OLDEST`] is imitated. A node with an earlier layout requires that one as it
//! starts, and behaves as if it were active. The catalog's leader then logs it. Only a timer's registrations wait
//! for that entry, since every node must begin to make them at one point in the order of commits.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What nodes may send and store. Its number is the format that their directories may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

/// Neither ever goes down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub required: ClusterVersion,
    /// No later than the required one.
    pub active: ClusterVersion,
}

impl ClusterVersion {
    /// That of a cluster file, a layout or a directory that names none.
    pub const FIRST: Self = Self(12);
    /// Timers have [registrars](crate::timer).
    pub const REGISTRARS: Self = Self(13);
    /// Replicas tell archivers of their losses, so a base records them.
    pub const BREAKS: Self = Self(15);
    /// In a cluster that began with one store, that store's timers have a registrar in the next one too.
    pub const SECOND_REGISTRARS: Self = Self(16);
    /// That of c05bddb9, the oldest that this build can serve beside. Earlier data is still read.
    pub const OLDEST: Self = Self(17);
    /// A decision log says which leader gave each outcome, and a vouch has a shard replace a tally that is beyond belief.
    pub const TALLY_AUTHORS: Self = Self(18);
    /// A timer [names](crate::timer::Change::SetByToken) the token that set it.
    pub const TIMERS_TOKENS: Self = Self(18);
    /// A rebooted decision group that waits for a shard logs the highest tally that the others have named.
    pub const NAMED_TALLIES: Self = Self(18);
    /// An archive's segment says in which second it was read.
    pub const DATED_SEGMENTS: Self = Self(18);
    /// A shard that is split or merged passes its tallies on to its heirs.
    pub const INHERITED_TALLIES: Self = Self(18);
    /// A replica that has no room for two tables asks to be moved before it deletes one.
    pub const CRAMPED_REPLICAS: Self = Self(18);
    /// Each new leader of the catalog asks every node what it recalls, and the layout lists the revoked tokens.
    pub const RECOLLECTIONS: Self = Self(18);
    /// A decision log's entry has its commits' bodies packed apart from their heads.
    pub const HEADS: Self = Self(18);
    /// A decision leader that is flooded with cancellations has the gateways turn new commits away.
    pub const FLOOD_WARNINGS: Self = Self(18);
    /// Each member of a decision group of twelve logs only a piece of a parcel of bodies.
    pub const PARCELS: Self = Self(18);
    /// Transactions may have a [claim](crate::claim), and outcomes its seats.
    pub const CLAIMS: Self = Self(18);
    /// The followers of an even catalog endorse its leader's timestamps to whoever has asked for them.
    pub const ENDORSEMENTS: Self = Self(18);
    /// A shard's entry of large values is packed in chunks, and a run may point into the log that has it.
    pub const VALUE_LOGS: Self = Self(18);
    /// A shard says for how long a waiting branch's key has not changed hands.
    pub const STANDSTILLS: Self = Self(18);
    /// The layout may list [homes](crate::layout::Ranks) for the leaders.
    pub const HOMES: Self = Self(18);
    /// A follower tells its leader how much its node leads, and how idle its machine is.
    pub const FOLLOWERS_LOADS: Self = Self(18);
    /// The catalog's leader tells its followers which members are due to be replaced.
    pub const SHARED_ABSENCES: Self = Self(18);
    /// A split or merge [notes](crate::layout::Succession::has_no_loss) that its parents had no loss on record.
    pub const LOSSLESS_PARENTS: Self = Self(18);
    /// The layout may limit how many of the coordinators' disks are old, and replicas tell each other the limit.
    pub const OLD_DISKS: Self = Self(18);
    /// A decision leader tells a gateway whether a shard that has no room is overloaded or away.
    pub const CONGESTION: Self = Self(18);
    /// A shard names the ids whose attempts a decision group's earlier leader has left with it.
    pub const ORPHANS: Self = Self(18);
    /// A gateway's resolves go together, and their ids get a record that says only that they are cancelled.
    pub const BULK_RESOLVES: Self = Self(18);
    /// A frame's branches and commits leave out what they share with the one before.
    pub const SEQUELS: Self = Self(18);
    /// The members of an even group tell each other that a leader has had two lives, and a candidate pleads for votes.
    pub const DISPUTES: Self = Self(18);
    /// A shard's last replica says so, and a newcomer makes a [first copy](crate::layout::FirstCopy) of its table.
    pub const FIRST_COPIES: Self = Self(18);
    /// Decision groups can be [added](crate::layout::Growth).
    pub const GROWTHS: Self = Self(18);
    /// Shards answer [past balances](crate::past_balance) and [scans of timers](crate::timer::Scan).
    pub const PAST_BALANCES_AND_TIMER_SCANS: Self = Self(18);
    /// Shards say what is in a branch's way, leaders say where an abort happened, and coordinators show their notes.
    pub const EXPLANATIONS: Self = Self(18);
    /// Every build that can open a cluster which began at this version puts its seat's mark on each run.
    pub const MARKED_RUNS: Self = Self(18);
    /// A removal may list its nodes. It is enough that the coordinators have such a build.
    pub const NAMED_REMOVALS: Self = Self(19);
    /// An archive's base says which replicas it was copied from.
    pub const NOTED_LENDERS: Self = Self(19);
    /// A continuous archiver may read entries that name parcels, which stay live until it has.
    pub const ARCHIVED_PARCELS: Self = Self(19);
    /// The caller of an order that can be taken back says when it began.
    pub const DATED_ORDERS: Self = Self(19);
    /// The layout may keep the cluster file's [note](crate::layout::Layout::shared_hosts) that hosts are shared.
    pub const LOGGED_SHARED_HOSTS: Self = Self(19);
    /// A decision group's checkpoint says how far its horizon is behind the date.
    pub const HORIZON_DATES: Self = Self(19);
    /// Nodes call their peers while they read their logs, so a coordinator counts that time as listening.
    pub const EARLY_CALLS: Self = Self(19);
    /// A history that was vouched for, and has served nobody, gives way to newer disks that come back.
    pub const PROVISIONAL_VOUCHES: Self = Self(19);
    /// This build's. After a release, raise it with the first change to a message or to what a directory
    /// holds, and use the change only where the layout has it active.
    pub const NEWEST: Self = Self(19);

    pub(crate) fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Versions {
    pub(crate) fn are_first(&self) -> bool {
        *self == Self::default()
    }

    /// Whether they are still those of a build that this one cannot serve beside.
    pub fn are_obsolete(&self) -> bool {
        self.active < ClusterVersion::OLDEST
    }

    pub(crate) fn raise_to(&mut self, wanted: Self) {
        self.required = self.required.max(wanted.required);
        self.active = self.active.max(wanted.active).min(self.required);
    }
}
