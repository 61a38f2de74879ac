//! Holds a request against the cluster's stores and limits. Each operation checks its own fields.

use std::borrow::Cow;

use ledgerline_model::form::{Checked, length, require};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{
    Invalid, Limits, Op, Operation, Query, Question, Read, Store, StoreKind, Topology,
};

pub fn op<'a>(topology: &'a Topology, op: &Op) -> Checked<&'a Store> {
    // A store of any type holds pledges.
    let store = store(topology, &op.store, (!op.action.is_internal()).then(|| op.action.kind()))?;
    op.action.check(topology.limits()).map(|()| store)
}

pub fn read<'a>(topology: &'a Topology, read: &Read) -> Checked<&'a Store> {
    let kind = (!matches!(read.query, Query::Store(_))).then(|| read.query.kind());
    let store = store(topology, &read.store, kind)?;
    read.query.check(topology.limits())?;
    let is_known =
        || topology.layout().versions.active >= ClusterVersion::PAST_BALANCES_AND_TIMER_SCANS;
    let not_yet =
        "needs cluster version 18: upgrade every node, and run `ledgerline upgrade finish`";
    match &read.query {
        Query::PastBalance(it) => {
            require(is_known(), "before", not_yet)?;
            it.check_mark(&topology.cluster_name())?;
        }
        Query::Timers(_) => require(is_known(), "op", not_yet)?,
        _ => {}
    }
    Ok(store)
}

pub fn basis(read: &Read) -> Checked {
    let problem = "a past balance never changes, so read it outside the transaction";
    require(!matches!(read.query, Query::PastBalance(_)), "before", problem)?;
    let is_whole = read.query.as_store_scan().is_some();
    require(!is_whole, "op", "a transaction cannot depend on a whole store")
}

/// Shards merge and compare documents without parsing them, so every JSON text must be canonical.
/// A request whose texts are so already is not copied.
pub fn canonical_ops<'a>(limits: &Limits, given: &'a [Op]) -> Checked<Cow<'a, [Op]>> {
    let mut ops = Cow::Borrowed(given);
    for (index, op) in given.iter().enumerate() {
        if let Some(action) = op.action.respelled(limits).map_err(|it| it.within("ops", index))? {
            ops.to_mut()[index].action = action;
        }
    }
    Ok(ops)
}

pub fn canonical_reads<'a>(limits: &Limits, given: &'a [Read]) -> Checked<Cow<'a, [Read]>> {
    let mut reads = Cow::Borrowed(given);
    for (index, read) in given.iter().enumerate() {
        if let Some(query) = read.query.respelled(limits).map_err(|it| it.within("reads", index))? {
            reads.to_mut()[index].query = query;
        }
    }
    Ok(reads)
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

fn store<'a>(topology: &'a Topology, name: &str, kind: Option<StoreKind>) -> Checked<&'a Store> {
    let problem = match topology.store_named(name) {
        Some(store) if store.is_forming => format!("`{name}` is still being added"),
        Some(store) => match kind.filter(|&kind| kind != store.kind) {
            Some(kind) => format!("`{name}` is a {} store, not a {kind} store", store.kind),
            None => return Ok(store),
        },
        None => format!("there is no store `{name:.64}`"),
    };
    Err(Invalid::new("store", problem))
}
