//! Bounds what waits in the HTTP/2 library for streams that are not being read.
//!
//! A stream is read only while its replies are collected. Until then, the library keeps all that the
//! caller sends, up to the connection's window, and does not say how much that is. So a connection
//! with a stream that has fallen behind is charged for all that has arrived on it since.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::{task::Context, time::Duration};

use futures_util::task::AtomicWaker;
use ledgerline_proto::WINDOW_BYTES;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

/// Over all connections.
pub const UNREAD_BYTES: usize = 256 << 20;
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
    readers: Mutex<Vec<Weak<Reader>>>,
    opened: Notify,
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
    pub fn count(&self, bytes: usize) {
        self.arrived.fetch_add(bytes, Relaxed);
    }

    pub fn open(&self) -> Arc<Reader> {
        let (reader, mut readers) = (Arc::default(), self.readers());
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&reader));
        self.opened.notify_one();
        reader
    }

    /// Returns once the connection has been behind for too long, or `budget` has no room for it.
    pub async fn overflowed(&self, budget: &Semaphore) {
        // What had arrived by the last look, and how much of that is known to have been read.
        let (mut seen, mut read) = (0, 0);
        let (mut caught_up, mut charge) = (Instant::now(), None);
        loop {
            if self.readers().is_empty() {
                self.opened.notified().await;
                caught_up = Instant::now();
            }
            sleep(INTERVAL).await;
            let arrived = self.arrived.load(Relaxed);
            drop(charge.take());
            if let streams @ 1.. = self.streams_behind() {
                let bytes = (arrived - read).min(WINDOW_BYTES as usize) + streams * STREAM_BYTES;
                charge = budget.try_acquire_many(bytes as u32).ok();
                if caught_up.elapsed() > if charge.is_some() { PATIENCE } else { GRACE } {
                    return;
                }
            } else {
                (read, caught_up) = (seen, Instant::now());
            }
            seen = arrived;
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

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, task::Poll};

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_is_charged_and_has_a_deadline_and_an_idle_one_has_neither() {
        let lasts = async |bytes, is_read| {
            let (inflow, budget, began) =
                (Inflow::default(), Semaphore::new(STREAM_BYTES + 100), Instant::now());
            let reader = inflow.open();
            let sending = async {
                sleep(INTERVAL / 2).await;
                inflow.count(bytes);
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
}
