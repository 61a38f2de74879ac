//! Offers the timers that are due to a coordinator, again and again until each is gone.
//!
//! The shard reads no wall clock. While it has timers it asks the coordinators for the date, in turn, and makes
//! its offers to whichever answered last. A *cursor* passes over the schedule once, in order of deadline, so the
//! rows of timers that have ended are not read again. Whatever needs an offer behind it waits in a queue.
//!
//! Each [`Kind`] of offer has a window of its own, so timers that wait for a shard that is away hold up no others.
//! Nor do their first offers: once one has timed out, those that need the same shards get only half of that window.
//! Those that are offered again wait in [`Lines`].

use std::collections::{BTreeMap, btree_map::Entry};
use std::{ops::ControlFlow, time::Duration};

use bytes::Bytes;
use ledgerline_model::{Date, NodeId};
use ledgerline_protocol::timing::FIRING_TIMEOUT;
use ledgerline_protocol::work::{self, Allowance, Work};
use ledgerline_protocol::{Every, Moment, Timer, TimerOffer, ToCoordinator, probe};
use ledgerline_replica::Fetches;
use ledgerline_storage::{Fault, Pins};

use super::Context;
use super::lines::{Line, Lines};
use crate::locks::Ticket;
use crate::mvcc::key::{self, Key, SCHEDULE};
use crate::mvcc::version::Value;
use crate::mvcc::view::{self, BYTE_WORK};

/// Under which it waits for the disk. No request has it.
pub const TICKET: Ticket = 0;
/// The offers of one kind that may be outstanding.
const WINDOW: usize = 1_024;
const WINDOW_BYTES: usize = 2 << 20;
/// How often it asks for the date while a deadline is near, and otherwise.
const ASK_OFTEN: Duration = Duration::from_millis(50);
const ASK_SELDOM: Duration = Duration::from_secs(1);
const NEAR_MS: u64 = 2_000;
/// The coordinators' date moves in jumps of a quarter of a second. The timers of a whole jump would fill the window,
/// and stand ahead of every sale in their shards. So the shard follows in steps, a little faster than time passes.
const STEP_MS: u64 = 10;
const PACE: f64 = 1.5;
const MOST_BEHIND_MS: u64 = 300;
const PINNED_BYTES: usize = 4 << 20;
/// The estimated cost of an offer, apart from its lookup and its bytes.
const OFFER_WORK: Work = 300;

#[derive(Clone, Copy)]
enum Kind {
    Due,
    Cancelled,
    Repeated,
}

pub struct Offers {
    cursor: Key,
    /// Of the first timer from the cursor on, or earlier. `None` if there is none.
    next_due: Option<Date>,
    /// Whether any timer has been seen in this term.
    has_timers: bool,
    /// The lowest key behind the cursor for which its queue had no room.
    overlooked: Option<Key>,
    queues: [Queue; 3],
    most_queued: usize,
    outstanding: BTreeMap<Key, Offered>,
    /// The shards of each offer that has lately timed out, and when.
    stuck: BTreeMap<Line, Moment>,
    /// What the coordinator that answered last said.
    told: Date,
    /// How far it has followed that, and when it took the last step.
    date: Date,
    stepped: Moment,
    coordinator: Option<NodeId>,
    asked: (Moment, usize),
    is_answered: bool,
    expiring: Every,
    is_fetching: bool,
    pins: Pins,
}

#[derive(Default)]
struct Queue {
    keys: Lines,
    outstanding: usize,
    outstanding_bytes: usize,
}

impl Queue {
    fn is_half_full(&self) -> bool {
        2 * self.outstanding >= WINDOW || 2 * self.outstanding_bytes >= WINDOW_BYTES
    }
}

struct Offered {
    kind: Kind,
    line: Line,
    timer: Bytes,
    at: Moment,
}

impl Offers {
    pub fn new(most_queued: usize) -> Self {
        Self {
            cursor: Key::from_bytes(&SCHEDULE),
            next_due: Some(Date(0)),
            has_timers: false,
            overlooked: None,
            queues: Default::default(),
            most_queued,
            outstanding: BTreeMap::new(),
            stuck: BTreeMap::new(),
            told: Date(0),
            date: Date(0),
            stepped: Moment::default(),
            coordinator: None,
            asked: Default::default(),
            is_answered: false,
            expiring: Every::new(ASK_OFTEN),
            is_fetching: false,
            pins: Pins::default(),
        }
    }

    /// A commit has written or deleted this key.
    #[inline]
    pub fn note_row(&mut self, key: &[u8], exists: bool) {
        if !key.starts_with(&SCHEDULE) {
        } else if exists {
            let kind = if key::due(key).is_some() { Kind::Due } else { Kind::Cancelled };
            self.want(Key::from_bytes(key), (kind, None));
        } else if let Some(offered) = self.outstanding.remove(key) {
            self.settle(&offered);
            self.queues[offered.kind as usize].keys.note_success(offered.line);
        }
    }

    pub fn handle_date(&mut self, from: NodeId, told: Date) {
        // A new leader's timers are late already.
        self.date = self.coordinator.map_or(told, |_| self.date.min(told));
        (self.coordinator, self.told, self.is_answered) = (Some(from), told, true);
    }

    pub fn handle_fetched(&mut self) {
        self.is_fetching = false;
    }

    /// Does a slice. Returns whether it could use another.
    pub fn turn(&mut self, fetches: &mut Fetches, cx: &mut Context) -> Result<bool, Fault> {
        if !self.has_timers && self.next_due.is_none() || self.is_fetching {
            return Ok(false);
        }
        self.follow_date(cx.now);
        self.expire(cx);
        let (slice, mut offers) = (Allowance::of(cx.setup.tuning.slice_work), Vec::new());
        let mut pins = std::mem::take(&mut self.pins);
        let has_more = match pins.lend(|| self.gather(slice, &mut offers, cx)) {
            Err(Fault::Miss(mut miss)) => {
                pins.add(&mut miss, PINNED_BYTES - pins.bytes());
                fetches.wait(TICKET, miss);
                (self.is_fetching, self.pins) = (true, pins);
                false
            }
            result => result?,
        };
        if let Some(to) = self.coordinator.filter(|_| !offers.is_empty()) {
            cx.out.push((to, ToCoordinator::Timers(offers).into()));
        }
        self.ask_for_date(cx);
        Ok(has_more)
    }

    fn follow_date(&mut self, now: Moment) {
        let step_ms = (now - self.stepped).mul_f64(PACE).as_millis() as u64;
        if step_ms >= STEP_MS {
            let behind_ms = (self.told.0 - self.date.0).saturating_sub(step_ms).min(MOST_BEHIND_MS);
            (self.date, self.stepped) = (Date(self.told.0 - behind_ms), now);
        }
    }

    fn want(&mut self, key: Key, place: (Kind, Line)) {
        let due = key::due(&key).unwrap_or(Date(0));
        self.has_timers = true;
        // The cursor is beyond the date only if the date has gone back.
        if key >= self.cursor || due > self.date {
            self.return_to(key);
        } else {
            self.enqueue(key, place);
        }
    }

    fn enqueue(&mut self, key: Key, (kind, line): (Kind, Line)) {
        let queue = &mut self.queues[kind as usize].keys;
        if queue.len < self.most_queued {
            queue.push(line, key);
        } else if self.overlooked.as_ref().is_none_or(|lowest| key < *lowest) {
            self.overlooked = Some(key);
        }
    }

    fn return_to(&mut self, key: Key) {
        let due = key::due(&key).unwrap_or(Date(0));
        self.next_due = Some(self.next_due.map_or(due, |next| next.min(due)));
        if key < self.cursor {
            self.cursor = key;
        }
    }

    fn settle(&mut self, offered: &Offered) {
        let queue = &mut self.queues[offered.kind as usize];
        queue.outstanding -= 1;
        queue.outstanding_bytes -= offered.timer.len();
    }

    fn expire(&mut self, cx: &Context) {
        let now = cx.now;
        if !self.expiring.is_due(now) {
            return;
        }
        self.stuck.retain(|_, at| now - *at < 2 * FIRING_TIMEOUT);
        let late = self.outstanding.extract_if(.., |_, it| now - it.at >= FIRING_TIMEOUT);
        for (key, offered) in Vec::from_iter(late) {
            probe!("a timer is offered again");
            self.settle(&offered);
            let line = line_of(&offered.timer, cx);
            self.stuck.insert(line.clone(), now);
            let kind = if key::due(&key).is_some() { Kind::Repeated } else { Kind::Cancelled };
            self.want(key, (kind, line));
        }
        if !self.has_more_due()
            && let Some(key) = self.overlooked.take()
        {
            self.return_to(key);
        }
    }

    fn ask_for_date(&mut self, cx: &mut Context) {
        let is_busy = self.queues.iter().any(|it| it.outstanding + it.keys.len > 0);
        let period = match self.next_due.filter(|_| self.has_timers) {
            None if !is_busy => return,
            // Several dead coordinators in a row would otherwise leave the date seconds behind.
            Some(next) if !is_busy && self.is_answered && next.0 > self.date.0 + NEAR_MS => {
                ASK_SELDOM
            }
            _ => ASK_OFTEN,
        };
        let (last, round) = &mut self.asked;
        if cx.now - *last >= period {
            (*last, *round, self.is_answered) = (cx.now, *round + 1, false);
            let coordinators = cx.setup.topology.coordinators();
            let to =
                coordinators[(*round + usize::from(cx.replica.group().0)) % coordinators.len()];
            cx.out.push((to, ToCoordinator::WhatDate.into()));
        }
    }

    fn may_offer(&self, kind: Kind) -> bool {
        let Queue { ref keys, outstanding, outstanding_bytes } = self.queues[kind as usize];
        // Nobody waits for a clearing, and it takes the time of the shards that the firings need.
        let gives_way = matches!(kind, Kind::Cancelled)
            && self.has_more_due()
            && keys.len < self.most_queued * 3 / 4;
        let has_room = outstanding < WINDOW && outstanding_bytes < WINDOW_BYTES;
        self.coordinator.is_some() && has_room && !gives_way
    }

    fn has_more_due(&self) -> bool {
        self.next_due.is_some_and(|next| next <= self.date)
    }

    /// Returns whether the slice ran out.
    fn gather(
        &mut self,
        slice: Allowance,
        offers: &mut Vec<TimerOffer>,
        cx: &Context,
    ) -> Result<bool, Fault> {
        let mut has_more = self.has_more_due()
            && (!self.has_timers || self.may_offer(Kind::Due))
            && self.advance(slice, offers, cx)?;
        for kind in [Kind::Due, Kind::Repeated, Kind::Cancelled] {
            let slice = Allowance::of(cx.setup.tuning.slice_work);
            while self.may_offer(kind)
                && let Some((line, key)) = self.queues[kind as usize].keys.peek()
            {
                cx.replica.table().values(&key, |row| {
                    if let Some(Value::Blob(timer)) = view::decode(row).value {
                        self.offer(key.clone(), &timer, (kind, line.clone()), cx, offers);
                    }
                    ControlFlow::Break(())
                })?;
                self.queues[kind as usize].keys.pop(line);
                if slice.is_spent() {
                    has_more = true;
                    break;
                }
            }
        }
        Ok(has_more)
    }

    /// Moves the cursor to the first timer that cannot be offered now, unless the slice runs out.
    fn advance(
        &mut self,
        slice: Allowance,
        offers: &mut Vec<TimerOffer>,
        cx: &Context,
    ) -> Result<bool, Fault> {
        let mut rows = cx.replica.table().seek(&self.cursor)?;
        while let Some((key, row)) = rows.row().filter(|(key, _)| key.starts_with(&SCHEDULE)) {
            let key = Key::from_bytes(key);
            let due = key::due(&key).unwrap_or(Date(0));
            if due > self.date || !self.may_offer(Kind::Due) {
                (self.cursor, self.next_due, self.has_timers) = (key, Some(due), true);
                return Ok(false);
            }
            if let Some(Value::Blob(timer)) = view::decode(row).value {
                self.offer(key.clone(), &timer, (Kind::Due, None), cx, offers);
            }
            self.cursor = key.clone().then(&[0]);
            rows.skip(&key)?;
            if slice.is_spent() {
                return Ok(true);
            }
        }
        self.next_due = None;
        Ok(false)
    }

    fn offer(
        &mut self,
        key: Key,
        timer: &[u8],
        (kind, line): (Kind, Line),
        cx: &Context,
        offers: &mut Vec<TimerOffer>,
    ) {
        let bytes = timer.len();
        work::charge(OFFER_WORK + BYTE_WORK * bytes as Work);
        self.has_timers = true;
        if matches!(kind, Kind::Due)
            && !self.stuck.is_empty()
            && self.queues[kind as usize].is_half_full()
            && let line = line_of(timer, cx)
            && self.stuck.contains_key(&line)
        {
            self.enqueue(key, (Kind::Repeated, line));
        } else if let Entry::Vacant(entry) = self.outstanding.entry(key) {
            let (is_cancelled, timer) =
                (key::due(entry.key()).is_none(), Bytes::copy_from_slice(timer));
            offers.push(TimerOffer { is_cancelled, timer: timer.clone() });
            entry.insert(Offered { kind, line, timer, at: cx.now });
            let queue = &mut self.queues[kind as usize];
            queue.outstanding += 1;
            queue.outstanding_bytes += bytes;
        }
    }
}

fn line_of(timer: &[u8], cx: &Context) -> Line {
    work::charge(OFFER_WORK + BYTE_WORK * timer.len() as Work);
    let topology = &cx.setup.topology;
    let store = &topology.stores()[topology.find_group(cx.replica.group())?.store()?];
    Some(Timer::decode(timer, topology)?.0.shards(&store.name, topology).into())
}
