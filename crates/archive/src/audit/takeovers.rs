//! Finds where a shard went on from a loss, or may have, by the decision logs alone.
//!
//! A new leader's fence says how much of the feed its log has. If that is less than the shard had logged, the leader
//! halts, and only an operator's vouch lets it serve. So its first commit is the first of another history.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_coordinator::history::SavedFeed;
use ledgerline_model::{ByGroup, GroupId, Term, Timestamp};
use ledgerline_protocol::FeedOffset;

#[derive(Default)]
pub struct Takeovers {
    /// By decision group, and then by shard.
    feeds: ByGroup<ByGroup<Feed>>,
    /// Of each shard's leaders. One group's log may show that a leader lacked commits, and another's that it served.
    /// Each has a segment by whose end its leader had been elected.
    first_commits: BTreeMap<(GroupId, Term), (Timestamp, u64)>,
    lacking: BTreeSet<(GroupId, Term)>,
    doubts: BTreeSet<Doubt>,
    /// The one that is being read.
    pub segment: u64,
}

/// The first commit since a leader lacked some, if it is a successor's that lacked none. The log does not show
/// whether the first had been vouched for, or the right disks were put back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt {
    pub shard: GroupId,
    pub at: Timestamp,
    /// It has the successor's fence.
    pub segment: u64,
}

#[derive(Clone, Default)]
struct Feed {
    fence: Term,
    fenced_in: u64,
    logged: FeedOffset,
    /// A leader's own fence may be logged long after a roll call's, and is then out of date.
    logged_at_fence: FeedOffset,
    has_served: bool,
}

impl Takeovers {
    pub fn begin_with(&mut self, group: GroupId, saved: &SavedFeed) {
        let (fence, logged) = (saved.fence, saved.dropped());
        self.feeds[group][saved.shard] = Feed { fence, logged, ..Feed::default() };
    }

    pub fn note_logged(&mut self, group: GroupId, shard: GroupId, place: FeedOffset) {
        let feed = &mut self.feeds[group][shard];
        feed.logged = feed.logged.max(place);
    }

    pub fn note_fence(
        &mut self,
        group: GroupId,
        shard: GroupId,
        term: Term,
        has: Option<FeedOffset>,
    ) {
        let feed = &mut self.feeds[group][shard];
        if term != feed.fence {
            *feed = Feed { fence: term, logged_at_fence: feed.logged, has_served: false, ..*feed };
        }
        feed.fenced_in = self.segment;
        if has.is_some_and(|it| it < feed.logged_at_fence) {
            self.lacking.insert((shard, term));
        }
    }

    pub fn note_commit(&mut self, group: GroupId, shard: GroupId, at: Timestamp) {
        let feed = &mut self.feeds[group][shard];
        if !std::mem::replace(&mut feed.has_served, true) {
            let first =
                self.first_commits.entry((shard, feed.fence)).or_insert((at, feed.fenced_in));
            *first = (at, feed.fenced_in).min(*first);
        }
    }

    /// The first commit that followed a loss, and the shard.
    pub fn first_after_a_loss(&self) -> Option<(Timestamp, GroupId)> {
        self.lacking.iter().filter_map(|it| Some((self.first_commits.get(it)?.0, it.0))).min()
    }

    /// Gives each doubt once.
    pub fn next_doubt(&mut self) -> Option<Doubt> {
        self.lacking.iter().find_map(|&(shard, term)| {
            let (&leader, &(at, segment)) =
                self.first_commits.range((shard, term)..=(shard, Term::RETIRED)).next()?;
            let doubt = Doubt { shard, at, segment };
            (!self.lacking.contains(&leader) && self.doubts.insert(doubt)).then_some(doubt)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leader_that_both_lacked_commits_and_served_has_gone_on_from_a_loss() {
        let (mut it, [one, other, shard]) = (Takeovers::default(), [1, 2, 3].map(GroupId));
        it.note_fence(one, shard, Term(1), None);
        it.note_commit(one, shard, Timestamp(10));
        it.note_logged(one, shard, FeedOffset(1));
        it.note_fence(one, shard, Term(1), Some(FeedOffset(0)));
        // It halts, and the right disks are put back.
        it.note_fence(one, shard, Term(2), Some(FeedOffset(0)));
        it.note_fence(one, shard, Term(3), Some(FeedOffset(1)));
        it.note_commit(one, shard, Timestamp(20));
        it.note_fence(other, shard, Term(4), Some(FeedOffset(0)));
        it.note_commit(other, shard, Timestamp(30));
        assert_eq!(it.first_after_a_loss(), None);
        it.note_fence(one, shard, Term(4), Some(FeedOffset(0)));
        assert_eq!(it.first_after_a_loss(), Some((Timestamp(30), shard)));
    }
}
