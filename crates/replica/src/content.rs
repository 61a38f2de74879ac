//! What an entry holds: its leader's tag, and then the owner's bytes, if there are any.
//!
//! The first entry of a term is Raft's, and is empty. So two leaders of one term that have logged
//! nothing else have the same history, and neither need give way.

use ledgerline_protocol::codec;
use ledgerline_storage::checksum;
use serde::{Deserialize, Serialize};

/// Tells one leader of a term from another. Raft allows only one, but a majority of old disks elects a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; Tag::BYTES]);

impl Tag {
    const BYTES: usize = 4;

    /// A disk that is restored starts a new incarnation, which is random. A snapshot of memory keeps its
    /// incarnation, but hardly wins its election in the same millisecond each time that it is resumed.
    pub fn new(incarnation: u64, unix_ms: u64) -> Self {
        Self(checksum(&codec::encode(&(incarnation, unix_ms))).to_le_bytes())
    }

    pub fn of(data: &[u8]) -> Option<Self> {
        data.first_chunk().copied().map(Self)
    }

    pub fn alone(self) -> Vec<u8> {
        self.0.into()
    }

    pub fn with(self, owners: &[u8]) -> Vec<u8> {
        [&self.0[..], &codec::compress(owners)].concat()
    }
}

/// `None` for an entry that a replica has logged for its own purposes.
pub fn owners(data: &[u8]) -> Option<Vec<u8>> {
    (data.len() > Tag::BYTES).then(|| codec::decompress(&data[Tag::BYTES..]))
}
