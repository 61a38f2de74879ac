//! Reads the table's files again and again, slowly, so that damage is found while two good copies
//! remain. Otherwise cold data could rot on one replica after another, unnoticed.

use ledgerline_storage::table::Verification;
use ledgerline_storage::{Job, Lane};

use crate::{Finished, Replica};

/// The rest after each chunk. By default that makes half a mebibyte a second, or 42 GiB a day.
const REST_TICKS: u32 = 40;

pub enum Scrub {
    Resting { ticks: u32, last: Option<Box<Verification>> },
    Reading,
}

impl Scrub {
    pub fn after(last: Option<Box<Verification>>) -> Self {
        Self::Resting { ticks: 0, last }
    }
}

impl Replica {
    pub(crate) fn tick_scrub(&mut self) {
        let Scrub::Resting { ticks, last } = &mut self.scrub else { return };
        *ticks += 1;
        if *ticks < REST_TICKS {
            return;
        }
        // Oldest first. A run that has been merged away meanwhile was read by that merge.
        let runs = self.table.runs();
        let at = last.as_ref().and_then(|it| runs.iter().position(|run| it.is_of(run)));
        let next = at.and_then(|at| runs.get(at + 1)).or(runs.first());
        let unfinished = last.take().filter(|it| at.is_some() && !it.is_complete());
        let Some(mut verification) =
            unfinished.or_else(|| next.map(|run| Box::new(Verification::of(run.clone()))))
        else {
            self.scrub = Scrub::after(None);
            return;
        };
        self.scrub = Scrub::Reading;
        let bytes = self.tuning.chunk_bytes;
        let read =
            Job::new(Lane::Merge, move || verification.advance(bytes).map(|()| verification));
        self.spawn(read, Finished::Scrubbed);
    }
}
