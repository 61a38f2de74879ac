//! Decodes large requests and encodes large answers on threads of their own.
//!
//! A coordinator has two API threads for all of its streams, and a request of 4 MiB would keep one
//! of them from thousands of checkouts. Costly work therefore queues for a few other threads, which
//! also bounds how many large values exist in their decoded, much larger, form at once.

use std::sync::Arc;

use tokio::sync::Semaphore;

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
    /// Does `work` on a request of this size.
    pub async fn decode<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, NoRoom> {
        if !is_costly(bytes) {
            return Ok(work());
        }
        let _room = self.waiting_bytes.try_acquire_many(bytes as u32).map_err(|_| NoRoom)?;
        Ok(self.encode(bytes, work).await)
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
        let thread = self.threads.clone().acquire_owned().await.expect("it is never closed");
        // The work keeps its place even if its client leaves, since it cannot be interrupted.
        let task = tokio::task::spawn_blocking(move || (work(), thread).0);
        match task.await {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this future too.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use futures_util::{FutureExt, future::join_all};

    use super::*;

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
