//! The one binary encoding, for messages and for files.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use postcard::de_flavors;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

pub use postcard::Error as Malformed;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("our types encode");
}

/// What `encode` writes, for bytes that another thread will soon drop. To free memory there is dear, so
/// small ones share an allocation with those that this thread made just before. That lasts as long as any of them.
pub fn encode_shared<T>(encode: impl FnOnce(&mut Vec<u8>) -> T) -> (Bytes, T) {
    const SHARED_BYTES: usize = 16 << 10;
    thread_local!(static BUFFERS: RefCell<(Vec<u8>, BytesMut)> = RefCell::default());
    BUFFERS.with_borrow_mut(|(scratch, shared)| {
        scratch.clear();
        let result = encode(scratch);
        if scratch.len() > SHARED_BYTES / 4 {
            return (std::mem::take(scratch).into_boxed_slice().into(), result);
        } else if shared.capacity() < scratch.len() {
            *shared = BytesMut::with_capacity(SHARED_BYTES);
        }
        shared.extend_from_slice(scratch);
        let ahead = shared.spare_capacity_mut();
        crate::prefetch(&ahead[..ahead.len().min(scratch.len())]);
        (shared.split().freeze(), result)
    })
}

/// Postcard's own way to add to a vector goes through `io::Write`, which calls `memcpy` for every
/// tag and every small integer.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend([first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("our types encode")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes)
}

/// Also returns the bytes that follow the value.
pub fn decode_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes)
}

/// For bytes from someone who is not trusted. Two of them can stand for fifty in memory, so size is no
/// measure. Each tag, each byte of a number and each string takes one of `steps`, or else it fails.
pub fn decode_within<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    steps: &mut usize,
) -> Result<T, Malformed> {
    let mut deserializer = postcard::Deserializer::from_flavor(Counted::new(bytes, *steps));
    let value = T::deserialize(&mut deserializer);
    *steps = deserializer.finalize()?;
    value
}

/// A single byte is the usual step, so it is counted by taking it from those that there are steps for.
struct Counted<'a> {
    /// What was left when it was last counted, and the steps that were left then.
    bytes: &'a [u8],
    steps: usize,
    allowed: std::slice::Iter<'a, u8>,
}

impl<'a> Counted<'a> {
    #[inline]
    fn new(bytes: &'a [u8], steps: usize) -> Self {
        Self { bytes, steps, allowed: bytes[..bytes.len().min(steps)].iter() }
    }

    #[inline]
    fn left(&self) -> (&'a [u8], usize) {
        let taken = self.bytes.len().min(self.steps) - self.allowed.len();
        (&self.bytes[taken..], self.steps - taken)
    }

    #[cold]
    fn why_it_ends(&self) -> Malformed {
        match self.left() {
            (_, 0) => Malformed::DeserializeBadEncoding,
            _ => Malformed::DeserializeUnexpectedEnd,
        }
    }
}

impl<'a> de_flavors::Flavor<'a> for Counted<'a> {
    /// The steps that are left.
    type Remainder = usize;
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.allowed.next().copied().ok_or_else(|| self.why_it_ends())
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        let (bytes, steps) = self.left();
        let split = bytes.split_at_checked(count).zip(steps.checked_sub(1));
        let ((taken, rest), steps) = split.ok_or_else(|| self.why_it_ends())?;
        *self = Self::new(rest, steps);
        Ok(taken)
    }

    /// A list that claims to be longer than this gets no memory in advance.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.allowed.len())
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.left().1)
    }
}

/// Decodes values that were encoded one after another.
pub fn decode_each<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || {
        let next = (!bytes.is_empty()).then(|| postcard::take_from_bytes(bytes))?;
        bytes = next.as_ref().map_or(&[], |(_, rest)| rest);
        Some(next.map(|(value, _)| value))
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{Timestamp, TxnId};

    use super::*;
    use crate::WritesHash;

    #[test]
    fn ids_and_hashes_are_encoded_as_their_bytes_even_those_that_spell_no_number() {
        let signalling_nan = 0x7ff0_0000_0000_0001_u64;
        for word in [0, 1 << 63, 1, u64::MAX, signalling_nan, signalling_nan | 1 << 63] {
            let bytes = word.to_le_bytes();
            let value = (WritesHash(bytes), Timestamp(u64::from_be_bytes(bytes)));
            assert_eq!(encode(&value), [bytes, bytes].concat());
            assert_eq!(decode(&encode(&value)), Ok(value));
            let id: TxnId = decode(&encode(&value)).unwrap();
            assert_eq!([id.to_bytes().to_vec(), encode(&id)], [encode(&value), encode(&value)]);
            assert!(decode::<TxnId>(&encode(&value)[1..]).is_err());
        }
    }

    #[test]
    fn each_byte_of_a_number_and_each_string_takes_one_step() {
        let value = (300_u16, "a long string of text", true, "", 7_u8);
        let (bytes, needed) = (encode(&value), 2 + 2 + 1 + 2 + 1);
        for given in 0..50_usize {
            let mut left = given;
            let decoded = decode_within(&bytes, &mut left).ok();
            assert_eq!(
                (decoded, left),
                ((given >= needed).then_some(value), given.saturating_sub(needed))
            );
        }
        for cut in 0..bytes.len() {
            let decoded =
                decode_within::<(u16, &str, bool, &str, u8)>(&bytes[..cut], &mut 50).err();
            assert_eq!(decoded, Some(Malformed::DeserializeUnexpectedEnd));
        }
    }
}
