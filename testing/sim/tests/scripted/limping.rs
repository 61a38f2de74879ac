//! Machines that fail silently or limp, and how soon their groups have a better leader.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, Term, status::Standing};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::{Limp, both_ways};
use ledgerline_sim::{Setup, Shape, Time, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

/// The leaders of the catalog, of the decision group and of a shard. Each leads one group.
const LEADERS: [NodeId; 3] = [C0, C2, SEATS[0]];
const SLOW_LINK: Limp = Limp { delay: ms(60), loss_per_thousand: 0 };
/// Of messages. Each would be many packets under load, of which far fewer need be lost.
const LOSSY_LINK: Limp = Limp { delay: ms(0), loss_per_thousand: 150 };

impl Script {
    /// Sends a transaction every 10 ms, and lets `meanwhile` act as often.
    fn trade_for(&mut self, duration: Duration, mut meanwhile: impl FnMut(&mut Self)) {
        let end = self.now() + duration;
        while self.now() < end {
            let key = (self.now().as_millis() / 10 % 256).to_string();
            let ask = self.transaction(vec![ops::put("block", &key, "")]);
            self.send(C1, ask, ms(5_000));
            meanwhile(self);
            self.run_for(ms(10));
        }
    }

    /// By group, the latest.
    fn terms(&mut self) -> Vec<Option<Term>> {
        let topology = self.setup.topology.clone();
        let groups = topology.groups().iter().map(|group| {
            let replicas = group.members.map(|node| self.cluster.replica(node, group.id));
            replicas.into_iter().flatten().map(|replica| replica.term).max()
        });
        groups.collect()
    }

    /// The node had a tenth of a core, of which it used this much.
    pub fn starve_finely(&mut self, node: NodeId, worked: Duration) {
        let clocks = &mut self.cluster.host(node).clocks;
        (clocks.worked, clocks.queued) = (clocks.worked + worked, clocks.queued + 9 * worked);
    }
}

/// The leader goes within two seconds. That is the only election, while the fault lasts or after it.
fn moves_once(leader: NodeId, fault: impl Fn(&mut Script, NodeId)) -> Result<()> {
    let mut script = Script::new();
    let topology = script.setup.topology.clone();
    let group = topology.groups().iter().find(|it| it.members[0] == leader).context("it leads")?.id;
    script.trade_for(ms(1_500), |_| ());
    let mut terms = script.terms();
    terms[usize::from(group.0)].iter_mut().for_each(|term| term.0 += 1);

    script.trade_for(ms(2_000), |script| fault(script, leader));
    ensure!(script.cluster.leader(group).is_some_and(|it| it != leader), "{leader} still leads");
    script.trade_for(ms(15_000), |script| fault(script, leader));
    script.cluster.heal();
    script.trade_for(ms(3_000), |_| ());
    ensure!(script.terms() == terms, "with {leader} ill, the terms are {:?}", script.terms());
    script.finish()
}

#[test]
fn a_leader_behind_a_slow_link_hands_over_and_no_other_does() -> Result<()> {
    let fault = |it: &mut Script, node| it.cluster.network.limp(node, SLOW_LINK);
    LEADERS.into_iter().try_for_each(|leader| moves_once(leader, fault))
}

#[test]
fn a_leader_behind_a_lossy_link_hands_over_and_no_other_does() -> Result<()> {
    moves_once(C2, |it, node| it.cluster.network.limp(node, LOSSY_LINK))
}

#[test]
fn a_decision_leader_whose_syncs_are_slow_hands_over() -> Result<()> {
    moves_once(C2, |it, node| it.cluster.host(node).disk_delay = ms(80))
}

/// Some delay is always at the policy's margin, where a leader may give way at any time, or never.
#[test]
fn whenever_a_shards_leader_gives_way_for_its_slow_disk_no_commit_is_late() -> Result<()> {
    for delay_ms in [100, 115, 120, 125, 130, 200, 2_000] {
        let mut script = Script::new();
        script.cluster.host(SEATS[0]).disk_delay = ms(delay_ms);
        let end = script.now() + ms(12_000);
        while script.now() < end {
            let began = script.now();
            script.commit(C1, vec![ops::put("block", "1", "")])?;
            ensure!(script.now() - began < ms(2_000), "with {delay_ms} ms, a commit was late");
            script.run_for(ms(50));
        }
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_whose_cores_other_programs_have_hands_over() -> Result<()> {
    let fault = |it: &mut Script, node| it.starve_finely(node, ms(1));
    LEADERS.into_iter().try_for_each(|leader| moves_once(leader, fault))
}

#[test]
fn a_leader_that_is_ill_only_while_it_leads_is_not_brought_back_at_once() -> Result<()> {
    moves_once(C2, |script, node| {
        let decision = script.setup.topology.decision_groups()[0].id;
        let leads = script.cluster.leader(decision) == Some(node);
        script.cluster.network.limp(node, if leads { SLOW_LINK } else { Limp::default() });
    })
}

fn nobody_moves(mut script: Script, mut fault: impl FnMut(&mut Script)) -> Result<()> {
    let terms = script.terms();
    script.trade_for(ms(10_000), &mut fault);
    script.cluster.heal();
    script.trade_for(ms(2_000), |_| ());
    ensure!(script.terms() == terms, "there were elections");
    script.finish()
}

#[test]
fn nobody_moves_when_every_link_and_disk_is_slow() -> Result<()> {
    nobody_moves(Script::new(), |script| {
        for node in script.setup.topology.nodes() {
            script.cluster.network.limp(node, SLOW_LINK);
            script.cluster.host(node).disk_delay = ms(80);
        }
    })
}

/// A follower waits little, but only because it does little.
#[test]
fn nobody_moves_when_every_machine_is_short_of_cores() -> Result<()> {
    nobody_moves(Script::new(), |script| {
        for node in script.setup.topology.nodes() {
            script.starve_finely(node, ms(1) / if LEADERS.contains(&node) { 1 } else { 20 });
        }
    })
}

#[test]
fn nobody_moves_for_a_follower_that_limps() -> Result<()> {
    nobody_moves(Script::new(), |script| {
        for node in [C1, SEATS[1]] {
            script.cluster.network.limp(node, SLOW_LINK);
            script.cluster.host(node).disk_delay = ms(80);
        }
    })
}

/// Its pongs wait behind its own backlog, as those of any successor would.
#[test]
fn a_leader_that_is_swamped_stays() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.pace.slowdown = 30;
    let mut script = Script::with(setup);
    let terms = script.terms();
    for sale in 0..3_000 {
        let seats = (0..60).map(|seat| ops::put("block", &format!("{sale}-{seat}"), ""));
        let ask = script.transaction(seats.collect());
        script.send(C2, ask, ms(5_000));
        script.run_for(ms(1));
    }
    script.run_for(ms(3_000));
    ensure!(script.terms() == terms, "there were elections");
    Ok(())
}

#[test]
fn a_leader_whose_every_turn_takes_a_fifth_of_a_second_is_not_deposed() -> Result<()> {
    // The first long turn may come just after a heartbeat, or just before one.
    [0, 25].into_iter().try_for_each(stays_through_long_turns)
}

fn stays_through_long_turns(phase_ms: u64) -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(phase_ms));
    let terms = script.terms();
    for _ in 0..20 {
        script.cluster.host(SEATS[0]).clocks.worked += ms(200);
        script.cluster.pause(SEATS[0]);
        script.run_for(ms(200));
        script.cluster.resume(SEATS[0], ms(0));
        script.run_for(ms(1));
    }
    ensure!(script.terms() == terms, "there were elections");
    script.finish()
}

/// Nobody is told: no connection closes. The rest of a buyer's 0.7 s is for real disks and clients.
#[test]
fn a_leader_that_falls_silent_holds_up_a_commit_for_under_half_a_second() -> Result<()> {
    for (leader, phase) in LEADERS.into_iter().flat_map(|it| [0, 17, 34].map(|phase| (it, phase))) {
        let mut script = Script::new();
        script.trade_for(ms(1_000), |_| ());
        script.run_for(ms(phase));
        script.cluster.pause(leader);
        let began: Time = script.now();
        script.commit_unlogged(C1, vec![ops::put("other", "1", "")])?;
        let took = script.now() - began;
        ensure!(took < ms(500), "without {leader}, it took {took:?}");
        script.finish()?;
    }
    Ok(())
}

/// The leader serves as usual until its table is overfull. By then it has long had the evidence.
#[test]
fn a_leader_whose_checkpoints_or_merges_have_long_stalled_goes_as_soon_as_that_stops_it()
-> Result<()> {
    for (lane, pause) in [(Lane::Checkpoint, ms(250)), (Lane::Merge, ms(20))] {
        let mut setup = Setup::steady(Shape::default());
        (setup.tuning.checkpoint_table_bytes, setup.tuning.merge_runs) = (512, 2);
        let mut script = Script::with(setup);
        script.cluster.stall(C2, &[lane]);
        let (decision, stalled_at) = (script.setup.topology.decision_groups()[0].id, script.now());
        while script.cluster.leader(decision) == Some(C2) {
            ensure!(script.now() < stalled_at + ms(60_000), "{LOST_TRACK}");
            let ask = script.transaction(vec![ops::put("block", "1", "")]);
            let response = script.call(C1, ask, ms(300));
            let took = script.now() - stalled_at;
            ensure!(
                matches!(response, Some(Response::Decided(_))),
                "after {took:?} without {lane:?}, {response:?}"
            );
            script.run_for(pause);
        }
        script.finish()?;
    }
    Ok(())
}

/// The preferred leader tries again just before a slow voter's answer comes. Each try is a new term.
#[test]
fn a_candidate_that_keeps_failing_does_not_hold_back_the_replica_with_the_longest_log() -> Result<()>
{
    let mut script = Script::new();
    let decision = script.setup.topology.decision_groups()[0].id;
    script.cluster.crash(C2);
    let longest = script.await_leader(decision)?;
    let slow = if longest == C0 { C1 } else { C0 };
    script.cluster.start(C2);
    script.run_for(ms(500));
    script.cut(&[longest], &[slow, C2]);
    script.cluster.host(slow).disk_delay = ms(590);
    let id = script.new_id(0);
    script.call(longest, Ask::Resolve(id), ms(50));
    script.run_for(ms(1_500));
    script.cluster.heal();
    script.cluster.host(slow).disk_delay = ms(590);
    ensure!(script.await_leader(decision)? == longest, "{LOST_TRACK}");
    script.finish()
}

/// A hollow replica takes no checkpoints, so its old table stays as full as it was. Its log is sound.
#[test]
fn a_hollow_replicas_full_table_does_not_keep_a_leader_whose_log_has_stalled() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    (setup.tuning.checkpoint_table_bytes, setup.tuning.catch_up_bytes) = (512, 1);
    let mut script = Script::with(setup);
    let decision = script.setup.topology.decision_groups()[0].id;
    script.cluster.stall(C0, &[Lane::Checkpoint, Lane::Copy, Lane::Cleanup]);
    script.trade_for(ms(1_000), |_| ());
    script.cut(&[C0], &[C1, C2]);
    script.trade_for(ms(2_000), |_| ());
    script.cluster.network.mend(&both_ways(&[C0], &[C1, C2]));
    script.trade_for(ms(1_000), |_| ());
    let standing = script.cluster.replica(C0, decision).map(|it| it.standing);
    ensure!(matches!(standing, Some(Standing::Copying)), "{LOST_TRACK}: {standing:?}");

    script.cluster.stall(C2, &[Lane::Log]);
    script.commit_unlogged(C1, vec![ops::put("block", "last", "")])?;
    script.finish()
}
