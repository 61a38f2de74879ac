//! All that an outcome or a key should need is up and connected, and the five seconds are missed.

use ledgerline_history::Ask;
use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{clients::ops, ms};

use super::{COORDINATORS, DECISION, PROMISE};
use crate::{C0, C1, C2, LOST_TRACK, ORDERS, SEATS, Script, forgetful};

#[test]
fn a_group_gives_outcomes_after_a_power_cut_that_costs_it_one_disk() {
    let mut script = Script::new();
    let id = script.sell_seat("1").unwrap();
    COORDINATORS.into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.swap_files(C1, DECISION, Directory::default());
    script.start_all_for(0);
    assert!(script.outcome_in_time(id).is_some(), "two intact disks of three give no outcome");
}

#[test]
fn a_rebooted_decision_group_gives_outcomes_while_another_store_is_down() {
    let mut script = Script::new();
    let id = script.sell_seat("1").unwrap();
    script.reboot_together(&COORDINATORS);
    assert!(script.outcome_in_time(id).is_some(), "{LOST_TRACK}");
    script.run_for(ms(2_000));

    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    script.reboot_together(&COORDINATORS);
    let outcome = script.outcome_in_time(id);
    assert!(outcome.is_some(), "the outcome waits for a store that it never touched");
}

// Known issue: roll-call-waits-for-a-dead-group
#[test]
#[should_panic(expected = "one decision group stops the other's sales")]
fn a_rebooted_catalog_serves_while_one_decision_group_is_down() {
    let mut script = Script::with_two_decision_groups();
    let sells = |it: &mut Script| it.is_committed_in(C2, ops::put("block", "1", "ann"));
    script.cluster.silenced.insert(GroupId(2));
    script.run_for(ms(3_000));
    assert!(sells(&mut script), "{LOST_TRACK}");
    script.reboot_together(&COORDINATORS);
    assert!(script.comes_true_within(PROMISE, sells), "one decision group stops the other's sales");
}

/// The only replica with a table has rebooted, and the one that is copying from it has run throughout.
#[test]
fn a_shard_is_refounded_though_its_furthest_log_is_hollow() {
    let (mut script, [leader, other, hollow]) =
        (Script::left_behind(forgetful(60), None).unwrap(), SEATS);
    script.cut(&[other], &[leader, hollow]);
    script.sell_seat("1").unwrap();
    script.cluster.crash(leader);
    script.reboot_together(&[other]);
    script.cluster.network.heal();
    script.lose_held();
    let sells = script.sells_in_time();
    assert!(sells, "two replicas that have every sale between them serve nothing");
}

/// A leader would ask by way of its peer, which reaches everybody.
#[test]
fn a_shard_is_refounded_though_its_founder_reaches_no_coordinator() {
    let (mut script, [founder, emptied, dead]) = (Script::new(), SEATS);
    script.sell_seat("1").unwrap();
    script.cluster.crash(dead);
    script.cut(&[founder], &COORDINATORS);
    script.reboot_on(emptied, Directory::default());
    script.run_for(ms(1_000));
    let sells = script.sells_in_time();
    script.cluster.network.heal();
    assert!(script.sells_in_time(), "{LOST_TRACK}");
    assert!(sells, "the founder does not ask through its peer");
}

// Known issue: closed-groups-keys-need-the-catalog
#[test]
#[should_panic(expected = "the key of a decided sale is still held")]
fn a_decision_group_that_is_back_frees_its_keys_without_the_catalog() {
    let mut script = Script::with_two_decision_groups();
    let holders = |it: &mut Script| it.shard_stats(SEATS[0]).expect(LOST_TRACK).holders;
    script.hold(|_, message| message.carries_a_finish());
    let sale = script.led_by(C2, vec![ops::take("block", "1", "ann")]);
    script.decide(C2, sale.clone()).unwrap();
    script.close_the_group();
    script.lose_held();
    assert!(holders(&mut script) == 1, "{LOST_TRACK}");

    script.cluster.silenced.insert(Topology::CATALOG);
    script.run_for(ms(1_000));
    script.cluster.silenced.remove(&DECISION);
    assert!(script.outcome_in_time(sale.id().unwrap()).is_some(), "{LOST_TRACK}");
    let is_freed = script.comes_true_within(PROMISE, |it| holders(it) == 0);
    assert!(is_freed, "the key of a decided sale is still held");
}

/// Every machine lost power with the votes on their way, so no node remembers it. The caller asks, and does not cancel.
// Known issue: resend-waits-out-a-flood
#[test]
#[should_panic(expected = "its key is free, and a lookup says Some(Undecided)")]
fn a_lookup_finds_the_outcome_of_a_commit_that_a_power_cut_interrupted() {
    let mut script = Script::new();
    script.hold(|_, message| message.is_vote());
    let call = script.begin(C2, vec![ops::take("block", "1", "ann")]);
    let id = script.history.call(call).ask.id().unwrap();
    let topology = script.setup.topology.clone();
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    topology.nodes().for_each(|node| script.cluster.start(node));
    script.lose_held();
    script.await_leader(DECISION).unwrap();
    script.run_for(PROMISE);
    assert!(script.shard_stats(SEATS[0]).is_some_and(|it| it.holders == 0), "{LOST_TRACK}");
    let answer = script.call(C0, Ask::Lookup(id), ms(1_000));
    let is_final = matches!(answer, Some(Response::Decided(_)));
    assert!(is_final, "its key is free, and a lookup says {answer:?}");
}
