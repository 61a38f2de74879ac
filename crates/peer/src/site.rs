//! A peer's servers, in a temporary directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{process, thread};

use anyhow::Result;
use ledgerline_bench::{Machine, Process};
use tempfile::TempDir;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::postgres::Server;

pub struct Site {
    pub servers: Mutex<Vec<Server>>,
    dir: TempDir,
}

impl Site {
    pub fn new() -> Result<Arc<Self>> {
        let dir = TempDir::with_prefix("ledgerline-peer-")?;
        // The servers may run as another user.
        fs::set_permissions(&dir, Permissions::from_mode(0o711))?;
        Ok(Arc::new(Self { servers: Mutex::default(), dir }))
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// A run can leave many gigabytes, and servers that nobody would stop.
    pub fn clean_up_on_interrupt(self: &Arc<Self>) {
        let site = Arc::downgrade(self);
        thread::spawn(move || -> Result<()> {
            Builder::new_current_thread().enable_all().build()?.block_on(async {
                let mut terminate = signal(SignalKind::terminate())?;
                tokio::select! {
                    _ = tokio::signal::ctrl_c() => {}
                    _ = terminate.recv() => {}
                }
                if let Some(site) = site.upgrade() {
                    site.remove();
                }
                process::exit(130)
            })
        });
    }

    /// Ends the servers and deletes their data. A second caller waits until that is done.
    pub fn remove(&self) {
        let mut servers = lock(&self.servers);
        servers.clear();
        let _ = fs::remove_dir_all(&self.dir);
    }

    pub fn processes(&self) -> Vec<Process> {
        let servers = lock(&self.servers);
        let processes = servers.iter().flat_map(|server| {
            server.pids().into_iter().map(|pid| Process {
                pid,
                name: server.name(),
                role: "stores",
            })
        });
        processes.collect()
    }
}

/// The usual quarter of memory, between three servers.
pub fn buffers_mib(most: u64) -> u64 {
    ((Machine::this().memory_bytes >> 20) / 12).clamp(128, most)
}

pub fn side_by_side(
    servers: &mut [Server],
    work: impl Fn(&mut Server) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = servers.iter_mut().map(|it| scope.spawn(|| work(it))).collect();
        threads.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
