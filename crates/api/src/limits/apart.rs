//! Keeps a stream's work going, whatever its caller does.
//!
//! A response's body is polled only while the caller takes more of it. A future that is left there keeps its locks,
//! its permits and its places in their queues, and none of its timeouts can fire. So whatever a body awaits that
//! others share must be done [`apart`].

use tokio::task::{JoinError, JoinSet};

/// Does `work` in a task of its own, from when this is first polled until it is dropped.
pub async fn apart<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let mut task = JoinSet::from_iter([work]);
    result_of(task.join_next().await.expect("it has a task")).await
}

/// Of a task that nobody has aborted.
pub async fn result_of<T>(joined: Result<T, JoinError>) -> T {
    match joined {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this future too.
        Err(_) => std::future::pending().await,
    }
}
