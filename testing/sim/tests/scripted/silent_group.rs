//! A decision group falls silent to one shard, whose leader changes. The group is not closed, so the successor waits for it.
//! A shard that went on without it gave a wrong answer in these histories, so they guard any later attempt:
//! see `journal/bugs/shard-waits-for-unrelated-group.md`.

use anyhow::{Result, ensure};
use ledgerline_model::status::Halt;
use ledgerline_model::{Condition, GroupId, NodeId, Op, Outcome, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::resumption::WallClock;
use ledgerline_sim::cluster::{Cluster, network::Link, network::both_ways};
use ledgerline_sim::{Time, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script, Sent};

/// `C0` leads it, and `C2` the other.
const SILENT: GroupId = GroupId(2);

pub fn is_between_it_and_the_seats((from, to): Link, message: &Sent) -> bool {
    SEATS.contains(&from) != SEATS.contains(&to)
        && (message.concerns(SILENT) || message.is_about_the_leader_of(SILENT))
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
        script.hold(|_, message| message.is_finish());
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

    fn await_halted_seats(&mut self, is_why: fn(Halt) -> bool) -> Result<()> {
        self.until(self.now() + ms(5_000), "the shard has halted", |script| {
            SEATS.into_iter().filter_map(|node| script.shard_stats(node)?.halt).any(is_why)
        })
    }
}

/// It may have forgotten votes that it gave after its snapshot.
#[test]
fn a_leader_that_may_have_been_resumed_votes_for_no_branch_that_was_waiting() -> Result<()> {
    let mut script = Script::with_unheard(vec![ops::put("block", "1", "ann")])?;
    script.hold(|_, message| message.is_finish());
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

/// The backup is from the group's silence, and only that group knows of a later sale.
#[test]
fn a_shard_whose_machines_have_all_rebooted_waits_for_a_silent_group() -> Result<()> {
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

/// The third replica is cut off during the group's silence, and never reboots. Either
/// both others come back on backups, of which one may not reach it, or one does and an operator takes that
/// for merely rebooted.
#[test]
fn a_laggard_that_leads_old_disks_waits_for_a_silent_group() -> Result<()> {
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
/// A successor has been asked to sell seat 1 and to free seat 0. Also returns whether it has.
fn resumed_from_before_the_silence() -> (Script, bool) {
    let settled = || {
        let mut script = Script::with_two_decision_groups();
        script.commit(C2, vec![ops::take("block", "0", "zoe")]).expect("nothing is wrong yet");
        script.run_for(ms(1_000));
        script
    };
    let (mut script, old) = (settled(), SEATS[0]);
    let seats = script.group_of(old);
    script.cut(&[C0], &[old]);
    script.hold(move |link, it| {
        is_between_it_and_the_seats(link, it) || link.1 == C0 && it.is_about_the_leader_of(seats)
    });
    script.run_for(ms(450));
    script.cluster.pause(old);
    script.cut(&[old], &[C1, C2, SEATS[1], SEATS[2]]);
    script.run_for(ms(1_500));
    let ask = script.led_by(C2, vec![ops::take("block", "1", "ann"), refund("0")]);
    let response = script.call(C2, ask, ms(1_000));
    let is_done = matches!(response, Some(Response::Decided(Outcome::Committed(_))));

    script.cluster.network.mend(&both_ways(&[C0], &[old]));
    script.cluster.thaw(settled().cluster.freeze(old), WallClock::Behind);
    (script, is_done)
}

fn is_news_of_the_successor((from, _): Link, message: &Sent) -> bool {
    SEATS[1..].contains(&from) && (message.is_fence() || message.is_about_who_leads())
}

#[test]
fn a_leader_that_is_resumed_from_before_the_silence_sells_no_seat_again() -> Result<()> {
    let (mut script, is_sold) = resumed_from_before_the_silence();
    script.hold(is_news_of_the_successor);
    ensure!(
        !(script.commits(C0, ops::take("block", "1", "eve")) && is_sold),
        "a seat is sold twice"
    );
    Ok(())
}

/// A refusal needs no timestamp, so it could do without the catalog's fences that come with one.
#[test]
fn nor_does_it_refuse_a_seat_that_has_come_free() {
    let (mut script, is_free) = resumed_from_before_the_silence();
    script.hold(|link, it| is_news_of_the_successor(link, it) || it.is_stamped());
    let sale = script.led_by(C0, vec![ops::take("block", "0", "eve")]);
    let response = format!("{:?}", script.call(C0, sale, ms(200)));
    assert!(!(is_free && response.contains("ConditionFailed")), "a free seat is called taken");
}

/// Returns whether the seat is sold again, while the group that has sold it is silent.
fn sells_again_without_the_group(script: &mut Script) -> bool {
    script.hold(is_between_it_and_the_seats);
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(3_000));
    script.commits(C2, ops::take("block", "1", "eve"))
}

/// Nobody has a fence against it yet, and all that its followers know is that the group was silent.
#[test]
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
    script.hold(|_, message| message.is_finish());
    assert!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    assert!(!sells_again_without_the_group(&mut script), "a seat is sold twice");
}

/// Only the leader hears from that follower after its snapshot, and only those two know that the group was back.
#[test]
fn a_follower_that_is_resumed_from_the_time_of_the_silence_helps_to_sell_no_seat_again() {
    let silenced = || {
        let mut script = Script::with_unheard(Vec::new()).expect("nothing is wrong yet");
        script.run_for(ms(2_000));
        script
    };
    let (mut script, others) = (silenced(), [C0, C1, C2, SEATS[2]]);
    script.cut(&SEATS[1..2], &[&others[..], &PAYMENTS, &ORDERS].concat());
    script.cut(&SEATS[..1], &SEATS[2..]);
    script.cluster.pause(SEATS[2]);
    script.hold(|_, message| message.is_finish());
    script.run_for(ms(200));
    assert!(script.commits(C0, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    script.cluster.crash(SEATS[0]);
    script.cluster.thaw(silenced().cluster.freeze(SEATS[1]), WallClock::Behind);
    script.cluster.resume(SEATS[2], Time::ZERO);
    script.cluster.network.mend(&both_ways(&SEATS[1..2], &others));
    assert!(!sells_again_without_the_group(&mut script), "a seat is sold twice");
}
