//! What generators tell each other through the cluster itself: which run names are taken, and
//! the messages between the parts of one run.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Client, Documents};
use ledgerline_model::{Answer, Json, Outcome, limits};
use serde::{Serialize, de::DeserializeOwned};

use super::{schema::ORDERS, target::insist};
use crate::{Part, crew::patiently};

pub const RUNS: &str = "bench-runs";
const FOUND_EMPTY: &str = "found-empty";
/// Fits a document once it is in base 64.
const PIECE_BYTES: usize = limits::VALUE_BYTES / 4 * 3 - 16;
const PIECES_AT_ONCE: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A part may be this much slower than the others, or be started this much later.
const PATIENCE: Duration = Duration::from_secs(30 * 60);

/// False if this part of that run has been here before.
pub async fn claim(client: &Client, run: &str, part: Part) -> Result<bool> {
    put(client, RUNS, &format!("{run}/{}", part.index), &part.count).await
}

/// By any of its parts.
pub async fn is_claimed(client: &Client, run: &str) -> Result<bool> {
    let prefix = format!("{run}/");
    let read = || vec![Documents::new(ORDERS).scan(RUNS).after(&*prefix).limit(1).into()];
    let answer = patiently(|| client.read(read())).await?.results.pop();
    Ok(
        matches!(answer, Some(Answer::Documents(page)) if page.items.iter().any(|it| it.key.starts_with(&prefix))),
    )
}

/// Records that the cluster was empty when a generator first came to it.
pub async fn note_found_empty(client: &Client) -> Result<()> {
    put(client, RUNS, FOUND_EMPTY, &true).await.map(drop)
}

pub async fn was_found_empty(client: &Client) -> Result<bool> {
    Ok(get(client, RUNS, FOUND_EMPTY).await? == Some(true))
}

pub async fn gather(
    client: &Client,
    run: &str,
    part: Part,
    topic: &str,
    message: &[u8],
) -> Result<Vec<Vec<u8>>> {
    // A partition for each piece spreads them over the shards. The count is written last.
    let key = |part: u32| format!("{topic}/{part}");
    let (counts, pieces) = (&format!("{run}/meeting"), |piece| format!("{run}/meeting/{piece}"));
    let write = async |(number, piece): (usize, &[u8])| {
        put(client, &pieces(number), &key(part.index), &BASE64.encode(piece)).await.map(drop)
    };
    let mine = stream::iter(message.chunks(PIECE_BYTES).enumerate());
    mine.map(&write).buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await?;
    put(client, counts, &key(part.index), &message.len().div_ceil(PIECE_BYTES)).await?;

    let deadline = Instant::now() + PATIENCE;
    let mut messages = Vec::new();
    for other in 0..part.count {
        let count = loop {
            if let Some(count) = get(client, counts, &key(other)).await? {
                break count;
            }
            ensure!(Instant::now() < deadline, "part {} never came", other + 1);
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let read = async |number: usize| {
            let piece: Option<String> = get(client, &pieces(number), &key(other)).await?;
            anyhow::Ok(BASE64.decode(piece.context("a piece of a message is missing")?)?)
        };
        messages
            .push(stream::iter(0..count).map(&read).buffered(PIECES_AT_ONCE).try_concat().await?);
    }
    Ok(messages)
}

/// False if the key was taken.
async fn put(client: &Client, partition: &str, key: &str, value: &impl Serialize) -> Result<bool> {
    let body = Json(serde_json::to_string(value)?);
    let ops = || vec![Documents::new(ORDERS).put(partition, key, body.clone()).if_absent().into()];
    Ok(matches!(insist(client, ops).await?, Outcome::Committed(_)))
}

async fn get<V: DeserializeOwned>(
    client: &Client,
    partition: &str,
    key: &str,
) -> Result<Option<V>> {
    let read = || vec![Documents::new(ORDERS).get(partition, key)];
    match patiently(|| client.read(read())).await?.results.pop() {
        Some(Answer::Document(Some(body))) => Ok(Some(serde_json::from_str(body.value.as_str())?)),
        _ => Ok(None),
    }
}
