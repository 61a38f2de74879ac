//! The *trail*: entries that a coordinator's replica has applied, and that readers may still want.
//!
//! A start applies again whatever follows the last checkpoint. So an entry needs a file only if it is still wanted
//! when a checkpoint passes it, or when memory is full, and a reader that keeps up causes no writes. The file is
//! synced ahead of the checkpoint's flush, in the same lane.
//!
//! There may be gaps between the files, as when the table was replaced by a copy, or one was damaged. A reader that
//! meets a gap turns to another replica, until `backfill` has filled it.

mod upkeep;

use std::{collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use ledgerline_model::{GroupKind, Timestamp};
use ledgerline_protocol::lending::{AppliedEntry, LogCursor, Stretch};
use ledgerline_protocol::{Tuning, probe};
use ledgerline_storage::{Disk, Fault, Job, Lane};

use self::upkeep::Upkeep;
use super::backfill::{Filled, Piece, Wish};
use super::files::{Files, Place, Span};
use super::{Finished, cursor_after, image::Image};
use crate::basics::Position;
use crate::rollback::content;
use crate::space::disk_space::DiskSpace;

/// What an entry counts for besides its content.
pub(super) const ENTRY_BYTES: usize = 128;
/// A file has about this many of [`Tuning::chunk_bytes`], which makes 4 MiB by default.
const CHUNKS_PER_FILE: usize = 8;
/// Beyond this, entries that the disk has no room for are given up. A disk that is only slow holds its replica back.
const MOST_MEMORY_BYTES: usize = 128 << 20;
/// One replica's files take at most this share of the disk.
const DISK_DIVISOR: u64 = 20;
/// The catalog logs a few megabytes a day, so it keeps this much without being asked, and all of its last day.
const CATALOG_BYTES: u64 = 64 << 20;
const DAY_MS: u64 = 24 * 3_600 * 1_000;

pub struct Trail {
    on_disk: Arc<Files>,
    file_bytes: usize,
    catch_up_bytes: usize,
    /// Zero for a shard, whose log nobody reads.
    most_disk_bytes: u64,
    /// So much stays whatever its age. Only the catalog has any.
    ageless_bytes: u64,
    wanted: Wanted,
    /// In the order of their beginnings, like the next. A fetched one may overlap others, or enclose them.
    files: VecDeque<Span>,
    disk_bytes: u64,
    closed: VecDeque<Closed>,
    closed_bytes: usize,
    open: Stretch,
    open_bytes: usize,
    /// Where the latest checkpoint began.
    checkpoint_index: u64,
    /// What jobs have yet to write.
    saving_bytes: u64,
    /// The latest entry that another member has asked for before it had a file.
    hurried_index: u64,
    /// Files up to here were removed for their age. Other members' last a moment longer, and are not fetched.
    expired_index: u64,
    /// Entries up to here were once wanted by nobody. A later hold gets what is left of them, but nothing waits for that.
    released_index: u64,
    /// All that it has been given since the replica started.
    pushed_bytes: usize,
    upkeep: Upkeep,
}

/// Which entries the log's owner wants kept.
#[derive(Clone, Copy, Default)]
pub struct Wanted {
    pub after_index: u64,
    /// By any clock of the owner's that outlasts a restart. Files from before `since_ms` are removed.
    pub now_ms: u64,
    pub since_ms: u64,
}

struct Closed {
    span: Span,
    stretch: Arc<Stretch>,
    file: File,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum File {
    None,
    Writing,
    /// Or the disk had no room for it.
    Written,
}

/// Each stretch that a job was given, and whether it now has a file.
pub(crate) struct Saved(Vec<(Span, bool)>);

impl Trail {
    /// At the replica's checkpoint. Its log goes on from `base_index`.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        kind: GroupKind,
        Position { term, index }: Position,
        base_index: u64,
        tuning: &Tuning,
    ) -> io::Result<Self> {
        // One that has given up its table for a copy has no checkpoint, but the others still count on its files.
        let (on_disk, files) = Files::open(disk, if index == 0 { base_index } else { index })?;
        Ok(Self {
            on_disk: on_disk.into(),
            file_bytes: CHUNKS_PER_FILE * tuning.chunk_bytes,
            catch_up_bytes: tuning.catch_up_bytes,
            most_disk_bytes: match kind {
                GroupKind::Catalog | GroupKind::Decision => u64::MAX,
                GroupKind::Shard { .. } => 0,
            },
            ageless_bytes: if kind == GroupKind::Catalog { CATALOG_BYTES } else { 0 },
            wanted: Wanted::default(),
            disk_bytes: files.iter().map(|it| it.bytes).sum(),
            files: files.into(),
            closed: VecDeque::new(),
            closed_bytes: 0,
            open: Stretch { after: LogCursor { index, term, ..<_>::default() }, ..<_>::default() },
            open_bytes: 0,
            checkpoint_index: 0,
            saving_bytes: 0,
            hurried_index: 0,
            expired_index: 0,
            released_index: 0,
            pushed_bytes: 0,
            upkeep: Upkeep::default(),
        })
    }

    /// For the owner, after it has applied an entry or restored a checkpoint.
    pub fn annotate(&mut self, mark: Timestamp, void: Vec<u32>) {
        match self.open.entries.last_mut() {
            Some(entry) => (entry.mark, entry.void) = (mark, void),
            None => self.open.after.mark = mark,
        }
    }

    /// Leaves a gap in place of the latest entries, which readers must not be given.
    pub fn leave_gap(&mut self) {
        (self.open.after, self.open.entries, self.open_bytes) = (self.end(), Vec::new(), 0);
    }

    /// The same, for an entry that no member can lend. Nothing waits for a backfill of it.
    pub fn begin_anew(&mut self) {
        self.leave_gap();
        self.released_index = self.open.after.index;
    }

    /// The catalog's log has no holds and no clock, so its trail goes by the machine's.
    pub(crate) fn note_date(&mut self, unix_ms: u64) {
        if self.ageless_bytes > 0 {
            (self.wanted.now_ms, self.wanted.since_ms) = (unix_ms, unix_ms.saturating_sub(DAY_MS));
        }
    }

    pub fn keep(&mut self, wanted: Wanted) {
        let end_index = self.open.after.index + self.open.entries.len() as u64;
        // An owner without a table knows of no holds.
        if end_index == 0 {
            return;
        }
        self.wanted = wanted;
        self.released_index = self.released_index.max(wanted.after_index.min(end_index));
    }

    /// Whether what follows this index has been wanted all along.
    pub(super) fn is_held_after(&self, index: u64) -> bool {
        index >= self.released_index
    }

    /// Whether it has the group's first entries, and is still so small that it costs nothing to keep.
    pub fn is_young(&self) -> bool {
        let unsaved = self.closed.iter().filter(|it| it.file != File::Written);
        let mut spans = self.files.iter().chain(self.closed.iter().map(|it| &it.span));
        spans.next().map_or(self.open.after.index, |it| it.after.index) <= Image::FIRST_INDEX
            && self.disk_bytes + unsaved.map(|it| it.span.bytes).sum::<u64>()
                < self.catch_up_bytes as u64
    }

    /// Whether it has seen so much log that no member's is [young](Self::is_young), not even one that has missed nothing.
    pub fn has_outgrown_youth(&self) -> bool {
        self.pushed_bytes >= self.catch_up_bytes
    }

    /// How much log it has seen since the replica started.
    pub fn pushed_bytes(&self) -> usize {
        self.pushed_bytes
    }

    /// Whether the checkpoint that has begun would have entries written which a reader is about to release.
    pub fn awaits_reader(&self) -> bool {
        (1..self.checkpoint_index).contains(&self.wanted.after_index)
    }

    /// Whether a checkpoint that began now would pass wanted entries whose file has no room.
    pub(crate) fn lacks_room_for_wanted(&self, room: &DiskSpace) -> bool {
        let filed_index = self.files.back().map_or(0, |it| it.through.index);
        let end_index = self.open.after.index + self.open.entries.len() as u64;
        self.most_disk_bytes > 0
            && !has_room(room, 0)
            && end_index > filed_index.max(self.wanted.after_index)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    /// Whether so much waits behind a write that more entries could cost it some.
    pub(crate) fn is_overfull(&self) -> bool {
        let most_bytes = MOST_MEMORY_BYTES as u64 / 4 * 3;
        let waits =
            |it: &&Closed| it.file == File::None && it.span.through.index > self.wanted.after_index;
        self.saving_bytes > 0
            && self.closed_bytes as u64 > most_bytes
            && self.closed.iter().filter(waits).map(|it| it.span.bytes).sum::<u64>() > most_bytes
    }

    pub(super) fn last_entry(&self) -> Option<&AppliedEntry> {
        self.open.entries.last()
    }

    pub(crate) fn end(&self) -> LogCursor {
        cursor_after(&self.open, self.open.entries.len())
    }

    pub(crate) fn push(&mut self, Position { term, index }: Position, data: &Bytes) {
        let is_next = index == self.open.after.index + self.open.entries.len() as u64 + 1;
        if self.most_disk_bytes == 0 || !is_next {
            return self.skip_to(Position { term, index });
        }
        if self.open_bytes >= self.file_bytes {
            self.close();
        }
        let mark = self.open.entries.last().map_or(self.open.after.mark, |it| it.mark);
        self.open.entries.push(AppliedEntry { term, mark, void: Vec::new(), data: data.clone() });
        self.open_bytes += ENTRY_BYTES + data.len();
        self.pushed_bytes += ENTRY_BYTES + data.len();
    }

    pub(crate) fn skip_to(&mut self, Position { term, index }: Position) {
        self.close();
        self.open.after = LogCursor { index, term, checksum: None, ..self.open.after };
    }

    /// A checkpoint begins after the last entry.
    pub(crate) fn note_checkpoint(&mut self) {
        self.close();
        self.checkpoint_index = self.open.after.index;
    }

    /// A job that gives the stretch in which `measure` first exceeds `passed`, unless it is damaged.
    pub(super) fn read_beyond(
        &self,
        passed: u64,
        measure: fn(Place) -> u64,
    ) -> Option<Job<Option<Arc<Stretch>>>> {
        let has = |after, through| (measure(after)..measure(through)).contains(&passed);
        let closed = self.closed.iter().find(|it| has(it.span.after, it.span.through));
        let in_memory = closed.map(|it| it.stretch.clone()).or_else(|| {
            has(self.open.after.into(), self.end().into())
                .then(|| self.open_beyond(passed, measure).into())
        });
        if let Some(stretch) = in_memory {
            return Some(Job::new(Lane::Copy, move || Some(stretch)));
        }
        let span = *self.files.iter().rfind(|it| has(it.after, it.through))?;
        let files = self.on_disk.clone();
        Some(Job::new(Lane::Copy, move || files.read(span).map(Arc::new)))
    }

    /// The core thread makes this copy, so it leaves out what the reader has passed.
    fn open_beyond(&self, passed: u64, measure: fn(Place) -> u64) -> Stretch {
        let Stretch { after, entries } = &self.open;
        let place =
            |at: usize| Place { index: after.index + at as u64 + 1, mark: entries[at].mark };
        let count =
            (0..entries.len()).rfind(|&at| measure(place(at)) <= passed).map_or(0, |at| at + 1);
        Stretch { after: cursor_after(&self.open, count), entries: entries[count..].into() }
    }

    /// A job that writes the stretches which can wait no longer, if there are any.
    pub(super) fn save(
        &mut self,
        is_flushing: bool,
        room: &DiskSpace,
    ) -> Option<Job<Result<Finished, Fault>>> {
        // If all is wanted, to wait would only make the writes come in bursts.
        let is_time = self.wanted.after_index == 0 || self.closed_bytes > self.catch_up_bytes;
        let through = match () {
            _ if !has_room(room, 0) => return None,
            _ if is_time && self.saving_bytes == 0 => u64::MAX,
            _ if is_flushing => self.checkpoint_index,
            _ if self.saving_bytes > MOST_MEMORY_BYTES as u64 => return None,
            _ if self.hurried_index > self.wanted.after_index => self.hurried_index,
            _ => return None,
        };
        let mut due = Vec::new();
        for Closed { span, stretch, file } in &mut self.closed {
            let last = span.through.index;
            if *file == File::None
                && self.wanted.after_index < last
                && span.after.index < through
                && has_room(room, self.saving_bytes + span.bytes)
            {
                (*file, self.saving_bytes) = (File::Writing, self.saving_bytes + span.bytes);
                due.push((*span, stretch.clone()));
            }
        }
        let files = (!due.is_empty()).then(|| self.on_disk.clone())?;
        let mut job = Job::new(Lane::Checkpoint, move || {
            let saved = due.iter().map(|(span, it)| Ok((*span, files.write(*span, it)?)));
            let saved = saved.collect::<io::Result<_>>()?;
            files.disk.sync()?;
            Ok(Finished::Saved(Saved(saved)))
        });
        // On busy cores a large one would starve, and a checkpoint may be queued behind it.
        job.is_urgent = self.saving_bytes > 2 * self.file_bytes as u64;
        Some(job)
    }

    pub(super) fn handle_saved(&mut self, Saved(saved): Saved) {
        for (span, has_file) in saved {
            self.saving_bytes -= span.bytes;
            let closed = self.closed.iter_mut().filter(|it| it.span == span);
            closed.for_each(|it| it.file = File::Written);
            if has_file {
                self.add_file(span);
            }
        }
    }

    pub(super) fn handle_scrubbed(&mut self) {
        self.upkeep.is_scrubbing = false;
    }

    pub(crate) fn add_file(&mut self, span: Span) {
        if let Err(at) = self.files.binary_search(&span) {
            self.files.insert(at, span);
            self.disk_bytes += span.bytes;
        }
    }

    /// Frees memory. Returns a job that removes the files which are not wanted or do not fit, if there are any.
    pub(super) fn trim(&mut self, room: &DiskSpace) -> Option<Job<Result<Finished, Fault>>> {
        let Wanted { after_index, since_ms, .. } = self.wanted;
        let is_wanted = |span: &Span| span.through.index > after_index;
        let most_memory_bytes = MOST_MEMORY_BYTES / if has_room(room, 0) { 1 } else { 4 };
        while self.closed_bytes > self.catch_up_bytes / 8
            && let Some(gone) = self.closed.pop_front_if(|it| {
                let is_needless = it.file == File::Written || !is_wanted(&it.span);
                is_needless || self.closed_bytes > most_memory_bytes
            })
        {
            self.closed_bytes -= gone.span.bytes as usize;
        }
        for span in self.on_disk.take_damaged() {
            let gone = self.files.binary_search(&span).ok().and_then(|at| self.files.remove(at));
            self.disk_bytes -= gone.map_or(0, |it| it.bytes);
        }
        let left_bytes =
            self.disk_bytes.saturating_sub(std::mem::take(&mut self.upkeep.owed_bytes));
        let (most_bytes, mut names) = (self.most_bytes(room).min(left_bytes), Vec::new());
        while let Some(gone) = self.files.pop_front_if(|it| {
            let has_expired = it.closed_ms < since_ms && self.disk_bytes > self.ageless_bytes;
            self.disk_bytes > most_bytes || !is_wanted(it) || has_expired
        }) {
            self.disk_bytes -= gone.bytes;
            if gone.closed_ms < since_ms {
                self.expired_index = self.expired_index.max(gone.through.index);
            }
            names.push(gone);
        }
        let files = (!names.is_empty()).then(|| self.on_disk.clone())?;
        Some(Job::new(Lane::Cleanup, move || {
            names.iter().try_for_each(|&it| files.remove(it))?;
            Ok(Finished::Removed)
        }))
    }

    fn most_bytes(&self, room: &DiskSpace) -> u64 {
        match room.space().total_bytes {
            // The reading has failed.
            0 => self.most_disk_bytes,
            total_bytes => self.most_disk_bytes.min(total_bytes / DISK_DIVISOR),
        }
    }

    fn close(&mut self) {
        if self.open.entries.is_empty() {
            return;
        }
        let next = Stretch { after: self.end(), entries: Vec::new() };
        let (after, through) = (self.open.after.into(), next.after.into());
        let bytes = std::mem::take(&mut self.open_bytes);
        let span = Span { after, through, closed_ms: self.wanted.now_ms, bytes: bytes as u64 };
        let stretch = Arc::new(std::mem::replace(&mut self.open, next));
        self.closed.push_back(Closed { span, stretch, file: File::None });
        self.closed_bytes += bytes;
    }
}

/// For both ends of a backfill.
impl Trail {
    /// The index of the latest entry that is wanted and missing, if there is room for more.
    pub(crate) fn gap(&self, room: &DiskSpace) -> Option<u64> {
        // With less room, it would fetch again each file that it has just had to remove.
        self.latest_gap(0, room).filter(|_| room.is_roomy())
    }

    /// The same, of the entries after those that a majority has filed. They may have any room in which files last.
    pub(crate) fn gap_beyond(&self, filed_index: u64, room: &DiskSpace) -> Option<u64> {
        // No replica of a restored group has its first entry.
        self.latest_gap(filed_index.max(self.released_index).max(Image::FIRST_INDEX), room)
            .filter(|_| room.fits(room.reserve_bytes() + 2 * self.file_bytes as u64))
    }

    /// If there is none, it looks only at the stretches after that index.
    fn latest_gap(&self, after_index: u64, room: &DiskSpace) -> Option<u64> {
        let floor = after_index.max(self.wanted.after_index).max(self.expired_index);
        let spans = self.files.iter().chain(self.closed.iter().map(|it| &it.span)).rev();
        let back = |index, span: &Span| {
            Some(if span.has(index) { span.after.index } else { index }).filter(|&it| it > floor)
        };
        let mut index =
            Some(self.open.after.index).filter(|&it| it > floor && self.most_disk_bytes > 0)?;
        // It takes a further pass where a fetched file lies between two stretches that are only in memory.
        while let Some(earlier) =
            Some(spans.clone().try_fold(index, back)?).filter(|&it| it < index)
        {
            index = earlier;
        }
        self.has_share_for(index, 2 * self.file_bytes as u64, room).then_some(index)
    }

    pub(crate) fn would_keep(&self, span: Span, room: &DiskSpace) -> bool {
        (span.closed_ms >= self.wanted.since_ms
            || self.disk_bytes + span.bytes <= self.ageless_bytes)
            && self.has_share_for(span.after.index, span.bytes, room)
    }

    /// Whether so much at that index fits in the trail's share of the disk. Older files would make way.
    fn has_share_for(&self, index: u64, bytes: u64, room: &DiskSpace) -> bool {
        let newer = self.files.iter().rev().take_while(|it| it.after.index >= index);
        newer.map(|it| it.bytes).sum::<u64>() + bytes <= self.most_bytes(room)
    }

    /// A job that checks another member's file, and writes its entries up to the end of the gap.
    pub(crate) fn store(
        &self,
        gap: u64,
        theirs: Span,
        pieces: Vec<Bytes>,
        lane: Lane,
    ) -> Job<io::Result<Filled>> {
        let mut in_memory = self.closed.iter().map(|it| &*it.stretch).chain([&self.open]);
        let known = in_memory.find(|it| it.after.index == gap).map(beginning);
        let next = self.files.get(self.files.partition_point(|it| it.after.index < gap));
        let (next, files) =
            (next.copied().filter(|it| it.after.index == gap), self.on_disk.clone());
        Job::new(lane, move || {
            let end = known.or_else(|| files.read(next?).as_ref().map(beginning));
            let Some(end) = end else { return Ok(Filled::Unjudged) };
            let stretch = theirs.decode(&pieces.concat()).and_then(|it| ending_at(end, it));
            let Some(stretch) = stretch else { return Ok(Filled::Useless) };
            let bytes = stretch.entries.iter().map(|it| (ENTRY_BYTES + it.data.len()) as u64).sum();
            let span = Span { through: end.into(), bytes, ..theirs };
            let has_file = files.write(span, &stretch)?;
            probe!("a replica fetches a file of the trail");
            files.disk.sync().map(|()| if has_file { Filled::Kept(span) } else { Filled::Useless })
        })
    }

    /// `None` unless a file has that entry.
    pub(crate) fn read_piece(&self, wish: Wish, most: usize) -> Option<Job<Result<Piece, Fault>>> {
        let span = *self.files.iter().rfind(|it| it.has(wish.index))?;
        let files = self.on_disk.clone();
        Some(Job::new(Lane::Copy, move || {
            let (bytes, is_last) = files.read_piece(span, wish.offset, most)?;
            Ok(Piece { span, bytes, is_last })
        }))
    }

    /// Returns whether an entry that has no file is going to get one, and has that written without delay.
    pub(crate) fn hurry(&mut self, index: u64, room: &DiskSpace) -> bool {
        let is_unsaved = index > self.open.after.index
            || self.closed.iter().any(|it| it.span.has(index) && it.file != File::Written);
        // A replica that is behind may have yet to apply the hold too.
        let is_wanted = index > self.wanted.after_index.min(self.end().index);
        if !is_unsaved || !is_wanted || self.most_disk_bytes == 0 || !has_room(room, 0) {
            return false;
        }
        if (self.open.after.index + 1..=self.end().index).contains(&index) {
            self.close();
        }
        self.hurried_index = self.hurried_index.max(index);
        true
    }
}

/// The trail stops growing well before its replica would refuse work.
fn has_room(room: &DiskSpace, bytes: u64) -> bool {
    room.fits(room.reserve_bytes() / 2 + bytes)
}

/// The place before a stretch. A checkpoint has no checksum of its last entry, but the next entry of that term has.
fn beginning(Stretch { after, entries }: &Stretch) -> LogCursor {
    let next = entries.first().filter(|it| it.term == after.term);
    LogCursor { checksum: after.checksum.or_else(|| content::previous(&next?.data)), ..*after }
}

/// What comes before that place, if the stretch leads there. An entry's checksum covers its leader's earlier ones.
fn ending_at(end: LogCursor, mut stretch: Stretch) -> Option<Stretch> {
    stretch.entries.truncate(end.index.saturating_sub(stretch.after.index) as usize);
    let count = stretch.entries.len();
    (count > 0 && cursor_after(&stretch, count).agrees_with(&end)).then_some(stretch)
}

#[cfg(test)]
mod tests;
