//! Marks on rare paths, so that the simulator can show that it has walked them.
//!
//! They exist only in builds with debug assertions. A release build has no trace of them.

use std::cell::RefCell;
use std::collections::BTreeSet;

/// Notes that this point was reached. The name is a short sentence about what happened.
#[macro_export]
macro_rules! probe {
    ($name:literal) => {
        if cfg!(debug_assertions) {
            $crate::probe::reach($name);
        }
    };
}

thread_local! {
    static REACHED: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
}

#[doc(hidden)]
pub fn reach(name: &'static str) {
    REACHED.with_borrow_mut(|reached| reached.insert(name));
}

/// How many probes [`take`] would return.
pub fn count() -> usize {
    REACHED.with_borrow(BTreeSet::len)
}

/// The probes that this thread has reached since it last asked.
pub fn take() -> BTreeSet<&'static str> {
    REACHED.take()
}
