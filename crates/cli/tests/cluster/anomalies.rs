//! One short script for each classic anomaly.

use ledgerline_client::{Interactive, Verdict};
use ledgerline_model::{Answer, Op, Read, Reason};
use tokio::task::JoinHandle;

use crate::harness::*;
use crate::sales;

async fn begin(cluster: &Cluster, reads: Vec<Read>) -> (Interactive, Vec<Answer>) {
    let mut transaction = cluster.client.interactive();
    let answers = transaction.read(reads).await.unwrap();
    (transaction, answers)
}

async fn end(mut transaction: Interactive, op: impl Into<Op>) -> Verdict {
    transaction.push(op);
    transaction.commit().await.unwrap()
}

/// Pauses a store, and starts a commit that therefore stops halfway, holding its seats.
async fn stall(cluster: &Cluster, store: &str, ops: Vec<Op>) -> JoinHandle<Verdict> {
    cluster.until_nothing_is_held().await;
    cluster.group(store).members.iter().for_each(|&node| cluster.pause(node));
    let client = cluster.client.clone();
    let commit = tokio::spawn(async move { client.commit(ops).await.unwrap() });
    until("a staged seat", async || cluster.holders(cluster.group("seats-0")).await > Some(0))
        .await;
    commit
}

fn release(cluster: &Cluster, store: &str) {
    cluster.group(store).members.iter().for_each(|&node| cluster.resume(node));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_update() {
    let cluster = Cluster::small().await;
    cluster.commit(vec![seats().put("A", "list", "nobody").into()]).await;
    let (ann, _) = begin(&cluster, vec![seats().get("A", "list")]).await;
    let (bob, _) = begin(&cluster, vec![seats().get("A", "list")]).await;

    committed(end(ann, seats().put("A", "list", "ann")).await);
    assert_eq!(aborted(end(bob, seats().put("A", "list", "bob")).await), Reason::Conflict);
    assert_eq!(text(&cluster.get(seats().get("A", "list")).await), Some("ann"));
}

/// Each may write only while the other has not. They write different keys, in different stores.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_skew() {
    let cluster = Cluster::small().await;
    for round in 0..30 {
        let key = round.to_string();
        let both = vec![seats().get("A", &key), orders().get("A", &key)];
        let (ann, _) = begin(&cluster, both.clone()).await;
        let (bob, _) = begin(&cluster, both.clone()).await;

        let ann = end(ann, seats().put("A", &key, "ann"));
        let bob = end(bob, orders().put("A", &key, serde_json::json!({})));
        let verdicts = if round == 0 { (ann.await, bob.await) } else { tokio::join!(ann, bob) };
        let ((Verdict::Committed(_), loser) | (loser, Verdict::Committed(_))) = verdicts else {
            panic!("neither committed: {verdicts:?}")
        };
        assert_eq!(aborted(loser), Reason::Conflict);
        assert_eq!(cluster.read_all(both).await.iter().filter(|found| exists(found)).count(), 1);
    }
}

/// Each takes a seat only if it finds the whole block empty.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn phantom() {
    let cluster = Cluster::small().await;
    let (ann, _) = begin(&cluster, vec![seats().scan("A").into()]).await;
    let (bob, found) = begin(&cluster, vec![seats().scan("A").into()]).await;
    let (cat, _) = begin(&cluster, vec![seats().scan("B").into()]).await;
    assert!(matches!(&found[0], Answer::Values(page) if page.items.is_empty()));

    committed(end(ann, seats().put("A", "1", "ann")).await);
    assert_eq!(aborted(end(bob, seats().put("A", "2", "bob")).await), Reason::Conflict);
    committed(end(cat, seats().put("B", "1", "cat")).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fractured_read() {
    let cluster = Cluster::small().await;
    sales::open_shop(&cluster).await;
    let [seat, order] = sales::traces(0);
    let checkout = stall(&cluster, "orders-0", sales::checkout(0)).await;

    // A reader starts while the seat is staged and the order is not.
    let reader = begin(&cluster, vec![seat.clone()]);
    let resume = async {
        let shard = cluster.group("seats-0");
        let has_read =
            async || cluster.replicas(shard).await.iter().flatten().any(|r| stats(r).reads > 0);
        until("the read to arrive", has_read).await;
        release(&cluster, "orders-0");
    };
    let ((mut reader, before), ()) = tokio::join!(reader, resume);
    let at = committed(checkout.await.unwrap());

    let after = reader.read(vec![order.clone(), payments().balance("gala")]).await.unwrap();
    assert_eq!([exists(&after[0]), number(&after[1]) > 0], [exists(&before[0]); 2]);
    let whole = cluster.client.read_at(at, vec![seat, order, payments().balance("gala")]).await;
    let whole = whole.unwrap().results;
    assert!(exists(&whole[0]) && exists(&whole[1]) && number(&whole[2]) == sales::PRICE);
}

/// The reader's coordinator and the shard's leader both sleep through a change of leaders and a
/// commit, and wake up believing that they still lead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_read() {
    let cluster = Cluster::small().await;
    cluster.commit(vec![seats().put("A", "1", "old").into()]).await;
    let [coordinator, ..] = cluster.roles(cluster.group("catalog")).await;
    let [leader, ..] = cluster.roles(cluster.group("seats-0")).await;
    let reader = cluster.client.via(coordinator);
    let read = async || reader.read(vec![seats().get("A", "1")]).await.unwrap().results.remove(0);
    assert_eq!(text(&read().await), Some("old"));

    cluster.pause(coordinator);
    cluster.pause(leader);
    cluster.commit(vec![seats().put("A", "1", "new").into()]).await;
    let wake = async {
        // The read is then waiting in the coordinator's socket.
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        cluster.resume(leader);
        cluster.resume(coordinator);
    };
    assert_eq!(text(&tokio::join!(read(), wake).0), Some("new"));
}

/// Others commit on top of a transaction that then aborts. Its undo must leave their writes alone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn undo_clobbering() {
    let cluster = Cluster::small().await;
    cluster.open_accounts([("broke".into(), 0)]).await;
    cluster
        .commit(vec![seats().put("A", "1", "free").into(), seats().add("A", "n", 5).into()])
        .await;
    let doomed = vec![
        seats().put("A", "1", "doomed").if_equals("free").into(),
        seats().add("A", "n", 100).into(),
        payments().transfer("broke", "bank", 1).into(),
    ];
    let doomed = stall(&cluster, "payments-0", doomed).await;

    cluster.commit(vec![seats().add("A", "n", 1).into()]).await;
    let next = cluster.commit(vec![seats().put("A", "1", "next").if_equals("free").into()]);
    let resume = async {
        let shard = cluster.group("seats-0");
        let has_queued =
            async || cluster.replicas(shard).await.iter().flatten().any(|r| stats(r).queued > 0);
        until("the next buyer to queue", has_queued).await;
        release(&cluster, "payments-0");
    };
    tokio::join!(next, resume);
    aborted(doomed.await.unwrap());
    cluster.until_nothing_is_held().await;

    for restarted in [false, true] {
        if restarted {
            cluster.restart_all().unwrap();
        }
        let found = cluster.read_all([seats().get("A", "1"), seats().get("A", "n")]).await;
        assert_eq!((text(&found[0]), number(&found[1])), (Some("next"), 6));
    }
}
