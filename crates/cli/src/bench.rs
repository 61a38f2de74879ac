//! `ledgerline bench`: loads, runs and audits a workload.

use std::path::{Path, PathBuf};
use std::{fs, process, sync::Arc, thread};

use anyhow::Result;
use ledgerline_bench::ledgerline::{Callers, Cluster, Fault};
use ledgerline_bench::{Overrides, Part, Workload, generator_threads};
use ledgerline_client::{Client, Credentials};
use ledgerline_local::{GeneratorShare, LocalCluster, Shape, note};
use ledgerline_model::access::{Grant, Permission};
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::{IdentityArg, ReplicasArg};

/// Load, run and audit a workload. Exits with 0 only on a clean audit
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("system").required(true).args(["shape", "cluster"]))]
pub struct Args {
    /// A workload file, as workloads/FORMAT.md describes
    workload: PathBuf,
    /// Start a local cluster: small, medium, brambleway, or like groups=6,seats=4,orders=2
    #[arg(long)]
    shape: Option<Shape>,
    #[command(flatten)]
    replicas: ReplicasArg,
    /// Keep that cluster's data and logs here, instead of in a temporary directory
    #[arg(long, conflicts_with = "cluster")]
    dir: Option<PathBuf>,
    /// Give that cluster TLS and tokens, and call it as an application would
    #[arg(long, conflicts_with = "cluster")]
    secure: bool,
    /// Run that cluster's nodes from another build of `ledgerline`, to compare builds under one
    /// generator
    #[arg(long, value_name = "PATH", conflicts_with = "cluster")]
    node_binary: Option<PathBuf>,
    /// Keep this many cores for the generator, and that cluster off them: up to half of all
    /// [default: one for each of its threads, up to a quarter]
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    generator_cores: Option<usize>,
    /// Drive the running cluster of this cluster file
    #[arg(long, value_name = "FILE", conflicts_with = "coordinator_replicas")]
    cluster: Option<PathBuf>,
    /// Go on even if that cluster may hold real data. The run can overload it, and its ledger entries
    /// can never be deleted
    #[arg(long, conflicts_with = "shape")]
    yes: bool,
    #[command(flatten)]
    identity: IdentityArg,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    callers: Callers,

    /// A fault at a time from the start of the first phase: 20s:kill:TARGET, 20s:pause:TARGET,
    /// 20s:kill-majority:TARGET, 30s:restart, 30s:restart-empty or 30s:resume. A target is a node,
    /// a group's leader (catalog, decision-0, seats-3), or `busiest` for the busiest shard's
    /// leader. A majority is the target and one more member of its group. Whatever is still down
    /// after the last phase is brought back
    #[arg(long = "fault", value_name = "FAULT", conflicts_with = "cluster")]
    faults: Vec<Fault>,

    /// Be one of several generators, such as 2/3. Start them all with the same workload and
    /// --run, on machines whose clocks agree to 100 ms. Each prints the merged report
    #[arg(long, value_name = "I/N", requires = "run", conflicts_with = "shape")]
    part: Option<Part>,
    /// A name for the parts to meet under, which the cluster has not seen before
    #[arg(long, value_name = "NAME", requires = "part")]
    run: Option<String>,

    /// Write the report as JSON
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// Write the report as one HTML file, with charts
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let overrides = args.overrides;
    let (title, workload) = Workload::read(&args.workload, &overrides)?;

    let report = if let Some(file) = &args.cluster {
        let topology = crate::cluster::load(file)?;
        let credentials = args.identity.credentials(file, &topology)?;
        let mut cluster = Cluster::running(topology)
            .with_credentials(credentials)
            .with_callers(args.callers)
            .with_consent(args.yes);
        if let (Some(run), Some(part)) = (args.run, args.part) {
            cluster = cluster.shared(run, part);
        }
        cluster.bench(title, workload, overrides)?
    } else {
        let binary = args.node_binary.map_or_else(std::env::current_exe, Ok)?;
        let replicas = args.replicas.coordinator_replicas;
        let shape = args.shape.unwrap_or_default().with_coordinator_replicas(replicas);
        let usual = GeneratorShare::Threads(generator_threads(&workload));
        let generator = args.generator_cores.map_or(usual, GeneratorShare::Cores);
        let local = start_cluster(&binary, &shape, generator, args.dir.as_deref(), args.secure)?;
        Cluster::ours(&local, args.faults)
            .with_credentials(enrol(&local)?)
            .with_callers(args.callers)
            .bench(title, workload, overrides)?
    };
    report.publish(args.json.as_deref(), args.html.as_deref())
}

/// An application's token, which is checked against the registry as the root token is not.
fn enrol(local: &LocalCluster) -> Result<Credentials> {
    let topology = local.topology();
    let root = IdentityArg::default().credentials(&local.cluster_file(), topology)?;
    if root.token.is_none() {
        return Ok(root);
    }
    let on_stores = topology.stores().iter().flat_map(|store| {
        [Permission::Read, Permission::Write, Permission::Overdraft]
            .map(|on| on(store.name.clone()))
    });
    let permissions = on_stores.chain([Permission::Monitor]).collect();
    let grant = Grant { app: "bench".into(), permissions };
    crate::block_on(async {
        let (token, _) = Client::new_as(topology.clone(), root).create_token(&grant).await?;
        Ok(Credentials { token: Some(token), ..Default::default() })
    })
}

/// A run can leave many gigabytes, so a temporary directory is removed even on an interrupt.
pub fn start_cluster(
    binary: &Path,
    shape: &Shape,
    generator: GeneratorShare,
    dir: Option<&Path>,
    secure: bool,
) -> Result<Arc<LocalCluster>> {
    let replicas = shape.layout().coordinator_replicas;
    note!("starting a cluster ({shape}), with coordinators in groups of {replicas}");
    let cluster = crate::dev::prepare(binary, shape, dir, secure)?;
    let cluster = Arc::new(cluster.beside_generator(generator)?.launch()?);
    let (watched, is_temporary) = (Arc::downgrade(&cluster), dir.is_none());
    thread::spawn(move || {
        crate::block_on::<()>(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            if let Some(cluster) = watched.upgrade().filter(|_| is_temporary) {
                cluster.kill_all();
                let _ = fs::remove_dir_all(cluster.dir());
            }
            process::exit(130)
        })
    });
    Ok(cluster)
}
