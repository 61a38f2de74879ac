//! Wrong settings, stray signals and false reports get a true answer, and never a crash.

use std::process::{Command, Output};
use std::{fs, io, path::Path, thread};

use ledgerline_local::LocalCluster;
use ledgerline_model::GroupId;
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::status::{Halt, ShardStats, Work};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpListener;

use crate::harness::*;

fn ledgerline(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(dir).args(words.split(' '));
    command
}

fn run_on(file: &Path, words: &str) -> Output {
    // A node that wrongly starts ends with its input. If that were closed already, so might one that
    // has yet to say why it will not start.
    let (input, lifeline) = io::pipe().unwrap();
    thread::spawn(move || {
        thread::sleep(PATIENCE);
        drop(lifeline);
    });
    ledgerline(Path::new("."), words).arg("--cluster").arg(file).stdin(input).output().unwrap()
}

fn edited(cluster: &LocalCluster, edit: impl FnOnce(&mut ClusterFile)) -> std::path::PathBuf {
    let (mut file, path) =
        (cluster.topology().file().clone(), cluster.cluster_file().with_file_name("edited.toml"));
    edit(&mut file);
    fs::write(&path, file.to_toml()).unwrap();
    path
}

#[track_caller]
fn assert_refused(output: Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)) && said.contains(words), "{output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_outlive_a_hangup() {
    let cluster = Cluster::small().await;
    for node in cluster.topology().nodes() {
        let pid = Pid::from_raw(cluster.pid(node).unwrap() as i32).unwrap();
        kill_process(pid, Signal::HUP).unwrap();
    }
    cluster.wait_ready().unwrap();
    cluster.commit(vec![seats().put("A", "1", "x").into()]).await;
    assert_eq!(cluster.running().len(), cluster.topology().nodes().len());
}

#[test]
fn a_cluster_file_that_cannot_work_is_refused_before_anything_changes() {
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &"small".parse().unwrap()).unwrap();
    let data = cluster.cluster_file().with_file_name("untouched");
    let start = format!("node --name seats-0a --exit-with-stdin --data-dir {}", data.display());
    let refuses = |edit: fn(&mut ClusterFile), field| {
        assert_refused(run_on(&edited(&cluster, edit), &start), field);
    };
    refuses(|it| it.retention.outcomes_s = 0, "retention.outcomes_s");
    refuses(|it| it.retention.outcomes_s = i64::MAX as u64, "retention.outcomes_s");
    refuses(|it| it.retention.versions_s = 0, "retention.versions_s");
    refuses(|it| it.retention.versions_s = i64::MAX as u64, "retention.versions_s");
    refuses(|it| it.nodes[1].peer = "db1".into(), "node[1].peer");
    refuses(|it| it.nodes[1].api = "db1:70000".into(), "node[1].api");
    refuses(|it| it.nodes[1].peer = it.nodes[0].api.clone(), "listed twice");
    let with = |flags| run_on(&cluster.cluster_file(), &format!("{start} {flags}"));
    assert_refused(with("--memory-mib 0"), "--memory-mib");
    assert_refused(with("--listen-api 7400 --insecure"), "cannot listen on 7400");
    assert_refused(with("--listen-api 127.0.0.1:1 --listen-peer 127.0.0.1:1"), "cannot both");
    assert!(!data.exists());
}

#[test]
fn init_writes_no_file_that_cannot_work() {
    let dir = tempfile::tempdir().unwrap();
    for (words, complaint) in [
        ("--hosts a,b,c --base-port 0", "a port from 1"),
        ("--hosts ::1,::2,::3", "in brackets"),
        ("--hosts a:1,b:1,c:1", "HOST:PORT"),
        ("--hosts a,b,c --decision-groups 99999999999", "at most"),
    ] {
        let init = ledgerline(dir.path(), &format!("init --store s:kv:1 {words}")).output();
        assert_refused(init.unwrap(), complaint);
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_succeeds_only_while_every_group_can_serve() {
    let cluster = Cluster::small().await;
    let code = |words| run_on(&cluster.cluster_file(), words).status.code();
    let [_, second, third] = cluster.roles(cluster.group("seats-0")).await;
    cluster.kill(second);
    until("a majority to be enough", async || code("status") == Some(0)).await;
    cluster.kill(third);
    assert_eq!([code("status"), code("status --json")], [Some(3); 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_forms_nothing_while_the_data_may_be_elsewhere() {
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &"small".parse().unwrap()).unwrap();
    let cluster = cluster.with_spares(1).unwrap();
    let (file, spare) = (cluster.cluster_file(), cluster.topology().spares().next().unwrap());
    let says = |words| cluster.run(&["status"]).is_ok_and(|it| it.contains::<&str>(words));
    cluster.start_all().unwrap();
    until("the nodes to start", async || says("13 of 13 nodes answered")).await;

    let stale = edited(&cluster, |it| it.spares.clear());
    assert_refused(run_on(&stale, "bootstrap --if-new"), "knows of a node spare-0");
    let restored = edited(&cluster, |it| it.restore = Some("1".into()));
    assert_refused(run_on(&restored, "bootstrap"), "by a restore");
    assert!(run_on(&restored, "bootstrap --if-new").status.success());
    cluster.kill(spare);
    assert_refused(run_on(&file, "bootstrap --if-new"), "because spare-0 at");
    assert!(says("it has not been formed"));

    cluster.start_node(spare).unwrap();
    until("the spare to start", async || says("13 of 13 nodes answered")).await;
    assert!(cluster.run(&["bootstrap"]).unwrap().contains("Formed"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_nodes_refuse_a_bootstrap_with_a_file_from_before_the_restore() {
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &"small".parse().unwrap()).unwrap();
    let restored = edited(&cluster, |it| it.restore = Some("1".into()));
    cluster.topology().nodes().for_each(|it| cluster.start_node_with(it, &restored, &[]).unwrap());
    let is_refusal = |it: anyhow::Error| it.to_string().contains("was formed by a restore");
    until("a refusal", async || cluster.run(&["bootstrap"]).is_err_and(is_refusal)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_does_not_say_formed_of_groups_that_cannot_form() {
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &"small".parse().unwrap()).unwrap();
    let groups = cluster.topology().groups();
    let deaf = groups.iter().find(|group| group.name == "seats-0").unwrap().members;
    for node in deaf {
        let elsewhere = ["--listen-peer", "127.0.0.1:0"];
        cluster.start_node_with(node, &cluster.cluster_file(), &elsewhere).unwrap();
    }
    cluster.start_all().unwrap();
    let everybody = "12 of 12 nodes answered";
    let are_up = async || cluster.run(&["status"]).is_ok_and(|it| it.contains(everybody));
    until("the nodes to start", &are_up).await;
    assert_refused(run_on(&cluster.cluster_file(), "bootstrap"), "have not formed");

    // Every replica has been told by now, and that alone must not pass for a formed cluster.
    assert_refused(run_on(&cluster.cluster_file(), "bootstrap --if-new"), "among them seats-0");
    deaf.into_iter().for_each(|node| cluster.kill(node));
    cluster.start_all().unwrap();
    until("the nodes to start", &are_up).await;
    cluster.run(&["bootstrap", "--if-new"]).unwrap();
    cluster.wait_ready().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_outlives_a_store_node_that_lies() {
    let cluster = Cluster::small().await;
    let members = cluster.group("seats-0").members;
    let truth = cluster.client.node(members[0]).status().await.unwrap();
    members.iter().for_each(|&node| cluster.kill(node));
    let (group, usual) = (GroupId(u16::MAX), ShardStats::default);
    for stats in [
        ShardStats { awaited: vec![group], ..usual() },
        ShardStats { halt: Some(Halt::LogBehind { group, commits: 1 }), ..usual() },
    ] {
        let mut lie = truth.clone();
        (lie.replicas[0].serving, lie.replicas[0].work) = (false, Work::Shard(stats.into()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let liar = axum::Router::new().fallback(async || axum::Json(lie));
        tokio::spawn(axum::serve(listener, liar).into_future());
        let file = edited(&cluster, |it| it.nodes[usize::from(members[0].0)].api = address);
        let output = run_on(&file, "status --timeout-ms 10000");
        assert_eq!(output.status.code(), Some(3), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_finish_though_nobody_reads_what_they_print() {
    let cluster = Cluster::secure().await;
    let file = cluster.cluster_file();
    let dir = file.parent().unwrap();
    let code = |words: &str| {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = ledgerline(dir, words);
        command.env("LEDGERLINE_CLUSTER", &file).stdout(closed.try_clone().unwrap()).stderr(closed);
        command.status().unwrap().code()
    };
    fs::create_dir(dir.join("new")).unwrap();
    assert_eq!(
        code("init --hosts a,b,c --store s:kv:1 --insecure --out new/cluster.toml"),
        Some(0)
    );
    assert_eq!(code("rekey --cluster new/cluster.toml"), Some(0));
    assert_eq!(code("vouch --rebooted"), Some(0));
    assert_eq!(code("drain --name nobody"), Some(1));
    assert_eq!(code("drain --name seats-0c"), Some(0));
    let sale = r#"{"ops": [{"op": "kv.delete", "store": "seats", "partition": "A", "key": "1"}]}"#;
    fs::write(dir.join("sale.json"), sale).unwrap();
    assert_eq!(code("send sale.json"), Some(0));
    // Whoever asked for a token has none.
    assert_eq!(code("token create --app shop read:seats"), Some(1));
}
