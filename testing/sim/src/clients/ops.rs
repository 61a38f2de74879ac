//! Short ways to write operations and reads for the three stores.

use ledgerline_history::FIRINGS;
use ledgerline_model::claim::Claim;
use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    Action, Answer, Condition, Json, Op, Query, Read, Store, StoreKind, doc, kv, ledger, timer,
};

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

pub fn claim(claim: Claim) -> Op {
    Op { store: SEATS.into(), action: Action::Claim(claim.into()) }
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

/// The timer also puts the `receipt` by which the checkers know it, so no other may have that.
pub fn set_timer(partition: &str, key: &str, after_ms: u64, mut ops: Vec<Op>, receipt: &str) -> Op {
    ops.push(put(&format!("{FIRINGS}{}", receipt.len() % 4), receipt, ""));
    timer_op(partition, key, timer::Change::set(after_ms, ops))
}

pub fn cancel_timer(partition: &str, key: &str) -> Op {
    timer_op(partition, key, timer::Change::Cancel)
}

fn timer_op(partition: &str, key: &str, change: timer::Change) -> Op {
    let op = timer::Op { partition: partition.into(), key: key.into(), change };
    Op { store: SEATS.into(), action: Action::Timer(op) }
}

pub fn get_timer(partition: &str, key: &str) -> Read {
    read(Query::Timer(timer::Get { partition: partition.into(), key: key.into() }))
}

pub fn read(query: Query) -> Read {
    let store = match query.kind() {
        StoreKind::Kv => SEATS,
        StoreKind::Ledger => PAYMENTS,
        StoreKind::Documents => ORDERS,
    };
    Read { store: store.into(), query }
}

pub fn get(partition: &str, key: &str) -> Read {
    read(Query::Kv(kv::Query::Get { partition: partition.into(), key: key.into() }))
}

/// For each answer that has a cursor, the read that goes on from there.
pub fn next_pages(reads: &[Read], answers: &[Answer]) -> Vec<Read> {
    let next_page = |(read, answer): (&Read, &Answer)| {
        let resumed = match (&read.query, answer) {
            (Query::PastBalance(past), Answer::Resume(progress)) => {
                let resume = Some(*progress);
                Some(Query::PastBalance(PastBalance { resume, ..PastBalance::clone(past) }.into()))
            }
            (Query::Timers(scan), Answer::Timers(page)) => page.next.clone().map(|next| {
                Query::Timers(timer::Scan { after: Some(next), ..timer::Scan::clone(scan) }.into())
            }),
            _ => None,
        };
        if let Some(query) = resumed {
            return Some(Read { store: read.store.clone(), query });
        }
        let next = match answer {
            Answer::Values(page) => page.next.clone(),
            Answer::Documents(page) => page.next.clone(),
            Answer::Entries(page) => page.next.clone(),
            Answer::Value(_)
            | Answer::Document(_)
            | Answer::Balance(_)
            | Answer::Timer(_)
            | Answer::Timers(_)
            | Answer::Resume(_)
            | Answer::Rows(_) => None,
        };
        let mut scan = read.query.as_scan()?.cloned();
        *if scan.reverse { &mut scan.before } else { &mut scan.after } = Some(next?);
        Some(Read { store: read.store.clone(), query: scan.into() })
    };
    reads.iter().zip(answers).filter_map(next_page).collect()
}

/// The name of some partition of the store's shard of that number.
pub fn partition_in(store: &Store, shard: usize, prefix: &str) -> String {
    let mut names = (0..).map(|number| format!("{prefix}-{number}"));
    names.find(|name| store.shard_of(name) == store.shards[shard]).expect("names never run out")
}
