//! What has been fetched for one request, kept in memory until the request ends.
//!
//! A request that starts again after each [`Miss`] needs all of its pieces at one moment, and a page
//! cache that is under pressure may never have them all. With pins it misses each piece only once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem;
use std::sync::{Arc, OnceLock};

use crate::Miss;

/// Calculated: the most rows that a request may examine, and a block for each of its operations.
const MOST_BYTES: usize = 48 << 20;
/// About what a pin takes, apart from its piece.
const PIN_BYTES: usize = 128;

thread_local! {
    /// Those of the request whose lookups are being made.
    static CURRENT: RefCell<Pins> = RefCell::default();
}

#[derive(Default)]
pub struct Pins {
    /// By the hash of the run, and the offset in it. A pin does not keep its file open.
    pins: BTreeMap<(u64, u64), Pin>,
    bytes: usize,
}

struct Pin {
    /// The fetch fills it in.
    piece: Arc<OnceLock<Vec<u8>>>,
    bytes: usize,
    /// Since the last miss.
    is_used: bool,
}

impl Pins {
    /// The memory that they take once they have been fetched.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Has the fetch of `miss` leave its pieces here, as far as `spare_bytes` more allow. Any others
    /// are left in the page cache alone.
    pub fn add(&mut self, miss: &mut Miss, spare_bytes: usize) {
        let most_bytes = self.bytes.saturating_add(spare_bytes).min(MOST_BYTES);
        let wanted: usize = miss.0.iter().map(|piece| PIN_BYTES + piece.bytes()).sum();
        let is_short = self.bytes + wanted > most_bytes;
        // An unused piece was read ahead in vain, has been merged away, or is in the table's own cache.
        self.pins.retain(|_, pin| mem::take(&mut pin.is_used) || !is_short);
        self.bytes = self.pins.values().map(|pin| pin.bytes).sum();

        miss.0.retain_mut(|piece| {
            let (place, bytes) = ((piece.run.hash(), piece.extent.start), piece.bytes());
            let is_new = !self.pins.contains_key(&place);
            if is_new && self.bytes + PIN_BYTES + bytes <= most_bytes {
                let pin = Pin { piece: Arc::default(), bytes: PIN_BYTES + bytes, is_used: false };
                piece.pin = Arc::downgrade(&pin.piece);
                self.bytes += pin.bytes;
                self.pins.insert(place, pin);
            }
            is_new
        });
    }

    /// Whatever `lookups` reads of a table, it looks for here first.
    pub fn lend<T>(&mut self, lookups: impl FnOnce() -> T) -> T {
        if self.pins.is_empty() {
            return lookups();
        }
        CURRENT.set(mem::take(self));
        let result = lookups();
        *self = CURRENT.take();
        result
    }
}

/// The piece at this offset, if the present request has it.
pub(super) fn find(run_hash: u64, offset: u64) -> Option<Vec<u8>> {
    CURRENT.with_borrow_mut(|current| {
        let pin = current.pins.get_mut(&(run_hash, offset))?;
        pin.is_used = true;
        pin.piece.get().cloned()
    })
}
