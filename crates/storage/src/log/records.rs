//! The records of a frame that has yet to be written. They are laid out only by the job that writes it, so an
//! entry is copied once on its way to the disk, and not by the thread that takes requests.

use std::cell::Cell;

use ledgerline_protocol::codec;
use serde::Serialize;

use crate::PAGE_BYTES;

/// A thread keeps its buffer for the next frame, unless it has grown beyond this.
const KEPT_BYTES: usize = 4 << 20;

thread_local! {
    static BUFFER: Cell<Vec<u8>> = Cell::default();
}

type Encode = Box<dyn FnOnce(&mut Vec<u8>) + Send>;

#[derive(Default)]
pub struct Records {
    encoders: Vec<Encode>,
    bytes: usize,
}

impl Records {
    pub fn push_encoded(&mut self, record: Vec<u8>) {
        self.bytes += record.len();
        self.encoders.push(Box::new(move |frame| frame.extend(record)));
    }

    pub fn push(&mut self, record: impl Serialize + Send + 'static) {
        self.bytes += codec::encoded_len(&record);
        self.encoders.push(Box::new(move |frame| codec::encode_into(&record, frame)));
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Lends whole pages: room for a header, the records, and zeros. They are aligned in memory, as direct I/O needs.
    pub fn lay_out<T>(self, header_bytes: usize, write: impl FnOnce(&mut [u8]) -> T) -> T {
        let bytes = (header_bytes + self.bytes).next_multiple_of(PAGE_BYTES);
        let mut frame = BUFFER.take();
        frame.clear();
        frame.reserve(bytes + PAGE_BYTES);
        let start = frame.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        frame.resize(start + header_bytes, 0);
        self.encoders.into_iter().for_each(|encode| encode(&mut frame));
        assert_eq!(frame.len(), start + header_bytes + self.bytes);
        frame.resize(start + bytes, 0);
        let result = write(&mut frame[start..]);
        if frame.capacity() <= KEPT_BYTES {
            BUFFER.set(frame);
        }
        result
    }
}
