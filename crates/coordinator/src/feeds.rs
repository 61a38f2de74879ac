//! The commits that a decision group keeps for each shard, until that shard has logged them.
//!
//! Built from the log, alike on every replica. A commit is dropped only on its shard's word,
//! however long that takes. A shard votes for nothing while its log is far behind, so no feed grows
//! without bound.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_model::{GroupId, Term, Timestamp, Topology, TxnId};
use ledgerline_protocol::{Commit, Fence, Page, Place};
use serde::{Deserialize, Serialize};

/// Indexed by group.
#[derive(Serialize, Deserialize)]
pub struct Feeds(Vec<Feed>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Feed {
    /// The shard's leaders before this term have no say.
    pub fence: Term,
    pub end: Place,
    /// Each with the term and sequence of its attempt.
    commits: VecDeque<((Term, u64), Commit)>,
}

impl Feeds {
    pub fn new(topology: &Topology) -> Self {
        Self(vec![Feed::default(); topology.groups().len()])
    }

    pub fn of(&self, shard: GroupId) -> &Feed {
        &self.0[usize::from(shard.0)]
    }

    pub fn of_mut(&mut self, shard: GroupId) -> &mut Feed {
        &mut self.0[usize::from(shard.0)]
    }

    pub fn commits(&self) -> usize {
        self.0.iter().map(|feed| feed.commits.len()).sum()
    }
}

impl Feed {
    pub fn push(&mut self, attempt: (Term, u64), txn: TxnId, at: Timestamp, body: Bytes) {
        self.end = self.end.next();
        self.commits.push_back((attempt, Commit { place: self.end, txn, at, body }));
    }

    pub fn drop_through(&mut self, logged: Place) {
        while self.commits.pop_front_if(|(_, commit)| commit.place <= logged).is_some() {}
    }

    pub fn commits(&self) -> impl Iterator<Item = &((Term, u64), Commit)> {
        self.commits.iter()
    }

    /// The place of the oldest commit that is kept.
    pub fn start(&self) -> Option<Place> {
        self.commits.front().map(|(_, commit)| commit.place)
    }

    /// `None` unless this is the fence in force. An earlier leader must learn nothing more: the
    /// feeds could show it some of its successor's commits, and not others.
    pub fn page(&self, fence: Fence, most_bytes: usize) -> Option<Page> {
        let Fence { group, leader, after, .. } = fence;
        if leader.term != self.fence {
            return None;
        }
        let first = self.commits.partition_point(|(_, commit)| commit.place <= after);
        let mut room = most_bytes;
        let commits = self.commits.range(first..).map_while(|(_, commit)| {
            let fits = room > 0;
            room = room.saturating_sub(commit.body.len());
            fits.then(|| commit.clone())
        });
        Some(Page { group, term: leader.term, after, commits: commits.collect(), end: self.end })
    }
}
