//! When the files that a start has set aside may be deleted.
//!
//! They may be the last copy of something. A replica that has caught up with its group has all that
//! was ever replicated, so it needs them no longer. The exception is a group in which an operator
//! has vouched for a replica that had lost data. The group's history may have a hole from then on,
//! and what is set aside, on any of its replicas, may be the only way to find out what was in it.

use std::{io, sync::Arc};

use ledgerline_storage::{Disk, Job, Lane, directory};

pub struct SetAside {
    /// `None` if there are no such files, or their removal has begun.
    bytes: Option<u64>,
    /// It is kept in the log and repeated in every message, and is never cleared.
    loss_was_accepted: bool,
}

impl SetAside {
    pub fn new(bytes: Option<u64>, loss_was_accepted: bool) -> Self {
        Self { bytes, loss_was_accepted }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.unwrap_or(0)
    }

    pub fn loss_was_accepted(&self) -> bool {
        self.loss_was_accepted
    }

    /// An operator has vouched for this replica although it has lost data, or a peer says as much.
    pub fn accept_loss(&mut self) {
        self.loss_was_accepted = true;
    }

    /// To be called when the group is known to have all that it ever replicated on other files.
    pub fn remove(&mut self, disk: &Arc<dyn Disk>) -> Option<Job<io::Result<()>>> {
        self.bytes.take_if(|_| !self.loss_was_accepted)?;
        let disk = disk.clone();
        Some(Job::new(Lane::Cleanup, move || directory::remove_set_aside(&*disk)))
    }
}
