//! The one binary encoding, for messages and for files.

use serde::{Deserialize, Serialize};

pub use postcard::Error as Malformed;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("our types encode, and a vector has room");
}

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("our types encode")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes)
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

/// For what goes to the disk in bulk. Keys repeat, and the disk's bandwidth is dearer than this.
pub fn compress(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(bytes)
}

/// The bytes must have passed a checksum.
pub fn decompress(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::decompress_size_prepended(bytes).expect("checksummed")
}
