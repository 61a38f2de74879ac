//! How a catalog of even size issues timestamps in one round, though its leader may be resumed from a snapshot.
//!
//! The request goes to the leader, which issues a [`Range`], and passes that on with the deposits. Its followers
//! *endorse* it to the asker, and answer as notaries in the same message. The range counts once the leader and its
//! endorsers are a majority. Any two such majorities share a follower, and that one
//!
//! - has heard both ranges from the leader itself, so its receipt would have exposed a second life;
//! - endorses a range only above all that it has endorsed in the term, in case the first life's message comes late;
//! - endorses none from a leader that lacked one of its entries, or had another in its place, for the same reason.
//!
//! A request that is sent again goes the same way, to more followers. No range counts by any other proof, since that
//! would get round the last two rules. `testing/models/endorsements.py` models them. Change it first.

use ledgerline_model::{Membership, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub first: Timestamp,
    pub last: Timestamp,
    /// Where the leader's log ended.
    pub logged: u64,
}

/// Some of the catalog's members, by their places in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members(u16);

const _: () = assert!(Membership::MOST <= u16::BITS as usize);

impl Members {
    pub const ALL: Self = Self(u16::MAX);

    pub fn contains(self, member: usize) -> bool {
        self.0 >> member & 1 == 1
    }

    pub fn with(self, member: usize) -> Self {
        Self(self.0 | 1 << member)
    }
}

impl FromIterator<usize> for Members {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Self {
        members.into_iter().fold(Self::default(), Self::with)
    }
}
