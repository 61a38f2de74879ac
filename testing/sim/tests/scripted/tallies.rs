//! A decision group tells an outcome once some shard has logged its count, and is held to that.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, Term, TxnId, loss::Cause, status::Halt};
use ledgerline_node::Message;
use ledgerline_protocol::Message::Shard;
use ledgerline_protocol::tally::{Counted, Tally};
use ledgerline_protocol::{Nonce, Response, ToShard, codec};
use ledgerline_sim::cluster::{Cluster, resumption::WallClock::Behind};
use ledgerline_sim::{Setup, Shape, Time, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script, Sent};

const GROUP: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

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

    /// For a group that reaches no shard.
    fn cancels_an_id_and_tells_nobody(&mut self) -> Result<()> {
        let id = self.new_id(0);
        let told = self.call(C2, Ask::Resolve(id), ms(5_000));
        ensure!(!matches!(told, Some(Response::Decided(_))), "no shard has its tally: {told:?}");
        Ok(())
    }

    fn never_commits(&mut self, sale: Ask) -> Result<()> {
        let told = self.call(C0, sale, ms(5_000));
        ensure!(
            !matches!(told, Some(Response::Decided(Outcome::Committed(_)))),
            "it has committed"
        );
        Ok(())
    }

    /// Makes theirs the shard that was last the quickest, and lets the others catch up.
    fn favour_the_seats(&mut self) -> Result<()> {
        self.cut(&[C0, C1, C2], &[PAYMENTS, ORDERS].concat());
        self.cancel_a_sale()?;
        self.cluster.network.heal();
        self.run_for(ms(500));
        Ok(())
    }

    fn await_retirement(&mut self) -> Result<()> {
        let is_retired = |it: &mut Self| it.cluster.topology.group(SHARD).is_retired;
        self.until(self.now() + ms(15_000), "the parent is retired", is_retired)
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
#[test]
fn nor_one_that_was_aborted_while_every_store_was_down() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    stores().into_iter().for_each(|node| script.cluster.crash(node));
    let Ok(sale) = script.cancel_a_sale() else { return script.cancels_an_id_and_tells_nobody() };
    script.swap(GROUP, backup, Cluster::cut_power);
    script.reboot_the_stores();
    script.never_commits(sale)
}

/// Each has one node left, which answers a roll call.
#[test]
fn nor_while_none_had_a_majority() -> Result<()> {
    let mut script = Script::new();
    let most = [SEATS, PAYMENTS, ORDERS].into_iter().flat_map(|it| [it[0], it[1]]);
    most.for_each(|node| script.cluster.crash(node));
    script.cancels_an_id_and_tells_nobody()
}

/// The stores are up, so the outcome is owed.
// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "it has committed")]
fn nor_while_every_store_answered_and_logged_nothing() {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    script.hold(|_, sent| sent.is_tally());
    let sale = script.cancel_a_sale().unwrap();
    script.swap(GROUP, backup, Cluster::cut_power);
    script.lose_held();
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

fn about_to_split() -> Result<Script> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(9));
    script.sell_seat("0")?;
    script.favour_the_seats()?;
    script.ask_to_replace(&[SHARD], false);
    Ok(script)
}

/// Runs are deterministic, so the first one says when the parent's files will go.
#[test]
fn no_outcome_rests_on_a_parent_that_is_about_to_be_retired() -> Result<()> {
    let mut rehearsal = about_to_split()?;
    rehearsal.await_retirement()?;
    for ahead in [10, 20, 40, 60, 80, 120, 200, 300] {
        let mut script = about_to_split()?;
        let wait = rehearsal.now() - script.now() - ms(ahead);
        script.run_for(wait);
        let members = script.setup.topology.group(GROUP).members.three();
        let backup =
            members.map(|it| script.cluster.host(it).drive.state().directory(GROUP).copy());
        let sale = script.cancel_a_sale()?;
        script.await_retirement()?;
        script.swap(GROUP, backup, Cluster::cut_power);
        script.run_for(ms(3_000));
        script.never_commits(sale).context(ahead)?;
    }
    Ok(())
}

/// The group serves throughout, but no tally reaches any shard except the parent.
#[test]
fn a_parent_is_kept_while_no_other_shard_has_its_tally() {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(9));
    let backup = script.back_up(GROUP);
    script.hold(|(_, to), sent| sent.is_tally() && !SEATS.contains(&to));
    let sale = script.cancel_a_sale().unwrap();
    script.replace(&[SHARD]).unwrap();
    script.lose_held();
    script.swap(GROUP, backup, Cluster::cut_power);
    script.never_commits(sale).unwrap();
}

/// The heirs have had their last parcel, and the catalog has yet to hear of that.
#[test]
fn no_outcome_rests_on_a_parent_that_is_sealed() -> Result<()> {
    let mut script = about_to_split()?;
    script.hold(|_, sent| sent.contains("Report(Sealed"));
    let is_copied = |it: &mut Script| !it.cluster.held.is_empty();
    script.until(script.now() + ms(15_000), "an heir has the seal", is_copied)?;
    script.run_for(ms(20));
    script.hold(|(_, to), sent| {
        sent.is_tally() && !SEATS.contains(&to) || sent.contains("Report(Sealed")
    });
    let id = script.new_id(0);
    let told = script.call(C2, Ask::Resolve(id), ms(60));
    ensure!(!matches!(told, Some(Response::Decided(_))), "only the parent has its tally");
    script.release();
    script.await_retirement()?;
    script.finish()
}

/// For all that it knows, its predecessor has sealed the shard, and the catalog will count on that.
#[test]
fn nor_on_a_parent_whose_new_leader_has_yet_to_take_over() -> Result<()> {
    let mut script = about_to_split()?;
    script.hold(|_, sent| sent.contains("Want("));
    script.until(script.now() + ms(15_000), "an heir asks", |it| !it.cluster.held.is_empty())?;
    script.run_for(ms(500));
    script.hold(|(_, to), sent| {
        sent.is_tally() && !SEATS.contains(&to) || sent.contains("Want(") || sent.is_fence()
    });
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(1_000));
    let id = script.new_id(0);
    let told = script.call(C2, Ask::Resolve(id), ms(500));
    ensure!(!matches!(told, Some(Response::Decided(_))), "only the parent has its tally");
    script.release();
    script.finish()
}

/// Putting its newer disks back is the remedy for its halt, and takes away whatever it has logged meanwhile.
#[test]
fn no_outcome_rests_on_a_shard_that_is_on_old_disks() -> Result<()> {
    for delay in (0..3_000).step_by(130) {
        let mut script = Script::new();
        let older = script.back_up(SHARD);
        script.sell_seat("0")?;
        script.favour_the_seats()?;
        let backup = script.back_up(GROUP);
        let newer = script.swap(SHARD, older, Cluster::cut_power);
        script.run_for(ms(delay));
        let sale = script.cancel_a_sale()?;
        ensure!(delay < 2_000 || script.halt_of(SHARD).is_some(), "{LOST_TRACK}");
        script.swap(SHARD, newer, Cluster::cut_power);
        script.swap(GROUP, backup, Cluster::cut_power);
        script.run_for(ms(3_000));
        script.never_commits(sale).context(delay)?;
    }
    Ok(())
}

/// Nothing shows a reboot, so the group serves after a second without the shards. Its next leader inherits the count.
#[test]
fn other_outcomes_do_not_make_up_for_a_forgotten_one() {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    let members = script.setup.topology.group(GROUP).members.three();
    let witnesses =
        members.map(|it| script.cluster.host(it).drive.state().witnesses[&GROUP].clone());
    let sale = script.cancel_a_sale().unwrap();
    script.run_for(ms(500));
    script.cut(&members, &stores());
    script.cluster.has_lost_data = true;
    for ((node, files), witness) in members.into_iter().zip(backup).zip(witnesses) {
        script.cluster.crash(node);
        script.cluster.swap_files(node, GROUP, files);
        script.cluster.host(node).drive.state().witnesses.insert(GROUP, witness);
    }
    members.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    script.cancels_an_id_and_tells_nobody().unwrap();
    script.restart(&[C0, C1, C2]);
    script.cluster.network.heal();
    script.run_for(ms(3_000));
    script.never_commits(sale).unwrap();
}

/// The first disks have an outcome that nobody was told, so the copies rightly serve. Then the first are put back.
#[test]
fn nor_does_one_that_was_never_told() {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    script.hold(|_, sent| sent.is_tally());
    let untold = Ask::Resolve(script.new_id(0));
    assert!(script.call(C2, untold, ms(200)).is_none_or(|it| !matches!(it, Response::Decided(_))));
    script.lose_held();
    let first = script.swap(GROUP, backup, Cluster::cut_power);
    script.run_for(ms(3_000));
    let sale = script.cancel_a_sale().expect(LOST_TRACK);
    script.run_for(ms(500));
    script.swap(GROUP, first, Cluster::cut_power);
    script.run_for(ms(3_000));
    script.never_commits(sale).unwrap();
}

/// The stores have restarted, so no receipt exposes it, and it has no reason to hold a roll call.
fn resumed_group_denies_no_sale(later_outcomes: usize) -> Result<()> {
    let before = || {
        let mut script = Script::new();
        script.sell_seat("0").map(|_| script)
    };
    let (mut script, mut snapshot) = (before()?, before()?);
    let sale = script.sell_in_secret()?;
    for _ in 0..later_outcomes {
        script.cancel_a_sale()?;
    }
    script.cut(&[C0, C1, C2], &[stores(), vec![C0, C1, C2]].concat());
    script.run_for(ms(5));
    script.restart(&stores());
    script.run_for(ms(2_000));
    script.cluster.has_lost_data = true;
    script.cluster.thaw_together([C0, C1, C2].map(|it| snapshot.cluster.freeze(it)).into(), Behind);
    script.cluster.network.heal();
    script.denies_no_sale(sale)?;
    ensure!(script.halt_of(GROUP).is_some(), "the group has not found its loss");
    Ok(())
}

#[test]
fn a_group_that_is_resumed_from_snapshots_halts_for_a_higher_tally() -> Result<()> {
    resumed_group_denies_no_sale(1)
}

/// Its leader goes on in its term, so the denial has the count and the author of the sale.
// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "it was told Some(Decided(Aborted")]
fn a_group_that_is_resumed_from_snapshots_denies_no_sale() {
    resumed_group_denies_no_sale(0).unwrap();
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
fn that_of_all_holds_back_outcomes_until_any_one_is_back() -> Result<()> {
    let mut script = Script::new();
    stores().into_iter().for_each(|node| script.cluster.crash(node));
    script.cancels_an_id_and_tells_nobody()?;
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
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

/// The orders' store has been taken over, and has put this count in its log.
fn vouches_for_a_false_tally(count: u64) -> Result<Script> {
    let mut script = Script::new();
    script.sell_seat("0")?;
    script.cluster.has_lost_data = true;
    let tally = Tally { leader: Nonce { life: 7, term: Term(1), unix_ms: 0 }, count };
    let lie = ToShard::Tally(GROUP, Counted { tally, checked: count });
    script.cluster.release((C2, ORDERS[0]), codec::encode(&Message::Protocol(Shard(lie))));
    script.run_for(ms(100));
    script.restart(&[C0, C1, C2]);
    script.vouch_once_halted(GROUP)?;
    script.run_for(ms(2_000));
    Ok(script)
}

#[test]
fn tallies_still_expose_old_disks_after_a_vouch_for_a_false_one() -> Result<()> {
    for count in [1 << 20, u64::MAX - (1 << 40) - 1, u64::MAX] {
        let mut script = vouches_for_a_false_tally(count)?;
        script.cancel_a_sale()?;
        script.cancel_a_sale()?;
        let backup = script.back_up(GROUP);
        let sale = script.cancel_a_sale()?;
        script.reboot_the_stores();
        script.swap(GROUP, backup, Cluster::cut_power);
        script.never_commits(sale).context(count)?;
    }
    Ok(())
}

/// The store is in honest hands again, and still has that log.
#[test]
fn one_vouch_is_enough_for_any_false_tally_and_its_shard_logs_true_ones_again() -> Result<()> {
    let mut script = vouches_for_a_false_tally(u64::MAX)?;
    script.restart(&[C0, C1, C2]);
    script.run_for(ms(2_000));
    script.sell_seat("2")?;
    let backup = script.back_up(GROUP);
    script.hold(|(_, to), sent| sent.is_tally() && !ORDERS.contains(&to));
    let sale = script.cancel_a_sale()?;
    script.cluster.hold = None;
    script.swap(GROUP, backup, Cluster::cut_power);
    script.never_commits(sale)
}

/// The power goes before any shard has heard of the commit, and the group's disks are put back later.
#[test]
fn a_rebooted_group_tells_no_commit_that_no_shard_knows_of() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("0")?;
    let backup = script.back_up(GROUP);
    script.hold(|(_, to), sent| {
        stores().contains(&to) && (sent.is_tally() || sent.carries_a_finish())
    });
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().context(LOST_TRACK)?;
    script.send(C2, sale, ms(400));
    script.run_for(ms(400));
    script.lose_held();
    [stores(), vec![C0, C1, C2]].concat().into_iter().for_each(|it| script.cluster.cut_power(it));
    // Two stores are back, and could log a tally. The group waits for the third.
    [[C0, C1, C2], PAYMENTS, ORDERS].concat().into_iter().for_each(|it| script.cluster.start(it));
    script.run_for(ms(3_000));
    let told = script.call(C0, Ask::Resolve(id), ms(500));
    script.swap(GROUP, backup, Cluster::cut_power);
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    match told {
        Some(Response::Decided(Outcome::Committed(_))) => script.does_not_deny(C0, id),
        Some(Response::Decided(other)) => bail!("{LOST_TRACK}: {other:?}"),
        _ => Ok(()),
    }
}

/// One shard's leader has taken the tally, but its followers get no entries. The roll call waits for the seats.
#[test]
fn nor_one_whose_tally_is_only_in_the_memory_of_a_shards_leader() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("0")?;
    let is_kept_from = |(from, to), sent: &Sent| {
        stores().contains(&to) && sent.carries_a_finish()
            || sent.is_tally() && !PAYMENTS.contains(&to)
            || from == PAYMENTS[0] && sent.contains("MsgAppend,")
    };
    script.hold(is_kept_from);
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().context(LOST_TRACK)?;
    script.send(C2, sale, ms(150));
    script.run_for(ms(150));
    [SEATS, [C0, C1, C2]].concat().into_iter().for_each(|it| script.cluster.cut_power(it));
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.start(it));
    script.run_for(ms(3_000));
    let told = script.call(C0, Ask::Lookup(id), ms(500));
    ensure!(!matches!(told, Some(Response::Decided(_))), "no log has its tally: {told:?}");
    script.lose_held();
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.each_member_tells(id)
}

impl Script {
    fn each_member_tells(&mut self, sale: TxnId) -> Result<()> {
        self.run_for(ms(4_000));
        for via in [C0, C1, C2] {
            let told = self.call(via, Ask::Lookup(sale), ms(300));
            ensure!(matches!(told, Some(Response::Decided(Outcome::Committed(_)))), "{told:?}");
        }
        Ok(())
    }
}

/// Its store dies before logging it. The others have its tally, though not that of a later outcome.
#[test]
fn a_rebooted_group_tells_an_earlier_sale_of_the_store_that_it_waits_for() -> Result<()> {
    let mut script = Script::new();
    let sale = script.sell_in_secret()?;
    SEATS.into_iter().for_each(|node| script.cluster.crash(node));
    script.run_for(ms(3_000));
    script.hold(|_, sent| sent.is_tally());
    let untold = Ask::Resolve(script.new_id(0));
    script.call(C2, untold, ms(200));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.lose_held();
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.each_member_tells(sale)
}

#[test]
fn and_one_from_just_before_a_power_cut_that_kills_another_store() -> Result<()> {
    let mut script = Script::new();
    script.favour_the_seats()?;
    let sale = script.sell_in_secret()?;
    script.run_for(ms(150));
    [stores(), vec![C0, C1, C2]].concat().into_iter().for_each(|it| script.cluster.cut_power(it));
    [[C0, C1, C2], SEATS, PAYMENTS].concat().into_iter().for_each(|it| script.cluster.start(it));
    script.each_member_tells(sale)
}

/// The buyer has had no answer, but a reader has seen the seat.
// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "a sale that was read is gone")]
fn no_read_shows_a_sale_before_its_tally() {
    let mut script = Script::new();
    script.sell_seat("0").unwrap();
    let backup = script.back_up(GROUP);
    script.hold(|_, sent| sent.is_tally());
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().unwrap();
    script.send(C2, sale, ms(400));
    script.run_for(ms(20));
    script.finds_sold(&["1"]).expect(LOST_TRACK);
    script.reboot_the_stores();
    script.lose_held();
    script.swap(GROUP, backup, Cluster::cut_power);
    script.does_not_deny(C0, id).expect("a sale that was read is gone");
}

/// One member of the parent gets no layout throughout, and leads once the heirs have had their last parcel.
// Known issue: unnoticed-old-majority
#[test]
#[should_panic(expected = "only the parent has its tally")]
fn no_outcome_rests_on_a_parent_whose_new_leader_has_not_heard_of_the_split() {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(9));
    script.sell_seat("0").unwrap();
    script.favour_the_seats().unwrap();
    let is_news = |to, sent: &Sent| to == SEATS[1] && sent.contains("Layout(");
    script.hold(move |(_, to), sent| is_news(to, sent) || sent.contains("Report(Sealed"));
    script.ask_to_replace(&[SHARD], false);
    script.run_for(ms(10));
    let began = script.cluster.held.len();
    let is_sealed = |it: &mut Script| it.cluster.held[began..].iter().any(|it| it.0.1 != SEATS[1]);
    script.until(script.now() + ms(15_000), "an heir has the seal", is_sealed).unwrap();
    script.run_for(ms(20));
    script.hold(move |(_, to), sent| {
        is_news(to, sent)
            || sent.contains("Report(Sealed")
            || sent.is_tally() && !SEATS.contains(&to)
            || sent.is_fence()
    });
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(1_000));
    let id = script.new_id(0);
    let told = script.call(C2, Ask::Resolve(id), ms(500));
    assert!(!matches!(told, Some(Response::Decided(_))), "only the parent has its tally");
}

/// Returns a request that was cancelled since the backup. The witnesses go back too, so nothing shows a reboot.
fn go_back_unnoticed(script: &mut Script) -> Result<Ask> {
    let backup = script.back_up(GROUP);
    let members = script.setup.topology.group(GROUP).members.three();
    let witnesses =
        members.map(|it| script.cluster.host(it).drive.state().witnesses[&GROUP].clone());
    let sale = script.cancel_a_sale()?;
    script.run_for(ms(500));
    script.cluster.has_lost_data = true;
    members.into_iter().for_each(|node| script.cluster.crash(node));
    // Or their receipts would expose it.
    script.restart(&stores());
    for (node, (files, witness)) in members.into_iter().zip(backup.into_iter().zip(witnesses)) {
        script.cluster.swap_files(node, GROUP, files);
        script.cluster.host(node).drive.state().witnesses.insert(GROUP, witness);
        script.cluster.start(node);
    }
    Ok(sale)
}

/// The request is waiting when a leader is elected, and the shards' answers take most of a second.
#[test]
fn old_disks_that_show_no_reboot_answer_nobody_before_the_shards_have() -> Result<()> {
    let mut script = Script::new();
    let sale = go_back_unnoticed(&mut script)?;
    script.hold(|_, sent| sent.is_roll_call());
    script.until(script.now() + ms(3_000), "it asks", |it| !it.cluster.held.is_empty())?;
    script.run_for(ms(700));
    let lookup = script.call(C0, Ask::Lookup(sale.id().context(LOST_TRACK)?), ms(100));
    ensure!(!matches!(lookup, Some(Response::Undecided)), "it denies the outcome");
    script.release();
    script.never_commits(sale)
}

/// The old disks serve out of the stores' reach, and count further. Their next leader's tallies overtake its roll call.
#[test]
fn a_shard_keeps_the_tally_of_a_forgotten_outcome_until_the_leader_has_checked_it() -> Result<()> {
    let (mut script, members) = (Script::new(), [C0, C1, C2]);
    let sale = go_back_unnoticed(&mut script)?;
    script.cut(&members, &stores());
    script.run_for(ms(3_000));
    for _ in 0..3 {
        script.cancels_an_id_and_tells_nobody()?;
    }
    script.restart(&members);
    script.hold(|_, sent| sent.is_roll_call());
    script.cluster.network.heal();
    script.run_for(ms(3_000));
    script.lose_held();
    script.run_for(ms(1_000));
    script.never_commits(sale)
}

/// From the death of a decision leader to its successor's first outcome.
fn failover(size: usize, dead_stores: usize) -> Result<Time> {
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    script.sell_seat("0")?;
    let topology = script.setup.topology.clone();
    let dead = topology.shards().iter().take(dead_stores).flat_map(|it| it.members);
    dead.for_each(|node| script.cluster.crash(node));
    script.run_for(ms(2_000));
    let (leader, since) = (script.await_leader(GROUP)?, script.now());
    let via = topology.group(GROUP).members.into_iter().find(|&it| it != leader);
    script.cluster.crash(leader);
    let ask = Ask::Resolve(script.new_id(0));
    let told = script.call(via.context(LOST_TRACK)?, ask, ms(5_000));
    ensure!(matches!(told, Some(Response::Decided(_))), "it was told {told:?}");
    Ok(script.now() - since)
}

#[test]
fn a_dead_store_slows_a_failover_only_in_a_group_of_odd_size_and_by_a_second() -> Result<()> {
    let limits =
        [(6, 0, 400), (6, 1, 400), (5, 0, 400), (5, 1, 1_400), (3, 1, 1_400), (3, 2, 1_400)];
    for (size, dead_stores, limit) in limits {
        let took = failover(size, dead_stores)?;
        ensure!(took < ms(limit), "{size} members took {took:?} with {dead_stores} stores dead");
    }
    Ok(())
}

/// The stand-in waits a second for the roll call and another for a tally. A hand-back would begin both again.
#[test]
fn a_stand_in_gives_an_outcome_before_it_hands_back_though_no_store_can_log() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("0")?;
    script.hold(|_, sent| sent.is_tally());
    [SEATS, PAYMENTS].concat().into_iter().for_each(|node| script.cluster.crash(node));
    script.run_for(ms(2_000));
    script.cluster.pause(C2);
    script.run_for(ms(600));
    script.restart(&[C2]);
    // Late in the stand-in's roll call, or just after it.
    script.run_for(ms(1_000));
    let id = script.new_id(0);
    let told = script.call(C0, Ask::Resolve(id), ms(1_500));
    ensure!(matches!(told, Some(Response::Decided(_))), "it was told {told:?}");
    Ok(())
}
