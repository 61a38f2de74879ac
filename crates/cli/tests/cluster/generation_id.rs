//! A file stands in for the hypervisor. `testing/drills/resume.py` uses a real one.

use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::{fs, net::TcpStream, path::PathBuf};

use ledgerline_local::{LocalCluster, Shape};
use ledgerline_model::NodeId;
use ledgerline_model::status::Standing;

use crate::harness::*;
use crate::sales::Load;

struct IdFile(PathBuf);

impl IdFile {
    fn new(cluster: &Cluster) -> Self {
        let path = cluster.dir().join("generation-id");
        fs::write(&path, [0; 16]).unwrap();
        Self(path)
    }

    fn change(&self, last_byte: u8) {
        let file = fs::File::options().write(true).open(&self.0).unwrap();
        file.write_all_at(&[last_byte], 15).unwrap();
    }

    fn restart(&self, cluster: &Cluster, node: NodeId) {
        cluster.kill(node);
        let arguments = ["--require-generation-id", "--generation-id", self.0.to_str().unwrap()];
        cluster.start_node_with(node, &cluster.cluster_file(), &arguments).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_generation_id_counts_as_a_reboot_and_a_restart_under_the_same_does_not() {
    let cluster = Cluster::small().await;
    let (id, shard) = (IdFile::new(&cluster), cluster.group("seats-0"));
    let [node, _, away] = shard.members.three();
    id.restart(&cluster, node);
    cluster.until_sound(shard, node).await;
    let status = eventually("every node to answer", async || {
        cluster.run(&["status"]).ok().filter(|it| !it.contains("does not answer"))
    })
    .await;
    let sources = format!("generation id: file on {}; none on coordinator-0", cluster.name(node));
    assert!(status.contains(&sources), "{status}");

    cluster.kill(away);
    id.restart(&cluster, node);
    cluster.until_sound(shard, node).await;

    id.change(1);
    until("the node to wait for the replica that is away", async || {
        let standing = cluster.replica(shard, node).await.map(|it| it.standing);
        standing == Some(Standing::Suspect { lost: false, silent: vec![away] })
    })
    .await;
    cluster.start_node(away).unwrap();
    cluster.until_sound(shard, node).await;
}

/// The API's threads draw an id for this transaction, and answer without asking the node.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_thread_of_a_resumed_process_answers_a_request() {
    let cluster = Cluster::small().await;
    let (id, node) = (IdFile::new(&cluster), NodeId(0));
    id.restart(&cluster, node);
    let address = cluster.topology().node(node).api.clone();
    let body = r#"{"transactions":[{"ops":[]}]}"#;
    let head = format!("POST /v1/batch HTTP/1.1\r\nHost: {address}\r\nContent-Length");
    let request = format!("{head}: {}\r\n\r\n{body}", body.len());
    for round in 1..=3 {
        cluster.until_sound(cluster.group("catalog"), node).await;
        let connections = Vec::from_iter((0..16).map(|_| {
            let mut connection = TcpStream::connect(&address).unwrap();
            connection.write_all(request.as_bytes()).unwrap();
            connection.peek(&mut [0]).unwrap();
            connection
        }));
        cluster.pause(node);
        id.change(round);
        for mut connection in &connections {
            let _ = connection.write_all(request.as_bytes());
        }
        cluster.resume(node);
        for mut connection in connections {
            let mut answers = Vec::new();
            let _ = connection.read_to_end(&mut answers);
            let answers = String::from_utf8_lossy(&answers);
            assert_eq!(answers.matches("HTTP/1.1").count(), 1, "{answers}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sales_go_on_by_themselves_after_every_machine_gets_a_new_generation_id_at_once() {
    let cluster = Cluster::small().await;
    let id = IdFile::new(&cluster);
    cluster.kill_all();
    cluster.topology().nodes().for_each(|node| id.restart(&cluster, node));
    cluster.wait_ready().unwrap();
    let load = Load::start(&cluster).await;
    for round in 1..=2 {
        id.change(round);
        for node in cluster.topology().nodes() {
            until("the node to stop itself", async || {
                let log = fs::read_to_string(cluster.log_file(node)).unwrap();
                log.matches("the hypervisor reports").count() == usize::from(round)
            })
            .await;
        }
        cluster.wait_ready().unwrap();
        load.sell(500).await;
    }
    load.finish(&cluster).await;
}

#[test]
fn a_node_refuses_to_start_without_the_generation_id_that_it_was_told_to_use() {
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &Shape::Small).unwrap();
    let path = |name| cluster.dir().join(name).display().to_string();
    let [data, short, missing] = ["unused", "short", "missing"].map(path);
    fs::write(&short, [0; 15]).unwrap();
    let cases: [(&[&str], _); 3] = [
        (&["none", "--require-generation-id"], "finds none on this machine"),
        (&[&short], "at least 16 bytes"),
        (&[&missing], "cannot read"),
    ];
    for (arguments, expected) in cases {
        let node = ["node", "--name", "seats-0a", "--data-dir", &data, "--generation-id"];
        let error = cluster.run(&[&node, arguments].concat()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert!(!fs::exists(data).unwrap());
}

/// In a user namespace, an ordinary user can have capabilities, as it has under the systemd unit.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_thread_of_a_node_keeps_the_capabilities_for_mapping_the_generation_id() {
    use rustix::thread::CapabilitySet;
    use std::process::{Command, Stdio};

    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-user=900", "--map-group=900", "--keep-caps"]);
        command
    };
    if !unshare().arg("true").output().is_ok_and(|it| it.status.success()) {
        return skip("no_thread_of_a_node_keeps_the_capabilities", "there are no user namespaces");
    }
    let cluster = LocalCluster::prepare(BINARY.as_ref(), None, &Shape::Small).unwrap();
    let (node, mut command) = (NodeId(0), unshare());
    command.args([BINARY, "node", "--exit-with-stdin", "--generation-id", "none", "--name"]);
    command.arg(&cluster.topology().node(node).name).arg("--cluster").arg(cluster.cluster_file());
    command
        .arg("--data-dir")
        .arg(cluster.data_dir(node))
        .env("LEDGERLINE_RUNTIME_DIR", cluster.dir());
    let mut process = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let client = ledgerline_client::Client::new(cluster.topology().clone());
    until("the node to answer", async || client.node(node).status().await.is_ok()).await;

    let threads = fs::read_dir(format!("/proc/{}/task", process.id())).unwrap().flatten();
    let statuses =
        Vec::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("status"))));
    process.wait().unwrap();
    assert!(statuses.len() > 2);
    let raw = CapabilitySet::SYS_RAWIO | CapabilitySet::DAC_READ_SEARCH;
    for status in statuses {
        let permitted = status.lines().find_map(|line| line.strip_prefix("CapPrm:")).unwrap();
        let permitted = u64::from_str_radix(permitted.trim(), 16).unwrap();
        assert!(permitted != 0 && permitted & raw.bits() == 0, "{status}");
    }
}
