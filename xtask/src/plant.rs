//! Shows that the tests bite: plants a known mistake, and demands that a test fails.
//!
//! A mistake is a few replacements of text, described in `testing/planted`. They are made in a
//! scratch copy of the tree with a target directory of its own, so no real build can contain one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mistake {
    about: String,
    caught_by: Catcher,
    #[serde(rename = "edit")]
    edits: Vec<Edit>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Catcher {
    /// One of the simulator's seeds from 0 up to this.
    Seeds(u64),
    /// The same for its `rush` story, which `Seeds` leaves out.
    RushSeeds(u64),
    /// And for `archive`.
    ArchiveSeeds(u64),
    /// The simulator's scripted test of this name.
    Test(String),
    /// The opening of the cluster of this name in `testing/saved`, such as `f7c2f21-killed`.
    Saved(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    /// Must occur exactly once. White space is ignored, so formatting cannot break it.
    find: String,
    replace: String,
}

/// Plants the named mistakes, or else every one, one at a time.
pub fn run(root: &Path, names: &[String]) -> Result<()> {
    let mut mistakes = load(root)?;
    if let Some(unknown) = names.iter().find(|name| !mistakes.contains_key(*name)) {
        bail!("no mistake is called {unknown}; there are {:?}", Vec::from_iter(mistakes.keys()));
    }
    mistakes.retain(|name, _| names.is_empty() || names.contains(name));
    let scratch = root.join("target/planted");

    // A test that fails anyway would show nothing.
    copy_sources(root, &scratch)?;
    let catchers = BTreeSet::from_iter(mistakes.values().map(|mistake| &mistake.caught_by));
    let most_seeds = catchers.iter().rfind(|catcher| matches!(catcher, Catcher::Seeds(_)));
    for catcher in catchers.iter().filter(|catcher| Some(*catcher) >= most_seeds) {
        if let Some(failure) = catcher.run(&scratch)? {
            bail!("this fails with nothing planted:\n{failure}");
        }
    }

    let mut missed = Vec::new();
    for (name, mistake) in &mistakes {
        println!("\n{name}: {}", mistake.about.trim());
        copy_sources(root, &scratch)?;
        for edit in &mistake.edits {
            fs::write(scratch.join(&edit.file), edit.apply(&scratch)?)?;
        }
        match mistake.caught_by.run(&scratch).with_context(|| format!("planting {name}"))? {
            Some(failure) => println!("  CAUGHT by {failure:.400}"),
            None => {
                println!("  MISSED");
                missed.push(name);
            }
        }
    }
    ensure!(missed.is_empty(), "no test caught {missed:?}");
    println!("\nall {} caught", mistakes.len());
    Ok(())
}

/// Checks that every mistake can still be planted. Builds nothing.
pub fn lint(root: &Path) -> Result<()> {
    for (name, mistake) in load(root)? {
        for edit in mistake.edits {
            edit.apply(root).with_context(|| format!("update testing/planted/{name}.toml"))?;
        }
    }
    Ok(())
}

fn load(root: &Path) -> Result<BTreeMap<String, Mistake>> {
    let mut mistakes = BTreeMap::new();
    for entry in root.join("testing/planted").read_dir()? {
        let path = entry?.path();
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let mistake = toml::from_str(&fs::read_to_string(&path)?).context(name.clone())?;
        mistakes.insert(name, mistake);
    }
    Ok(mistakes)
}

impl Edit {
    /// The file's text with the edit made.
    fn apply(&self, root: &Path) -> Result<String> {
        let mut text = fs::read_to_string(root.join(&self.file))?;
        let (places, solid): (Vec<_>, Vec<_>) =
            text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).unzip();
        let wanted = Vec::from_iter(self.find.bytes().filter(|byte| !byte.is_ascii_whitespace()));
        let windows = solid.windows(wanted.len()).enumerate();
        let found = Vec::from_iter(windows.filter(|(_, window)| *window == wanted));
        let [(at, _)] = found[..] else {
            bail!("{} has {} of `{}`", self.file.display(), found.len(), self.find.trim());
        };
        text.replace_range(places[at]..=places[at + wanted.len() - 1], &self.replace);
        Ok(text)
    }
}

impl Catcher {
    /// How it failed, if it did. Code that does not build is an error, not a catch.
    fn run(&self, tree: &Path) -> Result<Option<String>> {
        let (words, rest) = match self {
            Self::Seeds(count) => ("run", format!("-- --first 0 --seeds {count} --failures 1")),
            Self::RushSeeds(count) => {
                ("run", format!("-- --first 0 --seeds {count} --failures 1 --story rush"))
            }
            Self::ArchiveSeeds(count) => {
                ("run", format!("-- --first 0 --seeds {count} --failures 1 --story archive"))
            }
            Self::Test(name) => ("test", format!("--test scripted -- --exact {name}")),
            Self::Saved(name) => return open_saved(tree, name),
        };
        let output = Command::new(crate::cargo_program())
            .args([words, "--quiet", "--profile", "sim", "--package", "ledgerline-sim"])
            .args(rest.split(' '))
            .current_dir(tree)
            .env("CARGO_TARGET_DIR", tree.join("target"))
            .env("CARGO_INCREMENTAL", "1")
            .env("RUST_BACKTRACE", "0")
            .output()?;
        let printed = String::from_utf8_lossy(&output.stdout);
        let between = |start, end| printed.split_once(start)?.1.split(end).next();
        let failure = match self {
            Self::Seeds(_) | Self::RushSeeds(_) | Self::ArchiveSeeds(_) => {
                between("\nseed ", "\n\n").map(|it| format!("seed {it}"))
            }
            Self::Test(name) | Self::Saved(name) => {
                between(" stdout ----", "\nfailures:").map(|it| format!("{name}: {it}"))
            }
        };
        let has_passed = output.status.success() && !printed.contains("running 0 tests");
        ensure!(
            has_passed || failure.is_some(),
            "{printed}{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(failure.map(|failure| Vec::from_iter(failure.split_whitespace()).join(" ")))
    }
}

/// How the tree's `ledgerline` failed to open a saved cluster, if it did.
fn open_saved(tree: &Path, name: &str) -> Result<Option<String>> {
    let mut build = Command::new(crate::cargo_program());
    build.args(["build", "--quiet", "--package", "ledgerline"]).current_dir(tree);
    ensure!(build.env("CARGO_TARGET_DIR", tree.join("target")).status()?.success(), "no build");
    let test = format!("tests/test_saved_directories.py::test_a_saved_cluster_opens_whole[{name}]");
    let failure = crate::python::failure_of(&test, &tree.join("target/debug/ledgerline"))?;
    Ok(failure.map(|failure| format!("{name}: {failure}")))
}

fn copy_sources(root: &Path, scratch: &Path) -> Result<()> {
    fs::create_dir_all(scratch)?;
    SOURCES.iter().try_for_each(|name| mirror(&root.join(name), &scratch.join(name)))
}

/// Leaves equal files alone, so that only what changed is built again.
fn mirror(from: &Path, to: &Path) -> Result<()> {
    if from.is_file() {
        let bytes = fs::read(from)?;
        if fs::read(to).ok().as_ref() != Some(&bytes) {
            fs::write(to, bytes)?;
        }
    } else if from.is_dir() {
        fs::create_dir_all(to)?;
        for entry in from.read_dir()?.chain(to.read_dir()?) {
            let name = entry?.file_name();
            mirror(&from.join(&name), &to.join(&name))?;
        }
    } else if to.is_dir() {
        fs::remove_dir_all(to)?;
    } else if to.exists() {
        fs::remove_file(to)?;
    }
    Ok(())
}

#[test]
fn every_mistake_can_still_be_planted() -> Result<()> {
    lint(crate::root())
}
