//! Which clusters a run may load without being told that it may. See `journal/the-safest-layout.md`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use itertools::Itertools;
use ledgerline_client::Client;
use ledgerline_model::cluster::NodeEntry;
use ledgerline_model::export::{Row, StoreScan};
use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{Answer, Group, Query, Read, Text, limits};

use super::{meeting, schema};
use crate::crew::patiently;

const STORES: [&str; 3] = [schema::SEATS, schema::PAYMENTS, schema::ORDERS];
/// Each store is read in so many parts at once.
const PARTS: u32 = 8;

/// A cluster on loopback is a developer's own. Any other must be empty, or have been so at its first
/// run and have neither an application nor any row but those of runs.
pub async fn check_harmless(client: &Client) -> Result<()> {
    if client.topology().file().nodes.iter().all(NodeEntry::is_on_loopback) {
        return Ok(());
    }
    // The note is a run's first write, so a part that sees another part's data also sees the note.
    if are_empty(client, client.topology().shards()).await {
        return meeting::note_found_empty(client).await;
    }
    let was_empty = meeting::was_found_empty(client).await.context("looking for earlier runs")?;
    check_unused(client, was_empty).await.context(
        "this cluster may hold real data. A run can overload it, and adds ledger entries that can \
         never be deleted. Pass --yes to run all the same",
    )
}

async fn check_unused(client: &Client, was_empty: bool) -> Result<()> {
    ensure!(was_empty, "a shard has data that no benchmark wrote, or did not answer");
    if client.topology().file().security.is_some() {
        let tokens = client.tokens().await.context("listing its applications")?;
        if let Some(token) = tokens.iter().find(|token| token.grant.app != "bench") {
            bail!("the application `{}` has a token", token.grant.app);
        }
    }
    // Every store counts, since overload harms also those that the run does not write to.
    let topology = client.topology();
    let is_other =
        |it: &&Group| it.store().is_some_and(|it| !STORES.contains(&&*topology.stores()[it].name));
    let others = Vec::from_iter(topology.shards().iter().filter(is_other).cloned());
    ensure!(are_empty(client, &others).await, "another store has data, or did not answer");
    let parts = STORES.into_iter().cartesian_product(0..PARTS);
    try_join_all(parts.map(|(store, part)| check_rows(client, store, part))).await.map(drop)
}

/// Each page has a snapshot of its own, so that none expires.
async fn check_rows(client: &Client, store: &str, part: u32) -> Result<()> {
    let mut scan = StoreScan { part, parts: PARTS, after: None, limit: limits::PAGE_ITEMS };
    let mut runs = BTreeSet::new();
    loop {
        let read = || vec![Read { store: store.into(), query: Query::Store(scan.clone().into()) }];
        let Some(Answer::Rows(page)) = patiently(|| client.read(read())).await?.results.pop()
        else {
            bail!("`{store}` gave no page of rows");
        };
        for row in page.items {
            let (Row::Value { partition: name, .. }
            | Row::Document { partition: name, .. }
            | Row::Account { account: name, .. }) = row;
            let is_a_runs = match schema::run_of(&name) {
                Some(run) => {
                    !runs.insert(Text::from(run)) || meeting::is_claimed(client, run).await?
                }
                None => *name == *meeting::RUNS,
            };
            ensure!(is_a_runs, "`{store}` has {name:?}, which no benchmark wrote");
        }
        scan.after = page.next;
        if scan.after.is_none() {
            return Ok(());
        }
    }
}

async fn are_empty(client: &Client, shards: &[Group]) -> bool {
    let nodes = client.survey().await.into_iter().flatten();
    let replicas = Vec::from_iter(nodes.flat_map(|node| node.replicas));
    let has_rows =
        |it: &ReplicaStatus| it.storage.table_disk_bytes > 0 || it.storage.table_memory_bytes > 0;
    shards.iter().all(|shard| {
        let mut own = replicas.iter().filter(|replica| replica.group == shard.id);
        own.clone().any(|replica| replica.standing == Standing::Sound) && !own.any(has_rows)
    })
}
