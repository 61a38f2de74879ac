//! `ledgerline losses`: what groups have gone on without, and an operator's word that it is dealt with.

use std::io::{self, Write};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::overview::ClusterStatus;

use crate::cluster::ClusterArg;
use crate::status::losses::{all, report};
use crate::survey::Survey;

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
    crate::block_on(async {
        let survey = Survey::take(&cluster.client()?).await?;
        survey.note_doubts();
        let status = survey.status();
        for node in status.nodes.iter().filter(|node| node.status.is_none()) {
            note!("{} gave no report.", node.name);
        }
        if ids.is_empty() {
            let text = report(&status).unwrap_or("No node reports a loss.".into());
            writeln!(io::stdout(), "{text}")?;
            ensure!(
                survey.ahead().next().is_none(),
                "groups that it does not know of may have losses"
            );
            return Ok(());
        }
        clear(&survey.client, &status, &ids).await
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
