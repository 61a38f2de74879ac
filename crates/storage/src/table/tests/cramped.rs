//! Merges on a disk that has no room for a second table.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use ledgerline_protocol::Tuning;
use xxhash_rust::xxh3::xxh3_64;

use super::{as_of, empty_table, flush, key};
use crate::Fault;
use crate::memory_disk::MemoryDisk;
use crate::table::{Retention, Run, Table};

fn tuning() -> Tuning {
    Tuning { run_bytes: 64 << 10, ..Tuning::default() }
}

/// Four layers that span the same keys. Zstandard halves their hexadecimal digits, and LZ4 cannot.
fn table_of_digits(disk: &Arc<MemoryDisk>) -> Table {
    let mut table = Table::open(disk.clone(), &[], &[], &tuning()).unwrap();
    for layer in 0..4 {
        for name in (layer..800).step_by(4) {
            let word = |at: u64| format!("{:016x}", xxh3_64(&key(name, at)));
            table.push(&key(1, name), |row| {
                row.extend((0..64).map(word).collect::<String>().bytes())
            });
        }
        flush(&mut table);
    }
    table
}

fn step(table: &mut Table, room_bytes: u64) -> bool {
    let job = table.merge(&Retention::everything(), room_bytes);
    job.is_some_and(|job| table.adopt(job.run().unwrap()))
}

#[test]
fn a_table_that_is_read_often_does_not_grow_in_a_merge() {
    let mut table = table_of_digits(&Arc::default());
    assert!(table.begin_compaction(u64::MAX));
    while step(&mut table, u64::MAX) {}
    as_of(&table, &key(2, 1), u64::MAX);
    table.push(&key(2, 1), |row| row.extend([0; 8]));
    flush(&mut table);

    let before = table.disk_bytes();
    assert!(table.begin_compaction(before / 2));
    while step(&mut table, before / 2) {}
    assert!(table.disk_bytes() < before * 21 / 20, "from {before} to {}", table.disk_bytes());
}

/// What it has written so far takes the room that it would need in order to begin again.
#[test]
fn a_merge_goes_on_after_a_restart() {
    let disk = Arc::default();
    let mut table = table_of_digits(&disk);
    let capacity = 2 * table.disk_bytes() + (32 << 10);
    let room = |table: &Table| capacity - table.disk_bytes();
    assert!(table.begin_compaction(room(&table)));
    while table.layer_count() > 1 {
        let room = room(&table);
        assert!(step(&mut table, room), "it is stuck with {room} bytes free");
        let runs = Vec::from_iter(table.runs().map(|run| run.info));
        table =
            Table::open(disk.clone(), &runs, &Vec::from_iter(table.layers()), &tuning()).unwrap();
    }
}

#[test]
fn a_merge_writes_nothing_once_its_table_has_been_given_up() {
    let disk = Arc::default();
    let mut table = table_of_digits(&disk);
    assert!(table.begin_compaction(u64::MAX));
    let job = table.merge(&Retention::everything(), u64::MAX).unwrap();
    table.replace(Vec::new(), &[]);
    table.remove_obsolete().run().unwrap();
    assert!(!table.adopt(job.run().unwrap()));
    assert_eq!(disk.contents().len(), 0);
}

#[test]
fn a_copy_does_not_go_on_with_a_merge_that_only_its_source_has_room_for() {
    let mut source = table_of_digits(&Arc::default());
    assert!(source.begin_compaction(u64::MAX) && step(&mut source, u64::MAX));
    let mut copy = empty_table(&tuning());
    copy.replace(source.runs().cloned().collect(), &Vec::from_iter(source.layers()));
    assert!(!step(&mut copy, source.disk_bytes() / 8));
}

#[test]
fn a_merge_needs_less_room_than_any_of_its_runs_has() {
    let disk = Arc::default();
    let mut table = table_of_digits(&disk);
    let essence = |_: &[u8], value: &[u8]| Some(value.to_vec());
    let (digest, early) = (table.digest(essence).run().unwrap(), table.digest(essence));
    let mut early = Some(early);
    let capacity = table.disk_bytes() + (48 << 10);
    assert!(table.runs().all(|run| run.info.bytes > 96 << 10));
    while table.layer_count() > 1 {
        let room = capacity - table.disk_bytes();
        table.begin_compaction(room);
        assert!(step(&mut table, room), "it is stuck with {room} bytes free");
        table.remove_obsolete().run().unwrap();
        table.drop_garbage().into_iter().for_each(|job| job.run());
        if table.runs().any(|run| run.info.start > 40 << 10) {
            // Whoever has held a run since before it was trimmed still reads all of it.
            early.take().into_iter().for_each(|job| assert_eq!(job.run().unwrap(), digest));
        }
        if early.is_some() {
            continue;
        }
        let runs = Vec::from_iter(table.runs().map(|run| run.info));
        for run in &runs {
            let file = &disk.contents()[&Run::file_name(run.name)];
            assert!(file[..run.start as usize].iter().all(|&byte| byte == 0), "it takes room");
        }
        table =
            Table::open(disk.clone(), &runs, &Vec::from_iter(table.layers()), &tuning()).unwrap();
        assert_eq!(table.digest(essence).run().unwrap(), digest);
    }
    assert!(early.is_none(), "nothing was trimmed");
}

/// To give up and try again would be to retry the sync.
#[test]
fn a_sync_of_the_directory_that_finds_no_room_is_a_fault() {
    let disk = Arc::default();
    let mut table = table_of_digits(&disk);
    table.push(&key(2, 1), |row| row.push(0));
    disk.is_directory_full.store(true, Relaxed);
    assert!(matches!(table.flush(&Retention::everything()).run(), Err(Fault::Io(_))));
}

#[test]
fn without_holes_a_merge_that_has_lost_its_room_gives_way_to_narrower_ones() {
    let disk = Arc::<MemoryDisk>::default();
    disk.cannot_punch_holes.store(true, Relaxed);
    let mut table = table_of_digits(&disk);
    let digest = |table: &Table| table.digest(|_, value| Some(value.to_vec())).run().unwrap();
    let expected = digest(&table);
    assert!(table.begin_compaction(u64::MAX) && step(&mut table, u64::MAX));
    let capacity = table.disk_bytes() + table.room_for_whole_runs().unwrap();
    while table.layer_count() > 1 {
        let room = capacity.saturating_sub(table.disk_bytes());
        let has_stepped = step(&mut table, room) || {
            table.begin_compaction(room);
            step(&mut table, room)
        };
        assert!(has_stepped, "it is stuck with {room} bytes free");
        assert!(table.runs().all(|run| run.info.start == 0), "it counts on a hole");
    }
    assert_eq!(digest(&table), expected);
}
