//! Documents: each is stored as its JSON text, and is parsed only to be patched or compared.

use std::collections::BTreeMap;

use ledgerline_model::doc::{self, Change, Item};
use ledgerline_model::{Action, Answer, Json, Query, Reason, TxnId, Versioned};
use ledgerline_participant::{Draft, Found, Key, Span, Stop, Store, Value, View};
use ledgerline_protocol::Step;
use serde_json::value::RawValue;

use crate::{ROUTED, blob, keyed, require, text};

pub struct Documents;

impl Store for Documents {
    fn stage<'a>(&self, step: &'a Step, _: TxnId, draft: &mut Draft<'a>) -> Result<(), Stop> {
        let Action::Doc(op) = &step.action else { unreachable!("{ROUTED}") };
        let key = Key::new(&op.partition, &op.key);
        require(&op.condition, &key, draft, |found, wanted| {
            equal(decode(found).as_str(), wanted.as_str())
        })?;
        match &op.change {
            Change::Put(body) => draft.write(&key, blob(body.as_str())),
            Change::Delete => draft.write(&key, None),
            Change::Check => Ok(()),
            Change::Patch(patch) => {
                let target = draft.get(&key)?.map(|current| decode(current.value));
                let body = merge(target.as_ref().map_or("null", Json::as_str), patch.as_str());
                if body.len() > draft.limits().value_bytes {
                    return Err(Reason::OutOfBounds.into());
                }
                draft.write(&key, Some(Value::Blob(body.into_bytes().into())))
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
        let wanted = filter.as_ref().and_then(|filter| fields(filter.as_str())).unwrap_or_default();
        let page = view.page(&span, *limit, |key, Found { value, version }| {
            let body = decode(value);
            let matches = wanted.is_empty() || has_fields(body.as_str(), &wanted);
            matches.then(|| Item { key: text(key), body, version })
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

/// An object's members, each still as text, so that what is not touched is not changed.
type Fields<'a> = BTreeMap<String, &'a RawValue>;

fn fields(json: &str) -> Option<Fields<'_>> {
    serde_json::from_str(json).ok()
}

fn has_fields(body: &str, wanted: &Fields) -> bool {
    let found = fields(body).unwrap_or_default();
    wanted.iter().all(|(name, value)| found.get(name).is_some_and(|f| equal(f.get(), value.get())))
}

/// Order of members and white space do not matter. Numbers are equal if they are written alike.
fn equal(a: &str, b: &str) -> bool {
    let canonical = |json: &str| Json(json.into()).canonical().ok();
    a == b || canonical(a).is_some_and(|a| Some(a) == canonical(b))
}

/// RFC 7396.
fn merge(target: &str, patch: &str) -> String {
    let Some(changes) = fields(patch) else { return patch.into() };
    let kept = fields(target).unwrap_or_default().into_iter();
    let mut members: BTreeMap<_, _> = kept.map(|(name, value)| (name, value.to_string())).collect();
    for (name, change) in changes {
        let old = members.remove(&name);
        if change.get() != "null" {
            members.insert(name, merge(old.as_deref().unwrap_or("null"), change.get()));
        }
    }
    let member = |(name, value)| format!("{}:{value}", serde_json::Value::String(name));
    format!("{{{}}}", members.into_iter().map(member).collect::<Vec<_>>().join(","))
}

#[cfg(test)]
mod tests {
    use super::merge;

    #[test]
    fn merge_patch_follows_the_examples_of_its_rfc() {
        for (target, patch, result) in [
            (r#"{"a":"b"}"#, r#"{"b":"c"}"#, r#"{"a":"b","b":"c"}"#),
            (r#"{"a":"b","b":"c"}"#, r#"{"a":null}"#, r#"{"b":"c"}"#),
            (r#"{"a":{"b":"c"}}"#, r#"{"a":{"b":"d","c":null}}"#, r#"{"a":{"b":"d"}}"#),
            (r#"{"a":[{"b":"c"}]}"#, r#"{"a":[1]}"#, r#"{"a":[1]}"#),
            (r#"{"a":"foo"}"#, "null", "null"),
            (r#"{"e":null}"#, r#"{"a":1}"#, r#"{"a":1,"e":null}"#),
            ("[1,2]", r#"{"a":"b","c":null}"#, r#"{"a":"b"}"#),
            ("{}", r#"{"a":{"bb":{"ccc":null}}}"#, r#"{"a":{"bb":{}}}"#),
        ] {
            assert_eq!(merge(target, patch), result);
        }
    }
}
