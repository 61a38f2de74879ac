//! A whole group is put back on old disks, and an operator vouches for them. Commits are lost, so no
//! history holds. But the cluster must come back, and from then on lose nothing more.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{Answer, Condition, GroupId, ReadRequest, kv};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{ms, recovery};

use crate::{C0, C2, LOST_TRACK, SEATS, Script};

impl Script {
    fn back_up(&mut self, group: GroupId) -> [Directory; 3] {
        self.run_for(ms(300));
        let members = self.setup.topology.group(group).members;
        members.map(|node| self.cluster.host(node).drive.state().directory(group).copy())
    }

    fn restore(&mut self, group: GroupId, backup: [Directory; 3]) {
        let members = self.setup.topology.group(group).members;
        self.cluster.has_lost_data = true;
        members.iter().for_each(|&node| self.cluster.crash(node));
        for (node, files) in members.into_iter().zip(backup) {
            self.cluster.swap_files(node, group, files);
            self.cluster.start(node);
        }
        self.run_for(ms(100));
        members.iter().for_each(|&node| drop(self.cluster.admin(node, Admin::Vouch(group))));
    }

    /// Sells seats, with a failover after each, and expects to find them and those already `sold`.
    fn loses_nothing_more(&mut self, sold: &[&str]) -> Result<()> {
        let (seats, keys) = (self.group_of(SEATS[0]), ["a", "b", "c"]);
        for key in keys {
            self.commit_unlogged(C0, vec![ops::take("block", key, "bob")])?;
            let leader = self.await_leader(seats)?;
            self.cluster.crash(leader);
            self.cluster.start(leader);
        }
        recovery::converges(self)?;
        let reads = keys.iter().chain(sold).map(|key| ops::get("block", key)).collect();
        let read = Ask::Read(ReadRequest { snapshot: None, reads });
        let Some(Response::Read(read)) = self.call(C0, read, ms(1_000)) else { bail!("no read") };
        ensure!(read.results.iter().all(|it| matches!(it, Answer::Value(Some(_)))), "{read:?}");
        Ok(())
    }
}

/// Its terms have gone back too, to below the fence that is in force.
#[test]
fn a_shard_on_old_disks_gets_past_its_fence_and_the_gap_in_its_feed() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    let backup = script.back_up(seats);
    for seat in ["1", "2", "3", "4"] {
        let leader = script.await_leader(seats)?;
        script.cluster.crash(leader);
        script.cluster.start(leader);
        script.commit(C0, vec![ops::take("block", seat, "ann")])?;
    }
    let refund = ops::kv("block", "1", kv::Change::Delete, Some(Condition::Present));
    script.commit_unlogged(C0, vec![refund])?;
    script.restore(seats, backup);

    let leader = script.wait(ms(5_000), |sim| sim.cluster.leader(seats).context("nobody leads"))?;
    let lost = script.shard_stats(leader).map(|stats| stats.lost);
    ensure!(lost == Some(5), "it reports {lost:?} commits lost");
    script.loses_nothing_more(&[])
}

/// The shard can see no gap: it never logged the sale that the refund in the other feed depends on.
#[test]
fn a_commit_that_depends_on_a_lost_one_does_not_stop_every_leader() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let first = script.setup.topology.decision_groups()[0].id;
    let backup = script.back_up(first);
    let refund = ops::kv("block", "1", kv::Change::Delete, Some(Condition::Present));
    for (via, op) in [(C2, ops::take("block", "1", "ann")), (C0, refund)] {
        let ask = script.led_by(via, vec![op]);
        script.decide(via, ask)?;
    }
    script.cluster.crash(SEATS[0]);
    script.restore(first, backup);
    script.cluster.start(SEATS[0]);

    let seats = script.group_of(SEATS[0]);
    let leader = script.await_leader(seats)?;
    let lost = script.shard_stats(leader).map(|stats| stats.lost);
    ensure!(lost == Some(1), "it reports {lost:?} commits lost");
    script.loses_nothing_more(&[])
}

#[test]
fn a_shard_follows_a_feed_that_has_gone_back() -> Result<()> {
    let mut script = Script::new();
    let (seats, decision) =
        (script.group_of(SEATS[0]), script.setup.topology.decision_groups()[0].id);
    let backup = script.back_up(decision);
    for seat in ["1", "2", "3"] {
        script.commit(C0, vec![ops::take("block", seat, "ann")])?;
    }
    script.restore(decision, backup);
    script.await_leader(decision)?;

    // The places are given out again, and the first two arrive out of turn.
    script.hold(|_, message| message.contains("Finish(") && message.contains("Place(1)"));
    script.commit_unlogged(C0, vec![ops::take("block", "4", "ann")])?;
    script.commit_unlogged(C0, vec![ops::take("block", "5", "ann")])?;
    script.run_for(ms(15));
    script.release();
    script.commit(C0, vec![ops::take("block", "6", "ann")])?;
    script.run_for(ms(300));
    ensure!(script.cluster.leader(seats) == Some(SEATS[0]), "{LOST_TRACK}");
    let holders = script.shard_stats(SEATS[0]).map(|stats| stats.holders);
    ensure!(holders == Some(0), "{holders:?} hold keys");
    script.loses_nothing_more(&["4", "5", "6"])
}
