//! Files that a replica still deletes, though they may turn out to be the last of something.

use ledgerline_model::layout::ClusterVersion;
use ledgerline_sim::cluster::platter::{Directory, Edit};
use ledgerline_sim::{Setup, Shape, ms};

use crate::room::{put, small_files_in, with_small_files};
use crate::{C0, LOST_TRACK, ORDERS, SEATS, Script};

// Known issue: repair-deletes-last-good-copy
#[test]
#[should_panic(expected = "has destroyed")]
fn an_old_table_outlasts_the_loss_of_both_other_disks_during_its_repair() {
    let (mut script, away) = (with_small_files(), SEATS[1]);
    let (old, seats) = (script.leave_behind().unwrap(), script.group_of(away));
    script.hold(move |(from, _), message| from == away && message.contains("Fetch {"));
    script.cluster.start(away);
    script.run_for(ms(8_000));
    for node in [SEATS[0], SEATS[2]] {
        script.cluster.crash(node);
        script.cluster.swap_files(node, seats, Directory::default());
    }
    script.still_has(away, &old).unwrap();
}

#[test]
fn a_run_that_was_put_into_another_replicas_directory_stays() {
    stays_in_another_replicas_directory(|name| name, false);
}

#[test]
fn a_run_of_an_earlier_build_stays_too() {
    stays_in_another_replicas_directory(|_| "run-3".into(), false);
}

#[test]
fn a_run_of_an_earlier_build_stays_on_a_short_disk() {
    stays_in_another_replicas_directory(|_| "run-3".into(), true);
}

fn of_an_earlier_build() -> Script {
    small_files_in(Setup::steady(Shape::default()).with_first_version(ClusterVersion::OLDEST))
}

#[test]
fn it_stays_in_a_cluster_that_such_a_build_has_run_if_the_disk_has_room() {
    stays_in(of_an_earlier_build(), |_| "run-3".into(), false);
}

// Known issue: stray-files-are-still-deleted
#[test]
#[should_panic(expected = "another replica's run is gone")]
fn it_stays_there_on_a_short_disk_too() {
    stays_in(of_an_earlier_build(), |_| "run-3".into(), true);
}

fn stays_in_another_replicas_directory(named: fn(String) -> String, is_short: bool) {
    stays_in(with_small_files(), named, is_short);
}

fn stays_in(mut script: Script, named: fn(String) -> String, is_short: bool) {
    const LARGE_BYTES: usize = 8 << 20;
    let node = ORDERS[1];
    (0..5).for_each(|key| script.commit(C0, put(key, 0)).unwrap());
    script.run_for(ms(500));
    let mut files = script.seats_directory(SEATS[0]).files.into_iter();
    let (name, run) = files.find(|(name, _)| name.starts_with("run-")).expect(LOST_TRACK);
    let (orders, name) = (script.group_of(node), named(name));
    script.cluster.crash(node);
    if is_short {
        run.content().write(0, &vec![1; LARGE_BYTES]);
        script.limit_disks(&[node], 5 * LARGE_BYTES as u64 / 2);
    }
    let edit = Edit { remove: None, add: Some((name.clone(), run)) };
    script.cluster.host(node).drive.state().directory(orders).edit(edit);
    script.cluster.start(node);
    script.run_for(ms(2_000));
    let left = script.cluster.host(node).drive.state().directory(orders).copy();
    assert!(left.files.keys().any(|it| it.ends_with(&name)), "another replica's run is gone");
}

#[test]
fn a_peers_files_that_were_set_aside_stay_though_its_own_leftovers_go() -> anyhow::Result<()> {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    (0..5).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(500));
    for source in [node, SEATS[0]] {
        script.cluster.crash(node);
        let (seats, runs) = (script.group_of(node), script.contents(source, "run-"));
        let files = script.seats_directory(source).files.into_iter();
        for (name, run) in files.filter(|(name, _)| name.starts_with("run-")) {
            let edit = Edit { remove: None, add: Some((format!("damaged-1-{name}"), run)) };
            script.cluster.host(node).drive.state().directory(seats).edit(edit);
        }
        script.cluster.start(node);
        script.run_for(ms(2_000));
        assert!(!runs.is_empty(), "{LOST_TRACK}");
        let expected = if source == node { Default::default() } else { runs };
        assert!(script.contents(node, "damaged-") == expected, "of the files of {source}");
    }
    Ok(())
}

#[test]
fn a_strangers_log_among_a_replicas_own_damaged_files_stays() {
    let (mut script, node) = (with_small_files(), SEATS[1]);
    (0..5).for_each(|key| script.commit(C0, put(key, 0)).unwrap());
    script.run_for(ms(500));
    script.cluster.crash(node);
    let seats = script.group_of(node);
    for (source, kind) in [(node, "run-"), (SEATS[0], "log-")] {
        let mut files = script.seats_directory(source).files.into_iter();
        let (name, file) = files.find(|(name, _)| name.starts_with(kind)).expect(LOST_TRACK);
        let edit = Edit { remove: None, add: Some((format!("damaged-1-{name}"), file)) };
        script.cluster.host(node).drive.state().directory(seats).edit(edit);
    }
    assert!(!script.contents(node, "damaged-1-log-").is_empty(), "{LOST_TRACK}");
    script.cluster.start(node);
    script.run_for(ms(2_000));
    assert!(!script.contents(node, "damaged-1-log-").is_empty(), "another replica's log is gone");
}
