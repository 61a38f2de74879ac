//! The commits whose bodies are in [parcels](crate::decision::parcels).

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use ledgerline_model::GroupId;
use ledgerline_protocol::codec::Malformed;
use ledgerline_protocol::{FeedOffset, work};
use ledgerline_replica::ParcelId;
use serde::{Deserialize, Serialize};

use super::{Feed, Feeds};
use crate::shared::budget::cost;

/// Whoever needs one parcel is about to need those of so many more commits, or so many more parcels.
const COMMITS_AHEAD: usize = 512;
const PARCELS_AHEAD: usize = 32;

/// A commit's place, and where its body is.
pub type Reference = (FeedOffset, ParcelId, Range<u32>);

/// As a checkpoint has them.
#[derive(Serialize, Deserialize)]
pub struct References(Vec<(GroupId, Vec<Reference>)>);

impl Feeds {
    /// No commit refers to an earlier one.
    pub fn oldest_parcel(&self) -> Option<ParcelId> {
        self.by_shard.values().filter_map(|feed| feed.commits.oldest_parcel()).min()
    }

    pub fn references(&self) -> References {
        let feeds = self.iter().filter(|(_, feed)| feed.commits.oldest_parcel().is_some());
        let all = |feed: &Feed| feed.references(0..feed.commits.len()).collect();
        References(feeds.map(|(shard, feed)| (shard, all(feed))).collect())
    }

    pub fn restore_references(&mut self, References(feeds): References) -> Result<(), Malformed> {
        for (shard, references) in feeds {
            for (place, parcel, range) in references {
                let commits = &mut self.by_shard[shard].commits;
                commits.refer(place, parcel, range).ok_or(Malformed::DeserializeBadEncoding)?;
            }
        }
        Ok(())
    }
}

impl Feed {
    /// No commit after that place refers to a parcel before this one. `None` if none does at all.
    pub fn last_with_a_parcel_before(&self, parcel: ParcelId) -> Option<FeedOffset> {
        self.commits.last_with_a_parcel_before(parcel)
    }

    /// Those of the next few commits after that place, and the place of the last that was looked at.
    pub fn references_after(
        &self,
        after: FeedOffset,
        last: FeedOffset,
    ) -> (Vec<Reference>, FeedOffset) {
        let first = self.commits.count_through(after);
        let end = self.commits.count_through(last).min(first + COMMITS_AHEAD);
        (self.references(first..end).collect(), self.commits.place(end).previous())
    }

    pub(super) fn parcels_from(&self, first: usize) -> impl Iterator<Item = ParcelId> {
        let next = self.references(first..self.commits.len().min(first + COMMITS_AHEAD));
        BTreeSet::from_iter(next.map(|it| it.1)).into_iter().take(PARCELS_AHEAD)
    }

    fn references(&self, numbers: Range<usize>) -> impl Iterator<Item = Reference> {
        work::charge(numbers.len() as u64 * cost::VISIT / 4);
        numbers.filter_map(|number| {
            let listed = self.commits.get(number);
            Some((self.commits.place(number), listed.source.parcel()?, listed.range))
        })
    }

    /// Applies a [`Record::Bodies`](crate::decision::outcomes::Record::Bodies).
    pub fn make_whole(
        &mut self,
        through: FeedOffset,
        bodies: &[(FeedOffset, &serde_bytes::Bytes)],
    ) {
        for &(place, body) in bodies {
            self.commits.relocate(place, Bytes::copy_from_slice(body).into(), 0);
            work::charge(cost::VISIT + body.len() as u64 / 4);
        }
        self.commits.forget_parcels_through(through);
    }
}
