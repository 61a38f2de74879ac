//! How the entries of logs and the blocks of runs are compressed. `journal/packing.md` has the measurements.

pub mod chunks;

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packing {
    /// LZ4, after four bytes of length.
    Quick,
    /// Zstandard. Its output is a quarter smaller, and takes twice as long to make and four times as long
    /// to undo. Each call also builds tables, which costs as much as 2 KiB of input does.
    Tight,
    /// One of those for each chunk of this size, so that a part can be read without the rest. It needs
    /// `ClusterVersion::VALUE_LOGS`.
    Chunked { chunk_bytes: usize },
}

// Making a context costs more than a block does.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    /// Room for the worst case, which whoever keeps the result should not have to keep too.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::default();
}

impl Packing {
    /// Appends the compressed `bytes` to `output`.
    pub fn pack(self, bytes: &[u8], output: &mut Vec<u8>) {
        if let Self::Chunked { chunk_bytes } = self {
            return chunks::pack(bytes, chunk_bytes, output);
        }
        SCRATCH.with_borrow_mut(|scratch| {
            let most_bytes = lz4_flex::block::get_maximum_output_size(bytes.len())
                .max(zstd_safe::compress_bound(bytes.len()));
            if scratch.len() < most_bytes {
                *scratch = vec![0; most_bytes.next_power_of_two()];
            }
            let length = match self {
                Self::Quick => {
                    output.extend((bytes.len() as u32).to_le_bytes());
                    lz4_flex::block::compress_into(bytes, scratch).ok()
                }
                _ => COMPRESSOR
                    .with_borrow_mut(|it| it.compress_to_buffer(bytes, &mut scratch[..]).ok()),
            };
            output.extend_from_slice(&scratch[..length.expect("it has room")]);
        });
    }

    /// Read as a length, Zstandard's magic number would be nearly 4 GiB, which nothing is.
    pub fn of(packed: &[u8]) -> Self {
        if let Some((header, _)) = chunks::Header::read(packed) {
            return Self::Chunked { chunk_bytes: header.chunk_bytes };
        }
        let is_tight = packed.starts_with(&zstd_safe::MAGICNUMBER.to_le_bytes());
        if is_tight { Self::Tight } else { Self::Quick }
    }

    /// The length of what [`Self::unpack`] would return.
    pub fn unpacked_bytes(packed: &[u8]) -> usize {
        let bytes = match Self::of(packed) {
            Self::Quick => packed.first_chunk().map(|&it| u32::from_le_bytes(it).into()),
            Self::Tight => zstd_safe::get_frame_content_size(packed).ok().flatten(),
            Self::Chunked { .. } => chunks::Header::read(packed).map(|it| it.0.bytes as u64),
        };
        bytes.expect("checksummed") as usize
    }

    /// The bytes must have passed a checksum.
    pub fn unpack(packed: &[u8]) -> Vec<u8> {
        if packed.starts_with(&chunks::MAGIC) {
            return chunks::unpack(packed);
        } else if Self::of(packed) == Self::Quick {
            return lz4_flex::block::decompress_size_prepended(packed).expect("checksummed");
        }
        let bytes = Self::unpacked_bytes(packed);
        DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, bytes)).expect("checksummed")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_packing_is_recognised_and_undone(piece: Vec<u8>, repeats in 0..300usize) {
            for packing in [Packing::Quick, Packing::Tight, Packing::Chunked { chunk_bytes: 500 }] {
                let (bytes, mut output) = (piece.repeat(repeats), vec![7]);
                packing.pack(&bytes, &mut output);
                prop_assert_eq!((output[0], Packing::of(&output[1..])), (7, packing));
                prop_assert_eq!(Packing::unpacked_bytes(&output[1..]), bytes.len());
                prop_assert_eq!(Packing::unpack(&output[1..]), bytes);
            }
        }
    }
}
