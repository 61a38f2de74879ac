//! How shards name a [timer](crate::timer), and what has become of it.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Reason;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Set(Seal),
    /// Fails if the last timer of that name has ended.
    Cancelled,
    /// The same, and also if that is another timer than this.
    Fired(Seal),
    /// The same, but a timer that was never registered cannot be cancelled afterwards either.
    FiredAndNoted(Seal),
    /// A cancellation that never fails. After a loss, a timer may exist that its registrar takes for ended.
    Cleared,
}

/// The first 128 bits of the SHA-256 of all that a timer is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seal(pub [u8; 16]);

/// Why a timer's transaction was aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub reason: Reason,
    /// Among the timer's own operations.
    pub op: Option<u16>,
}

impl Seal {
    /// No timer has it. A restore uses it to fail whichever timer has some name.
    pub const ANY: Self = Self([0xff; 16]);

    pub fn of(store: &str, encoded_timer: &[u8]) -> Self {
        // No text has that byte.
        let hash = Sha256::new_with_prefix(store).chain_update([0xff]).chain_update(encoded_timer);
        Self(*hash.finalize().first_chunk().expect("SHA-256 has 32 bytes"))
    }
}
