//! How the cost of each step grows with the data. Cost is read from the meter of work, or counted
//! in values looked at, so these tests do not depend on the machine.

use std::{cell::Cell, ops::ControlFlow};

use ledgerline_protocol::Tuning;
use ledgerline_protocol::work::{self, Allowance, MICROSECOND, Work};

use super::{as_of, empty_table, flush, key, number};
use crate::table::{Bookmark, Retention, Table};

fn cost<T>(act: impl FnOnce() -> T) -> Work {
    let before = work::spent();
    act();
    work::spent() - before
}

/// A table with one key, whose values are numbered from 1.
fn counter(values: u64) -> Table {
    let mut table = empty_table(&Tuning::default());
    (1..=values).for_each(|n| table.push(&key(1, 1), |row| row.extend(n.to_be_bytes())));
    assert!(table.prepare_for_lookups(Allowance::of(Work::MAX)));
    table
}

#[test]
fn any_value_of_a_hot_key_is_found_by_looking_at_a_few() {
    const VALUES: u64 = 500_000;
    let mut table = counter(VALUES);
    // In a run, the last block of the search is read from its beginning, and has 137 values.
    for (most_looks, most_work) in [(25, 2 * MICROSECOND), (160, 200 * MICROSECOND)] {
        for snapshot in [0, 1, 2, 777, VALUES / 2, VALUES - 1, VALUES] {
            let looks = Cell::new(0);
            let is_newer = |value: &[u8]| {
                looks.update(|count| count + 1);
                number(value) > snapshot
            };
            let lookup = cost(|| {
                let first = |value: &[u8]| ControlFlow::Break(number(value));
                let found = table.values_from(&key(1, 1), is_newer, first).unwrap();
                assert_eq!(found.unwrap_or(0), snapshot);
            });
            assert!(looks.take() <= most_looks && lookup <= most_work, "{lookup} at {snapshot}");
            let scan = cost(|| {
                let mut cursor = table.seek(&key(1, 0)).unwrap();
                cursor.skip_values(&key(1, 1), is_newer).unwrap();
                assert_eq!(cursor.row().map_or(0, |(_, value)| number(value)), snapshot);
                cursor.skip(&key(1, 1)).unwrap();
                assert!(cursor.row().is_none());
            });
            assert!(looks.take() <= most_looks && scan <= 2 * most_work, "{scan} at {snapshot}");
        }
        flush(&mut table);
    }
}

#[test]
fn the_newest_value_costs_the_same_however_many_are_older() {
    let costs = [1_000, 500_000].map(|values| {
        let mut table = counter(values);
        let in_memory = cost(|| as_of(&table, &key(1, 1), u64::MAX));
        flush(&mut table);
        as_of(&table, &key(1, 1), u64::MAX);
        (in_memory, cost(|| as_of(&table, &key(1, 1), u64::MAX)))
    });
    let [(small_in_memory, small_on_disk), (large_in_memory, large_on_disk)] = costs;
    assert_eq!(small_in_memory, large_in_memory);
    assert!(large_on_disk < small_on_disk + MICROSECOND, "{costs:?}");
}

/// Each layer has a full block of the family, and a value of its first key.
fn piled_up(layers: u64) -> Table {
    let mut table = empty_table(&Tuning::default());
    for n in 1..=layers {
        (0..200).for_each(|name| table.push(&key(1, name), |row| row.extend(n.to_be_bytes())));
        flush(&mut table);
    }
    table
}

#[test]
fn an_old_value_of_a_key_that_is_in_every_layer_is_found_by_reading_a_few() {
    let table = piled_up(200);
    for snapshot in 0..=200 {
        let found = || assert_eq!(as_of(&table, &key(1, 0), snapshot).unwrap_or(0), snapshot);
        assert!(cost(found) < 300 * MICROSECOND, "at {snapshot}");
    }
}

#[test]
fn a_seek_through_many_layers_is_made_a_few_at_a_time_and_only_once() {
    let (table, slice, mut bookmark) = (piled_up(200), 100 * MICROSECOND, Bookmark::default());
    let (from, mut cursor) = (key(1, 7), None);
    while cursor.is_none() {
        let seek =
            || cursor = table.seek_within(&from, &mut bookmark, Allowance::of(slice)).unwrap();
        assert!(cost(seek) < 2 * slice);
    }
    let mut cursor = cursor.unwrap();
    cursor.skip(&from).unwrap();
    bookmark = cursor.into_bookmark(&key(1, 8));
    let cursor = table.seek_within(&key(1, 8), &mut bookmark, Allowance::of(0)).unwrap().unwrap();
    assert_eq!(cursor.row(), Some((&key(1, 8)[..], &200u64.to_be_bytes()[..])));
}

#[test]
fn a_digest_leaves_the_reading_of_runs_to_its_job() {
    let costs = [1_000, 100_000].map(|values| {
        let mut table = counter(values);
        flush(&mut table);
        let mut job = None;
        let own = cost(|| job = Some(table.digest(|_, value| Some(value.to_vec()))));
        assert!(cost(|| job.unwrap().run().unwrap()) > own);
        own
    });
    assert_eq!(costs, [0, 0]);
}

#[test]
fn no_push_is_slow_in_a_large_family_or_among_many_families() {
    let scattered = |n: u64| n.wrapping_mul(0xd134_2543_de82_ef95).rotate_left(29);
    for is_one_family in [true, false] {
        let key = |n| if is_one_family { key(1, scattered(n)) } else { key(scattered(n), 1) };
        let mut table = counter(0);
        let push = |n: u64| cost(|| table.push(&key(n), |row| row.extend(n.to_be_bytes())));
        assert!((0..300_000).map(push).max().unwrap() < 100 * MICROSECOND);
        assert_eq!(as_of(&table, &key(12_345), u64::MAX), Some(12_345));
    }
}

#[test]
fn a_new_leader_indexes_its_memtables_a_slice_at_a_time() {
    let mut table = empty_table(&Tuning::default());
    let fill = |table: &mut Table, numbers: std::ops::Range<u64>| {
        numbers.for_each(|n| table.push(&key(n, 1), |row| row.extend(n.to_be_bytes())));
    };
    fill(&mut table, 0..50_000);
    let _under_way = table.flush(&Retention::everything());
    fill(&mut table, 50_000..100_000);

    let (slice, mut is_ready) = (500 * MICROSECOND, false);
    while !is_ready {
        assert!(cost(|| is_ready = table.prepare_for_lookups(Allowance::of(slice))) < 2 * slice);
    }
    assert!(cost(|| assert_eq!(as_of(&table, &key(7, 1), 7), Some(7))) < MICROSECOND);

    // The next memtable is indexed as it fills, although nobody looks at it.
    let mut table = counter(1);
    flush(&mut table);
    fill(&mut table, 2..50_000);
    assert!(cost(|| assert_eq!(as_of(&table, &key(7, 1), 7), Some(7))) < MICROSECOND);
}

#[test]
fn retracting_a_backlog_takes_no_work() {
    let mut table = counter(1);
    (2..50_000u64)
        .for_each(|n| table.push_ahead(&key(n % 9, 1), |row| row.extend(n.to_be_bytes())));
    assert_eq!(cost(|| table.retract()), 0);
    assert!(table.drop_garbage().is_some(), "the index is dropped by a job");
    assert_eq!(as_of(&table, &key(1, 1), u64::MAX), Some(1));
}

#[test]
fn a_backlog_that_a_flush_carries_over_is_indexed_a_slice_at_a_time() {
    let mut table = counter(1);
    (2..50_000u64).for_each(|n| table.push_ahead(&key(1, n), |row| row.extend(n.to_be_bytes())));
    let (mut job, copying) = (None, table.ahead().len() as Work / 2);
    assert_eq!(cost(|| job = Some(table.flush(&Retention::everything()))), copying);

    let (slice, mut is_ready) = (500 * MICROSECOND, false);
    while !is_ready {
        assert!(cost(|| assert_eq!(as_of(&table, &key(1, 7), 7), Some(7))) < 2 * MICROSECOND);
        assert!(cost(|| is_ready = table.prepare_for_adoption(Allowance::of(slice))) < 2 * slice);
    }
    let written = job.unwrap().run().unwrap();
    assert_eq!(cost(|| table.adopt(written)), 0);
    assert_eq!(as_of(&table, &key(1, 7), 7), Some(7));
}
