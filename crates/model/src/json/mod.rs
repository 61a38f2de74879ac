//! JSON documents: how they are checked, compared, patched and filtered.
//!
//! A client sends a [`Json`], which is any text. A coordinator parses that text once, while it plans
//! the request, and either rejects it or brings it to its [`Canonical`] form. Shards only ever see
//! that form, so nothing that they do with a document can fail, and each step takes one pass:
//!
//! ```
//! use ledgerline_model::json::{Canonical, Filter};
//!
//! let order = Canonical::parse(r#"{"state": "paid", "amount": 45.00}"#)?;
//! let patched = order.merge(&Canonical::parse(r#"{"state": "s\u0065nt"}"#)?);
//! assert_eq!(patched.as_bytes(), br#"{"amount":45.00,"state":"sent"}"#);
//!
//! let filter = Filter::new(&Canonical::parse(r#"{"state": "sent"}"#)?).expect("it is an object");
//! assert!(filter.matches(&patched) && !filter.matches(&order));
//! # Ok::<(), ledgerline_model::json::Malformed>(())
//! ```
//!
//! The reasons, and the costs as measured, are in `journal/canonical-json.md`.

mod cursor;
mod filter;
mod lookalike;
mod merge;
mod parse;

use std::{borrow::Cow, fmt};

use serde::{Deserialize, Serialize};

use crate::limits;

pub use filter::Filter;
pub use lookalike::Lookalike;
pub use parse::Malformed;
pub(crate) use parse::RESERVED_PREFIX;

/// Text that is meant to be one JSON value. It is text so that no number loses a digit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Json(pub String);

impl Json {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<serde_json::Value> for Json {
    fn from(value: serde_json::Value) -> Self {
        Self(value.to_string())
    }
}

impl From<Canonical<'_>> for Json {
    fn from(document: Canonical) -> Self {
        Self(String::from_utf8(document.into_bytes()).expect("a document is UTF-8"))
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A valid JSON value in its one spelling, so that two values are equal exactly if their bytes are.
///
/// - There is no white space outside strings.
/// - A string escapes only what it must, as RFC 8785 does: `\"`, `\\`, `\b`, `\f`, `\n`, `\r`, `\t`,
///   and `\u00xx` in lower case for the other control characters.
/// - An object's members are sorted by the bytes of their names, as so written, and no name repeats.
/// - A number is as the client wrote it. `1`, `1.0` and `1e0` are three values.
///
/// Content digests and stored documents both depend on these rules, so they are a disk format.
#[derive(Clone, PartialEq, Eq)]
pub struct Canonical<'a>(Cow<'a, [u8]>);

impl<'a> Canonical<'a> {
    /// The document `null`. To patch it is the same as to patch a missing document.
    pub const NULL: Self = Self(Cow::Borrowed(b"null"));

    /// Checks untrusted text. The result is never longer, and borrows the text if that is canonical.
    pub fn parse(text: &'a str) -> Result<Self, Malformed> {
        Self::parse_within(text, limits::JSON_DEPTH)
    }

    /// The same, with another limit on how deeply arrays and objects may be nested.
    pub fn parse_within(text: &'a str, most_depth: usize) -> Result<Self, Malformed> {
        parse::canonical(text, most_depth).map(Self)
    }

    /// Takes back bytes that have been a `Canonical` before: those in a planned request, or in a
    /// store. Any others are a broken invariant, which builds with debug assertions look for.
    pub fn trusted(bytes: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        let bytes = bytes.as_ref();
        debug_assert!(parse::is_canonical(bytes), "a document was not made canonical");
        Self(Cow::Borrowed(bytes))
    }

    /// Applies an RFC 7396 merge patch, in one pass over both texts. The result is nested no deeper
    /// than they are, and is no longer than the two together.
    pub fn merge(&self, patch: &Canonical) -> Canonical<'static> {
        Canonical(Cow::Owned(merge::merge(&self.0, &patch.0)))
    }

    pub fn is_object(&self) -> bool {
        self.0[0] == b'{'
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0.into_owned()
    }
}

impl fmt::Debug for Canonical<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from_utf8_lossy(&self.0))
    }
}
