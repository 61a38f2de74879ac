//! Everything that can be wrong with a request on its face. Fields have their names in the API.
//! JSON texts are the exception: `canonical` checks those.

use ledgerline_model::{
    Action, Invalid, Limits, Op, Query, Read, Store, StoreKind, Text, Topology, doc, kv, ledger,
};

type Checked<T = ()> = Result<T, Invalid>;

pub fn op<'a>(topology: &'a Topology, op: &Op) -> Checked<&'a Store> {
    let limits = topology.limits();
    let store = store(topology, &op.store, op.action.kind())?;
    match &op.action {
        Action::Kv(op) => kv_op(limits, op)?,
        Action::Ledger(op) => ledger_op(limits, op)?,
        Action::Doc(op) => doc_op(limits, op)?,
    }
    Ok(store)
}

pub fn read<'a>(topology: &'a Topology, read: &Read) -> Checked<&'a Store> {
    let limits = topology.limits();
    let store = store(topology, &read.store, read.query.kind())?;
    let is_ledger = store.kind == StoreKind::Ledger;
    name(limits, if is_ledger { "account" } else { "partition" }, read.query.partition())?;
    match &read.query {
        Query::Kv(kv::Query::Get { key, .. }) | Query::Doc(doc::Query::Get { key, .. }) => {
            name(limits, "key", key)?;
        }
        Query::Kv(kv::Query::Scan { after, limit, .. })
        | Query::Doc(doc::Query::Scan { after, limit, .. }) => page(limits, after, *limit)?,
        Query::Ledger(ledger::Query::Balance { .. }) => {}
        Query::Ledger(ledger::Query::Entries { after, limit, .. }) => {
            page(limits, after, *limit)?;
            let is_cursor = |after: &Text| {
                matches!(after.len(), 16 | 20) && after.bytes().all(|b| b.is_ascii_hexdigit())
            };
            let problem = "must be a timestamp, or the `next` of an earlier page";
            require(after.as_ref().is_none_or(is_cursor), "after", problem)?;
        }
    }
    Ok(store)
}

pub fn count(field: &str, count: usize, least: usize, most: usize) -> Checked {
    if count > most {
        return Err(Invalid::too_large(field, most, "elements"));
    }
    require(count >= least, field, "must not be empty")
}

pub fn size(limits: &Limits, field: &str, bytes: usize) -> Checked {
    length(field, bytes, limits.request_bytes)
}

fn store<'a>(topology: &'a Topology, name: &str, kind: StoreKind) -> Checked<&'a Store> {
    let problem = match topology.store_named(name) {
        Some(store) if store.is_forming => format!("`{name}` is still being added"),
        Some(store) if store.kind == kind => return Ok(store),
        Some(store) => format!("`{name}` is a {} store, not a {kind} store", store.kind),
        None => format!("there is no store `{name:.64}`"),
    };
    Err(Invalid::new("store", problem))
}

fn kv_op(limits: &Limits, op: &kv::Op) -> Checked {
    name(limits, "partition", &op.partition)?;
    name(limits, "key", &op.key)?;
    match &op.change {
        kv::Change::Put(value) => length("value", value.len(), limits.value_bytes),
        kv::Change::Add { min: Some(min), max: Some(max), .. } => {
            require(min <= max, "min", "must not be above `max`")
        }
        _ => Ok(()),
    }
}

fn ledger_op(limits: &Limits, op: &ledger::Op) -> Checked {
    match op {
        ledger::Op::Open { account, .. } => name(limits, "account", account),
        ledger::Op::Transfer { from, to, amount, memo } => {
            name(limits, "from", from)?;
            name(limits, "to", to)?;
            require(from != to, "to", "must differ from `from`")?;
            require(*amount > 0, "amount", "must be positive")?;
            length("memo", memo.as_deref().map_or(0, str::len), limits.memo_bytes)
        }
    }
}

fn doc_op(limits: &Limits, op: &doc::Op) -> Checked {
    name(limits, "partition", &op.partition)?;
    name(limits, "key", &op.key)
}

fn page(limits: &Limits, after: &Option<Text>, limit: u32) -> Checked {
    length("after", after.as_deref().map_or(0, str::len), limits.name_bytes)?;
    if (1..=limits.page_items).contains(&limit) {
        return Ok(());
    }
    Err(Invalid::new("limit", format!("must be from 1 to {}", limits.page_items)))
}

fn name(limits: &Limits, field: &str, name: &str) -> Checked {
    require(!name.is_empty(), field, "must not be empty")?;
    length(field, name.len(), limits.name_bytes)
}

fn length(field: &str, bytes: usize, most: usize) -> Checked {
    if bytes <= most { Ok(()) } else { Err(Invalid::too_large(field, most, "bytes")) }
}

fn require(holds: bool, field: &str, problem: &str) -> Checked {
    if holds { Ok(()) } else { Err(Invalid::new(field, problem)) }
}
