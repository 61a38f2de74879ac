//! A decision group loses its majority, the catalog closes it, and a shard changes leader without it.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::ShardStats;
use ledgerline_model::{GroupId, NodeId, Op, Outcome, ReadRequest, Topology};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::{Cluster, network::Link};
use ledgerline_sim::{Setup, Shape, Time, clients::ops, ms};

use crate::{C0, C2, LOST_TRACK, SEATS, Script, Sent, forgetful};

/// `C2` leads it at first, and `C0` the other decision group and the catalog.
pub const CLOSED: GroupId = GroupId(1);
pub const SHARD: GroupId = GroupId(3);

/// The group may run, but not on the catalog's leader, and cannot ask that to reopen it.
pub fn keeps_it_closed(link: Link, message: &Sent) -> bool {
    message.is_reopen() || message.is_within(CLOSED) && (link.0 == C0 || link.1 == C0)
}

pub fn is_an_entry_of_the_shard(message: &Sent) -> bool {
    message.is_within(SHARD) && message.contains("MsgAppend,")
}

impl Script {
    /// The group has sold seat 1 and two of three passes. The shard has not heard that, and has parked it.
    fn with_a_closed_group() -> Result<Self> {
        let setup = Setup::steady(Shape { decision_groups: 2, ..Shape::default() });
        let mut script = Self::with(Setup { tuning: forgetful(3_600).tuning, ..setup });
        script.commit(C0, vec![ops::add("block", "passes", 3, None, None)])?;
        script.hold(|_, message| message.carries_a_finish());
        let passes = ops::add("block", "passes", -2, Some(0), None);
        let sale = script.led_by(C2, vec![ops::take("block", "1", "ann"), passes]);
        script.decide(C2, sale)?;
        script.close_the_group();
        script.lose_held();
        let stats = script.seats()?;
        ensure!((stats.parked, stats.holders) == (vec![CLOSED], 1), "it has not parked the group");
        Ok(script)
    }

    pub fn close_the_group(&mut self) {
        self.cluster.silenced.insert(CLOSED);
        self.run_for(ms(3_000));
    }

    pub fn revive_the_group(&mut self) -> Result<()> {
        self.cluster.silenced.clear();
        self.await_leader(CLOSED)?;
        self.run_for(ms(300));
        Ok(())
    }

    fn seats(&mut self) -> Result<ShardStats> {
        let leader = self.await_leader(SHARD)?;
        self.shard_stats(leader).context(LOST_TRACK)
    }

    pub fn change_the_leader_of_seats(&mut self) -> Result<()> {
        let leader = self.await_leader(SHARD)?;
        self.cluster.crash(leader);
        self.run_for(ms(700));
        self.cluster.start(leader);
        Ok(())
    }

    /// In the group that this coordinator leads at first.
    pub fn is_committed_in(&mut self, group_of: NodeId, op: Op) -> bool {
        let ask = self.led_by(group_of, vec![op]);
        matches!(self.call(C0, ask, ms(1_000)), Some(Response::Decided(Outcome::Committed(_))))
    }

    /// The shard's leader takes the group back and sells seat 2 for it, and its followers hear of neither.
    fn sell_unlogged_after_a_reopening(&mut self) -> Result<()> {
        self.hold(|_, message| is_an_entry_of_the_shard(message));
        self.revive_the_group()?;
        ensure!(self.is_committed_in(C2, ops::take("block", "2", "bob")), "{LOST_TRACK}");
        SEATS.into_iter().for_each(|node| self.cluster.crash(node));
        self.lose_held();
        Ok(())
    }
}

#[test]
fn one_leader_after_another_serves_every_key_but_those_of_the_parked_intents() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    for seat in ["2", "3", "4"] {
        if seat == "4" {
            script.restart(&SEATS)
        } else {
            script.change_the_leader_of_seats()?
        }
        script.await_leader(SHARD)?;
        ensure!(script.is_committed_in(C0, ops::take("block", seat, "bob")), "it does not serve");
        ensure!(
            !script.is_committed_in(C0, ops::take("block", "1", "eve")),
            "a seat is sold twice"
        );
        let two_more = ops::add("block", "passes", -2, Some(0), None);
        ensure!(!script.is_committed_in(C0, two_more), "a counter is overdrawn");
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] };
        let response = script.call(C0, Ask::Read(read), ms(300));
        ensure!(!matches!(response, Some(Response::Read(_))), "a read misses the sale");
    }
    let last = ops::add("block", "passes", -1, Some(0), None);
    ensure!(script.is_committed_in(C0, last), "the last pass cannot be had");
    script.finish()
}

#[test]
fn a_parking_for_an_earlier_closing_counts_for_nothing() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    script.sell_unlogged_after_a_reopening()?;
    script.close_the_group();
    SEATS[1..].iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(2_000));
    ensure!(!script.is_committed_in(C0, ops::take("block", "2", "eve")), "a seat is sold twice");
    script.finish()
}

#[test]
fn a_catalog_that_is_restored_to_the_time_of_a_closing_lifts_it() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    let backup = script.back_up(Topology::CATALOG);
    script.sell_unlogged_after_a_reopening()?;
    script.hold(keeps_it_closed);
    script.swap(Topology::CATALOG, backup, Cluster::cut_power);
    SEATS[1..].iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(100));
    script.vouch_for_rebooted(&[crate::C1, C2]);
    script.run_for(ms(4_000));
    ensure!(script.is_committed_in(C0, ops::take("block", "3", "bob")), "{LOST_TRACK}");
    ensure!(!script.is_committed_in(C0, ops::take("block", "2", "eve")), "a seat is sold twice");
    Ok(())
}

#[test]
fn a_shard_neither_votes_nor_refuses_nor_finishes_for_a_group_that_it_has_parked() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    let counts = |it: ShardStats| (it.staged, it.refused, it.holders);
    let before = counts(script.seats()?);
    script.hold(keeps_it_closed);
    script.revive_the_group()?;
    script.is_committed_in(C2, ops::take("block", "2", "bob"));
    script.is_committed_in(C2, ops::add("block", "passes", -9, Some(0), None));
    let after = counts(script.seats()?);
    ensure!(after == before, "its votes, refusals and holders went from {before:?} to {after:?}");
    script.release();
    script.finish()
}

/// A leader that is resumed from a snapshot has forgotten its parking, like this one that never heard.
#[test]
fn a_closed_group_commits_nothing_even_on_a_vote() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    script.hold(|link, message| keeps_it_closed(link, message) || message.is_word_of_closings());
    script.close_the_group();
    script.revive_the_group()?;
    ensure!(!script.is_committed_in(C2, ops::take("block", "1", "ann")), "it has committed");
    ensure!(script.seats()?.staged > 0, "{LOST_TRACK}");
    script.release();
    script.finish()
}

/// Only the catalog can tell the group of the successor.
#[test]
fn a_deposed_leader_does_not_get_the_group_back() -> Result<()> {
    let (mut script, old) = (Script::with_a_closed_group()?, SEATS[0]);
    script.cluster.pause(old);
    script.cut(&[old], &SEATS[1..]);
    script.run_for(ms(1_000));
    ensure!(script.is_committed_in(C0, ops::take("block", "2", "bob")), "{LOST_TRACK}");
    script.hold(move |(from, _), it| from != old && (it.is_fence() || it.is_any_survey_answer()));
    script.revive_the_group()?;
    script.cluster.resume(old, Time::ZERO);
    script.run_for(ms(250));
    ensure!(script.shard_stats(old).context(LOST_TRACK)?.parked == [CLOSED], "it has it back");
    script.release();
    script.finish()
}

#[test]
fn word_of_an_earlier_reopening_takes_no_group_back() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    script.hold(|_, message| message.is_extent());
    script.revive_the_group()?;
    script.close_the_group();
    script.release();
    // The catalog's next word would have it park the group again.
    script.hold(|_, message| message.is_word_of_closings());
    script.run_for(ms(15));
    ensure!(script.seats()?.parked == [CLOSED], "it has taken back a group that is closed");
    script.cluster.hold = None;
    script.finish()
}

/// Were it to use the feed, its own successor would do without commits that this one had built on.
#[test]
fn a_successor_does_without_a_closed_group_even_if_that_answers() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    script.hold(|link, message| keeps_it_closed(link, message) || message.is_word_of_closings());
    script.revive_the_group()?;
    script.change_the_leader_of_seats()?;
    script.hold(keeps_it_closed);
    let stats = script.seats()?;
    ensure!((stats.replayed, stats.holders) == (0, 1), "it has used the feed");
    script.release();
    script.finish()
}

#[test]
fn a_successor_drops_what_a_closed_group_has_sent_during_its_takeover() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    script.hold(|link, message| keeps_it_closed(link, message) || message.is_word_of_closings());
    script.revive_the_group()?;
    script.change_the_leader_of_seats()?;
    for op in [ops::take("block", "2", "bob"), ops::add("block", "passes", -9, Some(0), None)] {
        let ask = script.led_by(C2, vec![op]);
        script.send(C0, ask, ms(1_000));
    }
    script.run_for(ms(100));
    script.hold(keeps_it_closed);
    script.run_for(ms(200));
    let ShardStats { staged, refused, parked, .. } = script.seats()?;
    ensure!(parked == [CLOSED], "{LOST_TRACK}");
    ensure!((staged, refused) == (0, 0), "it has given {staged} votes and {refused} refusals");
    script.release();
    script.finish()
}

#[test]
fn a_founder_relies_on_no_parking() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    script.hold(keeps_it_closed);
    script.revive_the_group()?;
    SEATS[..2].iter().for_each(|&node| script.cluster.cut_power(node));
    script.cluster.start(SEATS[1]);
    script.run_for(ms(2_000));
    ensure!(script.seats()?.replayed == 1, "it has done without the feed");
    script.release();
    script.finish()
}

#[test]
fn a_shard_that_hears_only_the_groups_followers_frees_its_keys() -> Result<()> {
    let mut script = Script::with_a_closed_group()?;
    script.hold(|_, message| message.is_extent());
    script.revive_the_group()?;
    script.run_for(ms(3_000));
    script.lose_held();
    let leader = script.await_leader(CLOSED)?;
    script.cut(&[leader], &SEATS);
    script.run_for(ms(700));
    ensure!(script.cluster.leader(CLOSED) == Some(leader), "{LOST_TRACK}");
    ensure!(script.seats()?.holders == 0, "the parked keys are still held");
    script.finish()
}

// Known issue: group-and-leader-fail-together
#[test]
#[should_panic(expected = "the shard waits for the group")]
fn a_shard_serves_though_its_leader_fails_together_with_a_decision_group() {
    let mut script = Script::with_two_decision_groups();
    script.cluster.crash(SEATS[0]);
    script.close_the_group();
    script.run_for(ms(2_000));
    let is_served = script.is_committed_in(C0, ops::take("block", "1", "ann"));
    assert!(is_served, "the shard waits for the group");
}
