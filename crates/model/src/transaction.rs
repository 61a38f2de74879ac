//! What an application asks to have done, all or nothing.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::digest::Content;
use crate::form::Checked;
use crate::{Invalid, Limits, Operation, Read, Risk, Text, Timestamp, TxnId, doc, kv, ledger};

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    pub store: Text,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Kv(kv::Op),
    Ledger(ledger::Op),
    Doc(doc::Op),
}

impl Action {
    pub fn kind(&self) -> StoreKind {
        match self {
            Self::Kv(_) => StoreKind::Kv,
            Self::Ledger(_) => StoreKind::Ledger,
            Self::Doc(_) => StoreKind::Documents,
        }
    }

    /// The partitions touched, in order. Each is one *leg*: a transfer has two, perhaps on
    /// different shards.
    pub fn partitions(&self) -> impl Iterator<Item = &str> {
        let (first, second) = match self {
            Self::Kv(kv::Op { partition, .. }) | Self::Doc(doc::Op { partition, .. }) => {
                (partition, None)
            }
            Self::Ledger(ledger::Op::Open { account, .. }) => (account, None),
            Self::Ledger(ledger::Op::Transfer { from, to, .. }) => (from, Some(to)),
        };
        std::iter::once(first).chain(second).map(Text::as_str)
    }
}

/// Evaluates the expression with whichever [`Operation`] the action holds.
macro_rules! with_operation {
    ($action:expr, $op:ident => $result:expr) => {
        match $action {
            Action::Kv($op) => $result,
            Action::Ledger($op) => $result,
            Action::Doc($op) => $result,
        }
    };
}

impl Operation for Action {
    fn check(&self, limits: &Limits) -> Checked {
        with_operation!(self, op => op.check(limits))
    }

    fn respelled(&self, limits: &Limits) -> Checked<Option<Action>> {
        with_operation!(self, op => op.respelled(limits))
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        with_operation!(self, op => op.describe(content))
    }

    fn risk(&self, leg: usize) -> Risk {
        with_operation!(self, op => op.risk(leg))
    }

    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        with_operation!(self, op => op.needs(allow))
    }
}

/// What must be true of a key for its operation to go ahead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition<V> {
    Absent,
    Present,
    Equals(V),
    Version(Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreKind {
    Kv,
    Ledger,
    Documents,
}

impl fmt::Display for StoreKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Kv => "kv",
            Self::Ledger => "ledger",
            Self::Documents => "documents",
        })
    }
}
