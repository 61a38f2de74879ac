//! Protobuf decoding whose memory is in proportion to its input.
//!
//! An empty element takes two bytes on the wire and hundreds once decoded, and limits on a list's
//! length can only be checked afterwards. So a large message has its fields counted first.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use ledgerline_model::Invalid;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use prost::{DecodeError, Message};
use tonic::Status;
use tonic::codec::{self, DecodeBuf};
use tonic_prost::ProstEncoder;

use crate::{Call, pb, unknown};

/// More than any valid message has. In a request, only the outermost message has lists that are decoded at once.
const FIELDS: usize = 128 << 10;

/// `bytes` must be in one piece.
pub fn decode<M: Message + Default>(bytes: impl Buf) -> Result<M, Invalid> {
    let malformed = |error: DecodeError| Invalid::new("request", error.to_string());
    if bytes.remaining() > 2 * FIELDS && count_fields(bytes.chunk()).map_err(malformed)? > FIELDS {
        return Err(Invalid::too_large("request", FIELDS, "fields"));
    }
    M::decode(bytes).map_err(malformed)
}

/// As [`decode`], but a field that is not known here is an error.
pub fn decode_request<M: Message + Default>(bytes: impl Buf) -> Result<M, Invalid> {
    unknown::rejecting(|| decode(bytes))
}

/// One message of a stream. A call with an unknown field loses its request, so it alone is rejected.
/// One beside the calls is skipped: it is part of no request, and there is no tag to reject it under.
pub fn decode_calls(bytes: Bytes) -> Result<Vec<Call>, Invalid> {
    #[derive(Message)]
    struct Apart {
        #[prost(bytes = "bytes", repeated, tag = "1")]
        calls: Vec<Bytes>,
    }
    let alone = |call: Bytes| {
        decode_request(call.clone()).or_else(|_| Ok(Call { request: None, ..decode(call)? }))
    };
    match decode_request(bytes.clone()) {
        Ok(pb::Calls { calls }) => Ok(calls),
        Err(_) => decode::<Apart>(bytes)?.calls.into_iter().map(alone).collect(),
    }
}

fn count_fields(mut bytes: &[u8]) -> Result<usize, DecodeError> {
    let mut count = 0;
    while !bytes.is_empty() {
        let (tag, wire_type) = decode_key(&mut bytes)?;
        skip_field(wire_type, tag, &mut bytes, DecodeContext::default())?;
        count += 1;
    }
    Ok(count)
}

/// What the generated client uses.
pub type Codec<T, U> = Coding<T, U, false>;
/// What the generated server uses.
pub type ServerCodec<T, U> = Coding<T, U, true>;

pub struct Coding<T, U, const SERVES: bool>(PhantomData<(T, U)>);

impl<T, U, const SERVES: bool> Default for Coding<T, U, SERVES> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T, U, const SERVES: bool> codec::Codec for Coding<T, U, SERVES>
where
    T: Message + 'static,
    U: Message + Default + 'static,
{
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T, U: Message + Default, const SERVES: bool> codec::Decoder for Coding<T, U, SERVES> {
    type Item = U;
    type Error = Status;

    /// A stream's earlier calls are under way, so the status must not read as "nothing changed".
    fn decode(&mut self, buffer: &mut DecodeBuf) -> Result<Option<U>, Status> {
        let message = if SERVES { decode_request(buffer) } else { decode(buffer) };
        message.map(Some).map_err(|invalid| Status::internal(invalid.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pb;

    #[test]
    fn a_list_of_empty_elements_is_refused_before_it_is_built() {
        let ops = |count| bytes::Bytes::from([2 << 3 | 2, 0].repeat(count));
        assert_eq!(decode::<pb::CommitRequest>(ops(FIELDS)).unwrap().ops.len(), FIELDS);
        assert!(decode::<pb::CommitRequest>(ops(FIELDS + 1)).unwrap_err().too_large);
    }
}
