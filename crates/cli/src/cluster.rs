//! The `--cluster` argument, which most commands share.

use std::path::{Path, PathBuf};
use std::{fs, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use ledgerline_client::Client;
use ledgerline_model::{NodeId, Topology, cluster::ClusterFile, status::NodeStatus};

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The cluster file, as written by `init` or `dev`
    #[arg(long, env = "LEDGERLINE_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
}

impl ClusterArg {
    pub fn load(&self) -> Result<Arc<Topology>> {
        load(&self.cluster)
    }

    /// Every command that speaks to a cluster does so through this. Call it within the runtime.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(self.load()?))
    }
}

pub fn load(file: &Path) -> Result<Arc<Topology>> {
    let load =
        || -> Result<_> { Ok(Topology::new(ClusterFile::parse(&fs::read_to_string(file)?)?)?) };
    load().map(Arc::new).with_context(|| file.display().to_string())
}

pub fn node_named(topology: &Topology, name: &str) -> Result<NodeId> {
    topology.node_named(name).with_context(|| format!("the cluster file has no node `{name}`"))
}

/// Asks every node for itself, so that the answer depends on no leader and no majority.
pub async fn survey(client: &Client) -> Vec<Result<NodeStatus>> {
    let topology = client.topology();
    let ask = async |node| {
        let status = client.node(node).status().await?;
        let groups = status.replicas.iter().map(|replica| replica.group);
        ensure!(
            status.node == node && groups.eq(topology.groups_of(node).map(|group| group.id)),
            "another node listens there; is this the right cluster file?"
        );
        Ok(status)
    };
    join_all(topology.nodes().map(ask)).await
}
