//! The copy of the tree in which mistakes are made.

use std::path::{Path, PathBuf};
use std::{fs, process::Command};

use anyhow::Result;

use super::mistake::Files;

/// All that a build reads.
const SOURCES: [&str; 8] = [
    "Cargo.toml",
    "Cargo.lock",
    "crates",
    "proto",
    "sdk/conformance/rust",
    "testing",
    "workloads",
    "xtask",
];

/// The environment variable that names the mistake to switch on.
pub const SWITCH: &str = "LEDGERLINE_PLANTED";

pub struct Scratch {
    root: PathBuf,
    copy: PathBuf,
    /// What every filling has in place of the tree's files.
    base: Files,
}

impl Scratch {
    pub fn of(root: &Path, base: Files) -> Self {
        Self { root: root.into(), copy: root.join("target/planted"), base }
    }

    pub fn target(&self) -> PathBuf {
        self.copy.join("target")
    }

    /// Makes it equal to the tree, except for the changed files.
    pub fn fill(&self, changed: &Files) -> Result<()> {
        fs::create_dir_all(&self.copy)?;
        SOURCES.iter().try_for_each(|name| self.mirror(Path::new(name), changed))
    }

    pub fn cargo(&self, verb: &str, words: &str) -> Command {
        let mut cargo = Command::new(crate::cargo_program());
        cargo.args([verb, "--quiet", "--message-format=short"]).args(words.split_whitespace());
        cargo.current_dir(&self.copy).env("CARGO_TARGET_DIR", self.target());
        cargo.env("CARGO_INCREMENTAL", "1").env("RUST_BACKTRACE", "0");
        cargo
    }

    /// Leaves equal files alone, so that only what changed is built again.
    fn mirror(&self, path: &Path, changed: &Files) -> Result<()> {
        let (from, to) = (self.root.join(path), self.copy.join(path));
        if from.is_file() {
            let bytes = changed
                .get(path)
                .or(self.base.get(path))
                .map_or_else(|| fs::read(from), |it| Ok(it.clone().into()))?;
            if fs::read(&to).ok().as_ref() != Some(&bytes) {
                fs::write(to, bytes)?;
            }
        } else if from.is_dir() {
            fs::create_dir_all(&to)?;
            for entry in from.read_dir()?.chain(to.read_dir()?) {
                self.mirror(&path.join(entry?.file_name()), changed)?;
            }
        } else if to.is_dir() {
            fs::remove_dir_all(to)?;
        } else if to.exists() {
            fs::remove_file(to)?;
        }
        Ok(())
    }
}
