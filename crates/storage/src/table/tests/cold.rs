//! How often a lookup waits for a disk whose files are not in the page cache.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use ledgerline_protocol::Tuning;

use super::{empty_table, flush, key};
use crate::table::{Pins, Retention, Table};
use crate::{Access, Disk, Fault, File, Miss, Space};

/// Only what has been read is cached, and not even that if it has no cache.
struct ColdFile {
    file: Arc<dyn File>,
    cached: Option<Mutex<BTreeSet<u64>>>,
}

impl File for ColdFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if let Some(cached) = &self.cached {
            cached.lock().unwrap().insert(offset);
        }
        self.file.read_at(offset, buffer)
    }

    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.file.read_at(offset, buffer)?;
        Ok(self.cached.as_ref().is_some_and(|it| it.lock().unwrap().contains(&offset)))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// With whether its files have a cache.
struct ColdDisk(Arc<dyn Disk>, bool);

impl Disk for ColdDisk {
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ColdFile {
            file: self.0.open(name, access)?,
            cached: self.1.then(Mutex::default),
        }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.0.create(name, access)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }

    fn witness(&self) -> io::Result<Option<Vec<u8>>> {
        self.0.witness()
    }

    fn set_witness(&self, witness: Option<&[u8]>) -> io::Result<()> {
        self.0.set_witness(witness)
    }
}

const ROWS: u64 = 2_000;

/// One family of `ROWS` keys, merged into one layer of short runs, none of which is cached.
fn cold_table(has_cache: bool) -> Table {
    let tuning = Tuning { block_bytes: 256, run_bytes: 256, ..Tuning::default() };
    let mut table = empty_table(&tuning);
    for half in 0..2 {
        for n in (half..ROWS).step_by(2) {
            table.push(&key(1, n), |row| row.extend(n.to_be_bytes()));
        }
        flush(&mut table);
    }
    assert!(table.begin_compaction(u64::MAX));
    while let Some(job) = table.merge(&Retention::everything(), u64::MAX) {
        assert!(table.adopt(job.run().unwrap()));
    }
    reopen_cold(&table, &tuning, has_cache)
}

fn reopen_cold(table: &Table, tuning: &Tuning, has_cache: bool) -> Table {
    let runs: Vec<_> = table.runs().map(|run| run.info).collect();
    let layers: Vec<_> = table.layers().collect();
    Table::open(Arc::new(ColdDisk(table.disk.clone(), has_cache)), &runs, &layers, tuning).unwrap()
}

/// Reads the rows from `next` on, and counts them off.
fn scan(table: &Table, next: &mut u64) -> Result<(), Fault> {
    let mut cursor = table.seek(&key(1, *next))?;
    while let Some((found, _)) = cursor.row() {
        assert_eq!(found, key(1, *next));
        *next += 1;
        cursor.skip(&key(1, *next - 1))?;
    }
    Ok(())
}

#[test]
fn a_scan_through_short_runs_waits_less_than_once_for_each() {
    let (table, mut next, mut waits) = (cold_table(true), 0, 0);
    while let Err(fault) = scan(&table, &mut next) {
        let Fault::Miss(miss) = fault else { panic!("{fault}") };
        miss.fetch(|| ()).run().unwrap();
        waits += 1;
    }
    assert_eq!(next, ROWS);
    let runs = table.runs().count();
    assert!(waits < runs, "{waits} waits for {runs} runs");
}

/// Looks up every row as a branch would, with no page cache. Returns how often it has waited, and the
/// most that it has had pinned, or `None` if it does not end.
fn look_up_all_at_once(most_bytes: usize) -> Option<(usize, usize)> {
    let (table, mut pins, mut peak) = (cold_table(false), Pins::default(), 0);
    for waits in 0..20 {
        let mut miss = Miss::default();
        pins.lend(|| {
            for n in 0..ROWS {
                let found = table.values(&key(1, n), |it| ControlFlow::Break(it.to_vec()));
                let found = miss.absorb(found).unwrap();
                assert!(found.is_none_or(|it| it.unwrap() == n.to_be_bytes()));
            }
        });
        if miss.is_empty() {
            return Some((waits, peak));
        }
        pins.add(&mut miss, most_bytes - pins.bytes());
        peak = peak.max(pins.bytes());
        assert!(peak <= most_bytes);
        miss.fetch(|| ()).run().unwrap();
    }
    None
}

#[test]
fn lookups_that_start_again_miss_each_piece_once_and_keep_within_their_room() {
    let (waits, bytes) = look_up_all_at_once(usize::MAX).expect("it has room");
    assert_eq!(waits, 3, "for the filters, the indexes and the blocks");
    assert_eq!(look_up_all_at_once(0), None);
    assert!(look_up_all_at_once(bytes - 1).is_some(), "pages that the table has make room");
}

/// As a busy account is, on a replica that has been a follower and has merged little.
#[test]
fn a_key_that_is_in_every_layer_is_fetched_from_the_newest_alone() {
    const LAYERS: usize = 40;
    let tuning = Tuning::default();
    let mut table = empty_table(&tuning);
    for layer in 0..LAYERS as u8 {
        table.push(&key(1, 7), |row| row.push(layer));
        flush(&mut table);
    }
    let (table, mut pieces) = (reopen_cold(&table, &tuning, true), Vec::new());
    let newest = loop {
        match table.values(&key(1, 7), |row| ControlFlow::Break(row[0])) {
            Err(Fault::Miss(miss)) => {
                pieces.push(miss.pieces());
                miss.fetch(|| ()).run().unwrap();
            }
            found => break found.unwrap(),
        }
    };
    // All the filters at once, which are then kept, and one page of an index, and one block.
    assert_eq!((newest, pieces), (Some(LAYERS as u8 - 1), vec![LAYERS, 1, 1]));
}
