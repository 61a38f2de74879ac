//! Tests of the table through its public methods.

mod model;
mod scaling;

use std::{ops::ControlFlow, sync::Arc};

use ledgerline_protocol::Tuning;

use super::{Retention, Table, Verdict, like_sized};
use crate::memory_disk::MemoryDisk;

fn empty_table(tuning: &Tuning) -> Table {
    Table::open(Arc::new(MemoryDisk::default()), &[], tuning).unwrap()
}

fn key(family: u64, name: u64) -> Vec<u8> {
    [family.to_be_bytes(), name.to_be_bytes()].concat()
}

/// In these tests a value begins with a number, and a key's newer values have higher ones.
fn number(value: &[u8]) -> u64 {
    u64::from_be_bytes(*value.first_chunk().unwrap())
}

fn keep_all() -> Retention {
    Retention { sieve: Arc::new(|_, _| Verdict::Keep), lowest_family: 0, filtered: true }
}

fn flush(table: &mut Table) {
    let written = table.flush(&keep_all()).run().unwrap();
    assert!(table.adopt(written));
}

/// The number of the key's newest value that is at most `snapshot`.
fn as_of(table: &Table, key: &[u8], snapshot: u64) -> Option<u64> {
    let is_newer = |value: &[u8]| number(value) > snapshot;
    table.values_from(key, is_newer, |value| ControlFlow::Break(number(value))).unwrap()
}

#[test]
fn merges_leave_much_larger_runs_alone() {
    assert_eq!(like_sized(&[80, 10, 12], 3), None);
    assert_eq!(like_sized(&[80, 10, 12, 9], 3), Some(1..4));
    assert_eq!(like_sized(&[80, 1, 70, 10], 3), Some(0..3));
}
