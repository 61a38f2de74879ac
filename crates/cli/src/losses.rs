//! `ledgerline losses`: what groups have gone on without, and an operator's word that it is dealt with.

use std::io::{self, Write};

use anyhow::{Context, Result, bail};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::overview::{ClusterStatus, GroupStatus, LossReport};
use time::OffsetDateTime;

use crate::cluster::ClusterArg;
use crate::status::Survey;

/// List the losses that groups have gone on from, or clear those that you have dealt with
///
/// After a loss, one store may have its part of a transaction and another not. `status`, the metrics
/// and the console report each loss until it is cleared. Clearing repairs nothing.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Stop reporting these. Compare the stores and repair partial transactions first
    #[arg(long, value_name = "ID", num_args = 1.., value_delimiter = ',')]
    clear: Vec<u32>,
}

pub fn run(Args { cluster, clear: ids }: Args) -> Result<()> {
    cluster.load_current()?;
    crate::block_on(async {
        let client = cluster.client()?;
        let Survey { status, .. } = Survey::take(&client).await?;
        for node in status.nodes.iter().filter(|node| node.status.is_none()) {
            note!("{} gave no report.", node.name);
        }
        if ids.is_empty() {
            let text = report(&status).unwrap_or("No node reports a loss.".into());
            return Ok(writeln!(io::stdout(), "{text}")?);
        }
        clear(&client, &status, &ids).await
    })
}

/// A line for each loss and one of advice, if there are any.
pub fn report(status: &ClusterStatus) -> Option<String> {
    let ids = Vec::from_iter(all(status).map(|(_, it)| it.loss.id.to_string())).join(",");
    let lines = String::from_iter(all(status).map(|(group, LossReport { loss, detail })| {
        format!("LOSS {}, {}: {} {detail}.\n", loss.id, date(loss.unix_ms), group.name)
    }));
    (!ids.is_empty()).then(|| {
        format!(
            "{lines}Transactions may be missing or partial. Compare the stores and repair them, and \
             then run `ledgerline losses --clear {ids}`."
        )
    })
}

async fn clear(client: &Client, status: &ClusterStatus, ids: &[u32]) -> Result<()> {
    if let Some(id) = ids.iter().find(|&&id| all(status).all(|(_, it)| it.loss.id != id)) {
        bail!("no node reports a loss {id}, so nothing was changed. See `ledgerline losses`");
    }
    // Members tell each other, but only while their group has a leader.
    for node in status.nodes.iter().filter_map(|node| node.status.as_ref()) {
        for replica in &node.replicas {
            for loss in replica.storage.losses.iter().filter(|loss| ids.contains(&loss.id)) {
                let answer = client.node(node.node).clear_loss(replica.group, loss.id).await;
                answer.with_context(|| {
                    format!("telling {}", client.topology().node(node.node).name)
                })?;
            }
        }
    }
    for (group, it) in all(status).filter(|(_, it)| ids.contains(&it.loss.id)) {
        say!("Cleared loss {} of {}.", it.loss.id, group.name);
    }
    Ok(())
}

fn all(status: &ClusterStatus) -> impl Iterator<Item = (&GroupStatus, &LossReport)> {
    status.groups.iter().flat_map(|group| group.losses.iter().map(move |loss| (group, loss)))
}

fn date(unix_ms: u64) -> String {
    match OffsetDateTime::from_unix_timestamp((unix_ms / 1_000) as i64) {
        Ok(at) => {
            format!("{} {:02}:{:02}:{:02} UTC", at.date(), at.hour(), at.minute(), at.second())
        }
        Err(_) => "date unknown".into(),
    }
}
