//! Every machine but a shard's third is resumed from a snapshot of its memory, and no clock shows it.
//! Runs are deterministic, so a second one is such a snapshot.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Admin;
use ledgerline_sim::{clients::ops, cluster::platter::Directory, ms};

use crate::{C0, SEATS, Script};

const SHARD: GroupId = GroupId(2);
const THIRD: NodeId = SEATS[2];

impl Script {
    /// Each sale is an entry of its own.
    fn sell_in_turn(&mut self, name: &str, count: usize) -> Result<()> {
        (0..count).try_for_each(|it| self.sell_seat(&format!("{name}{it}")).map(drop))?;
        self.run_for(ms(500));
        Ok(())
    }

    fn meet_the_third(&mut self, files: Directory) {
        self.cluster.has_lost_data = true;
        self.expect_exposure(&SEATS, SHARD);
        self.cluster.swap_files(THIRD, SHARD, files);
        self.cluster.start(THIRD);
        self.run_for(ms(3_000));
    }

    fn keep_the_history_of(&mut self, node: NodeId) -> Result<()> {
        self.cluster.admin(node, Admin::Vouch(SHARD));
        for _ in 0..4 {
            self.run_for(ms(1_500));
            let waits = [node].into_iter().chain(SEATS).find(|&node| {
                self.cluster.replica(node, SHARD).is_some_and(|it| {
                    it.halt().is_some() || matches!(it.standing, Standing::Suspect { .. })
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

// Known issue: unseen-snapshot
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
