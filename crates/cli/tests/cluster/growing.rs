//! Hosts and stores are added to a cluster that is selling.

use std::process::{Child, Command, Stdio};
use std::{fs, path::PathBuf};

use ledgerline_client::{Client, Error, Kv};
use ledgerline_local::{LocalCluster, Shape};
use ledgerline_model::{Topology, cluster::ClusterFile};
use serde_json::{Value, json};

use crate::faults::cut_power;
use crate::harness::*;
use crate::sales::Load;

/// The nodes of an added host. They end when their standard input does.
pub struct Added(Vec<Child>);

impl Added {
    pub fn start(cluster: &Cluster, names: &[&str]) -> Self {
        let start = |name: &&str| {
            let mut node = Command::new(BINARY);
            node.args(["node", "--exit-with-stdin", "--name", name, "--cluster"]);
            node.arg(cluster.cluster_file()).arg("--data-dir").arg(data_dir(cluster, name));
            node.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
        };
        Self(names.iter().map(start).collect())
    }
}

impl Drop for Added {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|node| drop(node.wait()));
    }
}

fn data_dir(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.dir().join("data").join(name)
}

fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.run(&["status", "--json"]).unwrap()).unwrap()
}

/// A loopback address that no other test has.
pub fn new_host() -> String {
    format!("127.{}.{}.{}", fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255))
}

async fn until_all_answer(cluster: &Cluster) {
    let is_up = |node: &Value| node["status"]["ready"] == true;
    until("every node", async || status(cluster)["nodes"].as_array().unwrap().iter().all(is_up))
        .await;
}

/// In every shard of `gifts`, together with a seat.
async fn give_gifts(cluster: &Cluster, value: &str) {
    let gifts = (0..20).map(|it| Kv::new("gifts").put(it.to_string(), "gift", value).into());
    cluster.commit(gifts.chain([seats().put("gifts", "seat", value).into()]).collect()).await;
}

async fn assert_gifts(cluster: &Cluster, value: &str) {
    let reads = (0..20).map(|it| Kv::new("gifts").get(it.to_string(), "gift"));
    let gifts = cluster.client.read(reads.collect()).await.unwrap().results;
    assert_eq!(Vec::from_iter(gifts.iter().map(text)), [Some(value); 20]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secure_cluster_gets_a_host_and_a_store_while_it_sells() {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(3)?.secure()).await;
    let old_file = cluster.dir().join("old.toml");
    fs::copy(cluster.cluster_file(), &old_file).unwrap();
    let (load, host) = (Load::start(&cluster).await, new_host());
    load.sell(50).await;

    let told = cluster.run(&["host", "add", &host]).unwrap();
    assert!(told.contains("spare-3 spare-4 spare-5\n"), "{told}");
    assert_eq!(cluster.run(&["host", "add", &host]).unwrap(), told);
    let added = Added::start(&cluster, &["spare-3", "spare-4", "spare-5"]);
    until("the spares to join", async || cluster.run(&["store", "add", "gifts:kv:2"]).is_ok())
        .await;
    let layout = status(&cluster)["layout"].clone();
    let has_host = |it: &Value| it["name"] == *host && it["nodes"] == 3 && it["spares"] == 0;
    assert!(layout["hosts"].as_array().unwrap().iter().any(has_host), "{layout}");
    assert!(cluster.run(&["store", "add", "gifts:kv:2"]).unwrap().ends_with("serves.\n"));
    assert_eq!(status(&cluster)["layout"]["version"], layout["version"]);
    give_gifts(&cluster, "first").await;
    load.sell(50).await;
    load.finish(&cluster).await;

    // The first hosts have never been given the new file, and some nodes lose the layout that they kept.
    drop(added);
    cluster.kill_all();
    fs::remove_file(data_dir(&cluster, "spare-0").join("layout")).unwrap();
    fs::write(data_dir(&cluster, "spare-3").join("layout"), "damaged\n{}").unwrap();
    cluster.topology().nodes().for_each(|it| cluster.start_node_with(it, &old_file, &[]).unwrap());
    let _added = Added::start(&cluster, &["spare-3", "spare-4", "spare-5"]);
    assert_gifts(&cluster, "first").await;
    until_all_answer(&cluster).await;
    give_gifts(&cluster, "second").await;
    assert!(cluster.run(&["read", "gifts", "7", "gift"]).unwrap().contains("second"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secure_cluster_on_old_disks_hears_of_a_host_whose_authority_it_has_forgotten() {
    let cluster = Cluster::secure().await;
    let backup = |node| cluster.data_dir(node).with_extension("backup");
    cluster.kill_all();
    for node in cluster.topology().nodes() {
        let copy =
            Command::new("cp").arg("-a").args([cluster.data_dir(node), backup(node)]).status();
        assert!(copy.unwrap().success());
    }
    let old_file = cluster.dir().join("old.toml");
    fs::copy(cluster.cluster_file(), &old_file).unwrap();
    cluster.start_all().unwrap();
    until("a host", async || cluster.run(&["host", "add", &new_host()]).is_ok()).await;
    let names = ["spare-0", "spare-1", "spare-2"];
    let added = Added::start(&cluster, &names);
    until("the spares to join", async || cluster.run(&["store", "add", "gifts:kv:1"]).is_ok())
        .await;
    cluster.commit(vec![Kv::new("gifts").put("a", "gift", "first").into()]).await;

    drop(added);
    cluster.topology().groups().iter().for_each(|group| cut_power(&cluster, group));
    let _added = Added::start(&cluster, &names);
    for node in cluster.topology().nodes() {
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        fs::rename(backup(node), cluster.data_dir(node)).unwrap();
    }
    cluster.topology().nodes().for_each(|it| cluster.start_node_with(it, &old_file, &[]).unwrap());
    until("the decision group to wait for the layout", async || {
        let replicas = cluster.replicas(cluster.group("decision-0")).await;
        replicas.iter().flatten().any(|it| it.awaited_groups() == [Topology::CATALOG])
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_gets_other_names_if_another_copy_of_the_file_has_given_out_its_own() {
    let cluster = Cluster::small().await;
    let (winner, loser, copy) = (new_host(), new_host(), cluster.dir().join("copy.toml"));
    cluster.run(&["host", "add", &winner, "--spares", "1"]).unwrap();
    // As a run leaves it that began at the same time, and has yet to tell the cluster.
    let text = fs::read_to_string(cluster.cluster_file()).unwrap();
    fs::write(&copy, text.replace(&format!("{winner}:"), &format!("{loser}:"))).unwrap();

    let mut add = Command::new(BINARY);
    add.args(["host", "add", &loser, "--spares", "1", "--cluster"]).arg(&copy);
    until("the other host to be added", async || add.output().unwrap().status.success()).await;
    let expected = [("spare-0", &*winner), ("spare-1", &*loser)];
    let file = ClusterFile::parse(&fs::read_to_string(copy).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(file.spares.iter().map(|it| (&*it.name, it.host()))), expected);
    let has_loser = async || status(&cluster)["layout"]["hosts"].to_string().contains(&loser);
    until("the layout to have it", has_loser).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_cannot_be_made_changes_nothing() {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(3)).await;
    let file = fs::read(cluster.cluster_file()).unwrap();
    let spare = cluster.topology().node_named("spare-2").unwrap();
    let nodes: Vec<Value> =
        serde_json::from_slice(&fs::read(cluster.dir().join("nodes.json")).unwrap()).unwrap();
    assert_eq!(nodes.iter().filter(|node| node["role"] == "spare").count(), 3);
    cluster.kill(spare);
    for (words, why) in [
        ("store add gifts:kv:1", "answer do not allow that"),
        ("store add seats:ledger:1", "there is a store seats:kv:1 already"),
        ("store add a/b:kv:1", "letters, digits"),
        ("host add 127.0.0.2 --spares 0", "must be from 1 to 256"),
        ("host add 127.0.0.2 --base-port 65534", "too few ports"),
    ] {
        let complaint = cluster.run(&Vec::from_iter(words.split(' '))).unwrap_err().to_string();
        assert!(complaint.contains(why), "{words}: {complaint}");
    }
    assert_eq!(status(&cluster)["layout"]["version"], json!("0000000000000000"));
    assert_eq!(fs::read(cluster.cluster_file()).unwrap(), file);
    let gift = cluster.client.read(vec![Kv::new("gifts").get("a", "b")]).await;
    assert!(matches!(gift, Err(Error::Rejected(_))), "{gift:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_still_moved_by_editing_the_cluster_file() {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(3)).await;
    until("the spares to join", async || cluster.run(&["store", "add", "gifts:kv:1"]).is_ok())
        .await;
    give_gifts(&cluster, "first").await;
    let spare = cluster.topology().node_named("spare-0").unwrap();
    cluster.kill_all();
    fs::write(cluster.cluster_file(), cluster.file_with_moved(spare).unwrap().to_toml()).unwrap();
    cluster.start_all().unwrap();
    assert_gifts(&cluster, "first").await;
    until_all_answer(&cluster).await;
    assert!(!cluster.is_ready(spare), "it listens where the layout says");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_says_that_nothing_has_changed() {
    let cluster = Cluster::small().await;
    let complaint = |store| cluster.run(&["store", "add", store]).unwrap_err().to_string();
    let (taken, no_spares) = (complaint("seats:ledger:1"), complaint("gifts:kv:1"));
    assert!(taken.contains("has not been changed"), "{taken}");
    assert!(no_spares.contains("has not been changed"), "{no_spares}");
}

/// The store has taken all three spares.
async fn with_gifts() -> Cluster {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(3)).await;
    until("the spares to join", async || cluster.run(&["store", "add", "gifts:kv:1"]).is_ok())
        .await;
    give_gifts(&cluster, "first").await;
    until_all_answer(&cluster).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vouch_for_an_added_shard_asks_for_the_coordinators_while_they_are_down() {
    let cluster = with_gifts().await;
    let leader = eventually("a leader", async || {
        let status = cluster.client.status().await.ok()?;
        status.of_group("gifts-0")?.leader.clone()
    })
    .await;
    cluster.topology().coordinators().iter().for_each(|&node| cluster.kill(node));
    let complaint = cluster.run(&["vouch", "--name", &leader]).unwrap_err().to_string();
    assert!(complaint.contains("Start the coordinators first"), "{complaint}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_added_stores_losses_are_listed_and_cleared() {
    let cluster = with_gifts().await;
    let spares = Vec::from_iter(cluster.topology().spares());
    spares.iter().for_each(|&node| cluster.kill(node));
    for &node in &spares {
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        cluster.start_node(node).unwrap();
    }
    let vouch = ["vouch", "--name", "spare-0", "--accept-loss"];
    until("a vouch", async || cluster.run(&vouch).is_ok()).await;

    let id = eventually("the loss to be listed", async || {
        let listed = cluster.run(&["losses"]).ok()?;
        let line = listed.lines().find(|line| line.contains("gifts-0"))?;
        Some(line.strip_prefix("LOSS ")?.split_once(',')?.0.to_owned())
    })
    .await;
    let clear = async || cluster.run(&["losses", "--clear", &id]).ok();
    let told = eventually("the loss to be cleared", clear).await;
    assert!(told.contains(&format!("Cleared loss {id} of gifts-0.")), "{told}");
    let is_gone = |listed: String| !listed.contains(&format!("LOSS {id},"));
    until("the loss to go", async || cluster.run(&["losses"]).is_ok_and(is_gone)).await;
}

/// The first release's Rust client refuses a file with any field that it lacked.
#[tokio::test(flavor = "multi_thread")]
async fn clients_get_zones_and_spares_only_through_the_layout() {
    let with_zones = |cluster: LocalCluster| {
        let cluster = cluster.with_spares(1)?;
        let mut file: ClusterFile = cluster.topology().file().clone();
        file.nodes.iter_mut().for_each(|node| node.zone = Some("east".into()));
        fs::write(cluster.cluster_file(), file.to_toml())?;
        Ok(cluster)
    };
    let cluster = Cluster::launch(Shape::Small, with_zones).await;
    let first = cluster.topology().coordinators()[0];
    let channel =
        tonic::transport::Endpoint::from_shared(cluster.url(first)).unwrap().connect_lazy();
    let mut grpc = ledgerline_proto::pb::ledgerline_client::LedgerlineClient::new(channel);
    let served = grpc.describe(ledgerline_proto::pb::Empty {}).await.unwrap().into_inner().file;
    assert!(!served.contains("zone") && !served.contains("spare"), "{served}");
    let client = Client::connect(&[cluster.url(first)]).await.unwrap();
    assert_eq!(client.topology().node(first).zone.as_deref(), Some("east"));
    assert_eq!(client.topology().spares().count(), 1);
}
