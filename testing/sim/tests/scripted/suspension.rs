//! A decision group falls silent, and a shard goes on without it through changes of leader.

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Halt;
use ledgerline_model::{Condition, GroupId, NodeId, Op, Outcome, ReadRequest, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::resumption::WallClock;
use ledgerline_sim::cluster::{Cluster, network::Link, network::both_ways};
use ledgerline_sim::{Time, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

/// `C0` leads it, and `C2` the other.
const SILENT: GroupId = GroupId(2);

fn is_between_it_and_the_seats((from, to): Link, message: &str) -> bool {
    let names = [format!("group: {SILENT:?}"), format!("Leads({SILENT:?}")];
    SEATS.contains(&from) != SEATS.contains(&to) && names.iter().any(|it| message.contains(it))
}

fn refund(seat: &str) -> Op {
    ops::kv("block", seat, kv::Change::Delete, Some(Condition::Present))
}

impl Script {
    /// The silent group has committed these, and the shard's leader has not heard that.
    fn with_unheard(commits: Vec<Op>) -> Result<Self> {
        let mut script = Self::with_two_decision_groups();
        let opening = vec![ops::take("block", "0", "zoe"), ops::add("block", "n", 3, None, None)];
        let opening = script.led_by(C0, opening);
        script.decide(C0, opening)?;
        script.run_for(ms(500));
        script.hold(|_, message| message.contains("Finish("));
        for op in commits {
            let ask = script.led_by(C0, vec![op]);
            script.decide(C0, ask)?;
        }
        script.hold(is_between_it_and_the_seats);
        Ok(script)
    }

    /// In the group that this coordinator leads.
    fn commits(&mut self, via: NodeId, op: Op) -> bool {
        let ask = self.led_by(via, vec![op]);
        matches!(self.call(via, ask, ms(200)), Some(Response::Decided(Outcome::Committed(_))))
    }

    fn reads_seat(&mut self, seat: &str) -> bool {
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", seat)] };
        matches!(self.call(C1, Ask::Read(read), ms(200)), Some(Response::Read(_)))
    }

    fn replace_the_leader_of_seats(&mut self) -> Result<NodeId> {
        let seats = self.group_of(SEATS[0]);
        let old = self.await_leader(seats)?;
        self.cluster.crash(old);
        self.cluster.start(old);
        self.await_leader(seats)
    }

    /// The group makes a sale, and falls silent just as the shard's leader dies.
    fn sells_no_seat_twice_if_both_fail(&mut self) -> Result<()> {
        let leader = self.await_leader(self.group_of(SEATS[0]))?;
        self.hold(|_, message| message.contains("Finish("));
        self.run_for(ms(100));
        ensure!(self.commits(C0, ops::take("block", "1", "ann")), "the group is not served");
        self.hold(is_between_it_and_the_seats);
        self.cluster.crash(leader);
        self.run_for(ms(2_000));
        ensure!(!self.commits(C2, ops::take("block", "1", "eve")), "a seat is sold twice");
        self.lose_held();
        self.finish()
    }

    fn await_halted_seats(&mut self, is_why: fn(Halt) -> bool) -> Result<()> {
        self.until(self.now() + ms(5_000), "the shard has halted", |script| {
            SEATS.into_iter().filter_map(|node| script.shard_stats(node)?.halt).any(is_why)
        })
    }
}

#[test]
fn successors_hold_the_votes_in_doubt_and_serve_the_rest() -> Result<()> {
    let debit = |amount: i64| ops::add("block", "n", -amount, Some(0), None);
    let check = ops::kv("block", "0", kv::Change::Check, Some(Condition::Present));
    let mut script = Script::with_unheard(vec![ops::take("block", "1", "ann"), debit(2), check])?;
    // One more has the shard's vote, and never becomes a commit.
    script.hold(|_, message| message.contains("Finish(") || message.contains("Voted"));
    let unsold = script.led_by(C0, vec![ops::take("block", "2", "bob")]);
    script.send(C0, unsold, ms(100));
    script.run_for(ms(15));
    script.hold(is_between_it_and_the_seats);
    script.run_for(ms(2_000));

    for seat in ["3", "4", "5"] {
        script.replace_the_leader_of_seats()?;
        ensure!(script.commits(C2, ops::take("block", seat, "cy")), "seat {seat} is not sold");
        ensure!(script.reads_seat(seat) && script.reads_seat("0"), "free keys are not read");
        ensure!(!script.commits(C2, ops::take("block", "1", "eve")), "a seat is sold twice");
        ensure!(!script.commits(C2, debit(2)), "a counter is overdrawn");
        ensure!(!script.commits(C2, refund("0")), "a key that was checked has changed");
        ensure!(!script.reads_seat("1") && !script.reads_seat("n"), "a read does not wait");
        ensure!(script.commits(C2, debit(1)) && script.commits(C2, debit(-1)), "no room is left");
    }
    script.lose_held();
    script.run_for(ms(500));
    ensure!(script.commits(C0, ops::take("block", "2", "dee")), "a seat is still held");
    ensure!(script.commits(C2, refund("1")), "a sale is lost");
    script.finish()
}

/// The group has no fence against it, and has not heard of its successor.
#[test]
fn a_deposed_leader_gives_a_suspended_group_neither_a_vote_nor_a_refusal() -> Result<()> {
    for seat in ["1", "0"] {
        let (mut script, old) = (Script::with_unheard(Vec::new())?, SEATS[0]);
        script.run_for(ms(2_000));
        script.cut(&[old], &SEATS);
        script.cut(&[C0], &SEATS[1..]);
        script.cluster.pause(old);
        let seats = script.group_of(old);
        script.await_leader(seats)?;
        let ask = script.led_by(C2, vec![ops::take("block", "1", "ann"), refund("0")]);
        script.decide(C2, ask)?;

        script.hold(|_, message| message.contains("Fence") && message.contains("GroupId(2)"));
        script.cluster.resume_unaware(old, ms(60_000));
        ensure!(!script.commits(C0, ops::take("block", seat, "eve")), "it is sold again");
        ensure!(script.shard_stats(old).is_some_and(|it| it.messages > 2), "{LOST_TRACK}");
        script.lose_held();
        script.finish()?;
    }
    Ok(())
}

/// The group is back for a moment, and the entry that says so is lost with the leader. A refund in the
/// other group would depend on a sale that the successor cannot have.
#[test]
fn a_decision_is_not_acted_on_until_the_suspension_is_lifted_in_the_log() -> Result<()> {
    let mut script = Script::with_unheard(vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(2_000));
    script.release();
    script.hold(|(from, _), message| from == SEATS[0] && message.contains("MsgAppend,"));
    script.run_for(ms(15));
    ensure!(!script.commits(C2, refund("1")), "the sale has been applied");
    script.lose_held();
    script.hold(is_between_it_and_the_seats);
    script.cluster.crash(SEATS[0]);
    script.replace_the_leader_of_seats()?;
    script.lose_held();
    script.finish()
}

/// It was suspended once, and has sold a seat since.
#[test]
fn a_group_that_was_back_is_waited_for_again() -> Result<()> {
    for changes_leader in [false, true] {
        let mut script = Script::with_unheard(Vec::new())?;
        script.run_for(ms(2_000));
        if changes_leader {
            script.replace_the_leader_of_seats()?;
        }
        script.sells_no_seat_twice_if_both_fail()?;
    }
    Ok(())
}

#[test]
fn a_group_that_answers_a_takeover_is_waited_for_again() -> Result<()> {
    let mut script = Script::with_unheard(Vec::new())?;
    script.run_for(ms(2_000));
    script.hold(|_, message| message.contains("Finish(") || message.contains("Leads(GroupId(2)"));
    script.replace_the_leader_of_seats()?;
    script.sells_no_seat_twice_if_both_fail()
}

/// If it did, its predecessor could still get a commit that neither of them has logged.
#[test]
fn a_successor_lifts_no_suspension_until_the_group_has_its_fence() -> Result<()> {
    let mut script = Script::with_unheard(Vec::new())?;
    script.run_for(ms(2_000));
    script.replace_the_leader_of_seats()?;
    script.hold(|_, message| message.contains("Fence") && message.contains("GroupId(2)"));
    script.run_for(ms(100));
    ensure!(!script.commits(C0, ops::take("block", "1", "ann")), "it has voted");
    script.lose_held();
    script.finish()
}

/// Its snapshot could be from before a suspension, and then the group has no fence against it.
#[test]
fn a_leader_that_may_have_been_resumed_votes_for_no_branch_that_was_waiting() -> Result<()> {
    let mut script = Script::with_unheard(vec![ops::put("block", "1", "ann")])?;
    script.hold(|_, message| message.contains("Finish("));
    let waiter = script.led_by(C0, vec![ops::put("block", "1", "bob")]);
    let waiter = script.send(C0, waiter, ms(1_000));
    script.run_for(ms(15));
    let until = script.now() + ms(150);
    script.cluster.network.clog(&both_ways(&SEATS[..1], &SEATS[1..]), until);
    script.cluster.reconnect(SEATS[0]);
    script.release();
    script.run_for(ms(100));
    ensure!(script.response(waiter).is_none(), "it has voted");
    script.run_for(ms(200));
    ensure!(script.response(waiter).is_some(), "it does not go on");
    script.finish()
}

/// The backup says that the group is suspended, and only that group knows of a later sale.
#[test]
fn a_shard_whose_machines_have_all_rebooted_waits_even_for_a_suspended_group() -> Result<()> {
    let mut script = Script::with_unheard(Vec::new())?;
    script.run_for(ms(2_000));
    let seats = script.group_of(SEATS[0]);
    let backup = script.back_up(seats);
    script.lose_held();
    ensure!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    script.run_for(ms(500));

    script.hold(is_between_it_and_the_seats);
    script.swap(seats, backup, Cluster::cut_power);
    script.run_for(ms(3_000));
    ensure!(!script.commits(C2, ops::take("block", "1", "eve")), "a seat is sold twice");
    script.lose_held();
    script.await_halted_seats(|why| matches!(why, Halt::LogBehind { .. }))
}

/// The third replica is cut off while its log says that the group is suspended, and never reboots. Either
/// both others come back on backups, of which one may not reach it, or one does and an operator takes that
/// for merely rebooted.
#[test]
fn a_laggard_that_leads_old_disks_waits_even_for_a_suspended_group() -> Result<()> {
    for (restored, reached) in [(2, 2), (2, 1), (1, 1)] {
        let mut script = Script::with_unheard(Vec::new())?;
        script.run_for(ms(2_000));
        let seats = script.group_of(SEATS[0]);
        let backups = script.back_up(seats);
        script.cut(&SEATS[2..], &SEATS[..2]);
        script.lose_held();
        ensure!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
        script.run_for(ms(1_000));

        script.hold(is_between_it_and_the_seats);
        script.cluster.has_lost_data = true;
        SEATS[..2].iter().for_each(|&node| script.cluster.cut_power(node));
        for (&node, files) in SEATS[..restored].iter().zip(backups) {
            script.cluster.swap_files(node, seats, files);
            script.cluster.start(node);
        }
        script.cluster.network.mend(&both_ways(&SEATS[2..], &SEATS[..reached]));
        script.run_for(ms(1_000));
        script.vouch_for_rebooted(&SEATS[..2 - restored]);
        script.run_for(ms(3_000));
        ensure!(!script.commits(C2, ops::take("block", "1", "eve")), "a seat is sold twice");
        script.lose_held();
        script.await_halted_seats(|why| matches!(why, Halt::LogBehind { .. }))?;
    }
    Ok(())
}

/// No clock shows that, and its connection to the silent group's leader has carried nothing since the snapshot.
/// The successor has sold seat 1, and freed seat 0.
fn resumed_from_before_a_suspension() -> Result<Script> {
    let settled = || {
        let mut script = Script::with_two_decision_groups();
        script.commit(C2, vec![ops::take("block", "0", "zoe")]).expect("nothing is wrong yet");
        script.run_for(ms(1_000));
        script
    };
    let (mut script, old) = (settled(), SEATS[0]);
    let leads = format!("Leads({:?}", script.group_of(old));
    script.cut(&[C0], &[old]);
    script.hold(move |link, it| {
        is_between_it_and_the_seats(link, it) || link.1 == C0 && it.contains(&leads)
    });
    script.run_for(ms(450));
    script.cluster.pause(old);
    script.cut(&[old], &[C1, C2, SEATS[1], SEATS[2]]);
    script.run_for(ms(1_500));
    let ask = script.led_by(C2, vec![ops::take("block", "1", "ann"), refund("0")]);
    script.decide(C2, ask)?;

    script.cluster.network.mend(&both_ways(&[C0], &[old]));
    script.cluster.thaw(settled().cluster.freeze(old), WallClock::Behind);
    Ok(script)
}

fn is_news_of_the_successor((from, _): Link, message: &str) -> bool {
    SEATS[1..].contains(&from) && (message.contains("Fence") || message.contains("Leads("))
}

#[test]
fn a_leader_that_is_resumed_from_before_a_suspension_sells_no_seat_again() -> Result<()> {
    let mut script = resumed_from_before_a_suspension()?;
    script.hold(is_news_of_the_successor);
    ensure!(!script.commits(C0, ops::take("block", "1", "eve")), "a seat is sold twice");
    Ok(())
}

/// A refusal needs no timestamp, but it needs the catalog's fences that come with one.
#[test]
fn nor_does_it_refuse_a_seat_that_has_come_free() {
    let mut script = resumed_from_before_a_suspension().unwrap();
    script.hold(|link, it| is_news_of_the_successor(link, it) || it.contains("Stamped"));
    let sale = script.led_by(C0, vec![ops::take("block", "0", "eve")]);
    let response = format!("{:?}", script.call(C0, sale, ms(200)));
    assert!(!response.contains("ConditionFailed"), "a free seat is called taken");
}

/// Returns whether the seat is sold again, while the group that has sold it is silent.
fn sells_again_without_the_group(script: &mut Script) -> bool {
    script.hold(is_between_it_and_the_seats);
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(3_000));
    script.commits(C2, ops::take("block", "1", "eve"))
}

/// The catalog has no fence against it yet, and the followers have logged that it gives this group no vote.
// Known issue: unseen-snapshot
#[test]
#[should_panic(expected = "a seat is sold twice")]
fn nor_is_a_seat_sold_again_that_it_sold_before_it_had_a_successor() {
    let settled = || {
        let mut script = Script::with_two_decision_groups();
        script.commit(C2, vec![ops::take("block", "0", "zoe")]).expect("nothing is wrong yet");
        script.run_for(ms(1_000));
        script
    };
    let (mut script, old) = (settled(), SEATS[0]);
    script.cut(&[C0], &[old]);
    script.hold(is_between_it_and_the_seats);
    script.run_for(ms(450));
    script.cut(&[old], &[C1, C2, SEATS[1], SEATS[2]]);
    script.cluster.network.mend(&both_ways(&[C0], &[old]));
    script.cluster.thaw(settled().cluster.freeze(old), WallClock::Behind);
    script.hold(|_, message| message.contains("Finish("));
    assert!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    assert!(!sells_again_without_the_group(&mut script), "a seat is sold twice");
}

/// Only the leader hears from that follower after its snapshot, and only those two log the lifting.
// Known issue: unseen-snapshot
#[test]
#[should_panic(expected = "a seat is sold twice")]
fn a_follower_that_is_resumed_from_the_time_of_a_suspension_helps_to_sell_no_seat_again() {
    let suspended = || {
        let mut script = Script::with_unheard(Vec::new()).expect("nothing is wrong yet");
        script.run_for(ms(2_000));
        script
    };
    let (mut script, others) = (suspended(), [C0, C1, C2, SEATS[2]]);
    script.cut(&SEATS[1..2], &[&others[..], &PAYMENTS, &ORDERS].concat());
    script.cut(&SEATS[..1], &SEATS[2..]);
    script.cluster.pause(SEATS[2]);
    script.hold(|_, message| message.contains("Finish("));
    script.run_for(ms(200));
    assert!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    script.cluster.crash(SEATS[0]);
    script.cluster.thaw(suspended().cluster.freeze(SEATS[1]), WallClock::Behind);
    script.cluster.resume(SEATS[2], Time::ZERO);
    script.cluster.network.mend(&both_ways(&SEATS[1..2], &others));
    assert!(!sells_again_without_the_group(&mut script), "a seat is sold twice");
}

/// It leads for most of a second more, and goes on sending branches.
#[test]
fn a_group_is_suspended_in_half_a_second_though_its_leader_has_outlived_its_majority() -> Result<()>
{
    let mut script = Script::with_unheard(Vec::new())?;
    let its_own = format!("Replica({SILENT:?}");
    script.hold(move |_, message| message.contains(&its_own));
    for seat in 0..10 {
        let ask = script.led_by(C0, vec![ops::take("other", &seat.to_string(), "ann")]);
        script.send(C0, ask, ms(100));
        script.run_for(ms(50));
    }
    script.replace_the_leader_of_seats()?;
    ensure!(script.commits(C2, ops::take("block", "1", "bob")), "the shard does not serve");
    script.lose_held();
    script.finish()
}

/// The election is as long a silence as a suspension needs, and lifting that would take the disks' time.
#[test]
fn a_new_decision_leader_does_not_wait_for_a_shards_slow_disks() -> Result<()> {
    for delay in [0, 500, 1_500].map(ms) {
        let mut script = Script::with_two_decision_groups();
        SEATS.iter().for_each(|&node| script.cluster.host(node).disk_delay = delay);
        script.run_for(ms(1_000));
        script.cluster.pause(C2);
        script.hold(|(from, to), message| {
            from != C2 && SEATS.contains(&to) && message.contains("Leads(GroupId(1)")
        });
        script.run_for(ms(500));
        script.lose_held();
        let sale = script.led_by(C2, vec![ops::take("block", "1", "ann")]);
        let response = script.call(C1, sale, ms(300));
        let is_sold = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
        ensure!(is_sold, "with syncs of {delay:?} it was told {response:?}");
    }
    Ok(())
}

#[test]
fn a_shard_halts_if_a_suspended_group_comes_back_without_its_commits() -> Result<()> {
    let mut script = Script::with_unheard(Vec::new())?;
    let backup = script.back_up(SILENT);
    script.release();
    ensure!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    script.run_for(ms(500));
    script.hold(is_between_it_and_the_seats);
    script.run_for(ms(2_000));
    script.cluster.crash(SEATS[0]);
    script.await_leader(script.group_of(SEATS[0]))?;

    script.swap(SILENT, backup, Cluster::cut_power);
    script.lose_held();
    script.vouch_once_halted(SILENT)?;
    script.await_halted_seats(|why| matches!(why, Halt::FeedBehind { .. }))
}

/// The shard's other replicas hold the same bytes as if the leader had just voted for a sale of this seat.
// Known issue: shard-waits-for-unrelated-group
#[test]
#[should_panic(expected = "the shard does not serve")]
fn a_shard_serves_though_its_leader_fails_together_with_an_idle_decision_group() {
    let mut script = Script::with_unheard(Vec::new()).unwrap();
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(5_000));
    assert!(script.commits(C2, ops::take("block", "1", "ann")), "the shard does not serve");
}
