//! Checks every JSON text in a request, and puts its canonical form in its place.
//!
//! Shards rely on this: they merge and compare documents without parsing them. A request whose
//! texts are all canonical already is not copied.

use std::borrow::Cow;

use ledgerline_model::json::Canonical;
use ledgerline_model::{Action, Condition, Invalid, Json, Limits, Op, Query, Read, doc};

pub fn ops<'a>(limits: &Limits, given: &'a [Op]) -> Result<Cow<'a, [Op]>, Invalid> {
    let mut ops = Cow::Borrowed(given);
    for (index, op) in given.iter().enumerate() {
        let Action::Doc(op) = &op.action else { continue };
        let respelled = doc_op(limits, op).map_err(|bad| bad.within("ops", index))?;
        if let Some(op) = respelled {
            ops.to_mut()[index].action = Action::Doc(op);
        }
    }
    Ok(ops)
}

pub fn reads<'a>(limits: &Limits, given: &'a [Read]) -> Result<Cow<'a, [Read]>, Invalid> {
    let mut reads = Cow::Borrowed(given);
    for (index, read) in given.iter().enumerate() {
        let Query::Doc(query) = &read.query else { continue };
        let respelled = doc_query(limits, query).map_err(|bad| bad.within("reads", index))?;
        if let Some(query) = respelled {
            reads.to_mut()[index].query = Query::Doc(query);
        }
    }
    Ok(reads)
}

/// Returns `None` if the operation may stay as it is.
fn doc_op(limits: &Limits, op: &doc::Op) -> Result<Option<doc::Op>, Invalid> {
    let condition = match &op.condition {
        Some(Condition::Equals(wanted)) => {
            respell(limits, "if.equals", wanted)?.map(Condition::Equals)
        }
        Some(Condition::Absent | Condition::Present | Condition::Version(_)) | None => None,
    };
    let change = match &op.change {
        doc::Change::Put(body) => respell(limits, "body", body)?.map(doc::Change::Put),
        doc::Change::Patch(body) => respell(limits, "body", body)?.map(doc::Change::Patch),
        doc::Change::Delete | doc::Change::Check => None,
    };
    Ok((condition.is_some() || change.is_some()).then(|| doc::Op {
        partition: op.partition.clone(),
        key: op.key.clone(),
        change: change.unwrap_or_else(|| op.change.clone()),
        condition: condition.or_else(|| op.condition.clone()),
    }))
}

/// Returns `None` if the query may stay as it is.
fn doc_query(limits: &Limits, query: &doc::Query) -> Result<Option<doc::Query>, Invalid> {
    let doc::Query::Scan { partition, after, limit, filter: Some(given) } = query else {
        return Ok(None);
    };
    let filter = parse(limits, "where", given)?;
    if !filter.is_object() {
        return Err(Invalid::new("where", "must be an object"));
    }
    Ok(if_other(filter, given).map(|filter| doc::Query::Scan {
        partition: partition.clone(),
        after: after.clone(),
        limit: *limit,
        filter: Some(filter),
    }))
}

fn respell(limits: &Limits, field: &str, given: &Json) -> Result<Option<Json>, Invalid> {
    Ok(if_other(parse(limits, field, given)?, given))
}

fn parse<'a>(limits: &Limits, field: &str, given: &'a Json) -> Result<Canonical<'a>, Invalid> {
    if given.as_str().len() > limits.value_bytes {
        return Err(Invalid::too_large(field, limits.value_bytes, "bytes"));
    }
    Canonical::parse_within(given.as_str(), limits.json_depth)
        .map_err(|problem| Invalid::new(field, problem.to_string()))
}

fn if_other(canonical: Canonical, given: &Json) -> Option<Json> {
    (canonical.as_bytes() != given.as_str().as_bytes()).then(|| canonical.into())
}
