//! However a run ends, a wrong answer in it must be named. Each test plants one in the record.

use std::panic::AssertUnwindSafe;

use anyhow::Result;
use ledgerline_history::{Ask, Call};
use ledgerline_model::{Outcome, Reason};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::recovery::tells_the_truth_while_waiting;
use ledgerline_sim::runner;

use crate::{C0, C2, LOST_TRACK, PAYMENTS, Script};

/// Ann has a seat and an account, and then the payments lose all their disks.
fn sold_and_stranded() -> Result<Script> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)])?;
    for node in PAYMENTS {
        let group = script.group_of(node);
        script.cluster.crash(node);
        script.cluster.swap_files(node, group, Default::default());
    }
    Ok(script)
}

fn call_the_sale_aborted(script: &mut Script) {
    let (now, id) = (script.now(), script.history.calls[0].ask.id().expect("it is the sale"));
    let call = script.history.sent(Ask::Resolve(id), None, now);
    let aborted = Outcome::Aborted { reason: Reason::Cancelled, op: None };
    script.history.answered(call, Response::Decided(aborted), now);
}

#[track_caller]
fn assert_names(result: Result<()>, promise: &str) {
    let failure = format!("{:#}", result.expect_err("it has passed"));
    assert!(failure.contains("A WRONG ANSWER") && failure.contains(promise), "{failure}");
}

#[test]
fn a_truthful_cluster_passes_while_a_group_waits() -> Result<()> {
    tells_the_truth_while_waiting(&mut sold_and_stranded()?.0)
}

#[test]
fn a_group_that_waits_hides_no_second_outcome() -> Result<()> {
    let mut script = sold_and_stranded()?;
    call_the_sale_aborted(&mut script);
    assert_names(tells_the_truth_while_waiting(&mut script), "one outcome for each id");
    Ok(())
}

#[test]
fn a_group_that_waits_hides_no_row_that_another_has_lost() -> Result<()> {
    let mut script = sold_and_stranded()?;
    let sale = script.history.contents.values_mut().flatten().next().expect("there is one");
    sale.ops.push(ops::take("block", "2", "ann"));
    assert_names(tells_the_truth_while_waiting(&mut script), "exact reads");
    Ok(())
}

#[test]
fn a_last_read_that_fails_hides_no_wrong_answer() -> Result<()> {
    let mut script = sold_and_stranded()?;
    call_the_sale_aborted(&mut script);
    assert_names(script.finish(), "one outcome for each id");
    Ok(())
}

#[test]
fn a_panic_hides_no_wrong_answer() {
    let result = runner::caught(|| {
        let mut script = sold_and_stranded()?;
        call_the_sale_aborted(&mut script);
        panic!("a node has stopped")
    });
    assert_names(result, "one outcome for each id");
}

#[test]
fn a_story_that_fails_before_its_last_read_hides_no_wrong_answer() {
    let result = runner::caught(|| {
        let mut script = sold_and_stranded()?;
        call_the_sale_aborted(&mut script);
        anyhow::bail!("a group is late")
    });
    assert_names(result, "one outcome for each id");
}

#[test]
fn a_panic_hides_no_abort_for_a_false_reason() -> Result<()> {
    let mut script = sold_and_stranded()?;
    let (ask, now) = (script.transaction(vec![ops::take("block", "2", "bob")]), script.now());
    let call = script.history.sent(ask, None, now);
    let aborted = Outcome::Aborted { reason: Reason::ConditionFailed, op: Some(0) };
    script.history.answered(call, Response::Decided(aborted), now);
    assert_names(runner::caught(AssertUnwindSafe(|| fail_with(script))), "true refusals");
    Ok(())
}

fn fail_with(_script: Script) -> Result<()> {
    panic!("a node has stopped")
}

#[test]
fn a_decision_group_that_is_only_between_leaders_is_still_asked() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    let group = script.setup.topology.decision_groups()[0].id;
    script.cluster.crash(C2);
    let mut refused = 0;
    script.hold(move |_, sent| {
        let is_vote = sent.contains("MsgRequestPreVote");
        refused += usize::from(is_vote);
        is_vote && refused < 30
    });
    tells_the_truth_while_waiting(&mut script)?;
    let mut resolves = script.history.calls.iter().filter(|it| matches!(it.ask, Ask::Resolve(_)));
    let is_decided = |it: &Call| matches!(it.answer, Some((_, Response::Decided(_))));
    assert!(!resolves.next().is_some_and(is_decided), "{LOST_TRACK}");
    assert!(resolves.any(is_decided), "{group} was let off");
    Ok(())
}
