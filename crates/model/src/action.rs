//! An operation on any type of store. The types are recursive, since a timer holds operations.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::content::{Content, Field};
use crate::form::Checked;
use crate::{AppId, Limits, Operation, Risk, StoreKind, Text, doc, kv, ledger, timer};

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

    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>> {
        Ok(match self {
            Self::Kv(op) => op.respelled(limits)?.map(Self::Kv),
            Self::Ledger(op) => op.respelled(limits)?.map(Self::Ledger),
            Self::Doc(op) => op.respelled(limits)?.map(Self::Doc),
            Self::Signed(app, op) => op.respelled(limits)?.map(|op| Self::Signed(*app, op)),
            Self::Timer(op) => op.respelled(limits)?.map(Self::Timer),
        })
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

impl Field for Op {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        self.action.describe(content.add(&self.store))
    }
}
