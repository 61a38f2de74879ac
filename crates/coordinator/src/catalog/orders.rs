//! Sees that an order to the catalog's leader acts at most once, in time, and not after one that takes it back.
//!
//! A gateway sends an order again while it has no answer, and any copy may be held up. So the leader remembers the
//! orders that it has heard, and gives a copy the first one's answer. An order's timestamp covers the rest: it says
//! which leader the order is for, when its caller gives up, and which of two orders is the later. An order that had to
//! wait for its timestamp may be older than that says, so it also yields to those that were heard during the wait.
//! Of those that earlier leaders heard, the log has the [precedents](super::precedents).
//!
//! Changes to the registry have no timestamp. They name the removals that they have seen instead.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::layout::Change;
use ledgerline_model::{Timestamp, limits};
use ledgerline_protocol::{Moment, Request, Response, StampedOrder, Unavailable, codec};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::precedents::{Precedent, Precedents};
use crate::{Caller, Shared};

const REMEMBERED: usize = 1_024;
/// So closely it knows when a timestamp was issued.
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// An order may have waited so long for this leader. Or else every change of leader would fail some.
const ELECTION: Duration = Duration::from_secs(2);
/// It says nothing of what became of the order, which an earlier leader may have carried out.
pub const TOO_LATE: Response = Response::Unavailable(Unavailable::TimedOut);

#[derive(Default)]
pub struct Orders {
    /// Oldest first, after so many that have been forgotten.
    heard: VecDeque<Heard>,
    forgotten: u64,
    /// No order with this timestamp or a lower one may act.
    floor: Timestamp,
    /// It remembers every order that any leader has heard since then.
    remembers_from: Option<Moment>,
    /// The next timestamp to be issued, at moments as far back as any caller waits.
    samples: VecDeque<(Timestamp, Moment)>,
    /// As they were when the term began.
    inherited: Precedents,
    /// For the next entry.
    pub unlogged: Vec<Precedent>,
}

struct Heard {
    caller: Caller,
    digest: u64,
    at: Option<Timestamp>,
    when: Moment,
    stance: Option<Stance>,
    answer: Option<Response>,
}

/// Hashes of what an order is about, and of what it wants for that.
#[derive(Clone, Copy)]
struct Stance(u64, u64);

/// An order that is owed an answer.
#[derive(Clone, Copy)]
pub struct Ticket {
    caller: Caller,
    number: u64,
    deadline: Moment,
    /// It must change nothing.
    pub is_late: bool,
    /// What to log of it, if it is carried out.
    pub precedent: Option<Precedent>,
}

/// Orders of one kind that wait for the log. A full queue refuses only its own kind.
pub struct Queue<T, const MOST: usize>(pub VecDeque<(Ticket, T)>);

impl Orders {
    pub fn new(inherited: Precedents) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// `next` is the timestamp that the leader will issue next.
    pub fn advance(&mut self, next: Timestamp, now: Moment) {
        self.remembers_from.get_or_insert(now);
        while let Some((old, _)) = self.samples.pop_front_if(|it| now - it.1 > limits::TIMEOUT) {
            self.floor = self.floor.max(Timestamp(old.0 - 1));
        }
        if self.samples.back().is_none_or(|last| now - last.1 >= SAMPLE_PERIOD) {
            self.samples.push_back((next, now));
        }
    }

    /// Returns the order without its timestamp, unless it is a copy, or for a later leader.
    pub fn admit(
        &mut self,
        (caller, request, timeout): (Caller, Request, Duration),
        next: Timestamp,
        shared: &mut Shared,
    ) -> Option<(Ticket, Request)> {
        let (now, digest) = (shared.clock.now, hash(&request));
        self.advance(next, now);
        if let Some(first) =
            self.heard.iter().rfind(|it| (it.caller, it.digest) == (caller, digest))
        {
            first.answer.iter().for_each(|answer| shared.respond(caller, answer.clone()));
            return None;
        }
        let waited = if let Request::Aged(_, it) = request { it } else { Duration::ZERO };
        let (request, at, issued_by, deadline) = match request {
            Request::Stamped(it) | Request::Aged(it, _) if it.at >= next => return None,
            Request::Stamped(it) | Request::Aged(it, _) => {
                let StampedOrder { order, at, patience } = *it;
                let issued_by = self.samples.iter().find(|it| it.0 > at).map_or(now, |it| it.1);
                (order.into(), Some(at), issued_by, issued_by + patience)
            }
            request => (request, None, now, now + timeout),
        };
        let stance = Stance::of(&request);
        let began_before = |then: Moment, waited: Duration| {
            takes_away(&request) && !waited.is_zero() && then + waited > issued_by
        };
        let is_late = |at: Timestamp| {
            let mut later =
                self.heard.iter().filter(|it| it.at > Some(at) || began_before(it.when, waited));
            at.term() < next.term()
                || deadline <= now
                || at <= self.floor
                || self
                    .remembers_from
                    .is_some_and(|it| began_before(it, waited.saturating_sub(ELECTION)))
                || stance
                    .and_then(|it| self.inherited.last_kept(it.0))
                    .is_some_and(|it| began_before(it, waited))
                || later.any(|it| it.stance.zip(stance).is_some_and(|(a, b)| a.opposes(b)))
        };
        let (number, is_late) = (self.forgotten + self.heard.len() as u64, at.is_some_and(is_late));
        // A late one may still be told that it would change nothing.
        let deadline = if is_late { now + timeout } else { deadline };
        self.heard.push_back(Heard { caller, digest, at, when: now, stance, answer: None });
        if self.heard.len() > REMEMBERED
            && let Some(oldest) = self.heard.pop_front()
        {
            self.floor = self.floor.max(oldest.at.unwrap_or_default());
            (self.remembers_from, self.forgotten) = (Some(oldest.when), self.forgotten + 1);
        }
        let at = if let Request::PinBegun(_, began) = request { Some(began) } else { at };
        let takes_away = takes_away(&request);
        let precedent = stance.zip(at).map(|(it, at)| Precedent { subject: it.0, at, takes_away });
        Some((Ticket { caller, number, deadline, is_late, precedent }, request))
    }

    /// No timestamp from this one on is older than that.
    pub fn issued_within(&self, age: Duration, now: Moment) -> Timestamp {
        self.samples.iter().find(|it| now - it.1 <= age).map_or(Timestamp::MAX, |it| it.0)
    }

    pub fn has_led_for(&self, duration: Duration, now: Moment) -> bool {
        self.samples.front().is_some_and(|it| now - it.1 >= duration)
    }

    pub fn answer(&mut self, ticket: Ticket, response: Response, shared: &mut Shared) {
        if let Some(place) = ticket.number.checked_sub(self.forgotten) {
            self.heard[place as usize].answer = Some(response.clone());
        }
        shared.respond(ticket.caller, response);
    }

    pub fn enqueue<T, const MOST: usize>(
        &mut self,
        (ticket, order): (Ticket, T),
        queue: &mut Queue<T, MOST>,
        shared: &mut Shared,
    ) {
        if queue.0.len() < MOST {
            queue.0.push_back((ticket, order));
        } else {
            self.answer(ticket, Response::Unavailable(Unavailable::Overloaded), shared);
        }
    }
}

impl Stance {
    /// `None` if no order takes this one back. Removals and successions can name the same nodes or shards in
    /// several ways, so each kind counts as one subject.
    fn of(request: &Request) -> Option<Self> {
        match request {
            Request::Pin(it) | Request::PinBegun(it, _) => {
                Some(Self(hash(&(it.app, &it.name)), hash(&(it.ttl_s, it.snapshot))))
            }
            Request::Reshape(change) => match &**change {
                Change::RemoveHost(it) => Some(Self(hash(&"removal"), it.cancel.into())),
                Change::Replace(it, _) => Some(Self(hash(&"succession"), it.cancel.into())),
                Change::OldDisks(it) => Some(Self(hash(&"old disks"), hash(it))),
                Change::AddHost(_)
                | Change::AddStore(..)
                | Change::AddCoordinators(_)
                | Change::SetHomes(_)
                | Change::AddGroups(_)
                | Change::Upgrade(_) => None,
            },
            _ => None,
        }
    }

    fn opposes(self, other: Self) -> bool {
        self.0 == other.0 && self.1 != other.1
    }
}

impl<T, const MOST: usize> Default for Queue<T, MOST> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const MOST: usize> Queue<T, MOST> {
    /// Whoever has been told of a timeout does not expect the order to act whenever the log moves again.
    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|(ticket, _)| now < ticket.deadline);
    }
}

/// Whether it could do harm that its caller has since tried to prevent.
fn takes_away(request: &Request) -> bool {
    match request {
        Request::Pin(it) | Request::PinBegun(it, _) => it.ttl_s == 0,
        Request::Reshape(change) => match &**change {
            Change::RemoveHost(it) => !it.cancel,
            Change::Replace(it, _) => !it.cancel,
            Change::OldDisks(it) => it.old_disks.is_some(),
            _ => false,
        },
        _ => false,
    }
}

fn hash(value: &impl Serialize) -> u64 {
    xxh3_64(&codec::encode(value))
}
