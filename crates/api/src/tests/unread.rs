//! A stream whose caller takes nothing holds nothing that others need, and one that is idle keeps no message.

use std::time::Duration;

use axum::http::{Request, header::CONTENT_TYPE};
use axum::{Router, body::Body};
use bytes::Bytes;
use http_body_util::BodyExt;
use ledgerline_model::{NodeId, ReadResponse, Timestamp};
use ledgerline_protocol::lending::{Borrow, ChangePage, Lent};
use ledgerline_protocol::{Admin, Request as Asked, Response};
use tokio::time::{Instant, sleep, timeout};
use tower::ServiceExt;

use super::{TOPOLOGY, framed};
use crate::{Api, channel, router};

const CHANGES: &str = "/ledgerline.v1.Ledgerline/Changes";
const TURN: Duration = Duration::from_millis(10);

/// In front of a node whose feed is empty, and that answers once in each turn.
fn coordinator() -> Router {
    let ((node, mut inbox), began) = (channel(|| ()), Instant::now());
    let answer = move |request| match request {
        Asked::Read(_) => {
            let snapshot = Timestamp(began.elapsed().as_millis() as u64 + 1);
            Response::Read(ReadResponse::new(snapshot, Vec::new(), false))
        }
        Asked::Admin(_, Admin::Borrow(_, Borrow::Changes { until, .. })) => {
            Response::Lent(Lent::Changes(ChangePage { through: until, ..ChangePage::default() }))
        }
        _ => Response::Done,
    };
    tokio::spawn(async move {
        loop {
            let requests = Vec::from_iter(inbox.drain());
            sleep(TURN).await;
            inbox.respond(requests.into_iter().map(|(id, request, _)| (id, answer(request))));
        }
    });
    router(Api::new(TOPOLOGY.clone(), NodeId(0), node))
}

/// A stream's first message, and its rest.
async fn open(coordinator: &Router, path: &str, request: &[u8]) -> (Bytes, Body) {
    let call = Request::post(path).header(CONTENT_TYPE, "application/grpc");
    let response = coordinator.clone().oneshot(call.body(Body::from(framed(request))).unwrap());
    let mut body = response.await.unwrap().into_body();
    (body.frame().await.unwrap().unwrap().into_data().unwrap(), body)
}

async fn status_of(coordinator: &Router, path: &str) -> u16 {
    let response = coordinator.clone().oneshot(Request::get(path).body(Body::empty()).unwrap());
    let response = timeout(Duration::from_secs(20), response).await.expect("there is no answer");
    response.unwrap().status().as_u16()
}

#[tokio::test(start_paused = true)]
async fn readiness_is_told_beside_watches_that_are_not_read() {
    let coordinator = coordinator();
    let _watch = open(&coordinator, "/grpc.health.v1.Health/Watch", &[]).await;
    assert_eq!(status_of(&coordinator, "/readyz").await, 503);
}

#[tokio::test(start_paused = true)]
async fn the_feed_is_served_beside_streams_that_were_left_at_any_step_of_a_page() {
    let (coordinator, mut left) = (coordinator(), Vec::new());
    for turns in (0..8).cycle().take(80) {
        let (_, mut rest) = open(&coordinator, CHANGES, &[]).await;
        assert!(timeout(turns * TURN, rest.frame()).await.is_err());
        left.push(rest);
        assert_eq!(status_of(&coordinator, "/v1/changes").await, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_keeps_no_share_in_a_message_that_it_has_sent() {
    let reflection = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    let list_services = [7 << 3 | 2, 0];
    for (path, request) in [(CHANGES, &[][..]), (reflection, &list_services)] {
        let (message, _rest) = open(&coordinator(), path, request).await;
        assert!(message.is_unique(), "{path}");
    }
}
