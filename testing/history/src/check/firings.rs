//! The transactions that timers have committed, as their [receipts](FIRINGS) and reads of timers show them.
//!
//! They take their places among the clients' commits. There the model refuses one whose timer had been
//! cancelled or was never set, and reads expose one that took effect in part, or twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use ledgerline_model::timer::{self, Change, Seal};
use ledgerline_model::{Action, Answer, Op, Outcome, Query, Timestamp, Transaction, TxnId};
use ledgerline_protocol::{Response, probe};

use super::outcomes::{self, Fates};
use crate::{FIRINGS, History, Stamp, Terms, Time};

pub struct Firing {
    pub timestamp: Timestamp,
    pub transaction: Transaction,
    /// It cannot have begun before this.
    pub set: Stamp,
    deadline: Deadline,
}

enum Deadline {
    /// As a read of a failed timer has shown it.
    At(u64),
    /// So long after this id's call, which had committed by that time.
    After(u64, TxnId, Time),
}

/// What tells one timer from another in the model.
pub(super) fn identity(ops: &[Op]) -> Seal {
    Seal::of("", format!("{:?}", receipt_in(ops).or(ops.last())).as_bytes())
}

/// Only a claim's releases come after it.
fn receipt_in(ops: &[Op]) -> Option<&Op> {
    ops.iter().rfind(|op| op.action.partitions().any(|it| it.starts_with(FIRINGS)))
}

/// The timers that an answer shows.
pub(super) fn timers_in(query: &Query, answer: &Answer) -> Vec<timer::Item> {
    match (query.clone(), answer) {
        (Query::Timer(timer::Get { partition, key }), Answer::Timer(Some(it))) => {
            vec![timer::Item { partition, key, state: it.value, version: it.version }]
        }
        (_, Answer::Timers(page)) => page.items.clone(),
        _ => Vec::new(),
    }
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
            _ => {}
        }
        for timer::Item { partition, key, state, version } in timers_in(&read.query, answer) {
            let Some(failure) = state.failure else { continue };
            let change = Change::Fail(Seal::default(), failure);
            let action = Action::Timer(timer::Op { partition, key, change });
            let transaction = Transaction {
                id: untold,
                ops: vec![Op { store: read.store.clone(), action }],
                basis: None,
            };
            let (timestamp, set, deadline) =
                (version, history.calls[0].sent, Deadline::At(state.due.0));
            firings.insert(timestamp, Firing { timestamp, transaction, set, deadline });
        }
    }
    let mut firings = Vec::from_iter(firings.into_values());
    for (id, fate) in
        fates.iter().filter(|(_, it)| matches!(it.outcome, Some(Outcome::Committed(_))))
    {
        for Op { store, action } in &fate.committed(*id, history).ops {
            let Action::Timer(set @ timer::Op { change: Change::Set { after_ms, ops, .. }, .. }) =
                action
            else {
                continue;
            };
            let Some(Op { action: Action::Kv(receipt), .. }) = receipt_in(ops) else { continue };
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
                deadline: Deadline::After(
                    *after_ms,
                    *id,
                    fate.first_heard.map_or(Time::MAX, |it| it.at),
                ),
            });
        }
    }
    ensure!(receipts.is_empty(), "timers have fired that no commit set: {receipts:?}");
    Ok(firings)
}

/// A timer counts from its setter's call, or from the date in its id if that is later.
pub(super) fn earliest_start_ms(
    terms: &Terms,
    history: &History,
    id: TxnId,
    call: RangeInclusive<Time>,
) -> u64 {
    let sent_ms = terms.date_ms(*call.start()) - history.clocks.behind_ms(call);
    id.unix_ms().max(sent_ms as u64)
}

/// A timer fires or fails after every timestamp that anybody heard before its deadline. It may be early only
/// if, at some moment while it was set, a majority of the coordinators' clocks showed its deadline.
pub fn check_none_is_early(terms: &Terms, history: &History) -> Result<()> {
    let heard = Vec::from_iter(history.calls.iter().filter_map(|call| {
        let (heard, response) = call.answer.as_ref()?;
        let timestamp = match response {
            Response::Decided(Outcome::Committed(timestamp)) => *timestamp,
            Response::Read(response) => response.snapshot,
            _ => return None,
        };
        Some((heard.at, timestamp))
    }));
    for Firing { timestamp, transaction, set, deadline } in
        find(history, &outcomes::check(history)?)?
    {
        let later = heard.iter().filter(|(_, heard)| *heard >= timestamp);
        let &(by, _) = later.min().context("a read has shown it")?;
        let due_ms = match deadline {
            Deadline::At(due_ms) => due_ms,
            Deadline::After(after_ms, id, heard) => {
                earliest_start_ms(terms, history, id, set.at..=heard.min(by)) + after_ms
            }
        };
        let early_ms =
            due_ms as i64 - history.clocks.reached_ms(set.at..=by, |at| terms.date_ms(at));
        ensure!(early_ms <= 0, "a timer was {early_ms} ms early: {transaction:?}");
    }
    Ok(())
}
