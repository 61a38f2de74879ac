//! A group that goes on from a loss reports it, whatever happens next, until an operator clears it.

use anyhow::{Context, Result, ensure};
use ledgerline_model::loss::{Cause, Loss};
use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::Admin;
use ledgerline_sim::cluster::{Cluster, platter::Directory};
use ledgerline_sim::ms;

use crate::{LOST_TRACK, SEATS, Script};

const DECISIONS: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

impl Script {
    /// What the group's running members report, which must be the same.
    fn losses(&mut self, group: GroupId) -> Result<Vec<Loss>> {
        self.run_for(ms(1_000));
        let members = self.setup.topology.group(group).members.into_iter();
        let replicas = members.filter_map(|node| self.cluster.replica(node, group));
        let mut reports = Vec::from_iter(replicas.map(|it| it.storage.losses));
        reports.dedup();
        ensure!(reports.len() == 1, "they disagree: {reports:?}");
        Ok(reports.remove(0))
    }

    pub fn reports_loss(&mut self, group: GroupId, cause: Cause) -> Result<()> {
        let losses = self.losses(group)?;
        ensure!(losses.iter().any(|it| it.cause == cause), "no {cause:?} is among {losses:?}");
        Ok(())
    }

    /// Seats goes back to a backup that has `logged` so many commits, and on without two more.
    fn lose_two_sales(&mut self, logged: u64) -> Result<()> {
        let backup = self.back_up(SHARD);
        self.sell_seat("1")?;
        self.sell_seat("2")?;
        self.swap(SHARD, backup, Cluster::cut_power);
        self.vouch_once_halted(SHARD)?;
        self.reports_loss(SHARD, Cause::Gap { group: DECISIONS, logged, fed: logged + 2 })
    }

    fn reboot_seats(&mut self) {
        SEATS.into_iter().for_each(|node| self.cluster.cut_power(node));
        SEATS.into_iter().for_each(|node| self.cluster.start(node));
    }
}

#[test]
fn a_loss_outlasts_a_power_cut_and_the_replacement_of_every_disk() -> Result<()> {
    let mut script = Script::new();
    script.lose_two_sales(0)?;
    let losses = script.losses(SHARD)?;
    script.reboot_seats();
    ensure!(script.losses(SHARD)? == losses, "the power cut has changed them");
    for node in SEATS {
        script.cluster.cut_power(node);
        script.cluster.swap_files(node, SHARD, Directory::default());
        script.cluster.start(node);
        script.run_for(ms(1_000));
        ensure!(script.losses(SHARD)? == losses, "a new disk has changed them");
    }
    Ok(())
}

#[test]
fn a_cleared_loss_stays_cleared_and_hides_no_later_one() -> Result<()> {
    let (mut script, [_, told, away]) = (Script::new(), SEATS);
    script.lose_two_sales(0)?;
    script.cluster.crash(away);
    for loss in script.losses(SHARD)? {
        script.cluster.admin(told, Admin::ClearLoss(SHARD, loss.id));
    }
    ensure!(script.losses(SHARD)?.is_empty(), "it was not cleared");
    script.cluster.start(away);
    ensure!(script.losses(SHARD)?.is_empty(), "the absent replica has brought it back");
    script.reboot_seats();
    ensure!(script.losses(SHARD)?.is_empty(), "the power cut has brought it back");
    script.lose_two_sales(2)
}

#[test]
fn forgotten_outcomes_are_reported_by_their_group_and_by_the_shard_that_has_them() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(DECISIONS);
    script.sell_seat("1")?;
    script.swap(DECISIONS, backup, Cluster::cut_power);
    script.vouch_once_halted(DECISIONS)?;
    script.reports_loss(DECISIONS, Cause::ForgottenOutcomes { shard: SHARD, commits: 1 })?;
    script.restart(&SEATS);
    script.vouch_once_halted(SHARD)?;
    script.reports_loss(SHARD, Cause::Gap { group: DECISIONS, logged: 1, fed: 0 })
}

#[test]
fn a_vouch_for_old_disks_is_reported_by_any_kind_of_group() -> Result<()> {
    for group in [Topology::CATALOG, DECISIONS, SHARD] {
        let mut script = Script::new();
        let backup = script.back_up(group);
        script.restart(&script.setup.topology.group(group).members.three());
        script.await_leader(group)?;
        script.run_for(ms(300));
        script.swap(group, backup, Cluster::crash);
        script.run_for(ms(100));
        script.vouch(group);
        script.reports_loss(group, Cause::EmptyOrOldDisk)?;
    }
    Ok(())
}

#[test]
fn a_vouch_after_a_reboot_is_a_loss_only_if_it_accepts_one() -> Result<()> {
    for (word, cause) in [
        (Admin::VouchRebooted(SHARD), None),
        (Admin::VouchTorn(SHARD), Some(Cause::BrokenWrite)),
        (Admin::Vouch(SHARD), Some(Cause::UnconfirmedDisk)),
    ] {
        let (mut script, [_, rebooted, away]) = (Script::new(), SEATS);
        script.sell_seat("1")?;
        script.run_for(ms(300));
        [rebooted, away].into_iter().for_each(|node| script.cluster.cut_power(node));
        if cause == Some(Cause::BrokenWrite) {
            script.cluster.host(rebooted).drive.state().directory(SHARD).rot_end_of_log();
        }
        script.cluster.start(rebooted);
        script.run_for(ms(500));
        script.cluster.admin(rebooted, word).context(LOST_TRACK)?;
        let losses = script.losses(SHARD)?;
        ensure!(losses.iter().map(|it| it.cause).eq(cause), "{losses:?}, and not {cause:?}");
    }
    Ok(())
}
