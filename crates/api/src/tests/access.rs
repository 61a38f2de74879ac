//! Every route, and every kind of call on a stream, against every kind of token.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{convert::Infallible, time::Duration};

use axum::body::{Body, Bytes};
use axum::http::Request;
use ledgerline_model::{NodeId, Rejection, Topology, TxnId, cluster::Security};
use ledgerline_proto::{Call, Encoded, pb};
use ledgerline_protocol::{self as protocol, Response, Unavailable};
use ledgerline_security::Token;
use prost::Message;
use serde_json::json;
use tower::ServiceExt;

use super::{TOPOLOGY, trust::api};
use crate::auth::denial::Denial;
use crate::auth::keyring::Bearer;
use crate::grpc::stream;
use crate::limits::held::holding;
use crate::{Api, router, routes};

/// The kinds of token, each with a letter: an application's `r`ead and `w`rite, `s`craping with the
/// cluster file's token and `S` with one made later, `m`onitor, `a`dmin, `R`oot, one with no
/// permission at all (`0`), and a stranger's guess (`?`).
const KINDS: &str = "rwsSmaR0?";
const ANYONE: &str = KINDS;

/// Who may call what. It is written out, and not derived from the code, so that it can disagree.
const RULES: [(&str, &str); 57] = [
    ("GET /", ANYONE),
    ("GET /console.css", ANYONE),
    ("GET /console.js", ANYONE),
    ("GET /console.svg", ANYONE),
    ("GET /healthz", ANYONE),
    ("GET /readyz", ANYONE),
    ("GET /openapi.json", ANYONE),
    ("POST /grpc.health.v1.Health/{method}", ANYONE),
    ("GET /metrics", "sSmaR"),
    ("POST /v1/transactions", "rwR"),
    ("POST /v1/batch", "rwR"),
    ("POST /v1/reads", "rwR"),
    ("POST /v1/transactions/{id}/resolve", "rwaR"),
    ("GET /v1/transactions/{id}", "rwmaR"),
    ("GET /v1/timestamps", "rwmaR"),
    ("POST /ledgerline.v1.Ledgerline/Commit", "rwR"),
    ("POST /ledgerline.v1.Ledgerline/Read", "rwR"),
    ("POST /ledgerline.v1.Ledgerline/Resolve", "rwaR"),
    ("POST /ledgerline.v1.Ledgerline/Lookup", "rwmaR"),
    ("POST /ledgerline.v1.Ledgerline/Stream", "rwmaR"),
    ("POST /ledgerline.v1.Ledgerline/Describe", "rwmaR"),
    ("POST /grpc.reflection.v1.ServerReflection/{method}", "rwmaR"),
    ("POST /grpc.reflection.v1alpha.ServerReflection/{method}", "rwmaR"),
    ("GET /v1/changes", "rR"),
    ("PUT /v1/pins/{name}", "rR"),
    ("DELETE /v1/pins/{name}", "rR"),
    ("POST /ledgerline.v1.Ledgerline/Changes", "rR"),
    ("POST /v1/archive/holds", "R"),
    ("POST /v1/node/groups/{group}/borrow", "R"),
    ("GET /v1/node", "maR"),
    ("GET /v1/node/locks", "maR"),
    ("GET /v1/status", "maR"),
    ("GET /v1/locks", "maR"),
    ("GET /v1/overview", "maR"),
    ("GET /v1/overview/history", "maR"),
    ("POST /v1/node/drain", "aR"),
    ("POST /v1/node/groups/{group}/bootstrap", "aR"),
    ("POST /v1/node/groups/{group}/vouch", "aR"),
    ("POST /v1/node/groups/{group}/vouch-rebooted", "aR"),
    ("POST /v1/node/groups/{group}/vouch-torn", "aR"),
    ("POST /v1/node/groups/{group}/clear-loss", "aR"),
    ("GET /v1/node/groups/{group}/digest", "aR"),
    ("GET /v1/layout", "rwmaR"),
    ("GET /v1/coordinators", "rwmaR"),
    ("POST /v1/layout/stores", "aR"),
    ("POST /v1/layout/successions", "aR"),
    ("POST /v1/layout/homes", "aR"),
    ("POST /v1/layout/groups", "aR"),
    ("POST /v1/layout/hosts", "R"),
    ("POST /v1/layout/coordinators", "R"),
    ("POST /v1/layout/removals", "R"),
    ("POST /v1/layout/old-disks", "R"),
    ("POST /v1/layout/upgrade", "R"),
    ("GET /v1/tokens", "aR"),
    ("POST /v1/tokens", "aR"),
    ("DELETE /v1/tokens/{id}", "aR"),
    ("DELETE /v1/tokens/{id}/timers", "aR"),
];

/// A secure coordinator, and a token of each of the [`KINDS`].
async fn coordinator() -> (Api, Vec<(char, Token)>) {
    let tokens = Vec::from_iter(KINDS.chars().map(|kind| (kind, Token::generate())));
    let hash = |kind| tokens[KINDS.find(kind).unwrap()].1.hash();
    let granted: [(_, &[&str]); 6] = [
        ('r', &["read:seats"]),
        ('w', &["write:seats"]),
        ('S', &["metrics"]),
        ('m', &["monitor"]),
        ('a', &["admin"]),
        ('0', &[]),
    ];
    let registry = granted.map(|(kind, permissions)| {
        let grant = json!({"app": "shop", "permissions": permissions});
        (format!("token/{}", hash(kind)), grant.to_string().into())
    });
    let (mut file, (authority, passes)) = (TOPOLOGY.file().clone(), Default::default());
    file.security =
        Some(Security { authority, root_token: hash('R'), metrics_token: hash('s'), passes });
    let api = api(Topology::new(file).unwrap().into(), move |request| match request {
        protocol::Request::Registry => Response::Registry(registry.clone().into()),
        _ => Response::Unavailable(Unavailable::Overloaded),
    });
    let (keyring, node) = (api.keyring.clone(), api.node.clone());
    tokio::spawn(async move { keyring.follow(&node).await });
    tokio::time::sleep(Duration::from_millis(100)).await;
    (api, tokens)
}

fn request(call: &str, token: &Token) -> axum::http::request::Builder {
    let (method, path) = call.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(path.replace(['{', '}'], ""));
    request.header("authorization", format!("Bearer {}", token.reveal()))
}

#[tokio::test(start_paused = true)]
async fn each_route_lets_in_exactly_the_tokens_of_its_rule_and_reads_no_other_body() {
    let (api, tokens) = coordinator().await;
    let router = router(api);
    for (call, allowed) in RULES {
        for (kind, token) in &tokens {
            let was_read = Arc::new(AtomicBool::new(false));
            let reading = was_read.clone();
            let body = Body::from_stream(futures_util::stream::once(async move {
                reading.store(true, Relaxed);
                Ok::<_, Infallible>(Bytes::new())
            }));
            let response = router.clone().oneshot(request(call, token).body(body).unwrap());
            let status = response.await.unwrap().status().as_u16();
            if allowed.contains(*kind) {
                assert!(!matches!(status, 401 | 403..=405), "{call} by {kind}: {status}");
            } else {
                assert_eq!(status, if *kind == '?' { 401 } else { 403 }, "{call} by {kind}");
                assert!(!was_read.load(Relaxed), "{call} by {kind}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn there_is_no_route_method_or_rpc_without_a_rule() {
    let (api, tokens) = coordinator().await;
    let (root, ruled) = (&tokens[KINDS.find('R').unwrap()].1, RULES.map(|(call, _)| call.into()));
    let store_node = Api::new(api.topology(), NodeId(3), api.node.clone());
    let (mut served, router) = (BTreeSet::<String>::new(), router(api.clone()));
    for route in routes::all(&api).chain(routes::all(&store_node)) {
        for method in ["GET", "POST", "PUT", "PATCH", "DELETE"] {
            let call = format!("{method} {}", route.path);
            let request = request(&call, root).body(Body::empty()).unwrap();
            if router.clone().oneshot(request).await.unwrap().status() != 405 {
                served.insert(call);
            }
        }
    }
    assert_eq!(served, BTreeSet::from(ruled));

    let proto = include_str!("../../../../proto/ledgerline/v1/ledgerline.proto");
    for declared in proto.lines().filter_map(|line| line.trim().strip_prefix("rpc ")) {
        let method = declared.split('(').next().unwrap();
        assert!(served.contains(&format!("POST /ledgerline.v1.Ledgerline/{method}")), "{method}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_on_a_stream_needs_what_the_method_of_its_name_needs() {
    let (api, tokens) = coordinator().await;
    let id = pb::IdRequest { id: TxnId::generate().to_bytes().into(), timeout_ms: 0 };
    let id = Bytes::from(id.encode_to_vec());
    let calls = [
        Encoded::Commit(id.clone()),
        Encoded::Read(Bytes::new()),
        Encoded::Lookup(id.clone()),
        Encoded::Resolve(id),
        Encoded::Leaders(pb::Empty {}),
    ];
    for encoded in calls {
        let allowed = match encoded {
            // An administrator may resolve too, but only after naming the application.
            Encoded::Commit(_) | Encoded::Read(_) | Encoded::Resolve(_) => "rwR",
            Encoded::Lookup(_) | Encoded::Leaders(_) => "rwmaR",
        };
        for (kind, token) in tokens.iter().filter(|(kind, _)| "rwmaR".contains(*kind)) {
            let head = request("GET /", token).body(()).unwrap();
            let caller = api.keyring.identify(&Bearer::of(head.headers())).unwrap();
            let call = Call { tag: 1, timeout_ms: 0, request: Some(encoded.clone()) };
            let planned = stream::plan(&TOPOLOGY, &caller, <_>::default(), call);
            let is_forbidden = matches!(planned, Err(Denial::Rejected(Rejection::Forbidden(_))));
            assert_eq!(is_forbidden, !allowed.contains(*kind), "{encoded:?} by {kind}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_waits_for_a_small_body_so_that_the_stream_need_not_be_reset() {
    let router = router(coordinator().await.0);
    for (bytes, is_awaited) in [(5, true), (2_000, false)] {
        let was_read = Arc::new(AtomicBool::new(false));
        let reading = was_read.clone();
        let body = holding(Body::from(vec![0; bytes]), move |_| reading.store(true, Relaxed));
        let request = request("POST /v1/reads", &Token::generate()).body(body).unwrap();
        assert_eq!(router.clone().oneshot(request).await.unwrap().status(), 401);
        assert_eq!(was_read.load(Relaxed), is_awaited);
    }
}
