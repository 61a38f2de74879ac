//! A shard's leader hands over just as a decision group loses its majority, and long before that is closed.

use anyhow::{Result, ensure};
use ledgerline_sim::cluster::Cluster;
use ledgerline_sim::{clients::ops, ms};

use crate::closing::{CLOSED, SHARD, is_an_entry_of_the_shard};
use crate::{C0, C2, LOST_TRACK, SEATS, Script};

impl Script {
    /// The heir has the farewell, and has not heard that it is to stand.
    fn with_a_stuck_handover() -> Self {
        let mut script = Self::with_two_decision_groups();
        script.hold(|_, message| message.contains("MsgTimeoutNow"));
        script.cluster.drain(SEATS[0]);
        script.run_for(ms(100));
        script
    }

    /// Runs until another replica has been elected, and no further.
    fn hand_the_seats_over(&mut self) -> Result<()> {
        self.cluster.drain(SEATS[0]);
        self.until(self.now() + ms(400), "a successor is taking over", |script| {
            SEATS[1..]
                .iter()
                .any(|&it| script.shard_stats(it).is_some_and(|it| !it.awaited.is_empty()))
        })
    }

    fn sells_seat_to_eve(&mut self, seat: &str) -> bool {
        self.is_committed_in(C0, ops::take("block", seat, "eve"))
    }
}

/// The old leader exits, as after a signal.
#[test]
fn the_successor_serves_every_key_but_those_that_the_group_may_have_sold() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    ensure!(script.is_committed_in(C2, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    script.run_for(ms(5));
    script.hold(|_, message| message.carries_a_finish() || message.is_fence_of(CLOSED));
    ensure!(script.is_committed_in(C2, ops::take("block", "2", "bob")), "{LOST_TRACK}");
    ensure!(script.is_committed_in(C0, ops::take("block", "3", "cyd")), "{LOST_TRACK}");
    script.hand_the_seats_over()?;
    script.cluster.crash(SEATS[0]);
    script.lose_held();
    script.close_the_group();
    ensure!(script.sells_seat_to_eve("4"), "the shard waits for the group");
    for seat in ["1", "2", "3"] {
        ensure!(!script.sells_seat_to_eve(seat), "seat {seat} is sold twice");
    }
    script.cluster.start(SEATS[0]);
    script.run_for(ms(500));
    script.change_the_leader_of_seats()?;
    ensure!(script.sells_seat_to_eve("5"), "the next leader waits for the group");
    ensure!(!script.sells_seat_to_eve("2"), "the next leader sells a seat twice");
    script.finish()
}

/// The successor has sold a seat, and has logged nothing.
#[test]
fn no_later_leader_relies_on_it() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    script.hold(|_, message| message.is_page());
    script.hand_the_seats_over()?;
    script.hold(|_, message| is_an_entry_of_the_shard(message));
    ensure!(script.is_committed_in(C2, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    let successor = script.await_leader(SHARD)?;
    script.cluster.crash(successor);
    script.cluster.hold = None;
    script.close_the_group();
    ensure!(!script.sells_seat_to_eve("1"), "a seat is sold twice");
    script.finish()
}

#[test]
fn a_leader_votes_for_nothing_after_its_farewell() -> Result<()> {
    let mut script = Script::with_a_stuck_handover();
    let sale = script.led_by(C2, vec![ops::take("block", "1", "ann")]);
    let sale = script.send(C0, sale, ms(1_000));
    script.run_for(ms(100));
    ensure!(script.response(sale).is_none(), "it has voted");
    script.release();
    script.run_for(ms(100));
    ensure!(script.response(sale).is_some(), "its successor has not been asked");
    script.finish()
}

#[test]
fn a_handover_that_fails_ends_in_an_election() -> Result<()> {
    let mut script = Script::with_a_stuck_handover();
    ensure!(script.sells_seat_to_eve("1"), "nobody serves");
    script.lose_held();
    script.finish()
}

#[test]
fn disks_that_are_restored_to_the_moment_of_a_farewell_wait_for_the_group() -> Result<()> {
    let mut script = Script::with_a_stuck_handover();
    let backup = script.back_up(SHARD);
    script.release();
    ensure!(script.is_committed_in(C2, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    SEATS.into_iter().for_each(|node| script.cluster.crash(node));
    script.close_the_group();
    script.swap(SHARD, backup, Cluster::cut_power);
    script.run_for(ms(3_000));
    ensure!(!script.sells_seat_to_eve("1"), "a seat is sold twice");
    Ok(())
}

/// Twice a second Raft checks for a majority, and forgets who has answered. One of these farewells waits through that.
#[test]
fn a_hand_back_goes_on_though_its_farewell_waits_through_a_check_for_a_majority() -> Result<()> {
    for (delay_ms, late_ms) in (0..1_000).step_by(200).flat_map(|it| [(it, 10), (it, 60)]) {
        let mut script = Script::new();
        let seats = script.group_of(SEATS[0]);
        script.cluster.crash(SEATS[0]);
        script.run_for(ms(2_000 + delay_ms));
        script.cluster.start(SEATS[0]);
        script.hold(|_, message| message.contains("Accept(Offer"));
        script.until(script.now() + ms(20_000), "the offer is accepted", |script| {
            !script.cluster.held.is_empty()
        })?;
        script.run_for(ms(late_ms));
        script.release();
        script.hold(|(from, _), message| {
            message.contains("Cleared(Pledge") || from == SEATS[0] && message.is_between_replicas()
        });
        let by = script.now() + ms(250);
        script.run_for(ms(90));
        script.release();
        script.until(by, "the preferred leader serves", |script| {
            script.cluster.leader(seats) == Some(SEATS[0])
        })?;
        script.finish()?;
    }
    Ok(())
}
