//! Who may do what on a secure cluster. After each refusal, the data is as it was.

use std::os::unix::fs::PermissionsExt;
use std::{fs, path::Path, process::Command};

use ledgerline_client::{Client, Credentials, Error, Token, Verdict};
use ledgerline_model::{Basis, Op, Outcome, Reason, Rejection, Transaction};
use ledgerline_security::{Keys, issue};
use serde_json::json;

use crate::faults::{copy_directory, cut_power};
use crate::harness::*;
use crate::wire::Wire;

async fn stocked() -> Cluster {
    let cluster = Cluster::secure().await;
    cluster.open_accounts([("ann".into(), 100)]).await;
    cluster.commit(vec![seats().put("A", "1", "ann").into()]).await;
    cluster
}

async fn assert_as_stocked(cluster: &Cluster) {
    let reads = [seats().get("A", "1"), payments().balance("ann"), payments().balance("mint")];
    let found = cluster.read_all(reads).await;
    assert_eq!((text(&found[0]), number(&found[1]), exists(&found[2])), (Some("ann"), 100, false));
}

fn theft() -> Vec<Op> {
    vec![seats().put("A", "1", "eve").into()]
}

fn client_with(cluster: &Cluster, token: Option<Token>) -> Client {
    let credentials = Credentials { token, ..Default::default() };
    Client::new_as(cluster.topology().clone(), credentials).with_timeout(PATIENCE)
}

/// Returns the token and its id.
fn enrol(cluster: &Cluster, app: &str, permissions: &str) -> (Token, String) {
    let words = format!("token create --app {app} {permissions}");
    let printed = cluster.run(&Vec::from_iter(words.split_whitespace())).unwrap();
    let token: Token = printed.parse().unwrap();
    let listed = cluster.run(&["token", "list"]).unwrap();
    let mut ids = listed.lines().filter_map(|line| line.split(' ').next());
    let id = ids.find(|id| token.hash().starts_with(id)).unwrap().into();
    (token, id)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_a_token_only_health_and_public_files_are_served() {
    let cluster = stocked().await;
    let (coordinator, store) =
        (cluster.group("catalog").members[0], cluster.group("seats-0").members[0]);
    for token in [None, Some(Token::generate())] {
        let client = client_with(&cluster, token).via(coordinator);
        assert_eq!(client.commit(theft()).await, Err(Rejection::Unauthenticated));
        let refused = Error::Rejected(Rejection::Unauthenticated);
        assert_eq!(client.read(vec![seats().get("A", "1")]).await.unwrap_err(), refused);
        assert_eq!(client.node(store).drain().await.unwrap_err(), refused);
    }

    // Every call that the API has, so that a new one cannot be left open by accident.
    let stranger = Wire::to(&cluster, coordinator);
    let document: serde_json::Value =
        serde_json::from_str(&stranger.call("GET /openapi.json", "", "").1).unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let call = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            let expected = if ["/healthz", "/readyz"].contains(&&**path) { 200 } else { 401 };
            assert_eq!(stranger.call(&call, "", "").0, expected, "{call}");
        }
    }
    assert_eq!(stranger.call("GET /", "", "").0, 200);
    assert_eq!(stranger.call("GET /v1/overview", "", "").0, 401);

    let address = &cluster.topology().node(coordinator).api;
    assert!(Client::connect(&[address]).await.is_err(), "it answered without TLS");
    assert_as_stocked(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_allows_what_it_names_and_nothing_else() {
    let cluster = stocked().await;
    let (token, _) = enrol(&cluster, "shop", "read:seats write:payments write:orders");
    let shop = client_with(&cluster, Some(token.clone()));
    let pay = || Op::from(payments().transfer("ann", "bank", 1));
    let cases: [(Op, _); 5] = [
        (theft().remove(0), "write:seats"),
        (seats().delete("A", "1").into(), "write:seats"),
        (payments().open("mint").overdraft().into(), "overdraft:payments"),
        (orders().put("ann", "1", json!({})).if_absent().into(), "read:orders"),
        (orders().check("ann", "1").if_absent().into(), "read:orders"),
    ];
    for (op, needed) in cases {
        let refusal = shop.commit(vec![pay(), op]).await.unwrap_err();
        assert!(matches!(refusal, Rejection::Forbidden(_)));
        assert_eq!(refusal.to_string(), format!("ops[1].store: needs the permission `{needed}`"));
    }
    let snapshot = shop.read(vec![seats().get("A", "1")]).await.unwrap().snapshot;
    let reads = vec![payments().balance("ann")];
    let is_forbidden = |error| matches!(error, Error::Rejected(Rejection::Forbidden(_)));
    assert!(is_forbidden(shop.read(reads.clone()).await.unwrap_err()));
    let probe =
        Transaction { basis: Some(Basis::new(snapshot, reads)), ..Transaction::new(vec![pay()]) };
    assert!(is_forbidden(shop.commit(probe).await.unwrap_err().into()));
    assert!(is_forbidden(shop.status().await.unwrap_err()));
    assert!(is_forbidden(shop.tokens().await.unwrap_err()));

    let coordinator = cluster.group("catalog").members[0];
    let (wire, bearer) = (Wire::to(&cluster, coordinator), Wire::bearer(&token));
    let put = json!({"op": "kv.put", "store": "seats", "partition": "A", "key": "1", "value": "e"});
    let body = json!({"ops": [put]}).to_string();
    assert_eq!(wire.call("POST /v1/transactions", &bearer, &body).0, 403);
    assert_eq!(wire.call("GET /metrics", &bearer, "").0, 403);

    let (watcher, _) = enrol(&cluster, "watcher", "monitor");
    let status =
        cluster.run(&["status", "--json", "--timeout-ms", "30000", "--token", &watcher.reveal()]);
    let status: serde_json::Value = serde_json::from_str(&status.unwrap()).unwrap();
    assert!(
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|node| node["name"] == "seats-0a" && node["status"].is_object())
    );
    assert_eq!(wire.call("GET /v1/overview", &Wire::bearer(&watcher), "").0, 200);
    assert_eq!(wire.call("POST /v1/node/drain", &Wire::bearer(&watcher), "").0, 403);
    assert_as_stocked(&cluster).await;

    let allowed = vec![
        seats().check("A", "1").if_present().into(),
        payments().open("bob").into(),
        orders().put("ann", "1", json!({})).into(),
    ];
    committed(shop.commit(allowed).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_applications_ids_are_its_own_whichever_of_its_tokens_it_uses() {
    let cluster = Cluster::secure().await;
    let [shop, rotated, rival] = ["shop", "shop", "rival"]
        .map(|app| client_with(&cluster, Some(enrol(&cluster, app, "write:seats").0)));
    let sale = Transaction::new(theft());
    let cancelled = Outcome::Aborted { reason: Reason::Cancelled, op: None };
    assert_eq!(rival.resolve(sale.id).await, Ok(cancelled));
    let outcome = Outcome::Committed(committed(shop.commit(&sale).await.unwrap()));
    assert_eq!(rotated.lookup(sale.id).await, Ok(Some(outcome)));
    assert_eq!(rival.lookup(sale.id).await, Ok(Some(cancelled)));
    assert_eq!(cluster.client.lookup(sale.id).await, Ok(None));

    let (id, spy) = (sale.id.to_string(), enrol(&cluster, "rival", "monitor").0.reveal());
    let resolve = |more: &[&str]| cluster.run(&[&["resolve", &id], more].concat());
    assert!(resolve(&[]).unwrap_err().to_string().contains("--as-app NAME"));
    assert!(resolve(&["--as-app", "shop"]).unwrap().contains("committed"));
    let refusal = resolve(&["--as-app", "shop", "--token", &spy]).unwrap_err();
    assert!(refusal.to_string().contains("needs the permission `admin`"));
    let admin = enrol(&cluster, "operator", "admin").0.reveal();
    assert!(resolve(&["--token", &admin]).unwrap_err().to_string().contains("--as-app"));
    assert!(resolve(&["--token", &admin, "--as-app", "shop"]).unwrap().contains("committed"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_keeps_its_outcome_when_the_cluster_is_secured() {
    let count = |delta| vec![seats().add("A", "sold", delta).into()];
    let cluster = Cluster::small().await;
    let [sale, given_up, later] = [(); 3].map(|()| Transaction::new(count(1)));
    let sold = cluster.client.commit(&sale).await.unwrap();
    let cancelled = cluster.client.resolve(given_up.id).await.unwrap();

    let cluster = cluster.secured();
    let shop = client_with(&cluster, Some(enrol(&cluster, "shop", "write:seats").0));
    for client in [&shop, &cluster.client] {
        assert_eq!(client.lookup(sale.id).await, Ok(sold.outcome()));
        assert_eq!(client.resolve(sale.id).await.ok(), sold.outcome());
        assert_eq!(client.commit(&sale).await, Ok(sold));
        assert_eq!(client.commit(&given_up).await, Ok(cancelled.into()));
        let other = Transaction { ops: count(2), ..sale.clone() };
        assert_eq!(client.commit(other).await, Err(Rejection::IdReused));
    }
    assert_eq!(number(&cluster.get(seats().get("A", "sold")).await), 1);

    committed(cluster.client.commit(&later).await.unwrap());
    assert_eq!(shop.lookup(later.id).await, Ok(None), "the root token's ids are its own");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_called_cancelled_in_the_name_of_an_application_that_never_was() {
    let cluster = Cluster::secure().await;
    let (token, token_id) = enrol(&cluster, "shop", "write:seats");
    let sale = Transaction::new(theft());
    committed(client_with(&cluster, Some(token)).commit(&sale).await.unwrap());
    let resolve = |app| cluster.run(&["resolve", &sale.id.to_string(), "--as-app", app]);
    let refusal = resolve("shpo").unwrap_err().to_string();
    assert!(refusal.contains("no application of this name"), "{refusal}");

    cluster.run(&["token", "revoke", &token_id]).unwrap();
    assert!(resolve("shop").unwrap().contains("committed"), "its ids outlive its tokens");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_administrator_is_never_told_that_another_applications_sale_is_cancelled() {
    let cluster = Cluster::secure().await;
    let [shop, rival] = ["shop", "rival"]
        .map(|app| client_with(&cluster, Some(enrol(&cluster, app, "write:seats").0)));
    let sale = Transaction::new(theft());
    committed(shop.commit(&sale).await.unwrap());
    let wire = Wire::to(&cluster, cluster.group("catalog").members[0]);
    let root = Wire::bearer(&cluster.keys().read_root_token().unwrap());
    let call = format!("POST /v1/transactions/{}/resolve?timeout_ms=60000", sale.id);
    let resolve = |header: &str| wire.call(&call, &format!("{root}{header}"), "");
    // The second time, the rival has an outcome of its own.
    for _ in 0..2 {
        let refusal = cluster.client.resolve(sale.id).await;
        assert!(matches!(refusal, Err(Error::Rejected(Rejection::Forbidden(_)))), "{refusal:?}");
        for header in ["", "Ledgerline-App: rival\r\n"] {
            until("a refusal", async || {
                let (status, body) = resolve(header);
                assert_ne!(status, 200, "{body}");
                status == 403 && body.contains("another application")
            })
            .await;
        }
        let cancelled = Outcome::Aborted { reason: Reason::Cancelled, op: None };
        assert_eq!(rival.resolve(sale.id).await, Ok(cancelled), "it learns nothing");
    }
    assert!(resolve("Ledgerline-App: shop\r\n").1.contains("committed"));
}

#[tokio::test]
async fn a_token_stays_revoked_though_every_coordinator_goes_back_to_a_backup() {
    let cluster = stocked().await;
    let [(revoked, id), (kept, _)] = [(); 2].map(|()| enrol(&cluster, "shop", "read:seats"));
    let coordinators = cluster.topology().coordinators().to_vec();
    let backup_of = |node| cluster.dir().join(format!("backup-{}", cluster.name(node)));
    coordinators.iter().for_each(|&node| cluster.kill(node));
    coordinators.iter().for_each(|&it| copy_directory(&cluster.data_dir(it), &backup_of(it)));
    coordinators.iter().for_each(|&node| cluster.start_node(node).unwrap());
    cluster.wait_ready().unwrap();
    cluster.run(&["token", "revoke", &id]).unwrap();
    let store = cluster.data_dir(cluster.group("seats-0").members[0]);
    until("a store to list it", async || {
        fs::read_to_string(store.join("layout")).is_ok_and(|it| it.contains("revoked"))
    })
    .await;

    let groups = cluster.topology().groups().iter().filter(|it| it.store().is_none());
    groups.for_each(|group| cut_power(&cluster, group));
    for &node in &coordinators {
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        fs::rename(backup_of(node), cluster.data_dir(node)).unwrap();
    }
    coordinators.iter().for_each(|&node| cluster.start_node(node).unwrap());
    let [revoked, kept] = [revoked, kept].map(|token| client_with(&cluster, Some(token)));
    let look = || vec![seats().get("A", "1")];
    for &node in &coordinators {
        until("the other token to work", async || kept.via(node).read(look()).await.is_ok()).await;
        let answer = revoked.via(node).read(look()).await;
        assert_eq!(answer, Err(Error::Rejected(Rejection::Unauthenticated)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_token_loses_its_open_streams_and_stays_revoked() {
    let cluster = stocked().await;
    let [(token, id), (kept, _)] =
        [(); 2].map(|()| enrol(&cluster, "shop", "read:seats write:seats"));
    let (shop, look) = (client_with(&cluster, Some(token)), || vec![seats().get("A", "1")]);
    for &node in cluster.topology().coordinators() {
        shop.via(node).read(look()).await.unwrap();
    }
    cluster.run(&["token", "revoke", &id]).unwrap();
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.restart_all().unwrap();
        }
        for &node in cluster.topology().coordinators() {
            let refused = Err(Error::Rejected(Rejection::Unauthenticated));
            until("a refusal", async || shop.via(node).read(look()).await == refused).await;
            let verdict = shop.via(node).with_timeout(PROMISED).commit(theft()).await;
            assert!(matches!(verdict, Err(Rejection::Unauthenticated) | Ok(Verdict::Unknown(_))));
        }
        client_with(&cluster, Some(kept.clone())).read(look()).await.unwrap();
        assert_as_stocked(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_store_node_is_shown_is_of_no_use_elsewhere() {
    let cluster = Cluster::secure().await;
    let (coordinator, [store, sibling, _]) =
        (cluster.group("catalog").members[0], cluster.group("seats-0").members.three());
    let root = cluster.keys().read_root_token().unwrap();
    let metrics = fs::read_to_string(cluster.keys().metrics_token()).unwrap().parse().unwrap();
    let status =
        |node, call, token: &Token| Wire::to(&cluster, node).call(call, &Wire::bearer(token), "").0;
    let pass = root.pass_for(cluster.name(store));
    assert_eq!(
        [store, sibling, coordinator].map(|it| status(it, "GET /v1/node", &pass)),
        [200, 401, 401]
    );
    for node in [store, coordinator] {
        assert_eq!(status(node, "GET /metrics", &metrics), 200);
        assert_eq!(status(node, "GET /v1/node", &metrics), 403);
    }

    // Nor does a client show its token to a store node that has a coordinator's address, or to
    // anyone whose certificate is from another authority.
    let mut file = cluster.topology().file().clone();
    file.nodes[usize::from(coordinator.0)].api = cluster.topology().node(store).api.clone();
    let misled = ledgerline_model::Topology::new(file).unwrap();
    let credentials = Credentials { token: Some(root), ..Default::default() };
    let error = Client::new_as(misled.into(), credentials.clone()).node(coordinator).status().await;
    assert!(error.unwrap_err().to_string().contains("certificate"));
    let foreign = issue(cluster.topology(), &Keys(cluster.dir().join("foreign")), None).unwrap();
    let own = fs::read_to_string(cluster.keys().authority()).unwrap();
    for (authority, is_trusted) in [(foreign.authority, false), (own, true)] {
        let credentials = Credentials { authority: Some(authority), ..credentials.clone() };
        let client = Client::connect_as(&[cluster.url(coordinator)], credentials).await;
        assert_eq!(client.is_ok(), is_trusted);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_digest_and_drain_a_secure_store_node() {
    let cluster = Cluster::secure().await;
    let shard = cluster.group("seats-0");
    let digests = || {
        shard
            .members
            .three()
            .map(|it| cluster.run(&["digest", "--name", cluster.name(it)]).unwrap())
    };
    let hash = |table: &str| table.split_whitespace().last().map(str::to_owned);
    let empty = hash(&digests()[0]);
    cluster.commit(vec![seats().put("A", "1", "ann").into()]).await;
    until("the replicas to agree on the sale", async || {
        let [first, second, third] = digests();
        first == second && second == third && hash(&first) != empty
    })
    .await;

    let [leader, ..] = cluster.roles(shard).await;
    cluster.run(&["drain", "--name", cluster.name(leader)]).unwrap();
    until("another to lead", async || cluster.roles(shard).await[0] != leader).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn secrets_are_private_and_are_in_no_log_or_data_file() {
    fn walk(path: &Path, visit: &mut dyn FnMut(&Path)) {
        visit(path);
        fs::read_dir(path).into_iter().flatten().for_each(|it| walk(&it.unwrap().path(), visit));
    }
    let cluster = Cluster::secure().await;
    let (token, _) = enrol(&cluster, "shop", "write:seats");
    committed(client_with(&cluster, Some(token.clone())).commit(theft()).await.unwrap());
    cluster.kill_all();

    let key = fs::read_to_string(cluster.keys().private_key("coordinator-0")).unwrap();
    let root = cluster.keys().read_root_token().unwrap();
    let secrets = [token.reveal(), root.reveal(), key.lines().nth(2).unwrap().into()];
    walk(cluster.dir(), &mut |path| {
        let is_under = |dir| path.starts_with(cluster.dir().join(dir));
        if is_under("keys") || is_under("data") {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
        if path.is_file() && !is_under("keys") {
            let bytes = fs::read(path).unwrap();
            let text = String::from_utf8_lossy(&bytes);
            assert!(!secrets.iter().any(|secret| text.contains(secret)), "{path:?}");
        }
    });
}

#[test]
fn a_node_does_not_start_exposed_or_with_the_wrong_keys() {
    let dir = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let mut command = Command::new(BINARY);
        command.current_dir(&dir).env("LEDGERLINE_RUNTIME_DIR", dir.path()).args(words.split(' '));
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    // The data directory cannot be made, so a node that passes every check stops there.
    let node = "node --cluster cluster.toml --name s-0a --data-dir cluster.toml/data";
    let (passed, keys) = ("data directory", Keys(dir.path().join("keys")));
    assert_eq!(run("init --hosts a,b,c --store s:kv:1 --insecure"), "");
    assert!(run(node).contains("--insecure"));
    let on_loopback = format!("{node} --listen-peer 127.0.0.1:0 --listen-api");
    assert!(run(&format!("{on_loopback} 0.0.0.0:0")).contains("--insecure"));
    assert!(run(&format!("{on_loopback} 127.0.0.1:0")).contains(passed));
    assert!(run(&format!("{node} --insecure")).contains(passed));

    assert_eq!(run("rekey --cluster cluster.toml"), "");
    assert!(run(node).contains(passed));
    assert!(run("rekey --cluster cluster.toml").contains("never overwritten"));
    fs::copy(keys.certificate("s-0b"), keys.certificate("s-0a")).unwrap();
    assert!(run(node).contains("is not a certificate for s-0a."));
    fs::set_permissions(keys.private_key("s-0a"), PermissionsExt::from_mode(0o644)).unwrap();
    assert!(run(&format!("{node} --insecure")).contains("chmod 600"));

    fs::rename(&keys.0, dir.path().join("old")).unwrap();
    assert_eq!(run("rekey --cluster cluster.toml --authority old/nodes-ca.crt"), "");
    assert!(keys.0.join("s-0a.csr").exists() && !keys.certificate("s-0a").exists());
    assert!(run(&format!("{} --keys old", node.replace("s-0a", "s-0b"))).contains(passed));
    fs::remove_dir_all(&keys.0).unwrap();
    assert_eq!(run("rekey --cluster cluster.toml"), "");
    assert!(run(&format!("{} --keys old", node.replace("s-0a", "s-0b"))).contains("authority"));
}
