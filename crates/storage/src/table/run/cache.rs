//! The pages of a run's index and filter that are in memory.
//!
//! Each run has a slot for each of its pages, so finding one takes no search. A lookup fills slots
//! through a shared reference. They are emptied between lookups, by the CLOCK algorithm: a sweep
//! evicts the pages that have not been used since the sweep before.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_protocol::{codec, work};

use super::super::{cost, family_of};
use super::{Run, Summary, filter, index::Index, recent::Recent, values::Unpacked};
use crate::Fault;

/// How many bytes of pages all the readers of one table hold.
#[derive(Clone, Default)]
pub struct CacheSize(Arc<Totals>);

#[derive(Default)]
struct Totals {
    bytes: AtomicUsize,
    turns: AtomicUsize,
}

impl CacheSize {
    pub fn get(&self) -> usize {
        self.0.bytes.load(Ordering::Relaxed)
    }

    /// No block that has been unpacked so far is used again.
    pub fn end_turn(&self) {
        self.0.turns.fetch_add(1, Ordering::Relaxed);
    }
}

/// A run, and the pages of it that have been read.
pub struct Reader {
    pub run: Arc<Run>,
    /// These and the filter's sizes are repeated from the run's summary. Most lookups end at the
    /// filter, and to follow the pointers to the summary would cost them three more cache misses.
    first_family: u64,
    last_family: u64,
    /// A job reads each page once, and keeps none.
    cache: Option<Cache>,
    pub(super) unpacked: Unpacked,
}

struct Cache {
    index: Box<[Slot<Box<Index>>]>,
    filter: Box<[Slot<Box<[u8]>>]>,
    filter_bytes: usize,
    filter_page_bytes: usize,
    recent: Box<Recent>,
    /// This cache's part of `total`.
    bytes: Cell<usize>,
    total: CacheSize,
}

struct Slot<T> {
    page: OnceCell<T>,
    is_used: Cell<bool>,
}

impl Reader {
    pub fn cached(run: Arc<Run>, total: &CacheSize) -> Self {
        let Summary { first_family, filter_bytes, filter_page_bytes, .. } = run.summary;
        let cache = Cache {
            index: slots(run.summary.index_pages.len()),
            filter: slots(filter_bytes.div_ceil(filter_page_bytes)),
            filter_bytes,
            filter_page_bytes,
            recent: Box::default(),
            bytes: Cell::new(0),
            total: total.clone(),
        };
        let (last_family, unpacked) = (family_of(run.last_key()), Unpacked::default());
        Self { first_family, last_family, run, cache: Some(cache), unpacked }
    }

    pub fn uncached(&self) -> Self {
        Self { run: self.run.clone(), cache: None, unpacked: Unpacked::default(), ..*self }
    }

    pub fn last_family(&self) -> u64 {
        self.last_family
    }

    /// Whether all of the run's keys are below this one.
    pub fn ends_before(&self, key: &[u8]) -> bool {
        let family = family_of(key);
        self.last_family < family || self.last_family == family && self.run.last_key() < key
    }

    /// Whether the run may have the key or the family with this hash. `key` is in that family.
    pub fn may_hold(&self, key: &[u8], hash: u64) -> Result<bool, Fault> {
        let is_in_range = self.first_family <= family_of(key);
        let Some(cache) = self.cache.as_ref().filter(|_| is_in_range) else {
            return Ok(is_in_range);
        };
        let Cache { filter_bytes, filter_page_bytes, .. } = *cache;
        work::charge(cost::FILTER);
        let line = filter::line_of(hash, filter_bytes);
        let page = cache.filter[line / filter_page_bytes].get(|| {
            let page =
                self.read(self.run.filter_page_extent(line / filter_page_bytes), "its filter")?;
            cache.grow(page.len());
            Ok(page.into())
        })?;
        Ok(filter::may_hold(&page[line % filter_page_bytes..], hash))
    }

    /// Whether the run may have the family of `key`, whose hash is given. The filter is not asked about
    /// the run's last family, so a scan that goes through many runs does not wait for each one's filter.
    pub fn may_hold_family(&self, key: &[u8], hash: u64) -> Result<bool, Fault> {
        Ok(self.last_family == family_of(key) || self.may_hold(key, hash)?)
    }

    /// The first byte of the line that [`may_hold`](Self::may_hold) would look at, if that is in memory.
    pub fn filter_line(&self, hash: u64) -> Option<&u8> {
        let Cache { filter, filter_bytes, filter_page_bytes, .. } = self.cache.as_ref()?;
        let line = filter::line_of(hash, *filter_bytes);
        filter[line / filter_page_bytes].page.get()?.get(line % filter_page_bytes)
    }

    pub(super) fn index_page(&self, page: usize) -> Result<Cow<'_, Index>, Fault> {
        let Some(cache) = &self.cache else {
            return self.read_index_page(page).map(Cow::Owned);
        };
        let page = cache.index[page].get(|| {
            let page = self.read_index_page(page)?;
            cache.grow(page.memory_bytes());
            Ok(Box::new(page))
        })?;
        Ok(Cow::Borrowed(page))
    }

    /// A block or a page.
    pub(super) fn read(&self, extent: Range<u64>, part: &str) -> Result<Vec<u8>, Fault> {
        self.run.unseal(extent.start, self.read_unchecked(extent)?, part)
    }

    /// Every read goes through here. Only a job may wait for the disk.
    pub(super) fn read_unchecked(&self, extent: Range<u64>) -> Result<Vec<u8>, Fault> {
        let length = extent.end - extent.start;
        work::charge(cost::READ + length / 4);
        match self.cache {
            Some(_) => self.run.read_if_cached(extent),
            None => self.run.read_raw(extent.start, length as usize),
        }
    }

    pub(super) fn recent(&self) -> Option<&Recent> {
        let cache = self.cache.as_ref()?;
        let turn = cache.total.0.turns.load(Ordering::Relaxed);
        if cache.recent.turn.replace(turn) != turn {
            cache.shrink(cache.recent.clear());
        }
        Some(&cache.recent)
    }

    /// Unpacked chunks and blocks count towards the cache.
    pub(super) fn count_kept(&self, added_bytes: usize, freed_bytes: usize) {
        if let Some(cache) = &self.cache {
            cache.grow(added_bytes);
            cache.shrink(freed_bytes);
        }
    }

    fn read_index_page(&self, page: usize) -> Result<Index, Fault> {
        let bytes = self.read(self.run.summary.index_pages.extent(page), "its index")?;
        cost::copy(bytes.len());
        Ok(codec::decode(&bytes).expect("checksummed"))
    }

    /// Evicts the pages that have not been used since the last sweep, and all that is unpacked.
    pub fn sweep(&mut self) {
        let Some(cache) = &mut self.cache else { return };
        let index = sweep(&mut cache.index, |page| page.memory_bytes());
        let filter = sweep(&mut cache.filter, |page| page.len());
        let unpacked = self.unpacked.clear() + cache.recent.clear();
        cache.shrink(index + filter + unpacked);
    }
}

fn slots<T>(count: usize) -> Box<[Slot<T>]> {
    (0..count).map(|_| Slot { page: OnceCell::new(), is_used: Cell::new(false) }).collect()
}

/// Returns how many bytes that has freed.
fn sweep<T>(slots: &mut [Slot<T>], bytes: impl Fn(&T) -> usize) -> usize {
    work::charge(cost::ROW + 2 * slots.len() as u64);
    let unused = slots.iter_mut().filter(|slot| !slot.is_used.take());
    let evicted = unused.filter_map(|slot| slot.page.take());
    evicted.inspect(|_| work::charge(cost::FAMILY)).map(|page| bytes(&page)).sum()
}

impl<T> Slot<T> {
    fn get(&self, read: impl FnOnce() -> Result<T, Fault>) -> Result<&T, Fault> {
        self.is_used.set(true);
        match self.page.get() {
            Some(page) => Ok(page),
            None => read().map(|page| self.page.get_or_init(|| page)),
        }
    }
}

impl Cache {
    fn grow(&self, bytes: usize) {
        self.bytes.update(|own| own + bytes);
        self.total.0.bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    fn shrink(&self, bytes: usize) {
        self.bytes.update(|own| own - bytes);
        self.total.0.bytes.fetch_sub(bytes, Ordering::Relaxed);
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.shrink(self.bytes.get());
    }
}
