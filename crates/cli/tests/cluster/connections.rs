//! What becomes of clients' connections when there are too many, when their token is revoked, and
//! when the node leaves.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, thread, time::Duration, time::Instant};

use ledgerline_model::{Outcome, TxnId, access::Grant};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::harness::*;
use crate::stuck::Node;
use crate::wire::{Stream, Wire, connect, response};

/// A node then has places for 87 callers and 29 strangers.
const FEW_FILES: usize = 256;

/// One request on a connection that is kept. `None` if it gets no whole answer.
fn ask(stream: &mut Box<dyn Stream>, call: &str, headers: &str, body: &str) -> Option<u16> {
    let length = body.len();
    let head = format!("{call} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n");
    stream.write_all(format!("{head}{headers}\r\n{body}").as_bytes()).ok()?;
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: "))?;
    reader.read_exact(&mut vec![0; length.parse().ok()?]).ok()?;
    head[0].split(' ').nth(1)?.parse().ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_is_told_to_leave_answers_every_commit_that_it_takes() {
    let cluster = Cluster::small().await;
    let node = cluster.group("catalog").members[0];
    let (wire, sold) = (Wire::to(&cluster, node), AtomicUsize::new(0));
    let buy_until_unanswered = || {
        let mut stream = wire.begin("");
        std::iter::repeat_with(TxnId::generate).find(|id| {
            let put =
                json!({"op": "kv.put", "store": "seats", "partition": id, "key": "k", "value": ""});
            let body = json!({"id": id, "ops": [put]}).to_string();
            let status = ask(&mut stream, "POST /v1/transactions", "", &body);
            sold.fetch_add((status == Some(200)).into(), Relaxed);
            status.is_none()
        })
    };
    let unanswered = thread::scope(|scope| {
        let buyers = [(); 16].map(|()| scope.spawn(buy_until_unanswered));
        while sold.load(Relaxed) < 200 && !buyers.iter().any(|it| it.is_finished()) {
            thread::sleep(Duration::from_millis(10));
        }
        cluster.stop(node);
        buyers.map(|buyer| buyer.join().unwrap().unwrap())
    });
    for id in unanswered {
        let outcome = cluster.client.resolve(id).await.unwrap();
        assert!(!matches!(outcome, Outcome::Committed(_)), "{id} committed, and was not answered");
    }
}

/// Starts a coordinator again with a limit on its open files.
async fn coordinator_with_files(cluster: &Cluster, limit: usize) -> (Node, Wire) {
    let group = cluster.group("catalog");
    let victim = group.members[2];
    cluster.kill(victim);
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n {limit} && exec \"$@\""), "sh", BINARY, "node"]);
    command.args(["--name", cluster.name(victim), "--cluster"]).arg(cluster.cluster_file());
    command.arg("--data-dir").arg(cluster.data_dir(victim));
    let node = Node(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    cluster.until_sound(group, victim).await;
    (node, Wire::to(cluster, victim))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leaked_connections_leave_a_node_its_own_files_and_let_newcomers_in() {
    const LIMIT: usize = 400;
    let cluster = Cluster::secure().await;
    let (node, wire) = coordinator_with_files(&cluster, LIMIT).await;
    let bearer = Wire::bearer(&cluster.keys().read_root_token().unwrap());
    let descriptors = format!("/proc/{}/fd", node.0.id());
    let mut leaked = Vec::new();
    for _ in 0..LIMIT {
        let mut stream = wire.begin("");
        assert_eq!(ask(&mut stream, "GET /v1/node", &bearer, ""), Some(200));
        leaked.push(stream);
        assert!(fs::read_dir(&descriptors).map_or(0, Iterator::count) < LIMIT * 3 / 4);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_token_loses_its_connections() {
    let cluster = Cluster::secure().await;
    let grant = Grant { app: "shop".into(), permissions: vec!["monitor".parse().unwrap()] };
    let (token, id) = cluster.client.create_token(&grant).await.unwrap();
    let (wire, bearer) =
        (Wire::to(&cluster, cluster.group("catalog").members[0]), Wire::bearer(&token));
    let mut kept = eventually("the token to work", async || {
        let mut stream = wire.begin("");
        (ask(&mut stream, "GET /v1/node", &bearer, "") == Some(200)).then_some(stream)
    })
    .await;
    cluster.client.revoke_token(&id).await.unwrap();
    // It is never idle, and asks nothing that needs a token.
    until("the node to hang up", async || ask(&mut kept, "GET /healthz", "", "").is_none()).await;
    response(kept);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_hoards_connections_gives_way_to_another() {
    let cluster = Cluster::secure().await;
    let grant = Grant { app: "shop".into(), permissions: vec!["monitor".parse().unwrap()] };
    let shop = Wire::bearer(&cluster.client.create_token(&grant).await.unwrap().0);
    let hoarder = Wire::bearer(&cluster.keys().read_root_token().unwrap());
    let (_node, wire) = coordinator_with_files(&cluster, FEW_FILES).await;
    let open = |bearer: &str| {
        let mut stream = wire.begin("");
        (0..2).all(|_| ask(&mut stream, "GET /v1/node", bearer, "") == Some(200)).then_some(stream)
    };
    let _hoard = [(); 100].map(|()| open(&hoarder));
    let mut kept = eventually("the token to work", async || open(&shop)).await;
    // Every connection that is served as a stranger gives way to these.
    let _more = [(); 60].map(|()| open(&hoarder));
    assert_eq!(ask(&mut kept, "GET /healthz", "", ""), Some(200));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_that_have_lost_their_places_and_stay_do_not_hold_up_a_newcomer() {
    let cluster = Cluster::secure().await;
    let grant = Grant { app: "shop".into(), permissions: vec!["monitor".parse().unwrap()] };
    let shop = Wire::bearer(&cluster.client.create_token(&grant).await.unwrap().0);
    let hoarder = Wire::bearer(&cluster.keys().read_root_token().unwrap());
    let (_node, wire) = coordinator_with_files(&cluster, FEW_FILES).await;
    let unfinished = format!("POST /v1/reads HTTP/1.1\r\n{hoarder}Content-Length: 9\r\n\r\n");
    // Each try would take over 5 s if they kept their room for as long as they have to close.
    until("a pool to open promptly", async || {
        let _hoard = [(); 87].map(|()| {
            let mut stream = wire.begin("");
            ask(&mut stream, "GET /v1/node", &hoarder, "");
            let _ = stream.write_all(unfinished.as_bytes());
            stream
        });
        let (began, mut pool) = (Instant::now(), [(); 40].map(|()| None));
        let is_open = pool.iter_mut().all(|stream| {
            ask(stream.insert(wire.begin("")), "GET /v1/node", &shop, "") == Some(200)
        });
        is_open && began.elapsed() < Duration::from_secs(5)
    })
    .await;
}

/// How long it takes for so many strangers to connect, and for a health check behind them to be answered.
async fn wait_behind(strangers: usize, mut start: impl FnMut(&Wire) -> Vec<u8>) -> Duration {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let cluster = Cluster::secure().await;
    let (_node, wire) = coordinator_with_files(&cluster, FEW_FILES).await;
    let began = Instant::now();
    let sit = |_| {
        let mut socket = connect(&wire.address);
        let _ = socket.write_all(&start(&wire));
        socket
    };
    let _sitting = Vec::from_iter((0..strangers).map(sit));
    until("an answer", async || ask(&mut wire.begin(""), "GET /healthz", "", "").is_some()).await;
    began.elapsed()
}

/// With half a second in a place for each, they would take 34 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_that_begin_no_handshake_do_not_hold_up_a_newcomer() {
    let mut lengths = [0, 1, 20].into_iter().cycle();
    let waited = wait_behind(2_000, |wire| wire.hello()[..lengths.next().unwrap()].into()).await;
    assert!(waited < Duration::from_secs(30), "the newcomer waited for {waited:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_that_stop_within_a_handshake_do_not_hold_up_a_newcomer() {
    let waited = wait_behind(240, Wire::hello).await;
    assert!(waited < Duration::from_secs(2), "the newcomer waited for {waited:?}");
}
