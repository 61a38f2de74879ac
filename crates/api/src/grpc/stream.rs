//! The batched stream, which carries nearly all of a busy cluster's load.
//!
//! A [`Session`] is the stream of replies, and does all its work when HTTP/2 polls it for more:
//! it reads a batch of calls, submits them together, and returns whatever responses have come.
//! So there is no task for a call or even for a stream, and a client that stops reading replies
//! stops being read. Only a call or an answer that is [`costly`](crate::costly) gets a task, so that
//! it holds up neither its own stream nor any other.
//!
//! Each batch of replies names the stream's [window](ledgerline_protocol::ClientWindows).

use std::task::{Context, Poll};
use std::{collections::VecDeque, pin::Pin};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use ledgerline_model::{Invalid, Topology, TxnId};
use ledgerline_proto::pb::{self, reply};
use ledgerline_proto::{BATCH_BYTES, BATCH_CALLS, Call, Encoded, codec::decode};
use ledgerline_protocol::{ClientWindow, Request, Response, Unavailable};
use prost::Message;
use tokio::task::JoinSet;
use tonic::{Code, Status, Streaming};

use super::timeout;
use crate::caller::{Caller, Denial};
use crate::channel::{Delivery, Letter, Mailbox};
use crate::costly::{Costly, is_costly};
use crate::{Api, UNDECIDED, answers::Charge, keyring::Bearer};

/// With this many calls unanswered, no more are read. The node sheds load well before.
const UNANSWERED_CALLS: usize = 131_072;

pub struct Session {
    api: Api,
    /// Looked up for each batch, so that a revoked token loses its open streams too.
    bearer: Bearer,
    /// `None` once the client has sent its last.
    calls: Option<Streaming<pb::Calls>>,
    mailbox: Mailbox,
    window: ClientWindow,
    /// Responses that have yet to be sent.
    ready: VecDeque<Delivery>,
    aside: JoinSet<SetAside>,
}

/// What a task for something costly ends with.
enum SetAside {
    /// It was a call, and its response will come to the mailbox.
    Submitted,
    Reply {
        reply: pb::Reply,
        _charge: Option<[Charge; 2]>,
    },
}

impl Session {
    pub(crate) fn new(api: Api, bearer: Bearer, calls: Streaming<pb::Calls>) -> Self {
        let (mailbox, window, ready, aside) = Default::default();
        Self { api, bearer, calls: Some(calls), mailbox, window, ready, aside }
    }

    /// Returns whether there may be more to read at once.
    fn read_calls(&mut self, context: &mut Context) -> Result<bool, Status> {
        let has_room = self.window.unanswered() < UNANSWERED_CALLS;
        let Some(stream) = self.calls.as_mut().filter(|_| has_room) else { return Ok(false) };
        let Poll::Ready(batch) = stream.poll_next_unpin(context) else { return Ok(false) };
        let Some(pb::Calls { calls }) = batch.transpose().map_err(never_a_rejection)? else {
            self.calls = None;
            return Ok(false);
        };
        if calls.len() > BATCH_CALLS {
            // Earlier calls are under way, so this must not read as "nothing was changed".
            let invalid = Invalid::too_large("calls", BATCH_CALLS, "elements");
            return Err(Status::resource_exhausted(invalid.to_string()));
        }
        self.set_unanswered(self.window.unanswered() + calls.len(), 0);
        let (mut letters, node) = (Vec::with_capacity(calls.len()), &self.api.node);
        let (caller, room) =
            (self.api.keyring.identify(&self.bearer), node.room_for(&self.mailbox));
        for call in calls {
            let work_bytes = match &call.request {
                Some(Encoded::Commit(bytes) | Encoded::Read(bytes)) => Some(bytes.len()),
                _ => None,
            };
            let tag = call.tag;
            let planned = match (&caller, work_bytes) {
                (Err(denial), _) => Err(denial.clone()),
                // Decoding and planning are most of a call's cost here, so overload skips them.
                (_, Some(_)) if letters.len() >= room => {
                    self.ready.push_back(node.turn_away(tag));
                    continue;
                }
                (Ok(caller), Some(bytes)) if is_costly(bytes) => {
                    let (api, mailbox) = (self.api.clone(), self.mailbox.clone());
                    self.aside.spawn(submit_costly(api, mailbox, caller.clone(), call, bytes));
                    continue;
                }
                (Ok(caller), _) => plan(&self.api.topology, caller, call),
            };
            match planned {
                Ok(letter) => letters.push(letter),
                Err(denial) => self.ready.push_back(Delivery::new(tag, denial.into())),
            }
        }
        node.submit(&self.mailbox, letters);
        Ok(true)
    }

    /// The replies that can be sent now. If there are none, `context` is woken when there may be.
    fn next_replies(&mut self, context: &mut Context) -> Vec<pb::Reply> {
        while self.mailbox.poll_take(context, &mut self.ready).is_ready() {}
        let (mut replies, mut bytes) = (Vec::with_capacity(self.ready.len().min(BATCH_CALLS)), 0);
        while bytes < BATCH_BYTES {
            let reply = match self.aside.poll_join_next(context) {
                Poll::Ready(Some(Ok(SetAside::Reply { reply, .. }))) => reply,
                Poll::Ready(Some(_)) => continue,
                Poll::Ready(None) | Poll::Pending => match self.ready.pop_front() {
                    Some(delivery) if is_costly(delivery.bytes()) => {
                        self.aside.spawn(encode_costly(self.api.costly.clone(), delivery));
                        continue;
                    }
                    Some(delivery) => reply(delivery),
                    None => break,
                },
            };
            bytes += reply.encoded_len();
            replies.push(reply);
        }
        replies
    }

    /// Returns the stream's window.
    fn set_unanswered(&mut self, count: usize, served: usize) -> usize {
        self.api.node.update_window(&mut self.window, count, served)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.set_unanswered(0, 0);
    }
}

/// Tonic's status for a message that is too large would say "expired" of the calls under way.
fn never_a_rejection(status: Status) -> Status {
    match status.code() {
        Code::OutOfRange => Status::resource_exhausted(status.message()),
        _ => status,
    }
}

fn is_served(reply: &&pb::Reply) -> bool {
    matches!(reply.response, Some(reply::Response::Outcome(_) | reply::Response::Read(_)))
}

async fn submit_costly(
    api: Api,
    mailbox: Mailbox,
    caller: Caller,
    call: Call,
    bytes: usize,
) -> SetAside {
    let (tag, topology) = (call.tag, api.topology.clone());
    let planned = api.costly.decode(bytes, move || plan(&topology, &caller, call)).await;
    match planned.unwrap_or_else(|no_room| Err(no_room.into())) {
        Ok(letter) => {
            api.node.submit(&mailbox, [letter]);
            SetAside::Submitted
        }
        Err(denial) => {
            SetAside::Reply { reply: reply(Delivery::new(tag, denial.into())), _charge: None }
        }
    }
}

async fn encode_costly(costly: Costly, mut delivery: Delivery) -> SetAside {
    let (bytes, charge) = (delivery.bytes(), delivery.charge.take());
    costly.encode(bytes, move || SetAside::Reply { reply: reply(delivery), _charge: charge }).await
}

impl Stream for Session {
    type Item = Result<pb::Replies, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let this = &mut *self;
        loop {
            let more_to_read = this.read_calls(context)?;
            let replies = this.next_replies(context);
            if !replies.is_empty() {
                let served = replies.iter().filter(is_served).count();
                let window =
                    this.set_unanswered(this.window.unanswered() - replies.len(), served) as u32;
                return Poll::Ready(Some(Ok(pb::Replies { replies, window })));
            } else if this.calls.is_none() && this.window.unanswered() == 0 {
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

fn reply(Delivery { tag, about, response, .. }: Delivery) -> pb::Reply {
    let with_id = |outcome| {
        let id = about.map(|id| id.to_bytes().into()).unwrap_or_default();
        reply::Response::Outcome(pb::Outcome { id, ..outcome })
    };
    let unavailable = |cause: pb::Unavailable| reply::Response::Unavailable(cause.into());
    let response = match response.decoded() {
        Response::Decided(outcome) => with_id(outcome.into()),
        Response::Undecided => with_id(pb::Outcome::unknown(UNDECIDED)),
        Response::Read(response) => reply::Response::Read(response.into()),
        Response::Leaders(leaders) => reply::Response::Leaders(leaders.into()),
        Response::Rejected(rejection) => reply::Response::Rejected(rejection.into()),
        Response::Unavailable(
            Unavailable::TimedOut | Unavailable::Unverified | Unavailable::DiskFull,
        ) => unavailable(pb::Unavailable::TimedOut),
        Response::Unavailable(Unavailable::Stalled) => unavailable(pb::Unavailable::Stalled),
        Response::Unavailable(Unavailable::Overloaded) => unavailable(pb::Unavailable::Overloaded),
        other => unreachable!("the node answered another kind of request: {other:?}"),
    };
    pb::Reply { tag, response: Some(response) }
}
