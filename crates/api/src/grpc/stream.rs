//! The batched stream, which carries nearly all of a busy cluster's load.
//!
//! A [`Session`] is the stream of replies, and does all its work when HTTP/2 polls it for more:
//! it reads a batch of calls, submits them together, and returns whatever responses have come.
//! So there is no task for a call or even for a stream, and a client that stops reading replies
//! stops being read.

use std::task::{Context, Poll};
use std::{collections::VecDeque, pin::Pin};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use ledgerline_model::{Invalid, Topology, TxnId};
use ledgerline_proto::pb::{self, reply};
use ledgerline_proto::{BATCH_BYTES, BATCH_CALLS, Call, Encoded, codec::decode};
use ledgerline_protocol::{Request, Response, Unavailable};
use prost::Message;
use tonic::{Status, Streaming};

use super::timeout;
use crate::caller::{Caller, Denial};
use crate::channel::{Letter, Mailbox};
use crate::{Api, UNDECIDED, keyring::Bearer};

/// With this many calls unanswered, no more are read. The node sheds load well before.
const UNANSWERED_CALLS: usize = 131_072;

pub struct Session {
    api: Api,
    /// Looked up for each batch, so that a revoked token loses its open streams too.
    bearer: Bearer,
    /// `None` once the client has sent its last.
    calls: Option<Streaming<pb::Calls>>,
    mailbox: Mailbox,
    unanswered: usize,
    /// Responses that have yet to be sent.
    ready: VecDeque<(u64, Response)>,
}

impl Session {
    pub(crate) fn new(api: Api, bearer: Bearer, calls: Streaming<pb::Calls>) -> Self {
        let (mailbox, ready) = Default::default();
        Self { api, bearer, calls: Some(calls), mailbox, unanswered: 0, ready }
    }

    /// Returns whether there may be more to read at once.
    fn read_calls(&mut self, context: &mut Context) -> Result<bool, Status> {
        let has_room = self.unanswered < UNANSWERED_CALLS;
        let Some(stream) = self.calls.as_mut().filter(|_| has_room) else { return Ok(false) };
        let Poll::Ready(batch) = stream.poll_next_unpin(context) else { return Ok(false) };
        let Some(pb::Calls { calls }) = batch.transpose()? else {
            self.calls = None;
            return Ok(false);
        };
        if calls.len() > BATCH_CALLS {
            // Earlier calls are under way, so this must not read as "nothing was changed".
            let invalid = Invalid::too_large("calls", BATCH_CALLS, "elements");
            return Err(Status::resource_exhausted(invalid.to_string()));
        }
        self.unanswered += calls.len();
        let mut letters = Vec::with_capacity(calls.len());
        let caller = self.api.keyring.identify(&self.bearer);
        for call in calls {
            let tag = call.tag;
            let caller = caller.as_ref().map_err(Denial::clone);
            match caller.and_then(|caller| plan(&self.api.topology, caller, call)) {
                Ok(letter) => letters.push(letter),
                Err(denial) => self.ready.push_back((tag, denial.into())),
            }
        }
        self.api.node.submit(&self.mailbox, letters);
        Ok(true)
    }

    fn next_replies(&mut self) -> pb::Replies {
        let (mut replies, mut bytes) = (Vec::with_capacity(self.ready.len().min(BATCH_CALLS)), 0);
        while bytes < BATCH_BYTES
            && let Some((tag, response)) = self.ready.pop_front()
        {
            let reply = pb::Reply { tag, response: Some(reply_with(response)) };
            bytes += reply.encoded_len();
            replies.push(reply);
        }
        self.unanswered -= replies.len();
        pb::Replies { replies }
    }
}

impl Stream for Session {
    type Item = Result<pb::Replies, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let this = &mut *self;
        loop {
            let more_to_read = this.read_calls(context)?;
            // What a slow client has yet to read stays in the mailbox, which bounds it.
            if this.ready.is_empty() {
                let _ = this.mailbox.poll_take(context, &mut this.ready);
            }
            if !this.ready.is_empty() {
                return Poll::Ready(Some(Ok(this.next_replies())));
            } else if this.calls.is_none() && this.unanswered == 0 {
                return Poll::Ready(None);
            } else if !more_to_read {
                return Poll::Pending;
            }
        }
    }
}

pub(crate) fn plan(topology: &Topology, caller: &Caller, call: Call) -> Result<Letter, Denial> {
    let id = |bytes: Bytes| TxnId::from_bytes(&decode::<pb::IdRequest>(&bytes[..])?.id);
    let request = match call.request {
        Some(Encoded::Commit(bytes)) => {
            caller.commit(topology, &decode::<pb::CommitRequest>(&bytes[..])?.try_into()?)
        }
        Some(Encoded::Read(bytes)) => {
            caller.read(topology, &decode::<pb::ReadRequest>(&bytes[..])?.try_into()?)
        }
        Some(Encoded::Lookup(bytes)) => caller.lookup(id(bytes)?),
        Some(Encoded::Resolve(bytes)) => caller.resolve(id(bytes)?),
        Some(Encoded::Leaders(_)) => Ok(Request::Leaders),
        None => {
            Err(Invalid::new("request", "is missing, or of a kind that is not known here").into())
        }
    };
    Ok(Letter { tag: call.tag, request: request?, timeout: timeout(call.timeout_ms)? })
}

fn reply_with(response: Response) -> reply::Response {
    let unavailable = |cause: pb::Unavailable| reply::Response::Unavailable(cause.into());
    match response.decoded() {
        Response::Decided(outcome) => reply::Response::Outcome(outcome.into()),
        Response::Undecided => reply::Response::Outcome(pb::Outcome::unknown(UNDECIDED)),
        Response::Read(response) => reply::Response::Read(response.into()),
        Response::Leaders(leaders) => reply::Response::Leaders(leaders.into()),
        Response::Rejected(rejection) => reply::Response::Rejected(rejection.into()),
        Response::Unavailable(
            Unavailable::TimedOut | Unavailable::Unverified | Unavailable::Stalled,
        ) => unavailable(pb::Unavailable::TimedOut),
        Response::Unavailable(Unavailable::Overloaded) => unavailable(pb::Unavailable::Overloaded),
        other => unreachable!("the node answered another kind of request: {other:?}"),
    }
}
