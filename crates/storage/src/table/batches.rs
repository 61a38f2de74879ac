//! Which of the memtable's rows came in one entry of the log, and where a flush finds their values in that log.
//!
//! A flush trusts no offset that it was told. It puts each entry together again from the memtable, and points into
//! the log only where an intact frame has an entry with the same fingerprint. Any other value is written as usual.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use ledgerline_protocol::probe;

use super::memtable::rows_in;
use super::run::{Chunk, Chunks, FileHash, Front, Pointer, Run};
use super::{Table, cost};
use crate::packing::chunks::{Fingerprint, Header};
use crate::{Access, Disk, Packing, ValueLog, yielding};

/// A chunk is this many blocks. With one the log would be 2% larger, and with four a merge would hold twice as much.
const BLOCKS_PER_CHUNK: usize = 2;
/// A value is large if it has this share of a block. A pointer would save too little of a smaller one.
const LARGE_DIVISOR: usize = 16;
/// A smaller entry is half padding in the log, with its seal, and is not worth the leader's time to pack tightly.
const LEAST_CHUNKS: usize = 2;
/// To copy and hash a byte is about so many times quicker.
const QUICKER_THAN_PACKING: usize = 8;
/// A row's lengths, in the memtable.
const ROW_HEADER_BYTES: usize = 8;

#[derive(Clone, Copy)]
pub struct Sizes {
    chunk_bytes: usize,
    large_bytes: usize,
}

impl Sizes {
    pub fn of(block_bytes: usize) -> Self {
        let chunk_bytes = BLOCKS_PER_CHUNK * block_bytes;
        Self { chunk_bytes, large_bytes: block_bytes / LARGE_DIVISOR }
    }
}

/// Some rows of a memtable, and the rest of their entry.
pub struct Batch {
    rows: Range<usize>,
    before: Vec<u8>,
    after: Vec<u8>,
}

impl Table {
    /// If these rows are mostly large values: the same rows as their entry should have them, and how to pack it.
    /// They are in order of key, so a merge goes through each entry from its first chunk to its last.
    pub fn arrange_large_values(&self, rows: &[u8]) -> Option<(Vec<u8>, Packing)> {
        let Sizes { chunk_bytes, large_bytes } = Sizes::of(self.block_bytes);
        let large = rows_in(rows).map(|(_, value)| value.len()).filter(|&it| it >= large_bytes);
        if rows.len() < LEAST_CHUNKS * chunk_bytes || 2 * large.sum::<usize>() < rows.len() {
            return None;
        }
        cost::copy(rows.len());
        Some((sorted(rows), Packing::Chunked { chunk_bytes }))
    }

    /// Like [`apply`](Self::apply), for `rows` that are a part of `entry`. A flush can then leave values in the log.
    pub fn apply_entry(&mut self, entry: &[u8], rows: &[u8]) {
        if rows.len() >= LEAST_CHUNKS * Sizes::of(self.block_bytes).chunk_bytes {
            let (start, at) = (self.unflushed_bytes(), offset_in(entry, rows));
            let (before, after) = (entry[..at].to_vec(), entry[at + rows.len()..].to_vec());
            self.batches.push(Batch { rows: start..start + rows.len(), before, after });
        }
        self.apply(rows);
    }

    /// Whether its next run may have a value log. Lookups are quicker without, and a merge holds chunks of each.
    pub fn takes_value_logs(&self) -> bool {
        !self.is_read_often && !self.policy.is_urgent(self.layers.len())
    }
}

/// In order of key. Each key's values stay in their order.
pub fn sorted(rows: &[u8]) -> Vec<u8> {
    let mut sorted = Vec::with_capacity(rows.len());
    in_order(rows).into_iter().for_each(|(row, _)| sorted.extend_from_slice(&rows[row]));
    sorted
}

/// Where each of those rows is, and how long its value.
fn in_order(rows: &[u8]) -> Vec<(Range<usize>, usize)> {
    let mut all = Vec::from_iter(rows_in(rows));
    all.sort_by_key(|(key, _)| *key);
    let extent = |(key, value): (&[u8], &[u8])| {
        let at = offset_in(rows, key);
        (at - ROW_HEADER_BYTES..at + key.len() + value.len(), value.len())
    };
    all.into_iter().map(extent).collect()
}

fn offset_in(whole: &[u8], part: &[u8]) -> usize {
    part.as_ptr().addr() - whole.as_ptr().addr()
}

/// The values of a memtable that a run's front has.
#[derive(Default)]
pub struct Pointers {
    /// By the value's address in memory.
    by_address: Vec<(usize, Pointer)>,
}

impl Pointers {
    /// `value` is a part of that memtable, or else has none.
    pub fn to(&self, value: &[u8]) -> Option<Pointer> {
        let found = self.by_address.binary_search_by_key(&value.as_ptr().addr(), |it| it.0);
        found.ok().map(|at| self.by_address[at].1)
    }
}

/// Makes the log the front of the run of that name. If it gives `None`, a file of that name may be left to replace.
pub fn find_values(
    disk: &dyn Disk,
    name: u64,
    log: &ValueLog,
    (memtable, batches): (&[u8], &[Batch]),
    sizes: Sizes,
) -> io::Result<Option<(Front, Pointers)>> {
    if !disk.link(&log.file_name, &Run::file_name(name))? {
        return Ok(None);
    }
    let file: Arc<_> = disk.open(&Run::file_name(name), Access::Bulk)?;
    let (mut hash, mut logged) = (FileHash::default(), BTreeMap::new());
    let read = log.read(&*file, |offset, frame, entries| {
        hash.update(frame);
        yielding::after(frame.len() / QUICKER_THAN_PACKING);
        for entry in entries {
            let (start, packed) = (offset + entry.start as u64, &frame[entry.clone()]);
            let found = Header::read(packed).filter(|it| it.0.chunk_bytes == sizes.chunk_bytes);
            let Some((header, extents)) = found else { continue };
            let chunk = |it: Range<usize>| Chunk::of(start + it.start as u64, &packed[it]);
            logged.insert(header.fingerprint, Vec::from_iter(extents.into_iter().map(chunk)));
        }
    });
    // The memtable has every value, so a damaged log is only for the scrub to find.
    if !read.or_else(|it| if is_damage(&it) { Ok(false) } else { Err(it) })? {
        probe!("a flush does without a damaged value log");
        return Ok(None);
    }

    let (mut chunks, mut by_address, mut entry) =
        (Chunks::new(sizes.chunk_bytes), Vec::new(), Vec::new());
    for Batch { rows, before, after } in batches {
        let (rows, first) = (&memtable[rows.clone()], by_address.len());
        entry.clone_from(before);
        for (row, value_bytes) in in_order(rows) {
            entry.extend_from_slice(&rows[row.clone()]);
            if value_bytes >= sizes.large_bytes.max(1) {
                let pointer = chunks.point_into_next(entry.len() - value_bytes, value_bytes);
                by_address.push((rows[row.end - value_bytes..].as_ptr().addr(), pointer));
            }
        }
        entry.extend_from_slice(after);
        yielding::after(entry.len() / QUICKER_THAN_PACKING);
        match logged.remove(&Fingerprint::of(&entry)) {
            Some(its_chunks) => chunks.extend(its_chunks),
            None => by_address.truncate(first),
        }
    }
    if !log.spec.is_worth(chunks.packed_bytes(), log.bytes) {
        return Ok(None);
    }
    by_address.sort_unstable_by_key(|it| it.0);
    Ok(Some((Front { file, bytes: log.bytes, hash, chunks }, Pointers { by_address })))
}

fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData)
}
