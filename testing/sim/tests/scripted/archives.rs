//! What the coordinators keep for archivers and the change feed, and what they give up.

use anyhow::{Result, ensure};
use ledgerline_archive::restore::Instant;
use ledgerline_model::{Rejection, Timestamp, kv, status::Work};
use ledgerline_protocol::Tuning;
use ledgerline_sim::clients::ops;
use ledgerline_sim::readers::{Consumer, Shelf, at_once, restore_and_check};
use ledgerline_sim::{Dice, Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

impl Script {
    /// A few commits make a checkpoint, and memory keeps next to nothing of the log before it.
    pub fn with_short_logs() -> Result<(Self, Shelf)> {
        let setup = Setup::steady(Shape::default());
        let tuning = Tuning { checkpoint_log_bytes: 32 << 10, catch_up_bytes: 1, ..setup.tuning };
        let mut script = Self::with(Setup { tuning, ..setup });
        script.sell_tickets(30)?;
        let shelf = Shelf::new(script.tasks().world.clone());
        Ok((script, shelf))
    }

    pub fn sell_tickets(&mut self, count: usize) -> Result<()> {
        (0..count).try_for_each(|_| self.commit(C0, vec![ops::add("gala", "sold", 1, None, None)]))
    }

    fn reboot_coordinators(&mut self) {
        [C0, C1, C2].into_iter().for_each(|node| self.cluster.cut_power(node));
        [C0, C1, C2].into_iter().for_each(|node| self.cluster.start(node));
        self.run_for(ms(3_000));
    }

    /// The decision group's files of old log, and for how long its archive has stood still.
    pub fn trail(&mut self) -> (u64, u64) {
        let group = self.setup.topology.decision_groups()[0].id;
        let replica = self.cluster.replica(C1, group).expect("it is up");
        let Work::Decision(stats) = replica.work else { unreachable!() };
        (replica.storage.trail_bytes, stats.archive_age_s)
    }

    /// Another program takes whatever they free meanwhile.
    pub fn keep_the_coordinators_full_for(&mut self, time_ms: u64) {
        let drives = [C0, C1, C2].map(|node| self.cluster.host(node).drive.clone());
        self.limit_disks(&[C0, C1, C2], 1 << 40);
        drives.iter().for_each(|it| it.state().has_greedy_neighbour = true);
        self.run_for(ms(time_ms));
        drives.iter().for_each(|it| it.state().has_greedy_neighbour = false);
        self.limit_disks(&[C0, C1, C2], 1 << 40);
    }

    pub fn keep_archiving(&mut self, shelf: &Shelf) {
        let shelf = shelf.clone();
        self.tasks().spawn(async move {
            _ = shelf.archive_during(async |_| std::future::pending::<()>().await).await;
        });
        self.run_for(ms(1_000));
    }

    /// Checks a restore of everything, and returns how many chains the archive has.
    pub fn finish_archive(&mut self, shelf: &Shelf) -> Result<usize> {
        self.finish()?;
        self.archive_to(shelf)?;
        restore_and_check(self, shelf, Instant::Latest, &mut Dice::new(1))?;
        Ok(at_once(async { shelf.archive().await?.verify(&|_| ()).await })?.len())
    }
}

#[test]
fn a_consumer_that_was_away_through_a_power_cut_misses_nothing() -> Result<()> {
    let (mut script, _) = Script::with_short_logs()?;
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    script.tasks().spawn(consumer.clone().follow(world.clone()));
    script.run_for(ms(2_000));
    ensure!(consumer.expiries() == 1, "nobody had asked for the first sales to be kept");
    script.tasks().kill_all();
    script.sell_tickets(60)?;
    script.reboot_coordinators();
    script.tasks().spawn(consumer.clone().follow(world));
    script.finish()?;
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 1);
    Ok(())
}

#[test]
fn an_archive_that_could_not_be_written_raises_an_alert_and_then_goes_on_without_a_gap()
-> Result<()> {
    let (mut script, shelf) = Script::with_short_logs()?;
    script.archive_to(&shelf)?;
    script.keep_archiving(&shelf);
    shelf.failure_percent.set(100);
    script.sell_tickets(60)?;
    script.reboot_coordinators();
    script.run_for(ms(125_000));
    let (bytes, age_s) = script.trail();
    ensure!(bytes > 0 && age_s >= 120, "{bytes} bytes are kept after {age_s} s");
    shelf.failure_percent.set(0);
    script.run_for(ms(3_000));
    let (left, age_s) = script.trail();
    ensure!(left < bytes / 10 && age_s == 0, "{left} bytes are kept after {age_s} s");
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1);
    Ok(())
}

/// Reads succeed, so each round gets as far as writing its segment.
#[test]
fn log_that_was_read_but_could_not_be_written_is_still_held() -> Result<()> {
    let (mut script, shelf) = Script::with_short_logs()?;
    script.archive_to(&shelf)?;
    script.keep_archiving(&shelf);
    shelf.takes_no_new_files.set(true);
    script.sell_tickets(60)?;
    script.run_for(ms(3_000));
    shelf.takes_no_new_files.set(false);
    script.run_for(ms(3_000));
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1, "the archive has a gap");
    Ok(())
}

#[test]
fn a_disk_that_fills_gives_up_the_log_of_an_absent_archiver_which_then_takes_a_new_base()
-> Result<()> {
    let (mut script, shelf) = Script::with_short_logs()?;
    let early = script.archive_to(&shelf)?;
    script.sell_tickets(60)?;
    ensure!(script.trail().0 > 0);
    script.keep_the_coordinators_full_for(12_000);
    ensure!(script.trail().0 == 0);
    for node in [C0, C1, C2] {
        let mut drive = script.cluster.host(node).drive.state();
        let used: usize = drive.directories.values().map(|it| it.bytes()).sum();
        drive.capacity_bytes = Some(used as u64 * 100 / 83);
    }
    script.run_for(ms(500));
    script.sell_tickets(3)?;
    for node in [C0, C1, C2] {
        script.cluster.host(node).drive.state().capacity_bytes = None;
    }
    ensure!(script.finish_archive(&shelf)? == 2);
    restore_and_check(&script, &shelf, Instant::At(early), &mut Dice::new(2)).map(drop)
}

#[test]
fn a_base_that_a_paused_archiver_writes_after_its_number_was_pruned_does_no_harm() -> Result<()> {
    let (mut script, shelf) = Script::with_short_logs()?;
    let paused = shelf.with_a_pause_before_bases(ms(30_000));
    script.tasks().spawn(async move {
        _ = paused.archive_during(async |it| it.take_base().await).await;
    });
    script.run_for(ms(5_000));
    for _ in 0..2 {
        script.sell_tickets(10)?;
        let other = shelf.clone();
        script.complete(async move {
            other.archive_during(async |it| it.take_base().await).await
        })??;
    }
    let prune = || at_once(async { shelf.archive().await?.prune(u64::MAX).await });
    let has_the_first = || shelf.files.borrow().contains_key("bases/000000");
    prune()?;
    ensure!(!has_the_first(), "{LOST_TRACK}");
    script.until(script.now() + ms(30_000), "it has woken", |_| has_the_first())?;
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1);
    prune()?;
    ensure!(!has_the_first(), "it is never cleared away");
    Ok(())
}

#[test]
fn a_consumer_whose_backlog_is_kept_between_pages_gets_each_commit_once() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { decision_groups: 2, ..Shape::default() }));
    script.sell_tickets(100)?;
    for _ in 0..10 {
        let (consumer, world) = (Consumer::with_one_coordinator(), script.tasks().world.clone());
        script.tasks().spawn(consumer.clone().follow(world));
        consumer.check(&mut script)?;
        ensure!(consumer.expiries() == 0);
        script.tasks().kill_all();
    }
    Ok(())
}

#[test]
fn a_restore_has_an_addition_that_a_later_one_had_overtaken_in_the_base() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { decision_groups: 2, ..Shape::default() }));
    let shelf = Shelf::new(script.tasks().world.clone());
    script.sell_tickets(1)?;
    script.hold(|link, sent| link.0 != C2 && sent.carries_a_finish());
    for node in [C0, C2] {
        let ask = script.led_by(node, vec![ops::add("gala", "sold", 1, None, None)]);
        script.decide(node, ask)?;
    }
    script.run_for(ms(100));
    script.archive_to(&shelf)?;
    script.release();
    script.finish_archive(&shelf).map(drop)
}

impl Script {
    fn pin(&mut self, ttl_s: u32, snapshot: Option<Timestamp>) -> Result<Timestamp> {
        let world = self.tasks().world.clone();
        self.complete(async move { world.pin(ttl_s, snapshot).await })?
    }

    /// `None` if the snapshot has expired.
    fn count_seats(&mut self, snapshot: Timestamp) -> Result<Option<usize>> {
        let world = self.tasks().world.clone();
        match self.complete(async move { world.export(0, snapshot).await })? {
            Err(error) if error.downcast_ref() == Some(&Rejection::SnapshotExpired) => Ok(None),
            export => Ok(Some(export?.rows.len())),
        }
    }

    /// Pins a snapshot that has one seat, and sells a second.
    fn with_a_pin(ttl_s: u32) -> Result<(Self, Timestamp)> {
        let mut script = Self::forgetful(3);
        script.commit(C0, vec![ops::put("gala", "1", "ann")])?;
        let snapshot = script.pin(ttl_s, None)?;
        script.commit(C0, vec![ops::put("gala", "1", "bo"), ops::put("gala", "2", "bo")])?;
        script.run_for(ms(10_000));
        ensure!(script.count_seats(snapshot)? == Some(1));
        Ok((script, snapshot))
    }
}

#[test]
fn a_pin_outlasts_power_cuts_and_then_lapses() -> Result<()> {
    let (mut script, snapshot) = Script::with_a_pin(40)?;
    script.reboot_coordinators();
    SEATS.into_iter().for_each(|node| script.cluster.cut_power(node));
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(15_000));
    ensure!(script.count_seats(snapshot)? == Some(1));
    script.run_for(ms(20_000));
    ensure!(script.count_seats(snapshot)?.is_none() && script.pin(40, Some(snapshot)).is_err());
    Ok(())
}

#[test]
fn a_disk_that_fills_breaks_a_pin() -> Result<()> {
    let (mut script, snapshot) = Script::with_a_pin(600)?;
    for node in SEATS {
        let mut drive = script.cluster.host(node).drive.state();
        let used: usize = drive.directories.values().map(|it| it.bytes()).sum();
        drive.capacity_bytes = Some(used as u64 * 100 / 83);
    }
    script.run_for(ms(6_000));
    ensure!(script.count_seats(snapshot)?.is_none());
    Ok(())
}

/// An entry is merged by the mark before it, so a quiet group's next commit is read ahead of a busy one's earlier ones.
#[test]
fn a_restore_orders_the_commits_of_two_groups_to_one_seat() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let shelf = Shelf::new(script.tasks().world.clone());
    script.archive_to(&shelf)?;
    script.keep_archiving(&shelf);
    for (seat, busy, quiet) in [("1", C0, C2), ("2", C2, C0), ("3", C0, C2)] {
        let refund = ops::kv("block", seat, kv::Change::Delete, None);
        let [first, second] = ["ann", "bob"].map(|buyer| ops::take("block", seat, buyer));
        for (leader, op) in [(busy, first), (busy, refund), (quiet, second)] {
            let ask = script.led_by(leader, vec![op]);
            script.decide(C1, ask)?;
        }
    }
    script.finish_archive(&shelf).map(drop)
}

#[test]
fn a_pin_outlasts_a_restart_in_which_the_coordinators_are_late() -> Result<()> {
    let (mut script, snapshot) = Script::with_a_pin(600)?;
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    script.restart(&SEATS);
    script.run_for(ms(15_000));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    ensure!(script.count_seats(snapshot)? == Some(1));
    Ok(())
}

#[test]
fn a_pin_holds_on_an_empty_disk_that_is_smaller_than_the_logs_memory() -> Result<()> {
    let (mut script, snapshot) = Script::with_a_pin(600)?;
    let bytes = script.setup.tuning.log_bytes as u64;
    for node in SEATS {
        script.cluster.host(node).drive.state().capacity_bytes = Some(bytes);
    }
    script.run_for(ms(10_000));
    ensure!(script.count_seats(snapshot)? == Some(1));
    Ok(())
}

#[test]
fn a_pin_that_a_filling_disk_has_broken_cannot_be_renewed() {
    let (mut script, snapshot) = Script::with_a_pin(600).unwrap();
    for node in SEATS {
        let mut drive = script.cluster.host(node).drive.state();
        let used: usize = drive.directories.values().map(|it| it.bytes()).sum();
        drive.capacity_bytes = Some(used as u64 * 100 / 83);
    }
    script.run_for(ms(6_000));
    assert!(script.count_seats(snapshot).unwrap().is_none(), "{LOST_TRACK}");
    assert!(script.pin(600, Some(snapshot)).is_err(), "a broken pin was renewed");
}
