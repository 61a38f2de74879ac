//! A read sees exactly the commits at or below its snapshot, in every store, and its pages end
//! exactly where the visible rows say. `stale` is the truth about one instant while the client waited.
//!
//! A run ends with a read of everything, so this also shows that no commit was lost, that no abort
//! left a trace, and that every counter is the sum of its committed additions.

use anyhow::{Result, ensure};
use ledgerline_model::{Query, Read, Timestamp};
use ledgerline_protocol::probe;

use super::model::{Ending, Model, Reading};
use super::order::Order;
use super::{form, sizes};
use crate::History;

/// The model has every commit up to `known`, and nothing is judged by a later state.
pub fn check(history: &History, order: &Order, model: &Model, known: Timestamp) -> Result<()> {
    for call in &history.calls {
        let Some((request, heard, response)) = call.as_read() else { continue };
        let (reads, snapshot) = (&request.reads, response.snapshot);
        ensure!(request.snapshot.is_none_or(|asked| asked == snapshot), "wrong snapshot: {call:?}");
        ensure!(reads.len() == response.results.len(), "answers are missing: {call:?}");
        let form = form::of_reads(&model.limits, reads);
        ensure!(form.is_ok(), "answered in spite of {form:?}: {call:?}");
        let is_ahead =
            |it: &Read| matches!(&it.query, Query::PastBalance(it) if it.before > snapshot);
        ensure!(!reads.iter().any(is_ahead), "told a balance that is yet to come: {call:?}");
        if snapshot > known {
            continue;
        }

        let expected = Vec::from_iter(reads.iter().map(|read| model.read(&read.query, snapshot)));
        for ((read, answer), expected) in reads.iter().zip(&response.results).zip(&expected) {
            ensure!(
                expected.admits(answer),
                "{read:?} at {snapshot}, sent at {:?}\n     got {answer:?}\nexpected {expected:?}",
                call.sent.at
            );
            match expected.ending {
                Ending::Complete | Ending::AtAnswer => {}
                Ending::AtItems => probe!("limit: a page ends at its items"),
                Ending::AtBytes if expected.returned == 0 => probe!("limit: a page ends empty"),
                Ending::AtBytes => probe!("limit: a page ends at its bytes"),
            }
        }
        let is_too_large = sizes::must_examine_too_much(model, reads, &expected)
            || sizes::must_return_too_much(model, reads, &expected);
        ensure!(!is_too_large, "answered, though it is over a limit: {call:?}");
        // A timer may fail after the snapshot and be cancelled, with no read to show that failure.
        let lists_timers = reads.iter().any(|it| matches!(it.query, Query::Timers(_)));
        if known < Timestamp::MAX || lists_timers {
            continue;
        }

        let mut states = order.states_between(call.sent, heard).map(|state| state.max(snapshot));
        let differs = |state| any_differs(model, reads, &expected, snapshot, state);
        if response.stale {
            let was_written = |it: &Read| model.was_written(&it.query, snapshot, Timestamp::MAX);
            let has_cause = reads.iter().any(was_written) && states.any(differs);
            ensure!(has_cause, "called stale, though nothing changed: {call:?}");
            probe!("a read is stale");
        } else {
            ensure!(!states.all(differs), "not called stale, though it had changed: {call:?}");
        }
    }
    Ok(())
}

fn any_differs(
    model: &Model,
    reads: &[Read],
    earlier: &[Reading],
    snapshot: Timestamp,
    state: Timestamp,
) -> bool {
    reads.iter().zip(earlier).any(|(read, earlier)| {
        snapshot < state && model.read(&read.query, state).answer != earlier.answer
    })
}
