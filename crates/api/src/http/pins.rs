//! Pinning snapshots.

use axum::{Extension, Json, http::Uri};
use ledgerline_model::{Invalid, Timestamp};
use ledgerline_protocol::Response;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::decode::{self, Body, Segment, Timeout};
use super::operate::{Done, done};
use super::schemas;
use crate::Api;
use crate::auth::caller::{self, Caller};
use crate::problem::Problem;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPin {
    #[schema(minimum = 1, maximum = 86400)]
    ttl_s: u32,
    /// A recent one. Without it, a pin that exists keeps its own, and a new one gets the present.
    #[schema(value_type = Option<schemas::Timestamp>)]
    snapshot: Option<Timestamp>,
    /// The snapshot of a read that was made for this call. No copy of the call then undoes a later one.
    #[schema(value_type = Option<schemas::Timestamp>)]
    began: Option<Timestamp>,
    timeout_ms: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct Pinned {
    #[schema(value_type = schemas::Timestamp)]
    snapshot: Timestamp,
}

/// Pin a snapshot, or renew a pin
///
/// The snapshot stays readable for `ttl_s` from now, unless a shard's disk fills.
#[utoipa::path(put, path = "/v1/pins/{name}", params(("name" = String, Path), schemas::Timeout),
    request_body(content = NewPin, example = json!({"ttl_s": 600})),
    responses((status = 200, description = "It is pinned.", body = Pinned)),
)]
pub async fn pin(
    api: Api,
    caller: Extension<Caller>,
    Segment(name): Segment,
    Timeout(timeout): Timeout,
    body: Body,
) -> Result<Json<Pinned>, Problem> {
    let NewPin { ttl_s, snapshot, began, timeout_ms } = decode::object(&body.0)?;
    drop(body);
    if ttl_s == 0 {
        return Err(Invalid::new("ttl_s", "must be at least 1").into());
    }
    let timeout = timeout_ms.map_or(Ok(timeout), |ms| caller::timeout(Some(ms)))?;
    match api.call(caller.pin(name, ttl_s, snapshot, began), timeout).await {
        Response::Read(response) => Ok(Json(Pinned { snapshot: response.snapshot })),
        other => Err(other.into()),
    }
}

/// Release a pin
#[utoipa::path(delete, path = "/v1/pins/{name}", params(("name" = String, Path), schemas::Timeout,
    ("snapshot" = Option<schemas::Timestamp>, Query, description = "A pin of a later snapshot is kept."),
    ("began" = Option<schemas::Timestamp>, Query, description = "The snapshot of a read that was made for this call. No copy of the call then undoes a later one.")),
    responses((status = 200, description = "It is released, if there was one.", body = Done)),
)]
pub async fn unpin(
    api: Api,
    caller: Extension<Caller>,
    Segment(name): Segment,
    Timeout(timeout): Timeout,
    uri: Uri,
) -> Result<Json<Done>, Problem> {
    let snapshot = decode::in_query(&uri, "snapshot", "must be a timestamp")?;
    let began = decode::in_query(&uri, "began", "must be a timestamp")?;
    match api.call(caller.pin(name, 0, snapshot, began), timeout).await {
        Response::Read(_) => done(Response::Done),
        other => Err(other.into()),
    }
}
