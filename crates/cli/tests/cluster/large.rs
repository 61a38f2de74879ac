//! Enough data for checkpoints, so that tables on disk are read, copied and damaged.

use std::{fs, os::unix::fs::FileExt};

use ledgerline_model::{Answer, Json};

use crate::harness::*;
use crate::sales::Load;

/// More than a leader keeps in memory for a follower, in transactions of nearly the largest size.
const BATCHES: usize = 40;
const DOCUMENTS: usize = 15;

/// Noise, since logs and tables are compressed.
fn body(batch: usize, key: usize) -> Json {
    let mut noise = fastrand::Rng::with_seed((batch * DOCUMENTS + key) as u64);
    let text = String::from_iter((0..240_000).map(|_| noise.alphanumeric()));
    serde_json::json!({"text": text}).into()
}

async fn fill(cluster: &Cluster) {
    for batch in 0..BATCHES {
        let put = |key: usize| orders().put(batch.to_string(), key.to_string(), body(batch, key));
        cluster.commit((0..DOCUMENTS).map(|key| put(key).into()).collect()).await;
    }
}

async fn assert_intact(cluster: &Cluster) {
    for batch in 0..BATCHES {
        let reads = (0..DOCUMENTS).map(|key| orders().get(batch.to_string(), key.to_string()));
        for (key, found) in cluster.read_all(reads).await.into_iter().enumerate() {
            assert!(matches!(found, Answer::Document(Some(it)) if it.value == body(batch, key)));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_is_sent_a_snapshot_under_load() {
    let cluster = Cluster::small().await;
    fill(&cluster).await;
    let load = Load::start(&cluster).await;
    let group = cluster.group("orders-0");
    let [wiped, ..] = cluster.roles(group).await;
    cluster.kill(wiped);
    fs::remove_dir_all(cluster.data_dir(wiped)).unwrap();
    cluster.start_node(wiped).unwrap();
    cluster.until_sound(group, wiped).await;
    assert!(cluster.replica(group, wiped).await.unwrap().storage.snapshots_installed > 0);

    cluster.restart_all().unwrap();
    load.finish(&cluster).await;
    assert_intact(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_reads_damaged_data_restarts_in_place_and_answers_nothing_wrong() {
    let cluster = Cluster::small().await;
    fill(&cluster).await;
    let group = cluster.group("orders-0");
    let [victim, ..] = group.members.three();
    until("the preferred leader", async || cluster.roles(group).await[0] == victim).await;
    let pid = cluster.pid(victim);

    cluster.pause(victim);
    for entry in fs::read_dir(cluster.data_dir(victim).join(&group.name)).unwrap() {
        let entry = entry.unwrap();
        if entry.file_name().to_string_lossy().starts_with("run-") {
            let file = fs::File::options().write(true).open(entry.path()).unwrap();
            file.write_all_at(b"rot", file.metadata().unwrap().len() / 2).unwrap();
        }
    }
    cluster.resume(victim);

    until("the damage to be met", async || {
        assert_intact(&cluster).await;
        fs::read_to_string(cluster.log_file(victim)).unwrap().contains("damaged data")
    })
    .await;
    cluster.until_sound(group, victim).await;
    assert_eq!(cluster.pid(victim), pid);
    cluster.assert_replicas_equal().await;
}
