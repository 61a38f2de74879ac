//! `busy` and `unavailable` are said for the causes that `docs/api.md` gives, and no sooner.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ledgerline_model::{Outcome, Reason};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C2, SEATS, Script};

/// Why the call was aborted, if it was, and after how long.
fn end_of(script: &mut Script, call: RequestId) -> Result<(Option<Reason>, Duration)> {
    script.run_for(ms(4_000));
    let call = script.history.call(call);
    match &call.answer {
        Some((heard, Response::Decided(outcome))) => {
            let reason = match outcome {
                Outcome::Aborted { reason, .. } => Some(*reason),
                Outcome::Committed(_) => None,
            };
            Ok((reason, heard.at - call.sent.at))
        }
        other => bail!("expected an outcome, not {other:?}"),
    }
}

#[test]
fn a_key_must_stay_locked_for_two_seconds_before_its_waiter_is_told_busy() -> Result<()> {
    for (locked_ms, expected) in [(1_900, None), (2_200, Some(Reason::Busy))] {
        let mut script = Script::new();
        script.hold(|_, message| message.is_finish());
        script.commit_unlogged(C0, vec![ops::put("block", "1", "ann")])?;
        let call = script.begin(C0, vec![ops::put("block", "1", "bob")]);
        script.run_for(ms(locked_ms));
        script.release();
        let (reason, took) = end_of(&mut script, call)?;
        ensure!(reason == expected && took >= ms(locked_ms.min(2_000)), "{reason:?} in {took:?}");
        script.finish()?;
    }
    Ok(())
}

/// The deadline is after four fifths of the timeout, or three seconds.
#[test]
fn a_vote_must_miss_the_deadline_before_anyone_is_told_unavailable() -> Result<()> {
    for (timeout_ms, deadline_ms) in [(1_000, 800), (60_000, 3_000)] {
        let cases = [(deadline_ms - 50, None), (deadline_ms + 900, Some(Reason::Unavailable))];
        for (held_ms, expected) in cases {
            let mut script = Script::new();
            script.hold(move |(_, to), message| to == C2 && message.is_vote());
            let ask = script.transaction(vec![ops::put("block", "1", "ann")]);
            let call = script.send(C2, ask, ms(timeout_ms));
            script.run_for(ms(held_ms));
            script.release();
            let (reason, took) = end_of(&mut script, call)?;
            let is_right = reason == expected && took >= ms(held_ms.min(deadline_ms));
            ensure!(is_right, "held for {held_ms} ms: {reason:?} in {took:?}");
            script.finish()?;
        }
    }
    Ok(())
}

/// Every store has voted, so no reason for an abort would be true. The keys are freed all the same.
#[test]
fn a_commit_whose_timestamp_misses_the_deadline_is_left_without_an_outcome() -> Result<()> {
    for (timeout_ms, deadline_ms) in [(1_000, 800), (60_000, 3_000)] {
        // A copy that the gateway has just sent again may take the keys once more, for a second.
        for (held_ms, is_late) in [(deadline_ms - 50, false), (deadline_ms + 1_900, true)] {
            let mut script = Script::new();
            script.hold(|(_, to), message| to == C2 && message.is_stamped());
            let ask = script.transaction(vec![ops::put("block", "1", "ann")]);
            let call = script.send(C2, ask.clone(), ms(timeout_ms));
            script.run_for(ms(held_ms.min(deadline_ms + 900)));
            let told = script.response(call).map(|it| matches!(it, Response::Unavailable(_)));
            ensure!(told == is_late.then_some(true), "it was told {:?}", script.response(call));
            script.run_for(ms(held_ms.saturating_sub(deadline_ms + 900)));
            let holders = script.shard_stats(SEATS[0]).map(|it| it.holders);
            ensure!(holders == Some(u64::from(!is_late)), "{holders:?} hold keys");
            script.release();
            if is_late {
                script.decide(C2, ask)?;
            } else {
                ensure!(end_of(&mut script, call)?.0.is_none(), "it was aborted");
            }
            script.finish()?;
        }
    }
    Ok(())
}

#[test]
fn neither_is_said_because_keys_are_contended_in_both_orders() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    script.commit(C0, vec![ops::open("bank", true), ops::open("ann", false)])?;
    let calls = Vec::from_iter((0..100).map(|number| {
        let leader = [C0, C2][number % 2];
        let mut ops = vec![ops::put("block", "1", ""), ops::transfer("bank", "ann", 1, None)];
        ops.rotate_left(number / 2 % 2);
        let ask = script.led_by(leader, ops);
        script.send(leader, ask, ms(5_000))
    }));
    script.run_for(ms(5_000));
    for response in calls.into_iter().map(|call| script.response(call)) {
        ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    }
    script.finish()
}
