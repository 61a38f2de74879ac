//! An operation on any type of store. A timer holds operations, so its types are declared here too.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::access::{Right, TokenId};
use crate::claim::Claim;
use crate::content::{Content, Field};
use crate::form::Checked;
use crate::seal::{Event, Failure, Seal};
use crate::{AppId, Limits, Operation, Risk, StoreKind, Text, doc, kv, ledger};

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
    Timer(TimerOp),
    /// Only in a request and in a plan that is not bound yet.
    Claim(Box<Claim>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerOp {
    pub partition: Text,
    /// Timers have keys of their own, apart from the store's values. Pledges and registrations have none.
    pub key: Text,
    pub change: TimerChange,
}

/// Clients send only the first two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimerChange {
    /// `after_ms` counts from the date in the transaction's id. Planning fills in the seal.
    Set {
        after_ms: u64,
        ops: Vec<Op>,
        seal: Seal,
    },
    Cancel,
    /// Removes the timer, if it is this one and has not failed.
    Fire(Seal),
    Fail(Seal, Failure),
    /// Removes what is left of a cancelled timer, as its pledges are released.
    Forget(Seal),
    Pledge(Seal),
    /// Removes a pledge, and fails if there is none.
    Redeem(Seal),
    /// Removes a pledge, if there is one.
    Release(Seal),
    /// Tells a timer's registrar, which knows its store, partition and key only as this hash.
    Register(Seal, Event),
    /// Says by how much a gateway has raised the `after_ms` of the [`Set`](Self::Set) that it goes with, so
    /// that the timer counts from its arrival. Only the change feed needs it, to show what was sent.
    Lengthened(u64),
    /// Puts the application after the stored timer that this transaction sets, where the seal covers it too.
    /// It is that of the token which sent it, if that can be revoked.
    SetBy(Seal, AppId),
    /// Likewise, and after that, for the `after_ms` that a lengthened timer was sent with.
    Asked(Seal, u64),
    /// In place of [`SetBy`](Self::SetBy), from cluster version 18. It puts the token there too.
    SetByToken(Seal, AppId, TokenId),
}

impl Action {
    pub fn kind(&self) -> StoreKind {
        match self {
            Self::Kv(_) | Self::Timer(_) | Self::Claim(_) => StoreKind::Kv,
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
            | Self::Timer(TimerOp { partition, .. }) => (partition, None),
            Self::Ledger(op) | Self::Signed(_, op) => op.accounts(),
            Self::Claim(claim) => (&claim.partition, None),
        };
        std::iter::once(first).chain(second).map(Text::as_str)
    }

    /// The one key that it names, if it names one.
    pub fn key(&self) -> Option<&Text> {
        match self {
            Self::Kv(kv::Op { key, .. })
            | Self::Doc(doc::Op { key, .. })
            | Self::Timer(TimerOp { key, .. }) => Some(key),
            Self::Ledger(_) | Self::Signed(..) | Self::Claim(_) => None,
        }
    }

    /// The operations of the timer that it sets, if it sets one.
    pub fn later(&self) -> &[Op] {
        let Self::Timer(TimerOp { change: TimerChange::Set { ops, .. }, .. }) = self else {
            return &[];
        };
        ops
    }

    pub fn is_a_claim(&self) -> bool {
        matches!(self, Self::Claim(_))
    }

    /// Whether it is only the bookkeeping of timers, which clients neither send nor see.
    pub fn is_internal(&self) -> bool {
        use TimerChange::{Cancel, Fire, Set};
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
            Action::Claim($op) => $result,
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
            Self::Claim(op) => op.respelled(limits)?.map(|op| Self::Claim(op.into())),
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
