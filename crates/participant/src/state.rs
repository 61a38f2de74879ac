//! What the log builds, alike on every replica: committed rows, and how far into each feed they go.

use std::collections::BTreeMap;

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology, TxnId};
use ledgerline_protocol::{AttemptId, FeedOffset, codec, tally::Tally, work::Work};
use serde::{Deserialize, Serialize};

use crate::branch::effect::{Grounds, Intent};
use crate::locks::{Owner, Ticket};
use crate::succession::Inheritance;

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
    #[serde(skip)]
    pub parkings: BTreeMap<GroupId, Parking>,
    #[serde(skip)]
    pub inheritance: Option<Inheritance>,
    #[serde(skip)]
    pub tallies: ByGroup<Option<Tally>>,
}

/// Any number of these follow an [`Entry`] or a checkpoint. Format 11 has none.
#[derive(Serialize, Deserialize)]
pub enum Tail {
    /// `None` once the group has been taken back.
    Parking(GroupId, Option<Parking>),
    Inheritance(Inheritance),
    Tally(GroupId, Tally),
}

/// Until that closing is lifted, these are the only commits of the decision group that the table may lack.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parking {
    pub closing: Timestamp,
    /// Of the leader that logged it.
    pub term: Term,
    pub intents: Vec<ParkedIntent>,
}

impl Parking {
    /// In place of a closing, from a leader that has handed over. No closing has this name.
    pub const FAREWELL: Timestamp = Timestamp(0);
}

/// What it takes to hold an [`Intent`]'s keys and to finish it. It is never voted for again.
#[derive(Clone, Serialize, Deserialize)]
pub struct ParkedIntent {
    pub attempt: AttemptId,
    txn: TxnId,
    above: Timestamp,
    has_reads: bool,
    work: Work,
    #[serde(with = "serde_bytes")]
    effects: Vec<u8>,
}

impl ParkedIntent {
    pub fn new(attempt: AttemptId, intent: &Intent) -> Self {
        let (above, has_reads) = (intent.owner.above, intent.grounds.has_reads);
        let (txn, work, effects) = (intent.txn, intent.work, intent.effects.to_vec());
        Self { attempt, txn, above, has_reads, work, effects }
    }

    pub fn revive(&self, ticket: Ticket) -> Intent {
        let Self { txn, above, has_reads, work, .. } = *self;
        let (owner, grounds) =
            (Owner { above, ticket }, Grounds { has_reads, ..Grounds::default() });
        Intent { txn, owner, grounds, work, effects: self.effects.clone() }
    }
}

/// Which commits a table has.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(test, derive(Default))]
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
        // Every replica begins alike, whichever layout its node has.
        let groups = topology.coordinator_groups()[..=topology.decision_groups_at(0).len()].iter();
        let places = groups.map(|group| (group.id, FeedOffset::default())).collect();
        let (newest, horizon, parkings, inheritance, tallies) = Default::default();
        Self {
            progress: Progress { places, newest, work: 0 },
            horizon,
            parkings,
            inheritance,
            tallies,
        }
    }

    pub fn has_farewell_of(&self, term: Term) -> bool {
        self.parkings.values().any(|it| (it.closing, it.term) == (Parking::FAREWELL, term))
    }

    /// For a checkpoint.
    pub fn tail(&self) -> impl Iterator<Item = Tail> {
        let parkings =
            self.parkings.iter().map(|(&group, it)| Tail::Parking(group, Some(it.clone())));
        let tallies = self.tallies.iter().filter_map(|(group, &it)| Some(Tail::Tally(group, it?)));
        parkings.chain(self.inheritance.clone().map(Tail::Inheritance)).chain(tallies)
    }

    pub fn apply_tail(&mut self, tail: &[u8]) {
        self.inheritance = None;
        for part in codec::decode_each(tail) {
            match part.expect("checksummed") {
                Tail::Parking(group, Some(parking)) => drop(self.parkings.insert(group, parking)),
                Tail::Parking(group, None) => drop(self.parkings.remove(&group)),
                Tail::Tally(group, tally) => self.tallies[group] = Some(tally),
                Tail::Inheritance(inheritance) => {
                    self.horizon = self.horizon.max(inheritance.horizon);
                    self.inheritance = Some(inheritance);
                }
            }
        }
    }
}

impl Progress {
    pub fn place(&self, group: GroupId) -> FeedOffset {
        self.places[group]
    }

    pub fn into_places(self) -> ByGroup<FeedOffset> {
        self.places
    }

    pub fn advance(&mut self, group: GroupId, place: FeedOffset, at: Timestamp) {
        self.places[group] = place;
        self.newest = self.newest.max(at);
    }

    pub fn commits(&self) -> u128 {
        self.places.values().map(|place| place.0).sum()
    }
}
