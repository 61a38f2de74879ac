//! Clients' connections, and the bounds on them.
//!
//! A connection is a [stranger](crate::limits::stranger) until a request on it has shown an application's or
//! an operator's token. Strangers have few places and little time, and the oldest gives way to a
//! newcomer. So a flood costs bounded memory, and displaces no caller. The [crowd](crate::limits::crowd) says who gives
//! way when that is too slow, so that a newcomer never waits behind strangers that have stalled.
//!
//! Callers never take the strangers' places: when theirs are full, they are [shared out](crate::limits::shares), and a token's
//! connections beyond its share are served as strangers. So an application that leaks connections shuts out nobody else.

use std::future::{pending, poll_fn};
use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use axum::Router;
use axum::response::{IntoResponse, Response};
use futures_util::future::{BoxFuture, FusedFuture, FutureExt, ready};
use hyper::{Request, Version, body::Incoming, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use ledgerline_proto::{FRAME_BYTES, WINDOW_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, rustls::server::Acceptor};
use tower::ServiceExt;

use crate::auth::caller::Need;
use crate::auth::keyring::Bearer;
use crate::channel::{Arrival, Multiplexed};
use crate::limits::answers::{Account, Collection};
use crate::limits::batched::Batched;
use crate::limits::crowd::{Admission, Crowd, GRACE as STRANGER_GRACE, Source, Ticket};
use crate::limits::frames::SLOTS;
use crate::limits::held::holding;
use crate::limits::shares::Shares;
use crate::limits::stranger::{MOST_WAITING_RESETS, Sipped, Standing, refusal};
use crate::limits::unread::{Received, UNREAD_BYTES};
use crate::{Api, router};

const CONNECTIONS: usize = 16_384;
const STRANGERS: usize = 512;
/// Calls and streams that may be open, beyond the few places that each connection has to itself.
const SHARED_CALLS: usize = 32_768;
/// A caller's connection that has been asked to close has this long for the requests that are under way.
const LAST_CALLS: Duration = Duration::from_secs(5);
const STRANGER_LIFE: Duration = Duration::from_secs(10);
/// This long before its end, a stranger's connection is asked to finish its requests and close.
/// Health checks and scrapes keep theirs open, and must not be cut off in mid-answer.
const STRANGER_NOTICE: Duration = Duration::from_secs(2);
/// For the next request's head on HTTP/1, and for a sign of life on HTTP/2.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const HEAD_BYTES: u32 = 32 << 10;
const STREAMS: u32 = 128;
/// Out of file descriptors, accepting again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The largest that TLS allows, with its header.
const RECORD_BYTES: usize = 5 + (16 << 10);

pub struct Port {
    pub listener: TcpListener,
    /// No more are open at once.
    pub connections: usize,
    /// How long ago a connection was made that has just been accepted, or zero if the system does not say.
    pub age: fn(&TcpStream) -> Duration,
}

struct Door {
    api: Api,
    router: Router,
    tls: Option<TlsAcceptor>,
    http: auto::Builder<TokioExecutor>,
    crowd: Arc<Crowd>,
    /// Wakes the oldest stranger that has had its grace.
    crowded: Notify,
    /// Likewise a connection that has lost its place to another token's, and has yet to close.
    overfull: Notify,
    /// Places for connections that are no longer strangers, for open calls, and for unread bytes and frames.
    callers: Arc<Shares>,
    calls: Arc<Semaphore>,
    unread: Semaphore,
    slots: Arc<Semaphore>,
}

pub async fn for_ever(port: Port, tls: Option<TlsAcceptor>, api: Api) {
    let Port { listener, connections, age } = port;
    let connections = CONNECTIONS.min(connections);
    let strangers = STRANGERS.min(connections / 4);
    let door = Arc::new(Door {
        router: router(api.clone()),
        api,
        tls,
        http: http(),
        crowd: Arc::default(),
        crowded: Notify::new(),
        overfull: Notify::new(),
        callers: Shares::new(connections - strangers),
        calls: Arc::new(Semaphore::new(SHARED_CALLS)),
        unread: Semaphore::new(UNREAD_BYTES),
        slots: Arc::new(Semaphore::new(SLOTS)),
    });
    // Without tokens any request is welcome, so there is no reason to hurry anyone.
    let strangers = if door.tls.is_some() { strangers } else { connections };
    let [strangers, places] = [strangers, connections].map(|it| Arc::new(Semaphore::new(it)));
    loop {
        let accepted = listener.accept().await;
        match accepted.and_then(|(socket, from)| socket.set_nodelay(true).map(|()| (socket, from)))
        {
            Ok((mut socket, from)) => {
                let source = Source::from(from.ip());
                let is_crowded = strangers.available_permits().min(places.available_permits()) == 0;
                if is_crowded && door.tls.is_some() {
                    let waited = age(&socket);
                    if waited >= STRANGER_GRACE {
                        let Some(spoken) = if_it_has_spoken(socket) else { continue };
                        socket = spoken;
                    }
                    if door.crowd.admit(source, waited) == Admission::Close {
                        continue;
                    }
                }
                let stranger = door.make_room(&strangers).await;
                if places.available_permits() == 0 {
                    door.overfull.notify_one();
                }
                let place = door.make_room(&places).await;
                tokio::spawn(door.clone().host(socket, door.crowd.join(source), stranger, place));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                door.crowded.notify_one();
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Whether a whole TLS record has come. A client sends its first as soon as it is connected.
fn if_it_has_spoken(socket: TcpStream) -> Option<TcpStream> {
    // The runtime has yet to learn whether a new socket can be read.
    let (socket, mut start) = (socket.into_std().ok()?, [0; RECORD_BYTES]);
    let arrived = socket.peek(&mut start).ok()?;
    let [_, _, _, high, low, ref content @ ..] = start[..arrived] else { return None };
    let is_whole = content.len() >= u16::from_be_bytes([high, low]).into();
    is_whole.then(|| TcpStream::from_std(socket).ok())?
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
        .max_pending_accept_reset_streams(MOST_WAITING_RESETS)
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
        mut ticket: Ticket,
        stranger: OwnedSemaphorePermit,
        _place: OwnedSemaphorePermit,
    ) {
        let standing = Arc::new(Standing::default());
        let eviction = async {
            let is_welcome = tokio::select! {
                biased;
                _ = standing.welcomed() => true,
                () = ticket.displaced() => false,
                () = self.outstay() => false,
            };
            if is_welcome {
                ticket.note_welcome();
                drop(stranger);
                pending().await
            } else if standing.owes_a_request() {
                ticket.note_stall();
            }
        };
        let service = async {
            let socket = Batched::new(socket, standing.excess.clone());
            match &self.tls {
                None => self.serve(socket, &standing).await,
                Some(tls) => {
                    let Ok(hello) = LazyConfigAcceptor::new(Acceptor::default(), socket).await
                    else {
                        return;
                    };
                    standing.note_handshake();
                    if let Ok(stream) = hello.into_stream(tls.config().clone()).await {
                        self.serve(stream, &standing).await;
                    }
                }
            }
        };
        let mut service = pin!(service);
        let service = poll_fn(|context| {
            standing.begin_turn();
            service.as_mut().poll(context)
        });
        tokio::select! {
            // One that is displaced before it has had a turn must cost no handshake.
            biased;
            () = eviction => {}
            () = standing.inflow.overflowed(&self.unread) => {}
            () = service => {}
        }
    }

    async fn outstay(&self) {
        sleep(STRANGER_GRACE).await;
        let life = self.stranger_life() - STRANGER_GRACE;
        let _ = tokio::time::timeout(life, self.crowded.notified()).await;
    }

    fn stranger_life(&self) -> Duration {
        if self.tls.is_some() { STRANGER_LIFE } else { IDLE_TIMEOUT }
    }

    async fn serve<S>(&self, stream: S, standing: &Arc<Standing>)
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let stream = TokioIo::new(Sipped::new(stream, standing.clone(), self.slots.clone()));
        let collection = Arc::new(Collection::default());
        let multiplexed = Multiplexed::new(self.api.topology(), standing.excess.clone());
        let multiplexed = Arc::new(multiplexed);
        let service = service_fn(|mut request: Request<Incoming>| {
            if request.version() == Version::HTTP_2 {
                request.extensions_mut().insert(multiplexed.clone());
                request.extensions_mut().insert(Arrival(Instant::now()));
            }
            self.respond(request, standing, collection.clone()).map(Ok::<_, Infallible>)
        });
        let mut connection = pin!(self.http.serve_connection(stream, service));
        let mut unwelcome = pin!(standing.unwelcome(&self.slots).fuse());
        // However a connection ends, it is the client's affair.
        tokio::select! {
            _ = &mut connection => return,
            () = collection.abandoned() => return,
            () = &mut unwelcome => {}
            () = self.notice(standing) => {}
            () = self.api.node.leaving() => {}
        }
        connection.as_mut().graceful_shutdown();
        let overstay = async {
            if !unwelcome.is_terminated() {
                unwelcome.await;
            }
            sleep(LAST_CALLS).await;
        };
        tokio::select! {
            _ = connection => {}
            () = collection.abandoned() => {}
            () = overstay => {}
            () = self.displacement(standing) => {}
        }
    }

    /// A connection that has lost its place takes up a stranger's room, so it must give way as one does.
    async fn displacement(&self, standing: &Standing) {
        standing.welcomed().await.0.lost().await;
        sleep(STRANGER_GRACE).await;
        self.overfull.notified().await;
    }

    /// Returns if the connection is still a stranger when its time is nearly up.
    async fn notice(&self, standing: &Standing) {
        let notice = self.stranger_life() - STRANGER_NOTICE;
        if tokio::time::timeout(notice, standing.welcomed()).await.is_ok() {
            pending().await
        }
    }

    /// What this does before it returns is done before any more of the connection is read.
    fn respond(
        &self,
        request: Request<Incoming>,
        standing: &Standing,
        collection: Arc<Collection>,
    ) -> BoxFuture<'static, Response> {
        let mut request = request.map(|body| Received::new(body, standing.inflow.clone()));
        // A stranger's few places bound what it holds. On the callers' account, its unread answers
        // would have their reads refused.
        let account = match !standing.is_stranger() || self.greet(&request, standing) {
            true => self.api.node.answers().clone(),
            false => Account::default(),
        };
        let place = match standing.admit(&mut request, &self.calls) {
            Ok(place) => Arc::new(place),
            Err(status) => return ready(refusal(status).into_response()).boxed(),
        };
        request.extensions_mut().insert(standing.inflow.clone());
        request.extensions_mut().insert(standing.excess.clone());
        let meter = |body| collection.meter(holding(body, move |_| place.clone()), account);
        self.router.clone().oneshot(request).map(|Ok(response)| response.map(meter)).boxed()
    }

    /// Returns whether the request is a caller's. Its connection is then welcomed, if there is room.
    fn greet<B>(&self, request: &Request<B>, standing: &Standing) -> bool {
        let caller = self.api.keyring.identify(&Bearer::of(request.headers())).ok();
        // Every store node is shown the metrics token, so that one earns no welcome.
        let Some(caller) = caller.filter(|it| it.may(Need::Member).is_ok()) else { return false };
        if let Some(place) = self.callers.take(caller.hash) {
            standing.welcome(place, caller.lease);
        }
        true
    }
}
