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

use std::{io, sync::Arc};

use ledgerline_protocol::codec;
use ledgerline_storage::{Disk, Job, Lane, directory};

use crate::basics::Chore;
use crate::consensus::entries::Entries;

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

    /// The entries from this index on are about to leave the log. After an accepted loss they may be the last
    /// copy of a commit. The job must go before the frame that drops them.
    pub fn add_entries(&mut self, log: &Entries, from: u64, disk: &Arc<dyn Disk>) -> Option<Chore> {
        if self.is_settled() || from > log.end().index {
            return None;
        }
        let entries =
            (from.max(log.base().index + 1)..=log.end().index).filter_map(|it| log.entry(it));
        let entries = Vec::from_iter(entries.map(|it| (it.term, it.index, it.data.clone())));
        self.note_more(entries.iter().map(|it| it.2.len() as u64).sum());
        let disk = disk.clone();
        let write =
            move || directory::write_aside(&*disk, directory::ENTRIES, &codec::encode(&entries));
        Some(Job::new(Lane::Log, write))
    }

    /// Has all that is set aside kept for an operator.
    pub fn settle(&mut self, disk: &Arc<dyn Disk>) -> Chore {
        let Self { bytes, kept_bytes, last_loss, settled_loss } = self;
        *kept_bytes = [*kept_bytes, bytes.take()].into_iter().flatten().reduce(|a, b| a + b);
        *settled_loss = *last_loss;
        let (disk, loss) = (disk.clone(), *last_loss);
        Job::new(Lane::Checkpoint, move || directory::keep_set_aside(&*disk, loss))
    }

    /// Deletes what is not kept, unless a loss has yet to be settled.
    pub fn remove(&mut self, disk: &Arc<dyn Disk>) -> Option<Chore> {
        self.removable_bytes()?;
        self.bytes = None;
        let disk = disk.clone();
        Some(Job::new(Lane::Cleanup, move || directory::remove_set_aside(&*disk)))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_storage::MemoryDisk;

    use super::*;
    use crate::fixtures::entries;

    #[test]
    fn entries_that_leave_the_log_after_a_loss_are_kept_through_restarts_and_removals() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let (mut quarantine, log) = (Quarantine::find(&*disk, 0).unwrap(), entries(3));
        assert!(quarantine.add_entries(&log, 2, &disk).is_none(), "nothing has been lost");
        quarantine.accept_loss(5_000);
        quarantine.add_entries(&log, 2, &disk).unwrap().run().unwrap();
        assert!(quarantine.remove(&disk).is_none());
        quarantine.settle(&disk).run().unwrap();

        let mut restarted = Quarantine::find(&*disk, 0).unwrap();
        restarted.note_more(1);
        restarted.remove(&disk).unwrap().run().unwrap();
        assert!(Quarantine::find(&*disk, 0).unwrap().bytes() >= 2_000);
    }
}
