//! An operator deletes files of the log, to free a disk. What is left may be the last copy of the
//! table, and no replica may delete it until the others have made up for it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_model::status::Standing;
use ledgerline_protocol::Admin;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::{Directory, Edit};
use ledgerline_sim::{Setup, Shape, ms};
use ledgerline_storage::PAGE_BYTES;

use crate::{C0, LOST_TRACK, SEATS, Script};

/// Every replica of seats has several runs, and several files of log.
pub fn with_a_table() -> Result<Script> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.checkpoint_table_bytes = 4 << 10;
    setup.tuning.segment_bytes = 8 * PAGE_BYTES as u64;
    let mut script = Script::with(setup);
    for seat in 0..12 {
        script.commit(C0, vec![ops::take("block", &seat.to_string(), &"sold".repeat(500))])?;
    }
    script.run_for(ms(300));
    Ok(script)
}

impl Script {
    pub fn seats_directory(&mut self, node: NodeId) -> Directory {
        let seats = self.group_of(node);
        self.cluster.host(node).drive.state().directory(seats).copy()
    }

    /// What is in the files whose names begin so.
    pub fn contents(&mut self, node: NodeId, prefix: &str) -> BTreeSet<Vec<u8>> {
        let files = self.seats_directory(node).files.into_iter();
        let chosen = files.filter(|(name, _)| name.starts_with(prefix));
        chosen.map(|(_, file)| file.content().bytes.clone()).collect()
    }

    /// Stops the node and deletes the files that `picks` is true of. Returns what its runs hold.
    fn delete(&mut self, node: NodeId, picks: impl Fn(&str) -> bool) -> BTreeSet<Vec<u8>> {
        self.cluster.crash(node);
        let (runs, mut directory) = (self.contents(node, "run-"), self.seats_directory(node));
        for name in directory.files.clone().into_keys().filter(|name| picks(name)) {
            directory.edit(Edit { remove: Some(name), add: None });
        }
        let seats = self.group_of(node);
        self.cluster.swap_files(node, seats, directory.copy());
        assert!(!runs.is_empty(), "{LOST_TRACK}");
        runs
    }

    pub fn still_has(&mut self, node: NodeId, runs: &BTreeSet<Vec<u8>>) -> Result<()> {
        let gone = runs.difference(&self.contents(node, "")).count();
        ensure!(gone == 0, "node {node} has destroyed {gone} of its {} runs", runs.len());
        Ok(())
    }
}

fn is_log(name: &str) -> bool {
    name.starts_with("log-")
}

#[test]
fn a_table_outlives_its_log() -> Result<()> {
    let mut script = with_a_table()?;
    let runs = SEATS.map(|node| script.delete(node, is_log));
    // A restart finds a new log, which knows nothing of the table either.
    for _ in 0..2 {
        SEATS.iter().for_each(|&node| script.cluster.start(node));
        script.run_for(ms(3_000));
        let seats = script.group_of(SEATS[0]);
        ensure!(script.cluster.leader(seats).is_none(), "the shard serves without its table");
        SEATS.iter().zip(&runs).try_for_each(|(&node, runs)| script.still_has(node, runs))?;
        SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
    }
    Ok(())
}

/// The third replica catches up with two that were vouched for, which proves nothing.
#[test]
fn a_vouch_for_an_empty_disk_deletes_nothing_on_any_replica() -> Result<()> {
    let (mut script, [a, b, c]) = (with_a_table()?, SEATS);
    let seats = script.group_of(a);
    script.cluster.has_lost_data = true;
    let runs = SEATS.map(|node| script.delete(node, |name| name == "identity"));
    SEATS.iter().for_each(|&node| script.cluster.start(node));
    for node in [a, b] {
        script.cluster.admin(node, Admin::Vouch(seats));
    }
    for _ in 0..2 {
        let is_sound = |script: &mut Script| script.standing(c) == Some(Standing::Sound);
        script.until(script.now() + ms(5_000), "the third is sound", is_sound)?;
        script.run_for(ms(1_000));
        SEATS.iter().zip(&runs).try_for_each(|(&node, runs)| script.still_has(node, runs))?;
        SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
        SEATS.iter().for_each(|&node| script.cluster.start(node));
    }
    Ok(())
}

/// They know of no loss, but an operator who does not say that they were only rebooted may have restored them.
#[test]
fn nor_does_a_vouch_for_disks_that_look_intact() -> Result<()> {
    let (mut script, [a, b, c]) = (with_a_table()?, SEATS);
    let seats = script.group_of(a);
    script.cluster.has_lost_data = true;
    SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
    script.delete(c, |name| name == "identity");
    [a, b].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(500));
    for node in [a, b] {
        script.cluster.admin(node, Admin::Vouch(seats));
    }
    script.cluster.start(c);
    script.await_all_sound()?;
    script.run_for(ms(2_000));
    ensure!(script.storage(c)?.set_aside_bytes > 0, "it has deleted what it had set aside");
    Ok(())
}

/// No witness is left, and what remains of each log may pass for a whole one.
#[test]
fn a_missing_file_of_the_log_is_noticed_after_a_reboot() -> Result<()> {
    let mut script = with_a_table()?;
    let node = SEATS[1];
    script.cluster.cut_power(node);
    let (seats, whole) = (script.group_of(node), script.seats_directory(node));
    script.cut(&[node], &[SEATS[0], SEATS[2]]);
    for missing in whole.files.keys().filter(|name| is_log(name)) {
        script.cluster.cut_power(node);
        script.cluster.swap_files(node, seats, whole.copy());
        let runs = script.delete(node, |name| name == missing);
        script.cluster.start(node);
        script.run_for(ms(100));
        script.still_has(node, &runs)?;
        let standing = script.standing(node);
        let is_lost = matches!(standing, Some(Standing::Suspect { lost: true, .. }));
        ensure!(is_lost, "without {missing} it is {standing:?}");
    }
    script.finish()
}

#[test]
fn one_replica_without_its_log_is_rebuilt_and_then_tidies_up() -> Result<()> {
    let (mut script, node) = (with_a_table()?, SEATS[1]);
    script.delete(node, is_log);
    script.cluster.start(node);
    let is_tidy = |script: &mut Script| script.contents(node, "damaged-").is_empty();
    ensure!(!is_tidy(&mut script), "it has set nothing aside");
    script.until(script.now() + ms(5_000), "it has removed what it set aside", is_tidy)?;
    ensure!(script.standing(node) == Some(Standing::Sound), "it removed them too soon");
    script.finish()
}

/// As when the disks are not mounted yet.
#[test]
fn a_start_on_empty_directories_leaves_the_intact_ones_as_good_as_they_were() -> Result<()> {
    let mut script = with_a_table()?;
    let seats = script.group_of(SEATS[0]);
    SEATS.iter().for_each(|&node| script.cluster.crash(node));
    let intact = SEATS.map(|node| script.cluster.swap_files(node, seats, Directory::default()));
    SEATS.iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(3_000));
    ensure!(script.cluster.leader(seats).is_none(), "the shard serves without its table");
    SEATS.iter().for_each(|&node| script.cluster.crash(node));
    for (node, directory) in SEATS.into_iter().zip(intact) {
        script.cluster.swap_files(node, seats, directory);
        script.cluster.start(node);
    }
    script.commit(C0, vec![ops::take("block", "the next", "ann")])?;
    script.finish()
}

/// The empty one has acknowledged a sale by then, which the other lacks.
#[test]
fn a_directory_is_old_once_an_empty_one_has_served_in_its_place() -> Result<()> {
    let (mut script, [leader, node, other]) = (Script::forgetful(60), SEATS);
    let seats = script.group_of(node);
    script.commit(C0, vec![ops::take("block", "1", "zoe")])?;
    script.run_for(ms(500));
    script.cluster.crash(node);
    let first = script.cluster.swap_files(node, seats, Directory::default());
    // So it acknowledges entries, but never becomes sound.
    script.hold(|_, message| message.contains("Offer"));
    script.cluster.start(node);
    script.run_for(ms(500));
    script.cluster.crash(other);
    script.commit(C0, vec![ops::take("block", "the next", "ann")])?;
    ensure!(script.standing(node) != Some(Standing::Sound), "{LOST_TRACK}");
    [leader, node].into_iter().for_each(|it| script.cluster.crash(it));
    script.cluster.swap_files(node, seats, first);
    script.cluster.start(node);
    let standing = script.standing(node);
    ensure!(matches!(standing, Some(Standing::Suspect { lost: true, .. })), "it is {standing:?}");
    script.lose_held();
    script.finish()
}

/// An operator puts the logs back, and gives the runs that were set aside their old names.
#[test]
fn a_majority_that_gets_its_files_back_loses_nothing() -> Result<()> {
    let (mut script, [a, b, away]) = (with_a_table()?, SEATS);
    let seats = script.group_of(a);
    script.cluster.crash(away);
    script.commit(C0, vec![ops::take("block", "on two disks", "ann")])?;
    [a, b].into_iter().for_each(|node| script.cluster.crash(node));
    let logs = [a, b].map(|node| script.seats_directory(node));
    for node in [a, b] {
        script.delete(node, is_log);
    }
    SEATS.iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(3_000));
    ensure!(script.cluster.leader(seats).is_none(), "the shard serves without a sale");

    for (node, mut restored) in [a, b].into_iter().zip(logs) {
        script.cluster.crash(node);
        restored.files.retain(|name, _| !name.starts_with("run-"));
        for (name, file) in script.seats_directory(node).files {
            let old_name = name.strip_prefix("damaged-1-").map(String::from);
            restored.files.extend(old_name.map(|name| (name, file)));
        }
        script.cluster.swap_files(node, seats, restored.copy());
        script.cluster.start(node);
    }
    script.commit(C0, vec![ops::take("block", "the next", "bob")])?;
    script.finish()
}
