//! Writing a run. Its index and the hashes for its filter stay in memory until the end.

use std::{io, sync::Arc};

use ledgerline_protocol::{codec, probe};
use xxhash_rust::xxh3::xxh3_64;

use super::super::family_of;
use super::hash::FileHash;
use super::rows::POINTER_FLAG;
use super::values::{Chunks, Front, Pointer};
use super::{BlockSpec, PIECE_BYTES, Run, RunInfo, Summary, bind, filter, index::Index};
use crate::{Access, Disk, File, seal};

/// An index page is for one block for every this many bytes that a block has. With the usual
/// blocks and keys that is 128 blocks, and about 8 KiB.
const BLOCK_BYTES_PER_ENTRY: usize = 32;

pub struct Writer {
    name: u64,
    output: Output,
    chunks: Option<Chunks>,
    blocks: BlockSpec,
    /// The rows of the open block.
    rows: Vec<u8>,
    row_count: usize,
    first_family: u64,
    last_key: Vec<u8>,
    index_pages: Vec<Index>,
    hashes: Vec<u64>,
}

/// A file that is written in large pieces, and hashed on the way.
struct Output {
    file: Arc<dyn File>,
    salt: u64,
    written: u64,
    buffer: Vec<u8>,
    hash: FileHash,
}

impl Writer {
    /// With a front, the file is there already.
    pub fn create(
        disk: &dyn Disk,
        name: u64,
        front: Option<Front>,
        blocks: BlockSpec,
    ) -> io::Result<Self> {
        let (file, written, hash, chunks) = match front {
            Some(Front { file, bytes, hash, chunks }) => {
                probe!("a run is written after a value log");
                (file, bytes, hash, Some(chunks))
            }
            None => (disk.create(&Run::file_name(name), Access::Bulk)?, 0, <_>::default(), None),
        };
        let output = Output { file, salt: name, written, buffer: Vec::new(), hash };
        let (rows, first_family, last_key, index_pages, hashes) = Default::default();
        Ok(Self {
            name,
            output,
            chunks,
            blocks,
            rows,
            row_count: 0,
            first_family,
            last_key,
            index_pages,
            hashes,
        })
    }

    /// The size of the blocks so far.
    pub fn bytes(&self) -> u64 {
        self.output.end()
    }

    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Keys must come in order. `own_block` is a block of another run that holds just this row.
    pub fn push(&mut self, key: &[u8], value: &[u8], own_block: Option<&[u8]>) -> io::Result<()> {
        self.push_row(key, value, 0, own_block)
    }

    /// The same for a value that is in the run's front.
    pub fn push_pointer(&mut self, key: &[u8], pointer: Pointer) -> io::Result<()> {
        self.push_row(key, &pointer.encode(), POINTER_FLAG, None)
    }

    fn push_row(
        &mut self,
        key: &[u8],
        value: &[u8],
        flags: u32,
        own_block: Option<&[u8]>,
    ) -> io::Result<()> {
        // A large value gets a block of its own, so that no lookup of a neighbour decompresses it.
        let is_alone = value.len() >= self.blocks.usual_bytes;
        let is_new_family = self.last_key.first_chunk::<8>() != key.first_chunk();
        if is_alone || is_new_family && self.blocks.ends_between_families(self.rows.len()) {
            self.close_block(None)?;
        }
        let order = key.cmp(&self.last_key);
        if order.is_ne() {
            assert!(order.is_gt());
            if self.last_key.is_empty() {
                self.first_family = family_of(key);
            }
            if is_new_family {
                self.hashes.push(filter::hash(&key[..8]));
            }
            self.hashes.push(filter::hash(key));
            key.clone_into(&mut self.last_key);
        }
        self.rows.extend((key.len() as u16).to_le_bytes());
        self.rows.extend((value.len() as u32 | flags).to_le_bytes());
        self.rows.extend_from_slice(key);
        self.rows.extend_from_slice(value);
        self.row_count += 1;
        let is_full = is_alone || self.blocks.is_full(self.rows.len(), self.row_count);
        if is_full { self.close_block(own_block.filter(|_| self.row_count == 1)) } else { Ok(()) }
    }

    /// Syncs the file. A run is never empty, so there must have been a row.
    pub fn finish(mut self, disk: &dyn Disk) -> io::Result<Run> {
        self.close_block(None)?;
        let blocks_bytes = self.output.end() as usize;
        let mut summary = Summary {
            body_hash: 0,
            salt: self.output.salt,
            first_family: self.first_family,
            blocks: self.index_pages.iter().map(Index::len).sum(),
            blocks_per_page: self.blocks_per_page(),
            index_pages: Index::starting_at(self.output.end()),
            filter_bytes: 0,
            filter_page_bytes: self.blocks.usual_bytes.next_multiple_of(filter::LINE_BYTES),
            chunks: self.chunks.take(),
        };
        for page in &self.index_pages {
            self.output.append(|bytes| codec::encode_into(page, bytes))?;
            summary.index_pages.push(page.last_key(page.len() - 1), self.output.end());
        }
        let filter = filter::build(&self.hashes, blocks_bytes);
        summary.filter_bytes = filter.len();
        for page in filter.chunks(summary.filter_page_bytes) {
            self.output.append(|bytes| bytes.extend_from_slice(page))?;
        }
        let summary_at = self.output.end();
        let mut body_hash = self.output.hash.clone();
        body_hash.update(&self.output.buffer);
        summary.body_hash = body_hash.digest();
        let encoded = summary.encode();
        self.output.buffer.extend_from_slice(&encoded);
        self.output.write()?;
        let Output { file, written: bytes, hash, .. } = self.output;
        file.sync()?;
        // Giving up the run would not make up for this, so it must not pass for a lack of room.
        disk.sync().map_err(io::Error::other)?;
        let (hash, summary_hash) = (hash.digest(), xxh3_64(&encoded));
        let info = RunInfo { name: self.name, start: 0, bytes, hash, summary_at, summary_hash };
        Ok(Run::new(info, file, summary))
    }

    fn blocks_per_page(&self) -> usize {
        self.blocks.usual_bytes.div_ceil(BLOCK_BYTES_PER_ENTRY)
    }

    fn close_block(&mut self, stored: Option<&[u8]>) -> io::Result<()> {
        if self.rows.is_empty() {
            return Ok(());
        }
        if self.index_pages.last().is_none_or(|page| page.len() == self.blocks_per_page()) {
            self.index_pages.push(Index::starting_at(self.output.end()));
        }
        self.output
            .append(|bytes| self.blocks.compress(&self.rows, self.row_count, stored, bytes))?;
        self.rows.clear();
        self.row_count = 0;
        let page = self.index_pages.last_mut().expect("it was just added");
        page.push(&self.last_key, self.output.end());
        Ok(())
    }
}

impl Output {
    fn end(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// Adds one part of the file, and its checksum.
    fn append(&mut self, part: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let start = self.buffer.len();
        part(&mut self.buffer);
        seal(&mut self.buffer, start);
        bind(&mut self.buffer, self.salt, self.written + start as u64);
        if self.buffer.len() >= PIECE_BYTES { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> io::Result<()> {
        self.file.write_if_room(self.written, &self.buffer)?;
        self.hash.update(&self.buffer);
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
