//! Bounds the feeds. A commit stays in them for as long as its shard takes to log it, so it must first have room.
//!
//! It waits for that in admission, where it holds nothing, and [reserves](FeedBudget::reserve) it as it begins. One that then
//! waits for a key or a shard gives its reservation up, and takes what is left when it has its votes.

use std::time::Duration;

use ledgerline_model::{ByGroup, GroupId};
use ledgerline_protocol::{Branch, Moment};
use smallvec::SmallVec;

use crate::decision::feeds::{Feeds, size};

/// A feed from which nothing has been dropped for so long has *stalled*. A sound shard takes a third of that.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// Admission stops short by this part of the common half. That is for commits which have no reservation, or have outgrown it.
const MARGIN_PART: usize = 16;

/// So many bytes in each of these shards' feeds.
#[derive(Default)]
pub struct Reservation(SmallVec<[(GroupId, u32); 3]>);

/// The leader's account of the feeds' size, with the commits that are on their way to them.
///
/// Half of the room is divided among the shards, and the other half is for whoever first needs more than that. A share
/// may be smaller than one commit. So the last quarter of that half, which holds the largest, is only for shards that are
/// within their shares. And one that has stalled leaves two quarters, so that the others can still have bursts.
pub struct FeedBudget {
    half: usize,
    share: usize,
    taken: ByGroup<usize>,
    /// When each feed was last empty, or was shortened.
    moved: ByGroup<Moment>,
    /// What all the shards have taken beyond their shares.
    excess: usize,
}

impl FeedBudget {
    pub fn new(feeds: &Feeds, most_bytes: usize, shards: usize, now: Moment) -> Self {
        let taken = ByGroup::from_iter(feeds.iter().map(|(shard, feed)| (shard, feed.bytes())));
        let moved = ByGroup::from_iter(feeds.iter().map(|(shard, _)| (shard, now)));
        let mut budget = Self { half: most_bytes / 2, share: 0, taken, moved, excess: 0 };
        budget.share_among(shards);
        budget
    }

    pub fn share_among(&mut self, shards: usize) {
        self.share = self.half / shards.max(1);
        self.excess = self.taken.values().map(|it| it.saturating_sub(self.share)).sum();
    }

    /// The shard that must log some of its feed before a commit with these branches begins. It is never one that is
    /// sound and within its share, whose other users would wait in vain.
    pub fn awaited_by(&self, branches: &[Branch], now: Moment) -> Option<GroupId> {
        let (shard, most, excess) = self.strictest(branches, now)?;
        (most < self.half && excess + self.half / MARGIN_PART > most).then_some(shard)
    }

    /// It is empty if there is no room.
    pub fn reserve(&mut self, branches: &[Branch], now: Moment) -> Reservation {
        let has_room = self.take(branches, now);
        Reservation(needs(branches).filter(|_| has_room).collect())
    }

    pub fn release(&mut self, reservation: &mut Reservation) {
        reservation.0.drain(..).for_each(|(shard, bytes)| self.give_back(shard, bytes as usize));
    }

    /// Exchanges the reservation for room that the branches keep until their shards have logged them, or returns false.
    pub fn settle(&mut self, held: &mut Reservation, branches: &[Branch], now: Moment) -> bool {
        if needs(branches).eq(held.0.iter().copied()) {
            held.0.clear();
            return true;
        }
        self.release(held);
        self.take(branches, now)
    }

    /// Takes room for all of them, or returns false.
    fn take(&mut self, branches: &[Branch], now: Moment) -> bool {
        if let Some((_, most, excess)) = self.strictest(branches, now) {
            if excess > most {
                return false;
            }
            self.excess = excess;
        }
        for (shard, bytes) in needs(branches) {
            if self.taken[shard] == 0 {
                self.moved[shard] = now;
            }
            self.taken[shard] += bytes as usize;
        }
        true
    }

    /// Of the shards that these branches would take beyond their shares, the one that may bring the excess least far.
    /// Also how far that is, and how far the branches would bring it.
    fn strictest(&self, branches: &[Branch], now: Moment) -> Option<(GroupId, usize, usize)> {
        let beyond = needs(branches).map(|(it, bytes)| (it, self.beyond_share(it, bytes as usize)));
        let exceeding = beyond.filter(|&(_, bytes)| bytes > 0);
        let (most, shard) =
            exceeding.clone().map(|(it, _)| (self.most_excess(it, now), it)).min()?;
        Some((shard, most, self.excess + exceeding.map(|it| it.1).sum::<usize>()))
    }

    pub fn note_dropped(&mut self, shard: GroupId, bytes: usize, now: Moment) {
        self.moved[shard] = now;
        self.give_back(shard, bytes);
    }

    pub fn give_back(&mut self, shard: GroupId, bytes: usize) {
        self.taken[shard] -= bytes;
        self.excess -= self.beyond_share(shard, bytes);
    }

    /// How far the shard may bring all the shards' excess.
    fn most_excess(&self, shard: GroupId, now: Moment) -> usize {
        let quarters = match self.taken[shard] {
            1.. if now - self.moved[shard] >= STALLED_AFTER => 2,
            taken if taken > self.share => 3,
            _ => 4,
        };
        self.half * quarters / 4
    }

    /// How many of so many more bytes the shard's share has no room for.
    fn beyond_share(&self, shard: GroupId, bytes: usize) -> usize {
        bytes.saturating_sub(self.share.saturating_sub(self.taken[shard]))
    }
}

fn needs(branches: &[Branch]) -> impl Iterator<Item = (GroupId, u32)> + Clone {
    branches.iter().map(|it| (it.shard, size(&it.body) as u32))
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Limits;
    use ledgerline_protocol::Tuning;

    use super::*;

    const SOUND: u16 = 49;

    fn budget() -> FeedBudget {
        let (half, (taken, moved)) = (Tuning::default().feed_bytes / 2, Default::default());
        let mut budget = FeedBudget { half, share: 0, taken, moved, excess: 0 };
        budget.share_among(50);
        budget
    }

    fn take(budget: &mut FeedBudget, shard: u16, bytes: usize, now_ms: u64) -> bool {
        let (risk, risky_partition) = Default::default();
        let branch =
            Branch { shard: GroupId(shard), risk, risky_partition, body: vec![0; bytes].into() };
        budget.take(&[branch], Moment(1_000 * now_ms))
    }

    #[test]
    fn shards_that_hang_leave_room_for_the_largest_commit_however_fast_they_were_written() {
        for (hung, bytes) in [(1, 8_000), (2, 8_000), (40, 8_000), (3, 1 << 20), (2, 4 << 20)] {
            let mut budget = budget();
            while (0..hung).filter(|&it| take(&mut budget, it, bytes, 0)).count() > 0 {}
            for now_ms in [0, 5_000, 10_000] {
                let largest = Limits::DEFAULT.request_bytes;
                assert!(take(&mut budget, SOUND, largest, now_ms), "{hung} with {bytes} bytes");
                let taken = budget.taken[GroupId(SOUND)];
                budget.note_dropped(GroupId(SOUND), taken, Moment(1_000 * now_ms));
            }
        }
    }

    #[test]
    fn shards_that_hang_under_a_steady_load_leave_the_others_room_for_a_burst() {
        let mut budget = budget();
        (0..10_000).for_each(|now_ms| _ = take(&mut budget, now_ms as u16 % 10, 8_000, now_ms));
        assert!(!take(&mut budget, 0, 8_000, 10_000));
        assert!((0..700).all(|_| take(&mut budget, SOUND, 8_000, 10_000)));
    }
}
