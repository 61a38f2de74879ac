//! The change feed, in front of a decision group that is slow.

use std::time::Duration;

use axum::{body::Body, http::Request};
use ledgerline_model::{NodeId, ReadResponse, Timestamp};
use ledgerline_protocol::lending::{Borrow, ChangePage, Lent};
use ledgerline_protocol::{Admin, Request as Asked, Response};
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

use super::TOPOLOGY;
use crate::{Api, channel, router};

#[tokio::test(start_paused = true)]
async fn a_page_comes_though_each_watermark_takes_longer_than_one_try_waits() {
    let ((node, mut inbox), began) = (channel(|| ()), Instant::now());
    let answer = |request| {
        let now_ms = began.elapsed().as_millis() as u64 + 1;
        match request {
            Asked::Read(_) => {
                Response::Read(ReadResponse::new(Timestamp(now_ms), Vec::new(), false))
            }
            Asked::Admin(_, Admin::Borrow(_, Borrow::Changes { until, .. })) => {
                let page = Lent::Changes(ChangePage { through: until, ..ChangePage::default() });
                Response::Lent(if now_ms > until.0 + 1_000 { page } else { Lent::NotYet })
            }
            _ => Response::Done,
        }
    };
    let serve = async {
        loop {
            let requests = Vec::from_iter(inbox.drain());
            inbox.respond(requests.into_iter().map(|(id, request, _)| (id, answer(request))));
            sleep(Duration::from_millis(1)).await;
        }
    };
    let request = Request::get("/v1/changes").body(Body::empty()).unwrap();
    tokio::select! {
        page = router(Api::new(TOPOLOGY.clone(), NodeId(0), node)).oneshot(request) => {
            assert_eq!(page.unwrap().status(), 200);
        }
        () = serve => {}
    }
}
