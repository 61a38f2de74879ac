//! Searches fresh seeds for bugs that the fixed seeds of `.ci/run` do not meet.

use std::hash::{BuildHasher, RandomState};
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// The stories, and how many seeds tell each of them.
const SEARCHES: [(&str, u64); 2] = [
    ("storm,limits,slog,cold", 20_000),
    (
        "rush,tangle,chronic,reshape,heal,archive,carts,split,split-alone,frames,upheaval,upgrade,attrition,outages,claims,regroup",
        2_000,
    ),
];

/// Later seeds have larger groups, and the simulator adds its share of those by itself.
const FIRST_SEEDS: u64 = 1_000_000_000_000;

/// A failure does not end the search, so that one run shows all that it can.
pub fn run() -> Result<()> {
    let first = RandomState::new().hash_one(()) % FIRST_SEEDS;
    let properties = "test --workspace --lib --no-fail-fast".to_owned();
    let simulations = SEARCHES.map(|(stories, seeds)| {
        format!("run --profile sim -p ledgerline-sim -- --first {first} --seeds {seeds} --story {stories}")
    });
    let mut failures = Vec::new();
    for words in [properties].into_iter().chain(simulations) {
        let mut cargo = Command::new(crate::cargo_program());
        cargo.current_dir(crate::root()).env("PROPTEST_RNG_SEED", first.to_string());
        if !cargo.args(words.split(' ')).status().context("starting cargo")?.success() {
            failures.push(format!("`PROPTEST_RNG_SEED={first} cargo {words}` failed"));
        }
    }
    ensure!(
        failures.is_empty(),
        "{}\nFix each bug, and add the simulator's seeds to testing/sim/tests/regressions.txt.",
        failures.join("\n")
    );
    Ok(())
}
