//! What the table charges to the [meter of work](ledgerline_protocol::work), so that its callers
//! can keep their turns short.
//!
//! The figures are for memory that is not in the CPU's caches, and for files that are in the page
//! cache. `journal/a-table-without-stalls.md` compares them with measured times.

use ledgerline_protocol::work::{self, Work};

/// Finding a family in a memtable's index: a cache miss or two.
pub const FAMILY: Work = 120;
/// One step of a binary search, which compares a key or judges a value in a row of its own.
pub const PROBE: Work = 40;
/// Asking one run's filter.
pub const FILTER: Work = 100;
/// The system call that reads a block or a page.
pub const READ: Work = 1_000;
/// One that misses the page cache, and begins a read. Measured: `journal/cold-reads.md`.
pub const MISS: Work = 15_000;
/// Stepping from one row to the next.
pub const ROW: Work = 20;

/// Charges for a binary search among so many items.
pub fn search(items: usize) {
    work::charge(PROBE * Work::from(usize::BITS - items.leading_zeros()));
}

/// Charges for copying to memory that may never have been touched.
pub fn copy(bytes: usize) {
    work::charge(bytes as Work / 2);
}
