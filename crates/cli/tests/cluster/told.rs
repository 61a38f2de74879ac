//! What the Rust client and each transport tell their callers, against what the stores hold, while
//! nodes are killed and paused and the callers' links are cut. A fault lasts until so many purchases
//! have ended, and no check looks at the time.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use ledgerline_client::{Client, Error, Interactive, Verdict};
use ledgerline_model::{Answer, NodeId, Op, Outcome, Topology, Transaction, TxnId};
use ledgerline_proto::pb::{self, ledgerline_client::LedgerlineClient, reply};
use ledgerline_proto::{Call, Encoded};
use prost::Message;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::harness::*;
use crate::links::{Links, Mood};

/// Short, so that faults outlast calls.
const TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Way {
    Commit,
    Transact,
    TransactWithId,
    Unary,
    Http,
}

const WAYS: [Way; 5] = [Way::Commit, Way::Transact, Way::TransactWithId, Way::Unary, Way::Http];

/// Nothing but its caller stops it from being paid twice.
#[derive(Debug)]
struct Purchase {
    way: Way,
    id: TxnId,
    wants_sold_seat: bool,
    /// For each call that ended: its verdict, or `None` for an error, and the run whose value it got.
    told: Vec<(Option<Verdict>, Option<u32>)>,
}

impl Purchase {
    fn ops(&self, run: u32) -> Vec<Op> {
        let (name, seat) =
            (self.id.to_string(), if self.wants_sold_seat { "sold" } else { "free" });
        vec![
            seats().check("A", seat).if_absent().into(),
            seats().add("payments", &name, 1).into(),
            orders().put("runs", &name, json!(run)).into(),
        ]
    }

    fn transaction(&self) -> Transaction {
        Transaction { id: self.id, ops: self.ops(0), basis: None }
    }

    /// Under a saved id, the caller tries again whatever it was told, as after a crash.
    async fn make(&mut self, client: &Client) {
        for run in 1..=if self.way == Way::Transact { 1 } else { 2 } {
            let patience = if fastrand::u8(..8) == 0 { fastrand::u64(..20) } else { 60_000 };
            let call = timeout(Duration::from_millis(patience), self.call(client, run));
            self.told.extend(call.await);
        }
    }

    async fn call(&self, client: &Client, run: u32) -> (Option<Verdict>, Option<u32>) {
        let body = async |txn: &mut Interactive| {
            if fastrand::bool() {
                txn.read(vec![seats().get("A", "sold")]).await?;
            }
            self.ops(run).into_iter().for_each(|op| txn.push(op));
            Ok::<_, Error>(run)
        };
        let or_unknown = |told: Option<Outcome>| told.map_or(Verdict::Unknown(self.id), Into::into);
        let node = *fastrand::choice(client.topology().coordinators()).unwrap();
        let told = match self.way {
            Way::Commit => Ok((client.commit(self.transaction()).await.unwrap(), None)),
            Way::Transact => client.transact(body).await.map(|(verdict, run)| (verdict, Some(run))),
            Way::TransactWithId => client.transact_with_id(self.id, body).await,
            Way::Unary => Ok((or_unknown(in_time(self.unary(client, node)).await), None)),
            Way::Http => Ok((or_unknown(in_time(self.http(client, node)).await), None)),
        };
        told.map_or((None, None), |(verdict, run)| (Some(verdict), run))
    }

    async fn unary(&self, client: &Client, node: NodeId) -> Option<Outcome> {
        let mut grpc = dial(client.topology(), node).await?;
        let told =
            grpc.commit(pb::CommitRequest::from(self.transaction())).await.ok()?.into_inner();
        assert_eq!(told.id, self.id.to_bytes());
        told.decided().unwrap()
    }

    async fn http(&self, client: &Client, node: NodeId) -> Option<Outcome> {
        let seat = if self.wants_sold_seat { "sold" } else { "free" };
        let body = json!({"id": self.id, "ops": [
            {"op": "kv.check", "store": "seats", "partition": "A", "key": seat, "if": "absent"},
            {"op": "kv.add", "store": "seats", "partition": "payments", "key": self.id, "delta": 1},
            {"op": "doc.put", "store": "orders", "partition": "runs", "key": self.id, "body": 0},
        ]});
        let connection = client.node(node).connect().await.ok()?;
        let (status, told) = connection.post("/v1/transactions", body.to_string()).await.ok()?;
        let told: Value = serde_json::from_slice(&told).unwrap();
        assert_eq!(told["id"], body["id"]);
        match status.as_u16() {
            200 => Some(Outcome::Committed(told["timestamp"].as_str()?.parse().unwrap())),
            409 => Some(Outcome::Aborted {
                reason: serde_json::from_value(told["reason"].clone()).unwrap(),
                op: serde_json::from_value(told["op"].clone()).unwrap(),
            }),
            _ => None,
        }
    }
}

/// A refused connection takes its time too, or its callers would end every fault at once.
async fn in_time(call: impl Future<Output = Option<Outcome>>) -> Option<Outcome> {
    let told = timeout(TIMEOUT, call).await.ok()?;
    if told.is_none() {
        sleep(TIMEOUT / 2).await;
    }
    told
}

async fn dial(topology: &Topology, node: NodeId) -> Option<LedgerlineClient<Channel>> {
    let endpoint = Channel::from_shared(format!("http://{}", topology.node(node).api)).unwrap();
    endpoint.connect().await.ok().map(LedgerlineClient::new)
}

async fn cause_faults(cluster: &Cluster, links: &Links, ended: &AtomicUsize) {
    let until_more_end = async |count| {
        let goal = ended.load(SeqCst) + count;
        until("purchases to end", async || ended.load(SeqCst) >= goal).await;
    };
    let recover = async || {
        until("a commit", async || {
            let probe = vec![seats().put("B", "1", "").into(), orders().delete("B", "1").into()];
            matches!(cluster.client.commit(probe).await, Ok(Verdict::Committed(_)))
        })
        .await;
        until_more_end(200).await;
    };
    for mood in [Mood::LosingAnswers, Mood::Cut] {
        recover().await;
        links.set(mood);
        until_more_end(80).await;
        links.set(Mood::Whole);
    }
    for (group, count) in [("decision-0", 2), ("orders-0", 3), ("catalog", 1)] {
        for kills in [false, true] {
            recover().await;
            let victims = &cluster.roles(cluster.group(group)).await[..count];
            victims.iter().for_each(|&it| if kills { cluster.kill(it) } else { cluster.pause(it) });
            until_more_end(80).await;
            for &node in victims {
                if kills { cluster.start_node(node).unwrap() } else { cluster.resume(node) }
            }
        }
    }
    recover().await;
}

/// Sends them all again on one stream, which must give each call exactly one reply.
async fn resend(cluster: &Cluster, purchases: &[&Purchase]) -> Vec<Option<Outcome>> {
    let call = |(tag, purchase): (u64, &&Purchase)| {
        let bytes = pb::CommitRequest::from(purchase.transaction()).encode_to_vec();
        Call { tag, timeout_ms: 60_000, request: Some(Encoded::Commit(bytes.into())) }
    };
    let calls = pb::Calls { calls: (0..).zip(purchases).map(call).collect() };
    let mut grpc = dial(cluster.topology(), cluster.topology().coordinators()[0]).await.unwrap();
    let batches = grpc.stream(stream::iter([calls])).await.unwrap().into_inner();
    let mut replies = batches.map(|batch| batch.unwrap().replies).concat().await;
    replies.sort_by_key(|reply| reply.tag);
    assert!(replies.iter().map(|reply| reply.tag).eq(0..purchases.len() as u64));
    let outcome = |reply: pb::Reply| match reply.response.unwrap() {
        reply::Response::Outcome(outcome) => outcome.decided().unwrap(),
        reply::Response::Unavailable(_) => None,
        other => panic!("{other:?}"),
    };
    replies.into_iter().map(outcome).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_answer_is_true_of_the_stores_and_the_same_over_each_transport() {
    let cluster = Cluster::small().await;
    cluster.commit(vec![seats().put("A", "sold", "ada").into()]).await;
    let links = Links::to_coordinators(cluster.topology()).await;
    let client = Client::new(links.topology.clone()).with_timeout(TIMEOUT);
    let (ended, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let buyer = async |&way: &Way| {
        let mut made = Vec::new();
        while !is_over.load(SeqCst) {
            let (id, wants_sold_seat) = (TxnId::generate(), fastrand::u8(..4) == 0);
            let mut purchase = Purchase { way, id, wants_sold_seat, told: Vec::new() };
            purchase.make(&client).await;
            made.push(purchase);
            ended.fetch_add(1, SeqCst);
        }
        made
    };
    let faults = async {
        cause_faults(&cluster, &links, &ended).await;
        is_over.store(true, SeqCst);
    };
    let (made, ()) = tokio::join!(join_all(WAYS.iter().cycle().take(40).map(buyer)), faults);
    let purchases = Vec::from_iter(made.iter().flatten());

    let told = || purchases.iter().flat_map(|it| it.told.iter().map(|told| (it.way, told.0)));
    let unknown = told().filter_map(|(way, verdict)| match verdict {
        Some(Verdict::Unknown(id)) => Some((way, id)),
        _ => None,
    });
    let (ways, unknown): (HashSet<_>, HashSet<_>) = unknown.unzip();
    assert_eq!(ways.len(), WAYS.len(), "the faults left only {ways:?} in doubt");
    let ids = purchases.iter().filter(|it| it.way != Way::Transact).map(|it| it.id).chain(unknown);
    let resolve = async |id| (id, cluster.client.resolve(id).await.unwrap());
    let outcomes: HashMap<_, _> = stream::iter(ids).map(resolve).buffered(200).collect().await;

    let traces = |it: &&Purchase| {
        [seats().get("payments", it.id.to_string()), orders().get("runs", it.id.to_string())]
    };
    let found = cluster.read_all(purchases.iter().flat_map(traces)).await;
    for (purchase, found) in purchases.iter().zip(found.chunks(2)) {
        let (payments, is_paid) = (number(&found[0]), exists(&found[1]));
        assert!(payments == i64::from(is_paid) && !(is_paid && purchase.wants_sold_seat));
        for &(verdict, run) in &purchase.told {
            let outcome = match verdict {
                Some(Verdict::Unknown(id)) => Some(outcomes[&id]),
                verdict => verdict.and_then(Verdict::outcome),
            };
            assert_eq!(matches!(outcome, Some(Outcome::Committed(_))), is_paid, "{purchase:?}");
            if let (Some(run), Answer::Document(Some(order))) = (run, &found[1]) {
                assert_eq!(order.value.as_str(), run.to_string(), "{purchase:?}");
            }
            if !matches!(purchase.way, Way::Transact | Way::TransactWithId) {
                assert_eq!(outcome, Some(outcomes[&purchase.id]), "{purchase:?}");
            }
        }
    }
    let over_others = |it: &&Purchase| matches!(it.way, Way::Unary | Way::Http);
    for purchases in Vec::from_iter(purchases.into_iter().filter(over_others)).chunks(200) {
        for (purchase, told) in purchases.iter().zip(resend(&cluster, purchases).await) {
            assert!(told.is_none_or(|told| told == outcomes[&purchase.id]), "{purchase:?}");
        }
    }
}
