//! The peer: Ledgerline's benchmark and audit, run against two-phase commit over three
//! PostgreSQL servers. `docs/postgres-peer.md` says how it is tuned and what it does not promise.
//!
//! A checkout goes from [`target`] to the [`coordinator`], which sends the SQL of [`schema`] to
//! each [`store`] and writes its [`decisions`]. [`postgres`] runs one server, and [`system`] all
//! of it together.

mod coordinator;
mod decisions;
mod postgres;
mod schema;
mod store;
mod system;
mod target;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use ledgerline_bench::{Bench, Overrides, Part, Workload};

use crate::{postgres::Installation, system::System, target::Session};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Start three PostgreSQL servers in a temporary directory, then load, run and audit a workload.
/// Exits with 0 only on a clean audit
#[derive(Parser)]
struct Args {
    /// A workload file, as workloads/FORMAT.md describes
    workload: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
    /// Write the report as JSON
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// Write the report as one HTML file, with charts
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
}

fn main() -> Result<()> {
    let Args { workload, overrides, json, html } = Args::parse();
    let (title, workload) = Workload::read(&workload, &overrides)?;
    let installation = Installation::find()?;

    eprintln!("starting three servers of {}", installation.version);
    let system = System::start(installation, workload.buyers())?;
    system.clean_up_on_interrupt();
    let bench = Bench { title, workload, overrides, run: "peer".into(), part: Part::WHOLE };
    let report = bench.run::<Session>(&system, &*system);
    system.remove();
    report?.publish(json.as_deref(), html.as_deref())
}
