//! What one request may ask for. Anything larger is rejected, naming the field.

use std::time::Duration;

/// Operations in a transaction.
pub const OPS: usize = 4_096;
/// Reads in a request, or in an interactive transaction's basis.
pub const READS: usize = 1_000;
/// A whole transaction or read request, encoded.
pub const REQUEST_BYTES: usize = 4 << 20;
/// A partition, key or account name.
pub const NAME_BYTES: usize = 512;
/// A key-value string or a document, also after a patch.
pub const VALUE_BYTES: usize = 256 << 10;
/// A transfer's memo.
pub const MEMO_BYTES: usize = 1_024;
/// Nesting of arrays and objects in a document.
pub const JSON_DEPTH: usize = 32;

/// Items in a page, when the read names no limit.
pub const PAGE_ITEMS_DEFAULT: u32 = 100;
/// Items in a page.
pub const PAGE_ITEMS: u32 = 10_000;
/// A page ends early, with a cursor, once it has examined this much data.
pub const PAGE_BYTES: usize = 1 << 20;
/// The data that one request may make one shard examine.
pub const EXAMINED_BYTES: usize = 16 << 20;

/// How long a request may take, when it names no timeout.
pub const TIMEOUT_DEFAULT: Duration = Duration::from_secs(5);
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// How far ahead of the coordinator's clock an id may be dated.
pub const ID_AHEAD: Duration = Duration::from_secs(3 * 3600);
