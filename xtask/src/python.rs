//! The tests and lints that need Python. They install their packages when first run. If that
//! fails they are skipped, and say why.

use std::{env, fs, path::Path, path::PathBuf, process::Command, thread};

use anyhow::{Context, Result, ensure};

use crate::{root, stages};

const REQUIREMENTS: &str = "tests/requirements.txt";
/// The oldest Python that the client supports, and the newest.
const OTHER_VERSIONS: [&str; 2] = ["3.10", "3.15"];
/// The client's tests that depend on the interpreter.
const OF_THE_INTERPRETER: &str = "tests/test_client.py tests/test_client_documents.py \
    tests/test_client_misuse.py tests/test_client_tasks.py tests/test_transact_with_id.py";
const CORES_PER_SCRIPT: usize = 3;
const CORES_PER_TEST: usize = 4;

pub fn set_up() -> Result<()> {
    run(&mut Command::new("python3"), "-m venv .venv")?;
    run(
        &mut Command::new(python()),
        &format!("-m pip install -q --no-warn-script-location -r {REQUIREMENTS}"),
    )?;
    Ok(fs::write(receipt(), fs::read(root().join(REQUIREMENTS))?)?)
}

/// Tests the `ledgerline` that was built last. `cargo test` builds one too.
pub fn test(arguments: &[String]) -> Result<()> {
    if !is_set_up_for("tests of the Python client, the console, the alerts and the documents")? {
        return Ok(());
    }
    let mut pytest = Command::new(python());
    pytest.env("LEDGERLINE_BINARY", env::current_exe()?.with_file_name("ledgerline"));
    run(pytest.args(["-m", "pytest"]).args(arguments), "")
}

/// Runs all of those tests, side by side. Each worker has its own clusters.
pub fn test_all() -> Result<()> {
    let workers = (thread::available_parallelism()?.get() / CORES_PER_TEST).max(1);
    test(&["--dist=worksteal".into(), format!("-n{workers}")])
}

/// The client looks into frames, tasks and thread pools, which change from version to version.
pub fn test_other_versions() -> Result<()> {
    let mut failure = Ok(());
    for version in OTHER_VERSIONS {
        let prefix = root().join("target/python").join(version);
        let python = || Command::new(prefix.join("bin/python"));
        if !prefix.join("bin/pip").exists() {
            let create =
                format!("create -q -y --channel conda-forge python={version} pip --prefix");
            let mut micromamba = Command::new("micromamba");
            match run(micromamba.args(create.split(' ')).arg(&prefix), "") {
                Err(error) if env::var_os("LEDGERLINE_REQUIRE_TOOLS").is_none() => {
                    eprintln!("SKIPPED: Python {version}, which needs micromamba. {error:#}.");
                    continue;
                }
                created => created?,
            }
        }
        let install = "-m pip install -q --no-warn-script-location --root-user-action=ignore";
        run(&mut python(), &format!("{install} -r tests/requirements-client.txt"))?;
        let mut pytest = python();
        pytest.env("LEDGERLINE_BINARY", env::current_exe()?.with_file_name("ledgerline"));
        failure = failure.and(run(&mut pytest, &format!("-m pytest -n2 {OF_THE_INTERPRETER}")));
    }
    failure
}

/// Runs the open bugs' scripts on the release build, for which their limits were chosen.
pub fn run_scripts(arguments: &[String]) -> Result<()> {
    if !is_set_up_for("scripts of the known issues")? {
        return Ok(());
    }
    let pytest = |options: &[&str]| {
        let mut pytest = Command::new(python());
        pytest.env("LEDGERLINE_BINARY", release_binary()?);
        run(pytest.args(["-m", "pytest", "-v"]).args(options).args(arguments), "")
    };
    // Arguments pick out some of them.
    if !arguments.is_empty() {
        return pytest(&["-m", "script"]);
    }
    let together =
        |mark, workers: usize| pytest(&["-m", mark, "--dist=worksteal", &format!("-n{workers}")]);
    let cores = thread::available_parallelism()?.get();
    stages::in_turn(&[
        ("the scripts", &|| together("side_by_side", cores.div_ceil(CORES_PER_SCRIPT))),
        ("the surge and the search", &|| together("own_cores", 1 + usize::from(cores >= 32))),
        ("the recordings", &|| pytest(&["-m", "script and not side_by_side and not own_cores"])),
    ])
}

/// Runs every bug's script, whether the bug is open or fixed. Their packages conflict with the tests'.
pub fn run_defects() -> Result<()> {
    let tools = root().join(".venv/defects/bin");
    run(&mut Command::new("python3"), "-m venv .venv/defects")?;
    run(&mut Command::new(tools.join("pip")), "install -q -r testing/defects/requirements.txt")?;
    let others = env::var_os("PATH").unwrap_or_default();
    let path = [tools].into_iter().chain(env::split_paths(&others));
    let mut all = Command::new(root().join("testing/defects/all.sh"));
    run(all.env("PATH", env::join_paths(path)?).env("LEDGERLINE", release_binary()?), "")
}

/// Runs one test on that `ledgerline`. Returns what it found wrong, if it failed.
pub fn failure_of(test: &str, binary: &Path) -> Result<Option<String>> {
    ensure!(is_set_up_for("tests of planted mistakes")?, "{test} needs Python");
    let mut pytest = Command::new(python());
    pytest.args(["-m", "pytest", "--tb=short", test]).env("LEDGERLINE_BINARY", binary);
    let printed = String::from_utf8(pytest.current_dir(root()).output()?.stdout)?;
    let failure = printed.lines().rev().find_map(|line| line.strip_prefix("E   AssertionError: "));
    ensure!(failure.is_some() || printed.contains(" 1 passed"), "{printed}");
    Ok(failure.map(String::from))
}

pub fn lint() -> Result<()> {
    if !is_set_up_for("Python lints")? {
        return Ok(());
    }
    let lints = ["-m ruff format --check", "-m ruff check", "-m mypy"];
    lints.into_iter().try_for_each(|lint| run(&mut Command::new(python()), lint))
}

/// Returns false if `what` must be skipped.
pub fn is_set_up_for(what: &str) -> Result<bool> {
    if fs::read(receipt()).ok() == Some(fs::read(root().join(REQUIREMENTS))?) {
        return Ok(true);
    }
    eprintln!("Installing Python packages in .venv, for the {what}.");
    match set_up() {
        Err(error) if env::var_os("LEDGERLINE_REQUIRE_TOOLS").is_none() => {
            eprintln!("\nSKIPPED: the {what}.\n{error:#}.");
            eprintln!("They need Python 3.11 with its `venv` module, and a way to reach PyPI.\n");
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

/// A copy of the requirements that were last installed in full.
fn receipt() -> PathBuf {
    root().join(".venv/installed.txt")
}

fn release_binary() -> Result<PathBuf> {
    Ok(env::current_exe()?.with_file_name("../release/ledgerline").canonicalize()?)
}

fn python() -> PathBuf {
    root().join(".venv/bin/python")
}

fn run(command: &mut Command, words: &str) -> Result<()> {
    let status = stages::status(command.current_dir(root()).args(words.split_whitespace()));
    ensure!(status.context("running Python")?.success(), "{command:?} failed");
    Ok(())
}
