//! `cargo xtask chaos`.

use std::{env, path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Parser;
use ledgerline_chaos::{Plan, Sickness, trial};
use ledgerline_local::Shape;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Break a local cluster under load, and check everything that its clients were told
#[derive(Parser)]
#[command(bin_name = "cargo xtask chaos")]
struct Args {
    /// Chooses the faults and the requests, though not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// For how long new faults begin
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// small, medium, brambleway, or like groups=6,seats=4,orders=2
    #[arg(long, default_value_t)]
    shape: Shape,
    /// Of the catalog and of each decision group: 3, or 5 to 12 [default: the shape's]
    #[arg(long)]
    coordinator_replicas: Option<usize>,
    /// The `ledgerline` command to test [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Instead, make one leader sick in these ways under the benchmark's peak (0.3 of it for a sick
    /// link), and demand that no outcome or key takes over 3 s. Wants a quiet machine
    #[arg(long, value_delimiter = ',', conflicts_with = "seconds")]
    sick: Vec<Sickness>,
    /// Instead, take the largest minority of the coordinators away, in every way in turn
    #[arg(long, conflicts_with = "sick")]
    minorities: bool,
    /// With --sick: how often to try each
    #[arg(long, default_value_t = 20)]
    tries: usize,
    /// With --sick: multiply the load, for a smaller machine
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
}

fn main() -> Result<()> {
    let Args {
        seed,
        seconds,
        shape,
        coordinator_replicas,
        binary,
        sick,
        minorities,
        tries,
        rate_scale,
    } = Args::parse();
    let plan = Plan {
        binary: binary.unwrap_or(env::current_exe()?.with_file_name("ledgerline")),
        seed: seed.unwrap_or_else(|| fastrand::u32(..).into()),
        duration: Duration::from_secs(seconds),
        shape: shape.with_coordinator_replicas(coordinator_replicas),
    };
    if minorities {
        ledgerline_chaos::run_without_minorities(&plan)
    } else if sick.is_empty() {
        ledgerline_chaos::run(&plan)
    } else {
        trial::run(&plan, &sick, tries, rate_scale)
    }
}
