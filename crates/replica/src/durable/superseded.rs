//! What a start must leave alone until it has sealed the last frame that it found.
//!
//! That frame may record a checkpoint or a cut. One lost write would bring back the one before, which needs
//! other runs and earlier frames. A running replica frees those only after the seal, and so does a start.

use std::{io, sync::Arc};

use ledgerline_storage::table::{Run, RunInfo};
use ledgerline_storage::{Disk, Job, Lane, directory};

use crate::rollback::quarantine::Quarantine;

pub struct Superseded {
    /// The frames before this one are free after the seal.
    pub first_frame: u64,
    runs: Vec<RunInfo>,
}

impl Superseded {
    /// Takes the runs of the last sealed checkpoint out of the `strays`. A file that merely has such a name
    /// may be part of a later table, if the log is old, so it stays among them.
    pub fn among(
        strays: &mut Vec<String>,
        sealed: &[RunInfo],
        first_frame: u64,
        disk: &dyn Disk,
    ) -> Self {
        let is_there = |run: &RunInfo| {
            strays.contains(&Run::file_name(run.name)) && Run::open(disk, *run).is_ok()
        };
        let superseded =
            Self { first_frame, runs: sealed.iter().copied().filter(is_there).collect() };
        let names = superseded.names();
        strays.retain(|name| !names.contains(name));
        superseded
    }

    pub fn has_runs(&self) -> bool {
        !self.runs.is_empty()
    }

    /// The job for after the seal. After an accepted loss the runs may be the last of a table, and are only set aside.
    pub fn dispose(&self, set_aside: &mut Quarantine, disk: Arc<dyn Disk>) -> Job<io::Result<()>> {
        let names = self.names();
        if self.has_runs() && !set_aside.is_settled() {
            set_aside.note_more(self.runs.iter().map(|run| run.bytes).sum());
            return Job::new(Lane::Cleanup, move || directory::set_aside(&*disk, &names));
        }
        Job::new(Lane::Cleanup, move || names.iter().try_for_each(|it| disk.remove_if_there(it)))
    }

    fn names(&self) -> Vec<String> {
        self.runs.iter().map(|run| Run::file_name(run.name)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{empty_table, next_checkpoint};

    #[test]
    fn a_run_is_superseded_by_its_content_and_outlasts_an_unsettled_loss() {
        for has_loss in [false, true] {
            let (disk, mut table) = empty_table();
            next_checkpoint(&mut table, 1);
            let sealed = next_checkpoint(&mut table, 2).manifest.runs;
            let mut strays = Vec::from_iter(sealed.iter().map(|run| Run::file_name(run.name)));
            let reused = strays[1].clone();
            disk.put(&reused, &[7; 4_096]);
            let superseded = Superseded::among(&mut strays, &sealed, 1, &*disk);
            assert_eq!(strays, [reused]);

            let mut set_aside = Quarantine::find(&*disk, u64::from(has_loss)).unwrap();
            superseded.dispose(&mut set_aside, disk.clone()).run().unwrap();
            assert!(!disk.contents().contains_key(&Run::file_name(sealed[0].name)));
            assert_eq!(Quarantine::find(&*disk, 0).unwrap().bytes() > 0, has_loss);
        }
    }
}
