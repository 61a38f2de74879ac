//! What is wrong with a request on its face, whatever the data. Such a request must be rejected, and
//! no other may be rejected for its form.

use std::collections::BTreeMap;

use ledgerline_model::claim::ListIn;
use ledgerline_model::{
    Action, Condition, Json, Limits, Query, Read, Scan, StoreKind, Text, Transaction, doc, kv,
    ledger,
    limits::{CURRENCY_BYTES, TIMER_MS},
    timer,
};
use ledgerline_protocol::codec;
use serde::de::IgnoredAny;

use super::{claims, model::document};

pub type Form = Result<(), Flaw>;

#[derive(Clone, Copy, Debug)]
pub enum Flaw {
    ManyOperations,
    ManyReads,
    LongName,
    LongValue,
    LongDocument,
    DeepDocument,
    NotADocument,
    LongMemo,
    PageItems,
    /// Such as an empty name, or a transfer of nothing.
    Nonsense,
}

pub fn of_transaction(limits: &Limits, transaction: &Transaction) -> Form {
    let reads = transaction.basis.as_ref().map_or(&[][..], |basis| &basis.reads);
    let later: usize = transaction.ops.iter().map(|op| op.action.later().len()).sum();
    require(transaction.ops.len() + later <= limits.ops, Flaw::ManyOperations)?;
    require(transaction.ops.len() + reads.len() > 0, Flaw::Nonsense)?;
    of_claim(transaction)?;
    // A timer that is to release seats may be sent empty.
    let bound = claims::claim_of(transaction).map(|_| claims::bound(transaction, &["0".into()]));
    let ops = &bound.as_ref().unwrap_or(transaction).ops;
    ops.iter().try_for_each(|op| of_action(limits, &op.action))?;
    of_reads(limits, reads)
}

pub fn of_claim(transaction: &Transaction) -> Form {
    let (Some(claim), ops) = (claims::claim_of(transaction), &transaction.ops) else {
        return Ok(());
    };
    let later: usize = ops.iter().map(|op| op.action.later().len()).sum();
    require(ops.len() + later <= 64, Flaw::ManyOperations)?;
    require(claim.from.len().max(claim.value.len()) <= 256, Flaw::LongValue)?;
    require(codec::encoded_len(ops) <= 64 << 10, Flaw::LongValue)?;
    let action_at = |index: u32| ops.get(index as usize).map(|op| &op.action);
    let can_list = claim.list_in.iter().all(|ListIn { op, field }| {
        let Some(Action::Doc(doc::Op { change, .. })) = action_at(*op) else { return false };
        let (doc::Change::Put(body) | doc::Change::Patch(body)) = change else { return false };
        let body = serde_json::from_str::<BTreeMap<String, IgnoredAny>>(body.as_str());
        !field.is_empty() && body.is_ok_and(|it| !it.contains_key(field.as_str()))
    });
    let can_release = claim.release_in.into_iter().map(action_at).all(|action| {
        matches!(action, Some(Action::Timer(op)) if matches!(op.change, timer::Change::Set { .. }))
    });
    let is_sound = (1..=32).contains(&claim.count) && claim.from != claim.value;
    require(is_sound && can_list && can_release && transaction.basis.is_none(), Flaw::Nonsense)
}

pub fn of_reads(limits: &Limits, reads: &[Read]) -> Form {
    require(reads.len() <= limits.reads, Flaw::ManyReads)?;
    reads.iter().try_for_each(|read| of_query(limits, &read.query))
}

/// The limit is on a request as it is split by shard, where a transfer appears twice. That is never
/// more than twice its size as sent.
pub fn may_be_too_long(limits: &Limits, request: &impl serde::Serialize) -> bool {
    2 * codec::encoded_len(request) > limits.request_bytes
}

fn of_action(limits: &Limits, action: &Action) -> Form {
    action.partitions().try_for_each(|partition| of_name(limits, partition))?;
    match action {
        Action::Kv(op) => {
            of_name(limits, &op.key)?;
            match &op.change {
                kv::Change::Put(text) => require(text.len() <= limits.value_bytes, Flaw::LongValue),
                kv::Change::Add { min: Some(min), max: Some(max), .. } => {
                    require(min <= max, Flaw::Nonsense)
                }
                _ => Ok(()),
            }
        }
        Action::Doc(op) => {
            of_name(limits, &op.key)?;
            if let Some(Condition::Equals(wanted)) = &op.condition {
                of_document(limits, wanted)?;
            }
            match &op.change {
                doc::Change::Put(body) | doc::Change::Patch(body) => of_document(limits, body),
                doc::Change::Delete | doc::Change::Check => Ok(()),
            }
        }
        Action::Ledger(ledger::Op::Open { .. }) => Ok(()),
        Action::Ledger(ledger::Op::OpenWith(opening)) => {
            let bytes = opening.currency.as_deref().map_or(1, str::len);
            require(bytes > 0, Flaw::Nonsense)?;
            require(bytes <= CURRENCY_BYTES, Flaw::LongName)
        }
        // One that is in its place has been bound.
        Action::Signed(..) | Action::Claim(_) => Err(Flaw::Nonsense),
        Action::Timer(op) => {
            of_name(limits, &op.key)?;
            let timer::Change::Set { after_ms, ops, .. } = &op.change else { return Ok(()) };
            let is_nested = ops.iter().any(|it| matches!(it.action, Action::Timer(_)));
            require(*after_ms <= TIMER_MS && !ops.is_empty() && !is_nested, Flaw::Nonsense)?;
            ops.iter().try_for_each(|it| of_action(limits, &it.action))
        }
        Action::Ledger(ledger::Op::Transfer { from, to, amount, memo }) => {
            require(from != to && *amount > 0, Flaw::Nonsense)?;
            require(memo.iter().all(|memo| memo.len() <= limits.memo_bytes), Flaw::LongMemo)
        }
    }
}

fn of_query(limits: &Limits, query: &Query) -> Form {
    of_name(limits, query.partition())?;
    if let Query::Kv(kv::Query::Get { key, .. })
    | Query::Doc(doc::Query::Get { key, .. })
    | Query::Timer(timer::Get { key, .. }) = query
    {
        of_name(limits, key)?;
    }
    if let Query::Timers(scan) = query {
        require(scan.after.iter().all(|it| it.len() <= limits.name_bytes), Flaw::LongName)?;
        require((1..=limits.page_items).contains(&scan.limit), Flaw::PageItems)?;
    }
    let Some(scan) = scan_of(query) else { return Ok(()) };
    if let Some(filter) = &scan.filter {
        of_document(limits, filter)?;
        require(filter.as_str().trim_start().starts_with('{'), Flaw::Nonsense)?;
    }
    let is_cursor = |it: &Text| {
        [16, 20].contains(&it.len()) && it.chars().all(|digit| digit.is_ascii_hexdigit())
    };
    for bound in scan.after.iter().chain(&scan.before) {
        require(scan.kind != StoreKind::Ledger || is_cursor(bound), Flaw::Nonsense)?;
        require(bound.len() <= limits.name_bytes, Flaw::LongName)?;
    }
    require((1..=limits.page_items).contains(&scan.limit), Flaw::PageItems)
}

/// Not [`Query::as_scan`], which the shards use: a mistake in it would then be on both sides.
pub fn scan_of(query: &Query) -> Option<Scan> {
    let (kind, partition, after, limit, filter) = match query.clone() {
        Query::Kv(kv::Query::Scan { partition, after, limit }) => {
            (StoreKind::Kv, partition, after, limit, None)
        }
        Query::Doc(doc::Query::Scan { partition, after, limit, filter }) => {
            (StoreKind::Documents, partition, after, limit, filter)
        }
        Query::Ledger(ledger::Query::Entries { account, after, limit }) => {
            (StoreKind::Ledger, account, after, limit, None)
        }
        Query::Range(scan) => return Some(*scan),
        _ => return None,
    };
    Some(Scan { kind, partition, after, before: None, reverse: false, limit, filter })
}

fn of_document(limits: &Limits, json: &Json) -> Form {
    require(json.as_str().len() <= limits.value_bytes, Flaw::LongDocument)?;
    let depth = document::depth(json).ok_or(Flaw::NotADocument)?;
    require(depth <= limits.json_depth, Flaw::DeepDocument)
}

fn of_name(limits: &Limits, name: &str) -> Form {
    require(!name.is_empty(), Flaw::Nonsense)?;
    require(name.len() <= limits.name_bytes, Flaw::LongName)
}

fn require(holds: bool, flaw: Flaw) -> Form {
    if holds { Ok(()) } else { Err(flaw) }
}
