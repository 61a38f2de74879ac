//! A shard's leader is lost with commits that only it had applied, and another takes over.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Basis, Condition, Json, NodeId, Op, Outcome, ReadRequest, Term, Topology, Transaction, doc, kv,
};
use ledgerline_protocol::{FeedOffset, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::Bottleneck;
use ledgerline_sim::{Setup, Shape, ms};

use crate::sick::noise;
use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script, Sent};

impl Script {
    /// Commits each in the decision group that is led by its coordinator. The shard's leader then
    /// dies without having logged any, and its successor must run them all again.
    fn replay(&mut self, shard: [NodeId; 3], commits: Vec<(NodeId, Op)>) -> Result<()> {
        self.hold(move |(from, _), message| from == shard[0] && message.contains("MsgAppend,"));
        let (group, count) = (self.group_of(shard[0]), commits.len() as u64);
        for (via, op) in commits {
            let ask = self.led_by(via, vec![op]);
            self.decide(via, ask)?;
        }
        self.run_for(ms(200));
        self.lose_held();
        self.cluster.crash(shard[0]);
        let heir = self.await_leader(group)?;
        let replayed = self.shard_stats(heir).map(|stats| stats.replayed);
        ensure!(replayed == Some(count), "{replayed:?} of {count} were run again");
        Ok(())
    }

    /// The replica of seats that has been elected, and lacks only the second decision group's feed.
    fn await_half_a_takeover(&mut self) -> Result<NodeId> {
        let second = self.setup.topology.decision_groups()[1].id;
        let find = |script: &mut Self| {
            let awaited = |node| script.shard_stats(node).map(|stats| stats.awaited);
            SEATS.into_iter().zip(SEATS.map(awaited)).find(|(_, it)| *it == Some(vec![second]))
        };
        self.until(self.now() + ms(2_000), "one is taking over", |it| find(it).is_some())?;
        Ok(find(self).expect("it was just there").0)
    }
}

/// The feed has 3 MB, which take a quarter of a second at 100 Mbit/s. All that its machine sends and
/// receives shares that link.
#[test]
fn a_long_feed_crosses_a_slow_link_without_being_asked_for_again_and_again() -> Result<()> {
    for ns_per_byte in [80, 250] {
        let mut script = Script::new();
        script.hold(|(from, _), message| from == SEATS[0] && message.contains("MsgAppend,"));
        for key in 0..15 {
            let large = ops::put("block", &key.to_string(), &"x".repeat(200_000));
            script.commit_unlogged(C2, vec![large])?;
        }
        script.lose_held();
        script.cluster.crash(SEATS[0]);
        let (per_byte, longest) = (Duration::from_nanos(ns_per_byte), ms(60_000));
        script.hold(|_, message| message.is_page());
        let is_elected = |it: &mut Script| !it.cluster.held.is_empty();
        script.until(script.now() + ms(2_000), "a successor has asked", is_elected)?;
        let ((_, node), _) = script.cluster.held[0];
        script.cluster.network.narrow(Some(Bottleneck { node, per_byte, longest }));
        script.lose_held();
        let has_replayed =
            |it: &mut Script| it.shard_stats(node).is_some_and(|it| it.replayed == 15);
        script.until(script.now() + per_byte * 3_000_000 * 2, "it has the feed", has_replayed)?;
        script.cluster.network.narrow(None);
        script.finish()?;
    }
    Ok(())
}

/// Each link of the shard carries 10 Mbit/s, so one commit fills it for 2.4 s: first as a page, and then
/// as an entry of the log.
#[test]
fn a_leader_keeps_its_shard_while_commits_of_megabytes_cross_slow_links() -> Result<()> {
    let mut script = Script::new();
    let orders = script.group_of(ORDERS[0]);
    script.hold(|(from, _), message| from == ORDERS[0] && message.contains("Announce"));
    for commit in 0..3 {
        let put = |key: u64| {
            let body = Json(format!(r#""{}""#, noise(250_000, 12 * commit + key)));
            ops::doc(&commit.to_string(), &key.to_string(), doc::Change::Put(body), None)
        };
        script.commit_unlogged(C2, (0..12).map(put).collect())?;
    }
    script.lose_held();
    script.cluster.hold = Some(Box::new(|(a, b), _| ORDERS.contains(&a) || ORDERS.contains(&b)));
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));

    let (mut free_at, mut crossing) = (BTreeMap::new(), Vec::new());
    let mut has_come = |script: &mut Script, is: &dyn Fn(&mut Script) -> bool| {
        let now = script.now();
        for (link, bytes) in std::mem::take(&mut script.cluster.held) {
            let free_at = free_at.entry(link).or_insert(now);
            *free_at = now.max(*free_at) + Duration::from_nanos(800 * bytes.len() as u64);
            crossing.push((*free_at, link, bytes));
        }
        let arrived = crossing.extract_if(.., |(at, ..)| *at <= now);
        arrived.for_each(|(_, link, bytes)| script.cluster.release(link, bytes));
        is(script)
    };
    let serves = |it: &mut Script| it.cluster.leader(orders).is_some();
    script.until(script.now() + ms(10_000), "it serves", |it| has_come(it, &serves))?;
    let term = |it: &mut Script| it.cluster.replica(ORDERS[0], orders).map(|it| it.term);
    let (before, is_logged) = (term(&mut script), |it: &mut Script| it.kept() == Some(0));
    script.until(script.now() + ms(12_000), "it has logged them", |it| has_come(it, &is_logged))?;
    ensure!(term(&mut script) <= before.map(|it| Term(it.0 + 1)), "there were elections");
    script.cluster.hold = None;
    script.finish()
}

/// The new leader hears from no coordinator, so every page must cross its link with a follower.
#[test]
fn a_follower_asks_only_one_replica_for_a_full_page() -> Result<()> {
    let mut script = Script::new();
    script.hold(|(from, _), message| from == SEATS[0] && message.contains("MsgAppend,"));
    script.commit_unlogged(C2, vec![ops::put("block", "1", &"x".repeat(10_000))])?;
    script.run_for(ms(200));
    script.lose_held();
    script.cluster.crash(SEATS[0]);
    let (passed_on, mut heir) = (Rc::new(Cell::new(0)), None);
    let count = passed_on.clone();
    script.hold(move |(from, to), message| {
        let (is_page, is_relayed) = (message.is_page(), SEATS.contains(&from));
        count.set(count.get() + u32::from(is_relayed && message.is_full_page()));
        is_page && !is_relayed && to == *heir.get_or_insert(to)
    });
    script.wait(ms(3_000), |sim| {
        sim.cluster.leader(sim.setup.topology.shards()[0].id).context("nobody serves")
    })?;
    script.run_for(ms(100));
    ensure!(passed_on.get() == 1, "{} full pages were passed on", passed_on.get());
    script.lose_held();
    script.finish()
}

/// Each is valid only after the one before it, which is in the other feed.
#[test]
fn commits_are_run_again_in_the_order_of_their_dependencies() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let equals = |value: &str| Some(Condition::Equals(value.into()));
    let seats = vec![
        (C0, ops::take("block", "1", "ann")),
        (C2, ops::kv("block", "1", kv::Change::Delete, equals("ann"))),
        (C0, ops::take("block", "1", "bob")),
        (C2, ops::kv("block", "1", kv::Change::Put("cat".into()), equals("bob"))),
    ];
    script.replay(SEATS, seats)?;
    let payments = vec![
        (C0, ops::open("bank", true)),
        (C2, ops::open("ann", false)),
        (C0, ops::transfer("bank", "ann", 5, None)),
        (C2, ops::transfer("ann", "bank", 5, None)),
        (C0, ops::transfer("bank", "ann", 3, None)),
        (C2, ops::transfer("ann", "bank", 2, None)),
    ];
    script.replay(PAYMENTS, payments)?;
    script.finish()
}

/// These are valid in any order, so only their result can show which was used.
#[test]
fn patches_are_run_again_in_their_order() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let patch =
        |json: serde_json::Value| ops::doc("ann", "1", doc::Change::Patch(json.into()), None);
    let orders = vec![
        (C0, patch(serde_json::json!({"state": "paid", "seat": 1}))),
        (C2, patch(serde_json::json!({"state": "sent", "seat": null}))),
        (C0, patch(serde_json::json!({"state": "used", "gate": 2}))),
        (C2, patch(serde_json::json!({"gate": 3}))),
    ];
    script.replay(ORDERS, orders)?;
    script.finish()
}

#[test]
fn a_commit_is_run_again_after_its_snapshot_has_expired() -> Result<()> {
    let mut script = Script::forgetful(1);
    let reads = vec![ops::get("block", "1")];
    let read = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
    let Some(Response::Read(read)) = script.call(C0, read, ms(100)) else { bail!("no snapshot") };
    script.commit(C0, vec![ops::put("block", "2", "moves the horizon")])?;

    script.hold(|_, message| message.is_finish());
    let basis = Some(Basis::new(read.snapshot, reads));
    let (id, ops) = (script.new_id(0), vec![ops::put("block", "1", "ann")]);
    let ask = script.history.add(Transaction { id, ops, basis });
    script.decide(C0, ask)?;
    script.run_for(ms(2_000));
    script.lose_held();
    script.cluster.crash(SEATS[0]);
    // A follower must do it. The old leader would forget its horizon by restarting.
    let seats = script.group_of(SEATS[0]);
    let heir = script.await_leader(seats)?;
    let replayed = script.shard_stats(heir).map(|stats| stats.replayed);
    ensure!(replayed == Some(1), "{replayed:?} were run again");
    script.finish()
}

/// One number says how much of a feed the log has, so the log must have no commit out of turn.
#[test]
fn a_commit_that_is_overtaken_is_not_taken_for_logged() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_commit_at(FeedOffset(1)));
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")])?;
    script.run_for(ms(1_000));
    script.lose_held();
    script.cluster.crash(SEATS[0]);
    script.finish()
}

/// The commit has left the feed, so the answer would be "aborted". The old leader would then answer
/// a read that it took while it still led.
#[test]
pub fn a_fenced_leader_is_not_told_what_became_of_its_votes() -> Result<()> {
    let (mut script, old) = (Script::new(), SEATS[0]);
    let seats = script.group_of(old);
    // So that this coordinator never hears of the new leader.
    script.cut(&[C0], &SEATS[1..]);
    script.hold(|_, message| message.is_finish() || message.is_inquiry());
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(600));
    let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
    let read = script.send(C0, read, ms(5_000));
    script.run_for(ms(15));

    script.cut(&[old], &SEATS);
    script.cluster.pause(old);
    script.await_leader(seats)?;
    script.until(script.now() + ms(1_000), "it is logged", |script| script.kept() == Some(0))?;
    script.cluster.resume_unaware(old, ms(60_000));
    let inquiry = script.lose_held().into_iter().find(|(link, _)| *link == (old, C2));
    let (link, bytes) = inquiry.filter(|_| script.response(read).is_none()).context(LOST_TRACK)?;
    script.cluster.release(link, bytes);
    script.run_for(ms(100));
    script.finish()
}

/// It has one feed from before its successor's commits. With the other from after them, it would
/// find a commit that is not valid, and report it lost.
#[test]
fn of_two_leaders_that_take_over_only_the_later_is_given_pages() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let (seats, second) =
        (script.group_of(SEATS[0]), script.setup.topology.decision_groups()[1].id);
    script.hold(move |_, message| message.is_fence_of(second));
    script.cluster.crash(SEATS[0]);
    let earlier = script.await_half_a_takeover()?;
    script.lose_held();
    script.cut(&[earlier], &SEATS);
    script.cluster.pause(earlier);
    script.cluster.start(SEATS[0]);
    script.await_leader(seats)?;

    script.hold(|_, message| message.is_any_survey_answer());
    let refund = ops::kv("block", "1", kv::Change::Delete, Some(Condition::Present));
    for (via, op) in [(C2, ops::take("block", "1", "ann")), (C0, refund)] {
        let ask = script.led_by(via, vec![op]);
        script.decide(via, ask)?;
    }
    script.cluster.resume_unaware(earlier, ms(60_000));
    script.run_for(ms(200));
    let replica = script.cluster.replica(earlier, seats).context("it is down")?;
    ensure!(!replica.serving && replica.leader.is_none(), "it thinks that it leads");
    script.lose_held();
    script.finish()
}

/// The price of voting from memory, and how far it goes.
#[test]
fn a_new_leader_serves_nobody_until_it_has_every_feed() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let second = script.setup.topology.decision_groups()[1].id;
    script.hold(|_, message| message.is_finish());
    let sale = script.led_by(C0, vec![ops::take("block", "1", "ann")]);
    script.decide(C0, sale)?;
    script.lose_held();
    // The group that has the sale is silenced, though its nodes are up for the other.
    script.hold(move |_, message| message.is_within(second) || message.is_fence_of(second));
    script.cluster.crash(SEATS[0]);
    script.await_half_a_takeover()?;

    let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
    script.call(C1, read, ms(1_000));
    let again = script.led_by(C2, vec![ops::take("block", "1", "bob")]);
    let response = script.call(C1, again, ms(1_000));
    ensure!(matches!(response, Some(Response::Decided(_))), "it was told {response:?}");
    let elsewhere = script.led_by(C2, vec![ops::open("bob", false)]);
    script.decide(C1, elsewhere)?;

    script.lose_held();
    script.commit(C1, vec![ops::take("block", "2", "bob")])?;
    script.finish()
}

/// The same price for the catalog, without which nothing could commit anyway.
#[test]
fn a_new_leader_that_awaits_the_catalog_keeps_nobody_from_an_outcome() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 6, ..Shape::default() }));
    let topology = script.setup.topology.clone();
    let (catalog, shard) = (topology.group(Topology::CATALOG), &topology.shards()[0]);
    // The first is in the catalog too.
    let via = topology.decision_groups()[0].members[1];
    script.hold(|_, message| message.is_finish());
    script.commit_unlogged(via, vec![ops::take("block", "1", "ann")])?;
    let sale = *script.history.contents.keys().next().context(LOST_TRACK)?;
    script.lose_held();
    catalog.members.into_iter().for_each(|node| script.cluster.crash(node));
    script.cluster.crash(shard.members[0]);

    let again = script.transaction(vec![ops::take("block", "1", "bob")]);
    let response = script.call(via, again, ms(5_000));
    ensure!(matches!(response, Some(Response::Decided(_))), "it was told {response:?}");
    let response = script.call(via, Ask::Lookup(sale), ms(100));
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    let mut stats = shard.members.into_iter().filter_map(|node| script.shard_stats(node));
    let heir = stats.find(|it| it.awaited == [catalog.id]).context(LOST_TRACK)?;
    ensure!(heir.holders + heir.waiters == 0, "it holds keys");

    catalog.members.into_iter().for_each(|node| script.cluster.start(node));
    script.commit(via, vec![ops::take("block", "2", "bob")])?;
    script.finish()
}

/// The request says that the feed is empty, as it was then. The shard has since logged a commit.
#[test]
fn a_new_leader_stays_when_a_stage_request_is_older_than_its_takeover() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    let is_append = |(from, _), message: &Sent| from == C2 && message.contains("MsgAppend,");
    script.hold(is_append);
    script.begin(C0, vec![ops::take("block", "1", "ann")]);
    script.cluster.drain(SEATS[0]);
    script.run_for(ms(100));
    script.hold(move |link, message| is_append(link, message) || message.is_prepare());
    script.begin(C0, vec![ops::take("block", "2", "bob")]);
    let late = script.lose_held().into_iter().find(|((_, to), _)| SEATS.contains(to));
    let ((from, heir), bytes) = late.context(LOST_TRACK)?;

    script.hold(|_, message| message.is_prepare());
    ensure!(script.await_leader(seats)? == heir, "{LOST_TRACK}");
    script.until(script.now() + ms(1_000), "it is logged", |script| script.kept() == Some(0))?;
    script.cluster.hold = None;
    script.cluster.release((from, heir), bytes);
    script.run_for(ms(200));
    ensure!(script.cluster.leader(seats) == Some(heir), "it has handed over");
    script.finish()
}

/// The decision leader has slept through a commit, and the shard's has not heard from its successor.
#[test]
fn a_new_leader_stays_when_a_deposed_decision_leader_wakes() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.cut(&[C2], &[C0, C1]);
    script.cluster.pause(C2);
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.cluster.crash(SEATS[0]);
    let heir = script.await_leader(seats)?;

    script.cluster.resume_unaware(C2, ms(60_000));
    let staged = |script: &mut Script| script.shard_stats(heir).map(|stats| stats.messages);
    let before = staged(&mut script);
    script.begin(C2, vec![ops::take("block", "2", "bob")]);
    script.run_for(ms(200));
    ensure!(staged(&mut script) > before, "{LOST_TRACK}");
    ensure!(script.cluster.leader(seats) == Some(heir), "it has handed over");
    script.finish()
}
