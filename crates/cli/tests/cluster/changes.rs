//! The change feed, through the client, HTTP and the command.

use ledgerline_client::{Client, Credentials, Error};
use ledgerline_model::access::{Grant, Permission};
use ledgerline_model::{Outcome, Rejection, Timestamp};
use serde_json::{Value, json};

use crate::harness::*;
use crate::sales::{Load, checkout, open_shop};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_consumer_gets_every_sale_once_and_in_order_while_coordinators_are_killed() {
    let cluster = Cluster::small().await;
    let (mut feed, last) =
        (cluster.client.changes(Timestamp::default()), seats().delete("the", "end"));
    let (last, end) = (vec![last.clone().into()], vec![last.into()]);
    let consumer = tokio::spawn(async move {
        let mut heard = Vec::<ledgerline_model::Committed>::new();
        while heard.last().is_none_or(|it| it.ops != end) {
            heard.extend(feed.next().await.unwrap().transactions);
        }
        heard
    });
    let load = Load::start(&cluster).await;
    for &node in cluster.topology().coordinators() {
        cluster.kill(node);
        load.sell(500).await;
        cluster.start_node(node).unwrap();
        cluster.wait_ready().unwrap();
    }
    let mut sales = Vec::new();
    for record in load.stop().await {
        let outcome = match record.verdict.outcome() {
            Some(outcome) => outcome,
            None => cluster.client.resolve(record.id).await.unwrap(),
        };
        if let Outcome::Committed(at) = outcome {
            sales.push((at, record.id, checkout(record.sale)));
        }
    }
    sales.sort_by_key(|(at, ..)| *at);
    cluster.commit(last).await;
    let heard = consumer.await.unwrap();
    // The first two opened the accounts.
    let between = heard[2..heard.len() - 1].iter().map(|it| (it.timestamp, it.id, it.ops.clone()));
    assert!(between.eq(sales));

    cluster.restart_all().unwrap();
    let printed = cluster.run(&["changes", "--after", &heard[0].timestamp.to_string()]).unwrap();
    let ids = printed.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()["id"].take());
    assert!(ids.eq(heard[1..].iter().map(|it| json!(it.id))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operations_come_back_over_http_as_they_were_sent() {
    let cluster = Cluster::small().await;
    let url = cluster.url(cluster.topology().coordinators()[1]);
    let (store, partition, key, large) = ("seats", "a\"b", "é", "9007199254740993");
    let ops = json!([
        {"op": "ledger.open", "store": "payments", "account": "bank", "overdraft": true},
        {"op": "ledger.open", "store": "payments", "account": "ann"},
        {"op": "kv.put", "store": store, "partition": partition, "key": key, "value": "1", "if": "absent"},
        {"op": "doc.put", "store": "orders", "partition": "ann", "key": "1", "body": {"a": [1.5]}},
        {"op": "ledger.transfer", "store": "payments", "from": "bank", "to": "ann", "amount": 5, "memo": ""},
        {"op": "kv.check", "store": store, "partition": partition, "key": key, "if": {"equals": "1"}},
        {"op": "kv.delete", "store": store, "partition": partition, "key": key, "if": "present"},
        {"op": "kv.add", "store": store, "partition": partition, "key": "n", "delta": -2, "min": -9, "max": 0},
        {"op": "kv.check", "store": store, "partition": partition, "key": "n", "if": {"equals": -2}},
        {"op": "ledger.transfer", "store": "payments", "from": "bank", "to": "ann", "amount": large},
        {"op": "kv.add", "store": store, "partition": partition, "key": "m", "delta": large, "min": "-9007199254740992", "max": large},
        {"op": "kv.add", "store": store, "partition": partition, "key": "m", "delta": -9007199254740991_i64, "if": {"equals_counter": large}},
        {"op": "doc.patch", "store": "orders", "partition": "ann", "key": "1", "body": {"a": null}},
        {"op": "doc.check", "store": "orders", "partition": "ann", "key": "1", "if": {"equals": {}}},
        {"op": "doc.delete", "store": "orders", "partition": "ann", "key": "1"},
    ]);
    let body = |mut it: ureq::http::Response<ureq::Body>| -> Value {
        serde_json::from_str(&it.body_mut().read_to_string().unwrap()).unwrap()
    };
    let sent = body(
        ureq::post(format!("{url}/v1/transactions")).send(json!({"ops": ops}).to_string()).unwrap(),
    );
    cluster.commit(vec![seats().put("A", "1", "").into()]).await;
    let page = |query: &str| ureq::get(format!("{url}/v1/changes?{query}")).call().map(body);

    let first = page("limit=1").unwrap();
    assert_eq!(
        first["transactions"],
        json!([{"id": sent["id"], "timestamp": sent["timestamp"], "ops": ops}])
    );
    let next = |earlier: &Value, more| {
        page(&format!("after={}{more}", earlier["through"].as_str().unwrap())).unwrap()
    };
    let second = next(&first, "");
    assert_eq!(
        (second["transactions"].as_array().unwrap().len(), &second["through"]),
        (1, &second["latest"])
    );
    let idle = next(&second, "&wait_ms=200");
    assert!(
        idle["transactions"] == json!([]) && idle["through"].as_str() > second["through"].as_str()
    );
    assert_eq!(page("after=now").unwrap()["transactions"], json!([]));
    for bad in
        ["after=ffffffffffffffff", "after=1", "limit=0", "wait_ms=30001", "stores=gifts", "since=1"]
    {
        assert!(matches!(page(bad), Err(ureq::Error::StatusCode(400))), "{bad}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_hears_only_of_the_stores_that_it_may_read_and_only_until_it_is_revoked() {
    let cluster = Cluster::secure().await;
    open_shop(&cluster).await;
    cluster.commit(checkout(1)).await;
    let permissions = vec![Permission::Read("orders".into()), Permission::Write("payments".into())];
    let grant = Grant { app: "mailer".into(), permissions };
    let (token, id) = cluster.client.create_token(&grant).await.unwrap();
    let credentials = Credentials { token: Some(token), ..Default::default() };
    let mailer = Client::new_as(cluster.topology().clone(), credentials).with_timeout(PATIENCE);
    let mut feed = mailer.changes(Timestamp::default());
    let page = eventually("the token to be known", async || feed.next().await.ok()).await;
    assert_eq!(Vec::from_iter(page.transactions.into_iter().map(|it| it.ops)), [&checkout(1)[2..]]);
    let denied = mailer.changes(Timestamp::default()).of_stores(&["payments"]).next().await;
    assert!(matches!(denied, Err(Error::Rejected(Rejection::Forbidden(_)))), "{denied:?}");
    cluster.client.revoke_token(&id).await.unwrap();
    let end = eventually("the feed to end", async || feed.next().await.err()).await;
    assert_eq!(end, Rejection::Unauthenticated.into());
}
