//! Requests about ids so old that their outcomes have left the page cache.
//!
//! Such a request is set aside before anything has been done for it, and is handled afresh when the
//! block has been read. To everyone else, it has only been slow to arrive.

use std::collections::BTreeMap;

use ledgerline_protocol::{Moment, Request, Response, Tuning, Unavailable, probe, work};
use ledgerline_replica::{Fetches, Replica};
use ledgerline_storage::{Fault, Miss};

use super::{Context, DecisionLeader};
use crate::Caller;
use crate::shared::budget::cost;

#[derive(Default)]
pub struct ColdRequests {
    fetches: Fetches,
    /// By their order of arrival.
    requests: BTreeMap<u64, ColdRequest>,
    arrivals: u64,
    bytes: usize,
}

pub struct ColdRequest {
    pub caller: Caller,
    pub request: Request,
    pub deadline: Moment,
    /// Every piece that its lookup has missed so far. Each fetch asks for them all, since the lookup needs
    /// its filter, index page and block at once, and a slow disk could lose the first before it had the last.
    pub missed: Miss,
}

impl ColdRequest {
    fn bytes(&self) -> usize {
        if let Request::Commit(plan) = &self.request { plan.bytes() } else { 0 }
    }
}

impl ColdRequests {
    /// Returns false if there is no room.
    #[must_use]
    fn push(&mut self, request: ColdRequest, tuning: &Tuning) -> bool {
        if self.requests.len() >= tuning.transactions || self.bytes >= tuning.transaction_bytes {
            return false;
        }
        (self.arrivals, self.bytes) = (self.arrivals + 1, self.bytes + request.bytes());
        self.fetches.wait(self.arrivals, request.missed.clone());
        self.requests.insert(self.arrivals, request);
        true
    }

    /// Keeps the fetches going, and returns the oldest request whose block has been read.
    fn pop_fetched(&mut self, replica: &mut Replica) -> Option<ColdRequest> {
        self.fetches.advance(replica);
        let request = self.requests.remove(&self.fetches.pop_fetched()?).expect("it was pushed");
        self.bytes -= request.bytes();
        Some(request)
    }
}

impl DecisionLeader {
    pub(super) fn try_again_after_fetching(
        &mut self,
        miss: Miss,
        mut request: ColdRequest,
        cx: &mut Context,
    ) {
        probe!("a request waits for an outcome from the disk");
        request.missed.join_new(miss);
        let caller = request.caller;
        if !self.cold.push(request, &cx.shared.tuning) {
            cx.shared.respond(caller, Response::Unavailable(Unavailable::Overloaded));
        }
    }

    /// Handles the requests whose outcomes have come from the disk, and fetches for the others.
    pub fn resume_cold_requests(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let slice = cx.shared.budget.slice();
        while let Some(ColdRequest { caller, request, deadline, missed }) =
            self.cold.pop_fetched(cx.replica)
        {
            work::charge(cost::STEP);
            if cx.now < deadline {
                self.try_request(caller, request, deadline - cx.now, missed, cx)?;
            }
            if !cx.shared.budget.allows(slice) {
                break;
            }
        }
        Ok(())
    }
}
