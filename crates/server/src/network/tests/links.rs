//! A network that moves between the core thread and one of its own.

use std::fs::File;

use ledgerline_protocol::timing::LONGEST_LISTENING_STEP;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;

struct Core {
    links: Links<String>,
    sleeper: Sleeper,
    arrivals: Vec<Arrival<String>>,
}

impl Core {
    fn new(file: &ClusterFile, me: NodeId, listener: TcpListener) -> Self {
        let End { network, sleeper, arrivals, .. } = End::new(file, me, listener);
        Self { links: Links::new(network, |_| false, &sleeper), sleeper, arrivals }
    }

    fn turn(&mut self, thread: bool, mut messages: Vec<(NodeId, String)>) {
        let soon = os::monotonic() + Duration::from_micros(200);
        let now = self.sleeper.sleep_until(soon, |it| self.links.handle_event(it)).unwrap().now;
        self.links.receive(now, &mut self.arrivals);
        self.links.send(&mut messages, Help { couriers: thread, thread }, now).unwrap();
    }

    fn heard(&self) -> Vec<&str> {
        let texts = self.arrivals.iter().filter_map(|arrival| match arrival {
            Arrival::Message(_, text) => Some(text.as_str()),
            _ => None,
        });
        texts.collect()
    }
}

fn until(mut is_done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_done() {
        assert!(started.elapsed() < Duration::from_secs(60), "it never happened");
    }
}

/// The first has lent its network, and each has heard one message from the other.
fn connected() -> (Core, End) {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut b) = (Core::new(&file, A, a), End::new(&file, B, b));
    a.turn(true, vec![(B, "hello".into())]);
    b.network.send(A, &"hello".into());
    until(|| {
        a.turn(true, Vec::new());
        b.turn();
        a.heard().len() + b.heard_from(A).len() == 2
    });
    a.arrivals.clear();
    (a, b)
}

#[test]
fn no_message_is_lost_or_out_of_order_however_often_the_sockets_change_threads() {
    let (file, [a, b, _]) = cluster();
    let (mut a, mut b) = (Core::new(&file, A, a), Core::new(&file, B, b));
    // If both dialled at once, the first messages could take another connection than the rest.
    a.turn(false, vec![(B, "hello".into())]);
    until(|| {
        a.turn(false, Vec::new());
        b.turn(false, Vec::new());
        b.heard() == ["hello"]
    });
    b.arrivals.clear();
    let text = |it: usize| format!("{it}{}", "x".repeat(if it % 100 == 7 { 3 << 20 } else { it }));
    let (texts, mut turn) = (Vec::from_iter((0..600).map(text)), 0);
    until(|| {
        let to = |node| Vec::from_iter(texts.get(turn).map(|it| (node, it.clone())));
        a.turn(turn % 7 < 4, to(B));
        b.turn(turn % 23 < 15, to(A));
        turn += 1;
        a.heard().len() + b.heard().len() == 2 * texts.len()
    });
    for heard in [a.heard(), b.heard()] {
        assert_eq!(heard.iter().zip(&texts).position(|(heard, sent)| heard != sent), None);
        assert_eq!(heard.len(), texts.len());
    }
}

#[test]
fn the_thread_reads_only_one_turn_ahead_of_a_core_thread_that_is_late() {
    let ((mut a, mut b), count) = (connected(), 20_000);
    (0..count).for_each(|it| b.network.send(A, &it.to_string()));
    (0..100).for_each(|_| b.turn());
    until(|| {
        let before = a.arrivals.len();
        a.turn(true, Vec::new());
        b.turn();
        assert!(a.arrivals.len() - before <= 4_096 + 2, "one turn has had too much");
        a.heard().len() == count
    });
}

#[test]
fn a_turn_that_is_far_ahead_of_the_thread_waits_until_that_has_looked_at_the_sockets() {
    let (mut a, mut b) = connected();
    let now = os::monotonic() + Duration::from_millis(100);
    b.network.send(A, &"a heartbeat".into());
    b.network.flush(os::monotonic());
    a.links.receive(now, &mut a.arrivals);
    assert!(os::monotonic() >= now && a.heard() == ["a heartbeat"]);
}

#[test]
fn what_the_thread_had_read_from_the_old_connections_is_not_heard_after_a_reconnection() {
    let (mut a, mut b) = connected();
    b.network.send(A, &"stale".into());
    (0..200).for_each(|_| b.turn());
    a.links.reconnect().unwrap();
    a.turn(true, vec![(B, "again".into())]);
    until(|| {
        a.turn(true, Vec::new());
        b.turn();
        b.heard_from(A).contains(&"again")
    });
    assert!(a.heard().is_empty());
}

#[test]
fn a_node_that_stops_is_heard_out_and_then_reported_gone() {
    let (mut a, mut b) = connected();
    a.turn(true, vec![(B, "last".into())]);
    drop(a);
    run_until([&mut b], |[b]| b.arrivals.contains(&Arrival::Gone(A)));
    assert_eq!(b.heard_from(A), ["hello", "last"]);
}

/// The limit on files is the whole process's, so the test runs itself again, alone in another.
#[test]
fn a_node_with_any_number_of_files_to_spare_keeps_its_sockets_through_both_moves() {
    const ALONE: &str = "LEDGERLINE_TEST_IS_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let name = std::thread::current().name().expect("it is named after the test").to_owned();
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again.args(["--exact", &name]).env(ALONE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && report.contains("1 passed"), "{report}");
    }
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..limit }).unwrap();
    let take_all = || Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
    let were_lent = Vec::from_iter((0..12).map(|spare| {
        let (mut a, mut b) = connected();
        a.turn(false, Vec::new());
        let mut exchange = |thread: bool, text: &str| {
            a.turn(thread, vec![(B, text.into())]);
            b.network.send(A, &text.into());
            until(|| {
                a.turn(thread, Vec::new());
                b.turn();
                a.heard().contains(&text) && b.heard_from(A).contains(&text)
            });
            a.links.has_a_thread()
        };
        let mut taken = take_all();
        taken.truncate(taken.len() - spare);
        let was_lent = exchange(true, "there");
        taken.extend(take_all());
        assert!(!exchange(false, "back"));
        was_lent
    }));
    assert!(were_lent.is_sorted() && !were_lent[0] && were_lent[11], "{were_lent:?}");
}

/// The second file has a fourth node, whose listener is the last.
fn before_and_after_an_addition() -> ([ClusterFile; 2], [TcpListener; 4]) {
    let (file, [a, b, c]) = cluster();
    let added = listener();
    let spares = vec![NodeEntry { name: "d".into(), peer: address(&added), ..Default::default() }];
    ([file.clone(), ClusterFile { spares, ..file }], [a, b, c, added])
}

impl Core {
    fn listen_until(&mut self, mut is_done: impl FnMut() -> bool) -> Duration {
        let started = Instant::now();
        let is_done = || {
            assert!(started.elapsed() < Duration::from_secs(60), "it never happened");
            is_done()
        };
        self.links.listen_until(&mut self.sleeper, is_done).unwrap()
    }
}

#[test]
fn a_call_that_comes_while_the_logs_are_read_is_kept_for_the_first_turn() {
    let ([earlier, later], [a, _b, _c, d]) = before_and_after_an_addition();
    let (mut a, mut forgotten) = (Core::new(&earlier, A, a), End::new(&later, NodeId(3), d));
    a.listen_until(|| {
        forgotten.turn();
        forgotten.arrivals.contains(&Arrival::Gone(A))
    });
    drop(forgotten);
    a.turn(false, Vec::new());
    assert!(a.arrivals.iter().any(|it| matches!(it, Arrival::Forgotten(_))));
}

#[test]
fn a_forgotten_node_calls_while_it_reads_its_own_log() {
    let ([earlier, later], [a, _b, _c, d]) = before_and_after_an_addition();
    let (mut a, mut forgotten) = (End::new(&earlier, A, a), Core::new(&later, NodeId(3), d));
    forgotten.listen_until(|| {
        a.turn();
        a.arrivals.iter().any(|it| matches!(it, Arrival::Forgotten(_)))
    });
}

#[test]
fn a_pause_does_not_count_as_listening() {
    let (file, [a, ..]) = cluster();
    let mut looks = 0;
    let listened = Core::new(&file, A, a).listen_until(|| {
        std::thread::sleep(3 * LONGEST_LISTENING_STEP);
        looks += 1;
        looks == 3
    });
    assert_eq!(listened, 2 * LONGEST_LISTENING_STEP);
}
