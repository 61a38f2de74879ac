//! The front of a run that has a value log: frames of the write-ahead log, with entries that are packed in chunks.
//!
//! A row may have a pointer in place of its value. That counts bytes as if the chunks were unpacked, full, and end to end.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

use ledgerline_protocol::{probe, work};
use serde::{Deserialize, Serialize};

use super::super::cost;
use super::{FileHash, Reader, bad_checksum, block};
use crate::{Fault, File, Miss, checksum};

/// A reader keeps one chunk of each entry, and a run has about a hundred entries at a shard's full speed.
const MOST_KEPT_CHUNKS: usize = 192;
/// To rewrite a run costs about as much as to unpack it so many times.
const REWRITE_FACTOR: usize = 4;

/// What a run is written after.
pub struct Front {
    pub file: Arc<dyn File>,
    pub bytes: u64,
    pub hash: FileHash,
    pub chunks: Chunks,
}

/// It follows the run's summary.
#[derive(Clone, Serialize, Deserialize)]
pub struct Chunks {
    unpacked_bytes: usize,
    chunks: Vec<Chunk>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chunk {
    start: u64,
    bytes: u32,
    checksum: u32,
}

#[derive(Clone, Copy)]
pub struct Pointer {
    start: u32,
    bytes: u32,
}

impl Chunk {
    pub fn of(start: u64, packed: &[u8]) -> Self {
        Self { start, bytes: packed.len() as u32, checksum: checksum(packed) }
    }

    fn extent(self) -> Range<u64> {
        self.start..self.start + u64::from(self.bytes)
    }
}

impl Chunks {
    pub fn new(unpacked_bytes: usize) -> Self {
        Self { unpacked_bytes, chunks: Vec::new() }
    }

    /// To a part of the entry whose chunks are [added](Self::extend) next.
    pub fn point_into_next(&self, offset: usize, bytes: usize) -> Pointer {
        let narrow =
            |it| u32::try_from(it).expect("a memtable is flushed long before it has 2 GiB");
        let start = self.chunks.len() * self.unpacked_bytes + offset;
        Pointer { start: narrow(start), bytes: narrow(bytes) }
    }

    pub fn extend(&mut self, entry: Vec<Chunk>) {
        self.chunks.extend(entry);
    }

    pub fn packed_bytes(&self) -> u64 {
        self.chunks.iter().map(|it| u64::from(it.bytes)).sum()
    }

    /// The numbers of the chunks that have the value, each with its part of it.
    fn parts(&self, pointer: Pointer) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let (size, start) = (self.unpacked_bytes, pointer.start as usize);
        let end = start + pointer.bytes as usize;
        (start / size..end.div_ceil(size))
            .map(move |it| (it, start.saturating_sub(it * size)..size.min(end - it * size)))
    }
}

impl Pointer {
    pub fn encode(self) -> [u8; 8] {
        (u64::from(self.start) << 32 | u64::from(self.bytes)).to_le_bytes()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let both = u64::from_le_bytes(bytes.try_into().expect("a checked block"));
        Self { start: (both >> 32) as u32, bytes: both as u32 }
    }
}

/// The chunks that one reader has unpacked, by number. An entry's rows are in order of key, so a walk that comes to a
/// chunk has finished with the one before.
#[derive(Default)]
pub struct Unpacked {
    chunks: RefCell<BTreeMap<usize, Vec<u8>>>,
    /// How many it has unpacked for scans, which a run without a value log would have spared.
    for_scans: Cell<usize>,
}

impl Unpacked {
    /// Returns how many bytes that has freed.
    pub fn clear(&mut self) -> usize {
        std::mem::take(self.chunks.get_mut()).values().map(Vec::len).sum()
    }
}

impl Reader {
    /// Whether scans have by now cost more than it would to put the values among their keys.
    pub fn is_worth_rewriting(&self) -> bool {
        let scanned = self.unpacked.for_scans.get();
        scanned > 0 && scanned > REWRITE_FACTOR * self.chunks().chunks.len()
    }

    pub(super) fn read_value(
        &self,
        pointer: Pointer,
        is_scan: bool,
        value: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        probe!("a value is read from a value log");
        let (mut kept, mut miss) = (self.unpacked.chunks.borrow_mut(), Miss::default());
        value.clear();
        work::charge(cost::PROBE);
        cost::copy(pointer.bytes as usize);
        for (number, part) in self.chunks().parts(pointer) {
            if let Some(chunk) = kept.get(&number) {
                value.extend_from_slice(&chunk[part]);
            } else if let Some(packed) = miss.absorb(self.read_chunk(number))?
                && miss.is_empty()
            {
                let chunk = block::unpack(&packed);
                value.extend_from_slice(&chunk[part]);
                self.unpacked.for_scans.update(|it| it + usize::from(is_scan));
                let passed = number.checked_sub(1).and_then(|before| kept.remove(&before));
                let evicted = passed.or_else(|| {
                    let next = kept.range(number..).chain(&*kept).next().map(|it| *it.0);
                    let spare = next.filter(|_| kept.len() >= MOST_KEPT_CHUNKS)?;
                    kept.remove(&spare)
                });
                self.count_kept(chunk.len(), evicted.map_or(0, |it| it.len()));
                kept.insert(number, chunk);
            }
        }
        if miss.is_empty() { Ok(()) } else { Err(Fault::Miss(miss)) }
    }

    /// Adds to `miss` what is not cached of that value.
    pub(super) fn ask_for_value(&self, pointer: Pointer, miss: &mut Miss) -> Result<(), Fault> {
        let mut more = Miss::default();
        for (number, _) in self.chunks().parts(pointer).take(2) {
            more.absorb(self.run.read_if_cached(self.chunks().chunks[number].extent()))?;
        }
        miss.join_new(more);
        Ok(())
    }

    fn read_chunk(&self, number: usize) -> Result<Vec<u8>, Fault> {
        let chunk = self.chunks().chunks[number];
        let packed = self.read_unchecked(chunk.extent())?;
        if checksum(&packed) != chunk.checksum {
            return Err(self.run.note(bad_checksum(self.run.info, "its value log")));
        }
        Ok(packed)
    }

    fn chunks(&self) -> &Chunks {
        self.run.summary.chunks.as_ref().expect("only a run with a value log has pointers")
    }
}
