//! What can be said of a history that was cut short, or whose cluster still waits.
//!
//! Outcomes and the order of timestamps are judged in full. The data is judged up to the last
//! timestamp below which no commit can be missing from the record. If none can be at all, so is everything else.

use anyhow::{Context, Result};
use ledgerline_model::Action;

use super::{commits, order, outcomes, reads};
use crate::{History, Terms};

pub fn unfinished(terms: &Terms, history: &History) -> Result<()> {
    let fates = outcomes::check(history).context("one outcome for each id")?;
    let mut order = order::check(history, &fates, &[]).context("real-time order")?;
    let open = fates.values().filter(|it| it.is_open).map(|it| order.heard_before(it.first_sent));
    // Nobody hears of a timer's firing.
    let timers = order.commits.iter().filter_map(|commit| {
        let has_one = commit.transaction.ops.iter().any(|op| matches!(op.action, Action::Timer(_)));
        has_one.then_some(commit.timestamp)
    });
    let Some(known) = open.chain(timers).min() else { return super::history(terms, history) };
    order.commits.retain(|commit| commit.timestamp <= known);
    let model = commits::check(terms, &order).context("serializable commits")?;
    reads::check(history, &order, &model, known).context("exact reads")
}
