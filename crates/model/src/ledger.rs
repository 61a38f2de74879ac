//! The ledger: accounts, and double-entry transfers that are never changed once made.

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::digest::Content;
use crate::form::{self, Checked};
use crate::{Action, Limits, Operation, Question, Risk, Text, Timestamp, TxnId};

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
}

impl Operation for Op {
    fn check(&self, limits: &Limits) -> Checked {
        match self {
            Self::Open { account, overdraft: _ } => form::name(limits, "account", account),
            Self::Transfer { from, to, amount, memo } => {
                form::name(limits, "from", from)?;
                form::name(limits, "to", to)?;
                form::require(from != to, "to", "must differ from `from`")?;
                form::require(*amount > 0, "amount", "must be positive")?;
                form::length("memo", memo.as_deref().map_or(0, str::len), limits.memo_bytes)
            }
        }
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Action>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Open { account, overdraft } => {
                content.add("ledger.open").add(account).add(&i64::from(*overdraft))
            }
            Self::Transfer { from, to, amount, memo } => {
                content.add("ledger.transfer").add(from).add(to).add(amount).add(memo)
            }
        }
    }

    fn risk(&self, leg: usize) -> Risk {
        match self {
            Self::Open { .. } => Risk::Write,
            Self::Transfer { .. } => [Risk::Funds, Risk::None][leg],
        }
    }

    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        match self {
            Self::Open { account, overdraft } => {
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

    fn respelled(&self, _: &Limits) -> Checked<Option<crate::Query>> {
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
