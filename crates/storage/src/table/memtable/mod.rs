//! The table's newest rows, in one append-only buffer.
//!
//! Only a leader looks anything up, so only a leader's memtables have an index. For two replicas of
//! three a push is a copy to the end of a buffer, and the sorting happens at the flush, on another
//! thread. A replica that is about to lead builds its indexes a little in each turn.
//!
//! The buffer's end may be *ahead* of the log: rows that a leader has pushed and is yet to see
//! replicated. They are read like any others, but are never flushed, and can be taken back.
//!
//! When a memtable is frozen, the rows that are ahead are *carried over* to the start of the next.
//! They can be a large backlog, so they are indexed there a little in each turn too. Until that is
//! done, lookups find them in the frozen memtable.

mod buffer;
mod index;
mod keys;
mod sorted;

use std::cell::{Cell, OnceCell};
use std::mem;

use bytes::Bytes;
use ledgerline_protocol::prefetch_range;
use ledgerline_protocol::work::{self, Allowance};

pub use self::buffer::{Row, push as push_row, rows_in};
use self::index::Index;
pub use self::index::{Indexed, Rows, STRIPES};
pub use self::sorted::Sorted;
use super::{batches::sorted, cost};

/// A buffer of this size is copied in a fraction of a millisecond.
const SMALL_BYTES: usize = 256 << 10;

pub struct Memtable {
    buffer: Vec<u8>,
    /// What the buffer stays within, unless the replica falls far behind with its checkpoints.
    most_bytes: usize,
    /// How many bytes at the end are ahead of the log.
    ahead: usize,
    index: OptionalIndex,
    /// The buffer of the last memtable that was flushed, for the next one. Fresh memory would cost a
    /// page fault for every 4 KiB, on the thread that takes requests.
    spare: Vec<u8>,
}

/// A memtable that is being written out as a run.
pub struct Frozen {
    buffer: Bytes,
    /// The rows from here on were ahead of the log, and have been copied to the next memtable.
    logged_bytes: usize,
    index: OptionalIndex,
}

/// An index that is absent, or is being built, or is complete and is kept so.
#[derive(Default)]
pub struct OptionalIndex {
    partial: Cell<Index>,
    complete: OnceCell<Index>,
}

impl OptionalIndex {
    /// Returns whether the index is now complete.
    fn build(&mut self, buffer: &[u8], allowance: Allowance) -> bool {
        while self.complete.get().is_none() && !allowance.is_spent() {
            if !self.partial.get_mut().add_next(buffer) {
                self.complete = self.partial.take().into();
            }
        }
        self.complete.get().is_some()
    }

    fn keep_up(&mut self, buffer: &[u8]) {
        if let Some(index) = self.complete.get_mut() {
            while index.add_next(buffer) {}
        }
    }

    /// Builds what is missing all at once. A leader never needs that, but a test of a follower may.
    fn of<'a>(&'a self, buffer: &'a [u8], end: usize) -> Indexed<'a> {
        let index = self.complete.get_or_init(|| {
            let mut index = self.partial.take();
            while index.add_next(buffer) {}
            index
        });
        Indexed { buffer, index, end }
    }
}

impl Memtable {
    pub fn new(most_bytes: usize) -> Self {
        let (buffer, index, spare) = Default::default();
        Self { buffer, most_bytes, ahead: 0, index, spare }
    }

    /// Leaves an empty one in its place.
    pub fn take(&mut self) -> Self {
        mem::replace(self, Self::new(self.most_bytes))
    }

    /// Gives up the rows that are logged, and keeps those that are ahead.
    pub fn freeze(&mut self) -> Frozen {
        let mut full = self.take();
        self.buffer = mem::take(&mut full.spare);
        if full.index.complete.get().is_some() {
            self.index.complete = Index::starting_at(full.ahead).into();
        }
        self.append(full.ahead());
        self.ahead = full.ahead;
        let logged_bytes = full.logged().len();
        Frozen { buffer: full.buffer.into(), logged_bytes, index: full.index }
    }

    /// Keeps the buffer of a memtable that has been flushed, and returns the rest to be dropped.
    pub fn recycle(&mut self, Frozen { buffer, index, .. }: Frozen) -> impl Send + use<> {
        // A digest may still be reading it.
        let shared = buffer.try_into_mut().map(|mut buffer| {
            buffer.clear();
            self.spare = buffer.into();
        });
        (shared, index)
    }

    /// Whether lookups must look in the frozen memtable for the rows that were carried over.
    pub fn lacks_carried_rows(&self) -> bool {
        self.index.complete.get().is_some_and(|index| index.start() > 0)
    }

    /// Builds an index that has those rows too, for as long as the allowance lasts. Once it has
    /// caught up with the index in use, it takes its place, and the other is returned.
    pub fn index_carried_rows(&mut self, allowance: Allowance) -> Option<impl Send + use<>> {
        while self.lacks_carried_rows() && !allowance.is_spent() {
            if !self.index.partial.get_mut().add_next(&self.buffer) {
                return Some(mem::replace(
                    &mut self.index.complete,
                    self.index.partial.take().into(),
                ));
            }
        }
        None
    }

    pub fn logged(&self) -> &[u8] {
        &self.buffer[..self.buffer.len() - self.ahead]
    }

    pub fn ahead(&self) -> &[u8] {
        &self.buffer[self.buffer.len() - self.ahead..]
    }

    /// Returns the size of the row.
    pub fn push(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.make_room();
        let before = self.buffer.len();
        buffer::push(&mut self.buffer, key, write);
        work::charge(cost::ROW);
        cost::copy(self.buffer.len() - before);
        self.index.keep_up(&self.buffer);
        self.buffer.len() - before
    }

    pub fn push_ahead(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        self.ahead += self.push(key, write);
    }

    pub fn apply(&mut self, rows: &[u8]) {
        if self.ahead == 0 {
            return self.append(rows);
        }
        let pushed = &self.ahead()[..rows.len()];
        debug_assert!(pushed == rows || sorted(pushed) == rows, "rows are logged as pushed");
        self.ahead -= rows.len();
    }

    /// Takes back the rows that are ahead. Only a leader that is stepping down does so, and it has
    /// no more use for the index: that is returned whole, instead of being corrected row by row.
    pub fn retract(&mut self) -> OptionalIndex {
        self.buffer.truncate(self.logged().len());
        self.ahead = 0;
        self.take_index()
    }

    pub fn take_index(&mut self) -> OptionalIndex {
        mem::take(&mut self.index)
    }

    pub fn build_index(&mut self, allowance: Allowance) -> bool {
        self.index.build(&self.buffer, allowance)
    }

    pub fn prefetch(&self, families: &[u64], bytes: usize) {
        if let Some(index) = self.index.complete.get() {
            index.prefetch(&self.buffer, families);
        }
        prefetch_range(self.buffer.as_ptr_range().end, bytes);
    }

    pub fn indexed(&self) -> Indexed<'_> {
        self.index.of(&self.buffer, self.buffer.len())
    }

    /// To grow a buffer is to copy it. So one that is no longer small gets all the room that it may
    /// need at once. What it does not use is only address space.
    fn make_room(&mut self) {
        if self.buffer.len() > SMALL_BYTES {
            self.buffer.reserve_exact(self.most_bytes.saturating_sub(self.buffer.len()));
        }
    }

    fn append(&mut self, rows: &[u8]) {
        self.make_room();
        cost::copy(rows.len());
        self.buffer.extend_from_slice(rows);
        self.index.keep_up(&self.buffer);
    }
}

impl Frozen {
    pub fn logged(&self) -> Bytes {
        self.buffer.slice(..self.logged_bytes)
    }

    pub fn take_index(&mut self) -> OptionalIndex {
        mem::take(&mut self.index)
    }

    pub fn build_index(&mut self, allowance: Allowance) -> bool {
        self.index.build(&self.buffer, allowance)
    }

    pub fn indexed(&self, with_carried_rows: bool) -> Indexed<'_> {
        let end = if with_carried_rows { self.buffer.len() } else { self.logged_bytes };
        self.index.of(&self.buffer, end)
    }
}
