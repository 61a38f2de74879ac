//! Documents: each is stored as canonical JSON text, which is patched and compared as it is.

use ledgerline_model::doc::{self, Change, Item};
use ledgerline_model::json::{Canonical, Filter};
use ledgerline_model::{Action, Answer, Json, Query, Reason, TxnId, Versioned};
use ledgerline_participant::{Draft, Found, Key, Span, Stop, Store, Value, View};
use ledgerline_protocol::Step;
use ledgerline_protocol::work::{self, Work};

use crate::{ROUTED, blob, keyed, require, text};

/// What it costs to walk a byte of a document, to patch or to filter it. An order takes 0.3 ns, and
/// the worst text that we know takes 4.7: see `journal/canonical-json.md`.
const WALK_PER_BYTE: Work = 2;

pub struct Documents;

impl Store for Documents {
    fn stage<'a>(&self, step: &'a Step, _: TxnId, draft: &mut Draft<'a>) -> Result<(), Stop> {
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

    fn span(&self, query: &Query) -> Span {
        match own(query) {
            doc::Query::Get { partition, key } => Span::only(Key::new(partition, key)),
            doc::Query::Scan { partition, after, .. } => Span::after(partition, after.as_ref()),
        }
    }

    fn read(&self, query: &Query, view: &View) -> Result<Answer, Stop> {
        let span = self.span(query);
        let doc::Query::Scan { limit, filter, .. } = own(query) else {
            let versioned = |Found { value, version }| Versioned { value: decode(value), version };
            return Ok(Answer::Document(view.get(&span.start)?.map(versioned)));
        };
        let filter = filter.as_ref().map(prepare);
        let page = view.page(&span, *limit, |key, Found { value, version }| {
            let matches = filter.as_ref().is_none_or(|it| it.matches(&walked(stored(&value))));
            matches.then(|| Item { key: text(key), body: decode(value), version })
        })?;
        Ok(Answer::Documents(keyed(page)))
    }
}

fn own(query: &Query) -> &doc::Query {
    let Query::Doc(query) = query else { unreachable!("{ROUTED}") };
    query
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

fn prepare(filter: &Json) -> Filter {
    Filter::new(&walked(planned(filter))).expect("planning rejects a filter that is not an object")
}
