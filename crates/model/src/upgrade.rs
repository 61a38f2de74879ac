//! Cluster versions, which let two builds serve side by side.
//!
//! A build can also behave as the release before it. It sends and stores nothing newer than the *active* version,
//! so its nodes can be rolled back. `upgrade finish` first *requires* the new version: each node notes that on
//! its disk before it goes on, and no older build starts there again. Only once all have, the version becomes active.
//! A node that comes with an empty or an old disk notes it before it takes a message from a node that has.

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
    /// That of a cluster which has finished no upgrade.
    pub const FIRST: Self = Self(12);
    /// Timers have [registrars](crate::timer).
    pub const REGISTRARS: Self = Self(13);
    /// That of 372662da, whose replicas fetch the old log that they lack only from here on.
    pub const BACKFILL: Self = Self(14);
    /// The offsets at which heirs' feeds begin [wrap around](crate::layout::Succession::wraps).
    pub const WRAPPING: Self = Self(15);
    /// A transaction's scan holds no key from its `before` on, and a parked intent says so.
    pub const BOUNDED_CHECKS: Self = Self(15);
    /// An added host's [authority](crate::layout::Authority) names its nodes, and ends with them.
    pub const AUTHORITIES_END: Self = Self(15);
    /// A decision group's log shows where it went on from a loss, and replicas tell archivers of their losses.
    pub const BREAKS: Self = Self(15);
    /// Orders about the layout and pins carry a timestamp, so that no late copy acts.
    pub const STAMPED_ORDERS: Self = Self(15);
    /// They also say how long they had waited for it.
    pub const AGED_ORDERS: Self = Self(16);
    /// A timer under an old id is [lengthened](crate::timer::Change::Lengthened).
    pub const LENGTHENED_TIMERS: Self = Self(15);
    /// A newcomer that cannot join its group inherits its predecessor's files.
    pub const BEQUESTS: Self = Self(15);
    /// On a very slow disk, a frame of the log is sealed by a second copy of itself.
    pub const SEALED_FRAMES: Self = Self(16);
    /// A timer [names](crate::timer::Change::SetBy) the application whose token set it.
    pub const TIMERS_SETTERS: Self = Self(16);
    /// In a cluster that began with one store, that store's timers have a registrar in the next one too.
    pub const SECOND_REGISTRARS: Self = Self(16);
    /// Shards' leaders pledge their votes, and the catalog's nodes hold them to those.
    pub const PLEDGES: Self = Self(16);
    /// A vouch that ends a roll call is [recorded](crate::loss::Cause::UnaskedShard).
    pub const UNASKED_SHARDS: Self = Self(16);
    /// A shard's replicas tell the catalog which snapshots they no longer have.
    pub const HORIZONS: Self = Self(16);
    /// The coordinators tell each other of elapsed time, and of the steps that the date has made.
    pub const STOPWATCH: Self = Self(17);
    /// The catalog logs which coordinators' clocks are wrong.
    pub const CLOCK_ERRORS: Self = Self(17);
    /// The catalog logs cancellations and orders about pins, and the latter may say when their calls began.
    pub const PRECEDENTS: Self = Self(17);
    /// A registrar [notes](crate::timer::Event::FiredAndNoted) the firing of a timer that it has no row for.
    pub const NOTED_FIRINGS: Self = Self(17);
    /// An administrator can [clear](crate::timer::Event::Cleared) a timer that its registrar takes for ended.
    pub const CLEARED_TIMERS: Self = Self(17);
    /// A shard's leader has a pledge cleared before it logs a parking or a farewell, or seals the shard.
    pub const LAST_PLEDGES: Self = Self(17);
    /// Decision groups count their outcomes, and tell none until a shard has logged that count.
    pub const TALLIES: Self = Self(17);
    /// A shard may be refounded after a power cut of everything, in a new [age](crate::Term::age).
    pub const AGES: Self = Self(17);
    /// A former holder keeps its witness in its directory.
    pub const KEPT_WITNESSES: Self = Self(17);
    /// A decision group that goes on from a loss tells the shards that are ahead of it.
    pub const SHORTER_FEEDS: Self = Self(17);
    /// A lengthened timer keeps the delay that was [asked for](crate::timer::Change::Asked).
    pub const ASKED_DELAYS: Self = Self(17);
    /// A decision log says which leader gave each outcome, and a vouch has a shard replace a tally that is beyond belief.
    pub const TALLY_AUTHORS: Self = Self(18);
    /// A timer [names](crate::timer::Change::SetByToken) the token that set it.
    pub const TIMERS_TOKENS: Self = Self(18);
    /// An archive's segment says in which second it was read.
    pub const DATED_SEGMENTS: Self = Self(18);
    /// A shard that is split or merged passes its tallies on to its heirs.
    pub const INHERITED_TALLIES: Self = Self(18);
    /// A replica that has no room for two tables asks to be moved before it deletes one.
    pub const CRAMPED_REPLICAS: Self = Self(18);
    /// This build's. After a release, raise it with the first change to a message or to what a directory
    /// holds, and use the change only where the layout has it active.
    pub const NEWEST: Self = Self(18);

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

    pub(crate) fn raise_to(&mut self, wanted: Self) {
        self.required = self.required.max(wanted.required);
        self.active = self.active.max(wanted.active).min(self.required);
    }
}
