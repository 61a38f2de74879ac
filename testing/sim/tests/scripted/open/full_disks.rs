//! Full disks that only an operator can relieve.

use ledgerline_model::{Outcome, Reason, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};
use ledgerline_storage::Lane;

use crate::room::{DISK_BYTES, with_small_disks};
use crate::{C0, LOST_TRACK, SEATS};

#[test]
fn a_shard_that_live_rows_have_filled_takes_a_delete() {
    let mut script = with_small_disks(1);
    let (mut key, mut refusals) = (script.fill(SEATS[0], 85, 0).unwrap(), 0);
    // Until it stays full, whatever its merges free.
    while refusals < 3 {
        key += 1;
        match script.try_put(key) {
            Some(Response::Decided(Outcome::Committed(_))) => refusals = 0,
            Some(Response::Decided(Outcome::Aborted { reason: Reason::DiskFull, .. })) => {
                refusals += 1
            }
            other => panic!("{LOST_TRACK}: {other:?}"),
        }
        script.run_for(ms(30 + 1_000 * refusals));
    }
    let delete = script.transaction(vec![ops::kv("block-0", "1", kv::Change::Delete, None)]);
    let answer = script.call(C0, delete, ms(5_000));
    let is_deleted = matches!(answer, Some(Response::Decided(Outcome::Committed(_))));
    assert!(is_deleted, "a delete is told {answer:?}");
}

#[test]
fn deletes_alone_make_a_full_shard_take_writes_again() {
    let mut script = with_small_disks(1);
    let commits = |it| matches!(it, Some(Response::Decided(Outcome::Committed(_))));
    let (mut keys, mut refusals) = (script.fill(SEATS[0], 85, 0).unwrap(), 0);
    while refusals < 3 {
        keys += 1;
        refusals = if commits(script.try_put(keys)) { 0 } else { refusals + 1 };
        script.run_for(ms(30 + 1_000 * refusals));
    }
    for key in 0..keys / 2 {
        let delete = ops::kv(&format!("block-{key}"), "1", kv::Change::Delete, None);
        let ask = script.transaction(vec![delete]);
        script.call(C0, ask, ms(5_000));
    }
    assert!(script.comes_true_within(ms(60_000), |it| it.percent_full(SEATS[0]) < 90));
    assert!(script.comes_true_within(ms(10_000), |it| commits(it.try_put(0))));
}

#[test]
fn a_shard_that_fills_a_second_time_takes_deletes_again() {
    let mut script = with_small_disks(60);
    let commits = |it| matches!(it, Some(Response::Decided(Outcome::Committed(_))));
    let mut keys = script.fill(SEATS[0], 85, 0).unwrap();
    for disk_bytes in [DISK_BYTES, DISK_BYTES + DISK_BYTES / 16] {
        script.limit_disks(&SEATS, disk_bytes);
        let mut refusals = 0;
        while refusals < 3 {
            keys += 1;
            refusals = if commits(script.try_put(keys)) { 0 } else { refusals + 1 };
            script.run_for(ms(30 + 1_000 * refusals));
        }
        let taken = (0..100).take_while(|_| {
            let delete = |key| ops::kv("block", &format!("{key:0100}"), kv::Change::Delete, None);
            let ask = script.transaction((0..50).map(delete).collect());
            commits(script.call(C0, ask, ms(5_000)))
        });
        let taken = taken.count();
        assert!((2..100).contains(&taken), "{taken} were taken on disks of {disk_bytes} bytes");
    }
}

/// Writes that were taken before the disks were read as short can end there.
#[test]
fn a_shard_that_is_over_a_quarter_into_its_reserve_takes_a_delete() {
    takes_a_delete_with_eighths_of_its_reserve(6);
}

// Known issue: deep-reserve-refuses-deletes
#[test]
#[should_panic(expected = "reason: DiskFull")]
fn a_shard_that_is_over_half_into_its_reserve_takes_a_delete() {
    takes_a_delete_with_eighths_of_its_reserve(3);
}

fn takes_a_delete_with_eighths_of_its_reserve(eighths: u64) {
    let mut script = with_small_disks(60);
    script.fill(SEATS[0], 50, 0).unwrap();
    script.run_for(ms(1_000));
    for node in SEATS {
        script.cluster.stall(node, &[Lane::Merge, Lane::Cleanup]);
        let space = script.cluster.host(node).drive.state().space();
        script.leave_free(node, (space.total_bytes - space.free_bytes) / 20 * eighths / 8);
    }
    script.run_for(ms(1_000));
    for node in SEATS {
        let storage = script.storage(node).unwrap();
        assert!(storage.disk_free_bytes < storage.disk_bytes / 20 * eighths / 8, "{LOST_TRACK}");
    }
    let delete = script.transaction(vec![ops::kv("block-0", "1", kv::Change::Delete, None)]);
    let answer = script.call(C0, delete, ms(5_000));
    let is_deleted = matches!(answer, Some(Response::Decided(Outcome::Committed(_))));
    assert!(is_deleted, "a delete is told {answer:?}");
}

/// Half of its disk holds the damaged files, which it could remove once it had rejoined.
// Known issue: full-disk-remainders
#[test]
#[should_panic(expected = "it cannot start, and so frees nothing")]
fn a_damaged_replica_starts_though_another_program_takes_the_room_of_its_ballast() {
    let (mut script, node) = (with_small_disks(60), SEATS[1]);
    script.fill(node, 50, 0).unwrap();
    script.run_for(ms(1_000));
    script.condemn(node);
    let space = script.cluster.host(node).drive.state().space();
    script.limit_disks(&[node], space.total_bytes - space.free_bytes);
    script.cluster.host(node).drive.state().has_greedy_neighbour = true;
    script.cluster.start(node);
    let has_started = script.comes_true_within(ms(5_000), |it| it.standing(node).is_some());
    assert!(has_started, "it cannot start, and so frees nothing");
}
