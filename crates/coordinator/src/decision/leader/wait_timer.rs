//! Measures how long commits wait for their wave and their entry. Nothing here affects a transaction.

use std::collections::VecDeque;

use ledgerline_protocol::Moment;

use super::Context;

/// Over a second's worth at the peak. No wave leaves while every shard lacks a leader.
const MOST_UNSENT: usize = 1 << 17;

#[derive(Default)]
pub struct WaitTimer {
    /// When each commit arrived that has been started since the last wave, and when that wave left.
    unsent: Vec<Moment>,
    last_wave: Moment,
    /// From the last that has been applied: each entry's index, and when it was closed.
    entries: VecDeque<(u64, Moment)>,
}

impl WaitTimer {
    pub fn note_started(&mut self, arrived: Moment) {
        if self.unsent.len() < MOST_UNSENT {
            self.unsent.push(arrived);
        }
    }

    /// To be called before the turn's commits are started.
    pub fn look_for_a_wave(&mut self, cx: &mut Context) {
        let left = cx.shared.waves.last_wave();
        if std::mem::replace(&mut self.last_wave, left) != left {
            self.unsent.drain(..).for_each(|arrived| cx.stats.waits.wave.record(left - arrived));
        }
    }

    /// To be called before the entry is proposed.
    pub fn note_entry(&mut self, cx: &Context) {
        self.forget_applied(cx);
        self.entries.push_back((cx.replica.last_index() + 1, cx.now));
    }

    /// To be called while the outcome's entry is applied.
    pub fn note_decided(&mut self, proposed: Moment, cx: &mut Context) {
        self.forget_applied(cx);
        if let Some(&(_, closed)) = self.entries.front() {
            cx.stats.waits.entry.record(closed - proposed);
            cx.stats.waits.replicate.record(cx.now - closed);
        }
    }

    fn forget_applied(&mut self, cx: &Context) {
        while self.entries.pop_front_if(|it| it.0 < cx.replica.applied_index()).is_some() {}
    }
}
