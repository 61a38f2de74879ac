//! What a client sends is what is kept, compared and read back, over either API.

use ledgerline_model::{Answer, Json, Op, Rejection, Transaction, TxnId};
use serde_json::{Value, json};

use crate::harness::{Cluster, committed, number, orders, payments};
use crate::http::{Http, assert_problem, op, start};

const ORDER: &str = r#"{"paid":4500,"seats":["A12"]}"#;

/// Commits one operation over HTTP, with `field` spelled exactly as `text`.
fn commit_text(http: &Http, mut operation: Value, field: &str, text: &str) -> (u16, Value) {
    operation[field] = "TEXT".into();
    let request = json!({"timeout_ms": 60_000, "ops": [operation]}).to_string();
    http.json("POST", "/v1/transactions", &request.replace(r#""TEXT""#, text))
}

async fn stored(cluster: &Cluster, key: &str) -> String {
    match cluster.get(orders().get("p", key)).await {
        Answer::Document(Some(found)) => found.value.0,
        other => panic!("{other:?}"),
    }
}

/// Most of these were once accepted, and then taken for "not an object" by the shard. The next patch
/// erased the order's other fields, and such a filter matched every document.
#[tokio::test]
async fn text_that_programs_would_read_differently_is_rejected_wherever_it_is_sent() {
    let (cluster, http) = start().await;
    cluster.commit(vec![orders().put("p", "o", Json(ORDER.into())).into()]).await;
    let too_deep = r#"{"a":"#.repeat(33) + "1" + &"}".repeat(33);
    for text in [
        r#"{"\ud83d":1}"#,
        r#"{"a":"\ude00"}"#,
        r#"{"metadata":{"!":null,"$serde_json::private::RawValue":"x"}}"#,
        r#"{"metadata":{"\u0024serde_json::private::Number":"1"}}"#,
        r#"{"paid":1,"paid":2}"#,
        r#"{"a":[{"b":1,"\u0062":2}]}"#,
        &too_deep,
    ] {
        let json = || Json(text.into());
        let by_grpc: [(Op, &str); 3] = [
            (orders().put("p", "o", json()).into(), "ops[0].body"),
            (orders().patch("p", "o", json()).into(), "ops[0].body"),
            (orders().delete("p", "o").if_equals(json()).into(), "ops[0].if.equals"),
        ];
        for (op, field) in by_grpc {
            let told = cluster.client.commit(vec![op]).await;
            let is_rejected = matches!(&told, Err(Rejection::Invalid(bad)) if bad.field == field);
            assert!(is_rejected, "{text}: {told:?}");
        }
        let told = cluster.client.read(vec![orders().scan("p").matching(json()).into()]).await;
        assert!(format!("{told:?}").contains("reads[0].where"), "{text}: {told:?}");
        for name in ["doc.put", "doc.patch"] {
            let told = commit_text(&http, op(name, json!({"key": "o"})), "body", text);
            assert_problem(told, 400, "ops[0].body");
        }
    }
    assert_eq!(stored(&cluster, "o").await, ORDER);
}

#[tokio::test]
async fn a_document_is_respelled_in_one_way_and_keeps_every_digit() {
    let (cluster, http) = start().await;
    let numbers = "[1E400,-0.0,1.10,0.1e-999,123456789012345678901234567890]";
    let sent =
        format!(r#" {{ "z": {numbers}, "\u0061": "\ud83d\ude00\/\u000A\u0000", "": null }} "#);
    let kept = format!(r#"{{"":null,"a":"😀/\n\u0000","z":{numbers}}}"#);
    cluster.commit(vec![orders().put("p", "grpc", Json(sent.clone())).into()]).await;
    assert_eq!(commit_text(&http, op("doc.put", json!({"key": "http"})), "body", &sent).0, 200);

    for key in ["grpc", "http"] {
        assert_eq!(stored(&cluster, key).await, kept);
        let get = json!({"timeout_ms": 60_000, "reads": [op("doc.get", json!({"key": key}))]});
        let (_, read) = http.send("POST", "/v1/reads", &get.to_string());
        assert!(read.contains(&format!(r#""body":{kept}"#)), "{read}");

        let patch = orders().patch("p", key, Json(r#"{"m": 1e0}"#.into()));
        cluster.commit(vec![patch.if_equals(Json(sent.clone())).into()]).await;
        assert_eq!(stored(&cluster, key).await, kept.replace(r#""z""#, r#""m":1e0,"z""#));
    }
}

#[tokio::test]
async fn a_commit_may_be_repeated_over_the_other_api() {
    let (cluster, http) = start().await;
    let put = orders().put("p", "o", Json(r#"{ "seats": ["\u004112"], "paid": 4500 }"#.into()));
    let transaction = Transaction::new(vec![put.into()]);
    let id = transaction.id;
    let at = committed(cluster.client.commit(transaction).await.unwrap());
    let put = op("doc.put", json!({"key": "o", "body": {"paid": 4500, "seats": ["A12"]}}));
    let (status, told) = http.commit(json!({"id": id, "ops": [put]}));
    assert_eq!((status, &told["timestamp"]), (200, &json!(at)));
}

/// With these notes the two payments had the same 64-bit digest, which took seconds to arrange.
#[tokio::test]
async fn a_payment_is_not_mistaken_for_one_that_was_made_to_collide_with_it() {
    let (cluster, http) = start().await;
    let open = |account| op("ledger.open", json!({"account": account, "overdraft": true}));
    http.commits(&[open("eve"), open("gala")]);
    let id = TxnId::generate();
    let pay = |amount: i64, note: &str| {
        let body = ".".repeat(16) + note + &".".repeat(30);
        http.commit(json!({"id": id, "ops": [
            op("ledger.transfer", json!({"from": "eve", "to": "gala", "amount": amount})),
            {"op": "doc.put", "store": "orders", "partition": "eve", "key": "o1", "body": body},
        ]}))
    };
    assert_eq!(pay(1, "3bebc38d424a7fe197313365c68bdcdab2c8e59758b6fa06b1f75952fb55568d").0, 200);
    let forged = pay(450_000, "38196edfff65b86482d9a0e208f15ed7723556d5d2db0d991ef9671d0a6d0ba7");
    assert_problem(forged, 422, "id");
    assert_eq!(number(&cluster.get(payments().balance("gala")).await), 1);
}
