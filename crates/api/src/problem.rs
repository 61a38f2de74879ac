//! Errors, as RFC 9457 problems.

use std::fmt::Display;

use axum::http::{StatusCode, header::CONTENT_TYPE, header::WWW_AUTHENTICATE};
use axum::{Json, response, response::IntoResponse};
use ledgerline_model::{Invalid, Rejection};
use ledgerline_protocol::{Response, Unavailable};
use serde::Serialize;
use utoipa::ToSchema;

use crate::limits::costly::NoRoom;

pub const MEDIA_TYPE: &str = "application/problem+json";
/// It does not quote the answer, which the caller may not be allowed to see.
pub const WRONG_KIND: &str = "it is for another kind of request";

/// An RFC 9457 problem. With a 4xx status, the request changed nothing.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// Always `about:blank`: the status says what kind of problem this is.
    r#type: &'static str,
    title: &'static str,
    pub status: u16,
    /// What to change.
    pub detail: String,
    /// The path of the field at fault, such as `ops[2].amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        let (title, detail) = (status.canonical_reason().unwrap_or_default(), detail.to_string());
        Self { r#type: "about:blank", title, status: status.as_u16(), detail, field: None }
    }

    /// What another node has sent makes no sense. It says nothing of whether the request took effect.
    pub fn garbled(cause: impl Display) -> Self {
        Self::new(StatusCode::BAD_GATEWAY, format!("another node's answer makes no sense: {cause}"))
    }

    /// The body is in an encoding that the server does not read.
    pub fn unreadable(invalid: Invalid) -> Self {
        let problem = Self::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, &invalid);
        Self { field: Some(invalid.field), ..problem }
    }
}

pub fn status_of(cause: Unavailable) -> StatusCode {
    match cause {
        Unavailable::TimedOut => StatusCode::GATEWAY_TIMEOUT,
        Unavailable::Overloaded
        | Unavailable::Unverified
        | Unavailable::Stalled
        | Unavailable::Congested
        | Unavailable::DiskFull => StatusCode::SERVICE_UNAVAILABLE,
    }
}

impl From<Rejection> for Problem {
    fn from(rejection: Rejection) -> Self {
        let status = match rejection {
            Rejection::Invalid(Invalid { too_large: true, .. }) => StatusCode::PAYLOAD_TOO_LARGE,
            Rejection::Invalid(_) => StatusCode::BAD_REQUEST,
            Rejection::IdReused => StatusCode::UNPROCESSABLE_ENTITY,
            Rejection::IdExpired | Rejection::SnapshotExpired | Rejection::CursorExpired => {
                StatusCode::GONE
            }
            Rejection::Unauthenticated => StatusCode::UNAUTHORIZED,
            Rejection::Forbidden(_) => StatusCode::FORBIDDEN,
        };
        Self { field: Some(rejection.field().into()), ..Self::new(status, rejection) }
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        Rejection::from(invalid).into()
    }
}

impl From<NoRoom> for Problem {
    fn from(_: NoRoom) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "too many large requests are waiting")
    }
}

/// For a response other than the one that was asked for.
impl From<Response> for Problem {
    fn from(response: Response) -> Self {
        match response {
            Response::Rejected(rejection) => rejection.into(),
            Response::Unavailable(cause) => Self::new(status_of(cause), cause),
            _ => Self::garbled(WRONG_KIND),
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> response::Response {
        let status = StatusCode::from_u16(self.status).expect("it came from a status");
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, [(CONTENT_TYPE, MEDIA_TYPE)], challenge, Json(self)).into_response()
    }
}
