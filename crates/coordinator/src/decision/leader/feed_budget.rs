//! Bounds the feeds. A commit stays in them for as long as its shard takes to log it, so it must first have room.

use ledgerline_model::{ByGroup, GroupId};
use ledgerline_protocol::Branch;

use crate::decision::feeds::{Feeds, size};

/// The leader's account of the feeds' size, with the commits that are on their way to them.
///
/// Half of the room is divided among the shards, and the other half is for whoever first needs more than that. So
/// a shard that is away cannot leave the others with none.
pub struct FeedBudget {
    half: usize,
    share: usize,
    taken: ByGroup<usize>,
    /// What all the shards have taken beyond their shares.
    excess: usize,
}

impl FeedBudget {
    pub fn new(feeds: &Feeds, most_bytes: usize, shards: usize) -> Self {
        let taken = ByGroup::from_iter(feeds.iter().map(|(shard, feed)| (shard, feed.bytes())));
        let mut budget = Self { half: most_bytes / 2, share: 0, taken, excess: 0 };
        budget.share_among(shards);
        budget
    }

    pub fn share_among(&mut self, shards: usize) {
        self.share = self.half / shards.max(1);
        self.excess = self.taken.values().map(|it| it.saturating_sub(self.share)).sum();
    }

    /// Takes room for all of them, or returns false.
    pub fn take(&mut self, branches: &[Branch]) -> bool {
        let needs = branches.iter().map(|it| (it.shard, size(&it.body)));
        let more: usize = needs.clone().map(|(shard, bytes)| self.beyond_share(shard, bytes)).sum();
        let excess = self.excess + more;
        let fits = more == 0 || excess <= self.half;
        if fits {
            needs.for_each(|(shard, bytes)| self.taken[shard] += bytes);
            self.excess = excess;
        }
        fits
    }

    /// How much is taken of the half that is for whoever needs it. At one, commits are refused.
    pub fn fullness(&self) -> f64 {
        self.excess as f64 / self.half as f64
    }

    pub fn give_back(&mut self, shard: GroupId, bytes: usize) {
        self.taken[shard] -= bytes;
        self.excess -= self.beyond_share(shard, bytes);
    }

    /// How many of so many more bytes the shard's share has no room for.
    fn beyond_share(&self, shard: GroupId, bytes: usize) -> usize {
        bytes.saturating_sub(self.share.saturating_sub(self.taken[shard]))
    }
}
