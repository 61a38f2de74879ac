//! One PostgreSQL server with two standbys, whose application batches its checkouts.
//!
//! A checkout goes from [`target`] to the [`shop`], which queues it for the [`worker`] of its block.
//! This file runs the servers.

mod outcomes;
mod schema;
mod shop;
mod target;
mod worker;

use std::io::Write;
use std::num::NonZero;
use std::time::{Duration, Instant};
use std::{sync::Arc, thread};

use anyhow::{Result, ensure};
use ledgerline_bench::{Process, Servers, Workload, bytes_under};
use ledgerline_local::{Cores, GeneratorShare};
use tokio::runtime::{Builder, Runtime};

use self::shop::Shop;
pub use self::target::Session;
use crate::postgres::{Installation, Server};
use crate::site::{Site, buffers_mib, lock, side_by_side};

/// What a checkout adds to the log, with some to spare.
const LOG_BYTES_PER_BUYER: u64 = 1_700;
const LOG_BYTES_PER_ACCOUNT: u64 = 160;
const SEGMENT_BYTES: u64 = 64 << 20;
const MOST_SEGMENTS: u64 = 256;
const PATIENCE: Duration = Duration::from_secs(120);

pub struct System {
    pub shop: Arc<Shop>,
    /// The workers run here, on the generator's cores.
    runtime: Runtime,
    cores: Cores,
    version: String,
    site: Arc<Site>,
}

impl System {
    pub fn start(
        site: Arc<Site>,
        installation: Installation,
        workload: &Workload,
        workers: Option<NonZero<u8>>,
    ) -> Result<Self> {
        ensure!(
            workload.interactive_share == 0.0
                && workload.refund_share == 0.0
                && workload.ga_events == 0,
            "the batched peer has no interactive buyers, refunds or general admission: try workloads/checkout.toml"
        );
        let all = thread::available_parallelism()?.get();
        let cores = Cores::new(all, GeneratorShare::Cores(all / 4));
        let log_bytes = workload.buyers() * LOG_BYTES_PER_BUYER
            + u64::from(workload.accounts) * LOG_BYTES_PER_ACCOUNT;
        let start = || {
            cores.enter_as_server()?;
            start_servers(&site, &installation, log_bytes)
        };
        thread::scope(|scope| scope.spawn(start).join().expect("it does not panic"))?;

        let runtime = Builder::new_multi_thread()
            .worker_threads((cores.for_generator() / 2).max(1))
            .on_thread_start(move || _ = cores.enter_as_generator())
            .enable_all()
            .build()?;
        let workers = workers.map_or((all - cores.for_generator()).min(255), |it| it.get().into());
        let address = lock(&site.servers)[0].address();
        let shop = runtime.block_on(Shop::open(&address, workers))?;
        Ok(Self { shop, runtime, cores, version: installation.version, site })
    }
}

fn start_servers(site: &Site, installation: &Installation, log_bytes: u64) -> Result<()> {
    let (mut servers, dir) = (lock(&site.servers), |name| site.dir().join(name));
    let primary = Server::create(installation, dir("primary"), buffers_mib(8_192), SEGMENT_BYTES)?;
    primary.add_settings(include_str!("postgresql.conf"))?;
    let standbys = [primary.copy(dir("standby-1"))?, primary.copy(dir("standby-2"))?];
    servers.extend([primary].into_iter().chain(standbys));
    side_by_side(&mut servers, |server| lay_segments(server, log_bytes))?;
    let (primary, standbys) = servers.split_first_mut().expect("there are three");
    primary.start()?;
    side_by_side(standbys, |standby| standby.follow(primary))
}

/// Gives the log the spare segments that it would have after some hours. Commits wait while a new one is made.
fn lay_segments(server: &Server, log_bytes: u64) -> Result<()> {
    let (zeros, per_name) = (vec![0; SEGMENT_BYTES as usize], (1 << 32) / SEGMENT_BYTES);
    for number in 2..2 + (log_bytes / SEGMENT_BYTES).min(MOST_SEGMENTS) {
        let name = format!("pg_wal/00000001{:08X}{:08X}", number / per_name, number % per_name);
        let mut file = server.create_file(&name)?;
        file.write_all(&zeros)?;
        file.sync_all()?;
        // They are cached in large pages, each of which a small write would make dirty as a whole.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

impl Servers for System {
    fn describe(&self) -> String {
        format!(
            "{} with two standbys, and {} workers that batch checkouts",
            self.version,
            self.shop.workers()
        )
    }

    fn loaded(&self) -> Result<()> {
        const CAUGHT_UP: &str = "
            SELECT count(*) = 2 FROM pg_stat_replication
            WHERE sync_state = 'quorum' AND pg_current_wal_lsn() - replay_lsn < 1000000";
        self.runtime.block_on(async {
            let connection = self.shop.reading.get().await?;
            connection.batch_execute("VACUUM (FREEZE, ANALYZE) accounts").await?;
            let deadline = Instant::now() + PATIENCE;
            while !connection.query_one(CAUGHT_UP, &[]).await?.get::<_, bool>(0) {
                ensure!(Instant::now() < deadline, "the standbys have not caught up");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Ok(())
        })
    }

    fn place_lane(&self) -> Result<()> {
        self.cores.enter_as_generator()?;
        Ok(())
    }

    fn processes(&self) -> Vec<Process> {
        self.site.processes()
    }

    fn disk_bytes(&self) -> Option<u64> {
        Some(bytes_under(self.site.dir()))
    }
}
