//! `ledgerline dev`: a whole cluster on this machine.

use std::path::{Path, PathBuf};
use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use ledgerline_archive::restore::Instant;
use ledgerline_client::{Client, Credentials};
use ledgerline_local::{LocalCluster, Shape, note, say};

use crate::archive::{self, Schedule, place::Address};
use crate::cluster::ReplicasArg;
use crate::restore::{self, Origin};

/// Start a local cluster, or restart the one in a directory, and stay in the foreground
#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps its data and logs
    #[arg(long)]
    dir: PathBuf,
    /// The size of a new cluster: small, medium, brambleway, or like groups=6,seats=4,orders=2 [default: small,
    /// or that of the cluster which is restored]
    #[arg(long)]
    shape: Option<Shape>,
    #[command(flatten)]
    replicas: ReplicasArg,
    /// Use TLS and tokens, from now on. The keys go in DIR/keys
    #[arg(long)]
    secure: bool,
    /// Idle store nodes for a new cluster. They take over the replicas of dead nodes, and new stores
    #[arg(long, default_value_t = 0, value_name = "N")]
    spares: usize,
    /// Keep a continuous archive, in a directory or at s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    archive: Option<Address>,
    /// Make the new cluster from a backup or an archive
    #[arg(long, value_name = "PLACE", conflicts_with = "spares")]
    restore_from: Option<Address>,
    /// The timestamp or the date to restore [default: the archive's end]
    #[arg(long, value_name = "T", value_parser = restore::instant, requires = "restore_from")]
    at: Option<Instant>,
}

pub fn run(args: Args) -> Result<()> {
    // A signal before this returns ends the process, and the nodes with it.
    let binary = std::env::current_exe()?;
    let (is_shaped, replicas) = (args.shape.is_some(), args.replicas.coordinator_replicas);
    let shape = args.shape.unwrap_or_default().with_coordinator_replicas(replicas);
    if let Some(from) = args.restore_from {
        let origin = Origin { from, at: args.at, without: Vec::new(), for_replay: false };
        let shape = (is_shaped || replicas.is_some()).then_some(&shape);
        restore::restore_locally(&origin, &args.dir, shape)?;
    }
    ensure!(!restore::is_unfinished(&args.dir), "the restore into this directory has not finished");
    let cluster =
        LocalCluster::prepare(&binary, Some(&args.dir), &shape)?.with_spares(args.spares)?;
    let cluster = if args.secure { cluster.secure()? } else { cluster }.launch()?;
    let (env, urls) = (args.dir.join("env"), urls(&cluster));
    fs::write(&env, environment(&cluster, &binary, &urls))?;
    let topology = cluster.topology();
    let announce = || {
        say!(
            "ready: {} nodes, API and console at {}, and in another shell: source {}",
            topology.nodes().len(),
            urls[0],
            env.display()
        );
        if topology.file().security.is_some() {
            let (authority, token) = (cluster.keys().authority(), cluster.keys().root_token());
            note!("Trust {}. The root token is in {}", authority.display(), token.display());
        }
    };
    crate::block_on(async {
        let stop = archive::told_to_stop()?;
        let until_stopped = async {
            tokio::select! { () = stop => {}, () = report_exits(&cluster) => {} }
        };
        let Some(place) = args.archive else {
            announce();
            until_stopped.await;
            return Ok(());
        };
        let token = cluster.keys().read_root_token().ok();
        let client = Client::new_as(topology.clone(), Credentials { token, ..Default::default() });
        archive::keep_archive(
            client,
            &place,
            Schedule::default(),
            announce,
            (until_stopped, || false),
        )
        .await
    })
}

async fn report_exits(cluster: &LocalCluster) {
    let topology = cluster.topology();
    let mut running: Vec<_> = topology.nodes().collect();
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let still = cluster.running();
        for &node in running.iter().filter(|node| !still.contains(node)) {
            let (name, log) = (&topology.node(node).name, cluster.log_file(node));
            note!("{name} has exited, and is left so. Its log is {}", log.display());
        }
        running = still;
    }
}

fn urls(cluster: &LocalCluster) -> Vec<String> {
    cluster.topology().coordinators().iter().map(|&node| cluster.url(node)).collect()
}

/// A shell script that points curl, the Python client and this command at the cluster.
fn environment(cluster: &LocalCluster, binary: &Path, urls: &[String]) -> String {
    let quoted = |path: &Path| format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"));
    let mut variables = vec![
        ("LEDGERLINE_URL", urls[0].clone()),
        ("LEDGERLINE_URLS", urls.join(",")),
        ("LEDGERLINE_CLUSTER", quoted(&cluster.cluster_file())),
        ("PATH", format!("{}:\"$PATH\"", quoted(binary.parent().unwrap_or(binary)))),
    ];
    if cluster.topology().file().security.is_some() {
        variables.push(("LEDGERLINE_CA", quoted(&cluster.keys().authority())));
        let token = format!("\"$(cat {})\"", quoted(&cluster.keys().root_token()));
        variables.push(("LEDGERLINE_TOKEN", token));
    }
    variables.iter().map(|(name, value)| format!("export {name}={value}\n")).collect()
}

pub fn prepare(
    binary: &Path,
    shape: &Shape,
    dir: Option<&Path>,
    secure: bool,
) -> Result<LocalCluster> {
    let cluster = LocalCluster::prepare(binary, dir, shape)?;
    if secure { cluster.secure() } else { Ok(cluster) }
}
