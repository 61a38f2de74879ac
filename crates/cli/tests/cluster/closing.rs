//! Shards change their leaders, under load, while a decision group is down.

use std::time::Instant;

use crate::harness::*;
use crate::sales::Load;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_shard_changes_its_leader_while_a_decision_group_is_down() {
    let cluster = Cluster::start("coordinators=6,groups=2").await;
    let (load, lost) = (Load::start(&cluster).await, cluster.group("decision-1"));
    lost.members[1..].iter().for_each(|&node| cluster.kill(node));
    until("the client to draw its ids for the other group", async || {
        cluster.get(seats().get("probe", "0")).await;
        cluster.client.leader_of(lost.id).is_none()
            && cluster.client.leader_of(cluster.group("decision-0").id).is_some()
    })
    .await;
    let probes = [
        ("seats-0", seats().put("probe", "1", "").into()),
        ("payments-0", payments().open("probe").into()),
        ("orders-0", orders().put("probe", "1", serde_json::json!({})).into()),
    ];
    for (name, probe) in probes {
        let shard = cluster.group(name);
        let leader = eventually("the shard to park the group", async || {
            let [leader, ..] = cluster.roles(shard).await;
            (stats(&cluster.replica(shard, leader).await?).parked == [lost.id]).then_some(leader)
        })
        .await;
        // Any entry that follows is behind the parking.
        tokio::join!(cluster.until_it_logs(shard, leader), cluster.commit(vec![probe]));

        cluster.kill(leader);
        let since = Instant::now();
        cluster.roles(shard).await;
        println!("{name} served after {:?}", since.elapsed());
        assert!(since.elapsed() < PROMISED, "{name} took {:?}", since.elapsed());
    }
    let found = cluster.read_all([seats().get("probe", "1"), orders().get("probe", "1")]).await;
    assert!(found.iter().all(exists), "{found:?}");
    cluster
        .commit(vec![seats().put("probe", "2", "").into(), payments().open("second").into()])
        .await;

    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    load.finish(&cluster).await;
}
