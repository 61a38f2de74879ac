//! Copies a checkpoint to a hollow replica, from any of the others, if none has the log that it missed.
//!
//! The hollow one says what it *wants*, and its source *offers* a manifest. It then fetches the runs
//! one chunk at a time, which paces the copy to its disk. If its log has skipped further meanwhile it
//! asks again, and fetches only the runs that it lacks. Raft knows nothing of this, and the source need not
//! lead: whatever a replica has applied is replicated. But a founder may have overruled it since, so a copy counts
//! only if the log has the very entry that it ends with.
//!
//! The log records which runs have arrived, so the copy goes on after a restart of either side.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use ledgerline_protocol::probe;
use ledgerline_storage::table::{Run, RunInfo};
use ledgerline_storage::{Access, Disk, Fault, File, Job, Lane, Table, directory};

use crate::basics::{Chore, Member, Position};
use crate::catch_up::large_state::{LargeState, StateInfo};
use crate::catch_up::pacing::{ABANDON_TICKS, Pace, REPEAT_TICKS, SILENCE_TICKS};
use crate::durable::manifest::{Checkpoint, Manifest};
use crate::durable::record::CopyProgress;

/// How often the log records a copy's progress. A hollow replica cannot reuse its log, so not after every run (guessed).
const RECORDED_STEPS: u64 = 16;

/// The hollow replica's side of a copy. The source's is in `uploads`.
pub struct Download {
    disk: Arc<dyn Disk>,
    source: Member,
    offer: Option<Manifest>,
    /// The offer's, if it came without. It is fetched last, since a newer offer would have another.
    state: Option<LargeState>,
    pace: Pace,
    idle_ticks: u32,
    /// For how long this source has been delivering.
    invested_ticks: u32,
    /// Outlives an offer, because its job may still be running.
    copy: Copy,
    /// Runs copied so far.
    copied: Vec<Arc<Run>>,
}

#[derive(Default)]
enum Copy {
    #[default]
    None,
    Fetching(Partial),
    /// A job has the [`Partial`] of the run with this hash, of which so much has arrived.
    Writing(u64, u64),
}

/// A run that is being copied.
pub struct Partial {
    info: RunInfo,
    file: Option<Arc<dyn File>>,
    /// How much has arrived.
    offset: u64,
}

/// What a chunk turned out to be part of.
pub enum Arrival {
    OfState,
    OfRun(Job<Result<Stored, Fault>>),
}

/// The result of writing a chunk.
pub enum Stored {
    Part(Partial),
    /// `None` if what arrived is not the run that was offered.
    Whole(Option<Arc<Run>>),
}

/// What a wait has come to.
#[derive(Debug, PartialEq, Eq)]
pub enum Overdue {
    AskAgain,
    NewSource,
}

impl Download {
    pub fn new(disk: Arc<dyn Disk>, source: Member, copied: Vec<Arc<Run>>) -> Self {
        let (offer, state, pace, copy) = Default::default();
        Self { disk, source, offer, state, pace, idle_ticks: 0, invested_ticks: 0, copy, copied }
    }

    pub fn source(&self) -> Member {
        self.source
    }

    /// A replica that has just become hollow tries its leader first.
    pub fn begin_with(&mut self, leader: Option<Member>) {
        self.source = leader.unwrap_or(self.source);
    }

    pub fn progress(&self) -> Option<CopyProgress> {
        let runs = Vec::from_iter(self.copied.iter().map(|run| run.info));
        (!runs.is_empty()).then_some(CopyProgress { source: self.source, runs })
    }

    /// Whether it has no offer that a log which begins after `base` leads on from.
    pub fn needs_offer(&self, base: Position) -> bool {
        self.offer.as_ref().is_none_or(|offer| offer.position < base)
    }

    /// `None` if the offer is no news. Otherwise the removals of the copies that it makes useless.
    pub fn accept_offer(
        &mut self,
        manifest: Manifest,
        state: Option<StateInfo>,
    ) -> Option<Vec<Chore>> {
        let own_state = self.state.as_ref().map(|it| it.info);
        let is_news = self.offer.as_ref().is_none_or(|offer| {
            offer.position <= manifest.position
                && (offer.position, &offer.runs, own_state)
                    != (manifest.position, &manifest.runs, state)
        });
        let removals = is_news.then(|| self.discard_copies_except(&manifest.runs))?;
        self.offer = Some(manifest);
        if state != own_state {
            self.state = state.map(LargeState::new);
        }
        Some(removals)
    }

    /// Gives up a half-copied run that the offer does not have.
    pub fn discard_useless_part(&mut self) -> Option<Chore> {
        let Copy::Fetching(partial) = &mut self.copy else { return None };
        if self.offer.as_ref()?.runs.iter().any(|run| run.hash == partial.info.hash) {
            return None;
        }
        probe!("a newer offer makes a half-copied run useless");
        let (name, file) = (partial.info.name, partial.file.take());
        self.copy = Copy::None;
        Some(discard(&self.disk, name, file?))
    }

    /// The hash, the offset and the size of the next chunk that is missing, unless the last is being written.
    pub fn ask(&mut self, table: &mut Table, tick: u64) -> Option<(u64, u64, usize)> {
        let offer = self.offer.as_ref()?;
        if let Copy::None = self.copy
            && let Err(mut info) = match_copies(&offer.runs, &self.copied, table.runs())
        {
            info.name = table.new_name();
            self.copy = Copy::Fetching(Partial { info, file: None, offset: 0 });
        }
        let (hash, offset) = match &self.copy {
            Copy::Fetching(Partial { info, offset, .. }) => (info.hash, *offset),
            Copy::None => self.state.as_ref()?.wanted()?,
            Copy::Writing(..) => return None,
        };
        Some((hash, offset, self.pace.ask(tick)))
    }

    /// `None` if the chunk is not the one awaited.
    pub fn add_chunk(
        &mut self,
        hash: u64,
        offset: u64,
        bytes: Bytes,
        tick: u64,
    ) -> Option<Arrival> {
        let wanted = matches!(&self.copy, Copy::Fetching(partial)
            if (partial.info.hash, partial.offset) == (hash, offset));
        let state = self.state.as_mut().filter(|it| it.wanted() == Some((hash, offset)));
        if !wanted && state.is_none() {
            return None;
        }
        self.pace.note_piece(bytes.len(), tick);
        if let Some(state) = state {
            state.add(&bytes);
            return Some(Arrival::OfState);
        }
        let writing = Copy::Writing(hash, offset + bytes.len() as u64);
        let Copy::Fetching(mut partial) = mem::replace(&mut self.copy, writing) else {
            unreachable!()
        };
        let disk = self.disk.clone();
        Some(Arrival::OfRun(Job::new(Lane::Copy, move || {
            partial.append(&*disk, &bytes)?;
            if partial.offset < partial.info.bytes {
                return Ok(Stored::Part(partial));
            }
            partial.finish(&*disk).map(Stored::Whole)
        })))
    }

    /// Returns false if the disk had no room for the chunk.
    pub fn handle_part(&mut self, partial: Partial) -> bool {
        let is_written = matches!(self.copy, Copy::Writing(_, end) if end == partial.offset);
        self.copy = Copy::Fetching(partial);
        is_written
    }

    /// Returns whether the progress is now worth recording, or else the hash of the run that came out wrong.
    pub fn handle_whole(&mut self, copy: Option<Arc<Run>>) -> Result<bool, u64> {
        let Copy::Writing(hash, _) = mem::take(&mut self.copy) else { unreachable!() };
        let copy = copy.ok_or(hash)?;
        let offered: u64 = self.offer.iter().flat_map(|it| &it.runs).map(|run| run.bytes).sum();
        let step = |bytes: u64| bytes * RECORDED_STEPS / offered.max(1);
        let before: u64 = self.copied.iter().map(|run| run.info.bytes).sum();
        let is_next_step = step(before + copy.info.bytes) > step(before);
        self.copied.push(copy);
        Ok(is_next_step)
    }

    pub fn note_progress(&mut self) {
        // A wait that was long enough for a request to be repeated bought nothing.
        self.invested_ticks += mem::take(&mut self.idle_ticks).min(REPEAT_TICKS);
    }

    /// The source is at work for this replica, though it has sent nothing.
    pub fn note_sign_of_life(&mut self) {
        self.idle_ticks = 0;
    }

    /// `silent_ticks` is the source's silence, and `next` is the peer to turn to after it.
    pub fn tick(&mut self, silent_ticks: u32, next: Member) -> Option<Overdue> {
        let Self { offer, idle_ticks, invested_ticks, copy, .. } = self;
        if matches!(copy, Copy::Writing(..)) {
            *invested_ticks += 1;
            return None;
        }
        *idle_ticks += 1;
        let is_sending = offer.is_some() && silent_ticks < SILENCE_TICKS;
        if *idle_ticks > *invested_ticks + if is_sending { ABANDON_TICKS } else { SILENCE_TICKS } {
            probe!("a hollow replica turns to its other peer");
            self.turn_to(next);
            return Some(Overdue::NewSource);
        }
        (*idle_ticks % REPEAT_TICKS == 0).then_some(Overdue::AskAgain)
    }

    /// The last entry that the offer has applied.
    pub fn offered(&self) -> Option<Position> {
        self.offer.as_ref().map(|offer| offer.position)
    }

    /// Forgets the offer.
    pub fn turn_to(&mut self, source: Member) {
        (self.source, self.offer) = (source, None);
        (self.idle_ticks, self.invested_ticks, self.pace) = Default::default();
    }

    /// The copy, once it is complete and its index is among the `logged`, with the removals of what is left over.
    pub fn finish(
        &mut self,
        table: &Table,
        logged: RangeInclusive<u64>,
    ) -> Option<(Checkpoint, Vec<Chore>)> {
        let offer = self.offer.as_ref().filter(|it| logged.contains(&it.position.index))?;
        let runs = self.arrived_runs(offer, table)?;
        self.copied.retain(|copy| !runs.iter().any(|run| Arc::ptr_eq(run, copy)));
        self.invested_ticks = 0;
        let mut manifest = self.offer.take().expect("it was just here");
        if let Some(state) = self.state.take() {
            manifest.state = state.into_bytes();
        }
        Some((Checkpoint { manifest, runs }, self.discard_copies_except(&[])))
    }

    pub fn is_complete(&self, table: &Table) -> bool {
        self.offer.as_ref().is_some_and(|offer| self.arrived_runs(offer, table).is_some())
    }

    /// `None` while any part of the offer is missing.
    fn arrived_runs(&self, offer: &Manifest, table: &Table) -> Option<Vec<Arc<Run>>> {
        let lacks_state = self.state.as_ref().is_some_and(|it| it.wanted().is_some());
        if lacks_state || !matches!(self.copy, Copy::None) {
            return None;
        }
        match_copies(&offer.runs, &self.copied, table.runs()).ok()
    }

    /// Forgets the offer, and returns the removals of what has arrived. A chunk that is being written goes with a later call.
    pub fn abandon(&mut self) -> Vec<Chore> {
        (self.offer, self.state) = (None, None);
        let mut removals = self.discard_copies_except(&[]);
        if let Copy::Fetching(Partial { info, file, .. }) = &mut self.copy {
            removals.extend(file.take().map(|it| discard(&self.disk, info.name, it)));
            self.copy = Copy::None;
        }
        removals
    }

    pub fn offered_bytes(&self) -> Option<u64> {
        Some(self.offer.as_ref()?.runs.iter().map(|run| run.bytes).sum())
    }

    /// How much of the offer has yet to arrive, and its index.
    pub fn missing_bytes(&self, table: &Table) -> Option<(u64, u64)> {
        let Self { offer, copy, copied, .. } = self;
        let Manifest { runs, position, .. } = offer.as_ref()?;
        let held = BTreeSet::from_iter(table.runs().chain(copied).map(|run| run.info.hash));
        let arrived = |run: &RunInfo| match copy {
            _ if held.contains(&run.hash) => run.bytes,
            Copy::Fetching(partial) if partial.info.hash == run.hash => partial.offset,
            Copy::Writing(hash, bytes) if *hash == run.hash => run.bytes.min(*bytes),
            _ => 0,
        };
        Some((runs.iter().map(|run| run.bytes - arrived(run)).sum(), position.index))
    }

    /// The size of the table's runs that the offer does not have, if there are any.
    pub fn replaceable_bytes(&self, table: &Table) -> Option<u64> {
        let offered = self.offer.iter().flat_map(|offer| &offer.runs);
        let offered = BTreeSet::from_iter(offered.map(|run| run.hash));
        let others = table.runs().filter(|run| !offered.contains(&run.info.hash));
        others.map(|run| run.info.bytes).reduce(|a, b| a + b)
    }

    /// No peer has the rest of the copy, so what has arrived may be all that is left of some commits. Returns its size.
    pub fn set_aside(&mut self) -> Option<(u64, Chore)> {
        let Self { offer, state, copy, copied, .. } = self;
        (*offer, *state) = (None, None);
        let mut files = Vec::from_iter(copied.drain(..).map(|run| (run.info.name, run.info.bytes)));
        if let Copy::Fetching(Partial { info, file, offset }) = copy {
            files.extend(file.is_some().then_some((info.name, *offset)));
            *copy = Copy::None;
        }
        let bytes = files.iter().map(|it| it.1).reduce(|a, b| a + b)?;
        let names = Vec::from_iter(files.iter().map(|it| Run::file_name(it.0)));
        let disk = self.disk.clone();
        Some((bytes, Job::new(Lane::Log, move || directory::set_aside(&*disk, &names))))
    }

    fn discard_copies_except(&mut self, runs: &[RunInfo]) -> Vec<Chore> {
        let is_useless = |copy: &mut Arc<Run>| runs.iter().all(|run| run.hash != copy.info.hash);
        let useless = self.copied.extract_if(.., is_useless);
        useless.map(|copy| discard(&self.disk, copy.info.name, copy)).collect()
    }
}

/// A start does without the copies that it does not find, so a removal need wait for no checkpoint.
fn discard(disk: &Arc<dyn Disk>, name: u64, handle: impl Send + 'static) -> Chore {
    let disk = disk.clone();
    Job::new(Lane::Cleanup, move || {
        drop(handle);
        disk.remove(&Run::file_name(name))
    })
}

/// A copy of its own for each of the runs, or else the first run that has none. The table has
/// some of them if its last copy came from the same source, not long ago.
fn match_copies<'a>(
    runs: &[RunInfo],
    copied: &'a [Arc<Run>],
    table: impl Iterator<Item = &'a Arc<Run>>,
) -> Result<Vec<Arc<Run>>, RunInfo> {
    let mut by_hash = BTreeMap::<u64, Vec<_>>::new();
    for copy in table.chain(copied) {
        by_hash.entry(copy.info.hash).or_default().push(copy);
    }
    let mut take =
        |run: &RunInfo| by_hash.get_mut(&run.hash).and_then(Vec::pop).cloned().ok_or(*run);
    runs.iter().map(&mut take).collect()
}

impl Partial {
    fn append(&mut self, disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(disk.create(&Run::file_name(self.info.name), Access::Bulk)?),
        };
        match file.write_if_room(self.info.start + self.offset, bytes) {
            Ok(()) => self.offset += bytes.len() as u64,
            // The chunk is fetched again when there is room.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// `None` if what arrived is not the run that was offered.
    fn finish(self, disk: &dyn Disk) -> Result<Option<Arc<Run>>, Fault> {
        self.file.expect("a run is never empty").sync()?;
        disk.sync()?;
        match Run::open(disk, self.info).map(Arc::new).and_then(|run| run.verify().map(|()| run)) {
            Err(Fault::Damaged(_)) => {
                disk.remove(&Run::file_name(self.info.name))?;
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

#[cfg(test)]
mod tests;
