//! The decision log: one file, synced once for everything that has arrived since the last sync.
//!
//! Refusals are logged like commits, so an id keeps its one outcome across a restart.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use ledgerline_model::{Outcome, Reason, Timestamp, TxnId};
use tokio::sync::{mpsc, oneshot};
use xxhash_rust::xxh3::xxh3_64;

/// The id, the outcome and a checksum.
const RECORD_BYTES: usize = 32;
/// In the outcome's place, this bit marks a reason instead of a timestamp.
const ABORTED: u64 = 1 << 63;
const QUEUE: usize = 8_192;

type Entry = ([u8; RECORD_BYTES], oneshot::Sender<()>);

pub struct Decisions {
    queue: mpsc::Sender<Entry>,
    /// Dropped after the queue, whose closing ends the thread.
    _writer: Joined,
}

struct Joined(Option<JoinHandle<()>>);

impl Decisions {
    /// Returns what was decided before. Room for `expected` more records is written ahead, so
    /// that a sync need not also record the file's growth.
    pub fn open(path: &Path, expected: u64) -> Result<(Self, BTreeMap<TxnId, Outcome>)> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let decided: BTreeMap<_, _> = bytes.as_chunks().0.iter().map_while(decode).collect();

        // Nobody heard of anything after a torn record, and it must never be read later.
        let mut end = (decided.len() * RECORD_BYTES) as u64;
        file.set_len(end)?;
        file.write_all_at(&vec![0; expected as usize * RECORD_BYTES], end)?;
        file.sync_all()?;
        File::open(path.parent().context("the log is in no directory")?)?.sync_all()?;

        let (queue, mut entries) = mpsc::channel::<Entry>(QUEUE);
        let writer = thread::spawn(move || {
            let mut batch = Vec::new();
            while entries.blocking_recv_many(&mut batch, QUEUE) > 0 {
                let bytes: Vec<u8> = batch.iter().flat_map(|(record, _)| *record).collect();
                let written = file.write_all_at(&bytes, end).and_then(|()| file.sync_data());
                written.expect("the decision log can be written");
                end += bytes.len() as u64;
                for (_, synced) in batch.drain(..) {
                    let _ = synced.send(());
                }
            }
        });
        Ok((Self { queue, _writer: Joined(Some(writer)) }, decided))
    }

    /// Returns once it is on disk. No id may be recorded twice.
    pub async fn record(&self, id: TxnId, outcome: Outcome) -> Result<()> {
        let (synced, wait) = oneshot::channel();
        self.queue.send((encode(id, outcome), synced)).await?;
        Ok(wait.await?)
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

fn encode(id: TxnId, outcome: Outcome) -> [u8; RECORD_BYTES] {
    let outcome = match outcome {
        Outcome::Committed(timestamp) => timestamp.0,
        Outcome::Aborted { reason, .. } => ABORTED | reason as u64,
    };
    let mut record = [0; RECORD_BYTES];
    record[..16].copy_from_slice(&id.to_bytes());
    record[16..24].copy_from_slice(&outcome.to_le_bytes());
    let checksum = xxh3_64(&record[..24]);
    record[24..].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn decode(record: &[u8; RECORD_BYTES]) -> Option<(TxnId, Outcome)> {
    let word = |index: usize| u64::from_le_bytes(record.as_chunks().0[index]);
    if xxh3_64(&record[..24]) != word(3) {
        return None;
    }
    let reason = Reason::ALL.into_iter().find(|&reason| ABORTED | reason as u64 == word(2));
    let outcome = reason.map_or(Outcome::Committed(Timestamp(word(2))), aborted);
    Some((TxnId::from_bytes(&record[..16]).ok()?, outcome))
}

pub fn aborted(reason: Reason) -> Outcome {
    Outcome::Aborted { reason, op: None }
}
