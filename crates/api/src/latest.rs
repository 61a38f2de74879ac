//! Lets many callers share one question to the node, so that however many ask, the node's thread
//! answers one at a time.

use tokio::{sync::Mutex, time::Instant};

/// The last answer, and when it was asked for. Whoever holds the lock is fetching the next.
pub struct Latest<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for Latest<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> Latest<T> {
    /// An answer that was asked for after `since`.
    pub async fn since(&self, since: Instant, fetch: impl Future<Output = T>) -> T {
        let mut last = self.0.lock().await;
        match &*last {
            Some((asked, answer)) if *asked > since => answer.clone(),
            _ => last.insert((Instant::now(), fetch.await)).1.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn those_who_come_during_one_fetch_share_the_next() {
        let (latest, fetches) = (Latest::default(), Cell::new(0));
        let ask = async |after_ms| {
            tokio::time::sleep(Duration::from_millis(after_ms)).await;
            let fetch = async {
                tokio::time::sleep(Duration::from_millis(10)).await;
                fetches.replace(fetches.get() + 1)
            };
            latest.since(Instant::now(), fetch).await
        };
        assert_eq!(join_all([0, 2, 4, 6, 50].map(ask)).await, [0, 1, 1, 1, 2]);
    }
}
