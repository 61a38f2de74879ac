//! An immutable file of sorted rows.
//!
//! ```text
//! | a value log, or nothing | blocks of rows, compressed | index pages | filter pages | summary |
//! ```
//!
//! Every part has a checksum of its own, which holds only at its place in its file, and a checkpoint
//! has a hash of the summary. So neither a file nor a part can pass for another.
//!
//! Only the summary, which is a few hundred bytes for each megabyte, is always in memory.
//! A lookup asks one page of the filter, and if the key may be there,
//! one index page leads it to one block. Pages are read when they are needed, and then [cached](cache).
//!
//! A flush may leave large [`values`] in the log that brought them. A merge puts them back among their keys.
//!
//! A merge that has little room [trims](Run::trimmed) the blocks that it has passed off the front of a run.

mod block;
mod cache;
mod filter;
mod hash;
mod index;
mod recent;
mod rows;
mod values;
mod writer;

use std::sync::atomic::{AtomicBool, Ordering};
use std::{ops::Range, sync::Arc, sync::OnceLock};

use ledgerline_protocol::{codec, work};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::hash::FileHash;
use self::index::Index;
pub(super) use self::{
    block::{Aim, BlockSpec},
    cache::{CacheSize, Reader},
    filter::hash,
    rows::{Place, Rows},
    values::{Chunk, Chunks, Front, Pointer},
    writer::Writer,
};
use super::{cost, pins};
use crate::fault::{Miss, Source};
use crate::{Access, CHECKSUM_BYTES, Disk, Fault, File, PAGE_BYTES, unseal};

/// Runs are written and verified in pieces of this size.
const PIECE_BYTES: usize = 256 << 10;

/// What a checkpoint records of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunInfo {
    /// Local to one directory: a copy gets a name of its own.
    pub name: u64,
    /// The file is a hole up to here, if the run has been trimmed.
    pub start: u64,
    /// The size of the rest of the file, and its hash.
    pub bytes: u64,
    pub hash: u64,
    summary_at: u64,
    summary_hash: u64,
}

impl RunInfo {
    pub fn end(&self) -> u64 {
        self.start + self.bytes
    }
}

pub struct Run {
    pub info: RunInfo,
    file: Arc<dyn File>,
    summary: Summary,
    /// A node may have several replicas, and must know which of them to rebuild.
    damaged: AtomicBool,
    /// See [`Self::give_way_to`].
    successor: OnceLock<Arc<Run>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Summary {
    /// Of all that comes before it, so that no two runs with different rows have the same summary.
    body_hash: u64,
    /// See [`bind`].
    salt: u64,
    first_family: u64,
    blocks: usize,
    /// In every index page but the last.
    blocks_per_page: usize,
    index_pages: Index,
    /// Without the checksums. The filter has the run's keys and its families.
    filter_bytes: usize,
    filter_page_bytes: usize,
    /// Of its value log. Without one, the summary is as it was before there were any.
    #[serde(skip)]
    chunks: Option<Chunks>,
}

impl Summary {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        self.chunks.iter().for_each(|chunks| codec::encode_into(chunks, &mut bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (summary, rest) = codec::decode_first(bytes).ok()?;
        Some(Self { chunks: codec::decode_each(rest).next().transpose().ok()?, ..summary })
    }
}

impl Run {
    pub fn file_name(name: u64) -> String {
        format!("run-{name}")
    }

    pub fn open(disk: &dyn Disk, info: RunInfo) -> Result<Self, Fault> {
        let file = disk.open(&Self::file_name(info.name), Access::Bulk)?;
        let mut bytes = vec![0; (info.end() - info.summary_at) as usize];
        file.read_at(info.summary_at, &mut bytes)?;
        let own = Some(bytes).filter(|bytes| xxh3_64(bytes) == info.summary_hash);
        let summary = own.and_then(|bytes| Summary::decode(&bytes));
        let summary = summary.ok_or_else(|| bad_checksum(info, "its summary"))?;
        Ok(Self::new(info, file, summary))
    }

    fn new(info: RunInfo, file: Arc<dyn File>, summary: Summary) -> Self {
        Self { info, file, summary, damaged: false.into(), successor: OnceLock::new() }
    }

    /// The same run without the whole pages before `offset`, if it has any. It changes nothing on the disk.
    pub(super) fn trimmed(&self, offset: u64) -> Result<Option<Self>, Fault> {
        let start = offset - offset % PAGE_BYTES as u64;
        if start <= self.info.start || self.has_value_log() {
            return Ok(None);
        }
        let hash = self.info.hash.wrapping_sub(self.hash_below(start)?.digest());
        let info = RunInfo { start, bytes: self.info.end() - start, hash, ..self.info };
        Ok(Some(Self::new(info, self.file.clone(), self.summary.clone())))
    }

    /// To be called once a synced checkpoint names the trimmed run instead of this one. As with a file that is
    /// removed, whoever holds this one can still read all of it, and the room is freed when the last lets go.
    pub(super) fn give_way_to(&self, trimmed: Arc<Self>) {
        self.successor.get_or_init(|| trimmed);
    }

    /// Its values are then in order of time, so a merge needs all of them until it has passed the last key.
    pub fn has_value_log(&self) -> bool {
        self.summary.chunks.is_some()
    }

    /// What trimming may leave of it when a merge has passed nearly all of its rows.
    pub(super) fn untrimmable_bytes(&self) -> u64 {
        if self.has_value_log() {
            return self.info.bytes;
        }
        let after_blocks = self.info.end() - self.summary.index_pages.start_of(0);
        self.info.bytes.min(after_blocks + PAGE_BYTES as u64)
    }

    /// Raw bytes, for a copy. The receiver [verifies](Self::verify) the whole.
    pub fn read_raw(&self, offset: u64, most_bytes: usize) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; most_bytes.min(self.info.end().saturating_sub(offset) as usize)];
        self.file.read_at(offset, &mut bytes).map_err(|error| self.note(error.into()))?;
        Ok(bytes)
    }

    /// Reads the whole file from the device.
    pub fn verify(&self) -> Result<(), Fault> {
        Verification::of(self.info).advance(self, usize::MAX)
    }

    /// The same for what [`read_raw`](Self::read_raw) gives, which may come from the page cache.
    pub fn verify_raw(&self) -> Result<(), Fault> {
        self.check_hash(&self.hash_below(self.info.end())?)
    }

    fn hash_below(&self, end: u64) -> Result<FileHash, Fault> {
        let mut hash = FileHash::starting_at(self.info.start);
        for offset in (self.info.start..end).step_by(PIECE_BYTES) {
            hash.update(&self.read_raw(offset, PIECE_BYTES.min((end - offset) as usize))?);
        }
        Ok(hash)
    }

    pub(super) fn try_read(&self, choice: u64) -> Result<(), Fault> {
        let offset = self.info.start + choice % self.info.bytes;
        self.file.read_from_device(offset, &mut [0]).map_err(|error| self.note(error.into()))
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Ordering::Relaxed)
    }

    /// Reads the index and the filter only to have the system cache them. Returns their size.
    pub(super) fn preload(&self) -> Result<u64, Fault> {
        let pages = self.summary.index_pages.start_of(0)..self.info.summary_at;
        pages
            .clone()
            .step_by(PIECE_BYTES)
            .try_for_each(|at| self.read_raw(at, PIECE_BYTES).map(drop))?;
        Ok(pages.end - pages.start)
    }

    pub(super) fn last_key(&self) -> &[u8] {
        self.summary.index_pages.last_key(self.summary.index_pages.len() - 1)
    }

    fn filter_page_extent(&self, page: usize) -> Range<u64> {
        let Summary { index_pages, filter_page_bytes, .. } = &self.summary;
        let sealed_bytes = (filter_page_bytes + CHECKSUM_BYTES) as u64;
        let start = index_pages.start_of(index_pages.len()) + page as u64 * sealed_bytes;
        start..self.info.summary_at.min(start + sealed_bytes)
    }

    /// Fails with a [`Miss`] instead of waiting for the disk.
    pub(super) fn read_if_cached(self: &Arc<Self>, extent: Range<u64>) -> Result<Vec<u8>, Fault> {
        if let Some(pinned) = pins::find(self.info.hash, extent.start) {
            return Ok(pinned);
        }
        if let Some(bytes) = self.cached(extent.clone())? {
            return Ok(bytes);
        }
        work::charge(cost::MISS);
        Err(Fault::Miss(Miss::of(self.clone(), extent)))
    }

    fn check_hash(&self, hash: &FileHash) -> Result<(), Fault> {
        if hash.digest() != self.info.hash {
            return Err(self.note(bad_checksum(self.info, "the file")));
        }
        Ok(())
    }

    fn unseal(&self, offset: u64, mut bytes: Vec<u8>, part: &str) -> Result<Vec<u8>, Fault> {
        bind(&mut bytes, self.summary.salt, offset);
        let content = unseal(&bytes).ok_or_else(|| self.note(bad_checksum(self.info, part)))?;
        bytes.truncate(content.len());
        Ok(bytes)
    }

    /// Remembers that this run is the one at fault.
    pub fn note(&self, fault: Fault) -> Fault {
        self.damaged.fetch_or(matches!(fault, Fault::Damaged(_)), Ordering::Relaxed);
        fault
    }
}

impl Source for Run {
    fn name(&self) -> u64 {
        self.info.name
    }

    fn hash(&self) -> u64 {
        self.info.hash
    }

    fn cached(&self, extent: Range<u64>) -> Result<Option<Vec<u8>>, Fault> {
        let mut bytes = vec![0; (extent.end - extent.start) as usize];
        let is_cached = self.file.read_if_cached(extent.start, &mut bytes);
        Ok(is_cached.map_err(|error| self.note(error.into()))?.then_some(bytes))
    }

    fn read(&self, extent: Range<u64>) -> Result<Vec<u8>, Fault> {
        self.read_raw(extent.start, (extent.end - extent.start) as usize)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if let Some(trimmed) = self.successor.get() {
            // If this fails, the room comes back with the next trim, or when the file is removed.
            let _ = self.file.punch_below(trimmed.info.start);
        }
    }
}

/// A check of a whole file against its hash, made a piece at a time. It does not hold the file open.
pub struct Verification {
    run: RunInfo,
    offset: u64,
    hash: FileHash,
}

impl Verification {
    pub fn of(run: RunInfo) -> Self {
        Self { run, offset: run.start, hash: FileHash::starting_at(run.start) }
    }

    pub fn run(&self) -> RunInfo {
        self.run
    }

    pub fn is_complete(&self) -> bool {
        self.offset == self.run.end()
    }

    pub fn advance(&mut self, run: &Run, most_bytes: usize) -> Result<(), Fault> {
        assert_eq!(run.info, self.run);
        let end = self.run.end().min(self.offset.saturating_add(most_bytes as u64));
        while self.offset < end {
            let mut piece = vec![0; PIECE_BYTES.min((end - self.offset) as usize)];
            let read = run.file.read_from_device(self.offset, &mut piece);
            read.map_err(|error| run.note(error.into()))?;
            self.hash.update(&piece);
            self.offset += piece.len() as u64;
        }
        if self.is_complete() { run.check_hash(&self.hash) } else { Ok(()) }
    }
}

/// Mixes a part's place into the checksum that ends it. A second call takes it out again.
fn bind(sealed: &mut [u8], salt: u64, offset: u64) {
    let place = xxh3_64_with_seed(&offset.to_le_bytes(), salt).to_le_bytes();
    let checksum = sealed.iter_mut().rev().take(CHECKSUM_BYTES);
    checksum.zip(place).for_each(|(byte, mask)| *byte ^= mask);
}

fn bad_checksum(info: RunInfo, part: &str) -> Fault {
    Fault::Damaged(format!("{}: bad checksum in {part}", Run::file_name(info.name)))
}
