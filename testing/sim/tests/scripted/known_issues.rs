//! Where the five seconds are still missed. Each test demands the promise, and those that name an issue are expected to fail.
//! The README describes them.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Standing;
use ledgerline_model::{NodeId, Outcome, TxnId};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const PROMISE: Duration = ms(5_000);
const PATIENCE: Duration = ms(60_000);

impl Script {
    /// Asks each of these coordinators in turn, and fails unless the outcome comes in five seconds.
    pub fn must_resolve_in_time(&mut self, id: TxnId, via: &[NodeId]) -> Result<Outcome> {
        let began = self.now();
        for &node in via.iter().cycle() {
            let response = self.call(node, Ask::Resolve(id), PROMISE);
            let took = self.now() - began;
            if let Some(Response::Decided(outcome)) = response {
                ensure!(took <= PROMISE, "the outcome took {took:.1?}");
                return Ok(outcome);
            }
            ensure!(took < PATIENCE, "after {took:.0?} the answer is still {response:?}");
            self.run_for(ms(100));
        }
        bail!("nobody was asked")
    }
}

/// Runs the control, which must pass, and then each case. It panics if one fails.
fn each<T: std::fmt::Debug + Copy>(control: T, cases: &[T], run: impl Fn(T) -> Result<()>) {
    if let Err(error) = run(control) {
        // Its words are kept out of the panic, where they could pass for the expected failure.
        println!("{error:#}");
        panic!("the control failed, with {control:?}");
    }
    let failed = cases.iter().filter_map(|&it| Some(format!("{it:?}: {:#}", run(it).err()?)));
    let failed = Vec::from_iter(failed);
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}

/// Two of three are up, on their own disks, and reach each other.
// Known issue: rebooted-replica-waits
#[test]
#[should_panic(expected = "the answer is still Some(Unavailable")]
fn a_majority_gives_outcomes_though_one_of_it_has_rebooted() {
    each(false, &[true], |reboots| {
        let mut script = Script::new();
        script.commit(C0, vec![ops::take("block", "1", "ann")])?;
        script.cluster.crash(C2);
        script.run_for(ms(2_000));
        if reboots {
            script.cluster.cut_power(C1)
        } else {
            script.cluster.crash(C1)
        }
        script.cluster.start(C1);
        let id = script.new_id(0);
        script.must_resolve_in_time(id, &[C0, C1]).map(drop)
    })
}

/// The stores and a majority of all the coordinators are connected, and the id's own group is whole.
#[test]
fn a_shard_serves_through_a_healthy_decision_group_after_losing_one_node() {
    each(false, &[true], |loses_its_leader| {
        let shape = Shape { coordinators: 7, decision_groups: 3, ..Shape::default() };
        let mut script = Script::with(Setup::steady(shape));
        let topology = script.setup.topology.clone();
        let (lost, well) = (&topology.decision_groups()[2], &topology.decision_groups()[0]);
        let others = [&topology.groups()[0], well];
        let only_its = |node: &NodeId| others.iter().all(|it| !it.members.contains(node));
        let victims = Vec::from_iter(lost.members.into_iter().filter(only_its).take(2));
        ensure!(victims.len() == 2, "{LOST_TRACK}");
        victims.into_iter().for_each(|node| script.cluster.crash(node));
        script.run_for(ms(3_000));
        script.cluster.crash(topology.shards()[0].members[usize::from(!loses_its_leader)]);
        script.run_for(PATIENCE);
        let ask = script.led_by(well.members[0], vec![ops::put("block", "1", "")]);
        script.decide(well.members[0], ask)
    })
}

/// Nine of twelve are up, and reach each other and every store.
// Known issue: coordinator-majority-is-not-enough
#[test]
#[should_panic(expected = "the answer is still Some(Unavailable")]
fn any_majority_of_the_coordinators_gives_outcomes_with_groups_of_five() {
    each(2, &[3], |lost| {
        let shape =
            Shape { coordinators: 12, replicas: 5, decision_groups: 11, ..Shape::default() };
        let mut script = Script::with(Setup::steady(shape));
        let (topology, id) = (script.setup.topology.clone(), script.new_id(0));
        let members = topology.group(topology.decision_group_of(id)).members;
        members[..lost].iter().for_each(|&node| script.cluster.crash(node));
        script.must_resolve_in_time(id, &members[lost..]).map(drop)
    })
}

/// The leader runs throughout, and no chunk of the table that is being copied arrives.
#[test]
fn a_replica_that_reboots_beside_one_that_is_being_rebuilt_does_not_wait_for_the_copy() {
    each(false, &[true], |reboots| {
        let mut script = Script::forgetful(60);
        let ([_, other, rebuilt], seats) = (SEATS, script.group_of(SEATS[0]));
        script.cluster.crash(rebuilt);
        script.cluster.swap_files(rebuilt, seats, Directory::default());
        for seat in ["1", "2", "3"] {
            script.commit(C0, vec![ops::take("early", seat, "ann")])?;
            script.run_for(ms(100));
        }
        script.hold(|_, message| message.contains("Chunk"));
        script.cluster.start(rebuilt);
        script.run_for(ms(1_000));
        if reboots {
            script.cluster.cut_power(other)
        } else {
            script.cluster.crash(other)
        }
        script.cluster.start(other);
        let is_back = |it: &mut Script| it.standing(other) == Some(Standing::Sound);
        script.until(script.now() + PROMISE, "it takes part again", is_back)
    })
}
