//! What a connection may make the node hold before it has shown an application's or an operator's
//! token. Until then it is a *stranger*.
//!
//! Bounding the bytes that a stranger sends is not enough, because HTTP/2 multiplies them. One byte
//! can name a header that takes some seventy to keep, and twelve bytes open a stream with a task of
//! its own. So a stranger's bytes reach the HTTP library a little at a time. Each request in them
//! is at once cut down to the headers that matter, and given one of a few places or turned away.
//! Other callers' requests are cut down too, and may also take places that all connections share.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::{io, io::IoSlice, mem, pin::Pin};

use axum::http::{Request, StatusCode};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::auth::lease::Lease;
use crate::inputs;
use crate::limits::batched::Excess;
use crate::limits::frames::{Frames, LOAN, Slots, are_ample};
use crate::limits::shares::Place;
use crate::limits::unread::Inflow;
use crate::problem::Problem;

/// A stranger's requests that may be unanswered at once. The console's page needs four.
const OPEN_REQUESTS: usize = 8;
/// How much of a stranger's input is parsed at a go. It holds an ordinary request's head.
const SIP_BYTES: usize = 1_024;
/// The longest URI, and the most that is kept of a header's value. A host name has up to 253 bytes.
const FIELD_BYTES: usize = 512;
/// A request that is cancelled before it is handed over keeps its head, and counts for no stream. So reading
/// pauses after this many, until they have been.
const RESETS_PER_TURN: usize = 16;
/// The library ends a connection on which more such requests wait. One read cannot bring so many.
pub const MOST_WAITING_RESETS: usize = 4_096;

/// Whether one connection is still a stranger, and what it has open as one.
pub struct Standing {
    /// Its place among the callers' connections, and the lease of the token that earned it that.
    welcome: OnceLock<(Place, Lease)>,
    welcomed: Notify,
    bought_slots: Notify,
    owes_a_request: AtomicBool,
    /// The cancellations that have been read in this turn of the connection's task.
    resets: AtomicUsize,
    places: Arc<Semaphore>,
    pub inflow: Arc<Inflow>,
    pub excess: Excess,
}

impl Default for Standing {
    fn default() -> Self {
        let places = Arc::new(Semaphore::new(OPEN_REQUESTS));
        let (welcome, welcomed, bought_slots, owes_a_request, inflow, excess) = Default::default();
        let resets = AtomicUsize::new(0);
        Self { welcome, welcomed, bought_slots, owes_a_request, resets, places, inflow, excess }
    }
}

impl Standing {
    /// The HTTP/2 library has handed over every request that it had read.
    pub fn begin_turn(&self) {
        self.resets.store(0, Relaxed);
    }

    pub fn is_stranger(&self) -> bool {
        self.welcome.get().is_none()
    }

    pub fn note_handshake(&self) {
        self.owes_a_request.store(true, Relaxed);
    }

    /// Whether it has cost the node a handshake, and has asked for nothing since.
    pub fn owes_a_request(&self) -> bool {
        self.owes_a_request.load(Relaxed)
    }

    pub fn welcome(&self, place: Place, lease: Lease) {
        let _ = self.welcome.set((place, lease));
        self.welcomed.notify_waiters();
    }

    pub async fn welcomed(&self) -> &(Place, Lease) {
        loop {
            let news = self.welcomed.notified();
            match self.welcome.get() {
                Some(welcome) => return welcome,
                None => news.await,
            }
        }
    }

    /// Returns when it is a caller's connection, and must go: its token is revoked, or others need what it holds.
    pub async fn unwelcome(&self, shared_slots: &Semaphore) {
        let (place, lease) = self.welcomed().await;
        let overdue = async {
            self.bought_slots.notified().await;
            sleep(LOAN).await;
            while are_ample(shared_slots, &place.slots) {
                sleep(LOAN).await;
            }
        };
        tokio::select! {
            () = lease.revoked() => {}
            () = place.lost() => {}
            () = overdue => {}
        }
    }

    /// `None` for a stranger, which gets none.
    fn slots_of_its_token(&self) -> Option<&Arc<Semaphore>> {
        self.welcome.get().map(|(place, _)| &place.slots)
    }

    /// Cuts a request down. Its place must be kept until the response has been written.
    pub fn admit<B>(
        &self,
        request: &mut Request<B>,
        shared: &Arc<Semaphore>,
    ) -> Result<OwnedSemaphorePermit, StatusCode> {
        self.owes_a_request.store(false, Relaxed);
        let mut place = self.places.clone().try_acquire_owned();
        if !self.is_stranger() {
            place = place.or_else(|_| shared.clone().try_acquire_owned());
        }
        let place = place.map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        // A copy, since even a short one may share its buffer with a whole frame.
        let uri = Some(request.uri().to_string()).filter(|uri| uri.len() <= FIELD_BYTES);
        *request.uri_mut() = uri.and_then(|it| it.parse().ok()).ok_or(StatusCode::URI_TOO_LONG)?;
        inputs::sift(request, FIELD_BYTES);
        Ok(place)
    }
}

/// Says what to change, for a status that [`Standing::admit`] gave.
pub fn refusal(status: StatusCode) -> Problem {
    match status {
        StatusCode::URI_TOO_LONG => {
            Problem::new(status, format!("the path and the query may have {FIELD_BYTES} bytes"))
        }
        _ => Problem::new(status, "too many requests are open at once: send it again"),
    }
}

/// A stream that, for a stranger or while slots are short, yields after every [`SIP_BYTES`]. The HTTP/2 library parses all
/// that it can read before it hands over the first request, so this is what bounds its queues.
pub struct Sipped<S> {
    stream: S,
    standing: Arc<Standing>,
    frames: Frames,
    slots: Slots,
    shared_slots: Arc<Semaphore>,
    has_just_read: bool,
}

impl<S> Sipped<S> {
    pub fn new(stream: S, standing: Arc<Standing>, shared_slots: Arc<Semaphore>) -> Self {
        Self {
            stream,
            standing,
            frames: Frames::default(),
            slots: Slots::default(),
            shared_slots,
            has_just_read: false,
        }
    }

    fn count(&mut self, bytes: &[u8]) {
        let counts = self.frames.count(bytes);
        self.standing.inflow.count(bytes.len(), counts.data);
        self.standing.resets.fetch_add(counts.resets, Relaxed);
        self.has_slots();
    }

    fn has_slots(&mut self) -> bool {
        let lacking @ 1.. = self.slots.lacking(self.standing.inflow.waiting_frames()) else {
            return true;
        };
        let own = self.standing.slots_of_its_token();
        let has_bought = own.is_some_and(|own| self.slots.buy(lacking, &self.shared_slots, own));
        if has_bought {
            self.standing.bought_slots.notify_one();
        }
        has_bought
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Sipped<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.standing.resets.load(Relaxed) >= RESETS_PER_TURN {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if !self.has_slots() {
            self.standing.inflow.hold_back(context);
            // A frame may have been taken meanwhile.
            if !self.has_slots() {
                return Poll::Pending;
            }
        }
        if self.standing.slots_of_its_token().is_some_and(|own| are_ample(&self.shared_slots, own))
        {
            let before = buffer.filled().len();
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            self.count(&buffer.filled()[before..]);
            return Poll::Ready(Ok(()));
        }
        if mem::take(&mut self.has_just_read) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut sip = [0; SIP_BYTES];
        let mut sip = ReadBuf::new(&mut sip[..buffer.remaining().min(SIP_BYTES)]);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut sip))?;
        buffer.put_slice(sip.filled());
        self.count(sip.filled());
        self.has_just_read = true;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Sipped<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::limits::frames::SLOTS;
    use crate::limits::shares::Shares;

    fn welcome(standing: &Standing) {
        standing.welcome(Shares::new(1).take(None).unwrap(), Lease::default());
    }

    #[test]
    fn a_request_keeps_a_few_short_headers_and_one_of_a_few_places() {
        let (standing, shared) = (Standing::default(), Arc::new(Semaphore::new(3)));
        let long = "x".repeat(10 * FIELD_BYTES);
        let request = (0..900).fold(Request::get("/healthz"), |it, _| it.header("age", "1"));
        let mut request = request.header("origin", &long).header("origin", "b").body(()).unwrap();
        let places =
            Vec::from_iter(std::iter::from_fn(|| standing.admit(&mut request, &shared).ok()));
        assert_eq!(places.len(), OPEN_REQUESTS);
        assert_eq!(Vec::from_iter(request.headers().values()), [&long[..FIELD_BYTES]]);

        drop(places);
        assert!(standing.admit(&mut request, &shared).is_ok());
        let mut request = Request::get(format!("/{long}")).body(()).unwrap();
        assert_eq!(standing.admit(&mut request, &shared).err(), Some(StatusCode::URI_TOO_LONG));

        welcome(&standing);
        let admit = || standing.admit(&mut Request::new(()), &shared).ok();
        assert_eq!(Vec::from_iter(std::iter::from_fn(admit)).len(), OPEN_REQUESTS + 3);
    }

    #[test]
    fn a_stranger_is_read_in_sips_with_a_pause_after_each() {
        let (standing, sent) = (Arc::new(Standing::default()), [7; 5 * SIP_BYTES]);
        let mut stream = Sipped::new(&sent[..], standing.clone(), Arc::new(Semaphore::new(SLOTS)));
        let mut read = || {
            let (mut bytes, mut context) = ([0; 9 * SIP_BYTES], Context::from_waker(Waker::noop()));
            let mut buffer = ReadBuf::new(&mut bytes);
            let polled = Pin::new(&mut stream).poll_read(&mut context, &mut buffer);
            polled.is_ready().then(|| buffer.filled().len())
        };
        assert_eq!([read(), read(), read()], [Some(SIP_BYTES), None, Some(SIP_BYTES)]);
        welcome(&standing);
        assert_eq!(read(), Some(3 * SIP_BYTES));
    }

    #[test]
    fn frames_are_read_only_while_there_are_slots_and_a_stranger_takes_no_shared_ones() {
        let frames = [0, 0, 1, 0, 0, 0, 0, 0, 1, 7].repeat(15_000);
        let sent = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frames].concat();
        let (standing, shared) = (Arc::new(Standing::default()), Arc::new(Semaphore::new(10_000)));
        let mut stream = Sipped::new(&sent[..], standing.clone(), shared.clone());
        let mut waiting = || {
            for _ in 0..1_000 {
                let (mut bytes, mut context) = ([0; 16 << 10], Context::from_waker(Waker::noop()));
                let _ =
                    Pin::new(&mut stream).poll_read(&mut context, &mut ReadBuf::new(&mut bytes));
            }
            standing.inflow.waiting_frames()
        };
        assert!(waiting() < 400 && shared.available_permits() == 10_000);
        welcome(&standing);
        let most = waiting();
        assert!((10_000..10_400).contains(&most), "{most} frames wait");

        (0..most).for_each(|_| standing.inflow.take_frame());
        assert_eq!(waiting(), 15_000 - most);
        assert!(shared.available_permits() < 200);
        drop(stream);
        assert_eq!(shared.available_permits(), 10_000);
    }

    type Connection = Sipped<io::Cursor<Vec<u8>>>;

    /// The node's slots, and a way to make a token's connection that reads what it can of 15,000 frames.
    fn bursts() -> (Arc<Semaphore>, impl Fn(&str) -> Connection) {
        let (shares, shared) = (Shares::new(100), Arc::new(Semaphore::new(SLOTS)));
        (shared.clone(), move |token| {
            let frames = [0, 0, 1, 0, 0, 0, 0, 0, 1, 7].repeat(15_000);
            let sent = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frames].concat();
            let mut stream = Sipped::new(io::Cursor::new(sent), Arc::default(), shared.clone());
            stream.standing.welcome(shares.take(Some(token.into())).unwrap(), Lease::default());
            for _ in 0..1_000 {
                let (mut bytes, mut context) = ([0; 16 << 10], Context::from_waker(Waker::noop()));
                let _ =
                    Pin::new(&mut stream).poll_read(&mut context, &mut ReadBuf::new(&mut bytes));
            }
            stream
        })
    }

    #[test]
    fn one_token_cannot_take_the_slots_that_another_needs() {
        let (_, burst) = bursts();
        let hoard = [(); 20].map(|()| burst("hoarder"));
        assert!(hoard[19].standing.inflow.waiting_frames() < 1_000);
        assert_eq!(burst("shop").standing.inflow.waiting_frames(), 15_000);
    }

    // Known issue: two-tokens-take-every-frame-slot
    #[test]
    #[should_panic(expected = "two tokens have left a third no room for its burst")]
    fn nor_can_two_tokens() {
        let (_, burst) = bursts();
        let _hoards = ["hoarder", "another"].map(|token| [(); 20].map(|()| burst(token)));
        let waiting = burst("shop").standing.inflow.waiting_frames();
        assert!(waiting == 15_000, "two tokens have left a third no room for its burst: {waiting}");
    }

    #[tokio::test(start_paused = true)]
    async fn slots_have_a_deadline_but_only_while_they_are_short() {
        let (shared, burst) = bursts();
        let is_kept = async |stream: &Connection, time| {
            tokio::time::timeout(time, stream.standing.unwelcome(&shared)).await.is_err()
        };
        let (hoard, shop) = ([(); 20].map(|()| burst("hoarder")), burst("shop"));
        assert!(is_kept(&hoard[0], LOAN / 2).await && !is_kept(&hoard[1], 3 * LOAN / 2).await);
        assert!(is_kept(&shop, 10 * LOAN).await);
        // It has found none to take.
        assert!(is_kept(&hoard[19], 10 * LOAN).await);
    }
}
