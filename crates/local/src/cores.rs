//! Shares one machine's cores between nodes that would each have had their own.
//!
//! Every checkout waits for its coordinator five times, and for the client. If those few threads
//! have to queue for a core behind a hundred and fifty store nodes, that queue is most of the p99.
//! So where store nodes far outnumber the cores, the coordinators get three in eight to themselves.
//! They are also kept to those, or the scheduler packs them in among the stores all the same.

use std::io;
use std::process::{Child, Command};

use ledgerline_model::{NodeId, Topology};

#[cfg(target_os = "linux")]
pub fn spawn(command: &mut Command, node: NodeId, topology: &Topology) -> io::Result<Child> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let all = sched_getaffinity(None)?;
    let cores = all.count() as usize;
    if topology.shards().len() < cores || cores < 8 {
        return command.spawn();
    }
    let mut own = CpuSet::new();
    for (rank, core) in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).enumerate() {
        if (rank < cores * 3 / 8) == topology.is_coordinator(node) {
            own.set(core);
        }
    }
    // A child inherits the cores of the thread that starts it.
    sched_setaffinity(None, &own)?;
    let child = command.spawn();
    sched_setaffinity(None, &all)?;
    child
}

#[cfg(not(target_os = "linux"))]
pub fn spawn(command: &mut Command, _: NodeId, _: &Topology) -> io::Result<Child> {
    command.spawn()
}
