//! The ledger: accounts, and double-entry transfers that are never changed once made.

use serde::{Deserialize, Serialize};

use crate::{Text, Timestamp, TxnId};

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
