//! Disks that fail, forget or lie.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Outcome, Transaction};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::Doubt;
use ledgerline_sim::cluster::drive::Operation;
use ledgerline_sim::cluster::network::both_ways;
use ledgerline_sim::{Setup, Shape, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, SEATS, Script, forgetful};

/// The pages of a failed sync can still be read, even by the next process, but are not on the disk.
#[test]
fn a_failed_sync_is_never_believed() -> Result<()> {
    let mut script = Script::new();
    for node in SEATS {
        script.cluster.host(node).drive.state().trap = Some((Operation::Sync, 0));
    }
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.commit(C0, vec![ops::take("block", "2", "bob")])?;
    SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
    script.finish()
}

#[test]
fn a_bad_frame_in_mid_log_is_not_its_end() -> Result<()> {
    let (mut script, [a, b, c]) = (Script::new(), SEATS);
    let seats = script.group_of(a);
    script.cluster.crash(c);
    script.commit(C0, vec![ops::take("block", "1", "the only copies")])?;
    script.commit(C0, vec![ops::take("block", "2", "a later frame")])?;
    let mut flips = 0;
    for node in [a, b] {
        script.cluster.cut_power(node);
        let host = script.cluster.host(node);
        host.doubt(seats, Doubt::Harmed);
        for file in host.drive.state().directory(seats).files.values() {
            let mut content = file.content();
            let found = content.bytes.array_windows().position(|text| text == b"the only copies");
            if let Some(offset) = found {
                content.flip_bit(offset, 0);
                flips += 1;
            }
        }
    }
    ensure!(flips == 2, "the commit is in {flips} files");
    SEATS.iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(5_000));
    ensure!(script.cluster.leader(seats).is_none(), "the shard serves without a commit");
    ensure!(matches!(script.standing(a), Some(Standing::Suspect { lost: true, .. })));
    Ok(())
}

/// An entry is replicated on the word of a disk that has been rolled back, after one of the other
/// replicas has told that disk that there is no such entry.
#[test]
fn one_round_of_questions_is_not_enough() -> Result<()> {
    let (mut script, [leader, forgetter, slow]) = (Script::new(), SEATS);
    let seats = script.group_of(leader);
    let backup = script.cluster.host(forgetter).drive.state().directory(seats).copy();
    script.cluster.stall(leader, &[Lane::Log]);
    script.hold(move |link, _| link == (leader, slow));
    script.begin(C0, vec![ops::take("block", "1", "ann")]);
    script.await_entry(forgetter)?;

    // Only the forgetter has synced the entry. It loses it, and hears from the slow replica.
    script.cluster.crash(forgetter);
    script.cluster.swap_files(forgetter, seats, backup);
    script.cut(&[forgetter], &[leader]);
    script.cluster.start(forgetter);
    script.run_for(ms(60));
    // Now that one syncs it too, which makes two, and applies it.
    script.cut(&[forgetter], &[slow]);
    script.release();
    script.run_for(ms(100));
    // The leader has not synced it, so it does not mention it either. Then it loses it.
    script.hold(move |link, message| link == (leader, forgetter) && message.contains("MsgAppend,"));
    script.cluster.network.mend(&both_ways(&[forgetter], &[leader]));
    script.run_for(ms(100));
    script.cluster.crash(leader);
    script.cluster.hold = None;
    script.cluster.stall(leader, &[]);
    script.cut(&[leader], &[slow]);
    script.cluster.start(leader);
    script.run_for(ms(3_000));
    script.finish()
}

/// The other follower answers one round, restarts, and answers the next. What it said in its first life
/// is no longer known to be true of its disk, so a third round is needed.
#[test]
fn a_member_that_restarts_between_two_rounds_must_answer_again() -> Result<()> {
    let (mut script, [_, asker, other]) = (Script::new(), SEATS);
    let (rounds, mut nonces) = (Rc::new(Cell::new(1)), Vec::new());
    let allowed = rounds.clone();
    script.hold(move |link, message| {
        let answer = message.split_once("Answer { nonce: ").filter(|_| link == (other, asker));
        let Some((nonce, _)) = answer.and_then(|it| it.1.split_once(',')) else { return false };
        if !nonces.iter().any(|it| it == nonce) {
            nonces.push(nonce.to_owned());
        }
        nonces.iter().skip(allowed.get()).any(|it| it == nonce)
    });
    script.cluster.cut_power(asker);
    script.cluster.start(asker);
    script.run_for(ms(500));
    script.restart(&[other]);
    script.run_for(ms(100));
    for (round, has_ended) in [(2, false), (3, true)] {
        rounds.set(round);
        script.run_for(ms(500));
        let standing = script.standing(asker);
        ensure!(
            (standing == Some(Standing::Sound)) == has_ended,
            "after {round} rounds: {standing:?}"
        );
    }
    script.release();
    script.finish()
}

#[test]
fn a_replica_that_says_it_is_sound_can_be_restarted_without_help() -> Result<()> {
    let (mut script, [_, rebooted, away]) = (Script::new(), SEATS);
    script.cluster.cut_power(rebooted);
    script.cluster.host(rebooted).disk_delay = ms(300);
    script.cluster.start(rebooted);
    while script.standing(rebooted) != Some(Standing::Sound) {
        ensure!(script.now() < ms(5_000), "it never became sound");
        script.run_for(ms(1));
    }
    script.cluster.stall(rebooted, &[Lane::Log]);
    script.cluster.crash(rebooted);
    script.cluster.stall(rebooted, &[]);
    script.cluster.crash(away);
    script.cluster.start(rebooted);
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.finish()
}

/// Every snapshot is out of date by the time that it has been copied whole.
#[test]
fn a_follower_does_not_chase_snapshots_for_ever() -> Result<()> {
    let mut setup = forgetful(4);
    setup.tuning.chunk_bytes = 256;
    let mut script = Script::with(setup);
    let decision = script.setup.topology.decision_groups()[0].id;
    script.cluster.crash(C1);
    for _ in 0..50 {
        let (id, ops) = (script.new_id(3_600_000), vec![ops::put("block", "1", "")]);
        let ask = script.history.add(Transaction { id, ops, basis: None });
        script.call(C0, ask, ms(1_000));
    }
    script.cluster.host(C1).disk_delay = ms(60);
    script.cluster.start(C1);
    script.wait(ms(15_000), |sim| {
        let mut applied = |node| sim.cluster.replica(node, decision).map(|it| it.applied_index);
        let (follower, leader) = (applied(C1), applied(C2));
        ensure!(follower == leader, "it is at {follower:?} of {leader:?}");
        Ok(())
    })?;
    let mut installed = || {
        script.run_for(ms(5_000));
        script.cluster.replica(C1, decision).map(|replica| replica.storage.snapshots_installed)
    };
    let (earlier, later) = (installed(), installed());
    ensure!(earlier > Some(0) && later == earlier, "{earlier:?} snapshots, and then {later:?}");
    script.finish()
}

/// A follower has a flipped bit in a version that no read will ever ask for.
fn with_cold_damage() -> Result<(Script, NodeId)> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.checkpoint_table_bytes = 256 << 10;
    let (mut script, rotten) = (Script::with(setup), SEATS[1]);
    let seats = script.group_of(rotten);
    for version in 0..80 {
        let value = format!("version {version:02}{}", " ".repeat(4 << 10));
        script.commit(C0, vec![ops::put("block", "1", &value)])?;
    }
    script.run_for(ms(100));
    let host = script.cluster.host(rotten);
    host.doubt(seats, Doubt::Harmed);
    let mut flips = 0;
    for (name, file) in &host.drive.state().directory(seats).files {
        let mut content = file.content();
        let found = content.bytes.array_windows().position(|text| text == b"version 03");
        if let Some(offset) = found.filter(|_| name.starts_with("run-")) {
            content.flip_bit(offset, 0);
            flips += 1;
        }
    }
    ensure!(flips == 1, "the version is in {flips} runs");
    Ok((script, rotten))
}

/// Otherwise an operator who has compared digests would believe in three good copies.
#[test]
fn a_digest_finds_damage_among_old_versions() -> Result<()> {
    let (mut script, rotten) = with_cold_damage()?;
    let seats = script.group_of(rotten);
    ensure!(script.cluster.admin(rotten, Admin::Digest(seats)).is_none(), "it has a digest");
    script.finish()
}

#[test]
fn damage_that_nobody_reads_is_found_and_repaired() -> Result<()> {
    let (mut script, rotten) = with_cold_damage()?;
    let seats = script.group_of(rotten);
    script.run_for(ms(15_000));
    ensure!(script.cluster.doubt(rotten, seats).is_none(), "the damage is still there");
    script.finish()
}

/// The sale is on the leader, which stays away, and in the last frame of one other log.
#[test]
fn a_word_for_a_rebooted_replica_does_not_cover_a_broken_last_write() -> Result<()> {
    let (mut script, group) = (Script::new(), GroupId(1));
    script.run_for(ms(500));
    script.cluster.cut_power(C0);
    script.commit_unlogged(C2, vec![ops::take("block", "1", "ann")])?;
    [C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.host(C1).drive.state().directory(group).rot_end_of_log();
    for _ in 0..2 {
        [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(500));
        let response = script.cluster.admin(C1, Admin::VouchRebooted(group));
        ensure!(matches!(response, Some(Response::Rejected(_))), "it said {response:?}");
        script.cluster.cut_power(C1);
    }
    script.cluster.host(C1).doubt(group, Doubt::Harmed);
    script.finish()
}

#[test]
fn a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_last_write_without_a_trace() {
    let (mut script, group) = (Script::new(), GroupId(1));
    script.run_for(ms(500));
    script.cluster.cut_power(C0);
    script.run_for(ms(1_500));
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().expect("it is a commit");
    script.decide(C2, sale).unwrap();
    [C1, C2, SEATS[0]].into_iter().for_each(|node| script.cluster.cut_power(node));
    let mut files = script.cluster.host(C1).drive.state().directory(group).copy();
    files.erase_end_of_log();
    script.cluster.swap_files(C1, group, files);
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(500));
    script.vouch_for_rebooted(&[C0, C1]);
    let response = script.call(C0, ledgerline_history::Ask::Resolve(id), ms(3_000));
    let stands = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
    assert!(stands, "it was acknowledged, and now it is {response:?}");
}

// Known issue: two-lost-writes
#[test]
#[should_panic(expected = "it was acknowledged, and now")]
fn a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_frame_and_its_seal() {
    crate::untallied::begin();
    let (mut script, group) = (Script::new(), GroupId(1));
    script.run_for(ms(500));
    script.cluster.cut_power(C0);
    script.run_for(ms(1_500));
    let before = script.cluster.host(C1).drive.state().directory(group).copy();
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().expect("it is a commit");
    script.decide(C2, sale).unwrap();
    [C1, C2, SEATS[0]].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.swap_files(C1, group, before);
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(500));
    script.vouch_for_rebooted(&[C0, C1]);
    let response = script.call(C0, ledgerline_history::Ask::Resolve(id), ms(3_000));
    let is_aborted = matches!(response, Some(Response::Decided(Outcome::Aborted { .. })));
    assert!(!is_aborted, "it was acknowledged, and now it is {response:?}");
}
