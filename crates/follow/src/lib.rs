//! Reading a running cluster's logs from outside their groups, as the change feed and archivers do.
//!
//! Nothing here opens a socket or reads a clock, so the simulator runs it too.

#![allow(async_fn_in_trait, reason = "callers know the types of its futures")]

mod backlog;
mod feed;
mod lenders;

use std::time::Duration;

use anyhow::Result;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::lending::{Borrow, Lent};

pub use self::backlog::Backlog;
pub use self::feed::FeedReader;
pub use self::lenders::{Lenders, NotKept, end_of_log};

/// A way to reach the cluster's replicas. No call takes for ever.
pub trait Replicas {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent>;
    async fn sleep(&self, duration: Duration);
    /// Whether bytes are arriving from the node just now. A short answer may be queued behind them.
    fn is_sending(&self, _node: NodeId) -> bool {
        false
    }
}
