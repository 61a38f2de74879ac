//! JSON text that is stored as it was written, so that no number loses a digit.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::{Value, value::RawValue};

use crate::limits;

/// The text of one JSON value. Servers [`check`](Json::check) it before they store it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Json(pub String);

impl Json {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Says what is wrong with the text, if anything.
    pub fn check(&self) -> Result<(), String> {
        if self.0.len() > limits::VALUE_BYTES {
            return Err(format!("is longer than {} bytes", limits::VALUE_BYTES));
        }
        serde_json::from_str::<IgnoredAny>(&self.0).map_err(|e| format!("is not JSON: {e}"))?;
        if self.nests_too_deeply() {
            return Err(format!("is nested more than {} deep", limits::JSON_DEPTH));
        }
        Ok(())
    }

    /// The same value with sorted keys and no white space: two spellings of a request must not
    /// look like an id reused with other content.
    pub fn canonical(self) -> Result<Self, String> {
        self.check()?;
        let mut text = String::with_capacity(self.0.len());
        write_canonical(self.0.trim(), &mut text).map_err(|e| format!("is not JSON: {e}"))?;
        Ok(Self(text))
    }

    fn nests_too_deeply(&self) -> bool {
        // Counted in bytes and without overflow checks, so that the loop is vectorised.
        let count = |count: u8, byte: &u8| count.wrapping_add(matches!(byte, b'[' | b'{').into());
        let chunks = self.0.as_bytes().chunks(128);
        let brackets: usize = chunks.map(|chunk| usize::from(chunk.iter().fold(0, count))).sum();
        if brackets <= limits::JSON_DEPTH {
            return false;
        }
        let (mut depth, mut in_string, mut escaped) = (0, false, false);
        self.0.bytes().any(|byte| {
            match byte {
                _ if escaped => escaped = false,
                b'\\' => escaped = true,
                b'"' => in_string = !in_string,
                b'[' | b'{' if !in_string => depth += 1,
                b']' | b'}' if !in_string => depth -= 1,
                _ => {}
            }
            depth > limits::JSON_DEPTH
        })
    }
}

fn write_canonical(text: &str, out: &mut String) -> serde_json::Result<()> {
    match text.as_bytes()[0] {
        b'{' => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            out.push('{');
            for (at, (name, value)) in fields.into_iter().enumerate() {
                out.push_str(if at == 0 { "" } else { "," });
                out.push_str(&serde_json::to_string(&name)?);
                out.push(':');
                write_canonical(value.get(), out)?;
            }
            out.push('}');
        }
        b'[' => {
            out.push('[');
            for (at, item) in serde_json::from_str::<Vec<&RawValue>>(text)?.iter().enumerate() {
                out.push_str(if at == 0 { "" } else { "," });
                write_canonical(item.get(), out)?;
            }
            out.push(']');
        }
        b'"' => out.push_str(&serde_json::to_string(&serde_json::from_str::<String>(text)?)?),
        _ => out.push_str(text),
    }
    Ok(())
}

impl From<Value> for Json {
    fn from(value: Value) -> Self {
        Self(value.to_string())
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn canonical_text_sorts_keys_and_keeps_every_digit() {
        let json = Json(r#" {"b": [1, "\u0041"], "a": 123456789012345678901234567890} "#.into());
        let canonical = r#"{"a":123456789012345678901234567890,"b":[1,"A"]}"#;
        assert_eq!(json.canonical().unwrap().as_str(), canonical);
    }

    #[test]
    fn depth_counts_nesting_and_not_brackets_in_strings() {
        assert!(Json("[".repeat(33) + &"]".repeat(33)).check().is_err());
        assert!(Json(format!(r#"["\"{}"]"#, "[".repeat(99))).check().is_ok());
    }
}
