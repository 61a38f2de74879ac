//! An operation as JSON, in the form in which it can be sent.

use ledgerline_model::{Action, Condition, Op, doc, kv, ledger, timer};
use serde::ser::{Error, Serialize, SerializeMap, Serializer};

use super::{integer::Integer, verbatim::Verbatim};

pub struct SentOp<T = Op>(pub T);

#[derive(serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum SentCondition<V> {
    Absent,
    Present,
    Equals(V),
    EqualsCounter(Integer),
    Version(ledgerline_model::Timestamp),
}

#[derive(serde::Serialize)]
#[serde(untagged)]
enum Value<'a> {
    Text(&'a str),
    Counter(i64),
}

/// It was checked before it was stored, but has come from another node since.
pub struct Document<'a>(pub &'a str);

impl Serialize for Document<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Verbatim::checked(self.0).map_err(Error::custom)?.serialize(serializer)
    }
}

impl<T: std::borrow::Borrow<Op>> Serialize for SentOp<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Op { store, action }, mut fields) = (self.0.borrow(), serializer.serialize_map(None)?);
        fields.serialize_entry("op", name_of(action))?;
        fields.serialize_entry("store", store)?;
        match action {
            Action::Kv(op) => kv_fields(op, &mut fields)?,
            Action::Doc(op) => doc_fields(op, &mut fields)?,
            Action::Timer(op) => timer_fields(op, &mut fields)?,
            Action::Ledger(op) | Action::Signed(_, op) => ledger_fields(op, &mut fields)?,
            Action::Claim(_) => return Err(Error::custom("a claim is bound before it commits")),
        }
        fields.end()
    }
}

fn name_of(action: &Action) -> &'static str {
    match action {
        Action::Kv(op) => match op.change {
            kv::Change::Put(_) => "kv.put",
            kv::Change::Delete => "kv.delete",
            kv::Change::Check => "kv.check",
            kv::Change::Add { .. } => "kv.add",
        },
        Action::Doc(op) => match op.change {
            doc::Change::Put(_) => "doc.put",
            doc::Change::Patch(_) => "doc.patch",
            doc::Change::Delete => "doc.delete",
            doc::Change::Check => "doc.check",
        },
        Action::Ledger(op) | Action::Signed(_, op) => match op {
            ledger::Op::Open { .. } | ledger::Op::OpenWith(_) => "ledger.open",
            ledger::Op::Transfer { .. } => "ledger.transfer",
        },
        Action::Timer(timer::Op { change: timer::Change::Set { .. }, .. }) => "timer.set",
        Action::Timer(_) => "timer.cancel",
        Action::Claim(_) => "kv.claim",
    }
}

fn kv_fields<M: SerializeMap>(op: &kv::Op, fields: &mut M) -> Result<(), M::Error> {
    let kv::Op { partition, key, change, condition } = op;
    fields.serialize_entry("partition", partition)?;
    fields.serialize_entry("key", key)?;
    match change {
        kv::Change::Put(value) => fields.serialize_entry("value", value)?,
        kv::Change::Delete | kv::Change::Check => {}
        kv::Change::Add { delta, min, max } => {
            fields.serialize_entry("delta", &Integer(*delta))?;
            optional("min", min.map(Integer), fields)?;
            optional("max", max.map(Integer), fields)?;
        }
    }
    let condition = sent(condition, |value| match value {
        kv::Value::Text(text) => Value::Text(text),
        kv::Value::Counter(count) => Value::Counter(*count),
    });
    // After `equals`, a string would stand for text.
    let condition = condition.map(|it| match it {
        SentCondition::Equals(Value::Counter(count)) if !Integer(count).is_safe() => {
            SentCondition::EqualsCounter(Integer(count))
        }
        other => other,
    });
    optional("if", condition, fields)
}

fn doc_fields<M: SerializeMap>(op: &doc::Op, fields: &mut M) -> Result<(), M::Error> {
    let doc::Op { partition, key, change, condition } = op;
    fields.serialize_entry("partition", partition)?;
    fields.serialize_entry("key", key)?;
    if let doc::Change::Put(body) | doc::Change::Patch(body) = change {
        fields.serialize_entry("body", &Document(body.as_str()))?;
    }
    optional("if", sent(condition, |it| Document(it.as_str())), fields)
}

fn ledger_fields<M: SerializeMap>(op: &ledger::Op, fields: &mut M) -> Result<(), M::Error> {
    match op {
        ledger::Op::Open { account, overdraft } => {
            fields.serialize_entry("account", account)?;
            optional("overdraft", overdraft.then_some(true), fields)
        }
        ledger::Op::OpenWith(ledger::Opening { account, overdraft, currency, exist_ok }) => {
            fields.serialize_entry("account", account)?;
            optional("overdraft", overdraft.then_some(true), fields)?;
            optional("currency", currency.as_ref(), fields)?;
            optional("exist_ok", exist_ok.then_some(true), fields)
        }
        ledger::Op::Transfer { from, to, amount, memo } => {
            fields.serialize_entry("from", from)?;
            fields.serialize_entry("to", to)?;
            fields.serialize_entry("amount", &Integer(*amount))?;
            optional("memo", memo.as_ref(), fields)
        }
    }
}

fn timer_fields<M: SerializeMap>(op: &timer::Op, fields: &mut M) -> Result<(), M::Error> {
    fields.serialize_entry("partition", &op.partition)?;
    fields.serialize_entry("key", &op.key)?;
    if let timer::Change::Set { after_ms, ops, seal: _ } = &op.change {
        fields.serialize_entry("after_ms", after_ms)?;
        fields.serialize_entry("ops", &Vec::from_iter(ops.iter().map(SentOp)))?;
    }
    Ok(())
}

fn sent<'a, V, W>(
    condition: &'a Option<Condition<V>>,
    value: impl FnOnce(&'a V) -> W,
) -> Option<SentCondition<W>> {
    condition.as_ref().map(|condition| match condition {
        Condition::Absent => SentCondition::Absent,
        Condition::Present => SentCondition::Present,
        Condition::Equals(wanted) => SentCondition::Equals(value(wanted)),
        Condition::Version(version) => SentCondition::Version(*version),
    })
}

fn optional<M: SerializeMap>(
    name: &str,
    value: Option<impl Serialize>,
    fields: &mut M,
) -> Result<(), M::Error> {
    value.map_or(Ok(()), |value| fields.serialize_entry(name, &value))
}
