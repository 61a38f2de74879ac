//! How rows lie in a memtable's buffer, which is also how they travel in a shard's log.
//!
//! A row is the lengths of its key and value, four bytes each, and then the key and the value.

use super::super::family_of;

const HEADER_BYTES: usize = 8;
/// Rows that are read in order of key are scattered over the buffer. Touching this many together
/// makes their cache misses overlap.
pub const LOOK_AHEAD: usize = 32;

/// Where a row begins in its buffer. A newer row has a higher offset.
pub type Offset = u32;

/// A key and its value.
pub type Row<'a> = (&'a [u8], &'a [u8]);

/// Appends a row whose value is whatever `write` appends.
pub fn push(buffer: &mut Vec<u8>, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
    let at = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    buffer.extend_from_slice(key);
    write(buffer);
    let (header, row) = buffer[at..].split_at_mut(HEADER_BYTES);
    let lengths = [key.len() as u32, (row.len() - key.len()) as u32];
    header.copy_from_slice(lengths.map(u32::to_le_bytes).as_flattened());
}

pub fn row(buffer: &[u8], at: Offset) -> Row<'_> {
    let (header, rest) = buffer[at as usize..].split_at(HEADER_BYTES);
    let length = |n: usize| u32::from_le_bytes(header.as_chunks().0[n]) as usize;
    let (key, rest) = rest.split_at(length(0));
    (key, &rest[..length(1)])
}

/// Begins to load a row's key, and its value if that is short.
pub fn prefetch(buffer: &[u8], at: Offset) {
    ledgerline_protocol::prefetch_range(buffer[at as usize..].as_ptr(), 64);
}

/// The row that begins at `at`, if the buffer does not end there, and where the next one begins.
pub fn step(buffer: &[u8], at: usize) -> Option<(Offset, usize)> {
    let offset = Offset::try_from(at).expect("a memtable is flushed long before it has 4 GiB");
    let (key, value) = (at < buffer.len()).then(|| row(buffer, offset))?;
    Some((offset, at + HEADER_BYTES + key.len() + value.len()))
}

/// In the order in which they were pushed.
pub fn rows_in(buffer: &[u8]) -> impl Iterator<Item = Row<'_>> {
    let rows = std::iter::successors(step(buffer, 0), |&(_, next)| step(buffer, next));
    rows.map(|(at, _)| row(buffer, at))
}

/// Starts to load the first two cache lines of each row.
pub fn touch(buffer: &[u8], rows: impl Iterator<Item = Offset>) {
    let lines = rows.flat_map(|at| [at, at + 64].map(|at| buffer.get(at as usize)));
    std::hint::black_box(lines.flatten().fold(0, |sum, byte| sum ^ byte));
}

/// All the rows of a buffer in order of key, and each key's newest first. Sorting them takes as
/// long as the buffer is large, so this is for jobs.
pub struct Sorted<'a> {
    buffer: &'a [u8],
    order: Vec<Offset>,
    position: usize,
}

impl<'a> Sorted<'a> {
    pub fn new(buffer: &'a [u8]) -> Self {
        let key = |at| row(buffer, at).0;
        let rows = std::iter::successors(step(buffer, 0), |&(_, next)| step(buffer, next));
        let mut order: Vec<_> = rows.map(|(at, _)| (family_of(key(at)), at)).collect();
        order.sort_unstable();
        for family in order.chunk_by_mut(|a, b| a.0 == b.0) {
            // A stable sort is quick on rows that came nearly in order.
            family.reverse();
            family.sort_by_key(|(_, at)| key(*at));
        }
        Self { buffer, order: order.into_iter().map(|(_, at)| at).collect(), position: 0 }
    }

    pub fn row(&self) -> Option<Row<'a>> {
        self.order.get(self.position).map(|&at| row(self.buffer, at))
    }

    pub fn advance(&mut self) {
        self.position += 1;
        if self.position.is_multiple_of(LOOK_AHEAD) {
            touch(self.buffer, self.order[self.position..].iter().copied().take(LOOK_AHEAD));
        }
    }
}
