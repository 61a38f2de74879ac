//! Bytes that are intact, but are not where they were written.

use std::{ops::ControlFlow, sync::Arc};

use ledgerline_protocol::Tuning;

use super::{flush, key, number};
use crate::memory_disk::MemoryDisk;
use crate::table::Table;
use crate::{Fault, Miss};

/// Two runs of the same size have an older and a newer value of one key. Reads it once they have been changed.
fn read_after(change: fn(&mut Vec<u8>, &mut Vec<u8>)) -> Result<Option<u64>, Fault> {
    let (disk, tuning) = (Arc::<MemoryDisk>::default(), Tuning::default());
    let mut table = Table::open(disk.clone(), &[], &[], &tuning).unwrap();
    for value in [5u64, 6] {
        table.push(&key(1, 1), |row| row.extend(value.to_be_bytes()));
        flush(&mut table);
    }
    let [mut older, mut newer] = ["run-0", "run-1"].map(|name| disk.contents()[name].clone());
    assert_eq!(older.len(), newer.len());
    change(&mut older, &mut newer);
    disk.put("run-0", &older);
    disk.put("run-1", &newer);

    let runs = Vec::from_iter(table.runs().map(|run| run.info));
    let table = Table::open(disk, &runs, &Vec::from_iter(table.layers()), &tuning)?;
    Miss::wait_out(|| table.values(&key(1, 1), |value| ControlFlow::Break(number(value))))
}

#[test]
fn two_runs_that_have_changed_places_give_no_old_value() {
    assert_eq!(read_after(|_, _| {}).unwrap(), Some(6));
    let read = read_after(std::mem::swap);
    assert!(matches!(read, Err(Fault::Damaged(_))), "{read:?}");
}

#[test]
fn a_block_that_has_landed_in_another_run_gives_no_old_value() {
    let read = read_after(|older, newer| {
        let half = older.len() / 2;
        newer[..half].copy_from_slice(&older[..half]);
    });
    assert!(matches!(read, Err(Fault::Damaged(_))), "{read:?}");
}
