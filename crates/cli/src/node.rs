//! `ledgerline node`: one node, as one process.

mod generation_id;
mod logging;
mod traces;

use std::io;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;
use std::{env, num::NonZeroU32, panic, path::PathBuf, process, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_model::layout::{ClusterVersion, Pool};
use ledgerline_security::Keys;
use ledgerline_server::{Config, Fault, OtherLayout, Removed, Twin};

use self::generation_id::GenerationIdArgs;
use crate::cluster::{load, node_named};

/// Run one node. Set LEDGERLINE_LOG (like RUST_LOG) for more or less logging
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, as written by `init` or `dev`
    #[arg(long, env = "LEDGERLINE_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// Which of the cluster file's nodes this is
    #[arg(long)]
    name: String,
    /// Where this node alone keeps its data
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Where to listen for other nodes [default: the cluster file's port, on every interface
    /// unless its host is loopback]
    #[arg(long, value_name = "HOST:PORT")]
    listen_peer: Option<String>,
    /// Where to listen for clients [default: likewise]
    #[arg(long, value_name = "HOST:PORT")]
    listen_api: Option<String>,
    /// How to write the log, which goes to standard error
    #[arg(long, env = "LEDGERLINE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: logging::Format,
    /// Where NAME.crt and NAME.key are [default: keys/ beside the cluster file]
    #[arg(long, env = "LEDGERLINE_KEYS", value_name = "DIR")]
    keys: Option<PathBuf>,
    /// Listen beyond loopback although the cluster has no TLS and no tokens
    #[arg(long)]
    insecure: bool,
    /// The node's memory budget, apart from the page cache [default: 2048 for each of its replicas, up
    /// to its share, among the host's nodes, of half of the machine or container]
    #[arg(long, env = "LEDGERLINE_MEMORY_MIB", value_name = "MIB")]
    memory_mib: Option<NonZeroU32>,
    /// How long a replica may be silent before another node gets it. The catalog's leader decides, so
    /// give every coordinator the same [default: 30]
    #[arg(long, env = "LEDGERLINE_REPLACE_AFTER_S", value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u64).range(5..))]
    replace_after_s: Option<u64>,
    #[command(flatten)]
    generation_id: GenerationIdArgs,
    /// Exit when standard input closes. It is how a local cluster ends with its parent.
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
    /// Claim the next cluster version, so that one build can play both sides of a rolling upgrade. It is for
    /// tests alone: after `upgrade finish`, the node starts only with it. See journal/rolling-upgrades.md.
    #[arg(long, hide = true)]
    rehearse_next_version: bool,
}

/// Tells a supervisor not to start the node again. `docs/ledgerline@.service` names it too.
const REMOVED: u8 = 3;

pub fn run(args: Args) -> Result<ExitCode> {
    let result = serve(args);
    logging::finish_for_last_words(|| process::exit(1));
    result
}

fn serve(args: Args) -> Result<ExitCode> {
    let Args { cluster, name, data_dir, listen_peer, listen_api, keys, insecure, .. } = args;
    let (hypervisor, unreadable) = args.generation_id.watch()?;
    let had_raw_access =
        ledgerline_server::give_up_raw_access().context("dropping capabilities")?;
    let could_lose_the_id = had_raw_access && hypervisor.source().is_some();
    // Only now, because it starts a thread, which would have kept the capabilities.
    let dropped_lines = logging::start(args.log_format);
    if let Some(error) = unreadable {
        tracing::warn!("a resumed snapshot of this machine can go unnoticed: {error:#}");
    }
    let keys = keys.map_or_else(|| Keys::beside(&cluster), Keys);
    let topology = load(&cluster)?;
    let me = node_named(&topology, &name)?;
    let has_a_place = topology.is_coordinator(me) || topology.pool_of(me) != Pool::Coordinators;
    ensure!(has_a_place, "the cluster file puts {name} in no group");
    let memory_bytes = args.memory_mib.map(|mib| (mib.get() as usize) << 20);
    abort_on_panic();
    let _traces = topology.is_coordinator(me).then(|| traces::start(&name));
    if args.exit_with_stdin {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(0);
        });
    }
    let result = ledgerline_server::run(Config {
        topology,
        me,
        data_dir,
        listen_peer,
        listen_api,
        keys,
        insecure,
        memory_bytes,
        replace_after: args.replace_after_s.map(Duration::from_secs),
        dropped_lines,
        hypervisor,
        newest_version: ClusterVersion(
            ClusterVersion::NEWEST.0 + u32::from(args.rehearse_next_version),
        ),
    })
    .map(|()| ExitCode::SUCCESS);
    match result.as_ref().err().and_then(|error| error.downcast_ref()) {
        None if let Err(error) = &result
            && (error.is::<Removed>() || error.is::<Twin>()) =>
        {
            tracing::warn!("stopping, because {error}");
            Ok(REMOVED.into())
        }
        // Only the supervisor can grant the capabilities again.
        _ if could_lose_the_id => result,
        Some(fault @ Fault::Damaged(_)) => {
            tracing::error!(%fault, "restarting, to rebuild the replica from the others");
            // A disk that damages everything written to it must not keep a core busy.
            thread::sleep(Duration::from_millis(100));
            restart()
        }
        Some(fault @ (Fault::GoneBack | Fault::Resumed)) => {
            tracing::error!(%fault, "restarting, to catch up with the others");
            restart()
        }
        None if result.as_ref().is_err_and(|error| error.is::<OtherLayout>()) => {
            tracing::warn!("restarting, to take up the cluster's layout");
            restart()
        }
        _ => result,
    }
}

/// A broken invariant on any thread stops the node, in every kind of build.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        logging::finish_for_last_words(process::abort);
        report(panic);
        process::abort();
    }));
}

/// Keeps the process id, so that whatever supervises the node need not notice.
fn restart() -> Result<ExitCode> {
    logging::finish();
    // An upgrade may have replaced the program's file, and this is not the moment to change builds.
    let program = env::current_exe().ok().filter(|it| it.exists());
    let mut command = process::Command::new(program.unwrap_or("/proc/self/exe".into()));
    let mut arguments = env::args_os();
    let error = command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    Err(error).context("restarting")
}
