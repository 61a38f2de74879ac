//! A search for collapses: many short runs of random workloads on real processes, each with a burst
//! far beyond what its cluster can serve, and no faults.
//!
//! A seed decides a [`Scenario`]. `ledgerline bench` runs it on a few cores of its own, and its
//! report gives the [`Verdict`].

mod scenario;
mod verdict;

use std::fs::{self, File};
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use self::scenario::Scenario;
use self::verdict::{Failure, Verdict};
use crate::{cargo, root};

/// Each run has this many cores: half for the nodes, and half for the generator, which cannot offer
/// a burst on fewer. See `journal/fencing-the-generator.md`.
const RUN_CORES: usize = 6;
/// About four times what a run takes. A cluster that has collapsed may never get through its audit.
const TIME_LIMIT: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
pub struct Args {
    /// How many workloads to try [default: 200, or 1 with --seed]
    #[arg(long, value_name = "N")]
    runs: Option<u64>,
    /// The first workload's seed. The others follow it [default: 1]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// How many runs go side by side, each on six cores [default: as many as fit]
    #[arg(long, value_name = "J")]
    jobs: Option<usize>,
    /// Run the nodes from another build of `ledgerline`
    #[arg(long, value_name = "PATH")]
    node_binary: Option<PathBuf>,
}

struct Search {
    /// Has a directory for each seed that failed.
    dir: PathBuf,
    generator: PathBuf,
    node_binary: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let fit = thread::available_parallelism()?.get() / RUN_CORES;
    ensure!(fit > 0, "the search needs {RUN_CORES} cores");
    let jobs = args.jobs.unwrap_or(fit);
    ensure!((1..=fit).contains(&jobs), "this machine has cores for 1 to {fit} jobs");
    let first = args.seed.unwrap_or(1);
    let seeds = first..first + args.runs.unwrap_or(if args.seed.is_some() { 1 } else { 200 });
    let search = Search::prepare(args.node_binary.as_deref())?;

    let (next, began) = (AtomicU64::new(first), Instant::now());
    let job = |number| {
        keep_to_cores(number * RUN_CORES..(number + 1) * RUN_CORES)?;
        let mine = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let mine = mine.take_while(|seed| seeds.contains(seed));
        mine.map(|seed| Ok((seed, search.try_seed(seed)?))).collect::<Result<Vec<_>>>()
    };
    let by_job: Result<Vec<_>> = thread::scope(|scope| {
        let jobs: Vec<_> = (0..jobs).map(|number| scope.spawn(move || job(number))).collect();
        jobs.into_iter().map(|job| job.join().expect("a job does not panic")).collect()
    });
    let mut verdicts: Vec<_> = by_job?.into_iter().flatten().collect();
    verdicts.sort_by_key(|(seed, _)| *seed);
    search.conclude(&verdicts, began.elapsed())
}

impl Search {
    fn prepare(node_binary: Option<&Path>) -> Result<Self> {
        cargo("build --release -p ledgerline", &[])?;
        let target = std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into());
        let target = root().canonicalize()?.join(target);
        let dir = target.join("search");
        fs::create_dir_all(&dir)?;
        // A link of its own, so that a build during the search does not change what is tested.
        let generator = dir.join(format!("ledgerline-{}", std::process::id()));
        fs::hard_link(target.join("release/ledgerline"), &generator)?;
        let node_binary = path::absolute(node_binary.unwrap_or(&generator))?;
        Ok(Self { dir, generator, node_binary })
    }

    /// Keeps the workload, the report and the nodes' logs if the run fails.
    fn try_seed(&self, seed: u64) -> Result<Verdict> {
        let (scenario, dir) = (Scenario::new(seed), self.dir.join(seed.to_string()));
        let _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(&dir)?;
        fs::write(dir.join("workload.toml"), scenario.to_string())?;

        let (cluster, began) = (tempfile::tempdir()?, Instant::now());
        let verdict = self.bench(&scenario, &dir, cluster.path())?;
        println!("seed {seed:>4}, {:3.0} s: {verdict}", began.elapsed().as_secs_f64());
        if verdict.failures.is_empty() {
            fs::remove_dir_all(&dir)?;
            return Ok(verdict);
        }
        for log in fs::read_dir(cluster.path().join("logs")).into_iter().flatten().flatten() {
            fs::copy(log.path(), dir.join(log.file_name()))?;
        }
        Ok(verdict)
    }

    fn bench(&self, scenario: &Scenario, dir: &Path, cluster: &Path) -> Result<Verdict> {
        let output = File::create(dir.join("output"))?;
        let mut command = Command::new(&self.generator);
        command.args([
            "bench",
            "workload.toml",
            "--json",
            "report.json",
            "--shape",
            scenario.shape,
        ]);
        command.arg(format!("--generator-cores={}", RUN_CORES / 2));
        command.arg("--dir").arg(cluster).arg("--node-binary").arg(&self.node_binary);
        command.current_dir(dir).env("LEDGERLINE_RUNTIME_DIR", cluster);
        let mut bench = command.stdout(output.try_clone()?).stderr(output).spawn()?;

        let deadline = Instant::now() + TIME_LIMIT;
        while bench.try_wait()?.is_none() {
            if Instant::now() > deadline {
                // The nodes exit when the process that started them does.
                bench.kill()?;
            }
            thread::sleep(Duration::from_millis(100));
        }
        match fs::read(dir.join("report.json")) {
            Ok(report) => Verdict::of(&report).context("reading a report"),
            Err(_) => Ok(Verdict::without_report()),
        }
    }

    fn conclude(&self, verdicts: &[(u64, Verdict)], took: Duration) -> Result<()> {
        let overloaded = verdicts.iter().filter(|(_, verdict)| verdict.was_overloaded()).count();
        let (runs, minutes) = (verdicts.len(), took.as_secs_f64() / 60.0);
        println!("\n{runs} runs in {minutes:.1} minutes. The burst overloaded {overloaded}.");
        for failure in Failure::ALL {
            let failed = verdicts.iter().filter(|(_, verdict)| verdict.failures.contains(&failure));
            let seeds: Vec<_> = failed.map(|(seed, _)| *seed).collect();
            if !seeds.is_empty() {
                println!("{failure} in {}: seeds {seeds:?}", seeds.len());
            }
        }
        let failed = verdicts.iter().filter(|(_, verdict)| !verdict.failures.is_empty()).count();
        ensure!(
            failed == 0,
            "{failed} failed. Each has its workload, report and logs in {}/SEED, and is repeated \
             by `cargo xtask search --seed SEED`",
            self.dir.display()
        );
        Ok(())
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.generator);
    }
}

/// Keeps this thread, and the processes that it starts, to these of the cores that it may use.
#[cfg(target_os = "linux")]
fn keep_to_cores(ranks: std::ops::Range<usize>) -> Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let (all, mut own) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
    cores.skip(ranks.start).take(ranks.len()).for_each(|core| own.set(core));
    Ok(sched_setaffinity(None, &own)?)
}

#[cfg(not(target_os = "linux"))]
fn keep_to_cores(_: std::ops::Range<usize>) -> Result<()> {
    Ok(())
}
