//! A split-block Bloom filter: one cache line says that a run does not have a key or a family.

use serde::{Deserialize, Serialize};

/// About one false hit in two hundred.
const BITS_PER_NAME: usize = 12;
const BLOCK_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct Filter(#[serde(with = "serde_bytes")] Vec<u8>);

pub fn hash(name: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name)
}

impl Filter {
    pub fn with_room_for(names: usize) -> Self {
        Self(vec![0; (names * BITS_PER_NAME / 8 + 1).next_multiple_of(BLOCK_BYTES)])
    }

    pub fn insert(&mut self, hash: u64) {
        let at = self.block_of(hash);
        let block = &mut self.0.as_chunks_mut::<BLOCK_BYTES>().0[at];
        std::iter::zip(block, mask(hash)).for_each(|(byte, bits)| *byte |= bits);
    }

    pub fn may_hold(&self, hash: u64) -> bool {
        let block = &self.0.as_chunks::<BLOCK_BYTES>().0[self.block_of(hash)];
        std::iter::zip(block, mask(hash)).fold(0, |missing, (byte, bits)| missing | bits & !byte)
            == 0
    }

    fn block_of(&self, hash: u64) -> usize {
        (((hash >> 32) * (self.0.len() / BLOCK_BYTES) as u64) >> 32) as usize
    }
}

/// One bit in each of a block's eight words.
fn mask(hash: u64) -> [u8; BLOCK_BYTES] {
    let choices = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
    let words: [_; 8] =
        std::array::from_fn(|word| (1u32 << ((choices >> (word * 5)) % 32)).to_le_bytes());
    words.as_flattened().try_into().expect("eight words")
}
