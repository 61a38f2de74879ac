//! `ledgerline dev`: a whole cluster on this machine.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use ledgerline_local::{LocalCluster, Shape};
use tokio::signal::unix::{SignalKind, signal};

/// Start a local cluster, or restart the one in a directory, and stay in the foreground
#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps its data and logs
    #[arg(long)]
    dir: PathBuf,
    /// The size of a new cluster: small, medium, brambleway, or like groups=6,seats=4,orders=2
    #[arg(long, default_value_t)]
    shape: Shape,
}

pub fn run(args: Args) -> Result<()> {
    // A signal before this returns ends the process, and the nodes with it.
    let cluster = LocalCluster::start(&std::env::current_exe()?, Some(&args.dir), &args.shape)?;
    crate::block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let topology = cluster.topology();
        println!(
            "ready: {} nodes, API at http://{}, cluster file {}",
            topology.nodes().len(),
            topology.node(topology.coordinators()[0]).api,
            cluster.cluster_file().display()
        );
        let mut running: Vec<_> = topology.nodes().collect();
        loop {
            tokio::select! {
                _ = interrupt.recv() => return Ok(()),
                _ = terminate.recv() => return Ok(()),
                () = tokio::time::sleep(Duration::from_millis(200)) => {}
            }
            let still = cluster.running();
            for &node in running.iter().filter(|node| !still.contains(node)) {
                let (name, log) = (&topology.node(node).name, cluster.log_file(node));
                eprintln!("{name} has exited, and is left so. Its log is {}", log.display());
            }
            running = still;
        }
    })
}
