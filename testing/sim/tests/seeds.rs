//! Every seed that ever failed, and a few hundred others.

use std::collections::BTreeMap;

use clap::ValueEnum;
use ledgerline_sim::{Story, runner, seeds_of_all_sizes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A run on slow machines costs several times as much as these.
const QUICK: [Story; 2] = [Story::Storm, Story::Limits];

fn assert_all_pass(seeds: &[u64], stories: &[Story]) {
    let threads = std::thread::available_parallelism().unwrap();
    let report = runner::run_seeds(seeds, stories, threads, 5);
    let replay = "replay one with `cargo xtask sim --seed N --story S --trace`";
    assert!(report.failures.is_empty(), "{replay}: {:#?}", report.failures);
}

/// The seeds of each story in `regressions.txt`.
fn regressions() -> BTreeMap<Story, Vec<u64>> {
    let mut seeds = BTreeMap::<Story, Vec<u64>>::new();
    let lines = include_str!("regressions.txt").lines();
    for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (stories, numbers) = line.split_once(':').expect(line);
        for story in stories.split_whitespace().map(|it| Story::from_str(it, false).unwrap()) {
            let numbers = numbers.split_whitespace().map(|seed| seed.parse::<u64>().unwrap());
            seeds.entry(story).or_default().extend(numbers);
        }
    }
    seeds
}

#[test]
fn seeds_that_once_failed_pass() {
    regressions().iter().for_each(|(&story, seeds)| assert_all_pass(seeds, &[story]));
}

#[test]
fn a_replica_that_has_caught_up_is_not_displaced_by_its_own_past() {
    assert_all_pass(&[648_428_401_051], &[Story::Storm]);
}

#[test]
fn a_shard_is_refounded_in_time_though_a_guests_disk_stalls() {
    assert_all_pass(&[2_000_833], &[Story::Slog]);
}

#[test]
fn ordinary_seeds_pass() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_200), &QUICK);
}

#[test]
fn ordinary_seeds_pass_on_slow_machines() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_030), &[Story::Rush, Story::Slog]);
}

#[test]
fn ordinary_seeds_pass_with_timers_currencies_and_scans_in_reverse() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_060), &[Story::Carts]);
}

#[test]
fn ordinary_seeds_pass_while_decision_groups_are_added() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_024), &[Story::Regroup]);
}

#[test]
fn ordinary_seeds_pass_with_claims() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_060), &[Story::Claims]);
}

#[test]
fn ordinary_seeds_pass_before_and_during_an_upgrade() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_040), &[Story::Upgrade]);
}

#[test]
fn ordinary_seeds_pass_on_cold_caches() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_060), &[Story::Cold]);
}

#[test]
fn ordinary_seeds_pass_under_faults_that_never_heal() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_100), &[Story::Chronic]);
}

#[test]
fn ordinary_seeds_pass_while_members_change_hands() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_030), &[Story::Heal]);
}

#[test]
fn ordinary_seeds_pass_while_hosts_and_stores_are_added() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_060), &[Story::Reshape]);
}

#[test]
fn ordinary_seeds_are_followed_archived_and_restored() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_040), &[Story::Archive]);
}

#[test]
fn ordinary_seeds_pass_while_shards_are_split_and_merged() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_020), &[Story::Split]);
}

/// These are the seeds in which `split` heals, and so asks less.
#[test]
fn the_same_seeds_meet_the_five_seconds_without_healing() {
    let mut seeds = seeds_of_all_sizes(1_000_000..1_000_020);
    seeds.retain(|seed| seed.is_multiple_of(3));
    assert_all_pass(&seeds, &[Story::SplitAlone]);
}

#[test]
fn ordinary_seeds_pass_while_every_kind_of_change_overlaps() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_020), &[Story::Upheaval]);
}

#[test]
fn ordinary_seeds_pass_while_disks_fill_and_fail_during_splits_and_moves() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_020), &[Story::Attrition]);
}

#[test]
fn ordinary_seeds_pass_with_as_many_old_disks_as_each_limit_allows() {
    assert_all_pass(&Vec::from_iter(1_000_000..1_000_016), &[Story::Outages]);
}

#[test]
fn with_one_old_disk_more_some_seed_finds_the_loss() {
    let complaint = |seed| match std::panic::catch_unwind(|| {
        ledgerline_sim::outages::tell(seed, 1).map(drop)
    }) {
        Ok(told) => told.err().map(|it| format!("{it:#}")),
        Err(panic) => panic.downcast_ref::<String>().cloned(),
    };
    let is_of_a_loss = |it: String| it.contains("Forgotten") || it.contains("A WRONG ANSWER");
    assert!((1_000_000..1_000_100).filter_map(complaint).any(is_of_a_loss));
}

#[test]
fn ordinary_seeds_pass_over_three_regions() {
    assert_all_pass(&seeds_of_all_sizes(1_000_010..1_000_022), &[Story::Regions]);
}

#[test]
fn ordinary_seeds_pass_with_whole_frames() {
    assert_all_pass(&seeds_of_all_sizes(1_000_000..1_000_030), &[Story::Frames]);
}
