//! What the log builds, alike on every replica: committed rows, and how far into each feed they go.

use ledgerline_model::{ByGroup, GroupId, Timestamp, Topology};
use ledgerline_protocol::{FeedOffset, work::Work};
use serde::{Deserialize, Serialize};

/// An entry of a shard's log. It holds results, so a follower only copies it into the table.
#[derive(Serialize, Deserialize)]
pub struct Entry<'a> {
    pub progress: Progress,
    #[serde(with = "serde_bytes")]
    pub rows: &'a [u8],
}

/// Saved with each checkpoint of the table.
#[derive(Serialize, Deserialize)]
pub struct State {
    pub progress: Progress,
    /// Snapshots before this may have lost versions. Each replica moves its own.
    pub horizon: Timestamp,
}

/// Which commits a table has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    /// Each decision group's feed is there up to this place.
    places: ByGroup<FeedOffset>,
    /// The highest timestamp among them.
    pub newest: Timestamp,
    /// What it took to evaluate them all. The difference between two tables' is what a leader that
    /// has the one must do to replay its way to the other.
    pub work: Work,
}

impl State {
    pub fn new(topology: &Topology) -> Self {
        let groups = topology.coordinator_groups().iter();
        let places = groups.map(|group| (group.id, FeedOffset::default())).collect();
        let (newest, horizon) = Default::default();
        Self { progress: Progress { places, newest, work: 0 }, horizon }
    }
}

impl Progress {
    pub fn place(&self, group: GroupId) -> FeedOffset {
        self.places[group]
    }

    pub fn advance(&mut self, group: GroupId, place: FeedOffset, at: Timestamp) {
        self.places[group] = place;
        self.newest = self.newest.max(at);
    }

    pub fn commits(&self) -> u64 {
        self.places.values().map(|place| place.0).sum()
    }
}
