//! The busiest shard is split, and its halves are merged, while the cluster sells.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use ledgerline_client::{Client, Verdict};
use ledgerline_local::Shape;
use ledgerline_model::{Op, Transaction};
use tokio::task::block_in_place;

use crate::harness::*;
use crate::sales::{Load, audit};

/// Commits the operation again and again, and returns the longest wait.
async fn longest_wait(client: Client, op: Op, stop: Arc<AtomicBool>) -> Duration {
    let mut longest = Duration::ZERO;
    while !stop.load(SeqCst) {
        let sent = Instant::now();
        committed(client.commit(vec![op.clone()]).await.unwrap());
        longest = longest.max(sent.elapsed());
    }
    longest
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shard_that_every_checkout_pays_into_is_split_and_merged_while_it_sells() {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(6)?.secure()).await;
    let load = Load::start(&cluster).await;
    let takings = || vec![payments().balance("gala")];
    let old = cluster.client.read(takings()).await.unwrap();
    let again = Transaction::new(vec![payments().open("tips").into()]);
    let first = committed(cluster.client.commit(again.clone()).await.unwrap());

    let stop = Arc::<AtomicBool>::default();
    let ops =
        [payments().transfer("bank", "tips", 1).into(), seats().put("other", "key", "").into()];
    let [inside, outside] =
        ops.map(|op| tokio::spawn(longest_wait(cluster.client.clone(), op, stop.clone())));
    let told = block_in_place(|| cluster.run(&["shard", "split", "payments-0"])).unwrap();
    assert!(
        told.starts_with("payments-0 has been split into payments-1 and payments-2."),
        "{told}"
    );
    assert_eq!(cluster.client.read_at(old.snapshot, takings()).await.unwrap().results, old.results);
    assert_eq!(cluster.run(&["shard", "split", "payments-0"]).unwrap(), told);
    load.sell(200).await;

    // The only spares are the first shard's nodes.
    let told =
        block_in_place(|| cluster.run(&["shard", "merge", "payments-2", "payments-1"])).unwrap();
    assert!(told.contains("payments-3 has the slots 0..16384, on payments-0"), "{told}");
    load.sell(200).await;
    stop.store(true, SeqCst);
    // A machine that stalls holds up the other store as well.
    let (inside, outside) = (inside.await.unwrap(), outside.await.unwrap());
    assert!(inside < outside + Duration::from_secs(1), "{inside:?}, and elsewhere {outside:?}");
    println!("the longest wait was {inside:?}, and in another store {outside:?}");

    let records = load.stop().await;
    let failed = records.iter().find(|it| !matches!(it.verdict, Verdict::Committed(_)));
    assert!(failed.is_none(), "{failed:?}");
    audit(&cluster, &records).await;
    assert_eq!(committed(cluster.client.commit(again).await.unwrap()), first);
    for node in cluster.group("payments-0").members {
        until("the files to go", async || !cluster.data_dir(node).join("payments-0").exists())
            .await;
    }
    cluster.restart_all().unwrap();
    audit(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_that_is_held_up_is_shown_and_can_be_cancelled_or_waited_for_again() {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(6)).await;
    cluster.commit(vec![seats().put("block", "1", "ann").into()]).await;
    let run = |words: &str| cluster.run(&Vec::from_iter(words.split(' ')));
    let refuses = |words: &str, why: &str| {
        let complaint = run(words).unwrap_err().to_string();
        assert!(complaint.contains(why), "{words}: {complaint}");
    };
    refuses("shard split catalog", "there is no shard `catalog`");
    refuses("shard merge seats-0 orders-0", "shards of different stores");
    refuses("shard merge seats-0 seats-0", "only neighbours can be merged");

    let parent = cluster.group("seats-0").members;
    parent.into_iter().for_each(|node| cluster.kill(node));
    refuses("shard split seats-0 --timeout-s 0", "the change has begun, but is held up");
    refuses("shard split orders-0", "would take 6 spares");
    refuses("shard split seats-1", "Wait for that to end");
    until("status to show it", async || {
        let under_way = cluster.client.status().await.unwrap().layout.successions;
        under_way
            .iter()
            .any(|it| it.detail == "seats-0 is being split into seats-1 and seats-2: 0% is copied")
    })
    .await;
    run("shard split seats-0 --cancel").unwrap();

    until("the spares to be free", async || {
        run("shard split seats-0 --timeout-s 0").unwrap_err().to_string().contains("held up")
    })
    .await;
    parent.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    assert!(run("shard split seats-0").unwrap().contains("split into seats-3 and seats-4"));
    refuses("shard split seats-0 --cancel", "too late to cancel");
    assert_eq!(text(&cluster.get(seats().get("block", "1")).await), Some("ann"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_administrator_who_may_read_nothing_can_split_a_shard() {
    let cluster = Cluster::launch(Default::default(), |it| it.with_spares(6)?.secure()).await;
    let token = cluster.run(&["token", "create", "--app", "operator", "admin"]).unwrap();
    let split = || cluster.run(&["shard", "split", "seats-0", "--token", token.trim()]);
    until("a split", async || split().is_ok()).await;
}
