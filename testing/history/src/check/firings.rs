//! The transactions that timers have committed, as their [receipts](FIRINGS) and reads of timers show them.
//!
//! They take their places among the clients' commits. There the model refuses one whose timer had been
//! cancelled or was never set, and reads expose one that took effect in part, or twice.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use ledgerline_model::timer::{self, Change, Seal};
use ledgerline_model::{Action, Answer, Op, Outcome, Query, Timestamp, Transaction, TxnId};
use ledgerline_protocol::{Response, probe};

use super::outcomes::{self, Fates};
use crate::{FIRINGS, History, Stamp, Terms};

pub struct Firing {
    pub timestamp: Timestamp,
    pub transaction: Transaction,
    /// It cannot have begun before this.
    pub set: Stamp,
    due_ms: u64,
}

/// What tells one timer from another in the model.
pub(super) fn identity(ops: &[Op]) -> Seal {
    Seal::of("", format!("{:?}", ops.last()).as_bytes())
}

pub fn find(history: &History, fates: &Fates) -> Result<Vec<Firing>> {
    let (mut receipts, mut ids, mut firings) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    // Only a ledger's entries tell a firing's id.
    let untold = TxnId::from_parts(0, 0);
    let reads = history.calls.iter().filter_map(|call| call.as_read());
    for (read, answer) in
        reads.flat_map(|(request, _, response)| request.reads.iter().zip(&response.results))
    {
        match (&read.query, answer) {
            (query, Answer::Values(page)) if query.partition().starts_with(FIRINGS) => {
                for item in &page.items {
                    let first =
                        *receipts.entry((query.partition(), &*item.key)).or_insert(item.version);
                    ensure!(
                        first == item.version,
                        "{} fired at {first} and at {}",
                        item.key,
                        item.version
                    );
                }
            }
            (_, Answer::Entries(page)) => {
                ids.extend(page.items.iter().map(|it| (it.timestamp, it.transaction)))
            }
            (Query::Timer(timer::Get { partition, key }), Answer::Timer(Some(found))) => {
                let Some(failure) = found.value.failure else { continue };
                let change = Change::Fail(Seal::default(), failure);
                let action = Action::Timer(timer::Op {
                    partition: partition.clone(),
                    key: key.clone(),
                    change,
                });
                let transaction = Transaction {
                    id: untold,
                    ops: vec![Op { store: read.store.clone(), action }],
                    basis: None,
                };
                let (timestamp, set, due_ms) =
                    (found.version, history.calls[0].sent, found.value.due.0);
                firings.insert(timestamp, Firing { timestamp, transaction, set, due_ms });
            }
            _ => {}
        }
    }
    let mut firings = Vec::from_iter(firings.into_values());
    for (id, fate) in
        fates.iter().filter(|(_, it)| matches!(it.outcome, Some(Outcome::Committed(_))))
    {
        for Op { store, action } in &history.contents[id][fate.content].ops {
            let Action::Timer(set @ timer::Op { change: Change::Set { after_ms, ops, .. }, .. }) =
                action
            else {
                continue;
            };
            let Some(Op { action: Action::Kv(receipt), .. }) = ops.last() else { continue };
            let Some(timestamp) = receipts.remove(&(&*receipt.partition, &*receipt.key)) else {
                continue;
            };
            probe!("a timer has fired");
            let action =
                Action::Timer(timer::Op { change: Change::Fire(identity(ops)), ..set.clone() });
            let fire = Op { store: store.clone(), action };
            // An entry's cursor has its operation's number, and a firing has one more for each partition.
            let places = ops.iter().flat_map(|op| op.action.partitions().map(|it| (&op.store, it)));
            let redeem = timer::Op { change: Change::Redeem(Seal::default()), ..set.clone() };
            let redeem = Op { action: Action::Timer(redeem), ..fire.clone() };
            let ops =
                [vec![fire], vec![redeem; BTreeSet::from_iter(places).len()], ops.clone()].concat();
            let transaction = Transaction {
                id: ids.get(&timestamp).copied().unwrap_or(untold),
                ops,
                basis: None,
            };
            firings.push(Firing {
                timestamp,
                transaction,
                set: fate.first_sent,
                due_ms: id.unix_ms() + after_ms,
            });
        }
    }
    ensure!(receipts.is_empty(), "timers have fired that no commit set: {receipts:?}");
    Ok(firings)
}

/// A timer fires or fails after every timestamp that anybody heard before its deadline. That is promised
/// only while no majority of the coordinators' clocks is ahead, which whoever runs the cluster must know.
pub fn check_none_is_early(terms: &Terms, history: &History) -> Result<()> {
    let heard = Vec::from_iter(history.calls.iter().filter_map(|call| {
        let (heard, response) = call.answer.as_ref()?;
        let timestamp = match response {
            Response::Decided(Outcome::Committed(timestamp)) => *timestamp,
            Response::Read(response) => response.snapshot,
            _ => return None,
        };
        Some((terms.fastest_start_unix_ms + heard.at.as_millis() as u64, timestamp))
    }));
    for Firing { timestamp, transaction, due_ms, .. } in find(history, &outcomes::check(history)?)?
    {
        let later = heard.iter().filter(|(_, heard)| *heard >= timestamp);
        let (by_ms, _) = later.min().context("a read has shown it")?;
        ensure!(*by_ms >= due_ms, "a timer was {} ms early: {transaction:?}", due_ms - by_ms);
    }
    Ok(())
}
