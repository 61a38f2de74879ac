//! Holds a stream to its [window](ledgerline_protocol::ClientWindows) while the node is crowded.
//!
//! Calls are counted as the client is asked to count them, so one that keeps to its window notices
//! nothing. The excess of any other is turned away before it is decoded. What the node takes on is then
//! answered in time, and one client's flood leaves the others their shares.
//!
//! The lone calls of one HTTP/2 connection [share a window](super::multiplexed) too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_model::{GroupId, Outcome, Reason};
use ledgerline_protocol::{ClientWindow, Moment, Response, Unavailable};

use super::{Shared, lock};

/// A call that has waited this long no longer counts: it waits for a key, or for a group that is away.
pub const STUCK: Duration = Duration::from_millis(500);
/// Calls that arrive within this time are counted together.
const GRAIN: Duration = Duration::from_millis(25);

/// Each has a window's worth of room, so that no crowd of commits keeps out a question about an id.
#[derive(Clone, Copy)]
pub enum Kind {
    Work,
    Question,
}

#[derive(Default)]
pub struct Window {
    client: ClientWindow,
    /// For each grain of time: when it began, and by [`Kind`] how many of its calls still count.
    counts: VecDeque<(Moment, [Arc<AtomicUsize>; 2])>,
    /// Each unanswered question holds that of its decision group, however long it has waited.
    questions: BTreeMap<GroupId, Arc<()>>,
}

/// What the calls that have just arrived may take of a [`Window`].
pub struct Room<'a> {
    window: &'a mut Window,
    now: Moment,
    limit: usize,
    /// By [`Kind`].
    left: [usize; 2],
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

    pub fn room(&mut self, node: &Shared) -> Room<'_> {
        let now = node.now();
        while self.counts.pop_front_if(|(since, _)| now - *since >= STUCK).is_some() {}
        if self.counts.back().is_none_or(|(since, _)| now - *since >= GRAIN) {
            self.counts.push_back((now, Default::default()));
        }
        let limit = lock(&node.windows).limit(&self.client, now);
        let counted = |kind: usize| self.counts.iter().map(|it| it.1[kind].load(Relaxed)).sum();
        let left = |kind| limit.map_or(usize::MAX, |limit| limit.saturating_sub(counted(kind)));
        Room { left: [0, 1].map(left), window: self, now, limit: limit.unwrap_or(usize::MAX) }
    }
}

impl Room<'_> {
    /// `None` if the call must be turned away.
    pub fn take(&mut self, kind: Kind) -> Option<Counted> {
        let Some(left) = self.left[kind as usize].checked_sub(1) else {
            // A client is not asked to hold questions back.
            if let Kind::Work = kind {
                self.window.client.note_excess(self.now);
            }
            return None;
        };
        self.left[kind as usize] = left;
        let count = &self.window.counts.back().expect("`room` has left one").1[kind as usize];
        count.fetch_add(1, Relaxed);
        Some(Counted { young: Some(count.clone()), question: None })
    }

    /// A question waits for nothing but its group, so there it counts until it is answered. A leader that
    /// is behind answers in large batches, and the windows that follow from those would otherwise keep it behind.
    pub fn take_of_group(&mut self, mut counted: Counted, group: GroupId) -> Option<Counted> {
        let questions = self.window.questions.entry(group).or_default();
        (Arc::strong_count(questions) <= self.limit).then(|| {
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
        Response::Decided(_)
        | Response::Claimed(..)
        | Response::Undecided
        | Response::Gathered(_) => true,
        _ => false,
    }
}
