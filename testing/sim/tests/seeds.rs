//! Every seed that ever failed, and a few hundred others.

use ledgerline_sim::{Story, runner, seeds_of_both_sizes};

/// A run on slow machines costs several times as much as these.
const QUICK: [Story; 2] = [Story::Storm, Story::Limits];

fn assert_all_pass(seeds: &[u64], stories: &[Story]) {
    let threads = std::thread::available_parallelism().unwrap();
    let report = runner::run_seeds(seeds, stories, threads, 5);
    let replay = "replay one with `cargo xtask sim --seed N --story S --trace`";
    assert!(report.failures.is_empty(), "{replay}: {:#?}", report.failures);
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("regressions.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap());
    assert_all_pass(&Vec::from_iter(seeds), &QUICK);
}

#[test]
fn ordinary_seeds_pass() {
    assert_all_pass(&seeds_of_both_sizes(1_000_000..1_000_200), &QUICK);
}

#[test]
fn ordinary_seeds_pass_on_slow_machines() {
    assert_all_pass(&seeds_of_both_sizes(1_000_000..1_000_030), &[Story::Rush, Story::Slog]);
}
