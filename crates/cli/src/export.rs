//! `ledgerline export`: a whole store, as of one instant.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use anyhow::Result;
use ledgerline_api::json::Item;
use ledgerline_client::{Client, Error};
use ledgerline_local::note;
use ledgerline_model::export::{MOST_PARTS, StoreScan};
use ledgerline_model::{Page, Timestamp, TxnId};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep};

use crate::cluster::ClusterArg;

/// An export that is killed leaves its pin for so long. It is as patient with a shard that is down.
const PIN: Duration = Duration::from_secs(120);
const REPORT_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const PAGE_ROWS: u32 = 5_000;

/// Print a whole store as of one instant, one JSON object on each line, in no order
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    store: String,
    /// A recent or pinned timestamp, to export several stores as of the same instant [default: now]
    #[arg(long, value_name = "T")]
    snapshot: Option<Timestamp>,
    /// How many pages are read at a time
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=i64::from(MOST_PARTS)))]
    parts: u32,
}

struct Export {
    client: Client,
    store: String,
    snapshot: Timestamp,
    parts: u32,
    rows: AtomicUsize,
}

pub fn run(Args { cluster, store, snapshot, parts }: Args) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let (client, name) = (cluster.client()?, format!("export-{}", TxnId::generate()));
        let snapshot = client.pin(&name, PIN, snapshot).await?;
        let export = Arc::new(Export { client, store, snapshot, parts, rows: 0.into() });
        let result = export.clone().print_all(&name).await;
        export.client.unpin(&name).await.ok();
        result.inspect(|()| note!("Exported {} rows as of {snapshot}.", export.rows.load(Relaxed)))
    })
}

impl Export {
    async fn print_all(self: Arc<Self>, pin: &str) -> Result<()> {
        let mut parts =
            JoinSet::from_iter((0..self.parts).map(|part| self.clone().print_part(part)));
        let mut reports = interval_at(Instant::now() + REPORT_EVERY, REPORT_EVERY);
        loop {
            tokio::select! {
                part = parts.join_next() => match part {
                    Some(result) => result??,
                    None => return Ok(()),
                },
                _ = reports.tick() => {
                    note!("{} rows so far", self.rows.load(Relaxed));
                    self.client.pin(pin, PIN, Some(self.snapshot)).await.ok();
                }
            }
        }
    }

    async fn print_part(self: Arc<Self>, part: u32) -> Result<()> {
        let mut scan = StoreScan { part, parts: self.parts, after: None, limit: PAGE_ROWS };
        let mut since = Instant::now();
        loop {
            let Page { items, next } =
                match self.client.scan_store(&self.store, self.snapshot, scan.clone()).await {
                    Err(Error::Unavailable(_)) if since.elapsed() < PIN => {
                        sleep(RETRY_AFTER).await;
                        continue;
                    }
                    page => page?,
                };
            self.rows.fetch_add(items.len(), Relaxed);
            let print = move || {
                let mut lines = Vec::new();
                for row in items {
                    serde_json::to_writer(&mut lines, &Item::from(row))?;
                    lines.push(b'\n');
                }
                io::stdout().lock().write_all(&lines)
            };
            tokio::task::spawn_blocking(print).await??;
            (scan.after, since) = (next, Instant::now());
            if scan.after.is_none() {
                return Ok(());
            }
        }
    }
}
