//! Which clusters a run may load without being told that it may. See `journal/the-safest-layout.md`.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_client::Client;
use ledgerline_model::cluster::NodeEntry;
use ledgerline_model::status::{ReplicaStatus, Standing};

use super::meeting;

/// A cluster on loopback is a developer's own. Any other must be empty, or have been so at its first
/// run and have admitted no application since.
pub async fn check_harmless(client: &Client) -> Result<()> {
    if client.topology().file().nodes.iter().all(NodeEntry::is_on_loopback) {
        return Ok(());
    }
    // The note is a run's first write, so a part that sees another part's data also sees the note.
    if is_empty(client).await {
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
    Ok(())
}

/// Every store counts, since overload harms also those that the run does not write to.
async fn is_empty(client: &Client) -> bool {
    let nodes = client.survey().await.into_iter().flatten();
    let replicas = Vec::from_iter(nodes.flat_map(|node| node.replicas));
    let has_rows =
        |it: &ReplicaStatus| it.storage.table_disk_bytes > 0 || it.storage.table_memory_bytes > 0;
    client.topology().shards().iter().all(|shard| {
        let mut own = replicas.iter().filter(|replica| replica.group == shard.id);
        own.clone().any(|replica| replica.standing == Standing::Sound) && !own.any(has_rows)
    })
}
