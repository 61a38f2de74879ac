//! What it costs to catch up after an absence, and after an interruption of that.

use std::{cell::Cell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_model::status::{Standing, StorageStats};
use ledgerline_protocol::Tuning;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::{network::Link, platter::Directory};
use ledgerline_sim::{Dice, Setup, Shape, ms};
use ledgerline_storage::{Lane, PAGE_BYTES};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const LEADER: NodeId = SEATS[0];
const OTHER: NodeId = SEATS[1];
const AWAY: NodeId = SEATS[2];

const ROW_BYTES: u64 = 8 << 10;
const TABLE_ROWS: u64 = 400;
const MISSED_ROWS: u64 = 100;
const MISSED_BYTES: u64 = MISSED_ROWS * ROW_BYTES;

type Held = Vec<(Link, Vec<u8>)>;

/// A shard whose table is much larger than the log that its replicas keep in memory.
struct Absence {
    script: Script,
    rows: u64,
}

impl Absence {
    fn begin() -> Result<Self> {
        Self::begin_with(Setup::steady(Shape::default()))
    }

    fn begin_with(setup: Setup) -> Result<Self> {
        let tuning = Tuning {
            segment_bytes: 8 * PAGE_BYTES as u64,
            checkpoint_log_bytes: 32 << 10,
            checkpoint_table_bytes: 16 << 10,
            catch_up_bytes: 128 << 10,
            run_bytes: 32 << 10,
            chunk_bytes: 6 << 10,
            ..setup.tuning
        };
        let mut it = Self { script: Script::with(Setup { tuning, ..setup }), rows: 0 };
        it.write(TABLE_ROWS)?;
        it.script.run_for(ms(500));
        it.script.cluster.crash(AWAY);
        Ok(it)
    }

    /// Rows that do not compress. Each also counts, so that an entry applied twice would show.
    fn write(&mut self, rows: u64) -> Result<()> {
        for _ in 0..rows {
            self.rows += 1;
            let mut dice = Dice::new(self.rows);
            let noise: String =
                (0..ROW_BYTES).map(|_| char::from(dice.u32(32..127) as u8)).collect();
            let put = ops::put(&format!("block-{}", self.rows), "1", &noise);
            self.script.commit(C0, vec![put, ops::add("stock", "1", 1, None, None)])?;
        }
        Ok(())
    }

    fn storage(&mut self, node: NodeId) -> StorageStats {
        let group = self.script.group_of(node);
        self.script.cluster.replica(node, group).map(|it| it.storage).unwrap_or_default()
    }

    fn wait(&mut self, what: &str, mut is: impl FnMut(&mut Self) -> bool) -> Result<()> {
        let by = self.script.now() + ms(20_000);
        while !is(self) {
            ensure!(self.script.now() < by, "it is still not so that {what}");
            self.script.run_for(ms(2));
        }
        Ok(())
    }

    /// Starts the replica, and returns as soon as it has fetched about so much.
    fn fetches(&mut self, bytes: u64) -> Result<u64> {
        self.script.cluster.start(AWAY);
        self.wait("it has begun", |it| it.storage(AWAY).snapshot_bytes_received >= bytes)?;
        ensure!(self.script.standing(AWAY) == Some(Standing::Copying), "{LOST_TRACK}");
        Ok(self.storage(AWAY).snapshot_bytes_received)
    }

    /// Returns how much it has fetched since it last started, and how many tables.
    fn catches_up(&mut self) -> Result<(u64, u64)> {
        self.wait("it has caught up", |it| {
            it.storage(AWAY).snapshot_bytes_received > 0
                && it.script.standing(AWAY) == Some(Standing::Sound)
        })?;
        let storage = self.storage(AWAY);
        Ok((storage.snapshot_bytes_received, storage.snapshots_installed))
    }

    fn costs_what_it_missed(mut self, fetched_before: u64) -> Result<()> {
        let (fetched, tables) = self.catches_up()?;
        let fetched = fetched + fetched_before;
        ensure!(tables == 0 && fetched < MISSED_BYTES * 5 / 4, "{fetched} bytes, {tables} tables");
        self.script.finish()
    }

    fn archive_files(&mut self, node: NodeId) -> Vec<String> {
        let group = self.script.group_of(node);
        let files = self.script.cluster.host(node).drive.state().directory(group).copy().files;
        files.into_keys().filter(|name| name.starts_with("archive-")).collect()
    }

    fn lose_disk(&mut self) {
        let group = self.script.group_of(AWAY);
        self.script.cluster.swap_files(AWAY, group, Directory::default());
    }
}

#[test]
fn a_replica_fetches_what_it_missed_and_the_archives_are_then_removed() -> Result<()> {
    let mut it = Absence::begin()?;
    ensure!(it.archive_files(LEADER).is_empty(), "it archives while nobody is away");
    it.write(MISSED_ROWS)?;
    ensure!(!it.archive_files(LEADER).is_empty() && !it.archive_files(OTHER).is_empty());
    it.fetches(1)?;
    it.write(5)?;
    it.wait("the archives are gone", |it| {
        it.archive_files(LEADER).is_empty() && it.archive_files(OTHER).is_empty()
    })?;
    it.costs_what_it_missed(0)
}

#[test]
fn a_restart_in_the_gap_goes_on_from_the_last_checkpoint() -> Result<()> {
    let mut it = Absence::begin()?;
    it.write(MISSED_ROWS)?;
    let fetched = it.fetches(MISSED_BYTES / 2)?;
    it.script.cluster.crash(AWAY);
    it.script.cluster.start(AWAY);
    it.costs_what_it_missed(fetched)
}

#[test]
fn either_peer_may_stop_in_mid_batch() -> Result<()> {
    for peer in [LEADER, OTHER] {
        let mut it = Absence::begin()?;
        it.write(MISSED_ROWS)?;
        it.fetches(MISSED_BYTES / 2)?;
        it.script.cluster.crash(peer);
        it.costs_what_it_missed(0)?;
    }
    Ok(())
}

#[test]
fn the_only_peer_with_an_archive_is_waited_for_when_it_pauses() -> Result<()> {
    let mut it = Absence::begin()?;
    it.write(MISSED_ROWS)?;
    it.script.cluster.crash(LEADER);
    it.script.cluster.start(LEADER);
    it.fetches(MISSED_BYTES / 2)?;
    it.script.cluster.pause(OTHER);
    it.script.run_for(ms(3_000));
    it.script.cluster.resume(OTHER, ms(0));
    it.costs_what_it_missed(0)
}

/// Until it has a checkpoint beyond the gap, a crash would leave it hollow again.
#[test]
fn a_replica_that_has_closed_its_gap_is_whole_only_once_it_has_a_checkpoint() -> Result<()> {
    crate::untallied::and_with_tallies(close_a_gap_with_checkpoints_stalled)
}

fn close_a_gap_with_checkpoints_stalled() -> Result<()> {
    let mut it = Absence::begin()?;
    it.write(MISSED_ROWS)?;
    it.fetches(1)?;
    let group = it.script.group_of(AWAY);
    let applied =
        |it: &mut Absence, node| Some(it.script.cluster.replica(node, group)?.applied_index);
    let last = applied(&mut it, LEADER).context(LOST_TRACK)?;
    it.wait("it is nearly there", |it| applied(it, AWAY) >= Some(last - 4))?;
    it.script.cluster.stall(AWAY, &[Lane::Checkpoint]);
    it.script.run_for(ms(1_000));
    ensure!(applied(&mut it, AWAY) == applied(&mut it, LEADER).max(Some(last)), "{LOST_TRACK}");
    ensure!(it.script.standing(AWAY) == Some(Standing::Copying), "it counts as a second copy");
    it.script.cluster.stall(AWAY, &[]);
    it.costs_what_it_missed(0)
}

#[test]
fn damaged_archives_cost_a_copy_and_nothing_else() -> Result<()> {
    let mut it = Absence::begin()?;
    it.write(MISSED_ROWS)?;
    for node in [LEADER, OTHER] {
        let (group, name) = (it.script.group_of(node), it.archive_files(node).swap_remove(20));
        let mut drive = it.script.cluster.host(node).drive.state();
        drive.directory(group).files[&name].content().flip_bit(100, 0);
    }
    it.fetches(1)?;
    ensure!(it.catches_up()?.1 == 1, "it has used a damaged batch");
    it.script.finish()
}

#[test]
fn an_archive_is_given_up_once_a_copy_would_cost_at_most_twice_as_much() -> Result<()> {
    let mut it = Absence::begin()?;
    it.write(TABLE_ROWS / 2)?;
    ensure!(!it.archive_files(LEADER).is_empty(), "it was given up too soon");
    it.write(TABLE_ROWS / 2)?;
    ensure!(it.archive_files(LEADER).is_empty(), "it is over half as large as the table");
    it.fetches(1)?;
    let (fetched, _) = it.catches_up()?;
    ensure!(fetched <= 2 * TABLE_ROWS * ROW_BYTES, "it has fetched {fetched} bytes");
    it.script.finish()
}

#[test]
fn an_archive_gives_way_before_the_disk_is_low() -> Result<()> {
    let mut it = Absence::begin()?;
    it.write(MISSED_ROWS)?;
    let mut drive = it.script.cluster.host(OTHER).drive.state();
    let used: usize = drive.directories.values().map(|it| it.bytes()).sum();
    drive.capacity_bytes = Some(used as u64 * 100 / 82);
    drop(drive);
    it.script.run_for(ms(500));
    ensure!(it.archive_files(OTHER).is_empty() && !it.archive_files(LEADER).is_empty());
    it.fetches(1)?;
    it.costs_what_it_missed(0)
}

#[test]
fn a_copy_of_the_table_goes_on_after_a_restart() -> Result<()> {
    let mut it = Absence::begin()?;
    it.lose_disk();
    let table_bytes = it.storage(LEADER).table_disk_bytes;
    it.script.cluster.start(AWAY);
    it.wait("it has half", |it| it.storage(AWAY).snapshot_bytes_received > table_bytes / 2)?;
    it.script.cluster.crash(AWAY);
    it.script.cluster.start(AWAY);
    let (fetched, tables) = it.catches_up()?;
    ensure!(tables == 1 && fetched < table_bytes * 6 / 10, "{fetched} more of {table_bytes}");
    it.script.finish()
}

#[test]
fn a_long_copy_waits_for_a_source_that_pauses() -> Result<()> {
    let mut it = Absence::begin()?;
    // So the two peers have no run in common.
    it.script.cluster.stall(OTHER, &[Lane::Merge]);
    it.write(TABLE_ROWS)?;
    it.lose_disk();
    let table_bytes = it.storage(LEADER).table_disk_bytes;
    it.script.cluster.start(AWAY);
    it.wait("it has half", |it| it.storage(AWAY).snapshot_bytes_received > table_bytes / 2)?;
    it.script.cluster.pause(LEADER);
    it.script.run_for(ms(1_500));
    it.script.cluster.resume(LEADER, ms(0));
    let (fetched, _) = it.catches_up()?;
    ensure!(fetched < table_bytes * 11 / 10, "it has fetched {fetched} for {table_bytes}");
    it.script.cluster.stall(OTHER, &[]);
    it.script.finish()
}

/// The leader replicates a sale, and is cut off. The others refound the shard without it, and one then goes back to
/// before that. Its log skips into the new era, of which its outline shows nothing.
#[test]
fn no_missed_log_is_taken_from_a_peer_that_a_founder_has_overruled() -> Result<()> {
    let mut it = Absence::begin()?;
    let (script, others) = (&mut it.script, [C0, C1, C2, OTHER, AWAY]);
    let shard = script.group_of(AWAY);
    let [_, others_backup, backup] = script.back_up(shard);
    script.hold(|_, sent| sent.is_surveyed());
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(500));
    script.cut(&[LEADER], &others);
    script.run_for(ms(10));
    script.lose_held();
    script.reboot_on(OTHER, others_backup);
    script.cluster.start(AWAY);
    it.write(MISSED_ROWS)?;

    let script = &mut it.script;
    script.run_for(ms(500));
    script.hold(|link, sent| link == (LEADER, AWAY) && sent.contains("LogChunk"));
    script.reboot_on(AWAY, backup);
    script.cluster.network.mend(&[(LEADER, AWAY), (AWAY, LEADER)]);
    script.until(script.now() + ms(4_000), "it is sent", |it| !it.cluster.held.is_empty())?;
    script.release();
    script.run_for(ms(3_000));
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

/// The last batch goes on beyond the gap, to a sale that a founder then overrules. Returns that batch, which has
/// yet to reach the replica. The replica is paused and cut off.
fn with_an_overruled_batch() -> Result<(Absence, Held)> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.turn_work = 500;
    let mut it = Absence::begin_with(setup)?;
    // A tally may or may not have followed the last large row.
    let small_entries = Rc::new(Cell::new(0));
    let count = small_entries.clone();
    it.script.hold(move |link, sent| {
        if link == (LEADER, OTHER) && sent.contains("entries: [(") {
            count.set(if sent.len() as u64 > ROW_BYTES { 0 } else { count.get() + 1 });
        }
        false
    });
    it.write(MISSED_ROWS)?;
    let script = &mut it.script;
    let shard = script.group_of(AWAY);
    let last_index =
        |it: &mut Script, node| it.cluster.replica(node, shard).map_or(0, |it| it.last_index);
    // It begins right after the last large row.
    let first = last_index(script, LEADER) + 1 - small_entries.get();
    let last_batch = format!("FetchLog {{ index: {first},");
    (10..40).try_for_each(|seat| script.sell_seat(&seat.to_string()).map(drop))?;
    let [_, backup, _] = script.back_up(shard);
    script.cut(&[OTHER], &[AWAY]);
    script.hold(move |_, sent| sent.contains(&last_batch));
    script.cluster.start(AWAY);
    script.until(script.now() + ms(9_000), "it asks", |it| !it.cluster.held.is_empty())?;
    script.cluster.pause(AWAY);
    let request = script.lose_held().into_iter().find(|(link, _)| *link == (AWAY, LEADER));
    let (link, request) = request.context(LOST_TRACK)?;

    script.hold(|(_, to), sent| to == AWAY || sent.is_surveyed());
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(500));
    script.cut(&[LEADER, OTHER], &[C0, C1, C2]);
    script.lose_held();
    script.hold(|_, sent| sent.contains("LogChunk"));
    script.cluster.network.cut(&[(LEADER, AWAY)]);
    script.cluster.release(link, request);
    script.until(script.now() + ms(500), "it is sent", |it| !it.cluster.held.is_empty())?;
    let batch = script.lose_held();

    script.cluster.crash(LEADER);
    script.reboot_on(OTHER, backup);
    script.reboot_on(LEADER, Directory::default());
    script.cluster.drain(LEADER);
    script.cluster.network.heal();
    script.cut(&[LEADER, OTHER], &[AWAY]);
    it.write(MISSED_ROWS / 2)?;
    Ok((it, batch))
}

/// The batch comes first, and waits for room on the disk until the founder's skip has widened the gap.
#[test]
fn a_batch_that_waits_to_be_applied_is_dropped_when_an_era_begins() -> Result<()> {
    crate::untallied::and_with_tallies(begin_an_era_while_a_batch_waits)
}

fn begin_an_era_while_a_batch_waits() -> Result<()> {
    let (mut it, batch) = with_an_overruled_batch()?;
    let script = &mut it.script;
    script.cluster.resume(AWAY, ms(60_000));
    script.limit_disks(&[AWAY], 1 << 40);
    // Whatever it frees is taken too.
    for _ in 0..40 {
        let space = script.cluster.host(AWAY).drive.state().space();
        script.limit_disks(&[AWAY], (space.total_bytes - space.free_bytes) * 51 / 50);
        script.run_for(ms(20));
    }
    ensure!(script.storage(AWAY)?.disk_short, "{LOST_TRACK}");
    script.cluster.pause(LEADER);
    script.cluster.network.mend(&[(LEADER, AWAY)]);
    batch.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(5));
    script.cluster.network.heal();
    script.run_for(ms(100));
    script.limit_disks(&[AWAY], 1 << 40);
    script.cluster.resume(LEADER, ms(0));
    script.run_for(ms(3_000));
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

/// The batch comes after the founder's term, and just before its skip.
#[test]
fn what_was_fetched_before_a_refounding_is_not_applied_after_it() -> Result<()> {
    crate::untallied::and_with_tallies(deliver_a_batch_after_a_refounding)
}

fn deliver_a_batch_after_a_refounding() -> Result<()> {
    let (mut it, batch) = with_an_overruled_batch()?;
    let script = &mut it.script;
    script.hold(|_, sent| sent.contains("MsgSnapshot"));
    script.cluster.network.mend(&[(OTHER, AWAY), (AWAY, OTHER)]);
    script.cluster.resume(AWAY, ms(60_000));
    script.until(script.now() + ms(900), "it is to skip", |it| !it.cluster.held.is_empty())?;
    script.cluster.pause(AWAY);
    script.cluster.pause(LEADER);
    script.run_for(ms(10));
    script.cluster.network.heal();
    batch.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(5));
    script.release();
    script.run_for(ms(5));
    script.cluster.resume(AWAY, ms(0));
    script.cluster.resume(LEADER, ms(0));
    script.run_for(ms(3_000));
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}
