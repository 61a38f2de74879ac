//! What an operator is told about a vouch, or after one.

use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::ms;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const DECISION: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

// Known issue: loss-goes-unreported
#[test]
#[should_panic(expected = "no loss is reported")]
fn a_vouch_that_wrongly_said_rebooted_is_reported() {
    let mut script = Script::new();
    script.cluster.crash(C1);
    script.sell_seat("0").unwrap();
    script.run_for(ms(500));
    let backups =
        [C0, C2].map(|it| script.cluster.host(it).drive.state().directory(DECISION).copy());
    let sale = script.sell_seat("1").unwrap();
    script.cluster.has_lost_data = true;
    SEATS.into_iter().chain([C0, C1, C2]).for_each(|node| script.cluster.cut_power(node));
    for (node, files) in [C0, C2].into_iter().zip(backups) {
        script.cluster.swap_files(node, DECISION, files);
    }
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    script.vouch_for_rebooted(&[C0, C1, C2]);
    let leader = script.await_leader(DECISION).unwrap();
    let is_denied = script.denies_no_sale(sale).is_err();
    let losses = script.cluster.replica(leader, DECISION).unwrap().storage.losses;
    assert!(!is_denied || !losses.is_empty(), "the sale is gone, and no loss is reported");
}

// Known issue: catalogs-vouch-is-forgotten
#[test]
#[should_panic(expected = "the vouch was confirmed, and the catalog waits again")]
fn a_vouch_for_the_catalog_that_was_confirmed_outlasts_its_leader() {
    let (mut script, silent) = (Script::with_two_decision_groups(), GroupId(2));
    script.hold(move |_, message| message.is_within(silent));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    let status = script.cluster.replica(C0, Topology::CATALOG).expect(LOST_TRACK);
    assert!(status.awaited_groups() == [silent], "{LOST_TRACK}");
    script.cut(&[C0], &[C1, C2]);
    let answer = script.cluster.admin(C0, Admin::VouchRebooted(Topology::CATALOG));
    script.run_for(ms(5_000));
    let serves = script.cluster.leader(Topology::CATALOG).is_some_and(|it| it != C0);
    let is_confirmed = matches!(answer, Some(Response::Done));
    assert!(serves || !is_confirmed, "the vouch was confirmed, and the catalog waits again");
}

// Known issue: false-two-histories
#[test]
#[should_panic(expected = "an operator is asked to choose")]
fn a_term_that_served_nobody_is_no_second_history() {
    let (mut script, [a, b, c]) = (Script::new(), SEATS);
    script.cut(&[c], &[a, b]);
    script.sell_seat("1").unwrap();
    script.run_for(ms(300));
    let disks = script.lose_two_disks_of_seats();
    assert!(script.takes_a_safe_word(a), "{LOST_TRACK}");
    script.halts_within(ms(3_000)).unwrap();
    script.run_for(ms(300));
    script.expect_exposure(&SEATS, SHARD);
    SEATS.into_iter().for_each(|node| script.cluster.cut_power(node));
    for (node, files) in [a, b].into_iter().zip(disks) {
        script.cluster.swap_files(node, SHARD, files);
    }
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(2_000));
    let is_forked =
        |node| script.cluster.replica(node, SHARD).is_some_and(|it| it.storage.is_forked);
    assert!(!SEATS.into_iter().any(is_forked), "an operator is asked to choose");
}
