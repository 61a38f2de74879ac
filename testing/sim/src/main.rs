//! `cargo xtask sim`: runs one seed, or many.

use std::hash::{BuildHasher, RandomState};
use std::num::NonZero;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use ledgerline_sim::{
    FIRST_WIDE_SEED, Story, TRACING, group_size, probes, runner, seeds_of_all_sizes,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the whole cluster on a simulated network, disk and clock, and checks every promise.
#[derive(Parser)]
#[command(name = "cargo xtask sim")]
struct Args {
    /// Run this seed alone. It goes the same way every time.
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    seed: Option<u64>,
    /// The stories that each seed tells.
    #[arg(long, value_delimiter = ',', default_values_t = Story::ROUTINE)]
    story: Vec<Story>,
    /// Tell all the stories.
    #[arg(long, conflicts_with = "story")]
    every_story: bool,
    /// Print every message, job and fault of that seed.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// How many seeds to run. A third as many again are run with groups of five coordinators, and a few with more.
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    seeds: u64,
    /// The first of them [default: a fresh one].
    #[arg(long, value_name = "SEED")]
    first: Option<u64>,
    /// Leave these out, since they show known issues.
    #[arg(long, value_name = "SEED", value_delimiter = ',', conflicts_with = "seed")]
    except: Vec<u64>,
    /// Run only seeds whose groups have all twelve coordinators, and so make parcels.
    #[arg(long, conflicts_with = "seed")]
    twelve: bool,
    /// How many run at once [default: one on each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop after this many have failed.
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    failures: usize,
}

fn main() -> Result<()> {
    let mut args = Args::parse();
    if args.every_story {
        args.story = Story::value_variants().into();
    }
    let Some(seed) = args.seed else { return run_many(&args) };
    TRACING.set(args.trace);
    for &story in &args.story {
        let sim = runner::caught(|| story.tell(seed))
            .with_context(|| format!("seed {seed}, story {story}"))?;
        let (requests, fingerprint) = (sim.history.calls.len(), sim.cluster.fingerprint());
        println!(
            "seed {seed}, story {story}, passed: {requests} requests in {:.1?}, {fingerprint}",
            sim.now()
        );
    }
    Ok(())
}

fn run_many(args: &Args) -> Result<()> {
    let first = args.first.unwrap_or_else(|| RandomState::new().hash_one(()) % 1_000_000_000_000);
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    println!("{} seeds from {first}, on {threads} threads", args.seeds);
    let started = Instant::now();
    let of_twelve = (FIRST_WIDE_SEED + first..).filter(|&seed| group_size(seed) == 12);
    let mut seeds: Vec<u64> = match args.twelve {
        true => of_twelve.take(args.seeds as usize).collect(),
        false => seeds_of_all_sizes(first..first + args.seeds),
    };
    seeds.retain(|seed| !args.except.contains(seed));
    let report = runner::run_seeds(&seeds, &args.story, threads, args.failures);

    let mut unreached = probes::left_to_stories()?;
    unreached.retain(|name| !report.probes.contains_key(&**name));
    for (name, runs) in &report.probes {
        println!("{runs:>8} runs: {name}");
    }
    for name in &unreached {
        println!("   NOT REACHED: {name}");
    }
    for (story, (runs, wholly)) in &report.checked {
        println!(
            "{story}: the whole history was checked in {wholly} of the {runs} runs that passed"
        );
    }
    for ((seed, story), failure) in &report.failures {
        println!("\nseed {seed} --story {story} FAILED: {failure}");
    }
    println!(
        "\n{} runs passed and {} failed in {:.0?}: {:.1} simulated hours, {} requests, {} acknowledged commits",
        report.passed,
        report.failures.len(),
        started.elapsed(),
        report.simulated.as_secs_f64() / 3600.0,
        report.requests,
        report.commits,
    );
    ensure!(
        report.failures.is_empty(),
        "replay one with `cargo xtask sim --seed N --story S --trace`"
    );
    unreached.retain(|name| probes::is_due(name, &args.story, args.seeds));
    ensure!(unreached.is_empty(), "these probes were not reached: {unreached:?}");
    Ok(())
}
