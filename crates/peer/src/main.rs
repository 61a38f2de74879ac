//! The peer: Ledgerline's benchmark and audit, run against two-phase commit over three
//! PostgreSQL servers. `docs/postgres-peer.md` says how it is tuned and what it does not promise.
//!
//! A checkout goes from [`target`] to the [`coordinator`], which sends the SQL of [`schema`] to
//! each [`store`] and writes its [`decisions`]. [`postgres`] runs one server, and [`system`] all
//! of it together.
//!
//! [`batched`] is a second peer: one replicated server, whose application batches its checkouts.

mod batched;
mod coordinator;
mod decisions;
mod postgres;
mod schema;
mod site;
mod store;
mod system;
mod target;
#[cfg(test)]
mod tests;

use std::num::NonZero;
use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use clap::Parser;
use ledgerline_bench::{Bench, Overrides, Part, Report, Workload};

use crate::{postgres::Installation, site::Site, system::System, target::Session};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Start three PostgreSQL servers in a temporary directory, then load, run and audit a workload.
/// Exits with 0 only on a clean audit
#[derive(Parser)]
struct Args {
    /// A workload file, as workloads/FORMAT.md describes
    workload: PathBuf,
    /// Run one server with two standbys, and settle many checkouts in each transaction
    #[arg(long)]
    batched: bool,
    /// How many batches are under way at once [default: one for each of the servers' cores]
    #[arg(long, value_name = "N", requires = "batched")]
    workers: Option<NonZero<u8>>,
    #[command(flatten)]
    overrides: Overrides,
    /// Write the report as JSON
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// Write the report as one HTML file, with charts
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum Peer {
    TwoPhase,
    Batched { workers: Option<NonZero<u8>> },
}

fn main() -> Result<()> {
    let Args { workload, batched, workers, overrides, json, html } = Args::parse();
    let (title, workload) = Workload::read(&workload, &overrides)?;
    let installation = Installation::find()?;

    eprintln!("starting three servers of {}", installation.version);
    let site = Site::new()?;
    site.clean_up_on_interrupt();
    let bench = Bench { title, workload, overrides, run: "peer".into(), part: Part::WHOLE };
    let peer = if batched { Peer::Batched { workers } } else { Peer::TwoPhase };
    let report = run(peer, &bench, site.clone(), installation);
    site.remove();
    report?.publish(json.as_deref(), html.as_deref())
}

fn run(peer: Peer, bench: &Bench, site: Arc<Site>, installation: Installation) -> Result<Report> {
    match peer {
        Peer::TwoPhase => {
            let system = System::start(site, installation, bench.workload.buyers())?;
            bench.run::<Session>(&system, &*system)
        }
        Peer::Batched { workers } => {
            let system = batched::System::start(site, installation, &bench.workload, workers)?;
            bench.run::<batched::Session>(&system.shop, &system)
        }
    }
}
