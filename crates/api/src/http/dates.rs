//! From a date to a timestamp.

use axum::{Extension, Json, http::Uri};
use ledgerline_model::{Date, Invalid, Timestamp};
use ledgerline_protocol::Response;
use serde::Serialize;
use utoipa::ToSchema;

use super::decode::{self, Timeout};
use super::schemas;
use crate::Api;
use crate::auth::caller::Caller;
use crate::problem::Problem;

#[derive(Serialize, ToSchema)]
pub struct TimestampAt {
    #[schema(value_type = schemas::Timestamp)]
    timestamp: Timestamp,
}

/// The timestamp at a date
///
/// It is above every commit before that second, and below every other. It never changes, so a date that has
/// not passed is refused. `now` gives a fresh one, which is above every commit that has been acknowledged.
#[utoipa::path(get, path = "/v1/timestamps",
    params(("at" = String, Query, description = "An RFC 3339 date, or `now`."), schemas::Timeout),
    responses((status = 200, description = "No commit has this timestamp.", body = TimestampAt)),
)]
pub async fn timestamp_at(
    api: Api,
    caller: Extension<Caller>,
    Timeout(timeout): Timeout,
    uri: Uri,
) -> Result<Json<TimestampAt>, Problem> {
    let text: String = decode::in_query(&uri, "at", "must be text")?.unwrap_or_default();
    if text == "now" {
        return Ok(Json(TimestampAt { timestamp: api.fresh_timestamp(timeout).await? }));
    }
    // In a query, a zone's `+` that was not escaped reads as a space.
    let date = text.parse::<Date>().or_else(|_| text.replace(' ', "+").parse());
    let date = date.map_err(|bad| Invalid::new("at", bad.problem))?;
    match api.call(caller.timestamp_at(date), timeout).await {
        Response::Read(response) => Ok(Json(TimestampAt { timestamp: response.snapshot })),
        other => Err(other.into()),
    }
}
