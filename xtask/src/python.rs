//! The tests and lints that need Python. Without their tools they are skipped, and say so.

use std::{env, path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};

use crate::root;

pub fn set_up() -> Result<()> {
    run(&mut Command::new("python3"), "-m venv .venv")?;
    run(
        &mut Command::new(python()),
        "-m pip install -q --no-warn-script-location -r tests/requirements.txt",
    )
}

/// Tests the `ledgerline` that was built last. `cargo test` builds one too.
pub fn test(arguments: &[String]) -> Result<()> {
    if !is_set_up("tests of the Python client, the console, the alerts and the documents")? {
        return Ok(());
    }
    let mut pytest = Command::new(python());
    pytest.env("LEDGERLINE_BINARY", env::current_exe()?.with_file_name("ledgerline"));
    run(pytest.args(["-m", "pytest"]).args(arguments), "")
}

pub fn lint() -> Result<()> {
    if !is_set_up("Python lints")? {
        return Ok(());
    }
    let lints = ["-m ruff format --check", "-m ruff check", "-m mypy"];
    lints.into_iter().try_for_each(|lint| run(&mut Command::new(python()), lint))
}

fn is_set_up(what: &str) -> Result<bool> {
    // A failed `setup` can leave an interpreter without the packages.
    let found = python().with_file_name("pytest").exists();
    if !found {
        ensure!(env::var_os("LEDGERLINE_REQUIRE_TOOLS").is_none(), "run `cargo xtask setup` first");
        eprintln!("\nSKIPPED: the {what}.\nThey need Python 3.10, and `cargo xtask setup` once.\n");
    }
    Ok(found)
}

fn python() -> PathBuf {
    root().join(".venv/bin/python")
}

fn run(command: &mut Command, words: &str) -> Result<()> {
    let status = command.current_dir(root()).args(words.split_whitespace()).status();
    ensure!(status.context("starting Python")?.success(), "{command:?} failed");
    Ok(())
}
