//! The change feed outlasts the replacement of the members that it was first kept by.

use anyhow::{Result, ensure};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::Tuning;
use ledgerline_sim::clients::ops;
use ledgerline_sim::healing::{is_whole_without, removal};
use ledgerline_sim::readers::{Consumer, check_trails};
use ledgerline_sim::{Setup, Shape, ms, probes};
use ledgerline_storage::{Lane, directory::TRAIL};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

impl Script {
    /// A consumer has looked once, and has been away for more sales than a new member is sent the log of.
    pub fn with_an_unread_feed(version: ClusterVersion) -> Result<(Self, GroupId)> {
        let setup = Setup::steady(Shape::default()).with_spares(0, 3).with_first_version(version);
        let tuning = Tuning {
            checkpoint_log_bytes: 32 << 10,
            catch_up_bytes: 8 << 10,
            chunk_bytes: 512,
            ..setup.tuning
        };
        let mut script = Self::with(Setup { tuning, ..setup });
        script.read_the_whole_feed()?;
        for _ in 0..200 {
            script.commit(C0, vec![ops::add("gala", "sold", 1, None, None)])?;
        }
        let group = script.setup.topology.decision_groups()[0].id;
        Ok((script, group))
    }

    pub fn read_the_whole_feed(&mut self) -> Result<()> {
        let (consumer, world) = (Consumer::default(), self.tasks().world.clone());
        self.tasks().spawn(consumer.clone().follow(world));
        self.run_for(ms(3_000));
        consumer.check(self)?;
        self.tasks().kill_all();
        ensure!(consumer.expiries() == 0, "the beginning of the feed is gone");
        Ok(())
    }

    pub fn damage_trails(&mut self, group: GroupId, files: &[(NodeId, usize)], byte: usize) {
        for &(node, place) in files {
            let mut drive = self.cluster.host(node).drive.state();
            let mut files =
                drive.directory(group).files.iter().filter(|it| it.0.starts_with(TRAIL));
            files.nth(place).expect(LOST_TRACK).1.content().flip_bit(byte, 0);
        }
    }

    pub fn remove_coordinator(&mut self, node: NodeId) -> Result<()> {
        let topology = self.cluster.topology.clone();
        self.cluster.ask(node, removal(&topology, node, false));
        self.wait(ms(40_000), |sim| is_whole_without(&sim.cluster.topology, &[node]))
    }

    /// New members then take part as usual, but write nothing that they fetch.
    fn stall_the_spares(&mut self) -> Vec<NodeId> {
        let spares = self.cluster.topology.coordinators()[3..].to_vec();
        spares.iter().for_each(|&node| self.cluster.stall(node, &[Lane::Merge]));
        spares
    }
}

#[test]
fn the_last_holder_of_the_feed_is_removed_only_once_the_others_have_it() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    let spares = script.stall_the_spares();
    for node in [C0, C1] {
        script.cluster.crash(node);
        script.wait(ms(45_000), |sim| is_whole_without(&sim.cluster.topology, &[node]))?;
    }
    script.cluster.pause(C2);
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    script.tasks().spawn(consumer.clone().follow(world));
    script.run_for(ms(15_000));
    ensure!(consumer.expiries() == 0, "the feed was given up while its holder was only away");
    script.tasks().kill_all();
    script.cluster.resume(C2, ms(0));
    script.run_for(ms(5_000));
    _ = script.remove_coordinator(C2);
    script.cluster.pause(C2);
    script.run_for(ms(10_000));
    script.cluster.resume(C2, ms(0));
    let newcomer =
        script.cluster.topology.group(group).members.into_iter().max().expect(LOST_TRACK);
    ensure!(script.cluster.status(newcomer).is_some_and(|it| it.is_backfilling));
    ensure!(script.cluster.topology.group(group).members.contains(&C2), "the last copy has gone");
    for node in spares {
        script.cluster.cut_power(node);
        script.cluster.heal();
        script.cluster.start(node);
        script.run_for(ms(700));
    }
    script.remove_coordinator(C2)?;
    script.finish()?;
    script.read_the_whole_feed()?;
    ensure!(script.cluster.status(newcomer).is_some_and(|it| !it.is_backfilling));
    check_trails(&mut script, group)
}

#[test]
fn the_feed_outlasts_all_of_its_hosts_though_no_member_has_every_file_intact() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    script.damage_trails(group, &[(C1, 1), (C2, 8)], 30);
    [C0, C1, C2].into_iter().try_for_each(|node| script.remove_coordinator(node))?;
    script.finish()?;
    script.read_the_whole_feed()?;
    check_trails(&mut script, group)
}

#[test]
fn a_consumer_misses_nothing_though_both_followers_have_damaged_files() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    script.finish()?;
    script.damage_trails(group, &Vec::from_iter((0..30).flat_map(|it| [(C0, it), (C1, it)])), 10);
    script.read_the_whole_feed()?;
    probes::demand("a file of the trail is damaged or missing")
}

#[test]
fn a_new_member_fetches_the_trail_before_the_upgrade_is_finished() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::OLDEST)?;
    script.remove_coordinator(C0)?;
    check_trails(&mut script, group)
}

#[test]
fn files_that_only_the_page_caches_have_intact_are_written_again() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    let first_files = |script: &mut Script| {
        [C0, C1, C2].map(|node| {
            let files = script.cluster.host(node).drive.state().directory(group).files.clone();
            files.into_iter().find(|it| it.0.starts_with(TRAIL)).expect(LOST_TRACK).1
        })
    };
    first_files(&mut script).iter().for_each(|it| it.content().hidden_rot = Some(10));
    script.run_for(ms(60_000));
    ensure!(first_files(&mut script).iter().all(|it| !it.content().is_damaged()));
    script.read_the_whole_feed()
}

#[test]
fn a_member_that_was_behind_files_what_two_full_disks_could_not() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(C2);
    script.restart(&SEATS);
    script.commit(C0, vec![ops::add("gala", "sold", 1, None, None)])?;
    let drives = [C0, C1].map(|node| script.cluster.host(node).drive.clone());
    script.limit_disks(&[C0, C1], 1 << 30);
    drives.iter().for_each(|it| it.state().has_greedy_neighbour = true);
    script.run_for(ms(3_000));
    script.restart(&[C0, C1]);
    script.cluster.start(C2);
    script.run_for(ms(3_000));
    drives.iter().for_each(|it| it.state().has_greedy_neighbour = false);
    script.limit_disks(&[C0, C1], 1 << 40);
    script.finish()?;
    check_trails(&mut script, Topology::CATALOG)
}

/// They have the room for a compaction's checkpoint, which wholly full disks lack, but none for a file of the trail.
#[test]
fn and_what_two_nearly_full_ones_could_not() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(C2);
    script.restart(&SEATS);
    script.commit(C0, vec![ops::add("gala", "sold", 1, None, None)])?;
    script.limit_disks(&[C0, C1], 1 << 40);
    for node in [C0, C1] {
        script.cluster.host(node).drive.state().foreign_bytes = 1 << 30;
        script.leave_free(node, 1 << 20);
    }
    script.run_for(ms(3_000));
    script.restart(&[C0, C1]);
    script.cluster.start(C2);
    script.run_for(ms(3_000));
    script.limit_disks(&[C0, C1], 1 << 40);
    script.finish()?;
    check_trails(&mut script, Topology::CATALOG)
}

#[test]
fn full_disks_excuse_no_gap_whose_entries_had_intact_files() -> Result<()> {
    let (mut script, group) = Script::with_an_unread_feed(ClusterVersion::NEWEST)?;
    script.cluster.without_room_after.insert(group, u64::MAX);
    for node in [C0, C1, C2] {
        let is_spared = |name: &String, _: &mut _| !name.starts_with(&format!("{TRAIL}2"));
        script.cluster.host(node).drive.state().directory(group).files.retain(is_spared);
    }
    script.restart(&[C0, C1, C2]);
    let verdict = check_trails(&mut script, group).map_err(|it| format!("{it:#}"));
    ensure!(verdict.as_ref().is_err_and(|it| it.contains("every member lacks")), "{verdict:?}");
    Ok(())
}
