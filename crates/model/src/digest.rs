//! Tells a repeated commit request from one that reuses its id for something else.
//!
//! A decision group keeps a [`ContentDigest`] with each outcome. If two contents had the same one, the
//! second would be answered "committed" although it never ran, so the hash is cryptographic.
//!
//! The digest is of what the client asked for. It does not depend on the API that carried the request,
//! on shards, or on the binary encoding, so it still holds after an upgrade or a restore into
//! another shape. The bytes that are hashed are therefore written out here, and must never change:
//!
//! | what | bytes |
//! |---|---|
//! | a transaction | its id's 16 bytes, the list of operations, the optional snapshot, the list of reads |
//! | an operation or a read | its store, its name in the HTTP API, and its fields in the order that its `describe` gives |
//! | a string or a canonical document | its length in 4 bytes, and its UTF-8 |
//! | a list | its length in 4 bytes, and its elements |
//! | a number, a flag or a timestamp | 8 bytes |
//! | an optional field | a 0, or else a 1 and the field |
//!
//! All numbers are big-endian. An option of a transaction goes at the end, by its name, and only if
//! it is set, so that a new option changes no existing digest.
//! `journal/content-digest.md` has the reasons and the costs.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Condition, Json, Op, Operation, Question, Read, Text, Timestamp, TxnId};

/// The first 128 bits of the SHA-256 of a transaction's content.
///
/// To find two contents with one digest takes about 2^64 hashes. The id is hashed too, so that work
/// would have to be done again for each transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest([u8; 16]);

impl ContentDigest {
    /// Every JSON text must be canonical, and every length within its limit.
    pub fn of(
        id: TxnId,
        ops: &[Op],
        snapshot: Option<Timestamp>,
        reads: &[Read],
        conditions_first: bool,
    ) -> Self {
        let mut content = Content(Sha256::new());
        content.bytes(&id.to_bytes()).add(ops).add(&snapshot).add(reads);
        if conditions_first {
            content.add("conditions_first");
        }
        Self(*content.0.finalize().first_chunk().expect("SHA-256 has 32 bytes"))
    }
}

/// The bytes that are hashed, as far as they have been written.
pub struct Content(Sha256);

impl Content {
    pub(crate) fn add(&mut self, field: &(impl Field + ?Sized)) -> &mut Self {
        field.add_to(self)
    }

    fn length(&mut self, length: usize) -> &mut Self {
        self.bytes(&u32::try_from(length).expect("a request is limited in size").to_be_bytes())
    }

    #[inline]
    pub(crate) fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }
}

/// A part of a transaction. No value's bytes begin with those of another value of its type, so two
/// contents that differ anywhere give different bytes.
pub(crate) trait Field {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content;
}

impl Field for Op {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        self.action.describe(content.add(&self.store))
    }
}

impl Field for Read {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        self.query.describe(content.add(&self.store))
    }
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

impl<T: Field> Field for [T] {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        self.iter().fold(content.length(self.len()), Content::add)
    }
}

impl<T: Field> Field for Option<T> {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            None => content.bytes(&[0]),
            Some(field) => content.bytes(&[1]).add(field),
        }
    }
}

impl Field for str {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.length(self.len()).bytes(self.as_bytes())
    }
}

impl Field for Text {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.add(self.as_str())
    }
}

impl Field for Json {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.add(self.as_str())
    }
}

impl Field for i64 {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.bytes(&self.to_be_bytes())
    }
}

impl Field for Timestamp {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.bytes(&self.0.to_be_bytes())
    }
}
