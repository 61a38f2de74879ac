//! Disks that are nearly full, of rows that are no longer needed. No replica may fill its own disk, or be
//! left without the room to free any.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{NodeId, Op, Outcome, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::{Directory, Inode};
use ledgerline_sim::{Dice, Setup, Shape, ms, probes};
use ledgerline_storage::Lane;

use crate::room::{DISK_BYTES, awaits_a_copy, put, with_small_disks};
use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

fn cramped(versions_s: u64) -> Script {
    let mut setup = with_small_disks(versions_s).setup.clone();
    // What a group has taken on must fit in the reserve, as it does on a disk of 4 GiB.
    setup.tuning.backlog_bytes = 32 << 10;
    let mut script = Script::with(setup);
    script.limit_disks(&SEATS, DISK_BYTES);
    SEATS.iter().for_each(|&node| script.cluster.host(node).drive.state().must_keep_room = true);
    script
}

impl Script {
    /// Returns whether it was committed.
    fn offer(&mut self, ops: Vec<Op>) -> bool {
        let ask = self.transaction(ops);
        let response = self.call(C0, ask, ms(1_000));
        self.run_for(ms(20));
        matches!(response, Some(Response::Decided(Outcome::Committed(_))))
    }

    /// Until every replica has caught up, and has room.
    fn await_health(&mut self) -> Result<()> {
        let seats = self.group_of(SEATS[0]);
        self.wait(ms(60_000), |sim| {
            let replicas = SEATS.map(|node| sim.cluster.replica(node, seats));
            let last = replicas.iter().flatten().map(|it| it.applied_index).max();
            replicas.into_iter().try_for_each(|replica| {
                let it = replica.context("one is down")?;
                let is_level = it.standing == Standing::Sound && Some(it.applied_index) == last;
                let figures = (it.storage.table_disk_bytes, it.storage.log_disk_bytes);
                ensure!(
                    is_level && !it.storage.disk_short,
                    "one is {:?} at {} of {last:?}, with table and log of {figures:?} and {} free",
                    it.standing,
                    it.applied_index,
                    it.storage.disk_free_bytes
                );
                Ok(())
            })
        })
    }

    fn finish_in_health(&mut self) -> Result<()> {
        self.await_health()?;
        self.commit(C0, put(0, 0))?;
        self.finish()
    }

    /// As if another program had taken the rest.
    pub fn leave_free(&mut self, node: NodeId, bytes: u64) {
        let space = self.cluster.host(node).drive.state().space();
        self.limit_disks(&[node], space.total_bytes - space.free_bytes + bytes);
    }

    fn restart_at_once(&mut self, node: NodeId) {
        self.cluster.crash(node);
        self.cluster.start(node);
    }
}

/// Its peers have large disks, so they never wait for it, and keep the rows that it has no room for.
fn recovers_from_a_stall(stalled: &[Lane], rounds: u64) -> Result<()> {
    let (mut script, node) = (cramped(1), SEATS[1]);
    script.limit_disks(&[SEATS[0], SEATS[2]], 100 * DISK_BYTES);
    let keys = script.fill(node, 65, 0)?;
    script.cluster.stall(node, stalled);
    for version in 1..=rounds {
        (0..keys).try_for_each(|key| script.commit(C0, put(key, version)))?;
    }
    script.cluster.stall(node, &[]);
    script.finish_in_health()
}

#[test]
fn a_follower_whose_merges_are_behind_leaves_them_room() -> Result<()> {
    recovers_from_a_stall(&[Lane::Merge], 1)
}

#[test]
fn a_follower_whose_checkpoints_are_behind_too_leaves_them_room() -> Result<()> {
    recovers_from_a_stall(&[Lane::Merge, Lane::Checkpoint], 2)
}

/// Another program takes the room of its ballast too, so only a copy can make its table smaller.
#[test]
fn a_follower_that_can_merge_no_more_skips() -> Result<()> {
    skips_once_it_can_merge_no_more(false)
}

#[test]
fn so_does_one_that_has_nothing_to_flush() -> Result<()> {
    skips_once_it_can_merge_no_more(true)
}

fn skips_once_it_can_merge_no_more(has_flushed: bool) -> Result<()> {
    let (mut script, node) = (with_small_disks(1), SEATS[1]);
    script.limit_disks(&[SEATS[0], SEATS[2]], 100 * DISK_BYTES);
    script.cluster.stall(node, &[Lane::Merge]);
    script.fill(node, 50, 0)?;
    for key in (0..).take_while(|_| has_flushed) {
        script.run_for(ms(500));
        if script.storage(node)?.table_memory_bytes == 0 {
            break;
        }
        ensure!(key < 20, "{LOST_TRACK}");
        script.commit(C0, put(key, 2))?;
    }
    script.cluster.host(node).drive.state().has_greedy_neighbour = true;
    script.cluster.stall(node, &[]);
    script.run_for(ms(1_000));
    (0..3).try_for_each(|key| script.commit(C0, put(key, 1)))?;
    script.run_for(ms(20_000));
    probes::demand("a follower that is stuck on a full disk skips")?;
    script.cluster.host(node).drive.state().has_greedy_neighbour = false;
    script.limit_disks(&[node], 2 * DISK_BYTES);
    script.finish_in_health()
}

#[test]
fn a_source_compacts_a_table_that_is_too_large_for_its_peer() -> Result<()> {
    let (mut script, node) = (cramped(1), SEATS[1]);
    let peers = [SEATS[0], SEATS[2]];
    script.limit_disks(&peers, 100 * DISK_BYTES);
    let keys = script.fill(node, 65, 0)?;
    script.run_for(ms(3_000));
    script.cluster.crash(node);
    (0..keys).try_for_each(|key| script.commit(C0, put(key, 1)))?;
    for peer in peers {
        script.restart_at_once(peer);
        script.commit(C0, put(0, 2))?;
    }
    script.run_for(ms(3_000));
    for peer in peers {
        ensure!(script.storage(peer)?.table_disk_bytes > DISK_BYTES, "{LOST_TRACK}");
    }
    script.cluster.start(node);
    script.finish_in_health()
}

/// What it has missed is several times its reserve, and arrives faster than it reads the free space.
#[test]
fn a_follower_with_little_room_takes_a_burst_a_little_at_a_time() -> Result<()> {
    let mut setup = with_small_disks(1).setup.clone();
    setup.tuning.catch_up_bytes = DISK_BYTES as usize;
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    script.limit_disks(&[node], DISK_BYTES);
    script.cluster.host(node).drive.state().must_keep_room = true;
    let keys = script.fill(node, 84, 0)?;
    script.run_for(ms(3_000));
    script.cluster.crash(node);
    (0..keys / 3).try_for_each(|key| script.commit(C0, put(key, 1)))?;
    script.cluster.start(node);
    script.finish_in_health()
}

/// Its disk is so slow that the copy is complete before its first step of a merge has run.
#[test]
fn a_merge_does_not_hold_open_a_table_that_has_been_deleted() -> Result<()> {
    let (mut script, node) = (cramped(60), SEATS[1]);
    script.cluster.stall(node, &[Lane::Merge]);
    script.leave_behind()?;
    script.cluster.start(node);
    script.run_for(ms(5_000));
    script.cluster.stall(node, &[]);
    awaits_a_copy(&mut script, node)?;
    script.finish_in_health()
}

#[test]
fn versions_expire_on_replicas_that_keep_restarting_and_a_copy_ends() -> Result<()> {
    let (mut script, wiped) = (cramped(5), SEATS[1]);
    let (seats, keys) = (script.group_of(wiped), script.fill(wiped, 40, 0)?);
    let mut committed = 0;
    for round in 0..60 {
        if round == 20 {
            script.cluster.crash(wiped);
            script.cluster.swap_files(wiped, seats, Directory::default());
            script.cluster.start(wiped);
        }
        script.restart_at_once([SEATS[0], SEATS[2]][round % 2]);
        let overwrite = |step| put((round * 20 + step) % keys, round as u64 + 1);
        committed += (0..20).filter(|&step| script.offer(overwrite(step))).count();
        script.run_for(ms(1_000));
    }
    ensure!(committed > 1_100, "only {committed} of 1,200 overwrites were committed");
    ensure!(script.standing(wiped) == Some(Standing::Sound), "the copy never came");
    script.finish_in_health()
}

#[test]
fn damage_is_repaired_on_a_disk_that_is_quite_full() -> Result<()> {
    let (mut script, node) = (with_small_disks(60), SEATS[1]);
    script.fill(node, 50, 0)?;
    script.run_for(ms(1_000));
    script.condemn(node);
    let space = script.cluster.host(node).drive.state().space();
    script.limit_disks(&[node], space.total_bytes - space.free_bytes);
    script.cluster.start(node);
    ensure!(script.standing(node).is_some(), "it cannot start");
    script.run_for(ms(3_000));
    ensure!(script.contents(node, "damaged-").is_empty(), "it has made no room");
    awaits_a_copy(&mut script, node)?;
    script.limit_disks(&[node], DISK_BYTES);
    script.finish_in_health()
}

/// Something else takes nearly all that is free, on every disk at once. Half of each table has expired.
#[test]
fn a_group_frees_its_expired_rows_however_little_room_it_has() -> Result<()> {
    let mut script = with_small_disks(1);
    script.limit_disks(&SEATS, 100 * DISK_BYTES);
    SEATS.iter().for_each(|&node| script.cluster.stall(node, &[Lane::Merge]));
    (0..300).try_for_each(|n| script.commit(C0, put(n % 150, n as u64)))?;
    script.run_for(ms(3_000));
    for node in SEATS {
        script.cluster.crash(node);
        script.cluster.stall(node, &[]);
        script.leave_free(node, 16 << 10);
        script.cluster.start(node);
    }
    script.run_for(ms(1_000));
    script.finish_in_health()
}

#[test]
fn so_it_does_if_its_runs_are_larger_than_all_the_room_that_it_can_find() -> Result<()> {
    let mut setup = with_small_disks(60).setup.clone();
    (setup.tuning.run_bytes, setup.tuning.merge_runs) = (512 << 10, 2);
    let mut script = Script::with(setup);
    script.limit_disks(&SEATS, 100 * DISK_BYTES);
    (0..300).try_for_each(|n| script.commit(C0, put(n % 150, n as u64)))?;
    script.run_for(ms(65_000));
    for node in SEATS {
        let largest = script.contents(node, "run-").iter().map(Vec::len).max();
        ensure!(largest > Some(400 << 10), "{LOST_TRACK}: {largest:?}");
        script.leave_free(node, 16 << 10);
    }
    let have_room = |script: &mut Script| SEATS.iter().all(|&it| script.percent_full(it) < 80);
    script.until(script.now() + ms(60_000), "they have freed their rows", have_room)?;
    script.run_for(ms(1_000));
    script.finish_in_health()
}

/// The same history, on another file system. The room that its ballast leaves would pass for that of
/// freed rows, so it is then given more new rows than would fit beside the expired ones.
#[test]
fn so_it_does_if_it_cannot_punch_holes_in_those_runs() -> Result<()> {
    let mut setup = with_small_disks(60).setup.clone();
    (setup.tuning.run_bytes, setup.tuning.merge_runs) = (512 << 10, 2);
    let mut script = Script::with(setup);
    script.limit_disks(&SEATS, 100 * DISK_BYTES);
    for node in SEATS {
        script.cluster.host(node).drive.state().cannot_punch_holes = true;
        script.restart_at_once(node);
    }
    (0..300).try_for_each(|n| script.commit(C0, put(n % 150, n as u64)))?;
    script.run_for(ms(65_000));
    SEATS.iter().for_each(|&node| script.leave_free(node, 16 << 10));
    let have_room = |script: &mut Script| SEATS.iter().all(|&it| script.percent_full(it) < 80);
    script.until(script.now() + ms(60_000), "they have freed their rows", have_room)?;
    script.run_for(ms(1_000));

    let rooms = SEATS.map(|node| script.storage(node).map_or(0, |it| it.disk_bytes - (2 << 20)));
    let row_bytes = (2 << 20) / 300;
    let rows = rooms.into_iter().min().context(LOST_TRACK)? / row_bytes;
    (150..150 + rows as usize).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.finish_in_health()
}

/// On one disk or on all, while the shard is written to and one of its replicas is harmed.
#[test]
fn replicas_outlast_a_program_that_takes_every_byte_that_they_free() -> Result<()> {
    let rounds = std::env::var("CHURN_SEEDS").map_or(Ok(8), |count| count.parse())?;
    for seed in 0..rounds {
        println!("seed {seed}");
        let setup = with_small_disks(1).setup.clone();
        let (mut script, node) = (Script::seeded(setup, seed), SEATS[seed as usize % 3]);
        script.limit_disks(&SEATS, DISK_BYTES);
        let (seats, keys) = (script.group_of(node), script.fill(node, 40, 0)?);
        let victims = if seed % 2 == 0 { &[node][..] } else { &SEATS };
        let set_greed = |script: &mut Script, is_greedy| {
            for &node in victims {
                script.cluster.host(node).drive.state().has_greedy_neighbour = is_greedy;
            }
        };
        set_greed(&mut script, true);
        (0..10).for_each(|n| _ = script.offer(put(n % keys, 1)));
        match seed / 2 % 4 {
            0 => {}
            1 => script.cluster.crash(node),
            2 => drop(script.condemn(node)),
            _ => {
                script.cluster.crash(node);
                script.cluster.swap_files(node, seats, Directory::default());
            }
        }
        script.cluster.start(node);
        script.run_for(ms(5_000));
        let has_sold = (0..3).any(|n| script.offer(put(n, 2)));
        ensure!(has_sold || victims.len() > 1, "one full disk has stopped the group");
        set_greed(&mut script, false);
        script.limit_disks(&SEATS, DISK_BYTES);
        script.run_for(ms(1_000));
        script.finish_in_health()?;
    }
    Ok(())
}

/// As under a quota, the free space does not show it.
#[test]
fn a_flush_or_a_merge_that_finds_the_disk_full_gives_up_and_is_tried_again() -> Result<()> {
    for lane in [Lane::Checkpoint, Lane::Merge] {
        let (mut script, node) = (with_small_disks(60), SEATS[1]);
        (0..20).try_for_each(|key| script.commit(C0, put(key, 0)))?;
        script.cluster.stall(node, &[lane]);
        (20..90).try_for_each(|key| script.commit(C0, put(key, 0)))?;
        script.run_for(ms(500));
        let (runs, before) = (script.contents(node, "run-"), script.storage(node)?.checkpoints);
        script.cluster.host(node).drive.state().has_no_room_for_runs = true;
        script.cluster.stall(node, &[]);
        script.run_for(ms(2_000));
        ensure!(script.storage(node)?.checkpoints >= before, "the node has exited");
        let is_short = |script: &mut Script| script.storage(node).is_ok_and(|it| it.disk_short);
        script.until(script.now() + ms(1_000), "it knows that it is full", is_short)?;
        ensure!(script.contents(node, "run-").is_subset(&runs), "it has left a part of a run");
        script.cluster.host(node).drive.state().has_no_room_for_runs = false;
        script.finish_in_health()?;
    }
    Ok(())
}

#[test]
fn so_does_a_copy() -> Result<()> {
    let (mut script, node) = (with_small_disks(60), SEATS[1]);
    script.fill(node, 20, 0)?;
    script.condemn(node);
    script.cluster.start(node);
    script.cluster.host(node).drive.state().has_no_room_for_runs = true;
    let is_short = |script: &mut Script| script.storage(node).is_ok_and(|it| it.disk_short);
    script.until(script.now() + ms(5_000), "it knows that it is full", is_short)?;
    script.cluster.host(node).drive.state().has_no_room_for_runs = false;
    script.finish_in_health()
}

/// Their logs' files were filled ahead of time.
#[test]
fn coordinators_decide_what_has_begun_though_another_program_has_filled_their_disks() -> Result<()>
{
    // So large a disk and such files that the room which no entry may take is more than the ballast.
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.segment_bytes = 1 << 20;
    let (mut script, filler) = (Script::with(setup), Inode::default());
    filler.content().bytes = vec![0; 200 << 20];
    script.commit(C0, put(0, 0))?;
    script.hold(|(_, to), message| to == SEATS[0] && message.is_prepare());
    let call = script.begin(C0, (1..4).flat_map(|key| put(key, 0)).collect());
    let elsewhere = script.group_of(SEATS[0]);
    for node in [C0, C1, C2] {
        let drive = &script.cluster.host(node).drive;
        drive.state().directory(elsewhere).files.insert("filler".into(), filler.clone());
        script.limit_disks(&[node], 100 * DISK_BYTES);
        script.leave_free(node, 128 << 10);
    }
    script.run_for(ms(150));
    script.release();
    script.run_for(ms(1_000));
    let response = script.response(call);
    ensure!(
        matches!(response, Some(Response::Decided(Outcome::Committed(_)))),
        "it was told {response:?}"
    );
    script.limit_disks(&[C0, C1, C2], 100 * DISK_BYTES);
    script.finish()
}

/// No log can be cut until one of the two has its copy, and their leader has room for any amount of it.
#[test]
fn entries_leave_room_for_a_copy_while_only_one_replica_has_a_table() -> Result<()> {
    let mut script = cramped(1);
    let keys = script.fill(SEATS[0], 60, 0)?;
    script.limit_disks(&[SEATS[0]], 100 * DISK_BYTES);
    script.hold(|_, message| message.contains("Fetch {"));
    for node in [SEATS[1], SEATS[2]] {
        script.condemn(node);
        script.cluster.start(node);
        script.run_for(ms(2_000));
        script.commit(C0, put(0, 1))?;
    }
    let committed = (0..300).filter(|&n| script.offer(put(n % keys, 2))).count();
    ensure!(committed > 30, "{LOST_TRACK}: {committed} were committed");
    script.lose_held();
    script.finish_in_health()
}

/// Each step of a merge adds a record to a log that cannot be cut, because the only other table is away.
#[test]
fn merges_do_not_fill_the_disk_with_their_own_records() -> Result<()> {
    let (mut script, leader) = (cramped(1), SEATS[0]);
    script.limit_disks(&SEATS[1..], 100 * DISK_BYTES);
    let keys = script.fill(leader, 70, 0)?;
    script.hold(|_, message| message.contains("Fetch {"));
    script.condemn(SEATS[1]);
    script.cluster.start(SEATS[1]);
    script.run_for(ms(2_000));
    script.cluster.crash(SEATS[2]);
    (0..200).for_each(|n| _ = script.offer(put(n % keys, 1)));
    script.run_for(ms(20_000));
    script.lose_held();
    script.cluster.start(SEATS[2]);
    script.finish_in_health()
}

/// The first replica has the only table that is up, and has lent it. Its log has an entry of 300 KB, and cannot be cut.
/// Returns the number of keys.
fn keep_a_large_entry_in_the_log(script: &mut Script) -> Result<usize> {
    script.limit_disks(&SEATS[1..], 100 * DISK_BYTES);
    let keys = script.fill(SEATS[0], 50, 0)?;
    script.hold(|_, message| message.contains("Fetch {"));
    script.condemn(SEATS[1]);
    script.cluster.start(SEATS[1]);
    script.run_for(ms(2_000));
    script.cluster.crash(SEATS[2]);
    script.commit(C0, (0..40).flat_map(|key| put(key, 1)).collect())?;
    Ok(keys)
}

/// For a few milliseconds the disk has those entries twice, and may then be read as short.
#[test]
fn no_write_is_refused_for_the_room_that_writing_the_log_again_has_given_back() -> Result<()> {
    for seed in 0..4 {
        let mut script = Script::seeded(with_small_disks(1).setup.clone(), seed);
        script.limit_disks(&SEATS, DISK_BYTES);
        let keys = keep_a_large_entry_in_the_log(&mut script)?;
        for n in 0.. {
            if script.percent_full(SEATS[0]) >= 88 {
                break;
            }
            script.commit(C0, put(n % keys, 2)).with_context(|| format!("seed {seed}, {n}"))?;
        }
    }
    Ok(())
}

/// Each try at a compaction logs a checkpoint, and the scrub logs its progress. The log cannot be cut, because the
/// only other table is away, nor written again, because one of its files is larger than all the room that is left.
#[test]
fn upkeep_does_not_take_the_last_room_of_a_log() -> Result<()> {
    let left = [rest_with_a_log_that_cannot_be_cut(16)?, rest_with_a_log_that_cannot_be_cut(28)?];
    // With less, no compaction is asked for at all.
    ensure!(left.iter().any(|&it| it > 16 << 10), "{LOST_TRACK}: {left:?} bytes are free");
    Ok(())
}

/// Returns the bytes that stay free, which may include some ballast.
fn rest_with_a_log_that_cannot_be_cut(free_kib: u64) -> Result<u64> {
    let (mut script, leader) = (with_small_disks(1), SEATS[0]);
    let keys = keep_a_large_entry_in_the_log(&mut script)?;
    (0..40).try_for_each(|n| script.commit(C0, put(n % keys, 2)))?;
    script.run_for(ms(500));
    script.leave_free(leader, free_kib << 10);
    script.run_for(ms(10_000));
    let free = script.storage(leader)?.disk_free_bytes;
    ensure!(free < 64 << 10, "{LOST_TRACK}: {free} bytes are free");
    script.run_for(ms(50_000));
    let left = script.storage(leader)?.disk_free_bytes;
    ensure!(left == free, "an idle replica has gone from {free} bytes free to {left}");
    script.lose_held();
    script.cluster.start(SEATS[2]);
    script.finish_in_health().map(|()| left)
}

/// Each change of leader costs a takeover, and on a tight disk such waits come several times a second.
#[test]
fn a_leader_hands_over_for_lack_of_room_only_if_that_lasts() -> Result<()> {
    let (mut script, leader) = (with_small_disks(60), SEATS[0]);
    let seats = script.group_of(leader);
    script.fill(leader, 50, 0)?;
    script.run_for(ms(1_000));
    for (lasts_ms, stays) in [(250, true), (2_000, false)] {
        let term = |script: &mut Script| script.cluster.replica(leader, seats).map(|it| it.term);
        let before = term(&mut script);
        script.leave_free(leader, 32 << 10);
        script.cluster.stall(leader, &[Lane::Cleanup]);
        script.run_for(ms(lasts_ms));
        script.limit_disks(&[leader], DISK_BYTES);
        script.cluster.stall(leader, &[]);
        script.run_for(ms(1_000));
        ensure!((term(&mut script) == before) == stays, "after {lasts_ms} ms without room");
    }
    script.finish_in_health()
}

/// Overwrites and deletions, while replicas are killed, wiped and held up.
fn churn(seed: u64) -> Result<()> {
    println!("seed {seed}");
    let mut dice = Dice::new(seed);
    let mut script = cramped(dice.pick(&[1, 1, 4, 10]));
    let seats = script.group_of(SEATS[0]);
    let keys = script.fill(SEATS[0], dice.u64(40..=75), 0)?;
    for node in SEATS.into_iter().filter(|_| dice.percent(25)) {
        script.limit_disks(&[node], 3 * DISK_BYTES);
    }
    // A log cannot be cut while two replicas are without a table, so their last writes may have to wait.
    let overlaps = seed % 2 == 1;
    SEATS.iter().for_each(|&it| script.cluster.host(it).drive.state().must_keep_room = !overlaps);
    for round in 1..=12 {
        let node = dice.pick(&SEATS);
        let are_sound = SEATS.iter().all(|&it| script.cluster.doubt(it, seats).is_none());
        let fault = dice.u32(..7);
        println!(
            "{:?}: fault {fault} on {node}, at {:?}%",
            script.now(),
            SEATS.map(|it| script.percent_full(it))
        );
        match fault {
            0 => script.cluster.crash(node),
            1 if are_sound => drop(script.condemn(node)),
            2 if are_sound => {
                script.cluster.crash(node);
                script.cluster.swap_files(node, seats, Directory::default());
            }
            3 => script.cluster.stall(node, &[Lane::Merge]),
            4 => script.cluster.stall(node, &[dice.pick(&[Lane::Checkpoint, Lane::Copy])]),
            5 => script.restart_at_once(node),
            _ => {}
        }
        for _ in 0..dice.scale(10, 200) {
            let key = dice.usize(..keys);
            let delete = || vec![ops::kv(&format!("block-{key}"), "1", kv::Change::Delete, None)];
            script.offer(if dice.percent(10) { delete() } else { put(key, round) });
        }
        script.cluster.stall(node, &[]);
        script.cluster.start(node);
        if !overlaps {
            script.await_all_sound()?;
        }
    }
    script.finish_in_health()
}

/// `CHURN_SEEDS=500` makes a long run of it.
#[test]
fn nothing_stays_full_whatever_happens_to_one_replica_at_a_time() -> Result<()> {
    let seeds = std::env::var("CHURN_SEEDS").map_or(Ok(8), |count| count.parse())?;
    (0..seeds).try_for_each(churn)
}

/// In each of these, two replicas were without a table, and logs that could not be cut took the last room.
#[test]
fn nor_does_anything_in_the_runs_that_once_failed() -> Result<()> {
    [161, 171, 273, 1_200, 4_697, 4_735].into_iter().try_for_each(churn)
}
