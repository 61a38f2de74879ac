//! Keeps an overloaded cluster committing.
//!
//! Only so many attempts are out at the shards at once. More would not make them any faster, but
//! would hold keys for longer, and in the end time out and waste what had been done. The rest wait
//! here, where waiting costs nothing. The queue may grow long for a moment, as during an election,
//! but if it stays, it is kept short and newcomers are turned away at once.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{GroupId, Outcome, Reason};
use ledgerline_protocol::{Moment, probe};

use super::{Context, Driver, attempt::Attempt};
use crate::Shared;

/// The window is what gets decided in this time, but at least a quarter of the most allowed.
const WINDOW_TIME: Duration = Duration::from_millis(120);
/// How old the queue may get in a burst, and how long a burst may last.
const BURST_WAIT: Duration = Duration::from_millis(1_200);
const BURST_LENGTH: Duration = Duration::from_millis(1_500);
/// A shard that owes a reply and has said nothing for this long is not busy but away.
const SILENT_AFTER: Duration = Duration::from_millis(150);

pub struct Admission {
    queue: VecDeque<(Moment, Box<Attempt>)>,
    /// When the queue began to be needed, and when it last was.
    crowded: (Moment, Moment),
    /// Indexed by group: when the shard last replied, and to how recent an attempt.
    heard: Vec<(Moment, u64)>,
    /// Attempts that are waiting for something other than capacity, and so take none.
    parked: usize,
    /// How many attempts may be out.
    window: usize,
    /// Since when, and how many.
    decided: (Moment, usize),
}

impl Admission {
    pub fn new(shared: &Shared) -> Self {
        let heard = vec![(shared.clock.now, 0); shared.topology.groups().len()];
        Self {
            queue: VecDeque::new(),
            crowded: Default::default(),
            heard,
            parked: 0,
            window: shared.tuning.attempts.div_ceil(2),
            decided: (shared.clock.now, 0),
        }
    }

    pub fn is_shedding(&self, now: Moment) -> bool {
        let is_burst = now - self.crowded.0 < BURST_LENGTH;
        let is_long = self.queue.len() >= self.window * if is_burst { 10 } else { 1 };
        is_long || self.queue.front().is_some_and(|(since, _)| now - *since > BURST_WAIT)
    }

    pub fn note_decided(&mut self, now: Moment, most: usize) {
        let (since, count) = &mut self.decided;
        *count += 1;
        if now - *since >= WINDOW_TIME {
            let lately = *count as f64 * WINDOW_TIME.div_duration_f64(now - *since);
            self.window = self.window.midpoint(lately as usize).clamp(most.div_ceil(4), most);
            self.decided = (now, 0);
        }
    }

    pub fn note_reply(&mut self, shard: GroupId, sequence: u64, now: Moment) {
        let heard = &mut self.heard[usize::from(shard.0)];
        *heard = (now, heard.1.max(sequence));
    }
}

impl Driver {
    pub(super) fn admit(&mut self, attempt: Box<Attempt>, cx: &mut Context) {
        if self.admission.queue.is_empty() && self.has_room() {
            return self.begin(attempt, cx);
        }
        probe!("a transaction waits to be admitted");
        let (began, last) = &mut self.admission.crowded;
        if cx.now - *last > BURST_LENGTH {
            *began = cx.now;
        }
        *last = cx.now;
        self.admission.queue.push_back((cx.now, attempt));
    }

    pub(super) fn admit_queued(&mut self, cx: &mut Context) {
        while let Some((_, next)) = self.admission.queue.front()
            && let expired = next.deadline <= cx.now
            && (expired || self.has_room())
        {
            let (_, attempt) = self.admission.queue.pop_front().expect("it was just here");
            let (txn, digest) = (attempt.plan.key, attempt.plan.digest);
            if self.pending.get(&txn).is_none_or(|pending| pending.proposed.is_some()) {
                probe!("a transaction is cancelled before it is admitted");
            } else if expired {
                self.propose(
                    txn,
                    Some(digest),
                    Outcome::Aborted { reason: Reason::Busy, op: None },
                    cx,
                );
            } else {
                self.begin(attempt, cx);
            }
        }
    }

    /// One absent shard or one contended key must not keep everybody else out.
    pub(super) fn count_parked(&mut self, now: Moment) {
        let parked = self.attempts.iter().filter(|(sequence, attempt)| {
            attempt.awaited_shards().any(|shard| {
                let (heard_at, latest) = self.admission.heard[usize::from(shard.0)];
                let is_away = now - heard_at.max(attempt.began) > SILENT_AFTER;
                is_away || attempt.is_validating() && latest > **sequence
            })
        });
        self.admission.parked = parked.count();
    }

    fn has_room(&self) -> bool {
        self.attempts.len() < self.admission.window + self.admission.parked
    }
}
