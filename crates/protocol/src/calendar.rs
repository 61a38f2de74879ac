//! Questions about which timestamps were issued in which second. Dates are Unix seconds.

use ledgerline_model::Timestamp;
use serde::{Deserialize, Serialize};

/// An answer never changes once it has been given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DateQuestion {
    /// A timestamp above all that were issued before this second, and below all others. No commit has it.
    /// It is the snapshot of a [`Response::Read`](crate::Response::Read) without results.
    TimestampAt(u64),
    /// When these were issued. They must be in order. Answered with [`Response::Dates`](crate::Response::Dates),
    /// which has at least the first.
    DatesOf(Vec<Timestamp>),
}
