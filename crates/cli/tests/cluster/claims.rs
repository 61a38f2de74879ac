//! `kv.claim`, through every front.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_client::{Verdict, WithSeats};
use ledgerline_model::{NodeId, Op, Outcome, Reason, Text, Transaction, TxnId};
use serde_json::{Value, json};

use crate::client_commands::ledgerline;
use crate::harness::*;
use crate::http::Http;

async fn load(cluster: &Cluster, keys: impl IntoIterator<Item = String>) {
    let puts = Vec::from_iter(keys.into_iter().map(|key| seats().put("A", key, "free").into()));
    for ops in puts.chunks(4_000) {
        cluster.commit(ops.to_vec()).await;
    }
}

fn row(name: &str, seats: u32) -> impl Iterator<Item = String> {
    (1..=seats).map(move |number| format!("{name}-{number:02}"))
}

fn claim(more: Value) -> Value {
    let mut claim = json!({"op": "kv.claim", "store": "seats", "partition": "A", "count": 2,
        "from": "free", "value": "ann"});
    claim.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    claim
}

fn order(body: Value) -> Value {
    json!({"op": "doc.put", "store": "orders", "partition": "ann", "key": "1", "body": body})
}

fn timer(ops: Value) -> Value {
    json!({"op": "timer.set", "store": "seats", "partition": "ann", "key": "1", "after_ms": 1, "ops": ops})
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_front_tells_the_same_seats_and_so_does_a_restarted_cluster() {
    let cluster = Cluster::small().await;
    load(&cluster, row("C", 7)).await;
    let (http, id) = (Http::to(&cluster, NodeId(0)), TxnId::generate());
    let list_in = json!({"list_in": {"op": 1, "field": "seats"}});
    let sale = json!({"id": id, "ops": [claim(list_in), order(json!({"total": 90}))]});
    let (status, sold) = http.commit(sale.clone());
    assert_eq!((status, &sold["claimed"]), (200, &json!(["C-01", "C-02"])), "{sold}");
    let read = json!({"op": "doc.get", "store": "orders", "partition": "ann", "key": "1"});
    assert_eq!(http.read(read)["body"], json!({"seats": ["C-01", "C-02"], "total": 90}));

    let plain = json!({"ops": [order(json!(1))]});
    let batch = json!({"transactions": [sale, {"ops": [claim(json!({}))]}, plain]});
    let results = http.post("/v1/batch", batch).1["results"].take();
    let claimed = [0, 1, 2].map(|at| results[at].get("claimed").cloned());
    assert_eq!(claimed, [Some(sold["claimed"].clone()), Some(json!(["C-03", "C-04"])), None]);
    let next = json!({"ops": [claim(json!({}))], "timeout_ms": 60_000});
    assert!(ledgerline(&cluster, "send -", &next, 0).ends_with(", claiming C-05 C-06\n"));
    let (status, told) = http.commit(next);
    assert_eq!((status, &told["reason"], &told["op"]), (409, &json!("none_left"), &json!(0)));

    cluster.kill_all();
    cluster.start_all().unwrap();
    let resolved = cluster.client.resolve_claim(id).await.unwrap();
    assert_eq!(json!(resolved.claimed), sold["claimed"]);
    assert_eq!(cluster.client.lookup_claim(id).await.unwrap(), Some(resolved));
    assert_eq!(http.commit(sale.clone()), (200, sold.clone()));
    assert_eq!(http.resolve(id), (200, sold.clone()));
    let looked_up = ledgerline(&cluster, &format!("lookup {id} --json"), &Value::Null, 0);
    assert_eq!(looked_up.parse::<Value>().unwrap(), sold);
    let mut other = sale;
    other["ops"][0]["count"] = 1.into();
    assert_eq!(http.commit(other).0, 422);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bad_claim_is_rejected_by_its_field_and_changes_nothing() {
    let cluster = Cluster::small().await;
    load(&cluster, row("C", 2)).await;
    let (http, good) = (Http::to(&cluster, NodeId(0)), claim(json!({})));
    let listing = |op: u32| claim(json!({"list_in": {"op": op, "field": "seats"}}));
    let with_checks = |count| {
        let check = json!({"op": "kv.check", "store": "seats", "partition": "A", "key": "x"});
        Value::from([vec![good.clone()], vec![check; count]].concat())
    };
    for (ops, status, field) in [
        (json!([order(json!({})), good]), 400, "ops[1].op"),
        (json!([good, good]), 400, "ops[1].op"),
        (json!([timer(json!([good]))]), 400, "ops[0].ops[0].op"),
        (json!([claim(json!({"count": 0}))]), 400, "ops[0].count"),
        (json!([claim(json!({"count": 33}))]), 400, "ops[0].count"),
        (json!([claim(json!({"count": -1}))]), 400, "ops[0].count"),
        (json!([claim(json!({"value": "free"}))]), 400, "ops[0].value"),
        (json!([claim(json!({"store": "orders"}))]), 400, "ops[0].store"),
        (json!([claim(json!({"key": "C-01"}))]), 400, "ops[0].key"),
        (json!([listing(0)]), 400, "ops[0].list_in.op"),
        (json!([listing(2), order(json!({}))]), 400, "ops[0].list_in.op"),
        (json!([listing(1), order(json!([]))]), 400, "ops[0].list_in.op"),
        (json!([listing(1), order(json!({"seats": null}))]), 400, "ops[0].list_in.field"),
        (json!([claim(json!({"release_in": 1})), order(json!({}))]), 400, "ops[0].release_in"),
        (json!([good, timer(json!([]))]), 400, "ops[1].ops"),
        (json!([claim(json!({"from": "x".repeat(257)}))]), 413, "ops[0].from"),
        (json!([claim(json!({"value": "x".repeat(257)}))]), 413, "ops[0].value"),
        (with_checks(64), 413, "ops"),
        (json!([good, order("x".repeat(64 << 10).into())]), 413, "ops"),
    ] {
        let (got, told) = http.commit(json!({"ops": ops}));
        assert_eq!((got, &told["field"]), (status, &json!(field)), "{told}");
    }
    let (status, told) = http.commit(json!({"ops": [good], "snapshot": "0000010000000001"}));
    assert_eq!((status, &told["field"]), (400, &json!("snapshot")));
    assert_eq!(http.commit(json!({"ops": with_checks(63)})).1["claimed"], json!(["C-01", "C-02"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hold_that_lapses_is_sold_again() {
    let cluster = Cluster::small().await;
    load(&cluster, row("C", 3)).await;
    let hold = vec![
        seats().claim("A", 3, "free", "ann").release_in(1).into(),
        seats().set_timer("ann", "cart", Duration::from_millis(100), Vec::new()),
    ];
    let held = cluster.client.claim(hold).await.unwrap().claimed;
    assert_eq!(held, Vec::from_iter(row("C", 3).map(Text::from)));
    let sold = eventually("the hold to lapse", async || {
        let told = cluster.client.claim(vec![seats().claim("A", 3, "free", "bob").into()]).await;
        Some(told.unwrap().claimed).filter(|it| !it.is_empty())
    });
    assert_eq!(sold.await, held);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racers_get_every_seat_once_and_the_rest_hear_none_left() {
    let cluster = Cluster::small().await;
    load(&cluster, ["A", "B", "C", "D", "E"].into_iter().flat_map(|it| row(it, 20))).await;
    let race = (0..2_000).map(async |buyer| {
        loop {
            let ops: Vec<Op> = vec![seats().claim("A", 4, "free", buyer.to_string()).into()];
            let WithSeats { outcome, claimed, .. } =
                cluster.client.claim(Transaction::new(ops)).await.unwrap();
            match outcome.outcome() {
                Some(Outcome::Aborted { reason, .. }) if reason.is_transient() => {}
                _ => break (buyer, outcome, claimed),
            }
        }
    });
    let mut sold = BTreeSet::new();
    for (buyer, verdict, claimed) in join_all(race).await {
        if claimed.is_empty() {
            assert_eq!(verdict, Verdict::Aborted { reason: Reason::NoneLeft, op: Some(0) });
        }
        for key in claimed {
            assert_eq!(text(&cluster.get(seats().get("A", &key)).await), Some(&*buyer.to_string()));
            assert!(sold.insert(key));
        }
    }
    assert_eq!(sold.len(), 100);
}
