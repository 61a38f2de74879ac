//! Has a long job offer its core to other threads several times a millisecond.
//!
//! A low priority gives a job few turns, but Linux ends each only at its next timer tick, which may be 4 ms away.
//! Any leader in that core's queue waits as long, and so do its commits. See `journal/a-shards-long-waits.md`.

use std::{cell::Cell, thread, time::Duration};

/// About how long a job runs between two offers. The scheduler should be told to use the same as its time slice,
/// since a thread that yields is charged for the whole of one.
pub const SLICE: Duration = Duration::from_micros(200);
/// A flush takes about 4 ns a byte.
const SLICE_BYTES: usize = SLICE.as_nanos() as usize / 4;

thread_local! {
    /// Since the last offer. `None` on a thread that makes none.
    static DONE_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// For a thread whose jobs can all wait.
pub fn enable_on_this_thread() {
    DONE_BYTES.set(Some(0));
}

/// The job has done as much work as it takes to flush so many bytes.
#[inline]
pub fn after(bytes: usize) {
    if ends_slice(bytes) {
        thread::yield_now();
    }
}

#[inline]
fn ends_slice(bytes: usize) -> bool {
    let Some(done) = DONE_BYTES.get().map(|done| done + bytes) else { return false };
    DONE_BYTES.set(Some(if done < SLICE_BYTES { done } else { 0 }));
    done >= SLICE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_has_asked_for_it_yields_and_once_in_a_slice() {
        let offers = || (0..30).filter(|_| ends_slice(SLICE_BYTES / 10)).count();
        let in_the_background = thread::spawn(move || {
            enable_on_this_thread();
            offers()
        });
        assert_eq!((in_the_background.join().unwrap(), offers()), (3, 0));
    }
}
