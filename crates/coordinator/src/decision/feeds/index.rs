//! Finds a feed's commit by the attempt that became it, which is how a shard asks.

use std::collections::VecDeque;

use ledgerline_model::Term;
use ledgerline_protocol::{FeedOffset, work};

use super::owed::Owed;
use crate::shared::budget::cost;

/// It may be this many commits behind its feed, so that catching up is a small part of a turn.
pub const UNINDEXED: usize = 1_024;

/// Where a feed's oldest commits are, by their attempts' terms and sequence numbers. Under a backlog,
/// attempts commit far out of that order. Most commits are dropped before anybody asks about one, and
/// are never indexed.
#[derive(Clone, Default)]
pub struct Index {
    /// Each *run* covers the commits that follow the last run's, and is sorted.
    pub places: VecDeque<Vec<((Term, u64), FeedOffset)>>,
    /// How many of the feed's commits it covers, and how many of the first run's have been dropped.
    pub covered: usize,
    dropped: usize,
}

impl Index {
    pub fn cover(&mut self, commits: &Owed) {
        while self.covered < commits.len() {
            let mut run = self.places.pop_back_if(|it| it.len() < UNINDEXED).unwrap_or_default();
            let next = (self.covered..commits.len()).take(UNINDEXED - run.len());
            self.covered += next.len();
            run.extend(next.map(|it| (commits.head(it).attempt, commits.place(it))));
            run.sort();
            work::charge(run.len() as u64 * cost::VISIT / 4);
            self.places.push_back(run);
        }
    }

    pub fn find(&self, attempt: (Term, u64)) -> Option<FeedOffset> {
        work::charge(self.places.len() as u64);
        let mut runs =
            self.places.iter().filter(|it| (it[0].0..=it[it.len() - 1].0).contains(&attempt));
        runs.find_map(|run| Some(run[run.binary_search_by_key(&attempt, |it| it.0).ok()?].1))
    }

    pub fn drop_oldest(&mut self, count: usize) {
        let count = count.min(self.covered);
        (self.covered, self.dropped) = (self.covered - count, self.dropped + count);
        while let Some(run) = self.places.pop_front_if(|run| run.len() <= self.dropped) {
            self.dropped -= run.len();
        }
    }
}
