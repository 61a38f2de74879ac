//! A page of a scan, encoded from the model's items and decoded into them with nothing between.
//!
//! A seat map has hundreds of short items. Generated code builds two messages for each, and takes
//! several times as long as this does. See `journal/benchmark-generator.md`.

use bytes::{Buf, BufMut};
use ledgerline_model::{Page, Text, Timestamp, kv};
use prost::encoding::{DecodeContext, WireType, fixed64, message, sint64, skip_field};
use prost::{DecodeError, Message, length_delimiter_len};

use crate::inline::encoding::string;
use crate::pb;

/// The `ItemPage` of the `.proto` file; on the wire they are the same. A document is an item whose
/// value is its text.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ItemPage {
    /// Items that a server has written as it came to them. They go before the others.
    encoded: Vec<u8>,
    items: Vec<kv::Item>,
    pub next: Option<Text>,
    /// An item was left out of `items`, because its value is missing or of an unknown kind.
    is_incomplete: bool,
}

// The numbers of the fields of `ItemPage`, of `Item` and of `Value`.
const ITEMS: u32 = 1;
const NEXT: u32 = 2;
const KEY: u32 = 1;
const VALUE: u32 = 2;
const VERSION: u32 = 3;
const TEXT: u32 = 1;
const COUNTER: u32 = 2;
/// Two bytes each before the key, the value and its text, and one before the version.
const SHORT_ITEM_HEADS: usize = 7;

impl ItemPage {
    /// A page that is only to be sent, with room for so many bytes of items.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub fn push(&mut self, item: &kv::Item) {
        encode_item(item, &mut self.encoded);
    }

    /// `None` unless the key and the text are UTF-8.
    #[inline]
    pub fn push_text(&mut self, key: &[u8], text: &[u8], version: Timestamp) -> Option<()> {
        let length = SHORT_ITEM_HEADS + key.len() + text.len() + size_of::<u64>();
        if length >= 0x80 || !key.is_ascii() || !text.is_ascii() {
            self.push(&text_item(key, text, version)?);
            return Some(());
        }
        let [items, keys, values, texts] =
            [ITEMS, KEY, VALUE, TEXT].map(|field| first_byte(field, WireType::LengthDelimited));
        self.encoded.extend([items, length as u8, keys, key.len() as u8]);
        self.encoded.extend_from_slice(key);
        self.encoded.extend([values, text.len() as u8 + 2, texts, text.len() as u8]);
        self.encoded.extend_from_slice(text);
        self.encoded.push(first_byte(VERSION, WireType::SixtyFourBit));
        self.encoded.extend(version.0.to_le_bytes());
        Some(())
    }

    /// `None` if some item has no value that this build knows.
    pub(crate) fn into_page(self) -> Option<Page<kv::Item>> {
        assert!(self.encoded.is_empty(), "such a page is only sent");
        (!self.is_incomplete).then_some(Page { items: self.items, next: self.next })
    }
}

impl From<Page<kv::Item>> for ItemPage {
    fn from(Page { items, next }: Page<kv::Item>) -> Self {
        Self { items, next, ..Self::default() }
    }
}

impl Message for ItemPage {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        buffer.put_slice(&self.encoded);
        self.items.iter().for_each(|item| encode_item(item, buffer));
        if let Some(next) = &self.next {
            string::encode(NEXT, next, buffer);
        }
    }

    fn encoded_len(&self) -> usize {
        let items: usize = self.items.iter().map(|item| field_len(item_len(item))).sum();
        self.encoded.len() + items + self.next.as_ref().map_or(0, |next| field_len(next.len()))
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match tag {
            ITEMS
                if wire_type == WireType::LengthDelimited
                    && let Some((item, length)) = decode_short(buffer.chunk()) =>
            {
                self.items.push(item);
                buffer.advance(length);
            }
            ITEMS => {
                let mut item = pb::Item::default();
                message::merge(wire_type, &mut item, buffer, context)?;
                match item.try_into() {
                    Ok(item) => self.items.push(item),
                    Err(_) => self.is_incomplete = true,
                }
            }
            NEXT => string::merge(wire_type, self.next.get_or_insert_default(), buffer, context)?,
            _ => skip_field(wire_type, tag, buffer, context)?,
        }
        Ok(())
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

fn encode_item(item: &kv::Item, buffer: &mut impl BufMut) {
    encode_head(ITEMS, item_len(item), buffer);
    string::encode(KEY, &item.key, buffer);
    encode_head(VALUE, value_len(&item.value), buffer);
    match &item.value {
        kv::Value::Text(text) => string::encode(TEXT, text, buffer),
        kv::Value::Counter(count) => sint64::encode(COUNTER, count, buffer),
    }
    fixed64::encode(VERSION, &item.version.0, buffer);
}

fn item_len(item: &kv::Item) -> usize {
    field_len(item.key.len()) + field_len(value_len(&item.value)) + 1 + size_of::<u64>()
}

fn value_len(value: &kv::Value) -> usize {
    match value {
        kv::Value::Text(text) => field_len(text.len()),
        kv::Value::Counter(count) => sint64::encoded_len(COUNTER, count),
    }
}

/// Of a string or a message of this length, with its head.
fn field_len(length: usize) -> usize {
    1 + length_delimiter_len(length) + length
}

fn encode_head(field: u32, length: usize, buffer: &mut impl BufMut) {
    buffer.put_u8(first_byte(field, WireType::LengthDelimited));
    prost::encoding::encode_varint(length as u64, buffer);
}

#[inline]
fn first_byte(field: u32, wire_type: WireType) -> u8 {
    (field as u8) << 3 | wire_type as u8
}

/// An item of text that is under 128 bytes long and laid out as we write it, and the bytes that it
/// took. `bytes` begins with the item's length. Any other item is left to the generated code.
#[inline]
fn decode_short(bytes: &[u8]) -> Option<(kv::Item, usize)> {
    let (item, _) = split_short(bytes)?;
    let (key, rest) = split_short(after(KEY, WireType::LengthDelimited, item)?)?;
    let (value, rest) = split_short(after(VALUE, WireType::LengthDelimited, rest)?)?;
    let (text, []) = split_short(after(TEXT, WireType::LengthDelimited, value)?)? else {
        return None;
    };
    let version =
        u64::from_le_bytes(after(VERSION, WireType::SixtyFourBit, rest)?.try_into().ok()?);
    Some((text_item(key, text, Timestamp(version))?, 1 + item.len()))
}

#[inline]
fn text_item(key: &[u8], text: &[u8], version: Timestamp) -> Option<kv::Item> {
    let (key, text) = (str::from_utf8(key).ok()?, str::from_utf8(text).ok()?);
    Some(kv::Item { key: key.into(), value: kv::Value::Text(text.into()), version })
}

/// What follows the first byte, if that is this field's.
#[inline]
fn after(field: u32, wire_type: WireType, bytes: &[u8]) -> Option<&[u8]> {
    bytes.strip_prefix(&[first_byte(field, wire_type)])
}

/// Splits off as many bytes as a length of one byte announces.
#[inline]
pub fn split_short(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let [length @ ..0x80, rest @ ..] = bytes else { return None };
    rest.split_at_checked((*length).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `prost` would have generated.
    #[derive(PartialEq, Message)]
    struct Generated {
        #[prost(message, repeated, tag = "1")]
        items: Vec<pb::Item>,
        #[prost(string, optional, tag = "2")]
        next: Option<String>,
    }

    fn by_generated_code(bytes: &[u8]) -> Option<Page<kv::Item>> {
        let Generated { items, next } = Generated::decode(bytes).ok()?;
        Some(Page { items: crate::try_all("items", items).ok()?, next: next.map(Text::from) })
    }

    fn by_hand(bytes: impl Buf) -> Option<Page<kv::Item>> {
        ItemPage::decode(bytes).ok()?.into_page()
    }

    fn page(text_bytes: usize) -> Page<kv::Item> {
        let item = |key: &str, value, version| kv::Item {
            key: key.into(),
            value,
            version: Timestamp(version),
        };
        let text = || kv::Value::from("x".repeat(text_bytes));
        let items = vec![item("é", text(), 7), item("", text(), 0), item("n", (-300).into(), 9)];
        Page { items, next: Some("n".into()) }
    }

    #[test]
    fn items_of_any_length_are_read_back_by_either_decoder_and_in_pieces() {
        for page in (0..300).map(page) {
            let bytes = ItemPage::from(page.clone()).encode_to_vec();
            assert_eq!(bytes.len(), ItemPage::from(page.clone()).encoded_len());
            assert_eq!(by_generated_code(&bytes).as_ref(), Some(&page));
            assert_eq!(by_hand(&bytes[..]).as_ref(), Some(&page));
            assert_eq!(by_hand(bytes[..9].chain(&bytes[9..])), Some(page));
        }
    }

    #[test]
    fn every_change_of_one_byte_is_read_or_refused_as_by_generated_code() {
        let whole = ItemPage::from(page(3)).encode_to_vec();
        for place in 0..whole.len() {
            assert_eq!(by_hand(&whole[..place]), by_generated_code(&whole[..place]));
            for byte in 0..=u8::MAX {
                let mut bytes = whole.clone();
                bytes[place] = byte;
                assert_eq!(by_hand(&bytes[..]), by_generated_code(&bytes), "{bytes:?}");
            }
        }
    }
}
