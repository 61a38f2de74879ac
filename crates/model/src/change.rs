//! The change feed.

use crate::{Op, Timestamp, TxnId};

/// A committed transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    pub id: TxnId,
    pub timestamp: Timestamp,
    /// Those on the stores that were asked for, in their order.
    pub ops: Vec<Op>,
}

/// A page of the feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changes<T = Committed> {
    /// In commit order.
    pub transactions: Vec<T>,
    /// The cursor for the next page. Nothing else has committed, or ever will, at or below it.
    pub through: Timestamp,
    /// It is above every commit that had been acknowledged when the page was asked for.
    pub latest: Timestamp,
}
