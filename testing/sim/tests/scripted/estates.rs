//! A shard is split while one of its replicas has no table, or an old one, or while it has a loss on record.

use anyhow::{Result, ensure};
use ledgerline_model::layout::Stage;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::lending::{Borrow, Lent};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, ms};

use crate::room::{DISK_BYTES, put, with_small_files};
use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const PARENT: GroupId = GroupId(2);
/// The first heir asks it first.
const FOLLOWER: NodeId = SEATS[1];

impl Script {
    fn with_small_files_and_spares() -> Self {
        Self::with(with_small_files().setup.clone().with_spares(6, 0))
    }

    /// Nor does the catalog hear that the follower would rather be moved.
    fn withhold_copies(&mut self) {
        self.hold(|(from, _), it| {
            from == FOLLOWER
                && (it.is_between_replicas() && it.contains("Fetch") || it.contains("Cramped("))
        });
    }

    /// The follower has deleted its table to make room for a copy, which does not come.
    fn with_a_table_given_up() -> Result<Self> {
        let mut script = Self::with_small_files_and_spares();
        script.limit_disks(&[FOLLOWER], DISK_BYTES);
        script.fill(FOLLOWER, 60, 0)?;
        script.run_for(ms(2_000));
        script.withhold_copies();
        let resize = |script: &mut Self, percent_full: u64| {
            let space = script.cluster.host(FOLLOWER).drive.state().space();
            script.limit_disks(
                &[FOLLOWER],
                (space.total_bytes - space.free_bytes) * 100 / percent_full,
            );
        };
        script.until(script.now() + ms(30_000), "it asks for a copy", |script| {
            resize(script, 99);
            script.storage(FOLLOWER).is_ok_and(|it| it.is_hollow)
        })?;
        resize(&mut script, 80);
        // It waits so long to be moved.
        script.run_for(ms(10_000));
        script.until(script.now() + ms(10_000), "it has no table", |script| {
            script.storage(FOLLOWER).is_ok_and(|it| it.table_disk_bytes == 0)
        })?;
        Ok(script)
    }

    fn split_without_the_follower(&mut self) -> Result<()> {
        self.ask_to_replace(&[PARENT], false);
        self.await_stage("it has begun", |_| true)?;
        self.until(self.now() + ms(20_000), "it is over", |it| {
            it.stage().is_none_or(|it| it == Stage::Done)
        })?;
        ensure!(self.stage().is_some(), "the split is cancelled");
        self.cluster.hold = None;
        self.finish()
    }

    /// The split is committed, and waits for the parent's loss to be cleared.
    fn with_a_split_that_waits_for_a_loss() -> Result<Self> {
        let mut script = Self::with(Setup::steady(Shape::default()).with_spares(6, 0));
        script.sell_seat("1")?;
        script.cluster.has_lost_data = true;
        SEATS.into_iter().for_each(|node| script.empty_the_parent_on(node));
        for _ in 0..3 {
            script.run_for(ms(1_000));
            SEATS.into_iter().for_each(|it| drop(script.cluster.admin(it, Admin::Vouch(PARENT))));
        }
        ensure!(!script.storage(FOLLOWER)?.losses.is_empty(), "{LOST_TRACK}");
        script.ask_to_replace(&[PARENT], false);
        script.await_stage("it is committed", Stage::is_committed)?;
        script.keeps_the_parent().map(|()| script)
    }

    fn empty_the_parent_on(&mut self, node: NodeId) {
        self.cluster.crash(node);
        self.cluster.swap_files(node, PARENT, Directory::default());
        self.cluster.start(node);
    }

    fn keeps_the_parent(&mut self) -> Result<()> {
        self.run_for(ms(5_000));
        ensure!(self.stage() != Some(Stage::Done), "the loss has gone with the parent's files");
        Ok(())
    }
}

#[test]
fn a_table_that_was_given_up_is_not_copied_into_an_heir() -> Result<()> {
    Script::with_a_table_given_up()?.split_without_the_follower()
}

#[test]
fn a_table_that_was_given_up_has_no_digest_and_begins_no_backup() -> Result<()> {
    let mut script = Script::with_a_table_given_up()?;
    let digest = script.cluster.admin(FOLLOWER, Admin::Digest(PARENT));
    ensure!(matches!(digest, Some(Response::Unavailable(_))), "it has {digest:?}");
    let end = script.cluster.admin(FOLLOWER, Admin::Borrow(PARENT, Borrow::End));
    ensure!(matches!(end, Some(Response::Lent(Lent::NotYet))), "it has {end:?}");
    Ok(())
}

#[test]
fn a_replica_on_an_empty_disk_cancels_no_split() -> Result<()> {
    let mut script = Script::with_small_files_and_spares();
    (0..30).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.withhold_copies();
    script.empty_the_parent_on(FOLLOWER);
    script.run_for(ms(500));
    ensure!(script.storage(FOLLOWER)?.is_hollow, "{LOST_TRACK}");
    script.split_without_the_follower()
}

#[test]
fn a_replica_that_takes_no_entries_cancels_no_split() -> Result<()> {
    let mut script = Script::with_small_files_and_spares();
    script.commit(C0, put(0, 0))?;
    script.hold(|(_, to), it| {
        to == FOLLOWER && it.is_between_replicas() && it.contains("MsgAppend,")
    });
    script.commit(C0, put(1, 0))?;
    script.split_without_the_follower()
}

#[test]
fn nor_does_one_that_has_just_been_cut_off() -> Result<()> {
    let mut script = Script::with_small_files_and_spares();
    script.commit_unlogged(C0, put(0, 0))?;
    script.run_for(ms(70));
    script.cut(&[FOLLOWER], &SEATS);
    script.until(script.now() + ms(500), "the follower is behind", |script| {
        let applied = SEATS.map(|it| script.cluster.replica(it, PARENT).map(|it| it.applied_index));
        applied[0].min(applied[2]) > applied[1]
    })?;
    script.ask_to_replace(&[PARENT], false);
    script.await_stage("it is copying", |it| it == Stage::Copying)?;
    let follower = script.cluster.replica(FOLLOWER, PARENT);
    ensure!(follower.is_some_and(|it| it.leader.is_some()), "{LOST_TRACK}");
    script.split_without_the_follower()
}

#[test]
fn a_parents_loss_stands_through_restarts_and_silence_until_it_is_cleared() -> Result<()> {
    let mut script = Script::with_a_split_that_waits_for_a_loss()?;
    let leader = script.await_leader(PARENT)?;
    for nodes in [&[leader][..], &[C0, C1, C2]] {
        script.restart(nodes);
        script.keeps_the_parent()?;
    }
    // The one that answers has forgotten.
    SEATS[1..].iter().for_each(|&node| script.cluster.crash(node));
    script.empty_the_parent_on(SEATS[0]);
    script.keeps_the_parent()?;
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.keeps_the_parent()?;
    for loss in script.storage(FOLLOWER)?.losses {
        script.cluster.admin(FOLLOWER, Admin::ClearLoss(PARENT, loss.id));
    }
    script.await_stage("it is done", |it| it == Stage::Done)
}

#[test]
fn nor_does_it_go_on_the_word_of_a_majority_that_has_forgotten() -> Result<()> {
    let mut script = Script::with_a_split_that_waits_for_a_loss()?;
    SEATS.into_iter().for_each(|node| script.cluster.crash(node));
    for node in [SEATS[0], SEATS[1]] {
        script.cluster.swap_files(node, PARENT, Directory::default());
        script.cluster.start(node);
    }
    script.keeps_the_parent()
}

#[test]
fn a_parent_that_loses_its_disks_after_the_decision_goes_once_all_of_its_nodes_answer() -> Result<()>
{
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(6, 0));
    script.sell_seat("1")?;
    script.ask_to_replace(&[PARENT], false);
    script.await_stage("it is committed", Stage::is_committed)?;
    SEATS.into_iter().for_each(|node| script.empty_the_parent_on(node));
    script.await_stage("it is done", |it| it == Stage::Done)?;
    script.finish()
}
