//! Shares out the process's file descriptors. A node that cannot open a file of its own must stop,
//! so whatever others can make it open has a share, and the rest is the node's.

use anyhow::{Result, ensure};

/// The least that is left for logs, tables, threads and the runtime.
const LEAST_OWN: usize = 64;
/// What of that is not for the files of logs and tables (counted, with slack).
const FIXED: usize = 48;

pub struct Files {
    /// Connections to the API's port.
    pub clients: usize,
    /// Connections to the peer port that have yet to say hello.
    pub strangers: usize,
    /// See [`OpenFiles::new`](ledgerline_storage::OpenFiles::new).
    pub stored: usize,
}

impl Files {
    pub fn share(limit: usize, nodes: usize) -> Result<Self> {
        // Each end may dial the other.
        let (peers, least) = (2 * nodes, 2 * nodes + 3 * LEAST_OWN);
        ensure!(limit >= least, "the limit on open files is {limit}: raise it to {least} or more");
        let spare = limit - peers;
        let (clients, strangers) = (spare / 2, spare / 8);
        Ok(Self { clients, strangers, stored: (spare - clients - strangers - FIXED) / 4 * 3 })
    }
}
