//! What `docs/api.md` says of documents, written with `serde_json` and `json-patch`. It shares no code
//! with what it checks, and is slow and plain.
//!
//! A `serde_json::Value` rounds numbers, so here both numbers and strings are kept as strings, after a
//! letter that says which they are.

use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::{Map, Value, value::RawValue};

/// `None` if the text is not a document.
pub fn parse(text: &str, depth_left: usize) -> Option<Value> {
    let text = serde_json::from_str::<&RawValue>(text).ok()?.get();
    let inner = |value: &RawValue| parse(value.get(), depth_left - 1);
    Some(match text.as_bytes()[0] {
        b'{' | b'[' if depth_left == 0 => return None,
        b'{' => {
            let mut object = Map::new();
            for (name, value) in serde_json::from_str::<Members>(text).ok()?.0 {
                let is_reserved = name.starts_with("$serde_json::private::");
                if is_reserved || object.insert(name, inner(value)?).is_some() {
                    return None;
                }
            }
            object.into()
        }
        b'[' => {
            let elements = serde_json::from_str::<Vec<&RawValue>>(text).ok()?;
            elements.into_iter().map(inner).collect::<Option<_>>()?
        }
        b'"' => format!("s{}", serde_json::from_str::<String>(text).ok()?).into(),
        b'-' | b'0'..=b'9' => format!("n{text}").into(),
        _ => serde_json::from_str(text).ok()?,
    })
}

/// The canonical spelling.
pub fn write(value: &Value) -> String {
    let quoted = |text: &str| serde_json::to_string(text).unwrap();
    match value {
        Value::Object(object) => {
            let mut members = Vec::from_iter(object.iter().map(|(name, it)| (quoted(name), it)));
            members.sort_by_key(|(name, _)| name[1..name.len() - 1].to_owned());
            let members = members.iter().map(|(name, value)| format!("{name}:{}", write(value)));
            format!("{{{}}}", Vec::from_iter(members).join(","))
        }
        Value::Array(array) => format!("[{}]", Vec::from_iter(array.iter().map(write)).join(",")),
        Value::String(text) if text.starts_with('s') => quoted(&text[1..]),
        Value::String(number) => number[1..].into(),
        _ => value.to_string(),
    }
}

pub fn merge(mut target: Value, patch: &Value) -> Value {
    json_patch::merge(&mut target, patch);
    target
}

/// `None` if `filter` is not an object.
pub fn matches(filter: &Value, document: &Value) -> Option<bool> {
    Some(filter.as_object()?.iter().all(|(name, wanted)| document.get(name) == Some(wanted)))
}

/// An object's members as they were written, with any repeats.
struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'de> Deserialize<'de> for Members<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Members<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
