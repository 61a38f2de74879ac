//! Accepts losses, and sets aside or deletes the files that they concern. See [`crate::rollback::quarantine`].

use ledgerline_model::loss::Cause;
use ledgerline_protocol::lending::AcceptedLoss;

use super::Replica;

impl Replica {
    /// The group goes on by an operator's word, which may be wrong.
    pub fn keep_set_aside(&mut self) {
        self.set_aside.accept_loss(self.time.unix_ms());
        self.losses.begin_a_vouch();
    }

    /// The group goes on without commits, or may. It reports that until an operator clears it.
    pub fn note_loss(&mut self, cause: Cause) {
        self.losses.accept(cause, self.time.unix_ms());
    }

    /// Of every loss that the group has gone on from, cleared or not.
    pub fn accepted_losses(&self) -> impl Iterator<Item = AcceptedLoss> {
        self.losses.for_readers()
    }

    pub fn clear_loss(&mut self, id: u32) {
        tracing::warn!(group = self.group.name, id, "an operator cleared a loss");
        self.losses.clear(id);
    }

    /// It waits until this replica has, on its own disk, all that the group has replicated.
    pub(super) fn tidy_set_aside(&mut self) {
        if !self.is_witnessed() || !self.is_whole() || !self.is_in_use() {
            return;
        }
        let follows_history = self.leader().is_some() && self.applied.term == self.raft.term();
        if self.set_aside.is_settled() {
            self.remove_set_aside();
        } else if follows_history && self.checkpoints.has_cleaned_up() {
            let keep = self.set_aside.settle(&self.disk);
            self.spawn_chores([keep]);
        }
    }

    /// To be called when the group is known to have all that it ever replicated on other files.
    pub(super) fn remove_set_aside(&mut self) {
        let removal = self.set_aside.remove(&self.disk);
        self.spawn_chores(removal);
    }

    pub(super) fn set_entries_aside(&mut self, from: u64) {
        let write = self.set_aside.add_entries(self.raft.store(), from, &self.disk);
        self.spawn_chores(write);
    }
}
