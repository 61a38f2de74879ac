//! A table and a log that share files.

use std::{ops::ControlFlow, sync::Arc, time::Instant};

use bytes::Bytes;
use ledgerline_protocol::{Tuning, work};

use super::{compact, key, number, text};
use crate::memory_disk::MemoryDisk;
use crate::table::{Retention, Run, Table, Verdict, Written, push_row};
use crate::{Access, Disk, Fault, Job, Log, Packing, SegmentSpec, ValueLogSpec};

/// What a replica does with its log.
pub struct Logger {
    log: Log,
    entries: u64,
}

impl Logger {
    pub fn open(disk: Arc<dyn Disk>, least_percent: u64) -> Self {
        let spec = SegmentSpec { bytes: 8 << 10, is_filled: false };
        let mut log = Log::open(disk, 7, 1, spec).unwrap().0;
        log.set_value_log_spec(Some(ValueLogSpec { least_percent, most_bytes: 32 << 20 }));
        let mut logger = Self { entries: log.open_frame() << 20, log };
        (0..2).for_each(|_| logger.write());
        logger
    }

    /// Logs the rows as a leader would arrange them. Returns the entry.
    pub fn log(&mut self, table: &Table, rows: &[u8]) -> Vec<u8> {
        let arranged = table.arrange_large_values(rows);
        let (rows, packing) = arranged.unwrap_or_else(|| (rows.into(), Packing::Quick));
        self.entries += 1;
        let (entry, mut packed) = ([&self.entries.to_le_bytes(), &rows[..], b"!"].concat(), vec![]);
        packing.pack(&entry, &mut packed);
        self.log.append(&"an earlier record");
        self.log.append_large(Bytes::from(packed.clone()));
        self.log.note_packed(&packed);
        self.log.append(&"a later one");
        self.write();
        entry
    }

    pub fn apply(&mut self, table: &mut Table, rows: &[u8]) {
        let entry = self.log(table, rows);
        table.apply_entry(&entry, &entry[8..entry.len() - 1]);
    }

    /// As for a table that is seldom read.
    pub fn flush(&mut self, table: &mut Table, kept: &Retention) -> Job<Result<Written, Fault>> {
        table.lookups.take();
        let job = table.flush_onto(self.log.close_value_log(), kept);
        while !self.log.has_left_value_log() {
            self.write();
        }
        job
    }

    /// Reuses or removes every file that it may.
    pub fn release(&mut self) {
        self.log.release_before(self.log.open_frame());
        self.log.retire_segments(u64::MAX);
        (0..2).for_each(|_| self.write());
        self.log.remove_retired().into_iter().for_each(|job| job.run().unwrap());
    }

    fn write(&mut self) {
        self.log.write(false).1.run().unwrap();
        self.log.handle_synced();
        if let Some(job) = self.log.prepare_segment() {
            self.log.handle_segment(job.run().unwrap());
        }
    }
}

struct Shard {
    disk: Arc<MemoryDisk>,
    table: Table,
    logger: Logger,
    orders: u64,
    families: u64,
}

const ENTRY_ROWS: u64 = 300;

fn order(serial: u64) -> Vec<u8> {
    serial.to_be_bytes().into_iter().chain(text(serial, 300 + serial as usize % 600)).collect()
}

impl Shard {
    fn new(families: u64) -> Self {
        let disk = Arc::<MemoryDisk>::default();
        let table = Table::open(disk.clone(), &[], &[], &Tuning::default()).unwrap();
        Self { logger: Logger::open(disk.clone(), 66), disk, table, orders: 0, families }
    }

    fn key(&self, serial: u64) -> Vec<u8> {
        let hash = serial.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        key((hash >> 20) % self.families, hash)
    }

    fn next_rows(&mut self) -> Vec<u8> {
        let mut rows = Vec::new();
        for serial in self.orders..self.orders + ENTRY_ROWS {
            push_row(&mut rows, &self.key(serial), |row| row.extend(order(serial)));
        }
        self.orders += ENTRY_ROWS;
        rows
    }

    fn sell(&mut self, entries: usize) {
        for _ in 0..entries {
            let rows = self.next_rows();
            self.logger.apply(&mut self.table, &rows);
        }
    }

    fn flush(&mut self) -> Arc<Run> {
        let job = self.logger.flush(&mut self.table, &Retention::everything());
        assert!(self.table.adopt(job.run().unwrap()));
        self.table.runs().next_back().unwrap().clone()
    }

    /// With so many layers of so many entries.
    fn fill(mut self, layers: usize, entries: usize) -> Self {
        for _ in 0..layers {
            self.sell(entries);
            self.flush();
            self.logger.release();
        }
        self
    }

    fn get(&self, serial: u64) -> Result<Option<Vec<u8>>, Fault> {
        self.table.values(&self.key(serial), |value| ControlFlow::Break(value.to_vec()))
    }

    /// Up to a hundred rows of that order's family.
    fn scan(&self, serial: u64) {
        let from = self.key(serial);
        let mut cursor = self.table.seek(&from).unwrap();
        for _ in 1..100 {
            if cursor.row().is_some_and(|(key, _)| key[..8] == from[..8]) {
                cursor.advance().unwrap();
            }
        }
    }

    fn check(&self) {
        assert!((0..self.orders).all(|serial| self.get(serial).unwrap() == Some(order(serial))));
        self.table.runs().for_each(|run| run.verify().unwrap());
    }

    fn files(&self, prefix: &str) -> Vec<(String, Vec<u8>)> {
        self.disk.contents().into_iter().filter(|it| it.0.starts_with(prefix)).collect()
    }

    fn largest_segment(&self) -> (String, Vec<u8>) {
        self.files("log-").into_iter().max_by_key(|it| it.1.len()).unwrap()
    }
}

#[test]
fn a_flush_writes_under_a_tenth_of_what_the_log_has() {
    let mut shard = Shard::new(u64::MAX);
    shard.sell(10);
    let logged = shard.largest_segment().1;
    let run = shard.flush();
    let file = &shard.disk.contents()[&Run::file_name(run.info.name)];
    assert!(file.starts_with(&logged) && file.len() < logged.len() / 10 * 11);
    assert_eq!(file.len() as u64, run.info.end());
    shard.check();
}

#[test]
fn the_log_lets_go_of_a_shared_file_and_never_writes_to_it_even_after_a_restart() {
    for restarts in [false, true] {
        let mut shard = Shard::new(u64::MAX);
        shard.sell(3);
        shard.flush();
        if restarts {
            shard.logger = Logger::open(shard.disk.clone(), 66);
        }
        let shard = shard.fill(4, 2);
        shard.check();
        assert!(shard.largest_segment().1.len() <= 32 << 10);
    }
}

/// The checkpoint was in the later files, so the run is set aside, and may be the last copy of its rows.
#[test]
fn a_log_that_has_lost_its_later_files_does_not_go_on_in_a_shared_one() {
    let mut shard = Shard::new(u64::MAX);
    shard.sell(3);
    shard.flush();
    let shared = shard.largest_segment().0;
    let others = shard.files("log-").into_iter().filter(|it| it.0 != shared);
    others.for_each(|(name, _)| shard.disk.remove(&name).unwrap());
    shard.logger = Logger::open(shard.disk.clone(), 66);
    shard.check();
}

#[test]
fn values_are_left_only_in_the_entry_that_brought_them() {
    let mut shard = Shard::new(u64::MAX);
    shard.sell(8);
    // Another leader's entry was logged with the same keys, and the real one came from a peer.
    let rows = shard.next_rows();
    let other = Vec::from_iter(crate::table::rows_in(&rows).flat_map(|(key, value)| {
        let mut row = Vec::new();
        push_row(&mut row, key, |it| it.extend(value.iter().rev()));
        row
    }));
    let logged = shard.logger.log(&shard.table, &other);
    let rows = shard.table.arrange_large_values(&rows).unwrap().0;
    let entry = [&logged[..8], &rows, b"!"].concat();
    shard.table.apply_entry(&entry, &entry[8..entry.len() - 1]);
    assert!(shard.flush().has_value_log());
    shard.check();
}

#[test]
fn a_flush_does_without_a_log_that_is_damaged_or_gone() {
    type Harm = fn(&MemoryDisk, &str, Vec<u8>);
    let harms: [Harm; 4] = [
        |disk, name, log| {
            let at = log.len() / 2;
            disk.open(name, Access::Bulk).unwrap().write_at(at as u64, &[!log[at]]).unwrap()
        },
        |disk, name, log| disk.put(name, &log[..log.len() / 2]),
        |disk, name, log| disk.put(name, &vec![0; log.len()]),
        |disk, name, _| disk.remove(name).unwrap(),
    ];
    for harm in harms {
        let mut shard = Shard::new(u64::MAX);
        shard.sell(3);
        let (name, log) = shard.largest_segment();
        harm(&shard.disk, &name, log);
        assert!(!shard.flush().has_value_log());
        shard.check();
    }
}

#[test]
fn later_damage_to_a_value_is_never_read_as_one() {
    let shard = Shard::new(u64::MAX).fill(1, 3);
    let (name, run) = shard.files("run-").remove(0);
    let at = run.len() / 2;
    shard.disk.open(&name, Access::Bulk).unwrap().write_at(at as u64, &[!run[at]]).unwrap();
    for serial in 0..shard.orders {
        match shard.get(serial) {
            Ok(found) => assert!(found == Some(order(serial))),
            Err(fault) => assert!(matches!(fault, Fault::Damaged(_))),
        }
    }
    assert!(shard.table.is_damaged());
}

#[test]
fn a_merge_unpacks_each_chunk_about_once() {
    let mut shard = Shard::new(u64::MAX).fill(4, 20);
    let (bytes, before) = (shard.table.disk_bytes(), work::spent());
    compact(&mut shard.table);
    assert!(work::spent() - before < 8 * bytes, "{} for {bytes}", work::spent() - before);
    assert!(shard.table.runs().all(|run| !run.has_value_log()));
    shard.check();
}

#[test]
fn a_run_that_is_scanned_often_is_rewritten_and_one_that_is_looked_up_in_is_not() {
    let mut shard = Shard::new(1).fill(1, 10);
    (0..3).for_each(|_| shard.check());
    assert!(shard.table.merge(&Retention::everything(), u64::MAX).is_none());
    (0..500).for_each(|serial| shard.scan(serial));
    let step = shard.table.merge(&Retention::everything(), u64::MAX).unwrap();
    assert!(shard.table.adopt(step.run().unwrap()));
    assert!(shard.table.runs().all(|run| !run.has_value_log()));
    shard.check();
}

#[test]
fn a_run_that_has_one_is_never_trimmed() {
    let shard = Shard::new(u64::MAX).fill(1, 10);
    let layer = shard.table.layers.iter().next().unwrap().uncached();
    assert!(layer.has_value_log() && layer.trimmed_below(&key(1 << 43, 0)).unwrap().is_none());
}

/// The disk fills while a wide merge is under way, and leaves as much as the table has asked to have in ballast.
#[test]
fn a_full_disk_gets_back_the_room_of_deleted_values() {
    let mut shard = Shard::new(u64::MAX).fill(8, 4);
    let runs = Vec::from_iter(shard.table.runs().map(|run| run.info));
    let tuning = Tuning { run_bytes: 128 << 10, ..Tuning::default() };
    let layers = Vec::from_iter(shard.table.layers());
    shard.table = Table::open(shard.disk.clone(), &runs, &layers, &tuning).unwrap();
    assert!(shard.table.begin_compaction(u64::MAX));
    let step = shard.table.merge(&Retention::everything(), u64::MAX).unwrap();
    assert!(shard.table.adopt(step.run().unwrap()));

    let (table, kept) = (&mut shard.table, shard.orders / 8);
    let (before, room) = (table.disk_bytes(), 2 * table.room_for_whole_runs().unwrap());
    let verdict = move |value: &[u8]| match number(value) % 8 {
        0..7 => Verdict::Keep,
        _ => Verdict::Tombstone,
    };
    let retention = Retention { sieve: Arc::new(move |_, it| verdict(it)), lowest_family: 0 };
    let mut is_whole = false;
    while !is_whole || table.has_unfinished_merge() {
        let room = (before + room).saturating_sub(table.disk_bytes()) / 2;
        is_whole = is_whole || table.begin_compaction(room);
        let was_merging = table.has_unfinished_merge();
        match table.merge(&retention, room) {
            Some(step) => assert!(table.adopt(step.run().unwrap())),
            None => assert!(was_merging && !table.has_unfinished_merge(), "it is stuck"),
        }
    }
    assert!(shard.table.disk_bytes() < before / 8 * 7);
    let found = (0..shard.orders).filter(|&it| shard.get(it).unwrap().is_some());
    assert_eq!(found.count() as u64, shard.orders - kept);
}

/// `cargo test --release -p ledgerline-storage time_value_logs -- --ignored --nocapture`
#[test]
#[ignore = "it only prints times"]
fn time_value_logs() {
    for (layers, families) in [(4, 1), (48, 1), (48, 10_000), (48, u64::MAX)] {
        for least_percent in [101, 66] {
            let mut shard = Shard::new(families);
            shard.logger = Logger::open(shard.disk.clone(), least_percent);
            let mut flushing = 0.0;
            for _ in 0..layers {
                shard.sell(80);
                flushing += time(1, |_| drop(shard.flush())) / (layers * 80 * ENTRY_ROWS) as f64;
                shard.logger.release();
            }
            let (rows, spread) = (shard.orders, |it: u64| it * 7_919 % shard.orders);
            let get = time(20_000, |it| assert!(shard.get(spread(it)).unwrap().is_some()));
            let scan = time(1_000, |it| shard.scan(spread(it)));
            let walk = time(1, |_| drop(shard.table.digest(|_, _| None).run())) / rows as f64;
            let bytes = shard.table.disk_bytes() / rows;
            let merge = time(1, |_| compact(&mut shard.table)) / rows as f64;
            println!(
                "{layers} layers, {families} families, {least_percent}%: {bytes} bytes, flush {flushing:.2}, \
                 get {get:.1}, scan {scan:.0}, walk {walk:.2}, merge {merge:.2} µs"
            );
        }
    }
}

/// In microseconds, for each call.
fn time(count: u64, work: impl FnMut(u64)) -> f64 {
    let start = Instant::now();
    (0..count).for_each(work);
    start.elapsed().as_secs_f64() * 1e6 / count as f64
}
