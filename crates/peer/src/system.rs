//! The three servers and their coordinator, in a temporary directory.

use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use ledgerline_bench::{Process, Servers, bytes_under};
use tokio::runtime::{Builder, Runtime};

use crate::coordinator::Coordinator;
use crate::postgres::{Installation, Server};
use crate::schema::{self, PAYMENTS_AFTER_LOADING};
use crate::site::{Site, buffers_mib, lock, side_by_side};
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
    /// Its servers are in the order of [`schema::ALL`].
    site: Arc<Site>,
}

/// Dropping this is the coordinator's crash: its transactions stop wherever they are.
struct Running {
    runtime: Runtime,
    coordinator: Arc<Coordinator>,
}

impl System {
    pub fn start(site: Arc<Site>, installation: Installation, buyers: u64) -> Result<Arc<Self>> {
        for schema in schema::ALL {
            let dir = site.dir().join(schema.name);
            lock(&site.servers).push(Server::create(
                &installation,
                dir,
                buffers_mib(4_096),
                SEGMENT_BYTES,
            )?);
        }
        let system =
            Self { version: installation.version, buyers, running: Mutex::default(), site };
        system.launch(true)?;
        Ok(Arc::new(system))
    }

    pub fn coordinator(&self) -> Result<Arc<Coordinator>> {
        Ok(lock(&self.running).as_ref().context("the coordinator is down")?.coordinator.clone())
    }

    fn launch(&self, is_new: bool) -> Result<()> {
        let mut servers = lock(&self.site.servers);
        side_by_side(&mut servers, Server::start)?;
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
            let log = self.site.dir().join("decisions");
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
        self.site.processes()
    }

    fn disk_bytes(&self) -> Option<u64> {
        Some(bytes_under(self.site.dir()))
    }

    fn crash_and_restart(&self) -> Result<bool> {
        lock(&self.running).take();
        lock(&self.site.servers).iter_mut().for_each(Server::crash);
        self.launch(false).map(|()| true)
    }
}
