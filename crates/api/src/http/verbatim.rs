//! A JSON value that passes through `serde_json` as it was written.
//!
//! That library's `RawValue` is meant for this, but refuses any text in which an object begins with the name
//! [`MARK`], and users choose the names in their documents. So this type speaks to the parser and the writer as
//! `RawValue` does, and never looks into the text. The tests below fail if a release of the library speaks otherwise.

use std::{fmt, marker::PhantomData};

use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde::ser::{Serialize, SerializeStruct, Serializer};

/// A struct of this name is, to `serde_json`, the text of one value.
const MARK: &str = "$serde_json::private::RawValue";

/// The parser has checked the syntax of one that it made. Whoever makes another answers for that.
#[derive(Clone, Copy)]
pub struct Verbatim<T = String>(pub T);

impl<'a> Verbatim<&'a str> {
    pub fn read<T: Deserialize<'a>>(self) -> serde_json::Result<T> {
        serde_json::from_str(self.0)
    }

    /// For text from elsewhere, which must not be able to end its value and add others.
    pub fn checked(text: &'a str) -> serde_json::Result<Self> {
        Self(text).read().map(|IgnoredAny| Self(text))
    }
}

impl<T: AsRef<str>> Serialize for Verbatim<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut value = serializer.serialize_struct(MARK, 1)?;
        value.serialize_field(MARK, self.0.as_ref())?;
        value.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Verbatim<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(MARK, Span(PhantomData))
    }
}

struct Span<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Span<T> {
    type Value = Verbatim<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut marked: A) -> Result<Verbatim<T>, A::Error> {
        marked.next_key::<IgnoredAny>()?;
        marked.next_value().map(Verbatim)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_value_is_read_and_written_as_it_stands() {
        let marked = format!(r#"{{"{MARK}": [{{"{MARK}":"1"}}]}}"#);
        let values = [&marked, "1E400", r#""\ud83d""#, r#"{"a":1, "a":2}"#];
        let list = format!("[{}]", values.join(","));
        let read: Vec<Verbatim<&str>> = serde_json::from_str(&list).unwrap();
        assert_eq!(Vec::from_iter(read.iter().map(|it| it.0)), values);
        assert_eq!(serde_json::to_string(&read).unwrap(), list);
    }

    #[test]
    fn text_that_is_not_one_value_fails_the_check() {
        for text in ["", "{", r#"1,"version":2"#] {
            assert!(Verbatim::checked(text).is_err(), "{text}");
        }
    }
}
