//! Short ways to write operations and reads for the three stores.

use ledgerline_model::{Action, Answer, Condition, Json, Op, Query, Read, Store, doc, kv, ledger};

use crate::{ORDERS, PAYMENTS, SEATS};

pub fn kv(
    partition: &str,
    key: &str,
    change: kv::Change,
    when: Option<Condition<kv::Value>>,
) -> Op {
    let op = kv::Op { partition: partition.into(), key: key.into(), change, condition: when };
    Op { store: SEATS.into(), action: Action::Kv(op) }
}

pub fn put(partition: &str, key: &str, value: &str) -> Op {
    kv(partition, key, kv::Change::Put(value.into()), None)
}

/// Puts the value if the key is absent.
pub fn take(partition: &str, key: &str, value: &str) -> Op {
    kv(partition, key, kv::Change::Put(value.into()), Some(Condition::Absent))
}

pub fn add(partition: &str, key: &str, delta: i64, min: Option<i64>, max: Option<i64>) -> Op {
    kv(partition, key, kv::Change::Add { delta, min, max }, None)
}

pub fn open(account: &str, overdraft: bool) -> Op {
    let op = ledger::Op::Open { account: account.into(), overdraft };
    Op { store: PAYMENTS.into(), action: Action::Ledger(op) }
}

pub fn transfer(from: &str, to: &str, amount: i64, memo: Option<String>) -> Op {
    let memo = memo.map(Into::into);
    let op = ledger::Op::Transfer { from: from.into(), to: to.into(), amount, memo };
    Op { store: PAYMENTS.into(), action: Action::Ledger(op) }
}

pub fn doc(partition: &str, key: &str, change: doc::Change, when: Option<Condition<Json>>) -> Op {
    let op = doc::Op { partition: partition.into(), key: key.into(), change, condition: when };
    Op { store: ORDERS.into(), action: Action::Doc(op) }
}

pub fn read(query: Query) -> Read {
    let store = match query {
        Query::Kv(_) => SEATS,
        Query::Ledger(_) => PAYMENTS,
        Query::Doc(_) => ORDERS,
    };
    Read { store: store.into(), query }
}

pub fn get(partition: &str, key: &str) -> Read {
    read(Query::Kv(kv::Query::Get { partition: partition.into(), key: key.into() }))
}

/// For each answer that has a cursor, the read that goes on from there.
pub fn next_pages(reads: &[Read], answers: &[Answer]) -> Vec<Read> {
    let next_page = |(read, answer): (&Read, &Answer)| {
        let next = match answer {
            Answer::Values(page) => page.next.clone(),
            Answer::Documents(page) => page.next.clone(),
            Answer::Entries(page) => page.next.clone(),
            Answer::Value(_) | Answer::Document(_) | Answer::Balance(_) => None,
        };
        let mut read = read.clone();
        if let Query::Kv(kv::Query::Scan { after, .. })
        | Query::Doc(doc::Query::Scan { after, .. })
        | Query::Ledger(ledger::Query::Entries { after, .. }) = &mut read.query
        {
            after.clone_from(&next);
        }
        next.map(|_| read)
    };
    reads.iter().zip(answers).filter_map(next_page).collect()
}

/// The name of some partition of the store's shard of that number.
pub fn partition_in(store: &Store, shard: usize, prefix: &str) -> String {
    let mut names = (0..).map(|number| format!("{prefix}-{number}"));
    names.find(|name| store.shard_of(name) == store.shards[shard]).expect("names never run out")
}
