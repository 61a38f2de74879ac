//! What an application asks to have done, all or nothing.

use serde::{Deserialize, Serialize};

use crate::{Invalid, Op, Read, Timestamp, TxnId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub id: TxnId,
    /// They take effect in this order.
    pub ops: Vec<Op>,
    pub basis: Option<Basis>,
}

impl Transaction {
    /// A one-shot transaction under a new id.
    pub fn new(ops: Vec<Op>) -> Self {
        Self { id: TxnId::generate(), ops, basis: None }
    }
}

/// What an interactive transaction read. It is aborted if any read would now answer differently.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    pub snapshot: Timestamp,
    pub reads: Vec<Read>,
    /// An operation that fails may be blamed even if a read is stale too. Otherwise that is always a
    /// conflict, because the application may have chosen the operation by what it read.
    pub conditions_first: bool,
}

impl Basis {
    pub fn new(snapshot: Timestamp, reads: Vec<Read>) -> Self {
        Self { snapshot, reads, conditions_first: false }
    }

    /// From the optional fields of a request.
    pub fn of(
        snapshot: Option<Timestamp>,
        reads: Vec<Read>,
        conditions_first: bool,
    ) -> Result<Option<Self>, Invalid> {
        if snapshot.is_none() && !reads.is_empty() {
            return Err(Invalid::new("snapshot", "is needed with `reads`"));
        }
        Ok(snapshot.map(|snapshot| Self { snapshot, reads, conditions_first }))
    }
}
