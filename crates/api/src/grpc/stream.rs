//! The batched stream, which carries nearly all of a busy cluster's load.
//!
//! A [`Session`] is the stream of replies, and does all its work when HTTP/2 polls it for more:
//! it reads a batch of calls, submits them together, and returns whatever responses have come.
//! So there is no task for a call or even for a stream, and a client that stops reading replies
//! stops being read. Only a call or an answer that is [`costly`](crate::limits::costly) gets a task, so that
//! it holds up neither its own stream nor any other.
//!
//! Each batch of replies names the stream's [window](crate::channel::window).
//!
//! It reads and writes gRPC's framing itself. The library would keep the buffers of the largest
//! message in each direction for as long as the stream lasts.

use std::task::{Context, Poll};
use std::{convert::Infallible, pin::Pin};

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_TYPE;
use axum::{Extension, response, response::IntoResponse};
use bytes::Bytes;
use hyper::body::Frame;
use ledgerline_model::explain::At;
use ledgerline_model::{Invalid, Topology, TxnId, limits};
use ledgerline_proto::codec::{decode_calls, decode_request};
use ledgerline_proto::pb::{self, reply};
use ledgerline_proto::{BATCH_BYTES, BATCH_CALLS, Call, Encoded};
use ledgerline_protocol::{Request, Response, Unavailable};
use prost::Message;
use tokio::task::JoinSet;
use tonic::Status;

use super::framing::{framed, trailers};
use super::timeout;
use crate::auth::caller::Caller;
use crate::auth::denial::Denial;
use crate::channel::refusals::Id;
use crate::channel::window::{Counted, Kind};
use crate::channel::{Delivery, Intake, Letter, Mailbox};
use crate::doubts::Doubts;
use crate::inputs::HeaderTrace;
use crate::limits::answers::Charge;
use crate::limits::batched::Excess;
use crate::limits::costly::is_costly;
use crate::limits::uploads::PREFIX_BYTES;
use crate::{Api, UNDECIDED};

/// With this many calls unanswered, no more are read. The node sheds load well before.
const UNANSWERED_CALLS: usize = 131_072;
/// Small messages that have arrived together are read, up to so many calls, before any is replied to.
const FEW_CALLS: usize = 256;

struct Session {
    api: Api,
    caller: Caller,
    /// For the commits that name none.
    trace: HeaderTrace,
    /// Each of its frames is one batch. `None` once no more are read.
    calls: Option<Body>,
    /// What the stream ends with, after the replies to all the calls that were read.
    ending: Option<Status>,
    intake: Intake,
    aside: JoinSet<SetAside>,
    told_layout: Option<ledgerline_model::Timestamp>,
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

pub async fn open(
    api: Api,
    Extension(caller): Extension<Caller>,
    excess: Option<Extension<Excess>>,
    Extension(trace): Extension<HeaderTrace>,
    calls: Body,
) -> response::Response {
    if let Err(status) = api.takes_calls() {
        return status.into_http();
    }
    let Extension(excess) = excess.unwrap_or_default();
    let intake = Intake::new(api.node.clone(), api.topology(), excess);
    let (calls, aside) = (Some(calls), JoinSet::new());
    let session =
        Session { api, caller, trace, calls, ending: None, intake, aside, told_layout: None };
    ([(CONTENT_TYPE, "application/grpc")], Body::new(session)).into_response()
}

impl Session {
    /// Returns whether there may be more to read at once.
    fn read_calls(&mut self, context: &mut Context) -> Result<bool, Status> {
        let has_room = self.intake.unanswered() < UNANSWERED_CALLS;
        let Some(stream) = self.calls.as_mut().filter(|_| has_room) else { return Ok(false) };
        let Poll::Ready(frame) = Pin::new(stream).poll_frame(context) else { return Ok(false) };
        let frame = frame.ok_or_else(|| Status::ok(""))?;
        let message = frame.map_err(|error| Status::from_error(error.into_inner()))?;
        let message = message.into_data().expect("`uploads` passes on only messages");
        if message[0] != 0 {
            return Err(Status::unimplemented("compression is not supported"));
        }
        let malformed = |invalid: Invalid| Status::internal(invalid.to_string());
        let calls = decode_calls(message.slice(PREFIX_BYTES..)).map_err(malformed)?;
        if calls.len() > BATCH_CALLS {
            // Earlier calls are under way, so this must not read as "nothing was changed".
            let invalid = Invalid::too_large("calls", BATCH_CALLS, "elements");
            return Err(Status::resource_exhausted(invalid.to_string()));
        }
        let calls = calls.into_iter().map(|call| {
            let kind = match call.request {
                Some(Encoded::Commit(_) | Encoded::Read(_)) => Some(Kind::Work),
                Some(Encoded::Lookup(_) | Encoded::Resolve(_)) => Some(Kind::Question),
                Some(Encoded::Leaders(_)) | None => None,
            };
            (call.tag, kind, call)
        });
        let topology = self.api.topology();
        self.intake.take(calls, id_of, |mut call, counted, mailbox| match &mut call.request {
            Some(Encoded::Commit(work) | Encoded::Read(work)) if is_costly(work.len()) => {
                // While it waits it is charged for its own size, so it must not keep much more.
                if work.len() < message.len() / 2 {
                    *work = Bytes::copy_from_slice(work);
                }
                let (api, caller, bytes) = (self.api.clone(), self.caller.clone(), work.len());
                let task = submit_costly(
                    api,
                    mailbox.clone(),
                    (caller, self.trace),
                    (call, counted),
                    bytes,
                );
                self.aside.spawn(task);
                Ok(None)
            }
            _ => Ok(Some(Letter { counted, ..plan(&topology, &self.caller, self.trace, call)? })),
        });
        Ok(true)
    }

    /// The replies that can be sent now. If there are none, `context` is woken when there may be.
    fn next_replies(&mut self, context: &mut Context) -> Vec<pb::Reply> {
        let ready = self.intake.ready(context);
        let (mut replies, mut bytes) = (Vec::with_capacity(ready.len().min(BATCH_CALLS)), 0);
        let mut topology = None;
        while bytes < BATCH_BYTES {
            let reply = match self.aside.poll_join_next(context) {
                Poll::Ready(Some(Ok(SetAside::Reply { reply, .. }))) => reply,
                Poll::Ready(Some(_)) => continue,
                Poll::Ready(None) | Poll::Pending => match ready.pop_front() {
                    Some(delivery) if is_costly(delivery.bytes()) || is_incomplete(&delivery) => {
                        self.aside.spawn(encode_costly(self.api.clone(), delivery));
                        continue;
                    }
                    Some(mut delivery) => {
                        let topology = topology.get_or_insert_with(|| self.api.topology());
                        let at = delivery.end(&self.caller, topology);
                        super::places::fill_in(
                            &self.api,
                            &mut self.told_layout,
                            reply(delivery, at),
                        )
                    }
                    None => break,
                },
            };
            bytes += reply.encoded_len();
            replies.push(reply);
        }
        replies
    }
}

/// Every encoder that we know of writes a commit's id first.
fn id_of(call: &Call) -> Option<Id> {
    /// The key of field 1, and its length.
    const HEAD: &[u8] = &[1 << 3 | 2, size_of::<Id>() as u8];
    let Some(Encoded::Commit(commit)) = &call.request else { return None };
    commit.strip_prefix(HEAD)?.first_chunk().copied()
}

async fn submit_costly(
    api: Api,
    mailbox: Mailbox,
    (caller, trace): (Caller, HeaderTrace),
    (call, counted): (Call, Counted),
    bytes: usize,
) -> SetAside {
    let (tag, topology) = (call.tag, api.topology());
    let planned = api.costly.decode(bytes, move || plan(&topology, &caller, trace, call)).await;
    match planned.unwrap_or_else(|no_room| Err(no_room.into())) {
        Ok(letter) => {
            api.node.submit(&mailbox, [Letter { counted, ..letter }]);
            SetAside::Submitted
        }
        Err(denial) => {
            SetAside::Reply { reply: reply(Delivery::new(tag, denial.into()), None), _charge: None }
        }
    }
}

fn is_incomplete(Delivery { response, doubts, .. }: &Delivery) -> bool {
    matches!(response, Response::Gathered(it) if it.has_entries() || !doubts.is_empty())
}

async fn encode_costly(api: Api, mut delivery: Delivery) -> SetAside {
    let (bytes, charge) = (delivery.bytes(), delivery.charge.take());
    let deadline = tokio::time::Instant::now() + limits::TIMEOUT_DEFAULT;
    let doubts = std::mem::take(&mut delivery.doubts);
    delivery.response = api.complete(delivery.response, doubts, deadline).await;
    api.costly
        .encode(bytes, move || SetAside::Reply { reply: reply(delivery, None), _charge: charge })
        .await
}

impl HttpBody for Session {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let this = &mut *self;
        let unanswered = this.intake.unanswered();
        loop {
            let more_to_read = this.read_calls(context).unwrap_or_else(|ending| {
                (this.calls, this.ending) = (None, Some(ending));
                false
            });
            if more_to_read && this.intake.unanswered() < unanswered + FEW_CALLS {
                continue;
            }
            let replies = this.next_replies(context);
            if !replies.is_empty() {
                let window = this.intake.answered(replies.len()) as u32;
                let replies = framed(&pb::Replies { replies, window });
                return Poll::Ready(Some(Ok(Frame::data(replies))));
            } else if this.calls.is_none() && this.intake.unanswered() == 0 {
                return Poll::Ready(this.ending.take().map(|status| Ok(trailers(&status))));
            } else if !more_to_read {
                return Poll::Pending;
            }
        }
    }
}

pub(crate) fn plan(
    topology: &Topology,
    caller: &Caller,
    HeaderTrace(trace): HeaderTrace,
    call: Call,
) -> Result<Letter, Denial> {
    let ask = |bytes: Bytes, question: fn(&Caller, TxnId) -> Result<Request, Denial>| {
        let pb::IdRequest { id, timeout_ms } = decode_request(&bytes[..])?;
        Ok::<_, Denial>((timeout_ms, question(caller, TxnId::from_bytes(&id)?)?))
    };
    let mut doubts = Doubts::default();
    let (own_ms, request) = match call.request {
        Some(Encoded::Commit(bytes)) => {
            let commit: pb::CommitRequest = decode_request(&bytes[..])?;
            let origin = commit.origin()?.within(trace);
            (commit.timeout_ms, caller.commit(topology, &commit.try_into()?, origin)?)
        }
        Some(Encoded::Read(bytes)) => {
            let read: pb::ReadRequest = decode_request(&bytes[..])?;
            let (own_ms, request);
            (own_ms, (request, doubts)) =
                (read.timeout_ms, super::plan_read(topology, caller, read)?);
            (own_ms, request)
        }
        Some(Encoded::Lookup(bytes)) => ask(bytes, Caller::lookup)?,
        Some(Encoded::Resolve(bytes)) => ask(bytes, Caller::resolve)?,
        Some(Encoded::Leaders(_)) => (0, Request::Leaders),
        None => {
            let problem = "is missing, or its call has a field that is not known to this server";
            return Err(Invalid::new("request", problem).into());
        }
    };
    let timeout_ms = if call.timeout_ms > 0 { call.timeout_ms } else { own_ms };
    Ok(Letter { doubts, ..Letter::new(call.tag, request, timeout(timeout_ms)?) })
}

fn reply(Delivery { tag, about, response, .. }: Delivery, at: Option<At>) -> pb::Reply {
    let with_id = |outcome| {
        let id = about.map(|id| id.to_bytes().into()).unwrap_or_default();
        reply::Response::Outcome(pb::Outcome { id, ..outcome })
    };
    let unavailable = |cause: pb::Unavailable| reply::Response::Unavailable(cause.into());
    let response = match response {
        Response::Decided(outcome) => with_id(pb::Outcome::placed(outcome, at)),
        Response::Blamed(it) => with_id(pb::Outcome::placed(it.outcome(), at)),
        Response::Claimed(at, run) => with_id(pb::Outcome::claimed(at, &run)),
        Response::Undecided => with_id(pb::Outcome::unknown(UNDECIDED)),
        Response::Gathered(gathered) => super::pages::read_response(gathered)
            .map_or(unavailable(pb::Unavailable::TimedOut), reply::Response::Read),
        Response::Read(response) => reply::Response::Read(response.into()),
        Response::Leaders(leaders, open) => {
            reply::Response::Leaders(pb::Leaders { open_groups: open.into(), ..leaders.into() })
        }
        Response::Rejected(rejection) => reply::Response::Rejected(rejection.into()),
        Response::Unavailable(
            Unavailable::TimedOut | Unavailable::Unverified | Unavailable::DiskFull,
        ) => unavailable(pb::Unavailable::TimedOut),
        Response::Unavailable(Unavailable::Stalled) => unavailable(pb::Unavailable::Stalled),
        Response::Unavailable(Unavailable::Congested) => unavailable(pb::Unavailable::Congested),
        Response::Unavailable(Unavailable::Overloaded) => unavailable(pb::Unavailable::Overloaded),
        // Another node has answered the wrong kind of request, so nothing is known.
        _ => unavailable(pb::Unavailable::TimedOut),
    };
    pb::Reply { tag, response: Some(response) }
}
