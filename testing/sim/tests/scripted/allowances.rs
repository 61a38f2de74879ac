//! What the simulator allows because its own faults or timing caused it, and the nearest thing that it must not.

use anyhow::{Result, ensure};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Timestamp, Topology};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::healing::is_whole_without;
use ledgerline_sim::readers::{check_trails, check_trails_held_from};
use ledgerline_sim::recovery::await_hand_backs;
use ledgerline_sim::{Setup, Shape, ms};
use ledgerline_storage::directory::TRAIL;

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, SEATS, Script};

fn says(result: Result<()>, words: &str) -> Result<()> {
    let verdict = result.map_err(|it| format!("{it:#}"));
    ensure!(verdict.as_ref().is_err_and(|it| it.contains(words)), "{verdict:?}");
    Ok(())
}

/// A file's first and last index, and the marks there.
fn numbers_of(name: &str) -> Option<Vec<u64>> {
    name.strip_prefix(TRAIL)?.split('-').map(|it| it.parse().ok()).collect()
}

impl Script {
    /// Returns once the replica is sound, whatever its trail lacks.
    fn rebuild_on(&mut self, node: NodeId, group: GroupId, files: Directory) -> Result<()> {
        self.cluster.crash(node);
        self.cluster.swap_files(node, group, files);
        self.cluster.start(node);
        self.until(self.now() + ms(10_000), "it is sound", |script| {
            script.cluster.doubt(node, group).is_none()
        })?;
        self.run_for(ms(1_000));
        Ok(())
    }

    /// As a mistake in the nodes would. Returns the marks between which no member has a file.
    fn drop_the_middle_of_the_trail(&mut self, group: GroupId) -> [Timestamp; 2] {
        let mut marks = [u64::MAX, 0];
        for node in [C0, C1, C2] {
            self.cluster.crash(node);
            self.cluster.host(node).drive.state().directory(group).files.retain(|name, _| {
                let numbers = numbers_of(name).filter(|it| it[0] < 120 && 100 < it[1]);
                numbers.inspect(|it| marks = [marks[0].min(it[2]), marks[1].max(it[3])]).is_none()
            });
        }
        [C0, C1, C2].into_iter().for_each(|node| self.cluster.start(node));
        self.run_for(ms(3_000));
        marks.map(Timestamp)
    }
}

#[test]
fn a_trail_may_be_lost_with_disks_that_go_faster_than_it_is_fetched() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    let backup = script.cluster.host(C2).drive.state().directory(group).copy();
    script.sell_tickets(100)?;
    script.hold(|_, it| it.contains("WantTrail"));
    script.rebuild_on(C0, group, Directory::default())?;
    script.rebuild_on(C1, group, Directory::default())?;
    script.rebuild_on(C2, group, backup)?;
    script.lose_held();
    script.sell_tickets(50)?;
    says(script.read_the_whole_feed(), "the beginning of the feed is gone")?;
    check_trails(&mut script, group)
}

#[test]
fn but_not_if_each_disk_had_fetched_it_before_the_next_went() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    for node in [C0, C1, C2] {
        script.rebuild_on(node, group, Directory::default())?;
        check_trails(&mut script, group)?;
    }
    script.drop_the_middle_of_the_trail(group);
    says(check_trails(&mut script, group), "every member lacks")
}

#[test]
fn nor_if_it_was_gone_before_the_disks_were() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    script.drop_the_middle_of_the_trail(group);
    script.hold(|_, it| it.contains("WantTrail"));
    script.rebuild_on(C0, group, Directory::default())?;
    script.rebuild_on(C1, group, Directory::default())?;
    script.lose_held();
    says(check_trails(&mut script, group), "every member lacks")
}

#[test]
fn a_gap_is_allowed_only_if_it_ends_before_the_first_hold() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    let [first, last] = script.drop_the_middle_of_the_trail(group);
    check_trails_held_from(&mut script, group, Timestamp(last.0 + 1))?;
    says(check_trails_held_from(&mut script, group, Timestamp(first.0 + 1)), "every member lacks")
}

/// Returns whether `C2` got the witness of its old files, beside a catalog in which `C1` has been replaced.
fn gets_its_witness_back(former_holder_has_files: bool) -> Result<bool> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(0, 1));
    let catalog = Topology::CATALOG;
    script.sell_tickets(3)?;
    script.cluster.crash(C1);
    script.run_for(ms(1_000));
    let snapshot = script.cluster.take_snapshot(C2, catalog).expect(LOST_TRACK);
    script.wait(ms(45_000), |sim| is_whole_without(&sim.cluster.topology, &[C1]))?;
    script.run_for(ms(5_000));
    if !former_holder_has_files {
        script.cluster.host(C1).drive.state().directories.clear();
    }
    script.cluster.crash(C2);
    script.cluster.go_back(C2, catalog, &snapshot);
    let has_witness = script.cluster.host(C2).gone_back.contains_key(&catalog);
    script.cluster.start(C2);
    script.until(script.now() + ms(10_000), "the old disk is found out and mended", |script| {
        script.cluster.doubt(C2, catalog).is_none() && script.standing(C2) == Some(Standing::Sound)
    })?;
    Ok(has_witness)
}

#[test]
fn an_old_disk_gets_its_witness_unless_a_former_holder_would_believe_it() -> Result<()> {
    ensure!(gets_its_witness_back(false)? && !gets_its_witness_back(true)?);
    Ok(())
}

impl Script {
    /// A stand-in leads the seats, since their preferred leader is down.
    fn with_a_stand_in() -> Result<(Self, GroupId, NodeId)> {
        let mut script = Self::new();
        let seats = script.group_of(SEATS[0]);
        script.cluster.crash(SEATS[0]);
        script.run_for(ms(2_000));
        let leader = script.await_leader(seats)?;
        Ok((script, seats, leader))
    }
}

#[test]
fn a_shard_may_be_without_a_leader_while_it_is_handed_back() -> Result<()> {
    let (mut script, seats, _) = Script::with_a_stand_in()?;
    script.cluster.start(SEATS[0]);
    script.until(script.now() + ms(20_000), "it is handed back", |script| {
        script.cluster.leader(seats).is_none()
    })?;
    await_hand_backs(&mut script, &[seats])
}

#[test]
fn but_not_because_its_stand_in_has_died() -> Result<()> {
    let (mut script, seats, leader) = Script::with_a_stand_in()?;
    script.cluster.crash(leader);
    says(await_hand_backs(&mut script, &[seats]), "not to the preferred one")
}

#[test]
fn nor_for_longer_than_a_handover_though_the_preferred_leader_is_about_to_serve() -> Result<()> {
    let (mut script, seats, leader) = Script::with_a_stand_in()?;
    script.cluster.crash(leader);
    script.run_for(ms(1_000));
    script.cluster.start(SEATS[0]);
    says(await_hand_backs(&mut script, &[seats]), "has had no leader since")
}

#[test]
fn one_shards_handover_excuses_no_other_that_has_lost_its_leader() -> Result<()> {
    let (mut script, seats, _) = Script::with_a_stand_in()?;
    let orders = script.group_of(ORDERS[0]);
    script.cluster.start(SEATS[0]);
    script.until(script.now() + ms(20_000), "it is handed back", |script| {
        script.cluster.leader(seats).is_none()
    })?;
    script.cluster.crash(ORDERS[0]);
    says(await_hand_backs(&mut script, &[seats, orders]), "orders-0 has had no leader since")
}
