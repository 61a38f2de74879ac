//! Key-value: a string is stored as its bytes, and a counter as a counter.

use ledgerline_model::kv::{self, Change, Item};
use ledgerline_model::{Action, Answer, Query, Reason, TxnId, Versioned};
use ledgerline_participant::{Bounds, Draft, Found, Key, Span, Stop, Store, Value, View};
use ledgerline_protocol::Step;

use crate::{ROUTED, blob, keyed, require, text};

pub struct Kv;

impl Store for Kv {
    fn stage<'a>(&self, step: &'a Step, _: TxnId, draft: &mut Draft<'a>) -> Result<(), Stop> {
        let Action::Kv(op) = &step.action else { unreachable!("{ROUTED}") };
        let key = Key::new(&op.partition, &op.key);
        require(&op.condition, &key, draft, |found, wanted| decode(found) == *wanted)?;
        match op.change {
            Change::Put(ref value) => draft.write(&key, blob(value)),
            Change::Delete => draft.write(&key, None),
            Change::Check => Ok(()),
            Change::Add { delta, min, max } => draft.add(&key, delta, |current| match current {
                Some(Value::Blob(_)) => Err(Reason::WrongType),
                Some(Value::Counter { .. }) | None => Ok(Bounds {
                    min: min.unwrap_or(i64::MIN),
                    max: max.unwrap_or(i64::MAX),
                    below: Reason::OutOfBounds,
                }),
            }),
        }
    }

    fn span(&self, query: &Query) -> Span {
        match own(query) {
            kv::Query::Get { partition, key } => Span::only(Key::new(partition, key)),
            kv::Query::Scan { partition, after, .. } => Span::after(partition, after.as_ref()),
        }
    }

    fn read(&self, query: &Query, view: &View) -> Result<Answer, Stop> {
        let span = self.span(query);
        let kv::Query::Scan { limit, .. } = own(query) else {
            let versioned = |Found { value, version }| Versioned { value: decode(value), version };
            return Ok(Answer::Value(view.get(&span.start)?.map(versioned)));
        };
        let page = view.page(&span, *limit, |key, Found { value, version }| {
            Some(Item { key: text(key), value: decode(value), version })
        })?;
        Ok(Answer::Values(keyed(page)))
    }
}

fn own(query: &Query) -> &kv::Query {
    let Query::Kv(query) = query else { unreachable!("{ROUTED}") };
    query
}

fn decode(value: Value) -> kv::Value {
    match value {
        Value::Blob(bytes) => kv::Value::Text(text(bytes)),
        Value::Counter { total, .. } => kv::Value::Counter(total),
    }
}
