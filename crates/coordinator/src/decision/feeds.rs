//! The commits that a decision group keeps for each shard, until that shard has logged them.
//!
//! Built from the log, alike on every replica. A commit is dropped only on its shard's word,
//! however long that takes. So the leader commits only what there is room for.

mod index;
mod owed;
mod references;

use std::{cell::RefCell, cmp::Ordering};

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology};
use ledgerline_protocol::work::{Allowance, Work};
use ledgerline_protocol::{
    Commit, Extent, FeedOffset, Fence, KnownLeader, Nonce, PageSize, ToShard, probe, work,
};
use ledgerline_replica::{Annex, ParcelId};
use serde::{Deserialize, Serialize};

use self::index::{Index, UNINDEXED};
pub use self::owed::Head;
use self::owed::{Batch, COMMIT_BYTES, Listed, Owed};
pub use self::references::References;
use crate::decision::bodies::{self, Located, Source};
use crate::shared::budget::cost;

/// A new leader that hears nothing can have sixty of these a second sent over one link: 1 Mbit/s.
const SMALL_PAGE_BYTES: usize = 2 << 10;
/// To find one shard's bodies, a follower unpacks every shard's. So a page ends after this much work, full or not.
const PAGE_WORK: Work = 4 * work::MILLISECOND;

#[derive(Serialize, Deserialize)]
pub struct Feeds {
    by_shard: ByGroup<Feed>,
    /// Of the entry that is being applied, and the feeds that have any of it.
    #[serde(skip)]
    batch: Batch,
    #[serde(skip)]
    sharers: Vec<GroupId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "SavedFeed", into = "SavedFeed")]
pub struct Feed {
    /// The shard's leaders before this term have no say.
    pub fence: Term,
    /// Of the takeover that set the fence. `None` if a roll call did, and that takeover may yet come.
    pub fenced_by: Option<Nonce>,
    pub end: FeedOffset,
    commits: Owed,
    is_sharer: bool,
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
        let Feed { fence, fenced_by, end, .. } = feed;
        Self { fence, fenced_by, end, commits: feed.commits().collect(), bytes: feed.bytes() }
    }
}

impl TryFrom<SavedFeed> for Feed {
    type Error = &'static str;

    fn try_from(saved: SavedFeed) -> Result<Self, Self::Error> {
        let SavedFeed { fence, fenced_by, end, commits, .. } = saved;
        let places = commits.iter().map(|it| it.commit.place.0);
        if !places.is_sorted_by(|one, next| one.checked_add(1) == Some(*next)) {
            return Err("a feed has a gap");
        }
        let mut feed = Self { fence, fenced_by, end, ..Self::default() };
        commits.into_iter().for_each(|kept| feed.restore(kept));
        Ok(feed)
    }
}

/// A commit, and the attempt that became it, by which a shard would ask about it. A body that is in a parcel is left empty.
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
        Self::with(topology.by_first_groups())
    }

    fn with(by_shard: ByGroup<Feed>) -> Self {
        Self { by_shard, batch: Batch::default(), sharers: Vec::new() }
    }

    pub fn of(&self, shard: GroupId) -> &Feed {
        &self.by_shard[shard]
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &Feed)> + Clone {
        self.by_shard.iter()
    }

    pub fn of_mut(&mut self, shard: GroupId) -> &mut Feed {
        &mut self.by_shard[shard]
    }

    /// Only the feeds' ends and sizes show the commit until its entry has [ended](Self::end_entry).
    #[inline]
    pub fn append(&mut self, head: Head, branches: &[Located]) {
        self.batch.push_head(head);
        for branch in branches {
            let feed = &mut self.by_shard[branch.shard];
            feed.end = feed.end.next();
            feed.commits.push(feed.end, self.batch.push_part(branch));
            if !std::mem::replace(&mut feed.is_sharer, true) {
                self.sharers.push(branch.shard);
            }
            work::charge(cost::VISIT);
        }
    }

    pub fn end_entry(&mut self) {
        let batch = self.batch.take();
        for shard in self.sharers.drain(..) {
            let Feed { commits, index, is_sharer, .. } = &mut self.by_shard[shard];
            commits.share(&batch);
            *is_sharer = false;
            if commits.len() >= index.get_mut().covered + UNINDEXED {
                index.get_mut().cover(commits);
            }
        }
    }

    /// Retires the parents, and has the heirs' feeds go on from theirs.
    pub fn succeed(&mut self, parents: &[GroupId], heirs: &[GroupId], wraps: bool) {
        let start =
            FeedOffset::after(parents.iter().map(|&parent| self.by_shard[parent].end), wraps);
        parents.iter().for_each(|&parent| self.by_shard[parent].fence = Term::RETIRED);
        heirs.iter().for_each(|&heir| self.by_shard[heir].end = self.by_shard[heir].end.max(start));
    }

    /// The feed is named by this group and the shard.
    pub fn end_of(&self, feed: [GroupId; 2], topology: &Topology) -> FeedOffset {
        FeedOffset::end_of(feed, topology.lineage(), &|it| self.by_shard[it].end)
    }

    /// Where each feed ends now, without its commits.
    pub fn outline(&self) -> Self {
        let outline = |&Feed { fence, fenced_by, end, .. }: &Feed| Feed {
            fence,
            fenced_by,
            end,
            ..Feed::default()
        };
        Self::with(Vec::from_iter(self.by_shard.values().map(outline)).into())
    }

    /// Whether the shards have logged every commit that an earlier outline left out.
    pub fn have_passed(&self, outline: &Self) -> bool {
        let mut pairs = self.by_shard.values().zip(outline.by_shard.values());
        pairs.all(|(feed, then)| feed.start().is_none_or(|start| start > then.end))
    }

    /// Gives an earlier outline those of its commits that are still kept. The others are in their
    /// shards' logs, and are not missed.
    pub fn fill(&self, outline: &mut Self) {
        for (feed, then) in self.by_shard.values().zip(outline.by_shard.values_mut()) {
            for number in 0..feed.commits.count_through(then.end) {
                then.commits.restore(feed.commits.place(number), feed.commits.get(number));
            }
        }
    }

    /// Unpacks the bodies that [`Self::fill`] needs, for as long as it may. Returns whether it has them all.
    pub fn unpack_for(&self, outline: &Self, allowance: Allowance) -> bool {
        let owed = self
            .by_shard
            .values()
            .zip(outline.by_shard.values())
            .flat_map(|(feed, then)| feed.commits.annexes_through(then.end));
        let mut packed = owed.filter(|it| it.is_packed());
        while !allowance.is_spent() {
            let Some(next) = packed.next() else { return true };
            next.bytes();
        }
        false
    }

    /// After they have been decoded.
    pub fn rebuild_indexes(&mut self) {
        for feed in self.by_shard.values_mut() {
            feed.index.get_mut().cover(&feed.commits);
        }
    }

    /// Likewise, with the checkpoint's count of outcomes.
    pub fn count_all_as(&mut self, count: u64) {
        self.by_shard.values_mut().for_each(|feed| feed.commits.count_listed_as(count));
    }

    /// The count of a tally that covers the commit with this timestamp. `None` if its shards have logged it.
    ///
    /// Only format 11 logged commits out of order. Those may be missed, but no tally counts them.
    pub fn count_of(&self, at: Timestamp) -> Option<u64> {
        self.by_shard.values().find_map(|feed| {
            let mut within = 0..feed.commits.len();
            while !within.is_empty() {
                let middle = within.start.midpoint(within.end);
                let head = feed.commits.head(middle);
                match head.at.cmp(&at) {
                    Ordering::Less => within.start = middle + 1,
                    Ordering::Equal => return Some(head.count),
                    Ordering::Greater => within.end = middle,
                }
            }
            None
        })
    }

    pub fn commits(&self) -> usize {
        self.by_shard.values().map(|feed| feed.commits.len()).sum()
    }
}

impl Feed {
    /// Whether a takeover of this term needs no record of its own.
    pub fn can_answer(&self, term: Term) -> bool {
        term < self.fence || term == self.fence && self.fenced_by.is_some()
    }

    fn restore(&mut self, Kept { term, sequence, commit }: Kept) {
        let Commit { place, txn, at, body, writes } = commit;
        let head = Head { attempt: (term, sequence), txn, at, count: u64::MAX };
        let range = 0..body.len() as u32;
        self.commits.restore(place, Listed { head, writes, source: body.into(), range });
    }

    fn kept(&self, number: usize) -> Kept {
        let (listed, place) = (self.commits.get(number), self.commits.place(number));
        let Listed { head: Head { attempt: (term, sequence), txn, at, .. }, writes, .. } = listed;
        let body = listed.body().unwrap_or_default();
        Kept { term, sequence, commit: Commit { place, txn, at, body, writes } }
    }

    fn size_of(&self, number: usize) -> usize {
        COMMIT_BYTES + self.commits.get(number).range.len()
    }

    /// Returns how much room that makes.
    pub fn drop_through(&mut self, logged: FeedOffset) -> usize {
        let count = self.commits.count_through(logged);
        work::charge(count as u64 * cost::VISIT);
        self.index.get_mut().drop_oldest(count);
        self.commits.drop_first(count)
    }

    pub fn commits(&self) -> impl Iterator<Item = Kept> {
        (0..self.commits.len()).map(|it| self.kept(it))
    }

    /// The timestamp and place of the commit that the attempt became, if that is kept.
    pub fn find(&self, term: Term, sequence: u64) -> Option<(Timestamp, FeedOffset)> {
        work::charge(cost::VISIT);
        let mut index = self.index.borrow_mut();
        index.cover(&self.commits);
        let place = index.find((term, sequence))?;
        Some((self.commits.head(place.0.checked_sub(self.start()?.0)? as usize).at, place))
    }

    pub fn bytes(&self) -> usize {
        self.commits.bytes()
    }

    /// The place of the oldest commit that is kept.
    pub fn start(&self) -> Option<FeedOffset> {
        self.commits.start()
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

    /// With the commits after the fence's place, or as many as fit and are at hand. `gather` gives a parcel's bodies, or else
    /// begins to get them. `None` if the page must wait for that.
    pub fn answer(
        &self,
        fence: Fence,
        as_of: Term,
        most_bytes: usize,
        mut gather: impl FnMut(ParcelId) -> Option<Annex>,
    ) -> Option<ToShard> {
        if fence.leader.term == self.fence && self.fenced_by != Some(fence.nonce) {
            // A shard on old disks has the term a second time. The first leader of it may have voted
            // for commits that this replica has yet to apply, so this one must log a fence of its own.
            return Some(ToShard::Superseded(Term(self.fence.0.saturating_add(1))));
        }
        let first = self.commits.count_through(fence.after);
        let is_small = fence.size == PageSize::Small;
        let mut room = if is_small { most_bytes.min(SMALL_PAGE_BYTES) } else { most_bytes };
        let (allowance, mut commits) = (Allowance::of(PAGE_WORK), Vec::new());
        for number in first..self.commits.len() {
            let Listed { head: Head { txn, at, .. }, writes, source, range } =
                self.commits.get(number);
            let size = COMMIT_BYTES + range.len();
            if room == 0 || is_small && room < size {
                break;
            } else if allowance.is_spent() {
                probe!("a page ends because its bodies took long to unpack");
                break;
            }
            let annex = match source {
                Source::Whole(annex) => Some(annex),
                Source::Parcel(id) => {
                    gather(id).inspect(|_| probe!("a page has a body from a parcel"))
                }
            };
            let Some(annex) = annex else {
                if !is_small {
                    self.parcels_from(number).for_each(|id| drop(gather(id)));
                }
                if commits.is_empty() {
                    return None;
                }
                break;
            };
            work::charge(cost::VISIT + range.len() as u64 / 4);
            room = room.saturating_sub(size);
            let (place, body) = (self.commits.place(number), bodies::slice(&annex, &range));
            commits.push(Commit { place, txn, at, body, writes });
        }
        let next = Some(first + commits.len()).filter(|&it| it < self.commits.len());
        let next_bytes = next.map_or(0, |it| self.size_of(it).max(most_bytes.min(self.bytes())));
        Some(fence.answer(self.fence, as_of, commits, next_bytes, self.end))
    }
}

#[cfg(test)]
mod tests;
