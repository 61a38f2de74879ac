//! A decision group's checkpoint begins as an outline without the feeds. It waits for the shards to
//! log those commits, and is filled with any that they have not.

use anyhow::{Context, Result, ensure};
use ledgerline_model::Op;
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Setup, Shape, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

impl Script {
    /// The fewest that any replica of the decision group has taken.
    fn decision_checkpoints(&mut self) -> Result<u64> {
        let group = self.setup.topology.decision_groups()[0].id;
        let taken = |node| self.cluster.replica(node, group).map(|it| it.storage.checkpoints);
        [C0, C1, C2].map(taken).into_iter().min().flatten().context("one is down")
    }
}

fn sale() -> Vec<Op> {
    vec![ops::add("stock", "sold", 1, None, None)]
}

/// Sales go on while the checkpoint waits. Those before it must be in it, and the rest must not.
#[test]
fn a_checkpoint_that_can_wait_no_longer_keeps_what_a_shard_has_not_logged() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.checkpoint_log_bytes = 64 << 10;
    let mut script = Script::with(setup);
    SEATS.iter().for_each(|&node| script.cluster.stall(node, &[Lane::Log]));
    // The first may have begun before any sale.
    let (wanted, mut sales) = (script.decision_checkpoints()? + 2, 0);
    while script.decision_checkpoints()? < wanted {
        ensure!(sales < 200, "the checkpoint waits for ever");
        script.commit_unlogged(C0, sale())?;
        sales += 1;
    }
    script.commit_unlogged(C0, sale())?;
    sales += 1;
    ensure!(script.kept() == Some(sales), "{LOST_TRACK}");

    for node in [C0, C1, C2].into_iter().chain(SEATS) {
        script.cluster.crash(node);
        script.cluster.stall(node, &[]);
        script.cluster.start(node);
    }
    let decision = script.setup.topology.decision_groups()[0].id;
    script.await_leader(decision)?;
    let seats = script.group_of(SEATS[0]);
    let heir = script.await_leader(seats)?;
    let replayed = script.shard_stats(heir).map(|stats| stats.replayed);
    ensure!(replayed == Some(sales), "{replayed:?} of {sales} sales were run again");
    script.finish()
}

#[test]
fn an_inquiry_finds_a_commit_that_came_back_from_a_checkpoint() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.checkpoint_log_bytes = 64 << 10;
    let mut script = Script::with(setup);
    script.hold(|(_, to), message| to == SEATS[0] && message.is_finish());
    script.commit_unlogged(C0, sale())?;
    let wanted = script.decision_checkpoints()? + 2;
    for account in 0.. {
        if script.decision_checkpoints()? >= wanted {
            break;
        }
        ensure!(account < 200, "the checkpoint waits for ever");
        script.commit_unlogged(C0, vec![ops::open(&account.to_string(), false)])?;
    }
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    script.lose_held();
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.until(script.now() + ms(5_000), "the sale is logged", |it| it.kept() == Some(0))?;
    script.finish()
}

/// Otherwise it would stand back for other work, and on busy cores never catch up.
#[test]
fn a_checkpoint_is_urgent_only_while_checkpoints_have_fallen_behind() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.checkpoint_table_bytes = 16 << 10;
    let (mut script, mut keys) = (Script::with(setup), 0..);
    let mut write = |script: &mut Script, kib| {
        keys.by_ref().take(kib).try_for_each(|key: u32| {
            script.commit(C0, vec![ops::put("block", &key.to_string(), &"x".repeat(1 << 10))])
        })
    };
    write(&mut script, 50)?;
    ensure!(script.cluster.urgent_checkpoints == 0, "one was urgent, though none was late");

    script.cluster.stall(SEATS[1], &[Lane::Checkpoint]);
    write(&mut script, 55)?;
    script.cluster.stall(SEATS[1], &[]);
    script.run_for(ms(3_000));
    // The stalled one is begun again, and the next is urgent from its start.
    ensure!(script.cluster.urgent_checkpoints == 2, "the two that were late were not both urgent");

    write(&mut script, 50)?;
    ensure!(script.cluster.urgent_checkpoints == 2, "they stay urgent");
    script.finish()
}

/// A slow disk holds a shard's flush up for as long as it likes, and an overfull table stops the shard's writes.
#[test]
fn a_flush_that_is_held_up_is_hurried_once_and_before_the_table_is_overfull() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.checkpoint_table_bytes = 16 << 10;
    let mut script = Script::with(setup);
    script.commit(C0, sale())?;
    let leader = script.await_leader(script.group_of(SEATS[0]))?;
    script.cluster.stall(leader, &[Lane::Checkpoint]);
    let mut written_kib = 0;
    while script.cluster.urgent_checkpoints == 0 {
        // One checkpoint's worth is frozen, and four more would be too many.
        ensure!(written_kib < 5 * 16, "the flush still stands back");
        script
            .commit(C0, vec![ops::put("block", &written_kib.to_string(), &"x".repeat(1 << 10))])?;
        script.run_for(ms(300));
        written_kib += 1;
    }
    ensure!(written_kib > 2 * 16, "it was hurried after only {written_kib} KiB");
    script.commit(C0, sale())?;
    script.run_for(ms(1_000));
    ensure!(script.cluster.urgent_checkpoints == 1, "it was begun again more than once");
    script.cluster.stall(leader, &[]);
    script.finish()
}

/// On a slow disk they would fall behind for good, and the log would grow by ever more files.
#[test]
fn the_checkpoints_that_release_a_full_decision_log_do_not_stand_back() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    (setup.tuning.checkpoint_log_bytes, setup.tuning.segment_bytes) = (64 << 10, 16 << 10);
    let mut script = Script::with(setup);
    (0..100).try_for_each(|_| script.commit(C0, sale()))?;
    script.run_for(ms(1_000));
    let (taken, urgent) = (script.decision_checkpoints()?, script.cluster.urgent_checkpoints);
    ensure!(taken >= 3, "{LOST_TRACK}");
    // Each replica's first one may come early.
    ensure!(
        urgent >= 3 * (taken - 1),
        "three replicas took {taken} each, and {urgent} were urgent"
    );
    script.finish()
}

/// The next start would have to read them all.
#[test]
fn the_files_that_a_late_checkpoint_added_to_the_log_are_not_kept() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    (setup.tuning.checkpoint_log_bytes, setup.tuning.segment_bytes) = (64 << 10, 16 << 10);
    let (mut script, node) = (Script::with(setup), SEATS[1]);
    let log_bytes_after = |script: &mut Script, sales| {
        (0..sales).try_for_each(|_| script.commit(C0, sale()))?;
        script.run_for(ms(2_000));
        script.storage(node).map(|it| it.log_disk_bytes)
    };
    let usual = log_bytes_after(&mut script, 60)?;
    script.cluster.stall(node, &[Lane::Checkpoint]);
    ensure!(log_bytes_after(&mut script, 300)? > 6 * usual, "{LOST_TRACK}");
    script.cluster.stall(node, &[]);
    let after = log_bytes_after(&mut script, 60)?;
    ensure!(after <= 3 * usual, "the log has {after} bytes, and had {usual}");
    script.finish()
}
