//! Rolling upgrades. The next release is played by this build, which claims the next cluster version.

use std::fs;

use ledgerline_client::Verdict;
use ledgerline_model::NodeId;

use crate::harness::*;
use crate::sales::Load;

const OLD: &[&str] = &[];
const NEW: &[&str] = &["--rehearse-next-version"];

/// Each has one member of each group.
fn host(cluster: &Cluster, number: usize) -> Vec<NodeId> {
    let shards = cluster.topology().shards().iter().map(|it| it.members[number]);
    shards.chain([cluster.topology().coordinators()[number]]).collect()
}

fn start(cluster: &Cluster, node: NodeId, build: &[&str]) {
    cluster.start_node_with(node, &cluster.cluster_file(), build).unwrap();
}

fn run(cluster: &Cluster, words: &[&str]) -> Result<String, String> {
    tokio::task::block_in_place(|| cluster.run(words)).map_err(|it| it.to_string())
}

/// As the manual says.
async fn restart(cluster: &Cluster, number: usize, build: &[&str]) {
    let nodes = host(cluster, number);
    let names = Vec::from_iter(nodes.iter().map(|&it| cluster.name(it))).join(",");
    let is_safe = async || run(cluster, &["status", "--before-restart", &names]).is_ok();
    until("a safe moment", is_safe).await;
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            nodes.iter().for_each(|&it| _ = scope.spawn(move || cluster.stop(it)))
        });
        nodes.iter().for_each(|&node| start(cluster, node, build));
        cluster.wait_ready().unwrap();
    });
}

async fn until_it_logs(cluster: &Cluster, node: NodeId, words: &str) {
    until(words, async || fs::read_to_string(cluster.log_file(node)).unwrap().contains(words))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_upgraded_rolled_back_and_upgraded_for_good_with_no_failed_checkout() {
    let cluster = Cluster::secure().await;
    let (load, finish) = (Load::start(&cluster).await, || run(&cluster, &["upgrade", "finish"]));
    assert!(finish().unwrap().contains("at version 19"));
    restart(&cluster, 0, NEW).await;
    assert!(finish().unwrap_err().contains("seats-0b has an older build"));
    assert!(run(&cluster, &["status"]).unwrap().contains("19 to 20: 4 of 12 nodes"));
    for (number, build) in
        [(1, NEW), (2, NEW), (2, OLD), (1, OLD), (0, OLD), (0, NEW), (1, NEW), (2, NEW)]
    {
        restart(&cluster, number, build).await;
        load.sell(100).await;
    }
    assert!(finish().unwrap().contains("at version 20"));
    assert!(!run(&cluster, &["status"]).unwrap().contains("Upgrading"));
    for node in cluster.topology().nodes() {
        assert!(cluster.data_dir(node).join("version-20").exists());
    }
    restart(&cluster, 0, NEW).await;
    let records = load.finish(&cluster).await;
    let failed =
        Vec::from_iter(records.iter().filter(|it| !matches!(it.verdict, Verdict::Committed(_))));
    assert!(failed.is_empty(), "{} of {}: {:?}", failed.len(), records.len(), failed[0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishing_needs_every_node_and_then_shuts_out_the_old_build_whatever_its_disk() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    cluster.commit(vec![seats().put("A", "1", "sold").into()]).await;
    let (shard, finish) = (cluster.group("seats-0"), || run(&cluster, &["upgrade", "finish"]));
    let node = shard.members[2];
    cluster.kill_all();
    cluster.topology().nodes().filter(|&it| it != node).for_each(|it| start(&cluster, it, NEW));
    let is_missed = async || finish().is_err_and(|it| it.contains("but seats-0c does not answer"));
    until("the others to answer", is_missed).await;
    assert!(cluster.topology().nodes().all(|it| !cluster.data_dir(it).join("version-20").exists()));
    start(&cluster, node, NEW);
    cluster.wait_ready().unwrap();
    finish().unwrap();

    cluster.kill(node);
    start(&cluster, node, OLD);
    until_it_logs(&cluster, node, "this build has only version 19").await;
    cluster.kill(node);
    fs::remove_dir_all(cluster.data_dir(node)).unwrap();
    start(&cluster, node, OLD);
    until_it_logs(&cluster, node, "it speaks protocol version 16").await;
    cluster.kill(node);
    assert!(!cluster.data_dir(node).join("version-20").exists());
    start(&cluster, node, NEW);
    cluster.until_sound(shard, node).await;
    assert!(cluster.data_dir(node).join("version-20").exists());
    cluster.assert_replicas_equal().await;

    let mut archiver = std::process::Command::new(BINARY);
    archiver.args(["backup", "--cluster"]).arg(cluster.cluster_file()).arg("--to").arg(dir.path());
    let refusal = tokio::task::block_in_place(|| archiver.output()).unwrap();
    assert!(
        String::from_utf8_lossy(&refusal.stderr).contains("needs a build of cluster version 20")
    );
    assert!(!refusal.status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishing_is_not_rejected_once_it_has_shut_out_the_old_build() {
    let cluster = Cluster::small().await;
    cluster.kill_all();
    cluster.topology().nodes().for_each(|it| start(&cluster, it, NEW));
    cluster.wait_ready().unwrap();
    // This node stops when it fails to note the version.
    let node = cluster.group("seats-0").members[2];
    fs::create_dir(cluster.data_dir(node).join("version-20")).unwrap();
    let is_shut_out =
        || cluster.data_dir(cluster.topology().coordinators()[0]).join("version-20").exists();
    let all_answer = async || run(&cluster, &["status"]).is_ok_and(|it| it.contains("12 of 12"));
    until("every node to answer", all_answer).await;
    let failure = run(&cluster, &["upgrade", "finish"]).unwrap_err();
    until("the old build to be shut out", async || is_shut_out()).await;
    assert!(failure.contains("a repeat was refused") && failure.contains("seats-0c"), "{failure}");
    let refusal = run(&cluster, &["upgrade", "finish"]).unwrap_err();
    assert!(refusal.contains("has ruled out going back"), "{refusal}");
}
