//! A node's public face: HTTP/JSON and gRPC on one port.
//!
//! Each front (`http`, `grpc`) decodes a request into the model. The `Caller` checks it and splits
//! it by shard, still on the API's threads, and the `channel` carries the plan to the node's own
//! thread and the response back. Nothing here decides anything.

mod caller;
mod channel;
mod grpc;
mod http;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc, time::Duration};

use axum::{Router, middleware};
use futures_util::FutureExt;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::{server::conn::auto, service::TowerToHyperService};
use ledgerline_model::{NodeId, Topology, status::NodeStatus};
use ledgerline_proto::{FRAME_BYTES, WINDOW_BYTES};
use ledgerline_protocol::{Admin, Request, Response};
use tokio::{net::TcpListener, sync::Semaphore};

pub use channel::{Inbox, NodeHandle, channel};

/// The HTTP API's JSON, for tools that take it and print it.
pub mod json {
    pub use crate::http::requests::{commit, reads};
    pub use crate::http::responses::{Outcome, ReadResults};
}

/// How long a node has to report on itself before it counts as silent.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const CONNECTIONS: usize = 16_384;
/// Out of file descriptors, accepting again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Accepts connections until the future is dropped. Those that are open are served for as long
/// as the runtime lives, so a node that is leaving can still answer what it has taken.
pub async fn serve(
    listener: TcpListener,
    topology: Arc<Topology>,
    me: NodeId,
    node: NodeHandle,
) -> io::Result<()> {
    let service =
        TowerToHyperService::new(router(Api { topology, me, node, console: Arc::default() }));
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http2()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES);
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    loop {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let accepted = listener.accept().await;
        match accepted.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
            Ok(socket) => {
                let connection = builder.serve_connection(TokioIo::new(socket), service.clone());
                tokio::spawn(connection.into_owned().map(|_| drop(place)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

fn router(api: Api) -> Router {
    let for_callers = http::routes(&api).merge(grpc::routes(&api));
    let for_anyone = http::open_routes(&api).merge(grpc::open_routes(&api));
    let router = for_callers.route_layer(middleware::from_fn(caller::identify)).merge(for_anyone);
    http::with_fallbacks(router).with_state(api)
}

/// What every handler has.
#[derive(Clone)]
struct Api {
    topology: Arc<Topology>,
    me: NodeId,
    node: NodeHandle,
    console: Arc<http::Console>,
}

impl Api {
    fn is_coordinator(&self) -> bool {
        self.topology.is_coordinator(self.me)
    }

    /// `None` if the node is silent. Only a coordinator can ask about another node.
    async fn status_of(&self, node: NodeId) -> Option<NodeStatus> {
        match self.node.call(Request::Admin(node, Admin::Status), STATUS_TIMEOUT).await {
            Response::Status(status) => Some(*status),
            _ => None,
        }
    }

    async fn is_ready(&self) -> bool {
        self.status_of(self.me).await.is_some_and(|status| status.ready)
    }
}
