//! Pins, scans of whole stores, and `export`.

use std::{collections::BTreeSet, fs};

use serde_json::{Value, json};

use crate::harness::*;
use crate::sales::{Load, PRICE};

fn body(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> Value {
    serde_json::from_str(&response.unwrap().body_mut().read_to_string().unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_stores_exported_during_sales_and_across_a_split_agree() {
    let cluster = Cluster::launch(ledgerline_local::Shape::Small, |it| it.with_spares(6)).await;
    let load = Load::start(&cluster).await;
    load.sell(1_500).await;
    let snapshot = cluster.client.pin("audit", PATIENCE, None).await.unwrap().to_string();
    until("the spares to join", async || cluster.run(&["shard", "split", "orders-0"]).is_ok())
        .await;
    cluster.kill(cluster.roles(cluster.group("payments-0")).await[0]);
    let [seats, accounts, orders] = ["seats", "payments", "orders"].map(|store| {
        let printed = cluster.run(&["export", store, "--snapshot", &snapshot]).unwrap();
        Vec::from_iter(printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    });
    load.stop().await;
    let keys = |rows: &[Value]| BTreeSet::from_iter(rows.iter().map(|it| it["key"].to_string()));
    assert!(seats.len() >= 1_500 && seats.len() == orders.len() && keys(&seats) == keys(&orders));
    assert_eq!(accounts.iter().map(|it| it["balance"].as_i64().unwrap()).sum::<i64>(), 0);
    let gala = accounts.iter().find(|it| it["account"] == "gala").unwrap();
    assert_eq!(gala["balance"], PRICE * seats.len() as i64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_is_paged_over_http_at_a_pin() {
    let cluster = Cluster::small().await;
    let url = cluster.url(cluster.topology().coordinators()[1]);
    let post = |path, it: Value| ureq::post(format!("{url}/v1/{path}")).send(it.to_string());
    let pin = |it: Value| ureq::put(format!("{url}/v1/pins/a%20b")).send(it.to_string());
    let open = |n| json!({"op": "ledger.open", "store": "payments", "account": format!("é{n}"), "currency": "EUR"});
    // More accounts are in memory than a page lists.
    for first in (0..2_500).step_by(500) {
        post("transactions", json!({"ops": Vec::from_iter((first..first + 500).map(open))}))
            .unwrap();
    }
    let snapshot = body(pin(json!({"ttl_s": 60})))["snapshot"].take();
    post("transactions", json!({"ops": [open(2_500)]})).unwrap();
    assert_eq!(body(pin(json!({"ttl_s": 90})))["snapshot"], snapshot);

    let (mut scan, mut names) = (json!({"op": "store.scan", "store": "payments"}), BTreeSet::new());
    while names.is_empty() || !scan["after"].is_null() {
        let page = body(post("reads", json!({"snapshot": snapshot, "reads": [scan]})))["results"]
            [0]
        .take();
        for item in page["items"].as_array().unwrap() {
            assert!(names.insert(item["account"].to_string()) && item["currency"] == "EUR");
        }
        scan["after"] = page["next"].clone();
    }
    assert_eq!(names.len(), 2_500);

    let is_refused = |it| matches!(it, Err(ureq::Error::StatusCode(400)));
    assert!(is_refused(post(
        "transactions",
        json!({"snapshot": snapshot, "reads": [scan], "ops": [open(9_999)]})
    )));
    for (field, value) in
        [("part", json!(1)), ("parts", json!(0)), ("after", json!("é1")), ("limit", json!(0))]
    {
        let mut bad = scan.clone();
        bad[field] = value;
        assert!(is_refused(post("reads", json!({"reads": [bad]}))), "{field}");
    }
    for bad in [
        json!({}),
        json!({"ttl_s": 0}),
        json!({"ttl_s": 86_401}),
        json!({"ttl_s": 1, "snapshot": "f".repeat(16)}),
    ] {
        assert!(is_refused(pin(bad.clone())), "{bad}");
    }
    ureq::delete(format!("{url}/v1/pins/a%20b")).call().unwrap();
    assert_ne!(body(pin(json!({"ttl_s": 1})))["snapshot"], snapshot);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_and_changes_end_quietly_once_nobody_reads_them() {
    let cluster = Cluster::small().await;
    cluster.commit(vec![seats().put("A", "1", "sold").into()]).await;
    for words in [["export", "seats"], ["changes", "--stores=seats"]] {
        let (_, unread) = std::io::pipe().unwrap();
        let mut command = std::process::Command::new(BINARY);
        command.args(words).arg("--cluster").arg(cluster.cluster_file()).stdout(unread);
        let output = tokio::task::block_in_place(|| command.output()).unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_to_a_file_goes_on_after_a_kill_or_begins_again_if_its_snapshot_has_gone() {
    let (cluster, dir) = (Cluster::start("seats=2").await, tempfile::tempdir().unwrap());
    let put =
        |key: &str| Vec::from_iter((0..200).map(|it| seats().put(it.to_string(), key, "").into()));
    cluster.commit(put("early")).await;
    let (file, unfinished) = (dir.path().join("seats"), dir.path().join("seats.unfinished-export"));
    let words = ["export", "seats", "--to", file.to_str().unwrap()];
    let away = cluster.group("seats-1").members;
    away.into_iter().for_each(|node| cluster.kill(node));
    let mut export = std::process::Command::new(BINARY);
    let mut export =
        export.args(words).arg("--cluster").arg(cluster.cluster_file()).spawn().unwrap();
    let mut noted: Value = eventually("the first shard's rows", async || {
        let noted: Value =
            serde_json::from_slice(&fs::read(unfinished.join("progress")).ok()?).unwrap();
        (noted["rows"] != 0).then_some(noted)
    })
    .await;
    export.kill().and(export.wait()).unwrap();
    assert!(!file.exists());
    let torn = fs::read_to_string(unfinished.join("rows")).unwrap() + &"torn".repeat(10_000);
    fs::write(unfinished.join("rows"), &torn).unwrap();
    cluster.start_all().and_then(|()| cluster.wait_ready()).unwrap();
    cluster.commit(put("late")).await;

    let export_again = || {
        cluster.run(&words).unwrap();
        assert!(!unfinished.exists());
        let text = fs::read_to_string(&file).unwrap();
        assert!(cluster.run(&words).unwrap_err().to_string().contains("exists already"));
        fs::remove_file(&file).unwrap();
        let rows = BTreeSet::from_iter(text.lines());
        let count = |key| {
            rows.iter()
                .filter(|it| serde_json::from_str::<Value>(it).unwrap()["key"] == key)
                .count()
        };
        [count("early"), count("late"), text.lines().count()]
    };
    assert_eq!(export_again(), [200, 0, 200]);
    noted["snapshot"] = json!("0000000000000001");
    fs::create_dir(&unfinished).unwrap();
    fs::write(unfinished.join("progress"), noted.to_string()).unwrap();
    fs::write(unfinished.join("rows"), &torn).unwrap();
    assert_eq!(export_again(), [200, 200, 400]);

    // As a kill leaves them just after the file has appeared.
    (noted["left"], noted["bytes"]) = (json!({}), json!(5));
    fs::create_dir(&unfinished).unwrap();
    fs::write(unfinished.join("progress"), noted.to_string()).unwrap();
    for (store, content, is_its_own) in
        [("seats", "another file", false), ("orders", "whole", false), ("seats", "whole", true)]
    {
        fs::write(&file, content).unwrap();
        assert_eq!(cluster.run(&["export", store, "--to", words[3]]).is_ok(), is_its_own);
        assert_eq!(unfinished.exists(), !is_its_own);
        assert_eq!(fs::read_to_string(&file).unwrap(), content);
    }
    fs::create_dir(&unfinished).unwrap();
    fs::rename(&file, unfinished.join("mine")).unwrap();
    cluster.run(&words).unwrap();
    assert!(file.exists() && unfinished.join("mine").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_that_cannot_note_its_pin_releases_it() {
    let cluster = Cluster::small().await;
    let to = cluster.dir().join("seats.jsonl");
    // No note can be written while this is in the way.
    fs::create_dir_all(cluster.dir().join("seats.jsonl.unfinished-export/progress.new")).unwrap();
    for _ in 0..64 {
        cluster.run(&["export", "seats", "--to", to.to_str().unwrap()]).unwrap_err();
    }
    cluster.client.pin("audit", PATIENCE, None).await.unwrap();
}
