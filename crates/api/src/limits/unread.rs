//! Bounds what waits in the HTTP/2 library for streams that are not being read.
//!
//! A stream is read only while its replies are collected. Until then, the library keeps all that the
//! caller sends, up to the connection's window, and does not say how much that is. So a connection
//! with a stream that has fallen behind is charged for all that has arrived on it since.
//!
//! The window counts only the data, but each frame that waits keeps the whole buffer that it was read
//! into. So [frames](crate::limits::frames) are counted too.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::{pin::Pin, time::Duration};

use bytes::Bytes;
use futures_util::task::AtomicWaker;
use hyper::body::{Body, Frame, SizeHint};
use ledgerline_proto::{FRAME_BYTES, WINDOW_BYTES};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

/// Over all connections.
pub const UNREAD_BYTES: usize = 256 << 20;
/// The most that one frame's buffer can have.
const BUFFER_BYTES: usize = 2 * FRAME_BYTES as usize;
/// More than this is no mere full window, so a connection that has no room for it gets no grace.
const PLAUSIBLE_BYTES: usize = 2 * WINDOW_BYTES as usize;
/// What a stream that is behind may hold besides: the rest of a frame, and trailers, which take some
/// seventy bytes for each that was sent.
const STREAM_BYTES: usize = 256 << 10;
const INTERVAL: Duration = Duration::from_millis(250);
/// A connection for which there is no room may be behind for so long, as any busy one sometimes is.
const GRACE: Duration = Duration::from_secs(1);
/// As long as a call may take, and as long as a client may leave its answers uncollected.
const PATIENCE: Duration = Duration::from_secs(60);

/// One connection's incoming bytes, and the streams that they may be for.
#[derive(Default)]
pub struct Inflow {
    arrived: AtomicUsize,
    /// Frames of data: those that have come since the last look, and those that no body has taken.
    /// The second includes any that came after their streams had ended, until a look finds nothing behind.
    recent_frames: AtomicUsize,
    waiting_frames: AtomicUsize,
    /// The connection, while it is not read for want of slots.
    held_back: AtomicWaker,
    is_held_back: AtomicBool,
    readers: Mutex<Vec<Weak<Reader>>>,
    stirred: Notify,
}

#[derive(Default)]
pub struct Reader {
    /// It has found nothing more to read, since the last look at it.
    has_caught_up: AtomicBool,
    waker: AtomicWaker,
}

impl Reader {
    pub fn has_caught_up(&self, context: &Context) {
        self.waker.register(context.waker());
        self.has_caught_up.store(true, Relaxed);
    }

    /// It is woken, so that one that merely has nothing to read can show that before the next look.
    fn is_behind(&self) -> bool {
        let is_behind = !self.has_caught_up.swap(false, Relaxed);
        self.waker.wake();
        is_behind
    }
}

impl Inflow {
    pub fn count(&self, bytes: usize, frames: usize) {
        self.arrived.fetch_add(bytes, Relaxed);
        if frames > 0 {
            self.waiting_frames.fetch_add(frames, Relaxed);
            if self.recent_frames.fetch_add(frames, Relaxed) == 0 {
                self.stirred.notify_one();
            }
        }
    }

    pub fn waiting_frames(&self) -> usize {
        self.waiting_frames.load(Relaxed)
    }

    /// Has the connection woken when fewer frames wait, and at the next look in any case.
    pub fn hold_back(&self, context: &Context) {
        self.held_back.register(context.waker());
        self.is_held_back.store(true, Relaxed);
        self.stirred.notify_one();
    }

    pub fn take_frame(&self) {
        let _ = self.waiting_frames.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
        self.held_back.wake();
    }

    pub fn open(&self) -> Arc<Reader> {
        let (reader, mut readers) = (Arc::default(), self.readers());
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&reader));
        self.stirred.notify_one();
        reader
    }

    /// Returns once the connection has been behind for too long, or `budget` has no room for it.
    pub async fn overflowed(&self, budget: &Semaphore) {
        // What had arrived by the last look, and how much of that is known to have been read.
        let (mut seen, mut read) = (0, 0);
        let (mut caught_up, mut charge) = (Instant::now(), None);
        loop {
            if self.readers().is_empty() {
                self.stirred.notified().await;
                caught_up = Instant::now();
            }
            sleep(INTERVAL).await;
            let (arrived, recent) =
                (self.arrived.load(Relaxed), self.recent_frames.swap(0, Relaxed));
            // One that is not read cannot tell us that its caller has collected its replies.
            let is_read = !self.is_held_back.swap(false, Relaxed);
            drop(charge.take());
            if let streams @ 1.. = self.streams_behind() {
                let held = (arrived - read).min(self.waiting_frames() * BUFFER_BYTES);
                let bytes = u32::try_from(held + streams * STREAM_BYTES).unwrap_or(u32::MAX);
                charge = budget.try_acquire_many(bytes).ok();
                let limit = match charge {
                    Some(_) if is_read => PATIENCE,
                    Some(_) => GRACE,
                    None if held <= PLAUSIBLE_BYTES => GRACE,
                    None => return,
                };
                if caught_up.elapsed() > limit {
                    return;
                }
            } else {
                (read, caught_up) = (seen, Instant::now());
                self.waiting_frames.fetch_min(recent, Relaxed);
            }
            seen = arrived;
            self.held_back.wake();
        }
    }

    fn streams_behind(&self) -> usize {
        let mut readers = self.readers();
        readers.retain(|reader| reader.strong_count() > 0);
        readers.iter().filter_map(Weak::upgrade).filter(|reader| reader.is_behind()).count()
    }

    fn readers(&self) -> MutexGuard<'_, Vec<Weak<Reader>>> {
        self.readers.lock().expect("a panic stops the process")
    }
}

/// A request's body. Its frames stop counting as they are read, or when it is dropped unread.
pub struct Received<B: Body<Data = Bytes> + Unpin> {
    body: B,
    inflow: Arc<Inflow>,
}

impl<B: Body<Data = Bytes> + Unpin> Received<B> {
    pub fn new(body: B, inflow: Arc<Inflow>) -> Self {
        Self { body, inflow }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for Received<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let next = ready!(Pin::new(&mut self.body).poll_frame(context));
        if matches!(&next, Some(Ok(frame)) if frame.data_ref().is_some_and(|it| !it.is_empty())) {
            self.inflow.take_frame();
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B: Body<Data = Bytes> + Unpin> Drop for Received<B> {
    /// On HTTP/1 no frame ever waits, so this does not ask the client for a body that was refused.
    fn drop(&mut self) {
        let mut context = Context::from_waker(Waker::noop());
        for _ in 0..self.inflow.waiting_frames() {
            if self.is_end_stream()
                || !matches!(
                    Pin::new(&mut *self).poll_frame(&mut context),
                    Poll::Ready(Some(Ok(_)))
                )
            {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, future::poll_fn};

    use futures_util::{FutureExt, StreamExt, stream};
    use http_body_util::BodyExt;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_is_charged_and_has_a_deadline_and_an_idle_one_has_neither() {
        let lasts = async |bytes, is_read| {
            let budget = Semaphore::new(STREAM_BYTES + 100);
            let (inflow, began) = (Inflow::default(), Instant::now());
            let reader = inflow.open();
            let sending = async {
                sleep(INTERVAL / 2).await;
                inflow.count(bytes, 1);
                poll_fn(|context| {
                    if is_read {
                        reader.has_caught_up(context);
                    }
                    Poll::Pending
                })
                .await
            };
            let either = async {
                tokio::select! {
                    () = inflow.overflowed(&budget) => {}
                    () = sending => {}
                }
            };
            timeout(2 * PATIENCE, either).await.ok().map(|()| began.elapsed().as_secs())
        };
        assert_eq!(lasts(101, false).await, Some(GRACE.as_secs()));
        assert_eq!(lasts(100, false).await, Some(PATIENCE.as_secs()));
        assert_eq!(lasts(101, true).await, None);
    }

    #[test]
    fn the_frames_of_a_body_that_is_turned_away_unread_no_longer_wait() {
        let inflow = Arc::new(Inflow::default());
        // Two are another body's.
        inflow.count(5, 5);
        let frames = stream::iter(["a", "b", "c"].map(Ok::<_, Infallible>));
        let body = axum::body::Body::from_stream(frames.chain(stream::pending()));
        let mut body = Received::new(body, inflow.clone());
        assert!(body.frame().now_or_never().is_some());
        assert_eq!(inflow.waiting_frames(), 4);
        drop(body);
        assert_eq!(inflow.waiting_frames(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn small_frames_are_charged_for_the_buffers_that_they_keep() {
        let is_kept = async |frames| {
            let inflow = Inflow::default();
            let _reader = inflow.open();
            inflow.count(UNREAD_BYTES, frames);
            timeout(2 * INTERVAL, inflow.overflowed(&Semaphore::new(UNREAD_BYTES))).await.is_err()
        };
        assert!(!is_kept(UNREAD_BYTES / FRAME_BYTES as usize).await);
        // The rest was for other streams, which have taken it.
        assert!(is_kept(3).await);
    }
}
