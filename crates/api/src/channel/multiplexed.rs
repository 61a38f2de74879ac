//! Holds the commits and reads of one HTTP/2 connection to a [`Window`], as if they came on a stream.
//!
//! Such connections can have tens of thousands of calls open. If all were taken on, each would be answered
//! after its caller had given up and sent it again, and the crowd would never leave. On HTTP/1 a
//! connection has one call at a time, which any window allows.
//!
//! Nobody tells these clients their windows, so calls that are stuck must not take the others' places. A call
//! does not count if one of its groups has lately served none, and is left to admission. And it is not turned away if
//! each of them has just served one promptly: whatever waits there does not wait in a queue.
//!
//! Only decoding tells which groups a call needs, and a crowd's JSON can be more than the API's threads can decode.
//! So on a crowded node, a call that has had to wait for one of them is turned away before that.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_model::{GroupId, Outcome, Topology, limits::WINDOW_STUCK};
use ledgerline_protocol::{Moment, Request, Response, timing::TIMELY};
use tokio::time::Instant;

use super::window::{Counted, Kind, Window, is_served};
use super::{Shared, Shed, lock};
use crate::limits::batched::Excess;

/// Well below the wait of calls that are held to their windows, and above that of an idle cluster. Guessed.
const PROMPT: Duration = Duration::from_millis(50);
/// For one of the API's threads. With 100 ms, a crowd's calls still piled up in the sockets.
const LONGEST_WAIT: Duration = Duration::from_millis(20);

/// When a request's head was read.
#[derive(Clone, Copy)]
pub struct Arrival(pub Instant);

pub struct Multiplexed {
    topology: Arc<Topology>,
    window: Mutex<Window>,
    excess: Excess,
}

/// When each group last had a part in serving such a call, and in serving one promptly.
#[derive(Default)]
pub struct Service {
    served: HashMap<GroupId, Moment>,
    prompt: HashMap<GroupId, Moment>,
}

/// A call is among its connection's unanswered until this is dropped.
pub struct Unanswered<'a> {
    connection: &'a Multiplexed,
    node: &'a Shared,
    groups: Vec<GroupId>,
    since: Moment,
    counts: bool,
    is_served: bool,
}

impl Multiplexed {
    pub fn new(topology: Arc<Topology>, excess: Excess) -> Self {
        Self { topology, window: Mutex::default(), excess }
    }

    /// Whether a commit or a read must be turned away as it is.
    pub fn sheds_undecoded(&self, node: &Shared, Arrival(at): Arrival) -> bool {
        let mut window = lock(&self.window);
        let sheds = at.elapsed() > LONGEST_WAIT && window.is_a_limit(node);
        if sheds {
            // It has come and failed, which keeps the node crowded.
            let unanswered = window.unanswered();
            window.update(node, unanswered + 1, 0);
            window.update(node, unanswered, 0);
            node.shed(0, Shed::BeyondWindow);
        }
        sheds
    }

    /// `None` if the request must be turned away.
    pub fn admit<'a>(
        &'a self,
        node: &'a Shared,
        request: &Request,
    ) -> Option<(Unanswered<'a>, Counted)> {
        let (groups, since) = (self.groups_of(request), node.now());
        let (counts, is_prompt) = {
            let Service { served, prompt } = &*lock(&node.service);
            let all_within = |times: &HashMap<_, Moment>, span| {
                groups.iter().all(|it| times.get(it).is_some_and(|&at| since < at + span))
            };
            (!groups.is_empty() && all_within(served, WINDOW_STUCK), all_within(prompt, TIMELY))
        };
        let call = Unanswered { connection: self, node, groups, since, counts, is_served: false };
        let counted =
            if counts { self.take_place(node, request) } else { Some(Counted::default()) };
        if counted.is_none() && !is_prompt {
            self.excess.note();
            return None;
        }
        Some((call, counted.unwrap_or_default()))
    }

    fn take_place(&self, node: &Shared, request: &Request) -> Option<Counted> {
        let mut window = lock(&self.window);
        let unanswered = window.unanswered() + 1;
        window.update(node, unanswered, 0);
        window.room(node).take(Kind::Work, || Some(request.txn()?.id.to_bytes()))
    }

    fn groups_of(&self, request: &Request) -> Vec<GroupId> {
        match request {
            Request::Commit(plan) => {
                let shards = plan.branches.iter().map(|it| it.shard);
                shards.chain([self.topology.decision_group_of(plan.key.id)]).collect()
            }
            Request::Read(plan) => plan.parts.iter().map(|it| it.shard).collect(),
            _ => Vec::new(),
        }
    }
}

impl Unanswered<'_> {
    pub fn end(mut self, response: &Response) {
        self.is_served = is_served(response);
        // An abort may have asked only one of the shards.
        if matches!(
            response,
            Response::Decided(Outcome::Committed(_))
                | Response::Claimed(..)
                | Response::Gathered(_)
        ) {
            let now = self.node.now();
            let times = self.groups.iter().map(|&group| (group, now));
            let mut service = lock(&self.node.service);
            service.served.extend(times.clone());
            service.prompt.extend(times.filter(|_| now - self.since <= PROMPT));
        }
    }
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if self.counts {
            let mut window = lock(&self.connection.window);
            let unanswered = window.unanswered() - 1;
            window.update(self.node, unanswered, self.is_served.into());
        }
    }
}
