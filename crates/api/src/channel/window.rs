//! Holds a stream to its [window](ledgerline_protocol::ClientWindows) while the node is crowded.
//!
//! Calls are counted as the client is asked to count them, so one that keeps to its window notices
//! nothing. The excess of any other is turned away before it is decoded. What the node takes on is then
//! answered in time, and one client's flood leaves the others their shares.
//!
//! A commit that has been [turned away before](super::refusals) has only the room that first tries leave. So those
//! find room as soon as there are fewer of them than the node can serve, however large a crowd is still resending.
//!
//! The lone calls of one HTTP/2 connection [share a window](super::multiplexed) too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_model::{GroupId, Outcome, Reason, limits::WINDOW_STUCK};
use ledgerline_protocol::{ClientWindow, Moment, Response, Unavailable};

use super::refusals::{Id, Refusals};
use super::{Shared, lock};

/// Calls that arrive within this time are counted together.
const GRAIN: Duration = Duration::from_millis(25);
/// Resends may always hold this part of the limit, so that no flood of first tries starves them.
const ASSURED_PART: usize = 8;

/// Each has a window's worth of room, so that no crowd of commits keeps out a question about an id.
#[derive(Clone, Copy)]
pub enum Kind {
    Work,
    Question,
}

#[derive(Clone, Copy)]
enum Class {
    FirstTry,
    Resend,
    Question,
}

#[derive(Default)]
pub struct Window {
    client: ClientWindow,
    /// For each grain of time: when it began, and by [`Class`] how many of its calls still count.
    counts: VecDeque<(Moment, [Arc<AtomicUsize>; 3])>,
    /// Each unanswered question holds that of its decision group, however long it has waited.
    questions: BTreeMap<GroupId, Arc<()>>,
}

/// What the calls that have just arrived may take of a [`Window`].
pub struct Room<'a> {
    window: &'a mut Window,
    now: Moment,
    refusals: &'a Refusals,
    /// Whether resends are told from first tries. A client that has kept to its window orders its own calls.
    ranks: bool,
    /// `None` unless the node is crowded.
    limit: Option<usize>,
    /// By [`Class`]. They matter only if there is a limit.
    counted: [usize; 3],
}

/// A call counts until this is dropped, or until it is stuck.
#[derive(Default)]
pub struct Counted {
    young: Option<Arc<AtomicUsize>>,
    question: Option<Arc<()>>,
}

impl Window {
    pub fn unanswered(&self) -> usize {
        self.client.unanswered()
    }

    /// See [`ClientWindows::update`](ledgerline_protocol::ClientWindows::update).
    pub fn update(&mut self, node: &Shared, unanswered: usize, served: usize) -> usize {
        lock(&node.windows).update(&mut self.client, unanswered, served, node.now())
    }

    pub fn is_a_limit(&self, node: &Shared) -> bool {
        lock(&node.windows).limit(&self.client, node.now()).is_some()
    }

    pub fn room<'a>(&'a mut self, node: &'a Shared) -> Room<'a> {
        let now = node.now();
        while self.counts.pop_front_if(|(since, _)| now - *since >= WINDOW_STUCK).is_some() {}
        if self.counts.back().is_none_or(|(since, _)| now - *since >= GRAIN) {
            self.counts.push_back((now, Default::default()));
        }
        let limit = lock(&node.windows).limit(&self.client, now);
        let count = |class: usize| self.counts.iter().map(|it| it.1[class].load(Relaxed)).sum();
        let counted = limit.map_or([0; 3], |_| [0, 1, 2].map(count));
        let ranks = limit.is_some() && self.client.has_lately_exceeded(now);
        Room { window: self, now, refusals: &node.refusals, ranks, limit, counted }
    }
}

impl Room<'_> {
    /// `None` if the call must be turned away. `id` gives a commit's id, and is called only on a crowded node.
    pub fn take(&mut self, kind: Kind, id: impl FnOnce() -> Option<Id>) -> Option<Counted> {
        let id = self.limit.and_then(|_| id());
        let class = match kind {
            Kind::Question => Class::Question,
            Kind::Work
                if self.ranks && id.is_some_and(|id| self.refusals.contains(id, self.now)) =>
            {
                Class::Resend
            }
            Kind::Work => Class::FirstTry,
        };
        if !self.has_room_for(class) {
            // A client is not asked to hold questions back.
            if let Kind::Work = kind {
                self.window.client.note_excess(self.now);
            }
            id.inspect(|&id| self.refusals.insert(id, self.now));
            return None;
        }
        self.counted[class as usize] += 1;
        let count = &self.window.counts.back().expect("`room` has left one").1[class as usize];
        count.fetch_add(1, Relaxed);
        Some(Counted { young: Some(count.clone()), question: None })
    }

    fn has_room_for(&self, class: Class) -> bool {
        let ([first_tries, resends, questions], Some(limit)) = (self.counted, self.limit) else {
            return true;
        };
        match class {
            Class::FirstTry => first_tries < limit,
            Class::Resend => {
                first_tries + resends < limit || resends < limit.div_ceil(ASSURED_PART)
            }
            Class::Question => questions < limit,
        }
    }

    /// A question waits for nothing but its group, so there it counts until it is answered. A leader that
    /// is behind answers in large batches, and the windows that follow from those would otherwise keep it behind.
    pub fn take_of_group(&mut self, mut counted: Counted, group: GroupId) -> Option<Counted> {
        let questions = self.window.questions.entry(group).or_default();
        (Arc::strong_count(questions) <= self.limit.unwrap_or(usize::MAX)).then(|| {
            counted.question = Some(questions.clone());
            counted
        })
    }
}

impl Counted {
    /// A leader may still be working on a call that has timed out here, so that one goes on counting.
    /// Otherwise short timeouts would let any number of calls through.
    pub fn end(mut self, response: &Response) {
        if matches!(response, Response::Unavailable(Unavailable::TimedOut)) {
            self.young = None;
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.young.iter().for_each(|count| _ = count.fetch_sub(1, Relaxed));
    }
}

/// Whether the response shows what the cluster can do. A commit that ran out of time does not.
pub fn is_served(response: &Response) -> bool {
    match response {
        Response::Decided(Outcome::Aborted { reason: Reason::Unavailable, .. }) => false,
        Response::Blamed(it) => it.reason != Reason::Unavailable,
        Response::Decided(_)
        | Response::Claimed(..)
        | Response::Undecided
        | Response::Gathered(_) => true,
        _ => false,
    }
}
