//! A benchmark: what each step takes as its data grows a thousandfold, and what it is charged.
//!
//! `cargo test --release -p ledgerline-storage -- --ignored --nocapture`
//!
//! The files are in memory, so a read here is about a microsecond quicker than a real one.

use std::{hint::black_box, time::Instant};

use ledgerline_protocol::Tuning;
use ledgerline_protocol::work::{self, Allowance};

use super::{as_of, compact, empty_table, flush, key, text};
use crate::Table;

const BATCHES: u64 = 15;
const BATCH: u64 = 64;

fn scattered(n: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes())
}

/// The time is that of the median batch, which other programs on the machine disturb least.
fn report(what: &str, size: u64, mut step: impl FnMut(u64)) {
    let before = work::spent();
    let batch = |batch| {
        let began = Instant::now();
        (batch * BATCH..(batch + 1) * BATCH).for_each(&mut step);
        began.elapsed().as_nanos() as u64 / BATCH
    };
    let mut times: Vec<_> = (0..BATCHES).map(batch).collect();
    times.sort();
    let (took, charged) = (times[times.len() / 2], (work::spent() - before) / (BATCHES * BATCH));
    println!("{what:<44} {size:>9} {took:>9} ns {charged:>9} charged");
}

fn push(table: &mut Table, key: &[u8], n: u64) {
    table.push(key, |row| row.extend([n, scattered(n), 0].map(u64::to_be_bytes).as_flattened()));
}

/// Of a leader, which is read often.
fn table_of(size: u64, key: impl Fn(u64) -> Vec<u8>) -> Table {
    let mut table = empty_table(&Tuning::default());
    table.prepare_for_lookups(Allowance::of(u64::MAX));
    (0..size).for_each(|n| push(&mut table, &key(n), n));
    table.lookups.set(size as usize);
    table
}

#[test]
#[ignore = "a benchmark"]
fn steps_as_their_data_grows_a_thousandfold() {
    for size in [1_000, 1_000_000] {
        let any = |n: u64| scattered(!n) % size;
        let get = |table: &Table, key: &[u8], snapshot| _ = black_box(as_of(table, key, snapshot));
        for (shape, key) in [
            ("one family", (|n| key(1, scattered(n))) as fn(u64) -> Vec<u8>),
            ("many families", |n| key(scattered(n), 1)),
        ] {
            let mut table = table_of(size, key);
            report(&format!("{shape}: push"), size, |n| push(&mut table, &key(size + n), n));
            report(&format!("{shape}: get from memory"), size, |n| get(&table, &key(any(n)), !0));
            flush(&mut table);
            (0..size / 10).for_each(|n| get(&table, &key(n), !0));
            report(&format!("{shape}: get from a run"), size, |n| get(&table, &key(any(n)), !0));
            report(&format!("{shape}: get a missing key"), size, |n| get(&table, &key(!n), !0));
        }
        let (mut table, hot) = (table_of(size, |_| key(1, 1)), key(1, 1));
        for place in ["memory", "a run"] {
            report(&format!("one key: newest value in {place}"), size, |_| get(&table, &hot, !0));
            report(&format!("one key: any value in {place}"), size, |n| get(&table, &hot, any(n)));
            flush(&mut table);
        }
    }
}

#[test]
#[ignore = "a benchmark"]
fn flushes_and_merges_by_the_size_of_a_value() {
    const LAYERS: usize = 8;
    const LAYER_BYTES: usize = 8 << 20;
    for value_bytes in [64, 512, 2 << 10, 8 << 10, 64 << 10] {
        let mut table = empty_table(&Tuning::default());
        let (mut numbers, mut flushing) = (0.., std::time::Duration::ZERO);
        for _ in 0..LAYERS {
            for n in numbers.by_ref().take(LAYER_BYTES / value_bytes) {
                table.push(&key(scattered(n), n), |row| row.extend(text(n, value_bytes)));
            }
            let began = Instant::now();
            flush(&mut table);
            flushing += began.elapsed();
        }
        let began = Instant::now();
        compact(&mut table);
        let [flush, merge] = [flushing, began.elapsed()]
            .map(|it| it.as_nanos() as f64 / (LAYERS * LAYER_BYTES) as f64);
        println!(
            "values of {value_bytes:>5} bytes: {flush:.2} ns a byte to flush, {merge:.2} to merge"
        );
    }
}
