//! What the change feed and a restore still get wrong.

use ledgerline_archive::restore::{Instant, Point};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Outcome, Timestamp, Transaction};
use ledgerline_protocol::{Response, Tuning};
use ledgerline_sim::readers::{Consumer, Shelf, at_once, restore};
use ledgerline_sim::{Dice, Setup, Shape, clients::ops, ms, probes};

use super::{COORDINATORS, DECISION};
use crate::{C0, LOST_TRACK, Script};

fn sell(script: &mut Script) -> Timestamp {
    let ask = script.transaction(vec![ops::add("gala", "sold", 1, None, None)]);
    let Some(Response::Decided(Outcome::Committed(at))) = script.call(C0, ask, ms(5_000)) else {
        panic!("{LOST_TRACK}")
    };
    script.run_for(ms(50));
    at
}

/// Nothing fails, and each removal waits for whatever it wants to.
#[test]
fn the_feed_outlasts_hosts_that_are_removed_before_the_upgrade_is_finished() {
    let (mut script, _) = Script::with_an_unread_feed(ClusterVersion::OLDEST).unwrap();
    COORDINATORS.into_iter().for_each(|node| script.remove_coordinator(node).unwrap());
    script.read_the_whole_feed().expect("after the removals");
}

/// In a table of this size, a minute is enough for damage to be found and repaired.
#[test]
fn the_feed_outlasts_damage_to_one_of_its_copies_at_a_time() {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST).unwrap();
    for node in COORDINATORS {
        // The members' files end at different entries, so a few might have none in common.
        script.damage_trails(group, &Vec::from_iter((0..20).map(|file| (node, file))), 10);
        script.run_for(ms(60_000));
    }
    script.read_the_whole_feed().expect("after the third damage");
}

/// The archiver is away while the coordinators' disks are 83% full.
#[test]
fn every_instant_since_an_archive_began_can_be_restored() {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_log_bytes: 32 << 10, catch_up_bytes: 1, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    let shelf = Shelf::new(script.tasks().world.clone());
    sell(&mut script);
    let early = script.archive_to(&shelf).unwrap();
    let sales = Vec::from_iter((0..60).map(|_| sell(&mut script)));
    for node in COORDINATORS {
        let mut drive = script.cluster.host(node).drive.state();
        let used: usize = drive.directories.values().map(|it| it.bytes()).sum();
        drive.capacity_bytes = Some(used as u64 * 100 / 83);
    }
    script.run_for(ms(500));
    script.limit_disks(&COORDINATORS, 1 << 40);
    sell(&mut script);
    let late = script.archive_to(&shelf).unwrap();

    let archive = at_once(shelf.archive()).unwrap();
    let find = |at| at_once(Point::find(&archive, Instant::At(at), &[])).map(drop);
    find(early).and(find(late)).expect(LOST_TRACK);
    find(sales[30]).expect("an instant between two that can be restored is refused");
}

#[test]
fn so_it_can_after_disks_that_were_full_for_some_seconds() {
    leaves_no_gap_after_full_disks(8_000);
}

// Known issue: archive-has-gaps
#[test]
#[should_panic(expected = "an instant between two that can be restored is refused")]
fn so_it_can_after_disks_that_stayed_full() {
    leaves_no_gap_after_full_disks(12_000);
}

fn leaves_no_gap_after_full_disks(time_ms: u64) {
    let (mut script, shelf) = Script::with_short_logs().unwrap();
    let early = script.archive_to(&shelf).unwrap();
    let sales = Vec::from_iter((0..60).map(|_| sell(&mut script)));
    script.keep_the_coordinators_full_for(time_ms);
    script.run_for(ms(500));
    sell(&mut script);
    let late = script.archive_to(&shelf).unwrap();

    let archive = at_once(shelf.archive()).unwrap();
    let find = |at| at_once(Point::find(&archive, Instant::At(at), &[])).map(drop);
    find(early).and(find(late)).expect(LOST_TRACK);
    find(sales[30]).expect("an instant between two that can be restored is refused");
}

/// The buyer's clock is a minute ahead, and the archive ends before her purchase.
// Known issue: old-id-runs-again-after-a-restore
#[test]
#[should_panic(expected = "one id has committed in both clusters")]
fn an_id_that_committed_after_the_archives_end_does_not_run_again() {
    let mut old = Script::new();
    let shelf = Shelf::new(old.tasks().world.clone());
    old.archive_to(&shelf).unwrap();
    let ops = vec![ops::take("block", "1", "ann")];
    let sale = Transaction { id: old.new_id(60_000), ops, basis: None };
    let ask = old.history.add(sale.clone());
    old.decide(C0, ask).unwrap();

    let restored = restore(&old, &shelf, Instant::Latest, Shape::default(), &mut Dice::new(1));
    let mut new = Script(restored.unwrap().0);
    assert!(new.sells_in_time(), "{LOST_TRACK}");
    let ask = new.history.add(sale);
    assert!(new.decide(C0, ask).is_err(), "one id has committed in both clusters");
}

/// The group that is down has been closed, and has never had a commit.
// Known issue: feed-stands-still
#[test]
#[should_panic(expected = "while a group is closed, the feed stands at")]
fn the_feed_has_the_sales_of_one_decision_group_while_another_is_down() {
    let mut script = Script::with_two_decision_groups();
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    script.tasks().spawn(consumer.clone().follow(world));
    assert!(script.is_committed_in(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    consumer.check(&mut script).expect(LOST_TRACK);
    script.close_the_group();
    assert!(script.is_committed_in(C0, ops::take("block", "2", "bob")), "{LOST_TRACK}");
    if let Err(error) = consumer.check(&mut script) {
        panic!("while a group is closed, {}", error.root_cause());
    }
}

/// Nobody has read the feed yet. The control has no parcels, and shows that the logs still reach the cursor.
// Known issue: new-feed-expires-at-once
#[test]
#[should_panic(expected = "a cursor from a second ago has expired")]
fn a_first_read_of_the_feed_goes_on_from_a_cursor_of_just_before_an_election() {
    let expiries = |has_parcels: bool| {
        let setup = Setup::steady(Shape { coordinators: 12, replicas: 12, ..Shape::default() });
        let tuning = Tuning {
            parcel_bytes: if has_parcels { 1 } else { 1 << 30 },
            checkpoint_log_bytes: 16 << 10,
            catch_up_bytes: 16 << 10,
            ..setup.tuning
        };
        let mut script = Script::with(Setup { tuning, ..setup });
        let sales = Vec::from_iter((0..200).map(|_| sell(&mut script)));
        assert!(probes::demand("a commit names a parcel").is_ok() == has_parcels, "{LOST_TRACK}");
        let leader = script.await_leader(DECISION).unwrap();
        script.restart(&[leader]);
        script.run_for(ms(1_000));
        let (consumer, world) = (Consumer::after(sales[196]), script.tasks().world.clone());
        script.tasks().spawn(consumer.clone().follow(world));
        script.run_for(ms(3_000));
        consumer.check(&mut script).expect(LOST_TRACK);
        consumer.expiries()
    };
    assert!(expiries(false) == 0, "{LOST_TRACK}");
    assert!(expiries(true) == 0, "a cursor from a second ago has expired");
}
