//! Nodes that run only in snatches, and so are neither dead nor well.

use anyhow::{Result, ensure};
use ledgerline_model::{NodeId, Outcome};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::network::both_ways;
use ledgerline_sim::{clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

impl Script {
    /// These nodes run for 10 ms at a time. With pauses over 170 ms, an idle leader is simply deposed.
    pub fn starve(&mut self, nodes: &[NodeId], pause_ms: u64, pauses: usize) {
        for _ in 0..pauses {
            nodes.iter().for_each(|&node| self.cluster.pause(node));
            self.run_for(ms(pause_ms));
            nodes.iter().for_each(|&node| self.cluster.resume(node, ms(0)));
            self.run_for(ms(10));
        }
    }
}

#[test]
fn a_starved_leader_hands_over_and_returns_once_it_is_well() -> Result<()> {
    goes_and_returns(120, [15, 330]).and_then(|()| goes_and_returns(200, [10, 200]))
}

fn goes_and_returns(pause_ms: u64, [to_go, to_stay_away]: [usize; 2]) -> Result<()> {
    let mut script = Script::new();
    let decision = script.setup.topology.decision_groups()[0].id;
    for (node, group) in [(C2, decision), (SEATS[0], script.group_of(SEATS[0]))] {
        script.starve(&[node], pause_ms, to_go);
        let heir = script.cluster.leader(group).filter(|&heir| heir != node);
        ensure!(heir.is_some(), "{node} has not handed over");
        script.starve(&[node], pause_ms, to_stay_away);
        ensure!(script.cluster.leader(group) == heir, "{node} was given its group again");
        let is_back = |script: &mut Script| script.cluster.leader(group) == Some(node);
        script.until(script.now() + ms(33_000), "it leads again", is_back)?;
    }
    script.finish()
}

#[test]
fn a_starved_leader_hands_over_though_the_others_were_starved_before() -> Result<()> {
    each_leader_in_turn_is_starved(120, 15).and_then(|()| each_leader_in_turn_is_starved(200, 10))
}

fn each_leader_in_turn_is_starved(pause_ms: u64, pauses: usize) -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    for _ in SEATS {
        let leader = script.await_leader(seats)?;
        script.starve(&[leader], pause_ms, pauses);
        ensure!(script.await_leader(seats)? != leader, "{leader} still leads");
        script.run_for(ms(1_000));
    }
    script.finish()
}

#[test]
fn a_starved_leader_tries_again_if_its_handover_is_lost() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.contains("TimeoutNow"));
    script.starve(&SEATS[..1], 120, 12);
    script.lose_held();
    script.starve(&SEATS[..1], 120, 40);
    let seats = script.group_of(SEATS[0]);
    ensure!(script.await_leader(seats)? != SEATS[0], "it still leads");
    script.finish()
}

#[test]
fn a_leader_whose_own_turns_are_long_stays() -> Result<()> {
    let mut script = Script::new();
    for _ in 0..50 {
        script.cluster.host(SEATS[0]).clocks.worked += ms(90);
        script.starve(&SEATS[..1], 120, 1);
    }
    let seats = script.group_of(SEATS[0]);
    ensure!(script.cluster.leader(seats) == Some(SEATS[0]), "it has handed over");
    script.finish()
}

#[test]
fn no_leader_moves_when_every_node_is_paused_or_starved_alike() -> Result<()> {
    let mut script = Script::new();
    let (nodes, seats) = (Vec::from_iter(script.setup.topology.nodes()), script.group_of(SEATS[0]));
    let term = |script: &mut Script| script.cluster.replica(SEATS[0], seats).map(|it| it.term);
    let before = term(&mut script);
    script.starve(&nodes, 5_000, 2);
    script.run_for(ms(1_000));
    script.starve(&nodes, 200, 50);
    script.run_for(ms(35_000));
    ensure!(term(&mut script) == before, "there were elections");
    script.finish()
}

#[test]
fn a_broken_leader_hands_over_even_to_a_starved_follower() -> Result<()> {
    let faults: [fn(&mut Script); 2] =
        [|it| it.cluster.stall(C2, &[Lane::Log]), |it| it.cut(&[C2], &SEATS)];
    for fault in faults {
        let mut script = Script::new();
        let decision = script.setup.topology.decision_groups()[0].id;
        script.starve(&[C0, C1], 60, 60);
        fault(&mut script);
        script.begin(C2, vec![ops::put("block", "1", "")]);
        script.starve(&[C0, C1], 60, 40);
        ensure!(script.await_leader(decision)? != C2, "it still leads");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_group_does_not_go_round_and_round_when_whoever_leads_is_starved() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    let mut leaders = Vec::new();
    for _ in 0..230 {
        let leader = script.await_leader(seats)?;
        script.starve(&[leader], 120, 1);
        leaders.push(leader);
    }
    leaders.dedup();
    ensure!(leaders.len() <= 4, "it has been led by {leaders:?}");
    script.finish()
}

/// It gave way once, was well as a follower, and has been elected again because its heir restarted.
#[test]
fn a_starved_leader_hands_over_though_it_was_elected_a_moment_ago() -> Result<()> {
    let mut script = Script::new();
    let (node, seats) = (SEATS[0], script.group_of(SEATS[0]));
    let starve_until_it_goes = |script: &mut Script| {
        let deadline = script.now() + ms(5_000);
        while script.cluster.leader(seats).is_none_or(|it| it == node) {
            ensure!(script.now() < deadline, "it still leads after five seconds");
            script.starve(&[node], 120, 1);
        }
        Ok(())
    };
    starve_until_it_goes(&mut script)?;
    script.run_for(ms(1_000));
    SEATS[1..].iter().for_each(|&it| script.cluster.drain(it));
    script
        .until(script.now() + ms(5_000), "it leads", |it| it.cluster.leader(seats) == Some(node))?;
    for other in [SEATS[1], SEATS[2]] {
        script.cluster.crash(other);
        script.cluster.start(other);
        script.run_for(ms(500));
    }
    ensure!(script.await_leader(seats)? == node, "{LOST_TRACK}");
    starve_until_it_goes(&mut script)
}

/// It lost its followers while it was starved, and won the next election itself.
#[test]
fn a_starved_leader_hands_over_though_it_has_succeeded_itself() -> Result<()> {
    let mut script = Script::new();
    let (node, seats) = (SEATS[0], script.group_of(SEATS[0]));
    script.run_for(ms(2_000));
    script.cut(&SEATS[..1], &SEATS[1..]);
    script.cut(&SEATS[1..2], &SEATS[2..]);
    // An entry that only the leader has, as under any load.
    script.begin(C0, vec![ops::put("block", "1", "")]);
    script.run_for(ms(200));
    while script.cluster.replica(node, seats).is_some_and(|it| it.leader == Some(node)) {
        script.starve(&[node], 120, 1);
    }
    for (these, those) in [(&SEATS[..1], &SEATS[1..2]), (&SEATS[..2], &SEATS[2..])] {
        script.cluster.network.mend(&both_ways(these, those));
        script.run_for(ms(1_000));
    }
    ensure!(script.await_leader(seats)? == node, "{LOST_TRACK}");
    script.starve(&[node], 120, 25);
    ensure!(script.await_leader(seats)? != node, "it still leads");
    script.finish()
}

/// Each time it gets no core for half a second, and is then well for three.
#[test]
fn a_leader_that_is_deposed_for_want_of_a_core_costs_a_commit_under_a_second() -> Result<()> {
    for node in [C0, C2, SEATS[0]] {
        let mut script = Script::new();
        for round in 0..5 {
            let ask = script.transaction(vec![ops::put("block", &round.to_string(), "")]);
            let call = script.send(C1, ask, ms(5_000));
            script.starve(&[node], 500, 1);
            script.run_for(ms(490));
            let response = script.response(call);
            let is_committed = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
            ensure!(is_committed, "with {node} starved, it was told {response:?}");
            script.run_for(ms(2_500));
        }
        script.finish()?;
    }
    Ok(())
}

// Known issue: short-of-cpu-is-deposed
#[test]
#[should_panic(expected = "it was deposed")]
fn a_leader_that_waits_half_a_second_for_a_core_stays() {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.starve(&SEATS[..1], 500, 1);
    assert!(script.cluster.leader(seats) == Some(SEATS[0]), "it was deposed");
}

#[test]
fn a_robbed_leader_hands_over_only_to_a_follower_whose_host_is_calm() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    for (stolen, seconds, leader) in
        [([100, 90, 90], 5, 0), ([40, 0, 0], 5, 0), ([100, 90, 0], 3, 2), ([0, 0, 0], 35, 0)]
    {
        for (node, percent) in SEATS.into_iter().zip(stolen) {
            script.cluster.host(node).clocks.stolen_percent = percent;
        }
        script.run_for(ms(1_000 * seconds));
        ensure!(script.cluster.leader(seats) == Some(SEATS[leader]), "with {stolen:?} stolen");
    }
    script.finish()
}

#[test]
fn leadership_does_not_go_round_if_whoever_leads_is_robbed() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    let mut leaders = Vec::new();
    for _ in 0..100 {
        let leader = script.await_leader(seats)?;
        for node in SEATS {
            script.cluster.host(node).clocks.stolen_percent = if node == leader { 100 } else { 10 };
        }
        leaders.push(leader);
        script.run_for(ms(250));
    }
    leaders.dedup();
    ensure!((2..=4).contains(&leaders.len()), "the leaders were {leaders:?}");
    script.finish()
}

/// All three have given way once, and the first has then led without any trouble.
#[test]
fn a_leader_that_is_starved_a_second_time_hands_over_again() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    for _ in 0..5 {
        let leader = script.await_leader(seats)?;
        script.starve(&[leader], 120, 15);
        ensure!(script.await_leader(seats)? != leader, "{leader} still leads");
        script.run_for(ms(3_000));
    }
    script.finish()
}
