//! The fronts without a node behind them: what they reject, and that nothing makes them panic.

mod access;
mod batches;
mod content;
mod crowds;
mod feed;
mod garbled;
mod holding;
mod hosts;
mod inputs;
mod revocation;
mod stored;
mod tokens;
mod trust;
mod unread;

use std::sync::{Arc, LazyLock};

use axum::body::{Body, to_bytes};
use axum::http::{Request, header::CONTENT_TYPE};
use http_body_util::BodyExt;
use ledgerline_model::cluster::{ClusterFile, StoreEntry};
use ledgerline_model::{NodeId, StoreKind, Topology, Transaction, TxnId, limits};
use ledgerline_proto::{BATCH_CALLS, Call, Encoded, pb};
use ledgerline_protocol as protocol;
use proptest::{collection::vec, prelude::*, sample::Index};
use prost::Message;
use serde_json::{Value, json};
use tower::ServiceExt;

use crate::auth::caller::Caller;
use crate::auth::denial::Denial;
use crate::channel;
use crate::channel::{Letter, Mailbox, NodeHandle};
use crate::grpc::stream;
use crate::http::requests;
use crate::{Api, router};

static TOPOLOGY: LazyLock<Arc<Topology>> = LazyLock::new(|| {
    let members = |group: &str| Vec::from([0, 1, 2].map(|seat| format!("{group}{seat}")));
    let store =
        |name: &str, kind| StoreEntry { name: name.into(), kind, shards: vec![members(name)] };
    let stores = vec![
        store("seats", StoreKind::Kv),
        store("payments", StoreKind::Ledger),
        store("orders", StoreKind::Documents),
    ];
    let file = ClusterFile::of_groups(members("c"), vec![members("c")], stores);
    Arc::new(Topology::new(file).unwrap())
});

/// Every operation, read and condition.
const EVERYTHING: &str = r#"{"id": "01a3185c-5000-7cc3-98c4-dc0c0c07398f", "timeout_ms": 9, "ops": [
  {"op": "kv.put", "store": "seats", "partition": "p", "key": "k", "value": "v", "if": "absent"},
  {"op": "kv.delete", "store": "seats", "partition": "p", "key": "k", "if": {"equals": "v"}},
  {"op": "kv.check", "store": "seats", "partition": "p", "key": "k", "if": {"equals": -3}},
  {"op": "kv.add", "store": "seats", "partition": "p", "key": "n", "delta": -1, "min": 0, "max": 9},
  {"op": "ledger.open", "store": "payments", "account": "a", "overdraft": true},
  {"op": "ledger.transfer", "store": "payments", "from": "a", "to": "b", "amount": 5, "memo": "m"},
  {"op": "doc.put", "store": "orders", "partition": "p", "key": "k", "body": {"b": [1e400], "a": 1}},
  {"op": "doc.patch", "store": "orders", "partition": "p", "key": "k", "body": null, "if": "present"},
  {"op": "doc.delete", "store": "orders", "partition": "p", "key": "k", "if": {"equals": {"a": 1}}},
  {"op": "doc.check", "store": "orders", "partition": "p", "key": "k", "if": {"version": "0000010000000002"}}
], "snapshot": "0000010000000003", "reads": [
  {"op": "kv.get", "store": "seats", "partition": "p", "key": "k"},
  {"op": "kv.scan", "store": "seats", "partition": "p", "after": "k", "limit": 3},
  {"op": "doc.get", "store": "orders", "partition": "p", "key": "k"},
  {"op": "doc.scan", "store": "orders", "partition": "p", "where": {"a": 1}},
  {"op": "ledger.balance", "store": "payments", "account": "a"},
  {"op": "ledger.entries", "store": "payments", "account": "a", "after": "0000010000000002"}
]}"#;

fn everything() -> Transaction {
    requests::commit(EVERYTHING.as_bytes()).unwrap().0
}

/// A gRPC message, as it is on the wire.
fn framed(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// Asks a coordinator whose node only confirms that there is no later layout than the first.
async fn post(path: &str, body: impl Into<Body>) -> (u16, String, Value) {
    let bell = Arc::new(tokio::sync::Notify::new());
    let (node, mut inbox) = channel({
        let bell = bell.clone();
        move || bell.notify_one()
    });
    let confirm = async {
        loop {
            for (id, request, _) in Vec::from_iter(inbox.drain()) {
                if let ledgerline_protocol::Request::MissingStore(missing) = request {
                    inbox.respond([(
                        id,
                        ledgerline_protocol::Response::Rejected(missing.invalid.into()),
                    )]);
                }
            }
            bell.notified().await;
        }
    };
    tokio::select! {
        answer = post_to(node, path, body) => answer,
        never = confirm => never,
    }
}

async fn post_to(node: NodeHandle, path: &str, body: impl Into<Body>) -> (u16, String, Value) {
    let api = Api::new(TOPOLOGY.clone(), NodeId(0), node);
    let response = router(api).oneshot(Request::post(path).body(body.into()).unwrap());
    let (head, body) = response.await.unwrap().into_parts();
    let body = serde_json::from_slice(&to_bytes(body, usize::MAX).await.unwrap()).unwrap();
    (head.status.as_u16(), head.headers[CONTENT_TYPE].to_str().unwrap().into(), body)
}

#[tokio::test]
async fn an_id_that_the_server_makes_has_the_clusters_date_and_not_this_machines() {
    let (node, mut inbox) = channel(|| ());
    let date_ms = TxnId::generate().unix_ms() + 365 * 24 * 3_600_000;
    inbox.set_date(Some(date_ms));
    let op = json!({"op": "ledger.open", "store": "payments", "account": "a"});
    let body = json!({"timeout_ms": 1, "ops": [op]}).to_string();
    let (.., unknown) = post_to(node, "/v1/transactions", body).await;
    let id: TxnId = unknown["id"].as_str().unwrap().parse().unwrap();
    assert!((date_ms..date_ms + 60_000).contains(&id.unix_ms()));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_needs_an_id_waits_until_the_node_knows_the_date() {
    let (node, mut inbox) = channel(|| ());
    let op = json!({"op": "ledger.open", "store": "payments", "account": "a"});
    let body = json!({"timeout_ms": 1_000, "ops": [op]}).to_string();
    let date_ms = TxnId::generate().unix_ms() - 365 * 24 * 3_600_000;
    let learn = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        inbox.set_date(Some(date_ms));
    };
    let ((.., unknown), ()) = tokio::join!(post_to(node, "/v1/transactions", body), learn);
    let id: TxnId = unknown["id"].as_str().unwrap().parse().unwrap();
    assert!((date_ms..date_ms + 1_000).contains(&id.unix_ms()));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_no_date_makes_no_id() {
    let (node, _inbox) = channel(|| ());
    let body = json!({"ops": [{"op": "ledger.open", "store": "payments", "account": "a"}]});
    let (status, _, problem) = post_to(node, "/v1/transactions", body.to_string()).await;
    assert_eq!((status, problem.get("id")), (503, None));
}

#[tokio::test(start_paused = true)]
async fn bad_input_gets_a_problem_that_names_the_field() {
    let long = |bytes: usize| format!("\"{}\"", "x".repeat(bytes + 1));
    let deep = "[".repeat(100_000) + &"]".repeat(100_000);
    let many_ops = format!(r#""ops": [{}"#, "{},".repeat(limits::OPS));
    let cases = [
        (r#"{"id""#, r#"["id""#, 400, "body"),
        ("\n]}", "]} x", 400, "body"),
        (r#""timeout_ms": 9"#, r#""timeout": 9"#, 400, "timeout"),
        (r#""timeout_ms": 9"#, r#""timeout_ms": 0"#, 400, "timeout_ms"),
        (r#""timeout_ms": 9"#, r#""timeout_ms": 60001"#, 400, "timeout_ms"),
        (r#""timeout_ms": 9"#, r#""timeout_ms": "9""#, 400, "timeout_ms"),
        ("-7cc3-", "-4cc3-", 400, "id"),
        (r#""snapshot": "0000010000000003","#, "", 400, "snapshot"),
        ("0000010000000003", "yesterday", 400, "snapshot"),
        (r#""ops": ["#, r#""ops": [7,"#, 400, "ops[0]"),
        (r#""ops": ["#, &many_ops, 413, "ops"),
        (r#""op": "kv.put","#, "", 400, "ops[0].op"),
        ("kv.put", "kv.get", 400, "ops[0].op"),
        (r#""seats""#, r#""sofas""#, 400, "ops[0].store"),
        (r#""seats""#, r#""orders""#, 400, "ops[0].store"),
        (r#""key": "k""#, r#""key": """#, 400, "ops[0].key"),
        (r#""k""#, &long(limits::NAME_BYTES), 413, "ops[0].key"),
        (r#""value": "v","#, "", 400, "ops[0].value"),
        (r#""value": "v""#, r#""value": 1"#, 400, "ops[0].value"),
        (r#""value": "v""#, r#""value": "v", "colour": 1"#, 400, "ops[0].colour"),
        (r#""v""#, &long(limits::VALUE_BYTES), 413, "ops[0].value"),
        (r#""v""#, &long(limits::REQUEST_BYTES), 413, "body"),
        ("absent", "missing", 400, "ops[0].if"),
        ("-3", "1.5", 400, "ops[2].if.equals"),
        (r#""min": 0"#, r#""min": 10"#, 400, "ops[3].min"),
        ("true", r#""yes""#, 400, "ops[4].overdraft"),
        (r#""to": "b""#, r#""to": "a""#, 400, "ops[5].to"),
        (r#""amount": 5"#, r#""amount": 0"#, 400, "ops[5].amount"),
        (r#""amount": 5"#, r#""amount": 5.5"#, 400, "ops[5].amount"),
        (r#""amount": 5"#, r#""amount": 9223372036854775808"#, 400, "ops[5].amount"),
        (r#""amount": 5"#, r#""amount": 5, "amount": 500"#, 400, "ops[5]"),
        ("[1e400]", &deep, 400, "ops[6].body"),
        ("[1e400]", r#""\ud800""#, 400, "ops[6].body"),
        ("[1e400]", &long(limits::VALUE_BYTES), 413, "ops[6].body"),
        ("0000010000000002", "2", 400, "ops[9].if.version"),
        (r#""limit": 3"#, r#""limit": 0"#, 400, "reads[1].limit"),
        (r#""where": {"a": 1}"#, r#""where": [1]"#, 400, "reads[3].where"),
    ];
    for (good, bad, status, field) in cases {
        assert!(EVERYTHING.contains(good), "{good}");
        let (got, media_type, problem) =
            post("/v1/transactions", EVERYTHING.replacen(good, bad, 1)).await;
        assert_eq!((got, &problem["field"]), (status, &json!(field)), "{bad:.60}: {problem}");
        assert_eq!((&*media_type, &problem["status"]), ("application/problem+json", &json!(got)));
        assert!(problem["detail"].as_str().unwrap().starts_with(field));
    }
}

#[tokio::test]
async fn silence_is_unknown_and_gives_the_id_that_the_server_made() {
    let open = json!({"op": "ledger.open", "store": "payments", "account": "a"});
    let body = json!({"timeout_ms": 1, "ops": [open]}).to_string();
    let (node, mut inbox) = channel(|| ());
    inbox.set_date(Some(TxnId::generate().unix_ms()));
    let (status, _, told) = post_to(node, "/v1/transactions", body).await;
    assert_eq!((status, &told["outcome"]), (504, &json!("unknown")));
    told["id"].as_str().unwrap().parse::<TxnId>().unwrap();
}

#[tokio::test]
async fn overload_is_unknown() {
    let (node, timeout) = (channel(|| ()).0, limits::TIMEOUT);
    let letter = |tag| Letter::new(tag, protocol::Request::Registry, timeout);
    (0..100_000).for_each(|tag| node.submit(&Mailbox::default(), [letter(tag)]));
    let (status, _, told) = post_to(node, "/v1/transactions", EVERYTHING).await;
    assert_eq!((status, &told["outcome"]), (503, &json!("unknown")));
}

/// Only decoding could tell that the last call is malformed.
#[tokio::test(start_paused = true)]
async fn a_stream_that_is_over_its_share_is_turned_away_without_being_decoded() {
    let call = |tag, commit: &[u8]| Call {
        tag,
        timeout_ms: 0,
        request: Some(Encoded::Commit(commit.to_vec().into())),
    };
    let message = |calls: Vec<Call>| {
        let calls = pb::Calls { calls }.encode_to_vec();
        [&[0][..], &(calls.len() as u32).to_be_bytes(), &calls].concat()
    };
    let (node, commit) = (channel(|| ()).0, pb::CommitRequest::from(everything()).encode_to_vec());
    let batches = node.room_for(&Mailbox::default()) / BATCH_CALLS;
    let flood = message(vec![call(0, &commit); BATCH_CALLS]).repeat(batches);
    let router = router(Api::new(TOPOLOGY.clone(), NodeId(0), node));
    let first_reply = async |before: &[u8]| {
        let body = Body::from([before, &message(vec![call(1, b"?")])].concat());
        let request = Request::post("/ledgerline.v1.Ledgerline/Stream");
        let request = request.header(CONTENT_TYPE, "application/grpc").body(body).unwrap();
        let mut replies = router.clone().oneshot(request).await.unwrap().into_body();
        let frame = replies.frame().await.unwrap().unwrap().into_data().unwrap();
        let reply = pb::Replies::decode(&frame[5..]).unwrap().replies.remove(0);
        assert_eq!(reply.tag, 1, "the node takes no turn, so the others are still waiting");
        reply.response.unwrap()
    };
    assert!(matches!(first_reply(&[]).await, pb::reply::Response::Rejected(_)));
    let overloaded = pb::reply::Response::Unavailable(pb::Unavailable::Overloaded.into());
    assert_eq!(first_reply(&flood).await, overloaded);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_healthy_while_it_takes_turns_however_full_its_queue() {
    let ((node, mut inbox), timeout) = (channel(|| ()), limits::TIMEOUT);
    let letter = |tag| Letter::new(tag, protocol::Request::Registry, timeout);
    (0..100_000).for_each(|tag| node.submit(&Mailbox::default(), [letter(tag)]));
    let router = router(Api::new(TOPOLOGY.clone(), NodeId(0), node));
    let health = async || {
        let request = Request::get("/healthz").body(Body::empty()).unwrap();
        router.clone().oneshot(request).await.unwrap().status().as_u16()
    };
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(health().await, 503);
    inbox.drain().for_each(drop);
    assert_eq!(health().await, 200);
}

#[test]
fn a_transaction_means_the_same_in_json_and_in_protobuf() {
    let digest = |request| match request {
        protocol::Request::Commit(plan) => plan.digest,
        other => panic!("{other:?}"),
    };
    let encoded = pb::CommitRequest::from(everything()).encode_to_vec();
    assert_eq!(pb::CommitRequest::decode(&encoded[..]).unwrap().try_into(), Ok(everything()));

    // The typed call of the `.proto` file: tag 1, then the request as field 3.
    let mut wire = vec![1 << 3, 1];
    prost::encoding::bytes::encode(3, &encoded, &mut wire);
    let letter = stream::plan(
        &TOPOLOGY,
        &Caller::default(),
        <_>::default(),
        Call::decode(&wire[..]).unwrap(),
    );
    let respelled = EVERYTHING.replace(r#"{"b": [1e400], "a": 1}"#, r#"{"\u0061":1,"b":[1e400]}"#);
    let respelled = requests::commit(respelled.as_bytes()).unwrap().0;
    let by_json = Caller::default().commit(&TOPOLOGY, &respelled, <_>::default()).unwrap();
    assert_eq!(digest(letter.unwrap().request), digest(by_json));
}

/// Random bytes rarely get past a parser's first byte, so these start from a valid request.
fn mutations(valid: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let tokens = ["null", "-1", "1e999", "18446744073709551616", "\"", "\\", "{}", "[", "é", ","];
    let token = prop::sample::select(tokens.to_vec()).prop_map(|token| token.as_bytes().to_vec());
    let edit = (any::<Index>(), 0..4_usize, prop_oneof![token, vec(any::<u8>(), 0..4)]);
    let overwrite = (any::<Index>(), Just(1), vec(any::<u8>(), 1));
    let mutated = vec(prop_oneof![edit, overwrite], 1..4).prop_map(move |edits| {
        let mut bytes = valid.clone();
        for (at, removed, inserted) in edits {
            let at = at.index(bytes.len());
            bytes.splice(at..bytes.len().min(at + removed), inserted);
        }
        bytes
    });
    prop_oneof![9 => mutated, 1 => vec(any::<u8>(), 0..200)]
}

fn only_reads() -> Vec<u8> {
    format!("{{{}", &EVERYTHING[EVERYTHING.find(r#""snapshot""#).unwrap()..]).into()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_json_commit_causes_a_panic(body in mutations(EVERYTHING.into())) {
        let _ = requests::commit(&body).map(|(txn, _)| Caller::default().commit(&TOPOLOGY, &txn, <_>::default()));
    }

    #[test]
    fn no_json_read_causes_a_panic(body in mutations(only_reads())) {
        let _ = requests::reads(&body).map(|(read, _)| Caller::default().read(&TOPOLOGY, &read));
    }

    #[test]
    fn no_protobuf_causes_a_panic(
        commit in mutations(pb::CommitRequest::from(everything()).encode_to_vec()),
        read in mutations(pb::ReadRequest::from(requests::reads(&only_reads()).unwrap().0).encode_to_vec()),
        timeout_ms: u32,
    ) {
        let _ = pb::Calls::decode(&commit[..]);
        for kind in [Encoded::Commit, Encoded::Read, Encoded::Lookup, Encoded::Resolve] {
            for bytes in [&commit, &read] {
                let call = Call { tag: 1, timeout_ms, request: Some(kind(bytes.clone().into())) };
                if let Err(Denial::Rejected(rejection)) = stream::plan(&TOPOLOGY, &Caller::default(), <_>::default(), call) {
                    let _ = pb::Rejection::from(rejection);
                }
            }
        }
    }
}
