//! What a replica keeps on its disk.
//!
//! - `persist`: what goes into the write-ahead log, and what must wait for its sync;
//! - `checkpoint`: truncating the log;
//! - `fetches`: reading what a leader's lookups have missed, while it goes on;
//! - `scrub`: finding damage in data that nobody reads.

pub mod checkpoint;
pub mod fetches;
pub mod persist;
pub mod scrub;
