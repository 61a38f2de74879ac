//! The HTTP API, as an application without a client library sees it.

use std::time::{SystemTime, UNIX_EPOCH};

use ledgerline_model::{NodeId, TxnId, limits};
use serde_json::{Value, json};

use crate::harness::{Cluster, PATIENCE, until};

pub struct Http(String);

impl Http {
    pub fn to(cluster: &Cluster, node: NodeId) -> Self {
        Self(format!("http://{}", cluster.topology().node(node).api))
    }

    pub fn send(&self, method: &str, path: &str, body: &str) -> (u16, String) {
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let request = ureq::http::Request::builder().method(method).uri(self.0.clone() + path);
        let response = agent.build().new_agent().run(request.body(body).unwrap()).unwrap();
        (response.status().as_u16(), response.into_body().read_to_string().unwrap())
    }

    pub fn json(&self, method: &str, path: &str, body: &str) -> (u16, Value) {
        let (status, text) = self.send(method, path, body);
        (status, serde_json::from_str(&text).unwrap_or_else(|_| panic!("{status}: {text}")))
    }

    fn get(&self, path: &str) -> (u16, Value) {
        self.json("GET", path, "")
    }

    pub fn post(&self, path: &str, mut body: Value) -> (u16, Value) {
        body.as_object_mut().unwrap().entry("timeout_ms").or_insert(patience_ms().into());
        self.json("POST", path, &body.to_string())
    }

    pub fn commit(&self, body: Value) -> (u16, Value) {
        self.post("/v1/transactions", body)
    }

    pub fn resolve(&self, id: TxnId) -> (u16, Value) {
        self.json(
            "POST",
            &format!("/v1/transactions/{id}/resolve?timeout_ms={}", patience_ms()),
            "",
        )
    }

    /// Returns the timestamp.
    #[track_caller]
    pub fn commits(&self, ops: &[Value]) -> Value {
        let (status, mut told) = self.commit(json!({"ops": ops}));
        assert_eq!((status, &told["outcome"]), (200, &json!("committed")), "{ops:?}: {told}");
        told["timestamp"].take()
    }

    /// The last operation is to blame.
    #[track_caller]
    fn aborts(&self, ops: &[Value], reason: &str) {
        let (status, told) = self.commit(json!({"ops": ops}));
        let op = ops.len() - 1;
        let (blamed, at) = (&ops[op], &told["at"]);
        let partitions = ["partition", "account", "from", "to"].map(|it| &blamed[it]);
        let is_its = at["partition"].is_string() && partitions.contains(&&at["partition"]);
        assert!(is_its && at["store"] == blamed["store"] && at["key"] == blamed["key"], "{told}");
        let aborted =
            json!({"id": told["id"], "outcome": "aborted", "reason": reason, "op": op, "at": at});
        assert_eq!((status, told), (409, aborted), "{ops:?}");
    }

    #[track_caller]
    pub fn read(&self, read: Value) -> Value {
        let (status, mut told) = self.post("/v1/reads", json!({"reads": [read]}));
        assert_eq!((status, &told["stale"]), (200, &json!(false)), "{told}");
        told["results"][0].take()
    }

    /// Follows `next` to the last page, and returns this field of each item.
    fn all(&self, mut scan: Value, field: &str) -> Value {
        let mut values = Vec::new();
        loop {
            let page = self.read(scan.clone());
            let items = page["items"].as_array().unwrap();
            assert!(items.len() as u64 <= scan["limit"].as_u64().unwrap());
            values.extend(items.iter().map(|item| item[field].clone()));
            if page["next"].is_null() {
                return values.into();
            }
            scan["after"] = page["next"].clone();
        }
    }
}

fn patience_ms() -> u64 {
    PATIENCE.as_millis() as u64
}

pub async fn start() -> (Cluster, Http) {
    let cluster = Cluster::small().await;
    let http = Http::to(&cluster, cluster.topology().coordinators()[0]);
    (cluster, http)
}

/// Fills in the store that goes with the operation's name, and one partition for all.
pub fn op(name: &str, mut fields: Value) -> Value {
    let store = match name.split_once('.').unwrap().0 {
        "kv" => "seats",
        "doc" => "orders",
        _ => "payments",
    };
    if store != "payments" {
        fields["partition"] = "p".into();
    }
    (fields["op"], fields["store"]) = (name.into(), store.into());
    fields
}

fn put(key: &str, value: &str) -> Value {
    op("kv.put", json!({"key": key, "value": value}))
}

fn get(key: &str) -> Value {
    op("kv.get", json!({"key": key}))
}

#[track_caller]
pub fn assert_problem((status, problem): (u16, Value), expected: u16, field: &str) {
    assert_eq!((status, &problem["field"]), (expected, &json!(field)), "{problem}");
}

#[tokio::test]
async fn keys_and_counters() {
    let (_cluster, http) = start().await;
    assert_eq!(http.read(get("a")), json!({"value": null, "version": null}));
    let first = http.commits(&[put("a", "old")]);
    let version = http.commits(&[put("c", "3"), put("a", "0"), put("a", "1"), put("b", "2")]);
    assert!(first.as_str() < version.as_str());
    assert_eq!(http.read(get("a")), json!({"value": "1", "version": version}));
    let (_, earlier) = http.post("/v1/reads", json!({"snapshot": first, "reads": [get("a")]}));
    let old = json!({"value": "old", "version": first});
    assert_eq!(earlier, json!({"snapshot": first, "results": [old], "stale": true}));

    let check = |key: &str, condition| op("kv.check", json!({"key": key, "if": condition}));
    for (holds, fails) in [
        (check("z", json!("absent")), check("a", json!("absent"))),
        (check("a", json!("present")), check("z", json!("present"))),
        (check("a", json!({"equals": "1"})), check("a", json!({"equals": 1}))),
        (check("a", json!({"version": version})), check("a", json!({"version": first}))),
    ] {
        http.commits(&[holds]);
        http.aborts(&[put("never", "x"), fails], "condition_failed");
    }
    http.commits(&[op("kv.delete", json!({"key": "b", "if": {"equals": "2"}})), put("d", "4")]);
    assert_eq!(http.all(op("kv.scan", json!({"limit": 2})), "key"), json!(["a", "c", "d"]));
    let item = json!({"key": "c", "value": "3", "version": version});
    assert_eq!(http.read(op("kv.scan", json!({"after": "a"})))["items"][0], item);

    let add = |delta: i64| op("kv.add", json!({"key": "n", "delta": delta, "min": 0, "max": 10}));
    http.commits(&[add(7), add(-2)]);
    http.aborts(&[add(6)], "out_of_bounds");
    http.aborts(&[add(-6)], "out_of_bounds");
    http.aborts(&[op("kv.add", json!({"key": "n", "delta": i64::MAX}))], "out_of_bounds");
    http.aborts(&[op("kv.add", json!({"key": "a", "delta": 1}))], "wrong_type");
    http.commits(&[check("n", json!({"equals": 5}))]);
    assert_eq!(http.read(get("n"))["value"], 5);
}

#[tokio::test]
async fn accounts_and_transfers() {
    let (_cluster, http) = start().await;
    let open = |account: &str| op("ledger.open", json!({"account": account}));
    let balance = |account: &str| http.read(op("ledger.balance", json!({"account": account})));
    let pay = |from: &str, to: &str, amount: i64| {
        op("ledger.transfer", json!({"from": from, "to": to, "amount": amount, "memo": "why"}))
    };
    let bank = op("ledger.open", json!({"account": "bank", "overdraft": true}));
    let (_, funded) = http.commit(json!({"ops": [bank, open("ann"), pay("bank", "ann", 100)]}));
    http.commits(&[open("bob"), pay("ann", "bob", 30), pay("ann", "bob", 20)]);

    http.aborts(&[open("ann")], "condition_failed");
    http.aborts(&[put("seat", "ann"), pay("ann", "bob", 51)], "insufficient_funds");
    http.aborts(&[pay("ann", "nobody", 1)], "unknown_account");
    http.aborts(&[pay("nobody", "ann", 1)], "unknown_account");
    http.aborts(&[pay("bank", "ann", i64::MAX)], "out_of_bounds");
    assert_eq!(http.read(get("seat"))["value"], Value::Null);
    assert_eq!(
        ["bank", "ann", "bob"].map(balance),
        [-100, 50, 50].map(|b| json!({"balance": b, "balance_text": b.to_string()}))
    );
    assert_eq!(balance("nobody"), json!({"balance": null}));

    let entries = op("ledger.entries", json!({"account": "ann", "limit": 1}));
    let time = http.read(entries.clone())["items"][0]["time"].clone();
    let date: ledgerline_model::Date = time.as_str().unwrap().parse().unwrap();
    let id: ledgerline_model::TxnId = funded["id"].as_str().unwrap().parse().unwrap();
    assert!(date.0.abs_diff(id.unix_ms()) < 10_000, "{time} is not the date of {id}");
    let first = json!({
        "transaction": funded["id"], "timestamp": funded["timestamp"], "time": time, "app": null,
        "amount": 100, "amount_text": "100", "counterparty": "bank", "memo": "why",
    });
    assert_eq!(http.read(entries.clone())["items"], json!([first]));
    assert_eq!(http.all(entries, "amount"), json!([100, -30, -20]));
}

#[tokio::test]
async fn documents() {
    let (_cluster, http) = start().await;
    let put = |key: &str, body| op("doc.put", json!({"key": key, "body": body, "if": "absent"}));
    let patch = |key: &str, body| op("doc.patch", json!({"key": key, "body": body}));
    let check = |condition| op("doc.check", json!({"key": "a", "if": condition}));
    let get = |key: &str| op("doc.get", json!({"key": key}));
    assert_eq!(http.read(get("a")), json!({"body": null, "version": null}));
    let first = http.commits(&[
        put("a", json!({"state": "held", "seat": {"row": 1, "side": "left"}})),
        put("b", json!({"state": "held"})),
        put("c", json!([1])),
    ]);
    http.aborts(&[put("a", json!(1))], "condition_failed");

    let paid = json!({"state": "paid"});
    let version = http.commits(&[
        patch("a", json!({"state": "paid", "seat": {"side": null}})),
        patch("d", paid.clone()),
    ]);
    let body = json!({"state": "paid", "seat": {"row": 1}});
    assert_eq!(http.read(get("a")), json!({"body": body, "version": version}));
    http.commits(&[check(json!({"equals": body})), check(json!({"version": version}))]);
    http.aborts(&[check(json!("present")), check(json!({"equals": paid}))], "condition_failed");
    http.aborts(&[check(json!({"version": first}))], "condition_failed");

    http.commits(&[op("doc.delete", json!({"key": "b", "if": "present"}))]);
    assert_eq!(http.all(op("doc.scan", json!({"limit": 2})), "key"), json!(["a", "c", "d"]));
    let filtered = op("doc.scan", json!({"limit": 1, "where": paid}));
    assert_eq!(http.all(filtered, "body"), json!([body, paid]));

    let digits = "[123456789012345678901234567890,0.10000000000000000001]";
    let ops = json!({"ops": [put("n", json!({"exact": "DIGITS"})), patch("n", paid)]}).to_string();
    assert_eq!(http.send("POST", "/v1/transactions", &ops.replace("\"DIGITS\"", digits)).0, 200);
    let (_, text) = http.send("POST", "/v1/reads", &json!({"reads": [get("n")]}).to_string());
    assert!(text.contains(digits), "{text}");
}

#[tokio::test]
async fn an_id_has_one_outcome_on_every_coordinator() {
    let (cluster, http) = start().await;
    let (id, unused) = (TxnId::generate(), TxnId::generate());
    let add = |id: TxnId, delta: i64| json!({"id": id, "ops": [op("kv.add", json!({"key": "n", "delta": delta}))]});
    let (status, told) = http.get(&format!("/v1/transactions/{id}"));
    assert_eq!((status, &told["outcome"]), (200, &json!("unknown")));

    let committed = http.commit(add(id, 1));
    assert_eq!((committed.0, &committed.1["id"]), (200, &json!(id)));
    let cancelled = json!({"id": unused, "outcome": "aborted", "reason": "cancelled", "op": null});
    for &node in cluster.topology().coordinators() {
        let http = Http::to(&cluster, node);
        assert_eq!(http.commit(add(id, 1)), committed);
        assert_eq!(http.get(&format!("/v1/transactions/{id}")), committed);
        assert_eq!(http.resolve(id), committed);
        assert_problem(http.commit(add(id, 2)), 422, "id");

        assert_eq!(http.resolve(unused), (200, cancelled.clone()));
        assert_eq!(http.commit(add(unused, 1)), (409, cancelled.clone()));
        assert_eq!(http.get(&format!("/v1/transactions/{unused}")), (200, cancelled.clone()));
    }

    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let week_ms = 7 * 24 * 3600 * 1000;
    let (old, early) =
        (TxnId::from_parts(now_ms - week_ms, 1), TxnId::from_parts(now_ms + week_ms, 1));
    assert_problem(http.commit(add(old, 1)), 410, "id");
    assert_problem(http.resolve(old), 410, "id");
    assert_problem(http.get(&format!("/v1/transactions/{old}")), 410, "id");
    assert_problem(http.commit(add(early, 1)), 400, "id");
    assert_problem(http.get("/v1/transactions/seven"), 400, "id");
    assert_eq!(http.read(get("n"))["value"], 1);
}

#[tokio::test]
async fn an_interactive_commit_carries_what_it_read() {
    let (_cluster, http) = start().await;
    let reads = json!([get("a"), op("doc.scan", json!({}))]);
    let (_, seen) = http.post("/v1/reads", json!({"reads": reads}));
    let based = |op| json!({"snapshot": seen["snapshot"], "reads": reads, "ops": [op]});
    assert_eq!(http.commit(based(put("b", "1"))).0, 200);

    http.commits(&[op("doc.put", json!({"key": "new", "body": {}}))]);
    let (status, told) = http.commit(based(put("b", "2")));
    assert_eq!((status, &told["reason"]), (409, &json!("conflict")));

    let unissued = json!({"snapshot": "7fffffffffffffff", "reads": reads});
    assert_problem(http.post("/v1/reads", unissued), 400, "snapshot");
    assert_eq!(http.read(get("b"))["value"], "1");
}

#[tokio::test]
async fn a_snapshot_expires() {
    let (cluster, http) = start().await;
    let mut file = cluster.topology().file().clone();
    file.retention.versions_s = 1;
    std::fs::write(cluster.cluster_file(), file.to_toml()).unwrap();
    cluster.restart_all().unwrap();
    let old = json!({"snapshot": http.commits(&[put("a", "old")]), "reads": [get("a")]});
    until("the snapshot to expire", async || {
        http.commits(&[put("a", "new")]);
        let (status, told) = http.post("/v1/reads", old.clone());
        assert!(status == 410 || told["results"][0]["value"] == "old", "{told}");
        status == 410
    })
    .await;
    assert_problem(http.post("/v1/reads", old), 410, "snapshot");
}

/// The decoder's own tests have every kind of bad input. These are those that involve a socket.
#[tokio::test]
async fn the_limits_can_be_reached_and_not_passed() {
    let (_cluster, http) = start().await;
    let mut ops: Vec<_> = (0..=limits::OPS).map(|key| put(&key.to_string(), "v")).collect();
    assert_problem(http.commit(json!({"ops": ops})), 413, "ops");
    let endless = put("0", &"x".repeat(3 * limits::REQUEST_BYTES));
    assert_problem(http.commit(json!({"ops": [endless]})), 413, "body");
    assert_problem(http.commit(json!({"ops": [put("0", "v"), put("", "v")]})), 400, "ops[1].key");
    assert_problem(http.commit(json!({"ops": []})), 400, "ops");
    assert_problem(http.json("POST", "/v1/reads", "{"), 400, "body");
    assert_eq!((http.get("/v1/reads").0, http.get("/v2").0), (405, 404));
    assert_eq!(http.read(get("0"))["value"], Value::Null);

    ops.pop();
    let (name, value) = ("k".repeat(limits::NAME_BYTES), "v".repeat(limits::VALUE_BYTES));
    ops[..15].iter_mut().for_each(|op| op["value"] = value[..200 << 10].into());
    ops[15] = put(&name, &value);
    http.commits(&ops);
    assert_eq!(http.read(get(&name))["value"], value);
    let keys = http.all(op("kv.scan", json!({"limit": limits::PAGE_ITEMS})), "key");
    assert_eq!(keys.as_array().unwrap().len(), limits::OPS);
}

#[tokio::test]
async fn without_a_majority_the_answer_is_unknown_and_never_aborted() {
    let (cluster, http) = start().await;
    let others = &cluster.topology().coordinators()[1..];
    others.iter().for_each(|&node| cluster.pause(node));
    let id = TxnId::generate();
    for (status, told) in [
        http.commit(json!({"id": id, "timeout_ms": 200, "ops": [put("a", "1")]})),
        http.get(&format!("/v1/transactions/{id}?timeout_ms=200")),
        http.json("POST", &format!("/v1/transactions/{id}/resolve?timeout_ms=200"), ""),
    ] {
        assert_eq!((status, &told["outcome"], &told["id"]), (504, &json!("unknown"), &json!(id)));
    }
    assert_eq!(http.post("/v1/reads", json!({"timeout_ms": 200, "reads": [get("a")]})).0, 504);
    until("it to be unready", async || http.send("GET", "/readyz", "").0 == 503).await;
    assert_eq!(http.send("GET", "/healthz", "").0, 200);

    others.iter().for_each(|&node| cluster.resume(node));
    let (status, told) = http.resolve(id);
    assert_eq!(status, 200, "{told}");
    assert_eq!(told["outcome"] == "committed", http.read(get("a"))["value"] == "1");
}

#[tokio::test]
async fn operators_see_metrics_status_and_who_holds_a_key() {
    let (cluster, http) = start().await;
    http.commits(&[put("a", "1")]);
    let pages =
        cluster.topology().nodes().map(|n| Http::to(&cluster, n).send("GET", "/metrics", ""));
    let pages: String = pages.map(|(_, page)| page).collect();
    let sum = |name: &str, label: &str| -> f64 {
        let samples = pages.lines().filter(|line| line.starts_with(name) && line.contains(label));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    assert_eq!(sum("ledgerline_committed_total{", ""), 1.0);
    assert_eq!(sum("ledgerline_phase_seconds_count{", "validate"), 1.0);
    assert_eq!(sum("ledgerline_transaction_seconds_bucket{", "+Inf"), 1.0);
    assert!(http.get("/openapi.json").1["paths"]["/v1/transactions"]["post"].is_object());

    let orders = cluster.group("orders-0").members;
    let store_node = Http::to(&cluster, orders[0]);
    assert_eq!(store_node.get("/v1/node").1["node"], orders[0].0);
    assert_eq!(store_node.commit(json!({})).0, 404);
    assert_problem(store_node.get("/v1/node/groups/catalog/digest"), 400, "group");

    // The seat stays held for as long as the order's store cannot vote.
    orders.into_iter().for_each(|node| cluster.pause(node));
    let seat = op("kv.check", json!({"key": "a", "if": "present"}));
    let (id, order) = (TxnId::generate(), op("doc.put", json!({"key": "o", "body": 1})));
    let buyer = Http(http.0.clone());
    let buyer = std::thread::spawn(move || buyer.commit(json!({"id": id, "ops": [seat, order]})));
    until("the holder to be listed", async || {
        let locks = cluster.client.locks(10).await.unwrap();
        assert!(locks.silent.contains(&"orders-0".into()));
        locks.locks.iter().any(|lock| {
            lock.holder.transaction == id && lock.holder.keys == [("p".into(), "a".into())]
        })
    })
    .await;
    let status = cluster.client.status().await.unwrap();
    assert!(orders.iter().all(|node| status.nodes[usize::from(node.0)].status.is_none()));
    assert_eq!(status.groups.iter().find(|group| group.name == "orders-0").unwrap().leader, None);
    orders.into_iter().for_each(|node| cluster.resume(node));
    assert_eq!(buyer.join().unwrap().1["outcome"], http.resolve(id).1["outcome"]);
}
