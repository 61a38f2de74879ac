//! `ledgerline drain` and `ledgerline digest`: orders to one node. On a secure cluster, a store node
//! takes them only from these commands, which show it a pass in place of the root token.

use std::io::{self, Write};

use anyhow::Result;
use ledgerline_local::say;

use crate::cluster::{ClusterArg, node_named};
use crate::table::table;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Which of the cluster file's nodes
    #[arg(long)]
    name: String,
}

pub fn drain(Args { cluster, name }: Args) -> Result<()> {
    let id = node_named(&*cluster.load_current()?, &name)?;
    crate::block_on(async { Ok(cluster.client()?.node(id).drain().await?) })?;
    say!("{name} is handing over, and will not ask to lead until it restarts.");
    Ok(())
}

pub fn digest(Args { cluster, name }: Args) -> Result<()> {
    let topology = cluster.load_current()?;
    let id = node_named(&topology, &name)?;
    let rows = crate::block_on(async {
        let (node, mut rows) = (cluster.client()?.node(id), Vec::new());
        for group in topology.groups_of(id) {
            let found = node.digest(group.id).await?;
            rows.push([group.name.clone(), found.applied_index.to_string(), found.digest]);
        }
        Ok(rows)
    })?;
    Ok(writeln!(io::stdout(), "{}", table(["GROUP", "APPLIED", "DIGEST"], rows.into_iter()))?)
}
