//! An ordered map from keys to *lists* of values, newest first, that lives mostly on disk.
//!
//! Writes only ever add a value, to a memtable. A checkpoint freezes the memtable and writes it
//! out as an immutable *run*, so its cost follows what changed and not what is stored. Each such
//! run is a new *layer* of the table. Layers of like size are merged in the background, which is when
//! the owner's [`Retention`] drops the values that nobody can need. A list of runs and layers is a
//! complete snapshot, cheap to keep and to send.
//!
//! A key's first eight bytes are its *family*. Keys of one family lie together, and a scan stays
//! within one, which lets it skip every layer that does not have the family.

mod across;
mod bookmark;
mod cost;
mod cursor;
mod layer;
mod layers;
mod memtable;
mod merging;
mod miss;
mod pins;
mod rewrite;
mod run;
mod step_back;
mod still;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{cell::Cell, io, mem, ops::ControlFlow, sync::Arc};

use ledgerline_protocol::work::{self, Allowance};
use ledgerline_protocol::{Tuning, probe};
use xxhash_rust::xxh3::Xxh3;

pub use self::bookmark::Bookmark;
pub use self::cursor::Cursor;
use self::cursor::Source;
use self::layer::Layer;
pub use self::layer::LayerInfo;
use self::layers::Layers;
use self::memtable::{Frozen, Indexed, Memtable};
pub use self::memtable::{push_row, rows_in};
use self::merging::Policy;
pub use self::miss::Miss;
pub use self::pins::Pins;
use self::rewrite::{NoRoom, Rewrite};
pub use self::rewrite::{Retention, Sieve, Verdict};
use self::run::{Aim, BlockSpec, Reader};
pub use self::run::{FileHash, Run, RunInfo, Verification};
pub use self::still::Still;
use crate::disk::numbered;
use crate::{Disk, Fault, Job, Lane, directory};

/// Lookups are few if there is less than one for this much that is written. A table of large values
/// has so few layers for their size that asking every layer's filter is cheaper than rewriting them.
const BYTES_PER_LOOKUP: usize = 512;
/// A lookup that has skipped all the values in so many layers finds its layer by a binary search. Most
/// snapshots are recent, and get there sooner in order. Guessed.
const LAYERS_PASSED_IN_ORDER: usize = 3;

pub struct Table {
    disk: Arc<dyn Disk>,
    block_bytes: usize,
    cache_bytes: usize,
    policy: Policy,
    active: Memtable,
    /// Being written as the next run.
    frozen: Option<Frozen>,
    /// Tells the job that is writing it to stop.
    is_flush_abandoned: Arc<AtomicBool>,
    /// Likewise for a step of a merge, which holds all of its inputs open.
    is_merge_abandoned: Arc<AtomicBool>,
    layers: Layers,
    /// Since the last flush, and whether that was many between the last two.
    lookups: Cell<usize>,
    is_read_often: bool,
    /// Counts replacements of the whole table, which make the jobs under way pointless.
    generation: u64,
    next_name: u64,
    /// Files that are no longer part of the table, but that the last checkpoint may name.
    obsolete: Vec<u64>,
    /// Likewise the runs that have been trimmed, each with what has become of it.
    trimmed: Vec<(Arc<Run>, Arc<Run>)>,
    /// Things that take too long to drop on the owner's thread.
    garbage: Vec<Box<dyn Send>>,
}

/// The result of a flush, or of one step of a merge.
pub struct Written {
    generation: u64,
    /// `None` if no row was kept.
    run: Result<Option<Run>, NoRoom>,
    source: Rewritten,
}

impl Written {
    /// The disk was full, so the job has removed its file. Adopting it changes no row.
    pub fn has_given_up(&self) -> bool {
        self.run.is_err()
    }
}

enum Rewritten {
    Memtable {
        is_abandoned: Arc<AtomicBool>,
    },
    /// Up to but excluding this key, or else to their end.
    Layers {
        next_key: Option<Vec<u8>>,
        trimmed: Vec<Run>,
    },
}

pub fn family_of(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key begins with its family"))
}

impl Table {
    /// Opens the runs that a checkpoint names. Any others are [`strays`](Self::strays).
    pub fn open(
        disk: Arc<dyn Disk>,
        runs: &[RunInfo],
        layers: &[LayerInfo],
        tuning: &Tuning,
    ) -> Result<Self, Fault> {
        let runs = runs.iter().map(|info| Run::open(&*disk, *info).map(Arc::new));
        let layers = Layers::new(runs.collect::<Result<_, _>>()?, layers);
        let names = numbered(&*disk, "run-")?;
        let can_trim = disk.can_punch_holes();
        Ok(Self {
            disk,
            block_bytes: tuning.block_bytes,
            cache_bytes: tuning.index_cache_bytes,
            policy: Policy { width: tuning.merge_runs, run_bytes: tuning.run_bytes, can_trim },
            active: Memtable::new(tuning.memtable_bytes()),
            frozen: None,
            is_flush_abandoned: Arc::default(),
            is_merge_abandoned: Arc::default(),
            layers,
            lookups: Cell::new(0),
            is_read_often: false,
            generation: 0,
            next_name: names.iter().max().map_or(0, |last| last + 1),
            obsolete: Vec::new(),
            trimmed: Vec::new(),
            garbage: Vec::new(),
        })
    }

    /// The names of the directory's run files that are no part of a table that was just opened.
    /// Usually a crash has left them behind. But if the log has lost its latest checkpoint, they
    /// are the table itself.
    pub fn strays(&self) -> io::Result<Vec<String>> {
        let (names, own) = (numbered(&*self.disk, "run-")?, self.run_names());
        Ok(names.into_iter().filter(|name| !own.contains(name)).map(Run::file_name).collect())
    }

    /// Opens those that are still there of some runs that were being collected to [`replace`](Self::replace)
    /// the table. No other run gets any of their names.
    pub fn open_copies(&mut self, copies: &[RunInfo]) -> Vec<Arc<Run>> {
        self.next_name = copies.iter().map(|info| info.name + 1).fold(self.next_name, u64::max);
        copies.iter().filter_map(|info| Run::open(&*self.disk, *info).ok()).map(Arc::new).collect()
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

    /// Begins to load what lookups and pushes in these families will need of the memtable, and its next
    /// `bytes`. It is quicker for many families at once.
    pub fn prefetch_memtable(&self, families: &[u64], bytes: usize) {
        self.active.prefetch(families, bytes);
    }

    /// The same for what a lookup of the key will need of the newest layers' filters.
    pub fn prefetch_filters(&self, key: &[u8]) {
        self.layers.prefetching(key, run::hash(key)).next();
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
    /// If `skip` is true of a value, it must be true of all newer ones. The number of blocks that
    /// the search reads is logarithmic in the number of layers, and in the number of the key's values.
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
        let hash = run::hash(key);
        let (mut layers, mut passed) = (self.layers.prefetching(key, hash).zip(1..), 0);
        while let Some((layer, depth)) = layers.next() {
            let mut rows = match layer.find(key, hash) {
                Ok(Some(rows)) => rows,
                Ok(None) => continue,
                // While filters are missing, the key may be in an older layer, so what those need is read
                // at the same time. But a busy key is in most layers, and only the newest is likely to matter.
                Err(Fault::Miss(mut miss)) => {
                    let mut last = layer;
                    while !last.is_known_to_hold(key, hash)
                        && let Some((older, _)) = layers.next()
                    {
                        miss.absorb(older.find(key, hash))?;
                        last = older;
                    }
                    return Err(Fault::Miss(miss));
                }
                Err(fault) => return Err(fault),
            };
            rows.skip_values(key, |value| !has_begun && skip(value))?;
            while let Some((_, value)) = rows.row().filter(|(found, _)| *found == key) {
                has_begun = true;
                if let ControlFlow::Break(found) = visit(value) {
                    return Ok(Some(found));
                }
                rows.advance()?;
            }
            passed += usize::from(!has_begun);
            if !has_begun && passed == LAYERS_PASSED_IN_ORDER {
                let count = self.layers.count_skippable(depth, key, hash, &skip)?;
                layers.by_ref().take(count).for_each(drop);
            }
        }
        Ok(None)
    }

    /// A cursor at the first key not below `from`. It is only meaningful within that key's family,
    /// and only until one of its moves fails, as with a [`Miss`].
    pub fn seek(&self, from: &[u8]) -> Result<Cursor<'_>, Fault> {
        let (bookmark, allowance) = (&mut Bookmark::default(), Allowance::of(work::Work::MAX));
        Ok(self.seek_within(from, bookmark, allowance)?.expect("that allowance lasts"))
    }

    /// The same, but it may give `None` once the allowance is spent, and is then to be called again with
    /// the same bookmark. The table may change between the calls.
    pub fn seek_within(
        &self,
        from: &[u8],
        bookmark: &mut Bookmark,
        allowance: Allowance,
    ) -> Result<Option<Cursor<'_>>, Fault> {
        self.lookups.update(|count| count + 1);
        work::charge(cost::FAMILY);
        let (mut known, hash) = (mem::take(bookmark).only_for(from), run::hash(&from[..8]));
        let known_count = known.len();
        let layers = self.layers.iter().rev();
        let mut found = Vec::from_iter(layers.map(|it| (it, it.return_to(from, &mut known))));
        let mut count = found.iter().filter(|(_, rows)| rows.is_some()).count();
        // A scan needs every layer, so once one has missed it has them all read at once.
        let mut miss = Miss::default();
        for at in 0..found.len() {
            if found[at].1.is_some() {
                continue;
            }
            // Each call ends with more places than the last, so merges cannot keep a seek from ending.
            if count > known_count
                && allowance.is_spent()
                && miss.is_empty()
                && Bookmark::can_hold(found.iter().flat_map(|(_, rows)| rows))
            {
                probe!("a seek is paused between two layers");
                *bookmark = Bookmark::new(from, found.into_iter().flat_map(|it| it.1).collect());
                return Ok(None);
            }
            let (layer, rows) = &mut found[at];
            *rows = miss.absorb(layer.scan(from, hash))?.flatten();
            count += usize::from(rows.is_some());
        }
        if !miss.is_empty() {
            return Err(Fault::Miss(miss));
        }
        let in_memory = self.memtables().filter_map(|memtable| memtable.seek(from));
        let on_disk = found.into_iter().flat_map(|(_, rows)| rows).map(Source::Layer);
        Ok(Some(Cursor::new(in_memory.map(Source::Indexed).chain(on_disk).collect())))
    }

    pub fn still(&self) -> Still {
        let frozen = self.frozen.as_ref().map(Frozen::logged).unwrap_or_default();
        let active = self.active.logged().to_vec();
        cost::copy(active.len());
        Still { frozen, active, layers: self.layers.iter().map(Layer::uncached).collect() }
    }

    /// A job that hashes every key with its newest value, as `essence` reduces it. It reads all that
    /// is logged now, whatever happens to the table meanwhile.
    pub fn digest(
        &self,
        essence: impl Fn(&[u8], &[u8]) -> Option<Vec<u8>> + Send + 'static,
    ) -> Job<Result<u64, Fault>> {
        let mut still = self.still();
        Job::new(Lane::Digest, move || {
            // The cursor passes over blocks that hold only older values, and so over their damage.
            still.layers.iter().flat_map(|layer| &layer.runs).try_for_each(|it| it.run.verify())?;
            let mut cursor = still.rows(None)?;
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
        })
    }

    /// A job that has the system cache as many of the newest runs' indexes and filters as this table
    /// may keep in memory. Otherwise a new leader might wait for the disk for each of their pages.
    pub fn preload(&self) -> Option<Job<Result<(), Fault>>> {
        let (runs, mut room): (Vec<_>, _) =
            (self.runs().rev().cloned().collect(), self.cache_bytes);
        (!runs.is_empty()).then(|| {
            Job::new(Lane::Merge, move || {
                for run in runs {
                    let Some(left) = room.checked_sub(run.preload()? as usize) else { break };
                    room = left;
                }
                Ok(())
            })
        })
    }

    /// A job that reads a byte from the device, as a fetch would have to. `choice` picks the place.
    pub fn try_read(&self, choice: u64) -> Job<Result<(), Fault>> {
        let choice = run::hash(&choice.to_le_bytes());
        let run = self.runs().nth(choice as usize % self.runs().count().max(1)).cloned();
        Job::new(Lane::Fetch, move || run.map_or(Ok(()), |it| it.try_read(choice)))
    }

    /// Evicts pages of indexes and filters that are beyond the budget. Call it after every few
    /// milliseconds of lookups.
    pub fn trim_cache(&mut self, allowance: Allowance) {
        self.layers.trim_cache(self.cache_bytes, allowance);
    }

    /// The size of the pages of indexes and filters that are in memory.
    pub fn cache_bytes(&self) -> usize {
        self.layers.cache_bytes()
    }

    /// Whether a read of one of the runs, here or in a job, has met damage.
    pub fn is_damaged(&self) -> bool {
        self.runs().any(|run| run.is_damaged())
    }

    /// What is logged but in no run, and not yet being written to one.
    pub fn unflushed_bytes(&self) -> usize {
        self.active.logged().len()
    }

    /// Layer by layer, oldest first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.layers.runs()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.runs().map(|run| run.info.bytes).sum()
    }

    pub fn layers(&self) -> impl Iterator<Item = LayerInfo> {
        self.layers.infos()
    }

    /// Of those that have any rows.
    pub fn layer_count(&self) -> usize {
        self.layers.iter().count()
    }

    /// The rows that are only in memory, which flushes have yet to put on the disk.
    pub fn unwritten_bytes(&self) -> u64 {
        self.memtable_bytes().into_iter().sum()
    }

    /// The same without those that are ahead of the log.
    pub fn logged_bytes(&self) -> u64 {
        self.frozen_bytes() + self.unflushed_bytes() as u64
    }

    /// With so much room on the disk, once those rows are on it, merges can always go on.
    pub fn room_to_merge(&self) -> u64 {
        self.layers.room_to_merge(self.policy, self.memtable_bytes())
    }

    /// If its runs cannot be trimmed: the least room in which it can be merged at all, two layers at a time.
    pub fn room_for_whole_runs(&self) -> Option<u64> {
        (!self.policy.can_trim).then(|| self.policy.room_for_any_two(&self.layers.sizes()))
    }

    /// Whether a step of a merge has been handed out, and its result has not been adopted.
    pub fn is_merging(&self) -> bool {
        self.layers.step_bytes().is_some()
    }

    /// What that step may write.
    pub fn step_bytes(&self) -> u64 {
        self.layers.step_bytes().unwrap_or(0)
    }

    /// The rows that the flush under way is to write.
    pub fn frozen_bytes(&self) -> u64 {
        self.memtable_bytes()[0]
    }

    /// Whether a merge has steps left, though there may be no room for the next.
    pub fn has_unfinished_merge(&self) -> bool {
        self.layers.has_unfinished_merge()
    }

    /// Whether merges are so far behind that the owner should flush only [in step](Self::may_add_layer) with them.
    pub fn has_too_many_layers(&self) -> bool {
        self.policy.is_overrun(self.layers.len())
    }

    /// Whether an owner that has gone on flushing all the same must now take no new work.
    pub fn is_near_utmost_layers(&self) -> bool {
        self.policy.is_near_utmost(self.layers.len())
    }

    /// Whether it should not even flush what finishes the work that it has taken.
    pub fn has_utmost_layers(&self) -> bool {
        self.policy.is_at_utmost(self.layers.len())
    }

    /// A merge removes no layer before its last step, which can be minutes away. So each step lets one more in.
    pub fn may_add_layer(&self) -> bool {
        !self.has_too_many_layers()
            || self.layers.has_merged_since_flush && !self.has_utmost_layers()
    }

    /// Freezes everything that is logged. Once the job's result is [adopted](Self::adopt), the runs
    /// hold exactly that.
    pub fn flush(&mut self, retention: &Retention) -> Job<Result<Written, Fault>> {
        assert!(self.frozen.is_none(), "one flush at a time");
        if self.unflushed_bytes() > 0 {
            self.is_read_often = self.lookups.take() * BYTES_PER_LOOKUP >= self.unflushed_bytes();
        }
        self.layers.has_merged_since_flush = false;
        self.frozen = Some(self.active.freeze());
        self.flush_again(retention)
    }

    /// Another job for the flush that is under way, since a job's priority cannot be raised once it has
    /// begun. The earlier one stops at its next row, and its result is not adopted.
    pub fn flush_again(&mut self, retention: &Retention) -> Job<Result<Written, Fault>> {
        mem::take(&mut self.is_flush_abandoned).store(true, Relaxed);
        let is_abandoned = self.is_flush_abandoned.clone();
        let rows = self.frozen.as_ref().expect("a flush is under way").logged();
        let is_oldest = self.runs().next().is_none();
        let (rewrite, generation) = (self.rewrite(retention, is_oldest, u64::MAX), self.generation);
        Job::new(Lane::Checkpoint, move || {
            let run =
                rewrite.run(&mut Cursor::over(&[&rows], &[])?, || is_abandoned.load(Relaxed))?;
            Ok(Written { generation, run, source: Rewritten::Memtable { is_abandoned } })
        })
    }

    /// Goes on with the indexing that a flush leaves to a leader, for as long as the allowance lasts.
    /// Returns whether it is done. [`adopt`](Self::adopt) would do the rest in one go.
    pub fn prepare_for_adoption(&mut self, allowance: Allowance) -> bool {
        if let Some(replaced) = self.active.index_carried_rows(allowance) {
            self.drop_later(replaced);
        }
        !self.active.lacks_carried_rows()
    }

    /// Says that somebody else holds open the runs with names below this one, so that merging them
    /// would free nothing. They are then merged only while the disk has plenty of room.
    pub fn lend_below(&mut self, name: u64) {
        self.layers.lend_below(name);
    }

    /// Begins a merge of the whole table, which drops all that the owner no longer needs. Returns false
    /// if it cannot yet: another merge is under way, or some layers must be merged first for this to fit.
    pub fn begin_compaction(&mut self, room_bytes: u64) -> bool {
        self.layers.begin_compaction(self.policy, room_bytes)
    }

    /// A job that writes the next run of a merge, if a merge is wanted, and fits in `room_bytes` of
    /// the disk, and no such job is under way.
    pub fn merge(
        &mut self,
        retention: &Retention,
        room_bytes: u64,
    ) -> Option<Job<Result<Written, Fault>>> {
        let step = self.layers.begin_step(self.policy, self.is_read_often, room_bytes)?;
        let mut rewrite = self.rewrite(retention, step.is_oldest, step.run_bytes);
        // The room for a merge is reckoned as if it wrote no more than it reads.
        if step.is_cramped || !self.is_read_often {
            rewrite.blocks.aim = Aim::Size;
        }
        let (generation, is_abandoned) = (self.generation, self.is_merge_abandoned.clone());
        let mut job = Job::new(Lane::Merge, move || {
            let mut cursor = Cursor::over(&[], &step.inputs)?;
            let run = rewrite.run(&mut cursor, || is_abandoned.load(Relaxed))?;
            let next_key = cursor.row().map(|(key, _)| key.to_vec());
            let mut trimmed = Vec::new();
            if let Some(key) = next_key.as_ref().filter(|_| step.trims && run.is_ok()) {
                for layer in &step.inputs {
                    trimmed.extend(layer.trimmed_below(key)?);
                }
            }
            Ok(Written { generation, run, source: Rewritten::Layers { next_key, trimmed } })
        });
        job.is_urgent = step.is_urgent;
        Some(job)
    }

    /// Returns false if the table has been replaced since the job began, or the job was abandoned. If a
    /// flush [has given up](Written::has_given_up), it is still under way, and needs [another job](Self::flush_again).
    pub fn adopt(&mut self, Written { generation, run, source }: Written) -> bool {
        let (has_given_up, run) = (run.is_err(), run.unwrap_or_default());
        match source {
            _ if generation != self.generation => {
                probe!("a snapshot overtakes a flush or a merge");
                self.obsolete.extend(run.map(|run| run.info.name));
                return false;
            }
            Rewritten::Memtable { is_abandoned } if is_abandoned.load(Relaxed) => {
                self.obsolete.extend(run.map(|run| run.info.name));
                return false;
            }
            Rewritten::Memtable { .. } if has_given_up => {}
            Rewritten::Layers { .. } if has_given_up => self.layers.cancel_step(),
            Rewritten::Memtable { .. } => {
                self.prepare_for_adoption(Allowance::of(work::Work::MAX));
                let rest = self.frozen.take().map(|frozen| self.active.recycle(frozen));
                self.drop_later(rest);
                run.into_iter().for_each(|run| self.layers.add_flushed(run));
            }
            Rewritten::Layers { next_key, trimmed } => {
                let gone = self.layers.end_step(run, next_key.as_deref());
                self.retire(gone);
                for new in trimmed.into_iter().map(Arc::new) {
                    let old = self.layers.trim(new.clone());
                    self.trimmed.extend(old.as_ref().map(|old| (old.run.clone(), new)));
                    self.drop_later(old);
                }
            }
        }
        true
    }

    /// Drops the runs that hold nothing but expired families.
    pub fn expire(&mut self, retention: &Retention) {
        let gone = self.layers.expire(retention.lowest_family);
        self.retire(gone);
    }

    /// Becomes a copy of another replica's table, which may share runs with this one.
    pub fn replace(&mut self, runs: Vec<Arc<Run>>, layers: &[LayerInfo]) {
        let old_names = self.run_names();
        // Its merges were chosen for the room on another disk.
        let layers =
            Vec::from_iter(layers.iter().map(|it| LayerInfo { merge: None, ..it.clone() }));
        let old = mem::replace(&mut self.layers, Layers::new(runs, &layers));
        self.obsolete.extend(old_names.difference(&self.run_names()));
        let memtables = (self.active.take(), self.frozen.take());
        self.drop_later((old, memtables));
        self.generation += 1;
        mem::take(&mut self.is_flush_abandoned).store(true, Relaxed);
        mem::take(&mut self.is_merge_abandoned).store(true, Relaxed);
    }

    /// A name that no run of this directory has.
    pub fn new_name(&mut self) -> u64 {
        self.next_name += 1;
        self.next_name - 1
    }

    /// A job that removes the runs that have left the table, and what has been trimmed. It must wait
    /// until a checkpoint with the present list of runs is synced.
    pub fn remove_obsolete(&mut self) -> Job<io::Result<()>> {
        let (disk, names) = (self.disk.clone(), mem::take(&mut self.obsolete));
        let trimmed = mem::take(&mut self.trimmed);
        Job::new(Lane::Cleanup, move || {
            trimmed.into_iter().for_each(|(old, new)| old.give_way_to(new));
            names.into_iter().try_for_each(|name| disk.remove(&Run::file_name(name)))
        })
    }

    /// The same, but it only sets them aside.
    pub fn set_obsolete_aside(&mut self) -> Job<io::Result<()>> {
        let (disk, names) = (self.disk.clone(), mem::take(&mut self.obsolete));
        let names = Vec::from_iter(names.into_iter().map(Run::file_name));
        Job::new(Lane::Cleanup, move || directory::set_aside(&*disk, &names))
    }

    /// Keeps something for [`drop_garbage`](Self::drop_garbage). To free an index takes
    /// milliseconds, and to close the last handle of a removed file frees its blocks on the disk.
    pub fn drop_later(&mut self, garbage: impl Send + 'static) {
        self.garbage.push(Box::new(garbage));
    }

    /// A job that drops what the table no longer needs, if there is any.
    pub fn drop_garbage(&mut self) -> Option<Job<()>> {
        let garbage = mem::take(&mut self.garbage);
        (!garbage.is_empty()).then(|| Job::new(Lane::Cleanup, move || drop(garbage)))
    }

    /// Newest first.
    fn memtables(&self) -> impl Iterator<Item = Indexed<'_>> {
        let frozen = self.frozen.iter().map(|it| it.indexed(self.active.lacks_carried_rows()));
        std::iter::once(self.active.indexed()).chain(frozen)
    }

    fn memtable_bytes(&self) -> [u64; 2] {
        let frozen = self.frozen.as_ref().map_or(0, |frozen| frozen.logged().len());
        [frozen as u64, (self.unflushed_bytes() + self.ahead().len()) as u64]
    }

    fn run_names(&self) -> BTreeSet<u64> {
        self.runs().map(|run| run.info.name).collect()
    }

    fn retire(&mut self, gone: Vec<Reader>) {
        self.obsolete.extend(gone.iter().map(|reader| reader.run.info.name));
        self.drop_later(gone);
    }

    fn rewrite(&mut self, retention: &Retention, is_oldest: bool, run_bytes: u64) -> Rewrite {
        Rewrite {
            disk: self.disk.clone(),
            name: self.new_name(),
            blocks: BlockSpec {
                usual_bytes: self.block_bytes,
                aim: if self.is_read_often { Aim::Lookups } else { Aim::Standby },
            },
            retention: retention.clone(),
            is_oldest,
            run_bytes,
        }
    }
}
