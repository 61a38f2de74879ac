//! A split-block Bloom filter: one cache line says that a run does not have a key or a group.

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
        for bit in self.bits(hash) {
            self.0[bit / 8] |= 1 << (bit % 8);
        }
    }

    pub fn may_hold(&self, hash: u64) -> bool {
        self.bits(hash).iter().all(|bit| self.0[bit / 8] & (1 << (bit % 8)) != 0)
    }

    /// One bit in each of the eight words of one block.
    fn bits(&self, hash: u64) -> [usize; 8] {
        let block = ((hash >> 32) * (self.0.len() / BLOCK_BYTES) as u64) >> 32;
        let choices = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        std::array::from_fn(|word| {
            block as usize * BLOCK_BYTES * 8 + word * 32 + (choices >> (word * 5)) as usize % 32
        })
    }
}
