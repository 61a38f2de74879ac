//! Every test, in an order that keeps the machine busy and leaves the timed ones their cores and disk.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::stages::{self, side_by_side};
use crate::{cargo, cargo_program, python, root, sdk};

/// Any other choice of packages unifies other features, and replaces `ledgerline` under the tests that run it.
const REAL: &str = "--workspace --exclude ledgerline-sim";
/// This profile keeps every assertion, and is several times quicker than the tests' own.
const SIMULATED: &str = "--profile sim --package ledgerline-sim";
/// The programs of tests that have a stage of their own.
const APART: [&str; 4] = ["cluster", "chaos", "chaos_five", "chaos_twelve"];

pub fn build() -> Result<()> {
    side_by_side(&[
        ("building the Rust tests", &|| cargo(&format!("build -q {REAL} --all-targets"), &[])),
        ("building the simulator", &|| cargo(&format!("build -q {SIMULATED} --all-targets"), &[])),
    ])
}

pub fn test() -> Result<()> {
    build()?;
    python::is_set_up_for("tests in Python")?;
    side_by_side(&[("simulated tests", &simulated), ("tests on real processes", &real)])
}

/// The simulator keeps its own time, so it takes only the cores that nothing else wants.
fn simulated() -> Result<()> {
    let mut command = Command::new("chrt");
    command.args(["--idle", "0"]).arg(cargo_program()).args(["test", "--no-fail-fast"]);
    let status = stages::status(command.args(SIMULATED.split(' ')).current_dir(root()));
    ensure!(status.context("running chrt, of util-linux")?.success(), "a test failed");
    Ok(())
}

fn real() -> Result<()> {
    let rust = |targets: &str| cargo(&format!("test {REAL} --no-fail-fast {targets}"), &[]);
    let units = || rust(&format!("--lib --bins {}", other_programs()?)).and(rust("--doc"));
    let shared = side_by_side(&[
        ("unit tests", &units),
        ("cluster tests", &|| rust("--test cluster")),
        ("Python tests", &python::test_all),
        ("other versions of Python", &python::test_other_versions),
        ("conformance", &|| sdk::build().and_then(|()| sdk::conform(&[]))),
    ]);
    // These hold clusters to the five seconds under load, so nothing else may keep the disk busy.
    shared.and(side_by_side(&[
        ("chaos", &|| rust("--test chaos")),
        ("chaos in groups of five", &|| rust("--test chaos_five")),
        ("chaos in groups of twelve", &|| rust("--test chaos_twelve")),
    ]))
}

/// Cargo's options for the programs of tests that no other stage runs.
fn other_programs() -> Result<String> {
    #[derive(Deserialize)]
    struct Workspace {
        packages: Vec<Package>,
    }
    #[derive(Deserialize)]
    struct Package {
        name: String,
        targets: Vec<Target>,
    }
    #[derive(Deserialize)]
    struct Target {
        name: String,
        kind: Vec<String>,
    }

    let mut metadata = Command::new(cargo_program());
    metadata.args(["metadata", "--no-deps", "--format-version=1"]).current_dir(root());
    let Workspace { packages } = serde_json::from_slice(&metadata.output()?.stdout)?;
    let targets =
        packages.iter().filter(|it| it.name != "ledgerline-sim").flat_map(|it| &it.targets);
    let programs = targets.filter(|it| it.kind == ["test"] && !APART.contains(&it.name.as_str()));
    Ok(Vec::from_iter(programs.map(|it| format!("--test={}", it.name))).join(" "))
}
