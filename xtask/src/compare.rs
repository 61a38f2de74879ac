//! Runs one workload on the PostgreSQL peer and then on Ledgerline, each with its own command,
//! and prints the two reports side by side.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::{cargo, root};

#[derive(clap::Args)]
pub struct Args {
    /// A workload file, as workloads/FORMAT.md describes
    workload: PathBuf,
    /// Ledgerline's cluster, as for `ledgerline bench`
    #[arg(long, default_value = "medium")]
    shape: String,
    /// Multiply the rates of buyers and of reads
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    rate_scale: f64,
    /// The same for PostgreSQL alone [default: --rate-scale]
    #[arg(long, value_name = "X")]
    peer_rate_scale: Option<f64>,
    /// Multiply the length of every phase
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    time_scale: f64,
    /// Use this many accounts instead of the workload's
    #[arg(long, value_name = "N")]
    accounts: Option<u32>,
}

/// A label, a JSON pointer, and how many decimals to show.
type Figure = (&'static str, &'static str, usize);

const OF_A_PHASE: [Figure; 10] = [
    ("offered/s", "/offered_per_s", 0),
    ("bought/s", "/bought_per_s", 0),
    ("bought p50, ms", "/p50_ms/bought", 1),
    ("bought p99, ms", "/p99_ms/bought", 1),
    ("refused p99, ms", "/p99_ms/refused", 1),
    ("racers p99, ms", "/p99_ms/racers", 1),
    ("reads p99, ms", "/p99_ms/reads", 1),
    ("worst second p99, ms", "/worst_second_p99_ms", 1),
    ("gave up", "/gave_up", 0),
    ("generator late p99, ms", "/generator_late_p99_ms", 1),
];

pub fn run(args: &Args) -> Result<()> {
    let out = root().canonicalize()?.join("target/compare");
    fs::create_dir_all(&out)?;
    let measure = |name: &str, words: &str, rate_scale: f64| -> Result<Value> {
        let [json, html] = ["json", "html"].map(|ending| out.join(name).with_extension(ending));
        let _ = fs::remove_file(&json);
        let mut arguments = vec![
            std::path::absolute(&args.workload)?.display().to_string(),
            format!("--rate-scale={rate_scale}"),
            format!("--time-scale={}", args.time_scale),
            format!("--json={}", json.display()),
            format!("--html={}", html.display()),
        ];
        arguments.extend(args.accounts.map(|accounts| format!("--accounts={accounts}")));
        let ran = cargo(words, &arguments);
        // A run whose audit failed still has a report to show.
        if !json.exists() {
            ran?;
        }
        Ok(serde_json::from_slice(&fs::read(json)?)?)
    };
    // PostgreSQL goes first, so that nobody waits long to hear that it is missing.
    let peer_rate_scale = args.peer_rate_scale.unwrap_or(args.rate_scale);
    let peer = measure("postgresql", "run --release -p ledgerline-peer --", peer_rate_scale)?;
    let bench = format!("run --release -- bench --shape={}", args.shape);
    let reports = [&measure("ledgerline", &bench, args.rate_scale)?, &peer];

    println!();
    row("", ["Ledgerline", "PostgreSQL"].map(String::from));
    for index in 0..peer["phases"].as_array().map_or(0, Vec::len) {
        let phases = reports.map(|report| &report["phases"][index]);
        if phases[0]["warmup"] == false {
            println!("Phase {}, {} s", index + 1, phases[0]["length_s"]);
            OF_A_PHASE.into_iter().for_each(|figure| figure_row(figure, phases));
            row("  cores, with the generator", phases.map(cores));
        }
    }
    println!("The whole run");
    figure_row(("loading, s", "/load_s", 1), reports);
    row("  audit", reports.map(|report| report["audit"].as_str().unwrap_or("-").into()));
    println!(
        "\nPostgreSQL keeps one copy and has no snapshot across its servers: see \
         docs/postgres-peer.md.\nThe full reports are in {}.",
        out.display()
    );
    ensure!(reports.iter().all(|report| report["audit"] == "passed"), "an audit failed");
    Ok(())
}

/// Leaves out a figure that neither system has.
fn figure_row((label, pointer, decimals): Figure, of: [&Value; 2]) {
    let figures = of.map(|value| value.pointer(pointer).and_then(Value::as_f64));
    let text = |figure| match figure {
        None => "-".into(),
        Some(f64::MAX) => "infinite".into(),
        Some(figure) => format!("{figure:.decimals$}"),
    };
    if figures != [None; 2] {
        row(&format!("  {label}"), figures.map(text));
    }
}

fn cores(phase: &Value) -> String {
    let by_role = phase["cores"].as_object().into_iter().flat_map(|cores| cores.values());
    format!("{:.1}", by_role.filter_map(Value::as_f64).sum::<f64>())
}

fn row(label: &str, [ours, theirs]: [String; 2]) {
    println!("{label:<28}{ours:>12}{theirs:>12}");
}
