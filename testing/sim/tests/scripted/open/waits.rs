//! All that an outcome or a key should need is up and connected, and the five seconds are missed.

use ledgerline_history::Ask;
use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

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

/// The shard answers a few commits a second, and others fill its lane just before each copy comes.
// Known issue: resend-waits-out-a-flood
#[test]
#[should_panic(expected = "every copy was turned away")]
fn a_commit_that_is_only_resent_to_an_overloaded_leader_gets_an_outcome() {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.attempts = 4;
    let mut script = Script::with(setup);
    script.hold(|(from, _), message| from == SEATS[0] && message.is_reply());
    let ask = script.transaction(vec![ops::take("block", "1", "ann")]);
    let (began, mut others) = (script.now(), Vec::new());
    while script.now() < began + PROMISE {
        for _ in 0..25 {
            let other = script.transaction(vec![ops::put("block", &others.len().to_string(), "")]);
            others.push(script.send(C2, other, ms(5_000)));
            script.run_for(ms(1));
        }
        if let Some(Response::Decided(_)) = script.call(C2, ask.clone(), ms(2_000)) {
            return;
        }
        script.run_for(ms(200));
        for (link, answer) in std::mem::take(&mut script.cluster.held) {
            script.cluster.release(link, answer);
        }
    }
    let is_decided = |&call: &_| matches!(script.response(call), Some(Response::Decided(_)));
    assert!(others.iter().any(is_decided), "{LOST_TRACK}");
    panic!("every copy was turned away");
}

/// Only the shard of orders has counted the sale, which did not touch it.
// Known issue: last-commits-wait-for-their-tally
#[test]
#[should_panic(expected = "the lookup waits for a store that the sale never touched")]
fn a_rebooted_group_tells_its_last_sale_though_the_shard_that_counted_it_is_dead() {
    let mut script = Script::new();
    script.hold(|(_, to), it| it.carries_a_finish() || it.is_tally() && !ORDERS.contains(&to));
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let lookup = Ask::Lookup(sale.id().unwrap());
    script.decide(C2, sale).unwrap();
    script.cut_all_power();
    script.lose_held();
    let is_told = |it: &mut Script| {
        matches!(it.call(C0, lookup.clone(), ms(500)), Some(Response::Decided(_)))
    };
    script.start_all_but(&ORDERS);
    let is_told_in_time = script.comes_true_within(PROMISE, is_told);

    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    assert!(script.comes_true_within(PROMISE, is_told), "{LOST_TRACK}");
    assert!(is_told_in_time, "the lookup waits for a store that the sale never touched");
}

/// The group has a leader, and holds none of the shard's keys.
// Known issue: unheard-group-stops-takeovers
#[test]
#[should_panic(expected = "the shard's new leader sells nothing for the other group")]
fn a_shard_changes_leader_though_one_decision_group_cannot_be_reached_from_it() {
    let mut script = Script::with_two_decision_groups();
    let sells = |it: &mut Script| it.is_committed_in(C2, ops::put("block", "1", "ann"));
    script.hold(crate::silent_group::is_between_it_and_the_seats);
    script.run_for(ms(3_000));
    assert!(sells(&mut script), "{LOST_TRACK}");
    script.cluster.crash(SEATS[0]);
    let sells_in_time = script.comes_true_within(PROMISE, sells);

    script.lose_held();
    assert!(script.comes_true_within(PROMISE, sells), "{LOST_TRACK}");
    assert!(sells_in_time, "the shard's new leader sells nothing for the other group");
}

// Known issue: shard-fails-as-coordinators-reboot
#[test]
#[should_panic(expected = "two replicas that have every sale wait for the third")]
fn a_shard_is_refounded_though_its_leader_reboots_as_most_coordinators_do() {
    let sells = |gap_ms| {
        let mut script = Script::new();
        script.sell_seat("1").unwrap();
        script.reboot_together(&[C0, C1]);
        script.run_for(ms(gap_ms));
        script.cluster.crash(SEATS[1]);
        script.power_cycle(SEATS[0]);
        script.sells_in_time()
    };
    assert!(sells(500), "{LOST_TRACK}");
    assert!(sells(0), "two replicas that have every sale wait for the third");
}
