//! Documents: each is stored as canonical JSON text, which is patched and compared as it is.

use ledgerline_model::doc::{self, Change, Item};
use ledgerline_model::json::{Canonical, Filter};
use ledgerline_model::{Action, Answer, Json, Query, Reason, TxnId, Versioned, export::Row};
use ledgerline_participant::{Draft, Found, Key, RowFilter, Selection, Span, Stop, Store, Value};
use ledgerline_protocol::Step;
use ledgerline_protocol::work::{self, Work};

use crate::{OWN_ANSWER, ROUTED, blob, empty_page, page_of, require, span_of, text};

/// What it costs to walk a byte of a document, to patch or to filter it. An order takes 0.3 ns, and
/// the worst text that we know takes 4.2: see `journal/canonical-json.md`.
const WALK_PER_BYTE: Work = 2;

pub struct Documents;

impl Store for Documents {
    fn prepare(&self, step: &Step, _: TxnId, draft: &mut Draft) -> Result<(), Stop> {
        let Action::Doc(op) = &step.action else { unreachable!("{ROUTED}") };
        let key = Key::new(&op.partition, &op.key);
        require(&op.condition, &key, draft, |found, wanted| stored(&found) == planned(wanted))?;
        match &op.change {
            Change::Put(body) => draft.write(&key, blob(body.as_str())),
            Change::Delete => draft.write(&key, None),
            Change::Check => Ok(()),
            Change::Patch(patch) => {
                let current = draft.get(&key)?;
                let target = current.as_ref().map_or(Canonical::NULL, |it| stored(&it.value));
                let body = walked(target).merge(&walked(planned(patch))).into_bytes();
                if body.len() > draft.limits().value_bytes {
                    return Err(Reason::OutOfBounds.into());
                }
                draft.write(&key, Some(Value::Blob(body.into())))
            }
        }
    }

    fn first_key(&self, step: &Step) -> Option<(Key, bool)> {
        let Action::Doc(op) = &step.action else { return None };
        let is_read = op.condition.is_some() || matches!(op.change, Change::Patch(_));
        Some((Key::new(&op.partition, &op.key), is_read))
    }

    fn span(&self, query: &Query) -> Span {
        span_of(query, key_of)
    }

    fn select(&self, query: &Query) -> (Selection, Answer) {
        match query.as_scan() {
            Some(scan) => {
                (page_of(&scan, scan.filter.map(row_filter)), Answer::Documents(empty_page()))
            }
            None => (Selection::Key(key_of(query)), Answer::Document(None)),
        }
    }

    fn collect(&self, answer: &mut Answer, name: &[u8], Found { value, version }: Found) {
        let body = decode(value);
        match answer {
            Answer::Document(found) => *found = Some(Versioned { value: body, version }),
            Answer::Documents(page) => page.items.push(Item { key: text(name), body, version }),
            _ => unreachable!("{OWN_ANSWER}"),
        }
    }

    fn export(&self, items: &mut Vec<Row>, partition: &str, name: &[u8], found: Found) {
        let item = Item { key: text(name), body: decode(found.value), version: found.version };
        items.push(Row::Document { partition: partition.into(), item });
    }

    fn shows_versions(&self) -> bool {
        true
    }

    fn continue_after(&self, answer: &mut Answer, name: &[u8]) {
        let Answer::Documents(page) = answer else { unreachable!("{OWN_ANSWER}") };
        page.next = Some(text(name));
    }
}

fn key_of(query: &Query) -> Key {
    let Query::Doc(doc::Query::Get { partition, key }) = query else { unreachable!("{ROUTED}") };
    Key::new(partition, key)
}

fn decode(value: Value) -> Json {
    let Value::Blob(bytes) = value else { unreachable!("a document is a blob") };
    Json(String::from_utf8(bytes.into()).expect("it was text when it was stored"))
}

/// Only canonical text is ever written: a planned body, or the result of a merge.
fn stored<'a>(value: &'a Value) -> Canonical<'a> {
    let Value::Blob(bytes) = value else { unreachable!("a document is a blob") };
    Canonical::trusted(bytes)
}

/// Planning has made every JSON text in a request canonical.
fn planned(json: &Json) -> Canonical<'_> {
    Canonical::trusted(json.as_str())
}

/// Charges the turn for one pass over the document.
fn walked(document: Canonical) -> Canonical {
    work::charge(WALK_PER_BYTE * document.as_bytes().len() as Work);
    document
}

fn row_filter(fields: &Json) -> RowFilter {
    let filter = Filter::new(&walked(planned(fields)));
    let filter = filter.expect("planning rejects a filter that is not an object");
    Box::new(move |value| filter.matches(&walked(stored(value))))
}
