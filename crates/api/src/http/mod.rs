//! The HTTP front. This file has the routes and the calls for data; `operate` has the rest.

mod console;
mod decode;
mod metrics;
mod openapi;
mod operate;
mod problem;
pub(crate) mod requests;
pub(crate) mod responses;
mod tokens;

use axum::extract::{Extension, State};
use axum::routing::{delete, get, post};
use axum::{Json, Router, http::StatusCode, middleware::from_fn};
use axum::{body::Bytes, http::header::CONTENT_TYPE};
use ledgerline_model::TxnId;
use ledgerline_protocol::{Request, Response, TxnKey};

use crate::caller::Caller;
use crate::{Api, UNDECIDED, guard};
pub use console::Console;
use decode::{Body, Segment, Timeout};
pub use problem::Problem;
use responses::{Outcome, ReadResults};

pub fn routes(api: &Api) -> Router<Api> {
    let mut for_apps = Router::new();
    let mut for_monitors = Router::new()
        .route("/v1/node", get(operate::node))
        .route("/v1/node/locks", get(operate::node_locks));
    let mut for_admins = Router::new()
        .route("/v1/node/drain", post(operate::drain))
        .route("/v1/node/groups/{group}/bootstrap", post(operate::bootstrap))
        .route("/v1/node/groups/{group}/vouch", post(operate::vouch))
        .route("/v1/node/groups/{group}/digest", get(operate::digest));
    if api.is_coordinator() {
        for_apps = for_apps
            .route("/v1/transactions", post(commit))
            .route("/v1/transactions/{id}", get(lookup))
            .route("/v1/transactions/{id}/resolve", post(resolve))
            .route("/v1/reads", post(read));
        for_monitors = for_monitors
            .route("/v1/status", get(operate::status))
            .route("/v1/locks", get(operate::locks))
            .route("/v1/overview", get(console::overview));
        for_admins = for_admins
            .route("/v1/tokens", get(tokens::list).post(tokens::create))
            .route("/v1/tokens/{id}", delete(tokens::revoke));
    }
    for_apps
        .route("/metrics", get(metrics::metrics).route_layer(from_fn(guard::metrics)))
        .merge(for_monitors.route_layer(from_fn(guard::monitor)))
        .merge(for_admins.route_layer(from_fn(guard::admin)))
}

/// These tell nothing about anyone's data, and need no caller.
pub fn open_routes(api: &Api) -> Router<Api> {
    let on_every_node = Router::new()
        .route("/healthz", get(operate::healthz))
        .route("/readyz", get(operate::readyz));
    if !api.is_coordinator() {
        return on_every_node;
    }
    // Made once, because anyone may ask for it.
    let document =
        ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi::document().to_string()));
    on_every_node.route("/openapi.json", get(async || document)).merge(console::page())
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
#[utoipa::path(post, path = "/v1/transactions", request_body = requests::Commit, responses(
    (status = 200, description = "Committed. Final.", body = Outcome),
    (status = 409, description = "Aborted. Final.", body = Outcome),
    (status = 503, description = "Unknown: too many requests are in flight.", body = Outcome),
    (status = 504, description = "Unknown: no outcome came before the timeout.", body = Outcome),
))]
async fn commit(State(api): State<Api>, Extension(caller): Extension<Caller>, body: Body) -> Told {
    let (transaction, timeout) = requests::commit(&body.0)?;
    let (id, plan) = (transaction.id, caller.commit(&api.topology, &transaction));
    drop((body, transaction));
    tell(id, api.call(plan, timeout).await, StatusCode::CONFLICT)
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
async fn lookup(api: State<Api>, caller: Extension<Caller>, id: Segment, timeout: Timeout) -> Told {
    ask_about(&api, caller.key(id.0.parse()?), Request::Lookup, timeout).await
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
async fn resolve(api: State<Api>, caller: Extension<Caller>, id: Segment, wait: Timeout) -> Told {
    ask_about(&api, caller.key(id.0.parse()?), Request::Resolve, wait).await
}

/// Read
///
/// Every read is answered as of one instant.
#[utoipa::path(post, path = "/v1/reads", request_body = requests::Reads, responses(
    (status = 200, description = "One result for each read, in order.", body = ReadResults),
))]
async fn read(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<ReadResults>, Problem> {
    let (request, timeout) = requests::reads(&body.0)?;
    match api.call(caller.read(&api.topology, &request), timeout).await {
        Response::Read(response) => Ok(Json(response.into())),
        other => Err(other.into()),
    }
}

async fn ask_about(api: &Api, key: TxnKey, question: fn(TxnKey) -> Request, wait: Timeout) -> Told {
    tell(key.id, api.node.call(question(key), wait.0).await, StatusCode::OK)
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
