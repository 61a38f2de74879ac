//! Reads the table's files again and again, slowly, so that damage is found while two good copies
//! remain. Otherwise cold data could rot on one replica after another, unnoticed.
//!
//! A *pass* reads the runs that there were when it began, in order of name. Runs that come later have
//! just been written, and wait for the next pass. So a pass ends however fast the table grows.

use std::{ops::Range, sync::Arc};

use ledgerline_storage::table::{Run, Verification};
use ledgerline_storage::{Fault, Job, Lane};
use serde::{Deserialize, Serialize};

use crate::{Finished, Replica, TICK};

/// The rest after each read. A read is at least one chunk, which by default makes 42 GiB a day.
const REST_TICKS: u64 = 40;
/// A larger table is read faster, so that a pass takes about a day.
const PASS_TICKS: u64 = 24 * 3_600_000 / TICK.as_millis() as u64;
/// Progress by this many chunks is worth a write to the log, if nothing else is being written.
const NOTEWORTHY_CHUNKS: u64 = 16;

/// It goes into every frame of the log, so a restart repeats little more than one run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The names that this pass has yet to read.
    names: Range<u64>,
    began_unix_ms: u64,
    /// When the last complete pass began. Every byte of the table was intact at some time since.
    intact_unix_ms: u64,
}

pub struct Scrub {
    progress: Progress,
    state: State,
    /// Since the last read began. It may have waited long for its turn, and the next makes up for that.
    ticks: u64,
    /// The size of the runs that have been finished since progress was last worth a write.
    unrecorded_bytes: u64,
}

enum State {
    Resting { until_tick: u64, unfinished: Option<Box<Verification>> },
    Reading,
}

impl Scrub {
    pub fn resume(progress: Progress) -> Self {
        let state = State::Resting { until_tick: REST_TICKS, unfinished: None };
        Self { progress, state, ticks: 0, unrecorded_bytes: 0 }
    }

    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// For how long damage can have gone unnoticed.
    pub fn age_s(&self, unix_ms: u64) -> u64 {
        let since = Some(self.progress.intact_unix_ms).filter(|&since| since > 0);
        since.map_or(0, |since| unix_ms.saturating_sub(since) / 1_000)
    }

    /// Returns whether it is time for [`read`](Self::read).
    fn tick(&mut self) -> bool {
        self.ticks += 1;
        matches!(self.state, State::Resting { until_tick, .. } if self.ticks >= until_tick)
    }

    fn read(
        &mut self,
        runs: &[&Arc<Run>],
        unix_ms: u64,
        least_bytes: usize,
    ) -> Option<Job<Result<Box<Verification>, Fault>>> {
        let State::Resting { unfinished, .. } = &mut self.state else { return None };
        let (unfinished, ticks) = (unfinished.take(), std::mem::take(&mut self.ticks));
        let names: Vec<_> = runs.iter().map(|run| run.info.name).collect();
        let next = self.progress.next(&names, unix_ms)?;
        let run = (*runs.iter().find(|run| run.info.name == next)?).clone();
        let table_bytes: u64 = runs.iter().map(|run| run.info.bytes).sum();
        let bytes = least_bytes.max((table_bytes / PASS_TICKS * ticks) as usize);
        self.state = State::Reading;
        Some(Job::new(Lane::Merge, move || {
            // A run that has been merged away meanwhile was read by that merge.
            let unfinished = unfinished.filter(|it| it.run().name == next);
            let mut verification = unfinished.unwrap_or_else(|| Box::new(Verification::of(run)));
            verification.advance(bytes).map(|()| verification)
        }))
    }

    fn handle_read(&mut self, verification: Box<Verification>) {
        if verification.is_complete() {
            self.progress.names.start = verification.run().name + 1;
            self.unrecorded_bytes += verification.run().bytes;
        }
        let unfinished = Some(verification).filter(|it| !it.is_complete());
        self.state = State::Resting { until_tick: self.ticks + REST_TICKS, unfinished };
    }
}

impl Progress {
    /// The name of the run to read, among those that the table has. It may begin a new pass.
    fn next(&mut self, names: &[u64], unix_ms: u64) -> Option<u64> {
        let first_in =
            |range: &Range<u64>| names.iter().copied().filter(|it| range.contains(it)).min();
        first_in(&self.names).or_else(|| {
            self.intact_unix_ms = if self.began_unix_ms > 0 { self.began_unix_ms } else { unix_ms };
            self.began_unix_ms = unix_ms;
            self.names = 0..names.iter().max().map_or(0, |last| last + 1);
            first_in(&self.names)
        })
    }
}

impl Replica {
    pub(crate) fn tick_scrub(&mut self) {
        if self.scrub.tick() {
            let runs: Vec<_> = self.table.runs().collect();
            if let Some(read) = self.scrub.read(&runs, self.unix_ms, self.tuning.chunk_bytes) {
                self.spawn(read, Finished::Scrubbed);
            }
        }
    }

    pub(crate) fn handle_scrubbed(&mut self, verification: Box<Verification>) {
        self.scrub.handle_read(verification);
        if self.scrub.unrecorded_bytes > NOTEWORTHY_CHUNKS * self.tuning.chunk_bytes as u64 {
            self.scrub.unrecorded_bytes = 0;
            self.log_vows();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_ends_although_runs_are_added_faster_than_they_are_read() {
        let (mut progress, mut names) = (Progress::default(), vec![7, 2, 5]);
        let order = [1_000, 2_000, 3_000, 4_000].map(|now| {
            let next = progress.next(&names, now).unwrap();
            progress.names.start = next + 1;
            names.extend([now, now + 1]);
            next
        });
        assert_eq!(order, [2, 5, 7, 2]);
        assert_eq!(Scrub::resume(progress).age_s(9_000), 8, "the complete pass began at 1 s");
    }
}
