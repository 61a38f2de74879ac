//! How a run's blocks are compressed.
//!
//! The log is overwritten within seconds and somebody waits for it, so it gets only LZ4. A run stays,
//! and is written in the background, so it is worth Zstandard's entropy coding.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

const LEVEL: i32 = 1;

// Making a context costs more than a block does.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(rows: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|it| it.compress(rows)).expect("any bytes can be compressed")
}

/// The block must have passed its checksum.
pub fn decompress(block: &[u8]) -> Vec<u8> {
    let bytes = zstd::zstd_safe::get_frame_content_size(block).ok().flatten();
    let bytes = bytes.expect("checksummed") as usize;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(block, bytes)).expect("checksummed")
}
