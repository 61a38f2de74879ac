//! Timers: transactions that commit later, unless they are cancelled.
//!
//! A timer is kept by one shard of a key-value store, which offers it to a coordinator when it is due. That
//! shard is not trusted with other shards' data. So the transaction that sets a timer also leaves a *pledge*,
//! the timer's [`Seal`], in every partition that its operations name, and firing *redeems* them all. A timer
//! that was invented, changed, never committed or fired before has no pledges.
//!
//! A cancellation names only the timer, and so cannot find its pledges. So a second shard, which follows from
//! that name, is its *registrar*. It notes each [`Event`] too, and lets the timer end only once.

use serde::{Deserialize, Serialize};

use crate::access::{Right, TokenId};
pub use crate::action::{TimerChange as Change, TimerOp as Op};
use crate::content::Content;
use crate::export::StoreScan;
use crate::form::{self, Checked};
pub use crate::seal::{Event, Failure, Seal};
use crate::{
    Action, AppId, Date, Invalid, Limits, Operation, Question, Risk, Text, Timestamp, limits,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Get {
    pub partition: Text,
    pub key: Text,
}

/// A page of the timers that have neither fired nor been cancelled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// Without one it is of the whole store, in no order.
    pub partition: Option<Text>,
    /// Only those that have failed, or only those that have not.
    pub failed: Option<bool>,
    pub after: Option<Text>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub partition: Text,
    pub key: Text,
    pub state: State,
    /// The commit that set it, or that recorded its failure.
    pub version: Timestamp,
}

impl Scan {
    /// If it has no partition, the walk through the store that it makes.
    pub fn of_store(&self) -> Option<StoreScan> {
        let whole =
            || StoreScan { part: 0, parts: 1, after: self.after.clone(), limit: self.limit };
        self.partition.is_none().then(whole)
    }
}

impl State {
    /// Whether a scan with this filter lists it.
    pub fn passes(&self, failed: Option<bool>) -> bool {
        failed.is_none_or(|it| it == self.failure.is_some())
    }
}

/// A timer that has neither fired nor been cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub due: Date,
    pub failure: Option<Failure>,
}

/// Who set a timer, if that was a token that can be revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setter {
    pub app: AppId,
    /// `None` in a timer from before cluster version 18.
    pub token: Option<TokenId>,
}

impl Change {
    pub fn set_by(seal: Seal, Setter { app, token }: Setter) -> Self {
        token.map_or(Self::SetBy(seal, app), |token| Self::SetByToken(seal, app, token))
    }

    /// The reverse of [`set_by`](Self::set_by).
    pub fn setter(&self) -> Option<(Seal, Setter)> {
        match *self {
            Self::SetBy(seal, app) => Some((seal, Setter { app, token: None })),
            Self::SetByToken(seal, app, id) => Some((seal, Setter { app, token: Some(id) })),
            _ => None,
        }
    }

    pub fn set(after_ms: u64, ops: Vec<crate::Op>) -> Self {
        Self::Set { after_ms, ops, seal: Seal::default() }
    }
}

/// What a timer is told that has another's operation among its own.
pub fn nested() -> Invalid {
    Invalid::new("op", "must not set or cancel a timer, since it is in one")
}

impl Operation for Op {
    fn check(&self, limits: &Limits) -> Checked {
        match &self.change {
            Change::Set { after_ms, ops, seal: _ } => {
                form::place(limits, &self.partition, &self.key)?;
                form::require(
                    *after_ms <= limits::TIMER_MS,
                    "after_ms",
                    "must be at most ten years",
                )?;
                form::require(!ops.is_empty(), "ops", "must not be empty")?;
                let inner = ops.iter().position(|op| matches!(op.action, Action::Timer(_)));
                inner.map_or(Ok(()), |index| Err(nested().within("ops", index)))
            }
            Change::Cancel | Change::Fire(_) | Change::Fail(..) => {
                form::place(limits, &self.partition, &self.key)
            }
            Change::Forget(_)
            | Change::Pledge(_)
            | Change::Redeem(_)
            | Change::Release(_)
            | Change::Lengthened(_)
            | Change::SetBy(..)
            | Change::SetByToken(..)
            | Change::Asked(..)
            | Change::Register(..) => form::name(limits, "partition", &self.partition),
        }
    }

    /// A timer's own operations are checked and respelled as it is sealed.
    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { partition, key, change } = self;
        match change {
            Change::Set { after_ms, ops, seal: _ } => {
                // A claim there is planning's stand-in for its releases.
                let sent = ops.iter().take_while(|op| !op.action.is_a_claim()).count();
                content.add("timer.set").add(&(*after_ms as i64)).add(&ops[..sent])
            }
            Change::Cancel => content.add("timer.cancel"),
            Change::Fire(seal) => content.add("timer.fire").bytes(&seal.0),
            Change::Fail(seal, Failure { reason, op }) => content
                .add("timer.fail")
                .bytes(&seal.0)
                .add(reason.as_str())
                .add(&op.map(i64::from)),
            Change::Forget(seal) => content.add("timer.forget").bytes(&seal.0),
            Change::Pledge(seal) => content.add("timer.pledge").bytes(&seal.0),
            Change::Redeem(seal) => content.add("timer.redeem").bytes(&seal.0),
            Change::Release(seal) => content.add("timer.release").bytes(&seal.0),
            Change::Lengthened(by_ms) => content.add("timer.lengthened").add(&(*by_ms as i64)),
            Change::Asked(seal, ms) => content.add("timer.asked").bytes(&seal.0).add(&(*ms as i64)),
            Change::SetBy(seal, app) => {
                content.add("timer.set_by").bytes(&seal.0).add(&(app.0 as i64))
            }
            Change::SetByToken(seal, app, token) => {
                let numbers = [app.0, token.0].map(|it| it as i64);
                content.add("timer.set_by_token").bytes(&seal.0).add(&numbers[0]).add(&numbers[1])
            }
            Change::Register(name, event) => match event {
                Event::Set(seal) => content.add("timer.is_set").bytes(&seal.0),
                Event::Cancelled | Event::Cleared => content.add("timer.is_cancelled"),
                Event::Fired(seal) | Event::FiredAndNoted(seal) => {
                    content.add("timer.is_fired").bytes(&seal.0)
                }
            }
            .bytes(&name.0),
        };
        content.add(partition).add(key)
    }

    fn risk(&self, _: usize) -> Risk {
        match self.change {
            Change::Cancel => Risk::GuardedDocument,
            Change::Set { .. } | Change::Fire(_) | Change::Fail(..) => Risk::Write,
            Change::Forget(_)
            | Change::Pledge(_)
            | Change::Redeem(_)
            | Change::Release(_)
            | Change::Lengthened(_)
            | Change::SetBy(..)
            | Change::SetByToken(..)
            | Change::Asked(..)
            | Change::Register(..) => Risk::None,
        }
    }

    /// Whoever sets a timer needs the rights of its [operations](Action::later) too.
    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        let is_a_clients = matches!(self.change, Change::Set { .. } | Change::Cancel);
        form::require(is_a_clients, "op", "is only for coordinators")?;
        allow(Right::Write, &self.partition)
    }
}

impl Question for Get {
    fn check(&self, limits: &Limits) -> Checked {
        form::place(limits, &self.partition, &self.key)
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { partition, key } = self;
        content.add("timer.get").add(partition).add(key)
    }
}

impl Question for Scan {
    fn check(&self, limits: &Limits) -> Checked {
        if let Some(partition) = &self.partition {
            form::name(limits, "partition", partition)?;
            return form::page(limits, &self.after, self.limit);
        }
        form::page(limits, &None, self.limit)?;
        let is_own = self.of_store().is_some_and(|it| it.check(limits).is_ok());
        form::require(is_own, "after", "must be the `next` of a page of the whole store")
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { partition, failed, after, limit } = self;
        content.add("timer.scan").add(partition).add(&failed.map(i64::from));
        content.add(after).add(&i64::from(*limit))
    }
}
