//! What one request may ask for.
//!
//! Code that enforces a size limit takes it from [`Topology::limits`](crate::Topology::limits), so
//! that the simulator can shrink it and reach it with little data. Servers always use
//! [`Limits::DEFAULT`]. The constants are for clients, and for the parsers at the edge.

use std::time::Duration;

pub const OPS: usize = 4_096;
pub const READS: usize = 1_000;
pub const REQUEST_BYTES: usize = 4 << 20;
pub const NAME_BYTES: usize = 512;
pub const VALUE_BYTES: usize = 256 << 10;
pub const JSON_DEPTH: usize = 32;
pub const PAGE_ITEMS: u32 = 10_000;
/// Items in a page, when the read names no limit.
pub const PAGE_ITEMS_DEFAULT: u32 = 100;
/// The catalog's registry, which holds the tokens, takes no more once it has over so many entries.
pub const REGISTRY_ENTRIES: usize = 2_048;
/// Of one entry's name and value.
pub const REGISTRY_ENTRY_BYTES: usize = 4_096;

/// The size limits of a cluster. `docs/api.md` says what a request that exceeds each is told.
///
/// Where a limit is on stored data, only rows that are visible at the snapshot count, each as
/// [`row_bytes`] says. So no answer depends on deleted keys, on later commits, or on how far a
/// replica has compacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Operations in a transaction.
    pub ops: usize,
    /// Reads in a request, or in an interactive transaction's basis.
    pub reads: usize,
    /// A whole transaction or read request, encoded.
    pub request_bytes: usize,
    /// A partition, key or account name.
    pub name_bytes: usize,
    /// A key-value string or a document, also after a patch.
    pub value_bytes: usize,
    /// A transfer's memo.
    pub memo_bytes: usize,
    /// Nesting of arrays and objects in a document.
    pub json_depth: usize,
    /// Items in a page.
    pub page_items: u32,
    /// A page ends early, with a cursor, once the rows examined for it come to more than this.
    pub page_bytes: usize,
    /// The rows that one request may make one shard examine.
    pub examined_bytes: usize,
    /// What one transaction may write to one shard. Patches can make that more than its request.
    pub effects_bytes: usize,
    /// The rows that one shard may return for one read request.
    pub answer_bytes: usize,
}

impl Limits {
    pub const DEFAULT: Self = Self {
        ops: OPS,
        reads: READS,
        request_bytes: REQUEST_BYTES,
        name_bytes: NAME_BYTES,
        value_bytes: VALUE_BYTES,
        memo_bytes: 1_024,
        json_depth: JSON_DEPTH,
        page_items: PAGE_ITEMS,
        page_bytes: 1 << 20,
        examined_bytes: 16 << 20,
        effects_bytes: 2 * REQUEST_BYTES,
        answer_bytes: 4 << 20,
    };
}

impl Default for Limits {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// What a counter or a balance counts as, in place of a value's length.
pub const COUNTER_BYTES: usize = 8;

/// What a row counts as, given the lengths of its name within its partition and of its value. The
/// constant stands for its version and its framing, so that empty rows are not free.
pub const fn row_bytes(name: usize, value: usize) -> usize {
    name + value + 32
}

/// How long a request may take, when it names no timeout.
pub const TIMEOUT_DEFAULT: Duration = Duration::from_secs(5);
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The window that a coordinator names holds at least what it serves in this time.
pub const WINDOW_SPAN: Duration = Duration::from_millis(250);
/// A call that has waited this long need not be counted against a window: it waits for a key, or for a group that is away.
pub const WINDOW_STUCK: Duration = Duration::from_millis(500);
/// How far ahead of the coordinator's clock an id may be dated.
pub const ID_AHEAD: Duration = Duration::from_secs(3 * 3600);
/// How far ahead a timer may be set.
pub const TIMER_MS: u64 = 3_653 * 24 * 3_600_000;
pub const CURRENCY_BYTES: usize = 16;

/// The most seats in one [claim](crate::claim).
pub const CLAIM_SEATS: u32 = 32;
/// Of its `from`, and of its `value`.
pub const CLAIM_VALUE_BYTES: usize = 256;
/// In a transaction with a claim, which its decision leader rewrites. Timers' operations count.
pub const CLAIM_OPS: usize = 64;
pub const CLAIM_REQUEST_BYTES: usize = 64 << 10;
/// A key that is longer, or ends in more digits, is no seat.
pub const SEAT_BYTES: usize = 64;
pub const SEAT_DIGITS: usize = 18;
