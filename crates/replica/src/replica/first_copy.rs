//! Copies a shard's last table to a newcomer that has yet to join. The rules are in `guard::survivor`.
//!
//! It is an ordinary [copy](crate::catch_up::transfer), but the log skips to it only once all of it has arrived.

use ledgerline_model::layout::FirstCopy;
use ledgerline_protocol::probe;

use super::Replica;
use crate::basics::Member;

impl Replica {
    /// `None` unless that is under way.
    pub(super) fn first_copy(&self) -> Option<FirstCopy> {
        self.group.tenure(self.me.0).first_copy?;
        self.guard.first_copy(&self.view()).filter(|_| self.last_index() == 0)
    }

    /// Comes before any copy is installed.
    pub(super) fn advance_first_copy(&mut self) {
        let Some(FirstCopy { survivor, index }) = self.first_copy() else {
            return self.abandon_a_needless_first_copy();
        };
        if self.download.source() != Member(survivor) {
            self.download.turn_to(Member(survivor));
        }
        let Some(position) = self.download.offered().filter(|it| it.index >= index) else { return };
        if self.download.is_complete(&self.table) {
            probe!("a newcomer has copied the last table before it joins");
            self.raft.follow_in(self.raft.term().max(position.term));
            self.raft.replace_log(position);
            self.take_ready();
        }
    }

    /// It has joined meanwhile, and gets the log from its beginning.
    fn abandon_a_needless_first_copy(&mut self) {
        if self.group.tenure(self.me.0).first_copy.is_some()
            && self.last_index() > 0
            && !self.is_copying()
        {
            let removals = self.download.abandon();
            self.spawn_chores(removals);
        }
    }
}
