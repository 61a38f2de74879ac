//! The *trail*: entries that a coordinator's replica has applied, and that readers may still want.
//!
//! A start applies again whatever follows the last checkpoint. So an entry needs a file only if it is still wanted
//! when a checkpoint passes it, or when memory is full, and a reader that keeps up causes no writes. The file is
//! synced ahead of the checkpoint's flush, in the same lane.
//!
//! Each file stands alone, and its name says what it has. There may be gaps between them, as when the table was
//! replaced by a copy. A reader that meets a gap or a damaged file turns to another replica.

use std::{collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use ledgerline_model::{GroupKind, Timestamp};
use ledgerline_protocol::lending::{AppliedEntry, LogCursor, Stretch};
use ledgerline_protocol::{Tuning, codec};
use ledgerline_storage::{Access, Disk, Fault, Job, Lane, directory::TRAIL, seal, unseal};

use super::{Finished, cursor_after, image::Image};
use crate::basics::Position;
use crate::space::disk_space::DiskSpace;

/// What an entry counts for besides its content.
const ENTRY_BYTES: usize = 128;
/// A file has about this many of [`Tuning::chunk_bytes`], which makes 4 MiB by default.
const CHUNKS_PER_FILE: usize = 8;
/// Beyond this, entries that the disk has not kept up with are given up.
const MOST_MEMORY_BYTES: usize = 128 << 20;
/// One replica's files take at most this share of the disk.
const DISK_DIVISOR: u64 = 20;
/// The catalog logs a few megabytes a day, so it keeps this much without being asked.
const CATALOG_BYTES: u64 = 64 << 20;

pub struct Trail {
    disk: Arc<dyn Disk>,
    file_bytes: usize,
    catch_up_bytes: usize,
    /// Zero for a shard, whose log nobody reads.
    most_disk_bytes: u64,
    wanted: Wanted,
    /// Oldest first, like the next.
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
}

/// Which entries the log's owner wants kept.
#[derive(Clone, Copy, Default)]
pub struct Wanted {
    pub after_index: u64,
    /// By any clock of the owner's that outlasts a restart. Files from before `since_ms` are removed.
    pub now_ms: u64,
    pub since_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub index: u64,
    pub mark: Timestamp,
}

/// What a file has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    after: Place,
    through: Place,
    closed_ms: u64,
    bytes: u64,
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

impl From<LogCursor> for Place {
    fn from(LogCursor { index, mark, .. }: LogCursor) -> Self {
        Self { index, mark }
    }
}

impl Span {
    fn file_name(&self) -> String {
        let Self { after, through, closed_ms, bytes } = self;
        let marks = format!("{}-{}", after.mark.0, through.mark.0);
        format!("{TRAIL}{}-{}-{marks}-{closed_ms}-{bytes}", after.index, through.index)
    }

    fn named(name: &str) -> Option<Self> {
        let numbers = name.strip_prefix(TRAIL)?.split('-').map(|it| it.parse().ok());
        let numbers: [u64; 6] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let place = |at: usize| Place { index: numbers[at], mark: Timestamp(numbers[at + 2]) };
        let (closed_ms, bytes) = (numbers[4], numbers[5]);
        Some(Self { after: place(0), through: place(1), closed_ms, bytes })
            .filter(|it| it.file_name() == name)
    }

    fn read(&self, disk: &dyn Disk) -> Option<Stretch> {
        let file = disk.open(&self.file_name(), Access::Bulk).ok()?;
        let mut bytes = vec![0; file.size().ok()? as usize];
        file.read_at(0, &mut bytes).ok()?;
        let stretch: Stretch = codec::decode(unseal(&bytes)?).ok()?;
        let ends = [0, stretch.entries.len()].map(|it| Place::from(cursor_after(&stretch, it)));
        (ends == [self.after, self.through]).then_some(stretch)
    }

    fn write(&self, stretch: &Stretch, disk: &dyn Disk) -> io::Result<bool> {
        let mut content = Vec::with_capacity(self.bytes as usize);
        codec::encode_into(stretch, &mut content);
        seal(&mut content, 0);
        let file = disk.create_if_room(&self.file_name(), &content)?;
        file.map_or(Ok(false), |file| file.sync().map(|()| true))
    }
}

impl Trail {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        kind: GroupKind,
        Position { term, index }: Position,
        tuning: &Tuning,
    ) -> io::Result<Self> {
        let mut files = Vec::from_iter(disk.list()?.iter().filter_map(|name| Span::named(name)));
        // Nothing says that these were synced, or even that they are of this log.
        for later in files.extract_if(.., |it| it.through.index > index) {
            disk.remove(&later.file_name())?;
        }
        files.sort_unstable();
        Ok(Self {
            disk,
            file_bytes: CHUNKS_PER_FILE * tuning.chunk_bytes,
            catch_up_bytes: tuning.catch_up_bytes,
            most_disk_bytes: match kind {
                GroupKind::Catalog => CATALOG_BYTES,
                GroupKind::Decision => u64::MAX,
                GroupKind::Shard { .. } => 0,
            },
            wanted: Wanted::default(),
            disk_bytes: files.iter().map(|it| it.bytes).sum(),
            files: files.into(),
            closed: VecDeque::new(),
            closed_bytes: 0,
            open: Stretch { after: LogCursor { index, term, ..<_>::default() }, ..<_>::default() },
            open_bytes: 0,
            checkpoint_index: 0,
            saving_bytes: 0,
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

    pub fn keep(&mut self, wanted: Wanted) {
        self.wanted = wanted;
    }

    /// Whether it has the group's first entries, and is still so small that it costs nothing to keep.
    pub fn is_young(&self) -> bool {
        let unsaved = self.closed.iter().filter(|it| it.file != File::Written);
        let mut spans = self.files.iter().chain(self.closed.iter().map(|it| &it.span));
        spans.next().map_or(self.open.after.index, |it| it.after.index) <= Image::FIRST_INDEX
            && self.disk_bytes + unsaved.map(|it| it.span.bytes).sum::<u64>()
                < self.catch_up_bytes as u64
    }

    /// Whether the checkpoint that has begun would have entries written which a reader is about to release.
    pub fn awaits_reader(&self) -> bool {
        (1..self.checkpoint_index).contains(&self.wanted.after_index)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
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
        let span = self.files.get(self.files.partition_point(|it| measure(it.through) <= passed));
        let (span, disk) = (*span.filter(|it| has(it.after, it.through))?, self.disk.clone());
        Some(Job::new(Lane::Copy, move || span.read(&*disk).map(Arc::new)))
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
            _ if !room.is_ample() || self.saving_bytes > MOST_MEMORY_BYTES as u64 => return None,
            _ if is_time && self.saving_bytes == 0 => u64::MAX,
            _ if is_flushing => self.checkpoint_index,
            _ => return None,
        };
        let mut due = Vec::new();
        for Closed { span, stretch, file } in &mut self.closed {
            let last = span.through.index;
            if *file == File::None && self.wanted.after_index < last && last <= through {
                (*file, self.saving_bytes) = (File::Writing, self.saving_bytes + span.bytes);
                due.push((*span, stretch.clone()));
            }
        }
        let disk = (!due.is_empty()).then(|| self.disk.clone())?;
        let mut job = Job::new(Lane::Checkpoint, move || {
            let saved = due.iter().map(|(span, it)| Ok((*span, span.write(it, &*disk)?)));
            let saved = saved.collect::<io::Result<_>>()?;
            disk.sync()?;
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
                self.files.insert(self.files.partition_point(|it| *it < span), span);
                self.disk_bytes += span.bytes;
            }
        }
    }

    /// Frees memory. Returns a job that removes the files which are not wanted or do not fit, if there are any.
    pub(super) fn trim(&mut self, room: &DiskSpace) -> Option<Job<Result<Finished, Fault>>> {
        let Wanted { after_index, since_ms, .. } = self.wanted;
        let is_wanted = |span: &Span| span.through.index > after_index;
        let most_memory_bytes = MOST_MEMORY_BYTES / if room.is_ample() { 1 } else { 4 };
        while self.closed_bytes > self.catch_up_bytes / 8
            && let Some(gone) = self.closed.pop_front_if(|it| {
                let is_needless = it.file == File::Written || !is_wanted(&it.span);
                is_needless || self.closed_bytes > most_memory_bytes
            })
        {
            self.closed_bytes -= gone.span.bytes as usize;
        }
        let share = if room.is_ample() { room.space().total_bytes / DISK_DIVISOR } else { 0 };
        let (most_bytes, mut names) = (share.min(self.most_disk_bytes), Vec::new());
        while let Some(gone) = self.files.pop_front_if(|it| {
            self.disk_bytes > most_bytes || !is_wanted(it) || it.closed_ms < since_ms
        }) {
            self.disk_bytes -= gone.bytes;
            names.push(gone);
        }
        let disk = (!names.is_empty()).then(|| self.disk.clone())?;
        Some(Job::new(Lane::Cleanup, move || {
            names.iter().try_for_each(|it| disk.remove_if_there(&it.file_name()))?;
            Ok(Finished::Removed)
        }))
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
