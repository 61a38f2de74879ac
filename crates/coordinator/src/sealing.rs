//! Lets a decision group tell a commit that it has forgotten from one that a store has made up.
//!
//! A shard's word that it has more of a feed than there is halts the group, and so every other store
//! too. The word therefore needs evidence: each place is given out with a seal that only the group can
//! make. The key is among the first records of the group's log, so any backup of its disks has it.
//!
//! But a group that is formed anew has a new key, and the disks of either history may come back. So
//! after a reboot a shard is believed without evidence, until it has once agreed with the group.

use ledgerline_model::GroupId;
use ledgerline_protocol::{Place, Receipt, Seal};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// It never leaves the coordinators.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SealKey(pub [u8; 16]);

impl SealKey {
    pub fn seal(&self, group: GroupId, shard: GroupId, place: Place) -> Seal {
        let sealed = u128::from(group.0) << 80 | u128::from(shard.0) << 64 | u128::from(place.0);
        Seal(SipHasher24::new_with_key(&self.0).hash(&sealed.to_le_bytes()).to_le_bytes())
    }

    pub fn has_sealed(&self, group: GroupId, shard: GroupId, receipt: Receipt) -> bool {
        self.seal(group, shard, receipt.place) == receipt.seal
    }
}
