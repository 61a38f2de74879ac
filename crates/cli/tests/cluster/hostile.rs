//! Hostile input costs bounded memory, stops no node and changes no data.

use std::{fs, io::Read, io::Write, thread, time::Duration, time::Instant};

use futures_util::{StreamExt, stream};
use ledgerline_client::{Client, Credentials};
use ledgerline_model::{NodeId, ReadRequest, TxnId};
use ledgerline_proto::pb::{self, ledgerline_client::LedgerlineClient};
use ledgerline_proto::{Call, Encoded};
use prost::Message;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tonic::transport::Channel;

use crate::harness::*;
use crate::wire::{Stream, Wire, connect, frame, response};

const PUT: &str = r#"{"ops": [{"op": "kv.put", "store": "seats", "partition": "A", "key": "1", "value": "eve"}]}"#;

/// A secure cluster, one of its coordinators, and the root token's header.
async fn target() -> (Cluster, NodeId, String) {
    let cluster = Cluster::secure().await;
    let node = cluster.group("catalog").members[0];
    let bearer = Wire::bearer(&cluster.keys().read_root_token().unwrap());
    (cluster, node, bearer)
}

/// A newcomer can still commit through the node, and the seat that was attacked is free.
async fn assert_unharmed(cluster: &Cluster, node: NodeId) {
    assert_eq!(cluster.running().len(), cluster.topology().nodes().len());
    let credentials =
        Credentials { token: cluster.keys().read_root_token().ok(), ..Default::default() };
    let client = Client::new_as(cluster.topology().clone(), credentials).with_timeout(PATIENCE);
    let check = vec![seats().check("A", "1").if_absent().into(), seats().add("A", "n", 1).into()];
    committed(client.via(node).commit(check).await.unwrap());
}

/// The most that the node has ever had resident, where the system says.
fn peak_mib(cluster: &Cluster, node: NodeId) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(node).unwrap()));
    let line = status.iter().flat_map(|it| it.lines()).find_map(|it| it.strip_prefix("VmHWM:"));
    line.map_or(0, |kib| kib.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversized_endless_and_deep_requests_are_refused() {
    let (cluster, node, bearer) = target().await;
    let (wire, commit) = (Wire::to(&cluster, node), "POST /v1/transactions");
    assert_eq!(wire.call(commit, &bearer, &(PUT.to_owned() + &" ".repeat(5 << 20))).0, 413);
    assert_eq!(wire.call(commit, &bearer, &PUT.replace("\"eve\"", &"[".repeat(1 << 20))).0, 400);
    let padding = format!("X: {}\r\n{bearer}", "x".repeat(1 << 20));
    assert!(matches!(wire.call(commit, &padding, PUT).0, 431 | 0));

    let chunk = format!("10000\r\n{}\r\n", " ".repeat(1 << 16));
    for (call, headers) in [(commit, &*bearer), (commit, ""), ("GET /healthz", "")] {
        let head = format!("{call} HTTP/1.1\r\n{headers}Transfer-Encoding: chunked\r\n\r\n");
        let mut stream = wire.begin(&head);
        let taken = (0..4_096).take_while(|_| stream.write_all(chunk.as_bytes()).is_ok()).count();
        assert!(taken < 4_096, "{call} took 256 MiB");
    }
    assert_unharmed(&cluster, node).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_uploads_share_one_budget_and_slow_callers_are_hung_up_on() {
    let (cluster, node, bearer) = target().await;
    let (wire, before) = (Wire::to(&cluster, node), peak_mib(&cluster, node));
    let head = format!("POST /v1/transactions HTTP/1.0\r\n{bearer}Content-Length: 4194304\r\n\r\n");
    let (silent, mid_head) = (connect(&wire.address), wire.begin("POST /v1/tran"));
    let mid_body = wire.begin(&(head.clone() + PUT));
    let stranger = wire.begin("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n");

    let most = head + PUT + &" ".repeat(4_000_000);
    let uploads: Vec<_> = (0..250).map(|_| wire.begin(&most)).collect();
    assert_unharmed(&cluster, node).await;
    assert!(uploads.into_iter().all(|upload| matches!(response(upload).0, 408 | 429 | 0)));
    let grown = peak_mib(&cluster, node) - before;
    assert!(grown < 500, "1,000 MB of uploads took {grown} MiB");
    assert_eq!([response(silent).0, response(mid_head).0, response(stranger).0], [0, 0, 200]);
    assert_eq!(response(mid_body).0, 408);
    assert_unharmed(&cluster, node).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_that_http2_multiplies_lets_a_stranger_take_much_memory() {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const END_STREAM: u8 = 1;
    const END_HEADERS: u8 = 4;
    let (cluster, node, _) = target().await;
    let metrics = fs::read_to_string(cluster.keys().metrics_token()).unwrap();
    // In HPACK: a GET over HTTPS of this path. Each further byte names a header of the static table.
    let get = |path: &str, headers: usize| {
        let start = [0x82, 0x87, 0x04, path.len() as u8];
        [&start, path.as_bytes(), b"\x01\x01x", &vec![0x95; headers]].concat()
    };
    let bearer = format!("Bearer {}", metrics.trim());
    let authorization = [&[0x0f, 0x08, bearer.len() as u8], bearer.as_bytes()].concat();
    let head = |flags, stream, block: &[u8]| frame(HEADERS, END_HEADERS | flags, stream, block);
    type OnStream<'a> = &'a dyn Fn(u32) -> Vec<u8>;
    let attacks: [(&str, OnStream); 5] = [
        ("bodies that never come", &|id| head(0, id, &get("/healthz", 900))),
        ("the same with the metrics token", &|id| {
            head(0, id, &[get("/healthz", 800), authorization.clone()].concat())
        }),
        ("trailers", &|id| {
            [head(0, id, &get("/readyz", 0)), head(END_STREAM, id, &[0x95; 900])].concat()
        }),
        ("bodies in crumbs", &|id| {
            [head(0, id, &get("/healthz", 0)), frame(DATA, 0, id, b"x").repeat(100)].concat()
        }),
        ("answers that are never read", &|id| {
            head(END_STREAM, id, &[get("/metrics", 0), authorization.clone()].concat())
        }),
    ];
    // The client's window is one byte for each stream.
    let preface =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 1])];
    let (wire, before) = (Wire::to(&cluster, node), peak_mib(&cluster, node));
    for (what, request) in attacks {
        let requests = (0..128).flat_map(|number| request(2 * number + 1));
        let bytes = Vec::from_iter(preface.concat().into_iter().chain(requests));
        let _held = Vec::from_iter((0..100).map(|_| wire.begin_with(&bytes)));
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_unharmed(&cluster, node).await;
        let grown = peak_mib(&cluster, node) - before;
        assert!(grown < 100, "{what}: 100 connections took {grown} MiB");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_that_are_cancelled_before_they_are_begun_leave_their_connection_open() {
    let [headers, reset, settings, go_away] = [1, 3, 4, 7];
    let (cluster, node, bearer) = target().await;
    let token = bearer.trim().split_once(": ").unwrap().1;
    let authorization = [&[0x0f, 0x08, token.len() as u8], token.as_bytes()].concat();
    for authorization in [&authorization[..], &[]] {
        let head = [b"\x82\x87\x04\x08/healthz\x01\x01x", authorization].concat();
        let get = |stream| frame(headers, 5, stream, &head);
        let cancelled = |stream| [get(stream), frame(reset, 0, stream, &[0, 0, 0, 8])].concat();
        let start = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(settings, 0, 0, &[])];
        let calls = (1..20_001).step_by(2).flat_map(cancelled).chain(get(20_001));
        let mut stream = Wire::to(&cluster, node).begin_with(&start.concat());
        stream.write_all(&Vec::from_iter(calls)).unwrap();
        loop {
            let mut header = [0; 9];
            stream.read_exact(&mut header).unwrap();
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            stream.read_exact(&mut payload).unwrap();
            assert_ne!(header[3], go_away, "{}", payload.escape_ascii());
            if header[3] == headers && header[5..] == 20_001_u32.to_be_bytes() {
                break;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_that_last_keep_nothing_of_their_largest_messages() {
    let cluster = Cluster::small().await;
    let node = cluster.group("catalog").members[0];
    cluster.commit(vec![seats().put("large", "1", "x".repeat(250_000)).into()]).await;
    let reads = ReadRequest { snapshot: None, reads: vec![seats().get("large", "1"); 14] };
    let mut read = pb::ReadRequest::from(reads).encode_to_vec();
    // The fifteenth read names its store twice, and the last name counts.
    let padding = pb::Read { store: "x".repeat(4_000_000).into(), query: None }.encode_to_vec();
    let last = [padding, pb::Read::from(seats().get("large", "1")).encode_to_vec()].concat();
    prost::encoding::bytes::encode(2, &last, &mut read);
    let call = Call { tag: 1, timeout_ms: 60_000, request: Some(Encoded::Read(read.into())) };
    let channel = Channel::from_shared(cluster.url(node)).unwrap().connect().await.unwrap();
    let (before, mut streams) = (peak_mib(&cluster, node), Vec::new());
    for _ in 0..100 {
        let calls =
            stream::iter([pb::Calls { calls: vec![call.clone()] }]).chain(stream::pending());
        let mut client = LedgerlineClient::new(channel.clone());
        let mut replies = client.stream(calls).await.unwrap().into_inner();
        assert!(replies.message().await.unwrap().unwrap().encoded_len() > 3_000_000);
        streams.push(replies);
    }
    let grown = peak_mib(&cluster, node) - before;
    assert!(grown < 250, "100 idle streams took {grown} MiB");
}

/// With no window for replies, one call is enough to stop a stream. It is the connection's first.
fn stopped_stream(wire: &Wire) -> Box<dyn Stream> {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]));
    bytes.extend(frame(
        1,
        4,
        1,
        b"\x83\x86\x04\x20/ledgerline.v1.Ledgerline/Stream\x01\x09localhost",
    ));
    bytes.extend(frame(0, 0, 1, &[0, 0, 0, 0, 2, 0x0a, 0]));
    let mut stream = wire.begin_with(&bytes);
    // The node's settings and its window, which are acknowledged, and then its response.
    let mut head = [0; 9];
    while head[3] != 1 {
        stream.read_exact(&mut head).unwrap();
        stream.read_exact(&mut vec![0; head[2].into()]).unwrap();
    }
    let _ = stream.write_all(&frame(4, 1, 0, &[]));
    stream
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_frames_on_a_stream_that_cannot_be_read_are_charged_for_what_lies_between_them() {
    let cluster = Cluster::small().await;
    let mut stream = stopped_stream(&Wire::to(&cluster, cluster.group("catalog").members[0]));
    // That is 5 MB of the window, and over 300 MB of buffers.
    let pair = [frame(0, 0, 1, &[0; 256]), frame(0xf0, 0, 0, &[0; 16_000])].concat();
    let _ = (0..20_000).try_for_each(|_| stream.write_all(&pair));
    let deadline = Instant::now() + Duration::from_secs(15);
    while stream.write_all(&frame(6, 0, 0, &[0; 8])).is_ok() {
        assert!(Instant::now() < deadline, "one connection holds more than the whole budget");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_sent_on_streams_that_cannot_be_read_shares_one_budget() {
    let cluster = Cluster::small().await;
    let wire = Wire::to(&cluster, cluster.group("catalog").members[0]);
    let flood = frame(0, 0, 1, &[0; 16 << 10]).repeat(7 * 64);
    let mut held = Vec::from_iter((0..60).map(|_| {
        let mut stream = stopped_stream(&wire);
        let _ = stream.write_all(&flood);
        stream
    }));
    // Sooner than a connection is closed for collecting nothing.
    let deadline = Instant::now() + Duration::from_secs(25);
    while held.len() > 256 / 7 {
        assert!(Instant::now() < deadline, "{} connections hold 7 MiB each", held.len());
        tokio::time::sleep(Duration::from_millis(100)).await;
        held.retain_mut(|stream| stream.write_all(&frame(6, 0, 0, &[0; 8])).is_ok());
    }
    assert!(held.len() > 8, "it hung up though there was room");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_that_strangers_leave_unread_take_no_room_from_callers() {
    let (cluster, node, bearer) = target().await;
    cluster.commit(vec![seats().put("large", "1", "x".repeat(100_000)).into()]).await;
    // Settings that give each stream a window of one byte, and then eight whole requests.
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(4, 0, 0, &[0, 4, 0, 0, 0, 1]));
    let get = b"\x82\x87\x04\x0d/openapi.json\x01\x01x";
    bytes.extend((0..8).flat_map(|number| frame(1, 5, 2 * number + 1, get)));
    let wire = Wire::to(&cluster, node);
    let _held = Vec::from_iter((0..500).map(|_| wire.begin_with(&bytes)));

    let read =
        r#"{"reads": [{"op": "kv.get", "store": "seats", "partition": "large", "key": "1"}]}"#;
    assert_eq!(wire.call("POST /v1/reads", &bearer, read).0, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_metrics_token_writes_nothing_and_crowds_out_no_upload() {
    let (cluster, node, root) = target().await;
    let token = fs::read_to_string(cluster.keys().metrics_token()).unwrap().parse().unwrap();
    let (wire, bearer) = (Wire::to(&cluster, node), Wire::bearer(&token));
    let resolve = format!("POST /v1/transactions/{}/resolve", TxnId::generate());
    assert_eq!(wire.call(&resolve, &bearer, "").0, 403);
    assert_eq!(wire.call("POST /v1/reads", &bearer, r#"{"reads": []}"#).0, 403);
    let credentials = Credentials { token: Some(token), ..Default::default() };
    let credentials = Credentials {
        authority: fs::read_to_string(cluster.keys().authority()).ok(),
        ..credentials
    };
    let refusal = Client::connect_as(&[cluster.url(node)], credentials).await.err().unwrap();
    assert!(refusal.to_string().contains("needs a permission"), "{refusal}");

    let head = format!("POST /v1/transactions HTTP/1.0\r\n{bearer}Content-Length: 4194304\r\n\r\n");
    let _held =
        Vec::from_iter((0..40).map(|_| wire.begin(&(head.clone() + &" ".repeat(4_000_000)))));
    let large = PUT.replace("\"1\"", "\"2\"") + &" ".repeat(3_000_000);
    assert_eq!(wire.call("POST /v1/transactions", &root, &large).0, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_that_nobody_collects_share_one_budget_and_small_reads_go_on() {
    let (cluster, node, bearer) = target().await;
    // JSON spells each of these bytes with six, so an answer is too large for a socket's buffers.
    cluster.commit(vec![seats().put("large", "1", "\u{1}".repeat(250_000)).into()]).await;
    let get = r#"{"op": "kv.get", "store": "seats", "partition": "large", "key": "1"}"#;
    let body = format!(r#"{{"reads": [{}]}}"#, [get; 10].join(","));
    let length = body.len();
    let request =
        format!("POST /v1/reads HTTP/1.0\r\n{bearer}Content-Length: {length}\r\n\r\n{body}");
    let (wire, before) = (Wire::to(&cluster, node), peak_mib(&cluster, node));
    let status_of = |stream: &mut dyn Read| {
        let mut start = [0; b"HTTP/1.0 200".len()];
        stream.read_exact(&mut start).unwrap();
        String::from_utf8_lossy(&start[9..]).parse::<u16>().unwrap()
    };
    let mut readers = Vec::new();
    for _ in 0..60 {
        let mut reader = wire.begin(&request);
        assert!(matches!(status_of(&mut reader), 200 | 503));
        readers.push(reader);
    }
    let grown = peak_mib(&cluster, node) - before;
    assert!(grown < 500, "900 MB of answers took {grown} MiB");
    let small = format!(r#"{{"reads": [{}]}}"#, get.replace("large", "A"));
    assert_eq!(wire.call("POST /v1/reads", &bearer, &small).0, 200);
    assert_unharmed(&cluster, node).await;

    drop(readers);
    until("room for large answers", async || status_of(&mut wire.begin(&request)) == 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_answers_that_are_all_admitted_before_any_has_grown_into_json() {
    let (cluster, node, bearer) = target().await;
    cluster.commit(vec![seats().put("large", "1", "\u{1}".repeat(250_000)).into()]).await;
    let get = |partition: &str| {
        format!(r#"{{"op": "kv.get", "store": "seats", "partition": "{partition}", "key": "1"}}"#)
    };
    let wire = Wire::to(&cluster, node);
    let mut readers = Vec::from_iter((0..24).map(|client| {
        let reads = [vec![get(&client.to_string())], vec![get("large"); 15]].concat().join(",");
        let body = format!(r#"{{"reads": [{reads}]}}"#);
        let length = body.len();
        wire.begin(&format!(
            "POST /v1/reads HTTP/1.0\r\n{bearer}Content-Length: {length}\r\n\r\n{body}"
        ))
    }));
    readers.iter_mut().for_each(|reader| reader.read_exact(&mut [0]).unwrap());
    let small = format!(r#"{{"reads": [{}]}}"#, get("A"));
    assert_eq!(wire.call("POST /v1/reads", &bearer, &small).0, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn floods_and_garbage_on_either_port_keep_nobody_out() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let (cluster, node, _) = target().await;
    let (entry, before) = (cluster.topology().node(node), peak_mib(&cluster, node));
    let descriptors = format!("/proc/{}/fd", cluster.pid(node).unwrap());
    let flood = |address| {
        let mut random = fastrand::Rng::with_seed(1);
        let attack = |number: usize| {
            let (mut socket, mut garbage) = (connect(address), vec![0; 8_192]);
            random.fill(&mut garbage);
            // Nothing, noise, or the start of a handshake that promises more.
            let start = [0x16, 3, 1, 0x40, 0];
            let _ =
                socket.write_all([&[][..], &garbage, &[&start[..], &garbage].concat()][number % 3]);
            socket
        };
        Vec::from_iter((0..1_800).map(attack))
    };
    let sockets = thread::scope(|scope| {
        [&entry.api, &entry.peer]
            .map(|port| scope.spawn(|| flood(port)))
            .map(|it| it.join().unwrap())
    });

    // Its peers must connect afresh, from behind the flood, before it can commit anything.
    for peer in cluster.group("seats-0").members {
        cluster.kill(peer);
    }
    cluster.start_all().unwrap();
    assert_unharmed(&cluster, node).await;
    assert!(fs::read_dir(descriptors).map_or(0, Iterator::count) < 2 * 512 + 150);
    assert!(peak_mib(&cluster, node) - before < 200);
    sockets.into_iter().flatten().for_each(|socket| drop(response(socket)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_web_page_from_elsewhere_cannot_use_a_local_cluster() {
    let cluster = Cluster::small().await;
    let node = cluster.group("catalog").members[0];
    let wire = Wire::to(&cluster, node);
    let (host, port) = (format!("Host: {}\r\n", wire.address), wire.address.rsplit(':').next());
    let rebound = format!("evil.example:{}", port.unwrap());
    for headers in [
        format!("{host}Origin: https://evil.example\r\n"),
        format!("{host}Origin: null\r\n"),
        format!("{host}Origin: http://127.0.0.1:1\r\nSec-Fetch-Site: same-site\r\n"),
        format!("{host}Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: iframe\r\n"),
        format!("Host: {rebound}\r\nOrigin: http://{rebound}\r\n"),
        format!("Host: {rebound}\r\n"),
    ] {
        assert_eq!(wire.call("POST /v1/transactions", &headers, PUT).0, 403, "{headers}");
        assert_eq!(wire.call("GET /v1/status", &headers, "").0, 403, "{headers}");
    }
    let link = format!("{host}Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document\r\n");
    assert_eq!(wire.call("GET /", &link, "").0, 200);
    assert_eq!(wire.call("POST /v1/transactions", &link, PUT).0, 403);
    assert_unharmed(&cluster, node).await;
    let own = format!("{host}Origin: http://{}\r\n", wire.address);
    assert_eq!(wire.call("GET /v1/status", &own, "").0, 200);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_connection_that_stops_in_the_middle_of_a_frame_holds_little() {
    const CONNECTIONS: u64 = 400;
    let cluster = Cluster::small().await;
    let node = cluster.group("catalog").members[0];
    let (wire, before) = (Wire::to(&cluster, node), peak_mib(&cluster, node));
    let large = frame(0xf0, 0, 0, &vec![1; ledgerline_proto::FRAME_BYTES as usize]);
    let _stalled = Vec::from_iter((0..CONNECTIONS).map(|_| {
        let preface = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[])].concat();
        let mut stream = wire.begin_with(&preface);
        // The node's settings allow so large a frame once they are acknowledged.
        stream.read_exact(&mut [0; 9]).unwrap();
        stream.write_all(&[&frame(4, 1, 0, &[]), &large[..large.len() - 1]].concat()).unwrap();
        stream
    }));
    for _ in 0..200 {
        let each_kib = ((peak_mib(&cluster, node) - before) << 10) / CONNECTIONS;
        assert!(each_kib < 64, "half-sent frames took {each_kib} KiB on each connection");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
