//! The commits that a decision group keeps for each shard, until that shard has logged them.
//!
//! Built from the log, alike on every replica. A commit is dropped only on its shard's word,
//! however long that takes. So the leader commits only what there is [`FeedBudget`] for.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology, TxnId};
use ledgerline_protocol::{
    Branch, Commit, Extent, FeedOffset, Fence, Nonce, PageSize, ToShard, WritesHash, work,
};
use serde::{Deserialize, Serialize};

use crate::shared::budget::cost;

/// At least what a commit takes besides its body.
const COMMIT_BYTES: usize = 96;
/// A new leader that hears nothing can have sixty of these a second sent over one link: 1 Mbit/s.
const SMALL_PAGE_BYTES: usize = 2 << 10;
/// A feed's index may be this many commits behind, so that catching up is a small part of a turn.
const UNINDEXED: usize = 1_024;

#[derive(Serialize, Deserialize)]
pub struct Feeds(ByGroup<Feed>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Feed {
    /// The shard's leaders before this term have no say.
    pub fence: Term,
    /// Of the takeover that set the fence. `None` if a roll call did, and that takeover may yet come.
    pub fenced_by: Option<Nonce>,
    pub end: FeedOffset,
    commits: VecDeque<Kept>,
    bytes: usize,
    #[serde(skip)]
    index: RefCell<Index>,
}

/// Where a feed's oldest commits are, by their attempts' terms and sequence numbers. Under a backlog,
/// attempts commit far out of that order. Most commits are dropped before anybody asks about one, and
/// are never indexed.
#[derive(Clone, Default)]
struct Index {
    places: BTreeMap<(Term, u64), FeedOffset>,
    /// How many of the feed's commits it covers.
    covered: usize,
}

impl Index {
    fn cover_all_but(&mut self, newest: usize, commits: &VecDeque<Kept>) {
        while self.covered + newest < commits.len() {
            let kept = &commits[self.covered];
            self.places.insert((kept.term, kept.sequence), kept.commit.place);
            self.covered += 1;
            work::charge(cost::VISIT);
        }
    }

    fn drop_oldest(&mut self, kept: &Kept) {
        if self.covered > 0 {
            self.places.remove(&(kept.term, kept.sequence));
            self.covered -= 1;
        }
    }
}

/// A commit, and the attempt that became it, by which a shard would ask about it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    pub term: Term,
    pub sequence: u64,
    pub commit: Commit,
}

/// The leader's account of the feeds' size, with the commits that are on their way to them.
///
/// Half of the room is for whoever comes first, and the other half is divided among the shards. So
/// a shard that is away cannot leave the others with none.
pub struct FeedBudget {
    half: usize,
    share: usize,
    taken: ByGroup<usize>,
    total: usize,
}

impl FeedBudget {
    pub fn new(feeds: &Feeds, most_bytes: usize, shards: usize) -> Self {
        let taken = ByGroup::from_iter(feeds.0.iter().map(|(shard, feed)| (shard, feed.bytes)));
        let (half, total) = (most_bytes / 2, taken.values().sum());
        Self { half, share: half / shards.max(1), taken, total }
    }

    pub fn share_among(&mut self, shards: usize) {
        self.share = self.half / shards.max(1);
    }

    /// Takes room for all of them, or returns false.
    pub fn take(&mut self, branches: &[Branch]) -> bool {
        let needs = branches.iter().map(|it| (it.shard, size(&it.body)));
        let total = self.total + needs.clone().map(|(_, bytes)| bytes).sum::<usize>();
        let fits = total <= self.half
            || needs.clone().all(|(shard, bytes)| self.taken[shard] + bytes <= self.share);
        if fits {
            needs.for_each(|(shard, bytes)| self.taken[shard] += bytes);
            self.total = total;
        }
        fits
    }

    /// The share that is taken of the half that is for whoever comes first.
    pub fn fullness(&self) -> f64 {
        self.total as f64 / self.half as f64
    }

    pub fn give_back(&mut self, shard: GroupId, bytes: usize) {
        self.taken[shard] -= bytes;
        self.total -= bytes;
    }
}

pub fn size(body: &[u8]) -> usize {
    COMMIT_BYTES + body.len()
}

impl Feeds {
    pub fn new(topology: &Topology) -> Self {
        Self(topology.by_first_groups())
    }

    pub fn of(&self, shard: GroupId) -> &Feed {
        &self.0[shard]
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &Feed)> + Clone {
        self.0.iter()
    }

    pub fn of_mut(&mut self, shard: GroupId) -> &mut Feed {
        &mut self.0[shard]
    }

    /// Retires the parents, and has the heirs' feeds go on from theirs.
    pub fn succeed(&mut self, parents: &[GroupId], heirs: &[GroupId]) {
        let start = FeedOffset::after(parents.iter().map(|&parent| self.0[parent].end));
        parents.iter().for_each(|&parent| self.0[parent].fence = Term::RETIRED);
        heirs.iter().for_each(|&heir| self.0[heir].end = self.0[heir].end.max(start));
    }

    pub fn end_of(&self, shard: GroupId, topology: &Topology) -> FeedOffset {
        FeedOffset::end_of(shard, topology.lineage(), &|it| self.0[it].end)
    }

    /// Where each feed ends now, without its commits.
    pub fn outline(&self) -> Self {
        let outline = |&Feed { fence, fenced_by, end, .. }: &Feed| Feed {
            fence,
            fenced_by,
            end,
            ..Feed::default()
        };
        Self(Vec::from_iter(self.0.values().map(outline)).into())
    }

    /// Whether the shards have logged every commit that an earlier outline left out.
    pub fn have_passed(&self, outline: &Self) -> bool {
        let mut pairs = self.0.values().zip(outline.0.values());
        pairs.all(|(feed, then)| feed.start().is_none_or(|start| start > then.end))
    }

    /// Gives an earlier outline those of its commits that are still kept. The others are in their
    /// shards' logs, and are not missed.
    pub fn fill(&self, outline: &mut Self) {
        for (feed, then) in self.0.values().zip(outline.0.values_mut()) {
            let owed = feed.commits().take_while(|kept| kept.commit.place <= then.end);
            then.commits = owed.cloned().collect();
            then.bytes = then.commits().map(|kept| size(&kept.commit.body)).sum();
        }
    }

    /// After they have been decoded.
    pub fn rebuild_indexes(&mut self) {
        for feed in self.0.values_mut() {
            feed.index.get_mut().cover_all_but(UNINDEXED, &feed.commits);
        }
    }

    pub fn commits(&self) -> usize {
        self.0.values().map(|feed| feed.commits.len()).sum()
    }
}

impl Feed {
    /// Whether a takeover of this term needs no record of its own.
    pub fn can_answer(&self, term: Term) -> bool {
        term < self.fence || term == self.fence && self.fenced_by.is_some()
    }

    pub fn push(
        &mut self,
        term: Term,
        sequence: u64,
        txn: TxnId,
        at: Timestamp,
        body: Bytes,
        writes: WritesHash,
    ) {
        self.end = self.end.next();
        self.bytes += size(&body);
        let commit = Commit { place: self.end, txn, at, body, writes };
        self.commits.push_back(Kept { term, sequence, commit });
        self.index.get_mut().cover_all_but(UNINDEXED, &self.commits);
        work::charge(cost::VISIT);
    }

    /// Returns how much room that makes.
    pub fn drop_through(&mut self, logged: FeedOffset) -> usize {
        let before = self.bytes;
        while let Some(kept) = self.commits.pop_front_if(|kept| kept.commit.place <= logged) {
            self.bytes -= size(&kept.commit.body);
            self.index.get_mut().drop_oldest(&kept);
            work::charge(cost::VISIT);
        }
        before - self.bytes
    }

    pub fn commits(&self) -> impl Iterator<Item = &Kept> {
        self.commits.iter()
    }

    /// The commit that the attempt became, if that is kept.
    pub fn find(&self, term: Term, sequence: u64) -> Option<&Commit> {
        work::charge(cost::VISIT);
        let mut index = self.index.borrow_mut();
        index.cover_all_but(0, &self.commits);
        let place = index.places.get(&(term, sequence))?;
        Some(&self.commits[place.0.checked_sub(self.start()?.0)? as usize].commit)
    }

    /// The place of the oldest commit that is kept.
    pub fn start(&self) -> Option<FeedOffset> {
        self.commits.front().map(|kept| kept.commit.place)
    }

    pub fn extent(&self, fence: Fence, has_known_a_leader: bool) -> Extent {
        Extent {
            group: fence.group,
            nonce: fence.nonce,
            fence: self.fence,
            is_askers: self.fenced_by == Some(fence.nonce),
            dropped: self.start().map_or(self.end, FeedOffset::previous),
            end: self.end,
            has_known_a_leader,
            reopened: Timestamp::default(),
        }
    }

    /// With the commits after the fence's place, or as many as fit.
    pub fn answer(&self, fence: Fence, as_of: Term, most_bytes: usize) -> ToShard {
        if fence.leader.term == self.fence && self.fenced_by != Some(fence.nonce) {
            // A shard on old disks has the term a second time. The first leader of it may have voted
            // for commits that this replica has yet to apply, so this one must log a fence of its own.
            return ToShard::Superseded(Term(self.fence.0.saturating_add(1)));
        }
        let first = self.commits.partition_point(|kept| kept.commit.place <= fence.after);
        let is_small = fence.size == PageSize::Small;
        let mut room = if is_small { most_bytes.min(SMALL_PAGE_BYTES) } else { most_bytes };
        let commits = self.commits.range(first..).map_while(|Kept { commit, .. }| {
            if room == 0 || is_small && room < size(&commit.body) {
                return None;
            }
            work::charge(cost::VISIT + commit.body.len() as u64 / 4);
            room = room.saturating_sub(size(&commit.body));
            Some(commit.clone())
        });
        let commits = Vec::from_iter(commits);
        let next = self.commits.get(first + commits.len());
        let next_bytes = next.map_or(0, |it| size(&it.commit.body).max(most_bytes.min(self.bytes)));
        fence.answer(self.fence, as_of, commits, next_bytes, self.end)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::codec;

    use super::*;

    const ID: [u8; 16] = [1, 0, 0, 0, 0, 0, 0x70, 0, 0x80, 0, 0, 0, 0, 0, 0, 0];

    #[test]
    fn a_commit_is_found_by_its_attempt_in_whatever_order_they_committed_until_it_is_dropped() {
        let attempts = [(1, 5), (1, 7), (1, 6), (1, 2), (1, 9), (2, 3), (2, 1)];
        let mut feeds = Feeds(ByGroup::default());
        for (term, sequence) in attempts {
            let (txn, at) = (TxnId::from_bytes(&ID).unwrap(), Timestamp(1));
            feeds.0[GroupId(0)].push(
                Term(term),
                sequence,
                txn,
                at,
                Bytes::new(),
                WritesHash([0; 8]),
            );
        }
        let mut restored: Feeds = codec::decode(&codec::encode(&feeds)).unwrap();
        restored.rebuild_indexes();
        for feed in feeds.0.values_mut().chain(restored.0.values_mut()) {
            for logged in 0..=attempts.len() as u64 {
                feed.drop_through(FeedOffset(logged));
                for (place, (term, sequence)) in (1..).zip(attempts) {
                    let found = feed.find(Term(term), sequence).map(|it| it.place.0);
                    assert_eq!(found, (place > logged).then_some(place));
                }
                assert!(feed.find(Term(1), 3).is_none());
            }
            assert!(feed.index.borrow().places.is_empty());
        }
    }

    #[test]
    fn a_question_to_a_long_feed_finds_old_and_new_commits_with_bounded_work() {
        let mut feed = Feed::default();
        for sequence in 1..=30_000 {
            let (txn, at) = (TxnId::from_bytes(&ID).unwrap(), Timestamp(1));
            feed.push(Term(1), sequence, txn, at, Bytes::new(), WritesHash([0; 8]));
            if sequence % 10_000 == 0 {
                feed.drop_through(FeedOffset(sequence / 2));
                let before = work::spent();
                let asked = [sequence / 2, sequence / 2 + 1, sequence];
                let found = asked.map(|it| feed.find(Term(1), it).map(|it| it.place.0));
                assert_eq!(found, [None, Some(asked[1]), Some(sequence)]);
                assert!(work::spent() - before <= (UNINDEXED as u64 + 3) * cost::VISIT);
            }
        }
    }

    /// After a pause, tens of thousands of attempts are under way, and their votes come in any order.
    #[test]
    fn a_backlog_costs_no_more_to_keep_for_committing_out_of_order() {
        let work_of = |sequence: fn(u64) -> u64| {
            let (mut feed, before) = (Feed::default(), work::spent());
            for sequence in (0..20_000).map(sequence) {
                let (txn, at) = (TxnId::from_bytes(&ID).unwrap(), Timestamp(1));
                feed.push(Term(1), sequence, txn, at, Bytes::new(), WritesHash([0; 8]));
            }
            work::spent() - before
        };
        let (in_order, scattered) = (work_of(|it| it), work_of(|it| it * 7_919 % 20_000));
        assert!(scattered <= 2 * in_order, "{scattered} against {in_order}");
    }
}
