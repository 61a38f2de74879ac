//! Small logs, tables and disks for the parts' tests.

use std::sync::Arc;

use ledgerline_protocol::Tuning;
use ledgerline_storage::{MemoryDisk, Space, Table, table::Retention};
use raft::eraftpb::Entry;

use crate::basics::Position;
use crate::consensus::entries::Entries;
use crate::durable::manifest::{Checkpoint, Manifest};
use crate::space::disk_space::DiskSpace;

pub fn entry(term: u64, index: u64, data: &[u8]) -> Entry {
    Entry { term, index, data: data.to_vec().into(), ..Entry::default() }
}

/// Entries of term 1 and of 1,000 bytes, from index 1 on. Each is in the frame of its index.
pub fn entries(count: u64) -> Entries {
    let mut entries = Entries::default();
    (1..=count).for_each(|index| entries.put(entry(1, index, &[7; 1_000]), index));
    entries
}

/// A disk of 2,000 MiB, which makes a reserve of 100.
pub fn room(free_mib: u64) -> DiskSpace {
    let mut room = DiskSpace::default();
    room.note_space(Space { total_bytes: 2_000 << 20, free_bytes: free_mib << 20 });
    room
}

pub fn empty_table() -> (Arc<MemoryDisk>, Table) {
    let disk = Arc::new(MemoryDisk::default());
    (disk.clone(), Table::open(disk, &[], &[], &Tuning::default()).unwrap())
}

/// Adds a run to the table, and takes a checkpoint at that index.
pub fn next_checkpoint(table: &mut Table, index: u64) -> Checkpoint {
    table.push(&[index.to_be_bytes(); 2].concat(), |row| row.extend(0..=u8::MAX));
    let written = table.flush(&Retention::everything()).run().unwrap();
    assert!(table.adopt(written));
    let manifest = Manifest {
        position: Position { term: 1, index },
        runs: table.runs().map(|run| run.info).collect(),
        layers: table.layers().collect(),
        state: vec![index as u8; 250].into(),
        ..Manifest::default()
    };
    Checkpoint { manifest, runs: table.runs().cloned().collect() }
}
