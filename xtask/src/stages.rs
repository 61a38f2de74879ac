//! Runs the stages of a chore side by side, and prints how long each took.

use std::cell::RefCell;
use std::io::{self, Read, Seek, Write};
use std::process::{Command, ExitStatus};
use std::{fs::File, thread, time::Instant};

use anyhow::{Context, Result, ensure};

use crate::deadline;

/// On fewer cores the stages take turns, since many tests hold real clusters to real deadlines.
const CORES_TO_SHARE: usize = 24;

/// A name, and the work.
pub type Stage<'a> = (&'a str, &'a (dyn Fn() -> Result<()> + Sync));

thread_local! {
    /// What this thread's commands print, kept until its stage ends so that no other stage's lines mix in.
    static OUTPUT: RefCell<Option<File>> = const { RefCell::new(None) };
}

/// Every stage runs, whichever fail.
pub fn side_by_side(stages: &[Stage]) -> Result<()> {
    if thread::available_parallelism()?.get() < CORES_TO_SHARE {
        return in_turn(stages);
    }
    let results = thread::scope(|scope| {
        let threads = Vec::from_iter(stages.iter().map(|&it| scope.spawn(move || kept_apart(it))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("a stage does not panic")))
    });
    conclude(stages, results)
}

/// Every stage runs, whichever fail.
pub fn in_turn(stages: &[Stage]) -> Result<()> {
    conclude(stages, stages.iter().map(|&it| timed(it)).collect())
}

/// As [`deadline::status`], but the output stays with that of this thread's stage.
pub fn status(command: &mut Command) -> io::Result<ExitStatus> {
    OUTPUT.with_borrow(|output| {
        if let Some(file) = output {
            command.stdout(file.try_clone()?).stderr(file.try_clone()?);
        }
        deadline::status(command)
    })
}

/// Fails with all that the command printed. One that succeeds shows nothing.
pub fn quietly(command: &mut Command) -> Result<()> {
    let mut file = tempfile::tempfile()?;
    let status = deadline::status(command.stdout(file.try_clone()?).stderr(file.try_clone()?));
    let mut printed = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut printed)?;
    let printed = String::from_utf8_lossy(&printed);
    ensure!(status.with_context(|| printed.to_string())?.success(), "{printed}");
    Ok(())
}

fn kept_apart((name, work): Stage) -> Result<()> {
    println!("== {name}: begun");
    timed((name, &|| {
        OUTPUT.set(Some(tempfile::tempfile()?));
        let result = work();
        let (mut output, mut stdout) = (OUTPUT.take().expect("set above"), io::stdout().lock());
        output.rewind()?;
        io::copy(&mut output, &mut stdout)?;
        stdout.flush()?;
        result
    }))
}

fn timed((name, work): Stage) -> Result<()> {
    let began = Instant::now();
    let result = work();
    let verdict = if result.is_ok() { "" } else { "FAILED after " };
    println!("== {name}: {verdict}{} s", began.elapsed().as_secs());
    result
}

fn conclude(stages: &[Stage], results: Vec<Result<()>>) -> Result<()> {
    let failure = |((name, _), result): (&Stage, Result<()>)| {
        result.err().map(|error| format!("{name}: {error:#}"))
    };
    let failures = Vec::from_iter(stages.iter().zip(results).filter_map(failure));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[test]
fn a_failure_is_named_and_stops_no_other_stage() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    for run in [side_by_side, in_turn] {
        let ran = AtomicUsize::new(0);
        let command = |program| {
            ran.fetch_add(1, Relaxed);
            ensure!(status(&mut Command::new(program))?.success(), "no");
            Ok(())
        };
        let result = run(&[("first", &|| command("false")), ("second", &|| command("true"))]);
        assert_eq!((result.unwrap_err().to_string().as_str(), ran.into_inner()), ("first: no", 2));
    }
}
