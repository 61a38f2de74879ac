//! 64-bit integers in JSON.
//!
//! JavaScript, `jq` and Go's untyped decoder round a number beyond 2^53. So a request may spell any such
//! integer as a string, and an answer has the string beside the number. The change feed gives
//! operations in the form of a request, and so spells as a string whatever would be rounded.

use std::{borrow::Cow, fmt};

use serde::de::{Deserialize, Deserializer, Error, Unexpected, Visitor};
use serde::{Serialize, Serializer};
use utoipa::openapi::{KnownFormat, Object, OneOf, RefOr, Schema, SchemaFormat, Type};
use utoipa::{PartialSchema, ToSchema};

/// In a request: a number, or its digits in a string.
pub struct Integer(pub i64);

/// The same integer in decimal, for languages that round numbers beyond 2^53.
#[derive(ToSchema)]
#[schema(value_type = String)]
pub struct Digits(pub i64);

impl Serialize for Digits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl Integer {
    /// Whether a double holds it, and tells it from its neighbours.
    pub fn is_safe(&self) -> bool {
        self.0.unsigned_abs() < 1 << f64::MANTISSA_DIGITS
    }
}

impl Serialize for Integer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.is_safe() {
            true => self.0.serialize(serializer),
            false => Digits(self.0).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Spelling).map(Self)
    }
}

struct Spelling;

impl Visitor<'_> for Spelling {
    type Value = i64;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a signed 64-bit integer, as a number or as a string of its digits")
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<i64, E> {
        Ok(number)
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<i64, E> {
        number.try_into().map_err(|_| E::invalid_value(Unexpected::Unsigned(number), &self))
    }

    /// Only as JSON spells a number, since some programs would read "010" as eight.
    fn visit_str<E: Error>(self, text: &str) -> Result<i64, E> {
        let number = text.parse().ok().filter(|number: &i64| number.to_string() == text);
        number.ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}

impl PartialSchema for Integer {
    fn schema() -> RefOr<Schema> {
        let format = Some(SchemaFormat::KnownFormat(KnownFormat::Int64));
        let number = Object::builder().schema_type(Type::Integer).format(format);
        let text = Object::builder().schema_type(Type::String);
        let about = "A signed 64-bit integer, as a number or as a string of its digits.";
        OneOf::builder().item(number).item(text).description(Some(about)).into()
    }
}

impl ToSchema for Integer {
    /// Java has its own `Integer`.
    fn name() -> Cow<'static, str> {
        "WholeNumber".into()
    }
}
