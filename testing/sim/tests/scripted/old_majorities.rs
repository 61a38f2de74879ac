//! Most of a decision group goes back to old disks.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Topology, TxnId};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::{clients::ops, cluster::Cluster, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const DECISION: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

/// The seats' leader is paused by then. Its followers are off, and these of them have gone back too.
fn go_back_to_before_a_sale(old_seats: &[NodeId]) -> Result<(Script, TxnId)> {
    let mut script = Script::new();
    script.cluster.crash(C1);
    script.sell_seat("0")?;
    script.run_for(ms(500));
    let old =
        [(C0, DECISION), (C2, DECISION)].into_iter().chain(old_seats.iter().map(|&it| (it, SHARD)));
    let backups = Vec::from_iter(old.map(|(node, group)| {
        (node, group, script.cluster.host(node).drive.state().directory(group).copy())
    }));
    let sale = script.sell_seat("1")?;
    script.run_for(ms(500));
    script.cluster.has_lost_data = true;
    script.cluster.pause(SEATS[0]);
    [C0, C2, SEATS[1], SEATS[2]].into_iter().for_each(|node| script.cluster.cut_power(node));
    for (node, group, files) in backups {
        script.cluster.swap_files(node, group, files);
    }
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    Ok((script, sale))
}

#[test]
fn the_group_waits_for_the_shard_that_knows_better() -> Result<()> {
    let (mut script, sale) = go_back_to_before_a_sale(&[])?;
    script.denies_no_sale(sale)
}

/// An operator has ended that wait. The paused leader then runs for a moment, without a majority.
#[test]
fn a_late_word_from_a_shards_leader_lets_no_old_disk_refound_it() -> Result<()> {
    crate::untallied::begin();
    let (mut script, _) = go_back_to_before_a_sale(&SEATS[1..])?;
    script.vouch_for_rebooted(&[C0, C1, C2]);
    script.run_for(ms(2_000));
    script.await_leader(DECISION)?;
    script.cluster.resume_unaware(SEATS[0], ms(5_000));
    script.run_for(ms(250));
    script.cluster.crash(SEATS[0]);
    SEATS[1..].iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(5_000));
    let resale = script.commit(C0, vec![ops::take("block", "1", "eve")]);
    ensure!(resale.is_err(), "the seat has been sold twice");
    Ok(())
}

#[test]
fn a_vouch_for_the_catalog_is_confirmed_only_once_a_majority_has_heard_it() -> Result<()> {
    for is_heard in [true, false] {
        let mut script = Script::with_two_decision_groups();
        script.hold(|_, message| message.is_within(GroupId(2)));
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(3_000));
        let status = script.cluster.replica(C0, Topology::CATALOG).context(LOST_TRACK)?;
        ensure!(status.awaited_groups() == [GroupId(2)], "{LOST_TRACK}");
        if !is_heard {
            script.cut(&[C0], &[C1, C2]);
        }
        let answer =
            script.cluster.admin_within(C0, Admin::VouchRebooted(Topology::CATALOG), ms(300));
        ensure!(matches!(answer, Some(Response::Done)) == is_heard, "it was told {answer:?}");
    }
    Ok(())
}

#[test]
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

#[test]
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

/// The old disks know of no later term, so no election would make it ask the shards.
#[test]
fn a_leader_that_slept_while_its_followers_went_back_denies_no_sale() -> Result<()> {
    for are_seats_away in [false, true] {
        let mut script = Script::new();
        script.sell_seat("0")?;
        script.run_for(ms(500));
        let backups =
            [C0, C1].map(|it| script.cluster.host(it).drive.state().directory(DECISION).copy());
        script.cluster.pause(C2);
        let others = Vec::from_iter(script.setup.topology.nodes().filter(|&it| it != C2));
        script.cut(&[C2], &others);
        script.run_for(ms(1_000));
        let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
        let id = sale.id().context(LOST_TRACK)?;
        script.decide(C0, sale)?;
        script.run_for(ms(500));
        script.cluster.has_lost_data = true;
        SEATS.into_iter().filter(|_| are_seats_away).for_each(|it| script.cluster.crash(it));
        [C0, C1].into_iter().for_each(|node| script.cluster.cut_power(node));
        for (node, files) in [C0, C1].into_iter().zip(backups) {
            script.cluster.swap_files(node, DECISION, files);
            script.cluster.start(node);
        }
        script.run_for(ms(2_000));
        script.cluster.network.heal();
        script.cluster.resume(C2, ms(0));
        script.run_for(ms(1_000));
        script.denies_no_sale(id).with_context(|| format!("seats away: {are_seats_away}"))?;
    }
    Ok(())
}

/// One follower's last words from before it went back are waiting for the leader, which hears no more from it.
#[test]
fn nor_if_it_wakes_to_word_from_a_followers_earlier_life() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("0")?;
    script.run_for(ms(500));
    let [first, second] =
        [C0, C1].map(|it| script.cluster.host(it).drive.state().directory(DECISION).copy());
    script.hold(|link, message| link == (C1, C2) && message.is_within(DECISION));
    script.run_for(ms(100));
    let last_words = script.lose_held();
    script.cluster.pause(C2);
    let others = Vec::from_iter(script.setup.topology.nodes().filter(|&it| it != C2));
    script.cut(&[C2], &others);
    script.run_for(ms(1_000));
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().context(LOST_TRACK)?;
    script.decide(C0, sale)?;
    script.run_for(ms(500));
    script.cluster.has_lost_data = true;
    [C0, C1].into_iter().for_each(|node| script.cluster.cut_power(node));
    for (node, files) in [(C0, first), (C1, second)] {
        script.cluster.swap_files(node, DECISION, files);
        script.cluster.start(node);
    }
    script.run_for(ms(2_000));
    script.cluster.network.heal();
    script.hold(|link, _| link == (C1, C2));
    script.cluster.resume(C2, ms(0));
    last_words.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(1_000));
    script.denies_no_sale(id)
}

#[test]
fn a_group_from_before_many_vouches_sells_once_the_loss_is_accepted() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(DECISION);
    for _ in 0..8 {
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
        [C0, C2].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(500));
        script.vouch_for_rebooted(&[C0, C2]);
        script.cluster.start(C1);
        script.run_for(ms(3_000));
    }
    script.swap(DECISION, backup, Cluster::cut_power);
    for _ in 0..3 {
        script.run_for(ms(2_000));
        script.vouch(DECISION);
    }
    script.sell_seat("1").map(drop)
}

/// Each history has one sale, so the seats' place in the feed is the same in both.
fn denies_no_sale_once_lost_disks_are_back(restarted: &[NodeId]) -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(DECISION);
    script.sell_seat("1")?;
    let lost = script.swap(DECISION, backup, Cluster::cut_power);
    script.vouch_once_halted(DECISION)?;
    script.restart(&SEATS);
    script.vouch_once_halted(SHARD)?;
    let sale = script.sell_seat("2")?;
    script.run_for(ms(1_000));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.restart(restarted);
    script.swap(DECISION, lost, Cluster::cut_power);
    script.run_for(ms(2_000));
    script.denies_no_sale(sale)
}

#[test]
fn disks_from_before_an_accepted_loss_deny_no_later_sale() -> Result<()> {
    denies_no_sale_once_lost_disks_are_back(&[])
}

#[test]
fn nor_do_they_if_every_store_has_restarted() {
    denies_no_sale_once_lost_disks_are_back(&[SEATS, PAYMENTS, ORDERS].concat()).unwrap();
}

#[test]
fn a_vouch_that_wrongly_said_rebooted_is_reported() {
    crate::untallied::begin();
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

/// With one it would move its mark past the sale, and an archiver would take its log for whole.
#[test]
fn a_halted_group_fetches_no_timestamp() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(DECISION);
    script.sell_seat("1")?;
    script.swap(DECISION, backup, Cluster::cut_power);
    script.hold(|_, message| message.contains("Stamp {"));
    script.run_for(ms(2_000));
    let has_halted =
        |node| script.cluster.replica(node, DECISION).is_some_and(|it| it.halt().is_some());
    ensure!([C0, C1, C2].into_iter().any(has_halted), "{LOST_TRACK}");
    ensure!(script.cluster.held.is_empty(), "it has asked for a timestamp");
    Ok(())
}
