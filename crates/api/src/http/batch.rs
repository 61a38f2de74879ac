//! `POST /v1/batch`: independent commits in one request.
//!
//! A batch is a stream that has one message, and goes through the same [`Intake`]. So it costs one wake of
//! the node, has a window, and is turned away undecoded where it does not fit.

use std::task::{Context, Poll, ready};
use std::{convert::Infallible, future::poll_fn, pin::Pin, sync::Arc, time::Duration};

use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{self, IntoResponse};
use axum::{Extension, Json, body};
use futures_util::stream;
use ledgerline_model::explain::At;
use ledgerline_model::{Invalid, Outcome, Reason, Text, Timestamp, Topology, TxnId};
use ledgerline_proto::BATCH_CALLS;
use ledgerline_protocol::{Response, Unavailable};
use serde::{Deserialize, Serialize};
use tokio::time::{Sleep, sleep};
use utoipa::ToSchema;

use super::decode::{self, Body};
use super::requests::{Commit, Draft};
use super::{responses, schemas, verbatim::Verbatim};
use crate::auth::caller::{self, Caller};
use crate::auth::denial::Denial;
use crate::channel::{Delivery, GRACE, Intake, Letter, window::Kind};
use crate::inputs::HeaderTrace;
use crate::limits::batched::Excess;
use crate::problem::Problem;
use crate::{Api, ids};

const LINES: &str = "application/x-ndjson";

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch<'a> {
    /// Each commits or aborts by itself, in no particular order.
    #[serde(borrow)]
    #[schema(value_type = Vec<Commit>, max_items = 4096)]
    transactions: Vec<Verbatim<&'a str>>,
    /// For the transactions that have none of their own.
    #[schema(value_type = Option<schemas::TimeoutMs>)]
    timeout_ms: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct BatchResults {
    results: Vec<BatchResult>,
    /// The most transactions that the next batch should have.
    window: usize,
}

/// What `POST /v1/transactions` would have answered.
#[derive(Serialize, ToSchema)]
struct BatchResult {
    /// The transaction's position in the batch.
    index: usize,
    status: u16,
    outcome: BatchOutcome,
    /// Null if the transaction had no valid id, and was not begun.
    #[schema(value_type = Option<schemas::Id>)]
    id: Option<TxnId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schemas::Timestamp>)]
    timestamp: Option<Timestamp>,
    /// The keys that its `kv.claim` took.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>, required = false)]
    claimed: Vec<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(schema_with = schemas::reason)]
    reason: Option<Reason>,
    /// With a reason: the index of the operation to blame, or null.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    op: Option<Option<u16>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schemas::At>)]
    at: Option<At>,
    /// A path into the transaction, if it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum BatchOutcome {
    Committed,
    Aborted,
    Unknown,
    Rejected,
}

/// Commit many transactions
///
/// Each has its own id and outcome, and one that is rejected does not affect the others. With
/// `Accept: application/x-ndjson`, the answer is a line for each group of results as it becomes ready.
#[utoipa::path(post, path = "/v1/batch", request_body = Batch, responses(
    (status = 200, description = "One result for each transaction, in order.", body = BatchResults),
))]
pub async fn batch(
    api: Api,
    Extension(caller): Extension<Caller>,
    excess: Option<Extension<Excess>>,
    Extension(trace): Extension<HeaderTrace>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let (bytes, body, mut waited) = (body.0.len(), Arc::new(body), Duration::ZERO);
    if api.node.date_ms().is_none() {
        let body = body.clone();
        if let Some(timeout) = api.costly.decode(bytes, move || wait_for_ids(&body)).await?? {
            let left = ids::await_date(&api.node, timeout).await.unwrap_or_default().1;
            waited = timeout - left;
        }
    }
    let (ours, Extension(excess)) = (api.clone(), excess.unwrap_or_default());
    let begin = move || Underway::begin(&ours, &caller, (excess, trace), &body, waited);
    let batch = api.costly.decode(bytes, begin).await??;
    let accepted = headers.get(ACCEPT).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let answer = if accepted.contains(LINES) { batch.in_lines() } else { batch.whole().await };
    Ok((api.ids.header(), answer))
}

fn split(body: &Body) -> Result<(Vec<Verbatim<&str>>, Duration), Invalid> {
    let Batch { transactions, timeout_ms } = decode::object(&body.0)?;
    if transactions.len() > BATCH_CALLS {
        return Err(Invalid::too_large("transactions", BATCH_CALLS, "elements"));
    }
    Ok((transactions, caller::timeout(timeout_ms)?))
}

/// How long the batch may wait for the date, if some id has to be made for it.
fn wait_for_ids(body: &Body) -> Result<Option<Duration>, Invalid> {
    let (transactions, timeout) = split(body)?;
    let mut drafts = transactions.iter().flat_map(|text| Draft::read(text.0.as_bytes()));
    Ok(drafts.any(|draft| draft.id.is_none()).then_some(timeout))
}

/// Of a transaction that has not been decoded, or cannot be.
fn id_in(transaction: Verbatim<&str>) -> Option<TxnId> {
    #[derive(Deserialize)]
    struct Named {
        id: TxnId,
    }
    transaction.read().ok().map(|Named { id }| id)
}

/// A batch whose transactions have all been submitted or turned away.
struct Underway {
    intake: Intake,
    caller: Caller,
    topology: Arc<Topology>,
    ids: Vec<Option<TxnId>>,
    is_told: Vec<bool>,
    /// The node answers before this, unless its thread is stuck.
    deadline: Pin<Box<Sleep>>,
}

impl Underway {
    fn begin(
        api: &Api,
        caller: &Caller,
        (excess, HeaderTrace(trace)): (Excess, HeaderTrace),
        body: &Body,
        waited: Duration,
    ) -> Result<Self, Invalid> {
        let ((texts, usual), date_ms) = (split(body)?, api.node.date_ms());
        let (mut ids, mut longest) = (vec![None; texts.len()], Duration::ZERO);
        let topology = api.topology();
        let mut intake = Intake::new(api.node.clone(), topology.clone(), excess);
        let calls = (0..texts.len()).map(|index| (index as u64, Some(Kind::Work), index));
        let id_of = |&index: &usize| id_in(texts[index]).map(TxnId::to_bytes);
        intake.take(calls, id_of, |index, counted, _| {
            let draft = Draft::read(texts[index].0.as_bytes())?;
            ids[index] = draft.id.or_else(|| date_ms.map(|it| api.ids.draw(it)));
            let timeout = draft.timeout.unwrap_or(usual).saturating_sub(waited);
            longest = longest.max(timeout);
            let origin = draft.origin.within(trace);
            let transaction = draft.under(ids[index].ok_or(Denial::Overloaded)?);
            let request = caller.commit(&topology, &transaction, origin)?;
            Ok(Some(Letter { counted, ..Letter::new(index as u64, request, timeout) }))
        });
        for (id, text) in ids.iter_mut().zip(texts) {
            *id = id.or_else(|| id_in(text));
        }
        let (is_told, deadline) = (vec![false; ids.len()], Box::pin(sleep(longest + GRACE)));
        Ok(Self { intake, caller: caller.clone(), topology, ids, is_told, deadline })
    }

    async fn whole(mut self) -> response::Response {
        let mut all = poll_fn(|context| self.poll_some(context)).await;
        while self.intake.unanswered() > 0 {
            let more = poll_fn(|context| self.poll_some(context)).await;
            all.results.extend(more.results);
            all.window = more.window;
        }
        all.results.sort_unstable_by_key(|result| result.index);
        Json(all).into_response()
    }

    fn in_lines(self) -> response::Response {
        let lines = stream::unfold(Some(self), async |batch| {
            let mut batch = batch?;
            let some = poll_fn(|context| batch.poll_some(context)).await;
            let mut line = serde_json::to_vec(&some).expect("it is JSON");
            line.push(b'\n');
            Some((Ok::<_, Infallible>(line), (batch.intake.unanswered() > 0).then_some(batch)))
        });
        // Without the second, nginx would keep the lines until the last has come.
        let headers = [(CONTENT_TYPE.as_str(), LINES), ("x-accel-buffering", "no")];
        (headers, body::Body::from_stream(lines)).into_response()
    }

    /// The results that have come since it was last asked. Only an empty batch gives none.
    fn poll_some(&mut self, context: &mut Context) -> Poll<BatchResults> {
        let result = |mut delivery: Delivery| {
            let (index, at) = (delivery.tag as usize, delivery.end(&self.caller, &self.topology));
            BatchResult { at, ..BatchResult::new(index, self.ids[index], delivery.response) }
        };
        let deliveries = self.intake.ready(context).drain(..);
        let mut results = Vec::from_iter(deliveries.map(result));
        if results.is_empty() && self.intake.unanswered() > 0 {
            ready!(self.deadline.as_mut().poll(context));
            let untold = (0..self.ids.len()).filter(|&index| !self.is_told[index]);
            let timed_out =
                |it| Delivery::new(it as u64, Response::Unavailable(Unavailable::TimedOut));
            results.extend(untold.map(timed_out).map(result));
        }
        results.iter().for_each(|result| self.is_told[result.index] = true);
        Poll::Ready(BatchResults { window: self.intake.answered(results.len()), results })
    }
}

impl BatchResult {
    fn new(index: usize, id: Option<TxnId>, response: Response) -> Self {
        let bare = |status, outcome| {
            let (timestamp, claimed, reason, op, at, field, detail) = Default::default();
            Self { index, status, outcome, id, timestamp, claimed, reason, op, at, field, detail }
        };
        let (response, run) = response.split_claimed();
        match response {
            Response::Decided(Outcome::Committed(timestamp)) => {
                let committed = bare(StatusCode::OK.as_u16(), BatchOutcome::Committed);
                Self { timestamp: Some(timestamp), claimed: responses::keys_of(run), ..committed }
            }
            Response::Decided(Outcome::Aborted { reason, op }) => {
                let aborted = bare(StatusCode::CONFLICT.as_u16(), BatchOutcome::Aborted);
                Self { reason: Some(reason), op: Some(op), ..aborted }
            }
            other => {
                let is_rejected = matches!(other, Response::Rejected(_));
                let outcome =
                    if is_rejected { BatchOutcome::Rejected } else { BatchOutcome::Unknown };
                let Problem { status, detail, field, .. } = other.into();
                Self { field, detail: Some(detail), ..bare(status, outcome) }
            }
        }
    }
}
