//! Coordinators come back with less than they had.

use ledgerline_model::layout::{Change, NewHost};
use ledgerline_model::{Outcome, Topology, status::Work};
use ledgerline_protocol::{Admin, Request};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, regrouping::growth_to, reshaping::spare};

use super::{COORDINATORS, DECISION, SHARD};
use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

/// The sale is on the leader, which stays away, and in a last frame that was synced and then damaged.
#[test]
fn a_word_for_a_torn_write_gives_up_no_acknowledged_frame() {
    let mut script = Script::new();
    script.run_for(ms(500));
    script.cluster.cut_power(C0);
    script.run_for(ms(1_500));
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    script.decide(C2, sale.clone()).unwrap();
    [C1, C2, SEATS[0]].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.has_lost_data = true;
    let mut files = script.cluster.host(C1).drive.state().directory(DECISION).copy();
    files.rot_end_of_log();
    script.cluster.swap_files(C1, DECISION, files);
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(500));
    script.vouch_for_rebooted(&[C0, C1]);
    script.cluster.admin(C1, Admin::VouchTorn(DECISION));
    let outcome = script.outcome_in_time(sale.id().unwrap());
    let is_aborted = matches!(outcome, Some(Outcome::Aborted { .. }));
    assert!(!is_aborted, "a damaged frame passed for torn, and its sale is now {outcome:?}");
}

/// Nothing was committed after the backup, and the store nodes have the layout.
// Known issue: old-coordinators-need-a-file
#[test]
#[should_panic(expected = "nothing is sold until a layout is copied by hand")]
fn coordinators_that_lack_only_a_layout_serve_by_themselves() {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(0));
    script.sell_seat("1").unwrap();
    let backups = [Topology::CATALOG, DECISION].map(|group| (group, script.back_up(group)));
    let host = NewHost { spares: (0..3).map(spare).collect(), authority: None };
    script.cluster.ask(C0, Request::Reshape(Change::AddHost(host).into()));
    script.run_for(ms(1_000));
    script.order_a_ledger();
    script.run_for(ms(3_000));
    assert!(script.has_a_ledger(), "{LOST_TRACK}");
    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    script.start_all_for(0);
    let sells = script.sells_in_time();

    script.cluster.host(C1).layout = script.cluster.host(SEATS[0]).layout.clone();
    script.restart(&[C1]);
    assert!(script.sells_in_time(), "{LOST_TRACK}");
    assert!(sells, "nothing is sold until a layout is copied by hand");
}

// Known issue: forgotten-growth-stops-takeovers
#[test]
#[should_panic(expected = "nothing is sold until the layout changes")]
fn a_shard_changes_leader_once_the_loss_of_a_growth_is_accepted() {
    let mut script = Script::new();
    script.go_back_to_before_a_growth().unwrap();
    for group in [DECISION, Topology::CATALOG, DECISION] {
        COORDINATORS.into_iter().for_each(|it| _ = script.cluster.admin(it, Admin::Vouch(group)));
        script.run_for(ms(2_000));
    }
    assert!(script.sells_in_time(), "{LOST_TRACK}");
    script.cluster.crash(SEATS[0]);
    let sells = script.sells_in_time();

    // The new group gets the lost one's number, and so finds that it lacks outcomes.
    script.cluster.ask(C0, growth_to(2));
    assert!(script.sells_in_time(), "{LOST_TRACK}");
    script.cluster.start(SEATS[0]);
    for group in [script.growth().expect(LOST_TRACK).last(), SHARD] {
        script.run_for(ms(5_000));
        let mut members = script.cluster.topology.group(group).members.into_iter();
        let has_halted = |&node: &_| match script.cluster.replica(node, group).map(|it| it.work) {
            Some(Work::Decision(it)) => it.halt.is_some(),
            Some(Work::Shard(it)) => it.halt.is_some(),
            _ => false,
        };
        let leader = members.find(has_halted).expect(LOST_TRACK);
        script.cluster.admin(leader, Admin::Vouch(group));
    }
    script.run_for(ms(2_000));
    let has_ended = script.cluster.topology_of(C0).layout().growth_under_way().is_none();
    assert!(has_ended && script.sells_in_time(), "{LOST_TRACK}");
    assert!(sells, "nothing is sold until the layout changes");
}

/// The snapshots lack no commit, only some elections.
#[test]
fn a_decision_group_that_is_resumed_in_an_earlier_term_commits_again() {
    // Runs are deterministic, so the second is a snapshot of the first.
    let [mut script, mut snapshot] = [(); 2].map(|()| {
        let mut script = Script::new();
        script.sell_seat("1").unwrap();
        script.run_for(ms(2_000));
        script
    });
    for _ in 0..4 {
        let leader = script.await_leader(DECISION).unwrap();
        script.restart(&[leader]);
    }
    script.run_for(ms(2_000));
    // Nothing that they have sent each other is still on its way.
    COORDINATORS.into_iter().for_each(|node| script.cluster.pause(node));
    script.run_for(ms(50));
    let gone_back = script.now() - snapshot.now();
    script.cluster.has_lost_data = true;
    for node in COORDINATORS {
        snapshot.cluster.pause(node);
        std::mem::swap(script.cluster.host(node), snapshot.cluster.host(node));
    }
    for node in COORDINATORS {
        script.cluster.reconnect(node);
        script.cluster.resume_unaware(node, gone_back);
    }
    let sells = script.sells_in_time();

    let leader = script.await_leader(DECISION).unwrap();
    script.restart(&[leader]);
    assert!(script.sells_in_time(), "{LOST_TRACK}");
    assert!(sells, "the shard ignores the group until its leader is restarted");
}
