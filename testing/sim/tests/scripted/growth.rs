//! Nothing grows without bound: a long run needs no more memory or disk than a short one.

use std::{cell::Cell, rc::Rc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, ReadRequest, kv};
use ledgerline_protocol::{Response, Tuning, codec};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Dice, Setup, Shape, ms};
use ledgerline_storage::Lane;

use crate::conflicts::scan;
use crate::room::{put, with_small_files};
use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

/// A gateway, both kinds of leader, and a follower.
const WATCHED: [NodeId; 4] = [C0, C2, SEATS[0], SEATS[1]];

/// Each watched node's bytes on disk at their peak, and in memory at the end.
fn footprints(duration: Duration) -> [[i64; 2]; 4] {
    let setup = forgetful(1);
    let tuning = Tuning {
        segment_bytes: 64 << 10,
        checkpoint_log_bytes: 256 << 10,
        catch_up_bytes: 16 << 10,
        merge_runs: 2,
        ..setup.tuning
    };
    let (mut script, mut dice) = (Script::with(Setup { tuning, ..setup }), Dice::new(0));
    script.cluster.crash(C1);
    script.cluster.crash(SEATS[2]);
    let mut disks = [0; 4];
    let mut step = |script: &mut Script| {
        let key = dice.u32(..20).to_string();
        let ask = match dice.u32(..8) {
            0 => Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", &key)] }),
            1 | 2 => script.transaction(vec![ops::take("block", &key, "taken")]),
            3 => script.transaction(vec![ops::kv("block", &key, kv::Change::Delete, None)]),
            _ => script.transaction(vec![ops::add("stock", &key, 1, None, None)]),
        };
        script.send(C0, ask, ms(1_000));
        script.run_for(ms(1));
        for (node, peak) in WATCHED.into_iter().zip(&mut disks) {
            let drive = script.cluster.host(node).drive.state();
            *peak = drive.directories.values().map(|it| it.bytes()).sum::<usize>().max(*peak);
        }
    };
    while script.now() < duration {
        step(&mut script);
    }
    // A shard's memory rises tenfold from one checkpoint to the next, so it is measured at the same
    // point of that cycle in every run: just after one, when a leak has the least to hide behind.
    let mut await_checkpoint = |script: &mut Script, node| {
        let (seats, by) = (script.group_of(node), script.now() + ms(10_000));
        let taken = |it: &mut Script| Some(it.cluster.replica(node, seats)?.storage.checkpoints);
        let before = taken(script);
        while taken(script) == before {
            assert!(script.now() < by, "{node} takes no checkpoints");
            step(script);
        }
        // Its record is synced, and what it replaces is freed.
        (0..100).for_each(|_| step(script));
    };
    // What a node held is what its death frees.
    let held_by = |script: &mut Script, node| {
        -allocation_counter::measure(|| script.cluster.crash(node)).bytes_current
    };
    await_checkpoint(&mut script, SEATS[1]);
    let follower = held_by(&mut script, SEATS[1]);
    script.cluster.start(SEATS[1]);
    await_checkpoint(&mut script, SEATS[0]);
    let [gateway, decider, leader] = [C0, C2, SEATS[0]].map(|node| held_by(&mut script, node));
    let memories = [gateway, decider, leader, follower];
    std::array::from_fn(|at| [disks[at] as i64, memories[at]])
}

#[test]
fn nothing_grows_under_steady_load_with_a_replica_away() -> Result<()> {
    let (short, long) = (footprints(ms(18_000)), footprints(ms(152_000)));
    for (short, long) in short.as_flattened().iter().zip(long.as_flattened()) {
        ensure!(*long <= short * 2, "from {short} bytes to {long} in a run eight times as long");
    }
    Ok(())
}

#[test]
fn a_leader_keeps_little_log_for_a_follower_that_is_away() -> Result<()> {
    let mut script = with_small_files();
    script.cluster.crash(SEATS[2]);
    (0..1_000).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    let logged = script.storage(SEATS[0])?.log_disk_bytes;
    ensure!(logged < 3 << 20, "its log has {logged} bytes, after 8 MB were written");
    let held = -allocation_counter::measure(|| script.cluster.crash(SEATS[0])).bytes_current;
    ensure!(held < 3 << 20, "it held {held} bytes, after 8 MB were written");
    Ok(())
}

/// A server drops a message that is too large for a frame, and would then wait for it for ever.
#[test]
fn no_entry_or_checkpoint_outgrows_the_feeds_and_one_shard_cannot_fill_them() -> Result<()> {
    const FEED_BYTES: usize = 128 << 10;
    let mut setup = forgetful(60);
    setup.tuning.feed_bytes = FEED_BYTES;
    let mut script = Script::with(setup);
    let largest = Rc::new(Cell::new(0));
    let seen = largest.clone();
    script.cluster.hold = Some(Box::new(move |_, message| {
        seen.set(seen.get().max(codec::encoded_len(message)));
        false
    }));
    script.cluster.crash(C1);
    // They all commit at once, and then the shard is gone before it has logged any.
    let mut dice = Dice::new(0);
    for key in 0..100 {
        let incompressible = String::from_iter((0..8 << 10).map(|_| dice.alphanumeric()));
        let ask = script.transaction(vec![ops::put("block", &key.to_string(), &incompressible)]);
        script.send(C0, ask, ms(1_000));
    }
    script.run_for(ms(40));
    SEATS.iter().for_each(|&node| script.cluster.crash(node));
    ensure!(script.kept() > Some(5), "{LOST_TRACK}");
    script
        .commit_unlogged(C0, vec![ops::open("ann", false), ops::open(&"b".repeat(500), false)])?;
    script.run_for(ms(300));
    script.cluster.start(C1);
    script.run_for(ms(1_000));
    let decision = script.setup.topology.decision_groups()[0].id;
    let copies = script.cluster.replica(C1, decision).map(|it| it.storage.snapshots_installed);
    ensure!(copies > Some(0), "{LOST_TRACK}");
    ensure!(largest.get() <= FEED_BYTES, "a message of {} bytes", largest.get());
    script.cluster.hold = None;
    script.finish()
}

#[test]
fn what_waits_for_a_takeover_is_bounded() -> Result<()> {
    const BACKLOG_BYTES: usize = 64 << 10;
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.backlog_bytes = BACKLOG_BYTES;
    let mut script = Script::with(setup);
    script.hold(|_, message| message.is_fence());
    script.cluster.crash(SEATS[0]);
    for _ in 0..200 {
        script.begin(C0, vec![ops::put("block", "1", &" ".repeat(8 << 10))]);
    }
    let is_waiting =
        |&node: &NodeId| script.shard_stats(node).is_some_and(|it| !it.awaited.is_empty());
    let heir = SEATS.into_iter().find(is_waiting).context(LOST_TRACK)?;
    let freed = -allocation_counter::measure(|| script.cluster.crash(heir)).bytes_current;
    ensure!(freed < 3 * BACKLOG_BYTES as i64, "it held {freed} bytes");
    script.lose_held();
    script.finish()
}

/// Its merges have stalled, so it has as many layers as a follower that has just become leader.
#[test]
fn no_turn_is_long_however_many_layers_a_read_goes_through() -> Result<()> {
    let mut setup = forgetful(60);
    (setup.tuning.turn_work, setup.tuning.slice_work) = (40_000, 5_000);
    let mut script = Script::with(setup);
    script.cluster.stall(SEATS[0], &[Lane::Merge]);
    let read = |snapshot, read| Ask::Read(ReadRequest { snapshot, reads: vec![read] });
    let first = script.call(C0, read(None, ops::get("block", "0")), ms(1_000));
    let Some(Response::Read(first)) = first else { bail!("{LOST_TRACK}: {first:?}") };
    while script.storage(SEATS[0])?.table_layers < 200 {
        let puts = (0..4).map(|key| ops::put("block", &key.to_string(), &" ".repeat(1_000)));
        script.commit(C0, puts.collect())?;
    }
    script.cluster.checks_turns = true;
    for snapshot in [None, Some(first.snapshot)] {
        let response = script.call(C0, read(snapshot, scan(10)), ms(1_000));
        ensure!(matches!(response, Some(Response::Read(_))), "a scan was told {response:?}");
    }
    script.cluster.checks_turns = false;
    script.finish()
}
