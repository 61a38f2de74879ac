//! Bulk work, for loading and auditing: numbered jobs, shared among threads that each have their
//! own connection and several jobs under way.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{iter, panic, thread};

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::task::LocalSet;

use crate::progress::Progress;
use crate::{Part, Target, Venue};

const JOBS_PER_THREAD: usize = 6;
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Crew<'a, T: Target> {
    pub address: &'a T::Address,
    pub venue: &'a Venue,
    pub part: Part,
}

impl<T: Target> Crew<'_, T> {
    /// Does this part's share of the jobs. Stops at the first that fails.
    pub fn share<J: Sync>(
        &self,
        label: &str,
        jobs: &[J],
        work: impl AsyncFn(&T, &J) -> Result<()> + Sync,
    ) -> Result<()> {
        let mine = jobs.iter().skip(self.part.index as usize).step_by(self.part.count as usize);
        self.all(label, &mine.collect::<Vec<_>>(), async |target, job| work(target, job).await)
    }

    pub fn all<J: Sync>(
        &self,
        label: &str,
        jobs: &[J],
        work: impl AsyncFn(&T, &J) -> Result<()> + Sync,
    ) -> Result<()> {
        let progress = Progress::new(label, jobs.len() as u64);
        let next = AtomicUsize::new(0);
        let worker = async |target: &T| {
            while let Some(job) = jobs.get(next.fetch_add(1, Relaxed)) {
                work(target, job).await.inspect_err(|_| next.store(jobs.len(), Relaxed))?;
                progress.advance(1);
            }
            Ok(())
        };
        // The servers may be on this machine, and have the larger half of the work.
        let cores = thread::available_parallelism()?.get();
        let threads = (cores / 3).max(1).min(jobs.len().div_ceil(JOBS_PER_THREAD));
        let (address, venue) = (self.address, self.venue);
        let results = on_threads(threads, async |_| {
            let target = T::connect(address, venue).await?;
            try_join_all(iter::repeat_n(&target, JOBS_PER_THREAD).map(&worker)).await
        });
        results.map(drop)
    }
}

/// Runs `work` on each of `count` new threads, each with a runtime of its own.
pub fn on_threads<R: Send>(
    count: usize,
    work: impl AsyncFn(usize) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let work = &work;
    thread::scope(|scope| {
        let spawn = |index| scope.spawn(move || block_on(work(index)));
        let threads: Vec<_> = (0..count).map(spawn).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|p| panic::resume_unwind(p)))
            .collect()
    })
}

pub fn block_on<R>(work: impl Future<Output = Result<R>>) -> Result<R> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, work)
}

/// Tries again while the system elects leaders or works off a backlog, but not for ever.
pub async fn patiently<R, E, F: Future<Output = Result<R, E>>>(
    attempt: impl Fn() -> F,
) -> Result<R, E> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            result => return result,
        }
    }
}
