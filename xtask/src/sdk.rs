//! The clients in Go, TypeScript and Java, and the conformance suite that runs every client.
//!
//! The languages are built and linted side by side. One whose tool is missing is skipped, and says so.

use std::{env, fs, path::Path, process::Command, thread};

use anyhow::{Context, Result, ensure};

use crate::{cargo, python, root, stages};

/// Commands are for `sh`, in the client's directory.
struct Language {
    directory: &'static str,
    tool: &'static str,
    /// Builds the client and its driver, where `sdk/conformance/drivers.py` looks for it.
    build: &'static str,
    lint: &'static str,
}

const LANGUAGES: &[Language] = &[
    Language {
        directory: "sdk/go",
        tool: "go",
        build: "go build -buildvcs=false -o ../../target/sdk/go-driver ./internal/driver",
        lint: "! gofmt -l . | grep . && go vet ./... && \"$(go -C tools tool -n staticcheck)\" ./...",
    },
    Language {
        directory: "sdk/typescript",
        tool: "npm",
        build: "npm run build",
        lint: "npm run lint",
    },
    Language {
        directory: "sdk/java",
        tool: "mvn",
        build: "mvn -B -q test-compile dependency:copy-dependencies",
        lint: "mvn -B -q -Plint spotless:check test-compile",
    },
];

/// Only Go's generated code is committed. The other clients' builds generate theirs.
const GENERATE_GO: &str = "../typescript/node_modules/.bin/buf generate ../../proto";

pub fn generate() -> Result<()> {
    install_node_packages()?;
    shell("sdk/go", GENERATE_GO)
}

pub fn build() -> Result<()> {
    for_each_language(|language| language.build)
}

pub fn lint() -> Result<()> {
    for_each_language(|language| language.lint)?;
    if has("go")? {
        shell("testing/promises", "! gofmt -l . | grep . && go vet ./...")?;
    }
    if has("go")? && has("npm")? {
        let fresh = "../../target/sdk/generated";
        shell("sdk/go", &format!("{GENERATE_GO} -o {fresh}"))?;
        shell("sdk/go", &format!("diff -rq ledgerlinepb {fresh}/ledgerlinepb"))
            .context("the schema has changed, so run `cargo xtask generate`")?;
    }
    Ok(())
}

pub fn test(arguments: &[String]) -> Result<()> {
    thread::scope(|scope| {
        let others = scope.spawn(build);
        cargo("build --quiet -p ledgerline -p ledgerline-conformance", &[])?;
        others.join().expect("building does not panic")
    })?;
    conform(arguments)
}

/// Tests the nodes and drivers that were built last.
pub fn conform(arguments: &[String]) -> Result<()> {
    python::test(&[&["sdk/conformance".into()], arguments].concat())
}

pub fn bench(arguments: &[String]) -> Result<()> {
    cargo("build --release -p ledgerline -p ledgerline-conformance", &[])?;
    build()?;
    python::set_up()?;
    let mut bench = Command::new(root().join(".venv/bin/python"));
    bench.current_dir(root()).arg("sdk/conformance/bench.py").args(arguments);
    let binary = env::current_exe()?.with_file_name("../release/ledgerline");
    bench.env("PYTHONPATH", "tests").env("LEDGERLINE_BINARY", binary);
    ensure!(bench.status()?.success(), "the benchmark failed");
    Ok(())
}

fn for_each_language(command: fn(&Language) -> &'static str) -> Result<()> {
    if has("npm")? {
        install_node_packages()?;
    }
    thread::scope(|scope| {
        let run = |it: &Language| match has(it.tool)? {
            true => shell(it.directory, command(it)),
            false => Ok(()),
        };
        let runs = Vec::from_iter(LANGUAGES.iter().map(|it| scope.spawn(move || run(it))));
        runs.into_iter().try_for_each(|run| run.join().expect("a command does not panic"))
    })
}

fn install_node_packages() -> Result<()> {
    let directory = root().join("sdk/typescript");
    let lock = fs::read(directory.join("package-lock.json"))?;
    let receipt = directory.join("node_modules/.installed.json");
    if fs::read(&receipt).ok().as_ref() != Some(&lock) {
        shell(&directory, "npm ci --ignore-scripts --no-audit --no-fund")?;
        fs::write(receipt, lock)?;
    }
    Ok(())
}

fn has(tool: &str) -> Result<bool> {
    let is_there = shell(".", &format!("command -v {tool}")).is_ok();
    if !is_there {
        ensure!(env::var_os("LEDGERLINE_REQUIRE_TOOLS").is_none(), "`{tool}` is not installed");
        eprintln!("SKIPPED: what needs `{tool}`, which is not installed.");
    }
    Ok(is_there)
}

/// Shows the output only if the command fails, so that those which run side by side do not mix theirs.
fn shell(directory: impl AsRef<Path>, command: &str) -> Result<()> {
    let mut shell = Command::new("sh");
    shell.current_dir(root().join(&directory)).args(["-c", command]);
    let directory = directory.as_ref().display();
    stages::quietly(&mut shell).with_context(|| format!("`{command}` failed in {directory}"))
}
