//! Clients that ask for more than a node can do, and what is left for the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::{convert::Infallible, pin::Pin, time::Duration};

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::{self, header::CONTENT_TYPE};
use futures_util::stream;
use ledgerline_model::{NodeId, Outcome, Reason, Timestamp, Topology, Transaction, TxnId};
use ledgerline_proto::pb::{self, reply};
use ledgerline_proto::{Call, Encoded};
use ledgerline_protocol::{
    Gathered, ReadPlan, Request, RequestId, Response, Tuning, TxnKey, Unavailable,
};
use prost::Message;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

use super::{TOPOLOGY, everything, framed};
use crate::auth::caller::Caller;
use crate::channel;
use crate::channel::{Arrival, Multiplexed};
use crate::{Api, Inbox, NodeHandle, router};

const TICK: Duration = Duration::from_millis(10);
/// The calls that the cluster serves in a tick.
const CAPACITY: usize = 40;
const SECOND: usize = 100;

/// A coordinator's API, before a leader that works in order and cannot tell whether a call has timed out.
struct Node {
    handle: NodeHandle,
    inbox: Inbox,
    /// When each call arrived, when it times out, and its response. It has no id once it has timed out.
    line: VecDeque<(Option<RequestId>, Instant, Instant, Response)>,
    /// It answers once in so many ticks, and has had so many.
    batch_ticks: usize,
    ticks: usize,
    served: usize,
    longest_wait: Duration,
}

struct Stream {
    calls: mpsc::UnboundedSender<Bytes>,
    replies: Body,
    window: usize,
    unanswered: usize,
    turned_away: usize,
}

impl Node {
    fn new() -> Self {
        let ((handle, inbox), (line, served, longest_wait)) = (channel(|| ()), Default::default());
        Self { handle, inbox, line, batch_ticks: 1, ticks: 0, served, longest_wait }
    }

    fn router(&self) -> Router {
        router(Api::new(TOPOLOGY.clone(), NodeId(0), self.handle.clone()))
    }

    async fn open(&self) -> Stream {
        Self::open_through(self.router()).await
    }

    async fn open_through(router: Router) -> Stream {
        let (calls, mut sent) = mpsc::unbounded_channel();
        let body =
            stream::poll_fn(move |it| sent.poll_recv(it).map(|it| it.map(Ok::<_, Infallible>)));
        let request = http::Request::post("/ledgerline.v1.Ledgerline/Stream");
        let request = request.header(CONTENT_TYPE, "application/grpc");
        let response = router.oneshot(request.body(Body::from_stream(body)).unwrap()).await;
        let replies = response.unwrap().into_body();
        Stream { calls, replies, window: 256, unanswered: 0, turned_away: 0 }
    }

    async fn tick(&mut self) {
        sleep(TICK).await;
        let now = Instant::now();
        for (id, request, timeout) in self.inbox.drain() {
            let response = match request {
                Request::Read(_) => Response::Gathered(Gathered::new(Timestamp(1))),
                _ => Response::Decided(Outcome::Aborted { reason: Reason::Cancelled, op: None }),
            };
            self.line.push_back((Some(id), now, now + timeout, response));
        }
        let late = self.line.iter_mut().filter(|it| it.2 <= now).filter_map(|it| it.0.take());
        self.inbox.respond(late.map(|id| (id, Response::Unavailable(Unavailable::TimedOut))));
        self.ticks += 1;
        let batch = if self.ticks.is_multiple_of(self.batch_ticks) {
            self.batch_ticks * CAPACITY
        } else {
            0
        };
        for (id, since, _, response) in self.line.drain(..batch.min(self.line.len())) {
            self.served += usize::from(id.is_some());
            self.longest_wait = self.longest_wait.max(now - since);
            self.inbox.respond(id.map(|id| (id, response)));
        }
    }

    /// Returns how many calls were served in time during the last of so many seconds, and the longest wait.
    async fn run(&mut self, seconds: usize, mut clients: impl FnMut()) -> (usize, Duration) {
        for _ in 0..seconds {
            (self.served, self.longest_wait) = Default::default();
            for _ in 0..SECOND {
                clients();
                self.tick().await;
            }
        }
        (self.served, self.longest_wait)
    }
}

impl Stream {
    fn send(&mut self, count: usize, request: Encoded, timeout_ms: u32) {
        let calls = vec![Call { tag: 1, timeout_ms, request: Some(request) }; count];
        self.exchange(calls);
    }

    /// Returns the replies that have come.
    fn exchange(&mut self, calls: Vec<Call>) -> Vec<pb::Reply> {
        self.unanswered += calls.len();
        self.calls.send(framed(&pb::Calls { calls }.encode_to_vec()).into()).unwrap();
        let (mut context, mut all) = (Context::from_waker(Waker::noop()), Vec::new());
        while let Poll::Ready(frame) = Pin::new(&mut self.replies).poll_frame(&mut context) {
            let frame = frame.unwrap().unwrap().into_data().unwrap();
            let pb::Replies { replies, window } = pb::Replies::decode(&frame[5..]).unwrap();
            let overloaded = Some(reply::Response::Unavailable(pb::Unavailable::Overloaded.into()));
            self.turned_away += replies.iter().filter(|it| it.response == overloaded).count();
            (self.window, self.unanswered) = (window as usize, self.unanswered - replies.len());
            all.extend(replies);
        }
        all
    }
}

/// Reads over HTTP, on a connection that can carry many calls at once.
struct Http2(Router, Arc<Multiplexed>);

impl Http2 {
    fn to(node: &Node) -> Self {
        Self(node.router(), Arc::new(Multiplexed::new(TOPOLOGY.clone(), Default::default())))
    }

    /// The task ends with the response's status.
    fn read(&self, store: &str) -> JoinHandle<u16> {
        let op = if store == "orders" { "doc.get" } else { "kv.get" };
        let read = json!({"op": op, "store": store, "partition": "p", "key": "k"});
        let body = Body::from(json!({"reads": [read], "timeout_ms": 1_000}).to_string());
        let request = http::Request::post("/v1/reads").extension(self.1.clone());
        let response = self.0.clone().oneshot(request.body(body).unwrap());
        tokio::spawn(async { response.await.unwrap().status().as_u16() })
    }
}

fn work() -> Encoded {
    Encoded::Read(Bytes::new())
}

fn resolve() -> Encoded {
    let id = TxnId::generate().to_bytes().into();
    Encoded::Resolve(pb::IdRequest { id, timeout_ms: 0 }.encode_to_vec().into())
}

fn assert_busy_and_timely((served, longest_wait): (usize, Duration)) {
    assert!(
        served == CAPACITY * SECOND && longest_wait < Duration::from_millis(400),
        "{served} were served in a second, after up to {longest_wait:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_ignores_its_window_is_served_at_the_full_rate_and_in_time() {
    let mut node = Node::new();
    let mut crowd = node.open().await;
    assert_busy_and_timely(node.run(6, || crowd.send(3 * CAPACITY, work(), 1_000)).await);

    node.run(3, || crowd.send(CAPACITY / 2, work(), 1_000)).await;
    crowd.turned_away = 0;
    crowd.send(2_000, work(), 1_000);
    node.run(1, || crowd.send(0, work(), 1_000)).await;
    assert_eq!((crowd.turned_away, crowd.unanswered), (0, 0), "a later burst is taken whole");
}

#[tokio::test(start_paused = true)]
async fn over_http_too_a_crowd_is_served_in_time_and_the_overload_ends_with_the_load() {
    let mut node = Node::new();
    let connections = [(); 2 * CAPACITY].map(|()| Http2::to(&node));
    let surge = || connections.iter().for_each(|it| drop(it.read("seats")));
    assert_busy_and_timely(node.run(4, surge).await);

    let calm = || connections[..CAPACITY * 3 / 4].iter().map(|it| it.read("seats"));
    node.run(1, || calm().for_each(drop)).await;
    let mut calls = Vec::new();
    let (_, longest_wait) = node.run(1, || calls.extend(calm())).await;
    node.tick().await;
    let statuses = futures_util::future::try_join_all(calls).await.unwrap();
    assert!(statuses.iter().all(|&it| it == 200) && longest_wait <= TICK, "{longest_wait:?}");
}

/// Buyers come at three times the capacity for 8 s, and then at half of it. Each resends once a second, for ten, an id
/// that was made a minute ago with its basket. Returns, for each second, how many were served, and the longest wait of
/// those who came in it.
async fn surge_of_resends(node: &mut Node) -> Vec<(usize, usize)> {
    const SECONDS: usize = 22;
    let mut stream = node.open().await;
    let sale = pb::CommitRequest::from(everything());
    let made_ms = TxnId::generate().unix_ms() - 60_000;
    // A buyer's number is its calls' tag. Each has the tick in which it came, until it is served.
    let (mut buyers, mut came) = (Vec::<Option<usize>>::new(), Vec::new());
    let mut seconds = vec![(0, 0); SECONDS];
    for tick in 0..SECONDS * SECOND {
        let first = buyers.len();
        let count = if tick < 8 * SECOND { 3 * CAPACITY } else { CAPACITY / 2 };
        buyers.resize(first + count, Some(tick));
        came.push(first..buyers.len());
        let due = came.iter().rev().step_by(SECOND).take(10).rev().flat_map(Clone::clone);
        let calls = due.filter(|&buyer| buyers[buyer].is_some()).map(|buyer| {
            let id = TxnId::from_parts(made_ms, buyer as u128).to_bytes().into();
            let ops = sale.ops[..1].to_vec();
            let commit = pb::CommitRequest { id, ops, ..Default::default() }.encode_to_vec();
            let request = Some(Encoded::Commit(commit.into()));
            Call { tag: buyer as u64, timeout_ms: 1_000, request }
        });
        for reply in stream.exchange(calls.collect()) {
            if matches!(reply.response, Some(reply::Response::Outcome(_)))
                && let Some(since) = buyers[reply.tag as usize].take()
            {
                seconds[tick / SECOND].0 += 1;
                let longest = &mut seconds[since / SECOND].1;
                *longest = (tick - since).max(*longest);
            }
        }
        node.tick().await;
    }
    seconds.into_iter().map(|(served, ticks)| (served, ticks * TICK.as_millis() as usize)).collect()
}

#[tokio::test(start_paused = true)]
async fn buyers_who_come_after_a_surge_do_not_join_the_crowd_that_is_still_resending() {
    let seconds = surge_of_resends(&mut Node::new()).await;
    // This leader works on calls that have timed out, as many have before the node is found to be crowded.
    let is_busy = seconds[3..16].iter().all(|&(served, _)| served > CAPACITY * SECOND * 9 / 10);
    let is_prompt = seconds[9..].iter().all(|&(_, longest_ms)| longest_ms <= 200);
    assert!(is_busy && is_prompt, "{seconds:?}");
}

/// The node says that each commit's shard is congested, and it comes back in the next tick, on a stream and alone.
#[tokio::test(start_paused = true)]
async fn a_commit_whose_shard_is_congested_reaches_the_node_only_now_and_then_but_its_resolve_at_once()
 {
    let mut node = Node::new();
    let mut stream = node.open().await;
    let [streamed, lone] = [(); 2].map(|()| Transaction { id: TxnId::generate(), ..everything() });
    let commit = Encoded::Commit(pb::CommitRequest::from(streamed.clone()).encode_to_vec().into());
    let question = pb::IdRequest { id: streamed.id.to_bytes().into(), timeout_ms: 0 };
    let question = Encoded::Resolve(question.encode_to_vec().into());
    let (mut commits, mut resolves) = (Vec::new(), 0);
    for _ in 0..5 * SECOND {
        stream.send(1, commit.clone(), 1_000);
        stream.send(1, question.clone(), 1_000);
        let (handle, request) =
            (node.handle.clone(), Caller::default().commit(&TOPOLOGY, &lone, <_>::default()));
        tokio::spawn(async move { handle.call(request.unwrap(), 100 * TICK).await });
        sleep(TICK).await;
        for (id, request, _) in Vec::from_iter(node.inbox.drain()) {
            let response = if let Request::Commit(plan) = request {
                commits.push(plan.key.id);
                Response::Unavailable(Unavailable::Congested)
            } else {
                resolves += 1;
                Response::Undecided
            };
            node.inbox.respond([(id, response)]);
        }
    }
    let times = [streamed.id, lone.id].map(|id| commits.iter().filter(|&&it| it == id).count());
    assert!(times.iter().all(|it| (5..=10).contains(it)) && resolves == 5 * SECOND, "{times:?}");
}

/// Only decoding could tell that the call is malformed.
#[tokio::test(start_paused = true)]
async fn a_crowded_node_decodes_no_call_that_has_waited_for_one_of_its_threads() {
    let mut node = Node::new();
    let (mut crowd, Http2(router, connection)) = (node.open().await, Http2::to(&node));
    let status_after = async |wait| {
        let request = http::Request::post("/v1/transactions").extension(connection.clone());
        let request = request.extension(Arrival(Instant::now() - wait)).body(Body::from("?"));
        router.clone().oneshot(request.unwrap()).await.unwrap().status().as_u16()
    };
    node.run(1, || ()).await;
    assert_eq!(status_after(5 * TICK).await, 400);
    node.run(3, || crowd.send(3 * CAPACITY, work(), 1_000)).await;
    assert_eq!([status_after(TICK).await, status_after(5 * TICK).await], [400, 503]);
}

/// They wait for a decision group that is away, beside a rare buyer. Or they wait for a key, beside a steady flow of buyers.
#[tokio::test(start_paused = true)]
async fn commits_that_are_stuck_keep_out_no_others_of_the_same_shard_and_connection() {
    let mut file = TOPOLOGY.file().clone();
    file.decision_groups.push(file.catalog.clone());
    let topology = Arc::new(Topology::new(file).unwrap());
    let [healthy, away] = [0, 1].map(|it| topology.decision_groups()[it].id);
    for (stuck_group, buyer_ticks) in [(away, 30), (healthy, 1)] {
        let (handle, mut inbox) = channel(|| ());
        let proxy = Arc::new(Multiplexed::new(topology.clone(), Default::default()));
        let handle = handle.on(Some(proxy));
        let commit = |group| {
            let mut ids = std::iter::repeat_with(TxnId::generate);
            let id = ids.find(|&id| topology.decision_group_of(id) == group).unwrap();
            let sale = Transaction { id, ..everything() };
            let (handle, request) =
                (handle.clone(), Caller::default().commit(&topology, &sale, <_>::default()));
            (id, tokio::spawn(async move { handle.call(request.unwrap(), 100 * TICK).await }))
        };
        for tick in 0..3 * SECOND {
            (0..CAPACITY / 2).for_each(|_| drop(commit(stuck_group)));
            let buyer = tick.is_multiple_of(buyer_ticks).then(|| commit(healthy));
            sleep(TICK).await;
            let taken = Vec::from_iter(inbox.drain());
            let Some((id, buyer)) = buyer else { continue };
            let own = taken.iter().find(|it| it.1.txn().is_some_and(|txn| txn.id == id));
            let own = own.unwrap_or_else(|| panic!("it was turned away after {tick} ticks"));
            inbox.respond([(own.0, Response::Decided(Outcome::Committed(Timestamp(1))))]);
            buyer.await.unwrap();
        }
    }
}

/// As through a proxy. The orders shard answers once, and then no more.
#[tokio::test(start_paused = true)]
async fn calls_for_a_shard_that_is_away_keep_out_no_others_on_their_connection() {
    let mut node = Node::new();
    let (proxy, seats) = (Http2::to(&node), TOPOLOGY.shards()[0].id);
    for tick in 0..3 * SECOND {
        (0..CAPACITY / 2).for_each(|_| drop(proxy.read("orders")));
        let buyer = proxy.read("seats");
        sleep(TICK).await;
        let is_answered = |request: &Request| {
            tick == 0 || matches!(request, Request::Read(plan) if plan.parts[0].shard == seats)
        };
        let answered = Vec::from_iter(node.inbox.drain().filter(|it| is_answered(&it.1)));
        let answer = Response::Gathered(Gathered::new(Timestamp(1)));
        node.inbox.respond(answered.into_iter().map(|(id, ..)| (id, answer.clone())));
        assert_eq!(buyer.await.unwrap(), 200, "after {tick} ticks");
    }
}

#[tokio::test(start_paused = true)]
async fn lone_calls_that_are_stuck_keep_out_no_others() {
    let (handle, mut inbox) = channel(|| ());
    for _ in 0..3 * SECOND {
        for _ in 0..CAPACITY {
            let (handle, plan) = (handle.clone(), ReadPlan::default());
            tokio::spawn(async move { handle.exchange(Request::Read(plan), 100 * TICK).await });
        }
        sleep(TICK).await;
        assert_eq!(inbox.drain().count(), CAPACITY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_keeps_to_its_window_is_never_turned_away() {
    let mut node = Node::new();
    let (mut crowd, mut polite) = (node.open().await, node.open().await);
    let clients = || {
        crowd.send(3 * CAPACITY, work(), 1_000);
        polite.send(polite.window.saturating_sub(polite.unanswered), work(), 1_000);
    };
    node.run(6, clients).await;
    assert!(crowd.turned_away > 0 && polite.turned_away == 0, "{}", polite.turned_away);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_work_keeps_out_no_question_on_its_own_stream() {
    let mut node = Node::new();
    let mut crowd = node.open().await;
    node.run(3, || crowd.send(3 * CAPACITY, work(), 1_000)).await;
    crowd.send(3 * CAPACITY, work(), 1_000);
    let before = crowd.turned_away;
    crowd.send(100, resolve(), 1_000);
    assert!(before > 0 && crowd.turned_away == before);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_resolves_delays_nobody_elses_outcome_however_patient_it_is() {
    for timeout_ms in [20, 500, 30_000] {
        let mut node = Node::new();
        let mut floods = [node.open().await, node.open().await];
        let mut flood =
            || floods.iter_mut().for_each(|it| it.send(2 * CAPACITY, resolve(), timeout_ms));
        node.run(6, &mut flood).await;
        let (handle, txn) =
            (node.handle.clone(), TxnKey { id: TxnId::generate(), app: <_>::default() });
        let other =
            tokio::spawn(async move { handle.call(Request::Resolve(txn, None), 50 * TICK).await });
        node.run(1, &mut flood).await;
        let response = other.await.unwrap();
        assert!(matches!(response, Response::Decided(_)), "{response:?} beside {timeout_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_patient_flood_pile_up_before_a_leader_that_answers_in_large_batches() {
    let mut node = Node { batch_ticks: SECOND, ..Node::new() };
    let mut flood = node.open().await;
    let (_, longest_wait) = node.run(12, || flood.send(3 * CAPACITY, resolve(), 30_000)).await;
    assert!(longest_wait <= Duration::from_secs(2), "{longest_wait:?}");
}

/// A gateway lets half of its places wait for one group, and then turns away everybody's calls for it.
#[tokio::test(start_paused = true)]
async fn nor_does_a_flood_on_thousands_of_streams_fill_a_gateway() {
    let mut node = Node::new();
    let (router, mut floods) = (node.router(), Vec::new());
    for _ in 0..128 {
        for _ in 0..250 {
            let mut flood = Node::open_through(router.clone()).await;
            flood.send(4, resolve(), 30_000);
            floods.push(flood);
            tokio::task::yield_now().await;
        }
        node.tick().await;
        let (held, places) = (node.line.len(), Tuning::default().requests / 2);
        assert!(held < places, "one caller has filled the gateway, with {} streams", floods.len());
    }
}
