//! A node's public face: HTTP/JSON and gRPC on one port.

mod channel;

use std::{io, sync::Arc};

use ledgerline_model::{NodeId, Topology};
use tokio::net::TcpListener;

pub use channel::{Inbox, NodeHandle, channel};

/// Serves until the future is dropped.
pub async fn serve(
    listener: TcpListener,
    _topology: Arc<Topology>,
    _me: NodeId,
    _node: NodeHandle,
) -> io::Result<()> {
    let healthz = axum::routing::get(async || "ok\n");
    axum::serve(listener, axum::Router::new().route("/healthz", healthz)).await
}
