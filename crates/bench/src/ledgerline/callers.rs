//! How the generator's checkouts reach the cluster: through a few large clients that keep to their
//! windows, or as they would from a fleet of application servers that are less polite.

mod batches;

use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use ledgerline_client::{Client, Credentials, HttpConnection, Verdict, WithSeats};
use ledgerline_model::{
    Action, Condition, NodeId, Op, Outcome, Reason, Rejection, Text, Timestamp, Topology,
    Transaction, TxnId, doc, kv, ledger, timer,
};
use serde::Deserialize;
use serde_json::{Value, json};

use batches::Batches;

/// Longer than a visitor waits, so that nobody leaves the client's backlog only to come back as new.
const CALL_TIMEOUT: Duration = Duration::from_secs(11);
/// A client that just retries gives each call this long, and its buyer then asks again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Callers {
    /// Give each of the generator's threads this many clients, each with its own connections
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub clients: u16,
    /// How those clients send checkouts
    #[arg(long, value_enum, default_value_t = Manners::Window)]
    pub manners: Manners,
    /// Make ids as an application would by itself, so that no client steers them to a decision group
    #[arg(long)]
    pub own_ids: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Manners {
    /// Keep to the window that each coordinator names
    Window,
    /// Ignore it, and send again whatever has no answer within a second
    Retry,
    /// The same in JSON over HTTP, to any coordinator. Reads and interactive buyers use gRPC
    Http,
    /// In HTTP batches that keep to their windows, each to its leader. Reads and interactive buyers use gRPC
    Batch,
}

#[derive(Clone)]
pub struct Address {
    pub topology: Arc<Topology>,
    pub credentials: Credentials,
    pub callers: Callers,
}

/// Of a cluster without tokens.
impl From<Arc<Topology>> for Address {
    fn from(topology: Arc<Topology>) -> Self {
        Self { topology, credentials: Credentials::default(), callers: Callers::default() }
    }
}

impl Address {
    pub fn client(&self) -> Client {
        Client::new_as(self.topology.clone(), self.credentials.clone())
    }
}

/// One thread's clients.
pub struct Fleet {
    manners: Manners,
    own_ids: bool,
    clients: Vec<Client>,
    /// Every client's, to every coordinator.
    http: Vec<HttpConnection>,
    /// One for each coordinator.
    batches: BTreeMap<NodeId, Batches>,
    turn: Cell<usize>,
}

/// The body of an HTTP response to a commit.
#[derive(Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Told {
    Committed {
        id: TxnId,
        timestamp: Timestamp,
        #[serde(default)]
        claimed: Vec<Text>,
    },
    Aborted {
        id: TxnId,
        reason: Reason,
        op: Option<u16>,
    },
    Unknown,
}

impl Told {
    fn about(self, asked: TxnId) -> Option<WithSeats<Outcome>> {
        match self {
            Self::Committed { id, timestamp, claimed } if id == asked => {
                Some(WithSeats { outcome: Outcome::Committed(timestamp), claimed, at: None })
            }
            Self::Aborted { id, reason, op } if id == asked => {
                Some(WithSeats::bare(Outcome::Aborted { reason, op }))
            }
            _ => None,
        }
    }
}

impl Default for Callers {
    fn default() -> Self {
        Self { clients: 1, manners: Manners::Window, own_ids: false }
    }
}

impl Callers {
    /// For the report's heading. Empty for the default.
    pub fn describe(self) -> String {
        let ids = if self.own_ids { ", with the application's own ids" } else { "" };
        let manners = match self.manners {
            Manners::Window if self.clients == 1 => return ids.into(),
            Manners::Window => "keep to their windows",
            Manners::Retry => "just retry",
            Manners::Http => "just retry, over HTTP",
            Manners::Batch => "send HTTP batches",
        };
        format!(", called by clients that {manners} ({} for each thread){ids}", self.clients)
    }
}

impl Fleet {
    pub async fn connect(address: &Address) -> Result<Self> {
        let Callers { clients, manners, own_ids } = address.callers;
        let clients =
            Vec::from_iter((0..clients).map(|_| address.client().with_timeout(CALL_TIMEOUT)));
        // A client connects when first used. Better now than in the first buyer's wait.
        let warm_up = async |it: &Client| it.with_timeout(CONNECT_TIMEOUT).read(Vec::new()).await;
        futures_util::future::join_all(clients.iter().map(warm_up)).await;
        let nodes = address.topology.coordinators().iter().filter(|_| manners == Manners::Http);
        let nodes = nodes.flat_map(|&node| clients.iter().map(move |client| client.node(node)));
        let http = futures_util::future::try_join_all(nodes.map(async |it| it.connect().await));
        let mut batches = BTreeMap::new();
        for &node in address.topology.coordinators().iter().filter(|_| manners == Manners::Batch) {
            batches.insert(node, Batches::over(clients[0].node(node).connect().await?));
        }
        Ok(Self { manners, own_ids, http: http.await?, batches, clients, turn: Cell::new(0) })
    }

    pub fn repeats_by_itself(&self) -> bool {
        self.manners == Manners::Window
    }

    /// The clients take turns.
    pub fn any(&self) -> &Client {
        &self.clients[self.next_turn() % self.clients.len()]
    }

    pub fn likes(&self, id: TxnId) -> bool {
        self.own_ids || self.client_for(id).batches_well(id)
    }

    pub fn client_for(&self, id: TxnId) -> &Client {
        let [.., high, low] = id.to_bytes();
        &self.clients[usize::from(u16::from_be_bytes([high, low])) % self.clients.len()]
    }

    /// `None` is "unknown".
    pub async fn commit(&self, transaction: Transaction) -> Result<Option<WithSeats<Outcome>>> {
        let (id, client) = (transaction.id, self.client_for(transaction.id));
        let verdict = match self.manners {
            Manners::Window => client.claim(transaction).await,
            // Boxed, like the other rare paths, to keep every waiting buyer small.
            Manners::Http if transaction.basis.is_none() => {
                return Box::pin(self.post(transaction)).await;
            }
            Manners::Batch if transaction.basis.is_none() => {
                return Box::pin(self.post_in_batch(transaction)).await;
            }
            _ => Box::pin(ignore_window(client, transaction)).await,
        };
        match verdict {
            // The buyer thought for longer than versions are kept. Close the id, and start over.
            Err(Rejection::SnapshotExpired) => Ok(Box::pin(client.resolve_claim(id)).await.ok()),
            verdict => {
                let WithSeats { outcome, claimed, at } = verdict?;
                Ok(outcome.outcome().map(|outcome| WithSeats { outcome, claimed, at }))
            }
        }
    }

    async fn post_in_batch(&self, transaction: Transaction) -> Result<Option<WithSeats<Outcome>>> {
        let id = transaction.id;
        let batches = &self.batches[&leader_for(&self.clients[0], id)];
        let Some(result) = batches.commit(body_of(transaction, None)).await else {
            return Ok(None);
        };
        let told =
            serde_json::from_str::<Told>(result.get()).with_context(|| result.to_string())?;
        Ok(told.about(id))
    }

    async fn post(&self, transaction: Transaction) -> Result<Option<WithSeats<Outcome>>> {
        let (id, body) = (transaction.id, body_of(transaction, Some(RETRY_TIMEOUT)));
        let connection = &self.http[self.next_turn() % self.http.len()];
        let post = connection.post("/v1/transactions", body);
        let Ok(Ok((status, answer))) = tokio::time::timeout(RETRY_TIMEOUT, post).await else {
            return Ok(None);
        };
        Ok(match serde_json::from_slice::<Told>(&answer) {
            Ok(told) => told.about(id),
            Err(_) if status.is_server_error() || status.as_u16() == 429 => None,
            Err(_) => bail!("{status}: {}", String::from_utf8_lossy(&answer)),
        })
    }

    fn next_turn(&self) -> usize {
        self.turn.replace(self.turn.get() + 1)
    }
}

/// A client that is tied to one coordinator has no window.
async fn ignore_window(
    client: &Client,
    transaction: Transaction,
) -> Result<WithSeats<Verdict>, Rejection> {
    let leader = leader_for(client, transaction.id);
    client.via(leader).with_timeout(RETRY_TIMEOUT).claim(transaction).await
}

fn leader_for(client: &Client, id: TxnId) -> NodeId {
    let group = client.decision_group_of(id);
    client.leader_of(group).unwrap_or(client.topology().group(group).members[0])
}

fn body_of(Transaction { id, ops, .. }: Transaction, timeout: Option<Duration>) -> String {
    let ops = Vec::from_iter(ops.into_iter().map(json_of));
    json!({"id": id, "timeout_ms": timeout.map(|it| it.as_millis() as u32), "ops": ops}).to_string()
}

/// Only for the operations of a checkout, a hold and a refund.
fn json_of(Op { store, action }: Op) -> Value {
    let parse = |body: ledgerline_model::Json| body.as_str().parse::<Value>().expect("we wrote it");
    let mut op = match action {
        Action::Claim(it) => json!({
            "op": "kv.claim", "partition": it.partition, "count": it.count, "from": it.from,
            "value": it.value, "list_in": it.list_in, "release_in": it.release_in,
        }),
        Action::Timer(timer) => {
            let timer::Change::Set { after_ms, ops, .. } = &timer.change else {
                unreachable!("the benchmark only sets timers")
            };
            json!({
                "op": "timer.set", "partition": timer.partition, "key": timer.key,
                "after_ms": after_ms, "ops": Vec::from_iter(ops.iter().cloned().map(json_of)),
            })
        }
        Action::Signed(..) | Action::Ledger(ledger::Op::OpenWith(_)) => {
            unreachable!("no workload has such an operation")
        }
        Action::Ledger(ledger::Op::Transfer { from, to, amount, .. }) => {
            json!({"op": "ledger.transfer", "from": from, "to": to, "amount": amount})
        }
        Action::Kv(kv::Op { partition, key, change, condition }) => {
            let mut op = match (change, condition) {
                (kv::Change::Put(value), Some(Condition::Absent)) => {
                    json!({"op": "kv.put", "value": value, "if": "absent"})
                }
                (kv::Change::Put(value), Some(Condition::Equals(kv::Value::Text(old)))) => {
                    json!({"op": "kv.put", "value": value, "if": {"equals": old}})
                }
                (kv::Change::Put(value), None) => json!({"op": "kv.put", "value": value}),
                (kv::Change::Delete, Some(Condition::Equals(kv::Value::Text(owner)))) => {
                    json!({"op": "kv.delete", "if": {"equals": owner}})
                }
                (kv::Change::Add { delta, min, max }, None) => {
                    json!({"op": "kv.add", "delta": delta, "min": min, "max": max})
                }
                other => unreachable!("the benchmark does not do that to a seat: {other:?}"),
            };
            (op["partition"], op["key"]) = (json!(partition), json!(key));
            op
        }
        Action::Doc(doc::Op { partition, key, change, condition }) => {
            let mut op = match (change, condition) {
                (doc::Change::Put(body), None) => json!({"op": "doc.put", "body": parse(body)}),
                (doc::Change::Patch(body), Some(Condition::Present)) => {
                    json!({"op": "doc.patch", "body": parse(body), "if": "present"})
                }
                other => unreachable!("the benchmark does not do that to an order: {other:?}"),
            };
            (op["partition"], op["key"]) = (json!(partition), json!(key));
            op
        }
        Action::Ledger(ledger::Op::Open { .. }) => unreachable!("accounts are opened in bulk"),
    };
    op["store"] = json!(store);
    op
}
