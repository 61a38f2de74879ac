//! The tests that must catch a mistake.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::scratch::{SWITCH, Scratch};

const SIM: &str = "--package ledgerline-sim";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Catcher {
    /// One of the simulator's seeds from 0 up to this.
    Seeds(u64),
    /// The same for its `rush` story, which `Seeds` leaves out.
    RushSeeds(u64),
    /// And for `archive`.
    ArchiveSeeds(u64),
    /// And for `attrition`.
    AttritionSeeds(u64),
    /// The simulator's scripted test of this name.
    Test(String),
    /// That package's unit test of this name.
    Unit(String, String),
    /// The opening of the cluster of this name in `testing/saved`, such as `f7c2f21-killed`.
    Saved(String),
    /// The one run that caught a mistake, such as `17 --story storm`.
    #[serde(skip)]
    Seed(String),
}

pub struct Failure {
    pub how: String,
    /// What failed, and so must pass without the mistake.
    pub control: Catcher,
}

impl Catcher {
    /// Runs with that mistake switched on. Code that does not build is an error, not a failure.
    pub fn run(&self, scratch: &Scratch, mistake: &str) -> Result<Option<Failure>> {
        let seeds = |words: String| {
            let words = format!("{SIM} {words}");
            let failure = simulate(scratch, mistake, "run", &words, ["\nseed ", "\n\n"])?;
            let Some(how) = failure else { return Ok(None) };
            let (run, _) = how.split_once(" FAILED").context(how.clone())?;
            Ok(Some(Failure { how: format!("seed {how}"), control: Self::Seed(run.into()) }))
        };
        let test = |words: String| {
            simulate(scratch, mistake, "test", &words, [" stdout ----", "\nfailures:"])
        };
        let first = |count| format!("-- --first 0 --seeds {count} --failures 1");
        let (name, failure) = match self {
            Self::Seeds(count) => return seeds(first(count)),
            Self::RushSeeds(count) => return seeds(first(count) + " --story rush"),
            Self::ArchiveSeeds(count) => return seeds(first(count) + " --story archive"),
            Self::AttritionSeeds(count) => return seeds(first(count) + " --story attrition"),
            Self::Seed(run) => return seeds(format!("-- --seed {run}")),
            Self::Test(name) => (name, test(format!("{SIM} --test scripted -- --exact {name}"))?),
            Self::Unit(package, name) => {
                (name, test(format!("--package {package} --lib -- --exact {name}"))?)
            }
            Self::Saved(name) => (name, open_saved(scratch, name)?),
        };
        Ok(failure.map(|how| Failure { how: format!("{name}: {how}"), control: self.clone() }))
    }
}

/// How the simulator or the test failed, if it did: what it printed between `start` and `end`.
fn simulate(
    scratch: &Scratch,
    mistake: &str,
    verb: &str,
    words: &str,
    [start, end]: [&str; 2],
) -> Result<Option<String>> {
    let words = format!("--profile sim {words}");
    let output = scratch.cargo(verb, &words).env(SWITCH, mistake).output()?;
    let printed = String::from_utf8_lossy(&output.stdout);
    let failure = printed.split_once(start).and_then(|(_, rest)| rest.split(end).next());
    let has_passed = output.status.success() && !printed.contains("running 0 tests");
    ensure!(
        has_passed || failure.is_some(),
        "{printed}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(failure.map(|failure| Vec::from_iter(failure.split_whitespace()).join(" ")))
}

/// How the copy's `ledgerline` failed to open a saved cluster, if it did.
fn open_saved(scratch: &Scratch, name: &str) -> Result<Option<String>> {
    ensure!(scratch.cargo("build", "--package ledgerline").status()?.success(), "no build");
    let test = format!("tests/test_saved_directories.py::test_a_saved_cluster_opens_whole[{name}]");
    crate::python::failure_of(&test, &scratch.target().join("debug/ledgerline"))
}
