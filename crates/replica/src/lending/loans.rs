//! The runs of checkpoints that readers are copying. An open run keeps its room on the disk though a merge has replaced it.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use ledgerline_protocol::Moment;
use ledgerline_storage::{Fault, Job, Lane, table::Run};

use super::Finished;
use crate::space::disk_space::DiskSpace;

const MOST_LOANS: usize = 4;
/// A reader that asks for nothing in this time has gone.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Loans {
    /// By reader, each with when that last asked.
    lent: BTreeMap<u64, (Vec<Arc<Run>>, Moment)>,
    ended: Vec<Arc<Run>>,
}

impl Loans {
    pub fn grant(&mut self, reader: u64, runs: &[Arc<Run>], now: Moment) {
        self.end(reader);
        if self.lent.len() < MOST_LOANS {
            self.lent.insert(reader, (runs.to_vec(), now));
        }
    }

    pub fn renew(&mut self, reader: u64, now: Moment) -> impl Iterator<Item = &Arc<Run>> {
        self.lent.get_mut(&reader).into_iter().flat_map(move |(runs, asked)| {
            *asked = now;
            &*runs
        })
    }

    pub fn end(&mut self, reader: u64) {
        self.ended.extend(self.lent.remove(&reader).into_iter().flat_map(|(runs, _)| runs));
    }

    /// A job that closes the runs of the loans that are over. To close a removed file can take long.
    pub fn recall(
        &mut self,
        now: Moment,
        room: &DiskSpace,
    ) -> Option<Job<Result<Finished, Fault>>> {
        let over =
            self.lent.extract_if(.., |_, (_, asked)| room.is_low() || now - *asked > PATIENCE);
        self.ended.extend(over.flat_map(|(_, (runs, _))| runs));
        let ended = Some(mem::take(&mut self.ended)).filter(|it| !it.is_empty())?;
        Some(Job::new(Lane::Cleanup, move || drop(ended)).map(|()| Ok(Finished::Removed)))
    }
}
