//! `POST /v1/batch`, with the node played by the test.

use ledgerline_model::{Outcome, Reason, Timestamp};
use ledgerline_protocol::{Response, Unavailable};

use super::*;

fn sale(id: TxnId) -> Value {
    json!({"id": id, "ops": [{"op": "ledger.open", "store": "payments", "account": "a"}]})
}

fn sales(count: usize) -> Value {
    json!({"transactions": Vec::from_iter((0..count).map(|_| sale(TxnId::generate())))})
}

async fn in_lines(node: &NodeHandle, batch: &Value) -> Body {
    let request = Request::post("/v1/batch").header("accept", "application/x-ndjson");
    let router = router(Api::new(TOPOLOGY.clone(), NodeId(0), node.clone()));
    router.oneshot(request.body(Body::from(batch.to_string())).unwrap()).await.unwrap().into_body()
}

async fn next_line(lines: &mut Body) -> Option<Value> {
    let line = lines.frame().await?.unwrap().into_data().unwrap();
    Some(serde_json::from_slice(line.strip_suffix(b"\n").unwrap()).unwrap())
}

fn each(answer: &Value, field: &str) -> Value {
    answer["results"].as_array().unwrap().iter().map(|result| result[field].clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn each_transaction_has_its_own_result_in_its_own_place() {
    let ((node, mut inbox), ids) = (channel(|| ()), [(); 4].map(|()| TxnId::generate()));
    let mut transactions = Vec::from(ids.map(sale));
    transactions[1]["ops"][0]["account"] = "".into();
    transactions.push(json!(7));
    let answer = async {
        tokio::time::sleep(limits::TIMEOUT_DEFAULT / 2).await;
        let responses = [
            Response::Decided(Outcome::Committed(Timestamp(9))),
            Response::Decided(Outcome::Aborted { reason: Reason::Busy, op: None }),
            Response::Unavailable(Unavailable::Stalled),
        ];
        let turn = Vec::from_iter(inbox.drain().map(|(id, ..)| id).zip(responses));
        inbox.respond(turn.into_iter().rev());
    };
    let body = json!({"transactions": transactions}).to_string();
    let ((status, _, told), ()) = tokio::join!(post_to(node, "/v1/batch", body), answer);
    assert_eq!((status, each(&told, "status")), (200, json!([200, 400, 409, 503, 400])));
    assert_eq!(each(&told, "id"), json!([ids[0], ids[1], ids[2], ids[3], null]));
    assert_eq!(each(&told, "field"), json!([null, "ops[0].account", null, null, "body"]));
    let outcomes = json!(["committed", "rejected", "aborted", "unknown", "rejected"]);
    assert_eq!(each(&told, "outcome"), outcomes);
    assert_eq!(told["results"][0]["timestamp"], json!(Timestamp(9)));
    assert_eq!(told["results"][2]["reason"], "busy");
}

#[tokio::test(start_paused = true)]
async fn in_lines_a_stuck_transaction_holds_up_no_other_and_ends_as_unknown() {
    let ((node, mut inbox), mut batch) = (channel(|| ()), sales(2));
    (batch["timeout_ms"], batch["transactions"][1]["timeout_ms"]) = (70.into(), 30.into());
    let mut lines = in_lines(&node, &batch).await;
    let turn = Vec::from_iter(inbox.drain());
    assert!(turn.iter().map(|(.., timeout)| timeout.as_millis()).eq([70, 30]));
    inbox.respond([(turn[1].0, Response::Decided(Outcome::Committed(Timestamp(9))))]);
    assert_eq!(each(&next_line(&mut lines).await.unwrap(), "index"), json!([1]));
    let last = next_line(&mut lines).await.unwrap();
    assert_eq!(each(&last, "id"), json!([batch["transactions"][0]["id"]]));
    assert_eq!((each(&last, "status"), next_line(&mut lines).await), (json!([504]), None));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_without_an_id_is_given_one_once_the_node_knows_the_date() {
    let ((node, mut inbox), mut batch) = (channel(|| ()), sales(1));
    batch["transactions"][0]["id"].take();
    let learn = async {
        tokio::time::sleep(limits::TIMEOUT_DEFAULT / 2).await;
        inbox.set_date(Some(1 << 40));
    };
    let ((.., told), ()) = tokio::join!(post_to(node, "/v1/batch", batch.to_string()), learn);
    let id: TxnId = told["results"][0]["id"].as_str().unwrap().parse().unwrap();
    assert_eq!(id.unix_ms() >> 20, 1 << 20);
}

#[tokio::test]
async fn a_batch_that_is_wrong_as_a_whole_begins_nothing() {
    let (node, mut inbox) = channel(|| ());
    let one = [sale(TxnId::generate())];
    for (batch, expected, field) in [
        (sales(BATCH_CALLS + 1), 413, json!("transactions")),
        (json!({"transactions": one, "id": TxnId::generate()}), 400, json!("id")),
        (json!({"transactions": one, "timeout_ms": 0}), 400, json!("timeout_ms")),
        (json!(one), 400, json!("body")),
        (sales(0), 200, Value::Null),
    ] {
        let (status, _, told) = post_to(node.clone(), "/v1/batch", batch.to_string()).await;
        assert_eq!((status, &told["field"], inbox.drain().count()), (expected, &field, 0));
    }
}

#[tokio::test]
async fn a_crowded_node_turns_away_what_is_beyond_a_batchs_window() {
    let ((node, _inbox), mut batch, mut crowd) = (channel(|| ()), sales(BATCH_CALLS), Vec::new());
    batch["timeout_ms"] = 60_000.into();
    for _ in 0..5 {
        crowd.push(in_lines(&node, &batch).await);
    }
    let told = next_line(&mut crowd[4]).await.unwrap();
    let (turned_away, window) = (told["results"].as_array().unwrap(), &told["window"]);
    let (taken, window) = (BATCH_CALLS - turned_away.len(), window.as_u64().unwrap() as usize);
    assert!((window..2 * window).contains(&taken), "{taken} for a window of {window}");
    for (index, result) in (taken..).zip(turned_away) {
        let id = &batch["transactions"][index]["id"];
        assert_eq!((&result["status"], &result["id"]), (&json!(503), id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reserved_name_anywhere_in_a_transaction_fails_only_that_one() {
    let reserved = r#"{"$serde_json::private::RawValue": "1"}"#;
    let put = r#"{"ops": [{"op": "doc.put", "store": "orders", "partition": "p", "key": "k", "#;
    let bad = [
        (format!(r#"{put} "body": {{"notes": {reserved}}}}}]}}"#), "ops[0].body"),
        (format!(r#"{put} "body": 1, "if": {{"equals": {reserved}}}}}]}}"#), "ops[0].if.equals"),
        (format!(r#"{{"ops": [{reserved}]}}"#), "ops[0].op"),
        (reserved.into(), "$serde_json::private::RawValue"),
    ];
    for (bad, field) in bad {
        let (node, mut inbox) = channel(|| ());
        inbox.set_date(Some(TxnId::generate().unix_ms()));
        let answer = async {
            tokio::time::sleep(limits::TIMEOUT_DEFAULT / 2).await;
            let committed = || Response::Decided(Outcome::Committed(Timestamp(9)));
            let turn = Vec::from_iter(inbox.drain().map(|(id, ..)| (id, committed())));
            inbox.respond(turn);
        };
        let body = format!(r#"{{"transactions": [{}, {bad}]}}"#, sale(TxnId::generate()));
        let ((status, _, told), ()) = tokio::join!(post_to(node, "/v1/batch", body), answer);
        assert_eq!(status, 200, "{told}");
        assert_eq!(each(&told, "status"), json!([200, 400]));
        assert_eq!(each(&told, "field"), json!([null, field]));
    }
}
