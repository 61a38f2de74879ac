//! The ledger: accounts, and double-entry transfers that are never changed once made.

use serde::{Deserialize, Serialize};

use crate::{Timestamp, TxnId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Money enters the ledger from accounts that may overdraw.
    Open {
        account: String,
        overdraft: bool,
    },
    Transfer {
        from: String,
        to: String,
        amount: i64,
        memo: Option<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Balance {
        account: String,
    },
    /// The account's history, oldest first. `after` is the `next` of an earlier page.
    Entries {
        account: String,
        after: Option<String>,
        limit: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub transaction: TxnId,
    pub timestamp: Timestamp,
    /// Negative for a debit.
    pub amount: i64,
    pub counterparty: String,
    pub memo: Option<String>,
}
