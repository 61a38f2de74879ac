//! A node's public face: HTTP/JSON and gRPC on one port.
//!
//! A connection comes in through `accept`, as a `stranger`. The `guard` has the `keyring` say who is
//! calling, and checks that against the rule that `routes` has for the path. Whatever
//! the route would not honour is rejected by `inputs`. Each front (`http`,
//! `grpc`) decodes a request into the model. The `Caller` checks it and splits it by shard, still on
//! the API's threads, and the `channel` carries the plan to the node's own thread and the response
//! back. Nothing here decides anything about a transaction.
//! `blame`, `explaining` and `spans` say afterwards what became of one.
//!
//! Budgets bound what callers can make a node hold: `unread` and `uploads` for requests that are still
//! arriving, `costly` for large ones that are being decoded, and `answers` for what is on its way out.
//! A stream's window bounds its calls under overload, and one that ignores it is `batched`.
//! At every step a request asks its token's `lease` whether it may go on.

mod auth;
mod blame;
mod changes;
mod channel;
mod coordinators;
mod doubts;
mod explaining;
mod grpc;
mod http;
mod ids;
mod inputs;
mod latest;
mod limits;
mod problem;
mod process;
mod reads;
mod route;
mod routes;
mod spans;
#[cfg(test)]
mod tests;

use std::{io, ops::Deref, sync::Arc, time::Duration};

use axum::http::Extensions;
use bytes::Bytes;
use ledgerline_model::explain::At;
use ledgerline_model::{NodeId, Topology, status::NodeStatus};
use ledgerline_protocol::{Admin, Request, Response};
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};

use self::auth::caller::Caller;
use self::auth::denial::Denial;
use self::auth::keyring::Keyring;
use self::channel::Delivery;
use self::ids::Ids;
use self::latest::Latest;
use self::limits::costly::Costly;
use self::limits::uploads::Uploads;
use self::routes::router;
pub use channel::{Inbox, NodeHandle, channel};
pub use limits::accept::Port;
pub use process::{Count, Process};
pub use spans::export_spans;

/// The HTTP API's JSON, for tools that take it and print it.
pub mod json {
    pub use crate::http::changes::Change;
    pub use crate::http::requests::{Draft, commit, reads};
    pub use crate::http::responses::{Item, Outcome, ReadResults};
}

/// Why an id has no outcome to tell.
const UNDECIDED: &str = "the id is in flight, or was never seen from this application";
/// How long a node has to report on itself before it counts as silent.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// Anyone may ask whether the node is ready, so the node itself is asked at most this often.
const READINESS_INTERVAL: Duration = Duration::from_millis(5);

/// Accepts connections until the future is dropped. Those that are open are served for as long
/// as the runtime lives, so a node that is leaving can still answer what it has taken.
pub async fn serve(
    port: Port,
    tls: Option<Arc<ServerConfig>>,
    topology: Arc<Topology>,
    me: NodeId,
    node: NodeHandle,
    process: Process,
) -> io::Result<()> {
    assert_eq!(tls.is_some(), topology.file().security.is_some(), "tokens travel only in TLS");
    let trusts_loopback = tls.is_none() && port.listener.local_addr()?.ip().is_loopback();
    let parts = Parts { trusts_loopback, process: process.into(), ..Parts::new(topology, me) };
    let api = Api { node, parts: parts.into() };
    let (ids, node) = (api.ids.clone(), api.node.clone());
    tokio::spawn(async move { ids.follow(me, &node).await });
    let (keyring, node) = (api.keyring.clone(), api.node.clone());
    tokio::spawn(async move { keyring.follow(&node).await });
    if api.topology().is_coordinator(me) {
        tokio::spawn(http::keep_history(api.clone()));
    }
    tokio::spawn(spans::add_steps(api.clone()));
    limits::accept::for_ever(port, tls.map(TlsAcceptor::from), api).await;
    Ok(())
}

/// What every handler has. The router clones it several times for each request, so that must be cheap.
#[derive(Clone)]
struct Api {
    node: NodeHandle,
    parts: Arc<Parts>,
}

/// What is the same for every caller.
struct Parts {
    /// That with which the node started. Handlers use [`Api::topology`].
    first_topology: Arc<Topology>,
    me: NodeId,
    console: Arc<http::Console>,
    feed: Arc<changes::Feed>,
    keyring: Arc<Keyring>,
    ids: Arc<Ids>,
    uploads: Uploads,
    costly: Costly,
    /// Whoever can connect is let in, on the grounds that they are on this machine.
    trusts_loopback: bool,
    process: Arc<Process>,
    readiness: Arc<Latest<bool>>,
    metrics: Arc<Latest<Result<Bytes, Response>>>,
}

impl Parts {
    fn new(topology: Arc<Topology>, me: NodeId) -> Self {
        let keyring = Arc::new(Keyring::new(&topology, me));
        let (console, uploads, costly, readiness, metrics, trusts_loopback) = Default::default();
        Self {
            ids: Arc::new(Ids::new(topology.clone())),
            feed: Arc::new(changes::Feed::new(&topology, me)),
            first_topology: topology,
            me,
            console,
            keyring,
            uploads,
            costly,
            trusts_loopback,
            process: Arc::default(),
            readiness,
            metrics,
        }
    }
}

impl Deref for Api {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl Api {
    #[cfg(test)]
    fn new(topology: Arc<Topology>, me: NodeId, node: NodeHandle) -> Self {
        Self { node, parts: Parts::new(topology, me).into() }
    }

    /// The node's latest. Each call may give a later one.
    fn topology(&self) -> Arc<Topology> {
        self.node.later_topology().unwrap_or_else(|| self.first_topology.clone())
    }

    /// What the node is asked through this stops when the caller's token does.
    fn acting_for(&self, caller: &Caller) -> Self {
        Self { node: self.node.acting_for(&caller.lease), ..self.clone() }
    }

    /// For a request whose route has identified its caller.
    fn serving(&self, request: &Extensions) -> Self {
        let api = self.acting_for(request.get().expect("the route identifies its caller"));
        Self { node: api.node.on(request.get().cloned()), ..api }
    }

    /// The node's response, unless the request has been denied already.
    async fn call(&self, planned: Result<Request, Denial>, timeout: Duration) -> Response {
        match planned {
            Ok(request) => self.node.call(request, timeout).await,
            Err(denial) => denial.into(),
        }
    }

    /// The same for a request about an id, with the place of an abort.
    async fn ask(
        &self,
        caller: &Caller,
        planned: Result<Request, Denial>,
        timeout: Duration,
    ) -> (Response, Option<At>) {
        let Delivery { response, sent, .. } = match planned {
            Ok(request) => self.node.exchange(request, timeout).await,
            Err(denial) => return (denial.into(), None),
        };
        let at = sent.end(&response, caller, &self.topology());
        (response, at)
    }

    fn is_coordinator(&self) -> bool {
        self.topology().is_coordinator(self.me)
    }

    /// `None` if the node is silent. Only a coordinator can ask about another node.
    async fn status_of(&self, node: NodeId) -> Option<NodeStatus> {
        match self.node.call(Request::Admin(node, Admin::Status), STATUS_TIMEOUT).await {
            Response::Status(status)
                if self.topology().is_coordinator(node)
                    && status.layout == self.topology().version() =>
            {
                Some(*status)
            }
            Response::Status(status) => status.checked(node, &self.topology()),
            _ => None,
        }
    }

    async fn is_ready(&self) -> bool {
        let ask = async {
            self.status_of(self.me).await.is_some_and(|it| it.ready) && self.keyring.is_loaded()
        };
        self.readiness.since(Instant::now() - READINESS_INTERVAL, ask).await
    }
}
