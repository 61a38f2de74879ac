//! The calls that commit, look up, resolve and read.

use std::{sync::Arc, time::Duration};

use axum::extract::Extension;
use axum::http::{StatusCode, Uri, header::CONTENT_TYPE};
use axum::{Json, response, response::IntoResponse};
use ledgerline_model::explain::{At, Explanation};
use ledgerline_model::{Invalid, TxnId, limits};
use ledgerline_protocol::{Response, TxnKey};
use serde::Serialize;

use super::decode::{Body, PathId, Timeout, flag_in_query};
use super::requests::{self, Draft};
use super::responses::{Outcome, ReadResults, keys_of};
use super::schemas;
use crate::auth::caller::Caller;
use crate::doubts::Doubts;
use crate::inputs::{HeaderId, HeaderTrace};
use crate::limits::answers;
use crate::problem::{self, Problem};
use crate::{Api, UNDECIDED, ids};

type Told = Result<(StatusCode, Json<Outcome>), Problem>;

/// Commit a transaction
///
/// All of its operations take effect, in order, or none. The same id and content always get the
/// same outcome. After `unknown`, send it again under the same id, or resolve the id.
#[utoipa::path(post, path = "/v1/transactions", request_body = requests::Commit,
    params(schemas::IdempotencyKey), responses(
    (status = 200, description = "Committed. Final.", body = Outcome),
    (status = 409, description = "Aborted. Final.", body = Outcome),
    (status = 503, description = "Unknown: too many requests are in flight.", body = Outcome),
    (status = 504, description = "Unknown: no outcome came before the timeout.", body = Outcome),
))]
pub async fn commit(
    api: Api,
    Extension(caller): Extension<Caller>,
    Extension(header): Extension<HeaderId>,
    Extension(HeaderTrace(trace)): Extension<HeaderTrace>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let (bytes, body, mut patience) = (body.0.len(), Arc::new(body), Duration::MAX);
    let (id, response) = loop {
        let (topology, ids, date_ms) = (api.topology(), api.ids.clone(), api.node.date_ms());
        let (text, sender) = (body.clone(), caller.clone());
        let decode = move || {
            let draft = Draft::read(&text.0)?;
            let id = header.or(draft.id)?.or_else(|| date_ms.map(|it| ids.draw(it)));
            let timeout = draft.timeout.unwrap_or(limits::TIMEOUT_DEFAULT);
            let origin = draft.origin.within(trace);
            let planned = id.map(|id| (id, sender.commit(&topology, &draft.under(id), origin)));
            Ok::<_, Invalid>((planned, timeout))
        };
        match api.costly.decode(bytes, decode).await?? {
            (Some((id, plan)), timeout) => {
                drop(body);
                break (id, api.ask(&caller, plan, timeout.min(patience)).await);
            }
            (None, timeout) => match ids::await_date(&api.node, timeout).await {
                Some((_, left)) => patience = left,
                None => return Err(ids::UNDATED.into()),
            },
        }
    };
    let told = tell(id, response, StatusCode::CONFLICT)?;
    Ok((api.ids.header(), told))
}

/// Look up an id
///
/// Changes nothing. The outcome is `unknown` if the id is in flight or was never seen.
#[utoipa::path(get, path = "/v1/transactions/{id}",
    params(("id" = schemas::Id, Path), schemas::Timeout, schemas::Explain), responses(
    (status = 200, description = "Committed, aborted or unknown.", body = Outcome),
    (status = 503, description = "Too many requests are in flight.", body = Outcome),
    (status = 504, description = "No answer came before the timeout.", body = Outcome),
))]
pub async fn lookup(
    api: Api,
    caller: Extension<Caller>,
    PathId(id): PathId,
    timeout: Timeout,
    uri: Uri,
) -> Result<response::Response, Problem> {
    let wants_explanation = flag_in_query(&uri, "explain")?;
    let (response, mut at) = api.ask(&caller, caller.lookup(id), timeout.0).await;
    if !wants_explanation || matches!(response, Response::Rejected(_)) {
        return Ok(tell(id, (response, at), StatusCode::OK)?.into_response());
    }
    let found = api.explain(TxnKey { id, app: caller.app }, &caller).await;
    at = at.or(found.at);
    let (status, Json(outcome)) = tell(id, (response, at), StatusCode::OK)?;
    Ok((status, Json(Explained { outcome, explain: found.explanation })).into_response())
}

#[derive(Serialize)]
struct Explained {
    #[serde(flatten)]
    outcome: Outcome,
    explain: Option<Explanation>,
}

/// Resolve an id
///
/// Gives the final outcome. An id that had none is cancelled, and can never commit.
#[utoipa::path(post, path = "/v1/transactions/{id}/resolve",
    params(("id" = schemas::Id, Path), schemas::Timeout), responses(
    (status = 200, description = "Committed or aborted. Final.", body = Outcome),
    (status = 503, description = "Too many requests are in flight.", body = Outcome),
    (status = 504, description = "No answer came before the timeout.", body = Outcome),
))]
pub async fn resolve(
    api: Api,
    caller: Extension<Caller>,
    PathId(id): PathId,
    wait: Timeout,
) -> Told {
    tell(id, api.ask(&caller, caller.resolve(id), wait.0).await, StatusCode::OK)
}

/// Read
///
/// Every read is answered as of one instant.
#[utoipa::path(post, path = "/v1/reads", request_body = requests::Reads, responses(
    (status = 200, description = "One result for each read, in order.", body = ReadResults),
))]
pub async fn read(
    api: Api,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let (bytes, topology) = (body.0.len(), api.topology());
    let decode = move || {
        requests::reads(&body.0).map(|(request, wait)| {
            (caller.read(&topology, &request).map(|it| (it, Doubts::about(request))), wait)
        })
    };
    let (plan, timeout) = api.costly.decode(bytes, decode).await??;
    let encode = |response| serde_json::to_vec(&ReadResults::from(response));
    let answer = api.answer_read(plan, timeout, encode).await?.map_err(Problem::garbled)?;
    if !answers::may_send(api.node.answers(), answer.len()) {
        return Err(api.node.drop_answer().into());
    }
    Ok((api.ids.header(), [(CONTENT_TYPE, "application/json")], answer))
}

fn tell(id: TxnId, (response, at): (Response, Option<At>), if_aborted: StatusCode) -> Told {
    use ledgerline_model::Outcome::{Aborted, Committed};
    let (response, run) = response.split_claimed();
    let (status, outcome) = match response {
        Response::Decided(Committed(timestamp)) => {
            (StatusCode::OK, Outcome::Committed { id, timestamp, claimed: keys_of(run) })
        }
        Response::Decided(Aborted { reason, op }) => {
            (if_aborted, Outcome::Aborted { id, reason, op, at })
        }
        Response::Undecided => (StatusCode::OK, Outcome::Unknown { id, detail: UNDECIDED.into() }),
        // Only a replicated outcome may be called an abort.
        Response::Unavailable(cause) => {
            (problem::status_of(cause), Outcome::Unknown { id, detail: cause.to_string() })
        }
        other => return Err(other.into()),
    };
    Ok((status, Json(outcome)))
}
