//! Runs seeds side by side, and turns a panic into that seed's failure.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::panic;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, Once};

use anyhow::{Result, anyhow, ensure};
use ledgerline_model::Outcome;
use ledgerline_protocol::{Response, probe};

use crate::cluster::fingerprint;
use crate::sim::{WRONG_ANSWER, check_wreck, forget_wreck};
use crate::{Sim, Story, Time, both};

/// One seed in this many is run twice, to show that nothing but the seed decides a run.
const REPLAYED: u64 = 50;

#[derive(Default)]
pub struct Report {
    pub passed: u64,
    /// For each story: how many runs passed, and how many of those had their whole history checked.
    pub checked: BTreeMap<Story, (u64, u64)>,
    pub failures: BTreeMap<(u64, Story), String>,
    /// In how many runs each probe was reached.
    pub probes: BTreeMap<&'static str, u64>,
    pub simulated: Time,
    pub requests: u64,
    pub commits: u64,
}

/// Tells each of the stories with each seed. Stops early once `most_failures` runs have failed.
pub fn run_seeds(
    seeds: &[u64],
    stories: &[Story],
    threads: NonZero<usize>,
    most_failures: usize,
) -> Report {
    let (next, report) = (AtomicUsize::new(0), Mutex::new(Report::default()));
    let runs =
        Vec::from_iter(seeds.iter().flat_map(|&seed| stories.iter().map(move |&it| (seed, it))));
    let work = || {
        while let Some(&(seed, story)) = runs.get(next.fetch_add(1, Ordering::Relaxed)) {
            let result = run_caught(seed, story);
            let mut report = report.lock().expect("panics are caught");
            report.add((seed, story), result);
            if report.failures.len() >= most_failures {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(work))));
    report.into_inner().expect("panics are caught")
}

impl Report {
    fn add(&mut self, run: (u64, Story), result: Result<Sim>) {
        probe::take().into_iter().for_each(|name| *self.probes.entry(name).or_default() += 1);
        let sim = match result {
            Ok(sim) => sim,
            Err(error) => return drop(self.failures.insert(run, format!("{error:#}"))),
        };
        let answers = sim.history.calls.iter().filter_map(|call| call.answer.as_ref());
        let commits = answers.filter(|it| matches!(it.1, Response::Decided(Outcome::Committed(_))));
        self.passed += 1;
        let (runs, wholly) = self.checked.entry(run.1).or_default();
        (*runs, *wholly) = (*runs + 1, *wholly + u64::from(sim.is_wholly_checked));
        self.simulated += sim.now();
        self.requests += sim.history.calls.len() as u64;
        self.commits += commits.count() as u64;
    }
}

thread_local! {
    /// `Some` while this thread runs a seed: where a panic leaves its message.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn run_caught(seed: u64, story: Story) -> Result<Sim> {
    fingerprint::name_run(seed, story);
    caught(|| {
        let sim = story.tell(seed)?;
        if seed.is_multiple_of(REPLAYED) {
            let again = story.tell(seed)?.cluster.fingerprint();
            ensure!(again == sim.cluster.fingerprint(), "a second run went differently");
        }
        Ok(sim)
    })
}

/// Turns a panic into a failure. Every failure also says whether a client had been told anything false by then.
pub fn caught<T>(run: impl FnOnce() -> Result<T> + panic::UnwindSafe) -> Result<T> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let is_ours =
                PANIC.with_borrow_mut(|slot| slot.as_mut().map(|it| *it = info.to_string()));
            if is_ours.is_none() {
                usual(info);
            }
        }));
    });
    PANIC.set(Some(String::new()));
    forget_wreck();
    let result = panic::catch_unwind(run);
    let message = PANIC.take().unwrap_or_default();
    match result.unwrap_or_else(|_| Err(anyhow!(message))) {
        Err(error) if !format!("{error:#}").contains(WRONG_ANSWER) => {
            both(Err(error), check_wreck())
        }
        result => result,
    }
}
