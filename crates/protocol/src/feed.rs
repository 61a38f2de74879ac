//! How a commit outlives the shard leader that voted for it.
//!
//! A vote costs no write. The branches travel in the commit record instead, and each decision group
//! keeps a numbered *feed* of them for each shard, until that shard has them in its own log. A new
//! leader of the shard *fences* its predecessors in every decision group, and reads the feeds.
//! It fences them in the catalog too, whose feed is always empty, so that they answer no more reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_model::{GroupId, NodeId, Term, Timestamp, TxnId, layout::Lineage};
use serde::{Deserialize, Serialize};

use crate::{Leader, Nonce};

/// A commit's number in one feed. The first is 1.
///
/// A feed may have begun at `u64::MAX`: see [`Self::after`]. Below that, it is encoded just like a `u64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(Rust, packed(8))]
pub struct FeedOffset(pub u128);

/// A prime, so that doubling never draws the beginnings of feeds towards the point where they wrap.
const BEGINNINGS: u128 = 1_000_000_000_000_000_003;

impl FeedOffset {
    /// Where a restored cluster's feeds begin. So a group that has been formed without its data halts.
    pub const RESTORED: Self = Self(1);

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Where an heir's feed begins, if its parents' end here. Even for empty parents, that is beyond an empty log.
    ///
    /// It is their sum, so that it shows any commit that is missing from one. A split and a merge double that, so it
    /// [wraps](ledgerline_model::layout::Succession::wraps), or else stops at `u64::MAX`.
    pub fn after(ends: impl Iterator<Item = Self>, wraps: bool) -> Self {
        let sum = ends.fold(0_u128, |sum, end| sum.saturating_add(end.0));
        Self(if wraps { sum % BEGINNINGS } else { sum.min(u128::from(u64::MAX) - 1) }).next()
    }

    /// Where the shard's feed ends, or will once its log has the succession that the shard comes from.
    pub fn end_of(
        [group, shard]: [GroupId; 2],
        lineage: &Lineage,
        logged: &impl Fn(GroupId) -> Self,
    ) -> Self {
        // A decision group that was added after an heir begins its feed at zero.
        let unlogged_origin =
            |it| (logged(it) == Self(0) && group < it).then(|| lineage.origin_of(it)).flatten();
        if unlogged_origin(shard).is_none() {
            return logged(shard);
        }
        // Each merge doubles the paths to an ancestor, so none may be visited twice.
        let (mut origins, mut unvisited) = (BTreeMap::new(), vec![shard]);
        while let Some(heir) = unvisited.pop() {
            if let Some(origin) = unlogged_origin(heir)
                && origins.insert(heir, origin).is_none()
            {
                unvisited.extend(&origin.parents);
            }
        }
        // Parents have lower numbers than their heirs.
        let mut ends = BTreeMap::new();
        for (heir, origin) in origins {
            let end_of = |it: &GroupId| ends.get(it).copied().unwrap_or_else(|| logged(*it));
            ends.insert(heir, Self::after(origin.parents.iter().map(end_of), origin.wraps));
        }
        ends[&shard]
    }

    /// How many commits it is beyond the other, if any.
    pub fn beyond(self, other: Self) -> u64 {
        self.0.saturating_sub(other.0).try_into().unwrap_or(u64::MAX)
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// A hash of what a branch writes. A vote carries it and the commit record keeps it, so that a new
/// leader can tell whether running the branch again has given the writes that were voted for.
///
/// It guards against bugs and mixed builds, not against an attacker, so 64 bits of XXH3 are enough.
/// They are kept as bytes because a random integer takes nine or ten in the variable-length encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritesHash(#[serde(with = "ledgerline_model::words")] pub [u8; 8]);

/// One shard's part of a committed transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub place: FeedOffset,
    pub txn: TxnId,
    pub at: Timestamp,
    /// An encoded [`BranchBody`](crate::BranchBody).
    pub body: Bytes,
    /// From the vote that this commit rests on.
    pub writes: WritesHash,
}

/// Decide nothing more on the word of this shard's earlier leaders, and then send its feed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub group: GroupId,
    pub shard: GroupId,
    pub leader: Leader,
    /// Of its takeover.
    pub nonce: Nonce,
    /// Who gets the page: the leader, or a follower that will pass it on.
    pub asker: NodeId,
    /// The leader has the feed up to here.
    pub after: FeedOffset,
    pub size: PageSize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageSize {
    /// So little that every replica may be asked, again and again. That may be no commit at all.
    Small,
    /// As much as one message should carry, and at least one commit.
    Full,
    /// No commits, only the feed's [`Extent`]. A replica asks for this in order to refound its shard.
    Extent,
    /// The same, and no fence is logged. So the answer may be out of date.
    Glance,
    /// The extent, from the group's leader, once it has been reopened after this [closing](crate::closing).
    Reopened(Timestamp),
}

/// The next part of a feed, from a group whose log has the fence of this takeover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub group: GroupId,
    pub nonce: Nonce,
    /// The group's own term, in the last entry that the sender had applied.
    pub as_of: Term,
    /// As in the [`Fence`] that this answers.
    pub after: FeedOffset,
    pub size: PageSize,
    pub commits: Vec<Commit>,
    /// About how large the next full page is. Zero unless the sender has commits that did not fit.
    pub next_bytes: usize,
    /// The feed cannot grow beyond this until the new leader votes.
    pub end: FeedOffset,
}

/// Which of a shard's commits a decision group could give it again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub group: GroupId,
    pub nonce: Nonce,
    /// The fence in force, and whether the asker set it. If so, the extent stays as it is until a later
    /// leader serves.
    pub fence: Term,
    pub is_askers: bool,
    /// The feed has the commits after this place...
    pub dropped: FeedOffset,
    /// ...and up to this one.
    pub end: FeedOffset,
    /// Only for a glance.
    pub has_known_a_leader: KnownLeader,
    /// Zero unless it answers [`PageSize::Reopened`].
    pub reopened: Timestamp,
}

/// Whether the shard has had a leader since a majority of the sender's group last started. Otherwise both groups may be
/// from one backup. The first two are encoded as `false` and `true` are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KnownLeader {
    No,
    Yes,
    /// No, but the group is wide, it serves again, and no shard has contradicted it. It needs cluster version 17.
    NotSinceAPowerCut,
}

#[cfg(test)]
mod tests {
    use ledgerline_model::layout::{Layout, Stage, Succession};

    use super::*;
    use crate::codec;

    #[test]
    fn offsets_that_were_stored_in_64_bits_keep_their_bytes_and_their_sums() {
        for stored in (0..64).map(|shift| u64::MAX >> shift) {
            let offset = FeedOffset(stored.into());
            assert_eq!(codec::encode(&offset), codec::encode(&stored));
            let sum = stored.saturating_mul(2).saturating_add(1);
            assert_eq!(FeedOffset::after([offset; 2].into_iter(), false), FeedOffset(sum.into()));
        }
    }

    #[test]
    fn a_log_that_lacks_many_successions_is_asked_a_few_times_about_each_shard() {
        let succession = |parents: &[u16], heirs: &[u16]| {
            let [parents, heirs] =
                [parents, heirs].map(|it| it.iter().copied().map(GroupId).collect());
            Succession {
                parents,
                heirs,
                stage: Stage::Done,
                tries: 1,
                wraps: true,
                has_no_loss: false,
            }
        };
        let round = |it: u16| {
            [succession(&[it], &[it + 1, it + 2]), succession(&[it + 1, it + 2], &[it + 3])]
        };
        let successions = (0..60_000).step_by(3).flat_map(round).collect();
        let (lineage, asked) =
            (Lineage::of(&Layout { successions, ..Layout::default() }), std::cell::Cell::new(0));
        let logged = |_| {
            assert!(asked.replace(asked.get() + 1) < 200_000);
            FeedOffset(0)
        };
        let expected = (0..20_000).fold(0, |end, _| 2 * (end + 1) % BEGINNINGS + 1);
        assert_eq!(
            FeedOffset::end_of([GroupId(0), GroupId(60_000)], &lineage, &logged),
            FeedOffset(expected)
        );
    }
}
