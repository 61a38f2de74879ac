//! What `init`, `bench` and `node` do for an operator who has read no warnings.

use std::{fs, path::Path, process::Command};

use ledgerline_client::Client;
use ledgerline_local::LocalCluster;
use ledgerline_model::cluster::ClusterFile;

use crate::harness::*;

/// What it printed, or else its complaint.
fn ledgerline(dir: &Path, words: &str) -> Result<String, String> {
    let output = Command::new(BINARY).current_dir(dir).args(words.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn init_puts_no_majority_in_one_of_three_zones() {
    let dir = tempfile::tempdir().unwrap();
    let init = "init --store s:kv:2 --coordinators 6 --hosts a@east,b@east,c@east,d@west,e@north";
    let complaint = ledgerline(dir.path(), &format!("{init} --coordinator-replicas 5"));
    assert!(complaint.unwrap_err().contains("losing zone east would stop"));
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);

    assert!(ledgerline(dir.path(), init).unwrap().contains("survives the loss of zone east"));
    let text = fs::read_to_string(dir.path().join("cluster.toml")).unwrap();
    assert_eq!(ClusterFile::parse(&text).unwrap().catalog.len(), 3);
    assert!(text.contains("api = \"d:7401\"\nzone = \"west\""));
}

/// Runs a second's sale as if the nodes were on hosts of their own. It dials only their API addresses.
fn bench_as_installed(cluster: &Cluster, flags: &str) -> Result<String, String> {
    let mut file = cluster.topology().file().clone();
    file.nodes.iter_mut().for_each(|node| node.peer = format!("{}.invalid:7400", node.name));
    fs::write(cluster.dir().join("far.toml"), file.to_toml()).unwrap();
    let workload = "accounts = 20\n[[phase]]\nseconds = 1\nrate = 20\n";
    fs::write(cluster.dir().join("sale.toml"), workload).unwrap();
    ledgerline(cluster.dir(), format!("bench sale.toml --cluster far.toml {flags}").trim())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bench_needs_consent_each_time_where_somebody_else_has_written() {
    let cluster = Cluster::small().await;
    cluster.commit(vec![seats().put("gala", "12", "order-1").into()]).await;
    until("the seat to be logged", async || {
        let replicas = cluster.replicas(cluster.group("seats-0")).await;
        replicas.iter().flatten().any(|replica| replica.storage.table_memory_bytes > 0)
    })
    .await;
    assert!(bench_as_installed(&cluster, "").unwrap_err().contains("--yes"));
    assert!(!exists(&cluster.get(orders().get("bench-runs", "r1/0")).await));
    bench_as_installed(&cluster, "--yes").unwrap();
    assert!(exists(&cluster.get(orders().get("bench-runs", "r1/0")).await));
    assert!(bench_as_installed(&cluster, "").unwrap_err().contains("--yes"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bench_runs_unattended_on_a_new_cluster_until_an_application_is_let_in() {
    let cluster = Cluster::secure().await;
    bench_as_installed(&cluster, "").unwrap();
    bench_as_installed(&cluster, "").unwrap();
    cluster.run(&["token", "create", "--app", "shop", "write:seats"]).unwrap();
    assert!(bench_as_installed(&cluster, "").unwrap_err().contains("`shop` has a token"));
}

/// On a machine of over 420 GiB every replica has its full 2,048 MiB, whether it shares or not.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_leaves_memory_for_the_others_that_the_cluster_file_puts_on_its_host() {
    let shape = "groups=1,seats=31".parse().unwrap();
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &shape).unwrap();
    let node = cluster.topology().node_named("seats-0a").unwrap();
    cluster.start_node(node).unwrap();
    let client = Client::new_as(cluster.topology().clone(), Default::default());
    let status = eventually("the node to answer", async || {
        client.survey().await.swap_remove(node.0.into()).ok()
    })
    .await;
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap();
    let machine_kib: u64 = meminfo.split_whitespace().nth(1).unwrap().parse().unwrap();
    let share_bytes = (machine_kib << 10) / 2 / 105;
    assert!(status.replicas[0].storage.memory_budget_bytes <= share_bytes.max(832 << 20));
}
