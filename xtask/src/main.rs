//! The project's own chores, as `cargo xtask NAME`.

mod audit;
mod compare;
mod deadline;
mod documents;
mod explore;
mod models;
mod plant;
mod python;
mod same;
mod sdk;
mod search;
mod stages;
mod suite;
mod sweep;

use std::{ffi::OsString, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run every test, after installing what those in Python need
    Test(Rest),
    /// Lint, and meanwhile build what `test` and `known-issues` run
    Prepare,
    /// Run only the tests written in Python: the Python client, console, alerts and documents
    Pytest(Rest),
    /// Run only the conformance suite, which tests all five clients: `-k java` picks one
    Conformance(Rest),
    /// Time imports, reads, scans, exports and checkouts through each client and interface
    BenchClients(Rest),
    /// Bring the Go client's generated code up to date with the schema
    Generate,
    /// Run the scripts of the open bugs, and expect them to fail. Needs root
    KnownIssues(Rest),
    /// Run every script in testing/defects on a release build. Needs root, and about an hour
    Defects,
    /// Install what the tests in Python need in .venv, or bring it up to date
    Setup,
    /// Run the cluster in the deterministic simulator: --seed N, or --seeds COUNT
    Sim(Rest),
    /// Compare the simulator's fingerprints with those of a commit, and name the runs that differ
    Same(same::Args),
    /// Look for new bugs: run the simulator and the property tests on many fresh seeds
    Explore,
    /// Break real processes under load: --seed N, --seconds N, --shape S
    Chaos(Rest),
    /// Look for collapses: run random workloads, each with a burst, on real processes
    Search(search::Args),
    /// Plant known mistakes in a scratch copy, and show that a test catches each
    Plant {
        /// Files in testing/planted, without their ending [default: all]
        names: Vec<String>,
        /// Only check that every one applies and compiles, as `lint` does
        #[arg(long, conflicts_with = "names")]
        check: bool,
    },
    /// Run a workload on PostgreSQL and then on Ledgerline, and print both side by side
    Compare(compare::Args),
    /// Find the highest rates within a p99 of 50 ms, of Ledgerline and of PostgreSQL with batches
    Sweep(sweep::Args),
    /// Check the dependencies against the RustSec advisories, with `cargo audit`, which it installs
    Audit(Rest),
    /// Check formatting and lints, the documents' links and cited commits, and the planted edits
    Lint,
}

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct Rest {
    /// Passed on as they are
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<String>,
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test(rest) if rest.arguments.is_empty() => suite::test(),
        // Arguments pick out some of the Rust tests.
        Task::Test(rest) => cargo("test --workspace --no-fail-fast", &rest.arguments),
        Task::Prepare => stages::side_by_side(&[
            ("building the tests", &suite::build),
            ("building the release", &|| cargo("build --quiet --release", &[])),
            ("linting", &|| python::set_up().and_then(|()| lint())),
        ]),
        Task::Conformance(rest) => sdk::test(&rest.arguments),
        Task::BenchClients(rest) => sdk::bench(&rest.arguments),
        Task::Generate => sdk::generate(),
        Task::Pytest(rest) => {
            cargo("build --quiet", &[])?;
            python::test(&rest.arguments)
        }
        Task::KnownIssues(rest) => {
            cargo("build --release -p ledgerline", &[])?;
            python::run_scripts(&rest.arguments)
        }
        Task::Defects => {
            let earlier = Command::new(root().join("testing/defects/build-earlier.sh")).status()?;
            ensure!(earlier.success(), "the earlier release could not be built");
            cargo("build --release -p ledgerline", &[])?;
            python::run_defects()
        }
        Task::Setup => python::set_up(),
        Task::Sim(rest) => cargo("run --profile sim -p ledgerline-sim --", &rest.arguments),
        Task::Same(args) => same::run(&args),
        Task::Explore => explore::run(),
        Task::Chaos(rest) => {
            cargo("build --release -p ledgerline", &[])?;
            cargo("run --release -p ledgerline-chaos --", &rest.arguments)
        }
        Task::Search(args) => search::run(&args),
        Task::Plant { check: true, .. } => plant::lint(root()),
        Task::Plant { names, .. } => plant::run(root(), &names),
        Task::Audit(rest) => audit::run(&rest.arguments),
        Task::Compare(args) => compare::run(&args),
        Task::Sweep(args) => sweep::run(&args),
        Task::Lint => lint(),
    }
}

fn lint() -> Result<()> {
    // With a directory of their own, these wait for no build.
    let rust = || {
        cargo("fmt --all --check", &[])?;
        let options = "--quiet --locked --workspace --target-dir target/lint";
        cargo(&format!("clippy {options} --all-targets -- -D warnings"), &[])?;
        cargo(&format!("doc {options} --no-deps --document-private-items"), &[])
    };
    stages::side_by_side(&[
        ("linting Rust", &rust),
        ("linting the documents", &|| documents::lint(root())),
        ("linting the planted edits", &|| plant::lint(root())),
        ("linting the models", &|| models::lint(root())),
        ("linting the clients", &sdk::lint),
        ("linting Python", &python::lint),
    ])
}

fn cargo(words: &str, rest: &[String]) -> Result<()> {
    let mut command = Command::new(cargo_program());
    // A failed check says what was wrong. Where it was noticed is of no interest.
    command.current_dir(root()).env("RUST_LIB_BACKTRACE", "0");
    let status = stages::status(command.args(words.split(' ')).args(rest));
    ensure!(status.context("running cargo")?.success(), "`cargo {words}` failed");
    Ok(())
}

fn cargo_program() -> OsString {
    std::env::var_os("CARGO").unwrap_or("cargo".into())
}

fn root() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/.."))
}
