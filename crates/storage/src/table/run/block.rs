//! How a run's blocks are compressed.
//!
//! Zstandard makes them a quarter smaller than LZ4 does, and takes several times as long to undo. So
//! it is for the tables that are seldom read, which is most of them: every follower's, to begin with.

use std::cell::RefCell;

use ledgerline_protocol::{codec, work};
use zstd::bulk::{Compressor, Decompressor};

/// A block's last byte.
#[derive(Clone, Copy)]
pub enum Packing {
    Quick = 0,
    Tight = 1,
}

const LEVEL: i32 = 1;

// Making a context costs more than a block does.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(rows: &[u8], packing: Packing, file: &mut Vec<u8>) {
    file.extend(match packing {
        Packing::Quick => codec::compress(rows),
        Packing::Tight => COMPRESSOR.with_borrow_mut(|it| it.compress(rows)).expect("it has room"),
    });
    file.push(packing as u8);
}

/// The block must have passed its checksum.
pub fn decompress(block: &[u8]) -> Vec<u8> {
    let (&packing, packed) = block.split_last().expect("checksummed");
    if packing == Packing::Quick as u8 {
        let rows = codec::decompress(packed);
        work::charge(rows.len() as u64 / 2);
        return rows;
    }
    let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let bytes = bytes.expect("checksummed") as usize;
    work::charge(2_000 + 2 * bytes as u64);
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, bytes)).expect("checksummed")
}
