//! A decision leader whose entry is with another thread, to be packed.

use anyhow::{Result, ensure};
use ledgerline_model::{GroupId, Outcome};
use ledgerline_protocol::{Admin, RequestId, Response};
use ledgerline_sim::{clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);

/// A large commit that is being packed, and a small one behind it.
fn two_commits_held_up() -> Result<(Script, [RequestId; 2])> {
    let mut script = Script::new();
    script.cluster.stall(C2, &[Lane::Pack]);
    let values = [("1", "x".repeat(40_000)), ("2", "y".into())];
    let calls = values.map(|(key, value)| script.begin(C0, vec![ops::put("block", key, &value)]));
    script.run_for(ms(30));
    ensure!(calls.iter().all(|&it| script.response(it).is_none()), "one has gone ahead");
    Ok((script, calls))
}

fn await_commits(script: &mut Script, calls: &[RequestId]) -> Result<()> {
    script.until(script.now() + ms(3_000), "all have committed", |script| {
        let has_committed =
            |&it| matches!(script.response(it), Some(Response::Decided(Outcome::Committed(_))));
        calls.iter().all(has_committed)
    })
}

#[test]
fn an_entry_that_is_packed_during_a_handover_waits_for_its_end() -> Result<()> {
    let (mut script, calls) = two_commits_held_up()?;
    script.hold(|(from, _), _| from == C2);
    script.cluster.admin(C2, Admin::Drain);
    script.run_for(ms(60));
    let before = script.cluster.replica(C2, DECISION).map(|it| it.storage.log_entries);
    script.cluster.stall(C2, &[]);
    script.run_for(ms(10));
    let after = script.cluster.replica(C2, DECISION).map(|it| it.storage.log_entries);
    ensure!(after == before, "it was logged during the handover");
    script.release();
    await_commits(&mut script, &calls)?;
    script.finish()
}

#[test]
fn an_entry_that_is_packed_only_in_its_leaders_next_term_is_dropped() -> Result<()> {
    let (mut script, calls) = two_commits_held_up()?;
    script.hold(|(from, to), _| from == C2 || to == C2);
    await_commits(&mut script, &calls)?;
    script.lose_held();
    script.run_for(ms(500));
    for node in [C0, C1] {
        script.cluster.admin(node, Admin::Drain);
    }
    script.run_for(ms(2_000));
    ensure!(script.cluster.leader(DECISION) == Some(C2), "{LOST_TRACK}");
    let next = script.begin(C2, vec![ops::put("block", "3", &"z".repeat(40_000))]);
    script.cluster.stall(C2, &[]);
    await_commits(&mut script, &[next])?;
    script.finish()
}
