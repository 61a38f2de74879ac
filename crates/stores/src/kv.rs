//! Key-value: a string is stored as its bytes, and a counter as a counter.

use ledgerline_model::kv::{self, Change, Item};
use ledgerline_model::{Action, Answer, Query, Reason, TxnId, Versioned, export::Row};
use ledgerline_participant::{Bounds, Draft, Found, Key, Selection, Span, Stop, Store, Value};
use ledgerline_protocol::Step;

use crate::{OWN_ANSWER, ROUTED, blob, empty_page, page_of, require, span_of, text};

pub struct Kv;

impl Store for Kv {
    fn prepare(&self, step: &Step, _: TxnId, draft: &mut Draft) -> Result<(), Stop> {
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

    fn first_key(&self, step: &Step) -> Option<(Key, bool)> {
        let Action::Kv(op) = &step.action else { return None };
        let is_read = op.condition.is_some() || matches!(op.change, Change::Add { .. });
        Some((Key::new(&op.partition, &op.key), is_read))
    }

    fn span(&self, query: &Query) -> Span {
        span_of(query, key_of)
    }

    fn select(&self, query: &Query) -> (Selection, Answer) {
        match query.as_scan() {
            Some(scan) => (page_of(&scan, None), Answer::Values(empty_page())),
            None => (Selection::Key(key_of(query)), Answer::Value(None)),
        }
    }

    fn collect(&self, answer: &mut Answer, name: &[u8], Found { value, version }: Found) {
        let value = decode(value);
        match answer {
            Answer::Value(found) => *found = Some(Versioned { value, version }),
            Answer::Values(page) => page.items.push(Item { key: text(name), value, version }),
            _ => unreachable!("{OWN_ANSWER}"),
        }
    }

    fn export(&self, items: &mut Vec<Row>, partition: &str, name: &[u8], found: Found) {
        let item = Item { key: text(name), value: decode(found.value), version: found.version };
        items.push(Row::Value { partition: partition.into(), item });
    }

    fn shows_versions(&self) -> bool {
        true
    }

    fn continue_after(&self, answer: &mut Answer, name: &[u8]) {
        let Answer::Values(page) = answer else { unreachable!("{OWN_ANSWER}") };
        page.next = Some(text(name));
    }
}

fn key_of(query: &Query) -> Key {
    let Query::Kv(kv::Query::Get { partition, key }) = query else { unreachable!("{ROUTED}") };
    Key::new(partition, key)
}

fn decode(value: Value) -> kv::Value {
    match value {
        Value::Blob(bytes) => kv::Value::Text(text(bytes)),
        Value::Counter { total, .. } => kv::Value::Counter(total),
    }
}
