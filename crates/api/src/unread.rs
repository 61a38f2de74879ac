//! Bounds what waits in the HTTP/2 library for streams that are not being read.
//!
//! A stream is read only while its replies are collected. Until then, the library keeps all that the
//! caller sends, up to the connection's window, and does not say how much that is. So a connection
//! with a stream that has fallen behind is charged for all that has arrived on it since.
//!
//! The window counts only the data, but each frame that waits keeps the whole buffer that it was read
//! into. It also takes a slot, and a connection never gives its slots back. So frames are counted too.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::{task::Context, time::Duration};

use futures_util::task::AtomicWaker;
use ledgerline_proto::{FRAME_BYTES, WINDOW_BYTES};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

/// Over all connections.
const UNREAD_BYTES: usize = 256 << 20;
const SLOTS: usize = (128 << 20) / SLOT_BYTES;
/// A slot has about 250 bytes, in a table that grows by doubling.
const SLOT_BYTES: usize = 512;
/// So many are part of what any connection is reckoned to hold.
const FREE_SLOTS: usize = 256;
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
/// One for whose slots there is no room has this long to finish its calls. Only its end frees them.
const NOTICE: Duration = Duration::from_secs(5);
/// As long as a call may take, and as long as a client may leave its answers uncollected.
const PATIENCE: Duration = Duration::from_secs(60);

/// What all connections share.
pub struct Budget {
    bytes: Semaphore,
    slots: Semaphore,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: Semaphore::new(UNREAD_BYTES), slots: Semaphore::new(SLOTS) }
    }
}

/// One connection's incoming bytes, and the streams that they may be for.
#[derive(Default)]
pub struct Inflow {
    arrived: AtomicUsize,
    /// Frames of data: those that have come since the last look, and those that no body has taken.
    /// The second includes any that were dropped with their streams, until a look finds nothing behind.
    recent_frames: AtomicUsize,
    waiting_frames: AtomicUsize,
    most_frames: AtomicUsize,
    readers: Mutex<Vec<Weak<Reader>>>,
    stirred: Notify,
    dismissal: Notify,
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
            let waiting = self.waiting_frames.fetch_add(frames, Relaxed) + frames;
            self.most_frames.fetch_max(waiting, Relaxed);
            if self.recent_frames.fetch_add(frames, Relaxed) == 0 {
                self.stirred.notify_one();
            }
        }
    }

    pub fn needs_shared_slots(&self) -> bool {
        self.most_frames.load(Relaxed) > FREE_SLOTS
    }

    /// Returns when the connection should finish its requests and close.
    pub async fn dismissed(&self) {
        self.dismissal.notified().await;
    }

    pub fn take_frame(&self) {
        let _ = self.waiting_frames.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
    }

    pub fn open(&self) -> Arc<Reader> {
        let (reader, mut readers) = (Arc::default(), self.readers());
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&reader));
        self.stirred.notify_one();
        reader
    }

    /// Returns once the connection has been behind for too long, or `budget` has no room for it.
    pub async fn overflowed(&self, budget: &Budget) {
        let lacks_slots = Notify::new();
        let notice = async {
            lacks_slots.notified().await;
            self.dismissal.notify_one();
            sleep(NOTICE).await;
        };
        tokio::select! {
            () = self.watch(budget, &lacks_slots) => {}
            () = notice => {}
        }
    }

    async fn watch(&self, budget: &Budget, lacks_slots: &Notify) {
        // What had arrived by the last look, and how much of that is known to have been read.
        let (mut seen, mut read) = (0, 0);
        let (mut caught_up, mut charge) = (Instant::now(), None);
        let mut slots = budget.slots.try_acquire_many(0).expect("it is never closed");
        loop {
            if self.readers().is_empty() {
                self.stirred.notified().await;
                caught_up = Instant::now();
            }
            sleep(INTERVAL).await;
            let (arrived, recent) =
                (self.arrived.load(Relaxed), self.recent_frames.swap(0, Relaxed));
            if !self.pay_for_slots(&mut slots, budget) {
                lacks_slots.notify_one();
            }
            drop(charge.take());
            if let streams @ 1.. = self.streams_behind() {
                let held = (arrived - read).min(self.waiting_frames.load(Relaxed) * BUFFER_BYTES);
                let bytes = u32::try_from(held + streams * STREAM_BYTES).unwrap_or(u32::MAX);
                charge = budget.bytes.try_acquire_many(bytes).ok();
                let limit = match charge {
                    Some(_) => PATIENCE,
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
        }
    }

    fn pay_for_slots<'a>(&self, paid: &mut SemaphorePermit<'a>, budget: &'a Budget) -> bool {
        let due = self.most_frames.load(Relaxed).saturating_sub(FREE_SLOTS + paid.num_permits());
        let more = budget.slots.try_acquire_many(due.try_into().unwrap_or(u32::MAX));
        more.map(|more| paid.merge(more)).is_ok()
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
            let budget = Budget { bytes: Semaphore::new(STREAM_BYTES + 100), ..Budget::default() };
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

    /// Whether the connection is still open after this long.
    async fn lasts(inflow: &Inflow, budget: &Budget, time: Duration) -> bool {
        timeout(time, inflow.overflowed(budget)).await.is_err()
    }

    #[tokio::test(start_paused = true)]
    async fn small_frames_are_charged_for_the_buffers_that_they_keep() {
        let is_kept = async |frames| {
            let inflow = Inflow::default();
            let _reader = inflow.open();
            inflow.count(UNREAD_BYTES, frames);
            lasts(&inflow, &Budget::default(), 2 * INTERVAL).await
        };
        assert!(!is_kept(UNREAD_BYTES / FRAME_BYTES as usize).await);
        // The rest was for other streams, which have taken it.
        assert!(is_kept(3).await);
    }

    #[tokio::test(start_paused = true)]
    async fn slots_are_charged_for_as_long_as_the_connection_lasts() {
        let budget = Budget { slots: Semaphore::new(100), ..Budget::default() };
        let after_bursts = |bursts, frames| {
            let inflow = Inflow::default();
            for _ in 0..bursts {
                inflow.count(0, frames);
                (0..frames).for_each(|_| inflow.take_frame());
            }
            inflow
        };
        let [first, second] = [100, 1].map(|more| after_bursts(1, FREE_SLOTS + more));
        let others = async {
            sleep(2 * PATIENCE).await;
            let busy = after_bursts(1_000, FREE_SLOTS);
            assert!(lasts(&busy, &budget, 2 * NOTICE).await && !busy.needs_shared_slots());
            let began = Instant::now();
            let asked = timeout(GRACE, second.dismissed());
            assert_eq!(tokio::join!(lasts(&second, &budget, 2 * NOTICE), asked), (false, Ok(())));
            assert!(began.elapsed() >= NOTICE, "it had no time to finish its calls");
        };
        assert!(tokio::join!(lasts(&first, &budget, 3 * PATIENCE), others).0);
        assert_eq!(budget.slots.available_permits(), 100);
    }
}
