//! The ledger: accounts, and double-entry transfers that are never changed once made.

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::content::Content;
use crate::form::{self, Checked};
use crate::{Date, Limits, Operation, Question, Risk, Text, Timestamp, TxnId, limits};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Money enters the ledger from accounts that may overdraw.
    Open {
        account: Text,
        overdraft: bool,
    },
    Transfer {
        from: Text,
        to: Text,
        amount: i64,
        memo: Option<Text>,
    },
    /// An opening that format 11 could not express. See [`Op::open`].
    OpenWith(Opening),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub account: Text,
    pub overdraft: bool,
    /// It never changes, and both accounts of a transfer must have the same, or none.
    pub currency: Option<Text>,
    /// An account that exists is no failure, if it has this overdraft and this currency.
    pub exist_ok: bool,
}

impl Op {
    pub fn open(opening: Opening) -> Self {
        match opening {
            Opening { account, overdraft, currency: None, exist_ok: false } => {
                Self::Open { account, overdraft }
            }
            opening => Self::OpenWith(opening),
        }
    }

    pub(crate) fn accounts(&self) -> (&Text, Option<&Text>) {
        match self {
            Self::Open { account, .. } | Self::OpenWith(Opening { account, .. }) => (account, None),
            Self::Transfer { from, to, .. } => (from, Some(to)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Balance {
        account: Text,
    },
    /// The account's history, oldest first. `after` is the `next` of an earlier page.
    Entries {
        account: Text,
        after: Option<Text>,
        limit: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub transaction: TxnId,
    pub timestamp: Timestamp,
    /// Negative for a debit.
    pub amount: i64,
    pub counterparty: Text,
    pub memo: Option<Text>,
    /// The second in which it was committed. A shard leaves that to the coordinator's API.
    pub time: Option<Date>,
    /// The application that sent the transfer. A shard knows only its [alias](crate::AppId::alias).
    pub app: Option<Text>,
}

impl Operation for Op {
    fn check(&self, limits: &Limits) -> Checked {
        match self {
            Self::Open { account, overdraft: _ } => form::name(limits, "account", account),
            Self::OpenWith(Opening { account, overdraft: _, currency, exist_ok: _ }) => {
                form::name(limits, "account", account)?;
                currency.iter().try_for_each(|it| {
                    form::require(!it.is_empty(), "currency", "must not be empty")?;
                    form::length("currency", it.len(), limits::CURRENCY_BYTES)
                })
            }
            Self::Transfer { from, to, amount, memo } => {
                form::name(limits, "from", from)?;
                form::name(limits, "to", to)?;
                form::require(from != to, "to", "must differ from `from`")?;
                form::require(*amount > 0, "amount", "must be positive")?;
                form::length("memo", memo.as_deref().map_or(0, str::len), limits.memo_bytes)
            }
        }
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Open { account, overdraft } => {
                content.add("ledger.open").add(account).add(&i64::from(*overdraft))
            }
            Self::OpenWith(Opening { account, overdraft, currency, exist_ok }) => {
                content.add("ledger.open, with options").add(account).add(&i64::from(*overdraft));
                content.add(currency).add(&i64::from(*exist_ok))
            }
            Self::Transfer { from, to, amount, memo } => {
                content.add("ledger.transfer").add(from).add(to).add(amount).add(memo)
            }
        }
    }

    fn risk(&self, leg: usize) -> Risk {
        match self {
            Self::Open { .. } | Self::OpenWith(_) => Risk::Write,
            Self::Transfer { .. } => [Risk::Funds, Risk::None][leg],
        }
    }

    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        match self {
            Self::Open { account, overdraft }
            | Self::OpenWith(Opening { account, overdraft, .. }) => {
                allow(Right::Open, account)?;
                if *overdraft { allow(Right::Overdraft, account) } else { Ok(()) }
            }
            Self::Transfer { from, to, .. } => {
                allow(Right::Debit, from)?;
                allow(Right::Credit, to)
            }
        }
    }
}

impl Question for Query {
    fn check(&self, limits: &Limits) -> Checked {
        match self {
            Self::Balance { account } => form::name(limits, "account", account),
            Self::Entries { account, after, limit } => {
                form::name(limits, "account", account)?;
                form::page(limits, after, *limit)?;
                check_cursor("after", after)
            }
        }
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Balance { account } => content.add("ledger.balance").add(account),
            Self::Entries { account, after, limit } => {
                content.add("ledger.entries").add(account).add(after).add(&i64::from(*limit))
            }
        }
    }
}

pub(crate) fn check_cursor(field: &str, cursor: &Option<Text>) -> Checked {
    let is_cursor =
        |it: &Text| matches!(it.len(), 16 | 20) && it.bytes().all(|b| b.is_ascii_hexdigit());
    let problem = "must be a timestamp, or the `next` of an earlier page";
    form::require(cursor.as_ref().is_none_or(is_cursor), field, problem)
}
