//! Networks on real loopback sockets, all turned by the test's thread.

mod links;
mod outsider;
mod secure;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Instant;

use ledgerline_model::cluster::{ClusterFile, NodeEntry, Retention};

use super::*;
use crate::{os, sleep::Sleeper};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);

struct End {
    network: Network<String>,
    sleeper: Sleeper,
    arrivals: Vec<Arrival<String>>,
    has_connected: bool,
}

fn cluster() -> (ClusterFile, [TcpListener; 3]) {
    let listeners = [(); 3].map(|()| listener());
    let names = ["a", "b", "c"].map(String::from);
    let entry = |(name, listener): (&String, _)| NodeEntry {
        name: name.clone(),
        peer: address(listener),
        api: String::new(),
        zone: None,
    };
    let file = ClusterFile {
        id: "test".into(),
        spares: Vec::new(),
        spare_coordinators: Vec::new(),
        first_version: Default::default(),
        restore: None,
        homes: Vec::new(),
        old_disks: None,
        registrars: Vec::new(),
        shared_hosts: None,
        security: None,
        retention: Retention::default(),
        catalog: names.clone().into(),
        decision_groups: vec![names.clone().into()],
        stores: Vec::new(),
        nodes: names.iter().zip(&listeners).map(entry).collect(),
    };
    (file, listeners)
}

fn listener() -> TcpListener {
    crate::listen("127.0.0.1:0").unwrap()
}

fn address(listener: &TcpListener) -> String {
    listener.local_addr().unwrap().to_string()
}

impl End {
    fn new(file: &ClusterFile, me: NodeId, listener: TcpListener) -> Self {
        let (sleeper, topology) = (Sleeper::new().unwrap(), Topology::new(file.clone()).unwrap());
        let network =
            Network::new(listener, None, topology.into(), me, sleeper.registry().unwrap());
        Self { network: network.unwrap(), sleeper, arrivals: Vec::new(), has_connected: false }
    }

    fn turn(&mut self) {
        let soon = os::monotonic() + Duration::from_micros(200);
        let clock = self.sleeper.sleep_until(soon, |event| self.network.handle_event(event));
        let now = clock.unwrap().now;
        for arrival in self.network.receive(now) {
            match arrival {
                Arrival::Connected(..) => self.has_connected = true,
                Arrival::Message(..) if !self.has_connected => panic!("a message came unannounced"),
                arrival => self.arrivals.push(arrival),
            }
        }
        self.network.flush(now);
    }

    fn heard_from(&self, node: NodeId) -> Vec<&str> {
        let texts = self.arrivals.iter().filter_map(|arrival| match arrival {
            Arrival::Message(from, text) if *from == node => Some(text.as_str()),
            _ => None,
        });
        texts.collect()
    }

    fn has_refused(&self) -> bool {
        self.network.next_warning > Moment::default()
    }
}

fn run_until<const N: usize>(mut ends: [&mut End; N], done: impl Fn(&[&mut End; N]) -> bool) {
    let started = Instant::now();
    while !done(&ends) {
        assert!(started.elapsed() < Duration::from_secs(60), "it never happened");
        ends.iter_mut().for_each(|end| end.turn());
    }
}

#[test]
fn messages_of_every_size_cross_in_both_directions() {
    let (mut file, [a, b, _]) = cluster();
    file.nodes[1].peer = file.nodes[1].peer.replace("127.0.0.1", "localhost");
    let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
    let texts = [0, 1, SCRATCH_BYTES - 9, 3, 20 << 20, 5].map(|length| "x".repeat(length));
    for text in &texts {
        a.network.send(B, text);
        b.network.send(A, text);
    }
    run_until([&mut a, &mut b], |[a, b]| a.heard_from(B).len() + b.heard_from(A).len() == 12);
    assert!(a.heard_from(B) == texts && b.heard_from(A) == texts);
}

#[test]
fn a_peer_that_leaves_is_heard_out_then_reported_gone_and_is_found_again_at_a_new_address() {
    let (mut file, [a, b, _]) = cluster();
    let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
    b.network.send(A, &"first".into());
    run_until([&mut a, &mut b], |[a, _]| a.heard_from(B) == ["first"]);
    b.network.send(A, &"last".into());
    b.turn();
    drop(b);
    run_until([&mut a], |[a]| a.arrivals.contains(&Arrival::Gone(B)));
    assert_eq!(a.heard_from(B), ["first", "last"]);

    let moved = listener();
    file.nodes[1].peer = address(&moved);
    let mut b = End::new(&file, B, moved.try_clone().unwrap());
    run_until([&mut a, &mut b], |[a, _]| a.network.peers[NodeId(1)].accepted.is_some());

    // This time it cannot dial, so it has to be dialled.
    drop(b);
    file.nodes[0].peer = "127.0.0.1:1".into();
    let mut b = End::new(&file, B, moved);
    run_until([&mut a, &mut b], |[_, b]| b.network.peers[NodeId(0)].accepted.is_some());
    a.network.send(B, &"found".into());
    run_until([&mut a, &mut b], |[_, b]| b.heard_from(A) == ["found"]);
}

#[test]
fn a_process_that_has_gone_back_finds_out_before_it_hears_or_says_anything_more() {
    for is_connection_new in [false, true] {
        let (file, [a, b, _]) = cluster();
        let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
        let snapshot = a.network.peers[NodeId(1)].receipts.snapshot();
        a.network.send(B, &"ann has it".into());
        run_until([&mut a, &mut b], |[_, b]| b.heard_from(A) == ["ann has it"]);

        a.network.peers[NodeId(1)].receipts = snapshot;
        if is_connection_new {
            [&mut a, &mut b].into_iter().for_each(|end| end.network.reconnect());
            a.network.send(B, &"eve has it".into());
        }
        b.network.send(A, &"eve wants it".into());
        let has_news =
            |a: &End| a.arrivals.contains(&Arrival::GoneBack) || a.heard_from(B) != [""; 0];
        run_until([&mut a, &mut b], |[a, _]| has_news(a));
        b.turn();
        assert_eq!((a.heard_from(B), b.heard_from(A)), (vec![], vec!["ann has it"]));
    }
}

#[test]
fn a_process_that_makes_its_connections_anew_dials_at_once_with_nothing_to_say() {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
    a.network.send(B, &"ann has it".into());
    run_until([&mut a, &mut b], |[_, b]| b.heard_from(A) == ["ann has it"]);
    a.network.reconnect();
    // The clock all but stands still.
    a.network.flush(a.network.now + Duration::from_millis(50));
    assert!(a.network.peers[NodeId(1)].dialled.is_some());
}

fn dialled_at_once() -> (End, End) {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
    for (end, to) in [(&mut a, B), (&mut b, A)] {
        // They are dated far ahead, so that neither end takes its first connection for a dead one.
        end.network.now = Moment(u64::MAX / 2);
        end.network.dial_if_due(to);
    }
    let has_two =
        |end: &End| end.network.connections.iter().filter(|it| it.1.chain.is_cleared).count() == 2;
    run_until([&mut a, &mut b], |[a, b]| has_two(a) && has_two(b));
    (a, b)
}

/// One end takes the spare connection for dead, so the other says nothing until it has a new receipt.
#[test]
fn a_receipt_that_is_asked_for_behind_a_full_socket_is_given_once_there_is_room() {
    let (mut a, mut b) = dialled_at_once();
    b.network.send(A, &"x".repeat(30 << 20));
    b.turn();
    let spare = b.network.peers[NodeId(0)].dialled.take().unwrap();
    b.network.connections.remove(spare);
    run_until([&mut a], |[a]| a.network.peers[NodeId(1)].accepted.is_none());
    a.network.send(B, &"it has come".into());
    // On a crowded machine the full connection may time out instead, which ends the silence too.
    run_until([&mut a, &mut b], |[_, b]| {
        b.heard_from(A) == ["it has come"] || b.network.link(A).is_none()
    });
}

/// The second connection is idle, so it survives a resumption.
#[test]
fn a_spare_connection_does_not_hide_that_a_process_has_gone_back() {
    let (mut a, mut b) = dialled_at_once();
    let snapshot = a.network.peers[NodeId(1)].receipts.snapshot();
    a.network.send(B, &"ann has it".into());
    run_until([&mut a, &mut b], |[_, b]| b.heard_from(A) == ["ann has it"]);

    a.network.peers[NodeId(1)].receipts = snapshot;
    let used = a.network.link(B).unwrap();
    a.network.close(used, &io::Error::from(io::ErrorKind::ConnectionReset).into());
    a.network.send(B, &"eve has it".into());
    run_until([&mut a, &mut b], |[a, b]| {
        a.arrivals.contains(&Arrival::GoneBack) || b.heard_from(A).len() > 1
    });
    assert_eq!(b.heard_from(A), ["ann has it"]);
}

#[test]
fn two_nodes_that_moved_find_each_other_through_a_third() {
    let (file, [a, old @ ..]) = cluster();
    drop(old);
    let moved = |node: NodeId| {
        let (mut file, listener) = (file.clone(), listener());
        file.nodes[usize::from(node.0)].peer = address(&listener);
        End::new(&file, node, listener)
    };
    let (mut a, mut b) = (End::new(&file, A, a), moved(B));
    run_until([&mut a, &mut b], |[a, _]| a.network.link(B).is_some());
    let mut c = moved(C);
    run_until([&mut a, &mut b, &mut c], |[_, b, _]| b.network.peers[NodeId(2)].accepted.is_some());
    b.network.send(C, &"found".into());
    run_until([&mut b, &mut c], |[_, c]| c.heard_from(B) == ["found"]);
}

#[test]
fn a_node_of_another_cluster_or_with_another_file_is_refused_by_both_ends() {
    let changes: [fn(&mut ClusterFile); 2] =
        [|file| file.id = "other".into(), |file| file.catalog.reverse()];
    for change in changes {
        let (mut file, [a, b, _]) = cluster();
        let mut a = End::new(&file, A, a);
        change(&mut file);
        let mut b = End::new(&file, B, b);
        a.network.send(B, &"vote".into());
        run_until([&mut a, &mut b], |[a, b]| a.has_refused() && b.has_refused());
        assert!(b.heard_from(A).is_empty());
    }
}

#[test]
fn a_node_below_the_oldest_version_is_refused_with_advice() {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
    a.network.required = ClusterVersion(ClusterVersion::OLDEST.0 - 1);
    let hello = codec::encode(&a.network.hello(Some(B)));
    let refusal = Hello::decode(&hello, ClusterVersion::NEWEST).err().unwrap();
    assert!(refusal.contains("upgrade finish"), "{refusal}");
    a.network.send(B, &"vote".into());
    run_until([&mut a, &mut b], |[_, b]| b.has_refused() || !b.heard_from(A).is_empty());
    assert!(b.heard_from(A).is_empty());
}

#[test]
fn a_store_node_waits_only_while_all_coordinators_that_answer_are_below_the_oldest_version() {
    let (file, [a, others @ ..]) = cluster();
    drop(others);
    let (mut a, topology) = (End::new(&file, A, a), Topology::new(file).unwrap());
    a.network.required = ClusterVersion(ClusterVersion::OLDEST.0 - 1);
    let scout = std::thread::spawn(move || scouting::outwait_earlier_coordinators(&topology, None));
    let started = Instant::now();
    run_until([&mut a], |_| started.elapsed() > Duration::from_millis(500));
    assert!(!scout.is_finished());
    a.network.required = ClusterVersion::OLDEST;
    run_until([&mut a], |_| scout.is_finished());
}

#[test]
fn a_hello_with_an_address_that_no_host_has_is_refused() {
    let (mut file, [a, b, _]) = cluster();
    let mut b = End::new(&file, B, b);
    file.nodes[0].peer = format!("{}:1", "x".repeat(10_000));
    let mut a = End::new(&file, A, a);
    a.network.send(B, &"vote".into());
    run_until([&mut a, &mut b], |[_, b]| b.has_refused() || !b.heard_from(A).is_empty());
    assert!(b.heard_from(A).is_empty());
}

#[test]
fn a_peer_that_comes_and_goes_without_end_is_seldom_logged() {
    let mut peer = Peer::new(String::new(), false, true);
    let logged_ms = (0..60_000).filter(|ms| peer.may_log(Moment(ms * 1_000)));
    let logged_ms = Vec::from_iter(logged_ms);
    assert!(logged_ms.starts_with(&[0, 1, 2, 3]) && logged_ms.len() <= 16, "{logged_ms:?}");
}

#[test]
fn a_message_never_reaches_the_wrong_node_at_the_right_address() {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut c) = (End::new(&file, A, a), End::new(&file, C, b));
    a.network.send(B, &"for b".into());
    run_until([&mut a, &mut c], |[a, _]| a.has_refused());
    assert!(c.heard_from(A).is_empty());
}

#[test]
fn what_waits_for_a_peer_that_does_not_read_is_bounded() {
    let (file, [a, _paused, _]) = cluster();
    let (mut a, text) = (End::new(&file, A, a), "x".repeat(1 << 20));
    for _ in 0..100 {
        a.network.send(B, &text);
        a.turn();
        let unwritten: usize = a.network.connections.iter().map(|(_, c)| c.unwritten_bytes()).sum();
        assert!(unwritten + a.network.peers[NodeId(1)].queue.len() < QUEUED_BYTES + 2 * text.len());
    }
}

#[test]
fn a_backlog_of_bulk_is_overtaken_by_other_messages_and_causes_none_of_them_to_be_dropped() {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut b) = (End::new(&file, A, a), End::new(&file, B, b));
    let answer = "x".repeat(1 << 20);
    for _ in 0..100 {
        a.network.send_bulk(B, &answer);
        a.turn();
    }
    a.network.send(B, &"vote".into());
    run_until([&mut a, &mut b], |[a, _]| a.network.peers[NodeId(1)].bulk.is_empty());
    a.network.send_bulk(B, &"last".into());
    run_until([&mut a, &mut b], |[_, b]| b.heard_from(A).last() == Some(&"last"));
    let heard = b.heard_from(A);
    let vote = heard.iter().position(|&text| text == "vote").expect("the vote was dropped");
    assert_eq!(heard.len() - vote - 2, bulk::BULK_BYTES >> 20, "it overtook the whole queue");
}

#[test]
fn a_turn_takes_a_bounded_part_of_a_flood_and_hears_the_other_peers_too() {
    let (file, [a, b, c]) = cluster();
    let [mut a, mut b, mut c] = [(A, a), (B, b), (C, c)].map(|(me, it)| End::new(&file, me, it));
    b.network.send(A, &"hello".into());
    c.network.send(A, &"hello".into());
    run_until([&mut a, &mut b, &mut c], |[a, ..]| a.arrivals.len() == 2);
    let flood = Vec::from_iter((0..100_000).map(|number| number.to_string()));
    flood.iter().for_each(|text| b.network.send(A, text));
    c.network.send(A, &"heartbeat".into());
    (0..10).for_each(|_| [&mut b, &mut c].into_iter().for_each(End::turn));

    a.turn();
    assert_eq!(a.heard_from(C), ["hello", "heartbeat"]);
    while a.arrivals.len() < 3 + flood.len() {
        let before = a.arrivals.len();
        [&mut b, &mut a].into_iter().for_each(End::turn);
        assert!(a.arrivals.len() - before <= 4_096, "a turn took {}", a.arrivals.len() - before);
    }
    assert_eq!(a.heard_from(B)[1..], flood);
}

#[test]
fn strangers_are_hung_up_on_whether_they_babble_or_say_nothing() {
    let (file, [a, ..]) = cluster();
    let mut a = End::new(&file, A, a);
    for words in ["GET / HTTP/1.1\r\n\r\n", ""] {
        let mut stranger = TcpStream::connect(&file.nodes[0].peer).unwrap();
        stranger.write_all(words.as_bytes()).unwrap();
        let hung_up = std::thread::spawn(move || stranger.read_to_end(&mut Vec::new()));
        run_until([&mut a], |_| hung_up.is_finished());
    }
}

#[test]
fn strangers_who_all_speak_at_once_are_heard_a_few_in_each_turn() {
    let (mut file, [a, ..]) = cluster();
    // Nothing listens there, so the strangers are the only connections that last.
    file.nodes[1..].iter_mut().for_each(|node| node.peer = "127.0.0.1:1".into());
    let mut a = End::new(&file, A, a);
    let callers = |a: &End| a.network.connections.iter().filter(|(_, c)| c.peer.is_none()).count();
    let strangers = [(); 40].map(|()| TcpStream::connect(&file.nodes[0].peer).unwrap());
    run_until([&mut a], |[a]| callers(a) == strangers.len());
    strangers.iter().for_each(|mut it| it.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap());
    // The clock stands still, so that none of them is closed for being late.
    let now = a.network.now;
    while let before @ 1.. = callers(&a) {
        a.sleeper.sleep_until(os::monotonic(), |event| a.network.handle_event(event)).unwrap();
        a.network.receive(now).for_each(drop);
        assert!(before - callers(&a) <= accept::HANDSHAKES_PER_TURN);
    }
}
