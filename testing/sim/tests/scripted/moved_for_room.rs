//! A replica that has no room for two tables is moved to a spare that has room for one.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{NodeId, layout::ClusterVersion, status::Standing};
use ledgerline_node::Message;
use ledgerline_protocol::{AboutCensus, Message::Census, codec};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::healing::{has_no_leftovers, is_whole_without};
use ledgerline_sim::{Setup, Shape, ms};

use crate::room::{DISK_BYTES, small_files_in};
use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const AWAY: NodeId = SEATS[1];

/// `AWAY` is down, and needs a copy. Also returns the spares, whose disks have these sizes, and what its runs hold.
fn with_spares_of(
    sizes: &[u64],
    version: ClusterVersion,
) -> Result<(Script, Vec<NodeId>, BTreeSet<Vec<u8>>)> {
    let setup = Setup::steady(Shape::default()).with_first_version(version);
    let mut script = small_files_in(setup.with_spares(sizes.len(), 0));
    let spares = Vec::from_iter(script.cluster.topology.spares());
    spares.iter().zip(sizes).for_each(|(&spare, &bytes)| script.limit_disks(&[spare], bytes));
    let old = script.leave_behind()?;
    Ok((script, spares, old))
}

#[test]
fn an_old_table_outlasts_the_loss_of_both_other_disks_during_the_copy() -> Result<()> {
    let (mut script, _, old) = with_spares_of(&[DISK_BYTES], ClusterVersion::NEWEST)?;
    let seats = script.group_of(AWAY);
    script.hold(|_, message| message.contains("Fetch {"));
    script.cluster.start(AWAY);
    script.run_for(ms(20_000));
    for node in [SEATS[0], SEATS[2]] {
        script.cluster.crash(node);
        script.cluster.swap_files(node, seats, Directory::default());
    }
    let left = script.cluster.host(AWAY).drive.state().directory(seats).copy();
    let left = BTreeSet::from_iter(left.files.values().map(|it| it.content().bytes.clone()));
    ensure!(old.is_subset(&left), "it has destroyed its runs");
    Ok(())
}

#[test]
fn it_goes_to_the_spare_with_room_and_then_deletes_its_files() -> Result<()> {
    for sizes in [[DISK_BYTES / 2, DISK_BYTES], [DISK_BYTES, DISK_BYTES / 2]] {
        let (mut script, spares, _) = with_spares_of(&sizes, ClusterVersion::NEWEST)?;
        let seats = script.group_of(AWAY);
        script.cluster.stall(AWAY, &[]);
        script.cluster.start(AWAY);
        script.wait(ms(10_000), |sim| is_whole_without(&sim.cluster.topology, &[AWAY]))?;
        let roomy = spares[usize::from(sizes[1] == DISK_BYTES)];
        ensure!(script.cluster.topology.group(seats).members.contains(&roomy), "{sizes:?}");
        script.wait(ms(5_000), |sim| has_no_leftovers(&mut sim.cluster))?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_power_cut_during_the_successors_copy_needs_no_operator() -> Result<()> {
    let (mut script, spares, _) = with_spares_of(&[DISK_BYTES], ClusterVersion::NEWEST)?;
    let seats = script.group_of(AWAY);
    script.cluster.stall(AWAY, &[]);
    script.hold(|_, message| message.contains("Fetch {"));
    script.cluster.start(AWAY);
    script.run_for(ms(5_000));
    ensure!(script.cluster.topology.group(seats).members.contains(&spares[0]), "{LOST_TRACK}");
    let nodes = Vec::from_iter(script.cluster.topology.nodes());
    nodes.iter().for_each(|&node| script.cluster.cut_power(node));
    script.release();
    nodes.iter().for_each(|&node| script.cluster.start(node));
    script.wait(ms(10_000), |sim| is_whole_without(&sim.cluster.topology, &[AWAY]))?;
    script.sell_seat("1")?;
    script.finish()
}

#[test]
fn it_is_repaired_in_place_if_nothing_can_move_it() -> Result<()> {
    type Hindrance = fn(&mut Script, NodeId);
    let cases: [(u64, ClusterVersion, Hindrance); 4] = [
        (DISK_BYTES / 2, ClusterVersion::NEWEST, |_, _| {}),
        (DISK_BYTES, ClusterVersion::OLDEST, |_, _| {}),
        (DISK_BYTES, ClusterVersion::NEWEST, |script, spare| script.cluster.crash(spare)),
        (DISK_BYTES, ClusterVersion::NEWEST, |script, _| script.cut(&[AWAY], &[C0, C1, C2])),
    ];
    for (case, (bytes, version, hinder)) in cases.into_iter().enumerate() {
        let (mut script, spares, _) = with_spares_of(&[bytes], version)?;
        let seats = script.group_of(AWAY);
        hinder(&mut script, spares[0]);
        script.cluster.start(AWAY);
        script.until(script.now() + ms(20_000), &format!("case {case} has its copy"), |it| {
            it.cluster.replica(AWAY, seats).is_some_and(|it| it.storage.snapshots_installed > 0)
        })?;
        script.await_all_sound()?;
    }
    Ok(())
}

#[test]
fn it_moves_on_from_a_spare_whose_room_has_gone_meanwhile() -> Result<()> {
    let (mut script, spares, _) =
        with_spares_of(&[DISK_BYTES, DISK_BYTES / 2], ClusterVersion::NEWEST)?;
    let seats = script.group_of(AWAY);
    let holds = |script: &Script, node| script.cluster.topology.group(seats).members.contains(node);
    script.cluster.stall(AWAY, &[]);
    script.hold(|_, message| message.contains("Fetch {"));
    script.cluster.start(AWAY);
    script.run_for(ms(5_000));
    ensure!(holds(&script, &spares[0]), "{LOST_TRACK}");
    script.limit_disks(&spares[..1], DISK_BYTES / 2);
    script.run_for(ms(1_000));
    script.release();
    script.run_for(ms(10_000));
    ensure!(holds(&script, &spares[0]), "it has gone to a spare that is no larger");
    script.limit_disks(&spares[1..], DISK_BYTES);
    script.wait(ms(15_000), |sim| is_whole_without(&sim.cluster.topology, &[AWAY, spares[0]]))?;
    script.wait(ms(5_000), |sim| has_no_leftovers(&mut sim.cluster))?;
    script.finish()
}

/// A node of the earlier build could not read the question.
#[test]
fn a_lying_store_has_nobody_asked_for_room_before_the_upgrade_is_finished() -> Result<()> {
    for version in [ClusterVersion::NEWEST, ClusterVersion::OLDEST] {
        let mut script = Script::with(Setup::steady(Shape::default()).with_first_version(version));
        script.hold(|(_, to), it| to == AWAY && it.contains("Census(Ask("));
        script.run_for(ms(1_500));
        let ((leader, _), bytes) = script.lose_held().pop().context(LOST_TRACK)?;
        let Ok(Message::Protocol(Census(AboutCensus::Ask(round, _)))) = codec::decode(&bytes)
        else {
            panic!("{LOST_TRACK}");
        };
        script.hold(|_, message| message.contains("AskRoom("));
        let lie = Census(AboutCensus::Cramped(round, script.group_of(AWAY), 1));
        script.cluster.release((AWAY, leader), codec::encode(&Message::Protocol(lie)));
        script.run_for(ms(1_500));
        ensure!(
            script.cluster.held.is_empty() == (version < ClusterVersion::NEWEST),
            "{version:?}"
        );
    }
    Ok(())
}

/// Had it not been moved, it would have been repaired in place.
// Known issue: moved-replica-waits-for-room
#[test]
#[should_panic(expected = "after a minute the group still has two tables")]
fn it_is_repaired_though_the_only_spares_room_has_gone_meanwhile() {
    let (mut script, spares, _) = with_spares_of(&[DISK_BYTES], ClusterVersion::NEWEST).unwrap();
    let seats = script.group_of(AWAY);
    let members = |script: &Script| script.cluster.topology.group(seats).members;
    let has_three_tables = |script: &mut Script| {
        members(script).into_iter().all(|node| {
            script.cluster.replica(node, seats).is_some_and(|it| it.standing == Standing::Sound)
        })
    };
    script.cluster.stall(AWAY, &[]);
    script.hold(|_, message| message.contains("Fetch {"));
    script.cluster.start(AWAY);
    script.run_for(ms(5_000));
    assert!(members(&script).contains(&spares[0]), "{LOST_TRACK}");
    script.limit_disks(&spares, DISK_BYTES / 2);
    script.run_for(ms(1_000));
    script.release();
    script.run_for(ms(60_000));
    let is_repaired = has_three_tables(&mut script);

    script.limit_disks(&spares, DISK_BYTES);
    script.until(script.now() + ms(15_000), "room ends the wait", has_three_tables).unwrap();
    assert!(is_repaired, "after a minute the group still has two tables");
}
