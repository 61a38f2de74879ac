//! Holds the commits and reads of one HTTP/2 connection to a [`Window`], as if they came on a stream.
//!
//! Such connections can have tens of thousands of calls open. If all were taken on, each would be answered
//! after its caller had given up and sent it again, and the crowd would never leave. On HTTP/1 a
//! connection has one call at a time, which any window allows.
//!
//! Nobody tells these clients their windows, so calls that are stuck must not take the others' places. A
//! call counts only if each of its shards has lately served some. The others are left to admission.

use std::collections::HashMap;
use std::sync::Mutex;

use ledgerline_model::{GroupId, Outcome};
use ledgerline_protocol::{Moment, Request, Response};

use super::window::{Counted, Kind, STUCK, Window, is_served};
use super::{NodeHandle, lock};
use crate::batched::Excess;

pub struct Multiplexed {
    window: Mutex<Window>,
    excess: Excess,
}

/// When each shard last had a part in serving such a call.
#[derive(Default)]
pub struct ServingShards(HashMap<GroupId, Moment>);

/// A call is among its connection's unanswered until this is dropped.
pub struct Unanswered<'a> {
    connection: &'a Multiplexed,
    node: &'a NodeHandle,
    shards: Vec<GroupId>,
    counts: bool,
    is_served: bool,
}

impl Multiplexed {
    pub fn new(excess: Excess) -> Self {
        Self { window: Mutex::default(), excess }
    }

    /// `None` if the request must be turned away.
    pub fn admit<'a>(
        &'a self,
        node: &'a NodeHandle,
        request: &Request,
    ) -> Option<(Unanswered<'a>, Counted)> {
        let shards = match request {
            Request::Commit(plan) => plan.branches.iter().map(|it| it.shard).collect(),
            Request::Read(plan) => plan.parts.iter().map(|it| it.shard).collect(),
            _ => Vec::new(),
        };
        let counts = lock(&node.shared.serving_shards).has_all(&shards, node.now());
        let call = Unanswered { connection: self, node, shards, counts, is_served: false };
        if !counts {
            return Some((call, Counted::default()));
        }
        let counted = {
            let mut window = lock(&self.window);
            let unanswered = window.unanswered() + 1;
            window.update(node, unanswered, 0);
            window.room(node).take(Kind::Work)
        };
        if counted.is_none() {
            self.excess.note();
        }
        counted.map(|counted| (call, counted))
    }
}

impl ServingShards {
    fn has_all(&self, shards: &[GroupId], now: Moment) -> bool {
        let is_serving = |shard| self.0.get(shard).is_some_and(|&at| now < at + STUCK);
        !shards.is_empty() && shards.iter().all(is_serving)
    }
}

impl Unanswered<'_> {
    pub fn end(mut self, response: &Response) {
        self.is_served = is_served(response);
        // An abort may have asked only one of them.
        if matches!(response, Response::Decided(Outcome::Committed(_)) | Response::Gathered(_)) {
            let now = self.node.now();
            let mut serving = lock(&self.node.shared.serving_shards);
            serving.0.extend(self.shards.iter().map(|&shard| (shard, now)));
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
