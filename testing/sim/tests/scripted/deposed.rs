//! A leader sleeps through the election of another, wakes up, and is asked a question.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Read, ReadRequest, Topology, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::ms;
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

/// Runs `meanwhile` under a new leader, and then wakes the old one, which knows of nothing.
fn behind_its_back<T>(
    script: &mut Script,
    (leader, group): (NodeId, GroupId),
    meanwhile: impl FnOnce(&mut Script) -> Result<T>,
) -> Result<T> {
    assert_eq!(script.cluster.leader(group), Some(leader));
    let members = script.setup.topology.group(group).members;
    script.cut(&[leader], &members);
    script.cluster.pause(leader);
    script.await_leader(group)?;
    let result = meanwhile(script);
    script.cluster.resume_unaware(leader, ms(60_000));
    result
}

fn read(reads: Vec<Read>) -> Ask {
    Ask::Read(ReadRequest { snapshot: None, reads })
}

#[test]
pub fn a_shard_leader_answers_no_read() -> Result<()> {
    let mut script = Script::new();
    // So that this coordinator never hears of the new leader.
    script.cut(&[C0], &SEATS[1..]);
    let seats = (SEATS[0], script.group_of(SEATS[0]));
    behind_its_back(&mut script, seats, |it| it.commit(C2, vec![ops::take("block", "1", "ann")]))?;
    script.call(C0, read(vec![ops::get("block", "1")]), ms(100));
    script.finish()
}

#[test]
fn a_shard_leader_calls_no_snapshot_current() -> Result<()> {
    let mut script = Script::new();
    script.cut(&[C1], &SEATS[1..]);
    let reads = vec![ops::get("block", "1")];
    let Some(Response::Read(first)) = script.call(C1, read(reads.clone()), ms(100)) else {
        bail!("{LOST_TRACK}");
    };
    let seats = (SEATS[0], script.group_of(SEATS[0]));
    behind_its_back(&mut script, seats, |it| it.commit(C2, vec![ops::take("block", "1", "ann")]))?;
    let again = Ask::Read(ReadRequest { snapshot: Some(first.snapshot), reads });
    let response = script.call(C1, again, ms(100));
    ensure!(!matches!(response, Some(Response::Read(it)) if !it.stale), "it is not called stale");
    script.finish()
}

#[test]
fn a_snapshot_is_stale_though_the_shard_has_not_heard_of_the_commit() -> Result<()> {
    let mut script = Script::new();
    let reads = vec![ops::get("block", "1")];
    let Some(Response::Read(first)) = script.call(C1, read(reads.clone()), ms(100)) else {
        bail!("{LOST_TRACK}");
    };
    script.hold(|_, message| message.is_finish());
    script.commit_unlogged(C2, vec![ops::take("block", "1", "ann")])?;
    script.lose_held();
    let again = Ask::Read(ReadRequest { snapshot: Some(first.snapshot), reads });
    let response = script.call(C1, again, ms(2_000));
    ensure!(matches!(&response, Some(Response::Read(it)) if it.stale), "it was told {response:?}");
    script.finish()
}

#[test]
pub fn a_shard_leader_answers_no_read_under_the_next_catalog_leader() -> Result<()> {
    let mut script = Script::new();
    script.cut(&[C1], &SEATS[1..]);
    let seats = (SEATS[0], script.group_of(SEATS[0]));
    behind_its_back(&mut script, seats, |script| {
        script.commit(C2, vec![ops::take("block", "1", "ann")])?;
        script.cluster.crash(C0);
        script.await_leader(Topology::CATALOG)
    })?;
    script.call(C1, read(vec![ops::get("block", "1")]), ms(100));
    script.finish()
}

/// Leaves the old leader paused, and a new one that lacks only the catalog's answer to its fence.
fn depose_but_for_the_catalog(script: &mut Script) {
    script.cut(&[C1], &SEATS[1..]);
    script.hold(|_, message| message.is_fence_of(Topology::CATALOG));
    script.cut(&[SEATS[0]], &SEATS);
    script.cluster.pause(SEATS[0]);
    script.run_for(ms(1_500));
}

#[test]
fn a_shard_leader_has_no_successor_until_the_catalog_knows() -> Result<()> {
    let mut script = Script::new();
    depose_but_for_the_catalog(&mut script);
    let sale = script.led_by(C2, vec![ops::take("block", "1", "ann")]);
    script.call(C2, sale, ms(500));
    script.cluster.resume_unaware(SEATS[0], ms(60_000));
    script.call(C1, read(vec![ops::get("block", "1")]), ms(100));
    // The history is judged first: a leader that never asks the catalog leaves nothing held.
    script.cluster.hold = None;
    script.finish()?;
    ensure!(!script.cluster.held.is_empty(), "{LOST_TRACK}");
    Ok(())
}

/// A follower can then answer a fence that the leader, which issues the timestamps, has not applied.
#[test]
pub fn a_shard_leader_answers_no_read_while_the_catalog_leader_is_behind_its_followers()
-> Result<()> {
    let mut script = Script::new();
    depose_but_for_the_catalog(&mut script);
    script.cluster.stall(C0, &[Lane::Log]);
    script.release();
    script.commit_unlogged(C2, vec![ops::take("block", "1", "ann")])?;
    ensure!(script.cluster.leader(Topology::CATALOG) == Some(C0), "{LOST_TRACK}");
    script.cluster.resume_unaware(SEATS[0], ms(60_000));
    script.call(C1, read(vec![ops::get("block", "1")]), ms(100));
    script.finish()
}

#[test]
pub fn a_shard_leader_refuses_nothing() -> Result<()> {
    for is_fenced_in_this_term in [true, false] {
        let mut script = Script::with_two_decision_groups();
        script.commit(C0, vec![ops::take("block", "1", "ann")])?;
        script.cut(&[C0], &SEATS[1..]);
        let seats = (SEATS[0], script.group_of(SEATS[0]));
        let refund = script.led_by(C2, vec![ops::kv("block", "1", kv::Change::Delete, None)]);
        behind_its_back(&mut script, seats, |script| {
            script.decide(C2, refund)?;
            if !is_fenced_in_this_term {
                let second = script.setup.topology.decision_groups()[1].id;
                script.cluster.crash(C0);
                script.await_leader(second)?;
                script.cluster.start(C0);
                // It reaches no leader of seats, so it gets its group only if nobody else will have it.
                [C1, C2].into_iter().for_each(|node| script.cluster.drain(node));
                let is_back = |script: &mut Script| script.cluster.leader(second) == Some(C0);
                script.until(script.now() + ms(5_000), "it leads again", is_back)?;
                script.run_for(ms(500));
            }
            Ok(())
        })?;
        let sale = script.led_by(C0, vec![ops::take("block", "1", "bob")]);
        script.call(C0, sale, ms(300));
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_decision_leader_calls_no_id_undecided() -> Result<()> {
    let mut script = Script::new();
    let decision = (C2, script.setup.topology.decision_groups()[0].id);
    behind_its_back(&mut script, decision, |it| it.commit(C0, vec![ops::put("block", "1", "")]))?;
    let id = *script.history.contents.keys().next().expect("one has committed");
    script.call(C2, Ask::Lookup(id), ms(100));
    script.finish()
}

#[test]
fn a_catalog_leader_issues_no_timestamp() -> Result<()> {
    let mut script = Script::new();
    let catalog = (C0, Topology::CATALOG);
    behind_its_back(&mut script, catalog, |it| it.commit(C2, vec![ops::put("block", "1", "")]))?;
    script.call(C0, read(vec![ops::get("block", "1")]), ms(100));
    script.finish()
}
