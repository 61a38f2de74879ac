//! A shard goes on by itself, under load, though too few of its replicas can trust their disks.

use std::{fs, time::Instant};

use ledgerline_model::{Group, NodeId};
use ledgerline_server::witness_directory;

use crate::faults::copy_directory;
use crate::harness::*;
use crate::sales::Load;

fn cut_power(cluster: &Cluster, shard: &Group, node: NodeId) {
    cluster.kill(node);
    let witnesses = witness_directory(&cluster.topology().file().id).unwrap();
    fs::remove_file(witnesses.join(format!("{}.{}", cluster.name(node), shard.name))).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_with_only_one_replica_beyond_doubt_needs_no_vouch() {
    let cluster = Cluster::small().await;
    let (load, shard) = (Load::start(&cluster).await, cluster.group("orders-0"));
    let [dead, first, second] = cluster.roles(shard).await;
    cluster.kill(dead);
    let backup = cluster.dir().join("backup");
    for (round, node) in [first, second, first].into_iter().enumerate() {
        load.sell(300).await;
        cut_power(&cluster, shard, node);
        let data = cluster.data_dir(node);
        if round == 0 {
            copy_directory(&data, &backup);
        } else if round == 2 {
            fs::remove_dir_all(&data).unwrap();
            fs::rename(&backup, &data).unwrap();
        }
        cluster.start_node(node).unwrap();
        let since = Instant::now();
        let probe = || orders().put("probe", round.to_string(), serde_json::json!({}));
        cluster.until_sound(shard, node).await;
        cluster.commit(vec![probe().into()]).await;
        println!("round {round} served after {:?}", since.elapsed());
        assert!(since.elapsed() < PROMISED, "round {round} took {:?}", since.elapsed());
        cluster.until_it_logs(shard, node).await;
    }
    cluster.start_node(dead).unwrap();
    cluster.wait_ready().unwrap();

    // The survivor must have every replicated entry, and only the preferred leader stays in office.
    let [survivor, wiped @ ..] = shard.members.three();
    until("the shard to be handed back", async || cluster.roles(shard).await[0] == survivor).await;
    for node in wiped {
        cluster.kill(node);
    }
    wiped.iter().for_each(|&node| fs::remove_dir_all(cluster.data_dir(node)).unwrap());
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    load.finish(&cluster).await;
}

/// Its coordinators have restarted too, so they do not speak for it. They are well, and must not be blamed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_absent_replica_of_a_shard_that_cannot_be_refounded() {
    let cluster = Cluster::small().await;
    let shard = cluster.group("orders-0");
    let [founder, rebooted, away] = shard.members.three();
    cluster.until_sealed(shard).await;
    cluster.kill_all();
    cut_power(&cluster, shard, rebooted);
    for node in cluster.topology().nodes().filter(|&node| node != away) {
        cluster.start_node(node).unwrap();
    }
    until("a replica to try refounding", async || {
        cluster.replica(shard, founder).await.is_some_and(|it| !stats(&it).awaited.is_empty())
    })
    .await;
    let status = cluster.run(&["status"]).unwrap();
    assert!(status.contains(&format!("until {} answers", cluster.name(away))), "{status}");
}
