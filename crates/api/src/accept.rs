//! Clients' connections, and the bounds on them.
//!
//! A connection is a *stranger* until a request on it has been authenticated. Strangers have few
//! places and little time, and the oldest gives way to a newcomer. So a flood costs bounded memory,
//! displaces no caller, and cannot keep new ones out just by sitting there.

use std::sync::Arc;
use std::{future::pending, time::Duration};

use axum::Router;
use hyper::{Request, body::Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::{server::conn::auto, service::TowerToHyperService};
use ledgerline_proto::{FRAME_BYTES, WINDOW_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

const CONNECTIONS: usize = 16_384;
const STRANGERS: usize = 512;
/// Time for a handshake and a request, during which a stranger is safe from newcomers.
const STRANGER_GRACE: Duration = Duration::from_millis(500);
const STRANGER_LIFE: Duration = Duration::from_secs(10);
/// For the next request's head on HTTP/1, and for a sign of life on HTTP/2.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const HEAD_BYTES: u32 = 32 << 10;
const STREAMS: u32 = 128;
/// Out of file descriptors, accepting again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The connection that a request came on.
#[derive(Clone, Default)]
pub struct Visit(Arc<Notify>);

impl Visit {
    /// It is a stranger no longer.
    pub fn welcome(&self) {
        self.0.notify_one();
    }
}

struct Door {
    router: Router,
    tls: Option<TlsAcceptor>,
    http: auto::Builder<TokioExecutor>,
    /// Wakes the oldest stranger that has had its grace.
    crowded: Notify,
}

pub async fn for_ever(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router) {
    // Without tokens any request is welcome, so there is no reason to hurry anyone.
    let strangers = Arc::new(Semaphore::new(if tls.is_some() { STRANGERS } else { CONNECTIONS }));
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    let door = Arc::new(Door { router, tls, http: http(), crowded: Notify::new() });
    loop {
        let accepted = listener.accept().await;
        match accepted.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
            Ok(socket) => {
                let stranger = door.make_room(&strangers).await;
                let place = door.make_room(&places).await;
                tokio::spawn(door.clone().host(socket, stranger, place));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                door.crowded.notify_one();
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

fn http() -> auto::Builder<TokioExecutor> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEAD_BYTES as usize);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        .max_header_list_size(HEAD_BYTES)
        .max_concurrent_streams(STREAMS)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES);
    http
}

impl Door {
    async fn make_room(&self, places: &Arc<Semaphore>) -> OwnedSemaphorePermit {
        if places.available_permits() == 0 {
            self.crowded.notify_one();
        }
        places.clone().acquire_owned().await.expect("it is never closed")
    }

    async fn host(
        self: Arc<Self>,
        socket: TcpStream,
        stranger: OwnedSemaphorePermit,
        _place: OwnedSemaphorePermit,
    ) {
        let visit = Visit::default();
        let eviction = async {
            tokio::select! {
                biased;
                () = visit.0.notified() => drop(stranger),
                () = self.outstay() => return,
            }
            pending().await
        };
        let service = async {
            match &self.tls {
                None => self.serve(socket, visit.clone()).await,
                Some(tls) => {
                    if let Ok(stream) = tls.accept(socket).await {
                        self.serve(stream, visit.clone()).await;
                    }
                }
            }
        };
        tokio::select! {
            () = service => {}
            () = eviction => {}
        }
    }

    async fn outstay(&self) {
        sleep(STRANGER_GRACE).await;
        let life = if self.tls.is_some() { STRANGER_LIFE } else { IDLE_TIMEOUT };
        let _ = tokio::time::timeout(life - STRANGER_GRACE, self.crowded.notified()).await;
    }

    async fn serve<S>(&self, stream: S, visit: Visit)
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let service = self.router.clone().map_request(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(visit.clone());
            request
        });
        // However a connection ends, it is the client's affair.
        let _ = self
            .http
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(service))
            .await;
    }
}
