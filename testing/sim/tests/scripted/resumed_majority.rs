//! A majority of a group is resumed from a snapshot of its memory, and no clock shows it.
//! Runs are deterministic, so a second one is such a snapshot.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Admin;
use ledgerline_sim::{Setup, Shape, clients::ops, cluster::platter::Directory, ms};

use crate::{C0, LOST_TRACK, SEATS, Script, forgetful};

const SHARD: GroupId = GroupId(2);
const THIRD: NodeId = SEATS[2];

impl Script {
    /// Each sale is an entry of its own.
    fn sell_in_turn(&mut self, name: &str, count: usize) -> Result<()> {
        (0..count).try_for_each(|it| self.sell_seat(&format!("{name}{it}")).map(drop))?;
        self.run_for(ms(500));
        Ok(())
    }

    /// The quickest way to so many entries of a decision group.
    fn cancel_in_turn(&mut self, group: GroupId, count: usize) -> Result<()> {
        for _ in 0..count {
            let leader = self.cluster.leader(group).context(LOST_TRACK)?;
            let id = self.id_led_by(leader);
            self.call(leader, Ask::Resolve(id), ms(1_000)).context(LOST_TRACK)?;
        }
        Ok(())
    }

    /// Stops at such an entry, or just after it.
    fn sell_until_a_16th_entry(&mut self, node: NodeId, group: GroupId) -> Result<()> {
        for seat in 0..32 {
            if self.cluster.replica(node, group).context(LOST_TRACK)?.last_index % 16 < 4 {
                return Ok(());
            }
            self.sell_in_turn(&format!("fay{seat}-"), 1)?;
        }
        bail!(LOST_TRACK)
    }

    fn meet_the_third(&mut self, files: Directory) {
        self.cluster.has_lost_data = true;
        self.expect_exposure(&SEATS, SHARD);
        self.cluster.swap_files(THIRD, SHARD, files);
        self.cluster.start(THIRD);
        self.run_for(ms(3_000));
    }

    /// Every machine but the third is a snapshot, and is told so. The shard waits for the third.
    fn resume_and_tell(&mut self) -> Result<()> {
        self.cluster.cut_power(THIRD);
        for node in self.setup.topology.nodes().filter(|&it| it != THIRD) {
            self.cluster.save_and_restore(node);
        }
        self.run_for(ms(3_000));
        let sale = self.commit_unlogged(C0, vec![ops::take("block", "bob0", "bob")]);
        ensure!(sale.is_err(), "the snapshots have begun another history");
        Ok(())
    }

    fn keep_the_history_of(&mut self, node: NodeId) -> Result<()> {
        self.cluster.admin(node, Admin::Vouch(SHARD));
        for _ in 0..4 {
            self.run_for(ms(1_500));
            let waits = [node].into_iter().chain(SEATS).find(|&member| {
                self.cluster.replica(member, SHARD).is_some_and(|it| {
                    // The fork may come to light only after the first vouch.
                    member == node && it.storage.is_forked
                        || it.halt().is_some()
                        || matches!(it.standing, Standing::Suspect { .. })
                })
            });
            waits.into_iter().for_each(|it| drop(self.cluster.admin(it, Admin::Vouch(SHARD))));
        }
        self.await_leader(SHARD)?;
        let digests = SEATS.map(|it| format!("{:?}", self.cluster.admin(it, Admin::Digest(SHARD))));
        ensure!(digests.iter().all(|it| *it == digests[0]), "they differ: {digests:?}");
        Ok(())
    }
}

fn choose([first_sales, resumed_sales]: [usize; 2], kept: NodeId) -> Result<()> {
    let [mut first, mut resumed] = [(); 2].map(|()| Script::forgetful(3_600));
    first.sell_in_turn("ann", first_sales)?;
    let [.., files] = first.back_up(SHARD);

    resumed.cluster.cut_power(THIRD);
    resumed.sell_in_turn("bob", resumed_sales)?;
    resumed.restart(&SEATS[..2]);
    resumed.run_for(ms(2_000));
    resumed.meet_the_third(files);
    SEATS.into_iter().for_each(|node| resumed.expect_a_choice(node, SHARD));
    resumed.keep_the_history_of(kept)
}

#[test]
fn an_operator_can_keep_either_history_however_long_each_is() -> Result<()> {
    for sales in [[1, 20], [80, 100]] {
        for kept in [SEATS[0], THIRD] {
            choose(sales, kept).context(format!("{sales:?}"))?;
        }
    }
    Ok(())
}

/// The third has the longer history, so only its log has the entry at which the other ends.
#[test]
fn a_shorter_history_of_the_same_leader_is_told_by_the_log() -> Result<()> {
    crate::untallied::and_with_tallies(meet_a_longer_history)
}

fn meet_a_longer_history() -> Result<()> {
    for kept in [SEATS[0], THIRD] {
        let (mut first, mut resumed) = (Script::new(), Script::new());
        first.sell_in_turn("ann", 8)?;
        let [.., files] = first.back_up(SHARD);
        resumed.cluster.cut_power(THIRD);
        resumed.sell_in_turn("bob", 2)?;
        resumed.meet_the_third(files);
        resumed.expect_a_choice(THIRD, SHARD);
        resumed.keep_the_history_of(kept)?;
    }
    Ok(())
}

/// The third's log begins just where the others' ends, so it has no checksum there to show them.
#[test]
fn the_history_that_is_kept_is_not_applied_on_top_of_the_other() -> Result<()> {
    crate::untallied::and_with_tallies(keep_a_history_that_begins_where_the_other_ends)
}

fn keep_a_history_that_begins_where_the_other_ends() -> Result<()> {
    let [mut first, mut resumed] = [(); 2].map(|()| Script::forgetful(3_600));
    first.sell_in_turn("ann", 2)?;
    let [.., files] = first.back_up(SHARD);
    resumed.cluster.cut_power(THIRD);
    resumed.sell_in_turn("bob", 1)?;
    resumed.meet_the_third(files);
    resumed.keep_the_history_of(THIRD)
}

// Known issue: resumed-majority-overwrites-a-replica
#[test]
#[should_panic(expected = "the seat is sold twice")]
fn a_third_is_kept_though_it_never_heard_that_its_sale_was_replicated() {
    let [mut first, mut resumed] = [(); 2].map(|()| Script::forgetful(3_600));
    first.commit_unlogged(C0, vec![ops::take("block", "2", "ann")]).unwrap();
    first.await_entry(THIRD).unwrap();
    first.cluster.crash(THIRD);
    let files = first.cluster.swap_files(THIRD, SHARD, Directory::default());

    resumed.cluster.cut_power(THIRD);
    resumed.sell_in_turn("bob", 4).unwrap();
    resumed.meet_the_third(files);
    let sale = resumed.commit_unlogged(C0, vec![ops::take("block", "2", "bob")]);
    assert!(sale.is_err(), "the seat is sold twice");
}

#[test]
fn a_third_that_never_heard_that_its_sale_was_replicated_is_kept_if_the_hypervisors_tell()
-> Result<()> {
    let [mut first, mut resumed] = [(); 2].map(|()| Script::forgetful(3_600));
    first.commit_unlogged(C0, vec![ops::take("block", "2", "ann")])?;
    first.await_entry(THIRD)?;
    first.cluster.crash(THIRD);
    let files = first.cluster.swap_files(THIRD, SHARD, Directory::default());

    resumed.resume_and_tell()?;
    resumed.meet_the_third(files);
    let sale = resumed.commit_unlogged(C0, vec![ops::take("block", "2", "bob")]);
    ensure!(sale.is_err(), "the seat is sold twice");
    Ok(())
}

/// It stops short of a 16th entry, so the others need the checksum of every one.
#[test]
fn a_third_is_kept_though_it_was_far_behind_at_the_snapshot_and_went_little_beyond_it() {
    keep_a_third_that_was_behind_by(80, &[]);
}

#[test]
fn so_is_one_that_was_further_behind_though_the_others_have_restarted() {
    keep_a_third_that_was_behind_by(300, &SEATS[..2]);
}

/// The others keep only every 16th checksum that far beyond its mark.
// Known issue: resumed-majority-overwrites-a-replica
#[test]
#[should_panic(expected = "the seat is sold twice")]
fn and_one_that_was_over_two_thousand_entries_behind() {
    keep_a_third_that_was_behind_by(2_100, &[]);
}

fn keep_a_third_that_was_behind_by(sales: usize, restarted: &[NodeId]) {
    let [mut first, mut resumed] = [(); 2].map(|()| {
        let mut script = Script::forgetful(3_600);
        script.cluster.crash(THIRD);
        script.sell_in_turn("eve", sales).unwrap();
        script.sell_until_a_16th_entry(SEATS[0], SHARD).unwrap();
        script
    });
    first.cluster.start(THIRD);
    first.run_for(ms(2_000));
    first.sell_in_turn("ann", 1).unwrap();
    let [.., files] = first.back_up(SHARD);

    resumed.cluster.cut_power(THIRD);
    resumed.sell_in_turn("bob", 20).unwrap();
    if !restarted.is_empty() {
        resumed.restart(restarted);
        resumed.run_for(ms(2_000));
    }
    resumed.meet_the_third(files);
    let sale = resumed.commit_unlogged(C0, vec![ops::take("block", "ann0", "bob")]);
    assert!(sale.is_err(), "the seat is sold twice");
}

#[test]
fn a_third_that_was_far_behind_at_the_snapshot_is_kept_if_the_hypervisors_tell() -> Result<()> {
    let [mut first, mut resumed] = [(); 2].map(|()| Script::forgetful(3_600));
    for script in [&mut first, &mut resumed] {
        script.cluster.crash(THIRD);
        script.sell_in_turn("eve", 80)?;
        script.sell_until_a_16th_entry(SEATS[0], SHARD)?;
    }
    first.cluster.start(THIRD);
    first.run_for(ms(2_000));
    first.sell_in_turn("ann", 1)?;
    let [.., files] = first.back_up(SHARD);

    resumed.resume_and_tell()?;
    resumed.meet_the_third(files);
    let sale = resumed.commit_unlogged(C0, vec![ops::take("block", "ann0", "bob")]);
    ensure!(sale.is_err(), "the seat is sold twice");
    Ok(())
}

/// The laggard has no entry from after the snapshot, but has heard how far the fifth went.
#[test]
fn a_fifth_is_kept_though_a_laggard_has_brought_its_later_mark_first() -> Result<()> {
    keep_a_fifth_that_went_on_for([0, 0])
}

/// The others pass a 256th entry beyond it, or the last sample of that scale would show the fork.
#[test]
fn also_if_that_mark_lies_where_the_samples_are_sparse() -> Result<()> {
    keep_a_fifth_that_went_on_for([2_050, 2_300])
}

/// Each history has so many entries besides its sales.
fn keep_a_fifth_that_went_on_for(entries: [usize; 2]) -> Result<()> {
    const GROUP: GroupId = GroupId(1);
    let [laggard, fifth] = [NodeId(3), NodeId(4)];
    let [mut first, mut resumed] = [(); 2].map(|()| {
        let shape = Shape { coordinators: 5, replicas: 5, ..Shape::default() };
        Script::with(Setup { tuning: forgetful(3_600).tuning, ..Setup::steady(shape) })
    });
    first.hold(move |(_, to), message| {
        let brings_entries = message.contains("MsgAppend") || message.contains("MsgSnapshot");
        to == laggard && message.is_within(GROUP) && brings_entries
    });
    first.sell_in_turn("ann", 70)?;
    first.cancel_in_turn(GROUP, entries[0])?;
    first.sell_until_a_16th_entry(fifth, GROUP)?;
    first.sell_in_turn("dee", 1)?;

    [laggard, fifth].into_iter().for_each(|node| resumed.cluster.cut_power(node));
    resumed.sell_in_turn("bob", 120)?;
    resumed.cancel_in_turn(GROUP, entries[1])?;
    resumed.cluster.has_lost_data = true;
    for node in [laggard, fifth] {
        let files = first.cluster.host(node).drive.state().directory(GROUP).copy();
        resumed.cluster.swap_files(node, GROUP, files);
        resumed.cluster.start(node);
        resumed.run_for(ms(3_000));
    }
    [C0, fifth].into_iter().for_each(|node| resumed.expect_a_choice(node, GROUP));
    Ok(())
}
