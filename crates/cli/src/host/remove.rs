//! `ledgerline host remove`. The cluster does the work, so this only asks for it and watches.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::layout::{ClusterVersion, OldHost, Pool};
use ledgerline_model::overview::ClusterStatus;
use ledgerline_model::{NodeId, Topology, status::NodeStatus};

use crate::cluster::{ClusterArg, REMOVED, note_removals};

const POLL: Duration = Duration::from_millis(500);

/// Move every replica off a machine, and then remove its nodes. It can be interrupted and repeated
///
/// The machine may be up, or gone for good. If some replica would have nowhere to go, nothing is changed.
/// Each node deletes its data once its successors have all of it, and stops when it is removed.
#[derive(clap::Args)]
pub struct Remove {
    /// A host, or nodes with commas between them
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
        let unchanged = "the cluster has not been changed by this run";
        let client = client.try_refreshed().await.context(unchanged)?;
        let meant = host.nodes(client.topology().layout()).context(unchanged)?;
        let nodes = OldHost::of_nodes(&meant, self.cancel);
        let order = order_for(&client, &host, &nodes).await.context(unchanged)?;
        if !self.cancel {
            note!("Removing {}", Vec::from_iter(meant.iter().map(|it| &*it.name)).join(" "));
        }
        crate::store::explain(client.remove_host(order).await)?;
        let mut client = client.refreshed().await;
        let patience = Duration::from_secs(self.timeout_s);
        let ending = match self.cancel {
            true => Ok(()),
            false => watch(&mut client, &host.host, &nodes, patience, self.cluster.path()).await,
        };
        if let Err(error) = note_removals(client.topology(), self.cluster.path()) {
            note!(
                "If the Helm chart runs the cluster, add a line `{REMOVED}NAME` to its file for each node: {error:#}"
            );
        }
        let removed = nodes.nodes(client.topology().layout())?.into_iter();
        let removed = removed.filter(|it| it.pool == Pool::Removed).map(|it| &*it.name);
        let (host, names) = (&host.host, Vec::from_iter(removed).join(" "));
        if ending.is_ok() && !self.cancel {
            say!("{host} has been removed. Do not start its nodes again: {names}");
        } else if !names.is_empty() {
            say!("These nodes of {host} have been removed. Do not start them again: {names}");
        }
        if self.cancel {
            say!("The nodes that {host} still has will stay.");
        }
        ending
    }
}

/// An order that can act only on `nodes`, which are those that the command's own file has on the host.
async fn order_for<'a>(
    client: &Client,
    host: &'a OldHost,
    nodes: &'a OldHost,
) -> Result<&'a OldHost> {
    let (topology, status) = (client.topology(), client.status().await?);
    let mut order = nodes;
    for report in status.nodes.iter().filter(|it| topology.has_node(it.id)) {
        host.check_place(&report.name, topology.node(report.id).host(), &report.host)?;
        let is_earlier = |it: &NodeStatus| it.newest_version < ClusterVersion::NAMED_REMOVALS;
        // If that one leads, it takes no list, and reads the host's name by its own file.
        if topology.is_coordinator(report.id) && report.status.as_ref().is_some_and(is_earlier) {
            let theirs = client.node(report.id).layout().await?;
            for node in theirs.nodes.iter().filter(|it| topology.has_node(it.id)) {
                host.check_place(&node.name, topology.node(node.id).host(), node.entry().host())?;
            }
            order = host;
        }
    }
    Ok(order)
}

async fn watch(
    client: &mut Client,
    host: &str,
    nodes: &OldHost,
    patience: Duration,
    file: &Path,
) -> Result<()> {
    let (mut told, mut told_at) = (String::new(), Instant::now());
    loop {
        *client = client.refreshed().await;
        let topology = client.topology();
        // In case the command is interrupted. A failure is reported at its end.
        _ = note_removals(topology, file);
        let mut left = nodes.nodes(topology.layout())?;
        left.retain(|it| it.pool != Pool::Removed);
        if left.is_empty() {
            return Ok(());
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
            "{host} has not been removed yet. A replica moves only while all the others of its group are sound \
             and have copied its change feed, and its old files are kept while the group has a loss: see \
             `ledgerline status`. Run this again to wait, or with --cancel to keep the nodes. If the host is \
             too sick to be copied from, stop its nodes"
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
