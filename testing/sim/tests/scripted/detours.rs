//! One link is cut, and other coordinators reach both of its ends.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, ReadRequest};
use ledgerline_node::Message;
use ledgerline_protocol::{ReadFailure, Response, ToCoordinator, codec};
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, SEATS, Script};

#[test]
fn an_outcome_can_be_had_from_a_coordinator_that_is_cut_from_the_leader_alone() -> Result<()> {
    for links in [&[(C1, C2), (C2, C1)][..], &[(C1, C2)], &[(C2, C1)]] {
        let mut script = Script::new();
        script.cluster.network.cut(links);
        let id = script.new_id(0);
        script.must_resolve_in_time(id, &[C1]).with_context(|| format!("{links:?}"))?;
        script.commit(C1, vec![ops::take("block", "1", "ann")])?;
        script.finish()?;
    }
    Ok(())
}

fn reads_though_cut_from(leader: NodeId) -> Result<()> {
    let mut script = Script::new();
    script.cut(&[C1], &[leader]);
    reads(&mut script)?;
    script.finish()
}

fn reads(script: &mut Script) -> Result<()> {
    let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
    let answer = script.call(C1, read, ms(5_000));
    let is_read = matches!(answer, Some(Response::Read(_) | Response::Gathered(_)));
    ensure!(is_read, "the read got {answer:?}");
    Ok(())
}

#[test]
fn a_coordinator_that_is_cut_from_the_catalogs_leader_alone_can_read() -> Result<()> {
    reads_though_cut_from(C0)
}

#[test]
fn a_coordinator_that_is_cut_from_a_shards_leader_alone_can_read() -> Result<()> {
    reads_though_cut_from(SEATS[0])
}

/// It never hears who leads the shard, and one of the other two coordinators is of no help.
#[test]
fn reads_go_round_a_cut_for_as_long_as_it_lasts() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.cut(&[C0, C1], &SEATS);
    script.cluster.crash(C1);
    script.cluster.start(C1);
    (0..5).try_for_each(|_| reads(&mut script))?;

    script.cluster.heal();
    script.run_for(ms(300));
    script.hold(|_, message| message.is_relayed_read());
    reads(&mut script)?;
    ensure!(script.cluster.held.is_empty(), "the detour outlasts the cut");
    script.cluster.hold = None;
    script.finish()
}

#[test]
fn an_answer_that_nobody_has_asked_for_is_not_relayed() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(1_000));
    script.hold(|_, message| message.is_relayed_readings());
    let answer =
        ToCoordinator::Readings { read: 1, origin: Some(C2), result: Err(ReadFailure::Overloaded) };
    script.cluster.release((SEATS[0], C1), codec::encode(&Message::Protocol(answer.into())));
    script.run_for(ms(100));
    ensure!(script.cluster.held.is_empty(), "a store can fill the link between two coordinators");
    Ok(())
}
