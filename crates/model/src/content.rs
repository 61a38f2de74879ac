//! Writes values as the bytes that a [digest](crate::digest) is made of.

use sha2::{Digest, Sha256};

use crate::{Json, Text, Timestamp};

/// The bytes that are hashed, as far as they have been written.
#[derive(Default)]
pub struct Content(Sha256);

impl Content {
    pub(crate) fn add(&mut self, field: &(impl Field + ?Sized)) -> &mut Self {
        field.add_to(self)
    }

    pub(crate) fn hash(self) -> [u8; 16] {
        *self.0.finalize().first_chunk().expect("SHA-256 has 32 bytes")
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
