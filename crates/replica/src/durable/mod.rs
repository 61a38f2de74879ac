//! What a replica keeps on its disk.
//!
//! - `record`: what goes into the write-ahead log;
//! - `manifest`: what a checkpoint consists of;
//! - `recovery`: reading both back;
//! - `superseded`: what a start frees only once it has sealed the last frame;
//! - `scrub`: finding damage in data that nobody reads.

pub mod manifest;
pub mod record;
pub mod recovery;
pub mod scrub;
pub mod superseded;
