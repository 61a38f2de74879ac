//! The three store types as the contract describes them, run one transaction at a time.
//!
//! It shares no code with the stores, and keeps every version for ever. It knows nothing of deleted
//! keys, later commits or compaction, so an answer that depends on any of them differs from its own.

pub mod document;
mod draft;
mod reading;
mod table;

use std::collections::BTreeMap;

use ledgerline_model::claim::Claim;
use ledgerline_model::export::Row;
use ledgerline_model::limits::{COUNTER_BYTES, row_bytes};
use ledgerline_model::{
    Action, Json, Limits, Op, Query, Reason, StoreKind, Text, Timestamp, Transaction, doc, kv,
    ledger, timer,
};

use self::draft::Draft;
pub use self::draft::{Cost, claim_bytes};
pub use self::reading::{Ending, Reading};
use self::table::Table;
use super::claims;

#[derive(Default)]
pub struct Model {
    pub limits: Limits,
    commits: Vec<Timestamp>,
    values: Table<kv::Value>,
    /// In their canonical spelling.
    documents: Table<Json>,
    /// Under the account's name and an empty key.
    accounts: Table<Account>,
    timers: Table<Timer>,
    /// Each with the index of the operation that made it.
    entries: BTreeMap<Text, Vec<(ledger::Entry, u16)>>,
}

#[derive(Clone, PartialEq)]
struct Account {
    balance: i64,
    overdraft: bool,
    currency: Option<Text>,
}

#[derive(Clone)]
struct Timer {
    state: timer::State,
    ops: Vec<Op>,
}

/// An operation that cannot go ahead, and why.
pub type Failure = (u16, Reason);

impl Model {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Everything that would fail if the transaction ran just after `state`.
    /// A claim may take any run that there is.
    pub fn failures(&self, transaction: &Transaction, state: Timestamp) -> Vec<Failure> {
        let mut failures = Draft::run(self, parts(transaction), state).failures;
        for run in claims::claim_of(transaction).into_iter().flat_map(|it| self.runs(it, state)) {
            let (bound, added_ops) = (claims::bound(transaction, &run), run.len() as u16 - 1);
            let more = Draft::run(self, parts(&bound), state).failures;
            failures.extend(more.into_iter().map(|(op, reason)| (op - added_ops, reason)));
        }
        failures
    }

    /// The runs that the claim could take just after `state`, best first.
    pub fn runs(&self, claim: &Claim, state: Timestamp) -> impl Iterator<Item = Vec<Text>> {
        let is_free = move |key: &Text| {
            let found = self.values.get(&claim.partition, key, state);
            claims::is_a_seat(key)
                && found.is_some_and(|it| it.value == kv::Value::Text(claim.from.clone()))
        };
        let runs = self.values.scan(&claim.partition, &None, state).map(move |(first, _)| {
            let seats = std::iter::successors(Some(first), |key| claims::next_seat(key));
            Vec::from_iter(seats.take(claim.count as usize).take_while(is_free))
        });
        runs.filter(|run| run.len() == claim.count as usize)
    }

    /// What a look at all of a key-value partition counts as.
    pub fn partition_bytes(&self, partition: &str, state: Timestamp) -> usize {
        let rows = self.values.scan(partition, &None, state);
        rows.map(|(key, found)| row_bytes(key.len(), value_bytes(&found.value))).sum()
    }

    /// The most that each operation could cost if the transaction ran just after `state`.
    pub fn costs(&self, transaction: &Transaction, state: Timestamp) -> Vec<Cost> {
        Draft::run(self, parts(transaction), state).costs
    }

    /// Runs the transaction after all others, and keeps its effects. Entries count its operations as they were sent,
    /// before binding had added any.
    pub fn commit(
        &mut self,
        transaction: &Transaction,
        added_ops: u16,
        timestamp: Timestamp,
    ) -> Vec<Failure> {
        let Draft { values, documents, accounts, timers, failures, .. } =
            Draft::run(self, parts(transaction), timestamp);
        self.values.keep(values, timestamp);
        self.documents.keep(documents, timestamp);
        self.accounts.keep(accounts, timestamp);
        self.timers.keep(timers, timestamp);
        self.commits.push(timestamp);
        for (op, index) in transaction.ops[added_ops.into()..].iter().zip(0..) {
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
                    time: None,
                    app: None,
                };
                self.entries.entry(account.clone()).or_default().push((entry, index));
            }
        }
        failures
    }

    pub fn export(&self, kind: StoreKind, at: Timestamp) -> Vec<Row> {
        let values = self.values.all(at).map(|(partition, (key, it))| Row::Value {
            partition,
            item: kv::Item { key, value: it.value, version: it.version },
        });
        let documents = self.documents.all(at).map(|(partition, (key, it))| Row::Document {
            partition,
            item: doc::Item { key, body: it.value, version: it.version },
        });
        let accounts = self.accounts.all(at).map(|(account, (_, it))| {
            let Account { balance, overdraft, currency } = it.value;
            Row::Account { account, balance, overdraft, currency }
        });
        match kind {
            StoreKind::Kv => values.collect(),
            StoreKind::Documents => documents.collect(),
            StoreKind::Ledger => accounts.collect(),
        }
    }

    /// Whether a transaction of these operations would have failed so, in some state since `start`.
    fn would_have_failed(&self, ops: &[Op], failure: timer::Failure, start: Timestamp) -> bool {
        let mut states = self.commits.iter().rev().take_while(|state| **state >= start);
        let Some(op) = failure.op else { return false };
        states.any(|&state| {
            Draft::run(self, (0, ops), state).failures.contains(&(op, failure.reason))
        })
    }

    /// Whether a commit after `start`, up to `end`, wrote where the query looks.
    pub fn was_written(&self, query: &Query, start: Timestamp, end: Timestamp) -> bool {
        let partition = query.partition();
        let covers = |written: &Text| match query {
            Query::Kv(kv::Query::Get { key, .. })
            | Query::Doc(doc::Query::Get { key, .. })
            | Query::Timer(timer::Get { key, .. }) => written == key,
            Query::Kv(kv::Query::Scan { after, .. })
            | Query::Doc(doc::Query::Scan { after, .. }) => Some(written) > after.as_ref(),
            Query::Timers(scan) => Some(written) > scan.after.as_ref(),
            Query::Ledger(_) | Query::PastBalance(_) | Query::Store(_) => true,
            Query::Range(scan) => {
                scan.kind == StoreKind::Ledger
                    || Some(written) > scan.after.as_ref()
                        && scan.before.iter().all(|it| written < it)
            }
        };
        match query.kind() {
            _ if matches!(query, Query::Timer(_) | Query::Timers(_)) => {
                self.timers.written(partition, start, end).any(covers)
            }
            StoreKind::Kv => self.values.written(partition, start, end).any(covers),
            StoreKind::Documents => self.documents.written(partition, start, end).any(covers),
            StoreKind::Ledger => self.accounts.written(partition, start, end).any(covers),
        }
    }
}

fn parts(transaction: &Transaction) -> (u64, &[Op]) {
    (transaction.id.unix_ms(), &transaction.ops)
}

fn value_bytes(value: &kv::Value) -> usize {
    match value {
        kv::Value::Text(text) => text.len(),
        kv::Value::Counter(_) => COUNTER_BYTES,
    }
}
