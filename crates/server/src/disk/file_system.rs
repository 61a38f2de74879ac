//! What a node needs to know of the file system under its data.

use std::{fs, io, path::Path};

use ledgerline_storage::Space;
use rustix::fs::{StatVfs, fstatvfs, statvfs};
use tracing::warn;

use crate::os;

/// Stands for the size of a file system that reports none. It is far from overflowing any sum.
const UNLIMITED_BYTES: u64 = 1 << 60;
/// A node with little data has some tens of files.
const FEW_FILES: u64 = 200;

pub fn space(path: &Path) -> io::Result<Space> {
    Ok(space_in(&statvfs(path)?))
}

pub fn space_around(file: &fs::File) -> io::Result<Space> {
    Ok(space_in(&fstatvfs(file)?))
}

fn space_in(it: &StatVfs) -> Space {
    if it.f_blocks == 0 {
        return Space { total_bytes: UNLIMITED_BYTES, free_bytes: UNLIMITED_BYTES };
    }
    // As `df` does, this leaves out the blocks that only root may use.
    let blocks = [it.f_blocks.saturating_sub(it.f_bfree).saturating_add(it.f_bavail), it.f_bavail];
    let [total_bytes, free_bytes] =
        blocks.map(|count| count.saturating_mul(it.f_frsize).min(UNLIMITED_BYTES));
    Space { total_bytes, free_bytes }
}

/// None of these stops a node: its replicas have copies elsewhere, and it must start on a full disk too.
pub fn warn_of_shortcomings(path: &Path) -> io::Result<()> {
    if let Some(end) = os::end_of_file_system(path) {
        warn!(?path, "this file system loses its data when {end}. Use a volume on a disk");
    }
    let it = statvfs(path)?;
    if it.f_blocks == 0 {
        warn!(?path, "this file system reports no size, so the node cannot keep a reserve on it");
    }
    if it.f_files > 0 && it.f_favail < FEW_FILES {
        warn!(?path, "this file system has inodes for only {} more files", it.f_favail);
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_that_reports_no_size_is_not_taken_to_be_full() {
        assert!(space("/proc".as_ref()).unwrap().free_bytes > 1 << 40);
    }
}
