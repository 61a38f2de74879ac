//! A node that cannot open one more file stops, and its tables have only a share of its limit.

use std::{ops::ControlFlow, sync::Arc, sync::atomic::Ordering::Relaxed};

use ledgerline_protocol::Tuning;

use super::{flush, key};
use crate::memory_disk::MemoryDisk;
use crate::table::Table;
use crate::{Disk, Miss, OpenFiles};

/// Tiny runs stand for those of 32 MiB, which no merge makes any larger.
fn table_of_many_runs(disk: &Arc<MemoryDisk>) -> Table {
    let shared = OpenFiles::new(32).share(disk.clone()).unwrap();
    let mut table = Table::open(shared, &[], &[], &Tuning::default()).unwrap();
    for family in 0..200 {
        table.push(&key(family, 1), |row| row.push(family as u8));
        flush(&mut table);
    }
    table
}

#[test]
fn a_table_keeps_few_files_open_however_many_runs_it_has() {
    let disk = Arc::<MemoryDisk>::default();
    let table = table_of_many_runs(&disk);
    let get = |family| table.values(&key(family, 1), |value| ControlFlow::Break(value[0]));
    assert!(get(0).is_err(), "a lookup has opened a file itself");
    for family in 0..200 {
        assert_eq!(Miss::wait_out(|| get(family)).unwrap(), Some(family as u8));
    }
    // A node with the lowest limit that it accepts has about as many for itself.
    assert!(disk.open_files() <= 72, "{} files are open", disk.open_files());
}

#[test]
fn a_job_reads_runs_that_have_been_both_closed_and_removed() {
    let disk = Arc::<MemoryDisk>::default();
    let mut table = table_of_many_runs(&disk);
    let digest = |table: &Table| table.digest(|_, value| Some(value.to_vec()));
    let (expected, job) = (digest(&table).run().unwrap(), digest(&table));
    table.replace(Vec::new(), &[]);
    table.drop_garbage().unwrap().run();
    table.remove_obsolete().run().unwrap();
    assert!(disk.list().unwrap().iter().all(|name| name.starts_with("removed-")));
    assert!(disk.open_files() <= 72, "{} files are open", disk.open_files());

    let after_a_crash = Arc::<MemoryDisk>::default();
    disk.contents().iter().for_each(|(name, bytes)| after_a_crash.put(name, bytes));
    assert_eq!(OpenFiles::new(32).share(after_a_crash).unwrap().list().unwrap(), [""; 0]);
    assert_eq!(job.run().unwrap(), expected);
    assert_eq!(disk.list().unwrap(), [""; 0]);
}

#[test]
fn such_runs_are_removed_although_the_disk_has_no_room_to_rename_them() {
    let disk = Arc::<MemoryDisk>::default();
    let mut table = table_of_many_runs(&disk);
    let digest = |table: &Table| table.digest(|_, value| Some(value.to_vec()));
    let (expected, job) = (digest(&table).run().unwrap(), digest(&table));
    table.replace(Vec::new(), &[]);
    disk.is_directory_full.store(true, Relaxed);
    table.remove_obsolete().run().unwrap();
    assert_eq!(disk.list().unwrap(), [""; 0]);
    assert_eq!(job.run().unwrap(), expected);
}
