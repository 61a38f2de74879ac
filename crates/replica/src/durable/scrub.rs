//! Reads the replica's files again and again, slowly, so that damage is found while two good copies
//! remain. Otherwise cold data could rot on one replica after another, unnoticed.
//!
//! A *pass* reads the identity, and then the runs and the segments of the log that there were when it
//! began, in order of name. Files that come later have just been written, and wait for the next pass. So a
//! pass ends however fast the table grows. It reads what the next start would: each file by its name, and
//! from the device.
//!
//! A damaged run has the replica rebuilt from the others. But all that the log and the identity hold is in
//! memory too, which may be its last good copy, so those are written again. Every read also lists the
//! directory, so that their removal does not go unnoticed until their turn comes.

use std::{ops::Range, sync::Arc};

use ledgerline_storage::table::{Run, RunInfo, Verification};
use ledgerline_storage::{Disk, Fault, Inspection, Job, Lane, Log, Table, directory};
use serde::{Deserialize, Serialize};

use crate::basics::{Chore, TICK};

/// The rest after each read. A read is at least one chunk, which by default makes 42 GiB a day.
const REST_TICKS: u64 = 40;
/// A segment is read whole. It earns a rest for every so many bytes, up to a limit.
const BYTES_PER_REST: u64 = 1 << 20;
const MOST_RESTS: u64 = 4;
/// A larger table is read faster, so that a pass takes about a day.
const PASS_TICKS: u64 = 24 * 3_600_000 / TICK.as_millis() as u64;
/// Progress by this many chunks is worth a write to the log, if nothing else is being written.
const NOTEWORTHY_CHUNKS: u64 = 8;

/// It goes into every frame of the log, so a restart repeats little more than one run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The names that this pass has yet to read.
    runs: Range<u64>,
    segments: Range<u64>,
    began_unix_ms: u64,
    /// When the last complete pass began. Every byte that a start needs was intact at some time since.
    intact_unix_ms: u64,
}

#[derive(Debug, PartialEq, Eq)]
enum Part {
    Identity,
    Run(u64),
    Segment(u64),
}

pub struct Scrub {
    progress: Progress,
    identity: Arc<[u8]>,
    state: State,
    rest_ticks: u64,
    /// Since the last read began. It may have waited long for its turn, and the next makes up for that.
    ticks: u64,
    /// The size of the runs that have been finished since progress was last worth a write.
    unrecorded_bytes: u64,
}

enum State {
    Resting { until_tick: u64, unfinished: Option<Box<Verification>> },
    Reading,
}

/// What one read, and the listing that goes with it, have shown.
pub struct Findings {
    read: Scrubbed,
    has_identity_file: bool,
    missing_segments: Vec<Inspection>,
}

/// What there is to read, for the length of one call.
pub struct Files<'a> {
    pub disk: &'a Arc<dyn Disk>,
    pub table: &'a Table,
    pub log: &'a Log,
    pub chunk_bytes: usize,
    pub unix_ms: u64,
}

enum Scrubbed {
    Identity { is_intact: bool },
    Run(RunInfo, Result<Box<Verification>, Fault>),
    Segment(Inspection),
}

impl Scrub {
    pub fn resume(progress: Progress, identity: Vec<u8>) -> Self {
        let state = State::Resting { until_tick: REST_TICKS, unfinished: None };
        let identity = identity.into();
        Self { progress, identity, state, rest_ticks: REST_TICKS, ticks: 0, unrecorded_bytes: 0 }
    }

    /// A machine's replicas start together and rest for as long, so they would all read at the same
    /// instant, and its logs would wait behind them. So each begins at a `random` point of the longer rest.
    pub fn slowed_by(self, factor: u64, random: u64) -> Self {
        let rest_ticks = factor * REST_TICKS;
        let until_tick = REST_TICKS + random % (rest_ticks - REST_TICKS + 1);
        Self { rest_ticks, state: State::Resting { until_tick, unfinished: None }, ..self }
    }

    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// For how long damage can have gone unnoticed.
    pub fn age_s(&self, unix_ms: u64) -> u64 {
        let since = Some(self.progress.intact_unix_ms).filter(|&since| since > 0);
        since.map_or(0, |since| unix_ms.saturating_sub(since) / 1_000)
    }

    /// Returns the next read, once the rest is over.
    pub fn tick(&mut self, files: &Files) -> Option<Job<Result<Findings, Fault>>> {
        self.ticks += 1;
        let unfinished = match &mut self.state {
            State::Resting { until_tick, unfinished } if self.ticks >= *until_tick => {
                unfinished.take()
            }
            _ => return None,
        };
        let intact_unix_ms = self.progress.intact_unix_ms;
        let read = self.read_next(unfinished, files);
        if files.log.is_damaged() {
            self.progress.intact_unix_ms = intact_unix_ms;
        }
        (self.state, self.ticks) = (State::Reading, 0);
        let (disk, find_missing) = (files.disk.clone(), files.log.find_missing());
        Some(read.map(move |read| {
            let (read, listing) = (read?, disk.list()?);
            let has_identity_file = listing.iter().any(|name| name == directory::IDENTITY);
            let missing_segments = find_missing(&listing);
            Ok(Findings { read, has_identity_file, missing_segments })
        }))
    }

    /// Returns whether the identity is in order, and what has been seen of the log's files.
    pub fn note_findings(
        &mut self,
        findings: Findings,
        table: &Table,
    ) -> Result<(bool, Vec<Inspection>), Fault> {
        let (mut has_identity, mut inspections) =
            (findings.has_identity_file, findings.missing_segments);
        self.rest(1, None);
        match findings.read {
            Scrubbed::Identity { is_intact } => has_identity &= is_intact,
            Scrubbed::Run(_, Ok(verification)) if !verification.is_complete() => {
                self.rest(1, Some(verification));
            }
            Scrubbed::Run(run, Ok(_)) => {
                self.progress.runs.start = run.name + 1;
                self.unrecorded_bytes += run.bytes;
            }
            Scrubbed::Run(info, Err(fault)) => blame_run(table, info, fault)?,
            Scrubbed::Segment(inspection) => {
                self.progress.segments.start = inspection.name + 1;
                self.rest((inspection.read_bytes / BYTES_PER_REST).clamp(1, MOST_RESTS), None);
                inspections.push(inspection);
            }
        }
        Ok((has_identity, inspections))
    }

    pub fn write_identity(&self, disk: Arc<dyn Disk>) -> Chore {
        let own = self.identity.clone();
        Job::new(Lane::Log, move || directory::write_identity(&*disk, &own))
    }

    /// Whether the progress since this last said so is worth a write to the log.
    pub fn take_noteworthy(&mut self, chunk_bytes: usize) -> bool {
        let is_noteworthy = self.unrecorded_bytes > NOTEWORTHY_CHUNKS * chunk_bytes as u64;
        if is_noteworthy {
            self.unrecorded_bytes = 0;
        }
        is_noteworthy
    }

    fn read_next(
        &mut self,
        unfinished: Option<Box<Verification>>,
        files: &Files,
    ) -> Job<Result<Scrubbed, Fault>> {
        let runs = Vec::from_iter(files.table.runs().map(|run| run.info.name));
        let segments = Vec::from_iter(files.log.segment_names());
        let disk = files.disk.clone();
        match self.progress.next(&runs, &segments, files.unix_ms) {
            Part::Identity => {
                let own = self.identity.clone();
                Job::new(Lane::Merge, move || {
                    let is_intact = directory::has_identity(&*disk, &own)?;
                    Ok(Scrubbed::Identity { is_intact })
                })
            }
            Part::Run(name) => {
                let run = files.table.runs().find(|run| run.info.name == name);
                let info = run.expect("it was just listed").info;
                let bytes = due_bytes(files.table.disk_bytes(), self.ticks).max(files.chunk_bytes);
                // A run that has been merged away meanwhile was read by that merge.
                let unfinished = unfinished.filter(|it| it.run() == info);
                let mut check = unfinished.unwrap_or_else(|| Box::new(Verification::of(info)));
                Job::new(Lane::Merge, move || {
                    let read = Run::open(&*disk, info).and_then(|run| check.advance(&run, bytes));
                    Ok(Scrubbed::Run(info, read.map(|()| check)))
                })
            }
            Part::Segment(name) => files.log.inspect(name).map(|it| it.map(Scrubbed::Segment)),
        }
    }

    fn rest(&mut self, rests: u64, unfinished: Option<Box<Verification>>) {
        self.state =
            State::Resting { until_tick: self.ticks + rests * self.rest_ticks, unfinished };
    }
}

impl Progress {
    /// What to read next, given the names that the replica has. It may begin a new pass.
    fn next(&mut self, runs: &[u64], segments: &[u64], unix_ms: u64) -> Part {
        let first_in = |range: &Range<u64>, names: &[u64]| {
            names.iter().copied().filter(|it| range.contains(it)).min()
        };
        let run = first_in(&self.runs, runs).map(Part::Run);
        run.or(first_in(&self.segments, segments).map(Part::Segment)).unwrap_or_else(|| {
            self.intact_unix_ms = if self.began_unix_ms > 0 { self.began_unix_ms } else { unix_ms };
            self.began_unix_ms = unix_ms;
            let all = |names: &[u64]| 0..names.iter().max().map_or(0, |last| last + 1);
            (self.runs, self.segments) = (all(runs), all(segments));
            Part::Identity
        })
    }
}

/// A job could not read a run by its name.
pub fn blame_run(table: &Table, info: RunInfo, fault: Fault) -> Result<(), Fault> {
    match table.runs().find(|it| it.info == info) {
        Some(run) => Err(run.note(fault)),
        // It has been merged away or trimmed meanwhile, and its file may be gone.
        None if matches!(fault, Fault::Damaged(_)) => Ok(()),
        None => Err(fault),
    }
}

/// The share of a table that must be read for so many ticks.
fn due_bytes(table_bytes: u64, ticks: u64) -> usize {
    (table_bytes.div_ceil(PASS_TICKS) * ticks) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_of_any_size_is_read_in_a_day_however_late_the_reads_come() {
        for (table_bytes, ticks) in [(1 << 30, REST_TICKS), (4 << 40, REST_TICKS), (4 << 40, 4_000)]
        {
            let reads = 24 * 3_600_000 / (TICK.as_millis() as u64 * ticks);
            assert!(reads * due_bytes(table_bytes, ticks) as u64 >= table_bytes);
        }
    }

    #[test]
    fn replicas_that_share_a_disk_begin_all_over_their_rest_and_a_lone_one_at_once() {
        let first_ticks = |factor| {
            let first =
                |random| Scrub::resume(<_>::default(), Vec::new()).slowed_by(factor, random);
            let tick = |scrub: Scrub| match scrub.state {
                State::Resting { until_tick, .. } => until_tick,
                State::Reading => unreachable!(),
            };
            std::collections::BTreeSet::from_iter((0..1_000).map(first).map(tick))
        };
        assert_eq!(first_ticks(1), [REST_TICKS].into());
        assert!(first_ticks(7).into_iter().eq(REST_TICKS..=7 * REST_TICKS));
    }

    #[test]
    fn a_pass_ends_although_runs_are_added_faster_than_they_are_read() {
        let (mut progress, mut names) = (Progress::default(), vec![7, 2, 5]);
        let order = [1_000, 2_000, 3_000, 4_000, 5_000, 6_000, 7_000].map(|now| {
            let next = progress.next(&names, &[4, now], now);
            match next {
                Part::Identity => {}
                Part::Run(name) => progress.runs.start = name + 1,
                Part::Segment(name) => progress.segments.start = name + 1,
            }
            names.extend([now, now + 1]);
            next
        });
        use Part::*;
        assert_eq!(order, [Identity, Run(2), Run(5), Run(7), Segment(4), Identity, Run(2)]);
        let scrub = Scrub::resume(progress, Vec::new());
        assert_eq!(scrub.age_s(9_000), 8, "the complete pass began at 1 s");
    }
}
