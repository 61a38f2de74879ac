//! What a request passes before any handler sees it.

use std::{mem, net::IpAddr, sync::Arc, time::Duration};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::{CONTENT_TYPE, HOST, ORIGIN};
use axum::http::{HeaderName, Method, StatusCode, uri::Authority};
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use ledgerline_model::{Invalid, Rejection};

use crate::Api;
use crate::auth::caller::Need;
use crate::auth::denial::Denial;
use crate::auth::keyring::Bearer;
use crate::channel::Multiplexed;
use crate::limits::unread::Inflow;
use crate::limits::uploads::Framing;
use crate::problem::Problem;

/// Enough for a gRPC health check.
const OPEN_BODY_BYTES: usize = 1_024;
const OPEN_BODY_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");
const FETCH_DESTINATION: HeaderName = HeaderName::from_static("sec-fetch-dest");

/// For routes that need a caller. Nothing is kept of the body of one who may not use the route.
pub fn admit(api: &Api, need: Need, framing: Framing, request: &mut Request) -> Result<(), Denial> {
    let caller = api.keyring.identify(&Bearer::of(request.headers()))?;
    caller.may(need)?;
    check_wait(api, need, request)?;
    let node = api.node.acting_for(&caller.lease);
    request.extensions_mut().insert(caller);
    let inflow = request.extensions().get::<Arc<Inflow>>().cloned();
    *request.body_mut() = api.uploads.meter(mem::take(request.body_mut()), framing, node, inflow);
    Ok(())
}

/// Only commits and reads need a permission on a store and nothing else.
fn check_wait(api: &Api, need: Need, request: &Request) -> Result<(), Denial> {
    let connection = request.extensions().get::<Arc<Multiplexed>>();
    match (need, connection, request.extensions().get()) {
        (Need::Data, Some(it), Some(&arrival))
            if it.sheds_undecoded(api.node.shared(), arrival) =>
        {
            Err(Denial::Overloaded)
        }
        _ => Ok(()),
    }
}

/// For routes that anyone may call. Their bodies take nothing from the callers' budget for uploads.
pub async fn limit(body: &mut Body) -> Result<(), Invalid> {
    let read = tokio::time::timeout(OPEN_BODY_TIMEOUT, read_small(mem::take(body))).await;
    *body = read.map_err(|_| Invalid::new("body", "took too long to arrive"))??.into();
    Ok(())
}

/// To answer before the body has arrived resets an HTTP/2 stream, and some clients, `curl` among
/// them, then lose the answer. A body of unknown length may never end, so it is not waited for.
pub async fn discard_if_small(body: Body) {
    if body.size_hint().exact().is_some_and(|bytes| bytes <= OPEN_BODY_BYTES as u64) {
        let _ = tokio::time::timeout(OPEN_BODY_TIMEOUT, read_small(body)).await;
    }
}

/// It copies each frame, since even a short one may share its buffer with much else.
pub async fn read_small(mut body: Body) -> Result<Vec<u8>, Invalid> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Invalid::new("body", error.to_string()))?;
        let data = frame.into_data().unwrap_or_default();
        if bytes.len() + data.len() > OPEN_BODY_BYTES {
            return Err(Invalid::too_large("body", OPEN_BODY_BYTES, "bytes"));
        }
        bytes.extend_from_slice(&data);
    }
    Ok(bytes)
}

/// Keeps web pages from elsewhere away from a cluster that their visitor can reach.
pub fn check_origin(api: &Api, request: &Request) -> Result<(), Denial> {
    let forbidden = |field, problem| Err(Rejection::Forbidden(Invalid::new(field, problem)).into());
    let header = |name| request.headers().get(name).map(|it| it.to_str().unwrap_or_default());
    let host = request.uri().authority().map(Authority::as_str).or(header(HOST));
    let is_ours = match (header(FETCH_SITE), header(ORIGIN)) {
        (Some("same-origin" | "none"), _) | (None, None) => true,
        // A link to the console. A frame or a form is not one.
        (Some(_), _) => {
            request.method() == Method::GET && header(FETCH_DESTINATION) == Some("document")
        }
        (None, Some(origin)) => origin.split_once("://").is_some_and(|(_, it)| Some(it) == host),
    };
    if !is_ours {
        forbidden("origin", "is another site")
    } else if api.trusts_loopback && !host.is_none_or(is_unmistakable) {
        // A page's own name can be pointed at 127.0.0.1, and then the origin does match.
        forbidden("host", "must be `localhost` or an address, on a cluster without tokens")
    } else {
        Ok(())
    }
}

fn is_unmistakable(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
    })
}

pub fn deny(request: &Request, denial: Denial) -> Response {
    if is_grpc(request) {
        tonic::Status::from(denial).into_http()
    } else {
        Problem::from(ledgerline_protocol::Response::from(denial)).into_response()
    }
}

/// For a request that another node may serve.
pub fn turn_away(request: &Request, why: &str) -> Response {
    if is_grpc(request) {
        tonic::Status::unavailable(why).into_http()
    } else {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).into_response()
    }
}

/// A JSON route takes any content type, so the path has its say too.
pub fn is_grpc(request: &Request) -> bool {
    let media_type = request.headers().get(CONTENT_TYPE);
    media_type.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"))
        && !request.uri().path().starts_with("/v1/")
}
