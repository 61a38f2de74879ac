//! What an application asks to have done, all or nothing.

use std::{borrow::Cow, fmt};

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::digest::Content;
use crate::form::Checked;
use crate::{
    AppId, Invalid, Limits, Operation, Read, Risk, Text, Timestamp, TxnId, doc, kv, ledger, timer,
};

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
    /// A transfer as it is planned for an application, which its entries then name.
    Signed(AppId, ledger::Op),
    Timer(timer::Op),
}

impl Action {
    pub fn kind(&self) -> StoreKind {
        match self {
            Self::Kv(_) | Self::Timer(_) => StoreKind::Kv,
            Self::Ledger(_) | Self::Signed(..) => StoreKind::Ledger,
            Self::Doc(_) => StoreKind::Documents,
        }
    }

    /// The partitions touched, in order. Each is one *leg*: a transfer has two, perhaps on
    /// different shards.
    pub fn partitions(&self) -> impl Iterator<Item = &str> {
        let (first, second) = match self {
            Self::Kv(kv::Op { partition, .. })
            | Self::Doc(doc::Op { partition, .. })
            | Self::Timer(timer::Op { partition, .. }) => (partition, None),
            Self::Ledger(op) | Self::Signed(_, op) => op.accounts(),
        };
        std::iter::once(first).chain(second).map(Text::as_str)
    }

    /// The operations of the timer that it sets, if it sets one.
    pub fn later(&self) -> &[Op] {
        let Self::Timer(timer::Op { change: timer::Change::Set { ops, .. }, .. }) = self else {
            return &[];
        };
        ops
    }

    /// Whether it is only the bookkeeping of timers, which clients neither send nor see.
    pub fn is_internal(&self) -> bool {
        use timer::Change::{Cancel, Fire, Set};
        matches!(self, Self::Timer(op) if !matches!(op.change, Set { .. } | Cancel | Fire(_)))
    }

    /// As its shards get it. Without authentication there is no application to name.
    #[inline]
    pub fn signed(&self, app: AppId) -> Cow<'_, Self> {
        match self {
            Self::Ledger(op @ ledger::Op::Transfer { .. }) if app != AppId::default() => {
                Cow::Owned(Self::Signed(app, op.clone()))
            }
            _ => Cow::Borrowed(self),
        }
    }
}

/// Evaluates the expression with whichever [`Operation`] the action holds.
macro_rules! with_operation {
    ($action:expr, $op:ident => $result:expr) => {
        match $action {
            Action::Kv($op) => $result,
            Action::Ledger($op) | Action::Signed(_, $op) => $result,
            Action::Timer($op) => $result,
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
