//! An operator's word that accepts no risk must lose nothing, and one that has been given must last.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{GroupId, NodeId, Outcome, Topology, TxnId};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::ms;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const DECISIONS: GroupId = GroupId(1);

impl Script {
    /// The buyer is told, and the power fails on the only two machines that know. `C1` runs on.
    fn sell_just_before_a_power_cut(&mut self) -> Result<TxnId> {
        self.cut(&[C1], &[C0, C2]);
        self.hold(|(_, to), message| SEATS.contains(&to) && message.is_finish());
        self.commit_unlogged(C2, vec![ops::take("block", "1", "ann")])?;
        [C0, C2].into_iter().for_each(|node| self.cluster.cut_power(node));
        self.run_for(ms(15));
        self.lose_held();
        self.cluster.network.heal();
        self.cluster.has_lost_data = true;
        self.history.contents.keys().next_back().copied().context(LOST_TRACK)
    }

    /// Its status, if it waits with no halt, fork or broken write that would call for a flag.
    fn waiting(&mut self, node: NodeId) -> Result<ReplicaStatus> {
        let status = self.cluster.replica(node, DECISIONS).context(LOST_TRACK)?;
        let needs_a_flag = status.halt().is_some()
            || status.is_contradicted()
            || status.storage.is_forked
            || status.is_torn();
        ensure!(!status.serving && !needs_a_flag, "{LOST_TRACK}: {status:?}");
        Ok(status)
    }

    /// Until `C0` has the word, the group gives no answer.
    fn expect_no_abort_after(&mut self, word: Admin, id: TxnId) {
        let response = self.call(C1, Ask::Resolve(id), ms(1_000));
        assert!(matches!(response, Some(Response::Unavailable(_))), "{LOST_TRACK}");
        let answer = self.cluster.admin(C0, word);
        let response = self.call(C1, Ask::Resolve(id), ms(5_000));
        let is_aborted = matches!(response, Some(Response::Decided(Outcome::Aborted { .. })));
        assert!(!is_aborted, "it was acknowledged, and now it is {response:?}");
        assert!(matches!(answer, Some(Response::Rejected(_))), "the operator is told {answer:?}");
    }
}

/// The disk was restored, and looks only rebooted. The machine that still has the sale is away.
#[test]
fn a_vouch_without_a_flag_for_a_rebooted_replica_loses_no_sale() {
    let mut script = Script::new();
    let [_, backup, _] = script.back_up(DECISIONS);
    let id = script.sell_just_before_a_power_cut().unwrap();
    script.cluster.swap_files(C0, DECISIONS, backup);
    script.cluster.start(C0);
    script.run_for(ms(3_000));
    let standing = script.waiting(C0).unwrap().standing;
    assert!(matches!(standing, Standing::Suspect { lost: false, .. }), "{LOST_TRACK}");

    script.expect_no_abort_after(Admin::VouchIfSafe(DECISIONS), id);
}

/// Both disks that had the sale are missing, and the third replica has not heard of it. Until the
/// word is given, they could still be put back.
#[test]
fn nor_does_one_for_a_lost_replica_while_all_answer() {
    let mut script = Script::new();
    let id = script.sell_just_before_a_power_cut().unwrap();
    for node in [C0, C2] {
        script.cluster.swap_files(node, DECISIONS, Directory::default());
        script.cluster.start(node);
    }
    script.run_for(ms(3_000));
    let [lost, third, _] = [C0, C1, C2].map(|node| script.waiting(node).unwrap());
    let is_intact = !third.storage.has_lost_data && !third.storage.lacks_a_marked_entry;
    let is_lost = matches!(lost.standing, Standing::Suspect { lost: true, .. });
    assert!(is_lost && is_intact, "{LOST_TRACK}");

    script.expect_no_abort_after(Admin::VouchIfSafe(DECISIONS), id);
}

impl Script {
    /// Returns the two disks of seats that it took out.
    pub fn lose_two_disks_of_seats(&mut self) -> [Directory; 2] {
        let (seats, [lost @ .., _]) = (self.group_of(SEATS[0]), SEATS);
        lost.into_iter().for_each(|node| self.cluster.cut_power(node));
        self.run_for(ms(15));
        self.cluster.network.heal();
        self.cluster.has_lost_data = true;
        let disks = lost.map(|node| self.cluster.swap_files(node, seats, Directory::default()));
        lost.into_iter().for_each(|node| self.cluster.start(node));
        self.run_for(ms(1_000));
        disks
    }

    /// The third replica of seats is still copying its table when the other two lose their disks.
    fn leave_only_a_hollow_replica() -> Result<Self> {
        let (mut script, hollow) = (Self::forgetful(3_600), SEATS[2]);
        script.sell_seat("1")?;
        script.cluster.crash(hollow);
        for seat in ["2", "3", "4"] {
            script.sell_seat(seat)?;
            script.run_for(ms(500));
        }
        script.hold(|_, message| message.contains("Chunk"));
        script.cluster.start(hollow);
        let is_copying = |it: &mut Self| it.standing(hollow) == Some(Standing::Copying);
        script.until(script.now() + ms(3_000), "it is hollow", is_copying)?;
        script.run_for(ms(500));
        script.lose_two_disks_of_seats();
        script.lose_held();
        Ok(script)
    }

    pub fn takes_a_safe_word(&mut self, node: NodeId) -> bool {
        let word = Admin::VouchIfSafe(self.group_of(node));
        matches!(self.cluster.admin(node, word), Some(Response::Done))
    }
}

#[test]
fn two_lost_disks_of_a_shard_need_no_flag_once_the_third_has_answered() -> Result<()> {
    let (mut script, [a, _, c]) = (Script::new(), SEATS);
    script.sell_seat("1")?;
    script.cluster.crash(c);
    script.lose_two_disks_of_seats();
    ensure!(!script.takes_a_safe_word(a), "it has not waited for the third");
    script.cluster.start(c);
    script.run_for(ms(500));
    ensure!(script.takes_a_safe_word(a), "it has refused");
    script.await_leader(GroupId(2))?;
    script.finds_sold(&["1"])?;
    script.finish()
}

/// Only the two missing disks have the sale, and no replica that answers knows of it.
#[test]
fn a_shard_that_needed_no_flag_halts_and_can_still_have_its_disks_back() -> Result<()> {
    let (mut script, seats, [a, b, c]) = (Script::new(), GroupId(2), SEATS);
    script.cut(&[c], &[a, b]);
    script.sell_seat("1")?;
    script.run_for(ms(300));
    let disks = script.lose_two_disks_of_seats();
    ensure!(script.takes_a_safe_word(a), "{LOST_TRACK}");
    let (leader, _) = script.halts_within(ms(3_000))?;
    ensure!(!script.takes_a_safe_word(leader), "it goes on without the sale");
    script.run_for(ms(300));

    script.expect_exposure(&SEATS, seats);
    SEATS.into_iter().for_each(|node| script.cluster.cut_power(node));
    for (node, files) in [a, b].into_iter().zip(disks) {
        script.cluster.swap_files(node, seats, files);
    }
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(2_000));
    // The third began a term while the others were away, but served nobody.
    let is_forked =
        |node| script.cluster.replica(node, seats).is_none_or(|it| it.storage.is_forked);
    ensure!(!SEATS.into_iter().any(is_forked), "an operator is asked to choose");
    script.cluster.admin(a, Admin::Vouch(seats));
    script.wait(ms(5_000), |sim| sim.cluster.leader(seats).context("nobody serves"))?;
    script.finds_sold(&["1"])
}

/// The same, but one of the two nodes stays away, so the word has to accept a loss.
#[test]
fn a_group_that_halts_after_an_accepted_loss_can_still_have_its_disks_back() -> Result<()> {
    for group in [GroupId(2), DECISIONS] {
        let mut script = Script::new();
        let [a, b, c] = script.setup.topology.group(group).members.three();
        script.cluster.crash(c);
        script.run_for(ms(2_000));
        script.sell_seat("1")?;
        script.run_for(ms(1_000));
        [a, b].into_iter().for_each(|node| script.cluster.cut_power(node));
        script.cluster.has_lost_data = true;
        let disk = script.cluster.swap_files(a, group, Directory::default());
        [a, c].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(2_000));
        script.cluster.admin(a, Admin::Vouch(group));
        script.run_for(ms(3_000));
        let has_halted =
            |it| script.cluster.replica(it, group).is_some_and(|it| it.halt().is_some());
        ensure!([a, c].into_iter().any(has_halted), "group {group}: {LOST_TRACK}");

        script.expect_exposure(&[a, b, c], group);
        [a, c].into_iter().for_each(|node| script.cluster.cut_power(node));
        script.cluster.swap_files(a, group, disk);
        [a, b, c].into_iter().for_each(|node| script.cluster.start(node));
        let served =
            script.wait(ms(5_000), |sim| sim.cluster.leader(group).context("nobody serves"));
        served.with_context(|| format!("group {group}"))?;
        script.finds_sold(&["1"])?;
    }
    Ok(())
}

/// Two members that are behind have not rebooted, so both say that the group is in use, until one of them is elected.
#[test]
fn so_can_one_whose_halted_leader_had_said_that_it_was_in_use() -> Result<()> {
    let mut script = Script::with_groups_of(5, 0);
    let members = script.setup.topology.group(DECISIONS).members.to_vec();
    let (lost, behind) = members.split_at(3);
    behind.iter().for_each(|&node| script.cluster.crash(node));
    script.run_for(ms(2_000));
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    script.decide(lost[0], sale)?;
    script.run_for(ms(1_000));
    lost.iter().for_each(|&node| script.cluster.cut_power(node));
    script.cluster.has_lost_data = true;
    let disk = script.cluster.swap_files(lost[0], DECISIONS, Directory::default());
    let present = [&lost[..1], behind].concat();
    present.iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(2_000));
    script.cluster.admin(lost[0], Admin::Vouch(DECISIONS));
    script.run_for(ms(3_000));
    let has_halted =
        |&it: &_| script.cluster.replica(it, DECISIONS).is_some_and(|it| it.halt().is_some());
    ensure!(present.iter().any(has_halted), "{LOST_TRACK}");

    script.expect_exposure(&members, DECISIONS);
    present.iter().for_each(|&node| script.cluster.cut_power(node));
    script.cluster.swap_files(lost[0], DECISIONS, disk);
    members.iter().for_each(|&node| script.cluster.start(node));
    script.wait(ms(5_000), |sim| sim.cluster.leader(DECISIONS).context("nobody serves"))?;
    script.run_for(ms(1_000));
    script.finds_sold(&["1"])
}

#[test]
fn a_third_that_is_still_copying_does_not_cover_for_two_lost_disks() -> Result<()> {
    let mut script = Script::leave_only_a_hollow_replica()?;
    ensure!(!script.takes_a_safe_word(SEATS[0]), "no table has the sales, and it needs no flag");
    Ok(())
}

#[test]
fn a_group_whose_last_replica_is_still_copying_goes_on_once_the_loss_is_accepted() {
    let mut script = Script::leave_only_a_hollow_replica().unwrap();
    for node in [SEATS; 3].concat() {
        script.cluster.admin(node, Admin::Vouch(GroupId(2)));
        script.run_for(ms(2_000));
    }
    let sale = script.commit_unlogged(C0, vec![ops::take("block", "9", "bob")]);
    assert!(sale.is_ok(), "no vouch gets it going");
}

/// Its machine may have a twin, which a later generation shuts out.
#[test]
fn a_replica_that_is_vouched_for_takes_a_generation() -> Result<()> {
    let (mut script, [away, rebooted, _]) = (Script::new(), SEATS);
    let generation =
        |it: &mut Script| Some(it.cluster.replica(rebooted, GroupId(2))?.storage.generation);
    let before = generation(&mut script);
    [away, rebooted].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.start(rebooted);
    script.run_for(ms(500));
    script.vouch_for_rebooted(&[rebooted]);
    ensure!(generation(&mut script) > before, "it has the generation that it had");
    script.finish()
}

/// The word takes a second to have its effect. It must not outlast the next power cut, though.
#[test]
fn a_word_for_the_catalog_outlasts_its_leader() -> Result<()> {
    let (mut script, catalog) = (Script::with_two_decision_groups(), Topology::CATALOG);
    script.sell_seat("1")?;
    script.hold(|_, message| message.is_within(GroupId(2)));
    for _ in 0..2 {
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(3_000));
        let status = script.cluster.replica(C0, catalog).context(LOST_TRACK)?;
        ensure!(status.awaited_groups() == [GroupId(2)], "it has not waited: {status:?}");
        script.cluster.admin(C0, Admin::VouchRebooted(catalog));
        script.run_for(ms(100));
        script.restart(&[C0]);
        script.wait(ms(4_000), |sim| sim.cluster.leader(catalog).context("it waits again"))?;
        script.finds_sold(&["1"])?;
    }
    Ok(())
}
