//! Nodes of a cluster that is selling are destroyed, added and removed.

use std::{fs, process::Command, sync::Arc, time::Duration};

use ledgerline_client::Verdict;
use ledgerline_model::{Topology, cluster::ClusterFile, overview::ClusterStatus};

use crate::growing::{Added, new_host};
use crate::harness::*;
use crate::sales::{Load, audit};

const UNIT: &str = include_str!("../../../../docs/ledgerline@.service");

async fn until_whole_without(cluster: &Cluster, gone: &[&str]) -> Arc<Topology> {
    until("every group to be whole", async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let Ok(ClusterStatus { groups, layout, .. }) = cluster.client.status().await else {
            return false;
        };
        let mut members = groups.iter().flat_map(|group| &group.members);
        layout.moves.is_empty() && members.all(|name| !gone.contains(&&**name))
    })
    .await;
    cluster.client.refreshed().await.topology().clone()
}

fn kill(cluster: &Cluster, names: &[&str]) {
    names.iter().for_each(|name| cluster.kill(cluster.topology().node_named(name).unwrap()));
}

fn exit_code(cluster: &Cluster, name: &str) -> i32 {
    let mut node = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    node.args(["node", "--name", name, "--cluster"]).arg(cluster.cluster_file());
    node.arg("--data-dir").arg(cluster.dir().join("data").join(name));
    node.output().unwrap().status.code().unwrap()
}

fn directories(cluster: &Cluster, name: &str) -> usize {
    let entries = fs::read_dir(cluster.dir().join("data").join(name)).unwrap().flatten();
    entries.filter(|it| it.path().is_dir() && it.file_name() != "runtime").count()
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_nodes_are_replaced_with_nobody_acting_and_come_back_as_spares() {
    let shape = "coordinators=6,groups=1".parse().unwrap();
    let cluster = Cluster::launch(shape, |it| it.with_spares(1)?.secure()).await;
    cluster.commit(vec![seats().put("before", "seat", "ann").into()]).await;
    let first = [cluster.name(cluster.group("catalog").members[0]), "coordinator-0", "seats-0a"];
    kill(&cluster, &first);
    tokio::time::sleep(Duration::from_secs(28)).await;
    let load = Load::start(&cluster).await;
    until_whole_without(&cluster, &first).await;

    let second = ["coordinator-1", "seats-0b", "orders-0a"];
    kill(&cluster, &second);
    load.sell(100).await;
    assert!(cluster.run(&["status"]).unwrap().contains("No spare could replace"));
    let refusal = cluster.run(&["host", "remove", "orders-0a"]).unwrap_err().to_string();
    assert!(refusal.contains("orders-0 on orders-0a would have nowhere to go"), "{refusal}");

    for name in first {
        cluster.start_node(cluster.topology().node_named(name).unwrap()).unwrap();
        until("a former holder to clear up", async || directories(&cluster, name) == 0).await;
    }
    until("the new spare", async || cluster.run(&["host", "remove", "orders-0a"]).is_ok()).await;
    let topology = until_whole_without(&cluster, &["orders-0a"]).await;
    let orders = topology.group(cluster.group("orders-0").id);
    assert_eq!(cluster.name(orders.members[0]), "seats-0a");
    load.sell(100).await;
    let records = load.stop().await;

    cluster.restart_all().unwrap();
    audit(&cluster, &records).await;
    assert_eq!(text(&cluster.get(seats().get("before", "seat")).await), Some("ann"));
}

/// The buyers' client knows only the first coordinators, and none of those is left in the end.
#[tokio::test(flavor = "multi_thread")]
async fn every_coordinator_is_replaced_under_a_running_client() {
    let cluster = Cluster::launch("groups=1".parse().unwrap(), |it| it.secure()).await;
    for _ in 0..3 {
        cluster.run(&["host", "add", &new_host(), "--coordinators", "1"]).unwrap();
    }
    let _added = Added::start(&cluster, &["coordinator-3", "coordinator-4", "coordinator-5"]);
    let mut feed = cluster.client.changes(Default::default());
    let consumer = tokio::spawn(async move {
        let end = [seats().delete("the", "end").into()];
        while feed.next().await.unwrap().transactions.iter().all(|it| it.ops != end) {}
    });
    let load = Load::start(&cluster).await;
    for &node in cluster.topology().coordinators() {
        let remove = || cluster.run(&["host", "remove", cluster.name(node)]);
        let told = eventually("a removal", async || remove().ok()).await;
        assert_eq!(remove().unwrap(), told);
        until("the node to stop", async || cluster.pid(node).is_none()).await;
        assert_eq!(directories(&cluster, cluster.name(node)), 0);
        assert!(UNIT.contains(&format!(
            "\nRestartPreventExitStatus={}\n",
            exit_code(&cluster, cluster.name(node))
        )));
        // The audit's client must be in use too, if it is to follow.
        for _ in 0..20 {
            cluster.get(payments().balance("gala")).await;
            load.sell(20).await;
        }
    }
    let records = load.stop().await;
    cluster.commit(vec![seats().delete("the", "end").into()]).await;
    consumer.await.unwrap();
    let failed = records.iter().find(|it| !matches!(it.verdict, Verdict::Committed(_)));
    assert!(failed.is_none(), "{failed:?}");
    audit(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_coordinator_is_replaced_between_two_calls_of_a_client() {
    let cluster = Cluster::start("groups=1").await;
    let client = ledgerline_client::Client::new(cluster.topology().clone());
    until("a read", async || client.read(Vec::new()).await.is_ok()).await;
    for _ in 0..3 {
        cluster.run(&["host", "add", &new_host(), "--coordinators", "1"]).unwrap();
    }
    let _added = Added::start(&cluster, &["coordinator-3", "coordinator-4", "coordinator-5"]);
    for &node in cluster.topology().coordinators() {
        until("a removal", async || cluster.run(&["host", "remove", cluster.name(node)]).is_ok())
            .await;
        until("the node to stop", async || cluster.pid(node).is_none()).await;
    }
    until("a read through an added coordinator", async || client.read(Vec::new()).await.is_ok())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_can_be_added_after_an_added_one_was_removed() {
    let cluster = Cluster::launch("groups=1".parse().unwrap(), |it| it.secure()).await;
    let first = new_host();
    cluster.run(&["host", "add", &first, "--spares", "1"]).unwrap();
    eventually("a removal", async || cluster.run(&["host", "remove", &first]).ok()).await;
    cluster.run(&["host", "add", &new_host(), "--spares", "1"]).unwrap();
    let file = ClusterFile::parse(&fs::read_to_string(cluster.cluster_file()).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(file.spares.iter().map(|it| &*it.name)), ["spare-0", "spare-1"]);
    Topology::new(file).unwrap();
}
