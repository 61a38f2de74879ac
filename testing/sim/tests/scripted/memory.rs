//! A replica's memory while it catches up, and while it is overloaded.

use anyhow::{Result, ensure};
use ledgerline_sim::clients::ops;
use ledgerline_sim::ms;
use ledgerline_storage::Lane;

use crate::room::{put, with_small_files};
use crate::{C0, LOST_TRACK, SEATS, Script};

/// The rows take hundreds of times more memory than their entries do. They come from the leader's memory or
/// from an archive, depending on how much that memory holds.
fn keeps_its_memtable_small(catch_up_bytes: usize) -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    (setup.tuning.backlog_bytes, setup.tuning.catch_up_bytes) = (32 << 10, catch_up_bytes);
    let most_bytes = setup.tuning.memtable_bytes() as u64 + (32 << 10);
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    (0..20).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(500));
    script.cluster.crash(node);
    for key in 0..200 {
        script.commit(C0, vec![ops::put("block", &key.to_string(), &"a".repeat(16 << 10))])?;
    }
    script.cluster.stall(node, &[Lane::Checkpoint]);
    script.cluster.start(node);
    for _ in 0..2 {
        script.run_for(ms(2_000));
        let bytes = script.storage(node)?.table_memory_bytes;
        ensure!(bytes <= most_bytes, "it holds {bytes} bytes of rows that it cannot write");
        ensure!(bytes > most_bytes / 2, "{LOST_TRACK}");
        // It then replays what it has logged.
        script.cluster.crash(node);
        script.cluster.start(node);
    }
    script.cluster.stall(node, &[]);
    script.finish()
}

#[test]
fn a_follower_that_catches_up_from_its_leader_waits_for_its_checkpoints() -> Result<()> {
    keeps_its_memtable_small(4 << 20)
}

#[test]
fn a_follower_that_catches_up_from_an_archive_waits_for_its_checkpoints() -> Result<()> {
    keeps_its_memtable_small(48 << 10)
}

/// Callers send many times what the disks can write, while the table outgrows the cache of its indexes.
#[test]
fn an_overloaded_shard_keeps_each_part_of_its_memory_within_its_bound() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    let tuning = &mut setup.tuning;
    (tuning.backlog_bytes, tuning.log_bytes, tuning.index_cache_bytes) =
        (32 << 10, 256 << 10, 2 << 10);
    // Each may be passed by the one entry that reaches it.
    let entry = tuning.backlog_bytes + (16 << 10);
    let bounds =
        [tuning.memtable_bytes() + entry, tuning.log_bytes + entry, 2 * tuning.index_cache_bytes];
    let mut script = Script::with(setup);
    for (node, delay_ms) in SEATS.into_iter().zip([10, 20, 150]) {
        script.cluster.host(node).disk_delay = ms(delay_ms);
    }
    for key in 0..3_000 {
        let ask = script.transaction(put(key, 0));
        script.send(C0, ask, ms(2_000));
        script.run_for(ms(2));
        for node in SEATS {
            let it = script.storage(node)?;
            let taken = [it.table_memory_bytes, it.log_memory_bytes, it.index_cache_bytes];
            let is_within = taken.iter().zip(bounds).all(|(&taken, bound)| taken <= bound as u64);
            ensure!(is_within, "node {node} takes {taken:?} of {bounds:?}");
        }
    }
    ensure!(script.storage(SEATS[0])?.table_disk_bytes > 1 << 20, "{LOST_TRACK}");
    script.finish()
}
