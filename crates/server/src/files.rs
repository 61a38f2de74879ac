//! Shares out the process's file descriptors. A node that cannot open a file of its own must stop,
//! so whatever others can make it open has a share, and the rest is the node's.

use anyhow::{Result, ensure};

/// The least that is left for logs, tables, threads and the runtime.
const LEAST_OWN: usize = 64;

pub struct Files {
    /// Connections to the API's port.
    pub clients: usize,
    /// Connections to the peer port that have yet to say hello.
    pub strangers: usize,
}

impl Files {
    pub fn share(limit: usize, nodes: usize) -> Result<Self> {
        // Each end may dial the other.
        let (peers, least) = (2 * nodes, 2 * nodes + 3 * LEAST_OWN);
        ensure!(limit >= least, "the limit on open files is {limit}: raise it to {least} or more");
        let spare = limit - peers;
        Ok(Self { clients: spare / 2, strangers: spare / 8 })
    }
}
