//! `ledgerline node`: one node, as one process.

mod generation_id;

use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::{env, num::NonZeroU32, panic, path::PathBuf, process, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_security::Keys;
use ledgerline_server::{Config, Fault};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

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
    log_format: LogFormat,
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
    #[command(flatten)]
    generation_id: GenerationIdArgs,
    /// Exit when standard input closes. It is how a local cluster ends with its parent.
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

pub fn run(args: Args) -> Result<()> {
    let Args { cluster, name, data_dir, listen_peer, listen_api, keys, insecure, .. } = args;
    start_logging(args.log_format);
    let hypervisor = args.generation_id.watch()?;
    let had_raw_access =
        ledgerline_server::give_up_raw_access().context("dropping capabilities")?;
    let could_lose_the_id = had_raw_access && hypervisor.source().is_some();
    let keys = keys.map_or_else(|| Keys::beside(&cluster), Keys);
    let topology = load(&cluster)?;
    let me = node_named(&topology, &name)?;
    ensure!(topology.groups_of(me).next().is_some(), "the cluster file puts {name} in no group");
    let memory_bytes = args.memory_mib.map(|mib| (mib.get() as usize) << 20);
    abort_on_panic();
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
        hypervisor,
    });
    match result.as_ref().err().and_then(|error| error.downcast_ref()) {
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
        _ => result,
    }
}

fn start_logging(format: LogFormat) {
    let filter = EnvFilter::builder().with_env_var("LEDGERLINE_LOG");
    let filter = filter.with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_target(false);
    // A full disk under the log must not be what stops the node.
    let logger = logger.log_internal_errors(false).with_writer(io::stderr);
    match format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// A broken invariant on any thread stops the node, in every kind of build.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
}

/// Keeps the process id, so that whatever supervises the node need not notice.
fn restart() -> Result<()> {
    let error = process::Command::new(env::current_exe()?).args(env::args_os().skip(1)).exec();
    Err(error).context("restarting")
}
