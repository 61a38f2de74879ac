//! What a start does to its data directory, and what a node does when its disk gives an error.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::{fs, path::Path};

use ledgerline_local::LocalCluster;
use ledgerline_model::NodeId;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;

use crate::harness::{BINARY, Cluster, exists, orders, skip, until};

fn node_command(mut command: Command, cluster: &Cluster, node: NodeId, file: &Path) -> Command {
    command.args(["node", "--name", cluster.name(node), "--cluster"]).arg(file);
    command.arg("--data-dir").arg(cluster.data_dir(node));
    command
}

/// A node whose system calls are recorded, and may be made to fail.
struct Traced(Child);

impl Traced {
    fn is_possible(test: &str) -> bool {
        let trial = Command::new("strace").args(["-o", "/dev/null", "true"]).output();
        let is_possible = trial.is_ok_and(|trial| trial.status.success());
        if !is_possible {
            skip(test, "`strace` does not work here");
        }
        is_possible
    }

    fn start(cluster: &Cluster, node: NodeId, options: &[&str]) -> Self {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-y", "-o"]).arg(cluster.dir().join("trace")).args(options).arg(BINARY);
        let mut command = node_command(strace, cluster, node, &cluster.cluster_file());
        Self(command.process_group(0).stderr(Stdio::null()).spawn().unwrap())
    }

    fn calls(cluster: &Cluster) -> String {
        fs::read_to_string(cluster.dir().join("trace")).unwrap_or_default()
    }
}

impl Drop for Traced {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_that_is_refused_makes_no_directory() {
    let cluster = Cluster::start("coordinators=6,groups=2").await;
    let mut file = cluster.topology().file().clone();
    let mut coordinators = cluster.topology().coordinators().iter().copied();
    let node = coordinators.find(|it| !cluster.group("catalog").members.contains(it)).unwrap();
    cluster.kill(node);
    let names = || fs::read_dir(cluster.data_dir(node)).unwrap().count();
    let before = names();

    file.catalog[0] = cluster.name(node).into();
    let edited = cluster.dir().join("edited.toml");
    fs::write(&edited, file.to_toml()).unwrap();
    let refused = node_command(Command::new(BINARY), &cluster, node, &edited).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("wrong data directory"));
    assert_eq!(names(), before);
    cluster.start_node(node).unwrap();
    cluster.wait_ready().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_the_directory_of_a_group_that_only_another_cluster_has() {
    let theirs = Cluster::start("seats=2").await;
    let owner = theirs.group("seats-1").members[0];
    theirs.until_sound(theirs.group("seats-1"), owner).await;
    theirs.kill(owner);
    let ours = LocalCluster::prepare(BINARY.as_ref(), None, &"small".parse().unwrap()).unwrap();
    let mut start = Command::new("timeout");
    start.args(["60", BINARY, "node", "--name", "seats-0a", "--cluster"]).arg(ours.cluster_file());
    let refused = start.arg("--data-dir").arg(theirs.data_dir(owner)).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("another node's"), "{refused:?}");

    let mut start = Command::new("timeout");
    start.args(["60", BINARY, "node", "--name", theirs.name(owner), "--cluster"]);
    start.arg(theirs.cluster_file()).arg("--data-dir").arg(theirs.data_dir(owner).join("seats-1"));
    let refused = start.output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("the one above it"), "{refused:?}");

    // Its own directory under another name, as an operator may leave it, is no obstacle.
    let data = theirs.data_dir(owner);
    fs::rename(data.join("seats-1"), data.join("seats-1.old")).unwrap();
    theirs.start_node(owner).unwrap();
    theirs.until_sound(theirs.group("seats-1"), owner).await;
}

/// Its files may be the last copy, and a node that took them would delete them once it had caught up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_another_clusters_directory_whose_identity_is_lost() {
    let theirs = Cluster::start("seats=2").await;
    let ours = LocalCluster::prepare(BINARY.as_ref(), None, &"small".parse().unwrap()).unwrap();
    // Both clusters have the first group, and only theirs has the second.
    for name in ["seats-0", "seats-1"] {
        let (shard, owner) = (theirs.group(name), theirs.group(name).members[0]);
        for member in shard.members {
            theirs.until_sound(shard, member).await;
        }
        theirs.kill(owner);
        let (data, replica) = (theirs.data_dir(owner), theirs.data_dir(owner).join(name));
        let is_refused = || {
            let names = || [&data, &replica].map(|it| fs::read_dir(it).unwrap().count());
            let (before, mut start) = (names(), Command::new("timeout"));
            start.args(["60", BINARY, "node", "--name", "seats-0a", "--cluster"]);
            let ended = start.arg(ours.cluster_file()).arg("--data-dir").arg(&data).output();
            let complaint = String::from_utf8(ended.unwrap().stderr).unwrap();
            assert!(complaint.contains("another node's"), "{complaint}");
            assert_eq!(names(), before);
        };
        fs::write(replica.join("identity"), "rot").unwrap();
        is_refused();
        fs::rename(replica.join("identity"), replica.join("damaged-1-identity")).unwrap();
        is_refused();

        theirs.start_node(owner).unwrap();
        theirs.until_sound(shard, owner).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_that_are_not_known_to_be_a_replicas_own_stay_when_it_has_caught_up() {
    let cluster = Cluster::small().await;
    let (shard, node) = (cluster.group("orders-0"), cluster.group("orders-0").members[2]);
    for member in shard.members {
        cluster.until_sound(shard, member).await;
    }
    cluster.kill(node);
    let replica = cluster.data_dir(node).join("orders-0");
    let stranger = replica.join("owner.orders-0+of+a+stranger");
    fs::write(&stranger, "").unwrap();
    let mut start = Command::new("timeout");
    start.args(["60", BINARY]);
    let refused = node_command(start, &cluster, node, &cluster.cluster_file()).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("files of orders-0 of a stranger"));

    fs::remove_dir_all(&replica).unwrap();
    fs::create_dir(&replica).unwrap();
    let theirs = ["log-0", "run-0", "archive-0", "removed-0", "damaged-1-run-0"];
    theirs.iter().for_each(|name| fs::write(replica.join(name), "theirs").unwrap());
    cluster.start_node(node).unwrap();
    cluster.until_sound(shard, node).await;

    // The removal of a file that it sets aside later shows that it has tidied up.
    cluster.kill(node);
    fs::write(replica.join("identity"), "its own").unwrap();
    cluster.start_node(node).unwrap();
    cluster.until_sound(shard, node).await;
    let count = |content: &[u8]| {
        let files = fs::read_dir(&replica).unwrap().flat_map(|it| fs::read(it.unwrap().path()));
        files.filter(|it| it == content).count()
    };
    until("it to remove its own", async || count(b"its own") == 0).await;
    assert_eq!(count(b"theirs"), theirs.len());
}

/// As if the last start had been killed just after it made them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_syncs_the_directories_that_it_finds_into_their_parents() {
    if !Traced::is_possible("a_start_syncs_the_directories_that_it_finds_into_their_parents") {
        return;
    }
    let cluster = Cluster::small().await;
    let (shard, node) = (cluster.group("orders-0"), cluster.group("orders-0").members[2]);
    cluster.kill(node);
    let traced = Traced::start(&cluster, node, &["-e", "trace=fsync"]);
    cluster.until_sound(shard, node).await;
    let data = cluster.data_dir(node).canonicalize().unwrap();
    for parent in data.ancestors().take(2) {
        let call = format!("<{}>", parent.display());
        assert!(Traced::calls(&cluster).contains(&call), "{parent:?} was not synced");
    }
    drop(traced);
}

/// Both need the disk, and only the logs keep the node from serving.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_reads_its_logs_before_it_fills_the_page_cache() {
    if !Traced::is_possible("a_start_reads_its_logs_before_it_fills_the_page_cache") {
        return;
    }
    let cluster = Cluster::small().await;
    let node = cluster.group("orders-0").members[2];
    cluster.until_sound(cluster.group("orders-0"), node).await;
    cluster.kill(node);
    let _traced = Traced::start(&cluster, node, &["-e", "trace=openat,prctl"]);
    let naming = r#"PR_SET_NAME, "warm""#;
    until("the thread that fills it", async || Traced::calls(&cluster).contains(naming)).await;
    let calls = Traced::calls(&cluster);
    assert!(calls.split_once(naming).unwrap().0.contains("orders-0/log-"), "{calls}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_sync_ends_the_node_and_is_not_tried_again() {
    if !Traced::is_possible("a_failed_sync_ends_the_node_and_is_not_tried_again") {
        return;
    }
    let cluster = Cluster::small().await;
    let (shard, node) = (cluster.group("orders-0"), cluster.group("orders-0").members[2]);
    cluster.open_accounts([]).await;
    cluster.kill(node);
    let log = cluster.data_dir(node).canonicalize().unwrap().join("orders-0/log-0");
    let inject = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO:when=5"];
    let options = [&inject[..], &["-P", log.to_str().unwrap()]].concat();
    let mut traced = Traced::start(&cluster, node, &options);
    until("the node to exit", async || {
        cluster.commit(vec![orders().put("ann", "1", json!(1)).into()]).await;
        traced.0.try_wait().unwrap().is_some()
    })
    .await;
    assert!(!traced.0.wait().unwrap().success());
    let calls = Traced::calls(&cluster);
    let (_, later) = calls.split_once("(INJECTED)").unwrap();
    assert!(!later.contains("fdatasync("), "{calls}");

    cluster.start_node(node).unwrap();
    cluster.until_sound(shard, node).await;
    assert!(exists(&cluster.get(orders().get("ann", "1")).await));
    cluster.assert_replicas_equal().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_waits_for_the_room_to_make_a_directory_a_name_or_a_witness() {
    if !Traced::is_possible("a_start_waits_for_the_room_to_make_a_directory_a_name_or_a_witness") {
        return;
    }
    let cluster = Cluster::small().await;
    let (shard, node) = (cluster.group("orders-0"), cluster.group("orders-0").members[2]);
    for member in shard.members {
        cluster.until_sound(shard, member).await;
    }
    cluster.kill(node);
    let directory = cluster.data_dir(node).join("orders-0");
    fs::remove_dir_all(&directory).unwrap();
    let witnesses = ledgerline_server::witness_directory(&cluster.topology().file().id).unwrap();
    let witness = witnesses.join(format!("{}.orders-0", cluster.name(node)));
    let paths = [directory.join("identity.new"), directory, witness];

    let calls = "/^(mkdir|rename|pwrite)";
    let (trace, inject) = (format!("trace={calls}"), format!("inject={calls}:error=ENOSPC:when=1"));
    let mut options = vec!["-e", &trace, "-e", &inject];
    options.extend(paths.iter().flat_map(|path| ["-P", path.to_str().unwrap()]));
    let mut traced = Traced::start(&cluster, node, &options);
    until("a retry of each", async || {
        let calls = Traced::calls(&cluster);
        assert!(traced.0.try_wait().unwrap().is_none(), "the node has ended: {calls}");
        let count = |words: [&str; 2]| {
            calls.lines().filter(|line| words.iter().all(|word| line.contains(word))).count()
        };
        let kinds = [["mkdir", ""], ["rename", ""], ["pwrite", ".orders-0>"]];
        kinds.into_iter().all(|kind| count(kind) >= 2)
    })
    .await;
    cluster.until_sound(shard, node).await;
}
