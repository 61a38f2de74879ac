//! What the application remembers of each id.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use ledgerline_model::{Outcome, Timestamp, TxnId};
use xxhash_rust::xxh3::xxh3_64;

use crate::site::lock;

/// Enough that the generator's threads and the workers seldom meet.
const ID_LOCKS: usize = 256;

/// `None` for an id that is under way.
type ById = BTreeMap<TxnId, Option<Outcome>>;

pub struct Outcomes {
    parts: [Mutex<ById>; ID_LOCKS],
    /// Numbers the purchases.
    sequence: AtomicU64,
}

impl Default for Outcomes {
    fn default() -> Self {
        Self { parts: std::array::from_fn(|_| Mutex::default()), sequence: AtomicU64::new(1) }
    }
}

impl Outcomes {
    /// Those among which this id belongs.
    pub fn around(&self, id: TxnId) -> MutexGuard<'_, ById> {
        lock(&self.parts[xxh3_64(&id.to_bytes()) as usize % ID_LOCKS])
    }

    pub fn next_commit(&self) -> Outcome {
        Outcome::Committed(Timestamp(self.sequence.fetch_add(1, Relaxed)))
    }
}
