//! The project's own chores, as `cargo xtask NAME`.

use std::{path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run every test
    Test(Rest),
    /// Run the cluster in the deterministic simulator: --seed N, or --seeds COUNT
    Sim(Rest),
    /// Check formatting and lints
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
        Task::Test(rest) => cargo("test --workspace --no-fail-fast", &rest.arguments),
        Task::Sim(rest) => cargo("run --profile sim -p ledgerline-sim --", &rest.arguments),
        Task::Lint => {
            cargo("fmt --all --check", &[])?;
            cargo("clippy --workspace --all-targets -- -D warnings", &[])
        }
    }
}

fn cargo(words: &str, rest: &[String]) -> Result<()> {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    let status = command.args(words.split(' ')).args(rest).status().context("starting cargo")?;
    ensure!(status.success(), "`cargo {words}` failed");
    Ok(())
}
