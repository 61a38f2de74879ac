//! A node whose core thread is stuck says so, and still obeys SIGTERM.

use std::io::{self, Write};
use std::process::{Child, Command, Stdio};
use std::{thread, time::Duration};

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

/// The core thread is stopped as a stalled log collector would stop it: it has a warning to write,
/// and its standard error is a pipe that is full.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_core_thread_is_stuck_is_unhealthy_and_can_be_terminated() {
    let cluster = Cluster::small().await;
    let group = cluster.group("seats-0");
    let (victim, (_unread, mut log)) = (group.members[2], io::pipe().unwrap());
    cluster.stop(victim);
    until("the node to stop", async || cluster.pid(victim).is_none()).await;
    let mut command = Command::new(BINARY);
    command.args(["node", "--name", cluster.name(victim), "--cluster"]).arg(cluster.cluster_file());
    command.arg("--data-dir").arg(cluster.data_dir(victim)).stdout(Stdio::null());
    let mut node = Node(command.stderr(log.try_clone().unwrap()).spawn().unwrap());
    cluster.until_sound(group, victim).await;
    let health = || Wire::to(&cluster, victim).call("GET /healthz", "", "").0;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(health(), 200, "an idle node is not a stuck one");

    thread::spawn(move || while log.write_all(b".").is_ok() {});
    until("the node to be unhealthy", async || {
        let _ = connect(&cluster.topology().node(victim).peer).write_all(b"not a hello");
        health() == 503
    })
    .await;
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    let status = eventually("the node to end", async || node.0.try_wait().unwrap()).await;
    assert!(!status.success(), "a supervisor can tell that it was not an orderly exit");
}
