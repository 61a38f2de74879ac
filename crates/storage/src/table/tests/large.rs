//! Tables that are large for their memory or for their disk.

use std::ops::{ControlFlow, Range};

use ledgerline_protocol::Tuning;
use ledgerline_protocol::work::{self, Allowance};

use super::{as_of, compact, empty_table, flush, key, text};
use crate::table::{Retention, Table, cost};

/// Adds a layer of keys that are scattered over all families, with values that do not compress.
fn add_layer(table: &mut Table, numbers: Range<u64>) {
    for n in numbers {
        table.push(&scattered(n), |row| {
            row.extend(n.to_be_bytes().into_iter().chain(scattered(!n)))
        });
    }
    flush(table);
}

fn scattered(n: u64) -> Vec<u8> {
    key(xxhash_rust::xxh3::xxh3_64(&n.to_be_bytes()), n)
}

fn disk_bytes(table: &Table) -> u64 {
    let size = |name: &String| table.disk.open(name, crate::Access::Bulk).unwrap().size().unwrap();
    table.disk.list().unwrap().iter().map(size).sum()
}

/// Does one step of a merge, if there is one. Returns what the disk held at its fullest.
fn step(table: &mut Table, room_bytes: u64) -> Option<u64> {
    let written = table.merge(&Retention::everything(), room_bytes)?.run().unwrap();
    let fullest = disk_bytes(table);
    assert!(table.adopt(written));
    table.remove_obsolete().run().unwrap();
    Some(fullest)
}

fn small_runs() -> Tuning {
    Tuning { run_bytes: 16 << 10, merge_runs: 4, ..Tuning::default() }
}

#[test]
fn a_table_is_merged_as_it_grows_to_nine_tenths_of_its_disk() {
    const DISK_BYTES: u64 = 8 << 20;
    let (mut table, mut rows) = (empty_table(&small_runs()), 0);
    while disk_bytes(&table) < DISK_BYTES / 10 * 9 {
        add_layer(&mut table, rows..rows + 500);
        rows += 500;
        let room = |table: &Table| DISK_BYTES - disk_bytes(table);
        while let (room, table) = (room(&table), &mut table)
            && let Some(fullest) = step(table, room)
        {
            assert!(fullest <= DISK_BYTES);
        }
    }
    assert!(table.layer_count() <= 12, "{} layers", table.layer_count());
    assert!((0..rows).step_by(97).all(|n| as_of(&table, &scattered(n), n) == Some(n)));
}

#[test]
fn a_long_merge_lets_short_ones_go_first() {
    let mut table = empty_table(&small_runs());
    let read_often =
        |table: &Table| (0..2_000).for_each(|n| assert_eq!(as_of(table, &key(n, 0), 0), None));
    for layer in 0..4 {
        read_often(&table);
        add_layer(&mut table, layer * 10_000..(layer + 1) * 10_000);
    }
    step(&mut table, u64::MAX).unwrap();
    for layer in 0..4 {
        read_often(&table);
        add_layer(&mut table, 40_000 + layer * 10..40_010 + layer * 10);
    }
    assert_eq!(table.layer_count(), 1 + 4 + 4);
    step(&mut table, u64::MAX).unwrap();
    assert_eq!(table.layer_count(), 1 + 4 + 1);
    while step(&mut table, u64::MAX).is_some() {}
    assert_eq!(table.layer_count(), 2);
}

#[test]
fn indexes_and_filters_stay_within_their_budget() {
    const BUDGET_BYTES: usize = 64 << 10;
    let mut table = empty_table(&Tuning { index_cache_bytes: BUDGET_BYTES, ..Tuning::default() });
    (0..8).for_each(|layer| add_layer(&mut table, layer * 20_000..(layer + 1) * 20_000));
    assert_eq!(table.cache_bytes(), 0, "a table that nobody reads keeps none");

    let mut untrimmed = 0;
    for n in (0..160_000).step_by(101) {
        assert_eq!(as_of(&table, &scattered(n), n), Some(n));
        untrimmed = untrimmed.max(table.cache_bytes());
        table.trim_cache(Allowance::of(u64::MAX));
        assert!(table.cache_bytes() <= BUDGET_BYTES);
    }
    assert!(untrimmed > BUDGET_BYTES, "they would all have fitted");
}

/// Outcomes are in order of their ids' times. One id from a clock that is ahead stretches its run's
/// range of keys over every id that is looked up in the next minutes.
#[test]
fn a_key_far_ahead_does_not_make_lookups_of_new_keys_read_blocks() {
    let mut table = empty_table(&Tuning::default());
    for layer in 0..20 {
        for family in (layer * 1_000..(layer + 1) * 1_000).chain([300_000 + layer]) {
            table.push(&key(family, 0), |row| row.extend(0u64.to_be_bytes()));
        }
        flush(&mut table);
    }
    let before = work::spent();
    assert!((20_000..30_000).all(|family| as_of(&table, &key(family, 0), 0).is_none()));
    let per_layer = (work::spent() - before) / 10_000 / 20;
    assert!(per_layer < cost::READ / 4, "{per_layer} for each layer");
}

/// A merge copies the blocks of large values as they are. Some small rows are alone in a block too, and some
/// layers are packed for lookups, and neither of those may be copied.
#[test]
fn a_merge_of_large_and_small_values_writes_the_blocks_that_one_flush_would() {
    let [mut merged, mut flushed] = [(); 2].map(|()| empty_table(&Tuning::default()));
    let value = |n: u64| text(n, [300, 3_000, 4_096, 9_000, 70_000][n as usize % 5]);
    for n in 0..400 {
        merged.push(&scattered(n), |row| row.extend(value(n)));
        flushed.push(&scattered(n), |row| row.extend(value(n)));
        if n % 100 == 99 {
            merged.lookups.set(if n < 100 { 1 << 20 } else { 0 });
            flush(&mut merged);
        }
    }
    compact(&mut merged);
    flush(&mut flushed);
    // Their summaries have a hash each, whose encodings may differ in length.
    assert!(merged.disk_bytes().abs_diff(flushed.disk_bytes()) <= 2);
    for n in 0..400 {
        let is_right = |found: &[u8]| ControlFlow::Break(value(n).eq(found.iter().copied()));
        assert_eq!(merged.values(&scattered(n), is_right).unwrap(), Some(true));
    }
}
