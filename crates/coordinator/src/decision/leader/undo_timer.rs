//! Measures how long an abort takes to free its keys, on a few of them. Nothing here affects a transaction.

use std::time::Duration;

use ledgerline_model::status::Histogram;
use ledgerline_protocol::Moment;

/// At most one abort in this time is timed. An undo that takes longer goes unrecorded, so this must
/// be well above the p99. Guessed.
const SAMPLE_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct UndoTimer {
    /// The attempt whose abort is being timed, and since when.
    timed: Option<(u64, Moment)>,
}

impl UndoTimer {
    /// Whether this abort is one of the few, so that its shards should say when they have freed the keys.
    pub fn picks(&mut self, sequence: u64, now: Moment) -> bool {
        let is_due = self.timed.is_none_or(|(_, since)| now - since >= SAMPLE_GAP);
        if is_due {
            self.timed = Some((sequence, now));
        }
        is_due
    }

    pub fn note_freed(&self, sequence: u64, now: Moment, times: &mut Histogram) {
        if let Some((_, since)) = self.timed.filter(|(timed, _)| *timed == sequence) {
            times.record(now - since);
        }
    }
}
