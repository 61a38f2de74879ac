//! Searches for the highest rate of checkouts that Ledgerline and the batched PostgreSQL peer each carry
//! within a p99. They take turns, and each run is audited and begins with empty disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fmt, thread};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::{cargo, root};

const WORKLOAD: &str = "workloads/checkout.toml";
const WORKLOAD_RATE: f64 = 100_000.0;
/// The rate moves by this factor until one run has met the goal and one has missed it.
const STRIDE: f64 = 1.4;

#[derive(clap::Args)]
pub struct Args {
    /// Ledgerline's cluster, as for `ledgerline bench`. Its groups have three replicas [default: sized for the cores]
    #[arg(long)]
    shape: Option<String>,
    /// The goal, for those who buy and for those who are refused
    #[arg(long, value_name = "MS", default_value_t = 50.0)]
    p99: f64,
    /// Of each system
    #[arg(long, value_name = "N", default_value_t = 6)]
    runs: usize,
    /// The checkouts a second to offer first [default: 5,000 for each core]
    #[arg(long, value_name = "RATE")]
    from: Option<f64>,
    /// The same for PostgreSQL alone
    #[arg(long, value_name = "RATE")]
    peer_from: Option<f64>,
    /// How many batches PostgreSQL has under way [default: one for each of the servers' cores]
    #[arg(long, value_name = "N")]
    peer_workers: Option<u8>,
    /// Multiply the length of a run, which is timed for 9 s
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    time_scale: f64,
}

struct System {
    name: &'static str,
    program: &'static str,
    arguments: Vec<String>,
    first_rate: f64,
    runs: Vec<Run>,
}

struct Run {
    rate: f64,
    meets_goal: bool,
    phase: Phase,
}

#[derive(Deserialize)]
struct Phase {
    offered_per_s: f64,
    bought_per_s: f64,
    gave_up: u64,
    p99_ms: Waits,
    per_checkout: Cost,
    generator_late_p99_ms: f64,
}

#[derive(Deserialize)]
struct Waits {
    bought: f64,
    refused: f64,
}

#[derive(Deserialize)]
struct Cost {
    servers_cpu_us: f64,
    generator_cpu_us: f64,
    written_bytes: f64,
}

pub fn run(args: &Args) -> Result<()> {
    // Built apart, so that the peer's dependencies add no feature to Ledgerline's.
    cargo("build --release --quiet -p ledgerline-peer", &[])?;
    cargo("build --release --quiet -p ledgerline", &[])?;
    let out = root().canonicalize()?.join("target/sweep");
    fs::create_dir_all(&out)?;
    let (mut systems, disk_before) = (systems(args)?, disk_bytes_per_s()?);
    println!("CPU time (servers+generator) and bytes written are for one purchase.");
    println!("            offered   bought  p99 ms  late  CPU us  bytes");
    for number in 1..=args.runs {
        let seed = fastrand::u32(..);
        for system in &mut systems {
            let run = system.measure(args, seed, &out.join(format!("{}-{number}", system.name)))?;
            println!("{} {run}", system.name);
            system.runs.push(run);
        }
    }
    let disk = [disk_before, disk_bytes_per_s()?];
    let [before, after] = disk.map(|it| it / 1e6);
    println!("Every audit passed. The reports are in {}.", out.display());
    println!(
        "The disk synced {before:.0} MB/s before, and {after:.0} after. Within {} ms:",
        args.p99
    );
    for system in &systems {
        let Some(run @ Run { phase, .. }) = system.best() else {
            println!("{} none", system.name);
            continue;
        };
        let share = phase.offered_per_s * phase.per_checkout.written_bytes / disk[0].max(disk[1]);
        println!("{} {run}  {:.0}% of the disk", system.name, 100.0 * share);
    }
    Ok(())
}

/// PostgreSQL goes first, so that nobody waits long to hear that it is missing.
fn systems(args: &Args) -> Result<[System; 2]> {
    let cores = thread::available_parallelism()?.get();
    let shape = args.shape.clone().unwrap_or_else(|| {
        let [groups, seats, payments, orders] = [4, 5, 8, 3].map(|it| (it * cores / 32).max(1));
        format!("groups={groups},seats={seats},payments={payments},orders={orders}")
    });
    let first_rate = args.from.unwrap_or(5_000.0 * cores as f64);
    let workers = args.peer_workers.map(|it| format!("--workers={it}"));
    Ok([
        System {
            name: "PostgreSQL",
            program: "ledgerline-peer",
            arguments: workers.into_iter().chain(["--batched".into()]).collect(),
            first_rate: args.peer_from.unwrap_or(first_rate),
            runs: Vec::new(),
        },
        System {
            name: "Ledgerline",
            program: "ledgerline",
            arguments: vec![
                "bench".into(),
                format!("--shape={shape}"),
                "--coordinator-replicas=3".into(),
                format!("--generator-cores={}", cores / 4),
            ],
            first_rate,
            runs: Vec::new(),
        },
    ])
}

impl System {
    /// A run that breaks or fails its audit ends the sweep.
    fn measure(&self, args: &Args, seed: u32, stem: &Path) -> Result<Run> {
        let tried = Vec::from_iter(self.runs.iter().map(|it| (it.rate, it.meets_goal)));
        let rate = next_rate(&tried).unwrap_or(self.first_rate);
        let [json, log] = ["json", "log"].map(|ending| stem.with_extension(ending));
        let output = File::create(&log)?;
        let status =
            Command::new(env::current_exe()?.with_file_name("../release").join(self.program))
                .args(&self.arguments)
                .arg(root().join(WORKLOAD))
                .arg(format!("--rate-scale={}", rate / WORKLOAD_RATE))
                .arg(format!("--time-scale={}", args.time_scale))
                .arg(format!("--set=seed={seed}"))
                .arg(format!("--json={}", json.display()))
                .stdout(output.try_clone()?)
                .stderr(output)
                .status()?;
        ensure!(status.success(), "{} failed:\n{}", self.name, fs::read_to_string(&log)?);
        let report: serde_json::Value = serde_json::from_slice(&fs::read(json)?)?;
        let phase = Phase::deserialize(&report["phases"][1]).context("too few buyers came")?;
        Ok(Run { rate, meets_goal: phase.p99_ms() <= args.p99, phase })
    }

    fn best(&self) -> Option<&Run> {
        // The search never goes below a rate that met the goal.
        self.runs.iter().rfind(|it| it.meets_goal)
    }
}

/// Takes each rate so far, and whether it met the goal.
fn next_rate(tried: &[(f64, bool)]) -> Option<f64> {
    let last = |wanted| tried.iter().rfind(|it| it.1 == wanted).map(|it| it.0);
    match (last(true), last(false)) {
        (Some(met), Some(missed)) => Some(met.midpoint(missed)),
        (Some(met), None) => Some(met * STRIDE),
        (None, missed) => missed.map(|it| it / STRIDE),
    }
}

impl Phase {
    fn p99_ms(&self) -> f64 {
        if self.gave_up > 0 { f64::INFINITY } else { self.p99_ms.bought.max(self.p99_ms.refused) }
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate, phase, .. } = self;
        let Phase { bought_per_s: bought, generator_late_p99_ms: late, per_checkout: cost, .. } =
            phase;
        let [servers, generator, bytes] =
            [cost.servers_cpu_us, cost.generator_cpu_us, cost.written_bytes]
                .map(|it| it * phase.offered_per_s / bought);
        let (p99, cpu) = (phase.p99_ms(), format!("{servers:.0}+{generator:.0}"));
        write!(f, "{rate:>8.0} {bought:>8.0} {p99:>7.1} {late:>5.1} {cpu:>7} {bytes:>6.0}")
    }
}

/// The most that the disk under `$TMPDIR` can make durable: several writers, each syncing large pieces of random bytes.
fn disk_bytes_per_s() -> Result<f64> {
    const WRITERS: usize = 8;
    const PIECE_BYTES: u64 = 4 << 20;
    const FILE_BYTES: u64 = 128 << 20;
    const LENGTH: Duration = Duration::from_secs(3);
    let began = Instant::now();
    let write = || {
        let (file, mut piece, mut written) =
            (tempfile::tempfile()?, vec![0; PIECE_BYTES as usize], 0);
        fastrand::fill(&mut piece);
        while began.elapsed() < LENGTH {
            file.write_all_at(&piece, written % FILE_BYTES)?;
            file.sync_data()?;
            written += PIECE_BYTES;
        }
        Ok(written)
    };
    let written: Result<u64> = thread::scope(|scope| {
        let writers = [(); WRITERS].map(|()| scope.spawn(write));
        writers.into_iter().map(|it| it.join().expect("writing does not panic")).sum()
    });
    Ok(written? as f64 / began.elapsed().as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_on_a_limit_from_either_side() {
        for first in [50.0, 99.0, 200.0] {
            let mut tried = Vec::new();
            for _ in 0..8 {
                let rate = next_rate(&tried).unwrap_or(first);
                tried.push((rate, rate <= 100.0));
            }
            assert!(tried.iter().rfind(|it| it.1).unwrap().0 > 97.0, "{tried:?}");
        }
    }
}
