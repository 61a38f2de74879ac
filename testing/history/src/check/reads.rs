//! A read sees exactly the commits at or below its snapshot, in every store.
//!
//! A run ends with a read of everything, so this also shows that no commit was lost, that no abort
//! left a trace, and that every counter is the sum of its committed additions.

use anyhow::{Result, ensure};
use ledgerline_model::{Answer, Limits, Query, Timestamp, kv};
use ledgerline_protocol::codec;

use super::model::Model;
use crate::History;

pub fn check(history: &History, model: &Model) -> Result<()> {
    for call in &history.calls {
        let Some((request, _, response)) = call.as_read() else { continue };
        let snapshot = response.snapshot;
        ensure!(request.snapshot.is_none_or(|asked| asked == snapshot), "wrong snapshot: {call:?}");
        ensure!(request.reads.len() == response.results.len(), "answers are missing: {call:?}");
        for (read, answer) in request.reads.iter().zip(&response.results) {
            let expected = model.answer(&as_far_as_answered(&read.query, answer), snapshot);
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

/// A page may end before its limit, but only if it is as large as a page may be, and its cursor
/// skips nothing.
fn as_far_as_answered(query: &Query, answer: &Answer) -> Query {
    let mut query = query.clone();
    if let (Query::Kv(kv::Query::Scan { limit, .. }), Answer::Values(page)) = (&mut query, answer)
        && page.next.as_ref() == page.items.last().map(|last| &last.key)
        && codec::encode(page).len() >= Limits::DEFAULT.page_bytes
    {
        *limit = (page.items.len() as u32).min(*limit);
    }
    query
}
