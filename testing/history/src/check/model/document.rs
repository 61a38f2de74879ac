//! What documents mean, worked out with `serde_json` and none of the cluster's own JSON code.

use std::collections::BTreeMap;
use std::fmt;

use ledgerline_model::Json;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// Unlike `serde_json::Value`, it keeps a number as it was written.
#[derive(PartialEq)]
enum Tree {
    Object(BTreeMap<String, Tree>),
    Array(Vec<Tree>),
    String(String),
    Literal(String),
}

/// How deeply arrays and objects are nested, or `None` if the text is not a document.
pub fn depth(json: &Json) -> Option<usize> {
    Tree::parse(json.as_str()).map(|tree| tree.depth())
}

/// A spelling that is the same for equal documents, and as long as the one that is stored.
pub fn canonical(json: &Json) -> Json {
    Json(Tree::of(json).to_string())
}

/// RFC 7396.
pub fn merge(target: Option<Json>, patch: &Json) -> Json {
    Json(Tree::merge(target.as_ref().map(Tree::of), Tree::of(patch)).to_string())
}

/// Whether each top-level field of `filter` is equal in the document.
pub fn matches(document: &Json, filter: &Json) -> bool {
    let fields = Tree::of(document).into_fields();
    Tree::of(filter).into_fields().iter().all(|(name, wanted)| fields.get(name) == Some(wanted))
}

impl Tree {
    fn of(json: &Json) -> Self {
        Self::parse(json.as_str()).unwrap_or_else(|| panic!("`{json}` was taken for a document"))
    }

    fn parse(text: &str) -> Option<Self> {
        let text = serde_json::from_str::<&RawValue>(text).ok()?.get();
        Some(match text.as_bytes()[0] {
            b'{' => {
                let mut fields = BTreeMap::new();
                let members = serde_json::Deserializer::from_str(text).deserialize_map(Members);
                for (name, value) in members.ok()? {
                    let is_reserved = name.starts_with("$serde_json::private::");
                    if is_reserved || fields.insert(name, Self::parse(value.get())?).is_some() {
                        return None;
                    }
                }
                Self::Object(fields)
            }
            b'[' => {
                let items: Vec<&RawValue> = serde_json::from_str(text).ok()?;
                Self::Array(items.iter().map(|it| Self::parse(it.get())).collect::<Option<_>>()?)
            }
            b'"' => Self::String(serde_json::from_str(text).ok()?),
            _ => Self::Literal(text.into()),
        })
    }

    fn depth(&self) -> usize {
        match self {
            Self::Object(fields) => 1 + fields.values().map(Self::depth).max().unwrap_or(0),
            Self::Array(items) => 1 + items.iter().map(Self::depth).max().unwrap_or(0),
            Self::String(_) | Self::Literal(_) => 0,
        }
    }

    fn into_fields(self) -> BTreeMap<String, Self> {
        if let Self::Object(fields) = self { fields } else { BTreeMap::new() }
    }

    fn merge(target: Option<Self>, patch: Self) -> Self {
        let Self::Object(patch) = patch else { return patch };
        let mut fields = target.map(Self::into_fields).unwrap_or_default();
        for (name, change) in patch {
            let old = fields.remove(&name);
            if !matches!(&change, Self::Literal(literal) if literal == "null") {
                fields.insert(name, Self::merge(old, change));
            }
        }
        Self::Object(fields)
    }
}

impl fmt::Display for Tree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quoted = |text: &str| serde_json::Value::from(text);
        match self {
            Self::Object(fields) => {
                let members = fields.iter().map(|(name, it)| format!("{}:{it}", quoted(name)));
                write!(f, "{{{}}}", Vec::from_iter(members).join(","))
            }
            Self::Array(items) => {
                write!(f, "[{}]", Vec::from_iter(items.iter().map(Self::to_string)).join(","))
            }
            Self::String(text) => quoted(text).fmt(f),
            Self::Literal(literal) => literal.fmt(f),
        }
    }
}

/// Lists an object's members. A map would hide a name that is there twice.
struct Members;

impl<'a> Visitor<'a> for Members {
    type Value = Vec<(String, &'a RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<Map: MapAccess<'a>>(self, mut map: Map) -> Result<Self::Value, Map::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

#[test]
fn json_with_a_repeated_or_reserved_name_or_half_a_surrogate_is_no_document() {
    let depth_of = |text: &str| depth(&Json(text.into()));
    assert_eq!(depth_of(r#"{"a": [], "b": 1e400}"#), Some(2));
    assert_eq!(depth_of(r#"{"$serde_json::private::Number": "1"}"#), None);
    assert_eq!(depth_of(r#"{"a": 1, "\u0061": 2}"#), None);
    assert_eq!(depth_of(r#"["\ud83d"]"#), None);
}
