//! `ledgerline export`: a whole store, as of one instant.

mod file;

use std::io::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{os::unix::fs::FileExt, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use ledgerline_api::json::Item;
use ledgerline_client::{Client, Error};
use ledgerline_local::note;
use ledgerline_model::export::{MOST_PARTS, Row, StoreScan};
use ledgerline_model::{Page, Rejection, Text, Timestamp, TxnId};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, interval_at, sleep};

use self::file::{Progress, UnfinishedFile};
use crate::cluster::ClusterArg;

/// An export that is killed leaves its pin for so long. It is as patient with a shard that is down.
const PIN: Duration = Duration::from_secs(120);
/// The same for one to a file, which can be resumed meanwhile.
const FILE_PIN: Duration = Duration::from_secs(900);
const REPORT_EVERY: Duration = Duration::from_secs(10);
const NOTE_EVERY: Duration = Duration::from_secs(1);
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
    /// Write a new file, which appears only once it is whole. After an interruption, the same command
    /// goes on from there if it is run within 15 minutes
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
}

struct Export {
    client: Client,
    /// Or else it goes to standard output.
    file: Option<Arc<UnfinishedFile>>,
    progress: Mutex<Progress>,
}

pub fn run(Args { cluster, store, snapshot, parts, to }: Args) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = cluster.client()?;
        let cluster = client.topology().file().id.clone();
        let is_the_same = |it: &Progress| {
            (&it.cluster, &it.store) == (&cluster, &store)
                && snapshot.map_or(it.is_of_now, |at| at == it.snapshot)
        };
        if let Some(to) = &to
            && let Some(Progress { pin, rows, snapshot, .. }) =
                file::finished(to).filter(is_the_same)
        {
            client.unpin(&pin).await.ok();
            file::clear_up(to)?;
            // Whoever comes later wants newer rows.
            if to.metadata()?.modified()?.elapsed().unwrap_or_default() < FILE_PIN {
                note!("An earlier try had exported all {rows} rows, as of {snapshot}.");
                return Ok(());
            }
        }
        // Another's pin may have kept the snapshot readable, but it no longer passes for the present.
        let is_recent = to.as_deref().and_then(file::idle_for).is_some_and(|it| it < FILE_PIN);
        let may_go_on = |it: &Progress| is_the_same(it) && (is_recent || snapshot.is_some());
        let open = |to: PathBuf| UnfinishedFile::open(&to).context(to.display().to_string());
        let file = to.map(open).transpose()?.map(Arc::new);
        let export = async |progress: Progress| {
            let (client, file, progress) = (client.clone(), file.clone(), progress.into());
            Arc::new(Export { client, file, progress }).run().await
        };
        if let Some(earlier) = file.as_ref().and_then(|it| it.progress()).filter(may_go_on) {
            note!("Going on after {} rows", earlier.rows);
            match export(earlier).await {
                Err(error) if has_expired(&error) => {
                    note!("Their snapshot has expired. Beginning again")
                }
                result => return result,
            }
        }
        let (pin, left) =
            (format!("export-{}", TxnId::generate()), (0..parts).map(|it| (it, None)).collect());
        let result = async {
            let is_of_now = snapshot.is_none();
            let snapshot = client.pin(&pin, PIN, snapshot).await?;
            export(Progress {
                cluster,
                store,
                pin,
                snapshot,
                is_of_now,
                parts,
                left,
                rows: 0,
                bytes: 0,
            })
            .await
        };
        let result = result.await;
        match file.filter(|_| result.as_ref().is_err_and(is_final)) {
            Some(file) => result.and(file.discard()),
            None => result,
        }
    })
}

fn has_expired(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Rejected(Rejection::SnapshotExpired)))
}

/// Whether it is of no use to go on from there later.
fn is_final(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Rejected(_)))
}

impl Export {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("a panic ends the process")
    }

    async fn run(self: Arc<Self>) -> Result<()> {
        let result = self.clone().write_all().await;
        let Progress { pin, rows, snapshot, .. } = self.progress().clone();
        // No later try could find a pin that is not noted.
        let noted = self.file.as_ref().and_then(|it| it.progress());
        if noted.is_none_or(|it| it.pin != pin) || result.as_ref().err().is_none_or(is_final) {
            self.client.unpin(&pin).await.ok();
        }
        let result = result.and_then(|()| self.file.iter().try_for_each(|file| file.discard()));
        result.inspect(|()| note!("Exported {rows} rows as of {snapshot}."))
    }

    async fn write_all(self: Arc<Self>) -> Result<()> {
        let start = self.progress().clone();
        let ttl = if self.file.is_some() { FILE_PIN } else { PIN };
        let renew = async || self.client.pin(&start.pin, ttl, Some(start.snapshot)).await;
        renew().await?;
        self.file.iter().try_for_each(|file| file.go_back_to(&start))?;
        let mut parts = JoinSet::new();
        for (&part, after) in &start.left {
            let scan =
                StoreScan { part, parts: start.parts, after: after.clone(), limit: PAGE_ROWS };
            parts.spawn(self.clone().write_part(start.store.clone(), start.snapshot, scan));
        }
        let [mut reports, mut notes] =
            [REPORT_EVERY, NOTE_EVERY].map(|period| interval_at(Instant::now() + period, period));
        let result = loop {
            tokio::select! {
                part = parts.join_next() => match part.transpose()? {
                    Some(Ok(())) => {}
                    ended => break ended.unwrap_or(Ok(())),
                },
                _ = reports.tick() => {
                    note!("{} rows so far", self.progress().rows);
                    renew().await.ok();
                }
                _ = notes.tick() => {
                    let progress = self.progress().clone();
                    if let Err(error) = self.file.iter().try_for_each(|file| file.note(&progress)) {
                        break Err(error);
                    }
                }
            }
        };
        // No page may reach the file once another try has it.
        parts.shutdown().await;
        result.and_then(|()| self.file.iter().try_for_each(|file| file.finish(&self.progress())))
    }

    async fn write_part(
        self: Arc<Self>,
        store: String,
        at: Timestamp,
        mut scan: StoreScan,
    ) -> Result<()> {
        // On a slow link, a page that was asked for again would only come behind its first copy.
        let (client, mut since) = (self.client.with_timeout(PIN), Instant::now());
        loop {
            let Page { items, next } = match client.scan_store(&store, at, scan.clone()).await {
                Err(Error::Unavailable(_)) if since.elapsed() < PIN => {
                    sleep(RETRY_AFTER).await;
                    continue;
                }
                page => page?,
            };
            block_in_place(|| self.write_page(scan.part, items, next.clone()))?;
            (scan.after, since) = (next, Instant::now());
            if scan.after.is_none() {
                return Ok(());
            }
        }
    }

    fn write_page(&self, part: u32, rows: Vec<Row>, next: Option<Text>) -> io::Result<()> {
        let (count, mut lines) = (rows.len(), Vec::new());
        for row in rows {
            serde_json::to_writer(&mut lines, &Item::from(row))?;
            lines.push(b'\n');
        }
        // Not under the lock, or a slow reader would keep the pin from being renewed.
        if self.file.is_none() {
            io::stdout().lock().write_all(&lines)?;
        }
        let mut progress = self.progress();
        if let Some(file) = &self.file {
            file.rows.write_all_at(&lines, progress.bytes)?;
        }
        progress.rows += count;
        progress.bytes += lines.len() as u64;
        match next {
            Some(next) => progress.left.insert(part, Some(next)),
            None => progress.left.remove(&part),
        };
        Ok(())
    }
}
