//! A decision group is added while the cluster sells.

use std::iter;

use ledgerline_client::Verdict;
use ledgerline_local::Shape;
use ledgerline_model::{Transaction, TxnId};
use tokio::task::block_in_place;

use crate::harness::*;
use crate::sales::{Load, audit};

#[tokio::test(flavor = "multi_thread")]
async fn a_decision_group_is_added_while_it_sells_and_a_running_client_comes_to_use_it() {
    let cluster = Cluster::launch(Shape::Small, |it| it.secure()).await;
    let load = Load::start(&cluster).await;
    let tip =
        |id| Transaction { id, ..Transaction::new(vec![seats().add("tips", "all", 1).into()]) };
    let old = Vec::from_iter(iter::repeat_with(TxnId::generate).take(20).map(tip));
    let send_old = async || {
        let sent = old.iter().map(async |it| cluster.client.commit(it.clone()).await.unwrap());
        Vec::from_iter(futures_util::future::join_all(sent).await.into_iter().map(committed))
    };
    let first = send_old().await;

    let grow = || block_in_place(|| cluster.run(&["groups", "grow", "3", "--overcommit"])).unwrap();
    let told = grow();
    assert!(told.starts_with("3 decision groups share the ids from 20"), "{told}");
    assert_eq!(grow(), told);
    let grown = cluster.client.refreshed().await;
    let last = grown.topology().decision_groups()[2].id;
    let ids = || iter::repeat_with(TxnId::generate).take(100);
    until("the client to have the layout", async || {
        ids().any(|id| cluster.client.decision_group_of(id) == last)
    })
    .await;
    let id = ids().find(|&id| grown.decision_group_of(id) == last).unwrap();
    let in_the_last = committed(cluster.client.commit(tip(id)).await.unwrap());
    load.sell(200).await;

    let records = load.stop().await;
    let failed = records.iter().find(|it| !matches!(it.verdict, Verdict::Committed(_)));
    assert!(failed.is_none(), "{failed:?}");
    cluster.restart_all().unwrap();
    audit(&cluster, &records).await;
    assert_eq!(send_old().await, first);
    assert_eq!(committed(cluster.client.commit(tip(id)).await.unwrap()), in_the_last);
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_are_not_added_while_a_coordinator_is_silent_or_in_a_number_that_cannot_be() {
    let cluster = Cluster::launch(Shape::Small, Ok).await;
    let refuses = |count: &str, why: &str| {
        let complaint = cluster.run(&["groups", "grow", count, "--overcommit"]).unwrap_err();
        let complaint = format!("{complaint:#}");
        assert!(complaint.contains(why) && complaint.contains("not been changed"), "{complaint}");
    };
    refuses("1", "none can be removed");
    refuses("4", "must be at most 3");
    cluster.kill(cluster.group("catalog").members[2]);
    refuses("3", "does not answer");
    assert_eq!(cluster.client.refreshed().await.topology().groups().len(), 6);
}
