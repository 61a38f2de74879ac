//! A node that cannot open one more file stops, and its tables have only a share of its limit.

use std::sync::Arc;

use ledgerline_protocol::Tuning;

use super::{flush, key};
use crate::memory_disk::MemoryDisk;
use crate::table::Table;

/// Tiny runs stand for those of 32 MiB, which no merge makes any larger.
// Known issue: tables-use-up-files
#[test]
#[should_panic(expected = "files are open")]
fn a_table_keeps_few_files_open_however_many_runs_it_has() {
    let disk = Arc::<MemoryDisk>::default();
    let mut table = Table::open(disk.clone(), &[], &[], &Tuning::default()).unwrap();
    for family in 0..200 {
        table.push(&key(family, 1), |row| row.push(1));
        flush(&mut table);
    }
    // A node with the lowest limit that it accepts has about as many for itself.
    assert!(disk.open_files() <= 72, "{} files are open", disk.open_files());
}
