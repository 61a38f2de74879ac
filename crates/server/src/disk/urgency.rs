//! A job that an urgent one waits for, in the same lane, stands back no more than that one would.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// How many urgent jobs wait in one lane.
#[derive(Clone, Default)]
pub struct Urgency(Arc<AtomicUsize>);

thread_local! {
    static HEEDED: RefCell<Urgency> = RefCell::default();
}

impl Urgency {
    pub fn raise(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    pub fn lower(&self) {
        self.0.fetch_sub(1, Relaxed);
    }

    /// This thread runs that lane's jobs.
    pub fn heed(self) {
        HEEDED.set(self);
    }
}

pub fn is_raised() -> bool {
    HEEDED.with_borrow(|it| it.0.load(Relaxed) > 0)
}
