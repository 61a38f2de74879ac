//! What crosses the channel, each way.

use std::time::Duration;

use ledgerline_model::{Topology, TxnId, explain::At};
use ledgerline_protocol::{Request, Response};

use super::window::Counted;
use crate::auth::caller::Caller;
use crate::blame::Sent;
use crate::doubts::Doubts;
use crate::limits::answers::Charge;

/// A request, and the tag under which its response comes back.
pub(crate) struct Letter {
    pub tag: u64,
    pub request: Request,
    pub timeout: Duration,
    pub counted: Counted,
    /// They come back with the response.
    pub doubts: Doubts,
    pub sent: Sent,
}

impl Letter {
    /// One that counts against no window.
    pub fn new(tag: u64, request: Request, timeout: Duration) -> Self {
        let (sent, (counted, doubts)) = (Sent::of(&request), Default::default());
        Self { tag, request, timeout, counted, doubts, sent }
    }

    pub(super) fn about(&self) -> Option<TxnId> {
        self.request.txn().map(|txn| txn.id)
    }

    pub(super) fn bytes(&self) -> usize {
        match &self.request {
            Request::Commit(plan) => plan.bytes(),
            Request::Read(plan) => plan.parts.iter().map(|part| part.queries.len()).sum(),
            _ => 0,
        }
    }
}

/// The response to a [`Letter`].
pub(crate) struct Delivery {
    pub tag: u64,
    /// The id that the node was asked to commit, look up or resolve.
    pub about: Option<TxnId>,
    pub doubts: Doubts,
    pub sent: Sent,
    pub response: Response,
    /// A read's answer counts as uncollected until this is dropped.
    pub charge: Option<[Charge; 2]>,
}

impl Delivery {
    pub fn new(tag: u64, response: Response) -> Self {
        let (about, doubts, sent, charge) = Default::default();
        Self { tag, about, doubts, sent, response, charge }
    }

    /// As [`Sent::end`].
    pub fn end(&mut self, caller: &Caller, topology: &Topology) -> Option<At> {
        std::mem::take(&mut self.sent).end(&self.response, caller, topology)
    }

    /// The size of the answer that has yet to be decoded, if this is one.
    pub fn bytes(&self) -> usize {
        if let Response::Gathered(read) = &self.response { read.bytes() } else { 0 }
    }
}
