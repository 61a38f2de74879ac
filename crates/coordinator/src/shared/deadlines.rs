//! What follows from the [date](super::dates) and the [stopwatch](super::stopwatch) together.

use std::time::Duration;

use ledgerline_model::{Date, NodeId, TxnId};
use ledgerline_protocol::StopwatchReading;

use super::Shared;
use super::dates::{self, JUMP_MS};

impl Shared {
    /// Nothing else shows a suspension in which both of this node's clocks stood still.
    pub fn hear_a_stopwatch(&mut self, from: NodeId, reading: StopwatchReading) {
        let before = self.stopwatch.just_missed();
        self.stopwatch.hear(from, reading);
        let missed = self.stopwatch.just_missed();
        if missed > before && missed > Some(Duration::from_millis(JUMP_MS as u64)) {
            self.dates.wake();
        }
    }

    /// Earlier lives of the coordinators have set timers too, so the date is noted even if none is set now.
    pub fn watch_the_date(&mut self) {
        if let Some(missed) = self.stopwatch.just_missed() {
            if missed.as_millis() > JUMP_MS as u128 {
                self.dates.shake_belief();
            }
            return;
        }
        let is_own = |it: &u64| it.abs_diff(self.clock.unix_ms) <= JUMP_MS as u64;
        if let Some(date_ms) = self.dates.for_a_deadline_ms().filter(is_own) {
            self.stopwatch.note_start(date_ms);
        }
        if let Some(bounds) = self.dates.bounds_ms() {
            self.stopwatch.note_reached(*bounds.start(), &self.topology);
        }
    }

    /// The date that a timer which is set now counts from, if that is known.
    pub fn start_a_delay(&mut self) -> Option<u64> {
        // A guess may be a fast clock's, which the next clock or the catalog's log is about to expose.
        let has_heard_enough = self.dates.believed_ms().is_some()
            || self.dates.for_a_new_id_ms().is_some()
                && self.stopwatch.has_listened(&self.topology);
        self.dates
            .for_a_deadline_ms()
            .filter(|_| has_heard_enough && self.stopwatch.just_missed().is_none())
            .inspect(|&it| self.stopwatch.note_start(it))
    }

    /// No timer with a later deadline is due.
    pub fn reached(&self) -> Option<Date> {
        self.dates.reached_ms().filter(|_| self.stopwatch.has_listened(&self.topology)).map(Date)
    }

    /// A timer with this delay is due if its deadline is no later.
    pub fn reached_after_ms(&self, delay: Duration) -> Option<u64> {
        let reached_ms = self.stopwatch.without_steps(self.reached()?.0, delay);
        let logged_ms = self.dates.before_a_doubtful_outage_ms();
        let most_ms = logged_ms.filter(|_| !self.stopwatch.has_run_for(delay));
        Some(reached_ms.min(most_ms.unwrap_or(u64::MAX)))
    }

    /// Whether most clocks have stepped to this date, while one that is heard keeps to the one that they left.
    pub fn is_disputed(&self, present_ms: u64, by_over_ms: u64) -> bool {
        let former = self.stopwatch.dates_within(dates::doubt(&self.topology));
        former.chain(self.stopwatch.peak_ms()).any(|former_ms| {
            let disputes = |clock_ms: u64| {
                clock_ms.abs_diff(former_ms) <= JUMP_MS as u64
                    && clock_ms.abs_diff(present_ms) > by_over_ms
            };
            former_ms.abs_diff(present_ms) > by_over_ms && self.dates.clocks_ms().any(disputes)
        })
    }

    /// The outcome of such an id would be kept for too long. That is a lesser harm than to refuse
    /// a good one, so it takes a majority to say so, which has not lately stepped back.
    pub fn is_from_the_future(&self, id: TxnId) -> bool {
        let peak_ms = self.stopwatch.peak_ms().unwrap_or(0);
        self.dates.bounds_ms().is_some_and(|it| dates::is_far_ahead(id, peak_ms.max(*it.end())))
    }
}
