//! The one binary encoding, for messages and for files.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use postcard::de_flavors::{self, Slice};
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
    steps: &'a mut usize,
) -> Result<T, Malformed> {
    T::deserialize(&mut postcard::Deserializer::from_flavor(Counted(Slice::new(bytes), steps)))
}

struct Counted<'a>(Slice<'a>, &'a mut usize);

impl<'a> Counted<'a> {
    fn step(&mut self) -> postcard::Result<&mut Slice<'a>> {
        *self.1 = self.1.checked_sub(1).ok_or(Malformed::DeserializeBadEncoding)?;
        Ok(&mut self.0)
    }
}

impl<'a> de_flavors::Flavor<'a> for Counted<'a> {
    type Remainder = ();
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.step()?.pop()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.step()?.try_take_n(count)
    }

    /// A list that claims to be longer than this gets no memory in advance.
    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint().map(|bytes| bytes.min(*self.1))
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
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
