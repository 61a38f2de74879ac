//! Checkouts that nobody competes for, as load, and an audit of what became of them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use ledgerline_client::{Client, Credentials, Verdict};
use ledgerline_model::{Op, Outcome, Read, Transaction, TxnId};
use serde_json::json;
use tokio::task::JoinSet;

use crate::harness::*;

const BUYERS: usize = 32;
const FUNDS: i64 = 1 << 40;
pub const PRICE: i64 = 45;

pub fn buyer(sale: usize) -> String {
    format!("buyer-{}", sale % BUYERS)
}

pub async fn open_shop(cluster: &Cluster) {
    let buyers = (0..BUYERS).map(|sale| (buyer(sale), FUNDS));
    cluster.open_accounts(buyers.chain([("gala".into(), 0)])).await;
}

pub fn checkout(sale: usize) -> Vec<Op> {
    let key = sale.to_string();
    vec![
        seats().put(block(sale), &key, buyer(sale)).if_absent().into(),
        payments().transfer(buyer(sale), "gala", PRICE).into(),
        orders().put(buyer(sale), &key, json!({"seat": sale})).if_absent().into(),
    ]
}

/// The sale's seat and its order.
pub fn traces(sale: usize) -> [Read; 2] {
    [seats().get(block(sale), sale.to_string()), orders().get(buyer(sale), sale.to_string())]
}

fn block(sale: usize) -> String {
    format!("block-{}", sale % 7)
}

/// What a client sent, and what it was told.
#[derive(Debug)]
pub struct Record {
    pub sale: usize,
    pub id: TxnId,
    pub verdict: Verdict,
}

/// Buyers that each check out again and again.
pub struct Load {
    shared: Arc<Shared>,
    buyers: JoinSet<Vec<Record>>,
}

#[derive(Default)]
struct Shared {
    sent: AtomicUsize,
    bought: AtomicUsize,
    stop: AtomicBool,
}

impl Load {
    pub async fn start(cluster: &Cluster) -> Self {
        open_shop(cluster).await;
        let shared = Arc::<Shared>::default();
        let token = cluster.keys().read_root_token().ok();
        let credentials = Credentials { token, ..Default::default() };
        // With the client's default timeout, as an application would have it.
        let client = Client::new_as(cluster.topology().clone(), credentials);
        let buyers = (0..BUYERS).map(|_| buy(client.clone(), shared.clone())).collect();
        let load = Self { shared, buyers };
        load.sell(500).await;
        load
    }

    /// Waits until this many more checkouts have committed.
    pub async fn sell(&self, count: usize) {
        let goal = self.shared.bought.load(SeqCst) + count;
        until("checkouts to commit", async || self.shared.bought.load(SeqCst) >= goal).await;
    }

    pub async fn stop(self) -> Vec<Record> {
        self.shared.stop.store(true, SeqCst);
        self.buyers.join_all().await.into_iter().flatten().collect()
    }

    /// Stops after some more sales, and checks everything. Every node must be up.
    pub async fn finish(self, cluster: &Cluster) -> Vec<Record> {
        self.sell(500).await;
        let records = self.stop().await;
        audit(cluster, &records).await;
        cluster.until_nothing_is_held().await;
        cluster.assert_replicas_equal().await;
        records
    }
}

async fn buy(client: Client, shared: Arc<Shared>) -> Vec<Record> {
    let mut records = Vec::new();
    while !shared.stop.load(SeqCst) {
        let sale = shared.sent.fetch_add(1, SeqCst);
        let transaction = Transaction::new(checkout(sale));
        let id = transaction.id;
        let verdict = client.commit(transaction).await.unwrap();
        records.push(Record { sale, id, verdict });
        if let Verdict::Committed(_) = verdict {
            shared.bought.fetch_add(1, SeqCst);
        } else {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    records
}

/// Every id still has the outcome that its client heard, and the three stores hold exactly the
/// committed checkouts. Returns how many those are.
pub async fn audit(cluster: &Cluster, records: &[Record]) -> usize {
    let mut bought = Vec::new();
    for records in records.chunks(1000) {
        let outcomes =
            join_all(records.iter().map(|record| cluster.client.resolve(record.id))).await;
        for (record, outcome) in records.iter().zip(outcomes) {
            let outcome = outcome.unwrap();
            if !matches!(record.verdict, Verdict::Unknown(_)) {
                assert_eq!(record.verdict, outcome.into(), "the outcome of {} changed", record.id);
            }
            if let Outcome::Aborted { reason, .. } = outcome {
                assert!(reason.is_transient(), "{record:?} was falsely refused: {reason}");
            }
            bought.push(matches!(outcome, Outcome::Committed(_)));
        }
    }

    let found = cluster.read_all(records.iter().flat_map(|record| traces(record.sale))).await;
    let mut spent = [0; BUYERS];
    for ((record, found), &bought) in records.iter().zip(found.chunks(2)).zip(&bought) {
        assert!(found.iter().all(|trace| exists(trace) == bought), "{record:?} left {found:?}");
        spent[record.sale % BUYERS] += PRICE * i64::from(bought);
    }
    let balances = cluster.read_all((0..BUYERS).map(|sale| payments().balance(buyer(sale)))).await;
    assert_eq!(balances.iter().map(|balance| FUNDS - number(balance)).collect::<Vec<_>>(), spent);
    assert_eq!(number(&cluster.get(payments().balance("gala")).await), spent.iter().sum::<i64>());
    bought.into_iter().filter(|&bought| bought).count()
}
