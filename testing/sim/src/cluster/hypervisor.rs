//! One machine's generation id, as its hypervisor keeps it.
//!
//! The simulator takes snapshots only between two steps of a process. One from the middle of a step
//! differs in one way: the step has begun under the old id. So for that the change is put off.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_model::status::GenerationIdSource;
use ledgerline_node::{GenerationId, Hypervisor};

#[derive(Default)]
pub(super) struct IdPage {
    shown: AtomicU64,
    latest: AtomicU64,
}

impl IdPage {
    /// The new id shows from the next call of [`show`](Self::show).
    pub fn change(&self, id: u64) {
        self.latest.store(id, Relaxed);
    }

    /// Called when a turn has read its clocks, and when a start has read the id.
    pub fn show(&self) {
        self.shown.store(self.latest.load(Relaxed), Relaxed);
    }
}

impl Hypervisor for IdPage {
    fn generation_id(&self) -> GenerationId {
        GenerationId(self.shown.load(Relaxed).into())
    }

    fn source(&self) -> GenerationIdSource {
        GenerationIdSource::Vmgenid
    }
}
