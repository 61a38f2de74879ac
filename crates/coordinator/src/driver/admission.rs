//! Keeps an overloaded cluster committing.
//!
//! Only so many attempts are out at the shards at once. More would not make them any faster, but
//! would hold keys for longer, and in the end time out and waste what had been done. The rest wait
//! here, in order, where waiting costs nothing. That is all that a burst or an election needs.
//!
//! A queue that gets too old or too large means *overload*. It is then kept short, and newcomers are
//! turned away at once. They come back, again and again, and soon outnumber those who ask for the
//! first time. So until they have had time to give up, old ids get only a small part of the window:
//! too little to make fresh ones wait.
//!
//! An *outage* fills the queue too, but its crowd is one that the cluster can work off. So after
//! one, old ids get all the room that fresh ones leave.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{GroupId, Outcome, Reason, Term};
use ledgerline_protocol::{Moment, probe};

use super::{Context, Driver, attempt::Attempt};
use crate::Shared;

/// The window is what gets decided in this time, but at least an eighth of the most allowed.
const WINDOW_TIME: Duration = Duration::from_millis(200);
/// How old the queue may get in a burst, and how many windows long. In an overload it is one.
const BURST_WAIT: Duration = Duration::from_millis(1_500);
const BURST_WINDOWS: usize = 8;
/// For how long an overload or an outage is remembered.
const AFTERMATH: Duration = Duration::from_secs(10);
/// The part of the window that old ids may take after an overload.
const OLD_PART: usize = 64;
/// A shard that owes a reply and has said nothing for this long is not busy but away.
const SILENT_AFTER: Duration = Duration::from_millis(150);
/// It is an outage if half a window of attempts have been out for this long.
const STUCK_AFTER: Duration = Duration::from_millis(600);

pub struct Admission {
    queue: VecDeque<(Moment, Box<Attempt>)>,
    /// When somebody was last turned away from the queue.
    overloaded: Option<Moment>,
    /// When there last was an outage.
    stalled: Option<Moment>,
    /// Ids that were old when they were taken on, and have no outcome yet.
    old: usize,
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
    pub fn new(term: Term, shared: &Shared) -> Self {
        let heard = vec![(shared.clock.now, 0); shared.topology.groups().len()];
        Self {
            queue: VecDeque::new(),
            overloaded: None,
            // Any leader but the first may follow one.
            stalled: (term > Term(1)).then_some(shared.clock.now),
            old: 0,
            heard,
            parked: 0,
            window: shared.tuning.attempts.div_ceil(2),
            decided: (shared.clock.now, 0),
        }
    }

    /// Whether a new id is taken on. `is_full` says that the driver has room for none.
    pub fn takes(&mut self, is_old: bool, is_full: bool, now: Moment) -> bool {
        let is_recent = |moment: Option<Moment>| moment.is_some_and(|at| now - at < AFTERMATH);
        let is_overloaded = is_recent(self.overloaded);
        let has_room_for_old = self.old < self.window.div_ceil(OLD_PART)
            || is_recent(self.stalled) && self.queue.is_empty();
        if is_overloaded && is_old && !has_room_for_old {
            probe!("an old id gives way to fresh ones");
            return false;
        }
        let windows = if is_overloaded || is_full { 1 } else { BURST_WINDOWS };
        if self.queue.len() >= windows * self.window
            || self.queue.front().is_some_and(|(since, _)| now - *since > BURST_WAIT)
        {
            self.overloaded = Some(now);
            return false;
        }
        self.old += usize::from(is_old && !is_full);
        !is_full
    }

    pub fn note_decided(&mut self, was_old: bool, now: Moment, most: usize) {
        self.old -= usize::from(was_old);
        let (since, count) = &mut self.decided;
        *count += 1;
        if now - *since >= WINDOW_TIME {
            let lately = *count as f64 * WINDOW_TIME.div_duration_f64(now - *since);
            // It shrinks slowly, so that a stall does not make its own backlog look like overload.
            let aim = (lately as usize).max(self.window / 2);
            self.window = self.window.midpoint(aim).clamp(most.div_ceil(8), most);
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

    pub(super) fn notice_outage(&mut self, now: Moment) {
        let middle = self.attempts.values().nth(self.admission.window / 2);
        if middle.is_some_and(|attempt| now - attempt.began > STUCK_AFTER) {
            self.admission.stalled = Some(now);
        }
    }

    fn has_room(&self) -> bool {
        self.attempts.len() < self.admission.window + self.admission.parked
    }
}
