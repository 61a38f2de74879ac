//! The messages of `proto/`, and their conversions to and from the model.
//!
//! Conversions take their argument by value and move its strings: a long one is allocated once,
//! and a short one never.

pub mod change;
pub mod codec;
mod export;
mod inline;
mod outcome;
pub mod page;
mod read;
pub mod timer;
mod transaction;
mod unknown;

use bytes::Bytes;
use ledgerline_model::{Invalid, Json, Text, limits};

#[allow(clippy::all)]
pub mod pb {
    tonic::include_proto!("ledgerline.v1");
}

/// For gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// A message on a stream takes no more calls or replies once it is this large.
pub const BATCH_BYTES: usize = 256 << 10;
/// The most calls in one message.
pub const BATCH_CALLS: usize = 4_096;
/// The largest message that a server takes: a batch, ending in the largest request.
pub const MESSAGE_BYTES: usize = limits::REQUEST_BYTES + 2 * BATCH_BYTES;
/// HTTP/2 settings for both ends. The default window, 64 KiB, would stall a busy stream for a round
/// trip every hundred checkouts.
pub const WINDOW_BYTES: u32 = 8 << 20;
/// The least that HTTP/2 allows. A connection keeps a buffer as large as its largest frame.
pub const FRAME_BYTES: u32 = 16 << 10;
/// This header names the caller's cluster, since an address may have passed to another.
pub const EXPECTED_CLUSTER: &str = "expected-cluster";

/// The `Call` of the `.proto` file, with its request left encoded; on the wire they are the same.
/// A client thus encodes a request once however often it is sent, and a server decodes one
/// request at a time, rejecting a malformed one without failing its neighbours.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(prost_path = "crate::inline")]
pub struct Call {
    #[prost(uint64, tag = "1")]
    pub tag: u64,
    #[prost(uint32, tag = "2")]
    pub timeout_ms: u32,
    #[prost(oneof = "Encoded", tags = "3, 4, 5, 6, 7")]
    pub request: Option<Encoded>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Encoded {
    #[prost(bytes = "bytes", tag = "3")]
    Commit(Bytes),
    #[prost(bytes = "bytes", tag = "4")]
    Read(Bytes),
    #[prost(bytes = "bytes", tag = "5")]
    Lookup(Bytes),
    #[prost(bytes = "bytes", tag = "6")]
    Resolve(Bytes),
    #[prost(message, tag = "7")]
    Leaders(pb::Empty),
}

/// Protobuf cannot require a field, and a client skips a choice that it does not know.
fn required<T>(field: &str, value: Option<T>) -> Result<T, Invalid> {
    value.ok_or_else(|| Invalid::new(field, "is missing, or of a kind that is not known here"))
}

fn json(text: Text) -> Json {
    Json(text.into())
}

fn convert_all<A, B: From<A>>(list: Vec<A>) -> Vec<B> {
    list.into_iter().map(B::from).collect()
}

/// Converts the elements of the list `name`, which an error's path then includes.
fn try_all<A, B: TryFrom<A, Error = Invalid>>(name: &str, list: Vec<A>) -> Result<Vec<B>, Invalid> {
    let mut converted = Vec::with_capacity(list.len());
    for (index, element) in list.into_iter().enumerate() {
        converted.push(B::try_from(element).map_err(|bad| bad.within(name, index))?);
    }
    Ok(converted)
}
