//! A replica's files: the write-ahead log and the table.

mod disk;

pub use disk::{Access, Disk, Fault, File, Job, Lane, PAGE_BYTES};
