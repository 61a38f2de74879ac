//! Disks that fill, merges that fall behind, and scrubbing that is interrupted.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{Standing, StorageStats};
use ledgerline_model::{NodeId, Op, Outcome, ReadRequest, Reason, Transaction, kv};
use ledgerline_protocol::{Response, Tuning, Unavailable};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Dice, Setup, Shape, ms, probes, us};
use ledgerline_storage::{Lane, PAGE_BYTES};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

pub const DISK_BYTES: u64 = 4 << 20;

/// The limits are about as small beside the disk as the usual ones are beside a disk of 4 GiB.
pub fn with_small_files() -> Script {
    small_files_in(Setup::steady(Shape::default()))
}

pub fn small_files_in(setup: Setup) -> Script {
    let tuning = Tuning {
        segment_bytes: 8 * PAGE_BYTES as u64,
        checkpoint_log_bytes: 32 << 10,
        checkpoint_table_bytes: 16 << 10,
        catch_up_bytes: 64 << 10,
        run_bytes: 32 << 10,
        chunk_bytes: 64 << 10,
        ..setup.tuning
    };
    Script::with(Setup { tuning, ..setup })
}

/// 8 KiB that do not compress.
fn noise(seed: u64) -> String {
    let mut dice = Dice::new(seed);
    (0..8 << 10).map(|_| char::from(dice.u32(32..127) as u8)).collect()
}

pub fn put(key: usize, version: u64) -> Vec<Op> {
    vec![ops::put(&format!("block-{key}"), "1", &noise(key as u64 ^ version << 32))]
}

impl Script {
    pub fn limit_disks(&mut self, nodes: &[NodeId], bytes: u64) {
        for &node in nodes {
            self.cluster.host(node).drive.state().capacity_bytes = Some(bytes);
        }
    }

    pub fn percent_full(&mut self, node: NodeId) -> u64 {
        let space = self.cluster.host(node).drive.state().space();
        100 - space.free_bytes * 100 / space.total_bytes
    }

    pub fn storage(&mut self, node: NodeId) -> Result<StorageStats> {
        let group = self.group_of(node);
        Ok(self.cluster.replica(node, group).context("it is down")?.storage)
    }

    /// Commits new keys until the node's disk is so full. Returns the next key.
    pub fn fill(&mut self, node: NodeId, percent: u64, mut key: usize) -> Result<usize> {
        while self.percent_full(node) < percent {
            self.commit(C0, put(key, 0))?;
            key += 1;
        }
        Ok(key)
    }

    pub fn try_put(&mut self, key: usize) -> Option<Response> {
        let ask = self.transaction(put(key, 0));
        self.call(C0, ask, ms(5_000))
    }

    pub fn reads_first_key(&mut self) -> Result<()> {
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block-0", "1")] };
        let response = self.call(C0, Ask::Read(read), ms(1_000));
        ensure!(matches!(response, Some(Response::Read(_))), "a read was told {response:?}");
        Ok(())
    }

    /// Of a merge, if it has one to take. Its merges then stall.
    fn allow_one_step(&mut self, node: NodeId) {
        let steps = |script: &mut Self| script.storage(node).ok().map(|it| it.merges);
        let (before, end) = (steps(self), self.now() + ms(100));
        self.cluster.stall(node, &[]);
        while steps(self) == before && self.now() < end {
            self.run_for(us(200));
        }
        self.cluster.stall(node, &[Lane::Merge]);
    }

    /// A node that exits and restarts counts from zero again.
    fn checkpoints(&mut self) -> Result<Vec<u64>> {
        SEATS.into_iter().map(|node| Ok(self.storage(node)?.checkpoints)).collect()
    }
}

#[test]
fn a_shard_fills_its_disks_refuses_writes_and_goes_on_when_they_grow() -> Result<()> {
    let mut script = with_small_files();
    script.limit_disks(&SEATS, DISK_BYTES);
    let mut key = script.fill(SEATS[0], 85, 0)?;
    let (checkpoints, layers) = (script.checkpoints()?, script.storage(SEATS[0])?.table_layers);
    ensure!(checkpoints.iter().all(|&count| count > 200), "a node has exited: {checkpoints:?}");
    ensure!(layers < 30, "merges have stopped, with {layers} layers");

    loop {
        key += 1;
        match script.try_put(key) {
            Some(Response::Decided(Outcome::Committed(_))) => script.run_for(ms(30)),
            Some(Response::Decided(Outcome::Aborted { reason: Reason::DiskFull, .. })) => break,
            other => bail!("at {}%, it was told {other:?}", script.percent_full(SEATS[0])),
        }
    }
    script.run_for(ms(10_000));
    script.reads_first_key()?;
    ensure!(script.kept() == Some(0), "the shard has not logged what was committed");
    ensure!(script.checkpoints()?.iter().zip(checkpoints).all(|(now, then)| *now > then));

    script.limit_disks(&SEATS, 2 * DISK_BYTES);
    script.run_for(ms(300));
    script.commit(C0, put(key, 0))?;
    script.finish()
}

#[test]
fn old_versions_do_not_fill_the_disk_of_a_replica_that_nobody_reads() -> Result<()> {
    let retention = ledgerline_model::cluster::Retention { versions_s: 1, ..<_>::default() };
    let tuning = with_small_files().setup.tuning.clone();
    let mut script =
        Script::with(Setup { tuning, ..Setup::steady(Shape { retention, ..<_>::default() }) });
    script.limit_disks(&SEATS, DISK_BYTES);
    // Two fifths of the disk are live, and are written five times.
    (0..5).try_for_each(|version| {
        (0..200).try_for_each(|key| script.commit(C0, put(key, version)))
    })?;
    script.finish()
}

/// Small files and small disks, on which old versions expire after this long.
pub fn with_small_disks(versions_s: u64) -> Script {
    let retention = ledgerline_model::cluster::Retention { versions_s, ..<_>::default() };
    let tuning = with_small_files().setup.tuning.clone();
    let mut script =
        Script::with(Setup { tuning, ..Setup::steady(Shape { retention, ..<_>::default() }) });
    script.limit_disks(&SEATS, DISK_BYTES);
    script
}

#[test]
fn deleted_rows_give_their_room_back() -> Result<()> {
    let mut script = with_small_disks(1);
    let keys = script.fill(SEATS[0], 80, 0)?;
    let delete = |key| ops::kv(&format!("block-{key}"), "1", kv::Change::Delete, None);
    (0..keys).try_for_each(|key| script.commit(C0, vec![delete(key)]))?;
    script.run_for(ms(3_000));
    (keys..keys * 2).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.finish()
}

#[test]
fn a_shard_that_old_versions_have_filled_takes_writes_again_once_they_expire() -> Result<()> {
    let mut script = with_small_disks(30);
    let is_refused = |&version: &u64| {
        let ask = script.transaction(put(version as usize % 100, version));
        let response = script.call(C0, ask, ms(5_000));
        script.run_for(ms(20));
        matches!(
            response,
            Some(Response::Decided(Outcome::Aborted { reason: Reason::DiskFull, .. }))
        )
    };
    (0..1_000).find(is_refused).context(LOST_TRACK)?;
    script.run_for(ms(70_000));
    script.commit(C0, put(0, 0))?;
    script.finish()
}

#[test]
fn merged_runs_are_removed_while_a_checkpoint_is_stuck() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.cluster.stall(node, &[Lane::Merge]);
    (0..150).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    let layers = script.storage(node)?.table_layers;
    script.cluster.stall(node, &[Lane::Checkpoint]);
    let is_merged =
        |script: &mut Script| script.storage(node).is_ok_and(|it| it.table_layers + 40 < layers);
    script.until(script.now() + ms(5_000), "its layers are merged", is_merged)?;
    script.cluster.stall(node, &[]);
    script.finish()
}

#[test]
fn removals_that_have_fallen_behind_catch_up_in_one_go() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.cluster.stall(node, &[Lane::Cleanup]);
    (0..150).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    let merges = script.storage(node)?.merges;
    ensure!(merges == 1, "{LOST_TRACK}: {merges} merges");
    script.cluster.host(node).disk_delay = ms(20);
    script.cluster.stall(node, &[]);
    let goes_on = |script: &mut Script| script.storage(node).is_ok_and(|it| it.merges > 1);
    script.until(script.now() + ms(500), "the merge goes on", goes_on)?;
    script.finish()
}

#[test]
fn a_follower_whose_disk_has_stalled_keeps_little_of_what_it_cannot_write() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    (setup.tuning.backlog_bytes, setup.tuning.catch_up_bytes) = (32 << 10, 4 << 20);
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    script.cluster.stall(node, &[Lane::Log]);
    let before = script.storage(node)?.log_entries;
    (0..100).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    let taken = script.storage(node)?.log_entries - before;
    ensure!(taken < 20, "it holds {taken} entries that it cannot write");
    script.cluster.stall(node, &[]);
    script.finish()
}

#[test]
fn a_follower_whose_checkpoints_have_stalled_keeps_little_in_memory() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    setup.tuning.backlog_bytes = 32 << 10;
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    script.cluster.stall(node, &[Lane::Checkpoint]);
    (0..100).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    let bytes = script.storage(node)?.table_memory_bytes;
    ensure!(bytes < 128 << 10, "it holds {bytes} bytes of rows that it cannot write");
    script.cluster.stall(node, &[]);
    script.finish()
}

#[test]
fn coordinators_that_are_short_of_disk_take_no_commits_but_answer_the_rest() -> Result<()> {
    let mut script = Script::new();
    let sale = script.transaction(put(0, 0));
    script.decide(C0, sale.clone())?;
    for node in [C0, C1, C2] {
        script.limit_disks(&[node], u64::MAX / 200);
        let space = script.cluster.host(node).drive.state().space();
        script.limit_disks(&[node], (space.total_bytes - space.free_bytes) * 103 / 100);
    }
    script.run_for(ms(300));
    let response = script.try_put(1);
    ensure!(matches!(response, Some(Response::Unavailable(Unavailable::DiskFull))), "{response:?}");
    script.decide(C0, sale)?;
    script.reads_first_key()?;

    script.limit_disks(&[C0, C1, C2], 100 * DISK_BYTES);
    script.run_for(ms(300));
    script.commit(C0, put(2, 0))?;
    script.finish()
}

pub fn awaits_a_copy(script: &mut Script, node: NodeId) -> Result<()> {
    let is_repaired = |script: &mut Script| {
        script.standing(node) == Some(Standing::Sound)
            && script.storage(node).is_ok_and(|it| it.snapshots_installed > 0)
    };
    script.until(script.now() + ms(10_000), "it has a copy of the table", is_repaired)
}

#[test]
fn damage_is_repaired_on_a_disk_that_is_four_fifths_full() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    let seats = script.group_of(node);
    script.limit_disks(&SEATS, DISK_BYTES);
    script.fill(node, 80, 0)?;
    script.run_for(ms(1_000));
    script.cluster.crash(node);
    let files = script.cluster.host(node).drive.state().directory(seats).copy();
    for (_, file) in files.files.iter().filter(|(name, _)| name.starts_with("run-")) {
        let last = file.content().bytes.len() - 1;
        file.content().flip_bit(last, 0);
    }
    script.cluster.swap_files(node, seats, files);
    script.cluster.start(node);
    awaits_a_copy(&mut script, node)?;
    script.finish()
}

#[test]
fn a_replica_that_was_away_catches_up_without_room_for_two_tables() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.limit_disks(&SEATS, DISK_BYTES);
    let key = script.fill(node, 65, 0)?;
    script.cluster.crash(node);
    // The peers' archives would spare it the copy. They are given up at 80%, which frees some room.
    let key = script.fill(SEATS[0], 82, key)?;
    script.run_for(ms(300));
    script.fill(SEATS[0], 80, key)?;
    script.cluster.start(node);
    awaits_a_copy(&mut script, node)?;
    probes::demand("a hollow replica gives up its table to make room")?;
    script.finish()
}

#[test]
fn a_replica_that_was_away_catches_up_from_an_archive_on_a_tight_disk() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.limit_disks(&SEATS, DISK_BYTES);
    let key = script.fill(node, 65, 0)?;
    script.cluster.crash(node);
    script.fill(SEATS[0], 80, key)?;
    script.cluster.start(node);
    script.until(script.now() + ms(10_000), "it has caught up", |script| {
        script.standing(node) == Some(Standing::Sound)
            && script.storage(node).is_ok_and(|it| it.snapshot_bytes_received > 0)
    })?;
    ensure!(script.storage(node)?.snapshots_installed == 0, "it has copied the table");
    script.finish()
}

/// Restarts a node that has been away for long, and waits until so much of its copy has arrived.
fn begins_a_copy(script: &mut Script, node: NodeId, bytes: u64) -> Result<()> {
    script.cluster.start(node);
    let has_begun = |script: &mut Script| {
        script.storage(node).is_ok_and(|it| it.snapshot_bytes_received >= bytes)
    };
    script.until(script.now() + ms(10_000), "the copy has begun", has_begun)?;
    ensure!(script.storage(node)?.snapshots_installed == 0, "{LOST_TRACK}");
    Ok(())
}

/// Checkpoints stand back for other work, so on busy cores they take seconds.
#[test]
fn a_copy_hurries_the_checkpoint_that_it_needs_and_waits_for_no_other() -> Result<()> {
    crate::untallied::and_with_tallies(copy_with_checkpoints_stalled)
}

fn copy_with_checkpoints_stalled() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.cluster.crash(node);
    (0..100).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(3_000));
    // Checkpoints fall due at random, so this commit may bring one on. With its tally, so may the next.
    for _ in 0..20 {
        let before = script.storage(SEATS[0])?.checkpoints;
        script.commit(C0, vec![ops::put("block", "since the last checkpoint", "")])?;
        script.run_for(ms(1_000));
        if script.storage(SEATS[0])?.checkpoints == before {
            break;
        }
    }
    let urgent = script.cluster.urgent_checkpoints;
    begins_a_copy(&mut script, node, 1)?;
    SEATS.iter().for_each(|&node| script.cluster.stall(node, &[Lane::Checkpoint]));
    awaits_a_copy(&mut script, node)?;
    ensure!(script.cluster.urgent_checkpoints > urgent, "the copy's checkpoint was not urgent");
    SEATS.iter().for_each(|&node| script.cluster.stall(node, &[]));
    script.finish()
}

#[test]
fn a_copy_hurries_a_checkpoint_that_had_begun_before_it() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.cluster.crash(node);
    (0..100).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(3_000));
    let source = script.await_leader(script.group_of(node))?;
    script.cluster.stall(source, &[Lane::Checkpoint]);
    (100..103).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(1_000));
    let urgent = script.cluster.urgent_checkpoints;
    script.cluster.start(node);
    script.run_for(ms(800));
    ensure!(script.cluster.urgent_checkpoints == urgent + 1, "the flush still stands back");
    script.cluster.stall(source, &[]);
    awaits_a_copy(&mut script, node)?;
    script.finish()
}

#[test]
fn a_slow_copy_does_not_fill_the_disk_of_its_source() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.limit_disks(&[SEATS[0], SEATS[2]], DISK_BYTES);
    script.cluster.crash(node);
    let keys = script.fill(SEATS[0], 50, 0)?;
    begins_a_copy(&mut script, node, 1)?;
    script.hold(|_, message| message.contains("Fetch"));
    for key in keys..keys * 8 / 5 {
        script.commit_unlogged(C0, put(key, 0))?;
        script.run_for(ms(30));
        let percents = SEATS.map(|node| script.percent_full(node));
        ensure!(percents.iter().all(|&percent| percent < 95), "the disks are {percents:?}% full");
    }
    ensure!(script.storage(node)?.snapshots_installed == 0, "{LOST_TRACK}");
    script.release();
    awaits_a_copy(&mut script, node)?;
    script.finish()
}

#[test]
fn a_copy_that_begins_again_from_another_peer_frees_what_it_had_fetched() -> Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    script.limit_disks(&SEATS, DISK_BYTES);
    script.cluster.crash(node);
    // So the two peers have no run in common.
    script.cluster.stall(SEATS[2], &[Lane::Merge]);
    script.fill(SEATS[0], 70, 0)?;
    let source = script.await_leader(script.group_of(node))?;
    begins_a_copy(&mut script, node, DISK_BYTES / 2)?;
    script.cluster.pause(source);
    let mut fullest = 0;
    script.until(script.now() + ms(10_000), "it has a copy", |script| {
        fullest = fullest.max(script.percent_full(node));
        script.storage(node).is_ok_and(|it| it.snapshots_installed > 0)
    })?;
    ensure!(fullest < 85, "its disk was {fullest}% full");
    let fetched = script.storage(node)?.snapshot_bytes_received;
    ensure!(fetched > DISK_BYTES, "{LOST_TRACK}: {fetched} bytes were fetched");
    script.cluster.resume(source, ms(0));
    script.cluster.stall(SEATS[2], &[]);
    script.finish()
}

#[test]
fn writes_wait_while_merges_are_far_behind() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    (setup.tuning.merge_runs, setup.tuning.backlog_bytes) = (2, 32 << 10);
    let mut script = Script::with(setup);
    SEATS.iter().for_each(|&node| script.cluster.stall(node, &[Lane::Merge]));
    let is_refused = |&key: &usize| {
        !matches!(script.try_put(key), Some(Response::Decided(Outcome::Committed(_))))
    };
    let key = (0..1_000).find(is_refused).context("nothing held the writes back")?;
    for node in SEATS {
        let layers = script.storage(node)?.table_layers;
        ensure!(layers <= 72, "node {node} has {layers} layers");
    }
    ensure!(SEATS.into_iter().any(|node| script.storage(node).is_ok_and(|it| it.merges_behind)));

    SEATS.iter().for_each(|&node| script.cluster.stall(node, &[]));
    script.commit(C0, put(key, 0))?;
    script.finish()
}

/// Only one follower is up, so that it cannot fall far behind the leader.
#[test]
fn each_step_of_a_long_merge_lets_more_writes_in() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    (setup.tuning.merge_runs, setup.tuning.backlog_bytes) = (2, 32 << 10);
    let (mut script, mut keys, up) = (Script::with(setup), 0..1_000, &SEATS[..2]);
    script.cluster.crash(SEATS[2]);
    up.iter().for_each(|&node| script.cluster.stall(node, &[Lane::Merge]));
    for step in 0..8 {
        let is_committed = |key: &usize| {
            let response = script.try_put(*key);
            script.run_for(ms(30));
            matches!(response, Some(Response::Decided(Outcome::Committed(_))))
        };
        let committed = keys.by_ref().take_while(is_committed).count();
        ensure!(committed > 0, "nothing was committed after step {step}");
        up.iter().for_each(|&node| script.allow_one_step(node));
        script.run_for(ms(1_000));
    }
    script.finish()
}

// Known issue: writes-wait-for-copies-and-merges
#[test]
#[should_panic(expected = "a write has waited")]
fn writes_slow_down_but_do_not_stop_while_merges_are_slow() {
    write_during_slow_merges(6_000, 0);
}

/// It takes bad luck, so there are many runs, up to the first that fails.
// Known issue: writes-wait-for-copies-and-merges
#[test]
#[should_panic(expected = "a write has waited")]
fn writes_do_not_stop_while_merges_take_a_step_every_two_seconds() {
    (0..100).for_each(|seed| write_during_slow_merges(2_000, seed));
}

/// Every replica's merges take a step only so often, as if the table were large and the disk slow.
fn write_during_slow_merges(step_ms: u64, seed: u64) {
    let mut setup = with_small_files().setup.clone();
    (setup.tuning.merge_runs, setup.tuning.backlog_bytes) = (2, 32 << 10);
    let (mut script, mut key) = (Script::seeded(setup, seed), 0);
    let (mut last_commit, mut next_step) = (script.now(), script.now());
    while key < 2_000 {
        if script.now() >= next_step {
            for lanes in [&[][..], &[Lane::Merge]] {
                SEATS.iter().for_each(|&node| script.cluster.stall(node, lanes));
                script.run_for(ms(2));
            }
            next_step = script.now() + ms(step_ms);
        }
        let ask = script.transaction(put(key, 0));
        if let Some(Response::Decided(Outcome::Committed(_))) = script.call(C0, ask, ms(100)) {
            (last_commit, key) = (script.now(), key + 1);
        }
        script.run_for(ms(10));
        assert!(script.now() < last_commit + ms(5_000), "a write has waited for five seconds");
    }
}

#[test]
fn outcomes_and_keys_do_not_wait_for_the_merges_of_a_decision_group() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    let tuning = &mut setup.tuning;
    (tuning.merge_runs, tuning.checkpoint_table_bytes, tuning.backlog_bytes) = (2, 256, 1 << 10);
    let mut script = Script::with(setup);
    [C0, C1, C2].iter().for_each(|&node| script.cluster.stall(node, &[Lane::Merge]));
    let mut shed = None;
    for seat in 0..5_000 {
        let id = script.new_id(0);
        let ops = vec![ops::take("block", &seat.to_string(), "ann")];
        let ask = script.history.add(Transaction { id, ops, basis: None });
        match script.call(C0, ask, ms(2_000)) {
            Some(Response::Decided(Outcome::Committed(_))) => script.run_for(ms(5)),
            Some(Response::Unavailable(Unavailable::Overloaded)) => shed = Some(id),
            other => bail!("a sale was told {other:?}"),
        }
        if shed.is_some() {
            break;
        }
    }
    let response = script.call(C0, Ask::Resolve(shed.context("nothing was shed")?), ms(1_000));
    ensure!(matches!(response, Some(Response::Decided(_))), "a resolve was told {response:?}");
    script.run_for(ms(100));
    ensure!(script.shard_stats(SEATS[0]).is_some_and(|it| it.holders == 0), "a key is held");

    [C0, C1, C2].iter().for_each(|&node| script.cluster.stall(node, &[]));
    script.run_for(ms(1_000));
    script.commit(C0, vec![ops::take("block", "last", "bob")])?;
    script.finish()
}

/// The first step of a merge drops a deletion, and the run that had it. The deleted value is still
/// in the oldest run, which has later keys too, and only the checkpoint says not to look there.
#[test]
fn a_restart_in_mid_merge_does_not_bring_a_deleted_key_back() -> Result<()> {
    let mut setup = forgetful(1);
    (setup.tuning.merge_runs, setup.tuning.run_bytes) = (2, 1 << 10);
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    let large = |key: usize| ops::put("block", &format!("{key:02}"), &noise(key as u64));
    script.cluster.stall(node, &[Lane::Merge]);
    script.commit(C0, vec![ops::put("block", "00", "deleted"), large(99)])?;
    script.commit(C0, vec![ops::kv("block", "00", kv::Change::Delete, None), large(1)])?;
    script.run_for(ms(3_000));
    (2..14).try_for_each(|key| script.commit(C0, vec![large(key)]))?;

    script.cluster.stall(node, &[]);
    let has_begun = |script: &mut Script| script.storage(node).is_ok_and(|it| it.merges >= 3);
    script.until(script.now() + ms(1_000), "a merge has taken some steps", has_begun)?;
    ensure!(script.storage(node)?.table_layers > 6, "{LOST_TRACK}");
    script.cluster.crash(node);
    script.cluster.start(node);
    script.finish()
}

#[test]
fn scrubbing_gets_through_a_table_although_the_node_keeps_restarting() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    (setup.tuning.chunk_bytes, setup.tuning.checkpoint_table_bytes) = (1 << 10, 24 << 10);
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    (0..30).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    // At a chunk a second, a run takes up to half a minute and a pass about four minutes.
    for _ in 0..20 {
        script.run_for(ms(40_000));
        script.cluster.crash(node);
        script.cluster.start(node);
    }
    let age_s = script.storage(node)?.scrub_age_s;
    ensure!((200..700).contains(&age_s), "the last whole pass began {age_s} s ago");
    script.finish()
}
