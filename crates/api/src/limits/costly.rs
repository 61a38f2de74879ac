//! Decodes large requests and encodes large answers on threads of their own.
//!
//! A coordinator has two API threads for all of its streams, and a request of 4 MiB would keep one
//! of them from thousands of checkouts. Costly work therefore queues for a few other threads, which
//! also bounds how many large values exist in their decoded, much larger, form at once.

use std::sync::Arc;

use ledgerline_model::limits::TIMEOUT_DEFAULT;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::apart::result_of;

/// Work on less than this is done in place. An estimate of what takes a millisecond as JSON.
const COSTLY_BYTES: usize = 64 << 10;
/// As many as there are API threads, so that large requests are no slower than they would be there.
const THREADS: usize = 2;
/// Large requests that may wait to be decoded. Answers that wait are bounded by `answers`.
const WAITING_BYTES: usize = 64 << 20;

pub fn is_costly(bytes: usize) -> bool {
    bytes >= COSTLY_BYTES
}

#[derive(Clone)]
pub struct Costly {
    threads: Arc<Semaphore>,
    waiting_bytes: Arc<Semaphore>,
}

/// Too many large requests are waiting. This one has not been looked at.
#[derive(Debug, PartialEq, Eq)]
pub struct NoRoom;

impl Default for Costly {
    fn default() -> Self {
        let [threads, waiting_bytes] = [THREADS, WAITING_BYTES].map(|it| Semaphore::new(it).into());
        Self { threads, waiting_bytes }
    }
}

impl Costly {
    /// Does `work` on a request of this size. Its own timeout is not known yet, so it waits for the usual one.
    pub async fn decode<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, NoRoom> {
        if !is_costly(bytes) {
            return Ok(work());
        }
        let _room = self.waiting_bytes.try_acquire_many(bytes as u32).map_err(|_| NoRoom)?;
        let thread = timeout(TIMEOUT_DEFAULT, self.thread()).await.map_err(|_| NoRoom)?;
        Ok(run_on(thread, work).await)
    }

    /// Does `work` on an answer of this size.
    pub async fn encode<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if !is_costly(bytes) {
            return work();
        }
        run_on(self.thread().await, work).await
    }

    async fn thread(&self) -> OwnedSemaphorePermit {
        self.threads.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// The work keeps its place even if its client leaves, since it cannot be interrupted.
async fn run_on<T: Send + 'static>(
    thread: OwnedSemaphorePermit,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    result_of(tokio::task::spawn_blocking(move || (work(), thread).0).await).await
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use futures_util::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_that_gets_no_thread_is_refused_in_time() {
        let costly = Costly::default();
        let _taken = costly.threads.acquire_many(THREADS as u32).await;
        let decoded = timeout(2 * TIMEOUT_DEFAULT, costly.decode(COSTLY_BYTES, || ())).await;
        assert_eq!(decoded, Ok(Err(NoRoom)));
    }

    #[tokio::test]
    async fn while_large_requests_wait_small_ones_do_not_and_further_large_ones_are_refused() {
        static GATE: RwLock<()> = RwLock::new(());
        let (costly, closed) = (Costly::default(), GATE.write().unwrap());
        let large = || costly.decode(WAITING_BYTES / 8, || drop(GATE.read()));
        let mut waiting = join_all((0..8).map(|_| large()));
        assert!((&mut waiting).now_or_never().is_none());
        assert_eq!(large().now_or_never(), Some(Err(NoRoom)));
        assert_eq!(costly.decode(COSTLY_BYTES - 1, || 7).now_or_never(), Some(Ok(7)));
        drop(closed);
        assert!(waiting.await.iter().all(Result::is_ok) && large().await.is_ok());
    }
}
