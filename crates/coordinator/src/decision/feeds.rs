//! The commits that a decision group keeps for each shard, until that shard has logged them.
//!
//! Built from the log, alike on every replica. A commit is dropped only on its shard's word,
//! however long that takes. So the leader commits only what there is room for.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology, TxnId};
use ledgerline_protocol::work::{Allowance, Work};
use ledgerline_protocol::{
    Commit, Extent, FeedOffset, Fence, KnownLeader, Nonce, PageSize, ToShard, WritesHash, probe,
    work,
};
use ledgerline_replica::Annex;
use serde::{Deserialize, Serialize};

use crate::decision::bodies::Located;
use crate::shared::budget::cost;

/// At least what a commit takes besides its body.
const COMMIT_BYTES: usize = 96;
/// A new leader that hears nothing can have sixty of these a second sent over one link: 1 Mbit/s.
const SMALL_PAGE_BYTES: usize = 2 << 10;
/// To find one shard's bodies, a follower unpacks every shard's. So a page ends after this much work, full or not.
const PAGE_WORK: Work = 4 * work::MILLISECOND;
/// A feed keeps whole entries, with other shards' bodies, for only so much of the log. From older ones it copies its own.
const WHOLE_BYTES: usize = 32 << 20;
/// A feed's index may be this many commits behind, so that catching up is a small part of a turn.
const UNINDEXED: usize = 1_024;

#[derive(Serialize, Deserialize)]
pub struct Feeds(ByGroup<Feed>);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "SavedFeed", into = "SavedFeed")]
pub struct Feed {
    /// The shard's leaders before this term have no say.
    pub fence: Term,
    /// Of the takeover that set the fence. `None` if a roll call did, and that takeover may yet come.
    pub fenced_by: Option<Nonce>,
    pub end: FeedOffset,
    commits: VecDeque<Listed>,
    /// The parts of the log's entries in which their bodies lie, each with the place of the first that does.
    entries: VecDeque<(FeedOffset, Annex)>,
    /// The sizes of the last of those, which have not been [trimmed](Self::trim), and their sum.
    whole: VecDeque<usize>,
    whole_bytes: usize,
    bytes: usize,
    index: RefCell<Index>,
}

/// A feed as a checkpoint has it.
#[derive(Serialize, Deserialize)]
struct SavedFeed {
    fence: Term,
    fenced_by: Option<Nonce>,
    end: FeedOffset,
    commits: Vec<Kept>,
    bytes: usize,
}

impl From<Feed> for SavedFeed {
    fn from(feed: Feed) -> Self {
        let Feed { fence, fenced_by, end, bytes, .. } = feed;
        Self { fence, fenced_by, end, commits: feed.commits().collect(), bytes }
    }
}

impl From<SavedFeed> for Feed {
    fn from(SavedFeed { fence, fenced_by, end, commits, .. }: SavedFeed) -> Self {
        let mut feed = Self { fence, fenced_by, end, ..Self::default() };
        commits.into_iter().for_each(|kept| feed.restore(kept));
        feed
    }
}

/// A [`Kept`] that owns nothing. Every replica lists every branch, and nearly all are dropped unread.
#[derive(Clone)]
pub struct Listed {
    term: Term,
    sequence: u64,
    pub place: FeedOffset,
    txn: TxnId,
    pub at: Timestamp,
    /// A [tally](ledgerline_protocol::tally) of this count covers it. A checkpoint does not say, so its own count stands in.
    count: u64,
    writes: WritesHash,
    /// Within its entry.
    body: Range<u32>,
}

impl Listed {
    fn size(&self) -> usize {
        COMMIT_BYTES + self.body.len()
    }
}

/// Where a feed's oldest commits are, by their attempts' terms and sequence numbers. Under a backlog,
/// attempts commit far out of that order. Most commits are dropped before anybody asks about one, and
/// are never indexed.
#[derive(Clone, Default)]
struct Index {
    /// Each *run* covers the commits that follow the last run's, and is sorted.
    places: VecDeque<Vec<((Term, u64), FeedOffset)>>,
    /// How many of the feed's commits it covers, and how many of the first run's have been dropped.
    covered: usize,
    dropped: usize,
}

impl Index {
    fn cover(&mut self, commits: &VecDeque<Listed>) {
        while self.covered < commits.len() {
            let mut run = self.places.pop_back_if(|it| it.len() < UNINDEXED).unwrap_or_default();
            let next = commits.range(self.covered..).take(UNINDEXED - run.len());
            self.covered += next.len();
            run.extend(next.map(|it| ((it.term, it.sequence), it.place)));
            run.sort();
            work::charge(run.len() as u64 * cost::VISIT / 4);
            self.places.push_back(run);
        }
    }

    fn find(&self, attempt: (Term, u64)) -> Option<FeedOffset> {
        work::charge(self.places.len() as u64);
        let mut runs =
            self.places.iter().filter(|it| (it[0].0..=it[it.len() - 1].0).contains(&attempt));
        runs.find_map(|run| Some(run[run.binary_search_by_key(&attempt, |it| it.0).ok()?].1))
    }

    fn drop_oldest(&mut self) {
        if self.covered > 0 {
            (self.covered, self.dropped) = (self.covered - 1, self.dropped + 1);
            if self.places.pop_front_if(|run| run.len() == self.dropped).is_some() {
                self.dropped = 0;
            }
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
    pub fn succeed(&mut self, parents: &[GroupId], heirs: &[GroupId], wraps: bool) {
        let start = FeedOffset::after(parents.iter().map(|&parent| self.0[parent].end), wraps);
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
            let end = then.end;
            let owed = feed.commits.iter().take_while(|listed| listed.place <= end);
            owed.for_each(|listed| then.restore(feed.kept(listed)));
        }
    }

    /// Unpacks the bodies that [`Self::fill`] needs, for as long as it may. Returns whether it has them all.
    pub fn unpack_for(&self, outline: &Self, allowance: Allowance) -> bool {
        let owed = self.0.values().zip(outline.0.values()).flat_map(|(feed, then)| {
            feed.entries.iter().take_while(|it| it.0 <= then.end).map(|it| &it.1)
        });
        let mut packed = owed.filter(|it| it.is_packed());
        while !allowance.is_spent() {
            let Some(next) = packed.next() else { return true };
            next.bytes();
        }
        false
    }

    /// After they have been decoded.
    pub fn rebuild_indexes(&mut self) {
        for feed in self.0.values_mut() {
            feed.index.get_mut().cover(&feed.commits);
        }
    }

    /// Likewise, with the checkpoint's count of outcomes.
    pub fn count_all_as(&mut self, count: u64) {
        self.0.values_mut().flat_map(|feed| &mut feed.commits).for_each(|it| it.count = count);
    }

    /// The count of a tally that covers the commit with this timestamp. `None` if its shards have logged it.
    ///
    /// Only format 11 logged commits out of order. Those may be missed, but no tally counts them.
    pub fn count_of(&self, at: Timestamp) -> Option<u64> {
        self.0.values().find_map(|feed| {
            Some(feed.commits[feed.commits.binary_search_by_key(&at, |it| it.at).ok()?].count)
        })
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

    pub fn append(
        &mut self,
        (term, sequence): (Term, u64),
        txn: TxnId,
        (at, count): (Timestamp, u64),
        &Located { writes, source, ref range, .. }: &Located,
    ) {
        self.end = self.end.next();
        let body = range.clone();
        self.list(Listed { term, sequence, place: self.end, txn, at, count, writes, body }, source);
        let index = self.index.get_mut();
        if self.commits.len() >= index.covered + UNINDEXED {
            index.cover(&self.commits);
        }
        work::charge(cost::VISIT);
    }

    fn restore(&mut self, Kept { term, sequence, commit }: Kept) {
        let Commit { place, txn, at, body: entry, writes } = commit;
        let body = 0..entry.len() as u32;
        self.list(
            Listed { term, sequence, place, txn, at, count: u64::MAX, writes, body },
            &entry.into(),
        );
    }

    #[inline]
    fn list(&mut self, commit: Listed, entry: &Annex) {
        if self.entries.back().is_none_or(|(_, last)| !last.is(entry)) {
            let size = entry.size();
            self.entries.push_back((commit.place, entry.clone()));
            self.whole.push_back(size);
            self.whole_bytes += size;
            while self.whole_bytes > WHOLE_BYTES && self.whole.len() > 1 {
                self.trim(self.entries.len() - self.whole.len());
                self.whole_bytes -= self.whole.pop_front().expect("there are two");
            }
        }
        self.bytes += commit.size();
        self.commits.push_back(commit);
    }

    /// Keeps only this feed's bodies of an entry that is not the last, unless they are most of it.
    fn trim(&mut self, number: usize) {
        let index_of = |at: usize| self.commits.partition_point(|it| it.place < self.entries[at].0);
        let own = index_of(number)..index_of(number + 1);
        let size = self.commits.range(own.clone()).map(|it| it.body.len()).sum();
        let entry = &mut self.entries[number].1;
        if 2 * size < entry.size() {
            let (all, mut bodies) = (entry.bytes(), Vec::with_capacity(size));
            for Listed { body, .. } in self.commits.range_mut(own) {
                let start = bodies.len() as u32;
                bodies.extend_from_slice(&all[body.start as usize..body.end as usize]);
                *body = start..bodies.len() as u32;
                work::charge(cost::VISIT + body.len() as u64 / 4);
            }
            *entry = Bytes::from(bodies).into();
        }
    }

    fn commit_of(&self, &Listed { place, txn, at, writes, ref body, .. }: &Listed) -> Commit {
        let (_, entry) = &self.entries[self.entries.partition_point(|it| it.0 <= place) - 1];
        let body = entry.bytes().slice(body.start as usize..body.end as usize);
        Commit { place, txn, at, body, writes }
    }

    fn kept(&self, listed: &Listed) -> Kept {
        Kept { term: listed.term, sequence: listed.sequence, commit: self.commit_of(listed) }
    }

    /// Returns how much room that makes.
    pub fn drop_through(&mut self, logged: FeedOffset) -> usize {
        let before = self.bytes;
        while let Some(kept) = self.commits.pop_front_if(|kept| kept.place <= logged) {
            self.bytes -= kept.size();
            self.index.get_mut().drop_oldest();
            work::charge(cost::VISIT);
        }
        let unused = |start| self.entries.partition_point(|it| it.0 <= start) - 1;
        self.entries.drain(..self.start().map_or(self.entries.len(), unused));
        let gone = self.whole.len().saturating_sub(self.entries.len());
        self.whole_bytes -= self.whole.drain(..gone).sum::<usize>();
        before - self.bytes
    }

    pub fn commits(&self) -> impl Iterator<Item = Kept> {
        self.commits.iter().map(|it| self.kept(it))
    }

    /// The commit that the attempt became, if that is kept.
    pub fn find(&self, term: Term, sequence: u64) -> Option<&Listed> {
        work::charge(cost::VISIT);
        let mut index = self.index.borrow_mut();
        index.cover(&self.commits);
        let place = index.find((term, sequence))?;
        Some(&self.commits[place.0.checked_sub(self.start()?.0)? as usize])
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The place of the oldest commit that is kept.
    pub fn start(&self) -> Option<FeedOffset> {
        self.commits.front().map(|kept| kept.place)
    }

    pub fn extent(&self, fence: Fence, has_known_a_leader: KnownLeader) -> Extent {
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
        let first = self.commits.partition_point(|kept| kept.place <= fence.after);
        let is_small = fence.size == PageSize::Small;
        let mut room = if is_small { most_bytes.min(SMALL_PAGE_BYTES) } else { most_bytes };
        let allowance = Allowance::of(PAGE_WORK);
        let commits = self.commits.range(first..).map_while(|commit| {
            if room == 0 || is_small && room < commit.size() {
                return None;
            } else if allowance.is_spent() {
                probe!("a page ends because its bodies took long to unpack");
                return None;
            }
            work::charge(cost::VISIT + commit.body.len() as u64 / 4);
            room = room.saturating_sub(commit.size());
            Some(self.commit_of(commit))
        });
        let commits = Vec::from_iter(commits);
        let next = self.commits.get(first + commits.len());
        let next_bytes = next.map_or(0, |it| it.size().max(most_bytes.min(self.bytes)));
        fence.answer(self.fence, as_of, commits, next_bytes, self.end)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::codec;

    use super::*;

    const ID: [u8; 16] = [1, 0, 0, 0, 0, 0, 0x70, 0, 0x80, 0, 0, 0, 0, 0, 0, 0];

    impl Feed {
        fn push(
            &mut self,
            term: Term,
            sequence: u64,
            txn: TxnId,
            at: Timestamp,
            body: Bytes,
            writes: WritesHash,
        ) {
            let (range, source) = (0..body.len() as u32, &body.into());
            self.append(
                (term, sequence),
                txn,
                (at, 0),
                &Located { shard: GroupId(0), writes, source, range },
            );
        }
    }

    #[test]
    fn each_body_is_found_in_its_own_entry_and_an_entry_goes_with_its_last_commit() {
        let (mut feed, txn) = (Feed::default(), TxnId::from_bytes(&ID).unwrap());
        for entry in ["ann,bob", "eve", "joe,,sue"].map(Bytes::from) {
            let (source, mut start) = (&Annex::from(entry.clone()), 0);
            for body in entry.split(|&byte| byte == b',') {
                let (writes, range) = (WritesHash([0; 8]), start..start + body.len() as u32);
                start = range.end + 1;
                let branch = Located { shard: GroupId(0), writes, source, range };
                feed.append((Term(1), feed.end.0 as u64), txn, (Timestamp(1), 0), &branch);
            }
        }
        for (logged, entries) in [3, 3, 2, 1, 1, 1, 0].into_iter().enumerate() {
            feed.drop_through(FeedOffset(logged as u128));
            assert_eq!(feed.entries.len(), entries);
            let restored: Feed = codec::decode(&codec::encode(&feed)).unwrap();
            for copy in [&feed, &restored] {
                let bodies = Vec::from_iter(copy.commits().map(|it| it.commit.body));
                assert_eq!(bodies, ["ann", "bob", "eve", "joe", "", "sue"][logged..]);
                assert_eq!(
                    (copy.end, copy.bytes),
                    (FeedOffset(6), bodies.iter().map(|it| size(it)).sum())
                );
            }
        }
    }

    #[test]
    fn a_feed_that_nobody_drains_keeps_few_of_other_shards_bodies() {
        let (mut feed, txn) = (Feed::default(), TxnId::from_bytes(&ID).unwrap());
        for round in 0..2 {
            for fill in 0..100 {
                let source = &Annex::from(Bytes::from([vec![fill; 1 << 20], vec![7]].concat()));
                for range in [5..8, 1 << 20..(1 << 20) + 1] {
                    let writes = WritesHash([0; 8]);
                    let branch = Located { shard: GroupId(0), writes, source, range };
                    feed.append((Term(1), feed.end.0 as u64), txn, (Timestamp(1), 0), &branch);
                }
                // Half of an entry's commits go before it is trimmed.
                feed.drop_through(FeedOffset(200 * round + 1));
                let held: usize = feed.entries.iter().map(|it| it.1.size()).sum();
                assert!(held <= WHOLE_BYTES + feed.bytes, "{held}");
            }
            let sent = (0..100).flat_map(|fill| [vec![fill; 3], vec![7]]).skip(1);
            assert!(feed.commits().map(|it| it.commit.body).eq(sent));
            feed.drop_through(feed.end);
            assert_eq!((feed.entries.len(), feed.whole_bytes), (0, 0));
        }
    }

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
            for logged in 0..=attempts.len() as u128 {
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
                feed.drop_through(FeedOffset(u128::from(sequence / 2)));
                let before = work::spent();
                let asked = [sequence / 2, sequence / 2 + 1, sequence];
                let found = asked.map(|it| feed.find(Term(1), it).map(|it| it.place.0 as u64));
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
