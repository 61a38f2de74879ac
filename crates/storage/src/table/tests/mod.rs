//! Tests of the table through its public methods.

mod cold;
mod cramped;
mod files;
mod large;
mod misplaced;
mod model;
mod scaling;
mod timing;
mod value_logs;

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

/// Like the benchmark's orders, it has six random bits in each byte.
fn text(seed: u64, bytes: usize) -> impl Iterator<Item = u8> {
    let word = move |at: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&at.to_le_bytes(), seed);
    (0..).flat_map(move |at| word(at).to_le_bytes()).map(|byte| b'0' + byte % 64).take(bytes)
}

/// Merges all of its layers.
fn compact(table: &mut Table) {
    assert!(table.begin_compaction(u64::MAX));
    while let Some(step) = table.merge(&Retention::everything(), u64::MAX) {
        assert!(table.adopt(step.run().unwrap()));
    }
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
