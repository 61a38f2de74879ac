//! Getting rid of files and memory that are no part of the table, off the owner's thread.

use std::{io, mem};

use super::{Run, Table};
use crate::{Job, Lane, directory, disk::numbered};

impl Table {
    /// The names of the directory's run files that are no part of a table that was just opened.
    /// Usually a crash has left them behind. But if the log has lost its latest checkpoint, they
    /// are the table itself.
    pub fn strays(&self) -> io::Result<Vec<String>> {
        let (names, own) = (numbered(&*self.disk, "run-")?, self.run_names());
        Ok(names.into_iter().filter(|name| !own.contains(name)).map(Run::file_name).collect())
    }

    /// A job that removes the runs that have left the table, and what has been trimmed. It must wait
    /// until a checkpoint with the present list of runs is synced.
    pub fn remove_obsolete(&mut self) -> Job<io::Result<()>> {
        let (disk, names) = (self.disk.clone(), mem::take(&mut self.obsolete));
        let trimmed = mem::take(&mut self.trimmed);
        Job::new(Lane::Cleanup, move || {
            trimmed.into_iter().for_each(|(old, new)| old.give_way_to(new));
            names.into_iter().try_for_each(|name| disk.remove(&Run::file_name(name)))
        })
    }

    /// The same, but it only sets them aside.
    pub fn set_obsolete_aside(&mut self) -> Job<io::Result<()>> {
        let (disk, names) = (self.disk.clone(), mem::take(&mut self.obsolete));
        let names = Vec::from_iter(names.into_iter().map(Run::file_name));
        Job::new(Lane::Cleanup, move || directory::set_aside(&*disk, &names))
    }

    /// Keeps something for [`drop_garbage`](Self::drop_garbage). To free an index takes
    /// milliseconds, and to close the last handle of a removed file frees its blocks on the disk.
    pub fn drop_later(&mut self, garbage: impl Send + 'static) {
        self.garbage.push(Box::new(garbage));
    }

    /// A job that drops what the table no longer needs, if there is any.
    pub fn drop_garbage(&mut self) -> Option<Job<()>> {
        let garbage = mem::take(&mut self.garbage);
        (!garbage.is_empty()).then(|| Job::new(Lane::Cleanup, move || drop(garbage)))
    }
}
