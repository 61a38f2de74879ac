//! Every part of a request is either honoured or rejected.

use std::sync::Mutex;
use std::time::Duration;

use axum::http::request::Builder;
use ledgerline_model::Rejection;
use ledgerline_proto::codec;
use tonic::{Code, Status};

use super::{trust::api, *};
use crate::{inputs, routes};

const ID: &str = "01a3185c-5000-7cc3-98c4-dc0c0c07398f";
const OTHER_ID: &str = "01a3185c-5000-7cc3-98c4-dc0c0c073990";
/// Field 99, with the number 1.
const UNKNOWN_FIELD: [u8; 3] = [0x98, 0x06, 1];

#[derive(Debug, PartialEq)]
enum Fate {
    /// The node was asked, about this id if about any.
    Begun(Option<String>),
    /// With this HTTP status or gRPC code, and this field at fault.
    Rejected(u16, String),
}

fn begun_under(id: &str) -> Fate {
    Fate::Begun(Some(id.into()))
}

fn rejected(path: &str, field: &str) -> Fate {
    Fate::Rejected(if is_grpc(path) { Code::InvalidArgument as u16 } else { 400 }, field.into())
}

fn is_grpc(path: &str) -> bool {
    path.starts_with("/grpc.") || path.starts_with("/ledgerline.")
}

fn to(method: &str, path: &str) -> Builder {
    let request = Request::builder().method(method).uri(path);
    if is_grpc(path) { request.header(CONTENT_TYPE, "application/grpc") } else { request }
}

async fn fate(request: Builder, body: impl Into<Body>) -> Fate {
    let asked = Arc::new(Mutex::new(None));
    let noted = asked.clone();
    let api = api(TOPOLOGY.clone(), move |request| {
        *noted.lock().unwrap() = Some(request.txn().map(|txn| txn.id.to_string()));
        protocol::Response::Unavailable(protocol::Unavailable::Overloaded)
    });
    let mut request = request.body(body.into()).unwrap();
    inputs::sift(&mut request, 512);
    let (head, body) = router(api).oneshot(request).await.unwrap().into_parts();
    if let Some(id) = asked.lock().unwrap().take() {
        return Fate::Begun(id);
    }
    if let Some(status) = Status::from_header_map(&head.headers) {
        let field = status.message().split(':').next().unwrap();
        return Fate::Rejected(status.code() as u16, field.into());
    }
    let body = to_bytes(body, usize::MAX).await.unwrap();
    let problem: Value = serde_json::from_slice(&body).unwrap_or_default();
    Fate::Rejected(head.status.as_u16(), problem["field"].as_str().unwrap_or_default().into())
}

fn without_id() -> String {
    EVERYTHING.replace(&format!(r#""id": "{ID}", "#), "")
}

#[tokio::test(start_paused = true)]
async fn the_id_may_be_in_a_header_unless_the_request_names_another() {
    let (http, grpc) = ("/v1/transactions", "/ledgerline.v1.Ledgerline/Commit");
    let commit = pb::CommitRequest::from(everything());
    let about = framed(&pb::IdRequest { id: commit.id.clone(), timeout_ms: 0 }.encode_to_vec());
    let nameless = framed(&pb::CommitRequest { id: Vec::new(), ..commit.clone() }.encode_to_vec());
    for (path, body) in [(http, without_id().into()), (grpc, nameless)] {
        let with = |name: &str, value: &str| to("POST", path).header(name, value);
        for request in [
            with("Idempotency-Key", ID),
            with("Idempotency-Key", &format!("\"{ID}\"")),
            with("X-Idempotency-Key", ID),
        ] {
            assert_eq!(fate(request, body.clone()).await, begun_under(ID));
        }
        for request in [
            with("Idempotency-Key", "order-17"),
            with("Idempotency-Key", ""),
            with("Idempotency-Key", ID).header("Idempotency-Key", OTHER_ID),
            with("Idempotency-Key", ID).header("X-Idempotency-Key", OTHER_ID),
        ] {
            assert_eq!(fate(request, body.clone()).await, rejected(path, "idempotency-key"));
        }
    }
    for (method, path, body) in [
        ("POST", http, EVERYTHING.into()),
        ("POST", grpc, framed(&commit.encode_to_vec())),
        ("GET", &format!("{http}/{ID}"), Vec::new()),
        ("POST", &format!("{http}/{ID}/resolve"), b"{}".into()),
        ("POST", "/ledgerline.v1.Ledgerline/Lookup", about.clone()),
        ("POST", "/ledgerline.v1.Ledgerline/Resolve", about),
    ] {
        let under = |id| fate(to(method, path).header("Idempotency-Key", id), body.clone());
        assert_eq!(under(ID).await, begun_under(ID));
        assert_eq!(under(OTHER_ID).await, rejected(path, "idempotency-key"));
    }
}

#[tokio::test(start_paused = true)]
async fn every_route_rejects_the_parameters_headers_and_body_that_it_would_not_honour() {
    let api = Api::new(TOPOLOGY.clone(), NodeId(0), channel(|| ()).0);
    let paths = routes::all(&api).map(|it| it.path.replace("{id}", ID).replace(['{', '}'], ""));
    for path in Vec::from_iter(paths) {
        for method in ["GET", "POST", "PUT", "DELETE"] {
            if matches!(fate(to(method, &path), "").await, Fate::Rejected(405, _)) {
                continue;
            }
            for query in [&format!("id={ID}"), "colour=red", "timeout_ms=1&timeout_ms=2"] {
                let got = fate(to(method, &format!("{path}?{query}")), "").await;
                assert_eq!(got, rejected(&path, "query"), "{method} {path}?{query}");
            }
            for name in ["idempotency-key", "idempotency-token", "ledgerline-snapshot", "if-match"]
            {
                let got = fate(to(method, &path).header(name, "1"), "").await;
                assert_eq!(got, rejected(&path, name), "{method} {path}");
            }
            if !is_grpc(&path) {
                let got = fate(to(method, &path), r#"{"colour": "red"}"#).await;
                assert!(matches!(got, Fate::Rejected(400, _)), "{method} {path}: {got:?}");
            }
        }
    }
    let read = to("POST", "/v1/reads").header("Idempotency-Key", ID);
    assert_eq!(fate(read, only_reads()).await, rejected("/v1/reads", "idempotency-key"));
}

#[tokio::test]
async fn a_header_for_an_id_is_rejected_however_its_words_are_joined() {
    for name in ["transaction_id", "transactionid", "x_transaction_id", "x-txnid", "tx-id"] {
        let got = fate(to("POST", "/v1/transactions").header(name, ID), "{}").await;
        assert_eq!(got, rejected("/v1/transactions", name));
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_in_another_encoding_is_called_that() {
    let commit = || to("POST", "/v1/transactions");
    let unreadable = |field: &str| Fate::Rejected(415, field.into());
    let (gzip, accented) = (&b"\x1f\x8b\x08\x00"[..], EVERYTHING.replace(r#""m""#, r#""é""#));
    let wide = Vec::from_iter(EVERYTHING.encode_utf16().flat_map(u16::to_le_bytes));
    let latin = || commit().header(CONTENT_TYPE, "application/json; charset=ISO-8859-1");
    let utf_8 = commit().header(CONTENT_TYPE, "application/json; charset=\"UTF-8\"");

    let declared = commit().header("Content-Encoding", "gzip");
    assert_eq!(fate(declared, gzip).await, unreadable("content-encoding"));
    assert_eq!(fate(commit(), gzip).await, Fate::Rejected(400, "body".into()));
    assert_eq!(fate(commit(), wide).await, Fate::Rejected(400, "body".into()));
    assert_eq!(fate(latin(), accented.clone()).await, unreadable("content-type"));
    assert_eq!(fate(latin(), EVERYTHING).await, begun_under(ID));
    assert_eq!(fate(utf_8, accented).await, begun_under(ID));
    assert_eq!(fate(commit(), format!("\u{feff}{EVERYTHING}")).await, begun_under(ID));
    for path in ["Commit", "Stream"].map(|it| format!("/ledgerline.v1.Ledgerline/{it}")) {
        let got = fate(to("POST", &path).header("grpc-encoding", "gzip"), "").await;
        assert_eq!(got, rejected(&path, "grpc-encoding"));
    }
}

/// The message, with `inner` as its field `tag`.
fn with_field(mut message: Vec<u8>, tag: u32, inner: Vec<u8>) -> Vec<u8> {
    prost::encoding::bytes::encode(tag, &inner, &mut message);
    message
}

#[tokio::test(start_paused = true)]
async fn a_server_rejects_an_unknown_protobuf_field_and_a_client_skips_it() {
    let path = "/ledgerline.v1.Ledgerline/Commit";
    let commit = pb::CommitRequest::from(everything());
    let whole = commit.encode_to_vec();
    let put = with_field(commit.ops[0].encode_to_vec(), 2, UNKNOWN_FIELD.into());
    for odd in [[&whole[..], &UNKNOWN_FIELD].concat(), with_field(whole.clone(), 2, put)] {
        assert_eq!(fate(to("POST", path), framed(&odd)).await, rejected(path, "request"));
        assert!(codec::decode::<pb::CommitRequest>(&odd[..]).is_ok());
        let call = Call { tag: 1, timeout_ms: 0, request: Some(Encoded::Commit(odd.into())) };
        let planned = stream::plan(&TOPOLOGY, &Caller::default(), <_>::default(), call);
        assert!(matches!(planned, Err(Denial::Rejected(Rejection::Invalid(_)))));
    }
    assert_eq!(fate(to("POST", path), framed(&whole).repeat(2)).await, rejected(path, "request"));

    let call = Call { tag: 7, timeout_ms: 0, request: Some(Encoded::Commit(whole.into())) };
    let calls = pb::Calls { calls: vec![call.clone()] }.encode_to_vec();
    let mixed = with_field(calls.clone(), 1, [&call.encode_to_vec()[..], &UNKNOWN_FIELD].concat());
    let emptied = Call { request: None, ..call.clone() };
    assert_eq!(codec::decode_calls(mixed.into()), Ok(vec![call.clone(), emptied]));
    assert_eq!(codec::decode_calls([&calls[..], &UNKNOWN_FIELD].concat().into()), Ok(vec![call]));
}

#[test]
fn a_request_on_a_stream_keeps_its_own_timeout_unless_its_call_has_one() {
    let commit = pb::CommitRequest { timeout_ms: 70, ..everything().into() }.encode_to_vec();
    for (timeout_ms, expected) in [(0, 70), (30, 30)] {
        let request = Some(Encoded::Commit(commit.clone().into()));
        let letter = stream::plan(
            &TOPOLOGY,
            &Caller::default(),
            <_>::default(),
            Call { tag: 1, timeout_ms, request },
        );
        assert_eq!(letter.unwrap().timeout, Duration::from_millis(expected));
    }
}

#[test]
fn an_integer_in_a_string_means_the_same_if_it_is_spelled_as_a_number_is() {
    let respelled = EVERYTHING
        .replace(r#"-1, "min": 0, "max": 9"#, r#""-1", "min": "0", "max": "9""#)
        .replace(r#"{"equals": -3}"#, r#"{"equals_counter": "-3"}"#);
    let with_amount = |text: &str| {
        let body = respelled.replace(r#""amount": 5"#, &format!(r#""amount": "{text}""#));
        requests::commit(body.as_bytes()).map(|it| it.0).map_err(|it| it.field)
    };
    assert_eq!(with_amount("5"), Ok(everything()));
    for text in ["", " 5", "+5", "05", "5.0", "5e0", "5n", "5,000", "9223372036854775808"] {
        assert_eq!(with_amount(text), Err("ops[5].amount".into()), "{text}");
    }
}
