//! A change of the layout is never under way at two coordinators.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::{Router, get, post};
use ledgerline_client::{Client, Error};
use ledgerline_model::{Topology, cluster::ClusterFile, layout::OldHost};
use tokio::{net::TcpListener, time::sleep};

/// Each coordinator takes a second to answer a removal. The first gets this status, and any other is refused.
/// Returns the result, and how many were sent.
async fn remove(first: StatusCode) -> (Result<(), Error>, usize) {
    let sent = Arc::new(AtomicUsize::new(0));
    let counter = sent.clone();
    let removal = move || async move {
        let is_first = counter.fetch_add(1, Ordering::Relaxed) == 0;
        sleep(Duration::from_secs(1)).await;
        let status = if is_first { first } else { StatusCode::BAD_REQUEST };
        (status, r#"{"field": "host", "detail": "nowhere to go"}"#)
    };
    let router = Router::new()
        .route("/v1/tokens", get(async || "[]"))
        .route("/v1/layout/removals", post(removal));
    let names = Vec::from(["a", "b", "c"].map(String::from));
    let mut file = ClusterFile::of_groups(names.clone(), vec![names], Vec::new());
    for node in &mut file.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        node.api = listener.local_addr().unwrap().to_string();
        tokio::spawn(axum::serve(listener, router.clone()).into_future());
    }
    let client = Client::new(Topology::new(file).unwrap().into());
    let host = OldHost { host: "d".into(), cancel: false };
    let result = client.with_timeout(Duration::from_secs(60)).remove_host(&host).await;
    (result, sent.load(Ordering::Relaxed))
}

#[tokio::test]
async fn a_slow_coordinators_refusal_is_the_only_try() {
    let ended = remove(StatusCode::BAD_REQUEST).await;
    assert!(matches!(ended, (Err(Error::Rejected(_)), 1)), "{ended:?}");
}

#[tokio::test]
async fn a_refusal_after_a_try_without_an_outcome_is_not_final() {
    let ended = remove(StatusCode::GATEWAY_TIMEOUT).await;
    assert!(matches!(ended, (Err(Error::Unavailable(_)), 2)), "{ended:?}");
}
