//! How a group of coordinators rejoins if an operator has said that at most so many of its disks are ever old at once.
//!
//! Without that word any minority may be, so rebooted members need nearly everybody's answer (see `rejoin`). With it:
//!
//! 1. A round also has enough answers if, without that many of them, the verified and the *intact* members meet every
//!    quorum. The asker may be one. They must be a majority, and it waits half a second for more.
//! 2. A disk is intact if it has been in use, and nothing is known against it. So empty and damaged disks do not use up
//!    the limit. Nor do a newcomer's inherited files, which lack what it may have promised on a disk that it has lost.
//! 3. A member ignores the answer of one whose layout allows more old disks than its own. Every round has an answer
//!    from a good disk. So once all coordinators have stored a higher number, nobody rejoins before it has that too.
//!
//! `testing/models/old-disks.rs` models the first two rules, and `testing/models/limits.py` the third.

use serde::{Deserialize, Serialize};

use super::{Guard, View};

/// What a member adds to its answers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limit {
    pub old_disks: u8,
    pub is_intact: bool,
}

impl Limit {
    /// The third rule. To have no limit is strictest.
    pub(super) fn admits(own: Option<Self>, theirs: Option<Self>) -> bool {
        own.is_none_or(|own| theirs.is_some_and(|it| it.old_disks <= own.old_disks))
    }
}

impl Guard {
    /// By the node's latest layout.
    pub fn set_old_disks(&mut self, old_disks: Option<u8>) {
        self.old_disks = old_disks;
    }

    pub fn limit(&self, view: &View) -> Option<Limit> {
        let is_intact =
            !self.standing.is_blank() && !self.has_forked() && !self.has_just_moved(view);
        Some(Limit { old_disks: self.old_disks?, is_intact })
    }

    /// By its layout or by its files, since either may be stale.
    fn has_just_moved(&self, view: &View) -> bool {
        view.tenure().is_new || self.standing.has_only_inherited
    }
}
