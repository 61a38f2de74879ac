//! The three store types as the contract describes them, run one transaction at a time.
//!
//! It shares no code with the stores, and keeps every version for ever. It knows nothing of deleted
//! keys, later commits or compaction, so an answer that depends on any of them differs from its own.

pub mod document;
mod draft;
mod reading;
mod table;

use std::collections::BTreeMap;

use ledgerline_model::limits::COUNTER_BYTES;
use ledgerline_model::{
    Action, Json, Limits, Query, Reason, Text, Timestamp, Transaction, doc, kv, ledger,
};

use self::draft::Draft;
pub use self::draft::{Cost, claim_bytes};
pub use self::reading::{Ending, Reading};
use self::table::Table;

#[derive(Default)]
pub struct Model {
    pub limits: Limits,
    values: Table<kv::Value>,
    /// In their canonical spelling.
    documents: Table<Json>,
    /// Under the account's name and an empty key.
    accounts: Table<Account>,
    /// Each with the index of the operation that made it.
    entries: BTreeMap<Text, Vec<(ledger::Entry, u16)>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Account {
    balance: i64,
    overdraft: bool,
}

/// An operation that cannot go ahead, and why.
pub type Failure = (u16, Reason);

impl Model {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Everything that would fail if the transaction ran just after `state`.
    pub fn failures(&self, transaction: &Transaction, state: Timestamp) -> Vec<Failure> {
        Draft::run(self, transaction, state).failures
    }

    /// The most that each operation could cost if the transaction ran just after `state`.
    pub fn costs(&self, transaction: &Transaction, state: Timestamp) -> Vec<Cost> {
        Draft::run(self, transaction, state).costs
    }

    /// Runs the transaction after all others, and keeps its effects.
    pub fn commit(&mut self, transaction: &Transaction, timestamp: Timestamp) -> Vec<Failure> {
        let Draft { values, documents, accounts, failures, .. } =
            Draft::run(self, transaction, timestamp);
        self.values.keep(values, timestamp);
        self.documents.keep(documents, timestamp);
        self.accounts.keep(accounts, timestamp);
        for (op, index) in transaction.ops.iter().zip(0..) {
            let Action::Ledger(ledger::Op::Transfer { from, to, amount, memo }) = &op.action else {
                continue;
            };
            for (account, counterparty, amount) in [(from, to, -amount), (to, from, *amount)] {
                let entry = ledger::Entry {
                    transaction: transaction.id,
                    timestamp,
                    amount,
                    counterparty: counterparty.clone(),
                    memo: memo.clone(),
                };
                self.entries.entry(account.clone()).or_default().push((entry, index));
            }
        }
        failures
    }

    /// Whether a commit after `start`, up to `end`, wrote where the query looks.
    pub fn was_written(&self, query: &Query, start: Timestamp, end: Timestamp) -> bool {
        let partition = query.partition();
        let covers = |written: &Text| match query {
            Query::Kv(kv::Query::Get { key, .. }) | Query::Doc(doc::Query::Get { key, .. }) => {
                written == key
            }
            Query::Kv(kv::Query::Scan { after, .. })
            | Query::Doc(doc::Query::Scan { after, .. }) => Some(written) > after.as_ref(),
            Query::Ledger(_) => true,
        };
        match query {
            Query::Kv(_) => self.values.written(partition, start, end).any(covers),
            Query::Doc(_) => self.documents.written(partition, start, end).any(covers),
            Query::Ledger(_) => self.accounts.written(partition, start, end).any(covers),
        }
    }
}

fn value_bytes(value: &kv::Value) -> usize {
    match value {
        kv::Value::Text(text) => text.len(),
        kv::Value::Counter(_) => COUNTER_BYTES,
    }
}
