//! Reads back every partition that an era's transactions named, whatever became of them.
//!
//! In the history, these reads are what shows that no commit was lost, that no abort left a trace
//! and that every counter and balance is exact. Their hashes outlive the history, so that the end
//! of the run can show that later faults took nothing away.

use std::{collections::BTreeSet, time::Duration, time::Instant};

use anyhow::{Context, Result, ensure};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use ledgerline_client::{Client, Documents, Kv, Ledger};
use ledgerline_history::History;
use ledgerline_model::{Answer, Query, Read, ReadRequest, StoreKind, doc, kv, ledger};
use ledgerline_protocol::codec;
use xxhash_rust::xxh3::xxh3_64;

use crate::recorder::{PATIENCE, Recorder, Way};

const PAGE_ITEMS: u32 = 2_000;
const AT_ONCE: usize = 64;
const WAY: Way = Way { via: None, timeout: Duration::from_secs(10) };

/// Each read, and the hash of its answer.
pub struct Census(Vec<(Read, u64)>);

impl Census {
    pub async fn take(recorder: &Recorder) -> Result<Self> {
        let deadline = Instant::now() + PATIENCE;
        let read_pages = async |first: Read| {
            let (mut pages, mut next) = (Vec::new(), Some(first));
            while let Some(read) = next.clone() {
                let request = ReadRequest { snapshot: None, reads: vec![read.clone()] };
                match recorder.read(WAY, request).await {
                    Some(response) => {
                        next = next_page(read.clone(), &response.results[0]);
                        pages.push((read, hash(&response.results[0])));
                    }
                    None => ensure!(Instant::now() < deadline, "no answer to {read:?}"),
                }
            }
            Ok(pages)
        };
        let reads = stream::iter(recorder.with_history(first_pages));
        Ok(Self(reads.map(read_pages).buffer_unordered(AT_ONCE).try_concat().await?))
    }

    pub async fn repeat(&self, client: &Client) -> Result<()> {
        let client = client.with_timeout(PATIENCE / 2);
        let compare = async |(read, then): &(Read, u64)| {
            let response = client.read(vec![read.clone()]).await;
            let answer = &response.with_context(|| format!("{read:?}"))?.results[0];
            ensure!(hash(answer) == *then, "{read:?} has changed, to {answer:?}");
            Ok(())
        };
        stream::iter(&self.0).map(compare).buffer_unordered(AT_ONCE).try_collect().await
    }
}

fn first_pages(history: &History) -> Vec<Read> {
    let mut seen = BTreeSet::new();
    let mut reads = Vec::new();
    for op in history.contents.values().flatten().flat_map(|transaction| &transaction.ops) {
        let store = &op.store;
        for name in op.action.partitions().filter(|&name| seen.insert((store, name))) {
            reads.push(match op.action.kind() {
                StoreKind::Kv => Kv::new(store).scan(name).limit(PAGE_ITEMS).into(),
                StoreKind::Documents => Documents::new(store).scan(name).limit(PAGE_ITEMS).into(),
                StoreKind::Ledger => Ledger::new(store).entries(name).limit(PAGE_ITEMS).into(),
            });
            if op.action.kind() == StoreKind::Ledger {
                reads.push(Ledger::new(store).balance(name));
            }
        }
    }
    reads
}

fn next_page(mut read: Read, answer: &Answer) -> Option<Read> {
    let cursor = match answer {
        Answer::Values(page) => page.next.clone(),
        Answer::Documents(page) => page.next.clone(),
        // The model knows only this form of cursor. No transaction here posts to an account twice.
        Answer::Entries(page) => {
            page.next.as_ref().and(page.items.last()).map(|last| last.timestamp.to_string().into())
        }
        Answer::Value(_)
        | Answer::Document(_)
        | Answer::Balance(_)
        | Answer::Timer(_)
        | Answer::Timers(_)
        | Answer::Resume(_)
        | Answer::Rows(_) => None,
    }?;
    let (Query::Kv(kv::Query::Scan { after, .. })
    | Query::Doc(doc::Query::Scan { after, .. })
    | Query::Ledger(ledger::Query::Entries { after, .. })) = &mut read.query
    else {
        return None;
    };
    *after = Some(cursor);
    Some(read)
}

fn hash(answer: &Answer) -> u64 {
    xxh3_64(&codec::encode(answer))
}
