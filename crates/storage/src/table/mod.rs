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
mod batches;
mod bookmark;
mod cost;
mod cursor;
mod disposal;
mod families;
mod figures;
mod layer;
mod layers;
mod lookups;
mod mark;
mod memtable;
mod merging;
mod pins;
mod reshaping;
mod rewrite;
mod run;
mod step_back;
mod still;
mod surveys;
#[cfg(test)]
mod tests;

use std::sync::{Arc, atomic::AtomicBool};
use std::{cell::Cell, collections::BTreeSet};

use ledgerline_protocol::{Tuning, work::Allowance};

use self::batches::Batch;
pub use self::bookmark::Bookmark;
pub use self::cursor::Cursor;
use self::layer::Layer;
pub use self::layer::LayerInfo;
use self::layers::Layers;
pub use self::mark::Mark;
use self::memtable::{Frozen, Indexed, Memtable};
pub use self::memtable::{push_row, rows_in};
use self::merging::Policy;
pub use self::pins::Pins;
pub use self::reshaping::Written;
pub use self::rewrite::{Retention, Sieve, Verdict};
pub use self::run::{FileHash, Run, RunInfo, Verification};
pub use self::still::Still;
use crate::{Disk, Fault, disk::numbered};

pub struct Table {
    disk: Arc<dyn Disk>,
    block_bytes: usize,
    cache_bytes: usize,
    policy: Policy,
    active: Memtable,
    /// Of its rows.
    batches: Vec<Batch>,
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
            policy: Policy {
                width: tuning.merge_runs,
                run_bytes: tuning.run_bytes,
                can_trim,
                stagger: 0,
            },
            active: Memtable::new(tuning.memtable_bytes()),
            batches: Vec::new(),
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

    pub fn still(&self) -> Still {
        let frozen = self.frozen.as_ref().map(Frozen::logged).unwrap_or_default();
        let active = self.active.logged().to_vec();
        cost::copy(active.len());
        Still { frozen, active, layers: self.layers.iter().map(Layer::uncached).collect() }
    }

    /// Evicts pages of indexes and filters that are beyond the budget. Call it after every few
    /// milliseconds of lookups.
    pub fn trim_cache(&mut self, allowance: Allowance) {
        self.layers.trim_cache(self.cache_bytes, allowance);
    }

    /// Whether a read of one of the runs, here or in a job, has met damage.
    pub fn is_damaged(&self) -> bool {
        self.runs().any(|run| run.is_damaged())
    }

    /// Layer by layer, oldest first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.layers.runs()
    }

    pub fn layers(&self) -> impl Iterator<Item = LayerInfo> {
        self.layers.infos()
    }

    /// A name that no run of this directory has.
    pub fn new_name(&mut self) -> u64 {
        self.next_name += 1;
        self.next_name - 1
    }

    /// Newest first.
    fn memtables(&self) -> impl Iterator<Item = Indexed<'_>> {
        let frozen = self.frozen.iter().map(|it| it.indexed(self.active.lacks_carried_rows()));
        std::iter::once(self.active.indexed()).chain(frozen)
    }

    fn run_names(&self) -> BTreeSet<u64> {
        self.runs().map(|run| run.info.name).collect()
    }
}
