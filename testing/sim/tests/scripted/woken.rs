//! A replica wakes from a pause while a decision group is down, and what it believes is out of date.

use anyhow::{Result, ensure};
use ledgerline_model::GroupId;
use ledgerline_sim::{Time, clients::ops, ms};

use crate::closing::{CLOSED, SHARD};
use crate::{C0, C2, LOST_TRACK, SEATS, Script};

#[test]
fn a_decision_leader_that_wakes_alone_lifts_no_closing() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    script.cluster.pause(C2);
    script.close_the_group();
    let stats = script.shard_stats(SEATS[0]);
    ensure!(stats.is_some_and(|it| it.parked == [CLOSED]), "{LOST_TRACK}");
    SEATS.into_iter().for_each(|node| script.cluster.crash(node));
    script.cluster.resume(C2, Time::ZERO);
    script.run_for(ms(3_000));
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(2_000));
    let is_served = script.is_committed_in(C0, ops::take("block", "1", "ann"));
    ensure!(is_served, "the shard waits for the group");
    script.finish()
}

/// The other two go back to old disks, and give it the successor's term again.
#[test]
pub fn a_follower_that_was_paused_with_a_farewell_does_not_rely_on_it() -> Result<()> {
    for unnoticed in [Time::ZERO, Time::MAX] {
        let mut script = Script::with_two_decision_groups();
        // It would refuse a second takeover in one term, had it seen the first.
        script.cluster.silenced.insert(GroupId(2));
        script.run_for(ms(3_000));
        script.hold(|_, message| message.contains("MsgTimeoutNow"));
        script.cluster.drain(SEATS[0]);
        script.run_for(ms(100));
        let backups = SEATS.map(|node| (node, script.seats_directory(node)));
        let ((_, successor), _) = script.cluster.held[0];
        let follower = if successor == SEATS[1] { SEATS[2] } else { SEATS[1] };
        script.cluster.pause(follower);
        script.cut(&[follower], &[SEATS[0], successor]);
        script.release();
        ensure!(script.is_committed_in(C2, ops::take("block", "1", "ann")), "{LOST_TRACK}");
        let term = script.cluster.replica(successor, SHARD).map(|it| it.term);
        script.cluster.has_lost_data = true;
        for (node, backup) in backups.into_iter().filter(|it| it.0 != follower) {
            script.cluster.cut_power(node);
            script.cluster.swap_files(node, SHARD, backup);
        }
        script.cluster.silenced.clear();
        script.close_the_group();
        script.cluster.network.heal();
        script.hold(move |(from, _), it| {
            it.is_fence_of(CLOSED) || from != follower && it.contains("MsgRequestPreVote,")
        });
        SEATS.into_iter().for_each(|node| script.cluster.start(node));
        script.cluster.resume(follower, unnoticed);
        script.until(script.now() + ms(2_000), "it has won that term again", |script| {
            let replica = script.cluster.replica(follower, SHARD);
            replica.is_some_and(|it| (it.leader, Some(it.term)) == (Some(follower), term))
        })?;
        ensure!(
            !script.is_committed_in(C0, ops::take("block", "1", "eve")),
            "a seat is sold twice"
        );
    }
    Ok(())
}
