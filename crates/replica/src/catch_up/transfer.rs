//! Copies a checkpoint to a hollow replica, from any of the others, if none has the log that it missed.
//!
//! The hollow one says what it *wants*, and its source *offers* a manifest. It then fetches the runs
//! one chunk at a time, which paces the copy to its disk. If its log has skipped further meanwhile it
//! asks again, and fetches only the runs that it lacks. Raft knows nothing of this, and so neither
//! terms nor leaders matter: whatever a replica has applied is replicated.
//!
//! The log records which runs have arrived, so the copy goes on after a restart of either side.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, sync::Arc};

use bytes::Bytes;
use ledgerline_model::Membership;
use ledgerline_protocol::probe;
use ledgerline_storage::table::{Run, RunInfo};
use ledgerline_storage::{Access, Disk, Fault, File, Job, Lane, directory};
use serde::{Deserialize, Serialize};

use crate::catch_up::large_state::{LargeState, StateInfo};
use crate::catch_up::pacing::{FIRST_PIECE_BYTES, Large, Pace};
use crate::durable::checkpoint::{Checkpoint, Manifest};
use crate::message::Message;
use crate::{Finished, Member, Position, Replica};

/// Ticks without progress after which a request is repeated.
pub const REPEAT_TICKS: u32 = 8;
/// Another peer's runs are not the same, so a copy that has begun is not lightly given up: only
/// when its source has been silent for the shorter time, or has sent nothing of use for the longer.
/// Either is extended by the time that the copy has taken, which is what it would cost to begin again.
pub const SILENCE_TICKS: u32 = 40;
pub const ABANDON_TICKS: u32 = 400;
/// How often the log records a copy's progress. A hollow replica cannot reuse its log, so not after every run (guessed).
const RECORDED_STEPS: u64 = 16;

pub struct Transfers {
    uploads: [Option<Upload>; Membership::MOST],
    /// How many in a row a peer has had no room for.
    too_large_offers: u64,
    pub source: Member,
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

/// What the log records of a copy that is under way.
#[derive(Serialize, Deserialize)]
pub struct Progress {
    pub source: Member,
    pub runs: Vec<RunInfo>,
}

pub struct Upload {
    pub checkpoint: Checkpoint,
    large_state: Option<StateInfo>,
    pub idle_ticks: u32,
    /// Repeated fetches must not pile up behind a slow disk.
    is_reading: bool,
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

impl Transfers {
    pub fn new(source: Member, copied: Vec<Arc<Run>>) -> Self {
        let (uploads, copy) = Default::default();
        Self {
            uploads,
            too_large_offers: 0,
            source,
            offer: None,
            state: None,
            pace: Pace::default(),
            idle_ticks: 0,
            invested_ticks: 0,
            copy,
            copied,
        }
    }

    /// Returns whether the progress is now worth recording.
    fn add_copy(&mut self, copy: Arc<Run>) -> bool {
        let offered: u64 = self.offer.iter().flat_map(|it| &it.runs).map(|run| run.bytes).sum();
        let step = |bytes: u64| bytes * RECORDED_STEPS / offered.max(1);
        let before: u64 = self.copied.iter().map(|run| run.info.bytes).sum();
        let is_next_step = step(before + copy.info.bytes) > step(before);
        self.copied.push(copy);
        is_next_step
    }

    pub fn progress(&self) -> Option<Progress> {
        let runs = Vec::from_iter(self.copied.iter().map(|run| run.info));
        (!runs.is_empty()).then_some(Progress { source: self.source, runs })
    }

    /// They hold the old table open.
    pub fn end_uploads(&mut self) -> impl Send + use<> {
        mem::take(&mut self.uploads)
    }

    pub fn upload(&mut self, to: Member) -> Option<&mut Upload> {
        self.uploads[to.0].as_mut()
    }

    /// The source is at work for this replica, though it has sent nothing.
    pub fn note_sign_of_life(&mut self) {
        self.idle_ticks = 0;
    }

    /// Every run that is held open for a peer has a name below this.
    pub fn offered_below(&self) -> u64 {
        let runs = self.uploads.iter().flatten().flat_map(|upload| &upload.checkpoint.runs);
        runs.map(|run| run.info.name + 1).max().unwrap_or(0)
    }
}

impl Replica {
    /// Its table is going to be replaced, and may be given up before then.
    pub(crate) fn is_copying(&self) -> bool {
        self.is_hollow() && self.gap.is_none()
    }

    pub(crate) fn end_upload_if_held(&mut self, peer: Member, applied_index: u64) {
        let is_held = |it: &mut Upload| it.checkpoint.manifest.position.index <= applied_index;
        if let Some(upload) = self.transfers.uploads[peer.0].take_if(is_held) {
            self.table.drop_later(upload);
        }
    }

    /// The source of a copy that is too large compacts its table, at longer and longer intervals.
    pub(crate) fn handle_decline(&mut self, from: Member, is_too_large: bool) {
        let Some(upload) = self.transfers.uploads[from.0].take() else { return };
        self.table.drop_later(upload);
        self.transfers.too_large_offers += u64::from(is_too_large);
        if is_too_large && self.transfers.too_large_offers.is_power_of_two() {
            self.checkpoints.insist_on_compaction();
        }
    }

    pub(crate) fn handle_want(&mut self, to: Member, index: u64) {
        let suffices = |checkpoint: &Checkpoint| checkpoint.manifest.position.index >= index;
        let upload = &mut self.transfers.uploads[to.0];
        if !upload.as_ref().is_some_and(|upload| suffices(&upload.checkpoint)) {
            let checkpoint = Some(self.checkpoints.latest.clone()).filter(suffices);
            let small_bytes = FIRST_PIECE_BYTES.min(self.tuning.chunk_bytes);
            *upload = checkpoint.map(|checkpoint| Upload::new(checkpoint, small_bytes));
        }
        if let Some(upload) = upload {
            let (answer, offer) = (Large::Offer { position: upload.position() }, upload.offer());
            if !self.has_just_answered(to, answer) {
                self.send_answer(to, answer, offer);
            }
        } else if index <= self.applied.index {
            probe!("a checkpoint is taken for a hollow replica");
            self.checkpoints.wanted_index = self.checkpoints.wanted_index.max(index);
        }
    }

    pub(crate) fn handle_fetch(&mut self, to: Member, hash: u64, offset: u64, most: usize) {
        let is_repeated = self.has_just_answered(to, Large::Chunk { run: hash, offset });
        let Some(upload) = &mut self.transfers.uploads[to.0] else { return };
        (upload.idle_ticks, self.transfers.too_large_offers) = (0, 0);
        if is_repeated || upload.is_reading {
            return;
        }
        let most = most.min(self.tuning.chunk_bytes);
        if upload.large_state.is_some_and(|it| it.hash() == hash) {
            let state = &upload.checkpoint.manifest.state;
            let rest = state.slice(state.len().min(offset as usize)..);
            return self.handle_chunk_read(to, hash, offset, rest.slice(..most.min(rest.len())));
        }
        let Some(run) = upload.run(hash) else { return };
        upload.is_reading = true;
        let read = Job::new(Lane::Copy, move || run.read_raw(run.info.start + offset, most));
        self.spawn(read, move |bytes| Finished::ChunkRead {
            to,
            run: hash,
            offset,
            bytes: bytes.into(),
        });
    }

    pub(crate) fn handle_chunk_read(&mut self, to: Member, run: u64, offset: u64, bytes: Bytes) {
        if let Some(upload) = &mut self.transfers.uploads[to.0] {
            upload.is_reading = false;
            self.send_answer(
                to,
                Large::Chunk { run, offset },
                Message::Chunk { run, offset, bytes },
            );
        }
    }

    /// The peer's copy did not match its hash. If the original does not either, this stops
    /// the replica; otherwise the peer simply tries again.
    pub(crate) fn handle_bad_copy(&mut self, from: Member, hash: u64) {
        if let Some(run) = self.transfers.uploads[from.0].as_ref().and_then(|it| it.run(hash)) {
            probe!("a copy of a run is bad");
            self.spawn(Job::new(Lane::Copy, move || run.verify_raw()), |()| Finished::Chore);
        }
    }

    pub(crate) fn handle_offer(
        &mut self,
        from: Member,
        manifest: Manifest,
        state: Option<StateInfo>,
    ) {
        let own_state = self.transfers.state.as_ref().map(|it| it.info);
        let is_news = self.transfers.offer.as_ref().is_none_or(|offer| {
            offer.position <= manifest.position
                && (offer.position, &offer.runs, own_state)
                    != (manifest.position, &manifest.runs, state)
        });
        if from != self.transfers.source || !self.is_copying() {
            return;
        }
        if is_news {
            self.discard_copies_except(&manifest.runs);
            self.transfers.offer = Some(manifest);
            if state != own_state {
                self.transfers.state = state.map(LargeState::new);
            }
            self.make_room_for_copy();
            if !self.replacing.is_waiting() {
                self.note_progress();
            }
        }
        self.decline_if_waiting();
    }

    pub(crate) fn handle_chunk(&mut self, hash: u64, offset: u64, bytes: Bytes) {
        let wanted = matches!(&self.transfers.copy, Copy::Fetching(partial)
            if (partial.info.hash, partial.offset) == (hash, offset));
        let state = self.transfers.state.as_mut().filter(|it| it.wanted() == Some((hash, offset)));
        if !wanted && state.is_none() {
            return;
        }
        self.stats.snapshot_bytes_received += bytes.len() as u64;
        self.transfers.pace.note_piece(bytes.len(), self.ticks);
        if let Some(state) = state {
            state.add(&bytes);
            return self.note_progress();
        }
        let Copy::Fetching(mut partial) = mem::replace(
            &mut self.transfers.copy,
            Copy::Writing(hash, offset + bytes.len() as u64),
        ) else {
            unreachable!()
        };
        let disk = self.disk.clone();
        let write = Job::new(Lane::Copy, move || {
            partial.append(&*disk, &bytes)?;
            if partial.offset < partial.info.bytes {
                return Ok(Finished::ChunkWritten(partial));
            }
            partial.finish(&*disk).map(Finished::Copy)
        });
        self.spawn(write, |finished| finished);
    }

    pub(crate) fn handle_chunk_written(&mut self, partial: Partial) {
        let is_written =
            matches!(self.transfers.copy, Copy::Writing(_, end) if end == partial.offset);
        self.transfers.copy = Copy::Fetching(partial);
        if !is_written {
            self.room.note_full();
        }
        self.note_progress();
    }

    pub(crate) fn handle_copied(&mut self, copy: Option<Arc<Run>>) {
        let Copy::Writing(run, _) = mem::take(&mut self.transfers.copy) else { unreachable!() };
        match copy {
            Some(copy) => {
                if self.transfers.add_copy(copy) {
                    self.record_latest_again();
                }
            }
            None => self.send(self.transfers.source, Message::BadCopy { run }),
        }
        self.note_progress();
    }

    pub(crate) fn tick_transfers(&mut self) {
        for slot in &mut self.transfers.uploads {
            let abandoned = slot.take_if(|upload| {
                upload.idle_ticks += 1;
                upload.idle_ticks > ABANDON_TICKS
            });
            abandoned.into_iter().for_each(|upload| self.table.drop_later(upload));
        }
        if !self.is_copying() {
            return;
        }
        let Transfers { source, offer, idle_ticks, invested_ticks, copy, .. } = &mut self.transfers;
        if matches!(copy, Copy::Writing(..)) {
            return *invested_ticks += 1;
        }
        *idle_ticks += 1;
        let is_sending = offer.is_some() && self.links[source.0].silent_ticks < SILENCE_TICKS;
        if *idle_ticks > *invested_ticks + if is_sending { ABANDON_TICKS } else { SILENCE_TICKS } {
            probe!("a hollow replica turns to its other peer");
            let next = source.others(self.links.len()).find(|&peer| peer != self.me);
            (*source, *offer) = (next.expect("a third member"), None);
            (*idle_ticks, *invested_ticks, self.transfers.pace) = Default::default();
            self.ask_for_offer();
        } else if *idle_ticks % REPEAT_TICKS == 0
            && self.replacing.is_offer_due(self.ticks, REPEAT_TICKS)
        {
            // The source may have restarted, and forgotten what it offered.
            self.ask_for_offer();
            self.fetch();
        }
    }

    /// Installs a copy that is complete, once the log is known to lead on from it.
    pub(crate) fn finish_download(&mut self) {
        let Transfers { offer: Some(offer), copy: Copy::None, copied, .. } = &self.transfers else {
            return;
        };
        let logged = self.raft.store().base().index..=self.replicated_index();
        if logged.contains(&offer.position.index)
            && self.transfers.state.as_ref().is_none_or(|it| it.wanted().is_none())
            && let Ok(runs) = match_copies(&offer.runs, copied, self.table.runs())
        {
            self.transfers.copied.retain(|copy| !runs.iter().any(|run| Arc::ptr_eq(run, copy)));
            self.discard_copies_except(&[]);
            self.transfers.invested_ticks = 0;
            let mut manifest = self.transfers.offer.take().expect("it was just here");
            if let Some(state) = self.transfers.state.take() {
                manifest.state = state.into_bytes();
            }
            self.install(Checkpoint { manifest, runs });
        }
    }

    /// How much of the offer has yet to arrive, and its index.
    pub(crate) fn missing_bytes(&self) -> Option<(u64, u64)> {
        let Transfers { offer, copy, copied, .. } = &self.transfers;
        let Manifest { runs, position, .. } = offer.as_ref()?;
        let held = BTreeSet::from_iter(self.table.runs().chain(copied).map(|run| run.info.hash));
        let arrived = |run: &RunInfo| match copy {
            _ if held.contains(&run.hash) => run.bytes,
            Copy::Fetching(partial) if partial.info.hash == run.hash => partial.offset,
            Copy::Writing(hash, bytes) if *hash == run.hash => run.bytes.min(*bytes),
            _ => 0,
        };
        Some((runs.iter().map(|run| run.bytes - arrived(run)).sum(), position.index))
    }

    /// The size of the table's runs that the offer does not have, if there are any.
    pub(crate) fn replaceable_bytes(&self) -> Option<u64> {
        let offered = self.transfers.offer.iter().flat_map(|offer| &offer.runs);
        let offered = BTreeSet::from_iter(offered.map(|run| run.hash));
        let others = self.table.runs().filter(|run| !offered.contains(&run.info.hash));
        others.map(|run| run.info.bytes).reduce(|a, b| a + b)
    }

    pub(crate) fn continue_download(&mut self) {
        if !self.is_copying() {
            return;
        }
        let base = self.raft.store().base();
        if self.transfers.offer.as_ref().is_none_or(|offer| offer.position < base) {
            self.ask_for_offer();
        }
        self.fetch();
    }

    fn note_progress(&mut self) {
        // A wait that was long enough for a request to be repeated bought nothing.
        self.transfers.invested_ticks +=
            mem::take(&mut self.transfers.idle_ticks).min(REPEAT_TICKS);
        self.continue_download();
    }

    fn ask_for_offer(&mut self) {
        self.send(self.transfers.source, Message::Want { index: self.raft.store().base().index });
    }

    /// Asks for the next chunk that is missing, if one is.
    fn fetch(&mut self) {
        if let Transfers { offer: Some(offer), copy: Copy::Fetching(partial), .. } =
            &mut self.transfers
            && offer.runs.iter().all(|run| run.hash != partial.info.hash)
        {
            probe!("a newer offer makes a half-copied run useless");
            let (name, file) = (partial.info.name, partial.file.take());
            self.transfers.copy = Copy::None;
            file.into_iter().for_each(|file| self.discard(name, file));
        }
        self.measure_room();
        let missing = self.missing_bytes().map_or(0, |(bytes, _)| bytes);
        let has_room = self.room.for_catching_up(0) >= missing.min(self.tuning.chunk_bytes as u64);
        let Transfers { source, offer: Some(offer), copy, copied, state, pace, .. } =
            &mut self.transfers
        else {
            return;
        };
        if !self.replacing.may_fetch() || !has_room {
            return;
        }
        if let Copy::None = copy
            && let Err(mut info) = match_copies(&offer.runs, copied, self.table.runs())
        {
            info.name = self.table.new_name();
            *copy = Copy::Fetching(Partial { info, file: None, offset: 0 });
        }
        let wanted = match copy {
            Copy::Fetching(Partial { info, offset, .. }) => Some((info.hash, *offset)),
            Copy::None => state.as_ref().and_then(LargeState::wanted),
            Copy::Writing(..) => None,
        };
        if let Some((run, offset)) = wanted {
            let (source, most) = (*source, pace.ask(self.ticks));
            self.send(source, Message::Fetch { run, offset, most });
        }
    }

    /// No peer has the rest of the copy, so what has arrived may be all that is left of some commits.
    pub(crate) fn set_copies_aside(&mut self) {
        let Transfers { offer, state, copy, copied, .. } = &mut self.transfers;
        (*offer, *state) = (None, None);
        let mut files = Vec::from_iter(copied.drain(..).map(|run| (run.info.name, run.info.bytes)));
        if let Copy::Fetching(Partial { info, file, offset }) = copy {
            files.extend(file.is_some().then_some((info.name, *offset)));
            *copy = Copy::None;
        }
        if files.is_empty() {
            return;
        }
        self.set_aside.note_more(files.iter().map(|it| it.1).sum());
        let names = Vec::from_iter(files.iter().map(|it| Run::file_name(it.0)));
        let disk = self.disk.clone();
        let rename = Job::new(Lane::Log, move || directory::set_aside(&*disk, &names));
        self.spawn(rename, |()| Finished::Chore);
    }

    fn discard_copies_except(&mut self, runs: &[RunInfo]) {
        let is_useless = |copy: &mut Arc<Run>| runs.iter().all(|run| run.hash != copy.info.hash);
        for copy in Vec::from_iter(self.transfers.copied.extract_if(.., is_useless)) {
            self.discard(copy.info.name, copy);
        }
    }

    /// A start does without the copies that it does not find, so a removal need wait for no checkpoint.
    fn discard(&mut self, name: u64, handle: impl Send + 'static) {
        let disk = self.disk.clone();
        let remove = Job::new(Lane::Cleanup, move || {
            drop(handle);
            disk.remove(&Run::file_name(name))
        });
        self.spawn(remove, |()| Finished::Chore);
    }
}

impl Upload {
    fn new(checkpoint: Checkpoint, small_bytes: usize) -> Self {
        let state = &checkpoint.manifest.state;
        let large_state = (state.len() > small_bytes).then(|| StateInfo::of(state));
        Self { checkpoint, large_state, idle_ticks: 0, is_reading: false }
    }

    fn offer(&self) -> Message {
        let mut manifest = self.checkpoint.manifest.clone();
        if self.large_state.is_some() {
            manifest.state.clear();
        }
        Message::Offer(manifest, self.large_state)
    }

    pub fn position(&self) -> Position {
        self.checkpoint.manifest.position
    }

    fn run(&self, hash: u64) -> Option<Arc<Run>> {
        self.checkpoint.runs.iter().find(|run| run.info.hash == hash).cloned()
    }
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
