//! `ledgerline demo`: the benchmark in miniature, with a leader killed in the middle.

use std::path::PathBuf;

use anyhow::Result;
use ledgerline_bench::{Overrides, Workload, ledgerline::Cluster};
use ledgerline_local::Shape;

use crate::bench::start_cluster;

const WORKLOAD: &str = include_str!("../../../workloads/demo.toml");
const FAULTS: [&str; 2] = ["8s:kill:decision-0", "13s:restart"];

const PLAN: &str = "\
Ledgerline demo: a ticket sale on twelve local processes, in under a minute.

Each checkout takes seats from one store, pays in a second and writes an order to a third,
all or nothing. A thousand buyers arrive each second, and every three seconds 500 more race
for one block of 100 seats. Midway, a leading coordinator is killed with commits in flight.
Then an audit compares the three stores with what every buyer was told, kills every node,
and compares again.
";

/// Start a small cluster, run an on-sale with a race, kill a leader midway, and audit it all
#[derive(clap::Args)]
pub struct Args {
    /// Also write the report as one HTML file, with charts
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    println!("{PLAN}");
    let overrides = Overrides::default();
    let workload = Workload::parse(WORKLOAD, &overrides)?;
    let faults = FAULTS.into_iter().map(str::parse).collect::<Result<_>>()?;
    let local = start_cluster(&std::env::current_exe()?, &Shape::Small, &workload, None, false)?;
    let report = Cluster::ours(&local, faults).bench("demo.toml".into(), workload, overrides)?;
    report.publish(None, args.html.as_deref())
}
