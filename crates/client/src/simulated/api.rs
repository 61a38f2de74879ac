//! Carries calls between the client's streams and the simulated coordinators, and names the real windows.
//!
//! It enforces no window, which a client that keeps to its own would not notice.

use std::collections::{BTreeMap, BTreeSet};
use std::{cell::RefCell, mem, sync::Arc, time::Duration};

use ledgerline_model::{AppId, NodeId, Outcome, Reason, Topology, Transaction, TxnId};
use ledgerline_proto::pb::{self, reply};
use ledgerline_proto::{Call, Encoded};
use ledgerline_protocol::{
    ClientWindow, ClientWindows, CommitPlan, Moment, Request, RequestId, Response, Unavailable,
};
use ledgerline_sim::{Time, cluster::Cluster};
use prost::Message;

use crate::link::FarEnd;

/// The client opens no socket to such an address.
const SCHEME: &str = "simulated://";

thread_local! {
    static UNACCEPTED: RefCell<Vec<(NodeId, FarEnd)>> = const { RefCell::new(Vec::new()) };
}

pub fn node_at(address: &str) -> Option<NodeId> {
    address.strip_prefix(SCHEME)?.parse().ok().map(NodeId)
}

pub fn connect(node: NodeId, far_end: FarEnd) {
    UNACCEPTED.with_borrow_mut(|streams| streams.push((node, far_end)));
}

/// With the addresses at which a client finds an [`Api`] on its own thread.
pub fn with_addresses(topology: &Topology) -> Arc<Topology> {
    let mut file = topology.file().clone();
    for (node, entry) in file.nodes.iter_mut().enumerate() {
        entry.api = format!("{SCHEME}{node}");
    }
    Arc::new(Topology::new(file).expect("only its addresses are new"))
}

/// Of all the coordinators.
pub struct Api {
    /// A call counts as so many in the windows, whose least size would otherwise hold any small load.
    scale: usize,
    windows: BTreeMap<NodeId, ClientWindows>,
    sessions: Vec<Session>,
    owed: BTreeMap<RequestId, Owed>,
    requests: u64,
    decided: BTreeSet<TxnId>,
}

struct Session {
    node: NodeId,
    /// `None` once the client has closed it.
    stream: Option<FarEnd>,
    window: ClientWindow,
    replies: Vec<pb::Reply>,
    served: usize,
}

struct Owed {
    session: usize,
    tag: u64,
    id: Option<TxnId>,
}

impl Api {
    pub fn new(scale: usize) -> Self {
        let (windows, sessions, owed, requests, decided) = Default::default();
        Self { scale, windows, sessions, owed, requests, decided }
    }

    /// Takes the calls that have come, runs the cluster until then, and sends the replies. Returns how many
    /// more of the client's ids have outcomes, whether or not anybody still waits for them.
    pub fn run_until(&mut self, cluster: &mut Cluster, until: Time) -> usize {
        let known = self.decided.len();
        for (node, stream) in UNACCEPTED.take() {
            let (window, replies, served) = Default::default();
            self.sessions.push(Session { node, stream: Some(stream), window, replies, served });
        }
        for at in 0..self.sessions.len() {
            if !cluster.host(self.sessions[at].node).paused {
                self.take_calls(cluster, at);
            }
        }
        while let Some((request, response)) = cluster.run_until(until) {
            let Some(Owed { session, tag, id }) = self.owed.remove(&request) else { continue };
            let (session, response) = (&mut self.sessions[session], response.expect("none dies"));
            if is_served(&response) {
                session.served += 1;
                self.decided.extend(id);
            }
            let response = Some(encode(&cluster.topology, session.node, id, response));
            session.replies.push(pb::Reply { tag, response });
        }
        (0..self.sessions.len()).for_each(|at| self.send_replies(at, until));
        self.decided.len() - known
    }

    /// For a caller that has no stream, and whose answer is of no interest.
    pub fn submit(
        &mut self,
        cluster: &mut Cluster,
        node: NodeId,
        request: Request,
        timeout: Duration,
    ) -> RequestId {
        self.requests += 1;
        cluster.submit(node, RequestId(self.requests), request, timeout, Duration::ZERO);
        RequestId(self.requests)
    }

    fn take_calls(&mut self, cluster: &mut Cluster, at: usize) {
        let session = &mut self.sessions[at];
        if session.stream.take_if(|(_, replies)| replies.is_closed()).is_some() {
            self.update_window(at, 0, cluster.now());
            return;
        }
        let Some((calls, _)) = &mut session.stream else { return };
        let calls = Vec::from_iter(std::iter::from_fn(|| calls.try_recv().ok()));
        let (node, unanswered) = (session.node, session.window.unanswered());
        if !calls.is_empty() {
            self.update_window(at, unanswered + calls.len() * self.scale, cluster.now());
        }
        for Call { tag, timeout_ms, request } in calls {
            let request = decode(&cluster.topology, request);
            let (id, timeout) = (request.txn().map(|it| it.id), timeout_ms.into());
            let request = self.submit(cluster, node, request, Duration::from_millis(timeout));
            self.owed.insert(request, Owed { session: at, tag, id });
        }
    }

    fn send_replies(&mut self, at: usize, now: Time) {
        let session = &mut self.sessions[at];
        let replies = mem::take(&mut session.replies);
        let Some((_, sender)) = session.stream.as_ref().filter(|_| !replies.is_empty()) else {
            return;
        };
        let (sender, unanswered) = (sender.clone(), session.window.unanswered());
        let window = self.update_window(at, unanswered - replies.len() * self.scale, now);
        let _ = sender.send(pb::Replies { replies, window: window.div_ceil(self.scale) as u32 });
    }

    /// Both `unanswered` and the window that it returns are at full scale.
    fn update_window(&mut self, at: usize, unanswered: usize, now: Time) -> usize {
        let Session { node, window, served, .. } = &mut self.sessions[at];
        let (served, now) = (mem::take(served) * self.scale, Moment(now.as_micros() as u64));
        self.windows.entry(*node).or_default().update(window, unanswered, served, now)
    }
}

pub fn commit(topology: &Topology, transaction: &Transaction) -> Request {
    Request::Commit(CommitPlan::new(topology, AppId::default(), transaction).expect("it is valid"))
}

fn decode(topology: &Topology, request: Option<Encoded>) -> Request {
    match request {
        Some(Encoded::Leaders(_)) => Request::Leaders,
        Some(Encoded::Commit(bytes)) => {
            let request = pb::CommitRequest::decode(bytes).expect("the client has encoded it");
            commit(topology, &request.try_into().expect("it is valid"))
        }
        other => panic!("only commits and probes are carried, and not {other:?}"),
    }
}

fn outcome_of(response: &Response) -> Option<Outcome> {
    match response {
        Response::Decided(outcome) => Some(*outcome),
        Response::Blamed(it) => Some(it.outcome()),
        _ => None,
    }
}

fn is_served(response: &Response) -> bool {
    let has_timed_out = |it| matches!(it, Outcome::Aborted { reason: Reason::Unavailable, .. });
    outcome_of(response).is_some_and(|it| !has_timed_out(it))
}

fn encode(topology: &Topology, me: NodeId, id: Option<TxnId>, it: Response) -> reply::Response {
    if let Some((outcome, id)) = outcome_of(&it).zip(id) {
        return reply::Response::Outcome(pb::Outcome {
            id: id.to_bytes().into(),
            ..outcome.into()
        });
    }
    let cause = match it {
        Response::Leaders(named, open) => {
            let leaderless = named.iter().filter(|it| it.is_none()).count() as u32;
            let mut leaders =
                pb::Leaders { open_groups: open.into(), leaderless, ..named.clone().into() };
            for group in topology.decision_groups() {
                leaders.push_decision_groups(match named[usize::from(group.id.0)] {
                    Some(node) if node == me => pb::leaders::Place::Here,
                    Some(_) => pb::leaders::Place::Elsewhere,
                    None => pb::leaders::Place::Nowhere,
                });
            }
            return reply::Response::Leaders(leaders);
        }
        Response::Unavailable(Unavailable::Stalled) => pb::Unavailable::Stalled,
        Response::Unavailable(Unavailable::Congested) => pb::Unavailable::Congested,
        Response::Unavailable(Unavailable::Overloaded) => pb::Unavailable::Overloaded,
        Response::Unavailable(_) => pb::Unavailable::TimedOut,
        other => panic!("a sound commit was answered with {other:?}"),
    };
    reply::Response::Unavailable(cause.into())
}
