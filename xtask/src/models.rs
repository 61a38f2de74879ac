//! Compiles and lints the protocol's models. Each is a program of one file, outside the workspace.

use std::{path::Path, process::Command};

use anyhow::{Context, Result, ensure};

pub fn lint(root: &Path) -> Result<()> {
    for entry in root.join("testing/models").read_dir()? {
        let model = entry?.path();
        if model.extension().is_some_and(|extension| extension == "rs") {
            let status = Command::new("clippy-driver")
                .args(["--edition=2024", "--emit=metadata", "--deny=warnings", "--out-dir"])
                .args([&root.join("target/models"), &model])
                .status()
                .context("starting clippy-driver")?;
            ensure!(status.success(), "{} has errors or warnings", model.display());
        }
    }
    Ok(())
}
