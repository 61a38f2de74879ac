//! A replica's files: the write-ahead [`Log`], and the [`Table`] that the log's effects end up in.
//! While a peer is away there is also an [`Archive`] of what it has missed.
//!
//! None knows what it stores. All are state machines: they read when asked, but every write
//! after start-up is a [`Job`] for the caller to run elsewhere and report back.

mod archive;
pub mod bequest;
pub mod directory;
mod disk;
mod fault;
mod log;
#[cfg(any(test, feature = "memory-disk"))]
mod memory_disk;
mod open_files;
mod packing;
pub mod table;
pub mod tenure;
pub mod yielding;

pub use archive::{Archive, Excerpt};
pub use disk::{Access, Disk, File, Job, Lane, PAGE_BYTES, Space};
pub use fault::{Fault, Miss};
pub use log::{Frame, Inspection, Log, Provenance, Segment, SegmentSpec, ValueLog, ValueLogSpec};
#[cfg(feature = "memory-disk")]
pub use memory_disk::MemoryDisk;
pub use open_files::OpenFiles;
pub use packing::Packing;
pub use table::{Pins, Table};

const CHECKSUM_BYTES: usize = size_of::<u32>();

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Appends a checksum of `bytes[from..]`.
pub fn seal(bytes: &mut Vec<u8>, from: usize) {
    bytes.extend(checksum(&bytes[from..]).to_le_bytes());
}

/// What was sealed, if it is intact.
pub fn unseal(bytes: &[u8]) -> Option<&[u8]> {
    let (content, sum) = bytes.split_last_chunk()?;
    (checksum(content) == u32::from_le_bytes(*sum)).then_some(content)
}
