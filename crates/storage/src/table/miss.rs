//! A lookup never waits for the disk. It fails with a [`Miss`], and is made again once that is fetched.
//!
//! The system begins to read each piece at the moment that it is missed, so any number of reads are
//! under way at once. To fetch them is only to wait for those reads, which one thread can do for all.
//! The pieces are left in the page cache. If one is evicted too soon, the lookup misses again.

use std::{fmt, ops::Range, sync::Arc};

use super::Run;
use crate::{Fault, Job, Lane};

/// Pieces of runs that lookups need, and that are not in the page cache.
#[derive(Clone, Default)]
pub struct Miss(Vec<(Arc<Run>, Range<u64>)>);

impl Miss {
    pub(super) fn of(run: Arc<Run>, extent: Range<u64>) -> Self {
        Self(vec![(run, extent)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pieces(&self) -> usize {
        self.0.len()
    }

    pub fn join(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Like [`join`](Self::join), but adds no piece twice. It is quadratic, so it suits one lookup's few pieces.
    pub fn join_new(&mut self, other: Self) {
        for (run, extent) in other.0 {
            if !self.0.iter().any(|known| Arc::ptr_eq(&known.0, &run) && known.1 == extent) {
                self.0.push((run, extent));
            }
        }
    }

    /// Notes a lookup's miss, so that the caller can go on and find the next. Faults are passed on.
    pub fn absorb<T>(&mut self, lookup: Result<T, Fault>) -> Result<Option<T>, Fault> {
        match lookup {
            Ok(found) => Ok(Some(found)),
            Err(Fault::Miss(miss)) => {
                self.join(miss);
                Ok(None)
            }
            Err(fault) => Err(fault),
        }
    }

    /// A job that ends when all of the pieces have been read.
    pub fn fetch(self) -> Job<Result<(), Fault>> {
        Job::new(Lane::Fetch, move || {
            // A piece that has been evicted since it was missed begins to be read again here.
            let mut rest = Self::default();
            for (run, extent) in self.0 {
                rest.absorb(run.read_if_cached(extent))?;
            }
            rest.0.into_iter().try_for_each(|(run, extent)| {
                run.read_raw(extent.start, (extent.end - extent.start) as usize).map(drop)
            })
        })
    }

    /// For a caller that cannot set its work aside: repeats the lookup, and blocks for each miss.
    pub fn wait_out<T>(mut lookup: impl FnMut() -> Result<T, Fault>) -> Result<T, Fault> {
        loop {
            match lookup() {
                Err(Fault::Miss(miss)) => miss.fetch().run()?,
                result => return result,
            }
        }
    }
}

impl fmt::Debug for Miss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.0.iter().map(|(run, at)| (run.info.name, at))).finish()
    }
}
