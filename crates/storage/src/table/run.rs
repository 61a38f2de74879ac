//! An immutable file of sorted rows.
//!
//! The file is a sequence of compressed, checksummed blocks, then a checksummed index: each block's
//! last key, and a filter. The index stays in memory, so a lookup reads one block or none.

use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ops::Range, sync::Arc};

use ledgerline_protocol::{codec, work};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::filter::{self, Filter};
use super::{block, block::Packing, cost, family_of};
use crate::{Access, Disk, Fault, File, seal, unseal};

/// Runs are written and verified in pieces of this size.
const PIECE_BYTES: usize = 256 << 10;

/// What a checkpoint records of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunInfo {
    /// Local to one directory: a copy gets a name of its own.
    pub name: u64,
    pub bytes: u64,
    /// Of the whole file.
    pub hash: u64,
    index_at: u64,
}

pub struct Run {
    pub info: RunInfo,
    file: Arc<dyn File>,
    index: Index,
    /// A node may have several replicas, and must know which of them to rebuild.
    damaged: AtomicBool,
}

#[derive(Default, Serialize, Deserialize)]
struct Index {
    blocks: Vec<Block>,
    /// The blocks' last keys, end to end.
    #[serde(with = "serde_bytes")]
    last_keys: Vec<u8>,
    first_family: u64,
    /// Of keys and of families, which number `names` together.
    filter: Option<Filter>,
    names: usize,
}

#[derive(Serialize, Deserialize)]
struct Block {
    /// Repeated from the last key, so that a search seldom has to look at it.
    last_family: u64,
    last_key: Range<usize>,
    end: u64,
}

impl Run {
    pub fn file_name(name: u64) -> String {
        format!("run-{name}")
    }

    pub fn open(disk: &dyn Disk, info: RunInfo) -> Result<Self, Fault> {
        let file = disk.open(&Self::file_name(info.name), Access::Bulk)?;
        let mut bytes = vec![0; (info.bytes - info.index_at) as usize];
        file.read_at(info.index_at, &mut bytes)?;
        let index = unseal(&bytes).and_then(|bytes| codec::decode(bytes).ok());
        let index = index.ok_or_else(|| bad_checksum(info, "its index"))?;
        Ok(Self { info, file, index, damaged: false.into() })
    }

    /// Raw bytes, for a copy. The receiver [verifies](Self::verify) the whole.
    pub fn read_raw(&self, offset: u64, most_bytes: usize) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; most_bytes.min(self.info.bytes.saturating_sub(offset) as usize)];
        self.file.read_at(offset, &mut bytes).map_err(|error| self.note(error.into()))?;
        Ok(bytes)
    }

    /// Reads the whole file.
    pub fn verify(self: &Arc<Self>) -> Result<(), Fault> {
        let mut verification = Verification::of(self.clone());
        while !verification.is_complete() {
            verification.advance(PIECE_BYTES)?;
        }
        Ok(())
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Ordering::Relaxed)
    }

    fn note(&self, fault: Fault) -> Fault {
        self.damaged.fetch_or(matches!(fault, Fault::Damaged(_)), Ordering::Relaxed);
        fault
    }

    pub(super) fn is_empty(&self) -> bool {
        self.index.blocks.is_empty()
    }

    pub(super) fn names(&self) -> usize {
        self.index.names
    }

    pub(super) fn last_family(&self) -> u64 {
        self.index.blocks.last().map_or(0, |block| block.last_family)
    }

    pub(super) fn may_hold(&self, key: &[u8], hash: u64) -> bool {
        work::charge(cost::FILTER);
        (self.index.first_family..=self.last_family()).contains(&family_of(key))
            && self.index.filter.as_ref().is_none_or(|filter| filter.may_hold(hash))
    }

    pub(super) fn may_hold_family(&self, key: &[u8]) -> bool {
        self.may_hold(key, filter::hash(&key[..8]))
    }

    /// The rows from the first key that is not below `from`.
    pub(super) fn seek(&self, from: &[u8]) -> Result<Rows<'_>, Fault> {
        let family = family_of(from);
        let block = self.index.blocks.partition_point(|block| {
            block.last_family < family || block.last_family == family && self.last_key(block) < from
        });
        let mut rows = self.rows_from(block)?;
        while rows.row().is_some_and(|(key, _)| (family_of(key), key) < (family, from)) {
            rows.advance()?;
        }
        Ok(rows)
    }

    fn rows_from(&self, block: usize) -> Result<Rows<'_>, Fault> {
        let mut rows = Rows { run: self, block, bytes: Vec::new(), key: 0..0, value: 0..0 };
        rows.load(block)?;
        Ok(rows)
    }

    fn last_key(&self, block: &Block) -> &[u8] {
        &self.index.last_keys[block.last_key.clone()]
    }
}

/// A check of a whole file against its hash, made a piece at a time.
pub struct Verification {
    run: Arc<Run>,
    offset: u64,
    hash: Xxh3,
}

impl Verification {
    pub fn of(run: Arc<Run>) -> Self {
        Self { run, offset: 0, hash: Xxh3::new() }
    }

    pub fn is_of(&self, run: &Arc<Run>) -> bool {
        Arc::ptr_eq(&self.run, run)
    }

    pub fn is_complete(&self) -> bool {
        self.offset == self.run.info.bytes
    }

    pub fn advance(&mut self, most_bytes: usize) -> Result<(), Fault> {
        let piece = self.run.read_raw(self.offset, most_bytes)?;
        self.hash.update(&piece);
        self.offset += piece.len() as u64;
        if self.is_complete() && self.hash.digest() != self.run.info.hash {
            return Err(self.run.note(bad_checksum(self.run.info, "the file")));
        }
        Ok(())
    }
}

fn bad_checksum(info: RunInfo, part: &str) -> Fault {
    Fault::Damaged(format!("{}: bad checksum in {part}", Run::file_name(info.name)))
}

/// A position in a run. A row is two bytes of key length, four of value length, key and value.
pub struct Rows<'a> {
    run: &'a Run,
    block: usize,
    /// The block's rows. Empty at the end of the run.
    bytes: Vec<u8>,
    key: Range<usize>,
    value: Range<usize>,
}

impl Rows<'_> {
    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        Some((self.bytes.get(self.key.clone())?, &self.bytes[self.value.clone()]))
    }

    pub fn advance(&mut self) -> Result<(), Fault> {
        work::charge(cost::ROW);
        if self.value.end < self.bytes.len() {
            self.parse(self.value.end);
            return Ok(());
        }
        self.load(self.block + 1)
    }

    /// Moves past what is left of `key`. Its values can fill many blocks, which are not read.
    pub fn skip_key(&mut self, key: &[u8]) -> Result<(), Fault> {
        if self.run.last_key(&self.run.index.blocks[self.block]) == key {
            self.load(self.blocks_ending_with(key).end)?;
        }
        self.skip_in_order(key, |_| true)
    }

    /// Moves to `key`'s first value for which `skip` is false, or else to the next key. It reads
    /// a number of blocks that is logarithmic in the number that the key's values fill.
    pub fn skip_values(&mut self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        if !self.row().is_some_and(|(next, value)| next == key && skip(value)) {
            return Ok(());
        }
        // The place is in the last block that begins with a value to skip, or just after it. The
        // blocks after one that ends with the key may begin with it, and no others do.
        let (mut low, mut high) = (self.block, self.blocks_ending_with(key).end + 1);
        high = high.min(self.run.index.blocks.len());
        // An old snapshot skips whole runs, so the far end is tried first.
        let mut middle = high - 1;
        while low + 1 < high {
            let probe = self.run.rows_from(middle)?;
            if probe.row().is_some_and(|(first, value)| first == key && skip(value)) {
                (*self, low) = (probe, middle);
            } else {
                high = middle;
            }
            middle = low.midpoint(high);
        }
        self.skip_in_order(key, skip)
    }

    fn skip_in_order(&mut self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        while self.row().is_some_and(|(next, value)| next == key && skip(value)) {
            self.advance()?;
        }
        Ok(())
    }

    /// From the present block on. The position must be at `key`.
    fn blocks_ending_with(&self, key: &[u8]) -> Range<usize> {
        let rest = &self.run.index.blocks[self.block..];
        let ends_with_key = |block: &Block| self.run.last_key(block) == key;
        if !ends_with_key(&rest[0]) {
            return self.block..self.block;
        }
        cost::search(rest.len());
        self.block..self.block + rest.partition_point(ends_with_key)
    }

    fn load(&mut self, block: usize) -> Result<(), Fault> {
        let blocks = &self.run.index.blocks;
        self.block = block;
        let Some(&Block { end, .. }) = blocks.get(block) else {
            self.bytes.clear();
            self.key = 0..1;
            return Ok(());
        };
        let start = block.checked_sub(1).map_or(0, |previous| blocks[previous].end);
        self.bytes.resize((end - start) as usize, 0);
        work::charge(cost::BLOCK + (end - start) / 4);
        let run = self.run;
        run.file.read_at(start, &mut self.bytes).map_err(|error| run.note(error.into()))?;
        let rows =
            unseal(&self.bytes).ok_or_else(|| run.note(bad_checksum(run.info, "a block")))?;
        self.bytes = block::decompress(rows);
        self.parse(0);
        Ok(())
    }

    fn parse(&mut self, at: usize) {
        let &[a, b, c, d, e, f] = self.bytes[at..].first_chunk().expect("a checked block");
        self.key = at + 6..at + 6 + usize::from(u16::from_le_bytes([a, b]));
        self.value = self.key.end..self.key.end + u32::from_le_bytes([c, d, e, f]) as usize;
    }
}

pub struct Writer {
    name: u64,
    file: Arc<dyn File>,
    block_bytes: usize,
    packing: Packing,
    index: Index,
    hash: Xxh3,
    /// Bytes in the file, the blocks that follow them, and the rows of the open block.
    written: u64,
    buffer: Vec<u8>,
    rows: Vec<u8>,
    last_key: Vec<u8>,
    /// For the filter. Put in together, their cache misses overlap.
    hashes: Option<Vec<u64>>,
}

/// Whether a run gets a filter, and how its size is known.
pub enum Filtering {
    None,
    /// By counting. Every name's hash is kept until the end, so there must not be too many.
    Exact,
    AtMost {
        names: usize,
    },
}

impl Writer {
    pub fn create(
        disk: &dyn Disk,
        name: u64,
        block_bytes: usize,
        packing: Packing,
        filtering: Filtering,
    ) -> io::Result<Self> {
        let (hashes, filter) = match filtering {
            Filtering::None => (None, None),
            Filtering::Exact => (Some(Vec::new()), None),
            Filtering::AtMost { names } => (Some(Vec::new()), Some(Filter::with_room_for(names))),
        };
        Ok(Self {
            name,
            file: disk.create(&Run::file_name(name), Access::Bulk)?,
            block_bytes,
            packing,
            index: Index { filter, ..Index::default() },
            hash: Xxh3::new(),
            written: 0,
            buffer: Vec::new(),
            rows: Vec::new(),
            last_key: Vec::new(),
            hashes,
        })
    }

    /// Keys must come in order.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        // A large value gets a block of its own, so that no lookup of a neighbour decompresses it.
        if value.len() >= self.block_bytes && !self.rows.is_empty() {
            self.close_block();
        }
        if key != self.last_key {
            assert!(key > &self.last_key[..]);
            if self.last_key.is_empty() {
                self.index.first_family = family_of(key);
            }
            if !self.last_key.starts_with(&key[..8]) {
                self.note_name(&key[..8]);
            }
            self.note_name(key);
            key.clone_into(&mut self.last_key);
        }
        self.rows.extend((key.len() as u16).to_le_bytes());
        self.rows.extend((value.len() as u32).to_le_bytes());
        self.rows.extend_from_slice(key);
        self.rows.extend_from_slice(value);
        if self.rows.len() >= self.block_bytes {
            self.close_block();
            if self.buffer.len() >= PIECE_BYTES {
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self, disk: &dyn Disk) -> io::Result<Run> {
        if !self.rows.is_empty() {
            self.close_block();
        }
        if self.hashes.is_some() && self.index.filter.is_none() {
            self.index.filter = Some(Filter::with_room_for(self.index.names));
            self.fill_filter();
        }
        let blocks_end = self.buffer.len();
        let index_at = self.written + blocks_end as u64;
        codec::encode_into(&self.index, &mut self.buffer);
        seal(&mut self.buffer, blocks_end);
        self.write_buffer()?;
        self.file.sync()?;
        disk.sync()?;
        let Self { name, file, mut index, hash, written: bytes, .. } = self;
        index.blocks.shrink_to_fit();
        index.last_keys.shrink_to_fit();
        let info = RunInfo { name, bytes, hash: hash.digest(), index_at };
        Ok(Run { info, file, index, damaged: false.into() })
    }

    fn note_name(&mut self, name: &[u8]) {
        self.index.names += 1;
        self.hashes.iter_mut().for_each(|hashes| hashes.push(filter::hash(name)));
    }

    fn fill_filter(&mut self) {
        if let (Some(filter), Some(hashes)) = (&mut self.index.filter, &mut self.hashes) {
            hashes.drain(..).for_each(|hash| filter.insert(hash));
        }
    }

    fn close_block(&mut self) {
        self.fill_filter();
        let block_at = self.buffer.len();
        block::compress(&self.rows, self.packing, &mut self.buffer);
        self.rows.clear();
        seal(&mut self.buffer, block_at);
        let key_at = self.index.last_keys.len();
        self.index.last_keys.extend_from_slice(&self.last_key);
        self.index.blocks.push(Block {
            last_family: family_of(&self.last_key),
            last_key: key_at..self.index.last_keys.len(),
            end: self.written + self.buffer.len() as u64,
        });
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.file.write_at(self.written, &self.buffer)?;
        self.hash.update(&self.buffer);
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
