//! A read sees exactly the commits at or below its snapshot, in every store.
//!
//! A run ends with a read of everything, so this also shows that no commit was lost, that no abort
//! left a trace, and that every counter is the sum of its committed additions.

use anyhow::{Result, ensure};
use ledgerline_model::Timestamp;

use super::model::Model;
use crate::History;

pub fn check(history: &History, model: &Model) -> Result<()> {
    for call in &history.calls {
        let Some((request, _, response)) = call.as_read() else { continue };
        let snapshot = response.snapshot;
        ensure!(request.snapshot.is_none_or(|asked| asked == snapshot), "wrong snapshot: {call:?}");
        ensure!(request.reads.len() == response.results.len(), "answers are missing: {call:?}");
        for (read, answer) in request.reads.iter().zip(&response.results) {
            let expected = model.answer(&read.query, snapshot);
            ensure!(
                expected.admits(answer),
                "{read:?} at {snapshot}, sent at {:?}\n     got {answer:?}\nexpected {expected:?}",
                call.sent.at
            );
        }
        let mut queries = request.reads.iter().map(|read| &read.query);
        let is_stale = queries.any(|query| model.was_written(query, snapshot, Timestamp::MAX));
        ensure!(is_stale || !response.stale, "called stale, though nothing changed: {call:?}");
    }
    Ok(())
}
