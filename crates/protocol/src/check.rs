//! Everything that can be wrong with a request on its face. Fields have their names in the API.

use ledgerline_model::{
    Action, Condition, Invalid, Json, Op, Query, Read, Store, StoreKind, Text, Topology, doc, kv,
    ledger, limits,
};

type Checked<T = ()> = Result<T, Invalid>;

pub fn op<'a>(topology: &'a Topology, op: &Op) -> Checked<&'a Store> {
    let store = store(topology, &op.store, op.action.kind())?;
    match &op.action {
        Action::Kv(op) => kv_op(op)?,
        Action::Ledger(op) => ledger_op(op)?,
        Action::Doc(op) => doc_op(op)?,
    }
    Ok(store)
}

pub fn read<'a>(topology: &'a Topology, read: &Read) -> Checked<&'a Store> {
    let store = store(topology, &read.store, read.query.kind())?;
    let is_ledger = store.kind == StoreKind::Ledger;
    name(if is_ledger { "account" } else { "partition" }, read.query.partition())?;
    match &read.query {
        Query::Kv(kv::Query::Get { key, .. }) | Query::Doc(doc::Query::Get { key, .. }) => {
            name("key", key)?;
        }
        Query::Kv(kv::Query::Scan { after, limit, .. }) => page(after, *limit)?,
        Query::Doc(doc::Query::Scan { after, limit, filter, .. }) => {
            page(after, *limit)?;
            if let Some(filter) = filter {
                json("where", filter)?;
                require(filter.as_str().trim().starts_with('{'), "where", "must be an object")?;
            }
        }
        Query::Ledger(ledger::Query::Balance { .. }) => {}
        Query::Ledger(ledger::Query::Entries { after, limit, .. }) => {
            page(after, *limit)?;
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

pub fn size(field: &str, bytes: usize) -> Checked {
    length(field, bytes, limits::REQUEST_BYTES)
}

fn store<'a>(topology: &'a Topology, name: &str, kind: StoreKind) -> Checked<&'a Store> {
    let problem = match topology.store_named(name) {
        Some(store) if store.kind == kind => return Ok(store),
        Some(store) => format!("`{name}` is a {} store, not a {kind} store", store.kind),
        None => format!("there is no store `{name:.64}`"),
    };
    Err(Invalid::new("store", problem))
}

fn kv_op(op: &kv::Op) -> Checked {
    name("partition", &op.partition)?;
    name("key", &op.key)?;
    match &op.change {
        kv::Change::Put(value) => length("value", value.len(), limits::VALUE_BYTES),
        kv::Change::Add { min: Some(min), max: Some(max), .. } => {
            require(min <= max, "min", "must not be above `max`")
        }
        _ => Ok(()),
    }
}

fn ledger_op(op: &ledger::Op) -> Checked {
    match op {
        ledger::Op::Open { account, .. } => name("account", account),
        ledger::Op::Transfer { from, to, amount, memo } => {
            name("from", from)?;
            name("to", to)?;
            require(from != to, "to", "must differ from `from`")?;
            require(*amount > 0, "amount", "must be positive")?;
            length("memo", memo.as_deref().map_or(0, str::len), limits::MEMO_BYTES)
        }
    }
}

fn doc_op(op: &doc::Op) -> Checked {
    name("partition", &op.partition)?;
    name("key", &op.key)?;
    if let Some(Condition::Equals(body)) = &op.condition {
        json("if.equals", body)?;
    }
    match &op.change {
        doc::Change::Put(body) | doc::Change::Patch(body) => json("body", body),
        doc::Change::Delete | doc::Change::Check => Ok(()),
    }
}

fn page(after: &Option<Text>, limit: u32) -> Checked {
    length("after", after.as_deref().map_or(0, str::len), limits::NAME_BYTES)?;
    if (1..=limits::PAGE_ITEMS).contains(&limit) {
        return Ok(());
    }
    Err(Invalid::new("limit", format!("must be from 1 to {}", limits::PAGE_ITEMS)))
}

fn json(field: &str, json: &Json) -> Checked {
    length(field, json.as_str().len(), limits::VALUE_BYTES)?;
    json.check().map_err(|problem| Invalid::new(field, problem))
}

fn name(field: &str, name: &str) -> Checked {
    require(!name.is_empty(), field, "must not be empty")?;
    length(field, name.len(), limits::NAME_BYTES)
}

fn length(field: &str, bytes: usize, most: usize) -> Checked {
    if bytes <= most { Ok(()) } else { Err(Invalid::too_large(field, most, "bytes")) }
}

fn require(holds: bool, field: &str, problem: &str) -> Checked {
    if holds { Ok(()) } else { Err(Invalid::new(field, problem)) }
}
