//! When the files that a start has set aside may be deleted.
//!
//! They may be the last copy of something. A replica that has caught up with its group has all that
//! was ever replicated, so it needs them no longer. The exception is a group in which an operator
//! has vouched for a replica that had lost data. The group's history may have a hole from then on,
//! and the tables and set-aside files that its replicas had at that time may be the only way to find out what was in it.
//!
//! So a replica that hears of such a loss deletes neither what is set aside, nor its old table, nor
//! entries that the new history replaces. Once it has caught up with the history that follows, it has those files [kept](directory::Kept) for an operator, and
//! the loss is *settled*. What it sets aside later is from that history, and is removed as usual.

use std::io;

use ledgerline_model::loss::Cause;
use ledgerline_protocol::codec;
use ledgerline_storage::{Disk, Job, Lane, directory};

use crate::{Finished, Replica};

pub struct Quarantine {
    /// Of the files that are not kept. `None` if there are none, or their removal has begun.
    bytes: Option<u64>,
    kept_bytes: Option<u64>,
    /// Names the latest accepted loss, or is 0. It is kept in the log and repeated in every message.
    last_loss: u64,
    settled_loss: u64,
}

impl Quarantine {
    pub fn find(disk: &dyn Disk, last_loss: u64) -> io::Result<Self> {
        let files = directory::survey_set_aside(disk)?;
        let (settled_loss, last_loss) = (files.kept.loss, last_loss.max(files.kept.loss));
        Ok(Self { bytes: files.other_bytes, kept_bytes: files.kept_bytes, last_loss, settled_loss })
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.or(self.kept_bytes).is_none()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.unwrap_or(0) + self.kept_bytes.unwrap_or(0)
    }

    pub fn removable_bytes(&self) -> Option<u64> {
        self.bytes.filter(|_| self.is_settled())
    }

    pub fn note_more(&mut self, bytes: u64) {
        *self.bytes.get_or_insert(0) += bytes;
    }

    pub fn last_loss(&self) -> u64 {
        self.last_loss
    }

    pub fn is_settled(&self) -> bool {
        self.settled_loss == self.last_loss
    }

    /// An operator has vouched for this replica at the risk of a loss. It may have forgotten the
    /// earlier losses with the rest, so a count would not do to tell this one from them.
    pub fn accept_loss(&mut self, unix_ms: u64) {
        self.last_loss = unix_ms.max(self.last_loss.saturating_add(1));
    }

    pub fn hear_of_loss(&mut self, loss: u64) {
        self.last_loss = self.last_loss.max(loss);
    }
}

impl Replica {
    /// The group goes on by an operator's word, which may be wrong.
    pub fn keep_set_aside(&mut self) {
        self.set_aside.accept_loss(self.unix_ms);
    }

    /// The group goes on without commits, or may. It reports that until an operator clears it.
    pub fn note_loss(&mut self, cause: Cause) {
        self.losses.accept(cause, self.unix_ms);
    }

    pub fn clear_loss(&mut self, id: u32) {
        tracing::warn!(group = self.group.name, id, "an operator cleared a loss");
        self.losses.clear(id);
    }

    /// The entries from this index on are about to leave the log. After an accepted loss they may be the last
    /// copy of a commit. The job goes before the frame that drops them.
    pub(crate) fn set_entries_aside(&mut self, from: u64) {
        let log = self.raft.store();
        if self.set_aside.is_settled() || from > log.end().index {
            return;
        }
        let entries =
            (from.max(log.base().index + 1)..=log.end().index).filter_map(|it| log.entry(it));
        let entries = Vec::from_iter(entries.map(|it| (it.term, it.index, it.data.clone())));
        self.set_aside.note_more(entries.iter().map(|it| it.2.len() as u64).sum());
        let disk = self.disk.clone();
        let write =
            move || directory::write_aside(&*disk, directory::ENTRIES, &codec::encode(&entries));
        self.spawn(Job::new(Lane::Log, write), |()| Finished::Chore);
    }

    /// It waits until this replica has, on its own disk, all that the group has replicated.
    pub(crate) fn tidy_set_aside(&mut self) {
        if !self.is_witnessed() || !self.is_whole() || !self.is_in_use {
            return;
        }
        let follows_history = self.leader().is_some() && self.applied.term == self.raft.term();
        if self.set_aside.is_settled() {
            self.remove_set_aside();
        } else if follows_history && self.checkpoints.has_cleaned_up() {
            let Quarantine { bytes, kept_bytes, last_loss, settled_loss } = &mut self.set_aside;
            *kept_bytes = [*kept_bytes, bytes.take()].into_iter().flatten().reduce(|a, b| a + b);
            *settled_loss = *last_loss;
            let (disk, loss) = (self.disk.clone(), *last_loss);
            let keep = Job::new(Lane::Checkpoint, move || directory::keep_set_aside(&*disk, loss));
            self.spawn(keep, |()| Finished::Chore);
        }
    }

    /// To be called when the group is known to have all that it ever replicated on other files.
    pub(crate) fn remove_set_aside(&mut self) {
        if self.set_aside.removable_bytes().is_some() {
            self.set_aside.bytes = None;
            let disk = self.disk.clone();
            let remove = Job::new(Lane::Cleanup, move || directory::remove_set_aside(&*disk));
            self.spawn(remove, |()| Finished::Chore);
        }
    }
}
