//! New ids, for requests that bring none.
//!
//! An id's hash chooses its decision group, and one whose group is down waits for as long as that
//! lasts. Nothing depends on an id that nobody has seen yet, so it is drawn again until its group has
//! a leader and is one of the few that the load needs. HTTP clients that make their own are told in a
//! header which groups have leaders.

use std::{iter, sync::Arc, time::Duration};

use axum::http::{HeaderName, Method, StatusCode};
use axum::response::IntoResponse;
use futures_util::StreamExt;
use ledgerline_model::{GroupId, NodeId, Topology, TxnId};
use ledgerline_protocol::{Request, Response, Unavailable};
use tokio::{sync::watch, time::Instant};

use crate::{NodeHandle, STATUS_TIMEOUT, problem::Problem};

/// Has a 1 or a 0 for each decision group, by whether it has a leader. It is left out while all have.
const HEADER: &str = "ledgerline-deciding";
/// The latest date to put in an id, in Unix milliseconds. It is `Leaders.latest_ms` in gRPC.
pub const LATEST_HEADER: HeaderName = HeaderName::from_static("ledgerline-latest-ms");
/// The date by a client that has yet to hear that one. Earlier builds would reject a name with our prefix.
pub const CLOCK_HEADER: &str = "sender-clock-ms";
/// Short beside the second that it takes the node to miss a leader.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a request that needs an id looks whether the node knows the date yet.
const DATE_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the date, and what is left of the timeout. A node that has just started does not know it.
pub async fn await_date(node: &NodeHandle, timeout: Duration) -> Option<(u64, Duration)> {
    let deadline = Instant::now() + timeout;
    while let Some(left) =
        deadline.checked_duration_since(Instant::now()).filter(|it| !it.is_zero())
    {
        if let Some(date_ms) = node.date_ms() {
            return Some((date_ms, left));
        }
        tokio::time::sleep(DATE_INTERVAL.min(left)).await;
    }
    None
}

pub fn senders_clock_ms(request: &axum::extract::Request) -> Option<u64> {
    let told = request.headers().get(CLOCK_HEADER).filter(|_| request.method() == Method::POST);
    told?.to_str().ok()?.parse().ok()
}

/// A client whose clock is ahead learns so before any of its ids is used, and can draw them again.
pub async fn turn_away_as_early(request: axum::extract::Request) -> axum::response::Response {
    // An answer that cut the upload short could be lost, and the client would then be in doubt.
    let mut body = request.into_body().into_data_stream();
    while let Some(Ok(_)) = body.next().await {}
    let detail = "the sender's clock is ahead: date new ids by the header `Ledgerline-Latest-Ms`";
    Problem::new(StatusCode::TOO_MANY_REQUESTS, detail).into_response()
}

/// The answer if the date did not come in time. It has no id, since nothing has been sent.
pub const UNDATED: Response = Response::Unavailable(Unavailable::Stalled);

pub struct Ids {
    topology: Arc<Topology>,
    /// Never every decision group.
    avoided: watch::Sender<Vec<GroupId>>,
    /// Those, and the ones that the load does not need. Never every decision group either.
    closed: watch::Sender<Vec<GroupId>>,
}

impl Ids {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, avoided: watch::Sender::default(), closed: watch::Sender::default() }
    }

    /// `date_ms` is the node's, since an id that was dated by a wrong clock would be refused, or soon
    /// be forgotten.
    pub fn draw(&self, date_ms: u64) -> TxnId {
        let generate = || TxnId::generate_at(date_ms);
        let closed = self.closed.borrow();
        let is_open = |&id: &TxnId| !closed.contains(&self.topology.decision_group_of(id));
        iter::repeat_with(generate).find(is_open).expect("ids never end")
    }

    pub fn header(&self) -> Option<[(&'static str, String); 1]> {
        let avoided = self.avoided.borrow();
        let groups = self.topology.decision_groups().iter();
        let digits = groups.map(|group| if avoided.contains(&group.id) { '0' } else { '1' });
        (!avoided.is_empty()).then(|| [(HEADER, digits.collect())])
    }

    /// Keeps up with the node's knowledge of the leaders, for as long as there is a choice to make.
    pub async fn follow(&self, me: NodeId, node: &NodeHandle) {
        while self.topology.is_coordinator(me) && self.topology.decision_groups().len() > 1 {
            if let Response::Leaders(leaders, open) =
                node.call(Request::Leaders, STATUS_TIMEOUT).await
            {
                self.learn(&leaders, open.into());
            }
            tokio::time::sleep(ASK_INTERVAL).await;
        }
    }

    fn learn(&self, leaders: &[Option<NodeId>], open: usize) {
        let groups = self.topology.decision_groups();
        let ids = groups.iter().map(|group| group.id);
        let leaderless =
            Vec::from_iter(ids.clone().filter(|id| leaders[usize::from(id.0)].is_none()));
        let avoided = if leaderless.len() < groups.len() { leaderless } else { Vec::new() };
        let spare = ids.filter(|id| !avoided.contains(id)).skip(open.max(1));
        self.closed.send_replace(spare.chain(avoided.iter().copied()).collect());
        self.avoided.send_replace(avoided);
    }
}
