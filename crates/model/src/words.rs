//! Encodes an array of bytes eight at a time, for `#[serde(with)]`.
//!
//! Serde hands an array over byte by byte, and a checkout's messages have some three hundred such bytes, in ids,
//! timestamps and hashes. The only values that the binary encoding copies whole, with no length before them, are
//! floats. So the bytes travel as those, and the encoded form is the same as the array's own. Nothing
//! computes with them, so every bit is kept.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeTuple};

/// Some 32-bit processors change a NaN that they only move.
const KEEPS_BITS: bool = cfg!(target_pointer_width = "64");

#[inline]
pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], to: S) -> Result<S::Ok, S::Error>
where
    [u8; N]: Serialize,
{
    const { assert!(N.is_multiple_of(8)) };
    if to.is_human_readable() || !KEEPS_BITS {
        return bytes.serialize(to);
    }
    let mut words = to.serialize_tuple(N / 8)?;
    for &word in bytes.as_chunks().0 {
        words.serialize_element(&f64::from_le_bytes(word))?;
    }
    words.end()
}

#[inline]
pub fn deserialize<'a, D: Deserializer<'a>, const N: usize>(from: D) -> Result<[u8; N], D::Error>
where
    [u8; N]: Deserialize<'a>,
{
    if from.is_human_readable() || !KEEPS_BITS {
        return Deserialize::deserialize(from);
    }
    from.deserialize_tuple(N / 8, Words)
}

struct Words<const N: usize>;

impl<'a, const N: usize> Visitor<'a> for Words<N> {
    type Value = [u8; N];

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{N} bytes")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'a>>(self, mut words: A) -> Result<[u8; N], A::Error> {
        let mut bytes = [0; N];
        for word in bytes.as_chunks_mut().0 {
            let next = words.next_element::<f64>()?;
            *word = next.ok_or_else(|| Error::invalid_length(0, &self))?.to_le_bytes();
        }
        Ok(bytes)
    }
}
