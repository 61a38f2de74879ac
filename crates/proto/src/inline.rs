//! `prost`, with the model's [`Text`] wherever it has a `String`.
//!
//! The generated code reaches `prost` through this module (see `build.rs`), so that a short string
//! goes from the wire into the model without an allocation. It also gets its rule for
//! [unknown fields](crate::unknown) here.

use ledgerline_model::Text;
pub use prost::*;

pub mod alloc {
    pub use prost::alloc::*;

    pub mod string {
        pub type String = super::super::Text;
    }
}

pub mod encoding {
    pub use prost::encoding::*;

    pub(crate) use crate::unknown::skip_field;

    pub mod string {
        use bytes::{Buf, BufMut};
        use prost::DecodeError;
        use prost::encoding::{self, DecodeContext, WireType};

        use super::super::Text;

        pub fn encode(tag: u32, text: &Text, buffer: &mut impl BufMut) {
            encoding::encode_key(tag, WireType::LengthDelimited, buffer);
            encoding::encode_varint(text.len() as u64, buffer);
            buffer.put_slice(text.as_bytes());
        }

        pub fn encoded_len(tag: u32, text: &Text) -> usize {
            encoding::key_len(tag) + encoding::encoded_len_varint(text.len() as u64) + text.len()
        }

        pub fn encode_repeated(tag: u32, texts: &[Text], buffer: &mut impl BufMut) {
            texts.iter().for_each(|text| encode(tag, text, buffer));
        }

        pub fn encoded_len_repeated(tag: u32, texts: &[Text]) -> usize {
            texts.iter().map(|text| encoded_len(tag, text)).sum()
        }

        pub fn merge_repeated(
            wire_type: WireType,
            texts: &mut Vec<Text>,
            buffer: &mut impl Buf,
            context: DecodeContext,
        ) -> Result<(), DecodeError> {
            merge(wire_type, texts.push_mut(Text::default()), buffer, context)
        }

        /// Whatever is long, in pieces or malformed is left to `prost`.
        pub fn merge(
            wire_type: WireType,
            text: &mut Text,
            buffer: &mut impl Buf,
            context: DecodeContext,
        ) -> Result<(), DecodeError> {
            if wire_type == WireType::LengthDelimited
                && let [length @ ..0x80, rest @ ..] = buffer.chunk()
                && let Some(Ok(short)) = rest.get(..usize::from(*length)).map(str::from_utf8)
            {
                *text = short.into();
                buffer.advance(1 + text.len());
                return Ok(());
            }
            let mut long = String::new();
            encoding::string::merge(wire_type, &mut long, buffer, context)?;
            *text = long.into();
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use crate::pb;

    #[derive(PartialEq, Message)]
    struct Plain {
        #[prost(string, tag = "1")]
        file: String,
    }

    #[test]
    fn text_is_read_written_and_refused_as_a_string_is() {
        for length in [0, 1, 12, 13, 63, 64, 1_000] {
            let whole = Plain { file: "é".repeat(length) }.encode_to_vec();
            assert_eq!(pb::Cluster::decode(&whole[..]).unwrap().encode_to_vec(), whole);
            let cut = whole[..whole.len().saturating_sub(1)].to_vec();
            for bytes in [[&cut[..], &[0xff]].concat(), cut, vec![1 << 3, 0]] {
                let ours = pb::Cluster::decode(&bytes[..]).map(|it| it.file.into());
                assert_eq!(ours.ok(), Plain::decode(&bytes[..]).map(|it| it.file).ok());
            }
        }
    }
}
