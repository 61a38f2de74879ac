//! Ties a value's life to bytes that are on their way to a client.
//!
//! The HTTP library takes a response's data long before a slow client has read it, and does not say
//! when it has been written. But it drops the data then.

use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};

/// `hold` is told each frame's length, and what it returns is dropped when that frame is.
pub fn holding<T: Send + 'static>(
    body: Body,
    hold: impl FnMut(usize) -> T + Send + Unpin + 'static,
) -> Body {
    Body::new(Holding { body, hold })
}

struct Holding<F> {
    body: Body,
    hold: F,
}

struct Held<T> {
    data: Bytes,
    _value: T,
}

impl<T> AsRef<[u8]> for Held<T> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl<T: Send + 'static, F: FnMut(usize) -> T + Unpin> HttpBody for Holding<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, hold } = &mut *self;
        let tie = |data: Bytes| Bytes::from_owner(Held { _value: hold(data.len()), data });
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(tie))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
