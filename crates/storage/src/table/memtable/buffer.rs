//! How rows lie in a memtable's buffer, which is also how they travel in a shard's log.
//!
//! A row is the lengths of its key and value, four bytes each, and then the key and the value.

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
