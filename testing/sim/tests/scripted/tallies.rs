//! A decision group tells an outcome once some shard has logged its count, and is held to that.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, TxnId, loss::Cause, status::Halt};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::{Cluster, resumption::WallClock::Behind};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const GROUP: GroupId = GroupId(1);

fn stores() -> Vec<NodeId> {
    [SEATS, PAYMENTS, ORDERS].concat()
}

impl Script {
    /// No store hears the outcome.
    fn sell_in_secret(&mut self) -> Result<TxnId> {
        self.hold(|_, message| message.carries_a_finish());
        let sale = self.transaction(vec![ops::take("block", "1", "ann")]);
        let id = sale.id().context(LOST_TRACK)?;
        self.decide(C2, sale)?;
        self.lose_held();
        Ok(id)
    }

    /// Returns the request, whose client has been told that it is cancelled.
    fn cancel_a_sale(&mut self) -> Result<Ask> {
        let sale = self.transaction(vec![ops::take("block", "1", "ann")]);
        let told = self.call(C2, Ask::Resolve(sale.id().context(LOST_TRACK)?), ms(1_500));
        ensure!(matches!(told, Some(Response::Decided(Outcome::Aborted { .. }))), "{told:?}");
        Ok(sale)
    }

    fn never_commits(&mut self, sale: Ask) -> Result<()> {
        let told = self.call(C0, sale, ms(5_000));
        ensure!(
            !matches!(told, Some(Response::Decided(Outcome::Committed(_)))),
            "it has committed"
        );
        Ok(())
    }

    fn reboot_the_stores(&mut self) {
        stores().into_iter().for_each(|node| self.cluster.cut_power(node));
        stores().into_iter().for_each(|node| self.cluster.start(node));
    }
}

#[test]
fn old_disks_deny_no_sale_that_its_shard_had_yet_to_log() -> Result<()> {
    for mut script in [Script::new(), Script::forgetful(3_600)] {
        script.sell_seat("0")?;
        let backup = script.back_up(GROUP);
        let sale = script.sell_in_secret()?;
        script.reboot_the_stores();
        let newer = script.swap(GROUP, backup, Cluster::cut_power);
        script.does_not_deny(C0, sale)?;
        script.swap(GROUP, newer, Cluster::cut_power);
        script.run_for(ms(3_000));
        let told = script.call(C0, Ask::Resolve(sale), ms(2_000));
        ensure!(matches!(told, Some(Response::Decided(Outcome::Committed(_)))), "{told:?}");
    }
    Ok(())
}

#[test]
fn old_disks_commit_no_id_that_was_aborted_and_sell_again_after_one_vouch() -> Result<()> {
    for mut script in [Script::new(), Script::forgetful(3_600)] {
        let backup = script.back_up(GROUP);
        let sale = script.cancel_a_sale()?;
        script.reboot_the_stores();
        script.swap(GROUP, backup, Cluster::cut_power);
        script.never_commits(sale.clone())?;
        script.vouch_for_rebooted(&[C0, C1, C2]);
        script.never_commits(sale)?;
        let halt = script.halt_of(GROUP);
        ensure!(matches!(halt, Some(Halt::FewerOutcomes { .. })), "it has {halt:?}");
        script.vouch_once_halted(GROUP)?;
        script.run_for(ms(2_000));
        script.restart(&[C0, C1, C2]);
        script.sell_seat("2")?;
        script.reports_loss(GROUP, Cause::FewerOutcomes)?;
    }
    Ok(())
}

/// Nobody but the group has heard of the abort.
// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "it has committed")]
fn nor_one_that_was_aborted_while_every_store_was_down() {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    stores().into_iter().for_each(|node| script.cluster.crash(node));
    let sale = script.cancel_a_sale().unwrap();
    script.swap(GROUP, backup, Cluster::cut_power);
    script.reboot_the_stores();
    script.never_commits(sale).unwrap();
}

#[test]
fn a_tally_outlasts_the_shard_that_logged_it() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(9));
    script.sell_seat("0")?;
    let backup = script.back_up(GROUP);
    let sale = script.cancel_a_sale()?;
    script.replace(&[GroupId(2)])?;
    script.swap(GROUP, backup, Cluster::cut_power);
    script.never_commits(sale)
}

/// The stores have restarted, so no receipt exposes it, and it has no reason to hold a roll call.
#[test]
fn a_group_that_is_resumed_from_snapshots_denies_no_sale() -> Result<()> {
    let before = || {
        let mut script = Script::new();
        script.sell_seat("0").map(|_| script)
    };
    let (mut script, mut snapshot) = (before()?, before()?);
    let sale = script.sell_in_secret()?;
    script.cut(&[C0, C1, C2], &[stores(), vec![C0, C1, C2]].concat());
    script.run_for(ms(5));
    script.restart(&stores());
    script.run_for(ms(2_000));
    script.cluster.has_lost_data = true;
    [C0, C1, C2]
        .into_iter()
        .for_each(|it| script.cluster.thaw(snapshot.cluster.freeze(it), Behind));
    script.cluster.network.heal();
    script.denies_no_sale(sale)
}

#[test]
fn the_loss_of_any_two_stores_delays_one_answer_by_a_moment() -> Result<()> {
    for kept in [SEATS, PAYMENTS, ORDERS] {
        let mut script = Script::new();
        script.sell_seat("0")?;
        stores()
            .into_iter()
            .filter(|it| !kept.contains(it))
            .for_each(|it| script.cluster.crash(it));
        for patience in [80, 15, 15] {
            let id = script.new_id(0);
            let told = script.call(C2, Ask::Resolve(id), ms(patience));
            ensure!(matches!(told, Some(Response::Decided(_))), "{told:?} within {patience} ms");
        }
        script.finish()?;
    }
    Ok(())
}

#[test]
fn that_of_all_delays_one_by_a_second_and_answers_wait_again_once_a_store_is_back() -> Result<()> {
    let mut script = Script::new();
    stores().into_iter().for_each(|node| script.cluster.crash(node));
    for patience in [1_200, 15, 15] {
        let id = script.new_id(0);
        let told = script.call(C2, Ask::Resolve(id), ms(patience));
        ensure!(matches!(told, Some(Response::Decided(_))), "{told:?} within {patience} ms");
    }
    script.reboot_the_stores();
    script.run_for(ms(3_000));
    let backup = script.back_up(GROUP);
    let sale = script.cancel_a_sale()?;
    script.reboot_the_stores();
    script.swap(GROUP, backup, Cluster::cut_power);
    script.never_commits(sale)
}

#[test]
fn a_deposed_leader_does_not_halt_for_its_successors_tally() -> Result<()> {
    let mut script = Script::new();
    let first = script.sell_seat("0")?;
    script.cluster.pause(C2);
    script.cut(&[C2], &[C0, C1]);
    script.run_for(ms(1_500));
    script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")])?;
    script.run_for(ms(500));
    script.cluster.resume_unaware(C2, ms(5_000));
    script.call(C2, Ask::Lookup(first), ms(1_000));
    script.finish()
}

#[test]
fn a_vouch_for_a_disk_that_has_lost_two_writes_denies_no_sale() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(500));
    script.cluster.cut_power(C0);
    script.run_for(ms(1_500));
    let before = script.cluster.host(C1).drive.state().directory(GROUP).copy();
    let sale = script.sell_in_secret()?;
    [C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.reboot_the_stores();
    script.cluster.has_lost_data = true;
    script.cluster.swap_files(C1, GROUP, before);
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(500));
    script.vouch_for_rebooted(&[C0, C1]);
    script.does_not_deny(C0, sale)?;
    ensure!(script.halt_of(GROUP).is_some(), "nobody says why it waits");
    Ok(())
}
