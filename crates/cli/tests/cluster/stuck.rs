//! A node whose core thread is stuck says so, and still obeys SIGTERM. A stalled log does not make it stuck.

use std::io::{self, PipeWriter, Write};
use std::process::{Child, Command, Stdio};
use std::{fs, time::Duration};

use ledgerline_model::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;
use crate::wire::{Wire, connect};

/// Kills the node even if the test fails.
pub struct Node(pub Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Starts a replica of the seats again, with this for its standard output and error.
async fn logging_to(cluster: &Cluster, log: &PipeWriter) -> (NodeId, Node) {
    let group = cluster.group("seats-0");
    let victim = group.members[2];
    cluster.stop(victim);
    until("the node to stop", async || cluster.pid(victim).is_none()).await;
    let node = Node(command(cluster, victim, log).spawn().unwrap());
    cluster.until_sound(group, victim).await;
    (victim, node)
}

fn command(cluster: &Cluster, node: NodeId, log: &PipeWriter) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["node", "--name", cluster.name(node), "--cluster"]).arg(cluster.cluster_file());
    command.arg("--data-dir").arg(cluster.data_dir(node));
    command.stdout(log.try_clone().unwrap()).stderr(log.try_clone().unwrap());
    command
}

/// Returns once the pipe is full.
fn fill(mut log: &PipeWriter) {
    rustix::io::ioctl_fionbio(log, true).unwrap();
    while log.write_all(b".").is_ok() {}
    rustix::io::ioctl_fionbio(log, false).unwrap();
}

/// The core thread is the process's first. `strace` holds it in a system call, as a hung disk would, and
/// leaves the other threads alone. The log is stalled too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_core_thread_is_stuck_is_unhealthy_and_can_be_terminated() {
    let cluster = Cluster::small().await;
    let (_unread, log) = io::pipe().unwrap();
    let (victim, mut node) = logging_to(&cluster, &log).await;
    let health = || Wire::to(&cluster, victim).call("GET /healthz", "", "").0;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(health(), 200, "an idle node is not a stuck one");

    fill(&log);
    let (mut strace, pid) = (Command::new("strace"), node.0.id());
    strace.args(["-e", "inject=/epoll:delay_enter=600s", "-p", &pid.to_string()]);
    let Ok(mut tracer) = strace.stderr(Stdio::null()).spawn().map(Node) else {
        return skip("a stuck core thread", "there is no `strace`");
    };
    let mut has_failed = || tracer.0.try_wait().unwrap().is_some();
    until("the node to be unhealthy", async || health() == 503 || has_failed()).await;
    if has_failed() {
        return skip("a stuck core thread", "`strace` cannot attach here");
    }
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    // The system keeps a traced thread of a process that has ended, until its tracer lets go.
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).unwrap().count();
    until("the node to end", async || threads() == 1).await;
    drop(tracer);
    let status = eventually("its status", async || node.0.try_wait().unwrap()).await;
    assert!(!status.success(), "a supervisor can tell that it was not an orderly exit");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_log_is_stalled_serves_and_ends_as_usual() {
    let cluster = Cluster::small().await;
    let (group, (_unread, log)) = (cluster.group("seats-0"), io::pipe().unwrap());
    let (victim, mut node) = logging_to(&cluster, &log).await;
    fill(&log);
    // It logs both of these, and the shard then has no majority without it.
    connect(&cluster.topology().node(victim).peer).write_all(b"not a hello").unwrap();
    cluster.kill(group.members[0]);
    cluster.commit(vec![seats().put("A", "1", "ann").into()]).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(Wire::to(&cluster, victim).call("GET /healthz", "", "").0, 200);

    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    eventually("the node to end", async || node.0.try_wait().unwrap()).await;
    let refused = command(&cluster, victim, &log).args(["--listen-api", "nonsense"]).spawn();
    let mut refused = Node(refused.unwrap());
    let status = eventually("a refused start to end", async || refused.0.try_wait().unwrap()).await;
    assert_eq!(status.code(), Some(1));
}
