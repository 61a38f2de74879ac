//! What only goes wrong under load.

use std::iter::repeat_with;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures_util::future::join_all;
use ledgerline_client::Verdict;
use ledgerline_model::{Op, Reason, Transaction, TxnId};
use serde_json::json;

use crate::harness::*;
use crate::sales::{self, PRICE};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_thousand_buyers_race_for_one_block() {
    const SEATS: usize = 400;
    let cluster = Cluster::small().await;
    let mut rng = fastrand::Rng::with_seed(1);
    let wanted: Vec<_> = (0..5000)
        .map(|_| (rng.usize(..SEATS), rng.usize(1..=8)))
        .map(|(first, count)| first..SEATS.min(first + count))
        .collect();
    let name = |buyer: usize| format!("buyer-{buyer}");
    let price = |buyer: usize| PRICE * wanted[buyer].len() as i64;
    // A third are short by one.
    let funds = |buyer: usize| price(buyer) - i64::from(buyer.is_multiple_of(3));
    let accounts = (0..5000).map(|buyer| (name(buyer), funds(buyer)));
    cluster.open_accounts(accounts.chain([("gala".into(), 0)])).await;

    let checkout = |buyer: usize| {
        let take = |seat: usize| seats().put("A", seat.to_string(), name(buyer)).if_absent().into();
        let mut ops: Vec<Op> = wanted[buyer].clone().map(take).collect();
        ops.push(payments().transfer(name(buyer), "gala", price(buyer)).into());
        ops.push(orders().put(name(buyer), "order", json!({})).if_absent().into());
        cluster.client.commit(ops)
    };
    let verdicts = join_all((0..5000).map(checkout)).await;

    let owners = cluster.read_all((0..SEATS).map(|seat| seats().get("A", seat.to_string()))).await;
    let owner = |seat: usize| text(&owners[seat]);
    let balances = cluster.read_all((0..5000).map(|b| payments().balance(name(b)))).await;
    let placed = cluster.read_all((0..5000).map(|b| orders().get(name(b), "order"))).await;
    let (mut sold, mut short) = (0, 0);
    for (buyer, verdict) in verdicts.into_iter().enumerate() {
        let verdict = verdict.unwrap();
        match verdict {
            Verdict::Committed(_) => sold += wanted[buyer].len(),
            Verdict::Aborted { reason: Reason::ConditionFailed, op: Some(op) } => {
                let seat = wanted[buyer].clone().nth(op.into()).expect("a seat is to blame");
                assert!(owner(seat).is_some(), "seat {seat} was called taken, and is unsold");
            }
            Verdict::Aborted { reason: Reason::InsufficientFunds, .. } => {
                assert!(funds(buyer) < price(buyer));
                short += 1;
            }
            _ => panic!("buyer {buyer} got no true answer: {verdict:?}"),
        }
        let bought = matches!(verdict, Verdict::Committed(_));
        assert!(wanted[buyer].clone().all(|seat| (owner(seat) == Some(&name(buyer))) == bought));
        assert_eq!(exists(&placed[buyer]), bought);
        assert_eq!(number(&balances[buyer]), funds(buyer) - price(buyer) * i64::from(bought));
        assert!(number(&balances[buyer]) >= 0);
    }
    assert!(sold > SEATS / 2 && short > 0, "{sold} sold, {short} short of funds");
    assert_eq!(owners.iter().filter(|owner| exists(owner)).count(), sold);
    assert_eq!(number(&cluster.get(payments().balance("gala")).await), PRICE * sold as i64);
    cluster.until_nothing_is_held().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counters_end_at_the_committed_sum_despite_forced_aborts() {
    let cluster = Cluster::start("groups=2,coordinators=3,seats=2,payments=2").await;
    cluster.open_accounts([("gala".into(), 0), ("broke".into(), 0)]).await;
    let counters = ["a", "b", "c", "d"];
    let write = async |writer: u64| {
        let (mut rng, mut sum) = (fastrand::Rng::with_seed(writer), 0);
        for _ in 0..60 {
            let (delta, doomed) = (rng.i64(1..1000), rng.usize(..3) == 0);
            // With a bound, a counter is staged before the payment is tried, and has to be undone.
            let add = |name| seats().add(name, "n", delta).min(0).into();
            let mut ops: Vec<Op> = counters.map(add).into();
            rng.shuffle(&mut ops);
            ops.push(
                payments().transfer(if doomed { "broke" } else { "bank" }, "gala", delta).into(),
            );
            let verdict = cluster.client.commit(ops).await.unwrap();
            if doomed {
                assert_eq!(aborted(verdict), Reason::InsufficientFunds);
            } else {
                committed(verdict);
                sum += delta;
            }
        }
        sum
    };
    let sum: i64 = join_all((0..64).map(write)).await.into_iter().sum();

    let reads = counters.map(|name| seats().get(name, "n"));
    let totals = cluster.read_all(reads.into_iter().chain([payments().balance("gala")])).await;
    assert_eq!(totals.iter().map(number).collect::<Vec<_>>(), [sum; 5]);
    let mut undone = 0;
    for shard in cluster.topology().shards() {
        undone +=
            cluster.replicas(shard).await.iter().flatten().map(|r| stats(r).undone).sum::<u64>();
    }
    assert!(undone > 0, "no abort had anything to undo");
    cluster.assert_replicas_equal().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_never_see_part_of_a_checkout() {
    const WRITERS: usize = 16;
    const EACH: usize = 100;
    let cluster = Cluster::start("groups=2,coordinators=3,seats=2,payments=2,orders=2").await;
    sales::open_shop(&cluster).await;
    let done = AtomicBool::new(false);
    let write = async |writer| {
        for round in 0..EACH {
            let mut ops = sales::checkout(round * WRITERS + writer);
            ops.push(seats().add("gala", "sold", 1).into());
            cluster.commit(ops).await;
        }
    };
    let writers = async {
        join_all((0..WRITERS).map(write)).await;
        done.store(true, SeqCst);
    };
    let read = async |_| {
        let (mut sold, mut instants) = (0, 0);
        while !done.load(SeqCst) {
            // The sales that are likely to be committing just now.
            let recent = sold as usize..sold as usize + 2 * WRITERS;
            let totals = [seats().get("gala", "sold"), payments().balance("gala")];
            let reads = totals.into_iter().chain(recent.flat_map(sales::traces));
            let found = cluster.client.read(reads.collect()).await.unwrap().results;
            assert_eq!(number(&found[0]) * PRICE, number(&found[1]));
            assert!(
                found[2..].chunks(2).all(|sale| exists(&sale[0]) == exists(&sale[1])),
                "{found:?}"
            );
            assert!(number(&found[0]) >= sold, "a later read saw fewer sales");
            instants += usize::from(number(&found[0]) > sold);
            sold = number(&found[0]);
        }
        instants
    };
    let ((), instants) = tokio::join!(writers, join_all((0..8).map(read)));
    assert!(instants.iter().all(|&seen| seen > 5), "the readers hardly overlapped: {instants:?}");
}

/// Some shard logs the count of their outcomes. The simulator shows that nothing else is logged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_buyers_cost_no_store_a_row_and_after_three_the_other_stores_no_message() {
    let cluster = Cluster::small().await;
    sales::open_shop(&cluster).await;
    cluster.commit(sales::checkout(0)).await;
    cluster.until_nothing_is_held().await;
    cluster.assert_replicas_equal().await;
    for shard in cluster.topology().shards() {
        cluster.until_sealed(shard).await;
    }

    // Bytes of rows, messages and refusals, over the three replicas of each store.
    let count = async || {
        let mut counts = [[0; 3]; 3];
        for (shard, [logged, messages, refused]) in
            cluster.topology().shards().iter().zip(&mut counts)
        {
            for replica in cluster.replicas(shard).await {
                let replica = replica.unwrap();
                *logged += replica.storage.table_memory_bytes + replica.storage.table_disk_bytes;
                *messages += stats(&replica).messages;
                *refused += stats(&replica).refused;
            }
        }
        counts
    };
    // The order is a new one, so only the seats have a reason to refuse.
    let for_the_sold_seat = || [&sales::checkout(0)[..1], &sales::checkout(1)[1..]].concat();
    let logged_at_first = count().await.map(|[logged, ..]| logged);

    // A decision leader sends all branches at once until it has learnt that the block is contended.
    for group in cluster.topology().decision_groups() {
        let ids = repeat_with(TxnId::generate);
        for id in ids.filter(|&id| cluster.topology().decision_group_of(id) == group.id).take(3) {
            let checkout = Transaction { id, ..Transaction::new(for_the_sold_seat()) };
            let verdict = cluster.client.commit(checkout).await.unwrap();
            assert_eq!(aborted(verdict), Reason::ConditionFailed);
        }
    }
    cluster.until_nothing_is_held().await;
    cluster.assert_replicas_equal().await;

    let before = count().await;
    assert_eq!(before.map(|[logged, ..]| logged), logged_at_first);
    assert!(before.iter().all(|[logged, messages, _]| *logged > 0 && *messages > 0));
    for verdict in join_all((0..200).map(|_| cluster.client.commit(for_the_sold_seat()))).await {
        assert_eq!(aborted(verdict.unwrap()), Reason::ConditionFailed);
    }
    let [[logged, _, refused], payments, orders] = count().await;
    assert_eq!((logged, payments, orders), (before[0][0], before[1], before[2]));
    assert!(refused >= before[0][2] + 200);
}
