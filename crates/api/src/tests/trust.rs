//! What the API does when the catalog falls silent, and when a store node lies.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::{body::Body, http::Request};
use ledgerline_model::cluster::Security;
use ledgerline_model::status::{NodeStatus, ReplicaStatus, ShardStats, Standing, Work};
use ledgerline_model::{Answer, Json, NodeId, ReadResponse, Timestamp, Topology, TxnId, Versioned};
use ledgerline_protocol::Request::{Admin, Read, Registry};
use ledgerline_protocol::{self as protocol, Response, Unavailable};
use ledgerline_security::Token;
use serde_json::json;
use tokio::time::sleep;
use tower::ServiceExt;

use super::TOPOLOGY;
use crate::{Api, channel, router};

const READ: &str =
    r#"{"reads": [{"op": "doc.get", "store": "orders", "partition": "p", "key": "k"}]}"#;

/// A coordinator's API, whose node answers as it is told to.
pub(super) fn api(
    topology: Arc<Topology>,
    answer: impl Fn(protocol::Request) -> Response + Send + 'static,
) -> Api {
    let (node, mut inbox) = channel(|| ());
    tokio::spawn(async move {
        loop {
            let turn: Vec<_> =
                inbox.drain().map(|(id, request, _)| (id, answer(request))).collect();
            inbox.respond(turn);
            sleep(Duration::from_millis(1)).await;
        }
    });
    Api::new(topology, NodeId(0), node)
}

async fn status(api: &Api, token: &Token, path: &str, body: &'static str) -> u16 {
    let request = if body.is_empty() { Request::get(path) } else { Request::post(path) };
    let request = request.header("authorization", format!("Bearer {}", token.reveal()));
    let response = router(api.clone()).oneshot(request.body(Body::from(body)).unwrap());
    response.await.unwrap().status().as_u16()
}

fn reading(json: &str) -> Response {
    let found = Versioned { value: Json(json.into()), version: Timestamp(1) };
    let results = vec![Answer::Document(Some(found))];
    Response::Read(ReadResponse::new(Timestamp(1), results, false))
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_is_cut_off_stops_trusting_its_copy_of_the_tokens() {
    let [root, known, unknown] = [(); 3].map(|()| Token::generate());
    let mut file = TOPOLOGY.file().clone();
    let (authority, metrics_token, passes) = Default::default();
    file.security = Some(Security { authority, root_token: root.hash(), metrics_token, passes });
    let grant = json!({"app": "shop", "permissions": ["read:orders", "admin"]}).to_string();
    let entries = [(format!("token/{}", known.hash()), grant.into())];
    let catalog = Arc::new(Mutex::new(Response::Registry(entries.into())));
    let answers = catalog.clone();
    let api = api(Topology::new(file).unwrap().into(), move |request| match request {
        Registry => answers.lock().unwrap().clone(),
        Read(_) => reading("{}"),
        _ => Response::Undecided,
    });
    let reads = async || {
        let read = |token| status(&api, token, "/v1/reads", READ);
        [read(&root).await, read(&known).await, read(&unknown).await]
    };
    assert_eq!(reads().await, [200, 503, 503], "before the first copy");
    let (keyring, node) = (api.keyring.clone(), api.node.clone());
    tokio::spawn(async move { keyring.follow(&node).await });
    sleep(Duration::from_secs(30)).await;
    assert_eq!(reads().await, [200, 200, 401]);

    *catalog.lock().unwrap() = Response::Unavailable(Unavailable::TimedOut);
    sleep(Duration::from_secs(9)).await;
    assert_eq!(reads().await, [200, 200, 503], "a token that it has not heard of may be new");
    sleep(Duration::from_secs(1)).await;
    assert_eq!(reads().await, [200, 503, 503]);
    assert_eq!(status(&api, &known, "/v1/node/drain", " ").await, 503);
    let lookup = format!("/v1/transactions/{}", TxnId::generate());
    assert_eq!(status(&api, &known, &lookup, "").await, 200, "outcomes need no catalog");

    *catalog.lock().unwrap() = Response::Registry([].into());
    sleep(Duration::from_secs(1)).await;
    assert_eq!(reads().await, [200, 401, 401], "it was revoked meanwhile");
}

#[tokio::test(start_paused = true)]
async fn no_answer_from_a_store_node_stops_a_coordinator() {
    let histogram = |counts: Vec<u64>| {
        serde_json::from_value(json!({"counts": counts, "sum_us": u64::MAX})).unwrap()
    };
    let lies = [
        ShardStats { in_doubt: u64::MAX, ..Default::default() },
        ShardStats { waiters: u64::MAX, ..Default::default() },
        ShardStats { held: histogram(vec![u64::MAX; 2]), ..Default::default() },
        ShardStats {
            held: histogram(vec![0; 999].into_iter().chain([1]).collect()),
            ..Default::default()
        },
    ];
    for lie in lies {
        let lying = Arc::new(Mutex::new(ShardStats::default()));
        let told = lying.clone();
        let api = api(TOPOLOGY.clone(), move |request| match request {
            Admin(node, _) if !TOPOLOGY.is_coordinator(node) => {
                let replica = ReplicaStatus {
                    group: TOPOLOGY.groups_of(node).next().unwrap().id,
                    standing: Standing::Sound,
                    term: Default::default(),
                    leader: Some(node),
                    serving: true,
                    last_index: 0,
                    applied_index: 0,
                    storage: Default::default(),
                    work: Work::Shard(told.lock().unwrap().clone().into()),
                };
                let (replicas, (reads, turns)) = (vec![replica], Default::default());
                Response::Status(
                    NodeStatus {
                        layout: Default::default(),
                        node,
                        ready: true,
                        replicas,
                        reads,
                        turns,
                        generation_id_source: None,
                        timers_failed: 0,
                        is_backfilling: false,
                        laggards: None,
                        newest_version: Default::default(),
                    }
                    .into(),
                )
            }
            _ => reading("{\"unclosed"),
        });
        let anyone = Token::generate();
        assert_eq!(status(&api, &anyone, "/v1/overview", "").await, 200);
        *lying.lock().unwrap() = lie;
        sleep(Duration::from_secs(1)).await;
        for path in ["/v1/status", "/v1/overview"] {
            assert_eq!(status(&api, &anyone, path, "").await, 200);
        }
        assert_eq!(status(&api, &anyone, "/v1/reads", READ).await, 502);
    }
}
