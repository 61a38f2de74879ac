//! What a request passes before any handler sees it.

use std::net::IpAddr;

use axum::body::{Body, to_bytes};
use axum::extract::{Extension, Request, State};
use axum::http::header::{CONTENT_TYPE, HOST, ORIGIN};
use axum::http::{HeaderName, Method, uri::Authority};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use ledgerline_model::{Invalid, Rejection};

use crate::accept::Visit;
use crate::caller::{Caller, Denial};
use crate::{Api, grpc, http::Problem, keyring::Bearer};

/// Enough for a gRPC health check.
const OPEN_BODY_BYTES: usize = 1_024;
const FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");
const FETCH_DESTINATION: HeaderName = HeaderName::from_static("sec-fetch-dest");

/// For routes that need a caller. Nobody else's body is ever read.
pub async fn identify(State(api): State<Api>, mut request: Request, next: Next) -> Response {
    match recognise(&api, &mut request) {
        Ok(()) => {
            let is_grpc = is_grpc(&request);
            next.run(request.map(|body| api.uploads.meter(body, is_grpc))).await
        }
        Err(denial) => deny(&request, denial),
    }
}

/// For routes that anyone may call.
pub async fn limit(State(api): State<Api>, mut request: Request, next: Next) -> Response {
    let _ = recognise(&api, &mut request);
    let body = api.uploads.meter(std::mem::take(request.body_mut()), false);
    match to_bytes(body, OPEN_BODY_BYTES).await {
        Ok(bytes) => next.run(request.map(|_| Body::from(bytes))).await,
        Err(_) => deny(&request, Invalid::too_large("body", OPEN_BODY_BYTES, "bytes").into()),
    }
}

pub async fn metrics(caller: Extension<Caller>, request: Request, next: Next) -> Response {
    proceed_if(caller.may_scrape(), request, next).await
}

pub async fn monitor(caller: Extension<Caller>, request: Request, next: Next) -> Response {
    proceed_if(caller.may_monitor(), request, next).await
}

pub async fn admin(caller: Extension<Caller>, request: Request, next: Next) -> Response {
    proceed_if(caller.may_administer(), request, next).await
}

/// Keeps web pages from elsewhere away from a cluster that their visitor can reach.
pub async fn same_origin(State(api): State<Api>, request: Request, next: Next) -> Response {
    proceed_if(check_origin(&api, &request), request, next).await
}

fn check_origin(api: &Api, request: &Request) -> Result<(), Denial> {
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

fn recognise(api: &Api, request: &mut Request) -> Result<(), Denial> {
    let bearer = Bearer::of(request.headers());
    let (caller, extensions) = (api.keyring.identify(&bearer)?, request.extensions_mut());
    extensions.get().map(Visit::welcome);
    extensions.insert(caller);
    extensions.insert(bearer);
    Ok(())
}

async fn proceed_if(verdict: Result<(), Denial>, request: Request, next: Next) -> Response {
    match verdict {
        Ok(()) => next.run(request).await,
        Err(denial) => deny(&request, denial),
    }
}

fn deny(request: &Request, denial: Denial) -> Response {
    if is_grpc(request) {
        grpc::failure(denial.into()).into_http()
    } else {
        Problem::from(ledgerline_protocol::Response::from(denial)).into_response()
    }
}

/// A JSON route takes any content type, so the path has its say too.
fn is_grpc(request: &Request) -> bool {
    let media_type = request.headers().get(CONTENT_TYPE);
    media_type.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"))
        && !request.uri().path().starts_with("/v1/")
}
