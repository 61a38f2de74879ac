//! Keeps an overloaded cluster committing.
//!
//! Only so many attempts are out at the shards at once. More would not make them any faster, but
//! would hold keys for longer, and in the end time out and waste what had been done. The rest wait
//! here, in order, where waiting costs nothing. That is all that a burst or an election needs.
//!
//! A queue that gets too old or too large means *overload*. It is then kept short, and newcomers are
//! turned away at once. They come back, again and again, and soon outnumber those who ask for the
//! first time. So until they have had time to give up, old ids get only a small part of the window:
//! enough to use spare capacity, and too little to make fresh ones wait.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{GroupId, Outcome, Reason};
use ledgerline_protocol::{Moment, probe};

use super::{Context, Driver, aftermath::Allowance, attempt::Attempt};
use crate::Shared;

/// The window is what gets decided in this time, but at least an eighth of the most allowed.
const WINDOW_TIME: Duration = Duration::from_millis(200);
/// How old the queue may get in a burst, and how many windows long. In an overload it is one.
const BURST_WAIT: Duration = Duration::from_millis(1_500);
const BURST_WINDOWS: usize = 8;
/// An overload lasts for this long after the queue last turned somebody away.
const AFTERMATH: Duration = Duration::from_secs(10);
/// A shard that owes a reply and has said nothing for this long is not busy but away.
const SILENT_AFTER: Duration = Duration::from_millis(150);

pub struct Admission {
    queue: VecDeque<(Moment, Box<Attempt>)>,
    /// When somebody was last turned away from the queue.
    overloaded: Option<Moment>,
    old: Allowance,
    /// Indexed by group: when the shard last replied, and to how recent an attempt.
    heard: Vec<(Moment, u64)>,
    /// Attempts that are waiting for something other than capacity, and so take none.
    parked: usize,
    /// How many attempts may be out.
    window: usize,
    /// Since when, how many, and how long they took in all.
    decided: (Moment, u32, Duration),
}

impl Admission {
    pub fn new(shared: &Shared) -> Self {
        let heard = vec![(shared.clock.now, 0); shared.topology.groups().len()];
        Self {
            queue: VecDeque::new(),
            overloaded: None,
            old: Allowance::default(),
            heard,
            parked: 0,
            window: shared.tuning.attempts.div_ceil(2),
            decided: (shared.clock.now, 0, Duration::ZERO),
        }
    }

    /// Whether a new id is taken on. `is_full` says that the driver has room for none.
    pub fn takes(&mut self, is_old: bool, is_full: bool, now: Moment) -> bool {
        let is_overloaded = self.overloaded.is_some_and(|at| now - at < AFTERMATH);
        if is_overloaded
            && is_old
            && (!self.queue.is_empty() && self.old.taken >= self.window.div_ceil(64)
                || !self.old.has_room(self.window))
        {
            probe!("an old id gives way to fresh ones");
            return false;
        }
        let windows = if is_overloaded || is_full { 1 } else { BURST_WINDOWS };
        if self.queue.len() >= windows * self.window
            || self.queue.front().is_some_and(|(since, _)| now - *since > BURST_WAIT)
        {
            self.overloaded = Some(now);
            self.old.reset();
            return false;
        }
        self.old.taken += usize::from(is_old && !is_full);
        !is_full
    }

    pub fn note_decided(&mut self, was_old: bool, arrived: Moment, now: Moment, most: usize) {
        self.old.taken -= usize::from(was_old);
        let (since, count, took) = &mut self.decided;
        *count += 1;
        *took += now - arrived;
        if now - *since >= WINDOW_TIME {
            let lately = *count as f64 * WINDOW_TIME.div_duration_f64(now - *since);
            // It shrinks slowly, so that a stall does not make its own backlog look like overload.
            let aim = (lately as usize).max(self.window / 2);
            self.window = self.window.midpoint(aim).clamp(most.div_ceil(8), most);
            self.old.adjust(*took / *count, self.window);
            self.decided = (now, 0, Duration::ZERO);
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
                let busy = Outcome::Aborted { reason: Reason::Busy, op: None };
                self.propose(txn, Some(digest), busy, cx);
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
