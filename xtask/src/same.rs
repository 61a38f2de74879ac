//! Shows that this tree's nodes do just what another commit's do, by the simulator's fingerprints.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{cargo_program, root};

#[derive(clap::Args)]
pub struct Args {
    /// The commit to compare with
    rev: String,
    /// How many seeds of every story to run, from 0
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    seeds: u64,
    /// Run only the scripts whose names contain this [default: all]
    #[arg(long, value_name = "FILTER", default_value = "", hide_default_value = true)]
    scripts: String,
}

/// For each seed or script, the fingerprints of its clusters in the order in which they ended.
type Runs<'a> = BTreeMap<&'a str, Vec<&'a str>>;

pub fn run(args: &Args) -> Result<()> {
    let out = root().canonicalize()?.join("target/same");
    fs::create_dir_all(&out)?;
    let rev = format!("{}^{{commit}}", args.rev);
    let commit = git(root(), &["rev-parse", "--verify", "--end-of-options", &rev])?;
    // A commit always goes the same way, so its fingerprints are kept.
    let filter = args.scripts.bytes().map(|it| format!("{it:02x}")).collect::<String>();
    let kept = out.join(format!("{commit}-{}-{filter:.200}", args.seeds));
    if !kept.exists() {
        let tree = check_out(&commit, &out)?;
        let theirs = fingerprints(&tree, &out.join("theirs"), args)?;
        fs::write(&kept, theirs)?;
    }
    let theirs = fs::read_to_string(kept)?;
    let ours = fingerprints(root(), &out.join("ours"), args)?;
    let [theirs, ours] = [&theirs, &ours].map(|it| parse(it));
    let differences = differences(&theirs, &ours);
    differences.iter().for_each(|it| println!("{it}"));
    let (count, rev) = (differences.len(), &args.rev);
    ensure!(count == 0, "{count} runs differ from those of {rev}, which has {}", theirs.len());
    println!("all {} runs went as in {rev}", ours.len());
    Ok(())
}

/// A clone that is used again, so that only what differs from the last commit is built.
fn check_out(commit: &str, out: &Path) -> Result<PathBuf> {
    let tree = out.join("tree");
    if !tree.exists() {
        git(out, &["clone", "--quiet", "--shared", "--no-checkout", "../..", "tree"])?;
    }
    git(&tree, &["checkout", "--quiet", "--force", "--detach", commit])?;
    Ok(tree)
}

fn git(directory: &Path, words: &[&str]) -> Result<String> {
    let output = Command::new("git").current_dir(directory).args(words).output().context("git")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`git {}` failed: {complaint}", words.join(" "));
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

/// A run that fails has a fingerprint like any other. Only a program that stops short is an error.
fn fingerprints(tree: &Path, file: &Path, args: &Args) -> Result<String> {
    let source = tree.join("testing/sim/src/cluster/fingerprint.rs");
    ensure!(source.exists(), "{} is from before the simulator kept fingerprints", args.rev);
    fs::write(file, "")?;
    let log = file.with_extension("log");
    let (seeds, cores) = (args.seeds, std::thread::available_parallelism()?.get());
    let programs = [
        // With one thread, the scripts would all run on the main one, and have no names.
        (format!("test --test scripted -- --test-threads={}", cores.max(2)), "test result:"),
        (
            format!("run -- --every-story --first 0 --seeds {seeds} --failures {}", u32::MAX),
            "runs passed",
        ),
    ];
    for (words, last_words) in programs {
        let (verb, rest) = words.split_once(' ').expect("each has arguments");
        println!("in {}: cargo {words}", tree.display());
        let mut cargo = Command::new(cargo_program());
        cargo.args([verb, "--quiet", "--profile=sim", "--package=ledgerline-sim"]);
        cargo.args(rest.split(' ')).args((verb == "test").then_some(&args.scripts));
        cargo.current_dir(tree).env("CARGO_TARGET_DIR", tree.join("target"));
        cargo.env("SIM_FINGERPRINTS", file).env("RUST_LIB_BACKTRACE", "0");
        cargo.stdout(File::create(&log)?).status().context("starting cargo")?;
        let printed = fs::read_to_string(&log)?;
        let summary = printed.lines().rfind(|it| it.contains(last_words));
        println!(
            "{}",
            summary.with_context(|| format!("it stopped short: see {}", log.display()))?
        );
    }
    let lines = fs::read_to_string(file)?;
    ensure!(!lines.is_empty(), "no seed or script was run");
    Ok(lines)
}

fn parse(lines: &str) -> Runs<'_> {
    let mut runs = Runs::new();
    for (name, fingerprint) in lines.lines().filter_map(|it| it.split_once('\t')) {
        runs.entry(name).or_default().push(fingerprint);
    }
    runs
}

/// A line for each run that differs, which says in what.
fn differences(theirs: &Runs, ours: &Runs) -> Vec<String> {
    let names = BTreeSet::from_iter(theirs.keys().chain(ours.keys()));
    let line = |name: &&str| {
        let what = match (theirs.get(name), ours.get(name)) {
            (a, b) if a == b => return None,
            (None, _) => "new".into(),
            (_, None) => "gone".into(),
            (Some(a), Some(b)) if a.len() != b.len() => "the number of clusters".into(),
            (Some(a), Some(b)) => {
                let parts = a.iter().zip(b).flat_map(|(a, b)| a.split(' ').zip(b.split(' ')));
                let kinds = parts.filter(|(a, b)| a != b).filter_map(|it| it.0.split('=').next());
                Vec::from_iter(BTreeSet::from_iter(kinds)).join(", ")
            }
        };
        Some(format!("{name}: {what}"))
    };
    names.into_iter().filter_map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_run_that_differs_is_named_with_what_differs() {
        let theirs = parse("a\tx=1 y=1\nb\tx=1 y=1\nb\tx=2 y=2\nc\tx=1 y=1\nd\tx=1 y=1\n");
        let ours =
            parse("e\tx=1 y=1\nb\tx=1 y=1\na\tx=1 y=1\nb\tx=2 y=3\nd\tx=1 y=1\nd\tx=1 y=1\n");
        let expected = ["b: y", "c: gone", "d: the number of clusters", "e: new"];
        assert_eq!(differences(&theirs, &ours), expected);
    }
}
