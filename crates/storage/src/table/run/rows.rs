//! Reading a run's rows.

use std::{borrow::Cow, iter, ops::Range};

use ledgerline_protocol::work;

use super::super::{cost, family_of};
use super::recent::{Block, Sought};
use super::{Pointer, Reader, block, index::Index};
use crate::Fault;

/// Guessed: about the rest of a full page of a statement.
const BLOCKS_AHEAD: usize = 16;
const VALUES_AHEAD: usize = 64;
/// A walk reads so many values ahead, beyond its family, for each that it has read.
const AHEAD_FACTOR: usize = 8;
/// A seek tries so many rows from where the last one ended, which costs about what the index would.
const ROWS_NEARBY: usize = 32;

/// Is set in the length of a value that is only a [`Pointer`].
pub const POINTER_FLAG: u32 = 1 << 31;

const HEADER_BYTES: usize = 6;

/// A position in a run. A row is two bytes of key length, four of value length, key and value.
pub struct Rows<'a> {
    reader: &'a Reader,
    /// The index page that was last used, and its number.
    page: Option<(usize, Cow<'a, Index>)>,
    block: usize,
    /// The block's rows. Empty at the end of the run.
    bytes: Block,
    /// The block as it is stored, if it has only one row. A merge then need not compress it again.
    own_block: Option<Vec<u8>>,
    at: Layout,
    /// What the row's pointer leads to. It is read only at the row where a move ends.
    pointed: Vec<u8>,
    pointers_followed: usize,
}

/// Where a row lies in its block.
#[derive(Clone)]
struct Layout {
    key: Range<usize>,
    value: Range<usize>,
    is_pointer: bool,
}

impl Layout {
    /// Of no row.
    const END: Self = Self { key: 0..1, value: 0..0, is_pointer: false };

    fn parse(block: &[u8], at: usize) -> Self {
        let &[a, b, c, d, e, f] = block[at..].first_chunk().expect("a checked block");
        let key = at + HEADER_BYTES..at + HEADER_BYTES + usize::from(u16::from_le_bytes([a, b]));
        let length = u32::from_le_bytes([c, d, e, f]);
        let value = key.end..key.end + (length & !POINTER_FLAG) as usize;
        Self { key, value, is_pointer: length & POINTER_FLAG != 0 }
    }

    fn next(&self, block: &[u8]) -> Option<Self> {
        (self.value.end < block.len()).then(|| Self::parse(block, self.value.end))
    }

    fn pointer(&self, block: &[u8]) -> Option<Pointer> {
        self.is_pointer.then(|| Pointer::decode(&block[self.value.clone()]))
    }
}

/// The same position, which borrows nothing.
pub struct Place {
    block: usize,
    bytes: Block,
    at: Layout,
    pointed: Vec<u8>,
}

impl Place {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + self.pointed.len()
    }
}

impl<'a> Rows<'a> {
    /// The run's name and the position in it, unless that is its end.
    pub fn leave(self) -> Option<(u64, Place)> {
        let Self { reader, block, bytes, at, pointed, .. } = self;
        (!bytes.is_empty()).then(|| (reader.run.info.name, Place { block, bytes, at, pointed }))
    }

    /// The place must be one that was [left](Self::leave) in this run.
    pub fn return_to(reader: &'a Reader, Place { block, bytes, at, pointed }: Place) -> Self {
        work::charge(cost::PROBE);
        Self {
            reader,
            page: None,
            block,
            bytes,
            own_block: None,
            at,
            pointed,
            pointers_followed: 0,
        }
    }

    /// From the first key that is not below `from`.
    pub fn seek(reader: &'a Reader, from: &[u8]) -> Result<Self, Fault> {
        let family = family_of(from);
        let mut rows = match Self::near_the_last_seek(reader, from) {
            Some(rows) => rows,
            None => {
                let mut rows = Self::nowhere(reader);
                let block = rows.find_block(|index| index.reaching(from))?;
                rows.load(block)?;
                while rows.key().is_some_and(|key| (family_of(key), key) < (family, from)) {
                    rows.step()?;
                }
                rows
            }
        };
        if let (Some(recent), Some(_)) = (reader.recent(), rows.key()) {
            let offset = rows.at.key.start - HEADER_BYTES;
            recent.last_seek.set(Some(Sought { family, block: rows.block, offset }));
        }
        rows.follow_pointer()?;
        Ok(rows)
    }

    /// The same without the index, if that is a few rows on in a block that is at hand.
    fn near_the_last_seek(reader: &'a Reader, from: &[u8]) -> Option<Self> {
        let recent = reader.recent()?;
        let last = recent.last_seek.get().filter(|it| it.family == family_of(from))?;
        let bytes = recent.get(last.block)?;
        let is_below = |row: &Layout| bytes[row.key.clone()] < *from;
        let first =
            Some(Layout::parse(&bytes, last.offset)).filter(|it| bytes[it.key.clone()] <= *from);
        let rows = iter::successors(first, |row| row.next(&bytes)).take(ROWS_NEARBY);
        let at = rows.inspect(|_| work::charge(cost::ROW)).find(|row| !is_below(row))?;
        Some(Self::return_to(reader, Place { block: last.block, bytes, at, pointed: Vec::new() }))
    }

    /// Where in the file a [`seek`](Self::seek) of this key, or of any later one, finds its first block.
    pub fn offset_of(reader: &'a Reader, key: &[u8]) -> Result<u64, Fault> {
        let mut rows = Self::nowhere(reader);
        let block = rows.find_block(|index| index.reaching(key))?;
        rows.entry_of(block).map(|(page, slot)| page.start_of(slot))
    }

    /// The last key of the block before the one in which a seek of this key begins.
    pub fn last_key_before(reader: &'a Reader, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let mut rows = Self::nowhere(reader);
        let Some(block) = rows.find_block(|index| index.reaching(key))?.checked_sub(1) else {
            return Ok(None);
        };
        rows.entry_of(block).map(|(page, slot)| Some(page.last_key(slot).to_vec()))
    }

    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        let key = self.key()?;
        Some((
            key,
            if self.at.is_pointer { &self.pointed } else { &self.bytes[self.at.value.clone()] },
        ))
    }

    fn key(&self) -> Option<&[u8]> {
        self.bytes.get(self.at.key.clone())
    }

    pub fn own_block(&self) -> Option<&[u8]> {
        self.own_block.as_deref()
    }

    pub fn block_bytes(&self) -> usize {
        self.bytes.len() + self.pointed.len()
    }

    pub fn advance(&mut self) -> Result<(), Fault> {
        self.step()?;
        self.follow_pointer().map_err(|fault| self.read_values_ahead(fault))
    }

    /// To the next row, of which only the key may be used.
    fn step(&mut self) -> Result<(), Fault> {
        work::charge(cost::ROW);
        if let Some(next) = self.at.next(&self.bytes) {
            self.at = next;
            return Ok(());
        }
        self.load(self.block + 1).map_err(|fault| self.read_ahead(fault))
    }

    fn follow_pointer(&mut self) -> Result<(), Fault> {
        let Some(pointer) = self.at.pointer(&self.bytes) else { return Ok(()) };
        self.pointers_followed += 1;
        self.reader.read_value(pointer, self.pointers_followed > 1, &mut self.pointed)
    }

    /// A walk has missed the cache at a value, so it will probably miss at the block's next ones too.
    fn read_values_ahead(&self, fault: Fault) -> Fault {
        let Fault::Miss(mut miss) = fault else { return fault };
        let rows = iter::successors(self.at.next(&self.bytes), |row| row.next(&self.bytes));
        // Most scans end with their family, and then have followed one pointer too many.
        let family = |row: &Layout| family_of(&self.bytes[row.key.clone()]);
        let beyond = AHEAD_FACTOR * self.pointers_followed.saturating_sub(2);
        let rows =
            rows.enumerate().take_while(|(n, it)| *n < beyond || family(it) == family(&self.at));
        let mut pointers =
            rows.map(|it| it.1).filter_map(|row| row.pointer(&self.bytes)).take(VALUES_AHEAD);
        let asked = pointers.try_for_each(|it| self.reader.ask_for_value(it, &mut miss));
        asked.err().unwrap_or(Fault::Miss(miss))
    }

    /// A walk has missed the cache, so it will probably miss at the next blocks too, or at their index.
    fn read_ahead(&mut self, fault: Fault) -> Fault {
        self.ask_for(self.block + 1, BLOCKS_AHEAD, fault)
    }

    /// A walk has missed the cache. If this run ends within the blocks that are read ahead, the rest
    /// of them are in the `later` runs, which the walk would otherwise wait for one at a time.
    pub fn read_ahead_into(&self, later: &[Reader], mut fault: Fault) -> Fault {
        let mut blocks = self.reader.run.summary.blocks - self.block;
        for reader in later {
            if blocks >= BLOCKS_AHEAD {
                break;
            }
            fault = Rows::nowhere(reader).ask_for(0, BLOCKS_AHEAD - blocks, fault);
            blocks += reader.run.summary.blocks;
        }
        fault
    }

    /// If `fault` is a miss, adds to it what is not cached of `count` blocks from `first` on.
    fn ask_for(&mut self, first: usize, count: usize, fault: Fault) -> Fault {
        let Fault::Miss(mut miss) = fault else { return fault };
        let run = &self.reader.run;
        for block in (first..run.summary.blocks).take(count) {
            let entry = self.entry_of(block);
            let read = entry.and_then(|(page, slot)| run.read_if_cached(page.extent(slot)));
            if let Err(fault) = miss.absorb(read) {
                return fault;
            }
        }
        Fault::Miss(miss)
    }

    /// Moves past what is left of `key`. Its values can fill many blocks, which are not read.
    pub fn skip_key(&mut self, key: &[u8]) -> Result<(), Fault> {
        let block = self.block_after(key).map_err(|fault| self.read_ahead(fault))?;
        if block != self.block {
            self.load(block).map_err(|fault| self.read_ahead(fault))?;
        }
        while self.key() == Some(key) {
            self.step()?;
        }
        self.follow_pointer().map_err(|fault| self.read_values_ahead(fault))
    }

    /// Moves to `key`'s first value for which `skip` is false, or else to the next key. It reads
    /// a number of blocks that is logarithmic in the number that the key's values fill.
    pub fn skip_values(&mut self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        if !self.is_at(key, &skip) {
            return Ok(());
        }
        // The place is in the last block that begins with a value to skip, or just after it.
        let mut low = self.block;
        let mut high = self.reader.run.summary.blocks.min(self.block_after(key)? + 1);
        // An old snapshot skips whole runs, so the far end is tried first.
        let mut middle = high - 1;
        while low + 1 < high {
            let mut probe = Self::nowhere(self.reader);
            probe.load(middle)?;
            probe.follow_pointer()?;
            if probe.is_at(key, &skip) {
                (*self, low) = (probe, middle);
            } else {
                high = middle;
            }
            middle = low.midpoint(high);
        }
        self.skip_in_order(key, skip)
    }

    fn nowhere(reader: &'a Reader) -> Self {
        Self {
            reader,
            page: None,
            block: 0,
            bytes: Block::default(),
            own_block: None,
            at: Layout::END,
            pointed: Vec::new(),
            pointers_followed: 0,
        }
    }

    fn is_at(&self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> bool {
        self.row().is_some_and(|(next, value)| next == key && skip(value))
    }

    fn skip_in_order(&mut self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        while self.is_at(key, &skip) {
            self.advance()?;
        }
        Ok(())
    }

    /// The first block that ends with a later key than `key`, which is the present one.
    fn block_after(&mut self, key: &[u8]) -> Result<usize, Fault> {
        let (page, slot) = self.entry_of(self.block)?;
        if page.last_key(slot) != key {
            return Ok(self.block);
        }
        self.find_block(|index| index.passing(key))
    }

    /// Searches the summary for an index page, and that page for a block.
    fn find_block(&mut self, search: impl Fn(&Index) -> usize) -> Result<usize, Fault> {
        let summary = &self.reader.run.summary;
        let first = search(&summary.index_pages) * summary.blocks_per_page;
        if first >= summary.blocks {
            return Ok(summary.blocks);
        }
        Ok(first + search(self.entry_of(first)?.0))
    }

    /// The index page that has the block, and the block's place in it.
    fn entry_of(&mut self, block: usize) -> Result<(&Index, usize), Fault> {
        let per_page = self.reader.run.summary.blocks_per_page;
        let number = block / per_page;
        let page = match self.page.take() {
            Some((last, page)) if last == number => page,
            _ => self.reader.index_page(number)?,
        };
        Ok((&self.page.insert((number, page)).1, block % per_page))
    }

    fn load(&mut self, block: usize) -> Result<(), Fault> {
        (self.block, self.own_block) = (block, None);
        if block == self.reader.run.summary.blocks {
            self.bytes = Block::default();
            self.at = Layout::END;
            return Ok(());
        }
        if let Some(bytes) = self.reader.recent().and_then(|it| it.get(block)) {
            work::charge(cost::PROBE);
            (self.at, self.bytes) = (Layout::parse(&bytes, 0), bytes);
            return Ok(());
        }
        let (page, slot) = self.entry_of(block)?;
        let extent = page.extent(slot);
        let stored = self.reader.read(extent, "a block")?;
        self.bytes = block::decompress(&stored).into();
        self.reader.keep_block(block, &self.bytes);
        self.at = Layout::parse(&self.bytes, 0);
        let is_alone = self.at.value.end == self.bytes.len() && !self.at.is_pointer;
        self.own_block = is_alone.then_some(stored);
        Ok(())
    }
}
