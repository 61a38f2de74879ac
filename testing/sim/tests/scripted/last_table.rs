//! The only table that is left of a group is the old one of a replica that was copying a newer.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_model::loss::Cause;
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Admin;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{clients::ops, ms, us};
use ledgerline_storage::Lane;

use crate::{C0, LOST_TRACK, Script};

const SHARD: GroupId = GroupId(2);

impl Script {
    /// Its table has the sale of seat 1, and its log that of seat 5. Its copy never ends.
    fn make_hollow(&mut self, node: NodeId, group: GroupId) -> Result<()> {
        self.sell_seat("1")?;
        self.run_for(ms(500));
        self.cluster.crash(node);
        for seat in ["2", "3", "4"] {
            self.run_for(ms(500));
            self.sell_seat(seat)?;
        }
        self.hold(|_, message| message.contains("Chunk"));
        self.cluster.start(node);
        let is_copying = |it: &mut Self| it.standing_in(node, group) == Some(Standing::Copying);
        self.until(self.now() + ms(3_000), "it is hollow", is_copying)?;
        self.commit_unlogged(C0, vec![ops::take("block", "5", "the lost buyer")])?;
        self.run_for(ms(1_500));
        Ok(())
    }

    fn standing_in(&mut self, node: NodeId, group: GroupId) -> Option<Standing> {
        self.cluster.replica(node, group).map(|it| it.standing)
    }

    /// Vouches for one replica at a time, as `status` would say, until the groups sell again.
    fn accept_each_loss(&mut self, group: GroupId) -> Result<()> {
        for group in [[group, SHARD]; 6].concat() {
            let members = self.setup.topology.group(group).members;
            let is_led = self.cluster.leader(group).is_some();
            let waits = members.into_iter().find(|&node| {
                self.cluster.replica(node, group).is_some_and(|it| {
                    it.halt().is_some()
                        || !is_led && matches!(it.standing, Standing::Suspect { .. })
                })
            });
            waits.into_iter().for_each(|node| drop(self.cluster.admin(node, Admin::Vouch(group))));
            self.run_for(ms(1_500));
            if self.commit_unlogged(C0, vec![ops::put("block", "9", "bob")]).is_ok() {
                return Ok(());
            }
        }
        bail!("no vouch gets it going")
    }

    fn replicas_agree(&mut self, group: GroupId) -> Result<()> {
        self.run_for(ms(3_000));
        let members = self.setup.topology.group(group).members;
        let states: Vec<_> = members.map(|node| {
            let digest = self.cluster.admin(node, Admin::Digest(group));
            (self.standing_in(node, group), format!("{digest:?}"))
        });
        let is_right = |it: &(_, _)| it.0 == Some(Standing::Sound) && it.1 == states[0].1;
        ensure!(states.iter().all(is_right), "they differ: {states:?}");
        Ok(())
    }
}

fn goes_on(group: GroupId, others_first: bool, crashes_after_ms: Option<u64>) -> Result<()> {
    let mut script = Script::forgetful(3_600);
    let [a, b, hollow] = script.setup.topology.group(group).members.three();
    script.make_hollow(hollow, group)?;
    script.cluster.has_lost_data = true;
    [a, b].into_iter().for_each(|node| script.cluster.crash(node));
    let [disk, _] = [a, b].map(|node| script.cluster.swap_files(node, group, Directory::default()));
    script.lose_held();
    [a, b].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(1_000));
    if others_first {
        script.cluster.admin(a, Admin::Vouch(group));
        script.run_for(ms(2_000));
    }

    script.cluster.admin(hollow, Admin::Vouch(group));
    if let Some(delay) = crashes_after_ms {
        script.run_for(ms(delay));
        script.restart(&[hollow]);
        script.run_for(ms(2_000));
        if script.standing_in(hollow, group) == Some(Standing::Copying) {
            script.cluster.admin(hollow, Admin::Vouch(group));
        }
    }
    script.run_for(ms(2_000));
    script.accept_each_loss(group)?;
    script.finds_sold(&["1"])?;
    script.replicas_agree(group)?;
    script.reports_loss(group, Cause::OldTable)?;
    if group == SHARD {
        let has_it = |file: &Vec<u8>| file.windows(10).any(|it| it == b"lost buyer");
        ensure!(script.contents(hollow, "damaged-").iter().any(has_it), "its log is gone");
    }

    // A disk that turns up too late has more in its table, and must not take the new log for its own.
    script.cluster.cut_power(a);
    script.cluster.swap_files(a, group, disk);
    script.expect_exposure(&[a], group);
    script.cluster.start(a);
    script.replicas_agree(group).context("with the lost disk back")
}

#[test]
fn a_group_goes_on_from_its_last_table_whoever_is_vouched_for_first() -> Result<()> {
    for group in [GroupId(1), SHARD] {
        for others_first in [false, true] {
            for crash in [None, Some(0), Some(1), Some(2), Some(5)] {
                let case = format!("group {group}, others first: {others_first}, crash: {crash:?}");
                goes_on(group, others_first, crash).context(case)?;
            }
        }
    }
    Ok(())
}

/// Not even if the others are silent, or it has not heard from them since it started.
#[test]
fn a_vouch_gives_up_no_log_while_another_member_may_have_a_table() -> Result<()> {
    let mut script = Script::forgetful(3_600);
    let [a, b, hollow] = script.setup.topology.group(SHARD).members.three();
    script.make_hollow(hollow, SHARD)?;
    for step in 0..3 {
        match step {
            1 => script.cut(&[hollow], &[a, b]),
            2 => script.restart(&[hollow]),
            _ => {}
        }
        script.run_for(ms(2_000));
        ensure!(script.standing(hollow) == Some(Standing::Copying), "{LOST_TRACK}");
        script.cluster.admin(hollow, Admin::Vouch(SHARD));
    }
    script.lose_held();
    script.cluster.heal();
    script.replicas_agree(SHARD)?;
    script.finds_sold(&["1", "2", "3", "4", "5"])
}

#[test]
fn nor_while_another_has_yet_to_apply_its_log() -> Result<()> {
    let mut script = Script::forgetful(3_600);
    let [emptied, rebooted, hollow] = script.setup.topology.group(SHARD).members.three();
    script.sell_seat("0")?;
    script.run_for(ms(500));
    script.cluster.stall(rebooted, &[Lane::Checkpoint]);
    script.make_hollow(hollow, SHARD)?;
    [emptied, rebooted].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.swap_files(emptied, SHARD, Directory::default());
    script.cluster.start(emptied);
    script.run_for(ms(1_000));

    script.cluster.tuning.turn_work = 1;
    script.cluster.start(rebooted);
    for _ in 0..500 {
        script.cluster.admin(hollow, Admin::Vouch(SHARD));
        script.run_for(us(10));
    }
    let losses = script.cluster.replica(hollow, SHARD).context(LOST_TRACK)?.storage.losses;
    ensure!(losses.is_empty(), "it has accepted {losses:?}");
    Ok(())
}

#[test]
fn an_old_disk_with_a_newer_table_is_the_one_to_go_on_from() -> Result<()> {
    let mut script = Script::forgetful(3_600);
    let [emptied, old, hollow] = script.setup.topology.group(SHARD).members.three();
    script.sell_seat("early")?;
    script.run_for(ms(500));
    script.cluster.crash(hollow);
    script.sell_seat("middle")?;
    script.run_for(ms(500));
    let [_, backup, _] = script.back_up(SHARD);
    script.make_hollow(hollow, SHARD)?;
    script.cluster.has_lost_data = true;
    [emptied, old].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.lose_held();
    script.reboot_on(emptied, Directory::default());
    script.reboot_on(old, backup);
    script.expect_exposure(&[hollow], SHARD);
    for node in [hollow, old, old] {
        script.run_for(ms(2_000));
        script.cluster.admin(node, Admin::Vouch(SHARD));
    }
    script.run_for(ms(2_000));
    script.accept_each_loss(SHARD)?;
    script.finds_sold(&["early", "middle"])?;
    script.replicas_agree(SHARD)
}
