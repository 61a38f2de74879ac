//! Shards whose large values stay in the files of the log that brought them.

use anyhow::{Context, Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_model::cluster::Retention;
use ledgerline_model::layout::{Change, ClusterVersion, Stage, Versions};
use ledgerline_model::status::Standing;
use ledgerline_protocol::{Request, Tuning};
use ledgerline_sim::cluster::{page_cache::PageCache, platter::Directory};
use ledgerline_sim::readers::Shelf;
use ledgerline_sim::{Dice, Setup, Shape, ms, probes};
use ledgerline_storage::Lane;

use crate::room::{DISK_BYTES, put};
use crate::{C0, LOST_TRACK, SEATS, Script};

const WRITTEN: &str = "a run is written after a value log";

/// A run has about six values.
fn setup(shape: Shape) -> Setup {
    let setup = Setup::steady(shape);
    let tuning = Tuning {
        segment_bytes: 16 << 10,
        checkpoint_log_bytes: 256 << 10,
        checkpoint_table_bytes: 64 << 10,
        catch_up_bytes: 64 << 10,
        run_bytes: 32 << 10,
        chunk_bytes: 64 << 10,
        block_bytes: 1 << 10,
        value_log_percent: 10,
        ..setup.tuning
    };
    Setup { tuning, ..setup }
}

impl Script {
    fn put_keys(&mut self, keys: usize, version: u64) -> Result<()> {
        (0..keys).try_for_each(|key| self.commit(C0, put(key, version)))
    }

    fn with_value_logs(setup: Setup) -> Result<Self> {
        let mut script = Self::with(setup);
        script.put_keys(30, 0)?;
        probes::demand(WRITTEN).map(|()| script)
    }

    /// The names of the segments that a run shares.
    fn shared_segments(&mut self, node: NodeId) -> Vec<String> {
        let (group, drive) = (self.group_of(node), self.cluster.host(node).drive.clone());
        let mut drive = drive.state();
        let files = &drive.directory(group).files;
        let names = |address| files.values().filter(|it| it.address() == address).count();
        let shared =
            files.iter().filter(|it| it.0.starts_with("log-") && names(it.1.address()) > 1);
        shared.map(|it| it.0.clone()).collect()
    }

    /// It has neither thrown its files away nor been given another's.
    fn has_kept_its_own_table(&mut self, node: NodeId) -> Result<()> {
        let storage = self.storage(node)?;
        let files = self.seats_directory(node).files;
        let is_condemned = files.keys().any(|it| it.starts_with("damaged-") && it.contains("log-"));
        ensure!(storage.snapshots_installed == 0 && !is_condemned, "it was rebuilt");
        ensure!(self.standing(node) == Some(Standing::Sound), "it is not sound");
        Ok(())
    }
}

#[test]
fn a_replica_that_dies_at_any_step_of_a_flush_keeps_its_values() -> Result<()> {
    for (steps, cuts_power) in (0..30).flat_map(|it| [(it, false), (it, true)]) {
        let (mut script, node) = (Script::seeded(setup(Shape::default()), steps.into()), SEATS[1]);
        script.put_keys(8, 0)?;
        script.cluster.stall(node, &[Lane::Checkpoint]);
        script.put_keys(8, 1)?;
        script.cluster.host(node).fuse_cuts_power = cuts_power;
        script.cluster.host(node).drive.state().fuse = Some(steps);
        script.cluster.stall(node, &[]);
        script.run_for(ms(500));
        script.cluster.host(node).drive.state().fuse = None;
        script.restart(&[node]);
        (8..24).try_for_each(|key| script.commit(C0, put(key, 0)))?;
        script.restart(&[node]);
        let checked = script.finish().and_then(|()| script.has_kept_its_own_table(node));
        checked.with_context(|| format!("after {steps} steps"))?;
    }
    Ok(())
}

/// After a power cut, a start would otherwise take the keys for a frame that was damaged, and doubt its promises.
#[test]
fn a_flush_waits_until_the_log_has_gone_on_in_another_file() -> Result<()> {
    let (mut script, node) = (Script::with(setup(Shape::default())), SEATS[1]);
    script.cluster.host(node).disk_delay = ms(20);
    let group = script.group_of(node);
    let mut seen = 0;
    for key in 0..30 {
        script.commit_unlogged(C0, put(key, 0))?;
        for _ in 0..200 {
            script.run_for(ms(1));
            let shared = script.shared_segments(node);
            let files = script.cluster.host(node).drive.state().directory(group).files.clone();
            let first_frame = |name: &String| {
                let bytes = &files[name].content().bytes;
                bytes.first_chunk().map_or(0, |&number| u64::from_le_bytes(number))
            };
            let last =
                files.keys().filter(|it| it.starts_with("log-")).max_by_key(|it| first_frame(it));
            ensure!(last.is_none_or(|it| !shared.contains(it)), "its log ends in a run");
            seen += shared.len();
        }
    }
    ensure!(seen > 0, "{LOST_TRACK}");
    script.finish()
}

/// The start finds the file among those that the log no longer needs.
#[test]
fn a_segment_that_a_run_shares_is_not_reused_after_a_restart() -> Result<()> {
    let (mut script, node) = (Script::with(setup(Shape::default())), SEATS[1]);
    script.cluster.stall(node, &[Lane::Cleanup]);
    script.put_keys(30, 0)?;
    let shared = script.shared_segments(node);
    ensure!(shared.len() > 1, "{LOST_TRACK}");
    script.cluster.crash(node);
    script.cluster.stall(node, &[]);
    script.cluster.start(node);
    (30..60).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.finish()?;
    script.has_kept_its_own_table(node)?;
    let files = script.seats_directory(node).files;
    ensure!(shared.iter().all(|it| !files.contains_key(it)), "the log has not let go of them");
    Ok(())
}

/// An operator may cut files called `log-*` short, to free room. No run may still have such a name then.
#[test]
fn a_log_parts_from_a_run_without_waiting_for_the_next_checkpoint() -> Result<()> {
    let (mut script, node) = (Script::with_value_logs(setup(Shape::default()))?, SEATS[0]);
    // Its log cannot be cut while no other replica has the rows.
    script.hold(|_, message| message.contains("Fetch {"));
    script.condemn(SEATS[1]);
    script.cluster.start(SEATS[1]);
    script.run_for(ms(2_000));
    script.cluster.crash(SEATS[2]);
    script.put_keys(16, 1)?;
    script.run_for(ms(1_000));
    ensure!(!script.shared_segments(node).is_empty(), "{LOST_TRACK}");
    let checkpoints = script.storage(node)?.checkpoints;

    script.cluster.start(SEATS[2]);
    script.run_for(ms(3_000));
    ensure!(script.storage(node)?.checkpoints == checkpoints, "{LOST_TRACK}");
    let shared = script.shared_segments(node);
    ensure!(shared.is_empty(), "{shared:?} of an idle replica are also runs");
    probes::demand("a log parts from a run")?;
    script.lose_held();
    script.restart(&[node]);
    script.finish()?;
    script.has_kept_its_own_table(node)
}

#[test]
fn a_log_that_has_lost_all_after_a_value_log_leaves_that_as_it_is() -> Result<()> {
    let (mut script, node) = (Script::with(setup(Shape::default())), SEATS[1]);
    script.cluster.stall(node, &[Lane::Cleanup]);
    script.put_keys(16, 0)?;
    script.cluster.crash(node);
    let (shared, group) = (script.shared_segments(node), script.group_of(node));
    let drive = script.cluster.host(node).drive.clone();
    let file = drive.state().directory(group).files[shared.last().context(LOST_TRACK)?].clone();
    let before = file.content().bytes.clone();
    let mut directory = std::mem::take(drive.state().directory(group));
    directory.files.retain(|name, _| !name.starts_with("log-") || shared.contains(name));
    script.cluster.swap_files(node, group, directory);
    script.cluster.stall(node, &[]);
    script.cluster.start(node);
    probes::demand("a log ends in a file that it shares")?;
    script.put_keys(16, 1)?;
    ensure!(file.content().bytes == before, "it has written to a run");
    script.finish()
}

#[test]
fn a_flush_writes_the_values_again_if_the_log_has_rotted() -> Result<()> {
    let (mut script, node) = (Script::with_value_logs(setup(Shape::default()))?, SEATS[1]);
    script.cluster.stall(node, &[Lane::Checkpoint]);
    script.put_keys(10, 1)?;
    let (group, drive) = (script.group_of(node), script.cluster.host(node).drive.clone());
    let files = drive.state().directory(group).files.clone();
    let logs = files.iter().filter(|it| it.0.starts_with("log-")).map(|it| it.1);
    logs.filter(|it| !it.content().bytes.is_empty()).for_each(|it| it.content().flip_bit(40, 0));
    script.cluster.host(node).doubt(group, ledgerline_sim::cluster::Doubt::Harmed);
    script.cluster.stall(node, &[]);
    script.run_for(ms(500));
    probes::demand("a flush does without a damaged value log")?;
    script.put_keys(20, 2)?;
    script.finish()
}

#[test]
fn values_are_read_from_a_copy_of_the_table_whose_disk_is_cold() -> Result<()> {
    let mut script = Script::with_value_logs(setup(Shape::default()))?;
    let group = script.group_of(SEATS[0]);
    for node in SEATS {
        script.cluster.crash(node);
        script.cluster.swap_files(node, group, Directory::default());
        let cache = PageCache::new(ms(300), Dice::new(0));
        script.cluster.host(node).drive.state().page_cache = Some(cache);
        script.cluster.start(node);
        script.until(script.now() + ms(10_000), "it has a copy", |it| {
            it.standing(node) == Some(Standing::Sound)
                && it.storage(node).is_ok_and(|it| it.snapshots_installed > 0)
        })?;
        script.run_for(ms(1_000));
    }
    script.finish()?;
    probes::demand("a value is read from a value log")
}

#[test]
fn a_backup_of_them_is_restored() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, ..Shape::default() };
    let mut script = Script::with_value_logs(setup(shape))?;
    let shelf = Shelf::new(script.tasks().world.clone());
    script.archive_to(&shelf)?;
    script.keep_archiving(&shelf);
    script.put_keys(10, 1)?;
    script.finish_archive(&shelf).map(drop)
}

#[test]
fn a_shard_that_has_them_is_split() -> Result<()> {
    let mut script = Script::with_value_logs(setup(Shape::default()).with_spares(6, 0))?;
    let parent = script.group_of(SEATS[0]);
    script.ask_to_replace(&[parent], false);
    script.put_keys(10, 1)?;
    script.until(script.now() + ms(20_000), "it is over", |it| it.stage() == Some(Stage::Done))?;
    script.put_keys(5, 2)?;
    script.finish()
}

/// No replica can turn to another for a copy, and trimming frees nothing of such runs.
#[test]
fn disks_that_another_program_fills_get_back_the_room_of_overwritten_values() -> Result<()> {
    let retention = Retention { versions_s: 60, ..Retention::default() };
    let mut script = Script::with(setup(Shape { retention, ..Shape::default() }));
    script.limit_disks(&SEATS, 100 * DISK_BYTES);
    (0..4).try_for_each(|version| script.put_keys(40, version))?;
    script.run_for(ms(65_000));
    let before = SEATS.map(|node| script.storage(node).map_or(0, |it| it.table_disk_bytes));
    SEATS.iter().for_each(|&node| script.leave_free(node, 16 << 10));
    script.until(script.now() + ms(60_000), "they have freed those values", |script| {
        let has_freed = |(node, before): (NodeId, u64)| {
            script.storage(node).is_ok_and(|it| it.table_disk_bytes < 400 << 10 && before > 1 << 20)
        };
        SEATS.into_iter().zip(before).all(has_freed)
    })?;
    probes::demand("a compaction begins with runs that have value logs")?;
    script.run_for(ms(2_000));
    script.commit(C0, put(0, 9))?;
    script.finish()?;
    SEATS.into_iter().try_for_each(|node| script.has_kept_its_own_table(node))
}

#[test]
fn none_is_made_until_the_upgrade_is_finished() -> Result<()> {
    let first = ClusterVersion::OLDEST;
    let mut script = Script::with(setup(Shape::default()).with_first_version(first));
    script.put_keys(30, 0)?;
    ensure!(probes::demand(WRITTEN).is_err(), "the earlier build could not read that run");
    let (required, active) = (ClusterVersion::VALUE_LOGS, ClusterVersion::VALUE_LOGS);
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.put_keys(20, 1)?;
    probes::demand(WRITTEN)?;
    script.finish()
}

/// To wait for a slow disk would spare it a few keys, and cost it the values.
#[test]
fn only_a_flush_that_writes_its_values_may_be_put_off() -> Result<()> {
    let deferrable = |value_log_percent| {
        let mut setup = setup(Shape::default());
        setup.tuning.value_log_percent = value_log_percent;
        let mut script = Script::with(setup);
        script.put_keys(30, 0)?;
        script.cluster.deferrable_flushes = 0;
        script.put_keys(30, 1)?;
        let count = script.cluster.deferrable_flushes;
        script.finish().map(|()| count)
    };
    let (with, without) = (deferrable(10)?, deferrable(101)?);
    // Not every segment can be kept.
    ensure!(3 * with < 2 * without, "{with} with value logs, and {without} without");
    Ok(())
}
