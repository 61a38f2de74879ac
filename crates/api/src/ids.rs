//! New ids, for requests that bring none.
//!
//! An id's hash chooses its decision group, and one whose group is down waits for as long as that
//! lasts. Nothing depends on an id that nobody has seen yet, so it is drawn again until its group has
//! a leader and is [open](Topology::open_groups). HTTP clients that make their own are told in a
//! header which groups have leaders.

use std::time::{Duration, SystemTime};
use std::{iter, sync::Arc};

use axum::http::{HeaderName, Method, StatusCode};
use axum::response::IntoResponse;
use futures_util::StreamExt;
use ledgerline_model::{Date, GroupId, NodeId, Topology, TxnId};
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

/// For advice that clients may ignore, and so even while the node does not know the date.
pub fn likely_date_ms(node: &NodeHandle) -> u64 {
    node.date_ms().unwrap_or_else(|| Date::from(SystemTime::now()).0)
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

pub struct Ids(watch::Sender<Choice>);

struct Choice {
    topology: Arc<Topology>,
    /// How many decision groups take the ids of the present date.
    in_use: usize,
    /// Never all of those.
    avoided: Vec<GroupId>,
    /// Those, and the ones that are not open.
    closed: Vec<GroupId>,
}

impl Ids {
    pub fn new(topology: Arc<Topology>) -> Self {
        let (in_use, avoided, closed) = Default::default();
        Self(watch::Sender::new(Choice { topology, in_use, avoided, closed }))
    }

    /// `date_ms` is the node's, since an id that was dated by a wrong clock would be refused, or soon
    /// be forgotten.
    pub fn draw(&self, date_ms: u64) -> TxnId {
        let generate = || TxnId::generate_at(date_ms);
        let Choice { topology, closed, .. } = &*self.0.borrow();
        // The date may have fewer groups than when the choice was made.
        let is_any = topology.decision_groups_at(date_ms).iter().all(|it| closed.contains(&it.id));
        let is_open = |&id: &TxnId| is_any || !closed.contains(&topology.decision_group_of(id));
        iter::repeat_with(generate).find(is_open).expect("ids never end")
    }

    pub fn header(&self) -> Option<[(&'static str, String); 1]> {
        let Choice { topology, in_use, avoided, .. } = &*self.0.borrow();
        let groups = topology.decision_groups()[..*in_use].iter();
        let digits = groups.map(|group| if avoided.contains(&group.id) { '0' } else { '1' });
        (!avoided.is_empty()).then(|| [(HEADER, digits.collect())])
    }

    /// Keeps up with the node's knowledge of the leaders, while there is a choice to make.
    pub async fn follow(&self, me: NodeId, node: &NodeHandle) {
        loop {
            let topology =
                node.later_topology().unwrap_or_else(|| self.0.borrow().topology.clone());
            if !topology.is_coordinator(me) {
                return;
            } else if topology.decision_groups().len() > 1
                && let Response::Leaders(leaders, open) =
                    node.call(Request::Leaders, STATUS_TIMEOUT).await
            {
                let date_ms = likely_date_ms(node);
                self.0.send_replace(Choice::new(topology, date_ms, &leaders, open.into()));
            }
            tokio::time::sleep(ASK_INTERVAL).await;
        }
    }
}

impl Choice {
    fn new(topology: Arc<Topology>, date_ms: u64, leaders: &[Option<NodeId>], open: usize) -> Self {
        let groups = topology.decision_groups_at(date_ms);
        let (ids, in_use) = (groups.iter().map(|group| group.id), groups.len());
        let is_led = |id: &GroupId| matches!(leaders.get(usize::from(id.0)), Some(Some(_)));
        let leaderless = Vec::from_iter(ids.clone().filter(|id| !is_led(id)));
        let avoided = if leaderless.len() < in_use { leaderless } else { Vec::new() };
        let spare = ids.filter(|id| !avoided.contains(id)).skip(open.max(1));
        let closed = spare.chain(avoided.iter().copied()).collect();
        Self { topology, in_use, avoided, closed }
    }
}
