//! A packing whose parts can be undone one at a time, so that a value can be read where its entry lies in the log.
//!
//! ```text
//! | magic | header | chunk | chunk | ... |
//! ```

use std::ops::Range;

use ledgerline_protocol::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Packing;

/// Read as a length it would be nearly 4 GiB, like Zstandard's, and like those of an entry's annex or parcel.
pub const MAGIC: [u8; 4] = *b"chk\xff";
/// To undo more than this of Zstandard would make a replica's turn long.
const MOST_TIGHT_BYTES: usize = 1 << 20;

/// Of the bytes before they were packed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        Self(xxh3_128(bytes).to_le_bytes())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub fingerprint: Fingerprint,
    /// Of all the chunks together, and of each but the last, once they are unpacked.
    pub bytes: usize,
    pub chunk_bytes: usize,
    packed_lengths: Vec<usize>,
}

impl Header {
    /// With where each chunk lies in `packed`. `None` if that is packed in another way.
    pub fn read(packed: &[u8]) -> Option<(Self, Vec<Range<usize>>)> {
        let (header, chunks) = codec::decode_first::<Self>(packed.strip_prefix(&MAGIC)?).ok()?;
        let mut end = packed.len() - chunks.len();
        let mut extent = |length: &usize| {
            let start = end;
            end = end.saturating_add(*length);
            start..end
        };
        let extents = header.packed_lengths.iter().map(&mut extent).collect();
        (end == packed.len()).then_some((header, extents))
    }
}

pub fn pack(bytes: &[u8], chunk_bytes: usize, output: &mut Vec<u8>) {
    let packing = if bytes.len() < MOST_TIGHT_BYTES { Packing::Tight } else { Packing::Quick };
    let mut chunks = Vec::with_capacity(bytes.len());
    let pack = |chunk| {
        let start = chunks.len();
        packing.pack(chunk, &mut chunks);
        chunks.len() - start
    };
    let packed_lengths = bytes.chunks(chunk_bytes).map(pack).collect();
    let fingerprint = Fingerprint::of(bytes);
    output.extend(MAGIC);
    codec::encode_into(
        &Header { fingerprint, bytes: bytes.len(), chunk_bytes, packed_lengths },
        output,
    );
    output.extend_from_slice(&chunks);
}

pub fn unpack(packed: &[u8]) -> Vec<u8> {
    let (header, extents) = Header::read(packed).expect("checksummed");
    let mut bytes = Vec::with_capacity(header.bytes);
    extents.into_iter().for_each(|extent| bytes.extend(Packing::unpack(&packed[extent])));
    bytes
}
