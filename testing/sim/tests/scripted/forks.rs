//! A majority of old disks has gone on by itself, and then the newer ones come back.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::Admin;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::{Cluster, Doubt, platter::Directory};
use ledgerline_sim::{Setup, Shape, ms, recovery};

use crate::{C0, LOST_TRACK, SEATS, Script, forgetful};

const GROUPS: [GroupId; 3] = [Topology::CATALOG, GroupId(1), GroupId(2)];

impl Script {
    fn members(&self, group: GroupId) -> [NodeId; 3] {
        self.setup.topology.group(group).members.three()
    }

    /// Whoever has been elected restarts, whether or not it serves.
    fn hold_elections(&mut self, group: GroupId, count: usize) -> Result<()> {
        for _ in 0..count {
            let members = self.members(group);
            let leads = |it: &mut Self, node| {
                it.cluster.replica(node, group)?.leader.filter(|&it| it == node)
            };
            let leader = members.into_iter().find_map(|node| leads(self, node));
            self.restart(&[leader.context(LOST_TRACK)?]);
            self.run_for(ms(1_500));
        }
        Ok(())
    }

    /// Returns the backups. The last sale is of seat 2.
    fn sell_after_a_backup(
        &mut self,
        group: GroupId,
        elections: usize,
        sells_first: bool,
    ) -> Result<[Directory; 3]> {
        let backups = self.back_up(group);
        if sells_first {
            self.sell_seat("1")?;
            // So that the catalog too logs something.
            self.hold_elections(GroupId(3), 1)?;
        }
        self.hold_elections(group, elections)?;
        self.hold_elections(GroupId(3), 1)?;
        self.sell_seat("2")?;
        self.run_for(ms(300));
        self.cluster.has_lost_data = true;
        Ok(backups)
    }

    fn boot_from(&mut self, node: NodeId, group: GroupId, files: Directory) {
        self.cluster.cut_power(node);
        self.cluster.swap_files(node, group, files);
        self.cluster.start(node);
    }

    /// The simulator must not take them for repaired while they call themselves sound.
    pub fn expect_exposure(&mut self, nodes: &[NodeId], group: GroupId) {
        for &node in nodes {
            self.cluster.host(node).doubt(group, Doubt::Harmed);
            self.cluster.host(node).gone_back.insert(group, u32::MAX);
        }
    }

    fn all_become_sound(&mut self, group: GroupId) -> Result<()> {
        let members = self.members(group);
        self.wait(ms(5_000), |sim| {
            let standings = members.map(|it| sim.cluster.replica(it, group).map(|it| it.standing));
            ensure!(standings.iter().all(|it| *it == Some(Standing::Sound)), "{standings:?}");
            sim.cluster.leader(group).context("nobody serves")
        })?;
        self.finds_sold(&["2"])?;
        recovery::converges(self)
    }
}

/// For each kind of group: with how many elections after the backup, how many on the old disks, and
/// whether anything was logged before the first of those.
fn in_every_case(run: impl Fn(GroupId, [usize; 2], bool) -> Result<()>) -> Result<()> {
    let mut failed = Vec::new();
    for group in GROUPS {
        for elections in [[0, 0], [1, 0], [1, 1], [3, 0], [3, 1], [1, 3]] {
            for sells_first in [false, true] {
                let case = format!("group {group}, {elections:?}, sells first: {sells_first}");
                failed.extend(
                    run(group, elections, sells_first).err().map(|it| format!("{case}: {it:#}")),
                );
            }
        }
    }
    ensure!(failed.is_empty(), "{}", failed.join("\n"));
    Ok(())
}

#[test]
fn old_disks_that_have_used_a_term_again_give_way_to_the_third() -> Result<()> {
    in_every_case(|group, [newer, older], sells_first| {
        let mut script = Script::new();
        let ([a, b, c], backups) =
            (script.members(group), script.sell_after_a_backup(group, newer, sells_first)?);
        script.cluster.cut_power(c);
        for (node, files) in [a, b].into_iter().zip(backups) {
            script.boot_from(node, group, files);
        }
        script.run_for(ms(100));
        script.vouch_for_rebooted(&[a, b]);
        script.run_for(ms(2_000));
        script.hold_elections(group, older)?;
        script.expect_exposure(&[a, b], group);
        script.cluster.start(c);
        script.run_for(ms(2_000));

        // As `status` says. If the old disks have served, the operator keeps the third's history.
        if script.cluster.replica(c, group).is_some_and(|it| it.storage.is_forked) {
            script.cluster.admin(c, Admin::Vouch(group));
        }
        script.run_for(ms(1_000));
        for node in [c, a] {
            let standing = script.cluster.replica(node, group).map(|it| it.standing);
            if let Some(Standing::Suspect { .. }) = standing {
                script.cluster.admin(node, Admin::Vouch(group));
            }
            script.run_for(ms(1_000));
        }
        script.all_become_sound(group)
    })
}

/// The first and the third cannot reach each other meanwhile.
#[test]
fn newer_disks_that_are_put_back_one_at_a_time_need_no_operator() -> Result<()> {
    in_every_case(|group, [newer, older], sells_first| {
        let mut script = Script::new();
        // The catalog is restored with the decision group, which halts. So it does not serve either.
        let companion =
            (group == Topology::CATALOG).then(|| (GroupId(1), script.back_up(GroupId(1))));
        let backups = (group, script.sell_after_a_backup(group, newer, sells_first)?);
        let swap = |(group, files)| (group, script.swap(group, files, Cluster::cut_power));
        let mut newer = Vec::from_iter(companion.into_iter().chain([backups]).map(swap));
        script.run_for(ms(2_000));
        script.hold_elections(group, older)?;

        let members = script.members(group);
        script.cut(&members[..1], &members[2..]);
        for node in members {
            script.cluster.cut_power(node);
            for (group, files) in &mut newer {
                let seat =
                    script.members(*group).iter().position(|&it| it == node).context(LOST_TRACK)?;
                script.expect_exposure(&members, *group);
                script.cluster.swap_files(node, *group, std::mem::take(&mut files[seat]));
            }
            script.cluster.start(node);
            script.run_for(ms(1_500));
        }
        script.cluster.heal();
        script.all_become_sound(group)
    })
}

/// The third's process is down from before the backup, so it still takes the group to be in use.
#[test]
fn a_halt_is_no_second_history_though_one_member_has_not_rebooted() -> Result<()> {
    takes_no_halt_for_a_second_history(Cluster::cut_power)
}

/// The manual has only those hosts rebooted whose disks are put back.
#[test]
fn nor_if_that_member_only_restarts_when_the_newer_disks_are_back() -> Result<()> {
    takes_no_halt_for_a_second_history(Cluster::crash)
}

fn takes_no_halt_for_a_second_history(stop_the_third: fn(&mut Cluster, NodeId)) -> Result<()> {
    for group in [GroupId(1), GroupId(2)] {
        let mut script = Script::new();
        let [a, b, c] = script.members(group);
        script.cluster.crash(c);
        script.run_for(ms(2_000));
        let backups = script.sell_after_a_backup(group, 0, true)?;
        let mut newer = Vec::new();
        for (node, files) in [a, b].into_iter().zip(backups) {
            script.cluster.cut_power(node);
            newer.push(script.cluster.swap_files(node, group, files));
        }
        [a, b, c].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(3_000));
        let has_halted =
            |it| script.cluster.replica(it, group).is_some_and(|it| it.halt().is_some());
        ensure!([a, b, c].into_iter().any(has_halted), "{LOST_TRACK}");

        [a, b].into_iter().for_each(|node| script.cluster.cut_power(node));
        stop_the_third(&mut script.cluster, c);
        script.expect_exposure(&[c], group);
        for (node, files) in [a, b].into_iter().zip(newer) {
            script.cluster.swap_files(node, group, files);
        }
        [a, b, c].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(2_000));
        for node in [a, b, c] {
            let is_forked =
                script.cluster.replica(node, group).context(LOST_TRACK)?.storage.is_forked;
            ensure!(!is_forked, "group {group} takes the halt for a second history");
        }
        script.vouch_for_rebooted(&[a, b]);
        script.all_become_sound(group).with_context(|| format!("group {group}"))?;
    }
    Ok(())
}

/// The backup is of a stopped group, so both histories begin a term at one index. The old disks halt,
/// and log the time for some minutes.
#[test]
fn a_long_term_on_old_disks_accuses_no_newer_one() -> Result<()> {
    let (mut script, group) = (Script::new(), GroupId(1));
    let (backups, members) = (script.back_up(group), script.members(group));
    script.restart(&members);
    script.run_for(ms(2_000));
    script.sell_after_a_backup(group, 1, false)?;
    let newer = script.swap(group, backups, Cluster::cut_power);
    script.run_for(ms(360_000));
    for (node, files) in members.into_iter().zip(newer) {
        script.expect_exposure(&members, group);
        script.boot_from(node, group, files);
        script.run_for(ms(1_500));
    }
    script.all_become_sound(group)
}

/// Their disks are whole, but the third has proved them old. They may have had commits that it lacks.
#[test]
fn two_old_disks_beside_a_current_one_need_one_word() -> Result<()> {
    for group in GROUPS {
        let mut script = Script::new();
        let ([a, b, c], backups) =
            (script.members(group), script.sell_after_a_backup(group, 0, true)?);
        [a, b, c].into_iter().for_each(|node| script.cluster.cut_power(node));
        // A shard that the decision groups can speak for needs none: see `refounding`.
        script.hold(|_, message| message.is_extent());
        script.cluster.start(c);
        for (node, files) in [a, b].into_iter().zip(backups) {
            script.boot_from(node, group, files);
        }
        script.run_for(ms(3_000));
        ensure!(script.cluster.leader(group).is_none(), "group {group} has not waited");
        script.cluster.admin(a, Admin::Vouch(group));
        script.all_become_sound(group).with_context(|| format!("group {group}"))?;
        script.finish()?;
    }
    Ok(())
}

/// Those two know no more than they would with the third away.
#[test]
fn a_lost_disk_does_not_verify_the_rebooted_ones_that_gave_it_its_floor() -> Result<()> {
    [false, true].into_iter().try_for_each(reboot_two_beside_a_lost_disk)
}

fn reboot_two_beside_a_lost_disk(may_refound: bool) -> Result<()> {
    let (mut script, seats) = (Script::new(), GroupId(2));
    script.sell_seat("2")?;
    if !may_refound {
        script.hold(|_, message| message.is_extent());
    }
    SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
    script.boot_from(SEATS[2], seats, Directory::default());
    SEATS.iter().for_each(|&node| script.cluster.start(node));
    for _ in 0..3_000 {
        script.run_for(ms(1));
        for node in SEATS {
            let is_unproved = script.cluster.replica(node, seats).is_some_and(|it| {
                it.standing == Standing::Sound && it.term.era() == Default::default()
            });
            ensure!(!is_unproved, "it has not waited for a founder");
        }
    }
    if !may_refound {
        ensure!(script.cluster.leader(seats).is_none(), "it has not waited");
        script.release();
    }
    script.finish()
}

/// The rebuilt one had its floor from the rebooted one, so it can verify that only once a leader has
/// brought it there. No chunk of its table arrives.
#[test]
fn a_replica_that_reboots_as_another_loses_its_disk_does_not_wait_for_the_copy() -> Result<()> {
    let (mut script, [_, rebooted, rebuilt]) = (Script::forgetful(60), SEATS);
    script.sell_seat("1")?;
    script.run_for(ms(300));
    script.cluster.cut_power(rebooted);
    script.hold(|_, message| message.contains("Chunk"));
    script.boot_from(rebuilt, GroupId(2), Directory::default());
    script.cluster.start(rebooted);
    let is_back = |it: &mut Script| it.standing(rebooted) == Some(Standing::Sound);
    script.until(script.now() + ms(5_000), "it takes part again", is_back)?;
    script.release();
    script.finish()
}

/// The sale is in its log alone, and not in its table. It may not even know that it was replicated.
#[test]
fn a_replica_that_returns_after_an_accepted_loss_keeps_its_log() -> Result<()> {
    for has_applied_it in [false, true] {
        let (mut script, seats) = (Script::new(), GroupId(2));
        let [a, b, c] = SEATS;
        let backups = script.back_up(seats);
        script.commit_unlogged(C0, vec![ops::take("block", "1", "the lost buyer")])?;
        script.await_entry(c)?;
        script.run_for(ms(if has_applied_it { 500 } else { 0 }));
        script.cluster.crash(c);
        script.run_for(ms(500));
        script.cluster.has_lost_data = true;
        [a, b].into_iter().for_each(|node| script.cluster.crash(node));
        for (node, files) in [a, b].into_iter().zip(backups) {
            script.cluster.swap_files(node, seats, files);
            script.cluster.start(node);
        }
        // The second word ends the halt of whichever is elected.
        for _ in 0..2 {
            [a, b].into_iter().for_each(|it| drop(script.cluster.admin(it, Admin::Vouch(seats))));
            script.run_for(ms(2_000));
        }
        script.sell_seat("2")?;
        script.expect_exposure(&[c], seats);
        script.cluster.start(c);
        script.all_become_sound(seats)?;
        script.run_for(ms(2_000));
        let has_it = |file: &Vec<u8>| file.windows(10).any(|it| it == b"lost buyer");
        ensure!(
            script.contents(c, "damaged-").iter().any(has_it),
            "the sale is gone; applied: {has_applied_it}"
        );
    }
    Ok(())
}

impl Script {
    /// The group sells seat 2 in the first term after a backup. Returns the backups of the decision
    /// group and of seats, which are restored together so that neither halts the other.
    fn sell_in_the_next_term(&mut self, group: GroupId) -> Result<[[Directory; 3]; 2]> {
        let backups = [GroupId(1), GroupId(2)].map(|it| self.back_up(it));
        self.restart(&self.members(group));
        self.run_for(ms(2_000));
        self.sell_seat("2")?;
        self.run_for(ms(300));
        Ok(backups)
    }

    /// So that the term on the old disks is the longer one.
    fn sell_other_seats(&mut self) -> Result<()> {
        self.run_for(ms(3_000));
        ["3", "4", "5", "6"].into_iter().try_for_each(|seat| self.sell_seat(seat).map(drop))?;
        self.run_for(ms(300));
        Ok(())
    }

    /// Two old disks of seats have served in the term in which the third has the sale of seat 2.
    fn bring_the_third_back_to_its_own_term(&mut self) -> Result<()> {
        let (seats, [a, b, c]) = (GroupId(2), SEATS);
        let [decisions, backups] = self.sell_in_the_next_term(seats)?;
        let term = self.cluster.replica(c, seats).map(|it| it.term);
        SEATS.iter().for_each(|&node| self.cluster.cut_power(node));
        self.swap(GroupId(1), decisions, Cluster::cut_power);
        for (node, files) in [a, b].into_iter().zip(backups) {
            self.boot_from(node, seats, files);
        }
        self.run_for(ms(100));
        self.vouch_for_rebooted(&[a, b]);
        self.sell_other_seats()?;
        ensure!(self.cluster.replica(a, seats).map(|it| it.term) == term, "{LOST_TRACK}");
        self.expect_exposure(&SEATS, seats);
        self.cluster.start(c);
        self.run_for(ms(5_000));
        Ok(())
    }

    pub fn expect_a_choice(&mut self, node: NodeId, group: GroupId) {
        let status = self.cluster.replica(node, group).expect(LOST_TRACK);
        assert!(status.storage.is_forked, "no operator is asked to choose: {status:?}");
    }
}

/// The old disks have trimmed their logs, so the third is sent a copy of their table.
#[test]
fn old_disks_do_not_overwrite_a_third_that_has_served_in_the_same_term() {
    crate::untallied::begin();
    let mut script = Script::forgetful(3_600);
    script.bring_the_third_back_to_its_own_term().unwrap();
    let sale = script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")]);
    assert!(sale.is_err(), "the seat is sold twice, though a replica that knew better is back");
}

/// All three have served on old disks, so they have kept no sample for an absent member, and their logs are
/// trimmed. When the third's newer disk is put back, only the tag shows that it is not merely behind.
#[test]
fn a_newer_disk_is_not_overwritten_though_no_sample_reaches_back_to_its_sale() -> Result<()> {
    crate::untallied::begin();
    let (mut script, seats, c) = (Script::forgetful(3_600), GroupId(2), SEATS[2]);
    let [decisions, backups] = script.sell_in_the_next_term(seats)?;
    let term = script.cluster.replica(c, seats).map(|it| it.term);
    SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
    script.swap(GroupId(1), decisions, Cluster::cut_power);
    let [.., newer] = script.swap(seats, backups, Cluster::cut_power);
    script.run_for(ms(3_000));
    for seat in 10..50 {
        script.sell_seat(&seat.to_string())?;
        script.run_for(ms(100));
    }
    script.run_for(ms(2_000));
    ensure!(script.cluster.replica(c, seats).map(|it| it.term) == term, "{LOST_TRACK}");

    script.expect_exposure(&SEATS, seats);
    script.boot_from(c, seats, newer);
    script.run_for(ms(5_000));
    let sale = script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")]);
    ensure!(sale.is_err(), "the seat is sold twice, though a disk that knew better is back");
    script.expect_a_choice(c, seats);
    Ok(())
}

/// With their logs whole, the checksums keep the histories apart. But nothing says why the group is stuck.
#[test]
fn two_histories_that_have_served_in_the_same_term_are_reported() {
    crate::untallied::begin();
    let mut script = Script::new();
    script.bring_the_third_back_to_its_own_term().unwrap();
    script.expect_a_choice(SEATS[2], GroupId(2));
}

/// Two newer disks are put back, and begin a term. They meet the old third before their roll call ends.
#[test]
pub fn newer_disks_that_have_served_in_the_same_term_do_not_give_way_to_an_old_one() {
    crate::untallied::begin();
    let (mut script, group) = (Script::new(), GroupId(1));
    let members @ [a, b, c] = script.members(group);
    let [backups, seats] = script.sell_in_the_next_term(group).unwrap();
    let newer = script.swap(group, backups, Cluster::cut_power);
    script.swap(GroupId(2), seats, Cluster::cut_power);
    script.sell_other_seats().unwrap();

    members.iter().for_each(|&node| script.cluster.cut_power(node));
    script.hold(|_, message| message.is_any_survey_answer());
    for (node, files) in [a, b].into_iter().zip(newer) {
        script.boot_from(node, group, files);
    }
    script.run_for(ms(100));
    script.vouch_for_rebooted(&[a, b]);
    script.run_for(ms(2_000));
    script.expect_exposure(&members, group);
    script.cluster.start(c);
    script.run_for(ms(3_000));
    let status = script.cluster.replica(a, group).expect(LOST_TRACK);
    assert!(status.last_index > 0, "it has given up its log, which had a sale: {status:?}");
    script.expect_a_choice(a, group);
}

/// Of five, `e` has a sale that three old disks lack. They go through more terms than a message has room
/// for. `d` is then rebuilt from a copy of their table, and restarted. It alone meets `e`.
#[test]
fn a_fork_is_seen_after_many_elections_by_a_replica_that_has_only_a_copy() -> Result<()> {
    crate::untallied::begin();
    let five = Setup::steady(Shape { coordinators: 5, replicas: 5, ..Shape::default() });
    let mut script = Script::with(Setup { tuning: forgetful(3_600).tuning, ..five });
    let (group, seats) = (GroupId(1), GroupId(2));
    let members @ [.., d, e] = [0, 1, 2, 3, 4].map(NodeId);
    let (old, shard_backups) = (&members[..3], script.back_up(seats));
    let backups = members.map(|it| script.cluster.host(it).drive.state().directory(group).copy());
    script.restart(&members);
    script.run_for(ms(2_000));
    script.sell_seat("2")?;
    script.run_for(ms(300));

    members.into_iter().for_each(|node| script.cluster.cut_power(node));
    script.swap(seats, shard_backups, Cluster::cut_power);
    old.iter().zip(backups).for_each(|(&node, files)| script.boot_from(node, group, files));
    script.run_for(ms(100));
    script.vouch_for_rebooted(old);
    script.sell_other_seats()?;
    for _ in 0..20 {
        let leader = script.await_leader(group)?;
        script.restart(&[leader]);
    }
    script.await_leader(group)?;
    script.sell_seat("7")?;
    script.boot_from(d, group, Directory::default());
    script.run_for(ms(2_000));
    script.restart(&[d]);
    script.run_for(ms(1_000));
    let standing = script.cluster.replica(d, group).map(|it| it.standing);
    ensure!(standing == Some(Standing::Sound), "{LOST_TRACK}");

    script.expect_exposure(&members, group);
    script.cut(&[e], old);
    script.cluster.start(e);
    script.run_for(ms(1_000));
    [d, e].into_iter().for_each(|node| script.expect_a_choice(node, group));
    Ok(())
}

/// Every machine but the third is resumed from a snapshot of its memory, and no clock shows it. So one
/// leader goes on in one term, with one tag. Runs are deterministic: a second one is such a snapshot.
#[test]
fn a_resumed_majority_does_not_overwrite_a_third_that_had_more_from_the_same_leader() {
    let (seats, c) = (GroupId(2), SEATS[2]);
    let [mut first, mut resumed] = [(); 2].map(|()| {
        let mut script = Script::forgetful(3_600);
        script.sell_seat("1").unwrap();
        script
    });
    first.sell_seat("2").unwrap();
    let [.., files] = first.back_up(seats);

    resumed.cluster.cut_power(c);
    resumed.sell_other_seats().unwrap();
    resumed.cluster.has_lost_data = true;
    resumed.expect_exposure(&SEATS, seats);
    resumed.boot_from(c, seats, files);
    resumed.run_for(ms(5_000));
    let sale = resumed.commit_unlogged(C0, vec![ops::take("block", "2", "bob")]);
    assert!(sale.is_err(), "the seat is sold twice, though a replica that knew better is back");
}
