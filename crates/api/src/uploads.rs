//! Bounds the memory and the time that half-sent messages can take, over all connections.
//!
//! A message is an HTTP body, or one of the many in a gRPC body. It is charged only once the node
//! has had to wait for the rest of it, so one that arrives whole touches nothing that is shared.

use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::{pin::Pin, time::Duration};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::Frame;
use ledgerline_proto::MESSAGE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Sleep, sleep};
use tonic::Status;

const UNFINISHED_BYTES: usize = 128 << 20;
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A gRPC message begins with a flag and its length.
const PREFIX_BYTES: usize = 5;

#[derive(Clone)]
pub struct Uploads(Arc<Semaphore>);

impl Default for Uploads {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(UNFINISHED_BYTES)))
    }
}

impl Uploads {
    /// The body fails with a [`Status`] if a message is too slow, or there is no room for it.
    pub fn meter(&self, body: Body, is_grpc: bool) -> Body {
        if body.is_end_stream() {
            return body;
        }
        Body::new(Metered { body, is_grpc, budget: self.0.clone(), message: Message::default() })
    }
}

struct Metered {
    body: Body,
    is_grpc: bool,
    budget: Arc<Semaphore>,
    message: Message,
}

/// The one that is arriving.
#[derive(Default)]
struct Message {
    arrived: usize,
    prefix: [u8; PREFIX_BYTES],
    charge: Option<OwnedSemaphorePermit>,
    deadline: Option<Pin<Box<Sleep>>>,
}

impl Metered {
    fn count(&mut self, mut data: &[u8]) {
        while self.is_grpc && !data.is_empty() {
            let Message { arrived, prefix, .. } = &mut self.message;
            if *arrived < PREFIX_BYTES {
                prefix[*arrived] = data[0];
                (*arrived, data) = (*arrived + 1, &data[1..]);
            }
            if *arrived >= PREFIX_BYTES {
                let [_, length @ ..] = *prefix;
                let missing = PREFIX_BYTES + u32::from_be_bytes(length) as usize - *arrived;
                let Some(rest) = data.get(missing..) else { break };
                (self.message, data) = (Message::default(), rest);
            }
        }
        self.message.arrived += data.len();
    }

    /// Ready only if the rest of the message is not to be waited for.
    fn poll_patience(&mut self, context: &mut Context) -> Poll<Status> {
        let Message { arrived, charge, deadline, .. } = &mut self.message;
        if self.is_grpc && *arrived == 0 {
            return Poll::Pending;
        }
        // No reader keeps more than the largest message.
        let paid = charge.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let due = MESSAGE_BYTES.min(*arrived) - paid;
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

impl HttpBody for Metered {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            return self.poll_patience(context).map(|status| Some(Err(status)));
        };
        if let Some(data) = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            self.count(data);
        }
        Poll::Ready(frame.map(|frame| frame.map_err(|error| Status::from_error(error.into()))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unfinished_message_of_a_stream_counts_however_the_stream_is_cut() {
        let message = |length: u8| [vec![0, 0, 0, 0, length], vec![7; length.into()]].concat();
        let stream = [message(3), message(0), message(9), message(200)[..20].into()].concat();
        for size in 1..=stream.len() {
            let (budget, message) = (Uploads::default().0, Message::default());
            let mut metered = Metered { body: Body::empty(), is_grpc: true, budget, message };
            stream.chunks(size).for_each(|data| metered.count(data));
            assert_eq!(metered.message.arrived, 20);
        }
    }
}
