//! The commands, as an operator or a script uses them.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::{fs, net::TcpStream, path::Path, time::Instant};

use ledgerline_client::Client;
use ledgerline_model::cluster::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::*;

/// Kills the command when a test fails, and thereby its nodes.
struct Dev(Child);

impl Dev {
    fn start(dir: &Path) -> Self {
        let mut command = Command::new(BINARY);
        command.arg("dev").arg("--dir").arg(dir).env("LEDGERLINE_RUNTIME_DIR", dir);
        let mut dev = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(dev.0.stdout.take().unwrap()).lines().next();
        assert!(line.unwrap().unwrap().starts_with("ready"));
        dev
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs a command that must fail, and returns its complaint.
fn complaint(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dev_keeps_its_data_and_its_nodes_end_with_it() {
    let dir = tempfile::tempdir().unwrap();
    for (run, signal) in [(1, Signal::TERM), (2, Signal::KILL)] {
        let mut dev = Dev::start(dir.path());
        let nodes = fs::read_to_string(dir.path().join("nodes.json")).unwrap();
        let nodes: Vec<Value> = serde_json::from_str(&nodes).unwrap();
        assert_eq!(nodes.iter().filter(|node| node["role"] == "store").count(), 9);
        assert!(nodes.iter().all(|node| node["pid"].is_u64() && node["command"].is_array()));
        let urls: Vec<_> = nodes.iter().map(|node| node["http"].as_str().unwrap()).collect();

        let client = Client::connect(&urls[..1]).await.unwrap().with_timeout(PATIENCE);
        committed(client.commit(vec![seats().add("A", "runs", 1).into()]).await.unwrap());
        let runs = client.read(vec![seats().get("A", "runs")]).await.unwrap().results;
        assert_eq!(number(&runs[0]), run);

        kill_process(Pid::from_child(&dev.0), signal).unwrap();
        assert_eq!(dev.0.wait().unwrap().success(), signal == Signal::TERM);
        let is_gone = |url: &&str| TcpStream::connect(url.trim_start_matches("http://")).is_err();
        until("the nodes to end", async || urls.iter().all(is_gone)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_answers_while_nodes_are_down_or_paused() {
    let cluster = Cluster::small().await;
    let [down, paused, _] = cluster.group("seats-0").members.three();
    cluster.kill(down);
    cluster.pause(paused);
    cluster.topology().coordinators().iter().for_each(|&node| cluster.kill(node));
    until("the seats to be said to lack a majority", async || {
        let status: Value =
            serde_json::from_str(&cluster.run(&["status", "--json"]).unwrap()).unwrap();
        let groups = status["groups"].as_array().unwrap();
        let group = |name| groups.iter().find(|group| group["name"] == name).unwrap();
        assert_eq!((&status["in_doubt"], &group("catalog")["leader"]), (&0.into(), &Value::Null));
        assert_eq!(group("seats-0")["members"][1], cluster.name(paused));
        group("orders-0")["leader"].is_string()
            && group("seats-0")["waiting"].as_str().is_some_and(|why| why.contains("no majority"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_does_not_call_a_shard_sound_while_it_has_an_old_lock() {
    let cluster = Cluster::small().await;
    let (shard, coordinators) = (cluster.group("seats-0"), cluster.topology().coordinators());
    let orders_nodes = cluster.group("orders-0").members;
    // The coordinators may turn the checkout away, or give it up before they are stopped. There is
    // then no lock to report, and the scene is set again.
    until("a lock to be left behind, and reported", async || {
        orders_nodes.iter().chain(coordinators).for_each(|&node| cluster.resume(node));
        cluster.commit(vec![orders().put("A", "0", Value::Null).into()]).await;
        // The seat is locked while the order waits, and then nobody is left to decide.
        orders_nodes.iter().for_each(|&node| cluster.pause(node));
        let checkout =
            vec![seats().put("A", "1", "x").into(), orders().put("A", "1", Value::Null).into()];
        let (client, sent) = (cluster.client.clone(), Instant::now());
        tokio::spawn(async move { client.commit(checkout).await });
        let is_locked = async || cluster.holders(shard).await > Some(0);
        until("the seat to be locked", async || is_locked().await || sent.elapsed() > PROMISED)
            .await;
        coordinators.iter().for_each(|&node| cluster.pause(node));

        eventually("the lock to be reported", async || {
            let status = cluster.run(&["status"]).unwrap();
            let row = status.lines().find(|line| line.starts_with("seats-0")).unwrap();
            let is_reported = row.contains("has been LOCKED") && !row.contains("all sound");
            (is_reported || cluster.holders(shard).await == Some(0)).then_some(is_reported)
        })
        .await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_does_not_form_a_group_that_lost_every_disk() {
    let cluster = Cluster::small().await;
    let refusal = || cluster.run(&["bootstrap"]).unwrap_err().to_string();
    assert!(refusal().contains("already been formed"));
    let members = cluster.group("seats-0").members;
    for node in members {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
    }
    cluster.start_all().unwrap();
    until("the loss to be named", async || refusal().contains("seats-0 has lost its disks")).await;
    assert!(cluster.run(&["status"]).unwrap().contains("every replica has lost its disk"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_a_directory_that_is_in_use_or_not_its_own() {
    let cluster = Cluster::small().await;
    let [owner, sibling, _] = cluster.group("seats-0").members.three();
    let stranger = cluster.group("orders-0").members[0];
    let start_in_owners_directory = |name: &str| {
        let mut command = Command::new(BINARY);
        command.args(["node", "--name", name, "--cluster"]).arg(cluster.cluster_file());
        complaint(command.arg("--data-dir").arg(cluster.data_dir(owner)))
    };
    assert!(start_in_owners_directory(cluster.name(owner)).contains("another process"));
    cluster.kill_all();
    assert!(start_in_owners_directory("nobody").contains("has no node `nobody`"));
    assert!(start_in_owners_directory(cluster.name(stranger)).contains("another node's"));
    assert!(start_in_owners_directory(cluster.name(sibling)).contains("wrong data directory"));
    cluster.restart_all().unwrap();
}

#[test]
fn init_writes_a_file_once_and_a_wrong_file_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let ledgerline = |words: &str| {
        let mut command = Command::new(BINARY);
        command.current_dir(dir.path()).args(words.split(' '));
        command
    };
    let init = "init --hosts a@x,b@y,c@z --store stock:kv:2 --store books:ledger:1";
    assert!(complaint(&mut ledgerline("init --hosts a,b --store s:kv:1")).contains("three hosts"));
    assert!(ledgerline(init).output().unwrap().status.success());
    assert!(complaint(&mut ledgerline(init)).contains("exists"));

    let path = dir.path().join("cluster.toml");
    let mut file = ClusterFile::parse(&fs::read_to_string(&path).unwrap()).unwrap();
    assert_eq!((file.nodes.len(), file.nodes[0].peer.as_str()), (12, "a:7400"));
    let mut idle = file.clone();
    idle.stores.pop();
    idle.registrars.clear();
    fs::write(&path, idle.to_toml()).unwrap();
    let start = "node --cluster cluster.toml --name books-0a --data-dir data";
    assert!(complaint(&mut ledgerline(start)).contains("in no group"));
    file.catalog[1] = "ghost".into();
    fs::write(path, file.to_toml()).unwrap();
    let complaint = complaint(&mut ledgerline("status --cluster cluster.toml"));
    assert!(complaint.contains("cluster.toml") && complaint.contains("no node `ghost`"));
}
