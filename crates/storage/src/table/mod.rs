//! An ordered map from keys to *lists* of values, newest first, that lives mostly on disk.
//!
//! Writes only ever add a value, to a memtable. A checkpoint freezes the memtable and writes it
//! out as an immutable *run*, so its cost follows what changed and not what is stored. Runs of
//! like size are merged in the background, which is when the owner's [`Retention`] drops the
//! values that nobody can need. A list of runs is a complete snapshot, cheap to keep and to send.
//!
//! A key's first eight bytes are its *family*. Keys of one family lie together, and a scan stays
//! within one, which lets it skip every run that does not have the family.

mod block;
mod cost;
mod cursor;
mod filter;
mod memtable;
mod run;
#[cfg(test)]
mod tests;

use std::{cell::Cell, io, mem, ops::ControlFlow, ops::Range, sync::Arc};

use bytes::Bytes;
use ledgerline_protocol::work::{self, Allowance};
use ledgerline_protocol::{Tuning, probe};
use xxhash_rust::xxh3::Xxh3;

use self::block::Packing;
pub use self::cursor::Cursor;
use self::cursor::Source;
use self::memtable::{Frozen, Indexed, Memtable, Sorted};
use self::run::Filtering;
pub use self::run::{Run, RunInfo, Verification};
use crate::{Disk, Fault, Job, Lane, directory};

/// Merging mostly serves lookups, so a table that has few, as on any follower, lets this many
/// times more runs pile up, and so rewrites its data that much less often.
const UNREAD_PATIENCE: usize = 6;
/// Lookups are few if there is less than one for this much that is written. A table of large values
/// has so few runs for their size that asking every run's filter is cheaper than rewriting them.
const BYTES_PER_LOOKUP: usize = 512;

pub struct Table {
    disk: Arc<dyn Disk>,
    block_bytes: usize,
    merge_runs: usize,
    active: Memtable,
    /// Being written as the next run.
    frozen: Option<Frozen>,
    /// Oldest first.
    runs: Vec<Arc<Run>>,
    merging: bool,
    /// Since the last flush, and whether that was many between the last two.
    lookups: Cell<usize>,
    is_read_often: bool,
    /// Counts replacements of the whole table, which make the jobs under way pointless.
    generation: u64,
    next_name: u64,
    /// Files that are no longer part of the table, but that the last checkpoint may name.
    obsolete: Vec<u64>,
    /// Things that take too long to drop on the owner's thread.
    garbage: Vec<Box<dyn Send>>,
}

/// What the table's owner still needs.
#[derive(Clone)]
pub struct Retention {
    /// Judges each key's values, newest first.
    pub sieve: Arc<Sieve>,
    /// Runs with only families below this one are dropped whole.
    pub lowest_family: u64,
    /// Whether runs need filters. They do not if lookups mostly fall outside their range of keys.
    pub filtered: bool,
}

pub type Sieve = dyn Fn(&[u8], &[u8]) -> Verdict + Send + Sync;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Keep,
    /// Keep this value, and none older.
    KeepLast,
    /// This value and the older ones amount to nothing. It is kept only to hide them.
    Tombstone,
}

/// The result of a flush or a merge.
pub struct Written {
    generation: u64,
    run: Run,
    /// The runs that a merge read.
    replaces: Vec<u64>,
}

pub fn family_of(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key begins with its family"))
}

impl Table {
    /// Opens the runs that a checkpoint names. Any others are [`strays`](Self::strays).
    pub fn open(disk: Arc<dyn Disk>, runs: &[RunInfo], tuning: &Tuning) -> Result<Self, Fault> {
        let runs = runs.iter().map(|info| Run::open(&*disk, *info).map(Arc::new));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;
        let names = directory::numbered(&*disk, "run-")?;
        let memtable_bytes = 4 * tuning.checkpoint_table_bytes + tuning.backlog_bytes;
        Ok(Self {
            disk,
            block_bytes: tuning.block_bytes,
            merge_runs: tuning.merge_runs,
            active: Memtable::new(memtable_bytes),
            frozen: None,
            runs,
            merging: false,
            lookups: Cell::new(0),
            is_read_often: false,
            generation: 0,
            next_name: names.iter().max().map_or(0, |last| last + 1),
            obsolete: Vec::new(),
            garbage: Vec::new(),
        })
    }

    /// The names of the directory's run files that are no part of a table that was just opened.
    /// Usually a crash has left them behind. But if the log has lost its latest checkpoint, they
    /// are the table itself.
    pub fn strays(&self) -> io::Result<Vec<String>> {
        let mut names = directory::numbered(&*self.disk, "run-")?;
        names.retain(|&name| self.runs.iter().all(|run| run.info.name != name));
        Ok(names.into_iter().map(Run::file_name).collect())
    }

    /// Gives the key a new value: whatever `write` appends to the buffer that it is lent.
    pub fn push(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        self.active.push(key, write);
    }

    /// The same for a leader, ahead of its log. The value is read at once, but is no part of any
    /// checkpoint or digest until it is [applied](Self::apply).
    pub fn push_ahead(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        self.active.push_ahead(key, write);
    }

    /// The rows that are ahead of the log, encoded for it.
    pub fn ahead(&self) -> &[u8] {
        self.active.ahead()
    }

    /// Takes rows that have come back from the log. The leader has them already.
    pub fn apply(&mut self, rows: &[u8]) {
        self.active.apply(rows);
    }

    /// Takes back the rows that are ahead of the log.
    pub fn retract(&mut self) {
        let index = self.active.retract();
        self.drop_later(index);
    }

    /// Indexes the rows that are in memory, for as long as the allowance lasts. Once it has
    /// returned true, the indexes are kept up to date. A lookup before then would build them in
    /// one go, which can take a tenth of a second.
    pub fn prepare_for_lookups(&mut self, allowance: Allowance) -> bool {
        self.frozen.as_mut().is_none_or(|frozen| frozen.build_index(allowance))
            && self.active.build_index(allowance)
    }

    /// Saves the cost of indexing, for a replica that no longer leads.
    pub fn expect_no_lookups(&mut self) {
        let indexes = (self.active.take_index(), self.frozen.as_mut().map(Frozen::take_index));
        self.drop_later(indexes);
    }

    /// Shows the key's values to `visit`, newest first, until it breaks.
    pub fn values<T>(
        &self,
        key: &[u8],
        visit: impl FnMut(&[u8]) -> ControlFlow<T>,
    ) -> Result<Option<T>, Fault> {
        self.values_from(key, |_| false, visit)
    }

    /// Like [`values`](Self::values), but begins at the first value for which `skip` is false.
    /// If `skip` is true of a value, it must be true of all newer ones. In each memtable and run,
    /// the search takes time that is logarithmic in the number of the key's values.
    pub fn values_from<T>(
        &self,
        key: &[u8],
        skip: impl Fn(&[u8]) -> bool,
        mut visit: impl FnMut(&[u8]) -> ControlFlow<T>,
    ) -> Result<Option<T>, Fault> {
        let mut has_begun = false;
        for mut values in self.memtables().map(|memtable| memtable.values(key)) {
            values.skip_values(|value| !has_begun && skip(value));
            while let Some((_, value)) = values.row() {
                has_begun = true;
                if let ControlFlow::Break(found) = visit(value) {
                    return Ok(Some(found));
                }
                values.advance();
            }
        }
        self.lookups.update(|count| count + 1);
        let hash = filter::hash(key);
        for run in self.runs.iter().rev().filter(|run| run.may_hold(key, hash)) {
            let mut rows = run.seek(key)?;
            rows.skip_values(key, |value| !has_begun && skip(value))?;
            while let Some((_, value)) = rows.row().filter(|(found, _)| *found == key) {
                has_begun = true;
                if let ControlFlow::Break(found) = visit(value) {
                    return Ok(Some(found));
                }
                rows.advance()?;
            }
        }
        Ok(None)
    }

    /// A cursor at the first key not below `from`. It is only meaningful within that key's family.
    pub fn seek(&self, from: &[u8]) -> Result<Cursor<'_>, Fault> {
        self.lookups.update(|count| count + 1);
        work::charge(cost::FAMILY);
        let in_memory = self.memtables().filter_map(|memtable| memtable.seek(from));
        let mut sources: Vec<_> = in_memory.map(Source::Indexed).collect();
        for run in self.runs.iter().rev().filter(|run| run.may_hold_family(from)) {
            sources.push(Source::Run(run.seek(from)?));
        }
        Ok(Cursor::new(sources))
    }

    /// A hash of every key with its newest value, as `essence` reduces it. Reads everything.
    pub fn digest(&self, essence: impl Fn(&[u8], &[u8]) -> Option<Vec<u8>>) -> Result<u64, Fault> {
        // The cursor passes over blocks that hold only older values, and so over their damage.
        self.runs.iter().try_for_each(|run| run.verify())?;
        let frozen = self.frozen.as_ref().map(Frozen::logged).unwrap_or_default();
        let mut cursor = everything(&[self.active.logged(), &frozen], &self.runs)?;
        let mut digest = Xxh3::new();
        while let Some((key, value)) = cursor.row() {
            let key = key.to_vec();
            if let Some(essence) = essence(&key, value) {
                digest.update(&key);
                digest.update(&essence);
            }
            cursor.skip(&key)?;
        }
        Ok(digest.digest())
    }

    /// Whether a read of one of the runs, here or in a job, has met damage.
    pub fn is_damaged(&self) -> bool {
        self.runs.iter().any(|run| run.is_damaged())
    }

    /// What is logged but in no run, and not yet being written to one.
    pub fn unflushed_bytes(&self) -> usize {
        self.active.logged().len()
    }

    pub fn runs(&self) -> &[Arc<Run>] {
        &self.runs
    }

    /// Freezes everything that is logged. Once the job's result is [adopted](Self::adopt), the runs
    /// hold exactly that.
    pub fn flush(&mut self, retention: &Retention) -> Job<Result<Written, Fault>> {
        assert!(self.frozen.is_none(), "one flush at a time");
        self.is_read_often = self.lookups.take() * BYTES_PER_LOOKUP >= self.unflushed_bytes();
        let rows = self.frozen.insert(self.active.freeze()).logged();
        let end = self.runs.len();
        self.write(Lane::Checkpoint, Some(rows), end..end, retention)
    }

    /// A job that merges some runs, if there are enough of like size and none is under way.
    pub fn merge(&mut self, retention: &Retention) -> Option<Job<Result<Written, Fault>>> {
        let sizes: Vec<_> = self.runs.iter().map(|run| run.info.bytes).collect();
        let enough = self.merge_runs * if self.is_read_often { 1 } else { UNREAD_PATIENCE };
        let inputs = like_sized(&sizes, enough).filter(|_| !self.merging)?;
        self.merging = true;
        Some(self.write(Lane::Merge, None, inputs, retention))
    }

    /// Returns false if the table has been replaced since the job began.
    pub fn adopt(&mut self, Written { generation, run, replaces }: Written) -> bool {
        if generation != self.generation {
            probe!("a snapshot overtakes a flush or a merge");
            self.obsolete.push(run.info.name);
            return false;
        }
        let at = match replaces.first() {
            None => {
                let frozen = self.frozen.take();
                self.drop_later(frozen);
                self.runs.len()
            }
            Some(&first) => {
                probe!("runs are merged");
                self.merging = false;
                self.runs.iter().position(|run| run.info.name == first).expect("inputs stay")
            }
        };
        let empty = run.is_empty().then_some(run.info.name);
        let output = empty.is_none().then(|| Arc::new(run));
        let inputs: Vec<_> = self.runs.splice(at..at + replaces.len(), output).collect();
        self.drop_later(inputs);
        self.obsolete.extend(replaces.into_iter().chain(empty));
        true
    }

    /// Drops the runs that hold nothing but expired families.
    pub fn expire(&mut self, retention: &Retention) {
        if !self.merging {
            let expired =
                self.runs.extract_if(.., |run| run.last_family() < retention.lowest_family);
            self.obsolete.extend(expired.map(|run| run.info.name));
        }
    }

    /// Becomes a copy of another replica's table, which may share runs with this one.
    pub fn replace(&mut self, runs: Vec<Arc<Run>>) {
        let old = mem::replace(&mut self.runs, runs);
        let is_gone = |&name: &u64| self.runs.iter().all(|run| run.info.name != name);
        self.obsolete.extend(old.iter().map(|run| run.info.name).filter(is_gone));
        let memtables = (self.active.take(), self.frozen.take());
        self.drop_later((old, memtables));
        self.merging = false;
        self.generation += 1;
    }

    /// A name that no run of this directory has.
    pub fn new_name(&mut self) -> u64 {
        self.next_name += 1;
        self.next_name - 1
    }

    /// Has a run that never became part of the table removed with the next obsolete ones.
    pub fn discard(&mut self, name: u64) {
        self.obsolete.push(name);
    }

    /// A job that removes the runs that have left the table. It must wait until a checkpoint
    /// with the present list of runs is synced.
    pub fn remove_obsolete(&mut self) -> Job<io::Result<()>> {
        let (disk, names) = (self.disk.clone(), mem::take(&mut self.obsolete));
        Job::new(Lane::Checkpoint, move || {
            names.into_iter().try_for_each(|name| disk.remove(&Run::file_name(name)))
        })
    }

    /// Keeps something for [`drop_garbage`](Self::drop_garbage). To free an index takes
    /// milliseconds, and to close the last handle of a removed file frees its blocks on the disk.
    pub fn drop_later(&mut self, garbage: impl Send + 'static) {
        self.garbage.push(Box::new(garbage));
    }

    /// A job that drops what the table no longer needs, if there is any.
    pub fn drop_garbage(&mut self) -> Option<Job<()>> {
        let garbage = mem::take(&mut self.garbage);
        (!garbage.is_empty()).then(|| Job::new(Lane::Checkpoint, move || drop(garbage)))
    }

    /// Newest first.
    fn memtables(&self) -> impl Iterator<Item = Indexed<'_>> {
        std::iter::once(self.active.indexed()).chain(self.frozen.iter().map(Frozen::indexed))
    }

    fn write(
        &mut self,
        lane: Lane,
        memtable: Option<Bytes>,
        inputs: Range<usize>,
        retention: &Retention,
    ) -> Job<Result<Written, Fault>> {
        let is_oldest = inputs.start == 0;
        let inputs = self.runs[inputs].to_vec();
        let (disk, name, retention) = (self.disk.clone(), self.new_name(), retention.clone());
        let (generation, block_bytes) = (self.generation, self.block_bytes);
        let packing = if self.is_read_often { Packing::Quick } else { Packing::Tight };
        Job::new(lane, move || {
            let filtering = match &memtable {
                _ if !retention.filtered => Filtering::None,
                Some(_) => Filtering::Exact,
                None => Filtering::AtMost { names: inputs.iter().map(|run| run.names()).sum() },
            };
            let mut writer = run::Writer::create(&*disk, name, block_bytes, packing, filtering)?;
            let mut cursor = everything(memtable.as_deref().as_slice(), &inputs)?;
            let mut finished_key = Vec::new();
            while let Some((key, value)) = cursor.row() {
                let verdict = (retention.sieve)(key, value);
                if verdict == Verdict::Tombstone && is_oldest {
                    probe!("a tombstone is dropped");
                } else {
                    writer.push(key, value)?;
                }
                if verdict == Verdict::Keep {
                    cursor.advance()?;
                } else {
                    key.clone_into(&mut finished_key);
                    cursor.skip(&finished_key)?;
                }
            }
            let replaces = inputs.iter().map(|run| run.info.name).collect();
            Ok(Written { generation, run: writer.finish(&*disk)?, replaces })
        })
    }
}

/// The memtables are given as their logged rows, newest first. The runs are oldest first.
fn everything<'a>(memtables: &[&'a [u8]], runs: &'a [Arc<Run>]) -> Result<Cursor<'a>, Fault> {
    let memory = memtables.iter().map(|rows| Ok(Source::Sorted(Sorted::new(rows))));
    let disk = runs.iter().rev().map(|run| run.seek(&[0; 8]).map(Source::Run));
    Ok(Cursor::new(memory.chain(disk).collect::<Result<_, _>>()?))
}

/// The newest stretch of at least `enough` runs in which none dwarfs all the newer ones.
fn like_sized(sizes: &[u64], enough: usize) -> Option<Range<usize>> {
    let (mut end, mut largest) = (sizes.len(), 0);
    for (at, &size) in sizes.iter().enumerate().rev() {
        if size > largest * 3 {
            if end - (at + 1) >= enough {
                return Some(at + 1..end);
            }
            end = at + 1;
        }
        largest = largest.max(size);
    }
    (end >= enough).then_some(0..end)
}
