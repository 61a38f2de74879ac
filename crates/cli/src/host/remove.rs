//! `ledgerline host remove`. The cluster does the work, so this only asks for it and watches.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::layout::{OldHost, Pool};
use ledgerline_model::overview::ClusterStatus;
use ledgerline_model::{NodeId, Topology};

use crate::cluster::{ClusterArg, REMOVED, note_removals};

const POLL: Duration = Duration::from_millis(500);

/// Move every replica off a machine, and then remove its nodes. It can be interrupted and repeated
///
/// The machine may be up, or gone for good. If some replica would have nowhere to go, nothing is changed.
/// Each node deletes its data once its successors have all of it, and stops when it is removed.
#[derive(clap::Args)]
pub struct Remove {
    /// A host, or a single node
    #[arg(value_name = "HOST")]
    host: String,
    #[command(flatten)]
    cluster: ClusterArg,
    /// Keep those of its nodes that have not been removed yet
    #[arg(long)]
    cancel: bool,
    /// How long to wait without any progress. The cluster goes on with the removal afterwards
    #[arg(long, default_value_t = 120)]
    timeout_s: u64,
}

impl Remove {
    pub async fn run(self) -> Result<()> {
        let host = self.host.split('@').next().unwrap_or_default().into();
        let (client, host) = (self.cluster.client()?, OldHost { host, cancel: self.cancel });
        let client = client.refreshed().await;
        crate::store::explain(client.remove_host(&host).await)?;
        if self.cancel {
            say!("The nodes that {} still has will stay.", host.host);
            return Ok(());
        }
        let names = watch(client, &host, Duration::from_secs(self.timeout_s)).await?;
        if let Err(error) = note_removals(&names, self.cluster.path()) {
            note!(
                "If the Helm chart runs the cluster, add a line `{REMOVED}NAME` to its file for each node: {error:#}"
            );
        }
        say!("{} has been removed. Do not start its nodes again: {}", host.host, names.join(" "));
        Ok(())
    }
}

/// Returns the names of the nodes that have gone.
async fn watch(mut client: Client, host: &OldHost, patience: Duration) -> Result<Vec<String>> {
    let (mut told, mut told_at) = (String::new(), Instant::now());
    loop {
        client = client.refreshed().await;
        let topology = client.topology();
        let (removed, left): (Vec<_>, Vec<_>) =
            host.nodes(topology.layout()).into_iter().partition(|it| it.pool == Pool::Removed);
        if left.is_empty() {
            return Ok(removed.iter().map(|it| it.name.clone()).collect());
        }
        if let Ok(status) = client.status().await.context("asking for the status") {
            let progress =
                describe(topology, &Vec::from_iter(left.iter().map(|it| it.id)), &status);
            if progress != told {
                note!("{progress}");
                (told, told_at) = (progress, Instant::now());
            }
        }
        ensure!(
            told_at.elapsed() < patience,
            "{} has not been removed yet. A replica moves only while all the others of its group are sound \
             and have copied its change feed, and its old files are kept while the group has a loss: see \
             `ledgerline status`. Run this again to wait, or with --cancel to keep the nodes. If the host is \
             too sick to be copied from, stop its nodes",
            host.host
        );
        tokio::time::sleep(POLL).await;
    }
}

fn describe(topology: &Topology, nodes: &[NodeId], status: &ClusterStatus) -> String {
    let held: usize = nodes.iter().map(|&node| topology.groups_of(node).count()).sum();
    let is_ours = |name: &String| nodes.iter().any(|&node| topology.node(node).name == *name);
    let moves = status.layout.moves.iter().filter(|it| it.from.iter().any(is_ours));
    let mut summary =
        format!("Nodes left: {}. Replicas that have yet to move: {held}.", nodes.len());
    let copied_mib = copied_by_fellows(topology, nodes, status) >> 20;
    if copied_mib > 0 {
        summary += &format!(" The coordinators that stay have copied {copied_mib} MiB.");
    }
    moves.fold(summary, |text, it| format!("{text}\n  {it}"))
}

/// A coordinator's replica waits until the rest of its group has the change feed, which can take hours.
fn copied_by_fellows(topology: &Topology, nodes: &[NodeId], status: &ClusterStatus) -> u64 {
    let fellows =
        status.nodes.iter().filter(|it| topology.is_coordinator(it.id) && !nodes.contains(&it.id));
    let replicas = fellows.flat_map(|it| &it.status).flat_map(|it| &it.replicas);
    let waits = |group| nodes.iter().any(|&node| topology.groups_of(node).any(|it| it.id == group));
    replicas.filter(|it| waits(it.group)).map(|it| it.storage.snapshot_bytes_received).sum()
}
