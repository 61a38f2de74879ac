//! Shares one machine's cores between nodes that would each have had their own.
//!
//! Every checkout waits for its coordinator five times, and for the client. If those few threads
//! have to queue for a core behind a hundred and fifty store nodes, that queue is most of the p99.
//! So where store nodes far outnumber the cores, they are kept off a quarter of them.

use std::io;
use std::process::{Child, Command};

use ledgerline_model::{NodeId, Topology};

#[cfg(target_os = "linux")]
pub fn spawn(command: &mut Command, node: NodeId, topology: &Topology) -> io::Result<Child> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let all = sched_getaffinity(None)?;
    let cores = all.count() as usize;
    if topology.is_coordinator(node) || topology.shards().len() < cores {
        return command.spawn();
    }
    let mut shared = all;
    (0..CpuSet::MAX_CPU)
        .filter(|&core| all.is_set(core))
        .take(cores / 4)
        .for_each(|core| shared.unset(core));
    // A child inherits the cores of the thread that starts it.
    sched_setaffinity(None, &shared)?;
    let child = command.spawn();
    sched_setaffinity(None, &all)?;
    child
}

#[cfg(not(target_os = "linux"))]
pub fn spawn(command: &mut Command, _: NodeId, _: &Topology) -> io::Result<Child> {
    command.spawn()
}
