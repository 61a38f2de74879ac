//! The first hosts are installed afresh, with the first cluster file.

use std::{fs, process::Command};

use ledgerline_local::{LocalCluster, Shape};
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::{Topology, TxnId};

use crate::growing::{Added, new_host};
use crate::harness::*;

async fn forms_no_twin(cluster: Cluster, has_mark: bool) {
    let first_file = cluster.dir().join("first.toml");
    fs::copy(cluster.cluster_file(), &first_file).unwrap();
    let run = |words: &[&str]| {
        let output = Command::new(BINARY).args(words).arg("--cluster").arg(&first_file).output();
        let output = output.unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let install_afresh = async || {
        cluster.kill_all();
        for node in cluster.topology().nodes() {
            let _ = fs::remove_dir_all(cluster.data_dir(node));
            cluster.start_node_with(node, &first_file, &[]).unwrap();
        }
        until("the nodes to start", async || run(&["status"]).contains("12 of 12")).await;
    };

    cluster.run(&["host", "add", &new_host(), "--coordinators", "1"]).unwrap();
    let file = ClusterFile::parse(&fs::read_to_string(cluster.cluster_file()).unwrap()).unwrap();
    let added = Added::start(&cluster, &[&file.spares[0].name]);
    let removed = cluster.name(cluster.topology().group(Topology::CATALOG).members[0]);
    until("its removal", async || cluster.run(&["host", "remove", removed]).is_ok()).await;

    install_afresh().await;
    let node = cluster.topology().node_named(removed).unwrap();
    let is_refusal = |it: ledgerline_client::Error| it.to_string().contains("is being called");
    let tell = async || cluster.client.node(node).bootstrap(Topology::CATALOG).await;
    until("the removed node to be called", async || tell().await.is_err_and(is_refusal)).await;
    let said = run(&["bootstrap", "--if-new"]);
    assert!(said.contains("seems to run on hosts that were added"), "{said}");

    drop(added);
    if !has_mark {
        cluster.kill_all();
        let witnesses =
            ledgerline_server::witness_directory(&cluster.topology().file().id).unwrap();
        fs::remove_dir_all(witnesses).unwrap();
    }
    install_afresh().await;
    let mark = cluster.cluster_file().with_extension("formed");
    if has_mark {
        fs::copy(mark, first_file.with_extension("formed")).unwrap();
    }
    let said = run(&["bootstrap", "--if-new"]);
    assert!(said.contains("these nodes have none of its data"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_forms_no_twin_of_a_cluster_that_calls_or_has_left_its_mark() {
    forms_no_twin(Cluster::small().await, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_of_a_secure_one() {
    forms_no_twin(Cluster::secure().await, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_from_a_file_that_is_over_a_week_old_without_the_operators_word() {
    let dir = tempfile::tempdir().unwrap();
    let prepare =
        || LocalCluster::prepare(BINARY.as_ref(), Some(dir.path()), &Shape::Small).unwrap();
    let mut file = prepare().topology().file().clone();
    file.id = TxnId::generate_at(TxnId::generate().unix_ms() - 8 * 24 * 3_600_000).to_string();
    fs::write(dir.path().join("cluster.toml"), file.to_toml()).unwrap();
    let cluster = prepare();
    cluster.start_all().unwrap();
    let has_started = |it: String| it.contains("12 of 12");
    until("the nodes to start", async || cluster.run(&["status"]).is_ok_and(has_started)).await;
    let refusal = cluster.run(&["bootstrap", "--if-new"]).unwrap_err().to_string();
    assert!(refusal.contains("over a week ago"), "{refusal}");
    assert!(cluster.run(&["bootstrap", "--never-formed"]).unwrap().starts_with("Formed "));
}

// Known issue: first-hosts-form-a-twin
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "Formed ")]
async fn nor_of_one_that_is_down_and_has_left_no_mark() {
    forms_no_twin(Cluster::small().await, false).await;
}
