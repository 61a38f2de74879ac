//! gRPC's framing, for the responses that last.
//!
//! The library would keep the buffer of a stream's largest message for as long as the stream lasts. It would
//! also begin the next message before it has sent the last, and leave that half made while the caller takes nothing.

use std::convert::Infallible;

use axum::{body::Body, http::HeaderMap};
use bytes::Bytes;
use futures_util::stream::unfold;
use hyper::body::Frame;
use prost::Message;
use tonic::Status;

use crate::limits::{apart::apart, uploads::PREFIX_BYTES};

/// A body whose messages `next` makes one by one, as they are asked for. Its error is the stream's status.
pub fn messages<S, F>(start: S, next: fn(S) -> F) -> Body
where
    S: Send + 'static,
    F: Future<Output = Result<(Bytes, S), Status>> + Send + 'static,
{
    let frames = unfold(Some(start), move |state| async move {
        let (frame, state) = match apart(next(state?)).await {
            Ok((message, state)) => (Frame::data(message), Some(state)),
            Err(status) => (trailers(&status), None),
        };
        Some((Ok::<_, Infallible>(frame), state))
    });
    Body::new(http_body_util::StreamBody::new(frames))
}

pub fn framed(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.push(0);
    bytes.extend((length as u32).to_be_bytes());
    message.encode_raw(&mut bytes);
    bytes.into()
}

pub fn trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("any message can be escaped");
    Frame::trailers(trailers)
}
