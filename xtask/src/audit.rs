//! Checks `Cargo.lock` against the RustSec advisories. `.cargo/audit.toml` lists those that are dismissed.

use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{cargo, root};

pub fn run(arguments: &[String]) -> Result<()> {
    cargo("install --locked --debug --root target/tools cargo-audit@0.22.2", &[])?;
    let mut audit = Command::new(root().join("target/tools/bin/cargo-audit"));
    let status = audit.current_dir(root()).arg("audit").args(arguments).status();
    ensure!(
        status.context("starting cargo-audit")?.success(),
        "the audit did not pass. Without a network, give it a copy of the advisories: \
         --no-fetch --no-yanked --db DIRECTORY"
    );
    Ok(())
}
