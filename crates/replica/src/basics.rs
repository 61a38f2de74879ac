//! The units that every part of a replica counts in: ticks, members, entries and rounds.

use std::{io, time::Duration};

use ledgerline_model::Membership;
use ledgerline_storage::Job;
use raft::eraftpb;
use serde::{Deserialize, Serialize};

use crate::label::entry_checksum;

/// Timers count ticks, and a late turn is one tick however late it is. So a node that was stalled
/// reads what has arrived before it concludes that nothing has.
pub const TICK: Duration = Duration::from_millis(25);

/// The entries that a follower has yet to acknowledge.
#[derive(Clone, Copy, Debug)]
pub struct Lack {
    pub after: u64,
    pub through: u64,
    pub bytes: usize,
}

/// A job of which only a failure need be heard.
pub type Chore = Job<io::Result<()>>;

/// Of an entry. Of two logs, the one that ends at the greater position is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// Names an entry beyond doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub position: Position,
    pub checksum: u32,
}

impl EntryId {
    pub fn of(entry: &eraftpb::Entry) -> Self {
        let position = Position { term: entry.term, index: entry.index };
        Self { position, checksum: entry_checksum(&entry.data) }
    }
}

/// One of the group's members. The first is the preferred leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member(pub usize);

impl Member {
    pub fn from_raft(id: u64) -> Option<Self> {
        (id != raft::INVALID_ID).then(|| Self(id as usize - 1))
    }

    pub fn raft_id(self) -> u64 {
        self.0 as u64 + 1
    }

    /// The other members of a group of this size, beginning with the next.
    pub fn others(self, size: usize) -> impl Iterator<Item = Self> + Clone + use<> {
        (1..size).map(move |step| Self((self.0 + step) % size))
    }
}

/// Whether a replica can lead at all. How well it would is for its owner to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// It has no table to serve from.
    Hollow,
    /// It is not sound, is draining or has not been heard from. Or it follows with a stalled disk, or
    /// leads in a term that should end, or has no room in its table because a job has hung, or none on its disk.
    Unfit,
    Fit,
}

/// One check that the leader still leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(pub(crate) u64);

/// The highest value that `count` of these have reached. `count` is at least one.
pub fn reached_by<T: Copy + Default + Ord>(count: usize, values: impl Iterator<Item = T>) -> T {
    let mut sorted = [T::default(); Membership::MOST];
    sorted.iter_mut().zip(values).for_each(|(slot, value)| *slot = value);
    sorted.sort_unstable();
    sorted[Membership::MOST - count]
}
