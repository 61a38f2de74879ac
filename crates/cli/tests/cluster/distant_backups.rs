//! Backups over links that are slow or long.

use std::{fs, path::PathBuf, time::Duration};

use crate::backups::{ledgerline, outcome};
use crate::harness::*;
use crate::links::{Links, Mood};

/// Returns a cluster file by which the coordinators are behind such links.
async fn slowed(cluster: &Cluster, delay_ms: u64) -> (Links, PathBuf) {
    let (links, file) =
        (Links::to_coordinators(cluster.topology()).await, cluster.dir().join("distant.toml"));
    fs::write(&file, links.topology.file().to_toml()).unwrap();
    links.set(Mood::Slow(Duration::from_millis(delay_ms)));
    (links, file)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_copies_a_stretch_of_log_that_takes_ten_seconds_to_arrive() {
    let cluster = Cluster::start("groups=1").await;
    let place = cluster.dir().join("archive");
    let back_up = |file| outcome(&mut ledgerline("backup --cluster {} --to {}", &[file, &place]));
    let ((_links, distant), near) = (slowed(&cluster, 200).await, cluster.cluster_file());
    back_up(&near).unwrap();
    let mut dice = fastrand::Rng::with_seed(1);
    let mut value = || String::from_iter((0..100_000).map(|_| dice.alphanumeric()));
    cluster
        .commit((0..9).map(|key| seats().put("gala", key.to_string(), value()).into()).collect())
        .await;
    back_up(&distant).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_secure_cluster_is_reached_though_a_handshake_takes_over_a_second() {
    let cluster = Cluster::secure().await;
    let (_links, distant) = slowed(&cluster, 600).await;
    let mut release = ledgerline("archive release --id 1 --cluster {}", &[&distant]);
    until("a release", async || outcome(&mut release).is_ok()).await;
}
