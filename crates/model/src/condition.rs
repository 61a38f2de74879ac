//! The guards of operations on keys and documents.

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::content::{Content, Field};

/// What must be true of a key for its operation to go ahead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition<V> {
    Absent,
    Present,
    Equals(V),
    Version(Timestamp),
}

impl<V: Field> Field for Condition<V> {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Absent => content.add("absent"),
            Self::Present => content.add("present"),
            Self::Equals(value) => content.add("equals").add(value),
            Self::Version(version) => content.add("version").add(version),
        }
    }
}
