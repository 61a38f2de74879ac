//! Backups of a running cluster, and restores to any instant.
//!
//! An *archive* has the coordinators' logs in numbered *segments*, and some *bases*. A base is a checkpoint
//! of every group, each from a moment of its own. The decision logs have every commit with its branches, so
//! they bring any base to one instant. Shards' logs are not archived.
//!
//! **Every commit up to a segment's *resolved* timestamp is in that segment or an earlier one.** That is the lowest
//! of the logs' marks. If the cluster has given up some log before it was copied, a new *chain* of segments begins,
//! which needs a base of its own. So does what follows an accepted loss: see `audit`.
//!
//! Nothing here opens a socket or reads a clock, so the simulator runs it too.

#![allow(async_fn_in_trait, reason = "its futures stay on one thread")]

mod archiver;
mod audit;
mod base;
mod dates;
mod files;
mod losses;
mod prune;
pub mod restore;
mod verify;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use ledgerline_follow::Replicas;
use ledgerline_model::{GroupId, Timestamp, layout::Layout};
use ledgerline_protocol::lending::Hold;

pub use self::archiver::{Archiver, release};
pub use self::audit::Limit;
pub use self::files::{Archive, Identity, Whereabouts, check_version};
pub use self::verify::Reach;

/// Where an archive's files are. Each write is durable when it returns, and is all or nothing.
pub trait Place {
    /// `None` if nothing tells it from a copy.
    fn whereabouts(&self) -> Result<Option<Whereabouts>> {
        Ok(None)
    }
    async fn get(&self, name: &str) -> Result<Option<Bytes>>;
    async fn has(&self, name: &str) -> Result<bool> {
        Ok(self.get(name).await?.is_some())
    }
    async fn put(&self, name: &str, content: Bytes) -> Result<()>;
    /// Returns false, and changes nothing, if there is such a file.
    async fn create(&self, name: &str, content: Bytes) -> Result<bool>;
    /// The full names of the files under a directory, in any order.
    async fn list(&self, directory: &str) -> Result<Vec<String>>;
    async fn remove(&self, names: Vec<String>) -> Result<()>;
    /// Removes what interrupted writes of such files have left, and returns how many files that was.
    async fn remove_drafts(&self, _of: fn(&str) -> bool) -> Result<usize> {
        Ok(0)
    }
}

/// The cluster that is archived. No call takes for ever.
pub trait Source: Replicas {
    /// Passes each decision group its hold. Returns a fresh timestamp, which their marks are asked to reach,
    /// and the layout. Without holds, it waits a moment for the catalog to log that timestamp's date.
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)>;
    /// As [`follow`](Self::follow) without holds. Returns that timestamp's date, if it knows that, and the layout.
    async fn present_second(&self) -> Result<(Option<u64>, Arc<Layout>)> {
        Ok((None, self.follow(Vec::new()).await?.1))
    }
    /// Since 1970.
    fn now(&self) -> Duration;
}

/// What a long task tells whoever waits for it.
pub enum Progress<'a> {
    /// A step begins, which has so many parts.
    Step(&'a str, u64),
    Done(u64),
    /// More of a part has been copied.
    Copied {
        bytes: u64,
    },
    /// A large file is being written, of which there will be no news until that ends.
    Writing {
        bytes: usize,
    },
    /// It will try again.
    Setback(&'a anyhow::Error),
    /// A base is complete, and can be restored from this instant on.
    Based(Timestamp),
}

pub type Report<'a> = &'a dyn Fn(Progress);
