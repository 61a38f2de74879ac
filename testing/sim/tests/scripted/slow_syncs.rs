//! A recovery waits for several syncs in a row, and seals must not take it past the five seconds.
//!
//! One simulated sync in five takes twice its delay.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Outcome, layout::ClusterVersion};
use ledgerline_protocol::Response;
use ledgerline_sim::{Setup, Shape, clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);

impl Script {
    fn with_slow_syncs(size: usize, version: ClusterVersion, sync_ms: u64, seed: u64) -> Self {
        let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
        let mut script = Self::seeded(Setup::steady(shape).with_first_version(version), seed);
        for node in script.setup.topology.clone().nodes() {
            script.cluster.host(node).disk_delay = ms(sync_ms);
        }
        script.time_to_sell(NodeId(0));
        script.run_for(ms(15_000 + 130 * seed));
        script
    }

    pub fn time_to_sell(&mut self, via: NodeId) -> Duration {
        let start = self.now();
        while self.now() < start + ms(30_000) {
            let sale = self.transaction(vec![ops::put("block", "1", "ann")]);
            if let Some(Response::Decided(Outcome::Committed(_))) = self.call(via, sale, ms(15_000))
            {
                break;
            }
            self.run_for(ms(20));
        }
        self.now() - start
    }
}

fn always_in_time(recovery: impl Fn(usize, u64) -> Result<Duration>) -> Result<()> {
    let of_size = |size| (0..6).map(|seed| recovery(size, seed)).collect::<Result<Vec<_>>>();
    let took = [of_size(3)?, of_size(5)?, of_size(12)?];
    ensure!(took.iter().flatten().all(|&it| it < ms(5_000)), "sales stopped for {took:.1?}");
    Ok(())
}

#[test]
fn sales_resume_in_time_after_a_power_cut_with_syncs_of_150_ms() -> Result<()> {
    resumes_in_time_after_a_power_cut(150)
}

// Known issue: very-slow-syncs-elect-nobody
#[test]
#[should_panic(expected = "sales stopped for")]
fn sales_resume_in_time_after_a_power_cut_with_syncs_of_280_ms() {
    resumes_in_time_after_a_power_cut(280).unwrap();
}

fn resumes_in_time_after_a_power_cut(sync_ms: u64) -> Result<()> {
    always_in_time(|size, seed| {
        let mut script = Script::with_slow_syncs(size, ClusterVersion::NEWEST, sync_ms, seed);
        let nodes = Vec::from_iter(script.setup.topology.nodes());
        nodes.iter().for_each(|&node| script.cluster.cut_power(node));
        nodes.iter().for_each(|&node| script.cluster.start(node));
        Ok(script.time_to_sell(NodeId(0)))
    })
}

#[test]
fn a_silent_leader_is_replaced_in_time_with_syncs_of_400_ms_before_the_upgrade() -> Result<()> {
    always_in_time(|size, seed| {
        let mut script = Script::with_slow_syncs(size, ClusterVersion::OLDEST, 400, seed);
        let leader = script.cluster.leader(DECISION).context(LOST_TRACK)?;
        script.cluster.pause(leader);
        Ok(script.time_to_sell(NodeId(u16::from(leader == NodeId(0)))))
    })
}

/// All seven must vote alike, so a second candidate spoils the election.
#[test]
fn seven_of_twelve_elect_a_leader_at_the_first_try() -> Result<()> {
    let mut elections = Vec::new();
    for (seed, sync_ms) in (0..).zip([5, 15, 30, 40, 50, 60, 70, 80, 90, 150]) {
        let mut script = Script::with_slow_syncs(12, ClusterVersion::NEWEST, sync_ms, seed);
        let members = script.setup.topology.group(DECISION).members;
        ensure!(script.cluster.leader(DECISION) == Some(members[0]), "{LOST_TRACK}");
        let term = |it: &mut Script| it.cluster.replica(members[11], DECISION).map(|it| it.term.0);
        let (before, start) = (term(&mut script).context(LOST_TRACK)?, script.now());
        members.into_iter().take(5).for_each(|node| script.cluster.crash(node));
        script
            .until(start + ms(30_000), "one leads", |it| it.cluster.leader(DECISION).is_some())?;
        elections.push((term(&mut script).context(LOST_TRACK)? - before, script.now() - start));
    }
    ensure!(elections.iter().all(|it| it.0 == 1), "it took {elections:.1?}");
    Ok(())
}

#[test]
fn a_candidate_that_has_its_votes_leads_only_once_its_own_is_sealed() -> Result<()> {
    let mut script = Script::with_slow_syncs(3, ClusterVersion::NEWEST, 150, 0);
    let view =
        |it: &mut Script, node| it.cluster.replica(node, DECISION).map(|it| (it.term.0, it.leader));
    let Some((term, Some(C2))) = view(&mut script, C0) else { anyhow::bail!(LOST_TRACK) };
    script.cluster.stall(C0, &[Lane::Log]);
    script.cluster.crash(C2);
    script.run_for(ms(3_000));
    ensure!(view(&mut script, C1).is_some_and(|it| it.0 == term + 1), "it has not asked for votes");
    ensure!(
        view(&mut script, C0) == Some((term + 1, None)),
        "it has won a term that it could forget"
    );
    script.cluster.stall(C0, &[]);
    ensure!(script.await_leader(DECISION)? == C0, "its votes were dropped");
    script.finish()
}
