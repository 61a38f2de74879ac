//! Commits that name a parcel have their bodies whole on no disk. Whoever needs one must still get it, and the parcel must go.

mod archived;

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use ledgerline_archive::Source;
use ledgerline_coordinator::history;
use ledgerline_follow::Replicas;
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::status::{Halt, Standing};
use ledgerline_model::{GroupId, Json, NodeId, doc};
use ledgerline_protocol::lending::{Borrow, Lent};
use ledgerline_protocol::{Admin, Tuning, codec, probe};
use ledgerline_replica::lending::image::Image;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::readers::{Consumer, Shelf};
use ledgerline_sim::{Dice, Setup, Shape, clients::ops, ms, probes};
use ledgerline_storage::Lane;

use crate::heads::checkout;
use crate::{C0, C2, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);
const LEADER: NodeId = C2;
const NAMED: &str = "a commit names a parcel";
const REBUILT: &str = "a parcel is rebuilt from pieces";
const CATCH_UP_BYTES: usize = 32 << 10;

/// Every wave is a parcel, and a few commits make a checkpoint.
fn setup() -> Setup {
    let setup = Setup::steady(Shape { coordinators: 12, replicas: 12, ..Shape::default() });
    let tuning = Tuning {
        parcel_bytes: 1,
        archive_lag: ms(2_000),
        checkpoint_log_bytes: 32 << 10,
        catch_up_bytes: CATCH_UP_BYTES,
        ..setup.tuning
    };
    Setup { tuning, ..setup }
}

/// So many of the leader's followers, none of which the scripts' clients use.
fn followers(skip: usize, count: usize) -> Vec<NodeId> {
    (0..12).rev().map(NodeId).filter(|&it| it != LEADER).skip(skip).take(count).collect()
}

fn has_happened(what: &str) -> bool {
    probe::take().contains(what)
}

impl Script {
    /// Its log is no longer young, and its last commit has named a parcel.
    fn naming() -> Result<Self> {
        let mut script = Self::with(setup());
        script.outgrow_the_beginning()?;
        probes::demand("a commit names a parcel")?;
        Ok(script)
    }

    fn outgrow_the_beginning(&mut self) -> Result<()> {
        (0..CATCH_UP_BYTES / 128).try_for_each(|it| self.add_an_order(it))?;
        probe::take();
        self.commit(C0, checkout(1_000, 100))
    }

    /// With no branch for the seats.
    fn add_an_order(&mut self, number: usize) -> Result<()> {
        let (key, order) = (format!("o{number}"), doc::Change::Put(Json(number.to_string())));
        let account = format!("a{}", self.now().as_micros());
        self.commit_unlogged(
            C0,
            vec![ops::open(&account, true), ops::doc("bob", &key, order, None)],
        )
    }

    /// The seats' log will have none of them.
    fn sell_unlogged(&mut self, count: usize) -> Result<()> {
        self.stall_the_seats_logs();
        (0..count).try_for_each(|seat| self.commit_unlogged(C0, checkout(seat, 100)))
    }

    fn lose_disks(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.cluster.crash(node));
        for &node in nodes {
            self.cluster.swap_files(node, DECISION, Directory::default());
            self.cluster.start(node);
        }
    }

    fn lose_the_leader_and_four_more(&mut self) {
        self.lose_disks(&[followers(0, 4), vec![LEADER]].concat());
    }

    /// Starts a sale in each millisecond, and waits for none.
    fn keep_selling(&mut self, seats: std::ops::Range<usize>) {
        for seat in seats {
            let ask = self.transaction(checkout(seat, 10));
            self.send(C0, ask, ms(5_000));
            self.run_for(ms(1));
        }
    }

    /// The most that any member keeps in memory.
    fn uncut_log_bytes(&mut self) -> u64 {
        let replicas = (0..12).filter_map(|it| self.cluster.replica(NodeId(it), DECISION));
        replicas.map(|it| it.storage.log_memory_bytes).max().expect(LOST_TRACK)
    }
}

#[test]
fn a_takeover_gets_its_bodies_after_the_decision_leader_and_four_more_have_lost_their_disks()
-> Result<()> {
    let mut script = Script::naming()?;
    script.sell_unlogged(20)?;
    script.lose_the_leader_and_four_more();
    probe::take();
    script.have_the_seats_replay(20)?;
    ensure!(
        probe::take().is_superset(&BTreeSet::from([REBUILT, "a page has a body from a parcel"]))
    );
    script.finish()
}

#[test]
fn a_refounding_gets_its_bodies_after_the_decision_leader_has_died() -> Result<()> {
    let mut script = Script::naming()?;
    script.sell_unlogged(20)?;
    let [first, second, third] = script.seats_nodes()[..] else { unreachable!() };
    let seats = script.group_of(first);
    [LEADER, first, second].into_iter().for_each(|node| script.cluster.crash(node));
    script.cluster.cut_power(third);
    [first, second, third].into_iter().for_each(|node| script.cluster.stall(node, &[]));
    script.cluster.swap_files(second, seats, Directory::default());
    [second, third].into_iter().for_each(|node| script.cluster.start(node));
    script.until(script.now() + ms(5_000), "it serves", |it| it.cluster.leader(seats).is_some())?;
    ensure!(script.cluster.era(seats).0 > 0, "{LOST_TRACK}");
    ensure!(script.shard_stats(third).map(|it| it.replayed) == Some(20));
    probes::demand("a page waits for a parcel")?;
    script.finish()
}

/// With five behind, the other seven would have two pieces left.
#[test]
fn a_commit_whose_parcel_is_on_fewer_than_ten_carries_its_bodies() -> Result<()> {
    for (behind, is_named) in [(2, true), (3, false), (5, false)] {
        let mut script = Script::naming()?;
        followers(4, behind).into_iter().for_each(|it| script.cluster.stall(it, &[Lane::Log]));
        let began = script.now();
        script.sell_unlogged(1)?;
        ensure!(script.now() - began < ms(60), "it waited for members that are not needed");
        let probes = probe::take();
        ensure!(probes.contains("a parcel is logged"), "{LOST_TRACK}");
        for node in followers(4, behind) {
            script.cluster.crash(node);
            script.cluster.stall(node, &[]);
        }
        script.lose_the_leader_and_four_more();
        followers(4, behind).into_iter().for_each(|it| script.cluster.start(it));
        script.have_the_seats_replay(1)?;
        ensure!(probes.contains(NAMED) == is_named, "with {behind} behind");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_checkpoint_refers_to_parcels_whose_pieces_outlast_it_and_a_restart() -> Result<()> {
    let mut script = Script::naming()?;
    script.sell_unlogged(10)?;
    // Each member then has a checkpoint after those sales, and would have cut its log.
    (0..100).try_for_each(|it| script.add_an_order(it))?;
    probes::demand("a checkpoint refers to a parcel")?;
    (0..12).for_each(|it| script.cluster.crash(NodeId(it)));
    (0..12).for_each(|it| script.cluster.start(NodeId(it)));
    script.have_the_seats_replay(10)?;
    ensure!(has_happened(REBUILT), "{LOST_TRACK}");
    script.finish()
}

#[test]
fn a_stalled_shard_keeps_no_log_from_being_cut_and_then_needs_no_pieces() -> Result<()> {
    for loses_its_leader in [false, true] {
        let mut script = Script::naming()?;
        script.sell_unlogged(10)?;
        if loses_its_leader {
            script.lose_the_leader_and_four_more();
        }
        script.run_for(ms(4_000));
        (0..300).try_for_each(|it| script.add_an_order(it))?;
        script.run_for(ms(200));
        let bytes = script.uncut_log_bytes();
        ensure!(bytes <= 2 * CATCH_UP_BYTES as u64, "{bytes} bytes of log cannot be cut");
        probes::demand("bodies that a shard is still owed are logged whole")?;
        script.have_the_seats_replay(10)?;
        ensure!(!has_happened("a page has a body from a parcel"));
        script.finish()?;
    }
    Ok(())
}

/// Only a further entry can release the parcel, and so let the log be cut.
#[test]
fn a_log_that_reaches_its_bound_behind_a_live_parcel_is_cut_all_the_same() -> Result<()> {
    const LOG_BYTES: usize = 1 << 20;
    let tuning = Tuning { log_bytes: LOG_BYTES, ..setup().tuning };
    let (mut script, mut dice) = (Script::with(Setup { tuning, ..setup() }), Dice::new(0));
    script.outgrow_the_beginning()?;
    script.sell_unlogged(1)?;
    probes::demand(NAMED)?;
    // Bodies are now logged whole. The second burst is admitted while the log is still well short of its bound.
    followers(0, 3).into_iter().for_each(|it| script.cluster.crash(it));
    for burst in 0..2 {
        script.hold(|_, it| it.is_vote());
        for number in 0..24 {
            let text = String::from_iter((0..6 << 10).map(|_| format!("{:08x}", dice.u32(..))));
            let order = doc::Change::Put(Json(format!(r#""{text}""#)));
            script.begin(C0, vec![ops::doc("bob", &format!("large{burst}-{number}"), order, None)]);
        }
        script.run_for(ms(100));
        script.release();
        script.run_for(ms(300));
    }
    ensure!(script.uncut_log_bytes() > LOG_BYTES as u64, "{LOST_TRACK}");
    followers(0, 3).into_iter().for_each(|it| script.cluster.start(it));
    script.until(script.now() + ms(5_000), "the leader's log is cut", |it| {
        let leader = it.cluster.replica(LEADER, DECISION).expect(LOST_TRACK);
        leader.storage.log_memory_bytes < LOG_BYTES as u64 / 2
    })?;
    script.add_an_order(0)?;
    script.have_the_seats_replay(1)?;
    script.finish()
}

/// The attempt's parcel has been released by the time that it commits.
#[test]
fn a_slow_attempt_names_no_parcel_that_has_been_closed() -> Result<()> {
    let mut script = Script::naming()?;
    script.stall_the_seats_logs();
    script.hold(|_, it| it.is_vote());
    let call = script.begin(C0, checkout(1, 100));
    script.run_for(ms(700));
    script.release();
    script.until(script.now() + ms(1_000), "it is decided", |it| it.response(call).is_some())?;
    script.lose_the_leader_and_four_more();
    script.have_the_seats_replay(1)?;
    script.finish()
}

#[test]
fn parcels_pause_while_their_attempts_are_refused_and_then_go_on() -> Result<()> {
    let mut script = Script::naming()?;
    // Of several branches, the one that is likely to be refused would go first, and in no parcel.
    for _ in 0..60 {
        let ask = script.transaction(vec![ops::take("block", "1000", "bob")]);
        script.call(C0, ask, ms(5_000));
    }
    probes::demand("parcels pause, since few are named")?;
    script.run_for(ms(1_000));
    (0..3).try_for_each(|it| script.add_an_order(it))?;
    ensure!(has_happened(NAMED));
    script.finish()
}

#[test]
fn a_new_clusters_feed_can_be_read_from_its_beginning() -> Result<()> {
    // A leader that has run on has the last bodies in memory in any case.
    for restarted in [&[][..], &[LEADER]] {
        let mut script = Script::with(setup());
        (0..10).try_for_each(|seat| script.commit(C0, checkout(seat, 100)))?;
        script.restart(restarted);
        script.read_the_whole_feed()?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn no_parcel_is_made_before_the_upgrade_is_finished() -> Result<()> {
    let mut script = Script::with(setup().with_first_version(ClusterVersion::OLDEST));
    (0..CATCH_UP_BYTES / 64).try_for_each(|it| script.add_an_order(it))?;
    ensure!(!has_happened("a parcel is logged"));
    script.finish()
}

#[test]
fn a_feed_that_is_first_read_under_load_has_every_commit_after_its_hold() -> Result<()> {
    first_read_under_load(80)
}

#[test]
fn so_has_one_whose_hold_takes_longer_than_the_leader_keeps_commits_for() -> Result<()> {
    first_read_under_load(300)
}

/// The first hold is delayed from the fiftieth sale until this one.
fn first_read_under_load(released: usize) -> Result<()> {
    let mut script = Script::naming()?;
    script.keep_selling(0..50);
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    script.hold(|_, it| it.contains("Follow("));
    // The leader would send no message that could be held.
    world.call_only(Some(C0));
    script.tasks().spawn(consumer.clone().follow(world.clone()));
    script.keep_selling(50..released);
    script.release();
    world.call_only(None);
    script.keep_selling(released..1_000);
    let is_told_to_retry = probes::demand("a feed's first hold comes too late for its timestamp");
    script.lose_the_leader_and_four_more();
    script.finish()?;
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 1, "only the commits before its hold may be gone");
    is_told_to_retry
}

/// That is how a client reads from `now`.
#[test]
fn a_feed_is_first_read_from_a_snapshot_of_a_moment_ago() -> Result<()> {
    let mut script = Script::naming()?;
    let world = script.tasks().world.clone();
    let reader = world.clone();
    let (snapshot, _) = script.complete(async move { reader.follow(Vec::new()).await })??;
    script.keep_selling(0..10);
    let consumer = Consumer::after(snapshot);
    script.tasks().spawn(consumer.clone().follow(world));
    script.keep_selling(10..200);
    script.finish()?;
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 0, "the commits since the snapshot are gone");
    probes::demand("a first reader is given commits that named parcels")
}

#[test]
fn an_archive_that_begins_under_load_has_the_bodies_that_a_shard_was_owed() -> Result<()> {
    let mut script = Script::naming()?;
    let shelf = Shelf::new(script.tasks().world.clone());
    // They stay in the feed, though the shard has logged them.
    script.hold(|_, it| it.is_any_survey_answer());
    script.keep_selling(0..50);
    let archiver = shelf.clone();
    script.tasks().spawn(async move {
        _ = archiver.archive_during(async |_| std::future::pending::<()>().await).await;
    });
    script.keep_selling(50..400);
    script.run_for(ms(1_000));
    script.tasks().kill_all();
    script.archive_to(&shelf)?;
    script.lose_held();
    ensure!(script.finish_archive(&shelf)? == 1, "the archive has a gap");
    Ok(())
}

/// The bodies cannot be logged again, since the group has no leader that has them.
#[test]
fn a_checkpoint_that_refers_to_a_parcel_goes_into_no_archive() -> Result<()> {
    let mut script = Script::naming()?;
    let shelf = Shelf::new(script.tasks().world.clone());
    script.hold(|_, it| it.is_any_survey_answer() || it.contains("WantParcel"));
    (0..10).try_for_each(|seat| script.commit_unlogged(C0, checkout(seat, 100)))?;
    script.run_for(ms(100));
    script.cluster.crash(LEADER);
    script.await_leader(DECISION)?;
    let archiver = shelf.clone();
    script.tasks().spawn(async move {
        let task = async |it: &ledgerline_archive::Archiver<_, _>| it.take_base().await;
        _ = archiver.archive_during(task).await;
    });
    script.run_for(ms(1_500));
    probes::demand("a checkpoint that refers to a parcel is withheld")?;
    for node in followers(0, 11) {
        let (world, any) =
            (script.tasks().world.clone(), Borrow::Checkpoint { reader: 7, index: 0 });
        let lent = script.complete(async move { world.borrow(node, DECISION, any).await })??;
        if let Lent::Checkpoint(image) = lent {
            history::saved_feeds(&codec::decode::<Image>(&image)?.state)?;
        }
    }
    script.lose_held();
    script.run_for(ms(5_000));
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1, "the archive has a gap");
    Ok(())
}

impl Script {
    /// Returns the leader that then reports the seats' commits as missing.
    fn go_on_without(&mut self, lost: &[NodeId]) -> Result<NodeId> {
        self.cluster.has_lost_data = true;
        self.lose_disks(lost);
        for _ in ["the suspects", "any that then cannot catch up"] {
            self.run_for(ms(1_000));
            for node in (0..12).map(NodeId) {
                let replica = self.cluster.replica(node, DECISION);
                if replica.is_some_and(|it| it.standing != Standing::Sound) {
                    self.cluster.admin(node, Admin::Vouch(DECISION));
                }
            }
        }
        let deadline = self.now() + ms(15_000);
        self.until(deadline, "bodies are missed", |it| it.misser_of_bodies().is_some())?;
        probes::demand("a commit's bodies seem lost")?;
        Ok(self.misser_of_bodies().expect(LOST_TRACK))
    }

    fn misser_of_bodies(&mut self) -> Option<NodeId> {
        (0..12).map(NodeId).find(|&node| {
            let halt = self.cluster.replica(node, DECISION).and_then(|it| it.halt());
            matches!(halt, Some(Halt::MissingBodies { .. }))
        })
    }

    fn restart_the_seats(&mut self) {
        for node in self.seats_nodes() {
            self.cluster.crash(node);
            self.cluster.stall(node, &[]);
            self.cluster.start(node);
        }
    }

    fn seats_halt(&mut self) -> Option<Halt> {
        self.seats_nodes().into_iter().find_map(|node| self.shard_stats(node)?.halt)
    }
}

/// That is beyond the promises, but it must neither hang nor pass unnoticed.
#[test]
fn a_shard_halts_if_an_operator_goes_on_with_too_few_pieces_of_its_commits() -> Result<()> {
    let mut script = Script::naming()?;
    script.sell_unlogged(5)?;
    script.run_for(ms(50));
    script.restart_the_seats();
    let leader = script.go_on_without(&[followers(0, 9), vec![LEADER]].concat())?;
    script.run_for(ms(5_000));
    ensure!(script.seats_halt().is_none() && script.misser_of_bodies() == Some(leader));
    script.cluster.admin(leader, Admin::Vouch(DECISION));
    script.until(script.now() + ms(5_000), "the shard halts", |it| it.seats_halt().is_some())?;
    ensure!(matches!(script.seats_halt(), Some(Halt::Invalid { .. })), "it names no transaction");
    ensure!(script.misser_of_bodies().is_none());
    probes::demand("a commit's bodies are lost")
}

#[test]
fn commits_with_too_few_pieces_are_kept_until_more_pieces_return() -> Result<()> {
    let mut script = Script::naming()?;
    script.sell_unlogged(5)?;
    script.run_for(ms(50));
    script.restart_the_seats();
    let away = followers(6, 3);
    away.iter().for_each(|&node| script.cluster.crash(node));
    script.go_on_without(&[followers(0, 6), vec![LEADER]].concat())?;
    away.iter().for_each(|&node| script.cluster.start(node));
    let nodes = script.seats_nodes();
    script.until(script.now() + ms(10_000), "the seats have their commits", |script| {
        nodes.iter().any(|&node| script.shard_stats(node).is_some_and(|it| it.replayed == 5))
    })?;
    script.run_for(ms(100));
    ensure!(script.seats_halt().is_none() && script.misser_of_bodies().is_none());
    Ok(())
}

#[test]
fn many_groups_together_have_as_long_a_beginning_as_two() -> Result<()> {
    let orders_until_a_parcel = |decision_groups| {
        let shape = Shape { coordinators: 12, replicas: 12, decision_groups, ..Shape::default() };
        let mut script = Script::with(Setup { tuning: setup().tuning, ..Setup::steady(shape) });
        let mut orders = 0;
        while !has_happened(NAMED) {
            script.add_an_order(orders)?;
            orders += 1;
            ensure!(orders < CATCH_UP_BYTES, "no commit has named a parcel");
        }
        script.finish().map(|()| orders)
    };
    let (of_two, of_many) = (orders_until_a_parcel(2)?, orders_until_a_parcel(8)?);
    ensure!(of_many.abs_diff(of_two) < of_two / 2, "{of_many} orders, against {of_two}");
    Ok(())
}
