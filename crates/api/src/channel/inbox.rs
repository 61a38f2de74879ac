//! The node's end of the channel.

use std::collections::BTreeSet;
use std::sync::{Arc, atomic::Ordering::Acquire};
use std::{task::Waker, time::Duration};

use ledgerline_model::{Topology, TxnId};
use ledgerline_protocol::{Request, RequestId, Response, Unavailable, timing::PROMISE};
use slab::Slab;
use tokio::time::Instant;

use super::{Delivery, Letter, Mailbox, Shared, Shed, lock};
use super::{queue::Waiting, warrant::Warrant, window::Counted};
use crate::{blame::Sent, doubts::Doubts, limits::answers};

/// A review looks at every request, so callers that keep leaving cause one only this often.
pub const DEPARTURES_EVERY: Duration = Duration::from_millis(250);
const PLACE_BITS: u32 = 24;

pub struct Inbox {
    shared: Arc<Shared>,
    taken: Vec<Waiting>,
    /// `None` for one that has been withdrawn, until the node has answered it too.
    unanswered: Slab<Option<Begun>>,
    /// A request's id is this, then its place in `unanswered`. Places are reused at once, and a
    /// late message about an earlier request must not be taken for the answer to a new one.
    serial: u64,
    /// No warrant of the unanswered lapses before this.
    first_lapse: Option<Instant>,
    last_review: Instant,
    to_wake: Vec<Waker>,
}

struct Begun {
    id: RequestId,
    mailbox: Mailbox,
    tag: u64,
    about: Option<TxnId>,
    doubts: Doubts,
    sent: Sent,
    warrant: Warrant,
    counted: Counted,
}

impl Inbox {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            taken: Vec::new(),
            unanswered: Slab::new(),
            serial: 0,
            first_lapse: None,
            last_review: Instant::now(),
            to_wake: Vec::new(),
        }
    }

    /// One turn's requests, each with what is left of its timeout. If more are waiting, the node is
    /// woken again. The node must call this in every turn, or it counts as stuck.
    pub fn drain(&mut self) -> impl Iterator<Item = (RequestId, Request, Duration)> {
        let mut queue = lock(&self.shared.queue);
        queue.take(&mut self.taken);
        let has_more = !queue.is_empty();
        drop(queue);
        if has_more {
            (self.shared.wake)();
        }
        let now = Instant::now();
        *lock(&self.shared.last_turn) = now;
        let phase = *self.shared.phase.borrow();
        let Self { shared, taken, unanswered, serial, first_lapse, to_wake, .. } = self;
        taken.drain(..).filter_map(move |Waiting { mailbox, letter, since, .. }| {
            if let Request::Commit(plan) = &letter.request {
                plan.prefetch_branches();
            }
            let about = letter.about();
            let (Letter { tag, request, timeout, counted, doubts, sent }, lease) =
                (letter, mailbox.lease());
            let (warrant, mut timeout) =
                (Warrant::of(&request), timeout.saturating_sub(now - since));
            let refusal = match warrant.may_begin(&mailbox, phase, now) {
                Err(refusal) => Some(Delivery::new(tag, refusal)),
                Ok(()) => timeout.is_zero().then(|| shared.shed(tag, Shed::TimedOutInQueue)),
            };
            if let Some(refusal) = refusal {
                to_wake.extend(mailbox.deliver(refusal));
                return None;
            }
            if let Some(end) = warrant.end(lease) {
                *first_lapse = Some(first_lapse.map_or(end, |first| first.min(end)));
                // Its caller should hear how it ended before the lease does.
                if end - now < PROMISE {
                    timeout = timeout.min(end - now);
                }
            }
            let place = unanswered.vacant_key() as u64;
            assert!(place < 1 << PLACE_BITS, "the node bounds the requests that it keeps");
            *serial += 1;
            let id = RequestId(*serial << PLACE_BITS | place);
            unanswered.insert(Some(Begun {
                id,
                mailbox,
                tag,
                about,
                doubts,
                sent,
                warrant,
                counted,
            }));
            Some((id, request, timeout))
        })
    }

    /// Answers the requests that may not go on. The node must drop them before it does more work.
    pub fn withdraw(&mut self) -> BTreeSet<RequestId> {
        let (now, mut withdrawn) = (Instant::now(), BTreeSet::new());
        let has_lapsed = self.first_lapse.is_some_and(|lapse| lapse <= now);
        let has_departures = now - self.last_review >= DEPARTURES_EVERY
            && self.shared.has_departures.swap(false, Acquire);
        if !self.shared.needs_review.swap(false, Acquire) && !has_lapsed && !has_departures {
            return withdrawn;
        }
        self.last_review = now;
        let phase = *self.shared.phase.borrow();
        self.first_lapse = None;
        for (_, place) in &mut self.unanswered {
            let Some(Begun { id, mailbox, tag, warrant, .. }) = place else { continue };
            let lease = mailbox.lease();
            if let Err(cause) = warrant.may_go_on(mailbox, phase, now) {
                let delivery = Delivery::new(*tag, Response::Unavailable(cause));
                self.to_wake.extend(mailbox.deliver(delivery));
                withdrawn.insert(*id);
                *place = None;
            } else {
                self.first_lapse = self.first_lapse.into_iter().chain(warrant.end(lease)).min();
            }
        }
        withdrawn
    }

    /// So many of the node's transactions wait for a key, and distance and the logs add so much to every commit.
    pub fn set_harmless_waits(&mut self, parked: usize, [distance, logs]: [Duration; 2]) {
        let mut windows = lock(&self.shared.windows);
        windows.set_parked(parked);
        windows.allow_for_distance(distance);
        windows.allow_for_logs(logs, self.shared.now());
    }

    /// The node must have it already, because requests are planned by it.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        *lock(&self.shared.topology) = Some(topology);
    }

    pub fn set_date(&mut self, unix_ms: Option<u64>) {
        *lock(&self.shared.date) = unix_ms.map(|it| (it, Instant::now()));
    }

    pub fn set_latest_date(&mut self, unix_ms: Option<u64>) {
        *lock(&self.shared.latest_date) = unix_ms.map(|it| (it, Instant::now()));
    }

    /// Delivers one turn's responses. A read's answer for which there is no room is dropped.
    pub fn respond(&mut self, responses: impl IntoIterator<Item = (RequestId, Response)>) {
        for (id, response) in responses {
            let begun = self.unanswered.remove((id.0 % (1 << PLACE_BITS)) as usize);
            let Some(Begun { mailbox, tag, about, doubts, sent, counted, .. }) = begun else {
                continue;
            };
            counted.end(&response);
            if let (Response::Unavailable(Unavailable::Congested), Some(id)) = (&response, about) {
                self.shared.held_off.insert(id.to_bytes(), self.shared.now());
            }
            let mut delivery = Delivery { about, doubts, sent, ..Delivery::new(tag, response) };
            if let bytes @ 1.. = delivery.bytes() {
                delivery.charge = answers::admit(&self.shared.answers, mailbox.answers(), bytes);
                if delivery.charge.is_none() {
                    delivery = self.shared.shed(tag, Shed::AnswersUncollected);
                }
            }
            self.to_wake.extend(mailbox.deliver(delivery));
        }
        self.to_wake.drain(..).for_each(Waker::wake);
    }
}
