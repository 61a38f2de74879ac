//! Shows that the tests bite: plants a known mistake, and demands that a test fails.
//!
//! A mistake is a few replacements of text, described in `testing/planted`. They are made in a
//! scratch copy of the tree with a target directory of its own, so no real build can contain one.
//! Most share one build, behind [`switches`]. The others get a build each.

mod catcher;
mod mistake;
mod scratch;
mod switches;

use std::collections::BTreeSet;
use std::{path::Path, sync::Mutex, thread};

use anyhow::{Context, Result, bail, ensure};

use catcher::{Catcher, Failure};
use mistake::{Files, Mistake};
use scratch::Scratch;

/// Plants the named mistakes, or else every one. Only one is ever in effect.
pub fn run(root: &Path, names: &[String]) -> Result<()> {
    let (base, mut mistakes) = mistake::load_all(root)?;
    if let Some(unknown) = names.iter().find(|name| mistakes.iter().all(|it| it.name != **name)) {
        bail!("there is no testing/planted/{unknown}.toml");
    }
    mistakes.retain(|it| names.is_empty() || names.contains(&it.name));
    let (shared, alone) = switches::share(root, &base, &mistakes)?;
    let scratch = Scratch::of(root, base);

    let (missed, controls) = (Mutex::new(BTreeSet::new()), Mutex::new(BTreeSet::new()));
    let judge = |mistake: &Mistake| {
        let Mistake { name, about, caught_by, .. } = mistake;
        match caught_by.run(&scratch, name).with_context(|| format!("planting {name}"))? {
            Some(Failure { how, control }) => {
                println!("\n{name}: {about}\n  CAUGHT by {how:.400}");
                controls.lock().unwrap().insert(control);
            }
            None => {
                println!("\n{name}: {about}\n  MISSED");
                missed.lock().unwrap().insert(name.clone());
            }
        }
        Ok(())
    };
    for mistake in alone {
        scratch.fill(&mistake.files)?;
        judge(mistake)?;
    }
    scratch.fill(&shared.files)?;
    on_every_core(shared.mistakes, |mistake| &mistake.caught_by, judge)?;

    // A test that fails anyway has shown nothing.
    let controls = controls.into_inner()?;
    let must_pass = |control: &Catcher| match control.run(&scratch, "nothing")? {
        Some(failure) => bail!("this fails with nothing planted:\n{}", failure.how),
        None => Ok(()),
    };
    on_every_core(Vec::from_iter(&controls), |control| control, must_pass)?;

    let missed = missed.into_inner()?;
    ensure!(missed.is_empty(), "no test caught {missed:?}");
    println!("\nall {} caught", mistakes.len());
    Ok(())
}

/// Checks that every mistake still applies, and compiles.
pub fn lint(root: &Path) -> Result<()> {
    let (base, mistakes) = mistake::load_all(root)?;
    let (shared, alone) = switches::share(root, &base, &mistakes)?;
    let mut trees: Vec<Files> = Vec::new();
    for Mistake { files, .. } in alone {
        match trees.iter_mut().find(|tree| files.keys().all(|file| !tree.contains_key(file))) {
            Some(tree) => tree.extend(files.clone()),
            None => trees.push(files.clone()),
        }
    }
    let scratch = Scratch::of(root, base);
    for files in trees.iter().chain([&shared.files]) {
        scratch.fill(files)?;
        crate::stages::quietly(&mut scratch.cargo("check", "--package ledgerline-sim --lib"))
            .context(
                "an edit of testing/planted does not compile. The paths are in target/planted",
            )?;
    }
    Ok(())
}

/// A scripted test takes one core, so those run side by side. Any other catcher takes them all, so those
/// take turns. They do not wait for the tests, of which a few are long.
fn on_every_core<T: Sync>(
    items: Vec<&T>,
    catcher: impl Fn(&T) -> &Catcher,
    work: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let (tests, others): (Vec<_>, Vec<_>) = items
        .into_iter()
        .partition(|item| matches!(catcher(item), Catcher::Test(_) | Catcher::Unit(..)));
    let tests = Mutex::new(tests.into_iter());
    let worker = || std::iter::from_fn(|| tests.lock().unwrap().next()).try_for_each(&work);
    let cores = thread::available_parallelism()?.get();
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..cores).map(|_| scope.spawn(worker)));
        others.into_iter().try_for_each(&work)?;
        workers.into_iter().try_for_each(|worker| worker.join().unwrap())
    })
}

#[test]
fn every_mistake_can_still_be_planted() -> Result<()> {
    mistake::load_all(crate::root()).map(drop)
}
