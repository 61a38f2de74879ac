//! The `--cluster` argument, which most commands share.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use ledgerline_model::{NodeId, Topology, cluster::ClusterFile};

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The cluster file, as written by `init` or `dev`
    #[arg(long, env = "LEDGERLINE_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
}

impl ClusterArg {
    pub fn load(&self) -> Result<Arc<Topology>> {
        let load = || -> Result<_> {
            Ok(Topology::new(ClusterFile::parse(&fs::read_to_string(&self.cluster)?)?)?)
        };
        load().map(Arc::new).with_context(|| self.cluster.display().to_string())
    }
}

pub fn node_named(topology: &Topology, name: &str) -> Result<NodeId> {
    topology.node_named(name).with_context(|| format!("the cluster file has no node `{name}`"))
}
