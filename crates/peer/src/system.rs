//! The three servers and their coordinator, in a temporary directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{iter, process, thread};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use ledgerline_bench::{Machine, Process, Servers, bytes_under};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::coordinator::Coordinator;
use crate::postgres::{Installation, Server};
use crate::schema::{self, PAYMENTS_AFTER_LOADING};
use crate::store::{Store, pool};

/// What a checkout adds to the busiest server's log, with some to spare.
const LOG_BYTES_PER_BUYER: u64 = 1_400;
const SEGMENT_BYTES: u64 = 16 << 20;
const MOST_SEGMENTS: u64 = 256;

pub struct System {
    version: String,
    /// How many the workload will bring.
    buyers: u64,
    running: Mutex<Option<Running>>,
    /// In the order of [`schema::ALL`].
    servers: Mutex<Vec<Server>>,
    dir: TempDir,
}

/// Dropping this is the coordinator's crash: its transactions stop wherever they are.
struct Running {
    runtime: Runtime,
    coordinator: Arc<Coordinator>,
}

impl System {
    pub fn start(installation: Installation, buyers: u64) -> Result<Arc<Self>> {
        let dir = TempDir::with_prefix("ledgerline-peer-")?;
        // The servers may run as another user.
        fs::set_permissions(&dir, Permissions::from_mode(0o711))?;
        // The usual quarter of memory, between the three.
        let buffers_mib = ((Machine::this().memory_bytes >> 20) / 12).clamp(128, 4_096);
        let create = |name| Server::create(&installation, dir.path().join(name), buffers_mib);
        let servers = schema::ALL.into_iter().map(|schema| create(schema.name));
        let servers = Mutex::new(servers.collect::<Result<_>>()?);
        let version = installation.version;
        let system = Self { version, buyers, running: Mutex::default(), servers, dir };
        system.launch(true)?;
        Ok(Arc::new(system))
    }

    pub fn coordinator(&self) -> Result<Arc<Coordinator>> {
        Ok(lock(&self.running).as_ref().context("the coordinator is down")?.coordinator.clone())
    }

    /// A run can leave many gigabytes, and servers that nobody would stop.
    pub fn clean_up_on_interrupt(self: &Arc<Self>) {
        let system = Arc::downgrade(self);
        thread::spawn(move || -> Result<()> {
            Builder::new_current_thread().enable_all().build()?.block_on(async {
                let mut terminate = signal(SignalKind::terminate())?;
                tokio::select! {
                    _ = tokio::signal::ctrl_c() => {}
                    _ = terminate.recv() => {}
                }
                if let Some(system) = system.upgrade() {
                    system.remove();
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

    fn launch(&self, is_new: bool) -> Result<()> {
        let mut servers = lock(&self.servers);
        thread::scope(|scope| {
            let starts: Vec<_> = servers.iter_mut().map(|s| scope.spawn(|| s.start())).collect();
            starts.into_iter().try_for_each(|start| start.join().expect("it does not panic"))
        })?;
        let threads = (thread::available_parallelism()?.get() / 6).max(1);
        let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        let connect = async |index: usize| {
            let (schema, address) = (schema::ALL[index], servers[index].address());
            if is_new {
                pool(&address, 1, schema.tables).await?;
            }
            Store::connect(schema, &address).await
        };
        let coordinator = runtime.block_on(async {
            let stores = tokio::try_join!(connect(0), connect(1), connect(2))?;
            let log = self.dir.path().join("decisions");
            Coordinator::recover(stores.into(), &log, 2 * self.buyers).await
        })?;
        *lock(&self.running) = Some(Running { runtime, coordinator });
        Ok(())
    }

    /// Puts a server in the state of one that has been running for a while: its log has old
    /// segments to reuse, and its last checkpoint is some time ago.
    async fn warm_up(&self, store: &Store) -> Result<()> {
        let connection = store.connection().await?;
        let wanted = (self.buyers * LOG_BYTES_PER_BUYER / SEGMENT_BYTES).min(MOST_SEGMENTS);
        for _ in 0..wanted {
            let switch = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()";
            connection.batch_execute(switch).await?;
        }
        connection.batch_execute("CHECKPOINT").await?;
        // This logs each page's first image after the checkpoint, which buyers would pay for.
        Ok(connection.batch_execute("VACUUM (FREEZE, ANALYZE)").await?)
    }
}

impl Servers for System {
    fn describe(&self) -> String {
        format!("two-phase commit over three unreplicated {} servers", self.version)
    }

    fn loaded(&self) -> Result<()> {
        let running = lock(&self.running);
        let Running { runtime, coordinator } = running.as_ref().expect("it was started");
        runtime.block_on(async {
            coordinator.payments.connection().await?.batch_execute(PAYMENTS_AFTER_LOADING).await?;
            try_join_all(coordinator.stores().map(|store| self.warm_up(store))).await.map(drop)
        })
    }

    fn processes(&self) -> Vec<Process> {
        let servers = lock(&self.servers);
        let processes = iter::zip(schema::ALL, &*servers).flat_map(|(schema, server)| {
            let process = |pid| Process { pid, name: schema.name.into(), role: "stores" };
            server.pids().into_iter().map(process)
        });
        processes.collect()
    }

    fn disk_bytes(&self) -> Option<u64> {
        Some(bytes_under(self.dir.path()))
    }

    fn crash_and_restart(&self) -> Result<bool> {
        lock(&self.running).take();
        lock(&self.servers).iter_mut().for_each(Server::crash);
        self.launch(false).map(|()| true)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
