//! The owner's state in a checkpoint that is being copied. A decision group's can have tens of megabytes of
//! commits, which in one message would hold up all the others for seconds.

use bytes::Bytes;
use ledgerline_storage::checksum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateInfo {
    bytes: usize,
    checksum: u32,
}

impl StateInfo {
    pub fn of(state: &[u8]) -> Self {
        Self { bytes: state.len(), checksum: checksum(state) }
    }

    /// What it is fetched by, in the place of a run's hash.
    pub fn hash(self) -> u64 {
        (self.bytes as u64) << 32 | u64::from(self.checksum)
    }
}

/// As much as has arrived.
pub struct LargeState {
    pub info: StateInfo,
    data: Vec<u8>,
}

impl LargeState {
    pub fn new(info: StateInfo) -> Self {
        Self { info, data: Vec::new() }
    }

    /// The hash and the offset to fetch, unless it is complete.
    pub fn wanted(&self) -> Option<(u64, u64)> {
        (self.data.len() < self.info.bytes).then(|| (self.info.hash(), self.data.len() as u64))
    }

    /// If the whole turns out to be wrong, it begins again.
    pub fn add(&mut self, chunk: &[u8]) {
        self.data.extend_from_slice(chunk);
        if self.wanted().is_none() && StateInfo::of(&self.data) != self.info {
            self.data.clear();
        }
    }

    pub fn into_bytes(self) -> Bytes {
        self.data.into()
    }
}
