//! Which holder of each member is the present one, as far as this replica knows.
//!
//! The catalog may give a member to another node at any moment, while its former holder goes on running with
//! a good disk, and while any node has a stale layout. Three rules make that safe:
//!
//! 1. Every message and every frame carries the tenures. A replica logs a newcomer's before it answers it.
//! 2. A replica that learns of a later tenure forgets the former holder's votes and acknowledgments, and
//!    ignores it. A former holder that learns of one stops.
//! 3. A newcomer rejoins (see `guard`) like a lost disk, but only on verified answers. It answers nobody
//!    until it has that floor, and helps nobody to lower a floor until it has reached its own.
//!
//! By the third rule a newcomer's empty disk is not one of the bad disks that a group can survive.
//!
//! Two more keep a move from taking a copy away:
//!
//! 4. A newcomer joins only once a majority of the group, without it, has its floor on whole disks, and no live
//!    parcel up to there. Until then it has promised nothing, so it can inherit its predecessor's files instead. It goes on without either only once
//!    its predecessor has given it nothing for as long as any holder may be silent. It may have joined on a disk that
//!    it has lost, so an operator is told that inherited files are lost until every peer has answered.
//! 5. A newcomer that has reached its floor is sound while it still copies its table, if some member other than
//!    its leader could continue from its own log into the newcomer's. So it can stand, and pass that log on.
//!
//! `testing/models/old-disks.rs` models the third and fourth rules. Change it first.

use ledgerline_model::{Group, Membership, Timestamp};
use serde::{Deserialize, Serialize};

use crate::basics::Member;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenures(#[serde(with = "crate::consensus::by_member")] [u64; Membership::MOST]);

impl From<&Group> for Tenures {
    fn from(group: &Group) -> Self {
        Self(std::array::from_fn(|member| group.tenure(member).since.0))
    }
}

impl Tenures {
    pub fn of(&self, member: Member) -> Timestamp {
        Timestamp(self.0[member.0])
    }

    /// The members that have a later holder here than there.
    pub fn later_than(self, other: Self) -> impl Iterator<Item = Member> {
        (0..Membership::MOST).filter(move |&it| self.0[it] > other.0[it]).map(Member)
    }

    pub fn adopt(&mut self, member: Member, other: &Self) {
        self.0[member.0] = other.0[member.0];
    }
}
