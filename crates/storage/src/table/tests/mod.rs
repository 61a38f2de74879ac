//! Tests of the table through its public methods.

mod cold;
mod cramped;
mod files;
mod large;
mod misplaced;
mod model;
mod scaling;
mod timing;

use std::{ops::ControlFlow, sync::Arc};

use ledgerline_protocol::Tuning;

use super::{Retention, Table};
use crate::memory_disk::MemoryDisk;

fn empty_table(tuning: &Tuning) -> Table {
    Table::open(Arc::new(MemoryDisk::default()), &[], &[], tuning).unwrap()
}

fn key(family: u64, name: u64) -> Vec<u8> {
    [family.to_be_bytes(), name.to_be_bytes()].concat()
}

/// In these tests a value begins with a number, and a key's newer values have higher ones.
fn number(value: &[u8]) -> u64 {
    u64::from_be_bytes(*value.first_chunk().unwrap())
}

fn flush(table: &mut Table) {
    let written = table.flush(&Retention::everything()).run().unwrap();
    assert!(table.adopt(written));
}

/// The number of the key's newest value that is at most `snapshot`.
fn as_of(table: &Table, key: &[u8], snapshot: u64) -> Option<u64> {
    let is_newer = |value: &[u8]| number(value) > snapshot;
    table.values_from(key, is_newer, |value| ControlFlow::Break(number(value))).unwrap()
}
