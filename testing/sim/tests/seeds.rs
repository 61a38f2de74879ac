//! Every seed that ever failed, and a few hundred others.

use std::{collections::BTreeMap, num::NonZero};

use clap::ValueEnum;
use ledgerline_sim::{Story, runner, seeds_of_both_sizes};

/// A run on slow machines costs several times as much as these.
const QUICK: [Story; 2] = [Story::Storm, Story::Limits];

/// The one seed that is known to be late was 12 s late when it was listed.
const MOST_LATE_S: f64 = 15.0;

fn assert_all_pass(seeds: &[u64], stories: &[Story]) {
    let threads = std::thread::available_parallelism().unwrap();
    let report = runner::run_seeds(seeds, stories, threads, 5);
    let replay = "replay one with `cargo xtask sim --seed N --story S --trace`";
    assert!(report.failures.is_empty(), "{replay}: {:#?}", report.failures);
}

/// The seeds of each story in `regressions.txt`: those that are marked as `late`, or else the rest.
fn regressions(are_late: bool) -> BTreeMap<Story, Vec<u64>> {
    let mut seeds = BTreeMap::<Story, Vec<u64>>::new();
    let lines = include_str!("regressions.txt").lines();
    let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    for line in lines.filter(|line| line.starts_with("late ") == are_late) {
        let (stories, numbers) = line.trim_start_matches("late ").split_once(':').expect(line);
        for story in stories.split_whitespace().map(|it| Story::from_str(it, false).unwrap()) {
            let numbers = numbers.split_whitespace().map(|seed| seed.parse::<u64>().unwrap());
            seeds.entry(story).or_default().extend(numbers);
        }
    }
    seeds
}

#[test]
fn seeds_that_once_failed_pass() {
    regressions(false).iter().for_each(|(&story, seeds)| assert_all_pass(seeds, &[story]));
}

#[test]
fn seeds_that_are_known_to_be_late_recover_and_give_no_wrong_answer() {
    for (story, seeds) in regressions(true) {
        let report = runner::run_seeds(&seeds, &[story], NonZero::<usize>::MIN, usize::MAX);
        for (run, failure) in report.failures {
            let late = failure.strip_prefix("the five-second bound: met ");
            let late_s = late.and_then(|it| it.split_once("s late")?.0.parse::<f64>().ok());
            let is_only_late =
                late_s.is_some_and(|it| it <= MOST_LATE_S) && !failure.contains("And then");
            assert!(is_only_late, "{run:?}: {failure}");
        }
    }
}

#[test]
fn ordinary_seeds_pass() {
    assert_all_pass(&seeds_of_both_sizes(1_000_000..1_000_200), &QUICK);
}

#[test]
fn ordinary_seeds_pass_on_slow_machines() {
    assert_all_pass(&seeds_of_both_sizes(1_000_000..1_000_030), &[Story::Rush, Story::Slog]);
}
