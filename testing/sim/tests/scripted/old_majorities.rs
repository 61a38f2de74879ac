//! Most of a decision group goes back to old disks, beside a member that was down but never rebooted.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Topology, TxnId};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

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
