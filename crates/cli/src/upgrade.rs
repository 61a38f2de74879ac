//! `ledgerline upgrade`, and what `status` says while one is under way.

use anyhow::{Context, Result};
use ledgerline_local::say;
use ledgerline_model::{layout::Versions, overview::ClusterStatus};

use crate::cluster::ClusterArg;

/// Finish a rolling upgrade
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let the nodes use all of their new build, once every one runs it. None can be rolled back afterwards
    ///
    /// It can be interrupted and repeated. A host that is gone for good must be removed first.
    Finish {
        #[command(flatten)]
        cluster: ClusterArg,
    },
}

pub fn run(Args { action: Action::Finish { cluster } }: Args) -> Result<()> {
    crate::block_on(async {
        let finished = cluster.client()?.finish_upgrade().await;
        let Versions { active, .. } = finished.context("the upgrade may not be finished")?;
        say!("The cluster is at version {active}, and no node that answers has a newer build.");
        Ok(())
    })
}

pub fn summary(status: &ClusterStatus, Versions { required, active }: Versions) -> Option<String> {
    let builds = status.nodes.iter().filter_map(|it| Some(it.status.as_ref()?.newest_version));
    let newest = builds.clone().max().filter(|&it| it > active)?;
    let (upgraded, all) = (builds.filter(|&it| it == newest).count(), status.nodes.len());
    let back = if required < newest { "can still" } else { "can no longer" };
    Some(format!(
        "Upgrading from cluster version {active} to {newest}: {upgraded} of {all} nodes run the new \
         build, and {back} be rolled back to one of version {active}. \
         Once all do, run `ledgerline upgrade finish`."
    ))
}
