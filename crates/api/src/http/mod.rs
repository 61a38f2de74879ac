//! The HTTP front. This file has the routes and the calls for data; `operate` has the rest.

mod batch;
pub(crate) mod changes;
mod console;
mod dates;
mod decode;
mod integer;
mod layout;
mod lending;
mod metrics;
mod openapi;
mod operate;
mod pins;
mod portable;
mod problem;
pub(crate) mod requests;
pub(crate) mod responses;
mod sent_op;
mod tokens;

use std::{sync::Arc, time::Duration};

use axum::body::HttpBody;
use axum::extract::{Extension, State};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router, http::StatusCode, response::IntoResponse};
use axum::{body::Bytes, http::header::CONTENT_TYPE};
use ledgerline_model::{Invalid, TxnId, limits};
use ledgerline_protocol::Response;

use crate::auth::caller::{Caller, Need};
use crate::inputs::HeaderId;
use crate::limits::answers;
use crate::routes::Route;
use crate::{Api, UNDECIDED, ids};
pub use console::Console;
use decode::{Body, PathId, Timeout};
pub use problem::Problem;
use requests::Draft;
use responses::{Outcome, ReadResults};

pub fn routes(api: &Api) -> Vec<Route> {
    use Need::{Admin, Data, Member, Metrics, Monitor, Resolve};
    let mut routes = vec![
        Route::open("/healthz", get(operate::healthz)),
        Route::open("/readyz", get(operate::readyz)),
        Route::new(Metrics, "/metrics", get(metrics::metrics)),
        Route::new(Monitor, "/v1/node", get(operate::node)),
        Route::new(Monitor, "/v1/node/locks", get(operate::node_locks)).with_query(&["limit"]),
        Route::new(Admin, "/v1/node/drain", post(operate::drain)),
        Route::new(Admin, "/v1/node/groups/{group}/bootstrap", post(operate::bootstrap)),
        Route::new(Admin, "/v1/node/groups/{group}/vouch", post(operate::vouch))
            .with_query(&["accept_loss"]),
        Route::new(Admin, "/v1/node/groups/{group}/vouch-rebooted", post(operate::vouch_rebooted)),
        Route::new(Admin, "/v1/node/groups/{group}/vouch-torn", post(operate::vouch_torn)),
        Route::new(Admin, "/v1/node/groups/{group}/clear-loss", post(operate::clear_loss))
            .with_query(&["loss"]),
        Route::new(Admin, "/v1/node/groups/{group}/digest", get(operate::digest)),
        Route::new(Need::Root, "/v1/node/groups/{group}/borrow", post(lending::borrow)).with_body(),
    ];
    if api.is_coordinator() {
        // Made once, because anyone may ask for it.
        let document =
            ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi::document().to_string()));
        routes.extend(console::page());
        routes.extend([
            Route::open("/openapi.json", get(async || document)),
            Route::new(Data, "/v1/transactions", post(commit)).with_body().with_id(),
            Route::new(Member, "/v1/transactions/{id}", get(lookup))
                .with_query(&["timeout_ms"])
                .with_id(),
            Route::new(Resolve, "/v1/transactions/{id}/resolve", post(resolve))
                .with_query(&["timeout_ms"])
                .with_id(),
            Route::new(Data, "/v1/batch", post(batch::batch)).with_body(),
            Route::new(Data, "/v1/reads", post(read)).with_body(),
            Route::new(Member, "/v1/timestamps", get(dates::timestamp_at))
                .with_query(&["at", "timeout_ms"]),
            Route::new(Need::Read, "/v1/changes", get(changes::changes))
                .with_query(&["after", "wait_ms", "stores", "limit"]),
            Route::new(Need::Read, "/v1/pins/{name}", put(pins::pin).delete(pins::unpin))
                .with_query(&["timeout_ms"])
                .with_body(),
            Route::new(Need::Root, "/v1/archive/holds", post(lending::hold)).with_body(),
            Route::new(Monitor, "/v1/status", get(operate::status)),
            Route::new(Monitor, "/v1/locks", get(operate::locks)).with_query(&["limit"]),
            Route::new(Member, "/v1/layout", get(layout::layout)),
            Route::new(Admin, "/v1/layout/stores", post(layout::add_store)).with_body(),
            Route::new(Admin, "/v1/layout/successions", post(layout::replace_shards)).with_body(),
            Route::new(Need::Root, "/v1/layout/hosts", post(layout::add_host)).with_body(),
            Route::new(Need::Root, "/v1/layout/coordinators", post(layout::add_coordinators))
                .with_body(),
            Route::new(Need::Root, "/v1/layout/removals", post(layout::remove_host)).with_body(),
            Route::new(Monitor, "/v1/overview", get(console::overview)),
            Route::new(Admin, "/v1/tokens", get(tokens::list).post(tokens::create)).with_body(),
            Route::new(Admin, "/v1/tokens/{id}", delete(tokens::revoke)),
        ]);
    }
    routes
}

pub fn with_fallbacks(router: Router<Api>) -> Router<Api> {
    let no_path = async |State(api): State<Api>| {
        let detail = if api.is_coordinator() {
            "there is no such path: see /openapi.json"
        } else {
            "there is no such path on a store node: transactions and reads go to a coordinator"
        };
        Problem::new(StatusCode::NOT_FOUND, detail)
    };
    let no_method = async || {
        Problem::new(StatusCode::METHOD_NOT_ALLOWED, "the Allow header has this path's methods")
    };
    router.fallback(no_path).method_not_allowed_fallback(no_method)
}

type Told = Result<(StatusCode, Json<Outcome>), Problem>;

/// Commit a transaction
///
/// All of its operations take effect, in order, or none. The same id and content always get the
/// same outcome. After `unknown`, send it again under the same id, or resolve the id.
#[utoipa::path(post, path = "/v1/transactions", request_body = requests::Commit,
    params(openapi::IdempotencyKey), responses(
    (status = 200, description = "Committed. Final.", body = Outcome),
    (status = 409, description = "Aborted. Final.", body = Outcome),
    (status = 503, description = "Unknown: too many requests are in flight.", body = Outcome),
    (status = 504, description = "Unknown: no outcome came before the timeout.", body = Outcome),
))]
async fn commit(
    api: Api,
    Extension(caller): Extension<Caller>,
    Extension(header): Extension<HeaderId>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let (bytes, body, mut patience) = (body.0.len(), Arc::new(body), Duration::MAX);
    let (id, response) = loop {
        let (topology, ids, date_ms) = (api.topology(), api.ids.clone(), api.node.date_ms());
        let (text, caller) = (body.clone(), caller.clone());
        let decode = move || {
            let draft = Draft::read(&text.0)?;
            let id = header.or(draft.id)?.or_else(|| date_ms.map(|it| ids.draw(it)));
            let timeout = draft.timeout.unwrap_or(limits::TIMEOUT_DEFAULT);
            let planned = id.map(|id| (id, caller.commit(&topology, &draft.under(id))));
            Ok::<_, Invalid>((planned, timeout))
        };
        match api.costly.decode(bytes, decode).await?? {
            (Some((id, plan)), timeout) => {
                drop(body);
                break (id, api.call(plan, timeout.min(patience)).await);
            }
            (None, timeout) => match ids::await_date(&api.node, timeout).await {
                Some((_, left)) => patience = left,
                None => break ids::undated(),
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
    params(("id" = openapi::schemas::Id, Path), openapi::Timeout), responses(
    (status = 200, description = "Committed, aborted or unknown.", body = Outcome),
    (status = 503, description = "Too many requests are in flight.", body = Outcome),
    (status = 504, description = "No answer came before the timeout.", body = Outcome),
))]
async fn lookup(api: Api, caller: Extension<Caller>, PathId(id): PathId, timeout: Timeout) -> Told {
    tell(id, api.call(caller.lookup(id), timeout.0).await, StatusCode::OK)
}

/// Resolve an id
///
/// Gives the final outcome. An id that had none is cancelled, and can never commit.
#[utoipa::path(post, path = "/v1/transactions/{id}/resolve",
    params(("id" = openapi::schemas::Id, Path), openapi::Timeout), responses(
    (status = 200, description = "Committed or aborted. Final.", body = Outcome),
    (status = 503, description = "Too many requests are in flight.", body = Outcome),
    (status = 504, description = "No answer came before the timeout.", body = Outcome),
))]
async fn resolve(api: Api, caller: Extension<Caller>, PathId(id): PathId, wait: Timeout) -> Told {
    tell(id, api.call(caller.resolve(id), wait.0).await, StatusCode::OK)
}

/// Read
///
/// Every read is answered as of one instant.
#[utoipa::path(post, path = "/v1/reads", request_body = requests::Reads, responses(
    (status = 200, description = "One result for each read, in order.", body = ReadResults),
))]
async fn read(
    api: Api,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let (bytes, topology) = (body.0.len(), api.topology());
    let decode = move || {
        requests::reads(&body.0).map(|(request, wait)| (caller.read(&topology, &request), wait))
    };
    let (plan, timeout) = api.costly.decode(bytes, decode).await??;
    let encode = |response| Json(ReadResults::from(response)).into_response();
    let answer = api.answer_read(plan, timeout, encode).await?;
    if !answers::may_send(api.node.answers(), answer.body().size_hint().lower() as usize) {
        return Err(api.node.drop_answer().into());
    }
    Ok((api.ids.header(), answer))
}

fn tell(id: TxnId, response: Response, if_aborted: StatusCode) -> Told {
    use ledgerline_model::Outcome::{Aborted, Committed};
    let (status, outcome) = match response {
        Response::Decided(Committed(timestamp)) => {
            (StatusCode::OK, Outcome::Committed { id, timestamp })
        }
        Response::Decided(Aborted { reason, op }) => {
            (if_aborted, Outcome::Aborted { id, reason, op })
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
