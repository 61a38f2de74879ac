//! Commits name parcels beside an archiver that keeps up. Its archive must have every body, whatever a minority loses.

use std::cell::{Cell, RefCell};
use std::{rc::Rc, sync::Arc, time::Duration};

use anyhow::Context;
use ledgerline_archive::{Archiver, Progress, restore::Instant};
use ledgerline_model::{Timestamp, layout::Layout};
use ledgerline_protocol::lending::Hold;
use ledgerline_sim::readers::{World, at_once, restore_and_check};

use super::*;

const LENT: &str = "an archiver is lent a parcel";
const RELOGGED: &str = "a parcel that an archiver has not read is logged whole";

impl Script {
    /// The archive has a base, and the archiver has been lent parcels.
    fn archiving(setup: Setup, seed: u64) -> Result<(Self, Shelf)> {
        let mut script = Self::seeded(setup, seed);
        script.outgrow_the_beginning()?;
        let shelf = Shelf::new(script.tasks().world.clone());
        script.archive_to(&shelf)?;
        script.start_an_archiver(&shelf);
        script.sell_for(1_500);
        Ok((script, shelf))
    }

    fn archiving_parcels() -> Result<(Self, Shelf)> {
        let archiving = Self::archiving(setup(), 0)?;
        probes::demand("an archiver is lent a parcel").map(|()| archiving)
    }

    /// Its last sales have named parcels, and the shards have logged them. So only the archive needs those.
    fn with_unread_parcels() -> Result<(Self, Shelf)> {
        let (mut script, shelf) = Self::archiving_parcels()?;
        script.tasks().kill_all();
        script.sell_for(300);
        script.run_for(ms(700));
        probes::demand(NAMED)?;
        ensure!(script.cluster.live_parcels(DECISION).len() > 10, "they have been released");
        Ok((script, shelf))
    }

    fn start_an_archiver(&mut self, shelf: &Shelf) {
        let shelf = shelf.clone();
        self.tasks().spawn(async move {
            _ = shelf.archive_during(async |_| std::future::pending::<()>().await).await;
        });
    }

    /// Starts a sale in every tenth millisecond, and waits for none.
    fn sell_for(&mut self, millis: u64) {
        for _ in 0..millis / 10 {
            let seat = self.now().as_millis().to_string();
            let order = doc::Change::Put(Json(format!(r#""{}""#, seat.repeat(20))));
            let sale = vec![ops::take("block", &seat, "ann"), ops::doc("ann", &seat, order, None)];
            let ask = self.transaction(sale);
            self.send(C0, ask, ms(5_000));
            self.run_for(ms(10));
        }
    }

    /// A restore then takes every sale from the archived log, since no later base is taken.
    fn finish_without_a_gap(&mut self, shelf: &Shelf) -> Result<()> {
        self.tasks().kill_all();
        ensure!(self.finish_archive(shelf)? == 1, "the archive has a gap");
        Ok(())
    }
}

#[test]
fn an_archiver_that_keeps_up_has_no_body_logged_whole() -> Result<()> {
    let (mut script, shelf) = Script::archiving_parcels()?;
    for _ in 0..5 {
        script.sell_for(1_000);
        let probes = probe::take();
        ensure!(probes.contains(NAMED) && probes.contains(LENT), "parcels have ended");
        ensure!(!probes.contains(RELOGGED) && !probes.contains(REBUILT));
    }
    script.run_for(ms(1_500));
    ensure!(script.cluster.live_parcels(DECISION).is_empty(), "the archive has them");
    script.finish_without_a_gap(&shelf)
}

/// An archiver is slow just when the machines are, so that must not add to their work.
#[test]
fn nor_has_one_that_is_five_seconds_behind() -> Result<()> {
    let tuning = Tuning { archive_lag: Tuning::default().archive_lag, ..setup().tuning };
    let (mut script, shelf) = Script::archiving(Setup { tuning, ..setup() }, 0)?;
    script.tasks().kill_all();
    for second in 0..10 {
        if second == 5 {
            script.start_an_archiver(&shelf);
        }
        probe::take();
        script.sell_for(1_000);
        let probes = probe::take();
        ensure!(probes.contains(NAMED) && !probes.contains(RELOGGED), "in second {second}");
    }
    script.finish_without_a_gap(&shelf)
}

#[test]
fn unread_parcels_outlast_the_disks_of_the_leader_and_four_more() -> Result<()> {
    let (mut script, shelf) = Script::with_unread_parcels()?;
    script.lose_the_leader_and_four_more();
    script.archive_to(&shelf)?;
    let probes = probe::take();
    ensure!(probes.contains(REBUILT) && probes.contains(LENT), "{LOST_TRACK}");
    script.finish_without_a_gap(&shelf)
}

#[test]
fn they_outlast_a_checkpoint_and_a_restart_of_every_member() -> Result<()> {
    let (mut script, shelf) = Script::with_unread_parcels()?;
    (0..150).try_for_each(|it| script.add_an_order(it))?;
    ensure!(!has_happened(RELOGGED), "{LOST_TRACK}");
    (0..12).for_each(|it| script.cluster.crash(NodeId(it)));
    (0..12).for_each(|it| script.cluster.start(NodeId(it)));
    script.sell_for(6_000);
    script.finish_without_a_gap(&shelf)
}

#[test]
fn a_stalled_archive_keeps_no_log_from_being_cut_and_then_needs_no_pieces() -> Result<()> {
    for loses_its_leader in [false, true] {
        let (mut script, shelf) = Script::with_unread_parcels()?;
        if loses_its_leader {
            script.lose_the_leader_and_four_more();
        }
        script.sell_for(6_000);
        probes::demand("a parcel that an archiver has not read is logged whole")?;
        script.sell_for(2_000);
        script.run_for(ms(200));
        ensure!(!has_happened(NAMED) && script.cluster.live_parcels(DECISION).is_empty());
        let bytes = script.uncut_log_bytes();
        ensure!(bytes <= 2 * CATCH_UP_BYTES as u64, "{bytes} bytes of log cannot be cut");
        script.lose_disks(&followers(4, 5));
        script.archive_to(&shelf)?;
        ensure!(!has_happened(LENT), "{LOST_TRACK}");

        script.start_an_archiver(&shelf);
        script.run_for(ms(30_000));
        script.sell_for(2_000);
        ensure!(has_happened(LENT), "parcels have not begun again");
        script.finish_without_a_gap(&shelf)?;
    }
    Ok(())
}

/// Some parcels are then live, and some are in the log.
#[test]
fn an_archiver_may_return_while_its_parcels_are_being_logged_whole() -> Result<()> {
    for away_ms in [1_600, 2_000, 2_400, 3_000] {
        let (mut script, shelf) = Script::with_unread_parcels()?;
        script.sell_for(away_ms);
        script.start_an_archiver(&shelf);
        script.sell_for(1_000);
        script.finish_without_a_gap(&shelf)?;
    }
    Ok(())
}

/// Each answer takes longer than a round of the archiver's should.
struct Distant(World);

impl Replicas for Distant {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        let answer = self.0.borrow(node, group, borrow).await;
        if matches!(answer, Ok(Lent::LogWithParcels(..))) {
            self.sleep(ms(500)).await;
        }
        answer
    }

    async fn sleep(&self, duration: Duration) {
        self.0.sleep(duration).await;
    }
}

impl Source for Distant {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.0.follow(holds).await
    }

    fn now(&self) -> Duration {
        self.0.now()
    }
}

#[test]
fn a_distant_archiver_reads_on_until_it_meets_the_parcels_that_were_logged_whole() -> Result<()> {
    let (mut script, shelf) = Script::with_unread_parcels()?;
    script.sell_for(6_000);
    probes::demand(RELOGGED)?;
    let (source, place) = (Distant(script.tasks().world.clone()), shelf.clone());
    script.complete(async move {
        let archive = place.archive().await?;
        let archiver = Archiver::new(&source, &archive, true, &|_| ()).await?;
        anyhow::Ok(archiver.copy_logs_during(archiver.catch_up()).await)
    })??;
    script.finish_without_a_gap(&shelf)
}

#[test]
fn a_stalled_archive_does_not_fill_a_short_log() -> Result<()> {
    let tuning = Tuning { log_bytes: 256 << 10, ..setup().tuning };
    // The shards' logs have the same bound, and one would reach it with what it logs at a time.
    let shape = Shape { coordinators: 12, replicas: 12, shards: [1, 1, 4], ..Shape::default() };
    let (mut script, shelf) = Script::archiving(Setup { tuning, ..Setup::steady(shape) }, 0)?;
    script.tasks().kill_all();
    let (began, mut dice) = (script.now(), Dice::new(0));
    for number in 0..100 {
        let text = String::from_iter((0..1 << 10).map(|_| format!("{:08x}", dice.u32(..))));
        let order = doc::Change::Put(Json(format!(r#""{text}""#)));
        let account = ops::open(&format!("large{number}"), true);
        script
            .commit_unlogged(C0, vec![account, ops::doc(&number.to_string(), "o", order, None)])?;
    }
    ensure!(script.now() - began < ms(2_000) && has_happened(RELOGGED), "{LOST_TRACK}");
    script.finish_without_a_gap(&shelf)
}

#[test]
fn half_of_a_group_gives_the_archive_its_last_commits_without_a_leader() -> Result<()> {
    let (mut script, shelf) = Script::with_unread_parcels()?;
    let fates = ledgerline_history::check::outcomes::check(&script.history)?;
    let commits = ledgerline_history::check::order::check(&script.history, &fates, &[])?.commits;
    let last = commits.last().expect(LOST_TRACK).timestamp;
    // The catalog has all twelve too, and an archiver needs that.
    script.hold(|_, it| it.is_within(DECISION) && !it.contains("Parcel"));
    script.cluster.crash(LEADER);
    script.start_an_archiver(&shelf);
    script.run_for(ms(10_000));
    ensure!(script.cluster.leader(DECISION).is_none(), "{LOST_TRACK}");
    script.tasks().kill_all();
    let through = restore_and_check(&script, &shelf, Instant::Latest, &mut Dice::new(1))?;
    ensure!(through >= last, "the archive ends at {through}, before {last}");
    Ok(())
}

#[test]
fn a_base_is_taken_under_load_and_parcels_then_go_on() -> Result<()> {
    let (mut script, shelf) = Script::archiving_parcels()?;
    script.tasks().kill_all();
    let archiver = shelf.clone();
    script.tasks().spawn(async move {
        let task = async |it: &Archiver<_, _>| {
            it.take_base().await;
            std::future::pending::<()>().await;
        };
        _ = archiver.archive_during(task).await;
    });
    script.sell_for(3_000);
    let bases = shelf.files.borrow().keys().filter(|it| it.starts_with("bases/")).count();
    probe::take();
    script.sell_for(1_000);
    ensure!(bases == 2 && has_happened(LENT), "it has {bases} bases");
    script.finish_without_a_gap(&shelf)
}

#[test]
fn a_feed_is_first_read_beside_an_archiver_from_a_snapshot_of_a_moment_ago() -> Result<()> {
    let (mut script, shelf) = Script::archiving_parcels()?;
    let world = script.tasks().world.clone();
    let reader = world.clone();
    let (snapshot, _) = script.complete(async move { reader.follow(Vec::new()).await })??;
    script.sell_for(50);
    probes::demand(NAMED)?;
    let consumer = Consumer::after(snapshot);
    script.tasks().spawn(consumer.clone().follow(world));
    script.sell_for(4_000);
    ensure!(!has_happened(RELOGGED), "the archiver had read them");
    script.finish()?;
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 0, "the commits since the snapshot are gone");
    script.finish_without_a_gap(&shelf)
}

#[test]
fn a_feed_is_refused_the_entries_that_are_kept_for_an_archiver_and_name_parcels() -> Result<()> {
    let (mut script, shelf) = Script::archiving_parcels()?;
    let world = script.tasks().world.clone();
    let reader = world.clone();
    let (snapshot, _) = script.complete(async move { reader.follow(Vec::new()).await })??;
    script.tasks().kill_all();
    script.sell_for(500);
    script.restart(&[LEADER]);
    let consumer = Consumer::after(snapshot);
    script.tasks().spawn(consumer.clone().follow(world));
    script.sell_for(2_000);
    script.finish()?;
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 1, "it was expired {} times", consumer.expiries());
    script.finish_without_a_gap(&shelf)
}

/// Its hold ended with its last base, so the other archiver has let the parcels go.
#[test]
fn a_second_archive_that_had_no_hold_shows_its_gap() -> Result<()> {
    // The members then still have those entries in memory.
    let tuning = Tuning { checkpoint_log_bytes: 8 << 20, ..setup().tuning };
    let (mut script, shelf) = Script::archiving(Setup { tuning, ..setup() }, 0)?;
    let other = Shelf::new(script.tasks().world.clone());
    script.archive_to(&other)?;
    let (released, world) = (other.clone(), script.tasks().world.clone());
    script.complete(async move {
        let archive = released.archive().await?;
        ledgerline_archive::release(&world, archive.reader, true).await
    })??;
    script.sell_for(1_200);
    probes::demand(LENT)?;
    script.run_for(ms(1_000));
    ensure!(script.finish_archive(&other)? == 2);
    script.finish_without_a_gap(&shelf)
}

/// Notes whether it has been refused any log.
struct Refused(World, Rc<Cell<bool>>);

impl Replicas for Refused {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        let answer = self.0.borrow(node, group, borrow).await;
        self.1.update(|it| it || matches!(answer, Ok(Lent::NotKept)));
        answer
    }

    async fn sleep(&self, duration: Duration) {
        self.0.sleep(duration).await;
    }
}

impl Source for Refused {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.0.follow(holds).await
    }

    fn now(&self) -> Duration {
        self.0.now()
    }
}

/// The other has moved their hold meanwhile, so the parcels that follow this one's tail are gone.
#[test]
fn a_paused_archiver_takes_no_log_for_lost_that_another_has_put_in_its_place() -> Result<()> {
    let (mut script, shelf) = Script::archiving_parcels()?;
    let (setbacks, was_refused) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let has_caught_up = Rc::new(Cell::new(false));
    let source = Refused(script.tasks().world.clone(), was_refused.clone());
    let (told, is_done, place) = (setbacks.clone(), has_caught_up.clone(), shelf.clone());
    script.tasks().spawn(async move {
        let report = |progress: Progress| {
            if let Progress::Setback(error) = progress {
                told.borrow_mut().push(format!("{error:#}"));
            }
        };
        let archive = place.archive().await.expect(LOST_TRACK);
        let archiver = Archiver::new(&source, &archive, true, &report).await.expect(LOST_TRACK);
        archiver.copy_logs_during(archiver.catch_up()).await;
        source.sleep(ms(3_000)).await;
        // While anybody waits for the log, a segment may be due in any case.
        let task = async {
            source.sleep(ms(1_000)).await;
            archiver.catch_up().await
        };
        archiver.copy_logs_during(task).await;
        is_done.set(true);
    });
    script.sell_for(6_500);
    ensure!(was_refused.get(), "{LOST_TRACK}");
    ensure!(setbacks.borrow().is_empty(), "it said {:?}", setbacks.borrow());
    ensure!(has_caught_up.get(), "it has not caught up");
    script.finish_without_a_gap(&shelf)
}

/// That is beyond the promises, but the log must be cut again, and the archive must go on.
#[test]
fn unread_parcels_with_too_few_pieces_are_given_up_and_the_archive_shows_a_gap() -> Result<()> {
    let (mut script, shelf) = Script::with_unread_parcels()?;
    script.cluster.has_lost_data = true;
    script.lose_disks(&[followers(0, 9), vec![LEADER]].concat());
    for _ in ["the suspects", "any that then cannot catch up"] {
        script.run_for(ms(1_000));
        for node in (0..12).map(NodeId) {
            for group in [ledgerline_model::Topology::CATALOG, DECISION] {
                let replica = script.cluster.replica(node, group);
                if replica.is_some_and(|it| it.standing != Standing::Sound) {
                    script.cluster.admin(node, Admin::Vouch(group));
                }
            }
        }
    }
    script.run_for(ms(20_000));
    probes::demand("parcels that an archiver has not read are given up")?;
    (0..300).try_for_each(|it| script.add_an_order(it))?;
    script.run_for(ms(200));
    ensure!(script.uncut_log_bytes() <= 2 * CATCH_UP_BYTES as u64);
    script.archive_to(&shelf)?;
    ensure!(at_once(async { shelf.archive().await?.verify(&|_| ()).await })?.len() == 2);
    Ok(())
}

#[test]
fn an_archiver_ends_parcels_until_the_upgrade_is_finished() -> Result<()> {
    let (mut script, shelf) =
        Script::archiving(setup().with_first_version(ClusterVersion::PARCELS), 0)?;
    probe::take();
    script.sell_for(1_500);
    ensure!(!has_happened("a parcel is logged"));
    script.finish_without_a_gap(&shelf)
}

/// Each burst falls within the life of unread parcels, and may cost five disks.
fn bursts(seed: u64) -> Result<()> {
    let ((mut script, shelf), mut dice) = (Script::archiving(setup(), seed)?, Dice::new(seed));
    for _ in 0..3 {
        let is_archiver_killed = dice.percent(60);
        if is_archiver_killed {
            script.tasks().kill_all();
        }
        script.sell_for(dice.u64(0..3_500));
        let leader = script.await_leader(DECISION)?;
        let mut nodes = Vec::from_iter((0..12).map(NodeId).filter(|&it| it != leader));
        dice.shuffle(&mut nodes);
        nodes.insert(dice.usize(0..3), leader);
        match dice.u32(0..3) {
            0 => script.lose_disks(&nodes[..dice.usize(1..=5)]),
            1 => script.restart(&nodes[..dice.usize(1..=12)]),
            _ => script.cut(&nodes[..5], &nodes[5..]),
        }
        script.sell_for(dice.u64(0..4_500));
        if is_archiver_killed {
            script.start_an_archiver(&shelf);
        }
        script.sell_for(dice.u64(0..1_000));
        script.finish()?;
        script.run_for(ms(31_000));
        probe::take();
        script.sell_for(1_500);
        probes::demand(LENT)?;
    }
    script.finish_without_a_gap(&shelf)
}

#[test]
fn bursts_of_faults_leave_no_gap() -> Result<()> {
    (0..2).try_for_each(|seed| bursts(seed).context(seed))
}
