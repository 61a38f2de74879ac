//! Bounds the memory and the time that half-sent messages can take, over all connections.
//!
//! A message is an HTTP body, the body of a gRPC call, or one of the many on a gRPC stream. It is
//! charged only once the node has had to wait for the rest of it, so one that arrives whole touches
//! nothing that is shared. The gRPC library is handed only whole messages, because it would keep
//! what it has decoded, and its largest buffer, for as long as the caller likes.

use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::{mem, pin::Pin, time::Duration};

use axum::body::{Body, Bytes, HttpBody};
use futures_util::{FutureExt, future::BoxFuture};
use hyper::body::Frame;
use ledgerline_model::{Invalid, limits};
use ledgerline_proto::MESSAGE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Sleep, sleep};
use tonic::Status;

use crate::NodeHandle;
use crate::limits::unread::{Inflow, Reader};

const UNFINISHED_BYTES: usize = 128 << 20;
/// So much of a message is free, since the count of open calls bounds it. An ordinary call is thus
/// served however many large ones are half sent.
const FREE_BYTES: usize = 2 << 10;
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A gRPC message begins with a flag and its length.
pub const PREFIX_BYTES: usize = 5;

/// What a route's body is made of.
#[derive(Clone, Copy)]
pub enum Framing {
    /// One message, which the handler collects and bounds.
    Plain,
    /// One gRPC message. It is not whole until the body has ended too.
    Call,
    /// Any number of gRPC messages of up to this size, with any pause between them.
    Stream(usize),
}

#[derive(Clone)]
pub struct Uploads(Arc<Semaphore>);

impl Default for Uploads {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(UNFINISHED_BYTES)))
    }
}

impl Uploads {
    /// The body fails with a [`Status`] if a message is too slow or finds no room, if the token that
    /// `node` acts for is revoked, or if the node is leaving. Each frame of a gRPC body is one message.
    pub fn meter(
        &self,
        body: Body,
        framing: Framing,
        node: NodeHandle,
        inflow: Option<Arc<Inflow>>,
    ) -> Body {
        if body.is_end_stream() {
            return body;
        }
        let (budget, (rest, message, dismissal)) = (self.0.clone(), Default::default());
        let (body, is_stream) = (Some(body), matches!(framing, Framing::Stream(_)));
        let reader = inflow.filter(|_| is_stream).map(|it| it.open());
        Body::new(Metered { body, framing, budget, node, reader, rest, message, dismissal })
    }
}

struct Metered {
    /// `None` once it has ended.
    body: Option<Body>,
    framing: Framing,
    budget: Arc<Semaphore>,
    node: NodeHandle,
    reader: Option<Arc<Reader>>,
    /// What has been taken from the body, and not yet looked at.
    rest: Bytes,
    message: Message,
    dismissal: Option<BoxFuture<'static, Status>>,
}

/// The one that is arriving.
#[derive(Default)]
struct Message {
    arrived: usize,
    /// All that has arrived, if it is gRPC.
    kept: Vec<u8>,
    charge: Option<OwnedSemaphorePermit>,
    deadline: Option<Pin<Box<Sleep>>>,
}

/// Of the gRPC message that begins with these bytes, with its prefix.
fn length_of(start: &[u8]) -> Option<usize> {
    let [_, length @ ..] = *start.first_chunk::<PREFIX_BYTES>()?;
    Some(PREFIX_BYTES + u32::from_be_bytes(length) as usize)
}

impl Metered {
    fn poll_next(&mut self, context: &mut Context) -> Poll<Result<Option<Bytes>, Status>> {
        self.node.lease().is_unrevoked()?;
        loop {
            if let Some(bytes) = self.take_rest()? {
                return Poll::Ready(Ok(Some(bytes)));
            }
            let Some(body) = &mut self.body else { return Poll::Ready(self.take_last()) };
            match Pin::new(body).poll_frame(context) {
                Poll::Ready(Some(frame)) => {
                    let frame = frame.map_err(|error| Status::from_error(error.into()))?;
                    self.rest = frame.into_data().unwrap_or_default();
                }
                Poll::Ready(None) => self.body = None,
                Poll::Pending => return self.poll_patience(context).map(Err),
            }
        }
    }

    /// Returns the next thing to pass on, if `rest` completes one.
    fn take_rest(&mut self) -> Result<Option<Bytes>, Status> {
        let too_large = |most| Invalid::too_large("request", most, "bytes").to_string();
        let Self { rest, message, .. } = self;
        while !rest.is_empty() {
            match self.framing {
                Framing::Plain => {
                    message.arrived += rest.len();
                    return Ok(Some(mem::take(rest)));
                }
                Framing::Call => {
                    message.keep(&mem::take(rest));
                    let length = message.arrived.max(length_of(&message.kept).unwrap_or(0));
                    if length > PREFIX_BYTES + MESSAGE_BYTES {
                        return Err(Status::invalid_argument(too_large(limits::REQUEST_BYTES)));
                    }
                }
                Framing::Stream(most) => {
                    let end = length_of(&message.kept).unwrap_or(PREFIX_BYTES);
                    message.keep(&rest.split_to(rest.len().min(end - message.arrived)));
                    let length = length_of(&message.kept);
                    if length > Some(PREFIX_BYTES + most) {
                        // Earlier calls are under way, so this must not read as "nothing changed".
                        return Err(Status::resource_exhausted(too_large(most)));
                    } else if length == Some(message.arrived) {
                        return Ok(Some(mem::take(message).kept.into()));
                    }
                }
            }
        }
        // Even when it is empty, it keeps its frame's buffer.
        *rest = Bytes::new();
        Ok(None)
    }

    fn take_last(&mut self) -> Result<Option<Bytes>, Status> {
        let Message { kept, .. } = mem::take(&mut self.message);
        match self.framing {
            _ if kept.is_empty() => Ok(None),
            Framing::Stream(_) => Err(Status::internal("the stream ends within a message")),
            // The gRPC library would act on the first, and drop the rest.
            Framing::Call if length_of(&kept).is_some_and(|first| first < kept.len()) => {
                Err(Status::invalid_argument("request: this call takes only one message"))
            }
            _ => Ok(Some(kept.into())),
        }
    }

    /// Ready only if no more of the body is to be waited for.
    fn poll_patience(&mut self, context: &mut Context) -> Poll<Status> {
        let dismissal = self.dismissal.get_or_insert_with(|| dismissal(self.node.clone()).boxed());
        if let Poll::Ready(status) = dismissal.poll_unpin(context) {
            return status.into();
        }
        self.reader.iter().for_each(|reader| reader.has_caught_up(context));
        let Message { arrived, charge, deadline, .. } = &mut self.message;
        if matches!(self.framing, Framing::Stream(_)) && *arrived == 0 {
            return Poll::Pending;
        }
        // No reader keeps more than the largest message.
        let paid = charge.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let due = MESSAGE_BYTES.min(*arrived).saturating_sub(FREE_BYTES) - paid;
        match (self.budget.clone().try_acquire_many_owned(due as u32), charge) {
            (Ok(more), Some(charge)) => charge.merge(more),
            (Ok(first), charge) => *charge = Some(first),
            (Err(_), _) => return Status::unavailable("too many uploads are under way").into(),
        }
        let deadline = deadline.get_or_insert_with(|| Box::pin(sleep(MESSAGE_TIMEOUT)));
        ready!(deadline.as_mut().poll(context));
        Status::deadline_exceeded("the request took too long to arrive").into()
    }
}

impl Message {
    fn keep(&mut self, data: &[u8]) {
        self.arrived += data.len();
        self.kept.extend_from_slice(data);
    }
}

async fn dismissal(node: NodeHandle) -> Status {
    tokio::select! {
        () = node.lease().revoked() => Status::unauthenticated("token: has been revoked"),
        () = node.leaving() => Status::unavailable("this node is leaving"),
    }
}

impl HttpBody for Metered {
    type Data = Bytes;
    type Error = Status;

    fn size_hint(&self) -> hyper::body::SizeHint {
        let holds_nothing = self.rest.is_empty() && self.message.kept.is_empty();
        self.body.as_ref().filter(|_| holds_nothing).map(|it| it.size_hint()).unwrap_or_default()
    }

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let next = ready!(self.poll_next(context));
        if next.is_err() {
            (self.body, self.rest, self.message, self.reader) = Default::default();
        }
        Poll::Ready(next.transpose().map(|next| next.map(Frame::data)))
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::{StreamExt, stream};
    use http_body_util::BodyExt;

    use super::*;

    #[tokio::test]
    async fn only_the_unfinished_message_of_a_stream_counts_however_the_stream_is_cut() {
        let message =
            |length: u16| [&[0, 0, 0][..], &length.to_be_bytes(), &vec![7; length.into()]].concat();
        let whole = [message(3), message(0), message(9)];
        let bytes = [&whole.concat(), &message(9_000)[..FREE_BYTES + 20]].concat();
        for size in 1..=bytes.len() {
            let pieces = bytes.chunks(size).map(|it| Ok::<_, Infallible>(it.to_vec()));
            let body = stream::iter(Vec::from_iter(pieces)).chain(stream::pending());
            let (uploads, node) = (Uploads::default(), crate::channel(|| ()).0);
            let framing = Framing::Stream(MESSAGE_BYTES);
            let mut body = uploads.meter(Body::from_stream(body), framing, node, None);
            let frames = std::iter::from_fn(|| body.frame().now_or_never()?);
            assert!(frames.map(|it| it.unwrap().into_data().unwrap()).eq(whole.clone()));
            assert_eq!(uploads.0.available_permits(), UNFINISHED_BYTES - 20);
        }
    }
}
