//! A segment that is mostly large values goes on as the front of a run, so that they are written only once.
//!
//! Such a segment grows until the next checkpoint, and is then *closed*. The flush gives the file a second name, and
//! appends the keys, each with a pointer to its value. The log still reads its frames at a start, and removes its own
//! name soon after that checkpoint. It never writes to the file again. See `journal/values-written-once.md`.

use std::{io, mem, ops::Range};

use ledgerline_protocol::probe;

use super::{HEADER_BYTES, Header, Log, Segment};
use crate::packing::chunks;
use crate::{File, PAGE_BYTES};

/// When a segment is worth keeping.
#[derive(Clone, Copy)]
pub struct ValueLogSpec {
    /// The least share of it that entries packed in chunks must have. The rest stays on the disk for nothing.
    pub least_percent: u64,
    /// It grows no further than this.
    pub most_bytes: u64,
}

impl ValueLogSpec {
    pub(crate) fn is_worth(self, value_bytes: u64, file_bytes: u64) -> bool {
        value_bytes > 0 && value_bytes * 100 >= file_bytes * self.least_percent
    }
}

/// Where the entries lie that are packed in chunks, and that have come since the last checkpoint.
#[derive(Default)]
pub(super) struct Values {
    spec: Option<ValueLogSpec>,
    /// In the records of the open frame, and in the current segment.
    open: Vec<Range<u64>>,
    written: Vec<Range<u64>>,
    /// Of both.
    bytes: u64,
    /// The last frame of the segment that was last closed.
    closed_frame: Option<u64>,
}

impl Values {
    /// Whether the segment should take the open frame, and so come to this size, although it is full.
    pub fn may_grow_to(&self, bytes: u64) -> bool {
        self.spec.is_some_and(|it| bytes <= it.most_bytes && it.is_worth(self.bytes, bytes))
    }

    /// Otherwise the segment may become a run, whose file must end with it.
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// The open frame goes here. Returns whether a flush is likely to read it.
    pub fn note_frame(&mut self, offset: u64) -> bool {
        let records = offset + HEADER_BYTES as u64;
        self.written.extend(self.open.drain(..).map(|it| records + it.start..records + it.end));
        !self.written.is_empty()
    }

    pub fn take_written(&mut self) -> Vec<Range<u64>> {
        self.bytes = total(&self.open);
        mem::take(&mut self.written)
    }
}

fn total(extents: &[Range<u64>]) -> u64 {
    extents.iter().map(|it| it.end - it.start).sum()
}

/// A segment that has been closed.
pub struct ValueLog {
    pub(crate) file_name: String,
    pub(crate) bytes: u64,
    pub(crate) spec: ValueLogSpec,
    salt: u64,
    entries: Vec<Range<u64>>,
}

impl Log {
    /// With `None`, every segment is reused.
    pub fn set_value_log_spec(&mut self, spec: Option<ValueLogSpec>) {
        self.values.spec = spec;
    }

    /// The record that was last appended ends with these bytes, which are packed.
    pub fn note_packed(&mut self, packed: &[u8]) {
        if self.values.spec.is_some() && packed.starts_with(&chunks::MAGIC) {
            let (end, bytes) = (self.open.bytes() as u64, packed.len() as u64);
            self.values.open.push(end - bytes..end);
            self.values.bytes += bytes;
        }
    }

    /// To be called as a checkpoint begins. If it gives up the current segment, two more frames must be written.
    pub fn close_value_log(&mut self) -> Option<ValueLog> {
        let (entries, bytes) = (self.values.take_written(), self.offset);
        let spec = self.values.spec.filter(|it| it.is_worth(total(&entries), bytes))?;
        let free = (0..self.segments.len()).filter(|&index| self.is_free(index));
        let next = free.min_by_key(|&index| self.segments[index].allocated_bytes)?;
        let segment = &mut self.segments[self.current];
        // A run's file ends with the run.
        if segment.is_bad || segment.allocated_bytes > bytes {
            return None;
        }
        probe!("a segment is closed as a value log");
        (segment.is_shared, self.values.closed_frame) = (true, Some(self.written));
        let file_name = Segment::file_name(segment.name);
        (self.current, self.offset) = (next, 0);
        Some(ValueLog { file_name, bytes, spec, salt: self.salt, entries })
    }

    /// The newest frame that keeps the log from removing its name of a file that a run may share.
    pub fn last_needed_shared_frame(&self) -> Option<u64> {
        let shared = self.segments.iter().filter(|it| it.is_shared);
        shared.map(|it| it.last_frame).filter(|&frame| frame >= self.needed_from).max()
    }

    /// Until then no flush may touch it. Its last frame may be on its way, and a start that found none in the
    /// next segment would take the keys for the remains of one.
    pub fn has_left_value_log(&self) -> bool {
        self.values.closed_frame.is_none_or(|frame| frame < self.sealed)
    }
}

impl ValueLog {
    /// Shows `visit` each frame with its offset, and where in the frame its entries are that are packed in chunks.
    /// Returns false at the first that is not intact.
    pub(crate) fn read(
        &self,
        file: &dyn File,
        mut visit: impl FnMut(u64, &[u8], &[Range<usize>]),
    ) -> io::Result<bool> {
        let (mut offset, mut frame, mut entries) = (0, Vec::new(), self.entries.iter().peekable());
        while offset < self.bytes {
            frame.resize(frame.len().max(PAGE_BYTES), 0);
            file.read_at(offset, &mut frame[..PAGE_BYTES])?;
            let header = Header::read(&frame, 0, self.salt).expect("a page has room for one");
            let length = header.records.end.next_multiple_of(PAGE_BYTES);
            let end = offset + length as u64;
            if !header.has_salt || end > self.bytes {
                return Ok(false);
            }
            frame.resize(frame.len().max(length), 0);
            file.read_at(offset + PAGE_BYTES as u64, &mut frame[PAGE_BYTES..length])?;
            if !header.has_intact_records(&frame) {
                return Ok(false);
            }
            let within = std::iter::from_fn(|| entries.next_if(|it| it.start < end));
            let within = within.map(|it| (it.start - offset) as usize..(it.end - offset) as usize);
            let checked = Vec::from_iter(within.filter(|it| it.end <= header.records.end));
            visit(offset, &frame[..length], &checked);
            offset = end;
        }
        Ok(true)
    }
}
